//! A receiver between one vehicle and a leader that is only a sequence number.

use std::net::SocketAddr;

use wire::{Epoch, Generation, Position, Secret, SessionId, Tag};

use super::{pending::ToAnswer, *};
use crate::{Replies, test_group};

const REPORTS: u8 = 255;
const RADIO_BYTES: usize = 64;

struct Rig {
    receiver: Receiver,
    packets_sent: u64,
    forwarded_bytes: usize,
    /// The leader's next sequence number, unless it refuses the vehicle.
    next: Result<u64, Verdict>,
    /// Of the packets that are sent. The leader takes only the default.
    key: (Generation, Epoch),
}

impl Rig {
    fn new(next: Result<u64, Verdict>) -> Self {
        let cx = test_group::context();
        let config = Config {
            me: cx.me,
            directory: cx.directory().clone(),
            redirects: cx.redirects.clone(),
            secret: None,
        };
        let mut receiver = Receiver::new(config, Box::new(test_group::rng()));
        receiver.use_nonces(NonceRange {
            prefix: wire::Prefix(0),
            grant: 0,
        });
        Self {
            receiver,
            packets_sent: 0,
            forwarded_bytes: 0,
            next,
            key: Default::default(),
        }
    }

    fn now(&self) -> Now {
        Now {
            monotonic: Duration::from_millis(self.packets_sent),
            group: None,
        }
    }

    /// The packet is judged at once.
    fn send(&mut self, first: u64) {
        self.receive(first, 0, ([127, 0, 0, 1], 1).into()).unwrap();
        self.judge_all();
    }

    /// A short packet that unpacks to a full one, a millisecond after the last.
    fn receive(
        &mut self,
        first: u64,
        packet_number: u16,
        address: SocketAddr,
    ) -> Result<(), Dropped> {
        self.packets_sent += 1;
        let (now, mut runs) = (self.now(), Vec::new());
        let report = (wire::Making::default(), &b"parked"[..]);
        Run::append_made([report; REPORTS as usize].into_iter(), &mut runs);
        let opened = OpenedPacket {
            to_answer: ToAnswer {
                session: SessionId(1),
                generation: self.key.0,
                first: ShortSeq(first as u16),
                epoch: self.key.1,
                ack_key: Secret::new([0; _]),
                packet_number,
                tag: Tag((u128::from(self.packets_sent) * (1 << 64 | 1)).to_le_bytes()),
                reports: REPORTS,
                bytes: RADIO_BYTES as u16,
                mail: None,
                plain_bytes: runs.len() as u16,
            },
            came_at: now.monotonic,
            age: Some(Default::default()),
            supports: 0,
            is_falling_behind: false,
            acknowledged: None,
            mail: None,
            preface: Box::default(),
            run: 0..runs.len(),
        };
        let path = ReturnPath {
            vehicle: address,
            to: address,
            router: None,
        };
        let (mut replies, mut counters) = (Replies::default(), Counters::default());
        let out = &mut Output::new(&mut replies, &mut counters);
        (self.receiver).on_packet(now, path, opened, &runs, &mut Shedder::default(), out)
    }

    fn judge_all(&mut self) {
        let (now, mut replies, mut counters) =
            (self.now(), Replies::default(), Counters::default());
        let out = &mut Output::new(&mut replies, &mut counters);
        let all = Destinations {
            near: true,
            far: true,
        };
        for (_, batch) in self.receiver.forward(now.monotonic, all) {
            self.forwarded_bytes += batch.len();
            let verdicts = Forwarded::all_in(&batch).map(|it| (it.id(), self.judge(&it)));
            let verdicts = verdicts.collect();
            (self.receiver).on_verdicts(now, verdicts, KeyStep::default(), Duration::ZERO, out);
        }
    }

    fn judge(&mut self, forwarded: &Forwarded<'_>) -> Verdict {
        let next = match self.next {
            _ if self.key != Default::default() => return Verdict::Superseded,
            Ok(next) => next,
            Err(refusal) => return refusal,
        };
        let saved_now = match forwarded.first_seq(next) {
            Some(first) if first > next => return Verdict::Gap { next },
            Some(first) if first == next => REPORTS,
            _ => 0,
        };
        let next = next + u64::from(saved_now);
        self.next = Ok(next);
        Verdict::Saved {
            position: Position {
                next,
                ..Position::default()
            },
            saved_now,
            commit: postcard::from_bytes(&[]).unwrap(),
        }
    }
}

/// Bug 3681.
#[test]
fn early_copies_by_other_ports_are_dropped_only_while_their_original_is_on_its_way() {
    let is_served = |packet_number, ip, is_judged| {
        let mut rig = Rig::new(Ok(1));
        rig.receive(1, u16::MAX, ([127, 0, 0, 1], 1).into())
            .unwrap();
        if is_judged {
            rig.judge_all();
        }
        let copy = rig.receive(1, packet_number, ([127, 0, 0, ip], 2).into());
        copy.is_ok()
    };

    assert_eq!([0, 1, 2].map(|it| is_served(it, 1, false)), [false; 3]);
    assert!(is_served(3, 1, false), "a later retry, beside a replay");
    assert!(is_served(0, 2, false), "the vehicle has moved");
    assert!(is_served(0, 1, true), "the first port gets no acks");
}

/// Bug 3023.
#[test]
fn a_flood_of_packed_reports_that_save_nothing_costs_a_link_about_its_own_bytes() {
    let over_quota = Verdict::over_quota(Duration::from_secs(1));
    let (saved, gap) = (Ok(30_000), Ok(0));
    for next in [saved, gap, Err(Verdict::Revoked), Err(over_quota)] {
        let mut rig = Rig::new(next);
        (0..20_000).for_each(|nth| rig.send(1 + nth % 100 * u64::from(REPORTS)));

        let growth = rig.forwarded_bytes / (20_000 * RADIO_BYTES);
        assert!(growth < 2, "{growth} times as much, with {next:?}");
    }
}

#[test]
fn replays_that_use_up_a_vehicles_allowance_do_not_hold_up_its_backlog() {
    let mut rig = Rig::new(Ok(10_000));
    (0..2_000).for_each(|_| rig.send(1));

    for nth in 0..50 {
        rig.send(10_000 + nth * u64::from(REPORTS));
        (0..20).for_each(|_| rig.send(1));
    }

    assert_eq!(rig.next, Ok(10_000 + 50 * u64::from(REPORTS)));
}

/// Bug 3350.
#[test]
fn packets_under_a_key_that_has_ended_do_not_hold_up_the_vehicles_backlog() {
    let other_epoch = Epoch {
        step: 1,
        ..Epoch::default()
    };
    for ended in [
        (Generation(1), Epoch::default()),
        (Generation(0), other_epoch),
    ] {
        let mut rig = Rig::new(Ok(10_000));
        let flood = |rig: &mut Rig, packets| {
            rig.key = ended;
            (0..packets).for_each(|nth| rig.send(rig.next.unwrap() + nth * u64::from(REPORTS)));
            rig.key = Default::default();
        };
        flood(&mut rig, 2_000);

        for _ in 0..50 {
            rig.send(rig.next.unwrap());
            flood(&mut rig, 20);
        }

        // A few go without their reports, and only ask which is needed.
        let saved = (rig.next.unwrap() - 10_000) / u64::from(REPORTS);
        assert!(saved >= 45, "{saved} packets of 50, beside {ended:?}");
    }
}
