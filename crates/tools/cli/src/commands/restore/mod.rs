//! `restore`: going on after every disk has been lost, from the archive or from copies of the disks.

mod clock;
mod copies;
mod disks;
mod from_archive;
mod in_place;
mod lost_sites;
mod tags;

use std::{
    collections::BTreeMap,
    fmt, fs,
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, bail, ensure};
use api::WallTime;
use archive::{Location, Store};
use authority::Paths;
use server::Backup;
use storage::{
    backups,
    ownership::{End, Move},
};
use wire::ShardId;

use crate::{consent::Consent, group::Target};

/// Each waits on the store, which does the work.
const SHARDS_AT_ONCE: usize = 32;

/// Found a new group from a lost one's archive and root key, or open one that has gone back to copies of its disks
///
/// The new group is written into --dir, as by `init`. It serves the same vehicles, and has its own id, secret, keys and
/// place in the store, so the old one may still be running. Reports that had not been archived are lost. It says up to
/// when each shard's history goes, and asks first. If it is interrupted, run it again.
///
/// A group that is started from copies of its disks waits for --in-place, which replaces every key, and repeats the
/// revocations that the copies lack before it lets any vehicle in.
#[derive(clap::Args)]
pub struct Restore {
    /// The archive's URL, as given to `archive set`. Give one for each region
    #[arg(long, value_name = "URL", value_parser = Location::from_operator, required_unless_present = "in_place")]
    from: Vec<Location>,
    /// A file like archive.env, for each --from in turn [default: the environment]
    #[arg(long, value_name = "FILE")]
    store_credentials: Vec<PathBuf>,
    /// The directory that has the lost group's authority/ folder. It is only read
    #[arg(long, value_name = "DIR", required_unless_present = "in_place")]
    old_dir: Option<PathBuf>,
    /// The new sites and servers, as for `init` [default: the old ones' addresses]
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// The lost group's id, if several in the store have this root key
    #[arg(long, value_name = "ID", value_parser = parse_group)]
    group: Option<u64>,
    /// Open the group in --dir, whose servers have been started from copies of their disks
    // It reopens the same group without copying the archive. The gain was not measured. Off by default, since it gives
    // up what was saved after the copies were made. Turn it on when every server has gone back to a copy of its disk.
    // See journal/disaster-recovery.md.
    #[arg(long, conflicts_with_all = ["old_dir", "plan", "group"])]
    in_place: bool,
    /// With --in-place: the vehicles that were revoked after the copies were taken, one name or session id a line. It is
    /// required if no archive says which they are. Give /dev/null if there are none
    #[arg(long, value_name = "FILE", requires = "in_place")]
    revoked: Option<PathBuf>,
    /// With --in-place and no backups: how many prefixes never to give out, since sites that this folder does not know of
    /// may have had them. Give 0 only if it knows of every site
    #[arg(long, value_name = "N", default_value_t = 64, requires = "in_place")]
    skip_prefixes: u16,
    /// These are spare machines, and the real group is still running. They serve only vehicles that are enrolled in
    /// the rehearsal, which gets a root of its own. With --in-place it keeps the root, reads the archive, and changes nothing there
    // It tries a restore without harm to the running group. The gain was not measured. Off by default, since the result
    // serves no real vehicle. Turn it on for every restore that is not a real disaster. See
    // journal/bug-043-a-rehearsal-purged-the-live-archive.md.
    #[arg(long)]
    rehearse: bool,
    /// Believe backups from before the last `rekey --fresh` or `recover`, which a server that was stolen before then could
    /// have forged
    // It restores a shard whose only backup is from before a cure. The gain was not measured. Off by default, since a
    // thief could have forged that backup. Turn it on when there is no later one and no thief could write to the store.
    // See journal/bug-128-stolen-backup-key-outlives-the-cure.md.
    #[arg(long)]
    trust_earlier_backups: bool,
    /// After a `root roll`: keep the earlier root's records of credentials that the folder lacks, as `roll` does
    // It keeps what was issued or replaced after the folder was backed up. The gain was not measured. Off by default,
    // since the new root would sign a thief's records too. Turn it on when the earlier root was only old or lost. See
    // journal/bug-317-a-roll-before-a-restore-dropped-credentials.md.
    #[arg(long)]
    keep_records: bool,
    /// After a `root roll`: the folder is up to date, so take those records for a thief's, as `roll --stolen` does
    // It undoes a thief's changes of keys. The gain was not measured. Off by default, since from a stale folder it
    // would undo honest ones. Turn it on when the earlier root was stolen and this folder is current. See
    // journal/bug-317-a-roll-before-a-restore-dropped-credentials.md.
    #[arg(long, conflicts_with = "keep_records")]
    stolen: bool,
    /// Believe this machine's clock, even if the store's differs or a backup is dated later, or with --in-place the servers' differ or a key is dated later
    // It restores from a store whose clock is wrong. The gain was not measured. Off by default, since a wrong clock here
    // misplaces the span that is lost. Turn it on once this machine's clock is known to agree with the new servers'.
    // See journal/bug-246-restore-believed-the-operators-clock.md.
    #[arg(long)]
    trust_clock: bool,
    /// With --in-place: go on though some disks have run since most of the others last did, or cannot be asked from here
    // It restores a copy that was taken while most servers were down. The gain was not measured. Off by default, since
    // such a disk is usually of the lost history. Turn it on when every disk is known to be from the same cold copy.
    // See journal/bug-269-some-disks-of-a-lost-history-are-still-let-in.md.
    #[arg(long, requires = "in_place")]
    trust_later_disks: bool,
    /// With --in-place: take back these servers, which were removed after the copies were taken
    #[arg(long, value_name = "ID,...", value_parser = crate::survey::server_ids, requires = "in_place")]
    reinstate: Option<std::collections::BTreeSet<directory::ServerId>>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Restore {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        match &self.old_dir {
            Some(old_dir) => from_archive::run(&self, old_dir, paths),
            None => in_place::run(&self, paths),
        }
    }

