//! Deletes the [tails](crate::tails) that a restore no longer needs, and keeps a purge waiting for those with erased reports.
//!
//! The store's own latest backup decides, and not the leader's state. So whenever every server is lost, that backup has
//! each report in an object that it lists, or in a tail that it can use. Even a purge waits for the tails from which a lost
//! part can be salvaged, until that backup lists the part. Any other that may be a last copy is first written again without
//! the erased reports.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use archive::{Error, Store, TRANSFER_TIMEOUT};
use host::time::Instant;
use keys::{GroupTime, SeriesRank, WallTime};
use segments::Part;
use server::{
    Sweep, TailName, TailRound, salvageable_from_tails, state::State, unarchived, uncovered,
};
use wire::ShardId;

use super::{
    Connection, connect,
    fence::PARTS_SUFFIX,
    known_tails,
    names::lost_shards,
    strays::{last_date_in, last_stretch_of},
    tail_writer::{Failed, Sender},
    upload::RECEIPT_SUFFIX,
};
use crate::{
    backups,
    shared::Shared,
    tails::{self, Files, PARTS_FILE, VOUCHER_FILE},
};

/// So that the next tail is not kept waiting.
const MAX_DELETIONS: usize = 256;
const DELETE_FOR: Duration = Duration::from_secs(60);
/// One tail that cannot be deleted must not keep the others. After this many, the fault is the store's.
const MAX_FAILURES: usize = 16;

/// `listed` is one listing of the shard's folder. Revived former voters fail `is_latest`. Returns whether it has
/// left some for another round.
pub(super) fn delete(
    sender: &Sender<'_>,
    round: &TailRound,
    (listed, damaged): (&[Files], &BTreeSet<TailName>),
    is_latest: impl FnOnce() -> bool,
) -> Result<bool, Failed> {
    let (shared, connection) = (sender.shared, sender.connection);
    let (ours, shard, group) = (&*round.state, round.shard, connection.group);
    let cure = shared.directory().map(|it| it.cure()).unwrap_or_default();
    let is_purged = |it: &TailName| it.has_purged(&ours.manifest);
    let is_replaceable = |it: &TailName| {
        let is_archived = it.until <= unarchived(ours).start;
        // Another history's tail may be the last copy of its reports, and so may one of a part that has been given up.
        let is_last_copy = !it.is_of(ours) || it.has_lost_reports_of(ours);
        is_purged(it)
            || is_last_copy && it.until <= round.expired_until
            || !is_last_copy && (is_archived || it.key < cure || damaged.contains(it))
    };
    let (whole, unfinished): (Vec<_>, Vec<_>) = listed.iter().partition(|it| it.are_whole());
    let is_abandoned = |it: &TailName| it.made_at < ours.time || is_purged(it);
    let mut doomed = Vec::from_iter(unfinished.into_iter().filter(|it| is_abandoned(&it.name)));
    let candidates = Vec::from_iter(whole.iter().copied().filter(|it| is_replaceable(&it.name)));
    if !candidates.is_empty()
        && let Some(stored) = connection.call(|store| backups::read_state(store, group, shard))?
        && is_latest()
    {
        let names = (whole.iter().map(|it| &it.name)).filter(|it| !damaged.contains(it));
        let to_salvage = [ours, &stored].map(|it| to_salvage(it, names.clone().copied(), cure));
        let others = names.filter(|it| it.serves(&stored, cure) && !is_replaceable(it));
        let gaps = uncovered(needed_by(&stored), others);
        let is_needed = |it: &TailName| {
            // The backup that will be able to use it is on its way.
            let later = stored.time..GroupTime::max(stored.time, ours.timeline.end);
            let mut needed = gaps.iter().chain([&later]);
            // What it shares with us may be about to be given up.
            let is_ours = it.is_of(ours) || it.flushes_shared_with(ours).is_some();
            (is_ours || it.is_of(&stored))
                && needed.any(|gap| gap.start.max(it.from) < gap.end.min(it.until))
                || to_salvage.iter().any(|all| all.contains(it))
        };
        doomed.extend(candidates.into_iter().filter(|it| !is_needed(&it.name)));
    }
    let mut there = Vec::from_iter(whole.iter().map(|it| it.name));
    there.retain(|it| !damaged.contains(it));
    let has_expired = |it: &Files| it.name.until <= round.expired_until;
    let mut delete = |files: &Files| -> Result<(), Failed> {
        let old = files.name;
        if files.are_whole()
            && is_purged(&old)
            && !has_expired(files)
            && old.is_believed(ours, cure)
        {
            let successors = |sound, key| old.successors(ours, sound, key);
            let purge = (&*ours.manifest, &mut there);
            sender.send_without_the_erased(old, successors, old.erased_by(ours), purge)?;
        }
        // The archive may have been paused since, to be copied.
        let store = &connect(shared, Some(round.epoch))?.store;
        delete_files(store, (group, shard), files)?;
        known_tails::forget(connection, shard, files.name);
        Ok(())
    };
    // In a full store, these make room for any that must be written again.
    doomed.sort_by_key(|it| !has_expired(it));
    let (began, mut failures, mut left) = (Instant::now(), Vec::new(), doomed.len());
    for files in doomed.iter().take(MAX_DELETIONS) {
        if failures.len() < MAX_FAILURES && began.elapsed() < DELETE_FOR {
            failures.extend(delete(files).err());
            left -= 1;
        }
    }
    let store = &connect(shared, Some(round.epoch))?.store;
    store.delete_unfinished_uploads(&tails::folder(group, shard), |file, _| {
        tails::name_of(file).is_some_and(|it| is_abandoned(&it))
    })?;
    failures.into_iter().next().map_or(Ok(left > 0), Err)
}

