//! A report is saved and acknowledged by whichever server it reaches, once, and stays saved.

use std::{collections::BTreeSet, ops::Range, thread};

use directory::ServerId;
use rustix::process::Signal;
use serde_json::Value;
use wire::Outcome;

use crate::rig::{Group, is_running, signal, wait_for, wait_until};

fn saved_now(outcome: Outcome) -> Range<u64> {
    match outcome {
        Outcome::Saved {
            position,
            saved_now,
        } => position.next - u64::from(saved_now)..position.next,
        other => panic!("expected a report to be saved, not {other:?}"),
    }
}

#[test]
fn servers_that_never_saw_the_handshake_carry_on_when_the_one_that_ran_it_is_dead() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.server(1));

    group.kill(1);
    for server in 2..=6 {
        van.report(group.server(server));
    }
    van.report(group.router());

    assert_eq!(van.hellos_answered, 1);
    assert_eq!(group.of_each_server("/counters/server/handshakes"), [0; 5]);
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn a_packet_delivered_to_every_server_at_once_is_accepted_once() {
    let group = Group::new();
    let servers: Vec<_> = (1..=6).map(|id| group.server(id)).collect();
    let mut van = group.enroll("van");
    van.report(group.router());

    for seq in 1..=20 {
        let packet = van.capture();
        servers
            .iter()
            .for_each(|&server| van.send(server, &packet.bytes));

        let answer = || {
            packet
                .open(&van.receive()?)
                .filter(|ack| ack.outcome.position().is_some_and(|at| at.next > seq))
        };
        let acks = servers
            .iter()
            .map(|_| wait_for("an ack from every server", answer));
        let accepted: Vec<_> = acks.flat_map(|ack| saved_now(ack.outcome)).collect();
        assert_eq!(accepted, [seq]);
        van.flush(group.router());
    }
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn the_retry_after_a_lost_ack_is_acknowledged_again_and_stored_once() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.server(1));

    let packet = van.capture();
    let lost = packet
        .open(&van.exchange(group.server(2), &packet.bytes))
        .unwrap();
    assert_eq!(saved_now(lost.outcome), 1..2);
    van.flush(group.server(5));

    let again = van.acks.last().unwrap();
    assert_eq!(
        (again.released.clone(), saved_now(again.outcome).count()),
        (1..2, 0)
    );
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn every_acknowledged_report_reads_back_in_order_after_everything_is_killed() {
    let mut group = Group::with("--vehicles 50");
    let mut vans = ["a", "b", "c"].map(|name| (name, group.enroll(name)));
    let (router, pids) = (group.router(), group.all_pids());

    // Some reports are in history segments, some only in the log, and some still on their way.
    vans.iter_mut()
        .for_each(|(_, van)| (0..50).for_each(|_| van.report(router)));
    group.flush(1);
    vans.iter_mut()
        .for_each(|(_, van)| (0..50).for_each(|_| van.report(router)));
    thread::scope(|scope| {
        for (_, van) in &mut vans {
            scope.spawn(|| {
                while pids.iter().any(|&pid| is_running(pid)) {
                    if van.acknowledged() == van.reports {
                        van.queue();
                    }
                    van.step(router);
                }
            });
        }
        wait_until("more reports", || group.query("a").len() > 120);
        pids.iter()
            .chain([&group.up.pid()])
            .for_each(|&pid| signal(pid, Signal::KILL));
    });
    group.resume("--vehicles 50");

    for (name, van) in &mut vans {
        let saved = group.query(name);
        assert!(
            saved.starts_with(van.acknowledged()) && van.reports.starts_with(&saved),
            "{name}: {saved:?}"
        );
        van.report(router);
        assert_eq!(group.query(name), van.reports);
    }
}

#[test]
fn an_acknowledged_report_is_on_three_disks_in_two_sites() {
    let mut group = Group::new();
    let (mut van, pids) = (group.enroll("van"), group.all_pids());
    van.report(group.router());
    signal(group.up.pid(), Signal::KILL);
    group.up.wait();
    wait_until("the servers to end", || {
        !pids.iter().any(|&pid| is_running(pid))
    });

    let holds_it = |&id: &u16| {
        let listing = group.run(&format!(
            "inspect {} --json",
            group.paths.data_dir(ServerId(id)).display()
        ));
        let mut sessions = listing
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap());
        sessions.any(|it| it["session"] == van.vehicle.session().to_string() && it["next"] == 1)
    };
    let holders: Vec<_> = (1..=6).filter(holds_it).collect();
    let sites: BTreeSet<_> = holders.iter().map(|id| id.div_ceil(2)).collect();
    assert!(holders.len() >= 3 && sites.len() >= 2, "{holders:?}");
}

#[test]
fn a_packet_adds_at_most_48_bytes_to_its_report_and_an_ack_is_at_most_48() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());

    for report_bytes in [1, 100, 1024] {
        van.vehicle.push(&vec![b'x'; report_bytes]).unwrap();
        let (packet, _) = van.transmit().unwrap();
        let ack = van.exchange(group.router(), &packet);
        assert!(
            packet.len() <= report_bytes + 48,
            "{} bytes for {report_bytes}",
            packet.len()
        );
        assert!(
            wire::Kind::of(&ack) == Ok(wire::Kind::Ack) && ack.len() <= 48,
            "{} bytes",
            ack.len()
        );
        van.flush(group.router());
    }
    assert_eq!(
        group
            .query("van --from 1")
            .iter()
            .map(String::len)
            .collect::<Vec<_>>(),
        [1, 100, 1024]
    );
}

#[test]
fn a_flap_moves_a_session_to_other_servers_without_a_handshake() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    // Which of the servers it took to acknowledge `reports` more.
    let mut served_by = |reports| {
        let before = group.of_each_server("/counters/server/reports_saved");
        (0..reports).for_each(|_| van.report(group.router()));
        let after = group.of_each_server("/counters/server/reports_saved");
        (1..=6u16)
            .zip(before.iter().zip(after))
            .filter(|(_, (was, is))| *was < is)
            .map(|(id, _)| id)
            .collect::<Vec<_>>()
    };
    let home = served_by(5);

    for site in 1..=3 {
        group.run(&format!("flap --share 1 --to {site} --over 0"));
        assert_eq!(
            served_by(5)
                .iter()
                .map(|id| id.div_ceil(2))
                .collect::<Vec<_>>(),
            [site]
        );
    }
    group.run("flap --share 1 --per-packet --over 0");
    assert_eq!(served_by(200), [1, 2, 3, 4, 5, 6]);
    group.run("flap --restore --over 0");
    assert_eq!(served_by(5), home);

    assert_eq!(van.hellos_answered, 1);
    assert_eq!(group.query("van"), van.reports);
}
