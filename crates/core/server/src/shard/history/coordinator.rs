//! The leader's part in keeping history on the servers' disks: it gathers inventories, hands out tasks, and proposes changes to the manifest.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use directory::{
    Durable, Holders, Layout, LogId, Manifest, ManifestChange, Pieces, REPLICAS, Segment,
    SegmentId, ServerId,
};
use replication::{Incarnation, Index};

use super::{
    Message, Output, View, compaction,
    plan::{Inventories, Planner, RepairPlan},
};
use crate::{
    Census, HeardFrom,
    messages::{Inventory, InventoryReply, Requester},
};

/// Two inventories in a row may be missed.
const INVENTORY_TIMEOUT: Duration = Duration::from_millis(2500);

/// A voter that is further behind is not waited for, and every flush is written whole. That triples the writes
/// of all five, so it must not follow from one slow disk's queue, which it would keep from ever clearing.
const MAX_FLUSHES_BEHIND: u64 = 8;

/// How many pieces an inventory may have beyond those that the manifest lists, which are only garbage that is yet to be
/// deleted. That is five times what a disk has of a shard of five years, and takes about 10 MB.
const MAX_UNLISTED_PIECES: usize = 100_000;
/// Inventories wait for the plan, which takes a few turns. One that gets no answer is sent again within a second.
const MAX_UNANSWERED: usize = 1024;

pub(super) struct Coordinator {
    log: LogId,
    since: Duration,
    inventories: BTreeMap<ServerId, (Duration, Inventory)>,
    /// The process that sent each of those.
    runs: BTreeMap<ServerId, u64>,
    unanswered: Vec<Requester>,
    /// The servers whose inventories the repair plan was made from.
    heard: Vec<ServerId>,
    /// What each of those said of itself, at that time.
    heard_from: Vec<HeardFrom>,
    plan: RepairPlan,
    planner: Planner,
    is_plan_stale: bool,
    /// Changes are judged against the applied manifest, so no more are proposed until these are applied.
    changes_in_flight: usize,
    /// The voters that the log was last found to have settled on, and how long it was then.
    settled: Option<([ServerId; REPLICAS], Index)>,
    /// For each operator's command to compact, the first flush that it does not wait for. The manifest's own
    /// mark will not do, since the archiver moves that on for as long as reports come.
    compaction_ends: BTreeMap<u64, u64>,
}

impl Coordinator {
    pub fn new(log: LogId, now: Duration) -> Self {
        Self {
            log,
            since: now,
            inventories: BTreeMap::new(),
            runs: BTreeMap::new(),
            unanswered: Vec::new(),
            heard: Vec::new(),
            heard_from: Vec::new(),
            plan: RepairPlan::default(),
            planner: Planner::default(),
            is_plan_stale: true,
            changes_in_flight: 0,
            settled: None,
            compaction_ends: BTreeMap::new(),
        }
    }

