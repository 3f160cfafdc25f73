//! Keeps a repeated command from going back behind a group that has since run in the old one's place.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, ensure};
use authority::{Authority, Bootstrap, OldAuthority};
use directory::{Directory, RestoredAs, Roots};
use server::{Backup, GroupRecord};
use storage::restore::note;
use wire::KeyId;

use super::{
    Restore,
    left_behind::backups_in,
    stores::{Source, groups_of_the_root},
};
use crate::text;

/// Of two groups, the later is the one whose key vehicles prefer. Returns those to be abandoned, each with its stores.
pub(super) fn check<'a>(
    args: &Restore,
    (old, old_dir): (&OldAuthority, &Path),
    record: &GroupRecord,
    stores: impl Iterator<Item = &'a Source>,
) -> anyhow::Result<Vec<(u64, &'a Source)>> {
    let is_later = |id, key: KeyId| id != record.id && key.rank() > record.key.rank();
    let mut stored = Vec::new();
    for source in stores {
        let groups = match groups_run_in(old, source) {
            Err(_) if args.abandon_later_group || args.rehearse => continue,
            found => found.context("cannot look for a later group; if you know that none has run, give --abandon-later-group")?,
        };
        let later = groups.into_iter().filter(|&(id, key)| is_later(id, key));
        stored.extend(later.map(|(id, _)| (id, source)));
    }
    let mut later = BTreeSet::from_iter(stored.iter().map(|it| it.0));
    if let Ok(folder) = Authority::open(old_dir)
        && !matches!(folder.bootstrap(), Ok(Bootstrap::NotBegun))
        && is_later(folder.directory().group, folder.directory().signed.key_id())
    {
        later.insert(folder.directory().group);
    }
    ensure!(
        later.is_empty() || args.abandon_later_group || args.rehearse,
        "group {:016x} has been restored already, and group {} has run in its place. Nothing was changed. If that is lost \
         too, restore it instead, from its own disks or store. To give up its reports, and accept the vehicles that it \
         revoked, give --abandon-later-group",
        record.id,
        text::list(later.iter().map(|it| format!("{it:016x}")))
    );
    Ok(stored)
}

/// Those that the root vouches for. A group may be abandoned because its backups are damaged, so that stops nothing.
pub(super) fn backups_of(later: &[(u64, &Source)], roots: &Roots) -> Vec<Backup> {
    let of_one = |&(group, source): &(u64, &Source)| {
        let mut backups = backups_in(source, group).unwrap_or_else(|error| {
            eprintln!("warning: repeat the erasures of group {group:016x}, which cannot be read: {error:#}");
            Vec::new()
        });
        let count = backups.len();
        backups.retain(|it| it.tagged_under(group, roots).is_some());
        if backups.len() < count {
            eprintln!(
                "warning: repeat the erasures of group {group:016x}, whose backups this root cannot check"
            );
        }
        backups
    };
    later.iter().flat_map(of_one).collect()
}

/// A group that was restored into other stores leaves no trace in ours, so nothing shows whether it has run. `ours` is the
/// group that an interrupted run of this very restore may have noted.
pub(super) fn check_none_is_elsewhere<'a>(
    args: &Restore,
    old: &OldAuthority,
    (old_id, ours): (u64, Option<u64>),
    mut stores: impl Iterator<Item = &'a Source>,
) -> anyhow::Result<()> {
    let Some(other) = old.restored_as(old_id).filter(|it| Some(*it) != ours) else {
        return Ok(());
    };
    let has_it =
        |it: &Source| storage::backups::groups(&it.store).is_ok_and(|all| all.contains(&other));
    ensure!(
        args.abandon_later_group || args.rehearse || stores.any(has_it),
        "group {old_id:016x} has been restored already, as group {other:016x}, which none of these stores has. Nothing was \
         restored. If that has run and is lost too, restore it instead. Otherwise stop any of its servers for good, since \
         nothing here can, and give --abandon-later-group"
    );
    Ok(())
}

/// The groups of this root that have a backup in a store, or have been bootstrapped there, each with its key.
fn groups_run_in(root: &OldAuthority, source: &Source) -> anyhow::Result<BTreeMap<u64, KeyId>> {
    let mut groups = BTreeMap::new();
    for id in storage::backups::groups(&source.store).with_context(|| source.url.clone())? {
        let noted = note::first_key_of(&source.store, id, &root.roots())?;
        groups.extend(noted.map(|key| (id, key)));
    }
    let backed_up = groups_of_the_root(root, source)?.into_iter();
    groups.extend(backed_up.map(|it| (it.group.id, it.group.key)));
    Ok(groups)
}

/// The groups of the root in `dir` that have run in a store, but for those that `ours` comes after. Each has its key.
pub(super) fn rivals_in(
    source: &Source,
    dir: &Path,
    ours: &Directory,
) -> anyhow::Result<BTreeMap<u64, KeyId>> {
    let root = OldAuthority::open(dir)?;
    let (mut replaced, mut others) = (Vec::new(), Vec::new());
    for (id, key) in groups_run_in(&root, source)? {
        let is_noted = note::read::<RestoredAs>(&source.store, id, &root.roots())?.is_some();
        if is_noted && key.rank() < ours.signed.key_id().rank() {
            replaced.push(key.rank());
            others.extend(has_missed_our_root(key, ours).then_some((id, key)));
        } else if id != ours.group {
            others.push((id, key));
        }
    }
    // Release 0.1.0 left no note in the groups that it replaced.
    let first = replaced.into_iter().min();
    others.retain(|it| Some(it.1.rank()) > first);
    Ok(others.into_iter().collect())
}

/// A group with that key knows only its own root and the next, and so cannot check our notes.
pub(super) fn has_missed_our_root(key: KeyId, ours: &Directory) -> bool {
    ours.signed.root_number() > key.root_number().saturating_add(1)
}
