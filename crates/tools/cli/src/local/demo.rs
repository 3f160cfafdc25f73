//! The vehicles that `up` drives around town: the real library, with real keys, through the router.
//!
//! One thread and one socket serve them all. Each still has a source address of its own, from the
//! upper half of 127.0.0.0/8, so the router treats them as separate flows.

use std::{
    collections::VecDeque,
    f64::consts::TAU,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::mpsc::{self, Receiver, SyncSender, TrySendError},
    thread,
    time::{Duration, Instant},
};

use rand::Rng;
use udp::{Incoming, Options, Outgoing, Socket};
use vehicle::{Credentials, Event, Inbox, MemoryOutbox, MemoryStore, Paths, Ports, Vehicle};
use wire::MAX_DATAGRAM_BYTES;

/// Five times the pace of a real fleet, so that a few vehicles give something to watch.
const REPORT_EVERY: Duration = Duration::from_secs(1);
const TALLY_EVERY: Duration = Duration::from_secs(1);
/// Retries are due hundreds of milliseconds apart, so looking this often delays them little.
const SWEEP_EVERY: Duration = Duration::from_millis(25);
/// An hour's worth. After that a vehicle skips reports until there is room.
const OUTBOX_REPORTS: usize = 3600;
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);

/// What happened in one second.
#[derive(Default)]
pub struct Tally {
    /// From due to acknowledged, for each report acknowledged. Shortest first.
    pub waits: Vec<Duration>,
    pub handshakes: usize,
    /// Reports still unacknowledged at its end.
    pub queued: usize,
}

impl Tally {
    /// A percentile of the waits, unless there were none.
    pub fn wait(&self, percent: usize) -> Option<Duration> {
        self.waits.get(self.waits.len() * percent / 100).copied()
    }
}

/// The first of the router's `addresses` is home. The vehicles run until the receiver is dropped, or their socket fails.
pub fn start(
    addresses: Vec<SocketAddr>,
    fleet: Vec<Credentials>,
) -> io::Result<Receiver<io::Result<Tally>>> {
    let options = Options {
        packet_info: true,
        loopback_only: true,
        ..Options::default()
    };
    let socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), options)?;
    let paths = Paths::new(addresses.len().try_into().unwrap_or(u8::MAX), Ports::Fixed);
    let vans = fleet.into_iter().map(|it| Van::new(it, paths)).collect();
    let (outgoing, tally) = Default::default();
    let mut demo = Demo {
        vans,
        socket,
        addresses,
        outgoing,
        tally,
        started: Instant::now(),
    };
    let (tallies, receiver) = mpsc::sync_channel(1);
    thread::Builder::new().name("demo".into()).spawn(move || {
        if let Err(error) = demo.run(&tallies) {
            let _ = tallies.send(Err(error));
        }
    })?;
    Ok(receiver)
}

struct Demo {
    vans: Vec<Van>,
    socket: Socket,
    addresses: Vec<SocketAddr>,
    outgoing: Outgoing,
    tally: Tally,
    started: Instant,
}

impl Demo {
    fn run(&mut self, tallies: &SyncSender<io::Result<Tally>>) -> io::Result<()> {
        let mut incoming = Incoming::new(MAX_DATAGRAM_BYTES);
        // The vans take turns, evenly spaced. With none, the first turn never comes.
        let spacing = REPORT_EVERY
            .checked_div(self.vans.len() as u32)
            .unwrap_or(Duration::MAX);
        let mut turns = (0..self.vans.len()).cycle();
        let (mut report_at, mut sweep_at, mut tally_at) = (spacing, SWEEP_EVERY, TALLY_EVERY);
        loop {
            self.socket.wait(
                report_at
                    .min(sweep_at)
                    .saturating_sub(self.started.elapsed()),
            )?;
            self.socket.receive(&mut incoming)?;
            let now = self.started.elapsed();
            for datagram in incoming.iter() {
                self.deliver(datagram.to, datagram.bytes, now)?;
            }
            while report_at <= now
                && let Some(van) = turns.next()
            {
                self.vans[van].report(report_at);
                self.transmit(van, now);
                report_at += spacing;
            }
            if sweep_at <= now {
                (0..self.vans.len()).for_each(|van| self.transmit(van, now));
                sweep_at = now + SWEEP_EVERY;
            }
            self.socket.send(&mut self.outgoing);

            if tally_at <= now {
                let in_service = self.vans.iter().filter(|van| !van.vehicle.is_revoked());
                self.tally.queued = in_service.map(|van| van.due_at.len()).sum();
                self.tally.waits.sort_unstable();
                // A reader that falls behind misses seconds; the vans never wait for it.
                if let Err(TrySendError::Disconnected(_)) =
                    tallies.try_send(Ok(std::mem::take(&mut self.tally)))
                {
                    return Ok(());
                }
                tally_at += TALLY_EVERY;
            }
        }
    }

