//! Tells a message that the broker is delivering again from a new one, as far as MQTT 3.1.1 allows.
//!
//! A redelivery has its first packet id, and is marked DUP (sections 3.3.1.1 and 4.4). But once the broker has read an
//! acknowledgement it may give that id to a new message, which is marked DUP too if the bridge died before noting it.
//! And some brokers, such as RabbitMQ, number their redeliveries afresh. So each connection must first show that it goes on
//! where the last one left off. See journal/the-bridge-keeps-a-journal.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use serde::{Deserialize, Serialize};

use super::recent::{KNOWN, Recent};

/// Half of all ids. A broker that counts through them cannot come round to one of these before it has sent the other half.
const REMEMBERED: u64 = 1 << 15;
/// Where a broker begins when it numbers afresh.
const FIRST_ID: u16 = 1;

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

/// A message that looks like one which the same connection has brought. NATS sends one again if it waits long for its acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Echo {
    /// The one acknowledgement will serve for both.
    OfOneInHand,
    /// That one has been acknowledged. To acknowledge it again could be to acknowledge the next to have its id, which is
    /// not saved. So the connection must end, and the next shows whether this was another message.
    Perhaps,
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

/// How the present connection's messages compare with those that were passed on before it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    #[default]
    NoneYet,
    /// So far they are earlier ones, in order and under their own ids. This one should be next.
    Repeating { nth: u64 },
    /// Their ids have gone on from the last of those.
    GoingOn,
    /// They have done something else, so their ids prove nothing.
    Broken,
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
    #[serde(default)]
    recent: Recent,
    /// The broker may have gone back, and so many more messages could be repeats. The first that is new ends them.
    #[serde(default)]
    repeats_left: u64,
    /// The broker has read the acknowledgements of so many. Their ids may since have come round, under another bridge.
    #[serde(default)]
    confirmed: u64,
    /// What that will be once it has read those of this connection.
    #[serde(skip)]
    acknowledged: u64,
    #[serde(skip)]
    step: Step,
    /// Those that the next acknowledgements are for.
    #[serde(skip)]
    judged: BTreeSet<u16>,
}

impl Redeliveries {
    pub fn on_connected(&mut self, connection: u64, has_session: bool) {
        if !has_session {
            *self = Self {
                is_whole: true,
                ..Self::default()
            };
        }
        // Release 0.4.0 kept no others.
        (self.by_id.values()).for_each(|it| self.recent.add(it.hash));
        (self.connection, self.connected_at) = (connection, self.count);
        (self.step, self.acknowledged) = (Step::NoneYet, 0);
        // What came by an earlier one is not acknowledged until it comes again.
        self.judged.clear();
    }

    pub fn connection(&self) -> u64 {
        self.connection
    }

    /// An echo is neither judged nor acknowledged.
    pub fn echo(&self, Delivery { id, hash, is_dup }: Delivery) -> Option<Echo> {
        (self.earlier(id))
            .filter(|it| is_dup && it.hash == hash && it.connection == self.connection)?;
        Some(match self.judged.contains(&id) {
            true => Echo::OfOneInHand,
            false => Echo::Perhaps,
        })
    }

    /// Says whether it is a repeat. By itself it is for a message that will be neither passed on nor acknowledged.
    pub fn recognise(&mut self, Delivery { id, hash, is_dup }: Delivery) -> bool {
        let equal = self.earlier(id).filter(|it| is_dup && it.hash == hash);
        let is_next = |it: &Passed| match self.step {
            // A broker that numbers afresh gives this id to the same message only if none has left its queue.
            Step::NoneYet => id != FIRST_ID || it.begins_a_run && !it.may_be_acknowledged,
            Step::Repeating { nth } => it.nth == nth,
            Step::GoingOn | Step::Broken => false,
        };
        let Some(mut passed) = equal.filter(|it| is_next(it) && self.still_has_its_id(*it)) else {
            if id != 0 {
                self.step_to(id);
            }
            return false;
        };
        passed.connection = self.connection;
        self.by_id.insert(id, passed);
        self.step = Step::Repeating {
            nth: passed.nth + 1,
        };
        true
    }

    /// For a message that is not known to be a repeat.
    fn step_to(&mut self, id: u16) {
        let last = self.last_id.and_then(|it| self.earlier(it));
        let has_repeated_all = match self.step {
            Step::NoneYet => last.is_none_or(|it| it.may_be_acknowledged && id != FIRST_ID),
            Step::Repeating { nth } => nth == self.count,
            Step::GoingOn | Step::Broken => return,
        };
        self.step = Step::GoingOn;
        if !has_repeated_all || self.follows(id) == Some(false) {
            self.step = Step::Broken;
            // Otherwise the ids have jumped ahead, since they never came as far as this one.
            if self.by_id.contains_key(&id) || self.follows(id) == Some(true) {
                self.repeats_left = self.count.min(2 * KNOWN as u64);
            }
        }
    }