    /// Only the operator knows whether the earlier root's `foreign` records are a thief's, and either guess does harm.
    fn settle(&self, foreign: &[directory::Credential]) -> anyhow::Result<()> {
        let holders = crate::text::list(foreign.iter().map(|it| &it.holder));
        match (self.keep_records, self.stolen) {
            _ if foreign.is_empty() => {}
            (true, _) => println!(
                "keeping the earlier root's records of {holders}, which were not made here; `wrenfield credential list` \
                 will show them, so revoke any that are not yours"
            ),
            (_, true) => println!(
                "taking the earlier root's records of {holders} for a thief's; only a revocation is kept"
            ),
            _ => bail!(
                "the earlier root signed records of {holders} that this folder lacks. Nothing was changed. If they are \
                 yours, give --keep-records. If a thief has had that root and this folder is up to date, give --stolen: a \
                 key that one replaced then works again, and the vehicles of an enroller that is not revoked are refused for good"
            ),
        }
        Ok(())
    }

    /// Those of --from, or else these.
    fn sources(&self, default: impl Iterator<Item = String>) -> anyhow::Result<Vec<Source>> {
        let mut urls = Vec::from_iter(self.from.iter().map(Location::to_string));
        if urls.is_empty() {
            urls.extend(default);
        }
        ensure!(
            [0, urls.len()].contains(&self.store_credentials.len()),
            "give --store-credentials once for each store, or not at all"
        );
        let open = |(nth, url): (usize, String)| {
            let file = self.store_credentials.get(nth);
            let read = |file: &PathBuf| {
                fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
            };
            Ok(Source {
                store: Store::new(&url, file.map_or(Path::new(""), |it| it))?,
                credentials: (file.map(read).transpose()?)
                    .or_else(archive::credentials_in_environment),
                url,
            })
        };
        urls.into_iter().enumerate().map(open).collect()
    }
}

