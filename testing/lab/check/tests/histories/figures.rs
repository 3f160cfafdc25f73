//! The figures of small histories, worked out by hand from `workloads/README.md`.

use std::fs;

use directory::Bucket;
use serde_json::{Value, json};
use wrenfield_check::record::{Asked, Lead, Note, Query, Seen};

use crate::history::{History, VAN, key, server, session, time};

fn result(history: &History) -> Value {
    serde_json::to_value(history.judge()).unwrap()
}

#[track_caller]
fn assert_has(result: &Value, expected: Value) {
    for (path, expected) in expected.as_object().unwrap() {
        assert_eq!(
            result.pointer(&format!("/{}", path.replace('.', "/"))),
            Some(expected),
            "{path}"
        );
    }
}

#[test]
fn result_json_has_the_keys_that_scripts_rely_on() {
    let dir = tempfile::tempdir().unwrap();
    History::good().judge().write(dir.path()).unwrap();
    let result =
        serde_json::from_slice(&fs::read(dir.path().join("result.json")).unwrap()).unwrap();
    let expected = json!({
        "passed": true, "failures": [], "due": 60, "acked": 60, "handshakes": 2, "cpu_us_per_report": 10.0,
        "peak_server_rss_mib": 64.0, "worst_second_p99_ms": 20.0, "backlog_cleared_s": null,
        "wait_ms.calm.count": 40, "wait_ms.calm.p50": 20.0, "wait_ms.calm.p99": 20.0, "wait_ms.calm.p999": 20.0,
        "wait_ms.calm.max": 20.0, "wait_ms.disturbed.count": 20, "wait_ms.backlog.count": 0,
        "query_ms": { "count": 1, "errors": 0, "p50": 2.0, "p99": 2.0, "answers_by_second": { "15": 1 } },
        "per_report.datagrams": 2.017, "per_report.peer_messages": 2.0, "per_report.peer_bytes": 500.0,
        "per_report.between_sites_bytes": 210.0, "per_report.between_sites.compaction": 30.0,
        "per_report.written_bytes": 100.0, "per_report.stored_bytes": null,
        "per_report.disk_bytes": 110.0, "packet_overhead_bytes": 48, "ack_bytes": 48, "bytes_to_attackers": 48,
    });
    assert_has(&result, expected);
}

#[test]
fn the_busiest_servers_late_cpu_is_given_over_the_mean() {
    let mut history = History::empty();
    assert_has(&result(&history), json!({ "busiest_cpu_over_mean": null }));
    for (nth, cpu_us) in [(1, 100), (2, 600), (3, 200)] {
        let server = server(1, nth);
        history.notes.push(Note::LateCpu { server, cpu_us });
    }
    assert_has(&result(&history), json!({ "busiest_cpu_over_mean": 2.0 }));
}

#[test]
fn reports_are_disturbed_until_converge_and_ten_seconds_after_the_last_change() {
    let mut history = History::empty();
    for (seq, (at, wait_ms)) in (0..).zip([(19_999, 1), (20_000, 2_500), (35_999, 2), (36_000, 3)])
    {
        history.report(at, VAN, key(0, 0), seq, wait_ms);
    }
    let expected = json!({
        "wait_ms.calm.count": 2, "wait_ms.calm.max": 3.0, "wait_ms.disturbed.count": 2,
        "wait_ms.disturbed.over_2s": 1, "wait_ms.disturbed.over_5s": 0, "worst_second_p99_ms": 2500.0,
    });
    assert_has(&result(&history), expected);

    history.notes.push(Note::Changed {
        at: time(25_001),
        run: 0,
        what: "healed, late".to_owned(),
    });
    assert_has(&result(&history), json!({ "wait_ms.disturbed.count": 3 }));
}

