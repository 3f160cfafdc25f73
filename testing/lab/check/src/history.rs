//! One vehicle's observations in order of time, with what every check wants to look up in them.

use wire::{Position, SessionId};
use workload::Vehicle;

use crate::{
    context::RunContext,
    record::{Ack, Datagram, Item, Outcome, Packet, Query, Reply, Seen, Time, Unreadable},
};

pub(crate) struct History<'a> {
    pub(crate) vehicle: Vehicle,
    pub(crate) session: SessionId,
    pub(crate) seen: &'a [Item<Seen>],
    /// Every ack that was opened, the attackers' included, in order of time.
    pub(crate) answers: Vec<Answer<'a>>,
    /// The sequence number just past what the vehicle has sent.
    pub(crate) sent: Highest,
    /// The sequence number just past what servers have told anyone is saved.
    pub(crate) acknowledged: Highest,
    /// Of all the reports that fell due.
    pub(crate) payload_bytes: u64,
    /// Where the session must stand after none, one, two ... of this run's reports.
    positions: Vec<Position>,
    /// How many of this run's reports come before each urgent one. It is the vehicle's word, to which all else is held.
    urgent_places: Vec<u64>,
}

/// The counter of the report that has `place` others before it.
fn counter_at(urgent_places: &[u64], place: u64) -> u64 {
    match urgent_places.binary_search(&place) {
        Ok(nth) => workload::FIRST_URGENT_COUNTER + nth as u64,
        Err(urgent) => place - urgent as u64,
    }
}

/// An ack, with what it answers.
pub(crate) struct Answer<'a> {
    pub(crate) at: Time,
    pub(crate) datagram: &'a Datagram,
    pub(crate) ack: &'a Ack,
    /// When the vehicle sent the packet that the ack names, if it ever did.
    pub(crate) packet: Option<(Time, &'a Packet)>,
    /// When an attacker sent the copy that drew this ack, if one did.
    pub(crate) replayed: Option<Time>,
}

impl Answer<'_> {
    /// Present if the shard said how far the session has got.
    pub(crate) fn position(&self) -> Option<Position> {
        if let Outcome::Saved { position, .. } = self.ack.outcome {
            Some(position)
        } else {
            None
        }
    }

    pub(crate) fn took_key(&self) -> bool {
        matches!(self.ack.outcome, Outcome::Saved { .. } | Outcome::Gap)
    }
}

