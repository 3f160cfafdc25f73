//! Reads every source of a restore once, and decides what each shard goes on from. It changes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use authority::{OldAuthority, OldGroup, Paths};
use directory::{Archive, Region};
use restore::{Refill, left_behind::Version};
use server::{Backup, GroupRecord};
use storage::{
    OpenError,
    restore::{StoppedDisk, Vouchers},
};
use wire::ShardId;

use super::{
    Restore, date,
    history::stores_with,
    stores::{Source, check_is_new, groups_of_the_root, read_backups, read_outranked},
    tags::Tags,
};
use crate::text;

pub(super) struct Survey<'a> {
    /// The latest of the lost group's, with all that its root signed for any source.
    pub record: GroupRecord,
    pub witnessed: restore::Witnessed,
    pub shards: BTreeMap<ShardId, Base<'a>>,
    /// The new group uses the stores that the operator has named, and never one that only a source does.
    pub stores: BTreeMap<Region, &'a Source>,
    pub disks: Vec<StoppedDisk>,
    /// What each source has of each shard, whether or not the new group goes on from it.
    pub versions: Vec<Version>,
    /// The lost group's and the abandoned ones', from the operator's list.
    pub endings: Vec<api::Ending>,
    /// The shards that a store has a backup of.
    pub backed_up: BTreeSet<ShardId>,
    pub tags: Tags,
    /// The groups that have run since, and are to be abandoned, each with a store of its own.
    pub later: Vec<(u64, &'a Source)>,
    /// The group's stores that it goes on without.
    pub lost_stores: Vec<String>,
    /// Those without which a disk has less than its server had.
    pub damaged_files: Vec<PathBuf>,
    /// The shards of which the store has some reports only in tails whose key has been ended.
    pub need_ended_tails: Vec<ShardId>,
}

/// What one shard goes on from.
pub(super) struct Base<'a> {
    pub backup: Backup,
    /// `None` if no disk has the shard, and the store has nothing of use but the objects that `backup` lists.
    pub refill: Option<Refill>,
    pub store: &'a Source,
}