    pub fn on_inventory(&mut self, requester: Requester, new: Inventory, view: &View<'_>) {
        let (server, now) = (requester.origin.server, view.now);
        if self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.push(requester);
        }
        let from = (server, view.replica.incarnation_of(server));
        if receive(&mut self.inventories, from, new, now, &mut self.planner) {
            self.is_plan_stale = true;
            self.runs.insert(server, requester.origin.run);
            // The server then counts as silent, and is asked for its whole list.
            if self.keeps_too_much_for(server, view) {
                self.inventories.remove(&server);
            }
        }
    }

    /// Each holder has its own allowance. Other servers share one, since a member can call in the name of any.
    fn keeps_too_much_for(&self, server: ServerId, view: &View<'_>) -> bool {
        let placement = view.layout().placement(self.log);
        let as_holder = |id| {
            placement
                .is_some_and(|it| it.holders.contains(&id))
                .then_some(id)
        };
        let sharing =
            (self.inventories.iter()).filter(|(id, _)| as_holder(**id) == as_holder(server));
        let pieces: usize = sharing.map(|(_, (_, it))| it.pieces.len()).sum();
        pieces > view.manifest().segments().len() * Pieces::ALL.iter().count() + MAX_UNLISTED_PIECES
    }

    /// Call for each entry that changes the manifest, with those of our `changes` that it holds.
    pub fn applied(&mut self, changes: &[ManifestChange]) {
        self.changes_in_flight = self.changes_in_flight.saturating_sub(changes.len());
        self.is_plan_stale = true;
        for change in changes {
            self.planner.touch(change.touches());
        }
    }

    /// Brings the repair plan up to date, and then answers the inventories that have come. That may take
    /// several turns.
    pub fn update_plan(&mut self, view: &View<'_>, out: &mut Output) {
        let (manifest, replica) = (view.manifest(), view.replica);
        let inventories = self.inventories.iter().filter(|(server, (at, inventory))| {
            // What an earlier process said is void once a later one has taken its place.
            let is_current = replica
                .incarnation_of(**server)
                .is_none_or(|it| it == inventory.incarnation);
            // A former holder deletes its pieces as soon as it hears of the move, and does not say so.
            let layout = view.layout();
            let is_holder = layout
                .placement(self.log)
                .is_some_and(|it| it.holders.contains(server));
            is_current
                && is_holder
                && view.now < *at + INVENTORY_TIMEOUT
                && !layout.removed.contains(server)
        });
        if self.is_plan_stale || !inventories.clone().map(|(id, _)| id).eq(&self.heard) {
            let inventories: Inventories =
                inventories.map(|(server, (_, it))| (*server, it)).collect();
            let voters = replica.status(view.now).voters;
            let plan = self
                .planner
                .advance(manifest, &inventories, view.me, &voters);
            self.is_plan_stale = plan.is_none();
            let Some(plan) = plan else { return };
            self.plan = plan;
            self.heard = inventories.keys().copied().collect();
            self.heard_from =
                Vec::from_iter(inventories.iter().map(|(&server, inventory)| HeardFrom {
                    server,
                    run: self.runs[&server],
                    is_verified: inventory.state.is_verified,
                    has_read_errors: inventory.state.has_read_errors,
                }));
        }
        for requester in mem::take(&mut self.unanswered) {
            let server = requester.origin.server;
            let reply = InventoryReply {
                version: self
                    .inventories
                    .get(&server)
                    .map(|(_, inventory)| inventory.state.version),
                tasks: self.plan.tasks.get(&server).cloned().unwrap_or_default(),
                silent: self.silent(view.layout()),
                unprotected: self.plan.unprotected.clone(),
            };
            out.messages.push(Message::InventoryReply(requester, reply));
        }
    }

    /// The changes to propose now, for a shard that is to be on `voters`.
    pub fn take_changes(
        &mut self,
        voters: [ServerId; REPLICAS],
        view: &View<'_>,
    ) -> Vec<ManifestChange> {
        let manifest = view.manifest();
        if self.changes_in_flight > 0 || self.is_plan_stale {
            return Vec::new();
        }
        let target = Holders::among(voters, manifest.redundancy.scheme, manifest.target);
        let setting = view.directory.redundancy;
        let changes = if setting != manifest.redundancy
            && setting.version >= manifest.redundancy.version
            && view.state.ledger.version >= setting.scheme.needs()
        {
            vec![ManifestChange::Redundancy(setting)]
        } else if manifest.target != Some(target) {
            vec![ManifestChange::Target(target)]
        } else {
            let mut changes = mem::take(&mut self.plan.durable_marks);
            let is_keeping_up = |(server, _)| {
                self.heard.contains(&server)
                    && self
                        .inventory(server)
                        .state
                        .in_log
                        .end
                        .saturating_add(MAX_FLUSHES_BEHIND)
                        >= manifest.flushes()
            };
            let is_a_holder_behind = !target.iter().all(is_keeping_up);
            let has_waited = view.now >= self.since + INVENTORY_TIMEOUT;
            if is_a_holder_behind != manifest.is_a_holder_behind
                && (has_waited || !is_a_holder_behind)
            {
                changes.push(ManifestChange::HolderBehind(is_a_holder_behind));
            }
            // An error is not damage, so only an operator gives up what a disk may yet give back.
            let may_come_back = self.heard_from.iter().any(|it| it.has_read_errors);
            if self.is_abandoned(view.layout()) && !may_come_back {
                changes.extend(self.losses(view.layout()));
            }
            changes
        };
        self.proposing(changes)
    }

    /// The compaction or purge to begin now, if any. It goes in an entry of its own, since it voids inventories.
    pub fn take_compaction(&mut self, manifest: &Manifest) -> Vec<ManifestChange> {
        let is_idle =
            self.changes_in_flight == 0 && !self.is_plan_stale && manifest.compacting.is_none();
        let may_begin = is_idle && !self.plan.has_urgent_repairs();
        let is_ready = |id: &SegmentId| {
            manifest.inputs_of(*id).is_some() && !self.plan.unprotected.overlaps(*id)
        };
        let purge = || {
            let purged = manifest.erasures.due();
            let next = manifest.next_to_purge(|it| is_ready(&SegmentId { purged, ..it.id }));
            next.map(|(_, id)| id)
        };
        let due = may_begin.then(|| compaction::due(manifest).filter(is_ready).or_else(purge));
        let changes = Vec::from_iter(due.flatten().map(ManifestChange::Compact));
        self.proposing(changes)
    }

    /// Gives up the parts that are unreadable. `None` if that cannot be told just now.
    pub fn take_losses(&mut self, layout: &Layout) -> Option<Vec<ManifestChange>> {
        let is_sure =
            self.changes_in_flight == 0 && !self.is_plan_stale && self.has_heard_all(layout);
        is_sure
            .then(|| self.losses(layout))
            .map(|losses| self.proposing(losses))
    }

    /// For changes that do not depend on the repair plan.
    pub fn take_if_idle(&mut self, changes: Vec<ManifestChange>) -> Option<Vec<ManifestChange>> {
        (self.changes_in_flight == 0).then(|| self.proposing(changes))
    }

    fn proposing(&mut self, changes: Vec<ManifestChange>) -> Vec<ManifestChange> {
        self.changes_in_flight += changes.len();
        changes
    }

    fn losses(&self, layout: &Layout) -> Vec<ManifestChange> {
        self.unreadable(layout)
            .iter()
            .map(|&(id, parts)| ManifestChange::Lose(id, parts))
            .collect()
    }

    fn is_abandoned(&self, layout: &Layout) -> bool {
        layout
            .placement(self.log)
            .is_some_and(|it| !it.holders.is_disjoint(&layout.unsafe_recoveries.servers))
    }

    fn has_heard_all(&self, layout: &Layout) -> bool {
        self.silent(layout).is_empty()
    }

    /// `None` unless the repair plan was made from it.
    pub fn heard_inventory(&self, server: ServerId) -> Option<&Inventory> {
        let (_, inventory) = self.inventories.get(&server)?;
        self.heard.contains(&server).then_some(inventory)
    }

    fn inventory(&self, server: ServerId) -> &Inventory {
        &self.inventories[&server].1
    }

    /// The durable mark to archive `segment` under. One that has none may never get one, if the disks are full of its
    /// whole copies, so the files that servers have reported stand in.
    pub fn durable_to_archive(&self, segment: &Segment, manifest: &Manifest) -> Option<Durable> {
        let reported = self.plan.first_local.filter(|(id, _)| *id == segment.id);
        segment.durable.or(reported
            .zip(manifest.target)
            .map(|((_, parts), holders)| Durable { parts, holders }))
    }

    /// The holders that have not been removed, and whose inventories are not to hand.
    pub fn silent(&self, layout: &Layout) -> Vec<ServerId> {
        let holders = layout
            .placement(self.log)
            .into_iter()
            .flat_map(|placement| &placement.holders);
        holders
            .filter(|id| !self.heard.contains(id) && !layout.removed.contains(id))
            .copied()
            .collect()
    }

    /// The holders whose inventories are to hand.
    pub fn present(&self, layout: &Layout) -> Vec<ServerId> {
        let holders = self.wiped(layout);
        holders.filter_map(|(id, said)| said.map(|_| id)).collect()
    }

    /// Each holder that has not been removed, and how many erasures its disk is clean of, if it has said.
    pub fn wiped(&self, layout: &Layout) -> impl Iterator<Item = (ServerId, Option<u32>)> {
        let holders = layout
            .placement(self.log)
            .into_iter()
            .flat_map(|it| &it.holders);
        holders
            .filter(|id| !layout.removed.contains(id))
            .map(|&id| {
                let inventory = self
                    .inventories
                    .get(&id)
                    .filter(|_| self.heard.contains(&id));
                (id, inventory.map(|(_, it)| it.state.wiped))
            })
    }

    /// The parts that no holder has, which can be said only when all have reported.
    pub fn unreadable(&self, layout: &Layout) -> &[(SegmentId, Pieces)] {
        if self.has_heard_all(layout) {
            &self.plan.unreadable
        } else {
            &[]
        }
    }

    /// The parts that none of the holders which have been heard has. Unless it `has_waited`, that must be all of them.
    /// The repair plan would say so only once the segments have a new target.
    pub fn missing(&self, view: &View<'_>, has_waited: bool) -> Option<Vec<(SegmentId, Pieces)>> {
        let own = self.heard_inventory(view.me);
        let missing = |segment: &Segment| {
            let files = (self.heard.iter())
                .filter_map(|it| self.heard_inventory(*it))
                .flat_map(|it| it.of(segment.id));
            let files = Pieces::from_iter(files.map(|it| it.0)) | segment.lost;
            let is_in_the_log = segment.durable.is_none()
                && own.is_some_and(|it| segment.id.first >= it.state.in_log.start);
            (!files.suffice() && !is_in_the_log).then(|| (segment.id, Pieces::PARTS - files))
        };
        (has_waited || self.has_heard_all(view.layout()))
            .then(|| view.manifest().local().iter().filter_map(missing).collect())
    }

    pub fn census(&self, view: &View<'_>) -> Option<Census> {
        let silent = self.silent(view.layout());
        (silent.is_empty() || view.now >= self.since + INVENTORY_TIMEOUT).then(|| Census {
            heard: self.heard_from.clone(),
            silent,
            unreadable_segments: self.plan.unreadable.len() as u64,
            spreads: self.plan.spreads.clone(),
        })
    }

    /// How many segments need repair, and the fewest further disks that any of them can lose.
    pub fn damage(&self) -> (u64, Option<u8>) {
        let least_spare = if self.plan.unreadable.is_empty() {
            self.plan.least_spare
        } else {
            Some(0)
        };
        (self.plan.damaged, least_spare)
    }

    /// Whether no other server holds anything that `voters`, on whom the log has settled, still need.
    /// A flush that ends after they became the voters is in the logs of three of them.
    pub fn has_moved_to(
        &mut self,
        voters: [ServerId; REPLICAS],
        manifest: &Manifest,
        applied: Index,
    ) -> bool {
        self.settled
            .take_if(|(settled_on, _)| *settled_on != voters);
        let (_, settled_at) = *self.settled.get_or_insert((voters, applied));
        let is_aimed = manifest.target.is_some_and(|it| it.are_among(voters));
        is_aimed
            && !self.is_plan_stale
            && self
                .plan
                .first_unmoved
                .is_none_or(|segment| segment.last_index > settled_at)
    }

    /// The log's membership is changing.
    pub fn unsettle(&mut self) {
        self.settled = None;
    }

    /// Whether `command` is among those `begun`, the flushes that it asked to have compacted are in their
    /// long-term form, and the target's servers have deleted every other copy of them.
    pub fn has_compacted(
        &mut self,
        command: u64,
        begun: &VecDeque<u64>,
        manifest: &Manifest,
    ) -> bool {
        self.compaction_ends.retain(|id, _| begun.contains(id));
        if !begun.contains(&command) {
            return false;
        }
        // The mark only rises, so a new leader may wait for more than was asked, but never for less.
        let before = *self
            .compaction_ends
            .entry(command)
            .or_insert(manifest.compact_before);
        let is_tidy = |server: ServerId| {
            let inventory = self.inventory(server);
            let is_garbage = |id: &_| !manifest.keeps(server, *id);
            inventory.state.in_log.start >= before
                && !inventory.state.is_deleting
                && !inventory
                    .pieces
                    .keys()
                    .filter(|id| id.segment.last < before)
                    .any(is_garbage)
        };
        !self.is_plan_stale
            && self
                .plan
                .first_unfinished
                .is_none_or(|segment| segment.id.first >= before)
            && compaction::due(manifest).is_none_or(|id| id.first >= before)
            && manifest.target.is_some_and(|it| {
                it.iter()
                    .all(|(id, _)| self.heard.contains(&id) && is_tidy(id))
            })
    }
}

