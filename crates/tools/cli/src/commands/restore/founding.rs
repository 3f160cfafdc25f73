//! Founds the new group, once the operator has seen what it would lack.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, ensure};
use api::WallTime;
use authority::{Authority, Bootstrap, Draft, OldAuthority, Paths, Plan};
use directory::{Archive, Directory, Layout, Region, Segment, ServerId};
use indicatif::{ProgressBar, ProgressStyle};
use server::{
    GroupRecord,
    restore::{self, RestoreError, RestoredShard, Salvage},
};
use wire::ShardId;

use super::{
    DISK_TASKS_AT_ONCE, Restore, Source, date, for_each, in_parallel, misfit, now,
    running::check_has_stopped,
    survey::{Base, Survey, old_group},
};
use crate::text;

/// Holds the new group's id until that is founded, so that a second run finds the objects that the first has copied.
const UNFINISHED_FILE: &str = "restoring";

pub(super) fn run(
    args: &Restore,
    old_dir: &Path,
    (from, to): (&[Source], &[(Region, Source)]),
    paths: &Paths,
) -> anyhow::Result<()> {
    // That file is written first, so with it whatever else is there is an earlier run's.
    let is_unfinished = paths.dir().join(UNFINISHED_FILE).exists();
    let is_free = match Authority::open(paths.dir()).and_then(|it| it.bootstrap()) {
        Err(authority::Error::NoGroup(_)) => is_unfinished || !paths.authority().exists(),
        bootstrap => is_unfinished && matches!(bootstrap, Ok(Bootstrap::NotBegun)),
    };
    ensure!(
        is_free,
        "{} already holds a group; give --dir a new directory for the restored one",
        paths.dir().display()
    );
    let old = OldAuthority::open(old_dir)?;
    let mut survey = Survey::take(args, (&old, old_dir), from, to)?;
    let (record, stores) = (survey.record.clone(), survey.stores.clone());
    let old_id = record.id;

    let last_server = record.layout.members.keys().chain(&record.layout.removed);
    let plan = args.plan.as_deref().map(Plan::load).transpose()?;
    if plan.is_none() {
        check_plan_is_current(&Paths::new(old_dir), &record.layout)?;
    }
    let mut plan = old.plan_after(last_server.max().copied().unwrap_or(ServerId(0)), plan)?;
    if args.plan.is_none() {
        plan.place_like(&record.layout);
    }
    let old_plan = Paths::new(old_dir).read_plan()?;
    for source in stores.values() {
        let planned =
            (plan.servers.iter().chain(&old_plan.servers)).filter_map(|it| it.data_dir.as_ref());
        let disks = planned.filter(|it| it.is_absolute()).chain(&args.disk);
        super::stores::check_is_outside(source, disks.cloned())?;
        args.risks
            .check_from_here(&source.url, &source.store, old_id)?;
    }
    let mut draft = old.draft(&old_group(&record), plan, args.stolen)?;
    args.settle(&draft.foreign)?;
    take_settings(&mut draft.founding, &record, &stores);
    let added = old.added_roots()?;
    let mut revoked =
        super::revoked::sessions(args, old_dir, &survey, &added, &mut draft.founding)?;
    let refills = survey.shards.values().filter_map(|it| it.refill.as_ref());
    revoked.extend(refills.flat_map(|it| &it.ended));
    let plan_shards = |salvage: &_, date, layout: &mut _| {
        restore::restore(salvage, &added, &revoked, date, layout).map_err(|error| match error {
            RestoreError::Layout(error) => error.into(),
            RestoreError::Misfit(shard) => misfit(shard),
        })
    };

    // Tried once before anything is copied, since that may take hours.
    let foreseen = survey
        .shards
        .iter()
        .map(|(&shard, it)| (shard, foresee(it)));
    let foreseen = plan_shards(
        &foreseen.collect(),
        now(),
        &mut draft.founding.layout.clone(),
    )?;
    let mut unknown = BTreeSet::from_iter(restore::roots_without_backup(survey.backups()));
    unknown.extend((added.keys()).filter(|id| foreseen.get(id).is_some_and(|it| !it.has_backup)));
    if !args.rehearse && !args.despite_running {
        let groups = from.iter().map(|it| (old_id, it));
        check_has_stopped(old_dir, groups.chain(survey.later.iter().copied()))?;
    }
    args.consent
        .ask(&describe_loss(&foreseen, &unknown, &survey))?;

    draft.founding.group = new_group_id(paths, draft.founding.group)?;
    let new_id = draft.founding.group;
    let last_backup = survey.backups().map(|it| it.date).max().unwrap_or_default();
    let agreed_date =
        || super::clock::agreed_date(args, stores.values().copied(), new_id, last_backup);
    agreed_date()?;
    let salvage = copy_history(&survey, to, new_id)?;
    // A backup may have been replaced meanwhile.
    let salvaged = || {
        salvage
            .values()
            .map(|it| &it.backup)
            .filter(|it| it.tag.is_some())
    };
    survey.tags.check(salvaged())?;
    survey.tags.check_none_has_ended(salvaged())?;
    let is_lacking = ask_about_what_is_lacking(args, &survey, &salvage)?;
    // Readers are given it in whole seconds. It must be after every lost report, and before every new one.
    let restored_at = WallTime(agreed_date()?.0.next_multiple_of(1000));
    std::thread::sleep(restored_at.since(now()));
    let shards = plan_shards(&salvage, restored_at, &mut draft.founding.layout)?;
    if survey.backed_up.is_empty() {
        draft.skip_prefixes(args.skip_prefixes);
    }
    for source in stores.values() {
        source.store.mark(new_id)?;
    }
    for_each(
        salvage.iter().map(|(id, it)| (*id, it)).collect(),
        |id, it| {
            let store = &survey.shards[&id].store.store;
            Ok(storage::restore::check_is_whole(store, new_id, it)?)
        },
    )
    .context("the store lacks what was just written to it; keep it mounted, and run this again")?;
    // These go first, since a folder that has either is taken to be whole.
    for file in [paths.founding_file(), paths.founding_copy()] {
        if file.exists() {
            fs::remove_file(file).context("cannot clear what an earlier run left")?;
        }
    }
    write_servers(paths, &draft, &shards, &stores)?;
    if paths.authority().exists() {
        fs::remove_dir_all(paths.authority()).context("cannot clear what an earlier run left")?;
    }
    let servers = draft.plan.members_in_service()?;
    if args.rehearse {
        old.rehearse(paths, draft)?;
    } else {
        for Source { url, store, .. } in from {
            let left =
                storage::restore::note::leave(store, old_id, &old.sign_restore(old_id, new_id));
            left.with_context(|| format!("cannot write to {url}; run this again"))?;
        }
        old.found(paths, draft)?;
    }
    fs::remove_file(paths.dir().join(UNFINISHED_FILE))?;

    let dir = if args.in_place { old_dir } else { paths.dir() }.display();
    println!("restored group {old_id:016x} as group {new_id:016x}, in {dir}\n");
    println!("{}", table(&shards));
    let is_lacking = is_lacking || shards.values().any(|it| !it.has_backup);
    super::next_steps::print(
        args,
        (&dir, new_id),
        &record,
        &servers,
        restored_at,
        is_lacking,
    );
    Ok(())
}

