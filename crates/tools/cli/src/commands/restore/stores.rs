//! Reads the backups in a restore's stores, and refuses stores that a later one has outdated.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use archive::Store;
use authority::{OldAuthority, UnnotedMoves};
use server::Backup;
use storage::{
    backups,
    ownership::{End, Move},
};
use wire::ShardId;

use super::{for_each, survey::old_group};
use crate::text;

/// One region's store.
pub(super) struct Source {
    pub url: String,
    pub store: Store,
    pub credentials: Option<String>,
}

impl Source {
    /// `credentials` is a file like archive.env. Without one, they come from the environment.
    pub fn open(url: String, credentials: Option<&PathBuf>) -> anyhow::Result<Self> {
        let read = |file: &PathBuf| {
            fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
        };
        Ok(Self {
            store: Store::new(&url, credentials.map_or(Path::new(""), |it| it))?,
            credentials: (credentials.map(read).transpose()?)
                .or_else(archive::credentials_in_environment),
            url,
        })
    }

    /// A folder that is not mounted, or the wrong bucket, looks like a store that has nothing.
    fn check_is_there(&self, group: u64) -> anyhow::Result<()> {
        let found = self.store.ping(group, storage::restore::PING_TIMEOUT);
        found.with_context(|| {
            format!(
                "cannot use {}. Run this again once it is back. If it is lost for good, give --from only for the others, \
                 and if it is a whole copy that lacks only its marker, make an empty file of that name",
                self.url
            )
        })
    }
}

/// A backup of each group there that has this root key.
pub(super) fn groups_of_the_root(
    old: &OldAuthority,
    Source { url, store, .. }: &Source,
) -> anyhow::Result<Vec<Backup>> {
    let mut found = Vec::new();
    for group in backups::groups(store).with_context(|| url.clone())? {
        // Another group's backup may be of a version that we cannot read.
        let readable = (backups::latest(store, group)?.into_keys())
            .find_map(|shard| backups::read(store, group, shard).ok()?);
        found.extend(readable.filter(|it| old.is_of(&old_group(&it.group))));
    }
    Ok(found)
}

/// For a store that was given as --to.
pub(super) fn check_is_new(Source { url, store, .. }: &Source, group: u64) -> anyhow::Result<()> {
    ensure!(
        (backups::latest(store, group).with_context(|| url.clone())?).is_empty(),
        "{url} has backups of the old group, which may have later revocations and erasures than the disks. Give it as --from"
    );
    Ok(())
}

/// The old disks are to be wiped, and a new server's may be at any time.
pub(super) fn check_is_outside(
    source: &Source,
    disks: impl Iterator<Item = PathBuf>,
) -> anyhow::Result<()> {
    let Ok(archive::Location::Folder(folder)) = source.url.parse() else {
        return Ok(());
    };
    let folder = folder.canonicalize().unwrap_or(folder);
    for disk in disks.filter_map(|it| it.canonicalize().ok()) {
        ensure!(
            !folder.starts_with(&disk),
            "{} is in the data directory {}, so to wipe that would destroy all history. Give the new group a store elsewhere",
            source.url,
            disk.display()
        );
    }
    Ok(())
}

/// Each shard's latest backup, and the source that has it.
pub(super) fn read_backups<'a>(
    sources: &'a [Source],
    group: u64,
    roots: &directory::Roots,
    unnoted: &UnnotedMoves<Move>,
) -> anyhow::Result<BTreeMap<ShardId, (Backup, &'a Source)>> {
    let mut listed = Vec::new();
    // Twice, since a store may be away for a listing, and back when it is checked.
    for source in sources.iter().chain(sources) {
        let latest = backups::latest(&source.store, group).with_context(|| source.url.clone())?;
        source.check_is_there(group)?;
        source.store.require_mark(group);
        listed.extend(
            latest
                .into_iter()
                .map(|(shard, rank)| (rank, shard, source)),
        );
    }
    // A store that the group has left may still have an earlier one.
    listed.sort_by_key(|(rank, ..)| *rank);
    let listed = BTreeMap::from_iter(listed.into_iter().map(|(_, shard, source)| (shard, source)));
    let found = for_each(listed, |shard, source| {
        let backup = backups::read(&source.store, group, shard)?;
        Ok((backup.context("its backup has just been deleted")?, source))
    })?;
    check_none_was_left(sources, group, roots, unnoted, &found)?;
    check_none_is_a_mere_copy(sources, group, roots, &found)?;
    sources.iter().try_for_each(|it| it.check_is_there(group))?;
    Ok(found)
}

