//! One vehicle, a group and a bad link between them. It checks the standing promises at every step.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{MAX_DATAGRAM_BYTES, Reply, Ticket};
use wrenfield_vehicle::{
    Acked, Event, MemoryOutbox, Outbox, Outcome, Path, Paths, Ports, Sent, Vehicle,
};

use crate::group::Group;

pub const HOUR: Duration = Duration::from_secs(3600);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Each datagram takes 50 ms, and these befall it independently in each direction.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub extra: Duration,
    /// On top of that, to and from the first address.
    pub extra_to_home: Duration,
    /// Longer datagrams reach only the other addresses.
    pub is_too_long_for_home: Option<usize>,
    pub jitter: Duration,
    /// The mean of a further delay that is exponential, as a radio's own retries are.
    pub tail: Duration,
    /// Whether a path leads nowhere.
    pub is_dead: Option<fn(Path) -> bool>,
    /// Whether it leads to a server that refuses everything.
    pub is_refusing: Option<fn(Path) -> bool>,
    pub loss: f64,
    pub duplicate: f64,
    /// The chance of being held for a further 200 ms.
    pub reorder: f64,
    pub loses_all_replies: bool,
    /// Longer datagrams are dropped.
    pub mtu: Option<usize>,
    /// The first of each so many that the vehicle sends is dropped.
    pub loses_every: Option<usize>,
    /// The uplink's rate in kbit/s, and how long its queue may be.
    pub radio: Option<(u64, Duration)>,
}

/// IPv4's and UDP's.
pub const HEADERS_BYTES: usize = 28;

impl Link {
    pub const AWFUL: Self = Self {
        extra: ms(0),
        extra_to_home: ms(0),
        is_too_long_for_home: None,
        jitter: ms(40),
        tail: ms(0),
        is_dead: None,
        is_refusing: None,
        loss: 0.1,
        duplicate: 0.1,
        reorder: 0.1,
        loses_all_replies: false,
        mtu: None,
        loses_every: None,
        radio: None,
    };
    pub const DOWN: Self = Self {
        loss: 1.0,
        ..Self::AWFUL
    };
}

pub struct Transmission {
    pub at: Duration,
    pub what: Sent,
    pub path: Path,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
enum Towards {
    Group,
    Vehicle,
}

pub struct World {
    pub now: Duration,
    pub link: Link,
    pub group: Group,
    /// It answers at the second address.
    thief: Option<Group>,
    pub vehicle: Vehicle<MemoryOutbox>,
    pub pushed: Vec<Vec<u8>>,
    pushed_urgent: Vec<Vec<u8>>,
    /// Of the reports that were pushed with a time.
    pub made_at: BTreeMap<Vec<u8>, Duration>,
    pub sent: Vec<Transmission>,
    pub received: Vec<Vec<u8>>,
    /// Both ways, lost or not.
    pub datagrams: usize,
    pub events: Vec<Event>,
    /// From each report's push to its release.
    pub waits: Vec<Duration>,
    pub rng: ChaCha8Rng,
    seed: u64,
    pub radio_is_free_at: Duration,
    waiting: VecDeque<(Duration, Vec<u8>)>,
    travelling: BTreeMap<(Duration, u64), (Towards, Path, Vec<u8>)>,
    paths: Paths,
    /// The port that each socket has now.
    open: [u8; Ports::SOCKETS],
    /// That of the last datagram to reach the group.
    return_path: Path,
    nonces: HashSet<(Ticket, u16)>,
}

impl World {
    pub fn new(seed: u64, rekey_period: Duration) -> Self {
        let mut group = Group::new(seed, rekey_period);
        Self {
            now: Duration::ZERO,
            link: Link::default(),
            vehicle: Vehicle::new(group.enroll(), MemoryOutbox::new(usize::MAX)),
            group,
            thief: None,
            pushed: Vec::new(),
            pushed_urgent: Vec::new(),
            made_at: BTreeMap::new(),
            sent: Vec::new(),
            received: Vec::new(),
            datagrams: 0,
            events: Vec::new(),
            waits: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            seed,
            radio_is_free_at: Duration::ZERO,
            waiting: VecDeque::new(),
            travelling: BTreeMap::new(),
            paths: Paths::AS_IN_0_3,
            open: [0; _],
            return_path: Path::HOME,
            nonces: HashSet::new(),
        }
    }

    /// A vehicle that has handshaken, with the record of that cleared.
    pub fn connected(seed: u64, rekey_period: Duration) -> Self {
        let mut world = Self::new(seed, rekey_period);
        world.vehicle.connect();
        world.run_for(secs(1));
        assert!(world.vehicle.is_connected());
        world.sent.clear();
        world.events.clear();
        world
    }

    /// It keeps them through reboots.
    pub fn with_paths(mut self, paths: Paths) -> Self {
        self.paths = paths;
        self.vehicle.set_paths(paths);
        self
    }