#[test]
fn a_backlog_is_timed_from_the_return_and_lasts_until_the_queue_empties() {
    let mut history = History::empty();
    history
        .seen
        .extend([(2_000, VAN, Seen::Offline), (8_000, VAN, Seen::Online)]);
    for (seq, (due, acked)) in (0..).zip([
        (1_900, 8_100),
        (8_000, 8_200),
        (8_150, 8_500),
        (8_600, 8_610),
    ]) {
        history.report(due, VAN, key(0, 0), seq, acked - due);
    }
    // A vehicle that returns with nothing queued has no backlog, but for what falls due at that moment.
    history
        .seen
        .extend([(2_000, 0, Seen::Offline), (7_000, 0, Seen::Online)]);
    history.report(7_000, 0, key(0, 0), 0, 30);
    history.report(7_100, 0, key(0, 0), 1, 10);
    let expected = json!({
        "wait_ms.backlog.count": 4, "wait_ms.backlog.max": 350.0, "wait_ms.calm.count": 2, "backlog_cleared_s": 1.5,
        "worst_second_p99_ms": 10.0, "per_second.5.queued": 1, "per_second.5.queued_offline": 1,
        "per_second.8.acks": 4, "per_second.8.queued": 0, "per_second.8.queued_offline": 0,
    });
    assert_has(&result(&history), expected);

    history
        .seen
        .retain(|seen| *seen != (7_030, 0, Seen::Acked { reports: 1 }) && seen.0 != 7_110);
    assert_has(&result(&history), json!({ "backlog_cleared_s": null }));
}

#[test]
fn waits_are_given_again_without_those_during_which_a_datagram_was_lost() {
    let mut history = History::empty();
    history.report(1_000, VAN, key(0, 0), 0, 400);
    history.seen.push((1_000, VAN, Seen::Lost));
    history.report(2_000, VAN, key(0, 0), 1, 20);
    let expected = json!({ "wait_ms.calm.max": 400.0, "wait_ms_without_loss.calm.count": 1, "wait_ms_without_loss.calm.max": 20.0 });
    assert_has(&result(&history), expected);
}

#[test]
fn a_report_that_was_never_acknowledged_waits_until_the_end() {
    let mut history = History::empty();
    history.seen.push((1_000, VAN, Seen::Due { lag_us: 0 }));
    assert_has(
        &result(&history),
        json!({ "due": 1, "acked": 0, "wait_ms.calm.max": 69_000.0 }),
    );
}

#[test]
fn a_query_that_timed_out_counts_in_the_percentiles_and_a_quick_refusal_does_not() {
    let mut history = History::empty();
    for took_us in [10, 10, 5_000_000] {
        let query = Query {
            audit: false,
            asked: Asked::From(0),
            took_us,
            answer: Err("no".to_owned()),
        };
        history
            .seen
            .push((1_000, VAN, Seen::Query(Box::new(query))));
    }
    let expected = json!({ "query_ms": { "count": 3, "errors": 3, "p50": 5000.0, "p99": 5000.0, "answers_by_second": { "1": 0 } } });
    assert_has(&result(&history), expected);
}

#[test]
fn it_says_how_soon_after_a_heal_the_queue_was_normal() {
    let mut history = History::empty();
    for seq in 0..60 {
        let due = seq * 1000;
        history.report(
            due,
            VAN,
            key(0, 0),
            seq,
            if (20..28).contains(&seq) {
                27_500 - due
            } else {
                20
            },
        );
    }
    let expected = json!({ "faults.0.what": "partition 3.1 3.2 3.3", "faults.0.until_s": 25.0, "faults.0.queue_normal_after_s": 3.0 });
    assert_has(&result(&history), expected);
}

#[test]
fn a_queue_that_was_long_all_along_is_not_normal() {
    let mut history = History::empty();
    (0..60).for_each(|seq| history.report(seq * 1000, VAN, key(0, 0), seq, 5_020));
    assert_has(
        &result(&history),
        json!({ "faults.0.queue_normal_after_s": 39.0 }),
    );
}

#[test]
fn the_page_marks_the_faults_and_fetches_nothing_whatever_a_server_said() {
    let mut history = History::good();
    history.notes.push(Note::Unfinished {
        command: "<script src=x>".to_owned(),
    });
    let dir = tempfile::tempdir().unwrap();
    history.judge().write(dir.path()).unwrap();
    let page = fs::read_to_string(dir.path().join("report.html")).unwrap();
    assert!(
        page.contains("partition 3.1 3.2 3.3: 20.0 s to 25.0 s") && page.contains("&lt;script")
    );
    assert!(
        ["<script", "<link", "<img", "url(", "NaN"]
            .iter()
            .all(|text| !page.contains(text))
    );
}

