//! Compares a shard's manifest with what its servers say that they hold, and works out what to do.

use std::{collections::BTreeMap, ops::Range};

use directory::{
    Description, Durable, Holders, Manifest, ManifestChange, PARTS, Piece, PieceId, Pieces,
    Segment, SegmentId, ServerId,
};
use serde::{Deserialize, Serialize};

use super::Inventory;
use crate::{Spread, Task, TaskKind};

/// The disks that fully protected history can lose.
const FULL_PROTECTION: u8 = 2;
/// For each server. It is given more as it reports these done.
const MAX_TASKS: usize = 32;
/// For one log entry.
const MAX_DURABLE_MARKS: usize = 64;
/// Any more are merged into the last, which can only make the shard look worse than it is.
const MAX_SPREADS: usize = 32;

pub(super) type Inventories<'a> = BTreeMap<ServerId, &'a Inventory>;

#[derive(Default)]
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

/// The flushes that the inventories to hand do not show to survive the loss of any two disks without their needless
/// copies, in runs. For a leader that has heard from few servers, that is all of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unprotected(Vec<Range<u64>>);

impl Unprotected {
    /// Call with the oldest first.
    fn add(&mut self, segment: SegmentId) {
        match self.0.last_mut() {
            Some(last) if last.end == segment.first => last.end = segment.flushes().end,
            _ => self.0.push(segment.flushes()),
        }
    }

    pub fn overlaps(&self, segment: SegmentId) -> bool {
        let next = self.0.partition_point(|run| run.end <= segment.first);
        self.0
            .get(next)
            .is_some_and(|run| run.start <= segment.last)
    }
}

/// What the servers have of one segment.
struct Copies<'a> {
    inventories: &'a Inventories<'a>,
    segment: &'a Segment,
    /// `None` until there is a file of every part.
    parts: Option<[Description; PARTS]>,
    /// Whether those are the ones that will be marked durable, and do not stand in for an absent holder's.
    is_final: bool,
}

