//! What a restore took, so that an old disk can be checked for anything more before it is wiped.
//!
//! A group that runs on without its store cannot know that it has been restored, and only its disks have what it does.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use api::WallTime;
use authority::Paths;
use directory::CredentialList;
use restore::{Line, OnDisks, RestoredShard};
use serde::{Deserialize, Serialize};
use server::facts::{self, Fact, Kind, Reached};
use storage::restore::StoppedDisk;
use wire::ShardId;

use super::survey::{self, Survey};
use crate::text;

#[derive(Serialize, Deserialize)]
struct Taken {
    from_group: u64,
    facts: BTreeMap<u64, Reached>,
    lines: Vec<(ShardId, Line)>,
    /// The date from which each shard's reports were counted, but in no source.
    lost_from: Vec<(ShardId, WallTime)>,
    /// Some reports before those dates were in no source either.
    has_holes: bool,
}

fn file(paths: &Paths) -> PathBuf {
    paths.dir().join("restored-sessions.json")
}

pub(super) fn record(
    paths: &Paths,
    survey: &Survey,
    shards: &BTreeMap<ShardId, RestoredShard>,
    credentials: &CredentialList,
    has_holes: bool,
) -> anyhow::Result<()> {
    let sources = survey
        .backups()
        .flat_map(|it| facts::of_shard(&it.checkpoint));
    // The new group has other sources' endings too, but has changed the hashes of sessions that lost reports.
    let ours = shards
        .values()
        .flat_map(|it| facts::of_shard(&it.checkpoint));
    let ours = ours.filter(|it| !matches!(it.kind, Kind::Reports));
    let refills = survey.shards.values().flat_map(|it| &it.refill);
    let foreign = refills.flat_map(|it| it.erasures_of_other_histories());
    let ours = ours.chain(foreign.flat_map(facts::of_erasure));
    let line = |it: &server::Backup| {
        Some((
            it.shard,
            Line::of(it.shard, &it.checkpoint, &shards.get(&it.shard)?.checkpoint),
        ))
    };
    let mut taken = BTreeMap::new();
    for Fact { id, reached, .. } in sources
        .chain(ours)
        .chain(facts::of_group(&survey.record, credentials))
    {
        let furthest = taken.entry(id).or_insert(reached);
        if reached.0 > furthest.0 {
            *furthest = reached;
        }
    }
    let lost_from = (shards.iter()).filter_map(|(id, it)| Some((*id, it.lost_from?)));
    let taken = serde_json::to_vec(&Taken {
        from_group: survey.record.id,
        facts: taken,
        lines: survey.backups().filter_map(line).collect(),
        lost_from: lost_from.collect(),
        has_holes,
    })?;
    File::create(file(paths))
        .and_then(|mut it| it.write_all(&taken).and_then(|()| it.sync_all()))
        .with_context(|| format!("cannot write {}", file(paths).display()))
}

/// A line for the group, and for each vehicle, of which the disk has something that the restore into `paths` did not take.
pub fn left_behind_on(data_dir: &Path, paths: &Paths) -> anyhow::Result<Vec<String>> {
    let taken = fs::read(file(paths)).with_context(|| {
        format!(
            "cannot read {}; give as --dir the folder that `restore` wrote",
            file(paths).display()
        )
    })?;
    let (taken, disk) = (
        serde_json::from_slice::<Taken>(&taken)?,
        StoppedDisk::open(data_dir)?,
    );
    ensure!(
        disk.group == taken.from_group,
        "that is a disk of group {:016x}, and this group was restored from {:016x}",
        disk.group,
        taken.from_group
    );
    let record = (disk.record.clone())
        .context("its directory is missing or damaged, so check the other disks of its shards")?;
    let (replicas, damaged) = survey::replay(&[disk], &record)?;
    let lost_from = BTreeMap::from_iter(taken.lost_from);
    let lacking = |it: &Fact| it.beyond(taken.facts.get(&it.id).copied().unwrap_or_default());
    let mut more = BTreeMap::<String, BTreeSet<String>>::new();
    let mut add = |whose, what| _ = more.entry(whose).or_default().insert(what);
    for what in facts::of_group(&record, &record.signed.credentials)
        .iter()
        .filter_map(lacking)
    {
        add("the group".into(), what);
    }
    let holes = "any of the history that `restore` named as lost, which is not checked";
    let mut lines = BTreeSet::from_iter(taken.has_holes.then(|| holes.to_owned()));
    for (shard, OnDisks { replicas, tails }) in &replicas {
        if !tails.is_empty() {
            lines.insert(format!(
                "shard {shard}: a log without its checkpoint, so not checked"
            ));
        }
        for checkpoint in replicas.iter().map(|it| it.checkpoint()) {
            let summaries =
                BTreeMap::from_iter(server::sessions_at(checkpoint).into_iter().flatten());
            let vehicle = |id| text::vehicle(id, summaries.get(&id).map_or(&None, |it| &it.name));
            for fact in facts::of_shard(checkpoint) {
                if let Some((id, what)) = fact.session.zip(lacking(&fact)) {
                    add(vehicle(id), what);
                }
            }
            let line = taken.lines.iter().find(|it| it.0 == *shard);
            let lost = line.map(|it| it.1.losses_beside(*shard, checkpoint));
            for (&id, summary) in &summaries {
                // A session keeps only the second.
                let Some(heard_by) = summary.last_heard.map(|(at, _)| WallTime(at.0 + 999)) else {
                    continue;
                };
                let in_no_source = lost_from.get(shard).copied().filter(|it| *it <= heard_by);
                let lost_earlier = lost.as_ref().and_then(|it| it(id, heard_by));
                if let Some(from) = in_no_source.into_iter().chain(lost_earlier).min() {
                    add(
                        vehicle(id),
                        format!("reports from {} on", super::date(from)),
                    );
                }
            }
        }
    }
    lines.extend(
        more.iter()
            .map(|(whose, what)| format!("{whose}: {}", text::list(what))),
    );
    let unread = (damaged.iter()).map(|it| format!("{}: damaged, so not checked", it.display()));
    Ok(lines.into_iter().chain(unread).collect())
}
