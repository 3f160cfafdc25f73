//! Each test plants one bug in the good history. Where a rule has an edge, it also shows that what falls just
//! on the right side of it passes.

use wire::Position;
use wrenfield_check::{
    Check, Status,
    record::{
        Asked, Attack, AttackKind, Datagram, Key, Note, Outcome, Packet, Reply, Returned, Seal,
        Seen,
    },
};

use crate::history::{AUDIT_MS, History, VAN, key, server, session, time};

#[test]
fn a_good_history_passes_every_check_on_evidence() {
    let verdict = History::good().judge();
    assert!(
        verdict.passed()
            && verdict
                .checks
                .iter()
                .all(|finding| finding.status == Status::Held),
        "{verdict}"
    );
}

#[test]
fn a_check_with_nothing_to_examine_says_so() {
    let verdict = History::empty().judge();
    assert!(
        verdict
            .checks
            .iter()
            .all(|finding| finding.status == Status::NoEvidence),
        "{verdict}"
    );
    assert!(
        verdict
            .to_string()
            .contains("0 checks held, 12 had no evidence"),
        "{verdict}"
    );
}

#[test]
fn an_ack_before_fsync_is_caught_on_the_disks_after_a_power_loss() {
    let everywhere = [
        server(1, 1),
        server(1, 2),
        server(2, 1),
        server(2, 2),
        server(3, 1),
    ];
    let after_power_loss = |reports| {
        let mut history = History::good();
        history.survey(1, 20_500, &everywhere, reports);
        history
    };
    after_power_loss(21).passes();
    after_power_loss(20).fails(
        &[Check::OnDisks],
        "21 reports were acknowledged by 20.500 s",
    );
}

#[test]
fn an_ack_before_fsync_is_caught_at_the_vehicles_next_packet() {
    let mut history = History::good();
    let packet = history.send(31_000, VAN, key(0, 1), 29);
    history.answer(31_020, VAN, packet, Outcome::Gap);
    history.fails(
        &[Check::TrueAcks],
        "a gap before report 29, but 30 were acknowledged before",
    );
}

#[test]
fn an_ack_after_two_copies_is_caught() {
    let mut history = History::good();
    history.survey(1, 20_500, &[server(1, 1), server(2, 1)], 21);
    history
        .disks
        .push((1, server(3, 1), VAN, history.position(VAN, 20)));
    history
        .disks
        .push((1, server(2, 1), VAN, history.position(VAN, 21)));
    history.fails(
        &[Check::OnDisks],
        "the disks that held them were [1.1, 2.1]",
    );

    // The third copy may be on a disk that was not read.
    let Some(Note::Survey { unread, .. }) = history.notes.last_mut() else {
        panic!("the survey's note is last")
    };
    unread.push(server(3, 3));
    history.passes();
}

#[test]
fn three_copies_in_one_site_are_caught() {
    let mut history = History::good();
    history.survey(1, 20_500, &[server(1, 1), server(1, 2), server(1, 3)], 21);
    history.fails(&[Check::OnDisks], "[1.1, 1.2, 1.3]");
}

#[test]
fn a_disk_with_the_wrong_bytes_is_caught() {
    let mut history = History::good();
    history.disks.push((
        0,
        server(3, 1),
        VAN,
        Position {
            next: 30,
            hash: [1; 16],
        },
    ));
    history.fails(
        &[Check::OnDisks],
        "server 3.1 holds 30 reports that are not those that were sent",
    );
}

#[test]
fn a_nonce_counter_that_restarts_at_zero_is_caught() {
    let mut history = History::good();
    history.nonce_counter = 0;
    history.retry(31_000, key(0, 1), 29, 30);
    history.fails(
        &[Check::Nonces],
        "to vehicle 0 at 0.020 s, and another to vehicle 1 at 31.020 s",
    );
}

#[test]
fn a_range_that_is_granted_twice_is_caught_though_its_salts_differ() {
    // The second process may begin among the first one's counts, or far from them.
    for start in [0, 1 << 20] {
        let mut history = History::good();
        history.nonce_counter = start;
        let mut datagram = history.seal();
        let Seal::Ack(nonce) = &mut datagram.seal else {
            unreachable!()
        };
        nonce[11] = 1;
        let (kind, bytes) = (AttackKind::Mutated, 148);
        history
            .attacks
            .push((31_000, 99, Attack::Sent { kind, bytes }));
        history
            .attacks
            .push((31_005, 99, Attack::Answered(datagram)));
        history.fails(&[Check::Nonces], "was granted twice");
    }
}