impl<'a> Survey<'a> {
    pub fn take(
        args: &Restore,
        (old, old_dir): (&OldAuthority, &Path),
        sources: &'a [Source],
        new_stores: &'a [(Region, Source)],
    ) -> anyhow::Result<Self> {
        let disks = open_disks(args)?;
        let group = choose_group(args, old, sources, &disks)?;
        let unnoted = authority::UnnotedMoves::read(&authority::Paths::new(old_dir), group)?;
        let mut found = read_backups(sources, group, &old.roots(), &unnoted)?;
        let on_disks = Vec::from_iter(disks.iter().filter_map(|it| it.record.as_deref()));
        let records = (found.values().map(|(it, _)| &it.group)).chain(on_disks.iter().copied());
        let mut record = (records.max_by_key(|it| it.recency()).cloned()).with_context(|| {
            format!("there is no backup of group {group:016x} there, and no disk has its directory")
        })?;
        for it in on_disks.iter().copied().chain([&record]) {
            ensure!(
                old.is_of(&old_group(it)),
                "group {group:016x} does not have the root key in {}",
                old_dir.display()
            );
        }

        let new = || new_stores.iter().map(|it| &it.1);
        let later =
            super::later::check(args, (old, old_dir), &record, sources.iter().chain(new()))?;
        (new().filter(|new| sources.iter().all(|it| it.url != new.url)))
            .try_for_each(|it| check_is_new(it, group))?;

        let mut tags = Tags {
            group,
            roots: old.roots(),
            cure: (disks.iter().map(|it| it.cure)).fold(old.cure(group)?, Ord::max),
            trusts_earlier: args.trust_earlier_backups,
        };
        tags.check(found.values().map(|(backup, _)| backup))?;
        // A lost history's are never replaced, and a thief's must have no say in which shards are lost.
        found.retain(|shard, (it, _)| {
            record.layout.shards.contains_key(shard)
                || !tags.has_ended(it)
                || record.key.rank() < tags.cure
        });
        tags.check_none_has_ended(found.values().map(|(backup, _)| backup))?;
        let mut witnessed = restore::Witnessed::default();
        for it in on_disks
            .into_iter()
            .chain(found.values().map(|(it, _)| &it.group))
        {
            witnessed.add(&mut record, it);
        }

        let mut removed = BTreeSet::from_iter(Paths::new(old_dir).read_plan()?.retired());
        removed.extend(&record.layout.removed);
        let suspect = BTreeSet::from_iter(
            disks
                .iter()
                .map(|it| it.server)
                .filter(|it| removed.contains(it)),
        );
        ensure!(
            suspect.is_empty() || args.trust_removed_disks,
            "the group had removed {}, and nothing can check what a disk says. Leave out any disk that a thief may have had, \
             and for the others give --trust-removed-disks",
            text::servers(&Vec::from_iter(suspect))
        );
        let (on_disks, damaged_files) = replay(&disks, &record)?;
        let mut outranked = read_outranked(sources, group, &found)?;
        outranked.retain(|it| {
            it.tagged_under(group, &tags.roots).is_some()
                && (tags.trusts_earlier || !tags.has_ended(it))
        });
        for it in &outranked {
            witnessed.add(&mut record, &it.group);
        }
        let stored = found.values().map(|it| &it.0).chain(&outranked);
        let mut versions = versions_in(&on_disks);
        versions.extend(stored.map(Version::of_backup));
        let given_up = (outranked.iter()).filter_map(|it| {
            Some((
                it.shard,
                restore::OnDisks::given_up(it, &found[&it.shard].0)?,
            ))
        });
        let backups = found.iter().map(|(&id, it)| (id, it.0.clone()));
        let mut bases = restore::merge(backups.collect(), given_up.chain(on_disks));
        ensure!(
            !bases.is_empty(),
            "neither the disks nor the stores have any shard of group {group:016x}{}",
            describe_damage(&damaged_files)
        );
        restore::keep_the_present_history(&mut bases, outranked);
        let listed =
            |group| (args.endings.as_ref()).map_or(Ok(Vec::new()), |it| it.of_group(group));
        let (mut endings, mut abandoned) = (listed(group)?, Vec::new());
        for id in BTreeSet::from_iter(later.iter().map(|it| it.0).chain(old.restored_as(group))) {
            abandoned.extend(listed(id)?);
        }
        let mut erasures =
            Vec::from_iter(abandoned.iter().filter_map(|it| Some((it.erased?, None))));
        for backup in super::later::backups_of(&later, &tags.roots) {
            erasures.extend(restore::erasures_in(&backup));
        }
        restore::take_listed_endings(&mut bases, &endings, &erasures);
        endings.extend(abandoned);
        found.retain(|id, _| bases.contains_key(id));

        let mut stores = stores_by_region(&found, sources, &record)?;
        let forgotten = (record.archive.iter().flat_map(Archive::stores))
            .filter(|it| !stores.contains_key(&it.0));
        let in_use = record.layout.regions_in_use();
        let forgotten = Vec::from_iter(
            forgotten
                .filter(|it| in_use.contains(&&it.0))
                .map(|it| it.1.escape_debug().to_string()),
        );
        ensure!(
            forgotten.is_empty() || disks.is_empty() || args.store_is_lost,
            "the group kept its archive in {}, which has its older reports, and may have later revocations and erasures \
             than the disks. Check that, and give it as --from. If it is lost for good, give --store-is-lost",
            text::list(&forgotten)
        );
        for (region, store) in new_stores {
            let mut others = stores.iter().filter(|it| it.0 != region);
            if let Some((other, _)) = others.find(|it| it.1.url == store.url) {
                bail!(
                    "{} is the store of {other}; give {region} one inside its own borders",
                    store.url
                );
            }
            ensure!(
                stores.insert(region.clone(), store).is_none(),
                "{region} goes on with the store that it has, so give it no --to"
            );
        }
        let vouchers = Vouchers {
            roots: &tags.roots.clone(),
            since: tags.believed_since(),
        };
        let mut counts = restore::EarlierCounts::default();
        let mut need_ended_tails = Vec::new();
        let with_its_store = |(id, (mut backup, refill)): (_, (Backup, Option<Refill>))| {
            let region = region_of(&backup)?;
            let store = *stores.get(region).with_context(|| {
                let named = region.0.as_ref().map_or(String::new(), |it| format!("{it}="));
                format!(
                    "the disks' reports go into the new group's archive, so give it a store, as --to {named}URL. That may \
                     be a folder that all its servers share"
                )
            })?;
            let stores = stores_with(store, sources);
            let needs = storage::restore::needs_ended_tails(&stores, &backup, vouchers.since);
            need_ended_tails.extend(needs.with_context(|| store.url.clone())?.then_some(id));
            let refill = storage::restore::plan(
                &stores,
                &vouchers,
                &disks,
                &mut backup,
                refill,
                &mut counts,
            );
            let refill = refill.with_context(|| store.url.clone())?;
            anyhow::Ok((
                id,
                Base {
                    backup,
                    refill,
                    store,
                },
            ))
        };
        Ok(Self {
            shards: bases
                .into_iter()
                .map(with_its_store)
                .collect::<Result<_, _>>()?,
            backed_up: found.into_keys().collect(),
            record,
            witnessed,
            stores,
            disks,
            versions,
            endings,
            tags,
            later,
            lost_stores: forgotten,
            damaged_files,
            need_ended_tails,
        })
    }

