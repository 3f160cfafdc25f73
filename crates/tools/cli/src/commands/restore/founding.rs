//! Founds the new group, once the operator has seen what it would lack.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, ensure};
use api::WallTime;
use authority::{Authority, Bootstrap, Draft, OldAuthority, Paths, Plan};
use directory::{Archive, Directory, Layout, Region, ServerId, Site};
use restore::{RestoreError, RestoredShard};
use server::GroupRecord;
use wire::ShardId;

use super::{
    Restore, Source, date, for_each,
    history::{self, foresee, what_is_lacking},
    left_behind::write_for_a_restore,
    misfit, now,
    running::check_has_stopped,
    survey::{Survey, describe_damage, old_group},
    unfinished::Unfinished,
};
use crate::text;

/// No source can show either, so the operator is asked every time.
const UNSEEN_RIVALS: &str = "Nothing here can show whether another copy of authority/ has restored this group into other \
    stores, or whether old servers run on where they cannot reach a store. Either would go on acknowledging reports that the \
    new group never gets, so go on only if you know of neither.";

pub(super) fn run(
    args: &Restore,
    old_dir: &Path,
    (from, to): (&[Source], &[(Region, Source)]),
    paths: &Paths,
) -> anyhow::Result<()> {
    // That file is written first, so with it whatever else is there is an earlier run's.
    let is_unfinished = Unfinished::file(paths).exists();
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
    let check_none_is_elsewhere = || {
        let ids = (old_id, Unfinished::read(paths).map(|it| it.group));
        super::later::check_none_is_elsewhere(args, &old, ids, stores.values().copied())
    };
    check_none_is_elsewhere()?;

    let last_server = record.layout.members.keys().chain(&record.layout.removed);
    let plan = args.plan.as_deref().map(Plan::load).transpose()?;
    if plan.is_none() {
        check_plan_is_current(&Paths::new(old_dir), &record.layout)?;
    }
    let mut plan = old.plan_after(last_server.max().copied().unwrap_or(ServerId(0)), plan)?;
    let old_plan = Paths::new(old_dir).read_plan()?;
    if args.plan.is_none() || keeps_the_placement(&plan, &old_plan, &record.layout) {
        plan.place_like(&record.layout);
    } else if record.layout.sites.values().any(|it| it.zone.is_some()) {
        eprintln!(
            "note: that plan has sites or zones of its own, so the old group's zones are not kept; see `wrenfield placement`"
        );
    }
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
    if !args.rehearse {
        list_other_stores(&mut draft.founding, &survey, from, paths);
    }
    let added = old.added_roots()?;
    let mut revoked =
        super::revoked::sessions(args, old_dir, &survey, &added, &mut draft.founding)?;
    revoked.extend(super::revoked::by_other_sources(old_dir, &survey)?);
    let plan_shards = |survey: &Survey, salvage: &_, date, layout: &mut _| {
        let planned = restore::restore(salvage, &added, &revoked, &survey.witnessed, date, layout);
        let mut planned = planned.map_err(|error| match error {
            RestoreError::Layout(error) => error.into(),
            RestoreError::Misfit(shard) => misfit(shard),
        })?;
        for (id, shard) in &mut planned {
            if let Some(gap) = survey.gap_before(*id) {
                shard.lost_from = shard.lost_from.or(shard.known_until);
                shard.known_until = Some(gap).filter(|it| it.0 > 0);
            }
        }
        anyhow::Ok(planned)
    };

    // Tried once before anything is copied, since that may take hours.
    let foreseen = survey
        .shards
        .iter()
        .map(|(&shard, it)| (shard, foresee(it)));
    let foreseen = plan_shards(
        &survey,
        &foreseen.collect(),
        now(),
        &mut draft.founding.layout.clone(),
    )?;
    let mut unknown = BTreeSet::from_iter(restore::roots_without_backup(survey.backups()));
    unknown.extend((added.keys()).filter(|id| foreseen.get(id).is_some_and(|it| !it.has_backup)));
    let later = survey.later.clone();
    let replaced = || (from.iter().map(|it| (old_id, it))).chain(later.iter().copied());
    let watch = (!args.rehearse && !args.despite_running)
        .then(|| check_has_stopped(old_dir, replaced()))
        .transpose()?;
    let mut loss = vec![describe_loss(&foreseen, &unknown, &survey)];
    loss.push(format!(
        "Go on only if it is now {}, as this machine says. Readers are told that nothing later is lost.",
        super::date(now())
    ));
    loss.extend((!args.rehearse).then(|| UNSEEN_RIVALS.to_owned()));
    if args.consent.asks_only_once() {
        let salvage = history::gather(&mut survey, from, None)?;
        loss.extend(what_is_lacking(&survey, &salvage));
    }
    args.consent.ask(&loss.join("\n"))?;

    if let Some(Unfinished { group, .. }) = Unfinished::read(paths) {
        for source in stores.values() {
            ensure!(
                storage::backups::latest(&source.store, group)?.is_empty(),
                "{} is an unfinished copy of group {group:016x}, which has run since. Nothing was changed. Give --dir a \
                 new directory",
                paths.dir().display()
            );
        }
    }
    let urls = stores.values().map(|it| it.url.clone());
    let new_id = Unfinished::begin(paths, draft.founding.group, urls)?.group;
    draft.founding.group = new_id;
    let bases = survey.shards.iter().map(|(id, it)| (*id, it));
    let last_seen = for_each(bases.collect(), |_, it| {
        Ok(storage::restore::last_seen(
            &it.store.store,
            &survey.tags.roots,
            &it.backup,
        )?)
    })?;
    let last_seen = last_seen.into_values().max().unwrap_or_default();
    let agreed_date =
        || super::clock::agreed_date(args, stores.values().copied(), new_id, last_seen);
    agreed_date()?;
    let salvage = history::gather(&mut survey, from, Some(new_id))?;
    let lacking = what_is_lacking(&survey, &salvage);
    if !lacking.is_empty() {
        args.consent.ask(&lacking.join("\n"))?;
    }
    (watch.iter()).try_for_each(|it| it.await_every_server(&record.layout))?;
    // Readers are given it in whole seconds. It must be after every lost report, and before every new one.
    let restored_at = WallTime(agreed_date()?.0.next_multiple_of(1000));
    std::thread::sleep(restored_at.since(now()));
    let shards = plan_shards(&survey, &salvage, restored_at, &mut draft.founding.layout)?;
    if survey.backed_up.is_empty() {
        draft.skip_prefixes(args.skip_prefixes);
    }
    for source in stores.values() {
        source.store.mark(new_id)?;
        storage::restore::delete_unused(&source.store, new_id, &salvage)?;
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
    delete_earlier_checkpoints(paths).context("cannot clear what an earlier run left")?;
    write_servers(paths, &draft, &shards, &stores)?;
    let lines = super::taken::record(
        paths,
        &survey,
        (&salvage, &shards),
        &draft.credentials,
        !lacking.is_empty(),
    )?;
    if paths.authority().exists() {
        fs::remove_dir_all(paths.authority()).context("cannot clear what an earlier run left")?;
    }
    let servers = draft.plan.members_in_service()?;
    if args.rehearse {
        old.rehearse(paths, draft)?;
    } else {
        for (group, Source { url, store, .. }) in replaced() {
            let left =
                storage::restore::note::leave(store, group, &old.sign_restore(group, new_id));
            left.with_context(|| format!("cannot write to {url}; run this again"))?;
        }
        watch.map_or(Ok(()), |it| it.end())?;
        check_none_is_elsewhere()?;
        old.found(paths, draft)?;
        if let Err(error) = old.note_restore(old_id, new_id) {
            eprintln!(
                "the old folder cannot be marked as replaced, so make sure that nobody uses it again: {error}"
            );
        }
    }
    // A rehearsal's sources stay in use. And the group is founded by now, so a failure here must not hold it up.
    let left_behind =
        (!args.rehearse).then(|| write_for_a_restore(paths.dir(), &mut survey, from, &lines));
    // That is unfinished until its folder has been renamed.
    if !args.in_place {
        fs::remove_file(Unfinished::file(paths))?;
    }

    let folder = if args.in_place { old_dir } else { paths.dir() };
    let dir = folder.display();
    println!("restored group {old_id:016x} as group {new_id:016x}, in {dir}\n");
    println!("{}", table(&shards));
    match &left_behind {
        Some(Ok(written)) => {
            let unread = written
                .describe_the_unread()
                .filter(|_| written.unread.is_news || !survey.forked().is_empty());
            (written.describe_file(folder).into_iter().chain(unread))
                .for_each(|it| println!("{it}"));
        }
        Some(Err(error)) => println!(
            "Any reports that the sources have and the new group lacks could NOT be written out: {error:#}"
        ),
        None => {}
    }
    let is_lacking = !lacking.is_empty()
        || left_behind.is_some_and(|it| it.is_err() || it.is_ok_and(|it| it.unread.is_news))
        || !short_of_their_counts(&shards).is_empty()
        || !survey.damaged_files.is_empty()
        || !survey.forked().is_empty()
        || shards.values().any(|it| !it.has_backup);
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

/// `wrenfield placement` changes no folder. So a plan that has all the group's sites, and places them just as the
/// `folders` plan does, asks for no change.
fn keeps_the_placement(given: &Plan, folders: &Plan, layout: &Layout) -> bool {
    let find = |site: &Site| given.sites.iter().find(|it| it.is_same_place(site));
    given.spread == folders.spread
        && (folders.sites.iter()).all(|old| find(old).is_none_or(|it| it.zone == old.zone))
        && (layout.servers()).all(|(_, it)| layout.sites.get(&it.site).and_then(find).is_some())
}

fn take_settings(new: &mut Directory, old: &GroupRecord, stores: &BTreeMap<Region, &Source>) {
    // It can never be changed, and a stolen server may have written it.
    new.flush_bytes = old.flush_bytes.clamp(1 << 10, Directory::USUAL_FLUSH_BYTES);
    (new.quota, new.autosplit) = (old.quota, old.autosplit);
    new.redundancy.scheme = old.redundancy.scheme;
    new.blocked_names.clone_from(&old.blocked_names);
    (new.leftover_record.left_stores).clone_from(&old.left_stores);
    new.leftover_record.inherits_earlier_stores = !old.lists_every_left_store;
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

/// No purge reaches a store that the new group does not use, so each that is known to have had reports is a leftover.
fn list_other_stores(new: &mut Directory, survey: &Survey, from: &[Source], paths: &Paths) {
    let last_used = || survey.record.archive.iter().flat_map(Archive::stores);
    for (region, url) in last_used() {
        if let Some(new) = survey.stores.get(&region).filter(|it| it.url != *url)
            && from.iter().any(|it| it.url == *url)
        {
            eprintln!(
                "note: the new group's store will be {}, and not {url}; of stores with equal backups, give the one to use last",
                new.url
            );
        }
    }
    let of_earlier_runs = Unfinished::read(paths).map(|it| it.stores);
    let known = (last_used().map(|(_, url)| url))
        .chain(&survey.witnessed.stores)
        .chain(from.iter().map(|it| &it.url))
        .chain(of_earlier_runs.iter().flatten());
    let others = known.filter(|url| survey.stores.values().all(|it| it.url != **url));
    new.leftover_record.left_stores.extend(others.cloned());
}

fn describe_loss(
    shards: &BTreeMap<ShardId, RestoredShard>,
    unknown: &BTreeSet<ShardId>,
    survey @ Survey {
        record,
        lost_stores,
        damaged_files,
        ..
    }: &Survey,
) -> String {
    let mut loss = format!(
        "{}\nThe new group would lack each shard's later reports, and any revocation, replaced key or erasure from after \
         the date of its vehicles.",
        table(shards)
    );
    loss += &describe_damage(damaged_files);
    if let short @ [_, ..] = &short_of_their_counts(shards)[..] {
        loss += &format!(
            "\nShards {} would lack reports that they are known to have saved, from their dates under REPORTS UNTIL on. \
             A store gets each report within about five minutes. So if one of those dates is further behind its VEHICLES AS \
             OF, then its tails were held up or are missing. Put back any that the store has lost, or give disks, if you can.",
            text::list(short)
        );
    }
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
    if let shards @ [_, ..] = &survey.need_ended_tails[..] {
        loss += &format!(
            "\nThe store has some reports of shards {} only in tails from before the last fresh rekey or roll, which a \
             server that was stolen before then could have forged. Those would be left out. If no server was stolen, give \
             --trust-earlier-backups.",
            text::list(shards)
        );
    }
    let has_a_gap = |it: &&ShardId| survey.gap_before(**it).is_some();
    let with_gaps = Vec::from_iter(survey.shards.keys().filter(has_a_gap));
    if !with_gaps.is_empty() {
        loss += &format!(
            "\nThe sources of shards {} have reports from after a gap in their logs. Those would be kept, but a vehicle that \
             was revoked in the gap would be accepted.",
            text::list(with_gaps)
        );
    }
    if let forked @ [_, ..] = &survey.forked()[..] {
        loss += &format!(
            "\nThe sources of shards {} are of two histories, as after an unsafe recovery or a return to snapshots. The \
             reports that only the other one has would be left out, and written to a Parquet file.",
            text::list(forked)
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

/// Those that count later reports than any source has. Nothing tells a last tail that is missing from one that was never sent.
fn short_of_their_counts(shards: &BTreeMap<ShardId, RestoredShard>) -> Vec<ShardId> {
    let short = shards.iter().filter(|it| it.1.lacks_its_last);
    short.map(|it| *it.0).collect()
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

/// An earlier run may have had other shards, or placed them elsewhere, and a server begins from whatever its folder has.
fn delete_earlier_checkpoints(paths: &Paths) -> anyhow::Result<()> {
    if paths.server_folders().exists() {
        for server in fs::read_dir(paths.server_folders())? {
            let folder = server?.path().join(daemon::FIRST_CHECKPOINTS_FOLDER);
            if folder.is_dir() {
                fs::remove_dir_all(folder)?;
            }
        }
    }
    Ok(())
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