/// Those of `tails` from which `state`'s lost parts can be salvaged whole.
pub(super) fn to_salvage(
    state: &State,
    tails: impl Iterator<Item = TailName>,
    cure: SeriesRank,
) -> BTreeSet<TailName> {
    let found = salvageable_from_tails(state, tails, cure).into_iter();
    found
        .filter(|it| it.is_whole)
        .flat_map(|it| it.tails)
        .collect()
}

/// The positions that a restore from a backup of `state` takes from tails.
fn needed_by(state: &State) -> std::ops::Range<GroupTime> {
    unarchived(state).start..state.timeline.end
}

/// The voucher goes first, so that what is left never counts. A receipt goes only once its upload cannot arrive.
fn delete_files(store: &Store, (group, shard): (u64, ShardId), files: &Files) -> Result<(), Error> {
    let path = |kind: &str| tails::path(group, shard, files.name, kind);
    let mut kinds = Vec::from_iter(files.kinds.iter());
    kinds.sort_by_key(|it| *it != VOUCHER_FILE);
    for kind in kinds {
        if kind.ends_with(PARTS_SUFFIX) {
            store.abort_noted_upload(&path(PARTS_FILE), &path(kind))?;
        } else if may_yet_arrive(kind) == Some(true) {
            continue;
        }
        store.delete(&path(kind))?;
    }
    Ok(())
}

/// For a dated receipt. Its sender's clock may be ahead of ours.
fn may_yet_arrive(kind: &str) -> Option<bool> {
    let date = kind.strip_suffix(RECEIPT_SUFFIX)?.rsplit_once('.')?.1;
    let date = Duration::from_secs(u64::from_str_radix(date, 16).ok()?);
    let age = host::time::date().duration_since(SystemTime::UNIX_EPOCH.checked_add(date)?);
    Some(age.unwrap_or_else(|it| it.duration()) < TRANSFER_TIMEOUT)
}

