//! Each fault that befalls servers is real.

use std::{fs, thread, time::Duration};

use check::record::{Contents, Note};
use rustix::process::{Signal, kill_process};

use super::running::{Running, event, workload};
use crate::rig::{is_root_or_skip, wait_until};

#[test]
fn a_stopped_server_is_gone_until_its_restart() {
    let events = event("at_s = 1, do = 'stop', servers = 'server:1.1', how = 'kill', for_s = 2")
        + &event("at_s = 4, do = 'stop', servers = 'server:2.1', how = 'term', for_s = 4");
    let mut drill = Running::start(9, &events);
    let before = [drill.pid(1).unwrap(), drill.pid(3).unwrap()];

    drill.until("server 1.1 was killed");
    assert_eq!(drill.pid(1), None);
    drill.until("server 2.1 was told to stop");
    wait_until("server 2.1 to exit", || drill.pid(3).is_none());
    drill.until("server 2.1 restarted");
    wait_until("both to be back", || {
        [1, 3]
            .iter()
            .all(|&id| drill.pid(id).is_some_and(|pid| !before.contains(&pid)))
    });
    drill.passes();

    let had_time_to_say_so = |name: &str| {
        fs::read_to_string(drill.out().join(format!("logs/server-{name}.log")))
            .unwrap()
            .contains("stopping")
    };
    assert!(had_time_to_say_so("2.1") && !had_time_to_say_so("1.1"));
}

#[test]
fn a_server_too_busy_to_answer_just_before_its_stop_still_has_its_messages_counted() {
    let events = event("at_s = 4, do = 'clock', servers = 'server:3.1', offset_s = 0")
        + &event("at_s = 5, do = 'stop', servers = 'server:1.1', how = 'kill'");
    let mut drill = Running::start(5, &events);
    let pid = drill.pid(1).unwrap();
    drill.until("server 3.1 has a wall clock");
    kill_process(pid, Signal::STOP).unwrap();
    drill.passes();
    let notes = Contents::read(&drill.out().join("record")).unwrap().notes;
    let is_counted = |note: &&Note| matches!(note, Note::Usage(usage) if usage.peer_messages > 0);
    assert_eq!(notes.iter().filter(is_counted).count(), 6);
}

#[test]
fn a_server_comes_back_with_the_disk_that_the_file_names() {
    let stop = "at_s = 5, do = 'stop', how = 'kill', for_s = 1";
    let events = event(&format!(
        "{stop}, servers = 'server:1.1', disk = 'old', disk_from_s = 2"
    )) + &event(&format!("{stop}, servers = 'server:2.1', disk = 'empty'"))
        + &event("at_s = 7, do = 'stop', how = 'kill', for_s = 0, servers = 'server:3.1'");
    let mut drill = Running::start(9, &events);
    let marks = ["1.1", "2.1", "3.1"].map(|server| drill.data_dir(server).join("mark"));
    let mark = |text| marks.iter().for_each(|file| fs::write(file, text).unwrap());

    mark("early");
    drill.until("server 1.1 had its disk copied");
    mark("late");
    drill.until("server 3.1 restarted");
    let found = marks.map(|file| fs::read_to_string(file).unwrap_or_default());
    assert_eq!(found, ["early", "", "late"]);
    drill.passes();
}

#[test]
fn a_power_loss_undoes_an_unsynced_write_that_a_kill_keeps() {
    if !is_root_or_skip() {
        return;
    }
    let events = event("at_s = 1, do = 'stop', servers = 'server:1.1', how = 'kill', for_s = 1")
        + &event("at_s = 4, do = 'stop', servers = 'all', how = 'power', for_s = 1");
    let mut drill = Running::start(8, &events);
    let mark = drill.data_dir("1.1").join("mark");
    fs::write(&mark, "never synced").unwrap();

    drill.until("server 1.1 restarted");
    assert_eq!(fs::read_to_string(&mark).unwrap(), "never synced");
    drill.until("server 1.1 restarted");
    assert_eq!(fs::read_to_string(&mark).unwrap_or_default(), "");
    drill.passes();
}

#[test]
fn a_paused_server_is_frozen_until_it_is_resumed() {
    let mut drill = Running::start(
        5,
        &event("at_s = 1, do = 'pause', servers = 'server:1.1', for_s = 2"),
    );
    let status = format!("/proc/{}/status", drill.pid(1).unwrap().as_raw_nonzero());
    let is_frozen = || fs::read_to_string(&status).unwrap().contains("T (stopped)");

    drill.until("server 1.1 paused");
    assert!(is_frozen());
    drill.until("server 1.1 resumed");
    assert!(!is_frozen());
    drill.passes();
}

