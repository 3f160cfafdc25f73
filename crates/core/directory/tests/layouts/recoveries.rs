//! What `recover` makes of a split whose parent or child has no replica left.

use wire::ShardId;
use wrenfield_directory::{
    Child, Layout, LogId, LogPosition, ReplicaReports, ReplicaStage, ReplicaState, ServerId,
    Statements,
};

use crate::found;

const PARENT: ShardId = ShardId(0);

/// The layout after a split of the first root, and the two children.
fn split() -> (Layout, [Child; 2]) {
    let mut layout = found(&[1; 5]).unwrap();
    let children = [1, 2].map(|serial| Child {
        id: ShardId::new(PARENT.prefix(), serial),
        initial_voters: layout.shards[&PARENT].placement.initial_voters,
        log_number: 7,
    });
    layout.note_closed(PARENT, children, 0);
    (layout, children)
}

/// Returns the open shards under the first root, and those that are replaced.
fn recover(
    seen: &[&Layout],
    given_up: &[ShardId],
    held: &[(ShardId, ReplicaStage)],
) -> (Vec<ShardId>, Vec<ShardId>) {
    let mut layout = found(&[1; 5]).unwrap();
    layout.unsafe_recoveries.shards = given_up
        .iter()
        .map(|id| (*id, Default::default()))
        .collect();
    let state = |&(shard, stage)| ReplicaState {
        log: LogId::Shard(shard),
        applied: LogPosition {
            index: 1,
            ..LogPosition::default()
        },
        voters: (1..=5).map(ServerId).collect(),
        others: Default::default(),
        electorates: Default::default(),
        stage,
        candidacy: wrenfield_directory::Candidacy::Moot,
    };
    let mut replicas = ReplicaReports::from([(ServerId(1), held.iter().map(state).collect())]);
    replicas.insert(ServerId(2), layout.states_of_the_given_up(seen, &replicas));
    let recovery = layout.place_as_found([&replicas; 2], &Statements::default(), 1);
    assert!(layout.is_well_formed());
    let open = layout
        .open_shards()
        .filter(|it| it.prefix() == PARENT.prefix());
    (open.collect(), recovery.abandoned.into_iter().collect())
}

#[test]
fn the_children_of_a_parent_that_was_given_up_are_kept_though_a_thief_lists_others() {
    let (seen, children) = split();
    let mut forged = found(&[1; 5]).unwrap();
    let id = ShardId::new(PARENT.prefix(), 9);
    forged.note_closed(PARENT, [children[0], Child { id, ..children[1] }], 0);
    let ids = children.map(|it| it.id);
    let held = ids.map(|id| (id, ReplicaStage::Open));

    let outcome = recover(&[&forged, &seen, &forged], &[PARENT], &held);
    assert_eq!(outcome, (ids.into(), vec![]));
}

/// Its successor would begin from the parent's sessions, and answer as if the child had never saved or revoked anything.
#[test]
fn a_child_that_was_given_up_is_not_taken_for_a_thiefs() {
    let (seen, children) = split();
    let ids = children.map(|it| it.id);
    let held = [
        (PARENT, ReplicaStage::Closed(children)),
        (ids[1], ReplicaStage::Open),
    ];

    assert_eq!(recover(&[&seen], &ids[..1], &held), (ids.into(), vec![]));
    // With no word of it, as when `--abandon` has hidden what is left of its log, it is replaced.
    assert_eq!(recover(&[&seen], &[], &held).1, ids[..1]);
}