    /// From now on the second address leads to a copy of the group as it is, if it rekeys hourly and has had no fresh rekey.
    pub fn steal_a_server(&mut self) {
        self.thief.insert(Group::new(self.seed, HOUR)).session = self.group.session.clone();
    }

    pub fn push(&mut self, length: usize) {
        let report: Vec<u8> = (0..length).map(|_| self.rng.random()).collect();
        self.push_bytes(&report);
    }

    pub fn push_bytes(&mut self, report: &[u8]) {
        self.vehicle.push(report).unwrap();
        self.pushed.push(report.to_vec());
        self.waiting.push_back((self.now, report.to_vec()));
    }

    pub fn push_dated(&mut self, length: usize) {
        let report: Vec<u8> = (0..length).map(|_| self.rng.random()).collect();
        self.push_dated_bytes(report);
    }

    pub fn push_dated_bytes(&mut self, report: Vec<u8>) {
        self.vehicle.push_at(&report, self.now).unwrap();
        self.made_at.insert(report.clone(), self.now);
        self.pushed.push(report.clone());
        self.waiting.push_back((self.now, report));
    }

    pub fn push_urgent(&mut self, report: &[u8]) {
        self.made_at.insert(report.to_vec(), self.now);
        self.vehicle.push_urgent(report, self.now).unwrap();
        self.pushed_urgent.push(report.to_vec());
    }

    pub fn report_every(&mut self, gap: Duration, count: usize) {
        for _ in 0..count {
            self.push(100);
            self.run_for(gap);
        }
    }

    /// Restarts the vehicle with `outbox`, which a rollback may have made older than its own.
    pub fn reboot_with(&mut self, outbox: MemoryOutbox) {
        let held = (0..outbox.len())
            .map(|index| (self.now, outbox.with_report(index, <[u8]>::to_vec).unwrap()));
        self.waiting = held.collect();
        self.vehicle = Vehicle::new(self.group.enroll(), outbox);
        self.vehicle.set_paths(self.paths);
    }

    pub fn reboot(&mut self) {
        let placeholder = Vehicle::new(self.group.enroll(), MemoryOutbox::new(0));
        let urgent = self.vehicle.take_urgent_outbox();
        let (credentials, outbox) = std::mem::replace(&mut self.vehicle, placeholder).into_parts();
        self.vehicle = Vehicle::new(credentials, outbox);
        self.vehicle.set_paths(self.paths);
        if let Some(urgent) = urgent {
            self.vehicle.set_urgent_outbox(urgent).unwrap();
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.step(end) {}
    }

    /// Runs until the outbox is empty, and says how long that took.
    pub fn drain(&mut self) -> Duration {
        let began = self.now;
        while self.vehicle.pending() > 0 {
            assert!(
                self.step(began + secs(300)),
                "seed {}: the outbox never emptied",
                self.seed
            );
        }
        self.now - began
    }

    pub fn assert_all_saved_once(&mut self) {
        self.drain();
        let urgent_acks = self.acks().filter(|it| it.was_urgent);
        let urgent_seqs = HashSet::<u64>::from_iter(urgent_acks.map(|it| it.released.end - 1));
        let (mut urgent, mut others) = (Vec::new(), Vec::new());
        for (seq, report) in (0..).zip(self.group.session.saved.iter().cloned()) {
            match urgent_seqs.contains(&seq) {
                true => urgent.push(report),
                false => others.push(report),
            }
        }
        assert!(
            others == self.pushed && urgent == self.pushed_urgent,
            "seed {}: saved is not what was pushed",
            self.seed
        );
    }

    pub fn hellos(&self) -> usize {
        self.sent
            .iter()
            .filter(|sent| sent.what == Sent::Hello)
            .count()
    }

    pub fn acks(&self) -> impl Iterator<Item = &Acked> {
        self.events.iter().filter_map(|event| {
            if let Event::Acked(acked) = event {
                Some(acked)
            } else {
                None
            }
        })
    }

    pub fn longest_wait(&self) -> Duration {
        self.waits.iter().copied().max().unwrap()
    }

    /// Hands the vehicle a datagram at once, whoever made it.
    pub fn deliver(&mut self, datagram: &[u8]) -> Event {
        self.deliver_on(None, datagram)
    }

    fn deliver_on(&mut self, path: Option<Path>, datagram: &[u8]) -> Event {
        let event = self
            .vehicle
            .handle_datagram_on(path, self.now, &mut self.rng, datagram)
            .unwrap();
        if let Event::Acked(Acked {
            released,
            outcome,
            was_urgent,
            ..
        }) = &event
        {
            for seq in released.start..released.end - u64::from(*was_urgent) {
                let (pushed_at, report) = self.waiting.pop_front().unwrap();
                let is_saved = self.group.session.saved.get(seq as usize) == Some(&report);
                assert!(
                    is_saved,
                    "seed {}: report {seq} was erased, but is not saved",
                    self.seed
                );
                self.waits.push(self.now - pushed_at);
            }
            assert!(released.is_empty() || matches!(outcome, Outcome::Saved { .. }));
        }
        self.received.push(datagram.to_vec());
        self.events.push(event.clone());
        event
    }

    pub fn transmit(&mut self) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        while let Some(transmit) = self
            .vehicle
            .poll_transmit(self.now, &mut self.rng, &mut buffer)
        {
            if let Sent::Packet { header, .. } = transmit.sent {
                let is_fresh = self.nonces.insert((header.ticket, header.packet_number));
                assert!(
                    is_fresh,
                    "seed {}: a key and nonce were used twice",
                    self.seed
                );
            }
            let bytes = buffer[..transmit.len].to_vec();
            self.open[transmit.path.socket()] = transmit.path.port;
            if (self.link.loses_every).is_none_or(|it| !self.sent.len().is_multiple_of(it)) {
                self.carry(Towards::Group, transmit.path, &bytes);
            }
            self.sent.push(Transmission {
                at: self.now,
                what: transmit.sent,
                path: transmit.path,
                bytes,
            });
        }
        let would_spin = self
            .vehicle
            .next_deadline()
            .is_some_and(|at| at <= self.now);
        assert!(
            !would_spin,
            "seed {}: the deadline has passed, but there is nothing to send",
            self.seed
        );
    }

