//! What data teams do: find vehicles, follow the feed, export, and let old reports go.

use std::{collections::BTreeMap, fs};

use api::{Cursor, GroupTime};
use base64::{Engine, engine::general_purpose::STANDARD};
use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Group, Van, assert_mentions, signal, wait_until};

/// Each session's payloads in the order that they were printed, having checked their numbers.
fn by_session(feed: &str) -> BTreeMap<String, Vec<String>> {
    let mut sessions = BTreeMap::<_, Vec<_>>::new();
    for line in feed
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap())
    {
        let reports = sessions
            .entry(line["session"].as_str().unwrap().to_owned())
            .or_default();
        assert_eq!(line["seq"], reports.len(), "{line}");
        reports.push(
            String::from_utf8(STANDARD.decode(line["payload"].as_str().unwrap()).unwrap()).unwrap(),
        );
    }
    sessions
}

fn has_segment(group: &Group, server: u16, van: &Van, name: &str) -> bool {
    group
        .segments(server, van.vehicle.session().prefix().root())
        .iter()
        .any(|file| {
            file.file_name()
                .unwrap()
                .to_str()
                .unwrap()
                .starts_with(name)
        })
}

/// The preferred leader comes first.
fn holders(group: &Group, van: &Van) -> [u16; 5] {
    let shard = van.vehicle.session().prefix().root();
    group.api(1).directory().unwrap().layout.shards[&shard]
        .placement
        .target
        .map(|server| server.0)
}

fn as_reader(group: &Group) -> String {
    group.away("wrenfield-group/reader", 1)
}

#[test]
fn a_reader_finds_a_vehicle_by_name_without_the_authoritys_files() {
    let group = Group::new();
    let (mut van, reader) = (group.enroll("van"), as_reader(&group));
    assert_eq!(group.run(&format!("query van {reader}")), "");
    assert_mentions(
        &group.refuse(&format!("query vam {reader}")),
        &["no vehicle with the name or session id vam"],
    );

    van.report(group.router());

    assert_eq!(group.query(&format!("van {reader}")), van.reports);
    for server in 1..=6 {
        assert_eq!(
            group.api(server).find("van").unwrap(),
            Some(van.vehicle.session())
        );
    }
}

#[test]
fn the_feed_gives_every_report_once_across_its_own_restart_flushes_and_a_failover() {
    let group = Group::new();
    let (mut vans, router) = (
        ["a", "b", "c", "d"].map(|name| group.enroll(name)),
        group.router(),
    );
    let [leader, survivor, ..] = holders(&group, &vans[0]);
    let mut report = || {
        vans.iter_mut()
            .for_each(|van| (0..5).for_each(|_| van.report(router)))
    };

    let mut follower = group.start("feed --follow --cursors cursors", "");
    report();
    group.flush(survivor);
    group.kill(leader);
    report();
    wait_until("the feed to catch up", || {
        follower.stdout().lines().count() >= 40
    });
    signal(follower.pid(), Signal::INT);
    let before = follower.succeeds();
    report();
    group.flush(survivor);
    report();
    let after = group.run("feed --cursors cursors");

    let sent = vans
        .iter()
        .map(|van| (van.vehicle.session().to_string(), van.reports.clone()))
        .collect();
    assert_eq!(by_session(&(before + &after)), sent);
    assert_eq!(by_session(&group.run("feed")), sent);
    assert_eq!(group.run("feed --cursors cursors"), "");
    assert_mentions(&group.run("export all.parquet"), &["exported 80 reports"]);
}

#[test]
fn a_cursor_from_the_log_still_holds_once_its_reports_are_compacted() {
    let group = Group::new();
    let (mut van, router) = (group.enroll("van"), group.router());
    let ([leader, ..], shard) = (holders(&group, &van), van.vehicle.session().prefix().root());
    let read = |cursor: &mut Cursor| {
        let (end, mut seqs) = (
            group.api(leader).feed_end(shard).unwrap().unwrap(),
            Vec::new(),
        );
        while cursor.from < end {
            let page = group.api(leader).feed(*cursor).unwrap();
            seqs.extend(page.reports.iter().map(|report| report.seq));
            *cursor = page.next;
        }
        seqs
    };
    let mut cursor = Cursor::new(shard, GroupTime(0));
    van.report(router);
    assert_eq!(read(&mut cursor), [0]);

    for _ in 0..33 {
        van.report(router);
        group.flush(leader);
    }
    wait_until("a compaction", || {
        has_segment(&group, leader, &van, "0000000000-0000000031-")
    });

    assert_eq!(read(&mut cursor), Vec::from_iter(1..34));
}

