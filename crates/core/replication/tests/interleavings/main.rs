//! Orders of events too exact for the random simulation to find, played one message at a time.

mod absences;
mod bench;
mod commit_queue;
mod former_voters;
mod long_frames;
mod proofs;
mod replaced;
mod unsafe_recovery;
mod witnesses;

use bench::{ALL, Bench};
use bytes::Bytes;
use directory::ServerId;
use wrenfield_replication::Event;

const MIB: usize = 1 << 20;

#[test]
fn a_candidate_on_an_old_disk_is_not_elected_twice_in_one_term() {
    let mut bench = Bench::leaderless();
    let old_disk = bench.server(2).log.clone();
    bench.elect(2, &[3, 4]);
    assert!(bench.leads(2) && bench.status(2).term == 2);

    bench.start(2, old_disk);
    bench.elect(2, &ALL);
    assert!(!bench.leads(2));

    bench.elect(2, &ALL);
    assert!(bench.leads(2) && bench.status(2).term == 3);
}

#[test]
fn a_voter_that_restarts_does_not_vote_again_in_the_same_term() {
    let mut bench = Bench::leaderless();
    bench.campaign(3);
    bench.round_trip(3, &[4, 5]);
    let first_request = bench.intercept(3, 4);
    bench.campaign(2);
    bench.round_trip(2, &[4, 5]);
    let second_request = bench.intercept(2, 4);
    assert!(!first_request.is_empty() && !second_request.is_empty());
    bench.deliver(3, 4, first_request);

    for id in [4, 5] {
        let disk = bench.server(id).log.clone();
        bench.start(id, disk);
    }
    // With server 3 gone and server 5 recovering, this election turns on server 4's vote.
    bench.remove(2, &[3]);
    bench.deliver(2, 4, second_request);
    bench.round_trip(2, &[1, 4, 5]);
    assert!(!bench.leads(2));
}

#[test]
fn two_replicas_that_time_out_together_after_a_blackout_do_not_spoil_the_term() {
    let mut bench = Bench::after_a_blackout();
    bench.campaign(3);
    let weaker = ALL.map(|voter| (voter, bench.intercept(3, voter)));
    bench.campaign(2);
    let stronger = ALL.map(|voter| (voter, bench.intercept(2, voter)));

    // Every request arrives before any answer does.
    weaker
        .into_iter()
        .for_each(|(voter, request)| bench.deliver(3, voter, request));
    stronger
        .into_iter()
        .for_each(|(voter, request)| bench.deliver(2, voter, request));
    for (voter, candidate) in ALL.into_iter().flat_map(|voter| [(voter, 3), (voter, 2)]) {
        let answers = bench.intercept(voter, candidate);
        bench.deliver(voter, candidate, answers);
    }
    (0..2).for_each(|_| bench.round_trip(2, &ALL));

    assert!(bench.leads(2) && bench.status(2).term == 2);
}

#[test]
fn one_lost_vote_after_a_blackout_does_not_waste_the_term() {
    let mut bench = Bench::after_a_blackout();
    bench.campaign(2);
    bench.round_trip(2, &ALL);
    assert!(!bench.intercept(2, 5).is_empty());
    bench.round_trip(2, &ALL);
    assert!(!bench.leads(2));

    bench.tick(2, 2);
    bench.round_trip(2, &ALL);
    assert!(bench.leads(2) && bench.status(2).term == 2);
}

#[test]
fn a_pre_vote_that_overtakes_the_news_of_a_crash_is_answered_when_that_comes() {
    let mut bench = Bench::founded();
    // Time enough to stop backing the initial voter's campaign.
    for _ in 0..4 {
        ALL.into_iter().for_each(|id| bench.tick(id, 1));
        bench.round_trip(1, &ALL);
    }
    let hear_of_the_crash = |bench: &mut Bench, id| {
        bench.server(id).replica.leader_lost(ServerId(1));
        bench.end_turn(id);
    };
    hear_of_the_crash(&mut bench, 2);
    (0..2).for_each(|_| bench.round_trip(2, &[3, 4]));
    assert_eq!(bench.status(2).term, 1, "one voter's word deposes nobody");

    [3, 4]
        .into_iter()
        .for_each(|id| hear_of_the_crash(&mut bench, id));
    (0..2).for_each(|_| bench.round_trip(2, &[3, 4]));

    assert!(bench.leads(2));
}

#[test]
fn being_elected_does_not_make_a_replica_recovered() {
    let mut bench = Bench::leaderless();
    let old_disk = bench.server(2).log.clone();
    // Server 3 stands in term 3, and gets server 2's vote. Its request to server 4 is held up.
    for _ in 0..2 {
        bench.campaign(3);
        bench.round_trip(3, &[2, 4]);
    }
    bench.round_trip(3, &[2]);
    let late_request = bench.intercept(3, 4);

    // Server 2 forgets that vote, hears that server 3 is removed, and wins term 2 unanimously.
    bench.start(2, old_disk);
    bench.remove(2, &[3]);
    bench.elect(2, &[1, 4, 5]);
    bench.deliver(3, 4, late_request);
    bench.round_trip(3, &[4]);
    assert!(bench.leads(3) && bench.leads(2));

    // Each leader has two followers' ears in turn. Only the later may commit.
    bench.work(2, &[1, 5]);
    bench.propose(2, "overruled");
    bench.work(2, &[1, 5]);
    bench.work(3, &[4]);
    assert!(bench.server(2).applied.is_empty());
    bench.work(3, &[4, 5]);
    bench.propose(3, "kept");
    bench.work(3, &[4, 5]);
    assert_eq!(bench.server(5).applied, ["kept"]);
}

