//! Works out a new group's shards from another's [backups](Backup). A stopped server's disk is [merged](merge) into that form first.
//!
//! The backups are of different moments, so a split may show in some and not in others. Any sign of a split counts.
//! A parent whose backup is from before it closed is closed, and a child that has no backup is made from its parent.
//! A child that has been given up gets back from its parent the sessions that it has forgotten.
//! An erasure that any backup has holds in every shard that its session has been in.

mod dated_erasure;
mod forestalled;
mod found;
mod join;
pub mod left_behind;
mod line;
mod listed_endings;
mod other_histories;
mod parting;
mod records;
mod refill;
mod replay;
mod sources;
mod stored_tails;
mod tails;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet};

use directory::{
    Bucket, Child, Lack, Layout, LayoutError, LogId, LogPosition, Milestone, Object, Phase,
    Segment, SegmentId, Shard, Site,
};
use keys::WallTime;
use wire::{Prefix, SessionId, ShardId};

pub use self::{
    dated_erasure::DatedErasure,
    found::Found,
    line::Line,
    listed_endings::{ended_without_a_source, erasures_in, take_listed_endings},
    other_histories::{EarlierCounts, PartToRead, keep_the_present_history, sessions_to_revoke},
    records::Witnessed,
    refill::{Holding, Place, Refill, numbers_kept},
    replay::Replayed,
    sources::{OnDisks, merge},
    tails::Tail,
    unlisted::{InStores, Outline, Unlisted},
};
use server::{
    Backup, Checkpoint,
    state::{
        Stage,
        foreign_erasure::ForeignErasure,
        restore::{Erased, Restored},
    },
};

/// What a restore has of one shard.
pub struct Salvage {
    pub backup: Backup,
    /// The copies of its objects, some of which may have names of their own.
    pub copies: Vec<Object>,
    /// Objects that the backup names, and the store does not have.
    pub missing: Vec<Object>,
    /// Objects that were garbled in the store, and have been copied as they are.
    pub damaged: Vec<Object>,
    /// Its first local segments, as they have been written again from the disks.
    pub refilled: Vec<Segment>,
    /// What any of those is without, apart from whole parts.
    pub lacks: Vec<(SegmentId, Lack)>,
}

pub struct RestoredShard {
    /// For each of its initial voters to begin with.
    pub checkpoint: Checkpoint,
    /// A root without one begins empty, and knows of no revocation.
    pub has_backup: bool,
    /// None if it has closed.
    pub sessions: usize,
    /// Its sessions' counts, keys and revocations are as of this date.
    pub known_until: Option<WallTime>,
    /// Its reports from this date on are lost. `None` if all that it is known to have had are archived.
    pub lost_from: Option<WallTime>,
    /// It counts reports from then on, whatever else a gap in its sources may hide.
    pub lacks_its_last: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum RestoreError {
    Layout(LayoutError),
    /// Its backup has no place in the tree that the others describe.
    Misfit(ShardId),
}

/// The backup whose record of the group is the latest.
pub fn latest<'a>(backups: impl IntoIterator<Item = &'a Backup>) -> Option<&'a Backup> {
    backups.into_iter().max_by_key(|it| it.group.recency())
}

/// The roots that the group is known to have had, and that have no backup.
pub fn roots_without_backup<'a>(backups: impl Iterator<Item = &'a Backup> + Clone) -> Vec<ShardId> {
    let roots = backups.clone().flat_map(|it| it.group.layout.roots());
    let mut roots = BTreeSet::from_iter(roots);
    backups.for_each(|it| _ = roots.remove(&it.shard));
    roots.into_iter().collect()
}

/// What some backup of one history says is erased.
fn erased_in<'a>(backups: impl IntoIterator<Item = &'a Backup>) -> Erased {
    let manifests = Vec::from_iter(backups.into_iter().filter_map(Backup::manifest));
    let erasures = manifests.iter().flat_map(|it| it.erasures.all());
    erasures.copied().collect()
}

