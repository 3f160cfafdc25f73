//! A worker whose loop is slow, or has hung.

use std::sync::Arc;

use directory::{Addresses, Directory, Layout, Member, ServerId, Site, SiteId};
use keys::{GroupSecret, HandshakeSeed, NonceRange, Schedule, Seeds};
use wire::{Epoch, Generation, Grant, Header, PacketWriter, RootKey, Secret, SessionId};

use super::*;

const TURN: Duration = Duration::from_millis(10);

struct Bench {
    worker: Worker,
    grant: Grant,
    now: Duration,
    packets: u64,
    sent: u64,
}

impl Bench {
    fn new() -> Self {
        let config = config();
        let (mut keyring, _) = config.keys().unwrap();
        let grant = keyring.grant(
            SessionId(1),
            Generation(1),
            Default::default(),
            0,
            GroupTime(0),
        );
        let mut bench = Self {
            worker: Worker::new(Receiver::new(config, [0; 32])),
            grant: grant.unwrap(),
            now: Duration::ZERO,
            packets: 0,
            sent: 0,
        };
        let range = NonceRange {
            shard: ShardId(0),
            grant: 0,
        };
        bench.tell(Command::Nonces(AckSealer::new(range)));
        bench.take_all();
        bench
    }

    fn tell(&mut self, command: Command) {
        self.worker
            .on_message(self.now, ToWorker(command), &mut Replies::default());
    }

    fn take_all(&mut self) {
        self.tell(Command::Lease(Lease {
            at: self.now,
            time: Some(self.now),
            may_read: true,
            taken: self.sent,
            ..Lease::default()
        }));
    }

    /// Gives it packets that each hold so many reports of 200 bytes. Returns how many it refuses.
    fn turn(&mut self, packets: usize, reports: usize) -> usize {
        self.now += TURN;
        self.worker.on_input_delay(self.now, Duration::ZERO);
        let (mut replies, address) = (Replies::default(), ([127, 0, 0, 1], 1).into());
        let path = ReturnPath {
            vehicle: address,
            to: address,
            router: None,
        };
        let Grant {
            ticket,
            secret,
            clock,
            ..
        } = &self.grant;
        let epoch = Epoch {
            series: 0,
            step: clock.step,
            period: clock.period,
        };
        for _ in 0..packets {
            self.packets += 1;
            let mut buffer = [0; _];
            let mut packet = PacketWriter::new(&mut buffer, self.packets);
            assert!((0..reports).all(|_| packet.push(&[0; 200])));
            let header = Header {
                epoch,
                ticket: *ticket,
                packet_number: self.packets as u16,
            };
            let (len, _) = packet.seal(header, false, &epoch.packet_key(secret));
            self.worker
                .on_datagram(self.now, path, &buffer[..len], &mut replies);
        }
        self.sent += u64::from(self.worker.end_turn(self.now, &mut replies).is_some());
        replies.iter().count()
    }
}

#[test]
fn it_stops_reading_and_answering_probes_when_the_loop_falls_silent() {
    let bench = Bench::new();
    assert!(bench.worker.reads_socket(2 * TICK));
    assert!(!bench.worker.reads_socket(3 * TICK));
}

#[test]
fn it_sheds_backlogs_when_the_loop_is_late_in_taking_its_batches() {
    let mut bench = Bench::new();
    for _ in 0..24 {
        assert_eq!(bench.turn(20, 5), 0);
        bench.take_all();
    }
    let refused: usize = (0..24).map(|_| bench.turn(20, 5)).sum();
    assert!(refused > 50, "{refused}");
}

#[test]
fn it_refuses_everything_while_too_much_waits_for_the_loop() {
    let mut bench = Bench::new();
    assert_eq!(bench.turn(MAX_UNTAKEN_BYTES / 200, 1), 0);
    assert_eq!(bench.turn(100, 1), 100);
    bench.take_all();
    assert_eq!(bench.turn(100, 1), 0);
}

fn config() -> Config {
    let site = |n: u16| {
        (
            SiteId(n),
            Site {
                name: n.to_string(),
                location: [n.into(), 0.0],
            },
        )
    };
    let member = |n: u16| {
        let addresses = Addresses {
            vehicles: "v:1".into(),
            peers: "p:2".into(),
            api: "a:3".into(),
        };
        (
            ServerId(n),
            Member {
                name: n.to_string(),
                site: SiteId(n),
                addresses,
                draining: false,
            },
        )
    };
    let (root, rng) = (RootKey::from_seed(&[1; 32]), &mut rand::rng());
    let successor = RootKey::from_seed(&[2; 32]).public();
    let secret = GroupSecret(Secret::new([3; 32]));
    let schedule = Schedule {
        founded: GroupTime(0),
        period_ms: 3_600_000,
        seed_ms: 3_600_000,
    };
    let handshake = HandshakeSeed::new(Default::default(), &secret, &root, successor, rng);
    let directory = Directory {
        successor,
        format: Directory::FORMAT,
        group: 1,
        root: root.public(),
        version: 0,
        layout: Layout::found((1..=5).map(site).collect(), (1..=5).map(member).collect()).unwrap(),
        schedule,
        seeds: Seeds::new(handshake, &schedule, schedule.founded, rng),
        signed: Default::default(),
        flush_bytes: 4096,
        retention: None,
        quota: Default::default(),
        archive: None,
        redundancy: Default::default(),
    };
    Config {
        me: ServerId(1),
        directory: Arc::new(directory),
        secret: Some(secret),
    }
}
