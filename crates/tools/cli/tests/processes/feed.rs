//! Each way of consuming `wrenfield feed`, with a consumer that dies.

use std::{collections::BTreeSet, fs, process::Command};

use serde_json::Value;

use crate::rig::{
    BINARY, Group, INITIAL_VOTERS, ManualGroup, Process, assert_mentions, wait_for, wait_until,
};

fn shell(group: &Group, script: &str) -> Process {
    let mut command = Command::new("/bin/sh");
    command.args([
        "-c",
        &format!("wrenfield() {{ '{BINARY}' \"$@\"; }}; {script}"),
    ]);
    group.start_with(command, "", "")
}

fn seqs(lines: &str) -> BTreeSet<u64> {
    lines
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok()?["seq"].as_u64())
        .collect()
}

#[test]
fn no_report_is_skipped_when_a_consumer_of_the_feed_dies() {
    let group = Group::new();
    let (mut van, router) = (group.enroll("van"), group.router());
    (0..10).for_each(|_| van.report(router));
    let read = |file: &str| fs::read_to_string(group.path(file)).unwrap_or_default();

    // The sink takes one report, outlasts a batch, and dies with the rest in its pipe.
    let script = "(wrenfield feed --follow --cursors piped; echo $? > status) | (read one; sleep 2; : > dead)";
    let mut pipeline = shell(&group, script);
    wait_until("the sink to die", || group.path("dead").exists());
    wait_until("the feed to notice", || {
        van.report(router);
        pipeline.has_ended()
    });
    let all = BTreeSet::from_iter(0..van.reports.len() as u64);
    assert_eq!(seqs(&group.run("feed --cursors piped")), all);
    assert_eq!(read("status"), "1\n");
    assert_mentions(
        &pipeline.stderr(),
        &["cannot confirm", "--exec", "has gone"],
    );

    // A command takes every report, and fails before it has stored them.
    let failing = "wrenfield feed --cursors run --exec 'cat > /dev/null; exit 3'";
    assert_mentions(
        &shell(&group, failing).fails(),
        &["exit status: 3", "gives it again"],
    );
    for _ in 0..2 {
        shell(
            &group,
            "wrenfield feed --cursors run --exec 'cat >> stored'",
        )
        .succeeds();
    }
    assert_eq!(
        (seqs(&read("stored")), read("stored").lines().count()),
        (all.clone(), all.len())
    );

    // A crash has left half a line in the file.
    fs::write(group.path("appended"), r#"{"session":"00"#).unwrap();
    shell(&group, "wrenfield feed --cursors file >> appended").succeeds();
    assert_eq!(seqs(&read("appended")), all);

    // The rerun of a run that confirmed nothing starts where that did, though `--since` now means later.
    shell(
        &group,
        "wrenfield feed --cursors late --since 1h --exec false",
    )
    .fails();
    assert_eq!(seqs(&group.run("feed --cursors late --since 0s")), all);

    let follower = group.start("feed --follow --cursors shared", "");
    wait_until("the follower to begin", || !follower.stdout().is_empty());
    assert_mentions(&group.refuse("feed --cursors shared"), &["another `feed`"]);
}

#[test]
fn a_follower_outlives_every_server_that_it_was_told_of() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    let follower = group.shell.start(
        &format!("feed --follow --api {}", group.addresses(1)[2]),
        "",
    );
    let wait_for_reports =
        |count| wait_until("the feed", || follower.stdout().lines().count() == count);
    group.send("before", 1, 100).succeeds();
    wait_for_reports(1);

    group.move_off_the_initial_voters();
    group.kill(&INITIAL_VOTERS);
    group.send("after", 6, 100).succeeds();
    wait_for_reports(2);
}

/// Each report of some lines of the feed, as `NAME:SEQ`, sorted.
fn reports(lines: &str) -> Vec<String> {
    let report = |line| {
        let line: Value = serde_json::from_str(line).unwrap();
        format!("{}:{}", line["name"].as_str().unwrap(), line["seq"])
    };
    let mut reports = Vec::from_iter(lines.lines().map(report));
    reports.sort();
    reports
}