/// Brings the leader's copy of one server's inventory up to date, and returns whether that changed it. `current` is
/// the server's incarnation, if the log knows it.
///
/// Messages may be lost, repeated or late. Changes that do not follow on from our copy cost us that copy, and our
/// answer then asks for the whole list.
pub(super) fn receive(
    inventories: &mut BTreeMap<ServerId, (Duration, Inventory)>,
    (server, current): (ServerId, Option<Incarnation>),
    new: Inventory,
    now: Duration,
    planner: &mut Planner,
) -> bool {
    if let Some((at, old)) = inventories.get_mut(&server) {
        if old.incarnation != new.incarnation {
            if current == Some(old.incarnation) {
                return false;
            }
        } else if new.number <= old.number {
            *at = if new.number == old.number { now } else { *at };
            return false;
        } else if old.is_base_of(&new) {
            *at = now;
            for id in old.update(new) {
                planner.touch(id.segment.flushes());
            }
            return true;
        }
    }
    planner.touch(0..u64::MAX);
    match new.since {
        None => drop(inventories.insert(server, (now, new))),
        Some(_) => drop(inventories.remove(&server)),
    }
    true
}

#[cfg(test)]
mod tests {
    use directory::{Piece, PieceId};
    use replication::{Replica, SavedLog, Setup};
    use wire::ShardId;

