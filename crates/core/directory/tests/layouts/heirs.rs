//! Who begins a shard again, once it has been given up.

use std::collections::BTreeSet;

use wire::ShardId;
use wrenfield_directory::{
    Candidacy, Layout, LayoutError, LogId, LogPosition, ReplicaReports, ReplicaStage, ReplicaState,
    ServerId,
};

use crate::{everyone, found};

const SHARD: ShardId = ShardId(0);

fn replica(log: LogId, generation: u32) -> ReplicaState {
    ReplicaState {
        log,
        applied: LogPosition {
            generation,
            term: 1,
            index: 1,
        },
        voters: Default::default(),
        others: Default::default(),
        electorates: Default::default(),
        stage: ReplicaStage::Open,
        candidacy: Candidacy::Moot,
    }
}

/// The first heir is lost too, when a stand-in has a replica in this generation. Returns both heirs.
fn heirs_beside(generation: fn(&Layout) -> u32) -> [ServerId; 2] {
    let mut layout = found(&[2; 5]).unwrap();
    layout.removed = layout.shards[&SHARD].placement.holders.clone();
    let answer = |id| (id, vec![replica(LogId::Control, 0)]);
    let mut replicas = ReplicaReports::from_iter(everyone(&layout).into_iter().map(answer));
    layout.give_up_the_emptied(&replicas).unwrap();
    layout.list_heirs();
    let first = layout.heir_of(SHARD).unwrap();

    layout.removed.insert(first);
    replicas.remove(&first);
    let (&stand_in, states) = replicas.iter_mut().next().unwrap();
    states.push(replica(LogId::Shard(SHARD), generation(&layout)));
    let placement = layout.placement_mut(LogId::Shard(SHARD)).unwrap();
    placement.holders.insert(stand_in);
    layout.give_up_the_emptied(&replicas).unwrap();

    let second = layout.heir_of(SHARD).unwrap();
    assert_ne!(second, stand_in);
    [first, second]
}

/// Bug 3103.
#[test]
fn a_replica_of_the_log_that_was_given_up_does_not_stand_in_for_a_lost_heir() {
    let [first, second] = heirs_beside(|_| 1);
    assert_ne!(first, second);
}

#[test]
fn a_replica_of_the_heirs_own_log_does() {
    let [first, second] = heirs_beside(|layout| layout.new_log_of(SHARD).unwrap().generation);
    assert_eq!(first, second);
}

/// Plans a recovery after five holders are lost amid a move to or from five others, of which these are left.
fn plan_amid_a_move(
    left: impl Fn([BTreeSet<ServerId>; 2]) -> Vec<ReplicaState>,
) -> Result<Vec<ShardId>, LayoutError> {
    let mut layout = found(&[2; 5]).unwrap();
    let lost = layout.shards[&SHARD].placement.holders.clone();
    let kept = BTreeSet::from_iter(
        everyone(&layout)
            .into_iter()
            .filter(|it| !lost.contains(it)),
    );
    let placement = layout.placement_mut(LogId::Shard(SHARD)).unwrap();
    placement.holders.extend(&kept);
    let mut states = left([lost.clone(), kept.clone()]).into_iter();
    let answer = |id| {
        (
            id,
            Vec::from_iter(
                states
                    .next()
                    .into_iter()
                    .chain([replica(LogId::Control, 0)]),
            ),
        )
    };
    let replicas = ReplicaReports::from_iter(kept.into_iter().map(answer));
    layout.removed = lost;
    layout.give_up_the_emptied(&replicas)
}

fn standing(index: u64, electorates: &[BTreeSet<ServerId>]) -> ReplicaState {
    let state = replica(LogId::Shard(SHARD), 0);
    ReplicaState {
        voters: electorates[0].clone(),
        electorates: electorates.iter().cloned().collect(),
        candidacy: Candidacy::Stands(LogPosition {
            index,
            ..state.applied
        }),
        ..state
    }
}

/// Bug 3601. Each was to be "named as lost too", which would have given up a shard that was whole.
#[test]
fn voters_whose_five_learners_are_lost_may_lead() {
    let plan = plan_amid_a_move(|[lost, kept]| {
        let voter = ReplicaState {
            others: lost,
            ..standing(1, &[kept])
        };
        vec![voter; 5]
    });
    assert!(plan.is_ok_and(|given_up| !given_up.contains(&SHARD)));
}

/// Bug 3581.
#[test]
fn a_survivor_that_will_need_the_votes_of_five_lost_servers_is_named_unless_another_outdoes_it() {
    for (others_end, is_refused) in [(1, true), (2, false)] {
        let plan = plan_amid_a_move(|[lost, kept]| {
            vec![
                standing(2, &[kept.clone(), lost]),
                standing(others_end, &[kept]),
            ]
        });
        let is_named = matches!(plan, Err(LayoutError::AheadOfTheVoters(..)));
        assert_eq!(is_named, is_refused, "{plan:?}");
    }
}

/// The five outgoing voters are lost, and it has the only copy.
#[test]
#[should_panic(expected = "it must be named as lost too")]
fn known_issue_4086_a_shard_goes_on_from_an_incoming_voter_that_alone_survives_a_move() {
    let plan = plan_amid_a_move(|[lost, kept]| vec![standing(2, &[kept, lost])]);
    let goes_on = plan.is_ok_and(|given_up| !given_up.contains(&SHARD));
    assert!(goes_on, "it must be named as lost too");
}
