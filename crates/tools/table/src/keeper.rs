//! Brings a group's tables up to date with its shards' backups, one round at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Error, Result, bail};
use archive::Store;
use directory::HistoryRank;
use rand::seq::SliceRandom;
use server::{
    Backup, GroupRecord, Rank,
    pedigree::{self, Pedigree},
};
use storage::backups;
use wire::{Prefix, ShardId};

use crate::{
    gaps,
    reports::{Change, Reports},
    shard::Shard,
    small_table::SmallTable,
    vehicles,
};

const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// A shard makes two backups a second at most, and a try takes a few requests.
const MAX_TRIES: usize = 5;
const HELD_BACK: &str = "it takes no newer reports until every backup and object can be read; put back any that is \
                         missing or damaged, or give up an object's reports with `wrenfield unsafe-recover --history`";

pub struct Keeper<'a> {
    store: &'a Store,
    group: u64,
    keep: Duration,
    reports: Reports<'a>,
    vehicles: SmallTable<'a>,
    gaps: SmallTable<'a>,
    /// The latest backups that have been listed. A listing can miss one as it is replaced, so none is forgotten.
    latest: BTreeMap<Prefix, Ranks>,
    /// Those that the tables agree with.
    followed: BTreeMap<Prefix, Ranks>,
    /// Of the backups that have been read. They say which shards exist only in a lost history.
    pedigrees: BTreeMap<ShardId, Pedigree>,
    /// The latest series of keys in which a backup has been read. Every history begins a new one.
    series: (u8, u32),
    /// The latest history in which one has been read, if a restore in place began that.
    restored: Option<Restored>,
}

/// What any backup of a restored history says of the shards whose own cannot be read.
struct Restored {
    rank: HistoryRank,
    history: u64,
    listed: BTreeSet<ShardId>,
    /// Those whose backups in this history have been read.
    read: BTreeSet<ShardId>,
}

/// Of the shards of one prefix. A parent comes before its children.
type Ranks = BTreeMap<ShardId, Rank>;

impl<'a> Keeper<'a> {
    /// A version can be read for at least `keep` after the next has replaced it, unless a purge needs it gone.
    pub fn new(store: &'a Store, group: u64, keep: Duration) -> Self {
        store.require_mark(group);
        Self {
            store,
            group,
            keep,
            reports: Reports::new(store, group),
            vehicles: vehicles::table(store, group),
            gaps: gaps::table(store, group),
            latest: BTreeMap::new(),
            followed: BTreeMap::new(),
            pedigrees: BTreeMap::new(),
            series: (0, 0),
            restored: None,
        }
    }

    /// A round that fails leaves the tables readable, and the next takes up what it left.
    /// A prefix with a damaged backup or object does not hold up the others.
    pub fn round(&mut self) -> Result<()> {
        self.store.ping(self.group, PING_TIMEOUT)?;
        // The logs are read before the backups, and a commit fails if its log has moved on since.
        // So even a second keeper cannot put an older backup's files in the place of a newer one's.
        if self.reports.refresh()? | self.vehicles.refresh()? | self.gaps.refresh()? {
            self.followed.clear();
        }
        self.list_backups()?;

        self.gaps.create()?;
        self.vehicles.create()?;

        let mut failures = Vec::from_iter(self.look_for_a_new_history().err());
        // If keepers never reached the end of a round, the log would grow, and each would take longer to start.
        if self.followed.is_empty() {
            failures.extend(self.reports.tidy(self.keep, std::iter::empty()).err());
        }
        failures.extend(self.follow_backups());
        let shards = self.latest.values().flat_map(Ranks::keys).copied();
        failures.extend(self.reports.tidy(self.keep, shards).err());
        failures.extend(self.vehicles.tidy(self.keep).err());
        failures.extend(self.gaps.tidy(self.keep).err());
        let count = failures.len();
        match failures.into_iter().next() {
            None => Ok(()),
            Some(only) if count == 1 => Err(only),
            Some(first) => Err(first.context(format!("the first of {count} failures"))),
        }
    }