#[test]
fn no_ack_is_quicker_than_the_slow_disks_under_it() {
    let result = Running::start(
        3,
        &event("at_s = 0, do = 'slow_disk', servers = 'all', sync_ms = 250"),
    )
    .passes();
    assert!(
        result["wait_ms"]["disturbed"]["p50"].as_f64().unwrap() >= 250.0,
        "{}",
        result["wait_ms"]
    );
}

#[test]
fn no_ack_is_quicker_than_a_round_trip_between_sites() {
    let result = Running::start(3, "site_rtt_ms = [150, 150]").passes();
    assert!(
        result["wait_ms"]["calm"]["p50"].as_f64().unwrap() >= 150.0,
        "{}",
        result["wait_ms"]
    );
}

#[test]
fn no_ack_is_quicker_than_the_late_frames_and_datagram_that_it_takes() {
    let result = Running::start(
        3,
        &event("at_s = 0, do = 'slow_net', servers = 'all', delay_ms = 100"),
    )
    .passes();
    // An append, its reply, and the ack itself.
    assert!(
        result["wait_ms"]["disturbed"]["p50"].as_f64().unwrap() >= 300.0,
        "{}",
        result["wait_ms"]
    );
}

#[test]
fn a_server_with_a_slow_network_or_disk_says_which_and_leaves_the_routes() {
    let events = event("at_s = 1, do = 'slow_net', servers = 'server:1.1', delay_ms = 300")
        + &event("at_s = 1, do = 'slow_disk', servers = 'server:2.1', sync_ms = 800");
    let mut drill = Running::start(10, &events);
    for (id, health) in [(1, api::Health::SlowNetwork), (3, api::Health::SlowDisk)] {
        let (api, mut router) = (drill.api(id), drill.router());
        wait_until("it to say why", || api.health().unwrap() == health);
        wait_until("routes to leave it", || {
            !router.status().unwrap().servers[usize::from(id) - 1].announced
        });
    }
    drill.passes();
}

#[test]
fn a_stepped_clock_stays_stepped_across_a_restart() {
    const YEAR_S: i64 = 31_556_952;
    let events =
        event(&format!(
            "at_s = 0, do = 'clock', servers = 'server:1.1', offset_s = {}",
            -20 * YEAR_S
        )) + &event("at_s = 1, do = 'stop', servers = 'server:1.1', how = 'kill', for_s = 1");
    let mut drill = Running::start(4, &events);
    drill.passes();

    let log = fs::read_to_string(drill.out().join("logs/server-1.1.log")).unwrap();
    let years = Vec::from_iter(
        log.lines()
            .filter_map(|line| line.get(..4)?.parse::<i32>().ok()),
    );
    assert!(
        (19..=21).contains(&(years[0] - years[years.len() - 1])),
        "{log}"
    );
}

#[test]
fn a_partitioned_server_hears_no_peer_but_still_answers_its_api() {
    for sides in [
        "servers = 'server:1.1'",
        "servers = 'all', peers = 'server:1.1', one_way = true",
    ] {
        let mut drill = Running::start(
            7,
            &event(&format!("at_s = 1, do = 'partition', for_s = 4, {sides}")),
        );
        let api = drill.api(1);
        let heard = || api.counters().unwrap().peers.messages_received;
        let pause = || thread::sleep(Duration::from_secs(1));

        drill.until("partition began");
        pause();
        let before = heard();
        pause();
        assert_eq!(heard(), before);
        drill.until("partition healed");
        wait_until("it to hear its peers again", || heard() > before);
        drill.passes();
    }
}

#[test]
fn queries_with_fallbacks_are_answered_while_routes_still_lead_to_a_dead_and_a_paused_server() {
    let events = "converge_s = 9\n".to_owned()
        + &event("at_s = 1, do = 'stop', servers = 'server:1.1', how = 'kill', for_s = 7")
        + &event("at_s = 1, do = 'pause', servers = 'server:1.2', for_s = 7");
    let workload = workload(9, &events).replace("per_s = 5\n", "per_s = 20\nfallbacks = 2\n");

    let result = Running::play(&workload).passes();

    assert_eq!(
        result["query_ms"]["errors"], 0,
        "{}",
        result["query_errors_by_reason"]
    );
}
