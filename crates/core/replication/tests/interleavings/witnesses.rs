//! Server 5 has a full disk, so it answers heartbeats and saves nothing.

use directory::ServerId;
use wrenfield_replication::Message;

use crate::bench::{ALL, Bench, Server};
use crate::replaced::{commits, reboot};

/// Server 1 leads for a few ticks, and hears `savers` and the witness.
fn lead(bench: &mut Bench, savers: &[u16]) {
    lead_and_send(bench, savers, |it| !it.has_entries());
}

fn lead_and_send(bench: &mut Bench, savers: &[u16], reaches_the_witness: fn(&Message) -> bool) {
    bench.server(1).replica.note_full_disks([ServerId(5)]);
    for _ in 0..4 {
        bench.tick(1, 1);
        let mut mail = bench.intercept(1, 5);
        mail.retain(reaches_the_witness);
        bench.deliver(1, 5, mail);
        let answers = bench.intercept(5, 1);
        bench.deliver(5, 1, answers);
        (0..4).for_each(|_| bench.round_trip(1, savers));
    }
}

#[test]
fn after_a_blackout_four_commit_with_the_word_of_the_fifth_and_not_without() {
    let mut bench = Bench::after_a_blackout();
    bench.forget_leader(&ALL);
    bench.elect(1, &ALL);
    bench.server(1).replica.note_full_disks([ServerId(5)]);
    bench.work(1, &[2, 3, 4]);
    assert!(bench.leads(1) && !bench.status(1).recovered);

    lead(&mut bench, &[2, 3, 4]);
    assert!(commits(&mut bench, 1, &[2, 3], "after"));
    assert!(!bench.status(5).recovered);
}

/// It could go on without the entry, with the former machines of servers 2 and 3.
#[test]
fn without_a_pledge_a_recovered_voter_is_no_witness() {
    let mut bench = Bench::founded();
    reboot(&mut bench, &[2, 3]);
    expect_no_commit(&mut bench);
}

/// It would be recovered by a part of the log that ends before the entry.
#[test]
fn nor_is_one_that_the_log_has_marked() {
    let mut bench = Bench::founded();
    reboot(&mut bench, &[5]);
    bench.server(5).disk_is_stuck = true;
    bench.work(1, &ALL);
    assert!(!bench.status(5).recovered);
    reboot(&mut bench, &[2, 3]);
    expect_no_commit(&mut bench);
}

/// The witness answers every heartbeat, but no request for a pledge reaches it.
fn expect_no_commit(bench: &mut Bench) {
    bench.propose(1, "early");
    (0..3).for_each(|_| lead_and_send(bench, &[2, 3, 4], Message::is_heartbeat));
    assert!(bench.leads(1));
    assert!(bench.server(1).applied.is_empty());
}

/// Servers 2 and 3 start on other machines, from snapshots. Returns the first machines, which are frozen.
fn move_2_and_3(bench: &mut Bench) -> [Server; 2] {
    [2, 3].map(|id| {
        let frozen = bench.replace(id);
        bench.start(id, frozen.log.clone());
        frozen
    })
}

fn commits_beside_the_witness(bench: &mut Bench) -> bool {
    bench.propose(1, "acknowledged");
    (0..3).for_each(|_| lead(bench, &[2, 3, 4]));
    bench.server(1).applied == ["acknowledged"]
}

/// The frozen machines wake, and hear only each other and server 5.
fn elects_a_stale_log(bench: &mut Bench, frozen: [Server; 2]) -> bool {
    for (id, machine) in [2, 3].into_iter().zip(frozen) {
        *bench.server(id) = machine;
    }
    [2, 3, 2, 3].into_iter().any(|candidate| {
        (0..4).for_each(|_| bench.forget_leader(&[2, 3, 5]));
        bench.elect(candidate, &[2, 3, 5]);
        bench.leads(candidate)
    }) || (0..20).any(|_| {
        bench.forget_leader(&[2, 3]);
        bench.lose_mail();
        bench.work(5, &[2, 3]);
        bench.leads(5)
    })
}

/// The third restart pushes the first out of its proof. So the leader's log, which marks that run, refuses the proof,
/// and the frozen machines' logs accept it.
#[test]
fn a_witness_whose_process_has_restarted_three_times_loses_no_entry() {
    for is_asked in [false, true] {
        let mut bench = Bench::founded();
        let frozen = move_2_and_3(&mut bench);
        bench.resume(5, bench.machine(5));
        let entries = bench.server(1).log.entries.len();
        while bench.server(1).log.entries.len() == entries {
            (0..4).for_each(|_| bench.round_trip(1, &[4, 5]));
            bench.tick(1, 1);
        }
        bench.lose_mail();
        (0..2).for_each(|_| bench.resume(5, bench.machine(5)));

        match is_asked {
            true => assert!(commits_beside_the_witness(&mut bench)),
            false => expect_no_commit(&mut bench),
        }
        // So it is the pledge that stops the election.
        assert_eq!(elects_a_stale_log(&mut bench, frozen), !is_asked);
    }
}

fn pledged() -> (Bench, [Server; 2]) {
    let mut bench = Bench::founded();
    let frozen = move_2_and_3(&mut bench);
    assert!(commits_beside_the_witness(&mut bench));
    (bench, frozen)
}

#[test]
fn a_recovered_witness_keeps_its_pledge() {
    let (mut bench, frozen) = pledged();
    assert!(bench.status(5).recovered);
    assert!(!elects_a_stale_log(&mut bench, frozen));
}

#[test]
fn so_does_the_next_process_on_its_machine() {
    let (mut bench, frozen) = pledged();
    bench.resume(5, bench.machine(5));
    assert!(!elects_a_stale_log(&mut bench, frozen));
}

#[test]
fn it_still_stands_in_for_two_others_and_leaves_a_proof_once_it_has_caught_up() {
    let (mut bench, _) = pledged();
    bench.forget_leader(&[3, 5]);
    bench.elect(2, &[3, 5]);
    bench.work(2, &[3, 5]);
    assert!(commits(&mut bench, 2, &[3, 5], "with room"));
    assert!(bench.machine(5).1.is_some());
}
