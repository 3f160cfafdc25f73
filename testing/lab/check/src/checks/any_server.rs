//! Any live server can decrypt a current-epoch packet, with no handshake and no help.
//!
//! From outside one cannot see whom a server asks, but one can see it turn a key away.
//! That is wrong if the epoch was current, and hindsight tells: an epoch that the same shard had taken
//! before, and still took more than 10 s later, had not been replaced at the time.

use std::collections::BTreeMap;

use wire::{Epoch, Prefix};

use super::{Check, Findings, finding::Victim, old_keys::GRACE};
use crate::{
    context::RunContext,
    history::History,
    record::{Ack, Key, Outcome, Reply, Seal, Seen, Time},
};

/// A nonce starts with the range that its server process was granted.
const RANGE_BYTES: usize = 6;

#[derive(Default)]
pub(super) struct Epochs {
    /// From the first ack under an epoch to the sending of the last packet that got one.
    taken: BTreeMap<(Prefix, Epoch), [Time; 2]>,
    refusals: Vec<Refusal>,
}

struct Refusal {
    at: Time,
    epoch: (Prefix, Epoch),
    victim: Victim,
}

impl Epochs {
    pub(super) fn vehicle(
        &mut self,
        context: &RunContext,
        history: &History,
        findings: &mut Findings,
    ) {
        let shard = history.session.prefix();
        let mut takers = Vec::new();
        for answer in history.answers.iter().filter(|answer| answer.took_key()) {
            if let Some((sent, _)) = answer.packet {
                self.note_taken((shard, answer.ack.key.epoch), [answer.at, sent]);
            }
            if let Seal::Ack(nonce) = &answer.datagram.seal {
                takers.push((answer.ack.key, &nonce[..RANGE_BYTES]));
            }
        }
        takers.sort_unstable();
        takers.dedup();
        findings.examined(
            Check::AnyServer,
            takers
                .chunk_by(|a, b| a.0 == b.0)
                .filter(|of_key| of_key.len() > 1)
                .count(),
        );

        let mut handshakes = 0;
        for item in history.seen {
            match item.what {
                Seen::Welcomed => handshakes += 1,
                Seen::Reply(_, Reply::Expired(epoch))
                | Seen::Reply(
                    _,
                    Reply::Ack(Ack {
                        outcome: Outcome::Stale,
                        key: Key { epoch, .. },
                        ..
                    }),
                ) => {
                    self.refusals.push(Refusal {
                        at: item.at,
                        epoch: (shard, epoch),
                        victim: history.into(),
                    });
                }
                Seen::Reply(
                    _,
                    Reply::Ack(Ack {
                        outcome: Outcome::Superseded,
                        ..
                    }),
                ) if handshakes <= 1 => {
                    let at = context.clock(item.at);
                    let evidence =
                        format!("at {at} a server called the key of its only handshake superseded");
                    findings.fail(Check::AnyServer, history, evidence);
                }
                _ => {}
            }
        }
    }

    fn note_taken(&mut self, epoch: (Prefix, Epoch), [first, last]: [Time; 2]) {
        let taken = self.taken.entry(epoch).or_insert([first, last]);
        *taken = [taken[0].min(first), taken[1].max(last)];
    }

    pub(super) fn merge(&mut self, other: Self) {
        other
            .taken
            .into_iter()
            .for_each(|(epoch, taken)| self.note_taken(epoch, taken));
        self.refusals.extend(other.refusals);
    }

    pub(super) fn conclude(mut self, context: &RunContext, findings: &mut Findings) {
        self.refusals
            .sort_unstable_by_key(|refusal| (refusal.at, refusal.victim.0));
        for Refusal {
            at,
            epoch: key @ (shard, epoch),
            victim,
        } in self.refusals
        {
            if let Some(&[first, last]) = self.taken.get(&key)
                && first < at
                && at + GRACE < last
            {
                let [at, first, last] = [at, first, last].map(|time| context.clock(time));
                let evidence = format!(
                    "at {at} a server called epoch {epoch} expired, which shard {shard} took from {first} to {last}"
                );
                findings.fail(Check::AnyServer, victim, evidence);
            }
        }
    }
}
