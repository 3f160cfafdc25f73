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
    /// The last that it came by.
    connection: u64,
    /// Its id did not follow the one before, so it is the first to be free again.
    begins_a_run: bool,
    may_be_acknowledged: bool,
}

/// How far the latest run of consecutive ids has gone.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Run {
    #[default]
    Begun,
    Acknowledged,
    /// It has gone on since then, as if the broker never took a free id.
    Counting,
}

/// The messages that have been passed on, within one session of the broker.
#[derive(Default, Serialize, Deserialize)]
pub struct Redeliveries {
    by_id: BTreeMap<u16, Passed>,
    count: u64,
    last_id: Option<u16>,
    run: Run,
    /// No message of the session has gone by unseen.
    is_whole: bool,
    /// The broker has used an id again within one connection, long before it had to.
    reuses_ids: bool,
    /// The present one's number, among all that may have reached the broker.
    connection: u64,
    /// The count when it began.
    connected_at: u64,
    /// Those that the next acknowledgements are for.
    #[serde(skip)]
    judged: Vec<u16>,
}

impl Redeliveries {
    pub fn on_connected(&mut self, connection: u64, has_session: bool) {
        if !has_session {
            *self = Self {
                is_whole: true,
                ..Self::default()
            };
        }
        (self.connection, self.connected_at) = (connection, self.count);
        // What came by an earlier one is not acknowledged until it comes again.
        self.judged.clear();
    }

    pub fn connection(&self) -> u64 {
        self.connection
    }

    /// Says whether it is a repeat. By itself it is for a message that will be neither passed on nor acknowledged.
    pub fn recognise(&mut self, Delivery { id, hash, is_dup }: Delivery) -> bool {
        let equal = self.earlier(id).filter(|it| is_dup && it.hash == hash);
        let Some(mut passed) = equal.filter(|it| self.still_has_its_id(*it)) else {
            return false;
        };
        passed.connection = self.connection;
        self.by_id.insert(id, passed);
        true
    }

    fn earlier(&self, id: u16) -> Option<Passed> {
        (self.by_id.get(&id).copied()).filter(|it| it.nth + REMEMBERED > self.count)
    }

    pub fn judge(&mut self, delivery: Delivery) -> Verdict {
        let Delivery { id, hash, is_dup } = delivery;
        if id == 0 {
            return Verdict::New;
        }
        self.judged.push(id);
        if self.recognise(delivery) {
            return Verdict::Repeat;
        }
        let earlier = self.earlier(id);
        let equal = earlier.filter(|it| it.hash == hash);
        let follows = (self.last_id).map(|it| id == it % u16::MAX + 1);
        // Redeliveries come first, and in order. So one that leaves a gap follows some that went to another journal.
        let leaves_a_gap = earlier.is_none() && !self.reuses_ids && follows == Some(false);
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
        }
        let begins_a_run = follows != Some(true);
        self.run = match self.run {
            _ if begins_a_run => Run::Begun,
            Run::Acknowledged => Run::Counting,
            run => run,
        };
        let passed = Passed {
            hash,
            nth: self.count,
            connection: self.connection,
            begins_a_run,
            may_be_acknowledged: false,
        };
        self.by_id.insert(id, passed);
        (self.count, self.last_id) = (self.count + 1, Some(id));
        verdict
    }

    /// A message that keeps its id comes by every connection. If one did not show it, then a broker that had gone back, as
    /// after a crash, may have used that connection to send another under its id.
    fn still_has_its_id(&self, passed: Passed) -> bool {
        passed.connection + 1 >= self.connection
            && (!passed.may_be_acknowledged || self.counts_through_ids() && !passed.begins_a_run)
    }

    /// If not, it matters which messages may have been acknowledged.
    pub fn counts_through_ids(&self) -> bool {
        !self.reuses_ids && self.run == Run::Counting
    }

    /// Call it before acknowledging all that has been judged on this connection.
    pub fn on_acknowledging(&mut self) {
        if self.run == Run::Begun {
            self.run = Run::Acknowledged;
        }
        for id in mem::take(&mut self.judged) {
            (self.by_id.entry(id)).and_modify(|it| it.may_be_acknowledged = true);
        }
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
        seen.on_connected(1, false);
        for id in ids {
            assert_eq!(deliver(&mut seen, [id], false), "N");
            seen.on_acknowledging();
        }
        seen
    }

    fn reconnect(seen: &mut Redeliveries) {
        seen.on_connected(seen.connection + 1, true);
    }

    /// Bug 3120.
    #[test]
    fn the_first_reuse_of_an_id_is_flagged_though_the_bridge_died_before_it_saw_that() {
        // The broker takes the lowest free id.
        let mut seen = after(1..=9);
        reconnect(&mut seen);
        assert_eq!(deliver(&mut seen, [8, 9, 1, 2], true), "RRDD");

        // It takes the one that was freed last.
        let mut seen = after([]);
        deliver(&mut seen, 1..=9, false);
        seen.on_acknowledging();
        reconnect(&mut seen);
        assert_eq!(deliver(&mut seen, [9], true), "D");

        // It has crashed, and the next connection showed nothing, or only what it had saved.
        for shown in [&[][..], &[5, 6]] {
            let mut seen = after(1..=9);
            reconnect(&mut seen);
            deliver(&mut seen, shown.iter().copied(), true);
            reconnect(&mut seen);
            assert_eq!(
                deliver(&mut seen, shown.iter().copied(), true),
                "R".repeat(shown.len())
            );
            assert_eq!(deliver(&mut seen, [7, 8], true), "DD");
        }
    }

    #[test]
    fn a_broker_that_counts_repeats_nothing_even_as_its_ids_go_round() {
        let mut seen = after((1..=u16::MAX).chain(1..=u16::MAX));
        reconnect(&mut seen);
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
            reconnect(&mut seen);
            assert_eq!(deliver(&mut seen, [1], true), "D");
            if ids.len() > 1 {
                assert_eq!(deliver(&mut seen, [2], true), "R");
            }
        }
    }

    #[test]
    fn what_follows_a_brokers_crash_or_a_lost_journal_is_flagged() {
        let mut seen = after(1..=9);
        reconnect(&mut seen);
        assert_eq!(deliver(&mut seen, [5, 6], false), "DD");
        reconnect(&mut seen);
        assert_eq!(deliver(&mut seen, [5, 6, 7], true), "RRD");

        for mut seen in [Redeliveries::default(), after(1..=9)] {
            reconnect(&mut seen);
            assert_eq!(deliver(&mut seen, [20, 21], true), "DD");
            assert_eq!(deliver(&mut seen, [22], false), "N");
        }
    }
}