#[test]
fn old_reports_expire_only_when_asked_and_readers_are_told() {
    let group = Group::new();
    let (mut van, router) = (group.enroll("van"), group.router());
    let holders = holders(&group, &van);
    van.report(router);
    group.run("feed --cursors cursors");
    van.report(router);
    assert_mentions(&group.run("retain"), &["for ever"]);
    assert_mentions(&group.refuse("retain 3m"), &["180 seconds", "--yes"]);
    group.flush(1);
    let oldest = "0000000000-0000000000-";
    let holding = || {
        holders
            .iter()
            .filter(|server| has_segment(&group, **server, &van, oldest))
            .count()
    };
    wait_until("every replica to flush", || holding() == 5);

    group.run("retain 1s --delete-older");
    wait_until("every replica to delete the segment", || holding() == 0);
    group.run("retain forever");
    van.report(router);

    let mut query = group.start("query van", "");
    assert_eq!(query.succeeds(), "report 2\n");
    assert_mentions(&query.stderr(), &["starts at report 2"]);
    assert_mentions(
        &group.refuse("feed --cursors cursors"),
        &["expired unread", "now starts at"],
    );
    assert_eq!(group.run("feed").lines().count(), 1);

    // An empty replica is rebuilt without the expired flushes, and still knows where the session has got to.
    let emptied = holders[4];
    group.kill(emptied);
    let data = format!("wrenfield-group/servers/{emptied}/data");
    fs::remove_dir_all(group.path(&data)).unwrap();
    group.flush(holders[0]);
    let mut server = group.start_server(emptied);
    group.wait_until_healthy();
    let folder = group.path(format!(
        "{data}/shards/{}/checkpoint",
        van.vehicle.session().prefix().root()
    ));
    wait_until("the fetch", || folder.exists());
    signal(server.pid(), Signal::TERM);
    server.wait();
    assert_mentions(
        &group.run(&format!("inspect {data}")),
        &["3 reports of 1 session"],
    );
}

/// So it is with a new voter, until its share of history has been copied to it.
#[test]
fn inspect_lists_what_is_in_the_log_of_a_shard_that_has_no_history_here() {
    let mut group = Group::new();
    let mut van = group.enroll("van");
    let (holders, session) = (holders(&group, &van), van.vehicle.session());
    (0..2).for_each(|_| van.report(group.router()));
    group.flush(1);
    let has_flushed = |server: &u16| has_segment(&group, *server, &van, "0000000000-0000000000-");
    wait_until("every replica to flush", || holders.iter().all(has_flushed));
    // The checkpoint follows the pieces. Until then the log rightly counts for every report.
    let shard = session.prefix().root();
    let has_checkpoint = |server: &u16| {
        let path = format!("wrenfield-group/servers/{server}/data/shards/{shard}/checkpoint");
        group.path(&path).exists()
    };
    wait_until("their checkpoints", || holders.iter().all(has_checkpoint));
    van.report(group.router());
    group.stop();

    let holding_only_the_last = holders.iter().filter(|server| {
        group
            .segments(**server, session.prefix().root())
            .iter()
            .for_each(|piece| fs::remove_file(piece).unwrap());
        let listing = group.run(&format!(
            "inspect --json wrenfield-group/servers/{server}/data"
        ));
        let mut rows = listing
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap());
        rows.any(|row| {
            row["session"] == session.to_string() && row["first"] == 2 && row["next"] == 3
        })
    });
    assert!(holding_only_the_last.count() >= 3);
}

#[test]
fn a_fleet_is_enrolled_from_a_file_whole_or_not_at_all() {
    let group = Group::new();
    let own_key = wire::Secret::new([7; 32]);
    let public = hex::encode(wire::PublicKey::of(&own_key).0);
    let fleet = format!("name,home,public_key\nmade-here,,\nown-key,2,{public}\n");
    for (last_row, complaint) in [
        ("bad name,,", "row 4"),
        ("van,atlantis,", "atlantis"),
        ("own-key,,", "already enrolled"),
    ] {
        fs::write(group.path("fleet.csv"), format!("{fleet}{last_row}\n")).unwrap();
        assert_mentions(
            &group.refuse("enroll --csv fleet.csv --out fleet.jsonl"),
            &["nobody was enrolled", complaint],
        );
    }
    fs::write(group.path("fleet.csv"), fleet).unwrap();
    group.run("enroll --csv fleet.csv --out fleet.jsonl");

    let lines = fs::read_to_string(group.path("fleet.jsonl")).unwrap();
    let lines: Vec<Value> = lines
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    let [made_here, mut own] = <[Value; 2]>::try_from(lines).unwrap();
    assert!(own["credentials"].get("private_key").is_none());
    own["credentials"]["private_key"] = hex::encode(own_key.expose()).into();
    for line in [made_here, own] {
        let mut van = Van::new(serde_json::from_value(line["credentials"].clone()).unwrap());
        van.report(group.router());
        assert_eq!(group.query(line["name"].as_str().unwrap()), van.reports);
    }
}

/// Bug 1481.
#[test]
fn a_query_needs_no_other_callers_runtime() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    let (client, session, start) = (group.api(1), van.vehicle.session(), api::Start::From(0));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(async {
        client.reports_async(session, start).await.unwrap();
        // So that the connection goes back to the pool.
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
    });
    client
        .reports(session, start)
        .expect("the second query failed");
}