    /// What `base`'s shard goes on from if a `later` backup takes its place. Call only while `base` has its tag, so that no
    /// other source has added anything to it.
    pub fn plan_again(
        &self,
        base: &Base<'a>,
        mut later: Backup,
        sources: &[Source],
    ) -> anyhow::Result<Base<'a>> {
        let mut tags = self.tags.clone();
        tags.check([&later])?;
        tags.check_none_has_ended([&later])?;
        let vouchers = Vouchers {
            roots: &tags.roots,
            since: tags.believed_since(),
        };
        let (stores, counts) = (stores_with(base.store, sources), &mut Default::default());
        let mut refill = storage::restore::plan(&stores, &vouchers, &[], &mut later, None, counts)?;
        if (base.refill.as_ref()).is_some_and(|it| it.leaves_out_reports) {
            refill.get_or_insert_default().leaves_out_reports = true;
        }
        Ok(Base {
            backup: later,
            refill,
            store: base.store,
        })
    }

    /// The first date from which no source has some entries of the log that `shard` goes on from, though one has later entries.
    pub fn gap_before(&self, shard: ShardId) -> Option<api::WallTime> {
        let mut bases = self.record.layout.ancestry(shard);
        let base = bases.find_map(|it| self.shards.get(&it))?;
        base.refill.as_ref()?.gap_from
    }

    /// The shards of which some source has reports that the new group leaves out, since they are of another history.
    pub fn forked(&self) -> Vec<ShardId> {
        let leaves_out = |it: &Base| it.refill.as_ref().is_some_and(|it| it.leaves_out_reports);
        Vec::from_iter(
            self.shards
                .iter()
                .filter(|it| leaves_out(it.1))
                .map(|it| *it.0),
        )
    }

    pub fn backups(&self) -> impl Iterator<Item = &Backup> + Clone {
        self.shards.values().map(|it| &it.backup)
    }
}

/// A further paragraph, unless there are none.
pub(super) fn describe_damage(files: &[PathBuf]) -> String {
    if files.is_empty() {
        return String::new();
    }
    format!(
        "\nThese files are damaged or missing: {}. A checkpoint also counts if it was copied before a flush, and its log \
         after. Any reports, revocations or erasures that only their disks have would be lost, so give sound copies or \
         more disks if you can.",
        text::list(files.iter().map(|it| it.display()))
    )
}

pub(super) fn old_group(record: &GroupRecord) -> OldGroup<'_> {
    OldGroup {
        id: record.id,
        roots: (record.root, record.successor),
        signed: &record.signed,
    }
}

fn open_disks(args: &Restore) -> anyhow::Result<Vec<StoppedDisk>> {
    let open = |path: &PathBuf| {
        let disk = StoppedDisk::open(path).map_err(|error| match error {
            OpenError::InUse(_) => anyhow::anyhow!(
                "a server is running on {}; stop it, or give a copy",
                path.display()
            ),
            error => error.into(),
        })?;
        ensure!(
            !(disk.record.iter()).any(|it| it.signed.is_a_rehearsal()),
            "{} has been used for a rehearsal in place; give the copy that it was made from",
            path.display()
        );
        Ok(disk)
    };
    args.disk.iter().map(open).collect()
}

type Replicas = Vec<(ShardId, restore::OnDisks)>;