/// As it will be if the store has every object, and the disks every piece.
fn foresee(base: &Base) -> Salvage {
    let wanted = base.refill.iter().flat_map(|it| &it.wanted);
    let archived = Some(Default::default());
    Salvage {
        backup: base.backup.clone(),
        copies: Vec::new(),
        missing: Vec::new(),
        damaged: Vec::new(),
        refilled: wanted.map(|(it, _)| Segment { archived, ..*it }).collect(),
    }
}

/// Returns whether there was anything to ask about.
fn ask_about_what_is_lacking(
    args: &Restore,
    survey: &Survey,
    salvage: &BTreeMap<ShardId, Salvage>,
) -> anyhow::Result<bool> {
    let damaged = Vec::from_iter(salvage.iter().flat_map(|(shard, it)| {
        (it.damaged.iter()).map(move |object| format!("shard-{shard}/{object}"))
    }));
    if !damaged.is_empty() {
        args.consent.ask(&format!(
            "These objects are garbled in the store, and no disk that was given can mend them: {}. They would be kept as \
             they are, and a query that needs a damaged page would fail. Put sound ones back, or give more disks, if you can.",
            text::list(&damaged)
        ))?;
    }
    let missing = salvage.values().map(|it| it.missing.len()).sum::<usize>();
    if missing > 0 {
        args.consent.ask(&format!(
            "The store lacks {} that the backups name, or has them cut short. Their reports would be lost too.",
            text::count(missing, "object")
        ))?;
    }
    let lacks_some = |(id, base): &(&ShardId, &Base)| {
        let wanted = base.refill.iter().flat_map(|it| &it.wanted);
        (wanted.zip(&salvage[id].refilled))
            .any(|((listed, _), made)| !listed.lost.contains(made.lost))
    };
    let lacking = Vec::from_iter(survey.shards.iter().filter(lacks_some).map(|it| it.0));
    if !lacking.is_empty() {
        args.consent.ask(&format!(
            "The disks lack some of the earlier reports of shards {}, which would be lost too. Any three disks of a shard's \
             five have all that it had not archived, so give more if you can, and put back any objects that the store has lost.",
            text::list(&lacking)
        ))?;
    }
    Ok(missing > 0 || !damaged.is_empty() || !lacking.is_empty())
}

