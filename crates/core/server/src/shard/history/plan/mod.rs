//! Compares a shard's manifest with what its servers say that they hold, and works out what to do.

mod copies;
mod planner;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use directory::{
    Description, Holders, Manifest, ManifestChange, PARTS, PieceId, Pieces, Redundancy, Segment,
    SegmentId, Segments, ServerId,
};

use self::copies::Copies;
pub(super) use self::planner::Planner;
use crate::{
    Spread, Task, TaskKind,
    messages::{Inventory, Unprotected},
};

/// The disks that fully protected history can lose.
const FULL_PROTECTION: u8 = 2;
/// For each server. It is given more as it reports these done.
const MAX_TASKS: usize = 32;
/// For one log entry.
const MAX_DURABLE_MARKS: usize = 64;
/// Any more are merged into the last, which can only make the shard look worse than it is.
const MAX_SPREADS: usize = 32;

pub(super) type Inventories<'a> = BTreeMap<ServerId, &'a Inventory>;

#[derive(Debug, Default, PartialEq)]
pub(super) struct RepairPlan {
    pub durable_marks: Vec<ManifestChange>,
    /// Most urgent first.
    pub tasks: BTreeMap<ServerId, Vec<Task>>,
    /// How many segments lack a piece that is not simply waiting for its holder's own flush.
    pub damaged: u64,
    /// The fewest further disks that any readable one of those can lose.
    pub least_spare: Option<u8>,
    /// The parts that cannot be had from the servers that have reported.
    pub unreadable: Vec<(SegmentId, Pieces)>,
    pub unprotected: Unprotected,
    /// The oldest segment that is not archived, and its parts, if there is a file of each.
    pub first_local: Option<(SegmentId, [Description; PARTS])>,
    /// The oldest segment that is not yet marked durable on the target, with every piece still there.
    pub first_unfinished: Option<Segment>,
    /// The oldest of those that is not safe without the servers outside the target.
    pub first_unmoved: Option<Segment>,
    pub spreads: Vec<Spread>,
}

impl RepairPlan {
    /// All at once, as a check on the [`Planner`].
    #[cfg(test)]
    pub fn of(
        manifest: &Manifest,
        inventories: &Inventories<'_>,
        leader: ServerId,
        voters: &[ServerId],
    ) -> Self {
        Self::of_segments(manifest.segments(), manifest, inventories, leader, voters)
            .finish(manifest, inventories)
    }

    /// The part of a plan that concerns `segments`.
    fn of_segments(
        segments: Segments<'_>,
        manifest: &Manifest,
        inventories: &Inventories<'_>,
        leader: ServerId,
        voters: &[ServerId],
    ) -> Self {
        let mut plan = Self::default();
        for segment in segments.iter() {
            if let Some(wanted) = manifest.holders_wanted(segment) {
                let copies = Copies::of(segment, wanted, inventories);
                plan.add_segment(&copies, wanted, manifest, leader, voters);
            }
        }
        plan.keep_the_most_urgent();
        plan
    }

    /// Adds the part that concerns the next segments.
    fn append(&mut self, later: &Self) {
        if self.durable_marks.len() < MAX_DURABLE_MARKS {
            self.durable_marks.extend(&later.durable_marks);
        }
        for (server, tasks) in &later.tasks {
            self.tasks.entry(*server).or_default().extend(tasks);
        }
        self.damaged += later.damaged;
        self.least_spare = self.least_spare.into_iter().chain(later.least_spare).min();
        self.unreadable.extend(&later.unreadable);
        self.unprotected.append(&later.unprotected);
        self.first_unfinished = self.first_unfinished.or(later.first_unfinished);
        self.first_unmoved = self.first_unmoved.or(later.first_unmoved);
        for spread in &later.spreads {
            self.add_spread(spread.clone());
        }
    }

    /// Call once it has every segment.
    fn finish(self, manifest: &Manifest, inventories: &Inventories<'_>) -> Self {
        let mut plan = self;
        plan.first_local = manifest.next_to_archive().and_then(|segment| {
            let wanted = manifest.holders_wanted(segment)?;
            Some((segment.id, Copies::of(segment, wanted, inventories).parts?))
        });
        if let Some(output) = manifest.compaction_output()
            && let Some(wanted) = manifest.holders_wanted(&output)
        {
            plan.add_compaction(&Copies::of(&output, wanted, inventories), wanted, manifest);
        }
        plan.keep_the_most_urgent();
        plan
    }

    fn keep_the_most_urgent(&mut self) {
        for tasks in self.tasks.values_mut() {
            tasks.sort_by_key(|task| task.spare_disks);
            tasks.truncate(MAX_TASKS);
        }
        self.durable_marks.truncate(MAX_DURABLE_MARKS);
    }

    /// Whether any segment that can be repaired would not survive the loss of two more disks.
    pub fn has_urgent_repairs(&self) -> bool {
        self.least_spare
            .is_some_and(|spare| spare < FULL_PROTECTION)
    }

