//! What a restore took of each session, so that an old disk can be checked for anything more before it is wiped.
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
use serde::{Deserialize, Serialize};
use server::{
    Checkpoint,
    restore::{OnDisks, RestoredShard},
};
use storage::restore::StoppedDisk;
use wire::{SessionId, ShardId};

use super::survey::{self, Survey};
use crate::text;

#[derive(Serialize, Deserialize)]
struct Taken {
    from_group: u64,
    sessions: Vec<(u64, Reached)>,
    /// The date from which each shard's reports were counted, but in no source.
    lost_from: Vec<(ShardId, WallTime)>,
    /// Some reports before those dates were in no source either.
    has_holes: bool,
}

/// How far a session had got.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Reached {
    reports: u64,
    hash: String,
    erased: u64,
    keys: u8,
    revoked: bool,
}

fn file(paths: &Paths) -> PathBuf {
    paths.dir().join("restored-sessions.json")
}

fn sessions_at(
    checkpoint: &Checkpoint,
) -> impl Iterator<Item = (SessionId, Reached, api::Summary)> {
    let summaries = server::sessions_at(checkpoint).into_iter().flatten();
    (summaries.zip(server::positions_at(checkpoint))).map(|((id, summary), (_, position))| {
        let reached = Reached {
            reports: summary.reports,
            hash: hex::encode(position.hash),
            erased: summary.erased,
            keys: summary.key_replacements,
            revoked: summary.revoked,
        };
        (id, reached, summary)
    })
}

pub(super) fn record(
    paths: &Paths,
    survey: &Survey,
    shards: &BTreeMap<ShardId, RestoredShard>,
    has_holes: bool,
) -> anyhow::Result<()> {
    // A parent's id is below its children's, so the latest shard of each session has the last word.
    let sessions = survey.backups().flat_map(|it| sessions_at(&it.checkpoint));
    let mut sessions = BTreeMap::from_iter(sessions.map(|(id, it, _)| (id.0, it)));
    // The new group has other sources' endings too, but has changed the hashes of sessions that lost reports.
    for (id, ours, _) in shards.values().flat_map(|it| sessions_at(&it.checkpoint)) {
        let known = sessions.entry(id.0).or_default();
        (known.erased, known.keys, known.revoked) = (ours.erased, ours.keys, ours.revoked);
    }
    let lost_from = (shards.iter()).filter_map(|(id, it)| Some((*id, it.lost_from?)));
    let taken = serde_json::to_vec(&Taken {
        from_group: survey.record.id,
        sessions: sessions.into_iter().collect(),
        lost_from: lost_from.collect(),
        has_holes,
    })?;
    File::create(file(paths))
        .and_then(|mut it| it.write_all(&taken).and_then(|()| it.sync_all()))
        .with_context(|| format!("cannot write {}", file(paths).display()))
}

/// A line for each vehicle of which the disk has something that the restore into `paths` did not take.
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
    let (sessions, lost_from) = (
        BTreeMap::from_iter(taken.sessions),
        BTreeMap::from_iter(taken.lost_from),
    );
    let holes = "any of the history that `restore` named as lost, which is not checked";
    let mut lines = BTreeSet::from_iter(taken.has_holes.then(|| holes.to_owned()));
    for (shard, OnDisks { replicas, tails }) in &replicas {
        if !tails.is_empty() {
            lines.insert(format!(
                "shard {shard}: a log without its checkpoint, so not checked"
            ));
        }
        for (id, theirs, summary) in replicas.iter().flat_map(|it| sessions_at(it.checkpoint())) {
            let mut more = theirs.beyond(&sessions.get(&id.0).cloned().unwrap_or_default());
            if let Some(&from) = lost_from.get(shard)
                && summary.last_heard.is_some_and(|(at, _)| at >= from)
            {
                more.push(format!("reports from {} on", super::date(from)));
            }
            if !more.is_empty() {
                let vehicle = text::vehicle(id, &summary.name);
                lines.insert(format!("{vehicle}: {}", text::list(more)));
            }
        }
    }
    let unread = (damaged.iter()).map(|it| format!("{}: damaged, so not checked", it.display()));
    Ok(lines.into_iter().chain(unread).collect())
}

impl Reached {
    fn beyond(&self, ours: &Self) -> Vec<String> {
        let later = self.reports.saturating_sub(ours.reports);
        let differs = self.reports > 0 && self.reports == ours.reports && self.hash != ours.hash;
        let is_revoked = self.revoked && (self.keys, true) > (ours.keys, ours.revoked);
        let more = [
            (later > 0).then(|| text::count(later, "later report")),
            differs.then(|| "other reports under the same numbers".into()),
            (self.keys > ours.keys).then(|| "a new key".into()),
            is_revoked.then(|| "a revocation".into()),
            (self.erased > ours.erased).then(|| "an erasure".into()),
        ];
        more.into_iter().flatten().collect()
    }
}
