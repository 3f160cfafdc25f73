//! Writes the reports that a source has and the restored group lacks to a Parquet file, as `export` would.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use archive::{Error, Store};
use authority::{AtomicFile, Paths};
use directory::{Archive, Roots};
use restore::{
    DatedErasure, Line,
    left_behind::{Sieve, Version},
};
use server::Backup;
use storage::{
    backups,
    ownership::End,
    restore::{
        PING_TIMEOUT, Places, StoppedDisk, Stores, Unread, Vouchers, read_left_behind,
        unlisted_versions,
    },
};
use wire::{SessionId, ShardId};

use super::{DISK_TASKS_AT_ONCE, for_each, in_parallel, stores::Source, survey::Survey};
use crate::text;

const FOLDER: &str = "left-behind";

/// What the restored group has, and what it must never give out.
pub(super) struct Intake<'a> {
    pub lines: &'a [(ShardId, Line)],
    pub counts: BTreeMap<SessionId, u64>,
    pub erasures: Vec<DatedErasure>,
}

#[derive(Default)]
pub(super) struct Written {
    /// Within the group's folder. `None` if no report was left behind.
    file: Option<PathBuf>,
    /// Each vehicle's count of rows.
    pub vehicles: BTreeMap<String, u64>,
    pub unread: Unread,
}

/// It replaces no earlier file, whose disks may be gone by now.
pub(super) fn write(
    dir: &Path,
    (versions, disks): (&[Version], &[StoppedDisk]),
    stores: &[&Store],
    intake: Intake<'_>,
) -> anyhow::Result<Written> {
    let (own, others) = stores.split_first().context("the group has no store")?;
    let others = others.to_vec();
    let places = Places {
        disks,
        stores: Stores { own, others },
    };
    let erasures = (intake.erasures.into_iter()).chain(versions.iter().flat_map(Version::erasures));
    let sieve = Sieve::new(&intake.counts, erasures);
    let mut files = (1..).map(|nth| Path::new(FOLDER).join(format!("{nth}.parquet")));
    let file = (files.find(|it| !dir.join(it).exists())).expect("they have no end");

    let (mut export, mut rows) = (None, BTreeMap::<_, (_, u64)>::new());
    let unread = read_left_behind(versions, (intake.lines, sieve), &places, |report, name| {
        let export = match &mut export {
            Some(export) => export,
            None => {
                fs::create_dir_all(dir.join(FOLDER))?;
                export.insert(segments::Export::new(AtomicFile::of(&dir.join(&file))?)?)
            }
        };
        let (session, received) = (report.session, report.received_ms);
        let vehicle = || (name.and_then(|it| it.parse().ok()), 0);
        rows.entry(session).or_insert_with(vehicle).1 += 1;
        let dates = [report.making.made_ms(received), received];
        anyhow::Ok(export.push(session, name, report.seq, dates, report.payload, false)?)
    })?;
    let has_rows = export.is_some();
    if let Some(export) = export {
        export.finish()?.commit()?;
    }
    let vehicles = (rows.into_iter()).map(|(id, (name, rows))| (text::vehicle(id, &name), rows));
    Ok(Written {
        file: has_rows.then_some(file),
        vehicles: vehicles.collect(),
        unread,
    })
}

/// For a restore that has just taken these `lines`. The groups that it abandons are sources too.
pub(super) fn write_for_a_restore(
    dir: &Path,
    survey: &mut Survey<'_>,
    from: &[Source],
    lines: &[(ShardId, Line)],
) -> anyhow::Result<Written> {
    let vouchers = Vouchers {
        roots: &survey.tags.roots,
        since: survey.tags.believed_since(),
    };
    let (sources, versions) = (Vec::from_iter(from), &mut survey.versions);
    add_the_unlisted(versions, &sources, survey.record.id, &vouchers)?;
    for group in BTreeSet::from_iter(survey.later.iter().map(|it| it.0)) {
        let sources = survey.later.iter().filter(|it| it.0 == group);
        let sources = Vec::from_iter(sources.map(|it| it.1));
        add_all_in(versions, &sources, group, &survey.tags.roots)?;
    }
    let mut counts = BTreeMap::new();
    // A child comes after its parent.
    for backup in survey.backups() {
        counts.extend(server::positions_at(&backup.checkpoint).map(|(id, it)| (id, it.next)));
    }
    let intake = Intake {
        lines,
        counts,
        erasures: erasures_known_to(survey),
    };
    let stores = Vec::from_iter(
        from.iter()
            .chain(survey.stores.values().copied())
            .map(|it| &it.store),
    );
    write(dir, (&survey.versions, &survey.disks), &stores, intake)
}

pub(super) fn erasures_known_to(survey: &Survey<'_>) -> Vec<DatedErasure> {
    // Only a base has those that were in a log without its checkpoint.
    let bases = Vec::from_iter(survey.backups().map(Version::of_backup));
    let all = survey.versions.iter().chain(&bases);
    let all = (all.flat_map(Version::erasures)).chain(DatedErasure::all_among(&survey.endings));
    Vec::from_iter(BTreeSet::from_iter(all))
}