/// Each shard's last backup in the stores that it was not `found` in. An unsafe recovery may have forgotten one of those.
pub(super) fn read_outranked(
    sources: &[Source],
    group: u64,
    found: &BTreeMap<ShardId, (Backup, &Source)>,
) -> anyhow::Result<Vec<Backup>> {
    let mut outranked = Vec::new();
    for Source { url, store, .. } in sources.iter().filter(|_| sources.len() > 1) {
        let mut listed = backups::latest(store, group).with_context(|| url.clone())?;
        listed.retain(|id, rank| found.get(id).is_some_and(|(it, _)| it.rank > *rank));
        let read = for_each(listed, |shard, _| Ok(backups::read(store, group, shard)?));
        outranked.extend(read.with_context(|| url.clone())?.into_values().flatten());
    }
    Ok(outranked)
}

/// The backups in a store that the group has left lack every later revocation and erasure.
fn check_none_was_left(
    sources: &[Source],
    group: u64,
    roots: &directory::Roots,
    unnoted: &UnnotedMoves<Move>,
    found: &BTreeMap<ShardId, (Backup, &Source)>,
) -> anyhow::Result<()> {
    let backups = found.values().map(|(backup, _)| backup);
    let is_complete = !found.is_empty() && restore::roots_without_backup(backups).is_empty();
    let mut notes = Vec::new();
    for Source { url, store, .. } in sources {
        let stored = Move::read(store, End::Left, group, roots).with_context(|| url.clone())?;
        notes.extend(stored.map(|it| (url, it, format!("{} there", End::Left.path(group)))));
        let kept = unnoted.notes.get(url).cloned();
        notes.extend(kept.map(|it| (url, it, unnoted.file.display().to_string())));
    }
    for (url, note, place) in notes {
        let taken = found.values().filter(|(_, source)| source.url == *url);
        let taken = Vec::from_iter(taken.map(|(backup, _)| backup));
        let next = sources.iter().find(|it| it.url == note.other);
        let is_followed = next.is_some();
        // A store that was left before its first backup must still send the operator to the next.
        let is_beside_the_point =
            taken.is_empty() && (note.other.is_empty() || is_complete || is_followed);
        // The next store may not have a later backup of every shard, and then these are the latest.
        let was_restored = taken.iter().any(|it| note.is_from_a_later_history_than(it));
        if is_beside_the_point
            || was_restored && is_followed
            || taken.iter().any(|it| note.is_before(it))
        {
            continue;
        }
        // The next store began as a copy, and lacks whatever was backed up here between that and the move.
        if let Some(next) = next {
            let copied = backups::latest(&next.store, group).with_context(|| next.url.clone())?;
            if (taken.iter()).all(|it| copied.contains_key(&it.shard.prefix().root())) {
                continue;
            }
        }
        let out_of_date = |went: &str| {
            format!(
                "the backups in {url} are out of date, since the group then {went}. If there are no later ones, delete \
                 {place}, and afterwards repeat every later revocation and erasure"
            )
        };
        match note.other.as_str() {
            "" => bail!(out_of_date("turned its archive off")),
            to if was_restored => bail!(out_of_date(&format!(
                "was restored in place and went on with {to}, which you should check and give as --from too"
            ))),
            to => bail!(out_of_date(&format!(
                "moved to {to}, which you should check and give as --from, together with --from {url}"
            ))),
        }
    }
    Ok(())
}

/// A store begins as a copy of the last, and lacks what was backed up there while it was being copied.
fn check_none_is_a_mere_copy(
    sources: &[Source],
    group: u64,
    roots: &directory::Roots,
    found: &BTreeMap<ShardId, (Backup, &Source)>,
) -> anyhow::Result<()> {
    let latest = restore::latest(found.values().map(|(backup, _)| backup));
    let is_listed = |shard| latest.is_some_and(|it| it.group.layout.shards.contains_key(shard));
    for Source { url, store, .. } in sources {
        let note = Move::read(store, End::Arrived, group, roots).with_context(|| url.clone())?;
        let Some(note) = note.filter(|note| sources.iter().all(|it| it.url != note.other)) else {
            continue;
        };
        let copied = found.iter().filter(|(shard, (backup, source))| {
            source.url == *url && is_listed(shard) && !note.is_before(backup)
        });
        let copied = Vec::from_iter(copied.map(|(shard, _)| shard));
        ensure!(
            copied.is_empty(),
            "the backups of shards {} in {url} were only copied there, so they may lack revocations and erasures. Check \
                 {from}, which the group moved from, and give --from {from} too. If that is gone for good, delete {} in \
                 {url}, and afterwards repeat every revocation and erasure since the copy was begun",
            text::list(copied),
            End::Arrived.path(group),
            from = note.other,
        );
    }
    Ok(())
}
