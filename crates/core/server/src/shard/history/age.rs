//! History's work on the loop follows what has changed. These check that against doing it all again, and time it.

use std::{
    collections::{BTreeMap, BTreeSet},
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use directory::{
    Description, Durable, FLUSHES_IN_A_SEGMENT, Holders, Manifest, ManifestChange, Milestone,
    PieceId, Pieces, Redundancy, SegmentId, ServerId,
};
use keys::GroupTime;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use replication::Incarnation;
use wire::ShardId;

use super::{
    compaction,
    coordinator::receive,
    local_pieces::LocalPieces,
    plan::{Inventories, Planner, RepairPlan},
};
use crate::{
    encoding,
    messages::{Inventory, ReplicaProgress, Unprotected},
    shard::state::State,
};

const SERVERS: [ServerId; 5] = [
    ServerId(1),
    ServerId(2),
    ServerId(3),
    ServerId(4),
    ServerId(5),
];
const PARTS: [Description; 3] = [Description {
    bytes: 90 << 20,
    fingerprint: u64::MAX,
}; 3];

/// A shard's state, five disks, and what its leader has been told of them.
struct Bench {
    state: State,
    disks: [(LocalPieces, ReplicaProgress); 5],
    incarnations: [Incarnation; 5],
    heard: BTreeMap<ServerId, (Duration, Inventory)>,
    planner: Planner,
    now: Duration,
}

impl Bench {
    fn new() -> Self {
        let mut bench = Self {
            state: State::new(ShardId(0)),
            disks: Default::default(),
            heard: BTreeMap::new(),
            incarnations: [Incarnation(1); 5],
            planner: Planner::default(),
            now: Duration::ZERO,
        };
        bench.apply(ManifestChange::Target(Holders::among(
            SERVERS,
            Redundancy::Coded,
            None,
        )));
        bench
    }

    fn apply(&mut self, change: ManifestChange) {
        Arc::make_mut(&mut self.state.manifest).apply(change);
        self.planner.touch(change.touches());
        for (disk, _) in &mut self.disks {
            disk.reconsider(change.touches());
        }
    }

    fn flush(&mut self) -> SegmentId {
        let index = self.state.manifest.flushes();
        self.state
            .timeline
            .add_reports(GroupTime(1_800_000_000_000 + 300_000 * index));
        self.state.flush(Milestone { term: 1, index })
    }

    fn mark_durable(&mut self, id: SegmentId) {
        let (parts, holders) = (PARTS, self.state.manifest.target.unwrap());
        self.apply(ManifestChange::MarkDurable(id, Durable { parts, holders }));
    }

    fn archive(&mut self) {
        if let Some(id) = self.state.manifest.next_to_archive().map(|it| it.id) {
            let (epoch, parts, checksums) = (0, PARTS, [u64::MAX; 3]);
            self.apply(ManifestChange::Archived {
                id,
                epoch,
                parts,
                checksums,
                uploads: [0; 3],
            });
        }
    }

    fn write(&mut self, place: usize, segment: SegmentId, is_there: bool) {
        let pieces = self
            .state
            .manifest
            .target
            .unwrap()
            .of(SERVERS[place])
            .iter();
        let file = |piece| {
            (
                PieceId { segment, piece },
                is_there.then(|| piece.description(&PARTS)),
            )
        };
        self.disks[place].0.change(pieces.map(file));
    }

    fn report(&mut self, place: usize) -> Inventory {
        self.now += Duration::from_secs(1);
        let (disk, progress) = &mut self.disks[place];
        let inventory = disk.report(
            self.incarnations[place],
            progress.clone(),
            Some(SERVERS[0]),
            self.now,
        );
        inventory.unwrap()
    }

    /// Returns the version to acknowledge.
    fn hear(&mut self, place: usize, new: Inventory) -> Option<u64> {
        let server = SERVERS[place];
        receive(
            &mut self.heard,
            (server, None),
            new,
            self.now,
            &mut self.planner,
        );
        self.heard.get(&server).map(|(_, it)| it.state.version)
    }

    fn exchange(&mut self, place: usize) -> usize {
        let inventory = self.report(place);
        let bytes = encoding::to_bytes(&inventory).len();
        let version = self.hear(place, inventory);
        self.disks[place].0.acknowledged(version);
        bytes
    }

    fn advance(&mut self) -> Option<RepairPlan> {
        let inventories: Inventories = self.heard.iter().map(|(id, (_, it))| (*id, it)).collect();
        self.planner
            .advance(&self.state.manifest, &inventories, SERVERS[0], &SERVERS)
    }

    fn whole_plan(&self) -> RepairPlan {
        let inventories: Inventories = self.heard.iter().map(|(id, (_, it))| (*id, it)).collect();
        RepairPlan::of(&self.state.manifest, &inventories, SERVERS[0], &SERVERS)
    }

    fn take_garbage(&mut self, place: usize) -> Vec<PieceId> {
        let (disk, protected) = (&mut self.disks[place].0, Unprotected::default());
        let garbage = disk.take_garbage(&self.state.manifest, SERVERS[place], Some(&protected));
        disk.change(garbage.iter().map(|id| (*id, None)));
        garbage
    }
}

#[test]
fn lists_garbage_and_plans_that_are_kept_up_to_date_are_those_that_would_be_made_afresh() {
    for seed in 0..40 {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut bench = Bench::new();
        for step in 0..600 {
            let (manifest, place) = (bench.state.manifest.clone(), rng.random_range(0..5));
            let id = manifest.segments().iter().choose(rng).map(|it| it.id);
            let id = manifest.compacting.filter(|_| rng.random()).or(id);
            let flush = rng.random_range(0..=manifest.flushes());
            match (rng.random_range(0..40), id) {
                (0..4, _) | (_, None) => drop(bench.flush()),
                (4..8, Some(id)) => (0..5).for_each(|place| bench.write(place, id, true)),
                (8..11, Some(id)) => bench.write(place, id, rng.random()),
                (11..17, Some(id)) => bench.mark_durable(id),
                (17..20, Some(id)) => {
                    let last = manifest
                        .segment_of(id.last + 2)
                        .map_or(id.last, |it| it.id.last);
                    bench.apply(ManifestChange::Compact(SegmentId { last, ..id }))
                }
                (20, _) if rng.random() => bench.archive(),
                (20, _) => Arc::make_mut(&mut bench.state.manifest).expire(flush / 4),
                (21, Some(id)) => bench.apply(match rng.random_range(0..4) {
                    0 => ManifestChange::Lose(id, directory::Piece::PARTS[0].into()),
                    1 => {
                        let mut servers = SERVERS;
                        servers.swap(0, place);
                        ManifestChange::Target(Holders::among(servers, Redundancy::Coded, None))
                    }
                    _ => ManifestChange::HolderBehind(rng.random()),
                }),
                (22, _) if rng.random_ratio(1, 4) => drop(bench.heard.remove(&SERVERS[place])),
                (23..28, _) => {
                    let progress = &mut bench.disks[place].1;
                    match rng.random_range(0..5) {
                        0 => progress.in_log.start = flush,
                        1 => progress.in_log.end = flush,
                        2 => progress.synced_flushes = flush,
                        3 => progress.first_unwritten = flush,
                        _ => progress.revision = manifest.revision,
                    }
                }
                // The inventory is lost, or its answer is.
                (28, _) => drop(bench.report(place)),
                (29, _) => {
                    let inventory = bench.report(place);
                    bench.hear(place, inventory);
                }
                (_, _) => {
                    bench.take_garbage(place);
                    (0..2).for_each(|_| _ = bench.exchange(place));
                    let told = bench.heard[&SERVERS[place]].1.pieces.clone();
                    assert!(
                        told.keys().all(|id| manifest.keeps(SERVERS[place], *id)),
                        "{seed} {step}"
                    );
                    let held = |id: &SegmentId| bench.disks[place].0.of(*id);
                    let told_of = |id: &SegmentId| -> Pieces {
                        bench.heard[&SERVERS[place]]
                            .1
                            .of(*id)
                            .map(|(piece, _)| piece)
                            .collect()
                    };
                    let mut ids = manifest.segments().iter().map(|it| it.id);
                    assert!(ids.all(|id| held(&id) == told_of(&id)), "{seed} {step}");
                }
            }
            let mut plan = std::iter::repeat_with(|| bench.advance())
                .flatten()
                .next()
                .unwrap();
            let mut whole = bench.whole_plan();
            // Past their limit they are merged, and how depends on their order.
            if whole.spreads.len() >= 32 {
                (plan.spreads, whole.spreads) = Default::default();
            }
            assert_eq!(plan, whole, "seed {seed}, step {step}");
        }
    }
}

/// Repair and deletion go by the leader's copy, so it must never list a piece that its replica did not have.
#[test]
fn the_leaders_copy_of_a_list_is_true_whatever_is_lost_repeated_or_late() {
    for seed in 0..200 {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut bench = Bench::new();
        let segments = [(); 12].map(|()| bench.flush());
        let (mut on_disk, mut truths) = (BTreeSet::new(), BTreeMap::new());
        let (mut inventories, mut answers) = (Vec::new(), Vec::new());
        let listed = |bench: &Bench| {
            let (_, copy) = bench.heard.get(&SERVERS[0])?;
            let segments = BTreeSet::from_iter(copy.pieces.keys().map(|id| id.segment));
            Some(((copy.incarnation.0, copy.number), segments))
        };
        for step in 0..400 {
            match rng.random_range(0..40) {
                0..12 => {
                    let (segment, is_there) = (*segments.choose(rng).unwrap(), rng.random());
                    bench.write(0, segment, is_there);
                    _ = if is_there {
                        on_disk.insert(segment)
                    } else {
                        on_disk.remove(&segment)
                    };
                }
                12..20 => {
                    let inventory = bench.report(0);
                    truths.insert((inventory.incarnation.0, inventory.number), on_disk.clone());
                    inventories.push(inventory);
                }
                20..30 => {
                    answers.extend(some_recent(&inventories, rng).map(|it| bench.hear(0, it)))
                }
                30..38 => {
                    if let Some(answer) = some_recent(&answers, rng) {
                        bench.disks[0].0.acknowledged(answer);
                    }
                }
                // Another leader, of whom the replica has yet to hear.
                38 => bench.heard.clear(),
                // A restart, on a disk that has lost some.
                _ => {
                    on_disk.retain(|_| rng.random());
                    bench.disks[0] = Default::default();
                    bench.incarnations[0].0 += 1;
                    on_disk.iter().for_each(|id| bench.write(0, *id, true));
                }
            }
            if let Some((as_of, segments)) = listed(&bench) {
                assert_eq!(segments, truths[&as_of], "seed {seed}, step {step}");
            }
        }
        (0..2).for_each(|_| _ = bench.exchange(0));
        assert_eq!(listed(&bench).unwrap().1, on_disk, "seed {seed}");
    }
}

/// Any message that was ever sent may come, and come again, but the latest are the likeliest.
fn some_recent<T: Clone>(sent: &[T], rng: &mut impl Rng) -> Option<T> {
    let among = *[1, 4, usize::MAX].choose(rng)?;
    sent[sent.len().saturating_sub(among)..]
        .choose(rng)
        .cloned()
}

/// The middle of 21 tries.
fn time<T>(what: &str, mut work: impl FnMut() -> T) {
    let mut times = [(); 21].map(|()| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    });
    times.sort();
    println!("  {what}: {:.0?}", times[10]);
}