#[test]
fn welcomes_keys_may_begin_alike_but_not_be_the_same() {
    let with_keys_ending = |ends: [u8; 2]| {
        let mut history = History::good();
        for end in ends {
            let seal = Seal::Welcome([9, 9, 9, 9, 9, 9, end, 0, 0, 0, 0, 0]);
            let datagram = Datagram {
                seal,
                ..history.seal()
            };
            history
                .seen
                .push((31_000, VAN, Seen::Reply(datagram, Reply::Other)));
        }
        history
    };
    assert!(with_keys_ending([1, 100]).judge().passed());
    with_keys_ending([1, 1]).fails(&[Check::Nonces], "sealed one datagram");
}

#[test]
fn a_nonce_repeated_to_an_attacker_is_caught() {
    let mut history = History::good();
    history.nonce_counter = 0;
    let datagram = history.seal();
    history.attacks.push((
        31_000,
        99,
        Attack::Sent {
            kind: AttackKind::Mutated,
            bytes: 148,
        },
    ));
    history
        .attacks
        .push((31_005, 99, Attack::Answered(datagram)));
    history.fails(&[Check::Nonces], "another to an attacker at 31.005 s");
}

#[test]
fn a_key_accepted_for_15_seconds_after_a_forced_rekey_is_caught() {
    let retried_at = |at| {
        let mut history = History::good();
        history.retry(at, key(0, 0), 11, at.div_ceil(1000));
        history
    };
    retried_at(20_000).passes();
    retried_at(20_100).fails(&[Check::OldKeys], "replaced at 10.000 s by a forced rekey");
    retried_at(25_000).fails(&[Check::OldKeys], "a packet that came 15.000 s later");
}

#[test]
fn a_replay_under_a_dead_key_is_caught() {
    let mut history = History::good();
    history.replay(25_000, 3, Some(Outcome::Superseded));
    history.passes();
    history.replay(25_000, 3, Some(history.saved(VAN, 25, 0)));
    history.fails(&[Check::OldKeys], "a replay that came 15.000 s later");
}

#[test]
fn a_key_that_outlives_an_ack_under_a_newer_one_is_caught() {
    let retried_at = |at| {
        let mut history = History::good();
        history.retry(31_000, key(1, 0), 29, 30);
        history.retry(at, key(0, 1), 29, 30);
        history
    };
    retried_at(41_020).passes();
    retried_at(41_021).fails(
        &[Check::OldKeys],
        "replaced at 31.020 s by an ack under a newer key",
    );
}

#[test]
fn a_gap_under_a_newer_key_replaces_the_old_one_too() {
    let mut history = History::good();
    let packet = history.send(31_000, VAN, key(1, 0), 31);
    history.answer(31_020, VAN, packet, Outcome::Gap);
    history.retry(41_021, key(0, 1), 29, 30);
    history.fails(
        &[Check::OldKeys],
        "replaced at 31.020 s by an ack under a newer key",
    );
}

#[test]
fn a_key_that_outlives_the_rekey_period_is_caught() {
    let retried_at = |at| {
        let mut history = History::good();
        history.retry(at, key(0, 1), 29, 30);
        history
    };
    retried_at(67_000).passes();
    retried_at(67_001).fails(&[Check::OldKeys], "replaced at 57.000 s by age");
}

#[test]
fn a_packet_that_the_link_holds_until_its_key_is_dead_must_be_refused() {
    let mut history = History::good();
    let packet = Packet {
        key: key(0, 0),
        number: 999,
        first_seq: 11,
        reports: 1,
        bytes: 148,
        transit_us: 9_000_000,
    };
    history.seen.push((11_500, VAN, Seen::Sent(packet)));
    history.answer(20_520, VAN, packet, history.saved(VAN, 21, 0));
    history.fails(&[Check::OldKeys], "a packet that came 10.500 s later");
}

#[test]
fn a_server_that_refuses_a_current_key_is_caught() {
    let refused_at = |at, key: Key| {
        let mut history = History::good();
        let hint = Datagram {
            bytes: 17,
            digest: [0; 4],
            seal: Seal::None,
        };
        history
            .seen
            .push((at, VAN, Seen::Reply(hint, Reply::Expired(key.epoch))));
        history
    };
    refused_at(14_500, key(0, 0)).passes();
    refused_at(14_500, key(0, 1)).fails(&[Check::AnyServer], "called epoch 0.0.1 expired");
}