/// One region's store.
struct Source {
    url: String,
    store: Store,
    credentials: Option<String>,
}

impl Source {
    /// A folder that is not mounted, or the wrong bucket, looks like a store that has nothing.
    fn check_is_there(&self, group: u64) -> anyhow::Result<()> {
        let found = self.store.ping(group, storage::restore::PING_TIMEOUT);
        found.with_context(|| {
            format!(
                "cannot use {}. Run this again once it is back. If it is lost for good, give --from only for the others, \
                 and if it is a whole copy that lacks only its marker, make an empty file of that name",
                self.url
            )
        })
    }
}

/// Each shard's latest backup, and the source that has it.
fn read_backups<'a>(
    sources: &'a [Source],
    group: u64,
    roots: &directory::Roots,
) -> anyhow::Result<BTreeMap<ShardId, (Backup, &'a Source)>> {
    let mut listed = Vec::new();
    // Twice, since a store may be away for a listing, and back when it is checked.
    for source in sources.iter().chain(sources) {
        let latest = backups::latest(&source.store, group).with_context(|| source.url.clone())?;
        source.check_is_there(group)?;
        listed.extend(
            latest
                .into_iter()
                .map(|(shard, rank)| (rank, shard, source)),
        );
    }
    // A store that the group has left may still have an earlier one.
    listed.sort_by_key(|(rank, ..)| *rank);
    let listed = BTreeMap::from_iter(listed.into_iter().map(|(_, shard, source)| (shard, source)));
    let found = for_each_shard(listed, |shard, source| {
        let backup = backups::read(&source.store, group, shard)?;
        Ok((backup.context("its backup has just been deleted")?, source))
    })?;
    check_none_was_left(sources, group, roots, &found)?;
    check_none_is_a_mere_copy(sources, group, roots, &found)?;
    sources.iter().try_for_each(|it| it.check_is_there(group))?;
    Ok(found)
}

/// Says that a store which has not been read may have later backups.
#[derive(Debug)]
struct Moved(String);

impl fmt::Display for Moved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The backups in a store that the group has left lack every later revocation and erasure.
fn check_none_was_left(
    sources: &[Source],
    group: u64,
    roots: &directory::Roots,
    found: &BTreeMap<ShardId, (Backup, &Source)>,
) -> anyhow::Result<()> {
    let backups = found.values().map(|(backup, _)| backup);
    let is_complete =
        !found.is_empty() && server::restore::roots_without_backup(backups).is_empty();
    for Source { url, store, .. } in sources {
        let Some(note) = Move::read(store, End::Left, group, roots).with_context(|| url.clone())?
        else {
            continue;
        };
        let taken = found.values().filter(|(_, source)| source.url == *url);
        let taken = Vec::from_iter(taken.map(|(backup, _)| backup));
        let next = sources.iter().find(|it| it.url == note.other);
        let is_followed = next.is_some();
        // A store that was left before its first backup must still send the operator to the next.
        let is_beside_the_point =
            taken.is_empty() && (note.other.is_empty() || is_complete || is_followed);
        // The next store may not have a later backup of every shard, and then these are the latest.
        let was_restored = taken.iter().any(|it| note.is_from_a_later_history_than(it));
        if is_beside_the_point
            || was_restored && is_followed
            || taken.iter().any(|it| note.is_before(it))
        {
            continue;
        }
        // The next store began as a copy, and lacks whatever was backed up here between that and the move.
        if let Some(next) = next {
            let copied = backups::latest(&next.store, group).with_context(|| next.url.clone())?;
            if (taken.iter()).all(|it| copied.contains_key(&it.shard.prefix().root())) {
                continue;
            }
        }
        let out_of_date = |went: &str| {
            format!(
                "the backups in {url} are out of date, since the group then {went}. If there are no later ones, delete \
                 {} there, and afterwards repeat every later revocation and erasure",
                End::Left.path(group)
            )
        };
        match note.other.as_str() {
            "" => bail!(out_of_date("turned its archive off")),
            to if was_restored => bail!(Moved(out_of_date(&format!(
                "was restored in place and went on with {to}, which you should check and give as --from too"
            )))),
            to => bail!(Moved(out_of_date(&format!(
                "moved to {to}, which you should check and give as --from, together with --from {url}"
            )))),
        }
    }
    Ok(())
}

