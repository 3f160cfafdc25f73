//! The vehicles that take commands. Each datagram goes to any announced server, so every fault of a server meets them.

use std::{
    collections::HashMap,
    net::{Ipv4Addr, UdpSocket},
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use check::record::{Mail, digest};
use rand::{Rng, rngs::StdRng};
use udp::proxy::{self, Header, Message};
use vehicle::{Event, Inbox, MemoryOutbox, MemoryStore, Sent, Transmit, Vehicle};
use wire::Datagram;

use super::{Post, number_of};

pub(super) const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Each has its number, plus one, as its port there.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const TICK: Duration = Duration::from_millis(10);
/// The chances, in each tick, that an application finishes its command, and that an inbox forgets all but its storage.
const FINISHES: f64 = 0.05;
const REBOOTS: f64 = 0.005;

struct Van {
    number: u32,
    vehicle: Vehicle<MemoryOutbox>,
    inbox: Inbox<MemoryStore>,
    report_at: Duration,
    /// The command that the application has been given since it booted, and has yet to finish.
    in_hand: Option<u32>,
    /// The longest packet that it has sent under each number.
    lengths: HashMap<u16, u16>,
}

pub(super) fn drive(post: &Post) -> anyhow::Result<()> {
    let (stage, rng) = (post.stage, &mut post.rng(u32::MAX));
    let (mut control, link) = (
        router::Client::connect(stage.group.router_control())?,
        stage.workload.link,
    );
    let everywhere = router::Route::Spray(
        (1..=stage.workload.cluster.sites)
            .map(router::Site)
            .collect(),
    );
    control.pin(&[ADDRESS.into()], Some(&everywhere))?;
    let (router, socket) = (
        control.status()?.address,
        UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?,
    );
    socket.set_nonblocking(true)?;
    let mut vans = Vec::from_iter((0..post.mail.vehicles).map(|number| Van::new(number, post)));
    let copies = |rng: &mut StdRng| {
        u8::from(!rng.random_bool(link.loss)) << u8::from(rng.random_bool(link.duplicate))
    };
    let (mut incoming, mut outgoing) = ([0; 2048], [0; _]);

    while !post.is_over.load(SeqCst) && stage.clock.sleep_until(stage.clock.now() + TICK) {
        let now = stage.clock.now();
        while let Ok(length) = socket.recv(&mut incoming) {
            if let Ok(Message::Relayed { header, payload }) = proxy::parse(&incoming[..length]) {
                let van = &mut vans[usize::from(header.destination.port()) - 1];
                (0..copies(rng)).try_for_each(|_| van.receive(payload, now, post, rng))?;
            }
        }
        for van in &mut vans {
            van.run_application(now, post, rng)?;
            while let Some(datagram) = van.transmit(now, rng, &mut outgoing) {
                let source = (ADDRESS, van.number as u16 + 1).into();
                let header = Header {
                    source,
                    destination: socket.local_addr()?,
                };
                for _ in 0..copies(rng) {
                    // A full buffer is a loss like any other.
                    _ = socket.send_to(&[&header.encode(), datagram].concat(), router);
                }
            }
        }
    }
    Ok(())
}

impl Van {
    fn new(number: u32, post: &Post) -> Self {
        let vehicle = Vehicle::new(
            post.credentials[number as usize].clone(),
            MemoryOutbox::new(usize::MAX),
        );
        let Ok(inbox) = Inbox::open(MemoryStore::default(), vehicle.session());
        let report_at = REPORT_EVERY * number / post.mail.vehicles;
        Self {
            number,
            vehicle,
            inbox,
            report_at,
            in_hand: None,
            lengths: HashMap::new(),
        }
    }

    fn receive(
        &mut self,
        datagram: &[u8],
        now: Duration,
        post: &Post,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        if let Ok(Datagram::Mail(reply)) = Datagram::parse(datagram) {
            let asked_bytes = self.lengths.get(&reply.packet_number).copied().unwrap_or(0);
            post.note(
                self.number,
                Mail::Replied {
                    asked_bytes,
                    datagram: check::record::Datagram::new(datagram),
                },
            );
        }
        if !self
            .inbox
            .handle_datagram(&mut self.vehicle, now, rng, datagram)?
        {
            let event = self.vehicle.handle_datagram(now, rng, datagram)?;
            self.inbox.handle_event(&event);
            if matches!(event, Event::Acked(acked) if !acked.released.is_empty()) {
                post.has_reported[self.number as usize].store(true, SeqCst);
            }
        }
        self.look_in_the_inbox(post);
        Ok(())
    }

    fn look_in_the_inbox(&mut self, post: &Post) {
        if let Some(received) = self.inbox.command()
            && let command = number_of(received.command.id)
            && self.in_hand.replace(command) != Some(command)
        {
            post.note(
                self.number,
                Mail::Handed {
                    command,
                    payload: digest(received.command.payload),
                },
            );
        }
    }

    fn run_application(
        &mut self,
        now: Duration,
        post: &Post,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        if now >= self.report_at {
            self.report_at += REPORT_EVERY;
            self.vehicle.push(b"moving")?;
        }
        if rng.random_bool(REBOOTS) {
            let session = self.vehicle.session();
            let before = std::mem::replace(
                &mut self.inbox,
                Inbox::open(MemoryStore::default(), session)?,
            );
            (self.inbox, self.in_hand) = (Inbox::open(before.into_store(), session)?, None);
            self.look_in_the_inbox(post);
        }
        if let Some(command) = self.in_hand.take_if(|_| rng.random_bool(FINISHES)) {
            let length = rng.random_range(0..=wire::MAX_RESULT_BYTES);
            let result = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            post.note(
                self.number,
                Mail::Finished {
                    command,
                    result: digest(&result),
                },
            );
            self.inbox.finish(&result)?;
        }
        Ok(())
    }

    fn transmit<'a>(
        &mut self,
        now: Duration,
        rng: &mut StdRng,
        out: &'a mut wire::Buffer,
    ) -> Option<&'a [u8]> {
        let Transmit {
            len: length, sent, ..
        } = self.inbox.poll_transmit(&mut self.vehicle, now, rng, out)?;
        if let Sent::Packet { header, .. } = sent {
            let longest = self.lengths.entry(header.packet_number).or_default();
            *longest = (length as u16).max(*longest);
        }
        Some(&out[..length])
    }
}
