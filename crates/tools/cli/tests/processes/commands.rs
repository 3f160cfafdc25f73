//! `up`, `send` and `query`, as the README shows them.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{Group, assert_mentions, signal, wait_for, wait_until, watch};

#[test]
fn what_send_was_given_over_several_runs_is_what_query_prints() {
    let group = Group::new();
    let lines: Vec<_> = (0..2000).map(|number| format!("{number:>400} ½")).collect();
    group.run("enroll van --home 2");
    assert_eq!(group.run("query van --format json"), "[]\n");

    group
        .start("send van", &(lines[..1990].join("\n") + "\n"))
        .succeeds();
    group
        .start("send van", &lines[1990..].join("\n"))
        .succeeds();

    assert_eq!(group.query("van"), lines);
    assert_eq!(group.query("van --from 1995"), lines[1995..]);
    assert_eq!(group.query("van --last 2"), lines[1998..]);
    assert_eq!(group.query("van --from 1999 --last 5"), lines[1999..]);
    assert!(group.query("van --from 2000").is_empty());
    let reports: Value =
        serde_json::from_str(&group.run("query van --last 2 --format json")).unwrap();
    assert_eq!(
        [&reports[1]["seq"], &reports[1]["text"]],
        [&json!(1999), &json!(lines[1999])]
    );
}

#[test]
fn a_terminal_is_never_sent_a_vehicles_control_characters_but_a_pipe_gets_every_byte() {
    let group = Group::new();
    // It sets the window's title, clears the screen by the one-character form of CSI, and reverses text.
    let report = "\u{1b}]0;owned\u{7} \u{9b}2J \u{202e}\u{7f} \"½\"";
    group.run("enroll van");
    group.start("send van", report).succeeds();

    for line in [
        "query van",
        "query van --format json",
        "vehicle van",
        "vehicle van --json",
        "feed",
    ] {
        let shown = String::from_utf8(group.run_on_terminal(line))
            .unwrap()
            .replace("\r\n", " ");
        assert!(
            !shown.is_empty() && !shown.contains(|it: char| it.is_control() || it == '\u{202e}'),
            "{line}"
        );
    }
    assert_mentions(
        &String::from_utf8_lossy(&group.run_on_terminal("query van")),
        &["\\u{1b}]0;", "\"½\""],
    );
    assert_eq!(group.query("van"), [report]);
    let reports: Value = serde_json::from_str(&group.run("query van --format json")).unwrap();
    assert_eq!(reports[0]["text"], report);
}

#[test]
fn send_stops_at_a_line_that_cannot_be_a_report() {
    let group = Group::new();
    let longest = "x".repeat(1024);
    group.run("enroll van");

    assert_mentions(
        &group.start("send van", "one\n\nthree\n").fails(),
        &["line 2", "empty"],
    );
    let input = format!("{longest}\n{longest}y\nthree\n");
    assert_mentions(
        &group.start("send van", &input).fails(),
        &["line 2", "too long", "1024"],
    );

    assert_eq!(group.query("van"), ["one", &longest]);
}

/// Bugs 848 and 3003. The name is one that the resolver refuses without asking anybody.
#[test]
fn send_keeps_its_lines_with_no_dns_and_saves_a_repeat_of_them_once() {
    let group = Group::new();
    group.run("enroll van");
    let start = |flags: &str, input| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_wrenfield"));
        command.env("WRENFIELD_NEW_LINES", "0");
        group.start_with(command, &format!("send van {flags}"), input)
    };
    let no_dns = "--to no..name:7100 --patience 1";
    let with_key = format!("{no_dns} --key trip");
    assert_mentions(
        &start(no_dns, "a\r\nb\r\n\r\n").fails(),
        &["cannot resolve", "2 lines"],
    );
    assert_mentions(&start(&with_key, "c\n").fails(), &["1 line"]);
    assert_mentions(&start(&with_key, "c\n").fails(), &["0 lines"]);
    assert_mentions(&start("--to nowhere", "x\n").fails(), &["HOST:PORT"]);

    assert_mentions(&start("", "a\nb\n").fails(), &["--resume", "--new"]);
    assert_mentions(&start("--key trip", "x\n").fails(), &["another --key"]);
    start("--key trip", "c\nd\n").succeeds();
    start("--resume", "a\nb\ne\n").succeeds();
    start("", "a\n").succeeds();

    assert_eq!(group.query("van"), ["a", "b", "c", "d", "e", "a"]);
}

