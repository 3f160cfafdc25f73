//! A history in memory, and the words to tell one in. Times are milliseconds from time 0.

use std::path::Path;

use wire::{Epoch, Position, Prefix, SessionId};
use workload::{ServerName, Vehicle, Workload};
use wrenfield_check::{
    Check, Status, Verdict, judge,
    record::{
        Ack, Asked, Attack, AttackKind, Datagram, Key, Note, Outcome, Packet, Query, Reply,
        Returned, Seal, Seen, Time, Usage, Writer,
    },
};

const WORKLOAD: &str = r#"
    name = "by hand"
    seed = 1
    duration_s = 60
    drain_s = 10
    cluster = { sites = 3, servers_per_site = 3, rekey_period_s = 45 }
    group = [{ name = "vans", count = 2, period_s = 1, payload = [[1, 100, 100]] }]
    event = [{ at_s = 20, do = "partition", servers = "site:3", for_s = 5 }]
"#;

pub const VAN: Vehicle = 1;
pub const AUDIT_MS: u64 = 71_000;

#[derive(Clone)]
pub struct History {
    pub workload: Workload,
    pub seen: Vec<(u64, Vehicle, Seen)>,
    pub attacks: Vec<(u64, u32, Attack)>,
    pub notes: Vec<Note>,
    /// A survey, a server, a vehicle, and how far that disk has its session.
    pub disks: Vec<(u32, ServerName, Vehicle, Position)>,
    /// What the next ack is sealed with: one of two servers' ranges, in turn, and this counter.
    pub nonce_counter: u32,
    datagrams: u32,
    packets: u32,
}

pub fn time(ms: u64) -> Time {
    Time(1_800_000_000_000_000 + ms * 1000)
}

pub fn session(vehicle: Vehicle) -> SessionId {
    SessionId::new(Prefix(7), vehicle.into())
}

pub fn key(period: u32, step: u8) -> Key {
    Key {
        epoch: Epoch {
            series: 0,
            period,
            step: step.into(),
        },
        ticket: [period as u8, step, 0, 0],
    }
}

pub fn server(site: u16, number: u16) -> ServerName {
    ServerName { site, number }
}

impl History {
    /// Two enrolled vehicles that have sent nothing.
    pub fn empty() -> Self {
        Self {
            workload: Workload::parse(WORKLOAD).unwrap(),
            seen: (0..2)
                .map(|vehicle| (0, vehicle, Seen::Enrolled(session(vehicle))))
                .collect(),
            attacks: Vec::new(),
            notes: vec![
                Note::Founded,
                Note::Began { at: time(0) },
                Note::Drained { at: time(70_000) },
            ],
            disks: Vec::new(),
            nonce_counter: 0,
            datagrams: 0,
            packets: 0,
        }
    }

    /// Each vehicle makes reports 0 to 29, one a second. A rekey succeeds at 10 s, and they change key at 12 s.
    /// The link duplicates an ack, and an attacker replays a packet, in time and then too late.
    pub fn good() -> Self {
        let mut history = Self::empty();
        history.notes.push(Note::Rekeyed {
            issued: time(9_500),
            succeeded: time(10_000),
        });
        for vehicle in 0..2 {
            history.seen.push((0, vehicle, Seen::Welcomed));
            for seq in 0..30 {
                history.report(seq * 1000, vehicle, key(0, (seq >= 12).into()), seq, 20);
            }
            history.query(AUDIT_MS, vehicle, Asked::From(0), 0..30);
        }
        let ack = history
            .seen
            .iter()
            .rfind(|(.., seen)| matches!(seen, Seen::Reply(..)));
        history.seen.extend(ack.cloned());
        history.replay(15_000, 3, Some(history.saved(VAN, 15, 0)));
        history.replay(25_000, 3, None);
        history.query(15_500, VAN, Asked::Last(3), 13..16);
        history.survey(0, 72_000, &[server(1, 1), server(1, 2), server(2, 1)], 30);
        history.notes.push(Note::Usage(Usage {
            written_bytes: Some(6_000),
            stored_bytes: None,
            server: server(1, 1),
            cpu_us: 600,
            peak_rss_bytes: 64 << 20,
            peer_messages: 120,
            peer_bytes: 30_000,
            between_sites: types::BetweenSites::from_fn(|it| 600 * it as u64),
            history_bytes: 1_100,
            history_reports: 10,
        }));
        history
    }

    /// A report falls due, is sent at once, and is acknowledged `wait_ms` later.
    pub fn report(&mut self, at: u64, vehicle: Vehicle, key: Key, seq: u64, wait_ms: u64) {
        self.seen.push((at, vehicle, Seen::Due { lag_us: 0 }));
        let packet = self.send(at, vehicle, key, seq);
        self.answer(
            at + wait_ms,
            vehicle,
            packet,
            self.saved(vehicle, seq + 1, 1),
        );
        self.seen
            .push((at + wait_ms, vehicle, Seen::Acked { reports: seq + 1 }));
    }

    pub fn send(&mut self, at: u64, vehicle: Vehicle, key: Key, seq: u64) -> Packet {
        self.packets += 1;
        let packet = Packet {
            key,
            number: self.packets,
            first_seq: seq,
            reports: 1,
            bytes: 148,
            transit_us: 0,
        };
        self.seen.push((at, vehicle, Seen::Sent(packet)));
        packet
    }