impl RepairPlan {
    pub fn of(
        manifest: &Manifest,
        inventories: &Inventories<'_>,
        leader: ServerId,
        voters: &[ServerId],
    ) -> Self {
        let (mut plan, first_local) = (Self::default(), manifest.next_to_archive().map(|it| it.id));
        for segment in manifest.segments() {
            if let Some(wanted) = manifest.holders_wanted(segment) {
                let copies = Copies::of(segment, wanted, inventories);
                if first_local == Some(segment.id) {
                    plan.first_local = copies.parts.map(|parts| (segment.id, parts));
                }
                plan.add_segment(&copies, wanted, manifest, leader, voters);
            }
        }
        if let Some((id, wanted)) = manifest.compacting.zip(manifest.target) {
            let output = Segment {
                id,
                last_index: 0,
                durable: None,
                lost: Pieces::NONE,
                archived: None,
            };
            plan.add_compaction(&Copies::of(&output, wanted, inventories), wanted, manifest);
        }
        for tasks in plan.tasks.values_mut() {
            tasks.sort_by_key(|task| task.spare_disks);
            tasks.truncate(MAX_TASKS);
        }
        plan.durable_marks.truncate(MAX_DURABLE_MARKS);
        plan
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
        let is_spilled = manifest.is_degraded && segment.durable.is_none() && !rests_on_target;
        for (server, pieces) in wanted.iter() {
            if let Some(inventory) = inventories
                .get(&server)
                .filter(|it| segment.id.last < it.state.first_unwritten)
            {
                let pieces = if is_spilled {
                    pieces | Pieces::PARTS
                } else {
                    pieces
                };
                let pieces = pieces - segment.lost - copies.not_to_make(inventory);
                self.order(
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
            self.order(server, id, to_compact, TaskKind::Compact, u8::MAX);
            if let Some(parts) = output.parts {
                let pieces = pieces - to_compact - output.not_to_make(inventory);
                self.order(server, id, pieces, TaskKind::Rebuild(parts), u8::MAX);
            }
        }
    }

    fn order(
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

impl<'a> Copies<'a> {
    /// Until a segment is marked durable, different builds may have made different files of the same part. The
    /// one that is where the part belongs is chosen, and the others do not count.
    fn of(segment: &'a Segment, wanted: Holders, inventories: &'a Inventories<'a>) -> Self {
        let choose = |part: Piece| {
            let holders = wanted.iter().filter(|(_, pieces)| pieces.contains(part));
            let holders = holders.filter_map(|(server, _)| inventories.get(&server));
            let mut files = holders
                .chain(inventories.values())
                .flat_map(|it| it.of(segment.id));
            match segment.lost.contains(part) {
                true => Some(Description::default()),
                false => files
                    .find(|(piece, _)| *piece == part)
                    .map(|(_, description)| description),
            }
        };
        let chosen = || {
            let [first, second, third] = Piece::PARTS.map(choose);
            Some([first?, second?, third?])
        };
        let is_at_first_holder = |part: Piece| {
            let first = wanted.iter().find(|(_, pieces)| pieces.contains(part));
            let inventory = first.and_then(|(server, _)| inventories.get(&server));
            inventory.is_some_and(|it| it.of(segment.id).any(|(piece, _)| piece == part))
        };
        let is_final = segment.durable.is_some()
            || (Pieces::PARTS - segment.lost)
                .iter()
                .all(is_at_first_holder);
        Self {
            inventories,
            segment,
            parts: segment.durable.map(|durable| durable.parts).or_else(chosen),
            is_final,
        }
    }

    /// A file is replaced only to fit the final parts. Otherwise the absent holder could return, the segment
    /// be marked durable on the file as it was, and the order then spoil it.
    fn not_to_make(&self, inventory: &Inventory) -> Pieces {
        match self.is_final {
            true => self.files_of(inventory),
            false => inventory
                .of(self.segment.id)
                .map(|(piece, _)| piece)
                .collect(),
        }
    }

    fn files_of(&self, inventory: &Inventory) -> Pieces {
        let counts = |(piece, description): &(Piece, Description)| match &self.parts {
            Some(parts) => *description == piece.description(parts),
            None => Pieces::PARTS.contains(*piece),
        };
        inventory
            .of(self.segment.id)
            .filter(counts)
            .map(|(piece, _)| piece)
            .collect()
    }

    /// Whether `server` has files of these pieces, which cannot be judged until every part has been written.
    fn awaits_parts(&self, server: ServerId, pieces: Pieces) -> bool {
        let files = self
            .inventories
            .get(&server)
            .into_iter()
            .flat_map(|it| it.of(self.segment.id));
        self.parts.is_none()
            && files
                .map(|(piece, _)| piece)
                .collect::<Pieces>()
                .contains(pieces)
    }

    fn in_files(&self) -> Pieces {
        self.inventories
            .values()
            .map(|inventory| self.files_of(inventory))
            .collect()
    }

    fn lacking(&self, wanted: Holders) -> Vec<(ServerId, Pieces)> {
        let held = |server| {
            self.inventories
                .get(&server)
                .map_or(Pieces::NONE, |it| self.files_of(it))
        };
        let lacking = wanted
            .iter()
            .map(|(server, pieces)| (server, pieces - self.segment.lost - held(server)));
        lacking.filter(|(_, pieces)| !pieces.is_empty()).collect()
    }

    /// A holder at an older revision may be about to delete what it has reported, unless the last durable mark gave
    /// it those pieces too.
    fn mark_durable(&self, holders: Holders, manifest: &Manifest) -> Option<ManifestChange> {
        let is_current = |(server, pieces)| {
            self.segment
                .durable
                .is_some_and(|durable| durable.holders.of(server).contains(pieces))
                || self
                    .inventories
                    .get(&server)
                    .is_some_and(|it| it.state.revision == manifest.revision)
        };
        let durable = Durable {
            parts: self.parts?,
            holders,
        };
        holders
            .iter()
            .all(is_current)
            .then_some(ManifestChange::MarkDurable(self.segment.id, durable))
    }

    fn spare_disks(&self, count: impl Fn(ServerId) -> bool) -> Option<u8> {
        self.spread().spare_disks(count)
    }

    /// What would be left once every needless copy had been deleted. Those copies cannot vouch for their own
    /// deletion. Nor can a log, which is dropped as soon as the segment is marked durable.
    fn kept_spread(&self, manifest: &Manifest) -> Spread {
        let Segment {
            id: segment,
            durable: Some(_),
            lost,
            ..
        } = *self.segment
        else {
            return self.spread();
        };
        let held = self.inventories.iter().map(|(&server, inventory)| {
            let is_kept = |&piece: &Piece| manifest.keeps(server, PieceId { segment, piece });
            (
                server,
                self.files_of(inventory).iter().filter(is_kept).collect(),
            )
        });
        Spread {
            held: held.collect(),
            lost,
        }
    }

    fn spread(&self) -> Spread {
        let SegmentId { first, last, .. } = self.segment.id;
        let on_disk = |inventory: &Inventory| {
            let has_log = first == last && inventory.state.in_log.contains(&first);
            let files: Pieces = inventory
                .of(self.segment.id)
                .map(|(piece, _)| piece)
                .collect();
            // Whichever build wrote a whole copy, it can still become the one that is marked durable.
            let is_whole =
                has_log || self.segment.durable.is_none() && files.contains(Pieces::PARTS);
            self.files_of(inventory)
                | if is_whole {
                    Pieces::PARTS
                } else {
                    Pieces::NONE
                }
        };
        let held = self
            .inventories
            .iter()
            .map(|(server, inventory)| (*server, on_disk(inventory)));
        Spread {
            held: held.collect(),
            lost: self.segment.lost,
        }
    }
}

#[cfg(test)]
mod tests {
    use directory::{Milestone, Redundancy};
    use replication::Incarnation;

    use super::{
        super::inventory::{LocalPieces, ReplicaState},
        *,
    };

    #[test]
    fn parity_is_not_remade_to_fit_a_part_that_only_stands_in_for_an_absent_holders() {
        let servers = [1, 2, 3, 4, 5].map(ServerId);
        let mut manifest = Manifest::default();
        manifest.apply(ManifestChange::Target(Holders::among(
            servers,
            Redundancy::Coded,
            None,
        )));
        let segment = manifest.flush(Milestone { term: 1, index: 1 });
        let parts = |build: u64| {
            [1, 2 + 10 * build, 3].map(|fingerprint| Description {
                bytes: 1,
                fingerprint,
            })
        };
        let inventory = |files: Vec<(Piece, u64)>| Inventory {
            incarnation: Incarnation(1),
            number: 1,
            state: ReplicaState {
                in_log: 1..1,
                first_unwritten: 1,
                ..ReplicaState::default()
            },
            pieces: Some(Vec::from_iter(files.into_iter().map(|(piece, build)| {
                (PieceId { segment, piece }, piece.description(&parts(build)))
            }))),
        };
        // Each has its piece by build 0, and the first also has a whole copy, by build 1.
        let mut held = Vec::from_iter(Pieces::ALL.iter().map(|piece| inventory(vec![(piece, 0)])));
        held[0] = inventory(Piece::PARTS.map(|part| (part, 1)).into());
        let mut inventories: Inventories = servers.into_iter().zip(&held).collect();

        inventories.remove(&servers[1]);
        let plan = RepairPlan::of(&manifest, &inventories, servers[0], &servers);
        assert_eq!(plan.tasks.values().flatten().count(), 0);
    }

    const SERVERS: [ServerId; 5] = [
        ServerId(1),
        ServerId(2),
        ServerId(3),
        ServerId(4),
        ServerId(5),
    ];
    const DURABLE: [Description; 3] = [Description {
        bytes: 1,
        fingerprint: 1,
    }; 3];

    fn coded() -> (Manifest, Holders) {
        let (mut manifest, holders) = (
            Manifest::default(),
            Holders::among(SERVERS, Redundancy::Coded, None),
        );
        manifest.apply(ManifestChange::Target(holders));
        (manifest, holders)
    }

    fn inventory(state: ReplicaState, pieces: impl IntoIterator<Item = PieceId>) -> Inventory {
        let pieces = pieces
            .into_iter()
            .map(|id| (id, id.piece.description(&DURABLE)))
            .collect();
        Inventory {
            incarnation: Incarnation(1),
            number: 1,
            state,
            pieces: Some(pieces),
        }
    }

    /// The inputs of a compaction are garbage once it is marked durable, and may yet be all that is left of its reports.
    #[test]
    fn copies_are_deleted_only_of_segments_that_the_inventories_show_to_be_protected() {
        let (mut manifest, holders) = coded();
        let durable = Durable {
            parts: DURABLE,
            holders,
        };
        let flushes = [1, 2, 3, 4].map(|index| manifest.flush(Milestone { term: 1, index }));
        flushes
            .iter()
            .for_each(|flush| manifest.apply(ManifestChange::MarkDurable(*flush, durable)));
        let compacted = [0, 2].map(|first| SegmentId {
            first,
            last: first + 1,
            term: 1,
        });
        for id in compacted {
            manifest.apply(ManifestChange::Compact(id));
            manifest.apply(ManifestChange::MarkDurable(id, durable));
        }
        let with = |segments: &[SegmentId], piece| {
            let state = ReplicaState {
                in_log: 4..4,
                first_unwritten: 4,
                ..ReplicaState::default()
            };
            inventory(
                state,
                segments.iter().map(|&segment| PieceId { segment, piece }),
            )
        };
        let deleted_inputs = |held: &[Inventory]| {
            let plan = RepairPlan::of(
                &manifest,
                &SERVERS.into_iter().zip(held).collect(),
                SERVERS[0],
                &SERVERS,
            );
            let mut local_pieces = LocalPieces::default();
            local_pieces.change(flushes.map(|segment| {
                (
                    PieceId {
                        segment,
                        piece: Piece::PARTS[0],
                    },
                    Some(DURABLE[0]),
                )
            }));
            let garbage = local_pieces.take_garbage(&manifest, SERVERS[0], Some(&plan.unprotected));
            Vec::from_iter(garbage.iter().map(|id| id.segment.first))
        };
        let mut held = Vec::from_iter(Pieces::ALL.iter().map(|piece| with(&compacted, piece)));

        assert_eq!(deleted_inputs(&held), [0, 1, 2, 3]);
        assert_eq!(
            deleted_inputs(&held[..1]),
            [0; 0],
            "a new leader has heard only from itself"
        );
        held[1] = with(&compacted[1..], Piece::PARTS[1]);
        assert_eq!(
            deleted_inputs(&held),
            [2, 3],
            "the repair of one may need the room of another's"
        );
    }

    /// Four different pieces survive any two disks if three of them are there twice, but not once those are deleted.
    #[test]
    fn needless_copies_do_not_vouch_for_their_own_deletion() {
        let (mut manifest, holders) = coded();
        let segment = manifest.flush(Milestone { term: 1, index: 1 });
        manifest.apply(ManifestChange::MarkDurable(
            segment,
            Durable {
                parts: DURABLE,
                holders,
            },
        ));
        let with = |piece| {
            let state = ReplicaState {
                in_log: 1..1,
                first_unwritten: 1,
                ..ReplicaState::default()
            };
            inventory(state, [PieceId { segment, piece }])
        };
        let pieces = Vec::from_iter(Pieces::ALL.iter().map(with));
        let needless = (6..).map(ServerId).zip(&pieces[2..]);
        let inventories = SERVERS
            .into_iter()
            .zip(&pieces)
            .skip(1)
            .chain(needless)
            .collect();

        let plan = RepairPlan::of(&manifest, &inventories, SERVERS[1], &SERVERS);

        assert_eq!(plan.least_spare, Some(FULL_PROTECTION));
        assert!(plan.unprotected.overlaps(segment));
    }

    #[test]
    fn an_empty_learner_is_not_taken_to_have_the_first_flush_in_its_log() {
        let (mut manifest, _) = coded();
        manifest.flush(Milestone { term: 1, index: 1 });
        let held = SERVERS.map(|_| inventory(ReplicaState::default(), []));

        let plan = RepairPlan::of(
            &manifest,
            &SERVERS.into_iter().zip(&held).collect(),
            SERVERS[0],
            &SERVERS[..3],
        );

        let holders = plan.spreads[0]
            .held
            .iter()
            .filter(|(_, pieces)| !pieces.is_empty());
        assert_eq!(
            Vec::from_iter(holders.map(|(server, _)| *server)),
            SERVERS[..3]
        );
    }

    /// A replica applies an entry that others have committed before its own disk has it.
    #[test]
    fn old_holders_are_needed_until_three_new_ones_have_synced_a_flush_and_not_merely_applied_it() {
        let (mut manifest, _) = coded();
        manifest.flush(Milestone { term: 1, index: 1 });
        let has_moved = |synced_flushes: [u64; 3]| {
            let held = synced_flushes.map(|synced_flushes| {
                inventory(
                    ReplicaState {
                        in_log: 0..1,
                        synced_flushes,
                        ..ReplicaState::default()
                    },
                    [],
                )
            });
            RepairPlan::of(
                &manifest,
                &SERVERS.into_iter().zip(&held).collect(),
                SERVERS[0],
                &SERVERS,
            )
            .first_unmoved
            .is_none()
        };
        assert_eq!([[1, 1, 0], [1, 1, 1]].map(has_moved), [false, true]);
    }
}
