//! What a restore took, so that an old disk can be checked for anything more before it is wiped.
//!
//! A group that runs on without its store cannot know that it has been restored, and only its disks have what it does.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, ensure};
use api::WallTime;
use archive::Location;
use authority::Paths;
use directory::CredentialList;
use restore::{DatedErasure, Line, OnDisks, RestoredShard, Salvage};
use serde::{Deserialize, Serialize};
use server::{
    GroupRecord,
    facts::{self, Fact, Kind, Reached},
};
use storage::restore::StoppedDisk;
use wire::ShardId;

use super::{
    left_behind::{self, Intake, Written},
    stores::Source,
    survey::{self, Survey},
};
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
    /// Those of every source. Release 0.3.0 did not record them.
    erasures: Option<Vec<DatedErasure>>,
}

fn file(paths: &Paths) -> PathBuf {
    paths.dir().join("restored-sessions.json")
}

/// Returns the line that each shard went on from.
pub(super) fn record(
    paths: &Paths,
    survey: &Survey,
    (salvage, shards): (
        &BTreeMap<ShardId, Salvage>,
        &BTreeMap<ShardId, RestoredShard>,
    ),
    credentials: &CredentialList,
    has_holes: bool,
) -> anyhow::Result<Vec<(ShardId, Line)>> {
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
        let (restored, damaged) = (
            &shards.get(&it.shard)?.checkpoint,
            &salvage[&it.shard].damaged,
        );
        Some((
            it.shard,
            Line::of(it.shard, &it.checkpoint, restored, damaged),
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
    let taken = Taken {
        from_group: survey.record.id,
        facts: taken,
        lines: survey.backups().filter_map(line).collect(),
        lost_from: lost_from.collect(),
        has_holes,
        erasures: Some(left_behind::erasures_known_to(survey)),
    };
    let json = serde_json::to_vec(&taken)?;
    File::create(file(paths))
        .and_then(|mut it| it.write_all(&json).and_then(|()| it.sync_all()))
        .with_context(|| format!("cannot write {}", file(paths).display()))?;
    Ok(taken.lines)
}

/// What some disks have that a restore did not take.
pub struct LeftBehind {
    /// One for the group, and one for each vehicle.
    pub lines: Vec<String>,
    /// Where the reports have been written, and which could not be.
    pub notes: Vec<String>,
}

/// For the restore into `paths`. Archived reports are looked for in its stores, and in those at `urls`.
pub fn left_behind_on(
    data_dirs: &[PathBuf],
    urls: &[Location],
    paths: &Paths,
) -> anyhow::Result<LeftBehind> {
    let taken = fs::read(file(paths)).with_context(|| {
        format!(
            "cannot read {}; give as --dir the folder that `restore` wrote",
            file(paths).display()
        )
    })?;
    let taken = serde_json::from_slice::<Taken>(&taken)?;
    let disks = data_dirs.iter().map(|it| StoppedDisk::open(it));
    let disks = disks.collect::<Result<Vec<_>, _>>()?;
    let record = record_of(&disks, taken.from_group, paths)?;
    let (replicas, damaged) = survey::replay(&disks, &record)?;
    let lost_from = BTreeMap::from_iter(taken.lost_from.iter().copied());
    let mut counts = BTreeMap::new();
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
                if let (Some(id), Kind::Reports) = (fact.session, &fact.kind) {
                    counts.insert(id, taken.facts.get(&fact.id).map_or(0, |it| it.0));
                }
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
    let given = urls.iter().map(|it| Source::open(it.to_string(), None));
    let given = given.collect::<Result<Vec<_>, _>>()?;
    let (mut versions, roots) = (
        survey::versions_in(&replicas),
        paths.read_founding_file()?.roots(),
    );
    left_behind::add_all_in(&mut versions, &Vec::from_iter(&given), record.id, &roots)?;
    let write = || {
        let earlier = taken.erasures.clone().context(
            "an earlier release made this restore, and did not record which it kept. To read them, give the old disks to \
             `wrenfield restore --rehearse`, and ask that group",
        )?;
        let rival = Some(record.id).filter(|it| *it != taken.from_group);
        let (stores, later) = left_behind::stores_and_erasures(paths, given, rival)?;
        let mut listed = Vec::new();
        for group in [taken.from_group, paths.read_founding_file()?.group]
            .into_iter()
            .chain(rival)
        {
            listed.extend(DatedErasure::all_among(&paths.endings().of_group(group)?));
        }
        let intake = Intake {
            lines: &taken.lines,
            counts,
            erasures: [earlier, later, listed].concat(),
        };
        let stores = Vec::from_iter(stores.iter().map(|it| &it.store));
        left_behind::write(paths.dir(), (&versions, &disks), &stores, intake)
    };
    let notes = match write() {
        Ok(written) => {
            name_the_rest(&written, &mut more);
            if written.unread.is_news && more.is_empty() {
                let unread = written.unread.shards.iter();
                lines.extend(unread.map(|it| format!("shard {it}: reports that cannot be read")));
            }
            let notes = [
                written.describe_file(paths.dir()),
                written.describe_the_unread(),
            ];
            notes.into_iter().flatten().collect()
        }
        Err(error) => vec![format!("NO report was written out: {error:#}")],
    };
    lines.extend(
        more.iter()
            .map(|(whose, what)| format!("{whose}: {}", text::list(what))),
    );
    let unread = (damaged.iter()).map(|it| format!("{}: damaged, so not checked", it.display()));
    let lines = lines.into_iter().chain(unread).collect();
    Ok(LeftBehind { lines, notes })
}

/// The latest. The disks may also be of a rival, which another restore made of the same group.
fn record_of(
    disks: &[StoppedDisk],
    from_group: u64,
    paths: &Paths,
) -> anyhow::Result<Arc<GroupRecord>> {
    let records = disks.iter().filter_map(|it| it.record.clone());
    let record = (records.max_by_key(|it| it.recency()))
        .context("its directory is missing or damaged, so check the other disks of its shards")?;
    let is_a_rival = || {
        let ours = paths.read_founding_file();
        ours.is_ok_and(|it| it.group != record.id && it.root == record.root)
    };
    ensure!(
        record.id == from_group || is_a_rival(),
        "that is a disk of group {:016x}, and this group was restored from {from_group:016x}",
        record.id
    );
    ensure!(
        disks.iter().all(|it| it.group == record.id),
        "those are disks of several groups; give one group's at a time"
    );
    Ok(record)
}

/// Counts and dates do not show every report, such as those in a hole that the restore named.
fn name_the_rest(written: &Written, more: &mut BTreeMap<String, BTreeSet<String>>) {
    for (vehicle, &rows) in &written.vehicles {
        let named = more.entry(vehicle.clone()).or_default();
        if !named.iter().any(|it| it.contains("report")) {
            named.insert(text::count(rows, "report"));
        }
    }
}