#[test]
fn send_warns_a_vehicle_whose_credentials_another_device_has_used() {
    let group = Group::new();
    group.run("enroll van");
    let send = |line: &str, input: &str| {
        let mut send = group.start(line, input);
        send.succeeds();
        send.stderr()
    };
    assert!(!send("send van", "one\n").contains("warning"));
    let credentials = group.paths.vehicle_credentials(&"van".parse().unwrap());
    std::fs::copy(credentials, group.path("clone.json")).unwrap();
    send("send --credentials clone.json", "two\n");

    assert_mentions(
        &send("send van", "three\n"),
        &["warning", "renumbered", "another device"],
    );

    assert_eq!(group.query("van"), ["one", "two", "three"]);
}

#[test]
fn lines_sent_while_the_group_is_down_are_delivered_by_the_next_send() {
    let mut group = Group::new();
    group.run("enroll van");
    signal(group.up.pid(), Signal::INT);
    group.up.succeeds();

    assert_mentions(
        &group.start("send van --patience 0.5", "early\n").fails(),
        &["group is running"],
    );
    assert_mentions(&group.refuse("query van"), &["wrenfield up"]);
    group.resume("--vehicles 0");
    group.start("send van", "late\n").succeeds();

    assert_eq!(group.query("van"), ["early", "late"]);
}

#[test]
fn an_urgent_line_is_saved_before_the_backlog_by_whichever_run_finds_the_group() {
    let group = Group::new();
    group.run("enroll van");
    let nowhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let send = format!(
        "send van --to {} --patience 1",
        nowhere.local_addr().unwrap()
    );
    let mut lines = Vec::from_iter((0..3000).map(|it| format!("position {it}")));
    let input = lines.join("\n") + "\nSOS 1\nSOS 2\n";
    let said = group.start(&format!("{send} --urgent SOS"), &input).fails();
    assert_mentions(&said, &["3002 reports are still", "the 3,002 lines"]);

    // The next run need not know that any was urgent.
    group.start("send van --hold 600", "parked\n").succeeds();

    lines.splice(..0, ["SOS 1", "SOS 2"].map(String::from));
    lines.push("parked".into());
    assert_eq!(group.query("van"), lines);
}

/// Bug 1006.
#[test]
fn an_urgent_line_does_not_wait_behind_lines_that_a_full_outbox_cannot_take() {
    let group = Group::new();
    group.run("enroll van");
    let nowhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let to = nowhere.local_addr().unwrap();
    let send = format!("send van --to {to} --patience 3 --urgent SOS");
    let input = "a\n".repeat(20_500) + "SOS\n";
    let said = group.start(&send, &input).fails();
    assert_mentions(&said, &["the 20,000 lines", "the first 1 urgent line"]);

    group.start("send van", "").succeeds();
    let saved = group.query("van");
    assert_eq!((&*saved[0], saved.len()), ("SOS", 20_001));
}

#[test]
#[should_panic = "the urgent line waited"]
fn known_issue_1006_nor_does_it_wait_behind_any_number_of_them() {
    let group = Group::new();
    group.run("enroll van");
    let nowhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let to = nowhere.local_addr().unwrap();
    let send = format!("send van --to {to} --patience 3 --urgent SOS");
    let said = group
        .start(&send, &("a\n".repeat(40_500) + "SOS\n"))
        .fails();
    assert_mentions(&said, &["the 20,000 lines"]);
    assert!(said.contains("1 urgent line"), "the urgent line waited");
}

#[test]
fn readers_are_told_when_a_report_was_made_and_which_is_the_newest() {
    let mut group = Group::new();
    group.run("enroll van");
    let json = |line: &str| serde_json::from_str::<serde_json::Value>(&group.run(line)).unwrap();
    let now_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let nowhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let away = format!(
        "send van --to {} --patience 5",
        nowhere.local_addr().unwrap()
    );
    let began = now_ms();
    group.start(&away, "morning\n").fails();
    let returned = now_ms();
    group
        .start(&format!("{away} --urgent !"), "!here\n")
        .fails();
    group.start("send van", "").succeeds();

    let van = json("vehicles --newest --json");
    let (latest, newest) = (&van["latest"], &van["newest"]);
    assert_eq!((&latest["seq"], &newest["seq"]), (&1.into(), &0.into()));
    let made = latest["made_ms"].as_u64().unwrap();
    assert!(began <= made && made + 7000 <= latest["received_ms"].as_u64().unwrap());
    assert!(newest["made_ms"].as_u64().unwrap() >= returned);
    assert_mentions(&group.run("vehicles --newest"), &["!here"]);
    assert_mentions(&group.run("vehicles --latest"), &["morning"]);

    let field = format!("\"made_ms\":{made}");
    assert_mentions(&group.run("query van --format json"), &[&field]);
    assert_mentions(&group.run("feed"), &[&field]);
    let export = format!("export day.parquet --since {made} --until {}", made + 1);
    assert_mentions(&group.run(&export), &["0 reports"]);
    assert_mentions(&group.run(&format!("{export} --made")), &["1 report"]);

    assert_a_late_report_is_found_by_when_it_was_made(&group, made);

    group.restore("--to new-lake --revoked /dev/null");
    assert_mentions(&group.run("query van --format json"), &[&field]);
    assert_mentions(&group.run("vehicles --newest"), &["!here"]);
    group.run("revoke van");
    group.run("erase van --yes");
    assert!(!group.run("vehicles --newest").contains("!here"));
}