/// Servers are added and removed away from the root key. A backup's word for them may be a thief's, and lacks their
/// settings, so only the operator can say what the new group has.
fn check_plan_is_current(old: &Paths, layout: &Layout) -> anyhow::Result<()> {
    let plan = old.read_plan()?;
    let (ours, mut news) = (plan.members_in_service()?, String::new());
    for (id, member) in &layout.members {
        let api = &member.addresses.api;
        let is_planned = ours.values().any(|it| it.addresses.api == *api);
        let change = match layout.has_server(*id) {
            true if !is_planned && plan.retired().all(|it| it != *id) => "added",
            false if is_planned && ours.contains_key(id) => "removed",
            _ => continue,
        };
        let line = format!("server {id} ({}, at {api}) was {change}", member.name);
        news += &format!("* {}\n", line.escape_debug());
    }
    ensure!(
        news.is_empty(),
        "the latest backup has changes that the authority's folder lacks:\n{news}Nothing was changed. Copy {}, list in it \
         the servers that the new group should have, and give it as --plan",
        old.plan().display()
    );
    Ok(())
}

fn take_settings(new: &mut Directory, old: &GroupRecord, stores: &BTreeMap<Region, &Source>) {
    // It can never be changed, and a stolen server may have written it.
    new.flush_bytes = old.flush_bytes.clamp(1 << 10, Directory::USUAL_FLUSH_BYTES);
    (new.quota, new.autosplit) = (old.quota, old.autosplit);
    new.redundancy.scheme = old.redundancy.scheme;
    new.blocked_names.clone_from(&old.blocked_names);
    for (region, source) in stores {
        let mut archive = Archive::with_store(new.archive.as_ref(), region, source.url.clone());
        archive.after_s = old
            .archive
            .as_ref()
            .map_or(archive.after_s, |it| it.after_s);
        // `archive set` takes settings of an earlier series for a thief's.
        archive.epoch = Directory::first_version_of(new.latest_series());
        new.archive = Some(archive);
    }
}

fn describe_loss(
    shards: &BTreeMap<ShardId, RestoredShard>,
    unknown: &BTreeSet<ShardId>,
    Survey {
        record,
        lost_stores,
        ..
    }: &Survey,
) -> String {
    let mut loss = format!(
        "{}\nThe new group would lack each shard's later reports, and any revocation, replaced key or erasure from after \
         the date of its vehicles.",
        table(shards)
    );
    if !lost_stores.is_empty() {
        loss += &format!(
            "\nIt would also lack the OLDER reports that only {} had.",
            text::list(lost_stores)
        );
    }
    if !unknown.is_empty() {
        let stores = record.archive.iter().flat_map(Archive::stores);
        loss += &format!(
            "\nThere is NO backup of shards {}. They would begin empty, and accept vehicles that were revoked. Check that \
             --from names every store, which were {}.",
            text::list(unknown),
            text::list(stores.map(|(_, url)| url))
        );
    }
    let children = shards
        .iter()
        .filter(|(id, it)| !id.is_root() && !it.has_backup);
    let children = Vec::from_iter(children.map(|it| it.0));
    if !children.is_empty() {
        loss += &format!(
            "\nNo backup or disk has shards {}. They would be made from their parents, and lack EVERY report, revocation, \
             replaced key and erasure since they were split off.",
            text::list(children)
        );
    }
    let given_up = &record.layout.unsafe_recoveries.shards;
    if !given_up.is_empty() {
        loss += &format!(
            "\nShards {} had been given up. They would refuse the vehicles that they or their parents still knew of, but \
             accept any other, even one that was revoked. Revoke those again.",
            text::list(given_up.keys())
        );
    }
    loss
}