/// A store begins as a copy of the last, and lacks what was backed up there while it was being copied.
fn check_none_is_a_mere_copy(
    sources: &[Source],
    group: u64,
    roots: &directory::Roots,
    found: &BTreeMap<ShardId, (Backup, &Source)>,
) -> anyhow::Result<()> {
    let latest = server::restore::latest(found.values().map(|(backup, _)| backup));
    let is_listed = |shard| latest.is_some_and(|it| it.group.layout.shards.contains_key(shard));
    for Source { url, store, .. } in sources {
        let note = Move::read(store, End::Arrived, group, roots).with_context(|| url.clone())?;
        let Some(note) = note.filter(|note| sources.iter().all(|it| it.url != note.other)) else {
            continue;
        };
        let copied = found.iter().filter(|(shard, (backup, source))| {
            source.url == *url && is_listed(shard) && !note.is_before(backup)
        });
        let copied = Vec::from_iter(copied.map(|(shard, _)| shard));
        ensure!(
            copied.is_empty(),
            Moved(format!(
                "the backups of shards {} in {url} were only copied there, so they may lack revocations and erasures. Check \
                 {from}, which the group moved from, and give --from {from} too. If that is gone for good, delete {} in \
                 {url}, and afterwards repeat every revocation and erasure since the copy was begun",
                crate::text::list(copied),
                End::Arrived.path(group),
                from = note.other,
            ))
        );
    }
    Ok(())
}

fn for_each_shard<T: Send, U: Send>(
    shards: BTreeMap<ShardId, T>,
    work: impl Fn(ShardId, T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<BTreeMap<ShardId, U>> {
    let waiting = Mutex::new(shards.into_iter());
    let next = || waiting.lock().expect("no holder panics").next();
    let keep_working = || -> anyhow::Result<Vec<_>> {
        let work = |(shard, it)| {
            let done = work(shard, it).with_context(|| format!("shard {shard}"));
            Ok((shard, done?))
        };
        std::iter::from_fn(next).map(work).collect()
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..SHARDS_AT_ONCE).map(|_| scope.spawn(keep_working)));
        let mut done = BTreeMap::new();
        for worker in workers {
            done.extend(worker.join().expect("a worker does not panic")?);
        }
        Ok(done)
    })
}

fn parse_group(text: &str) -> anyhow::Result<u64> {
    Ok(u64::from_str_radix(text.trim_start_matches("group-"), 16)?)
}

fn date(date: WallTime) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + date.since(WallTime(0))).to_string()
}

fn now() -> WallTime {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    WallTime(since.unwrap_or_default().as_millis() as u64)
}

/// No backup shows that the age was not raised after it, and what expires cannot be had back.
fn say_retention_is_off(last_known: Option<directory::Retention>) {
    match last_known {
        Some(it) => println!(
            "retention is now off, in case it had been raised; `wrenfield retain {}s` sets it as it was last known to be",
            it.age_s
        ),
        None => println!("retention is now off, as in the latest backup"),
    }
}

/// `shut_at` must be from before the new history could take any report. `flags` are for `feed`.
fn advise_readers(shut_at: WallTime, flags: &str) {
    // A whole second would be within the span that is lost.
    let now = humantime::format_rfc3339_millis(UNIX_EPOCH + shut_at.since(WallTime(0)));
    println!(
        "Sequence numbers that were lost are given out again, so the feed refuses every cursor from before now. A reader \
         that had caught up should go on from {now}, as with `wrenfield feed --since {now}{flags}`."
    );
}