pub(super) fn versions_in(replicas: &Replicas) -> Vec<Version> {
    Vec::from_iter((replicas.iter()).flat_map(|(shard, it)| Version::all_on(*shard, it)))
}

/// Also returns the files that are damaged or missing.
pub(super) fn replay(
    disks: &[StoppedDisk],
    record: &GroupRecord,
) -> anyhow::Result<(Replicas, Vec<PathBuf>)> {
    let record = Arc::new(record.clone());
    let replayed = super::in_parallel(
        super::DISK_TASKS_AT_ONCE,
        disks.iter().enumerate().collect(),
        |number, disk| {
            let path = disk.path.display();
            let read = || {
                anyhow::Ok(disk.replay(number, &record, links_to(&disk.log_folder())?.path())?)
            };
            read().with_context(|| format!("cannot read {path}; mend it, or leave it out"))
        },
    )?;
    let damaged = replayed
        .values()
        .flat_map(|it| it.damaged.clone())
        .collect();
    let shards = replayed.into_values().flat_map(|it| it.shards);
    Ok((shards.collect(), damaged))
}

/// So that a disk may be mounted read-only, and no report is copied.
fn links_to(log: &Path) -> io::Result<tempfile::TempDir> {
    let links = tempfile::tempdir()?;
    if log.try_exists()? {
        for file in fs::read_dir(log.canonicalize()?)? {
            let file = file?;
            if file.file_name() != "LOCK" {
                std::os::unix::fs::symlink(file.path(), links.path().join(file.file_name()))?;
            }
        }
    }
    Ok(links)
}

/// The one group among the sources that has this root key. One that was restored from it has that too, and knows of later
/// revocations, so of several the operator must choose.
fn choose_group(
    args: &Restore,
    old: &OldAuthority,
    sources: &[Source],
    disks: &[StoppedDisk],
) -> anyhow::Result<u64> {
    let mut found = BTreeMap::from_iter(
        disks
            .iter()
            .map(|it| (it.group, format!("on {}", it.path.display()))),
    );
    let group = match args.group {
        Some(group) => group,
        None => {
            for source in sources {
                for backup in groups_of_the_root(old, source)? {
                    found.insert(
                        backup.group.id,
                        format!("backed up at {}", date(backup.date)),
                    );
                }
            }
            match Vec::from_iter(found.keys())[..] {
                [&only] => only,
                [] => bail!(
                    "no group with this root key has a backup there; check --from and --old-dir, and that nobody has altered the backups"
                ),
                _ => bail!(
                    "several groups there have this root key, so choose one with --group: {}",
                    text::list(found.iter().map(|(id, how)| format!("{id:016x} ({how})")))
                ),
            }
        }
    };
    match disks.iter().find(|it| it.group != group) {
        Some(it) => bail!(
            "{} is a disk of group {:016x}, and not of {group:016x}",
            it.path.display(),
            it.group
        ),
        None => Ok(group),
    }
}

fn region_of(backup: &Backup) -> anyhow::Result<&Region> {
    let layout = &backup.group.layout;
    let listed = layout.shards.get(&backup.shard);
    Ok(layout.region_of(
        listed
            .ok_or_else(|| super::misfit(backup.shard))?
            .placement
            .home,
    ))
}

fn stores_by_region<'a>(
    found: &BTreeMap<ShardId, (Backup, &'a Source)>,
    sources: &'a [Source],
    record: &GroupRecord,
) -> anyhow::Result<BTreeMap<Region, &'a Source>> {
    // Of two that a region moved between, the later has a copy of every object. Otherwise one is a copy of the other.
    let mut by_epoch = Vec::from_iter(found.values());
    by_epoch.sort_by_key(|(it, _)| {
        (
            it.group.signed.history_rank(),
            it.group.archive.as_ref().map(|it| it.epoch),
            it.rank.time,
        )
    });
    let mut stores = BTreeMap::new();
    for (backup, source) in by_epoch {
        stores.insert(region_of(backup)?.clone(), *source);
    }
    // One may have no backup yet.
    for (region, url) in record.archive.iter().flat_map(Archive::stores) {
        if let Some(source) = sources.iter().find(|it| it.url == *url) {
            stores.entry(region).or_insert(source);
        }
    }
    Ok(stores)
}
