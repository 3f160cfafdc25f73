//! Finds the [tails](crate::tails) that have been damaged since they were read back, so that they are sent again.
//!
//! One whose length or date changes is read at once. Rot changes neither, so each is also read once a day. That goes by the
//! age of its reports, so it needs no record, and the reading is spread as evenly as the reports came.
//! See journal/bug-3524-a-rotted-tail-is-not-noticed.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use archive::Error;
use host::time::Instant;
use keys::GroupTime;
use server::{TailName, TailRound};

use super::{Connection, PING_TIMEOUT};
use crate::{
    lock,
    shared::Shared,
    tails::{self, PARTS_FILE, VOUCHER_FILE},
};

/// Between two readings of a tail, in units of the time after which one is sent. That is a day, by default.
const PERIOD: u32 = 360;
/// In the same units, how far a new leader goes back for those that fell due during the failover.
const OVERLAP: u32 = 4;
/// So that the next tail is not kept waiting.
const READ_FOR: Duration = Duration::from_secs(20);

/// What a leader has learnt of one shard's tails. Without it, another only learns the same again.
#[derive(Default)]
pub(super) struct Scrub {
    /// Every reading that fell due before this has been done.
    read_until: Option<GroupTime>,
    compared_at: Option<GroupTime>,
    /// Each tail's files, as they were when last believed.
    stamps: BTreeMap<TailName, Stamps>,
    /// Those that a purge has had to wait for, and that could be read then.
    worth_waiting_for: BTreeSet<TailName>,
    /// The last copies that have failed one reading. A purge deletes a damaged one, so that takes a second.
    doubted: BTreeSet<TailName>,
    damaged: BTreeSet<TailName>,
}

/// The date and length of its parts, and of its voucher.
type Stamps = [Option<(SystemTime, u64)>; 2];

/// Those of the round's shard that are known to be.
pub(super) fn damaged(connection: &Connection, round: &TailRound) -> BTreeSet<TailName> {
    let scrubs = lock(&connection.scrubs);
    (scrubs.get(&round.shard)).map_or_else(BTreeSet::new, |it| it.damaged.clone())
}

/// Reads those of the tails that are due. The shard could send the `live` ones again, but not the `last_copies`. Returns
/// whether it has left some for another round. It passes over the names before `start`.
pub(super) fn scrub(
    shared: &Shared,
    connection: &Connection,
    round: &TailRound,
    (live, last_copies): (&[TailName], &BTreeSet<TailName>),
    start: &str,
) -> bool {
    let mut scrub = (lock(&connection.scrubs).remove(&round.shard)).unwrap_or_default();
    let has_more = scrub.go_on(shared, connection, round, (live, last_copies), start);
    lock(&connection.scrubs).insert(round.shard, scrub);
    // If the store is down, the next round says so, and then goes on from here.
    has_more.unwrap_or(false)
}