    fn follows(&self, id: u16) -> Option<bool> {
        (self.last_id).map(|it| id == it % u16::MAX + 1)
    }

    fn earlier(&self, id: u16) -> Option<Passed> {
        (self.by_id.get(&id).copied()).filter(|it| it.nth + REMEMBERED > self.count)
    }

    pub fn judge(&mut self, delivery: Delivery) -> Verdict {
        let Delivery { id, hash, is_dup } = delivery;
        if id == 0 {
            return Verdict::New;
        }
        self.judged.insert(id);
        if self.recognise(delivery) {
            return Verdict::Repeat;
        }
        let earlier = self.earlier(id);
        let equal = earlier.filter(|it| it.hash == hash);
        let follows = self.follows(id);
        if follows == Some(false) {
            self.step = Step::Broken;
        }
        // Redeliveries come first, and in order. So one that leaves a gap follows some that went to another journal.
        let may_begin_afresh = self.reuses_ids || id == FIRST_ID && earlier.is_some();
        let leaves_a_gap = follows == Some(false) && !may_begin_afresh;
        self.is_whole = !is_dup || self.is_whole && !leaves_a_gap;
        let is_familiar = self.recent.may_have(hash);
        let has_its_place = equal.is_some_and(|it| it.nth < self.connected_at && !self.reuses_ids);
        let verdict = if is_dup && (equal.is_some() || is_familiar && self.step == Step::Broken) {
            Verdict::Doubtful(
                "the broker has sent it before, and its packet id cannot tell it from an equal one that was saved",
            )
        } else if has_its_place || is_familiar && self.repeats_left > 0 {
            Verdict::Doubtful("the broker may have gone back to an equal message, as after a crash")
        } else if !self.is_whole {
            Verdict::Doubtful(
                "the broker has sent it before, and the journal is from after or long before that",
            )
        } else {
            Verdict::New
        };
        self.repeats_left = self.repeats_left.saturating_sub(1) * u64::from(is_familiar);
        self.recent.add(hash);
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
        passed.nth >= self.confirmed
            && passed.connection + 1 >= self.connection
            && (!passed.may_be_acknowledged || self.counts_through_ids() && !passed.begins_a_run)
    }

    fn counts_through_ids(&self) -> bool {
        !self.reuses_ids && self.run == Run::Counting
    }

    /// Whether a later verdict could rest on the messages in hand not having been acknowledged.
    pub fn must_know_of_acknowledgements(&self) -> bool {
        !self.counts_through_ids() || self.judged.contains(&FIRST_ID)
    }

    /// Call it before acknowledging all that has been judged on this connection.
    pub fn on_acknowledging(&mut self) {
        if self.run == Run::Begun {
            self.run = Run::Acknowledged;
        }
        for id in mem::take(&mut self.judged) {
            if let Some(passed) = self.by_id.get_mut(&id) {
                passed.may_be_acknowledged = true;
                self.acknowledged = self.acknowledged.max(passed.nth + 1);
            }
        }
    }

