//! Server 5 is replaced while its first process is frozen, or comes back on a copy of its disk.

use std::mem::swap;

use directory::ServerId;
use wrenfield_replication::SavedLog;

use crate::bench::{ALL, Bench, Server};

pub fn commits(bench: &mut Bench, leader: u16, peers: &[u16], data: &'static str) -> bool {
    bench.lose_mail();
    for _ in 0..2 {
        bench.propose(leader, data);
        bench.work(leader, peers);
    }
    bench.server(leader).applied.iter().any(|it| it == data)
}

/// Every replica has applied the mark of the second process. Returns the first.
fn replaced() -> (Bench, Server) {
    let mut bench = Bench::founded();
    let frozen = bench.replace(5);
    (0..3).for_each(|_| bench.work(1, &ALL));
    assert!(bench.status(5).recovered);
    (bench, frozen)
}

#[test]
fn a_replaced_process_and_its_replacement_cannot_both_complete_a_quorum() {
    let (mut bench, mut other) = replaced();
    bench.forget_leader(&[4, 5]);
    bench.elect(3, &[4, 5]);
    bench.work(3, &[4, 5]);
    assert!(commits(&mut bench, 3, &[4, 5], "south"));

    swap(bench.server(5), &mut other);
    assert!(!commits(&mut bench, 1, &[2, 5], "north"));
    // By now these three hold a new mark for it, which they must not take for committed.
    for candidate in [2, 5, 1] {
        bench.tick(1, 12);
        bench.forget_leader(&[2, 5]);
        bench.elect(candidate, &[1, 2, 5]);
        assert!(!bench.leads(candidate));
    }
}

#[test]
fn a_replaced_process_takes_its_vote_back_if_three_others_agree() {
    let (mut bench, mut other) = replaced();
    swap(bench.server(5), &mut other);
    (0..3).for_each(|_| bench.work(1, &[2, 3, 5]));
    assert!(commits(&mut bench, 1, &[2, 5], "by the first"));

    swap(bench.server(5), &mut other);
    assert!(!commits(&mut bench, 1, &[2, 5], "by the second"));
}

#[test]
fn a_late_message_from_a_dead_process_does_not_take_the_vote_from_the_live_one() {
    let mut bench = Bench::founded();
    bench.tick(1, 1);
    let heartbeat = bench.intercept(1, 5);
    bench.deliver(1, 5, heartbeat);
    let late_reply = bench.intercept(5, 1);
    bench.replace(5);
    (0..3).for_each(|_| bench.work(1, &ALL));

    bench.deliver(5, 1, late_reply);
    bench.tick(1, 1);
    assert!(commits(&mut bench, 1, &[2, 5], "acknowledged"));
}

#[test]
fn a_known_copy_and_two_empty_disks_are_no_quorum() {
    // One that nobody knows to be a copy is a third lost disk, and shows that nothing else stops the election.
    for is_known in [true, false] {
        let mut bench = Bench::founded();
        let (copy, _) = bench.machine(5);
        assert!(commits(&mut bench, 1, &[2, 5], "acknowledged"));
        bench.start(1, SavedLog::default());
        bench.start(2, SavedLog::default());
        bench.start(5, copy);
        if is_known {
            bench.server(5).replica.note_is_a_copy();
        }
        bench.forget_leader(&[4]);
        bench.elect(3, &ALL);
        assert_eq!(bench.leads(3), !is_known);
    }
}

#[test]
fn two_processes_that_take_the_vote_from_each_other_cost_only_that_vote() {
    let (mut bench, mut other) = replaced();
    for data in ["first", "second", "third", "fourth"] {
        swap(bench.server(5), &mut other);
        (0..3).for_each(|_| bench.work(1, &ALL));
        assert!(commits(&mut bench, 1, &[2, 3], data));
    }
}

/// Only the three that saved "acknowledged" are lost, and the first machine of server 5 starts on `former`.
fn lose_three(bench: &mut Bench, former: SavedLog) {
    assert!(commits(bench, 1, &[2, 5], "acknowledged"));
    bench.start(1, SavedLog::default());
    bench.start(2, SavedLog::default());
    bench.start(5, former);
    bench.forget_leader(&[4]);
    bench.elect(3, &ALL);
}

pub fn reboot(bench: &mut Bench, ids: &[u16]) {
    for &id in ids {
        let (log, _) = bench.machine(id);
        bench.start(id, log);
    }
}

#[test]
fn a_replaced_machine_that_reboots_is_not_the_third_disk_of_a_quorum() {
    let (mut bench, frozen) = replaced();
    lose_three(&mut bench, frozen.log);
    assert!(!bench.leads(3), "it leads without an acknowledged entry");
    assert_eq!(bench.status(3).blank, [1, 2, 5].map(ServerId));

    let mut never_replaced = Bench::founded();
    let (old, _) = never_replaced.machine(5);
    lose_three(&mut never_replaced, old);
    assert!(never_replaced.leads(3), "something else stops the election");
}

#[test]
fn nor_is_it_once_it_holds_the_marks_of_a_replacement_that_has_often_restarted() {
    let (mut bench, mut other) = replaced();
    for _ in 0..4 {
        reboot(&mut bench, &[5]);
        (0..3).for_each(|_| bench.work(1, &ALL));
    }
    swap(bench.server(5), &mut other);
    reboot(&mut bench, &[5]);
    bench.propose(1, "to prompt an append");
    // The leader takes no tick, and so makes no mark.
    (0..8).for_each(|_| bench.round_trip(1, &ALL));
    assert_eq!(bench.machine(5).0.entries, bench.machine(1).0.entries);
    swap(bench.server(5), &mut other);

    lose_three(&mut bench, other.log);
    assert!(!bench.leads(3), "it leads without an acknowledged entry");
}

#[test]
fn a_former_disk_that_has_joined_again_counts_after_a_blackout() {
    let (mut bench, frozen) = replaced();
    bench.start(5, frozen.log);
    while !bench.status(5).recovered {
        bench.tick(1, 1);
        bench.round_trip(1, &ALL);
    }
    reboot(&mut bench, &ALL);
    bench.start(1, SavedLog::default());
    bench.start(2, SavedLog::default());
    bench.elect(3, &ALL);
    assert!(bench.leads(3));
}

#[test]
fn sound_disks_that_lack_their_last_marks_count_after_a_blackout() {
    let mut bench = Bench::after_a_blackout();
    bench.elect(1, &ALL);
    (0..4).for_each(|_| bench.round_trip(1, &ALL));
    bench.tick(1, 1);
    bench.round_trip(1, &[2]);
    assert!(bench.server(1).log.entries.len() >= bench.server(3).log.entries.len() + 5);
    reboot(&mut bench, &ALL);
    bench.elect(1, &ALL);
    assert!(bench.leads(1));
}

#[test]
fn three_servers_that_start_without_their_disks_count_once_they_have_them_back() {
    let mut bench = Bench::founded();
    let disks = [3, 4, 5].map(|id| (id, bench.replace(id).log));
    (0..2).for_each(|_| bench.work(1, &ALL));
    disks.into_iter().for_each(|(id, log)| bench.start(id, log));
    reboot(&mut bench, &[1, 2]);
    bench.elect(1, &ALL);
    assert!(bench.leads(1));
}