impl Scrub {
    fn go_on(
        &mut self,
        shared: &Shared,
        connection: &Connection,
        round: &TailRound,
        (live, last_copies): (&[TailName], &BTreeSet<TailName>),
        start: &str,
    ) -> Result<bool, Error> {
        let (now, began) = (round.state.time, Instant::now());
        let compared_lately = |at: GroupTime| at <= now && now < at + round.tail_after / 2;
        if self.compared_at.is_some_and(compared_lately) {
            return Ok(false);
        }
        let listed = match live.is_empty() && last_copies.is_empty() && self.damaged.is_empty() {
            true => BTreeMap::new(),
            // A purge must learn whether each last copy is worth waiting for.
            false if !last_copies.is_empty() => list(connection, round, "")?,
            false => list(connection, round, start)?,
        };
        self.stamps.retain(|it, _| listed.contains_key(it));
        self.damaged.retain(|it| listed.contains_key(it));
        self.worth_waiting_for.retain(|it| last_copies.contains(it));
        self.doubted.retain(|it| last_copies.contains(it));
        let overlap = (round.tail_after * OVERLAP).as_millis() as u64;
        let first = GroupTime(now.0.saturating_sub(overlap));
        let from = *self.read_until.get_or_insert(first);

        let mut due = Vec::new();
        for &name in BTreeSet::from_iter(live.iter().chain(last_copies)) {
            let Some(&stamps @ [Some(parts), Some(voucher)]) = listed.get(&name) else {
                continue;
            };
            let has_changed = match self.stamps.get(&name) {
                Some(known) => *known != stamps,
                // A voucher is written last.
                None => parts.0 > voucher.0,
            };
            let is_awaited = last_copies.contains(&name)
                && name.has_purged(&round.state.manifest)
                && !self.worth_waiting_for.contains(&name);
            // A last copy has another chance each time, since the fault may have been in the reading.
            let has_failed = self.doubted.contains(&name) || self.damaged.contains(&name);
            let is_urgent = has_changed || is_awaited || has_failed;
            let at = next_reading(name, from, round.tail_after * PERIOD);
            match is_urgent {
                true => due.push((from, name, stamps, is_awaited)),
                false if at < now => due.push((at, name, stamps, is_awaited)),
                false => _ = self.stamps.insert(name, stamps),
            }
        }
        due.sort_unstable_by_key(|it| (it.0, self.damaged.contains(&it.1)));
        for (at, name, stamps, is_awaited) in due {
            self.read_until = Some(at);
            if began.elapsed() >= READ_FOR {
                return Ok(true);
            }
            let read = || is_sound(shared, connection, round, name);
            let is_sound = match read().or_else(|_| read()) {
                // A disk may refuse to give what has rotted. To send a tail again does no harm.
                Err(_) if !last_copies.contains(&name) => {
                    (connection.store.ping(connection.group, PING_TIMEOUT)).map(|_| false)?
                }
                found => found?,
            };
            self.stamps.insert(name, stamps);
            if is_sound {
                self.doubted.remove(&name);
                self.damaged.remove(&name);
                self.worth_waiting_for.extend(is_awaited.then_some(name));
            } else if !(last_copies.contains(&name) && self.doubted.insert(name))
                && self.damaged.insert(name)
            {
                let shard = round.shard;
                tracing::warn!("the tail {name} of shard {shard} is damaged in the store");
            }
        }
        (self.read_until, self.compared_at) = (Some(now), Some(now));
        Ok(false)
    }
}

/// The first from `time` on. They begin half a period after its last report.
fn next_reading(name: TailName, time: GroupTime, period: Duration) -> GroupTime {
    let (first, period) = (name.until + period / 2, (period.as_millis() as u64).max(1));
    let late = time.max(name.made_at).0.saturating_sub(first.0);
    GroupTime(first.0 + late.next_multiple_of(period))
}

fn list(
    connection: &Connection,
    round: &TailRound,
    start: &str,
) -> Result<BTreeMap<TailName, Stamps>, Error> {
    let folder = tails::folder(connection.group, round.shard);
    let mut found = BTreeMap::<_, Stamps>::new();
    for file in connection.call(|store| store.list_after(&folder, start))? {
        let kind = file.name.split_once('.').map(|it| it.1);
        let place = ([PARTS_FILE, VOUCHER_FILE].into_iter()).position(|it| kind == Some(it));
        if let Some((name, place)) = tails::name_of(&file.name).zip(place) {
            found.entry(name).or_default()[place] = Some((file.modified, file.bytes));
        }
    }
    Ok(found)
}

/// Whether a restore could read all of it.
fn is_sound(
    shared: &Shared,
    connection: &Connection,
    round: &TailRound,
    name: TailName,
) -> Result<bool, Error> {
    let directory = shared.directory();
    let directory = directory.ok_or_else(|| Error::Invalid("this server is starting".into()))?;
    let (roots, tail) = (directory.roots(), (round.shard, name));
    for part in name.parts.iter() {
        let read = |store: &_| tails::read_part(store, (connection.group, &roots), tail, part);
        match connection.call(read)? {
            Some(bytes) => shared.archive.throttle.spend(bytes.len() as u64),
            None => return Ok(false),
        }
    }
    Ok(true)
}
