//! The log has left servers 1 to 5 behind, and they come back. Servers 1 and 2 missed the move.

use directory::ServerId;
use wrenfield_replication::{Roster, SavedLog};

use crate::bench::{ALL, Bench};

const NEWCOMERS: [u16; 5] = [6, 7, 8, 9, 10];

/// Server 1 still believes that it leads. Returns what server 3's disk held before the move.
fn moved() -> (Bench, SavedLog) {
    let mut bench = Bench::founded();
    let old_disk = bench.server(3).log.clone();
    NEWCOMERS.into_iter().for_each(|id| bench.start(id, SavedLog::default()));
    bench.forget_leader(&[4, 5]);
    bench.elect(3, &[4, 5]);
    let (present, target) = (Vec::from_iter(3..=10), NEWCOMERS.map(ServerId));
    for _ in 0..20 {
        for &id in &present {
            if bench.leads(id) {
                bench.server(id).replica.steer(target);
                bench.work(id, &present);
            } else if bench.status(id).leader.is_none() {
                (0..4).for_each(|_| bench.round_trip(id, &present));
            }
        }
    }
    assert!(bench.server(6).replica.settled_on(target));
    bench.lose_mail();
    (bench, old_disk)
}

fn assert_nobody_commits(bench: &mut Bench, candidate: u16) {
    bench.propose(candidate, "revived");
    (0..10).for_each(|_| bench.work(candidate, &ALL));
    bench.propose(candidate, "revived");
    bench.work(candidate, &ALL);
    assert!(bench.server(candidate).applied.is_empty() && !bench.leads(candidate));
}

#[test]
fn empty_and_removed_former_voters_do_not_revive_the_old_five() {
    for (removed, candidate) in [&[][..], &[5], &[4, 5]].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let (mut bench, _) = moved();
        ALL[2..].iter().for_each(|&id| bench.start(id, SavedLog::default()));
        ALL.into_iter().for_each(|id| bench.remove(id, removed));
        assert_nobody_commits(&mut bench, candidate);
    }
}

#[test]
fn entries_from_a_deposed_leader_do_not_make_an_empty_disk_count() {
    let (mut bench, _) = moved();
    ALL[2..].iter().for_each(|&id| bench.start(id, SavedLog::default()));
    (0..2).for_each(|_| bench.work(1, &ALL));
    for id in ALL {
        let disk = bench.server(id).log.clone();
        assert!(!disk.entries.is_empty());
        bench.start(id, disk);
    }
    assert_nobody_commits(&mut bench, 1);
}

#[test]
fn an_old_disk_does_not_revive_them_once_it_knows_where_the_log_has_moved() {
    for candidate in [1, 2] {
        let (mut bench, old_disk) = moved();
        let settled_at = bench.server(6).replica.milestone();
        bench.start(3, old_disk);
        bench.server(3).replica.set_roster(Roster { settled_at, ..Roster::default() });
        [4, 5].into_iter().for_each(|id| bench.start(id, SavedLog::default()));
        assert_nobody_commits(&mut bench, candidate);
    }
}