#[test]
fn a_server_that_knows_only_its_own_handshakes_is_caught() {
    let mut history = History::good();
    let packet = history.send(31_000, VAN, key(0, 1), 29);
    history.answer(31_020, VAN, packet, Outcome::Superseded);
    history.fails(
        &[Check::AnyServer],
        "the key of its only handshake superseded",
    );
}

#[test]
fn a_query_served_from_a_stale_replica_is_caught() {
    for (asked, fresh, stale) in [
        (Asked::From(0), 0..21, 0..20),
        (Asked::Last(3), 18..21, 17..20),
    ] {
        let mut history = History::good();
        history.query(20_010, VAN, asked, stale.clone());
        history.query(20_010, VAN, asked, fresh);
        history.passes();
        history.query(20_021, VAN, asked, stale);
        history.fails(&[Check::ReadBack], "a query at 20.021 s omits report 20");
    }
}

#[test]
fn an_answer_that_is_cut_short_at_the_front_is_caught() {
    let mut history = History::good();
    history.query(20_500, VAN, Asked::Last(3), 19..21);
    history.fails(&[Check::ReadBack], "omits report 18");
}

#[test]
fn a_report_that_expires_before_its_time_is_caught() {
    let mut history = History::good();
    let text = history
        .workload
        .source
        .replace("rekey_period_s", "retention_s = 10, rekey_period_s");
    history.workload = workload::Workload::parse(&text).unwrap();
    history.query(20_500, VAN, Asked::From(0), 11..21);
    history.query(45_000, VAN, Asked::Last(3), []);
    history.passes();

    for (at, asked, seqs, checks, words) in [
        (
            20_500,
            Asked::From(0),
            12..21,
            &[Check::ReadBack, Check::InOrder][..],
            "omits report 11",
        ),
        (
            20_500,
            Asked::From(15),
            14..21,
            &[Check::InOrder],
            "starts at 14",
        ),
        (
            38_500,
            Asked::Last(3),
            0..0,
            &[Check::ReadBack],
            "omits report 29",
        ),
    ] {
        let mut history = history.clone();
        history.query(at, VAN, asked, seqs);
        history.fails(checks, words);
    }
}

#[test]
fn a_skipped_sequence_number_is_caught() {
    let mut history = History::good();
    history.query(5_500, VAN, Asked::From(0), [0, 1, 2, 4, 5]);
    history.fails(
        &[Check::ReadBack, Check::InOrder],
        "has report 4 straight after 2",
    );

    // The same bug, in a server that numbers what it stores without gaps.
    let mut history = History::good();
    let reports = (0..)
        .zip([0, 2])
        .map(|(seq, counter)| Returned::new(seq, &history.payload(VAN, counter)));
    history.answered_query(2_010, VAN, Asked::From(0), Ok(reports.collect()));
    history.fails(&[Check::InOrder], "has the vehicle's report 2 as number 1");
}

#[test]
fn an_answer_out_of_order_is_caught() {
    let mut history = History::good();
    history.query(2_500, VAN, Asked::From(0), [0, 2, 1]);
    history.fails(&[Check::InOrder], "has report 2 straight after 0");
}

#[test]
fn bytes_that_the_vehicle_never_sent_are_caught() {
    let good = History::good();
    let mut flipped = good.payload(VAN, 0);
    flipped[50] ^= 1;
    for payload in [flipped, good.payload(0, 0), vec![1]] {
        let mut history = good.clone();
        history.answered_query(
            500,
            VAN,
            Asked::From(0),
            Ok(vec![Returned::new(0, &payload)]),
        );
        history.fails(
            &[Check::InOrder],
            "has bytes as report 0 that the vehicle never sent",
        );
    }
    let mut history = good;
    history.query(500, VAN, Asked::From(0), 0..2);
    history.fails(
        &[Check::InOrder],
        "has bytes as report 1 that the vehicle never sent",
    );
}

#[test]
fn a_report_stored_twice_is_caught() {
    let mut history = History::good();
    let reports = [0, 1].map(|seq| Returned::new(seq, &history.payload(VAN, 0)));
    history.answered_query(1_500, VAN, Asked::From(0), Ok(reports.into()));
    history.fails(
        &[Check::StoredOnce, Check::InOrder],
        "has one report as both 0 and 1",
    );
}

#[test]
fn a_sprayed_packet_that_is_accepted_twice_is_caught_and_its_session_named() {
    let mut history = History::good();
    history.replay(3_001, 3, Some(history.saved(VAN, 4, 1)));
    let words = format!(
        "session {} (vehicle 1): report 3 was \"saved now\" at 3.006 s",
        session(VAN)
    );
    history.fails(&[Check::SavedOnce], &words);
}

