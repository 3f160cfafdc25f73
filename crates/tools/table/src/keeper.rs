//! Brings a group's two tables up to date with its shards' backups, one round at a time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use archive::Store;
use directory::Manifest;
use rand::seq::SliceRandom;
use server::{
    Backup, Checkpoint, Rank,
    pedigree::{self, Pedigree},
};
use storage::backups;
use wire::{Prefix, ShardId};

use crate::{reports::Reports, vehicles::Vehicles};

const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// A shard makes two backups a second at most, and a try takes a few requests.
const MAX_TRIES: usize = 5;

pub struct Keeper<'a> {
    store: &'a Store,
    group: u64,
    keep: Duration,
    reports: Reports<'a>,
    vehicles: Vehicles<'a>,
    /// The latest backups that have been listed. A listing can miss one as it is replaced, so none is forgotten.
    latest: BTreeMap<Prefix, Ranks>,
    /// Those that the tables agree with.
    followed: BTreeMap<Prefix, Ranks>,
    /// Of the backups that have been read. They say which shards exist only in a lost history.
    pedigrees: BTreeMap<ShardId, Pedigree>,
    /// The latest series of keys in which a backup has been read. Every history begins a new one.
    series: (u8, u32),
}

/// Of the shards of one prefix. A parent comes before its children.
type Ranks = BTreeMap<ShardId, Rank>;

/// What the tables take from a backup.
pub(crate) struct Shard {
    pub id: ShardId,
    pub rank: Rank,
    pub manifest: Arc<Manifest>,
    pub checkpoint: Checkpoint,
}

impl<'a> Keeper<'a> {
    /// A version can be read for at least `keep` after the next has replaced it, unless a purge needs it gone.
    pub fn new(store: &'a Store, group: u64, keep: Duration) -> Self {
        Self {
            store,
            group,
            keep,
            reports: Reports::new(store, group),
            vehicles: Vehicles::new(store, group),
            latest: BTreeMap::new(),
            followed: BTreeMap::new(),
            pedigrees: BTreeMap::new(),
            series: (0, 0),
        }
    }

    /// A round that fails leaves both tables readable, and the next takes up what it left.
    /// A prefix with a damaged backup or object does not hold up the others.
    pub fn round(&mut self) -> Result<()> {
        self.store.ping(self.group, PING_TIMEOUT)?;
        // The logs are read before the backups, and a commit fails if its log has moved on since.
        // So even a second keeper cannot put an older backup's files in the place of a newer one's.
        if self.reports.refresh()? {
            self.followed.clear();
        }
        if self.vehicles.refresh()? {
            self.followed.clear();
        }
        self.list_backups()?;

        self.reports.create()?;
        self.vehicles.create()?;

        let mut failures = Vec::from_iter(self.look_for_a_new_history().err());
        // If keepers never reached the end of a round, the log would grow, and each would take longer to start.
        if self.followed.is_empty() {
            failures.extend(self.reports.tidy(self.keep, std::iter::empty()).err());
        }
        // In a new order each time, so that keepers which never finish a round still serve every prefix.
        let mut prefixes = Vec::from_iter(self.latest.clone());
        prefixes.shuffle(&mut rand::rng());
        for (prefix, ranks) in prefixes {
            if self.followed.get(&prefix) != Some(&ranks) {
                self.followed.remove(&prefix);
                match self.follow(prefix, &ranks) {
                    Ok(()) => drop(self.followed.insert(prefix, ranks)),
                    Err(error) => failures.push(error),
                }
            }
        }
        let shards = self.latest.values().flat_map(Ranks::keys).copied();
        failures.extend(self.reports.tidy(self.keep, shards).err());
        failures.extend(self.vehicles.tidy(self.keep).err());
        let count = failures.len();
        match failures.into_iter().next() {
            None => Ok(()),
            Some(only) if count == 1 => Err(only),
            Some(first) => Err(first.context(format!("the first of {count} failures"))),
        }
    }

    /// Without a child's backup, its vehicles would go back to what its parent knew. A keeper that has just started
    /// remembers none, so it looks again in each folder that the listing shows nothing of.
    fn list_backups(&mut self) -> Result<()> {
        let shards = backups::shards(self.store, self.group)?;
        let mut listed = backups::latest(self.store, self.group)?;
        for shard in shards {
            for _ in 0..MAX_TRIES {
                if !listed.contains_key(&shard) {
                    let rank = backups::latest_of(self.store, self.group, shard)?;
                    listed.extend(rank.map(|it| (shard, it)));
                }
            }
        }
        for (shard, rank) in listed {
            let ranks = self.latest.entry(shard.prefix()).or_default();
            ranks.insert(shard, rank);
        }
        Ok(())
    }

    /// A root that a restore has undone makes no more backups, so only another's can show that.
    fn look_for_a_new_history(&mut self) -> Result<()> {
        let latest = self
            .latest
            .values()
            .flatten()
            .max_by_key(|(_, rank)| rank.series);
        if let Some((&id, &Rank { series, .. })) = latest.filter(|(_, it)| it.series > self.series)
        {
            self.read(id)?;
            self.series = series;
            self.followed.clear();
        }
        Ok(())
    }

    fn follow(&mut self, prefix: Prefix, ranks: &Ranks) -> Result<()> {
        let (mut shards, mut lost) = (Vec::new(), Vec::new());
        for &id in ranks.keys() {
            match self.read_and_hold(id)? {
                Some(shard) => shards.push(shard),
                None => lost.push(id),
            }
        }
        // Erasures and revocations need no object, so they wait for none.
        let reports = self.reports.follow(&shards, &lost);
        reports.and(self.vehicles.follow(prefix, &shards))
    }

    fn read(&mut self, id: ShardId) -> Result<Backup> {
        let backup = backups::read(self.store, self.group, id)?;
        let backup = backup.with_context(|| format!("the backup of shard {id} has gone"))?;
        self.pedigrees.insert(id, Pedigree::of(&backup));
        Ok(backup)
    }

    /// `None` for a shard of a lost history. Its parent must have been read.
    fn read_and_hold(&mut self, id: ShardId) -> Result<Option<Shard>> {
        for _ in 0..MAX_TRIES {
            let backup = self.read(id)?;
            if pedigree::lost_among(&self.pedigrees).contains(&id) {
                return Ok(None);
            }
            let shard = Shard {
                id,
                rank: backup.rank,
                manifest: backup.manifest().expect("it was checked as it was read"),
                checkpoint: backup.checkpoint,
            };
            if self.reports.hold_new(&shard)? {
                return Ok(Some(shard));
            }
        }
        bail!("the backup of shard {id} is replaced faster than it can be read")
    }
}
