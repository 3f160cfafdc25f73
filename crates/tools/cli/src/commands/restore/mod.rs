//! `restore`: founds a new group from what is left of a lost one. See journal/every-restore-a-new-group.md.
//!
//! It takes one [`survey`] of the sources, has [`restore`] plan the shards, and then does the [`founding`].

mod claim;
mod clock;
mod founding;
mod history;
mod in_place;
mod later;
mod left_behind;
mod next_steps;
mod revoked;
mod running;
mod stores;
mod survey;
mod tags;
mod taken;
mod unfinished;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, anyhow, bail, ensure};
use api::WallTime;
use archive::Location;
use authority::Paths;
use directory::Region;
use wire::ShardId;

use self::stores::Source;
pub(super) use self::{claim::claim_the_stores, taken::left_behind_on};
use crate::{archiving::Risks, consent::Consent};

/// Each waits on the store, which does the work.
const TASKS_AT_ONCE: usize = 32;
/// Each holds a part of a segment in memory, which may be 400 MB.
const DISK_TASKS_AT_ONCE: usize = 8;

/// Found a new group from a lost one's root key, and its archive or copies of its disks or both
///
/// The new group is written into --dir, as by `init`. It serves the same vehicles, and has its own id, secret, keys and
/// place in the store. The disks are only read. Reports that no source has are lost, and those that a source has and the
/// group cannot take are written to left-behind/ as Parquet. It says up to when each shard's
/// history goes, and asks first. If it is interrupted, run it again.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("disks").args(["disk", "in_place"]).multiple(true))]
pub struct Restore {
    /// The directory that has the lost group's authority/ folder. It is only read
    #[arg(long, value_name = "DIR", required_unless_present = "in_place")]
    old_dir: Option<PathBuf>,
    /// The archive's URL, as given to `archive set`. Give one for each region
    #[arg(long, value_name = "URL", value_parser = Location::from_operator, required_unless_present_any = ["disk", "in_place"])]
    from: Vec<Location>,
    /// Stopped servers' data directories, or copies or snapshots of them. Give all that you have, of any age
    #[arg(long, value_name = "DIR", num_args = 1..)]
    disk: Vec<PathBuf>,
    /// With --disk: the new group's store, for a region that has no --from
    #[arg(long, value_name = "[REGION=]URL", value_parser = crate::archiving::parse_store, requires = "disks")]
    to: Vec<(Region, String)>,
    /// A file like archive.env, for each --from and then each --to [default: the environment]
    #[arg(long, value_name = "FILE")]
    store_credentials: Vec<PathBuf>,
    /// The new sites and servers, as for `init` [default: the old ones' addresses]
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// The lost group's id, if several in the store have this root key
    #[arg(long, value_name = "ID", value_parser = parse_group)]
    group: Option<u64>,
    /// --dir is the lost group's, and the new group takes its place there [default --disk: its servers' data directories]
    #[arg(long, conflicts_with_all = ["old_dir", "rehearse"])]
    in_place: bool,
    /// The lost group's list of endings.
    #[arg(skip)]
    endings: Option<authority::EndingList>,
    /// The vehicles that were revoked or given a new key after the sources were made, one name or session id a line. It
    /// is required if only disks have a shard. Give /dev/null if there are none
    #[arg(long, value_name = "FILE")]
    revoked: Option<PathBuf>,
    /// If there is no backup at all: how many prefixes never to give out, since sites that no source knows of may have had
    /// them. Give 0 only if the authority's folder knows of every site
    #[arg(long, value_name = "N", default_value_t = 64)]
    skip_prefixes: u16,
    /// With --disk: go on without a store that the group used
    // It restores from the disks alone. The gain was not measured. Off by default, since the store has older reports and
    // later revocations. Turn it on when that store is gone for good. See journal/every-restore-a-new-group.md.
    #[arg(long, requires = "disks")]
    store_is_lost: bool,
    /// With --disk: believe the disks of servers that the group had removed
    // It restores from copies that are older than a removal. The gain was not measured. Off by default, since a stolen
    // server is removed too, and its log could say anything. Turn it on when no thief has had those disks. See
    // journal/every-restore-a-new-group.md.
    #[arg(long, requires = "disks")]
    trust_removed_disks: bool,
    /// Give the new group a root of its own, so that it serves only vehicles that are enrolled in it
    // It tries a restore without harm to the running group. The gain was not measured. Off by default, since the result
    // serves no real vehicle. Turn it on for every restore that is not a real disaster. See
    // journal/bug-043-a-rehearsal-purged-the-live-archive.md.
    #[arg(long)]
    rehearse: bool,
    /// Take the old group's vehicles even though some of its servers are still running. Those that can reach its store then stop serving
    // It replaces a group that cannot be stopped. The gain was not measured. Off by default, since a forgotten --rehearse
    // would take a sound group out of service. Turn it on when those servers are out of your hands. See
    // journal/every-restore-a-new-group.md.
    #[arg(long, conflicts_with = "rehearse")]
    despite_running: bool,
    /// Restore this group even though a later one has run in its place
    // It goes back behind a restore that was a mistake. The gain was not measured. Off by default, since a repeated command
    // would give up the later group's reports and revocations. Turn it on when that group has nothing worth keeping. See
    // journal/bug-752-a-restore-went-back-behind-a-later-group.md.
    #[arg(long, conflicts_with = "rehearse")]
    abandon_later_group: bool,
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
    /// Believe this machine's clock, even if the store's differs or a backup is dated later
    // It restores from a store whose clock is wrong. The gain was not measured. Off by default, since a wrong clock here
    // misplaces the span that is lost. Turn it on once this machine's clock is known to agree with the new servers'.
    // See journal/bug-246-restore-believed-the-operators-clock.md.
    #[arg(long)]
    trust_clock: bool,
    #[command(flatten)]
    risks: Risks,
    #[command(flatten)]
    consent: Consent,
}

