//! Tells a message that the broker is delivering again from a new one, as far as MQTT 3.1.1 allows.
//!
//! A redelivery has its first packet id, and is marked DUP (sections 3.3.1.1 and 4.4). But once the broker has read an
//! acknowledgement it may give that id to a new message, which is marked DUP too if the bridge died before noting it.
//! See journal/the-bridge-keeps-a-journal.md.

use std::{collections::BTreeMap, mem};

use serde::{Deserialize, Serialize};

/// Half of all ids. A broker that counts through them cannot come round to one of these before it has sent the other half.
const REMEMBERED: u64 = 1 << 15;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Delivery {
    /// It is 0 at QoS 0, which nothing delivers again.
    pub id: u16,
    /// Of its topic and payload.
    pub hash: u64,
    pub is_dup: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    New,
    Repeat,
    /// It is to be saved and flagged, for this reason.
    Doubtful(&'static str),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Passed {
    hash: u64,
    nth: u64,
    may_be_acknowledged: bool,
}

/// The messages that have been passed on, within one session of the broker.
#[derive(Default, Serialize, Deserialize)]
pub struct Redeliveries {
    by_id: BTreeMap<u16, Passed>,
    count: u64,
    last_id: Option<u16>,
    /// No message of the session has gone by unseen.
    is_whole: bool,
    /// The broker has used an id again within one connection, long before it had to.
    reuses_ids: bool,
    /// The broker has gone back, as after a crash, so ids from before this count may be other messages' now.
    trusted_from: u64,
    /// The count when this connection began.
    connected_at: u64,
    /// Those that the next acknowledgements are for.
    #[serde(skip)]
    judged: Vec<u16>,
}

impl Redeliveries {
    pub fn on_connected(&mut self, has_session: bool) {
        if !has_session {
            *self = Self {
                is_whole: true,
                ..Self::default()
            };
        }
        self.connected_at = self.count;
    }

    pub fn judge(&mut self, Delivery { id, hash, is_dup }: Delivery) -> Verdict {
        if id == 0 {
            return Verdict::New;
        }
        self.judged.push(id);
        let earlier = (self.by_id.get(&id).copied()).filter(|it| it.nth + REMEMBERED > self.count);
        let equal = earlier.filter(|it| it.hash == hash);
        if is_dup && equal.is_some_and(|it| self.still_has_its_id(it)) {
            return Verdict::Repeat;
        }
        // Redeliveries come first, and in order. So one that leaves a gap follows some that went to another journal.
        let leaves_a_gap = earlier.is_none()
            && !self.reuses_ids
            && (self.last_id).is_some_and(|it| id != it % u16::MAX + 1);
        self.is_whole = !is_dup || self.is_whole && !leaves_a_gap;
        let verdict = match equal {
            Some(_) if is_dup => Verdict::Doubtful(
                "the broker may have given an earlier message's id to an equal one",
            ),
            Some(it) if it.nth < self.connected_at && !self.reuses_ids => {
                Verdict::Doubtful("the broker has gone back to an equal message, as after a crash")
            }
            _ if !self.is_whole => Verdict::Doubtful(
                "the broker has sent it before, and the journal is from after or long before that",
            ),
            _ => Verdict::New,
        };
        if let Some(earlier) = earlier.filter(|_| !is_dup || equal.is_none()) {
            self.reuses_ids |= earlier.nth >= self.connected_at;
            self.trusted_from = self.connected_at;
        }
        let passed = Passed {
            hash,
            nth: self.count,
            may_be_acknowledged: false,
        };
        self.by_id.insert(id, passed);
        (self.count, self.last_id) = (self.count + 1, Some(id));
        verdict
    }

    fn still_has_its_id(&self, passed: Passed) -> bool {
        passed.nth >= self.trusted_from
            && (!passed.may_be_acknowledged || self.counts_through_ids())
    }

    /// If not, it matters which messages may have been acknowledged.
    pub fn counts_through_ids(&self) -> bool {
        !self.reuses_ids && self.count > 1
    }

    /// Call it before acknowledging all that this process has judged.
    pub fn on_acknowledging(&mut self) {
        for id in mem::take(&mut self.judged) {
            (self.by_id.entry(id)).and_modify(|it| it.may_be_acknowledged = true);
        }
    }

    /// What an earlier process judged, this one will not acknowledge until it comes again.
    pub fn on_restart(&mut self) {
        self.judged.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every message has the same bytes. Gives `N`, `R` or `D` for each verdict.
    fn deliver(
        seen: &mut Redeliveries,
        ids: impl IntoIterator<Item = u16>,
        is_dup: bool,
    ) -> String {
        let verdicts = ids.into_iter().map(|id| {
            seen.judge(Delivery {
                id,
                hash: 7,
                is_dup,
            })
        });
        verdicts.map(|it| format!("{it:?}").remove(0)).collect()
    }

    fn after(ids: impl IntoIterator<Item = u16>) -> Redeliveries {
        let mut seen = Redeliveries::default();
        seen.on_connected(false);
        assert_eq!(deliver(&mut seen, ids, false).trim_matches('N'), "");
        seen.on_acknowledging();
        seen
    }

    #[test]
    fn a_broker_that_counts_repeats_nothing_even_as_its_ids_go_round() {
        let mut seen = after((1..=u16::MAX).chain(1..=u16::MAX));
        seen.on_connected(true);
        assert_eq!(deliver(&mut seen, [65_534, 65_535, 1, 2], true), "RRNN");
        assert_eq!(deliver(&mut seen, [3, 0, 0], false), "NNN");
    }

    #[test]
    fn an_id_that_may_have_been_given_out_again_is_never_taken_for_a_repeat() {
        for ids in [&[1][..], &[1, 2, 1]] {
            let mut seen = after(ids.iter().copied());
            assert_eq!(
                deliver(&mut seen, (ids.len() > 1).then_some(2), false).replace('N', ""),
                ""
            );
            seen.on_restart();
            seen.on_connected(true);
            assert_eq!(deliver(&mut seen, [1], true), "D");
            if ids.len() > 1 {
                assert_eq!(deliver(&mut seen, [2], true), "R");
            }
        }
    }

    #[test]
    fn what_follows_a_brokers_crash_or_a_lost_journal_is_flagged() {
        let mut seen = after(1..=9);
        seen.on_connected(true);
        assert_eq!(deliver(&mut seen, [5, 6], false), "DD");
        seen.on_connected(true);
        assert_eq!(deliver(&mut seen, [5, 6, 7], true), "RRD");

        for mut seen in [Redeliveries::default(), after(1..=9)] {
            seen.on_connected(true);
            assert_eq!(deliver(&mut seen, [20, 21], true), "DD");
            assert_eq!(deliver(&mut seen, [22], false), "N");
        }
    }
}
