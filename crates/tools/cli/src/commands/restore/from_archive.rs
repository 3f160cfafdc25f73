//! Founds a new group from a lost one's backups and archived objects.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, anyhow, bail, ensure};
use api::WallTime;
use authority::{Authority, Bootstrap, Draft, OldAuthority, OldGroup, Paths, Plan};
use directory::{Archive, Directory, Layout, Region, ServerId, Site};
use indicatif::{ProgressBar, ProgressStyle};
use server::{
    Backup, GroupRecord,
    restore::{self, RestoreError, RestoredShard, Salvage},
};
use storage::backups;
use wire::ShardId;

use super::{Restore, Source, advise_readers, date, for_each_shard, now, read_backups, tags::Tags};
use crate::text;

/// Holds the new group's id until that is founded, so that a second run finds the objects that the first has copied.
const UNFINISHED_FILE: &str = "restoring";

pub(super) fn run(args: &Restore, old_dir: &Path, paths: &Paths) -> anyhow::Result<()> {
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
    let (old, sources) = (OldAuthority::open(old_dir)?, args.sources([].into_iter())?);
    let old_id = args.group.map_or_else(|| find_group(&old, &sources), Ok)?;
    let mut found = read_backups(&sources, old_id, &old.roots())?;
    let backups = || found.values().map(|(backup, _)| backup);
    let record = restore::latest(backups())
        .with_context(|| format!("there is no backup of group {old_id:016x} there"))?
        .group
        .clone();
    ensure!(
        old.is_of(&old_group(&record)),
        "group {old_id:016x} does not have the root key in {}",
        old_dir.display()
    );

    let mut tags = Tags {
        group: old_id,
        roots: old.roots(),
        cure: old.cure(old_id)?,
        trusts_earlier: args.trust_earlier_backups,
    };
    tags.check(backups())?;
    // A lost history's are never replaced, and a thief's must have no say in which shards are lost.
    found.retain(|shard, (it, _)| {
        record.layout.shards.contains_key(shard)
            || !tags.has_ended(it)
            || record.key.rank() < tags.cure
    });
    tags.check_none_has_ended(found.values().map(|(backup, _)| backup))?;
    server::pedigree::retain_present(&mut found, |(backup, _)| backup);

    let last_server = record.layout.members.keys().chain(&record.layout.removed);
    let plan = args.plan.as_deref().map(Plan::load).transpose()?;
    if plan.is_none() {
        check_plan_is_current(&Paths::new(old_dir), &record.layout)?;
    }
    let mut plan = old.plan_after(last_server.max().copied().unwrap_or(ServerId(0)), plan)?;
    if args.plan.is_none() {
        plan.place_like(&record.layout);
    }
    let mut draft = old.draft(&old_group(&record), plan, args.stolen)?;
    args.settle(&draft.foreign)?;
    let stores = stores_by_region(&found)?;
    for (shard, (backup, source)) in &mut found {
        let layout = &backup.group.layout;
        *source = stores[layout.region_of(layout.shards[shard].placement.home)];
    }
    let backups = || found.values().map(|(backup, _)| backup);
    take_settings(&mut draft.founding, &record, &stores);

    // Tried once before anything is copied, since that may take hours.
    let whole = |(backup, _): &(Backup, _)| Salvage {
        backup: backup.clone(),
        copies: Vec::new(),
        missing: Vec::new(),
    };
    let foreseen = found.iter().map(|(&shard, it)| (shard, whole(it)));
    let added = old.added_roots()?;
    let foreseen = restore_shards(
        &foreseen.collect(),
        &added,
        now(),
        &mut draft.founding.layout.clone(),
    )?;
    let mut unknown = BTreeSet::from_iter(restore::roots_without_backup(backups()));
    unknown.extend((added.keys()).filter(|id| foreseen.get(id).is_some_and(|it| !it.has_backup)));
    args.consent
        .ask(&describe_loss(&foreseen, &unknown, &record))?;

    draft.founding.group = new_group_id(paths, draft.founding.group)?;
    let new_id = draft.founding.group;
    let last_backup = backups().map(|it| it.date).max().unwrap_or_default();
    let agreed_date =
        || super::clock::agreed_date(args, stores.values().copied(), new_id, last_backup);
    agreed_date()?;
    let salvage = copy_objects(&found, draft.founding.group)?;
    // A backup may have been replaced meanwhile.
    let salvaged = || salvage.values().map(|it| &it.backup);
    tags.check(salvaged())?;
    tags.check_none_has_ended(salvaged())?;
    let missing = salvage.values().map(|it| it.missing.len()).sum::<usize>();
    if missing > 0 {
        args.consent.ask(&format!(
            "The store lacks {} that the backups name, or has them cut short. Their reports would be lost too.",
            text::count(missing, "object")
        ))?;
    }
    // Readers are given it in whole seconds. It must be after every lost report, and before every new one.
    let restored_at = WallTime(agreed_date()?.0.next_multiple_of(1000));
    std::thread::sleep(restored_at.since(now()));
    let shards = restore_shards(&salvage, &added, restored_at, &mut draft.founding.layout)?;
    for source in stores.values() {
        source.store.mark(new_id)?;
    }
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
    if args.rehearse {
        old.rehearse(paths, draft)?;
    } else {
        old.found(paths, draft)?;
    }
    fs::remove_file(paths.dir().join(UNFINISHED_FILE))?;

    let dir = paths.dir().display();
    println!("restored group {old_id:016x} as group {new_id:016x}, in {dir}\n");
    println!("{}", table(&shards));
    if record.retention.is_some() {
        super::say_retention_is_off(record.retention);
    }
    println!(
        "Start each server from its folder in {dir}/servers, and run `wrenfield --dir {dir} bootstrap`."
    );
    if args.rehearse {
        println!(
            "It has a root of its own, so no real vehicle trusts it; enrol some to try it. When the rehearsal is over, \
             delete group-{new_id:016x}/ from the store. Until then the running group cannot finish an erasure."
        );
        return Ok(());
    }
    println!(
        "Withdraw the old group's routes, and never use the root key on it again. Once it has stopped for good, delete \
         group-{old_id:016x}/ from the store, since no retention or erasure reaches that."
    );
    println!(
        "If this is a rehearsal, delete group-{new_id:016x}/ instead when it is over. Until then the running group \
         cannot finish an erasure. Without --rehearse, its vehicles trust these servers, so run `wrenfield rekey --fresh` there too."
    );
    advise_readers(restored_at, " --skip-lost");
    println!(
        "The span that may be lost runs on until the new servers begin, so it is told of that loss once. It needs the flag \
         only until it has a cursor in each shard."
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

fn old_group(record: &GroupRecord) -> OldGroup<'_> {
    OldGroup {
        id: record.id,
        roots: (record.root, record.successor),
        signed: &record.signed,
    }
}

/// The one group in the stores that has this root key. A group that was restored has it too, so there may be several.
fn find_group(old: &OldAuthority, sources: &[Source]) -> anyhow::Result<u64> {
    let mut found = BTreeMap::new();
    for Source { url, store, .. } in sources {
        for group in backups::groups(store).with_context(|| url.clone())? {
            let latest = backups::latest(store, group)?;
            // Another group's backup may be of a version that we cannot read.
            let mut readable = latest
                .into_keys()
                .filter_map(|shard| backups::read(store, group, shard).ok()?);
            if let Some(backup) = readable
                .next()
                .filter(|it| old.is_of(&old_group(&it.group)))
            {
                found.insert(group, backup.date);
            }
        }
    }
    let describe = |(id, last): (&u64, &_)| format!("{id:016x} (backed up at {})", date(*last));
    match Vec::from_iter(found.keys())[..] {
        [&only] => Ok(only),
        [] => bail!(
            "no group with this root key has a backup there; check --from and --old-dir, and that nobody has altered the backups"
        ),
        _ => bail!(
            "several groups there have this root key, so choose one with --group: {}",
            text::list(found.iter().map(describe))
        ),
    }
}

/// The new group uses the stores that the operator has named, and never one that only a backup does.
fn stores_by_region<'a>(
    found: &BTreeMap<ShardId, (Backup, &'a Source)>,
) -> anyhow::Result<BTreeMap<Region, &'a Source>> {
    let mut stores = BTreeMap::new();
    for (shard, (backup, source)) in found {
        let layout = &backup.group.layout;
        let listed = layout.shards.get(shard);
        let home = listed.ok_or_else(|| misfit(*shard))?.placement.home;
        let region = layout.region_of(home);
        // Of two that the region moved between, the later has a copy of every object.
        let epoch = backup.group.archive.as_ref().map(|it| it.epoch);
        let last = stores.entry(region.clone()).or_insert((epoch, *source));
        if epoch > last.0 {
            *last = (epoch, *source);
        }
    }
    Ok(stores
        .into_iter()
        .map(|(region, it)| (region, it.1))
        .collect())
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

fn restore_shards(
    salvage: &BTreeMap<ShardId, Salvage>,
    added: &BTreeMap<ShardId, Site>,
    date: WallTime,
    layout: &mut Layout,
) -> anyhow::Result<BTreeMap<ShardId, RestoredShard>> {
    restore::restore(salvage, added, date, layout).map_err(|error| match error {
        RestoreError::Layout(error) => error.into(),
        RestoreError::Misfit(shard) => misfit(shard),
    })
}

fn misfit(shard: ShardId) -> anyhow::Error {
    anyhow!(
        "the backup of shard {shard} does not fit with the others; to go on without it, move backups/{shard}/ out of the group's folder"
    )
}

fn describe_loss(
    shards: &BTreeMap<ShardId, RestoredShard>,
    unknown: &BTreeSet<ShardId>,
    record: &GroupRecord,
) -> String {
    let mut loss = format!(
        "{}\nThe new group would lack each shard's later reports, and any revocation, replaced key or erasure from after \
         the date of its vehicles.",
        table(shards)
    );
    if !unknown.is_empty() {
        let stores = record.archive.iter().flat_map(Archive::stores);
        loss += &format!(
            "\nThere is NO backup of shards {}. They would begin empty, and accept vehicles that were revoked. Check that \
             --from names every store, which were {}.",
            text::list(unknown),
            text::list(stores.map(|(_, url)| url))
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

fn copy_objects(
    found: &BTreeMap<ShardId, (Backup, &Source)>,
    to: u64,
) -> anyhow::Result<BTreeMap<ShardId, Salvage>> {
    let manifests = found.values().filter_map(|(backup, _)| backup.manifest());
    let bytes = manifests.map(|it| it.objects().map(|(_, bytes)| bytes).sum::<u64>());
    let style = ProgressStyle::with_template("copying {bytes} of {total_bytes}, {eta} to go")?;
    let progress = ProgressBar::new(bytes.sum()).with_style(style);
    let shards = found.iter().map(|(&shard, it)| (shard, it)).collect();
    let salvage = for_each_shard(shards, |_, (backup, source)| {
        let progress = |bytes| progress.inc(bytes);
        Ok(storage::restore::salvage(
            &source.store,
            backup.clone(),
            to,
            progress,
        )?)
    });
    progress.finish_and_clear();
    salvage.context("cannot copy the archive; run this again to go on from there")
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