    use super::*;
    use crate::{
        messages::Origin,
        shard::{
            history_driver::history_view,
            state::{Memtable, State},
        },
        test_group,
    };

    #[test]
    fn no_member_can_have_a_leader_keep_ever_more_pieces() {
        let (cx, state) = (test_group::context(), State::new(ShardId(0)));
        let setup = Setup {
            me: cx.me,
            incarnation: Incarnation(1),
            initial_voters: [1, 2, 3, 4, 5].map(ServerId),
            seed: 0,
        };
        let replica = Replica::new(setup, None, SavedLog::default());
        let memtable = Memtable::new(ShardId(0), 4096, None);
        let view = history_view(&state, &memtable, &replica, &cx);
        let mut coordinator = Coordinator::new(LogId::Shard(ShardId(0)), view.now);
        let mut tell = |server, number: u64, since, count| {
            let piece = |nth| {
                let (first, piece) = (number << 32 | nth, Piece::PARTS[0]);
                let segment = SegmentId {
                    first,
                    last: first,
                    term: 1,
                    purged: 0,
                };
                (PieceId { segment, piece }, Default::default())
            };
            let inventory = Inventory {
                incarnation: Incarnation(1),
                number,
                state: Default::default(),
                since,
                pieces: (0..count).map(piece).collect(),
                gone: Vec::new(),
            };
            let (server, run) = (ServerId(server), 0);
            let (origin, through) = (Origin { server, run }, server);
            coordinator.on_inventory(Requester { origin, through }, inventory, &view);
            let kept = coordinator.inventories.values();
            kept.map(|(_, it)| it.pieces.len()).sum::<usize>()
        };

        for number in 0..10 {
            let since = (number > 0).then_some(0);
            assert!(tell(2, number, since, 30_000) <= MAX_UNLISTED_PIECES);
        }
        for server in 6..16 {
            assert!(tell(server, 0, None, 30_000) <= MAX_UNLISTED_PIECES);
        }
        // None of that keeps out a holder's list.
        assert_eq!(tell(2, 10, None, 30_000), 120_000);
        (0..2000).for_each(|_| _ = tell(3, 0, None, 0));
        assert!(coordinator.unanswered.len() <= MAX_UNANSWERED);
    }
}
