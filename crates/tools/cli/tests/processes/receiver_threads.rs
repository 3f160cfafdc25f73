//! The threads that take a server's socket over in a surge. Here any traffic counts as one.

use std::fs;

use crate::rig::{Group, wait_until};

#[test]
fn receiver_threads_sleep_at_low_load_and_once_woken_serve_through_a_crash() {
    let mut group = Group::new();
    let mut early = group.enroll("early");
    (0..100).for_each(|_| early.report(group.server(2)));
    assert!(wake_ups(&group, 2) < 100);

    group.restart_with(|tuning| tuning.receiver_threads_above_per_s = 0);
    wait_until("the threads to run", || wake_ups(&group, 2) > 1000);
    group.under_load(|shard| {
        let status = group.wait_until_healthy();
        let leader = status.pointer(&format!("/shards/{shard}/leader")).unwrap();
        let leader = leader.as_u64().unwrap() as u16;
        group.kill(leader);
        let receiver = if leader == 2 { 3 } else { 2 };
        let acks = || group.api(receiver).counters().unwrap().server.acks;
        let (mut late, before) = (group.enroll("late"), acks());
        (0..20).for_each(|_| late.report(group.server(receiver)));
        wait_until("their acks to be counted", || acks() >= before + 20);
        assert_eq!(group.query("late"), late.reports);
    });
}

fn wake_ups(group: &Group, server: u16) -> u64 {
    let pid = &group.pids()["servers"][server.to_string()];
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    threads
        .filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("status")).ok())
        .filter(|status| status.starts_with("Name:\treceiver\n"))
        .map(|status| {
            let (_, rest) = status.split_once("\nvoluntary_ctxt_switches:").unwrap();
            let count = rest.split_whitespace().next().unwrap();
            count.parse::<u64>().unwrap()
        })
        .sum()
}
