//! Who begins a shard again, once it has been given up.

use wire::ShardId;
use wrenfield_directory::{
    Candidacy, Layout, LogId, LogPosition, ReplicaReports, ReplicaStage, ReplicaState, ServerId,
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