    fn deliver(&mut self, to: Option<IpAddr>, datagram: &[u8], now: Duration) -> io::Result<()> {
        let Some(IpAddr::V4(to)) = to else {
            return Ok(());
        };
        let index = to.to_bits().wrapping_sub(FIRST_SOURCE.to_bits()) as usize;
        let Some(van) = self.vans.get_mut(index) else {
            return Ok(());
        };
        let rng = &mut rand::rng();
        if let Ok(true) = van
            .inbox
            .handle_datagram(&mut van.vehicle, now, rng, datagram)
        {
            van.obey();
            self.transmit(index, now);
            return Ok(());
        }
        let event = van.vehicle.handle_datagram(now, rng, datagram)?;
        van.inbox.handle_event(&event);
        match event {
            Event::Welcomed { .. } => self.tally.handshakes += 1,
            Event::Acked(acked) => {
                self.tally.waits.extend(
                    van.due_at
                        .drain(..acked.released.count())
                        .map(|due| now - due),
                );
            }
            _ => {}
        }
        self.transmit(index, now);
        Ok(())
    }

    fn transmit(&mut self, van: usize, now: Duration) {
        let Van { vehicle, inbox, .. } = &mut self.vans[van];
        if inbox
            .next_deadline(vehicle)
            .is_some_and(|deadline| deadline <= now)
        {
            let source = Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + van as u32).into();
            let mut buffer = [0; MAX_DATAGRAM_BYTES];
            while let Some(transmit) =
                inbox.poll_transmit(vehicle, now, &mut rand::rng(), &mut buffer)
            {
                let to = self.addresses[usize::from(transmit.path.address)];
                self.outgoing
                    .push(to, Some(source), &[&buffer[..transmit.len]]);
            }
        }
    }
}

struct Van {
    vehicle: Vehicle<MemoryOutbox>,
    inbox: Inbox<MemoryStore>,
    /// When each report in its outbox fell due.
    due_at: VecDeque<Duration>,
    latitude: f64,
    longitude: f64,
    heading: f64,
    speed_kmh: f64,
}

impl Van {
    fn new(credentials: Credentials, paths: Paths) -> Self {
        let mut rng = rand::rng();
        let Ok(inbox) = Inbox::open(MemoryStore::default(), credentials.session());
        let mut vehicle = Vehicle::new(credentials, MemoryOutbox::new(OUTBOX_REPORTS));
        vehicle.set_paths(paths);
        Self {
            inbox,
            vehicle,
            due_at: VecDeque::new(),
            latitude: rng.random_range(48.82..48.90),
            longitude: rng.random_range(2.26..2.42),
            heading: rng.random_range(0.0..TAU),
            speed_kmh: rng.random_range(0.0..50.0),
        }
    }

    /// Only says that it has.
    fn obey(&mut self) {
        if let Some(received) = self.inbox.command() {
            let mut result = [b"did ", received.command.payload].concat();
            result.truncate(vehicle::MAX_RESULT_BYTES);
            self.inbox.finish(&result).expect("memory does not fail");
        }
    }

    /// Drives on a little, and reports where that took it.
    fn report(&mut self, due: Duration) {
        const KM_A_DEGREE: f64 = 111.2;
        let mut rng = rand::rng();
        self.heading += rng.random_range(-0.2..0.2);
        self.speed_kmh = (self.speed_kmh + rng.random_range(-5.0..5.0)).clamp(0.0, 50.0);
        let degrees = self.speed_kmh * REPORT_EVERY.as_secs_f64() / 3600.0 / KM_A_DEGREE;
        self.latitude += degrees * self.heading.cos();
        self.longitude += degrees * self.heading.sin() / self.latitude.to_radians().cos();

        let Self {
            latitude,
            longitude,
            speed_kmh,
            ..
        } = self;
        let report =
            format!(r#"{{"lat":{latitude:.5},"lon":{longitude:.5},"kmh":{speed_kmh:.0}}}"#);
        if self.vehicle.push(report.as_bytes()).is_ok() {
            self.due_at.push_back(due);
        }
    }
}