/// Whether no tail has reports that the sweep's manifest has purged, and none that has can arrive. Call once the
/// [fence](super::fence) is raised: a sender that missed it has begun its upload, which then shows here.
///
/// A shard that no longer exists has no leader, so its tails are purged here, and go when they expire.
pub(super) fn are_clean(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    may_delete: bool,
) -> Result<bool, Failed> {
    let (group, manifest) = (connection.group, &sweep.manifest);
    let is_purging = manifest.erasures.finished() < manifest.erasures.rewritten();
    known_tails::list_whole_if_due(connection, sweep.shard)?;
    if !is_purging && sweep.expired_until.is_none() {
        return Ok(true);
    }
    let mut is_clean = true;
    let lost = lost_shards(shared, connection, sweep.shard)?;
    for shard in lost.into_iter().chain(is_purging.then_some(sweep.shard)) {
        let folder = tails::folder(group, shard);
        let is_purged = |it: &TailName| {
            let counts_our_erasures = shard == sweep.shard || it.is_purged_for_a_lost_shard();
            is_purging && (!counts_our_erasures || it.has_purged(manifest))
        };
        let store = &connect(shared, Some(sweep.epoch))?.store;
        store.delete_unfinished_uploads(&folder, |file, _| {
            tails::name_of(file).is_some_and(|it| is_purged(&it))
        })?;
        if shard != sweep.shard && may_delete {
            tend_those_of_a_lost_shard(shared, connection, sweep, shard, is_purged)?;
        }
        // One listing may miss both an upload's receipt and the object that has just taken its place.
        for _ in 0..2 {
            is_clean &= !known_tails::list_whole(connection, shard)?
                .iter()
                .any(is_purged);
        }
        is_clean = is_clean && !known_tails::may_have_any(connection, shard, is_purged)?;
    }
    Ok(is_clean)
}

fn tend_those_of_a_lost_shard(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    shard: ShardId,
    is_purged: impl Fn(&TailName) -> bool,
) -> Result<(), Failed> {
    let (group, manifest) = (connection.group, &*sweep.manifest);
    let sender = Sender {
        shared,
        connection,
        shard,
        on_behalf_of: sweep.shard,
        epoch: sweep.epoch,
    };
    let mut all = connection.call(|store| tails::files(store, group, shard))?;
    all.sort_by_key(|it| it.name.until);
    let mut there = Vec::from_iter(all.iter().filter(|it| it.are_whole()).map(|it| it.name));
    let mut expired_until = sweep.expired_until;
    // Without its backup, any erasure that may have come after its end counts as if it had.
    let ended_in = match all.iter().any(|it| is_purged(&it.name)) {
        true => last_stretch_of(connection, shard)?.unwrap_or_default(),
        false => Default::default(),
    };
    for files in all {
        let old = files.name;
        // Once one has not expired, neither have the later ones.
        if let Some(date) = expired_until
            && !has_expired(shared, connection, (shard, old), date)?
        {
            expired_until = None;
        }
        if expired_until.is_none() {
            if !is_purged(&old) {
                continue;
            }
            let successors =
                |sound, key| Vec::from_iter(old.for_a_lost_shard(manifest, sound, key));
            let last_cut = manifest.cuts.last().map(|it| it.at);
            let is_erased = |session, seq, saved| {
                manifest.erasures.of(session).any(|it| {
                    it.asked.means(seq, saved, last_cut) || it.asked.means_all_from(ended_in)
                })
            };
            sender.send_without_the_erased(old, successors, is_erased, (manifest, &mut there))?;
        }
        // The archive may have been paused since, to be copied.
        let store = &connect(shared, Some(sweep.epoch))?.store;
        delete_files(store, (group, shard), &files)?;
    }
    Ok(())
}

/// Whether a lost shard's tail has no report that can be read and was received from `date` on. No log is left to turn its
/// positions into dates, and the store's clock may be far from the group's.
fn has_expired(
    shared: &Shared,
    connection: &Connection,
    tail @ (shard, name): (ShardId, TailName),
    date: WallTime,
) -> Result<bool, Error> {
    let directory = shared.directory();
    let directory = directory.ok_or_else(|| Error::Invalid("this server is starting".into()))?;
    let (group, mut is_read) = ((connection.group, &directory.roots()), false);
    for piece in name.parts.iter() {
        let bytes = connection.call(|store| tails::read_part(store, group, tail, piece))?;
        let part = bytes.and_then(|it| Part::open(Box::new(it), shard, tails::id_of(piece)).ok());
        match part.and_then(|it| last_date_in(&it).ok()) {
            Some(Some(last)) if last >= date => return Ok(false),
            found => is_read |= found.is_some(),
        }
    }
    // One that cannot be read now may be later, so it has only its name to go by.
    Ok(is_read || name.until.0 < date.0)
}
