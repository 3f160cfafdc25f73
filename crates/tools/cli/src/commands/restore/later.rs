//! Keeps a repeated command from going back behind a group that has since run in the old one's place.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, ensure};
use archive::Store;
use authority::{Authority, Bootstrap, OldAuthority};
use directory::Directory;
use server::GroupRecord;

use super::{
    Restore,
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
    let is_later = |id, key: wire::KeyId| id != record.id && key.rank() > record.key.rank();
    let mut stored = Vec::new();
    for source in stores {
        let groups = match groups_of_the_root(old, source) {
            Err(_) if args.abandon_later_group || args.rehearse => continue,
            found => found.context("cannot look for a later group; if you know that none has run, give --abandon-later-group")?,
        };
        let groups = groups.into_iter().map(|it| it.group);
        stored.extend(
            groups
                .filter(|it| is_later(it.id, it.key))
                .map(|it| (it.id, source)),
        );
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

/// The groups of this root that have run in `store`, and are not earlier than the one in `dir`. Two restores of one group
/// have keys of the same date.
pub fn rivals_in(
    url: &str,
    store: Store,
    dir: &Path,
    ours: &Directory,
) -> anyhow::Result<Vec<u64>> {
    let source = Source {
        url: url.into(),
        store,
        credentials: None,
    };
    let groups = groups_of_the_root(&OldAuthority::open(dir)?, &source)?
        .into_iter()
        .map(|it| it.group);
    let rivals =
        groups.filter(|it| it.id != ours.group && it.key.rank() >= ours.signed.key_id().rank());
    Ok(rivals.map(|it| it.id).collect())
}