#[test]
fn nobody_is_elected_until_three_disks_hold_the_term() {
    for slow in [2, 3] {
        let mut bench = Bench::leaderless();
        bench.server(slow).disk_is_stuck = true;
        bench.elect(2, &[3, 4]);
        assert!(!bench.leads(2));

        bench.server(slow).replica.synced(u64::MAX);
        bench.end_turn(slow);
        bench.round_trip(2, &[3]);
        assert!(bench.leads(2));
    }
}

#[test]
fn the_sync_of_an_entry_does_not_ack_the_one_that_replaced_it() {
    let mut bench = Bench::founded();
    bench.server(5).disk_is_stuck = true;
    bench.propose(1, "replaced");
    bench.round_trip(1, &[5]);
    bench.forget_leader(&ALL[1..]);
    bench.elect(2, &[3, 4, 5]);
    let before_replacement = bench.server(5).batch;
    bench.round_trip(2, &[3, 5]);

    bench.server(5).replica.synced(before_replacement);
    bench.end_turn(5);
    bench.round_trip(2, &[3, 5]);
    assert_eq!(bench.server(2).replica.leading(), None);

    bench.server(5).replica.synced(u64::MAX);
    bench.end_turn(5);
    bench.round_trip(2, &[3, 5]);
    assert_eq!(bench.server(2).replica.leading(), Some(2));
}

#[test]
fn a_replica_that_installs_a_checkpoint_deposes_a_leader_from_before_it() {
    let mut bench = Bench::founded();
    bench.propose(1, "first");
    bench.work(1, &[2, 3, 4]);
    bench.forget_leader(&[2, 3, 4]);
    bench.elect(2, &[3, 4]);

    let checkpoint = bench.server(2).replica.checkpoint();
    assert!(bench.server(5).replica.install(&checkpoint));
    assert!(!bench.server(5).replica.install(&checkpoint));
    bench.tick(1, 1);
    bench.round_trip(1, &[5]);
    assert!(!bench.leads(1));
}

#[test]
fn a_refusal_that_arrives_again_much_later_does_not_strand_the_follower() {
    let mut bench = Bench::founded();
    bench.propose(1, "a");
    bench.intercept(1, 5);
    bench.tick(1, 2);
    bench.round_trip(1, &[5]);
    let probe = bench.intercept(1, 5);
    bench.deliver(1, 5, probe);
    let refusal = bench.intercept(5, 1);
    bench.deliver(5, 1, refusal.clone());
    bench.work(1, &ALL);

    // The leader is probing again, from where it was then, when the copy arrives.
    bench.propose(1, "b");
    bench.intercept(1, 5);
    bench.propose(1, "c");
    bench.round_trip(1, &[5]);
    bench.intercept(1, 5);
    bench.deliver(5, 1, refusal);
    (0..2).for_each(|_| bench.work(1, &ALL));
    assert_eq!(bench.server(5).applied, ["a", "b", "c"]);
}

#[test]
fn a_follower_takes_no_more_than_its_disk_may_owe() {
    let mut bench = Bench::founded();
    bench.server(5).disk_is_stuck = true;
    let huge = Bytes::from(vec![0; 8 * MIB]);
    for _ in 0..16 {
        bench.propose(1, huge.clone());
        bench.round_trip(1, &ALL);
    }
    assert_eq!(bench.server(5).replica.unsynced_bytes() / MIB, 64);

    bench.server(5).disk_is_stuck = false;
    bench.server(5).replica.synced(u64::MAX);
    // Each of these entries is far beyond its credit, so it takes a round trip of its own.
    (0..2).for_each(|_| bench.work(1, &ALL));
    assert_eq!(bench.server(5).applied.len(), 16);
}

#[test]
fn short_proposals_do_not_let_long_entries_out_beyond_a_followers_credit() {
    let mut bench = Bench::founded();
    for _ in 0..40 {
        bench.propose(1, vec![0; MIB / 4]);
        bench.round_trip(1, &[2, 3, 4]);
    }
    bench.lose_mail();
    bench.propose(1, "short");
    while bench.server(5).applied.is_empty() {
        bench.tick(1, 1);
        bench.round_trip(1, &ALL);
    }

    // Nothing that it is sent from here on is answered.
    for _ in 0..30 {
        bench.propose(1, "short");
        bench.round_trip(1, &[2, 3, 4]);
    }
    let sent = bench.intercept(1, 5);
    bench.deliver(1, 5, sent);
    let taken = bench.server(5).applied.len();
    assert!(taken < 5, "{taken}");

    (0..5).for_each(|_| bench.work(1, &ALL));
    assert_eq!(bench.server(5).applied.len(), 71);
}

#[test]
fn a_leader_keeps_only_so_much_log_for_a_follower_that_is_behind() {
    for (behind_mib, must_fetch) in [(90, false), (100, true)] {
        let mut bench = Bench::founded();
        let data = Bytes::from(vec![0; MIB]);
        for _ in 0..behind_mib {
            bench.propose(1, data.clone());
            bench.round_trip(1, &[2, 3, 4]);
        }
        let checkpoint = bench.server(1).replica.checkpoint();
        bench.server(1).replica.compact(&checkpoint);
        bench.lose_mail();

        (0..2).for_each(|_| bench.work(1, &ALL));
        let fetches = bench
            .server(5)
            .events
            .contains(&Event::NeedsCheckpoint { from: ServerId(1) });
        assert_eq!(
            (fetches, bench.server(5).applied.len() == behind_mib),
            (must_fetch, !must_fetch)
        );
        assert!(bench.server(1).log.entries.is_empty());
    }
}
