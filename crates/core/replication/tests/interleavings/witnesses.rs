//! Server 5 has a full disk, so it answers heartbeats and saves nothing.

use directory::ServerId;

use crate::bench::{ALL, Bench};
use crate::replaced::{commits, reboot};

/// Server 1 leads for a few ticks, and hears `savers` and the witness.
fn lead(bench: &mut Bench, savers: &[u16]) {
    bench.server(1).replica.note_full_disks([ServerId(5)]);
    for _ in 0..4 {
        bench.tick(1, 1);
        let mut mail = bench.intercept(1, 5);
        mail.retain(|it| !it.has_entries());
        bench.deliver(1, 5, mail);
        bench.round_trip(1, &[5]);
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
fn a_recovered_voter_is_no_witness() {
    let mut bench = Bench::founded();
    reboot(&mut bench, &[2, 3]);
    expect_no_commit(bench);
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
    expect_no_commit(bench);
}

fn expect_no_commit(mut bench: Bench) {
    bench.propose(1, "early");
    (0..3).for_each(|_| lead(&mut bench, &[2, 3, 4]));
    assert!(bench.leads(1));
    assert!(bench.server(1).applied.is_empty());
}
