//! Three of the five are gone for good.

use std::collections::BTreeSet;

use directory::ServerId;
use wrenfield_replication::{Roster, SavedLog};

use crate::MIB;
use crate::bench::{ALL, Bench};

const LOST: [u16; 3] = [1, 2, 3];

fn servers(ids: &[u16]) -> BTreeSet<ServerId> {
    ids.iter().copied().map(ServerId).collect()
}

fn unsafe_recovery(bench: &mut Bench, lost: &[u16], left: &[u16]) {
    for &id in left {
        let (removed, holders) = (servers(lost), servers(&[lost, left].concat()));
        let roster = Roster {
            abandoned: removed.clone(),
            removed,
            holders,
            ..Roster::default()
        };
        bench.server(id).replica.set_roster(roster);
    }
    bench.lose_mail();
}

#[test]
fn two_voters_elect_nobody_until_the_loss_is_accepted_and_then_keep_all_that_either_has() {
    let mut bench = Bench::founded();
    bench.propose(1, "kept");
    bench.work(1, &[2, 4]);
    bench.propose(1, "lost");
    bench.work(1, &[2, 3]);
    [4, 5].into_iter().for_each(|id| bench.remove(id, &LOST));
    bench.forget_leader(&[4, 5]);
    bench.elect(4, &ALL);
    assert!(!bench.leads(4));

    unsafe_recovery(&mut bench, &LOST, &[4, 5]);
    bench.elect(5, &[4]);
    assert!(!bench.leads(5));
    bench.elect(4, &[5]);
    bench.propose(4, "too soon");
    bench.work(4, &[5]);
    bench.propose(4, "later");
    bench.work(4, &[5]);
    assert_eq!(bench.server(5).applied, ["kept", "later"]);
    assert!(bench.server(4).replica.is_short());
}

#[test]
fn the_last_voter_goes_on_alone() {
    let mut bench = Bench::founded();
    unsafe_recovery(&mut bench, &[1, 2, 3, 4], &[5]);
    bench.tick(5, 40);
    bench.propose(5, "alone");
    assert_eq!(bench.server(5).applied, ["alone"]);
}

#[test]
fn a_learner_that_has_committed_more_than_the_voters_left_is_not_overruled() {
    let mut bench = Bench::founded();
    bench.start(6, SavedLog::default());
    bench
        .server(1)
        .replica
        .reconfigure([1, 2, 3, 4, 6].map(ServerId));
    bench.propose(1, "only the learner has this");
    (0..2).for_each(|_| bench.work(1, &[2, 3, 6]));
    assert_eq!(bench.server(6).applied.len(), 1);

    unsafe_recovery(&mut bench, &LOST, &[4, 5, 6]);
    bench.elect(4, &[5, 6]);
    assert!(!bench.leads(4));
    assert_eq!(bench.status(4).waiting_for, [ServerId(6)]);

    bench.start(6, SavedLog::default());
    bench.elect(4, &[5, 6]);
    assert!(bench.leads(4));
}

/// Figure 8 of the Raft paper: a log that ends in a later term may still lack a committed entry.
#[test]
fn a_voter_with_a_later_log_does_not_overrule_what_the_other_has_committed() {
    let mut bench = Bench::founded();
    // Large enough to travel alone.
    bench.propose(1, vec![0; MIB]);
    bench.forget_leader(&[2, 3, 5]);
    bench.elect(5, &[2, 3]);
    assert!(bench.leads(5));
    bench.lose_mail();

    // Server 1 is elected again, and commits its old entry. Server 4 hears of that, but of no new entry.
    bench.tick(1, 12);
    bench.forget_leader(&[4]);
    (0..2).for_each(|_| bench.elect(1, &[2, 3, 4]));
    bench.work(1, &[2, 3]);
    let entries = bench.server(4).log.entries.len();
    while bench.server(4).log.entries.len() == entries {
        bench.tick(1, 1);
        bench.round_trip(1, &[2, 3, 4]);
    }
    bench.lose_mail();
    bench.tick(1, 1);
    bench.round_trip(1, &[4]);
    assert_eq!(
        (
            bench.server(4).applied.len(),
            bench.server(4).log.entries.len()
        ),
        (1, entries + 1)
    );

    unsafe_recovery(&mut bench, &LOST, &[4, 5]);
    bench.forget_leader(&[4]);
    (0..3).for_each(|_| bench.elect(5, &[4]));
    assert!(!bench.leads(5));
}