/// Replaces the shards of a newly founded `layout`. There must be a backup. Reports may be lost up to `date`,
/// and the new group takes none before it. `added` are roots that no backup need know of, with their homes. The sessions in
/// `revoked` are revoked, whether or not any backup has them. `witnessed` is what any other sources say.
pub fn restore(
    salvage: &BTreeMap<ShardId, Salvage>,
    added: &BTreeMap<ShardId, Site>,
    revoked: &BTreeSet<SessionId>,
    witnessed: &Witnessed,
    date: WallTime,
    layout: &mut Layout,
) -> Result<BTreeMap<ShardId, RestoredShard>, RestoreError> {
    let backups = || salvage.values().map(|it| &it.backup);
    let record = &latest(backups()).expect("there is a backup").group;
    let newest = &record.layout;
    let roots = backups().flat_map(|it| it.group.layout.roots());
    let last_root = roots.chain(added.keys().copied()).max();
    let prefixes = last_root.map_or(0, |root| root.prefix().0 + 1);
    let mut tree = Tree {
        salvage,
        children: splits_in(backups()),
        nodes: BTreeMap::new(),
    };
    // It has vehicles, of a site that a restore in place has lost, so only that site may be given a root for it.
    let awaits_its_site = |prefix: &Prefix| {
        record.signed.prefixes.is_reserved(*prefix)
            && newest.phase(prefix.root()) < Some(Phase::Open)
            && !salvage.keys().any(|it| it.prefix() == *prefix)
    };
    // There is no gap among a group's founding prefixes. So one that was never confirmed gets an empty root, and those
    // after a reserved one count as added, and serve once the root key has confirmed them.
    let first_gap = (0..prefixes).map(Prefix).find(awaits_its_site);
    let founding_prefixes = first_gap.map_or(prefixes, |it| it.0);
    for prefix in (0..prefixes).map(Prefix).filter(|it| !awaits_its_site(it)) {
        tree.grow(prefix.root(), Bucket::whole(prefix), None)?;
    }
    let Tree {
        nodes, children, ..
    } = tree;
    if let Some(&misfit) = salvage.keys().find(|id| !nodes.contains_key(id)) {
        return Err(RestoreError::Misfit(misfit));
    }

    let home_of = |shard: ShardId| {
        let own = salvage.get(&shard).map(|it| &it.backup.group.layout);
        let mut layouts = [newest].into_iter().chain(own);
        let home_in = |layout: &'_ Layout, shard| {
            let home = layout.shards.get(&shard)?.placement.home;
            layout.sites.get(&home).cloned()
        };
        let any = || backups().find_map(|it| home_in(&it.group.layout, shard.prefix().root()));
        let home = layouts
            .find_map(|layout| home_in(layout, shard))
            .or_else(any)
            .or_else(|| added.get(&shard).cloned());
        home.unwrap_or_else(|| layout.sites[&layout.control.home].clone())
    };
    // Open shards come first, so that they take the columns in turn.
    let mut homes: Vec<(ShardId, Site)> = nodes.keys().map(|&id| (id, home_of(id))).collect();
    homes.sort_by_key(|(id, _)| children.contains_key(id));
    let placements = layout
        .place_restored(homes.iter().map(|(id, site)| (*id, site)))
        .map_err(RestoreError::Layout)?;

    let mut clock_steps = witnessed.clock_steps.clone();
    backups().for_each(|it| it.group.clock_steps.add_to(&mut clock_steps));

    layout.shards.clear();
    layout.founding_prefixes = founding_prefixes;
    let mut restored = BTreeMap::new();
    let erased = erased_in(backups());
    // Each shard has already taken those into its mail, by their dates.
    let manifests = backups().filter_map(Backup::manifest);
    let mut foreign = Vec::from_iter(manifests.flat_map(|it| it.erasures.all().to_vec()));
    foreign.retain(|it| it.asked.undated() == ForeignErasure::as_asked(it.below));
    for (id, (mut node, bucket, parent)) in nodes {
        for it in &foreign {
            node.erase_only_reports(it, it.below);
        }
        node.erase(&erased);
        node.revoke(revoked.iter().copied());
        // The group is new, so no other log has ever had this number under this id.
        let is_added = |id: ShardId| !id.is_root() || id.prefix().0 >= founding_prefixes;
        let log_number = |id: ShardId| is_added(id).then_some(id.0);
        let child = |id| Child {
            id,
            initial_voters: placements[&id].initial_voters,
            log_number: log_number(id).unwrap_or_default(),
        };
        let (mut placement, children) = (placements[&id].clone(), children.get(&id).copied());
        let (known_until, lost_from) = (node.known_until(), node.lost_from());
        let sessions = children.map_or(node.sessions(), |_| 0);
        if children.is_none() {
            node.allow_for_loss(date, &clock_steps);
        }
        let (checkpoint, Milestone { term, index }) = node.finish(
            placement.initial_voters,
            log_number(id),
            children.map(|both| both.map(child)),
            salvage.get(&id).map_or(&[], |it| &it.copies),
            salvage.get(&id).map_or(&[], |it| &it.missing),
        );
        // So no replica that lacks the checkpoint can begin the log, or lead it.
        (placement.settled_at.term, placement.settled_at.index) = (term, index);
        let shard = Shard {
            placement,
            bucket,
            parent,
            children,
            phase: children.map_or(Phase::Open, |_| Phase::Closed),
            bootstrap: None,
            log_number: log_number(id).unwrap_or_default(),
        };
        layout.shards.insert(id, shard);
        if is_added(id) {
            layout.last_serials.insert(id.prefix(), id.serial());
        }
        let shard = RestoredShard {
            checkpoint,
            has_backup: salvage.contains_key(&id),
            sessions,
            known_until,
            lost_from,
            lacks_its_last: lost_from.is_some(),
        };
        restored.insert(id, shard);
    }
    Ok(restored)
}