impl<'a> History<'a> {
    /// `seen` is all of one vehicle's observations, of which there is at least one.
    pub(crate) fn new(context: &RunContext, seen: &'a [Item<Seen>]) -> Result<Self, Unreadable> {
        let vehicle = seen[0].subject;
        let mut sessions = Vec::new();
        let (mut due, mut sent) = (0, Highest::default());
        let (mut packets, mut answers) = (Vec::new(), Vec::new());
        let (mut urgent_places, mut confirmed) = (Vec::new(), Vec::new());
        for &Item { at, ref what, .. } in seen {
            match what {
                Seen::Enrolled(session) => sessions.push(*session),
                Seen::Due { .. } => due += 1,
                Seen::WelcomedAt(position) => confirmed.push((at, position.next)),
                Seen::UrgentAcked { after } => {
                    urgent_places.push(after.saturating_add(urgent_places.len() as u64));
                }
                Seen::Sent(packet) => {
                    packets.push((at, packet));
                    if packet.reports > 0 {
                        sent.raise(at, packet.first_seq.saturating_add(packet.reports.into()));
                    }
                }
                Seen::Reply(datagram, Reply::Ack(ack)) => {
                    answers.push(Answer {
                        at,
                        datagram,
                        ack,
                        packet: None,
                        replayed: None,
                    });
                }
                Seen::ReplayAnswered {
                    replayed,
                    datagram,
                    ack,
                } => {
                    answers.push(Answer {
                        at,
                        datagram,
                        ack,
                        packet: None,
                        replayed: Some(*replayed),
                    });
                }
                _ => {}
            }
        }
        let (&[session], true) = (&sessions[..], vehicle < context.workload.vehicle_count()) else {
            let times = sessions.len();
            return Err(Unreadable::Inconsistent(format!(
                "enrols vehicle {vehicle} {times} times"
            )));
        };

        packets.sort_by_key(|(_, packet)| (packet.key, packet.number));
        for answer in &mut answers {
            let named = (answer.ack.key, answer.ack.packet);
            let first = packets.partition_point(|(_, packet)| (packet.key, packet.number) < named);
            answer.packet = packets
                .get(first)
                .copied()
                .filter(|(_, packet)| (packet.key, packet.number) == named);
            confirmed.extend(answer.position().map(|position| (answer.at, position.next)));
        }
        confirmed.sort_by_key(|&(at, _)| at);
        let mut acknowledged = Highest::default();
        for (at, reports) in confirmed {
            acknowledged.raise(at, reports);
        }

        // In a group that outlives the run, the ack that opens a session says what earlier runs left in it.
        let mut before_any_report = answers
            .iter()
            .take_while(|answer| sent.before(answer.at) == 0);
        let opening = before_any_report
            .find_map(Answer::position)
            .filter(|_| !context.founded);
        let mut positions = vec![opening.unwrap_or_default()];
        let (mut buffer, mut payload_bytes) = ([0; _], 0);
        for place in 0..due + urgent_places.len() as u64 {
            let counter = counter_at(&urgent_places, place);
            let report = context.workload.payload(vehicle, counter, &mut buffer);
            payload_bytes += report.len() as u64;
            positions.push(positions[place as usize].after(report));
        }
        Ok(Self {
            vehicle,
            session,
            seen,
            answers,
            sent,
            acknowledged,
            payload_bytes,
            positions,
            urgent_places,
        })
    }

    /// The counter of the report that belongs at `seq`, unless that is of an earlier run.
    pub(crate) fn counter_of(&self, seq: u64) -> Option<u64> {
        Some(counter_at(
            &self.urgent_places,
            seq.checked_sub(self.first_seq())?,
        ))
    }

    /// The sequence number of this run's first report.
    pub(crate) fn first_seq(&self) -> u64 {
        self.positions[0].next
    }

    /// Whether the session has been at `position`, as far as the reports that the vehicle had sent by `at` can
    /// tell. What earlier runs saved is taken on trust.
    pub(crate) fn could_be_at(&self, position: Position, at: Time) -> bool {
        let Some(reports) = position.next.checked_sub(self.first_seq()) else {
            return true;
        };
        self.positions.get(reports as usize) == Some(&position)
            && (reports == 0 || position.next <= self.sent.by(at))
    }

    /// How many of the session's reports may have expired by `at`. None is older than its first packet.
    pub(crate) fn expirable(&self, context: &RunContext, at: Time) -> u64 {
        context.workload.cluster.retention.map_or(0, |age| {
            let then = Time(at.0.saturating_sub(age.as_micros() as u64));
            self.sent.before(then).max(self.first_seq())
        })
    }

    pub(crate) fn queries(&self) -> impl Iterator<Item = (Time, &'a Query)> + use<'a> {
        self.seen.iter().filter_map(|item| match &item.what {
            Seen::Query(query) => Some((item.at, &**query)),
            _ => None,
        })
    }
}

/// A number that only rises, and when it did.
#[derive(Default)]
pub(crate) struct Highest(Vec<(Time, u64)>);

impl Highest {
    fn raise(&mut self, at: Time, value: u64) {
        if value > self.last() {
            self.0.push((at, value));
        }
    }

    pub(crate) fn last(&self) -> u64 {
        self.0.last().map_or(0, |&(_, value)| value)
    }

    pub(crate) fn by(&self, at: Time) -> u64 {
        self.before(Time(at.0.saturating_add(1)))
    }

    pub(crate) fn before(&self, at: Time) -> u64 {
        let rises = self.0.partition_point(|&(rose, _)| rose < at);
        self.0[..rises].last().map_or(0, |&(_, value)| value)
    }
}