#[test]
#[ignore = "a benchmark: cargo test --release -p wrenfield-server five_years -- --ignored --nocapture"]
fn the_loops_work_for_a_shard_of_five_years() {
    for (segments, has_archive) in [(180, false), (18_000, false), (18_000, true)] {
        let mut bench = Bench::new();
        for _ in 0..segments {
            let flushes = [(); FLUSHES_IN_A_SEGMENT as usize].map(|()| bench.flush());
            flushes.iter().for_each(|id| bench.mark_durable(*id));
            let id = SegmentId {
                first: flushes[0].first,
                ..flushes[flushes.len() - 1]
            };
            bench.apply(ManifestChange::Compact(id));
            (0..5).for_each(|place| bench.write(place, id, true));
            bench.mark_durable(id);
            if has_archive && bench.state.manifest.local().len() > 10 {
                bench.archive();
            }
        }
        let end = bench.state.manifest.flushes();
        for place in 0..5 {
            bench.take_garbage(place);
            (
                bench.disks[place].1.in_log,
                bench.disks[place].1.first_unwritten,
            ) = (end..end, end);
        }
        let [whole, ..] = [0, 1, 2, 3, 4].map(|place| bench.exchange(place));
        println!("{segments} segments, archive: {has_archive}; a whole inventory is {whole} bytes");
        time("the whole plan at once", || bench.whole_plan());
        time("one turn of planning it all again", || {
            bench.planner.touch(0..u64::MAX);
            bench.advance()
        });
        while bench.advance().is_none() {}
        let (local, mut bytes) = (
            Vec::from_iter(bench.state.manifest.local().iter().copied()),
            0,
        );
        let mut change = |bench: &mut Bench, nth: usize| {
            bench.write(1, local[nth % local.len()].id, true);
            bench.take_garbage(1);
            bytes = bench.exchange(1);
            bench.advance().unwrap()
        };
        time("a new piece: garbage, inventory and plan", || {
            change(&mut bench, local.len() - 1)
        });
        local.iter().for_each(|it| bench.write(1, it.id, false));
        bench.exchange(1);
        while bench.advance().is_none() {}
        let mut next = 0..;
        time("likewise in a rebuild", || {
            change(&mut bench, next.next().unwrap())
        });
        println!("  such an inventory is {bytes} bytes");
        let manifest = &bench.state.manifest;
        time("looking for a compaction", || compaction::due(manifest));
        time("status", || {
            (
                manifest.segments_with_losses().count(),
                manifest.archived_bytes(),
            )
        });
        let last = *manifest.segments().last().unwrap();
        time("changing a manifest that the disk shares", || {
            let mut copy = Manifest::clone(manifest);
            copy.apply(ManifestChange::MarkDurable(last.id, last.durable.unwrap()));
        });
        time("handing the state to a flush", || bench.state.clone());
        time("encoding it, off the loop", || bench.state.encode());
        let encoded = bench.state.encode();
        println!("  it is {} bytes", encoded.len());
        time("decoding it, at a start or after a fetch", || {
            State::decode(encoded.clone())
        });
        bench.disks[0].0.acknowledged(None);
        time("making a whole inventory, for a new leader", || {
            encoding::to_bytes(&bench.report(0))
        });
        let whole = encoding::to_bytes(&bench.report(0));
        time("decoding one", || {
            encoding::take::<Inventory>(&mut whole.clone())
        });
    }
}