fn table(shards: &BTreeMap<ShardId, RestoredShard>) -> String {
    let row = |(id, it): (&ShardId, &RestoredShard)| {
        let history = match (it.has_backup, it.lost_from.or(it.known_until)) {
            (true, Some(until)) if until.0 > 0 => date(until),
            _ => "none".into(),
        };
        let as_of = it.known_until.map_or("no backup".into(), date);
        [
            id.to_string(),
            history,
            text::number(it.sessions as u64),
            as_of,
        ]
    };
    let rows = Vec::from_iter(shards.iter().map(row));
    text::table(
        ["SHARD", "REPORTS UNTIL", "VEHICLES", "VEHICLES AS OF"],
        &rows,
    )
}

fn new_group_id(paths: &Paths, fresh: u64) -> anyhow::Result<u64> {
    let file = paths.dir().join(UNFINISHED_FILE);
    if let Some(earlier) = fs::read_to_string(&file)
        .ok()
        .and_then(|it| it.parse().ok())
    {
        return Ok(earlier);
    }
    fs::create_dir_all(paths.dir())
        .and_then(|()| fs::write(&file, fresh.to_string()))
        .with_context(|| format!("cannot write {}", file.display()))?;
    Ok(fresh)
}

/// `new_stores` have none of the old group's objects.
fn copy_history(
    survey: &Survey,
    new_stores: &[(Region, Source)],
    to: u64,
) -> anyhow::Result<BTreeMap<ShardId, Salvage>> {
    let manifests = survey.backups().filter_map(server::Backup::manifest);
    let style = ProgressStyle::with_template("copying {bytes} of {total_bytes}, {eta} to go")?;
    let bar = ProgressBar::new(manifests.map(|it| it.archived_bytes()).sum()).with_style(style);
    let shards = || {
        survey
            .shards
            .iter()
            .map(|(&shard, it)| (shard, it))
            .collect()
    };
    let copy = |_, base: &Base| match new_stores.iter().any(|it| it.1.url == base.store.url) {
        true => Ok(Salvage {
            missing: (base.backup.manifest().iter())
                .flat_map(|it| it.objects())
                .map(|it| it.0)
                .collect(),
            ..foresee(base)
        }),
        false => Ok(storage::restore::salvage(
            &base.store.store,
            base.backup.clone(),
            to,
            |it| bar.inc(it),
        )?),
    };
    let refill = |shard, mut salvage: Salvage| {
        let Base {
            backup,
            refill,
            store,
        } = &survey.shards[&shard];
        if let Some(refill) = refill {
            let progress = |bytes| (bar.inc_length(bytes), bar.inc(bytes)).0;
            salvage.refilled = storage::restore::refill(
                (&store.store, to),
                backup,
                refill,
                &survey.disks,
                progress,
            )?;
        }
        salvage.damaged = storage::restore::read_back(&store.store, to, &salvage)?;
        Ok(salvage)
    };
    let salvage =
        for_each(shards(), copy).and_then(|it| in_parallel(DISK_TASKS_AT_ONCE, it, refill));
    bar.finish_and_clear();
    salvage.context("cannot copy the history; run this again to go on from there")
}

fn write_servers(
    paths: &Paths,
    Draft { founding, plan, .. }: &Draft,
    shards: &BTreeMap<ShardId, RestoredShard>,
    stores: &BTreeMap<Region, &Source>,
) -> anyhow::Result<()> {
    for (id, shard) in shards {
        for voter in founding.layout.shards[id].placement.initial_voters {
            let folder = paths
                .server_folder(voter)
                .join(daemon::FIRST_CHECKPOINTS_FOLDER);
            storage::restore::save_first_checkpoint(&folder, *id, &shard.checkpoint)?;
        }
    }
    for (id, _) in plan.in_service() {
        fs::create_dir_all(paths.server_folder(id))?;
    }
    for (region, source) in stores.iter().filter(|(_, it)| it.url.starts_with("s3:")) {
        paths.set_archive_credentials(plan, region, source.credentials.as_deref())?;
    }
    Ok(())
}