    pub fn answer(&mut self, at: u64, vehicle: Vehicle, packet: Packet, outcome: Outcome) {
        let (datagram, ack) = (
            self.seal(),
            Ack {
                key: packet.key,
                packet: packet.number,
                outcome,
            },
        );
        self.seen
            .push((at, vehicle, Seen::Reply(datagram, Reply::Ack(ack))));
    }

    /// The van sends report `seq` again, and is told that `reports` are saved already.
    pub fn retry(&mut self, at: u64, key: Key, seq: u64, reports: u64) {
        let packet = self.send(at, VAN, key, seq);
        self.answer(at + 20, VAN, packet, self.saved(VAN, reports, 0));
    }

    /// An attacker sends a copy of the van's packet with report `seq`.
    pub fn replay(&mut self, at: u64, seq: u64, outcome: Option<Outcome>) {
        let packet = self.seen.iter().find_map(|seen| match *seen {
            (_, VAN, Seen::Sent(packet)) if packet.first_seq == seq => Some(packet),
            _ => None,
        });
        let (packet, address) = (packet.unwrap(), self.attacks.len() as u32);
        self.attacks.push((
            at,
            address,
            Attack::Sent {
                kind: AttackKind::Replay,
                bytes: packet.bytes,
            },
        ));
        self.seen.push((at, VAN, Seen::Replayed(packet.key)));
        if let Some(outcome) = outcome {
            let (datagram, ack) = (
                self.seal(),
                Ack {
                    key: packet.key,
                    packet: packet.number,
                    outcome,
                },
            );
            self.attacks
                .push((at + 5, address, Attack::Answered(datagram)));
            self.seen.push((
                at + 5,
                VAN,
                Seen::ReplayAnswered {
                    replayed: time(at),
                    datagram,
                    ack,
                },
            ));
        }
    }

    pub fn seal(&mut self) -> Datagram {
        let [a, b, c, d] = self.nonce_counter.to_be_bytes();
        self.nonce_counter += 1;
        self.datagrams += 1;
        Datagram {
            bytes: 48,
            digest: self.datagrams.to_le_bytes(),
            seal: Seal::Ack([0, 0, 0, 0, a, d % 2, b, c, d, 0, 0, 0]),
        }
    }

    /// `reports` are saved, the last `now` of them just now.
    pub fn saved(&self, vehicle: Vehicle, reports: u64, now: u8) -> Outcome {
        Outcome::Saved {
            position: self.position(vehicle, reports),
            first_now: reports - u64::from(now),
            now,
        }
    }

    pub fn position(&self, vehicle: Vehicle, reports: u64) -> Position {
        (0..reports).fold(Position::default(), |position, counter| {
            position.after(&self.payload(vehicle, counter))
        })
    }

    pub fn payload(&self, vehicle: Vehicle, counter: u64) -> Vec<u8> {
        self.workload
            .payload(vehicle, counter, &mut [0; _])
            .to_vec()
    }

    pub fn query(
        &mut self,
        at: u64,
        vehicle: Vehicle,
        asked: Asked,
        seqs: impl IntoIterator<Item = u64>,
    ) {
        let reports = seqs
            .into_iter()
            .map(|seq| Returned::new(seq, &self.payload(vehicle, seq)))
            .collect();
        self.answered_query(at, vehicle, asked, Ok(reports));
    }

    pub fn answered_query(
        &mut self,
        at: u64,
        vehicle: Vehicle,
        asked: Asked,
        answer: Result<Vec<Returned>, String>,
    ) {
        let query = Query {
            audit: at >= AUDIT_MS,
            asked,
            took_us: 2_000,
            answer,
        };
        self.seen.push((at, vehicle, Seen::Query(Box::new(query))));
    }

    /// Every disk is read, and those of `holders` have both vehicles' first `reports`.
    pub fn survey(&mut self, survey: u32, at: u64, holders: &[ServerName], reports: u64) {
        self.notes.push(Note::Survey {
            survey,
            at: time(at),
            unread: Vec::new(),
        });
        for vehicle in 0..2 {
            let position = self.position(vehicle, reports);
            self.disks.extend(
                holders
                    .iter()
                    .map(|&server| (survey, server, vehicle, position)),
            );
        }
    }

    pub fn write(&self, dir: &Path) {
        let mut writer = Writer::create(dir, "all", &self.workload).unwrap();
        self.seen
            .iter()
            .for_each(|(at, vehicle, seen)| writer.vehicle(time(*at), *vehicle, seen));
        self.attacks
            .iter()
            .for_each(|(at, address, attack)| writer.attack(time(*at), *address, attack));
        self.notes.iter().for_each(|note| writer.note(note.clone()));
        for &(survey, server, vehicle, position) in &self.disks {
            writer.disk(survey, server, [(session(vehicle), position)]);
        }
        writer.finish().unwrap();
    }

    pub fn judge(&self) -> Verdict {
        let dir = tempfile::tempdir().unwrap();
        self.write(dir.path());
        judge(&[dir.path()]).unwrap()
    }

    #[track_caller]
    pub fn passes(&self) {
        let verdict = self.judge();
        assert!(verdict.passed(), "{verdict}");
    }

    /// Asserts that these checks fail and no others, and that some failure's evidence has these words.
    #[track_caller]
    pub fn fails(&self, checks: &[Check], words: &str) {
        let verdict = self.judge();
        let failed = verdict
            .checks
            .iter()
            .filter(|finding| finding.status == Status::Failed);
        assert_eq!(
            failed.map(|finding| finding.check).collect::<Vec<_>>(),
            checks,
            "{verdict}"
        );
        assert!(!verdict.passed());
        assert!(verdict.to_string().contains(words), "{verdict}");
    }
}
