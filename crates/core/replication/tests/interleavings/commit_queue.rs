//! When a leader gets the proof of a commit, and when it must not.

use wrenfield_replication::CommitQueue;

use crate::bench::{ALL, Bench};

fn pop(queue: &mut CommitQueue<u8>, bench: &mut Bench) -> Option<u8> {
    Some(queue.pop_committed(&bench.server(1).replica)?.0)
}

fn propose(waiting: u8, bench: &mut Bench) -> CommitQueue<u8> {
    let mut queue = CommitQueue::new(bench.status(1).term);
    queue.next = waiting;
    let replica = &mut bench.server(1).replica;
    assert!(queue.propose("report".into(), replica).is_some());
    bench.end_turn(1);
    queue
}

#[test]
fn no_proof_is_given_until_three_servers_have_every_earlier_entry() {
    let mut bench = Bench::founded();
    let mut queue = propose(1, &mut bench);
    queue.next = 2;
    queue.propose_nothing(&mut bench.server(1).replica);

    bench.work(1, &[2]);
    assert_eq!(pop(&mut queue, &mut bench), None);

    bench.work(1, &[2, 3]);
    let popped = [(); 3].map(|()| pop(&mut queue, &mut bench));
    assert_eq!(popped, [Some(1), Some(2), None]);
}

#[test]
fn another_leaders_entry_at_the_same_index_is_no_proof() {
    let mut bench = Bench::founded();
    let applied = bench.server(1).replica.applied();
    let mut queue = propose(1, &mut bench);
    bench.lose_mail();

    bench.forget_leader(&ALL[1..]);
    bench.elect(2, &[3, 4]);
    bench.work(2, &ALL);

    assert!(bench.server(1).replica.applied() > applied);
    assert_eq!(pop(&mut queue, &mut bench), None);
}

/// Bugs 1300 and 1301.
#[test]
fn what_needs_no_entry_takes_one_round_trip_and_a_deposed_leader_never_says_it() {
    for is_deposed in [false, true] {
        let mut bench = Bench::founded();
        if is_deposed {
            bench.forget_leader(&[3, 4, 5]);
            bench.elect(3, &[4, 5]);
        }
        let mut queue = CommitQueue::new(bench.status(1).term);
        queue.next = 1;
        queue.propose_nothing(&mut bench.server(1).replica);
        bench.end_turn(1);
        assert_eq!(pop(&mut queue, &mut bench), None);

        bench.round_trip(1, &[2, 3]);

        assert_eq!(pop(&mut queue, &mut bench), (!is_deposed).then_some(1));
    }
}
