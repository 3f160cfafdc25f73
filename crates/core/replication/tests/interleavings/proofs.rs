//! Server 3 restarts with a proof, beside servers 1 and 2. Servers 4 and 5 are out of reach.

use directory::ServerId;
use wrenfield_replication::{Incarnation, Replica, Setup, quorum::RecoveryState};

use crate::bench::{ALL, Bench};

/// As the leader that it still believes itself to be, or by a new election.
fn commits_with_2_and_3(bench: &mut Bench, leader: u16) -> bool {
    bench.lose_mail();
    for _ in 0..20 {
        bench.propose(leader, "probe");
        bench.work(leader, &[1, 2, 3]);
        bench.forget_leader(&[3]);
    }
    bench
        .server(leader)
        .applied
        .iter()
        .any(|data| data == "probe")
}

/// Server 4 is elected and commits something, unknown to servers 1 and 2.
fn go_on_without_1_and_2(bench: &mut Bench) {
    bench.forget_leader(&[3, 5]);
    bench.elect(4, &[3, 5]);
    bench.work(4, &[3, 5]);
    bench.propose(4, "acknowledged");
    bench.work(4, &[3, 5]);
    assert_eq!(bench.server(3).applied, ["acknowledged"]);
}

#[test]
fn a_replica_on_the_disk_that_it_last_wrote_counts_at_once() {
    let mut bench = Bench::founded();
    bench.resume(3, bench.machine(3));
    assert!(commits_with_2_and_3(&mut bench, 1));
}

#[test]
fn a_proof_does_not_fit_a_disk_that_lacks_an_entry() {
    let mut bench = Bench::founded();
    let (old_disk, _) = bench.machine(3);
    bench.propose(1, "acknowledged");
    bench.work(1, &[3, 4]);
    bench.resume(3, (old_disk, bench.machine(3).1));
    assert!(!commits_with_2_and_3(&mut bench, 1));
}

#[test]
fn nor_one_that_lacks_only_a_vote() {
    let mut bench = Bench::founded();
    let (old_disk, _) = bench.machine(3);
    bench.forget_leader(&[3, 5]);
    bench.elect(4, &[3, 5]);
    assert!(bench.leads(4) && bench.server(3).log.entries == old_disk.entries);
    bench.resume(3, (old_disk, bench.machine(3).1));
    assert!(!commits_with_2_and_3(&mut bench, 1));
}

/// The deposed leader marks whoever it hears, which must not make the proof good.
#[test]
fn a_proof_is_refused_once_the_server_has_run_elsewhere_or_from_the_same_proof() {
    for keeps_proof in [false, true] {
        let mut bench = Bench::founded();
        let (disk, proof) = bench.machine(3);
        bench.resume(3, (disk.clone(), proof.filter(|_| keeps_proof)));
        (0..2).for_each(|_| bench.work(1, &ALL));
        go_on_without_1_and_2(&mut bench);

        bench.resume(3, (disk, proof));
        bench.work(1, &[2, 3]);
        bench.resume(3, bench.machine(3));
        assert!(!commits_with_2_and_3(&mut bench, 1));
    }
}

#[test]
fn a_late_message_from_its_former_machine_does_not_make_the_proof_good_again() {
    let mut bench = Bench::founded();
    bench.tick(1, 1);
    let heartbeat = bench.intercept(1, 3);
    bench.deliver(1, 3, heartbeat);
    let (late_reply, former_machine) = (bench.intercept(3, 1), bench.machine(3));
    bench.start(3, former_machine.0.clone());
    bench.work(1, &ALL);
    bench.deliver(3, 1, late_reply);
    bench.tick(1, 1);
    (0..3).for_each(|_| bench.round_trip(1, &[2, 4, 5]));
    bench.lose_mail();
    go_on_without_1_and_2(&mut bench);

    bench.resume(3, former_machine);
    assert!(!commits_with_2_and_3(&mut bench, 1));
}

#[test]
fn a_replica_that_was_still_recovering_leaves_no_proof() {
    let mut bench = Bench::founded();
    bench.start(3, bench.machine(3).0);
    assert_eq!(bench.machine(3).1, None);
}

#[test]
fn a_disk_that_is_behind_its_proof_is_blank_even_if_the_process_dies_before_it_has_saved_that() {
    let mut bench = Bench::founded();
    let (old_disk, _) = bench.machine(3);
    bench.propose(1, "acknowledged");
    bench.work(1, &[3, 4]);
    let setup = Setup {
        me: ServerId(3),
        incarnation: Incarnation(99),
        initial_voters: ALL.map(ServerId),
        seed: 0,
    };
    let mut short_lived = Replica::new(setup, None, old_disk.clone());
    short_lived.resume(bench.machine(3).1.unwrap());

    bench.resume(3, (old_disk, short_lived.proof()));
    assert_eq!(bench.server(3).replica.recovery(), RecoveryState::Blank);
    bench.start(3, bench.machine(3).0);
    assert_eq!(bench.server(3).replica.recovery(), RecoveryState::Blank);
}