#[test]
fn an_ack_of_what_was_not_saved_is_caught() {
    let mut history = History::good();
    history.retry(5_001, key(0, 0), 5, 5);
    history.fails(&[Check::TrueAcks], "it calls report 5 saved");

    let mut history = History::good();
    history.retry(5_001, key(0, 0), 5, 7);
    history.fails(
        &[Check::TrueAcks],
        "counts 7 reports, but they are not those that were sent",
    );
}

#[test]
fn a_vehicle_that_lets_go_of_a_report_without_an_ack_is_caught() {
    let mut history = History::good();
    history.seen.push((5_010, VAN, Seen::Acked { reports: 6 }));
    history.fails(&[Check::TrueAcks], "let go of 6 reports with no ack");
}

#[test]
fn a_welcome_stands_in_for_an_ack_only_if_it_counts_what_was_sent() {
    let with_welcomes = |extra| {
        let mut history = History::good();
        for (_, vehicle, seen) in &mut history.seen {
            if let Seen::Reply(_, Reply::Ack(ack)) = seen
                && let Outcome::Saved { position, .. } = ack.outcome
                && *vehicle == VAN
            {
                let next = position.next + extra;
                *seen = Seen::WelcomedAt(Position { next, ..position });
            }
        }
        history
    };
    let verdict = with_welcomes(0).judge();
    assert!(verdict.passed(), "{verdict}");
    let verdict = with_welcomes(1).judge();
    assert!(
        !verdict.passed() && verdict.to_string().contains("a welcome at"),
        "{verdict}"
    );
}

#[test]
fn a_query_may_fail_but_the_audit_may_not() {
    let mut history = History::good();
    history.answered_query(5_000, VAN, Asked::From(0), Err("timed out".to_owned()));
    history.passes();
    history
        .seen
        .retain(|&(at, vehicle, _)| (at, vehicle) != (AUDIT_MS, VAN));
    history.fails(&[Check::ReadBack], "the audit never read it back");
    history.answered_query(AUDIT_MS, VAN, Asked::From(0), Err("timed out".to_owned()));
    history.fails(
        &[Check::ReadBack],
        "the audit at 71.000 s failed: timed out",
    );
}

#[test]
fn amplification_is_caught() {
    let mut history = History::good();
    history.attacks.push((
        31_000,
        99,
        Attack::Sent {
            kind: AttackKind::Random,
            bytes: 95,
        },
    ));
    for at in [31_001, 31_002] {
        history.passes();
        let datagram = history.seal();
        history.attacks.push((at, 99, Attack::Answered(datagram)));
    }
    history.fails(&[Check::NoAmplification], "had sent 95 bytes and got 96");

    let mut history = History::good();
    let packet = Packet {
        key: key(0, 1),
        number: 999,
        first_seq: 30,
        reports: 0,
        bytes: 47,
        transit_us: 0,
    };
    history.seen.push((31_000, VAN, Seen::Sent(packet)));
    history.answer(31_020, VAN, packet, history.saved(VAN, 30, 0));
    history.fails(
        &[Check::NoAmplification],
        "a packet of 47 bytes drew an ack of 48",
    );
}

#[test]
fn a_report_that_is_acknowledged_only_after_the_drain_is_caught() {
    let mut history = History::good();
    history.report(59_000, VAN, key(1, 0), 30, 20_000);
    history.fails(
        &[Check::AllAcknowledged],
        "still held 1 of its reports when the drain ended",
    );
}

#[test]
fn a_vehicle_that_is_missing_from_a_drills_record_is_caught() {
    let mut history = History::good();
    history.seen.retain(|&(_, vehicle, _)| vehicle == VAN);
    history.fails(&[Check::AllAcknowledged], "only 1 of the 2 vehicles");
}

#[test]
fn an_unasked_exit_and_an_unfinished_command_are_caught() {
    let mut history = History::good();
    history.notes.push(Note::Exited {
        at: time(3_000),
        server: server(2, 1),
        how: "signal 6".to_owned(),
    });
    history.fails(
        &[Check::NoSurprises],
        "server 2.1 exited unasked at 3.000 s: signal 6",
    );

    let mut history = History::good();
    history.notes.push(Note::Unfinished {
        command: "rekey".to_owned(),
    });
    history.fails(
        &[Check::NoSurprises],
        "unfinished when the drain ended: rekey",
    );
}