    /// Returns whatever failed. A gap is published before its reports leave the table, and withdrawn after they return.
    fn follow_backups(&mut self) -> Vec<Error> {
        // In a new order each time, so that keepers which never finish a round still serve every prefix's vehicles.
        let mut prefixes = Vec::from_iter(self.latest.clone());
        prefixes.retain(|(prefix, ranks)| self.followed.get(prefix) != Some(ranks));
        prefixes.shuffle(&mut rand::rng());
        let (mut changes, mut former_gaps, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        for (prefix, ranks) in &prefixes {
            self.followed.remove(prefix);
            match self.prepare(*prefix, ranks, &mut former_gaps) {
                Ok(mut change) => {
                    failures.append(&mut change.unread);
                    changes.push(change);
                }
                Err(error) => failures.push(error),
            }
        }
        let committed = self.reports.commit(changes, failures.is_empty());
        if !failures.is_empty() {
            let failures = failures.into_iter().map(|it| it.context(HELD_BACK));
            return failures.chain(committed.err()).collect();
        }
        let withdrawn = committed.and_then(|()| self.gaps.remove(former_gaps));
        Vec::from_iter(withdrawn.map(|()| self.followed.extend(prefixes)).err())
    }

    /// Without a child's backup, its vehicles would go back to what its parent knew. So none is ever forgotten,
    /// and one that had gone before this keeper started is treated as one that cannot be read.
    fn list_backups(&mut self) -> Result<()> {
        for shard in backups::owed(self.store, self.group)?.union(&self.reports.shards()) {
            let ranks = self.latest.entry(shard.prefix()).or_default();
            ranks.entry(*shard).or_default();
        }
        for (shard, rank) in backups::latest(self.store, self.group)? {
            let ranks = self.latest.entry(shard.prefix()).or_default();
            ranks.insert(shard, rank);
        }
        Ok(())
    }

    /// A root that a restore has undone makes no more backups, so only another's can show that.
    fn look_for_a_new_history(&mut self) -> Result<()> {
        let all = self.latest.values().flatten();
        let mut later = Vec::from_iter(all.map(|(&id, rank)| (rank.series, id)));
        later.retain(|(series, _)| *series > self.series);
        later.sort();
        let mut outcome = Ok(());
        for (series, id) in later.into_iter().rev().take(MAX_TRIES) {
            outcome = self.read(id).map(drop);
            if outcome.is_ok() {
                self.series = series;
                self.followed.clear();
                break;
            }
        }
        outcome
    }

    /// Brings a prefix's vehicles and gaps up to date, and returns what its reports need.
    ///
    /// If a backup cannot be read, its shard's reports stay as they are, unless they may be a lost history's. Nothing
    /// then says which objects it has, so a gap takes their place until it can be read.
    fn prepare(
        &mut self,
        prefix: Prefix,
        ranks: &Ranks,
        former_gaps: &mut Vec<String>,
    ) -> Result<Change> {
        let (mut shards, mut gone, mut unread) = (Vec::new(), Vec::new(), Vec::new());
        for &id in ranks.keys() {
            match self.read_and_hold(id) {
                Ok(Some(shard)) => shards.push(shard),
                Ok(None) => gone.push(id),
                Err(error) => unread.push((id, error)),
            }
        }
        if let Some(restored) = self.restored.as_ref().filter(|_| !unread.is_empty()) {
            // Neither its own backup nor its parent's is needed to tell this.
            let is_lost =
                |id: &ShardId| ranks[id].series < restored.rank && !restored.listed.contains(id);
            shards.retain(|it| !is_lost(&it.id));
            unread.retain(|(id, _)| !is_lost(id));
            // One commit takes all of a prefix into a new history.
            let has_moved_on =
                (ranks.keys()).any(|id| self.reports.has_any_from(restored.history, *id));
            let may_be_wrong = |id: &ShardId| {
                unread.iter().any(|(it, _)| it == id)
                    && !restored.read.contains(id)
                    && (!has_moved_on || ranks[id].series < restored.rank)
            };
            gone.extend(ranks.keys().filter(|id| is_lost(id) || may_be_wrong(id)));
        }
        // Erasures and revocations need no object, so they wait for none. But without a child's backup, its vehicles
        // would go back to what its parent knew.
        if unread.is_empty() {
            self.vehicles.replace(prefix, vehicles::rows(&shards))?;
        }
        let is_left_out = unread.iter().any(|(id, _)| gone.contains(id));
        former_gaps.extend(
            self.gaps
                .add(prefix, gaps::rows(prefix, &shards, is_left_out))?,
        );
        let mut change = self.reports.plan(&shards, &gone)?;
        change
            .unread
            .extend(unread.into_iter().map(|(_, error)| error));
        Ok(change)
    }

    fn read(&mut self, id: ShardId) -> Result<Backup> {
        let backup = backups::read(self.store, self.group, id)?;
        let backup = backup.with_context(|| format!("the backup of shard {id} has gone"))?;
        self.pedigrees.insert(id, Pedigree::of(&backup));
        let GroupRecord { signed, layout, .. } = &backup.group;
        let rank = signed.history_rank();
        if let Some(opened) = signed.restoration.as_ref().filter(|it| it.value.is_open) {
            self.restored.take_if(|it| it.rank < rank);
            let restored = self.restored.get_or_insert_with(|| Restored {
                rank,
                history: opened.value.history,
                listed: BTreeSet::new(),
                read: BTreeSet::new(),
            });
            if restored.rank == rank {
                restored.listed.extend(layout.shards.keys());
                restored.read.insert(id);
            }
        }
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
