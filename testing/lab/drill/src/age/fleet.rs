//! One shard's vehicles, on one socket. They pose as a router, so that all reach the same server.

use std::{
    collections::VecDeque,
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use anyhow::ensure;
use udp::proxy;
use vehicle::{Credentials, Event, MemoryOutbox, Outbox, Vehicle};
use wire::{MAX_DATAGRAM_BYTES, SessionId};

/// The first vehicle reports in the first hour, and never again.
pub const PARKED: usize = 0;
const REPORT_EVERY: Duration = Duration::from_secs(5);
/// While an hour is being sent, so many vehicles at most wait for acks. More would overflow a socket.
const MAX_WAITING: usize = 2100;
const TIMEOUT: Duration = Duration::from_secs(120);
const TIMERS_EVERY: Duration = Duration::from_millis(10);
/// A vehicle's number is its port.
const FIRST_PORT: u16 = 1024;

pub struct Fleet {
    vans: Vec<Van>,
    /// How many of them hold reports.
    waiting: usize,
    /// When each paced report fell due, and how long its ack took.
    waits: Vec<(Instant, Duration)>,
    server: SocketAddr,
    socket: udp::Socket,
    incoming: udp::Incoming,
    outgoing: udp::Outgoing,
    began: Instant,
    timers_at: Instant,
}

struct Van {
    vehicle: Vehicle<MemoryOutbox>,
    made: u64,
    due: VecDeque<Instant>,
}

/// Small, since only the count of reports is to be large, and too mixed to compress.
pub fn payload(session: SessionId, seq: u64) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64_with_seed(&seq.to_le_bytes(), session.0).to_le_bytes()
}

impl Fleet {
    pub fn new(
        vehicles: impl Iterator<Item = Credentials>,
        server: SocketAddr,
    ) -> anyhow::Result<Self> {
        let van = |credentials| Van {
            vehicle: Vehicle::new(credentials, MemoryOutbox::new(usize::MAX)),
            made: 0,
            due: VecDeque::new(),
        };
        Ok(Self {
            vans: vehicles.map(van).collect(),
            waiting: 0,
            waits: Vec::new(),
            server,
            socket: udp::Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), udp::Options::default())?,
            incoming: udp::Incoming::new(2 * MAX_DATAGRAM_BYTES),
            outgoing: udp::Outgoing::default(),
            began: Instant::now(),
            timers_at: Instant::now(),
        })
    }

    pub fn sessions(&self) -> Vec<SessionId> {
        self.vans.iter().map(|van| van.vehicle.session()).collect()
    }

    /// Has each of `vans` send so many reports at once, and waits for the acks.
    pub fn send_at_once(&mut self, vans: Range<usize>, reports: u64) -> anyhow::Result<()> {
        for index in vans {
            self.wait_until_fewer_than(MAX_WAITING)?;
            self.push(index, reports)?;
        }
        self.wait_until_fewer_than(1)
    }

    /// Has all but the parked one report every 5 s until `stop`, whether or not acks come.
    pub fn send_paced(mut self, stop: &AtomicBool) -> anyhow::Result<Vec<(Instant, Duration)>> {
        let active = PARKED + 1..self.vans.len();
        let (gap, mut due) = (REPORT_EVERY / active.len() as u32, Instant::now());
        for index in active.cycle().take_while(|_| !stop.load(Ordering::Relaxed)) {
            due += gap;
            while let Some(left) = due.checked_duration_since(Instant::now()) {
                self.exchange(left)?;
            }
            self.vans[index].due.push_back(due);
            self.push(index, 1)?;
        }
        self.wait_until_fewer_than(1)?;
        Ok(self.waits)
    }

    fn push(&mut self, index: usize, reports: u64) -> anyhow::Result<()> {
        let van = &mut self.vans[index];
        self.waiting += usize::from(van.vehicle.outbox().is_empty());
        for _ in 0..reports {
            van.vehicle
                .push(&payload(van.vehicle.session(), van.made))?;
            van.made += 1;
        }
        self.transmit(index);
        Ok(())
    }

    fn wait_until_fewer_than(&mut self, waiting: usize) -> anyhow::Result<()> {
        let began = Instant::now();
        while self.waiting >= waiting {
            ensure!(
                began.elapsed() < TIMEOUT,
                "{} vehicles got no ack in {TIMEOUT:?}",
                self.waiting
            );
            self.exchange(TIMERS_EVERY)?;
        }
        Ok(())
    }

    fn exchange(&mut self, wait: Duration) -> anyhow::Result<()> {
        if Instant::now() >= self.timers_at {
            self.timers_at = Instant::now() + TIMERS_EVERY;
            let now = self.began.elapsed();
            for index in 0..self.vans.len() {
                if self.vans[index]
                    .vehicle
                    .next_deadline()
                    .is_some_and(|deadline| deadline <= now)
                {
                    self.transmit(index);
                }
            }
        }
        self.socket.send(&mut self.outgoing);
        self.socket.wait(wait)?;
        self.socket.receive(&mut self.incoming)?;
        let mut answered = Vec::new();
        for datagram in self.incoming.iter() {
            let Ok(proxy::Message::Relayed { header, payload }) = proxy::parse(datagram.bytes)
            else {
                continue;
            };
            let index = usize::from(header.destination.port() - FIRST_PORT);
            let Van { vehicle, due, .. } = &mut self.vans[index];
            if let Event::Acked(acked) =
                vehicle.handle_datagram(self.began.elapsed(), &mut rand::rng(), payload)?
                && !acked.released.is_empty()
            {
                let acked = due.drain(..due.len().min(acked.released.count()));
                self.waits.extend(acked.map(|due| (due, due.elapsed())));
                self.waiting -= usize::from(vehicle.outbox().is_empty());
            }
            answered.push(index);
        }
        answered.into_iter().for_each(|index| self.transmit(index));
        Ok(())
    }

    fn transmit(&mut self, index: usize) {
        let source = (Ipv4Addr::LOCALHOST, FIRST_PORT + index as u16).into();
        let (vehicle, mut buffer) = (&mut self.vans[index].vehicle, [0; MAX_DATAGRAM_BYTES]);
        while let Some(transmit) =
            vehicle.poll_transmit(self.began.elapsed(), &mut rand::rng(), &mut buffer)
        {
            let header = proxy::Header {
                source,
                destination: self.server,
            }
            .encode();
            self.outgoing
                .push(self.server, None, &[&header, &buffer[..transmit.len]]);
        }
    }
}