#[test]
fn the_disks_rate_is_given_apart_for_the_seconds_in_which_writes_queued() {
    use wrenfield_check::record::{DiskTotals, Note, Time};

    let mut history = History::good();
    for (second, (megabytes, write_ms)) in
        (0..).zip([(0, 0), (100, 1_000), (500, 51_000), (600, 52_000)])
    {
        let (at, writes) = (Time(second * 1_000_000), second * 1000);
        history.notes.push(Note::Disk(DiskTotals {
            at,
            writes,
            bytes: megabytes * 1_000_000,
            write_ms,
        }));
    }
    let expected = json!({ "disk": { "mean_mb_per_s": 200.0, "saturated_s": 1, "saturated_mb_per_s": 400.0 } });
    assert_has(
        &serde_json::to_value(history.judge().figures).unwrap(),
        expected,
    );
}

#[test]
fn a_links_figures_count_from_its_first_sample() {
    use wrenfield_check::record::{LinkTotals, QueueTotals, WanTotals};

    let mut history = History::good();
    for (second, (kilobytes, busy_ms)) in (0..).zip([(900, 0), (1_025, 200), (1_650, 1_200)]) {
        let up = QueueTotals {
            bytes: kilobytes * 1000,
            packets: kilobytes,
            dropped: 5 + second,
            busy_ns: busy_ms * 1_000_000,
        };
        history.notes.push(Note::Wan(WanTotals {
            at: time(second * 1000),
            sites: vec![LinkTotals {
                up,
                lost: 3 * second,
                ..LinkTotals::default()
            }],
            overruns: 0,
        }));
    }
    let expected = json!({
        "wan.links.0.lost": 6, "per_report.wan_bytes": 12_500.0,
        "wan.links.0.up": {
            "bytes": 750_000, "packets": 750, "dropped": 2, "mean_mbit_s": 3.0, "peak_mbit_s": 5.0,
            "used": 0.6, "full_s": 1, "mbit_s_by_second": [1.0, 5.0],
        },
    });
    assert_has(&result(&history), expected);
}

#[test]
fn radio_bytes_count_ip_and_udp_in_both_directions() {
    let mut history = History::empty();
    history.report(1_000, VAN, key(0, 0), 0, 20);
    let per_report = history.judge().figures.per_report;
    assert_eq!(per_report.datagrams, Some(2.0));
    assert_eq!(
        per_report.radio_bytes.unwrap() - per_report.link_bytes.unwrap(),
        56.0
    );
}

#[test]
fn errors_of_queries_are_counted_by_reason_whatever_their_numbers() {
    let mut history = History::empty();
    for error in ["server 1.2: busy", "server 3.1: busy", "server 1.2: gone"] {
        let query = Query {
            audit: false,
            asked: Asked::From(0),
            took_us: 10,
            answer: Err(error.to_owned()),
        };
        history
            .seen
            .push((1_000, VAN, Seen::Query(Box::new(query))));
    }
    let expected = json!({ "query_errors_by_reason": { "server # busy": 2, "server # gone": 1 } });
    assert_has(&result(&history), expected);
    assert!(
        history
            .judge()
            .to_string()
            .contains(r#"3 of 3 failed, 2 with "server # busy""#)
    );
}

#[test]
fn victims_are_told_by_where_they_sent_and_who_led_as_the_fault_began() {
    let mut history = History::empty();
    let led_by = |at, term, leader| Note::Leaders {
        at: time(at),
        leads: vec![Lead {
            log: "shard 7".to_owned(),
            term,
            leader: Some(leader),
            sessions: Some(Bucket::whole(session(VAN).prefix())),
        }],
    };
    let (near, dark) = (server(1, 1), server(3, 2));
    let leaders = [(0, 2, near), (19_500, 3, dark), (60_000, 5, near)];
    (history.notes).extend(leaders.map(|(at, term, leader)| led_by(at, term, leader)));
    // The van has just moved to the site that is cut off at 20 s. It then steps round that.
    let aims = [(0, 0, 1), (0, VAN, 1), (20_100, VAN, 3), (20_300, VAN, 2)];
    (history.seen).extend(aims.map(|(at, vehicle, site)| (at, vehicle, Seen::Aimed(site, 1))));
    history.report(10_000, VAN, key(0, 0), 0, 900);
    history.report(20_100, VAN, key(0, 0), 1, 400);
    history.report(20_200, 0, key(0, 0), 0, 200);

    let expected = json!({
        "faults.0.lost_receiver_p99_ms": 400.0, "faults.0.lost_leader_p99_ms": 200.0, "elections": 3,
        "per_report.packets": 1.0,
    });
    assert_has(&result(&history), expected);
}
