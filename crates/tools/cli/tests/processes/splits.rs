//! Splits by hand and by load, on real processes.

use std::{collections::BTreeMap, fs, os::unix::fs::PermissionsExt};

use directory::Phase;
use serde_json::Value;

use crate::rig::{Group, assert_mentions, wait_for, wait_until};

#[test]
fn a_shard_splits_twice_under_load_and_every_report_outlives_a_restart_of_the_group() {
    let mut group = Group::new();
    let mut session = None;
    group.under_load(|root| {
        let van = *session.insert(group.api(1).find("van").unwrap().unwrap());
        let said = group.run(&format!("split {root}"));
        assert!(
            said.contains(&format!("shard {root} has split, and keeps")),
            "{said}"
        );
        let child = wait_for("server 1 to hear of it", || {
            let layout = group.api(1).directory().ok()?.layout;
            layout
                .shard_of(van)
                .filter(|&it| it != root && layout.phase(it) == Some(Phase::Open))
        });
        group.run(&format!("split {child}"));
        assert!(
            group
                .run(&format!("split {root}"))
                .contains("has split already")
        );
    });
    let reports = group.query("van");
    group.wait_until_healthy();

    group.stop();
    group.resume("");
    group.wait_until_healthy();
    assert_eq!(group.query("van"), reports);
    let layout = group.api(1).directory().unwrap().layout;
    assert_eq!(
        layout
            .ancestry(layout.shard_of(session.unwrap()).unwrap())
            .count(),
        3
    );
}

#[test]
fn a_split_of_a_shard_that_does_not_exist_says_so() {
    let group = Group::new();
    assert!(
        group
            .refuse("split 10003")
            .contains("there is no shard 10003")
    );
}

/// Each session's sequence numbers, in the order in which `feed` printed them.
fn fed(lines: &str) -> BTreeMap<String, Vec<u64>> {
    let mut seqs = BTreeMap::<_, Vec<_>>::new();
    for report in lines.lines().flat_map(serde_json::from_str::<Value>) {
        let of_session = seqs.entry(report["session"].to_string()).or_default();
        of_session.push(report["seq"].as_u64().unwrap());
    }
    seqs
}

#[test]
fn every_way_of_reading_goes_through_splits_and_the_archive_until_reports_expire() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let mut vans = Vec::from_iter((0..12).map(|number| group.enroll(&format!("van-{number}"))));
    let (session, router) = (vans[0].vehicle.session(), group.router());
    let mut report = || (vans.iter_mut()).for_each(|van| (0..2).for_each(|_| van.report(router)));
    let has = |lines: &str, seqs: std::ops::Range<u64>| {
        let (fed, seqs) = (fed(lines), Vec::from_iter(seqs));
        fed.len() == 12 && fed.values().all(|it| *it == seqs)
    };
    let since_last_run = |group: &Group| {
        fs::write(group.path("sink"), "cat >> batch").unwrap();
        fs::write(group.path("batch"), "").unwrap();
        fs::set_permissions(group.path("sink"), PermissionsExt::from_mode(0o755)).unwrap();
        group.run("feed --cursors cursors --exec ./sink");
        fs::read_to_string(group.path("batch")).unwrap()
    };

    report();
    let follower = group.start("feed --follow", "");
    assert!(has(&since_last_run(&group), 0..2));
    let mut shard = session.prefix().root();
    for _ in 0..3 {
        group.run(&format!("split {shard}"));
        shard = wait_for("server 1 to hear of it", || {
            let layout = group.api(1).directory().ok()?.layout;
            layout.shard_of(session).filter(|&it| it != shard)
        });
        report();
    }
    wait_until("the follower", || has(&follower.stdout(), 0..8));
    wait_until("every report to be archived", || {
        let status = group.status();
        let mut shards = status["shards"].as_array().unwrap().iter();
        shards.all(|it| it["reports"] == 0 || it["archived_bytes"] != 0)
    });

    assert!(has(&since_last_run(&group), 2..8));
    assert_eq!(since_last_run(&group), "");
    assert!(has(&group.run("feed"), 0..8));
    let of_its_root = fed(&group.run(&format!("feed --shards {}", session.prefix().root())));
    assert_eq!(of_its_root[&format!("\"{session}\"")].len(), 8);
    group.run(&format!(
        "feed --shards {shard} --cursors few --exec ./sink"
    ));
    assert_mentions(&group.refuse("feed --cursors few"), &["never be read"]);
    assert_mentions(&group.run("export all.parquet"), &["96 reports"]);
    assert_eq!(group.query("van-0"), vans[0].reports);
    assert_eq!(group.query("van-0 --last 5"), vans[0].reports[3..]);
    group.wait_until_healthy();
    let counts = [
        "96 reports; the group knows 12 sessions",
        "3 more closed by splits",
    ];
    assert_mentions(&group.run("status"), &counts);
    for command in ["rekey", "compact", "archive pause", "safe-to stop 1 --wait"] {
        group.run(command);
    }

    group.run("retain 1s --delete-older");
    wait_until("every shard to expire", || {
        let mut feed = group.start("feed", "");
        // A reader that expiry overtakes is told so.
        let is_whole = feed.wait().success();
        assert!(is_whole || feed.stderr().contains("have expired unread"));
        is_whole && feed.stdout().is_empty()
    });
    assert_eq!(group.query("van-0"), [] as [String; 0]);
    drop(follower);
    group.stop();
    let inspect = |server| group.run(&format!("inspect wrenfield-group/servers/{server}/data"));
    assert!((1..=6).any(|server| inspect(server).contains(&format!("{session}  shard {shard}"))));
}

#[test]
fn a_busy_shard_splits_by_itself_onto_new_servers() {
    let mut group = Group::new();
    assert_mentions(&group.run("autosplit"), &["1,000 reports", "60 s"]);
    assert_mentions(&group.run("autosplit off"), &["only when you run"]);
    let mut vans = Vec::from_iter((0..32).map(|nth| group.enroll(&format!("van-{nth}"))));
    let prefix = vans[0].vehicle.session().prefix();
    vans.retain(|van| van.vehicle.session().prefix() == prefix);
    // Two in each half of the shard.
    let mut wanted = [2, 2];
    vans.retain(|van| {
        let wanted = &mut wanted[van.vehicle.session().0 as usize % 2];
        *wanted -= 1;
        *wanted >= 0
    });
    (0..3).for_each(|_| drop(group.run("add --site 1")));
    // No shard splits onto a disk with under a tenth free, as this machine's may be.
    group.stop_and_tune(|tuning| tuning.capacity_mib = Some(4096));
    group.resume("--vehicles 0");

    group.run("autosplit on --min-reports-per-s 1 --window-s 12");
    wait_until("the shard to split", || {
        vans.iter_mut().for_each(|van| van.report(group.router()));
        let directory = group.api(1).directory();
        directory.is_ok_and(|it| it.layout.phase(prefix.root()) == Some(Phase::Closed))
    });
    vans.iter_mut().for_each(|van| van.report(group.router()));
    assert!(vans.iter().all(|van| van.hellos_answered == 1));
}
