//! The log has left servers 1 to 5 behind, and they come back. Servers 1 and 2 missed the move.

use directory::{LogPosition, ServerId};
use wrenfield_replication::{Roster, SavedLog};

use crate::bench::{ALL, Bench};

const NEWCOMERS: [u16; 5] = [6, 7, 8, 9, 10];

/// Server 1 still believes that it leads. Returns what server 3's disk held before the move.
fn moved() -> (Bench, SavedLog) {
    let mut bench = Bench::founded();
    let old_disk = bench.server(3).log.clone();
    NEWCOMERS
        .into_iter()
        .for_each(|id| bench.start(id, SavedLog::default()));
    bench.forget_leader(&[4, 5]);
    bench.elect(3, &[4, 5]);
    let (present, target) = (Vec::from_iter(3..=10), NEWCOMERS.map(ServerId));
    for _ in 0..20 {
        for &id in &present {
            if bench.leads(id) {
                bench.server(id).replica.reconfigure(target);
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
    for (removed, candidate) in [&[][..], &[5], &[4, 5]]
        .into_iter()
        .flat_map(|it| [(it, 1), (it, 2)])
    {
        let (mut bench, _) = moved();
        ALL[2..]
            .iter()
            .for_each(|&id| bench.start(id, SavedLog::default()));
        ALL.into_iter().for_each(|id| bench.remove(id, removed));
        assert_nobody_commits(&mut bench, candidate);
    }
}

#[test]
fn entries_from_a_deposed_leader_do_not_make_an_empty_disk_count() {
    let (mut bench, _) = moved();
    ALL[2..]
        .iter()
        .for_each(|&id| bench.start(id, SavedLog::default()));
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
        let settled_at = bench.server(6).replica.position();
        bench.start(3, old_disk);
        bench.server(3).replica.set_roster(Roster {
            settled_at,
            ..Roster::default()
        });
        [4, 5]
            .into_iter()
            .for_each(|id| bench.start(id, SavedLog::default()));
        assert_nobody_commits(&mut bench, candidate);
    }
}

/// Beyond the limit: server 3 is restored from before the move, and the first five elect it, in many terms.
fn revived() -> Bench {
    let (mut bench, old_disk) = moved();
    [4, 5]
        .into_iter()
        .for_each(|id| bench.start(id, SavedLog::default()));
    bench.start(3, old_disk);
    for _ in 0..8 {
        ALL.into_iter()
            .for_each(|id| bench.start(id, bench.machine(id).0));
        bench.campaign(3);
        (0..3).for_each(|_| bench.work(3, &ALL));
    }
    bench.propose(3, "revived");
    bench.work(3, &ALL);
    assert_eq!(bench.server(3).applied, ["revived"]);
    assert!(bench.status(3).term > bench.status(6).term);
    bench
}

#[test]
fn a_revived_leader_stands_down_for_good_when_the_directory_tells_of_the_move() {
    let mut bench = revived();
    let settled_at = bench.server(6).replica.position();
    bench.server(3).replica.set_roster(Roster {
        settled_at,
        ..Roster::default()
    });
    assert!(!bench.leads(3) && bench.status(3).forked);
    (0..10).for_each(|_| bench.work(3, &ALL));
    assert!(!bench.leads(3));
}

#[test]
fn or_no_longer_lists_it() {
    let mut bench = revived();
    let roster = Roster {
        holders: NEWCOMERS.map(ServerId).into(),
        ..Roster::default()
    };
    bench.server(3).replica.set_roster(roster);
    (0..10).for_each(|_| bench.work(3, &ALL));
    assert!(!bench.leads(3));
}

#[test]
fn or_when_it_meets_a_replica_that_has_made_the_move_which_it_does_not_disturb() {
    let mut bench = revived();
    let before = (bench.status(6).term, bench.machine(6).0);
    bench
        .server(3)
        .replica
        .reconfigure([1, 2, 3, 4, 6].map(ServerId));
    (0..10).for_each(|_| bench.work(3, &[1, 2, 4, 5, 6]));
    assert!(!bench.leads(3));
    assert_eq!((bench.status(6).term, bench.machine(6).0), before);
}

#[test]
fn its_followers_leave_it_when_they_hear_of_the_move() {
    let mut bench = revived();
    let settled_at = LogPosition {
        generation: 4,
        term: 1,
        index: 1000,
    };
    for id in [1, 2, 4] {
        bench.server(id).replica.set_roster(Roster {
            settled_at,
            ..Roster::default()
        });
    }
    bench.propose(3, "later");
    bench.work(3, &ALL);
    assert_eq!(bench.server(3).applied, ["revived"]);
}

#[test]
fn its_checkpoint_is_refused_by_whoever_knows_of_the_move_however_far_it_has_got() {
    let mut bench = revived();
    let (settled_at, rightful) = (
        bench.server(6).replica.position(),
        bench.server(6).replica.checkpoint(),
    );
    while bench.server(3).replica.applied() <= settled_at.index {
        bench.propose(3, "later");
        bench.work(3, &ALL);
    }
    let forked = bench.server(3).replica.checkpoint();
    assert!(bench.server(6).replica.is_of_a_fork(&forked));

    bench.start(7, SavedLog::default());
    let empty = &mut bench.server(7).replica;
    empty.set_roster(Roster {
        settled_at,
        ..Roster::default()
    });
    assert!(empty.is_of_a_fork(&forked) && !empty.is_of_a_fork(&rightful));
}

#[test]
fn a_replica_that_has_committed_what_its_leader_lacks_falls_silent() {
    let (mut bench, mut other) = (Bench::founded(), Bench::founded());
    other.forget_leader(&[2, 3, 4]);
    other.elect(2, &[3, 4]);
    other.propose(2, "forked");
    (0..2).for_each(|_| other.work(2, &[3, 4]));
    other.propose(2, "and saved as committed");
    other.work(2, &[3, 4]);
    for _ in 0..10 {
        bench.propose(1, "acknowledged");
    }
    bench
        .server(1)
        .replica
        .reconfigure([1, 2, 3, 4, 6].map(ServerId));
    bench.work(1, &ALL);

    bench.start(3, other.machine(3).0);
    for leader in [2, 4] {
        bench.forget_leader(&[1, 2, 4, 5]);
        bench
            .server(1)
            .replica
            .transfer_leadership(Some(ServerId(leader)));
        (0..10).for_each(|_| [1, 2, 4].into_iter().for_each(|id| bench.work(id, &ALL)));
    }
    assert!(bench.status(3).forked);
}
