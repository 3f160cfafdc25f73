//! What was sent from time 0 on: datagrams, handshakes, queries and attacks.

use std::{collections::BTreeMap, time::Duration};

use super::distribution::Distribution;
use crate::{
    context::RunContext,
    history::History,
    record::{Attack, AttackKind, Item, Outcome, Packet, Query, Reply, Seen},
};

#[derive(Default)]
pub(super) struct Traffic {
    pub(super) vehicles: u64,
    pub(super) handshakes: u64,
    pub(super) told_busy: u64,
    pub(super) packets: u64,
    pub(super) datagrams: u64,
    pub(super) bytes: u64,
    pub(super) payload_bytes: u64,
    pub(super) overheads: Distribution,
    pub(super) ack_sizes: Distribution,
    pub(super) lag: Distribution,
    pub(super) queries: u64,
    pub(super) query_times: Distribution,
    /// By reason.
    pub(super) query_errors: BTreeMap<String, u64>,
    /// By the second in which they were due.
    pub(super) answers: BTreeMap<u64, u64>,
    pub(super) errors: BTreeMap<u64, u64>,
    pub(super) query_times_by_second: BTreeMap<u64, Distribution<2>>,
    pub(super) attacks: BTreeMap<AttackKind, u64>,
    pub(super) bytes_from_attackers: u64,
    pub(super) bytes_to_attackers: u64,
}

impl Traffic {
    pub(super) fn vehicle(&mut self, context: &RunContext, history: &History) {
        self.vehicles += 1;
        self.payload_bytes += history.payload_bytes;
        for item in history.seen.iter().filter(|item| item.at >= context.zero) {
            match &item.what {
                Seen::Due { lag_us } => self.lag.add_time(Duration::from_micros((*lag_us).into())),
                Seen::Hello { bytes } => self.add_datagram(*bytes),
                Seen::Welcomed => self.handshakes += 1,
                &Seen::Sent(Packet {
                    bytes,
                    reports,
                    first_seq,
                    ..
                }) => {
                    self.packets += 1;
                    self.add_datagram(bytes);
                    if reports == 1 {
                        let counter = history.counter_of(first_seq).unwrap_or(0);
                        let report = context.workload.payload_len(history.vehicle, counter);
                        self.overheads
                            .add(u32::from(bytes).saturating_sub(report as u32));
                    }
                }
                Seen::Reply(datagram, reply) => {
                    self.add_datagram(datagram.bytes);
                    if let Reply::Ack(ack) = reply {
                        self.told_busy += u64::from(ack.outcome == Outcome::Busy);
                        self.ack_sizes.add(datagram.bytes.into());
                    }
                }
                Seen::Query(query) if !query.audit => {
                    self.add_query(item.at.since(context.zero), query)
                }
                _ => {}
            }
        }
    }

    /// Leaving out those that timed out would flatter the percentiles, and so would counting quick refusals.
    fn add_query(&mut self, due: Duration, query: &Query) {
        *self.answers.entry(due.as_secs()).or_default() += u64::from(query.answer.is_ok());
        self.queries += 1;
        if let Err(error) = &query.answer {
            *self.query_errors.entry(without_numbers(error)).or_default() += 1;
            *self.errors.entry(due.as_secs()).or_default() += 1;
        }
        if query.answer.is_ok() || query.took() >= Query::TIMEOUT {
            self.query_times.add_time(query.took());
            let second = self.query_times_by_second.entry(due.as_secs());
            second.or_default().add_time(query.took());
        }
    }

    fn add_datagram(&mut self, bytes: u16) {
        self.datagrams += 1;
        self.bytes += u64::from(bytes);
    }

    pub(super) fn attacker(&mut self, attacks: &[Item<Attack>]) {
        for item in attacks {
            match item.what {
                Attack::Sent { kind, bytes } => {
                    *self.attacks.entry(kind).or_default() += 1;
                    self.bytes_from_attackers += u64::from(bytes);
                }
                Attack::Answered(datagram) => self.bytes_to_attackers += u64::from(datagram.bytes),
            }
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.vehicles += other.vehicles;
        self.handshakes += other.handshakes;
        self.told_busy += other.told_busy;
        self.packets += other.packets;
        self.datagrams += other.datagrams;
        self.bytes += other.bytes;
        self.payload_bytes += other.payload_bytes;
        self.overheads.merge(&other.overheads);
        self.ack_sizes.merge(&other.ack_sizes);
        self.lag.merge(&other.lag);
        self.queries += other.queries;
        self.query_times.merge(&other.query_times);
        for (reason, errors) in other.query_errors {
            *self.query_errors.entry(reason).or_default() += errors;
        }
        for (second, answers) in other.answers {
            *self.answers.entry(second).or_default() += answers;
        }
        for (second, errors) in other.errors {
            *self.errors.entry(second).or_default() += errors;
        }
        for (second, times) in other.query_times_by_second {
            let ours = self.query_times_by_second.entry(second);
            ours.or_default().merge(&times);
        }
        other
            .attacks
            .into_iter()
            .for_each(|(kind, count)| *self.attacks.entry(kind).or_default() += count);
        self.bytes_from_attackers += other.bytes_from_attackers;
        self.bytes_to_attackers += other.bytes_to_attackers;
    }
}

/// So that errors which differ only in a server, a session or a time count together.
fn without_numbers(message: &str) -> String {
    let has_digit = |word: &str| word.contains(|it: char| it.is_ascii_digit());
    let words = message
        .split(' ')
        .map(|word| if has_digit(word) { "#" } else { word });
    Vec::from_iter(words).join(" ")
}