#[test]
fn readers_that_share_the_feed_take_a_later_site_or_stop_and_say_how_to() {
    let group = Group::new();
    let (mut van, router) = (group.enroll("van"), group.router());
    van.report(router);
    let feed = |flags: &str| format!("feed --exec cat {flags}");
    let all_of = |readers: &[&str]| {
        reports(&String::from_iter(
            readers.iter().map(|it| group.run(&feed(it))),
        ))
    };
    let named = ["--shards 0,1,2 --cursors a", "--shards 3,4,5 --cursors b"];
    assert_eq!(all_of(&named), ["van:0"]);
    // The seventh of twelve shares has no shard yet.
    let seventh = "--share 7/12 --since 0s --cursors seventh";
    assert_eq!(all_of(&[seventh]), [""; 0]);
    // A file without the line of roots, as the first release wrote them.
    shell(&group, "grep -hv roots a b > bare").succeeds();
    let bare = "--shards 0,1,2,3,4,5 --cursors bare";
    assert_eq!(all_of(&[bare]), [""; 0]);
    shell(&group, "grep -hv roots a b > bare").succeeds();
    let mut follower = group.start("feed --follow --shards 0,1,2,3,4,5", "");
    let sharers = ["1/2", "2/2"].map(|it| group.start(&format!("feed --follow --share {it}"), ""));
    let shared = || sharers[0].stdout() + &sharers[1].stdout();
    wait_until("the followers to begin", || {
        !follower.stdout().is_empty() && !shared().is_empty()
    });

    group.run("add --site north --location 2,1");
    group.run("enroll cab --home north");
    group.van("cab").report(router);
    van.report(router);

    let advice = ["does not name its shard 6", "--share", "--leave-out 6"];
    assert_mentions(&follower.fails(), &advice);
    for reader in [named[0], named[1], named[1], bare] {
        assert_mentions(&group.refuse(&feed(reader)), &advice);
    }
    wait_until("the sharers", || shared().matches('\n').count() >= 3);
    assert_eq!(reports(&shared()), ["cab:0", "van:0", "van:1"]);
    assert_eq!(all_of(&[seventh]), ["cab:0"]);

    let shares = ["--share 1/2 --cursors a", "--share 2/2 --cursors b"];
    assert_mentions(
        &group.refuse(&feed(shares[0])),
        &["another share's", "join"],
    );
    shell(
        &group,
        "cat a b > both; cp a c; cp b d; cp both a; cp both b",
    )
    .succeeds();
    assert_eq!(all_of(&shares), ["cab:0", "van:1"]);
    assert_eq!(all_of(&shares), [""; 0]);

    let by_hand = [
        "--shards 0,1,2,6 --since 0s --cursors c",
        "--shards 3,4,5 --leave-out 6 --cursors d",
    ];
    assert_eq!(all_of(&by_hand), ["cab:0", "van:1"]);
    assert_eq!(all_of(&["--shards 3,4,5 --cursors d"]), [""; 0]);

    for (share, roots) in [("1/2", &[0, 2, 4, 6][..]), ("2/2", &[1, 3, 5])] {
        let ask = || group.api(1).begin_share(share.parse().unwrap()).ok();
        let cursors = wait_for("the share's cursors", ask);
        assert_eq!(Vec::from_iter(cursors.iter().map(|it| it.shard.0)), roots);
    }
}

/// Bug 1000.
#[test]
fn a_follower_whose_file_is_rotated_away_goes_on_in_a_new_one() {
    let group = Group::new();
    let (mut van, path) = (group.enroll("van"), group.path("out"));
    let script = format!("exec '{BINARY}' feed --follow --cursors cursors >> out");
    let _follower = shell(&group, &script);
    for seq in 0..3 {
        van.report(group.router());
        wait_until("the report to be in the file", || {
            seqs(&fs::read_to_string(&path).unwrap_or_default()).contains(&seq)
        });
        match seq {
            0 => fs::rename(&path, group.path("out.1")).unwrap(),
            _ => fs::remove_file(&path).unwrap(),
        }
    }
}
