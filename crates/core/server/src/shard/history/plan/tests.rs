use directory::{Durable, Milestone, Piece, Redundancy};
use replication::Incarnation;

use super::*;
use crate::{messages::ReplicaProgress, shard::history::local_pieces::LocalPieces};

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
    let inventory =
        |files: Vec<(Piece, u64)>| Inventory {
            incarnation: Incarnation(1),
            number: 1,
            state: ReplicaProgress {
                in_log: 1..1,
                first_unwritten: 1,
                ..ReplicaProgress::default()
            },
            since: None,
            gone: Vec::new(),
            pieces: BTreeMap::from_iter(files.into_iter().map(|(piece, build)| {
                (PieceId { segment, piece }, piece.description(&parts(build)))
            })),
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

fn inventory(state: ReplicaProgress, pieces: impl IntoIterator<Item = PieceId>) -> Inventory {
    let pieces = pieces
        .into_iter()
        .map(|id| (id, id.piece.description(&DURABLE)))
        .collect();
    Inventory {
        incarnation: Incarnation(1),
        number: 1,
        state,
        since: None,
        pieces,
        gone: Vec::new(),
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
        purged: 0,
    });
    for id in compacted {
        manifest.apply(ManifestChange::Compact(id));
        manifest.apply(ManifestChange::MarkDurable(id, durable));
    }
    let with = |segments: &[SegmentId], piece| {
        let state = ReplicaProgress {
            in_log: 4..4,
            first_unwritten: 4,
            ..ReplicaProgress::default()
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
        let state = ReplicaProgress {
            in_log: 1..1,
            first_unwritten: 1,
            ..ReplicaProgress::default()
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
    let held = SERVERS.map(|_| inventory(ReplicaProgress::default(), []));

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
                ReplicaProgress {
                    in_log: 0..1,
                    synced_flushes,
                    ..ReplicaProgress::default()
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