    /// Does the next thing that is due by `end`, and says whether there was one.
    fn step(&mut self, end: Duration) -> bool {
        self.transmit();
        let arrival = self.travelling.first_key_value().map(|((at, _), _)| *at);
        let due = [
            arrival,
            self.vehicle.next_deadline(),
            self.group.next_deadline(),
        ]
        .into_iter()
        .flatten()
        .min();
        let Some(due) = due.filter(|due| *due <= end) else {
            self.now = end;
            return false;
        };
        self.now = due;
        let arrived = self
            .travelling
            .first_entry()
            .filter(|_| arrival == Some(due))
            .map(|it| it.remove());
        let replies: Vec<Reply> = match arrived {
            Some((Towards::Group, path @ Path { address: 1, .. }, bytes))
                if let Some(thief) = &mut self.thief =>
            {
                self.return_path = path;
                thief.receive(&bytes, due)
            }
            Some((Towards::Group, path, bytes)) => {
                self.return_path = path;
                self.group.session.server = path.address;
                let busy_ms = self.group.busy_ms;
                if self.link.is_refusing.is_some_and(|it| it(path)) {
                    self.group.busy_ms = Some(150);
                }
                let replies = self.group.receive(&bytes, due);
                self.group.busy_ms = busy_ms;
                replies
            }
            Some((Towards::Vehicle, path, bytes)) => {
                if self.open[path.socket()] == path.port {
                    self.deliver_on(Some(path), &bytes);
                }
                Vec::new()
            }
            None => self.group.answer_held(due),
        };
        if !self.link.loses_all_replies {
            replies
                .iter()
                .for_each(|reply| self.carry(Towards::Vehicle, self.return_path, reply));
        }
        true
    }

    fn carry(&mut self, towards: Towards, path: Path, bytes: &[u8]) {
        let Link {
            extra,
            jitter,
            loss,
            duplicate,
            reorder,
            mtu,
            ..
        } = self.link;
        self.datagrams += 1;
        if self.link.is_dead.is_some_and(|is_dead| is_dead(path)) {
            return;
        }
        let is_home = path.address == 0;
        if is_home && (self.link.is_too_long_for_home).is_some_and(|it| bytes.len() > it) {
            return;
        }
        let extra = extra + self.link.extra_to_home * u32::from(is_home);
        let mut leaves_at = self.now;
        if let (Towards::Group, Some((kbit_s, queue))) = (towards, self.link.radio) {
            if self.radio_is_free_at > self.now + queue {
                return;
            }
            let bits = 8 * (bytes.len() + HEADERS_BYTES) as u64;
            leaves_at =
                self.radio_is_free_at.max(self.now) + Duration::from_micros(1000 * bits / kbit_s);
            self.radio_is_free_at = leaves_at;
        }
        if self.rng.random_bool(loss) || mtu.is_some_and(|mtu| bytes.len() > mtu) {
            return;
        }
        for _ in 0..1 + u8::from(self.rng.random_bool(duplicate)) {
            let held = if self.rng.random_bool(reorder) {
                ms(200)
            } else {
                ms(0)
            };
            let mut at = leaves_at + ms(50) + extra + jitter.mul_f64(self.rng.random()) + held;
            if !self.link.tail.is_zero() {
                at += (self.link.tail).mul_f64(-(1.0 - self.rng.random::<f64>()).ln());
            }
            let order = self
                .travelling
                .range((at, 0)..=(at, u64::MAX))
                .next_back()
                .map_or(0, |((_, n), _)| n + 1);
            self.travelling
                .insert((at, order), (towards, path, bytes.to_vec()));
        }
    }
}