/// Bug 3011. The van's second report says "morning", and was received long after it was `made`.
fn assert_a_late_report_is_found_by_when_it_was_made(group: &Group, made: u64) {
    let query = |since: u64, flag: &str| {
        let line = format!("query van --since {since} --until {} {flag}", since + 1);
        let mut query = group.start(&line, "");
        (query.succeeds(), query.stderr().contains("give --made"))
    };
    assert_eq!(query(made, ""), (String::new(), true));
    assert_eq!(query(made, "--made"), ("morning\n".into(), false));
    assert_eq!(query(made - 1, ""), (String::new(), false));

    let server = group.api(1);
    let session = server.find("van").unwrap().unwrap();
    let page = |until_ms, limit| {
        let query = api::ReportsQuery {
            until_ms: Some(api::WallTime(until_ms)),
            made: Some(true),
            limit,
            ..Default::default()
        };
        let page = wait_for("a page", || server.page(session, query).ok());
        (
            Vec::from_iter(page.reports.iter().map(|it| it.seq)),
            page.next,
        )
    };
    assert_eq!(page(made + 1, Some(1)), (vec![1], None));
    assert_eq!(page(made, None), (vec![], None));
    assert_eq!(page(made + 3_600_000, Some(1)), (vec![0], Some(1)));
}

#[test]
fn send_keeps_all_of_its_input_while_out_of_coverage_and_counts_it_when_it_is_delivered() {
    let group = Group::new();
    group.run("enroll van");
    let nowhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let to = nowhere.local_addr().unwrap();
    let lines = Vec::from_iter((0..700).map(|it| it.to_string()));

    for some in [&lines[..600], &lines[600..]] {
        let send = format!("send van --to {to} --patience 2");
        let said = group.start(&send, &some.join("\n")).fails();
        assert_mentions(&said, &[&format!("the {} lines", some.len())]);
    }
    let mut send = group.start("send van", "");
    send.succeeds();

    assert_mentions(&send.stderr(), &["700 reports saved"]);
    assert_eq!(group.query("van"), lines);
}

#[test]
fn demo_vehicles_keep_reporting_when_a_server_is_killed_and_it_is_not_restarted() {
    let group = Group::with("--sites 5 --servers-per-site 1 --vehicles 10");
    wait_until("a live line", || group.up.stdout().contains("10 acked/s"));

    group.kill(2);
    wait_until("`up` to say so", || {
        group.up.stdout().contains("server 2 has ended")
    });
    let before = group.query("demo-2").len();
    wait_until("more reports", || group.query("demo-2").len() > before + 2);

    assert_mentions(&group.query("demo-2 --last 1")[0], &["lat", "lon"]);
    assert_eq!(group.of_each_server("/pid").len(), 4);
}

#[test]
fn however_up_ends_it_leaves_no_process_behind() {
    let mut group = Group::new();
    for ending in [Signal::INT, Signal::TERM] {
        let pids = group.all_pids();
        let processes = Vec::from_iter(pids.iter().copied().map(watch));
        assert_eq!(
            processes.iter().filter(|is_running| is_running()).count(),
            7
        );
        // Even one that cannot hear a polite request.
        signal(pids[0], Signal::STOP);

        signal(group.up.pid(), ending);
        group.up.succeeds();
        assert!(
            !processes.iter().any(|is_running| is_running()),
            "{ending:?}"
        );
        group.resume("--vehicles 0");
    }

    let processes = Vec::from_iter(group.all_pids().into_iter().map(watch));
    signal(group.up.pid(), Signal::KILL);
    wait_until("the kernel to end them", || {
        !processes.iter().any(|is_running| is_running())
    });
}
