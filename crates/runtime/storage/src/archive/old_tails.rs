//! Deletes the [tails](crate::tails) that a restore no longer needs, and keeps a purge waiting for those with erased reports.
//!
//! The store's own latest backup decides, and not the leader's state. So whenever every server is lost, that backup has
//! each report in an object that it lists, or in a tail that it can use. Even a purge waits for the tails from which a lost
//! part can be salvaged, until that backup lists the part.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use archive::{Error, Store, TRANSFER_TIMEOUT};
use keys::{GroupTime, SeriesRank};
use server::{
    Sweep, TailName, TailRound, salvageable_from_tails, state::State, unarchived, uncovered,
};
use wire::ShardId;

use super::{Connection, connect, fence::PARTS_SUFFIX, names::lost_shards, upload::RECEIPT_SUFFIX};
use crate::{
    backups,
    shared::Shared,
    tails::{self, Files, PARTS_FILE, VOUCHER_FILE},
};

/// So that the next tail is not kept waiting.
const MAX_DELETIONS: usize = 256;

/// `listed` is one listing of the shard's folder. Revived former voters fail `is_latest`. Returns whether it has
/// left some for another round.
pub(super) fn delete(
    shared: &Shared,
    connection: &Connection,
    round: &TailRound,
    (listed, damaged): (&[Files], &BTreeSet<TailName>),
    is_latest: impl FnOnce() -> bool,
) -> Result<bool, Error> {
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
    for files in doomed.iter().take(MAX_DELETIONS) {
        // The archive may have been paused since, to be copied.
        delete_files(
            &connect(shared, Some(round.epoch))?.store,
            (group, shard),
            files,
        )?;
    }
    let store = &connect(shared, Some(round.epoch))?.store;
    store.delete_unfinished_uploads(&tails::folder(group, shard), |file, _| {
        tails::name_of(file).is_some_and(|it| is_abandoned(&it))
    })?;
    Ok(doomed.len() > MAX_DELETIONS)
}

/// Those of `tails` from which `state`'s lost parts can be salvaged.
pub(super) fn to_salvage(
    state: &State,
    tails: impl Iterator<Item = TailName>,
    cure: SeriesRank,
) -> BTreeSet<TailName> {
    let found = salvageable_from_tails(state, tails, cure).into_iter();
    found.flat_map(|it| it.tails).collect()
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
/// A shard that no longer exists has no leader, so its tails go here, at a purge or when they expire.
pub(super) fn are_clean(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    may_delete: bool,
) -> Result<bool, Error> {
    let (group, manifest) = (connection.group, &sweep.manifest);
    let is_purging = manifest.erasures.finished() < manifest.erasures.rewritten();
    if !is_purging && sweep.expired_until.is_none() {
        return Ok(true);
    }
    let mut is_clean = true;
    let lost = lost_shards(shared, connection, sweep.shard)?;
    for shard in lost.into_iter().chain(is_purging.then_some(sweep.shard)) {
        let folder = tails::folder(group, shard);
        let is_purged =
            |it: &TailName| is_purging && (shard != sweep.shard || it.has_purged(manifest));
        let store = &connect(shared, Some(sweep.epoch))?.store;
        store.delete_unfinished_uploads(&folder, |file, _| {
            tails::name_of(file).is_some_and(|it| is_purged(&it))
        })?;
        if shard != sweep.shard && may_delete {
            let dates = connection.call(|store| store.list(&folder))?;
            let expired_until = sweep.expired_until.unwrap_or_default();
            let expired_until = SystemTime::UNIX_EPOCH + Duration::from_millis(expired_until.0);
            if is_purging || dates.iter().all(|it| it.modified < expired_until) {
                for files in tails::files(store, group, shard)? {
                    delete_files(store, (group, shard), &files)?;
                }
            }
        }
        // One listing may miss both an upload's receipt and the object that has just taken its place.
        for _ in 0..2 {
            let listed = connection.call(|store| tails::files(store, group, shard))?;
            is_clean &= !listed.iter().any(|it| is_purged(&it.name));
        }
    }
    Ok(is_clean)
}