struct Tree<'a> {
    salvage: &'a BTreeMap<ShardId, Salvage>,
    children: BTreeMap<ShardId, [ShardId; 2]>,
    nodes: BTreeMap<ShardId, (Restored, Bucket, Option<ShardId>)>,
}

impl Tree<'_> {
    fn grow(
        &mut self,
        id: ShardId,
        bucket: Bucket,
        parent: Option<ShardId>,
    ) -> Result<(), RestoreError> {
        let mut node = match (self.salvage.get(&id), parent) {
            (Some(it), _) => read(&it.backup)
                .refilled_with(&it.refilled, &it.lacks)
                .lacking(it.missing.iter().chain(&it.damaged)),
            (None, Some(parent)) => self.nodes[&parent].0.child(parent, id, bucket),
            (None, None) => Restored::empty(id),
        };
        if let Some(parent) = parent {
            let above = &self.nodes[&parent].0;
            // Disks may be of two forks, of which only one split this parent.
            let has_disks = |id| {
                self.salvage
                    .get(&id)
                    .is_some_and(|it: &Salvage| !it.refilled.is_empty())
            };
            if (has_disks(parent) || has_disks(id)) && !node.is_child_of(above, id) {
                return Err(RestoreError::Misfit(id));
            }
            node.descend_from(above);
            let own_layout = self.salvage.get(&id).map(|it| &it.backup.group.layout);
            if own_layout.is_some_and(|it| it.has_given_up(LogId::Shard(id))) {
                node.recall_sessions(&above.child(parent, id, bucket));
            }
        }
        let fits = matches!(
            node.stage(),
            Stage::Open { bucket: its, parent: of } | Stage::Closed { bucket: its, parent: of, .. }
                if (its, of) == (bucket, parent)
        );
        if !fits || Some(id) <= parent || self.nodes.insert(id, (node, bucket, parent)).is_some() {
            return Err(RestoreError::Misfit(id));
        }
        if let Some(&children) = self.children.get(&id) {
            let halves = bucket.halves().ok_or(RestoreError::Misfit(id))?;
            for (child, half) in children.into_iter().zip(halves) {
                self.grow(child, half, Some(id))?;
            }
        }
        Ok(())
    }
}

fn read(backup: &Backup) -> Restored {
    Restored::from_backup(&backup.checkpoint, last_entry(backup))
}

fn last_entry(backup: &Backup) -> Milestone {
    let LogPosition { term, index, .. } = backup.rank.position;
    Milestone { term, index }
}

/// Each shard that is known to have closed, with its children. One that took an abandoned child's place has a later id.
fn splits_in<'a>(backups: impl Iterator<Item = &'a Backup>) -> BTreeMap<ShardId, [ShardId; 2]> {
    let mut splits = BTreeMap::<_, [ShardId; 2]>::new();
    for backup in backups {
        let layout = &backup.group.layout;
        // A shard is backed up only once it has opened, so all its ancestors have closed.
        let ancestors = layout.ancestry(backup.shard).skip(1);
        let above = ancestors.filter_map(|id| Some((id, layout.shards.get(&id)?.children?)));
        let own = read(backup).stage().children();
        for (parent, children) in above.chain(own.map(|it| (backup.shard, it))) {
            let known = splits.entry(parent).or_insert(children);
            *known = [0, 1].map(|half| known[half].max(children[half]));
        }
    }
    splits
}
