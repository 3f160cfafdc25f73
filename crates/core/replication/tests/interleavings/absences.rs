//! Server 5 falls silent, and is marked away.

use directory::ServerId;

use crate::bench::{ALL, Bench};
use crate::replaced::{commits, reboot};

const FOUR: [u16; 4] = [1, 2, 3, 4];

/// Server 1 leads for that many ticks, and hears only `peers`.
fn lead(bench: &mut Bench, peers: &[u16], ticks: usize, others_hear_it: bool) {
    for _ in 0..ticks {
        bench
            .server(1)
            .replica
            .mark_any_absentee(|_, _| others_hear_it);
        bench.tick(1, 1);
        (0..3).for_each(|_| bench.round_trip(1, peers));
    }
    bench.lose_mail();
}

fn with_one_away() -> Bench {
    let mut bench = Bench::founded();
    lead(&mut bench, &FOUR, 35, false);
    bench
}

fn elects(bench: &mut Bench, candidate: u16, voters: &[u16]) -> bool {
    bench.forget_leader(voters);
    bench.elect(candidate, voters);
    bench.leads(candidate)
}

#[test]
fn the_other_four_go_on_after_a_blackout_of_an_idle_log() {
    let mut bench = with_one_away();
    reboot(&mut bench, &FOUR);
    assert!(elects(&mut bench, 2, &FOUR));
    assert!(commits(&mut bench, 2, &FOUR, "after"));
}

#[test]
fn with_two_old_disks_they_wait_for_the_one_of_them_that_remembers() {
    let mut bench = with_one_away();
    let old = [1, 2].map(|id| (id, bench.server(id).log.clone()));
    assert!(commits(&mut bench, 1, &[2, 3], "kept"));
    old.into_iter().for_each(|(id, disk)| bench.start(id, disk));

    assert!(!elects(&mut bench, 4, &ALL));
    assert!(elects(&mut bench, 3, &FOUR));
    assert!(commits(&mut bench, 3, &FOUR, "after"));
    assert_eq!(bench.server(4).applied[0], "kept");
}

/// If it could, those two might go back to old disks as it is cut off, and the four would go on without the entry.
#[test]
fn it_cannot_commit_with_two_others_until_a_third_has_saved_its_return() {
    let mut bench = with_one_away();
    assert!(!commits(&mut bench, 1, &[2, 5], "early"));
    bench.tick(1, 12);
    for candidate in [1, 2, 5] {
        assert!(!elects(&mut bench, candidate, &[1, 2, 5]));
    }

    assert!(elects(&mut bench, 1, &[1, 2, 3, 5]));
    (0..3).for_each(|_| bench.work(1, &[2, 3, 5]));
    assert!(commits(&mut bench, 1, &[2, 5], "late"));
}

#[test]
fn a_log_that_holds_its_return_waits_for_it() {
    let mut bench = with_one_away();
    let old = [1, 2].map(|id| (id, bench.server(id).log.clone()));
    bench.work(1, &[2, 3, 5]);
    assert!(commits(&mut bench, 1, &[2, 5], "kept"));
    old.into_iter().for_each(|(id, disk)| bench.start(id, disk));
    // It now has the return, but has forgotten that it was committed.
    reboot(&mut bench, &[3]);

    for candidate in FOUR {
        assert!(!elects(&mut bench, candidate, &FOUR));
    }
    assert!(elects(&mut bench, 5, &ALL));
}

#[test]
fn its_own_word_shows_that_its_return_was_committed() {
    let mut bench = with_one_away();
    (0..2).for_each(|_| bench.work(1, &ALL));
    for id in [3, 4, 5] {
        bench.resume(id, bench.machine(id));
    }
    assert!(elects(&mut bench, 3, &[3, 4, 5]));
}

#[test]
fn it_is_the_third_copy_once_two_others_are_removed() {
    let mut bench = with_one_away();
    bench.remove(1, &[3, 4]);
    assert!(commits(&mut bench, 1, &[2, 5], "after"));
}

#[test]
fn no_voter_is_barred_for_a_short_silence_a_broken_link_or_a_lost_site() {
    for (heard, ticks, others_hear_it) in [
        (&FOUR[..], 25, false),
        (&FOUR, 100, true),
        (&[2, 3], 100, false),
    ] {
        let mut bench = Bench::founded();
        lead(&mut bench, heard, ticks, others_hear_it);
        assert!(
            commits(&mut bench, 1, &[4, 5], "at once"),
            "{heard:?} for {ticks}"
        );
    }
}

#[test]
fn coming_and_going_does_not_make_a_log_forget_that_a_process_was_replaced() {
    let mut bench = Bench::founded();
    let first = bench.replace(5);
    bench.start(5, first.log.clone());
    (0..3).for_each(|_| bench.work(1, &ALL));
    // The first process wakes and catches up, but never saves a new mark.
    *bench.server(5) = first;
    bench.propose(1, "news");
    (0..6).for_each(|_| bench.round_trip(1, &ALL));
    bench.server(5).disk_is_stuck = true;
    for _ in 0..4 {
        lead(&mut bench, &FOUR, 35, false);
        lead(&mut bench, &ALL, 10, false);
    }
    let seen = bench.status(1).followers[3];
    assert!(seen.live && !seen.recovered);
}

#[test]
fn status_names_it_only_if_its_return_would_help() {
    let mut bench = with_one_away();
    reboot(&mut bench, &[1, 2]);
    assert!(!elects(&mut bench, 1, &[1, 2]));
    assert_eq!(bench.status(1).waiting_for, [3, 4].map(ServerId));
    bench.remove(1, &[3, 4]);
    assert_eq!(bench.status(1).waiting_for, [ServerId(5)]);
}

#[test]
fn status_does_not_count_on_it_until_it_knows_of_its_return() {
    let mut bench = with_one_away();
    let is_counted_on = |bench: &Bench| {
        let mut followers = bench.status(1).followers.into_iter();
        let follower = followers.find(|it| it.server == ServerId(5)).unwrap();
        assert!(follower.live);
        follower.recovered
    };
    lead(&mut bench, &[2, 5], 3, false);
    assert!(!is_counted_on(&bench));
    // Its return commits, but it does not hear of that.
    bench.propose(1, "later");
    bench.tick(1, 1);
    let asked = bench.intercept(1, 5);
    bench.deliver(1, 5, asked);
    let answers = bench.intercept(5, 1);
    (0..6).for_each(|_| bench.round_trip(1, &FOUR));
    assert_eq!(bench.server(1).applied, ["later"]);
    bench.deliver(5, 1, answers);
    assert!(!bench.status(5).recovered);
    assert!(!is_counted_on(&bench));

    lead(&mut bench, &ALL, 10, false);
    assert!(is_counted_on(&bench));
}