impl Restore {
    pub fn run(mut self, paths: &Paths) -> anyhow::Result<()> {
        self.endings = Some(
            paths
                .moved_to(self.old_dir.as_deref().unwrap_or(paths.dir()))
                .endings(),
        );
        let _lock = unfinished::Lock::take(paths.dir())?;
        match &self.old_dir {
            Some(old_dir) => self.found(old_dir, paths),
            None => in_place::run(self, paths),
        }
    }

    fn found(&self, old_dir: &Path, paths: &Paths) -> anyhow::Result<()> {
        ensure!(
            [0, self.from.len() + self.to.len()].contains(&self.store_credentials.len()),
            "give --store-credentials once for each store, or not at all"
        );
        let mut credentials = self.store_credentials.iter();
        let mut open = |url| Source::open(url, credentials.next());
        let from: Vec<_> =
            (self.from.iter().map(|it| open(it.to_string()))).collect::<Result<_, _>>()?;
        let to =
            (self.to.iter()).map(|(region, url)| anyhow::Ok((region.clone(), open(url.clone())?)));
        let to: Vec<_> = to.collect::<Result<_, _>>()?;
        founding::run(self, old_dir, (&from, &to), paths)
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
}

fn for_each<T: Send, U: Send>(
    shards: BTreeMap<ShardId, T>,
    work: impl Fn(ShardId, T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<BTreeMap<ShardId, U>> {
    in_parallel(TASKS_AT_ONCE, shards, |shard, it| {
        work(shard, it).with_context(|| format!("shard {shard}"))
    })
}

fn in_parallel<K: Copy + Ord + Send, T: Send, U: Send>(
    at_once: usize,
    tasks: BTreeMap<K, T>,
    work: impl Fn(K, T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<BTreeMap<K, U>> {
    let waiting = Mutex::new(tasks.into_iter());
    let next = || waiting.lock().expect("no holder panics").next();
    let keep_working = || -> anyhow::Result<Vec<_>> {
        std::iter::from_fn(next)
            .map(|(key, it)| Ok((key, work(key, it)?)))
            .collect()
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..at_once).map(|_| scope.spawn(keep_working)));
        let mut done = BTreeMap::new();
        for worker in workers {
            done.extend(worker.join().expect("a worker does not panic")?);
        }
        Ok(done)
    })
}

fn misfit(shard: ShardId) -> anyhow::Error {
    anyhow!(
        "what the sources have of shard {shard} does not fit with the rest. If disks went their own ways after a snapshot, give \
         those of one side only. To go on without its backup, move backups/{shard}/ out of the group's folder"
    )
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