    /// The broker has read every acknowledgement that this connection has carried.
    pub fn on_confirmed(&mut self) {
        self.confirmed = self.confirmed.max(self.acknowledged);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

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
            // The first may have been the message that had this id, numbered afresh.
            if ids.len() > 1 {
                assert_eq!(deliver(&mut seen, [2], true), "D");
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

    /// How a broker numbers what it sends.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Ids {
        /// As Mosquitto does.
        Kept,
        /// As RabbitMQ does.
        AfreshOnEachConnection,
        /// As NATS does, which also sends new messages ahead of redeliveries.
        AfreshOnceNoneIsInUse,
    }

    /// Sixty connections, each of which ends at any point. Gives how often each message was saved, and was listed.
    fn through_crashes(ids: Ids, kinds: u64, seed: u64) -> Vec<[u32; 2]> {
        let mut dice = StdRng::seed_from_u64(seed);
        let (mut seen, mut fates, mut last_id) = (Redeliveries::default(), Vec::new(), 0);
        // Each one's number, hash, and id once it has been sent.
        let mut queue = Vec::<(usize, u64, Option<u16>)>::new();
        for connection in 1..=60 {
            // The first three are left to settle, and the last to finish.
            let is_calm = !(4..60).contains(&connection);
            for _ in 0..dice.random_range(2..12) {
                queue.push((fates.len(), dice.random_range(0..kinds), None));
                fates.push([0, 0]);
            }
            seen = serde_json::from_slice(&serde_json::to_vec(&seen).unwrap()).unwrap();
            seen.on_connected(connection, connection > 1);
            let is_idle = queue.iter().all(|it| it.2.is_none());
            match ids {
                Ids::AfreshOnEachConnection => last_id = 0,
                Ids::AfreshOnceNoneIsInUse if is_idle => last_id = 0,
                Ids::AfreshOnceNoneIsInUse if dice.random() => queue.sort_by_key(|it| it.2),
                _ => {}
            }
            let send = |(_, hash, id): &mut (usize, u64, Option<u16>)| {
                let is_dup = id.is_some();
                if !is_dup || ids == Ids::AfreshOnEachConnection {
                    last_id += 1;
                    *id = Some(last_id);
                }
                let (id, hash) = (id.unwrap(), *hash);
                Delivery { id, hash, is_dup }
            };
            let sent = Vec::from_iter(queue.iter_mut().map(send));
            let mut up_to = |least: usize, most: usize| match is_calm {
                true => most,
                false => dice.random_range(least..=most),
            };
            // A connection that ends before the repeats do leaves them in doubt, whatever the broker.
            let repeats = queue.iter().filter(|it| fates[it.0][0] > 0).count();
            let taken = up_to(repeats * usize::from(ids == Ids::Kept), sent.len());
            let acknowledged = up_to(0, taken);
            for (nth, delivery) in sent[..taken].iter().enumerate() {
                let (verdict, fate) = (seen.judge(*delivery), &mut fates[queue[nth].0]);
                fate[0] += u32::from(verdict != Verdict::Repeat);
                fate[1] += u32::from(matches!(verdict, Verdict::Doubtful(_)));
                if nth < acknowledged {
                    seen.on_acknowledging();
                }
            }
            queue.drain(..up_to(0, acknowledged));
        }
        fates
    }

    /// Bugs 4020 and 4021.
    #[test]
    fn no_broker_has_a_message_lost_or_repeated_unlisted() {
        for ids in [
            Ids::Kept,
            Ids::AfreshOnEachConnection,
            Ids::AfreshOnceNoneIsInUse,
        ] {
            for (seed, kinds) in (0..300).zip([1, 2, u64::MAX].into_iter().cycle()) {
                for [saved, listed] in through_crashes(ids, kinds, seed) {
                    let is_right = match ids {
                        Ids::Kept => [saved, listed] == [1, 0],
                        _ => (1..=listed + 1).contains(&saved),
                    };
                    assert!(is_right, "{ids:?}, seed {seed}: {saved}, {listed}");
                }
            }
        }
    }

    /// Bug 4020.
    #[test]
    fn ids_that_have_gone_round_do_not_hide_that_they_begin_afresh() {
        let mut seen = after((1..=u16::MAX).chain(1..=3));
        reconnect(&mut seen);
        assert_eq!(deliver(&mut seen, 1..=4, true), "DDDD");
    }

    /// Bug 4225.
    #[test]
    fn no_message_repeats_one_whose_acknowledgement_the_broker_has_read() {
        for (first, verdicts) in [(8, "DDDD"), (10, "RRNN")] {
            let mut seen = after(1..=9);
            seen.on_confirmed();
            deliver(&mut seen, [10, 11], false);
            seen.on_acknowledging();
            // These two may be unread, whatever a later connection confirms.
            seen.on_connected(1, true);
            seen.on_confirmed();
            reconnect(&mut seen);
            assert_eq!(deliver(&mut seen, first..first + 4, true), verdicts);
        }
    }

    /// The bridge was killed before the broker confirmed these ids, and they have come round under another.
    #[test]
    #[should_panic(expected = "new messages were taken for repeats")]
    fn known_issue_4225_nor_one_from_the_last_second_of_a_bridge_that_was_killed() {
        let mut seen = after(1..=9);
        reconnect(&mut seen);
        let verdicts = deliver(&mut seen, [8, 9], true);
        assert!(
            !verdicts.contains('R'),
            "new messages were taken for repeats"
        );
    }

    /// Bug 4340.
    #[test]
    fn a_message_that_one_connection_brings_twice_is_not_acknowledged_twice() {
        let mut seen = after(1..=3);
        deliver(&mut seen, [4], false);
        let echoes = |seen: &Redeliveries, is_dup| {
            [3, 4, 5].map(|id| {
                seen.echo(Delivery {
                    id,
                    hash: 7,
                    is_dup,
                })
            })
        };
        assert_eq!(
            echoes(&seen, true),
            [Some(Echo::Perhaps), Some(Echo::OfOneInHand), None]
        );
        assert_eq!(echoes(&seen, false), [None; 3]);
        reconnect(&mut seen);
        assert_eq!(echoes(&seen, true), [None; 3]);
    }

    /// Bug 3770.
    #[test]
    fn repeats_are_listed_though_the_broker_goes_back_past_all_its_ids() {
        let delivery = |nth: u64| Delivery {
            id: (nth % u64::from(u16::MAX)) as u16 + 1,
            hash: nth,
            is_dup: false,
        };
        let mut seen = after([]);
        (0..200_000).for_each(|it| assert_eq!(seen.judge(delivery(it)), Verdict::New));
        seen.on_acknowledging();
        reconnect(&mut seen);
        for nth in 50_000..200_010 {
            assert_eq!(seen.judge(delivery(nth)) == Verdict::New, nth >= 200_000);
        }
    }
}