    fn add_segment(
        &mut self,
        copies: &Copies<'_>,
        wanted: Holders,
        manifest: &Manifest,
        leader: ServerId,
        voters: &[ServerId],
    ) {
        let Copies {
            segment,
            inventories,
            ..
        } = *copies;
        let lacking = copies.lacking(wanted);
        if lacking.is_empty()
            && segment
                .durable
                .is_some_and(|durable| durable.holders == wanted)
        {
            return self.add_spread(Spread {
                held: wanted.iter().collect(),
                lost: segment.lost,
            });
        }
        let is_coming = |server: &ServerId| {
            inventories
                .get(server)
                .is_some_and(|Inventory { state, .. }| {
                    let is_next = segment.durable.is_none() && state.in_log.end == segment.id.first;
                    segment.id.first >= state.first_unwritten
                        && (state.in_log.contains(&segment.id.first) || is_next)
                })
        };
        // A voter that is about to apply the flush has it in its log, unless it is behind, which the log's status
        // shows. Nobody looks at that for a learner, which may have nothing at all.
        let has_applied =
            |server: &ServerId| inventories[server].state.in_log.contains(&segment.id.first);
        let mut spread = copies.spread();
        let coming = spread
            .held
            .iter_mut()
            .filter(|(server, _)| is_coming(server));
        let coming = coming.filter(|(server, _)| voters.contains(server) || has_applied(server));
        coming.for_each(|(_, pieces)| *pieces = *pieces | Pieces::PARTS);
        self.add_spread(spread);

        self.first_unfinished.get_or_insert(*segment);
        let is_in_target = |server| wanted.iter().any(|(holder, _)| holder == server);
        let has_synced = |server| inventories[&server].state.synced_flushes > segment.id.last;
        let rests_on_target = segment.durable.is_none()
            && copies.spare_disks(|server| is_in_target(server) && has_synced(server))
                == Some(FULL_PROTECTION);
        if !rests_on_target {
            self.first_unmoved.get_or_insert(*segment);
        }
        if lacking.is_empty() {
            return self
                .durable_marks
                .extend(copies.mark_durable(wanted, manifest));
        }
        if copies.kept_spread(manifest).spare_disks(|_| true) != Some(FULL_PROTECTION) {
            self.unprotected.add(segment.id);
        }
        if lacking
            .iter()
            .all(|&(server, pieces)| is_coming(&server) || copies.awaits_parts(server, pieces))
        {
            return;
        }
        self.damaged += 1;
        let Some(spare_disks) = copies.spare_disks(|_| true) else {
            // An inventory says nothing of a flush that its server had yet to apply, and may have in its log.
            let may_have_it = |(&server, inventory): (&ServerId, &&Inventory)| {
                (server == leader || is_in_target(server))
                    && inventory.state.in_log.end <= segment.id.last
            };
            if segment.durable.is_some() || !inventories.iter().any(may_have_it) {
                self.unreadable
                    .push((segment.id, Pieces::PARTS - segment.lost - copies.in_files()));
            }
            return;
        };
        self.least_spare = Some(self.least_spare.unwrap_or(spare_disks).min(spare_disks));
        let Some(parts) = copies
            .parts
            .filter(|_| (copies.in_files() | segment.lost).suffice())
        else {
            return;
        };
        // It cannot be marked durable while a holder is away, so until then it needs whole copies.
        let needs_whole_copies =
            manifest.is_a_holder_behind && segment.durable.is_none() && !rests_on_target;
        for (server, pieces) in wanted.iter() {
            if let Some(inventory) = inventories
                .get(&server)
                .filter(|it| segment.id.last < it.state.first_unwritten)
            {
                let pieces = if needs_whole_copies {
                    pieces | Pieces::PARTS
                } else {
                    pieces
                };
                let pieces = pieces - segment.lost - copies.not_to_make(inventory);
                self.assign(
                    server,
                    segment.id,
                    pieces,
                    TaskKind::Rebuild(parts),
                    spare_disks,
                );
            }
        }
    }

    fn add_spread(&mut self, spread: Spread) {
        if !self.spreads.contains(&spread) {
            match self.spreads.get_mut(MAX_SPREADS - 1) {
                Some(last) => last.narrow_to(&spread),
                None => self.spreads.push(spread),
            }
        }
    }

    /// Each holder of a part compacts its own files. Any other piece is then made from those parts.
    fn add_compaction(&mut self, output: &Copies<'_>, wanted: Holders, manifest: &Manifest) {
        let (id, lacking) = (output.segment.id, output.lacking(wanted));
        if lacking.is_empty() {
            self.durable_marks
                .extend(output.mark_durable(wanted, manifest));
        }
        for (server, pieces) in lacking {
            let Some(inventory) = output.inventories.get(&server) else {
                continue;
            };
            let made: Pieces = inventory.of(id).map(|(piece, _)| piece).collect();
            let to_compact = pieces - made - (Pieces::ALL - Pieces::PARTS);
            self.assign(server, id, to_compact, TaskKind::Compact, u8::MAX);
            if let Some(parts) = output.parts {
                let pieces = pieces - to_compact - output.not_to_make(inventory);
                // A light voter would fetch all three parts. Its builder has them, and sends it only the parity.
                let builder = (wanted.builder_for(server))
                    .filter(|_| manifest.redundancy.scheme == Redundancy::Light)
                    .filter(|it| {
                        let inventory = output.inventories.get(it);
                        inventory.is_some_and(|it| !output.not_to_make(it).contains(pieces))
                    });
                let maker = builder.unwrap_or(server);
                self.assign(maker, id, pieces, TaskKind::Rebuild(parts), u8::MAX);
            }
        }
    }

    fn assign(
        &mut self,
        server: ServerId,
        segment: SegmentId,
        pieces: Pieces,
        kind: TaskKind,
        spare_disks: u8,
    ) {
        let task = |piece| Task {
            piece: PieceId { segment, piece },
            kind,
            spare_disks,
        };
        self.tasks
            .entry(server)
            .or_default()
            .extend(pieces.iter().map(task));
    }
}