impl Written {
    /// `dir` is where the group's folder is by the time that this is read.
    pub fn describe_file(&self, dir: &Path) -> Option<String> {
        Some(format!(
            "Wrote {} of {} that the new group lacks to {}, with the columns of `export`. No later erasure or retention \
             reaches that file.",
            text::count(self.vehicles.values().sum::<u64>(), "report"),
            text::count(self.vehicles.len(), "vehicle"),
            dir.join(self.file.as_ref()?).display()
        ))
    }

    pub fn describe_the_unread(&self) -> Option<String> {
        (!self.unread.shards.is_empty()).then(|| {
            format!(
                "Shards {} had more history that the new group lacks, which cannot be read from here. To write that out \
                 too, give `inspect --left-behind` three or more of their disks at once, and as --from any store that the new group does not use.",
                text::list(&self.unread.shards)
            )
        })
    }
}

/// The latest of each of `group`'s shards there.
pub(super) fn backups_in(source: &Source, group: u64) -> anyhow::Result<Vec<Backup>> {
    let read = || {
        for_each(backups::latest(&source.store, group)?, |shard, _| {
            let backup = backups::read(&source.store, group, shard)?;
            backup.context("its backup has just been replaced; run this again")
        })
    };
    let found = read().with_context(|| source.url.clone())?;
    Ok(found.into_values().collect())
}

/// Adds all that the `sources` have of `group` to the `versions` that are known from its disks.
pub(super) fn add_all_in(
    versions: &mut Vec<Version>,
    sources: &[&Source],
    group: u64,
    roots: &Roots,
) -> anyhow::Result<()> {
    let mut since = Default::default();
    for source in sources {
        for backup in backups_in(source, group)? {
            let key = backup.tagged_under(group, roots);
            since = key.map_or(since, |it| it.terms.cure.max(since));
            versions.push(Version::of_backup(&backup));
        }
    }
    add_the_unlisted(versions, sources, group, &Vouchers { roots, since })
}

/// Likewise, if `versions` has the backups already.
fn add_the_unlisted(
    versions: &mut Vec<Version>,
    sources: &[&Source],
    group: u64,
    vouchers: &Vouchers<'_>,
) -> anyhow::Result<()> {
    let Some((own, others)) = sources.split_first() else {
        return Ok(());
    };
    let stores = Stores {
        own: &own.store,
        others: others.iter().map(|it| &it.store).collect(),
    };
    let shards = stores.shards_of(group)?.into_iter().map(|it| (it, ()));
    let found = in_parallel(DISK_TASKS_AT_ONCE, shards.collect(), |shard, ()| {
        let found = unlisted_versions(&stores, vouchers, (group, shard), versions);
        found.with_context(|| format!("shard {shard}"))
    })?;
    versions.extend(found.into_values().flatten());
    Ok(())
}

/// The restored group's stores, and then the rest of those `given`, with every erasure that it or a `rival` has put there.
/// Those given stand in for the ones that it was founded with, if it has moved to them.
pub(super) fn stores_and_erasures(
    paths: &Paths,
    given: Vec<Source>,
    rival: Option<u64>,
) -> anyhow::Result<(Vec<Source>, Vec<DatedErasure>)> {
    let founding = paths.read_founding_file()?;
    let plan = paths.read_plan().ok();
    let is_in_use = |it: &Source| -> Result<_, Error> {
        it.store.ping(founding.group, PING_TIMEOUT)?;
        match it.store.read_whole(&End::Left.path(founding.group)) {
            Err(Error::Missing(_)) => Ok(true),
            note => note.map(|_| false),
        }
    };
    let (mut stores, others): (Vec<_>, Vec<_>) =
        (given.into_iter()).partition(|it| is_in_use(it).unwrap_or(false));
    let founded_with = Vec::from_iter(founding.archive.iter().flat_map(Archive::stores));
    let mut obstacle = None;
    for (region, url) in &founded_with {
        if stores.iter().all(|it| it.url != **url) {
            let files = (plan.iter()).flat_map(|it| paths.archive_credentials_files(it, region));
            let source = Source::open(
                (*url).clone(),
                files.into_iter().find(|it| it.exists()).as_ref(),
            )?;
            match is_in_use(&source) {
                Ok(true) => stores.push(source),
                Ok(false) => obstacle = Some(format!("it has left {url}")),
                Err(error) => obstacle = Some(format!("{url}: {error}")),
            }
        }
    }
    ensure!(
        stores.len() >= founded_with.len(),
        "cannot read the new group's erasures ({}); give each store that it uses now as --from",
        obstacle.unwrap_or_default()
    );
    let mut erasures = Vec::new();
    for source in &stores {
        for group in rival.into_iter().chain([founding.group]) {
            for backup in backups_in(source, group)? {
                erasures.extend(Version::of_backup(&backup).erasures());
            }
        }
    }
    stores.extend(others);
    Ok((stores, erasures))
}
