//! A reader that is held to part of the fleet, or to a date, sees nothing else by any way of reading.

use std::{
    collections::BTreeSet,
    env, fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
    time::{Duration, SystemTime},
};

use api::{Cursor, Identity, Scope, WallTime, feed::FeedQuery, vehicles::VehiclesQuery};
use authority::Authority;
use directory::ServerId;
use rustix::process::Signal;
use serde_json::Value;
use wire::SessionId;

use crate::rig::{BINARY, Group, Shell, assert_mentions, signal, skip, wait_for, wait_until};

fn names_in(json_lines: &str) -> Vec<String> {
    let name = |line: &str| {
        let line: Value = serde_json::from_str(line).unwrap();
        line["name"].as_str().unwrap().to_owned()
    };
    let mut names = Vec::from_iter(json_lines.lines().map(name));
    names.sort();
    names
}

/// The sink's helper is one that keeps whatever it is given. Returns that, once there are `count` reports.
fn sink(group: &Group, flags: &str, count: usize) -> String {
    let helper = group.path("wrenfield-kafka");
    let script = "#!/bin/sh\necho 'ready '\nwhile read -r key json; do\n\
                  [ \"$key\" = commit ] || echo \"$json\" >> sunk\ndone\n";
    fs::write(&helper, script).unwrap();
    fs::set_permissions(&helper, PermissionsExt::from_mode(0o755)).unwrap();
    fs::write(group.path("sunk"), "").unwrap();
    let mut command = Command::new(BINARY);
    let path = env::var("PATH").unwrap();
    command.env("PATH", format!("{}:{path}", group.path("").display()));
    let line = format!("sink kafka --brokers 127.0.0.1:1 --topic t {flags}");
    let mut sink = group.start_with(command, &line, "");
    let sunk = || fs::read_to_string(group.path("sunk")).unwrap();
    wait_until("the sink to deliver", || {
        assert!(!sink.has_ended(), "{}", sink.stderr());
        sunk().lines().count() >= count
    });
    signal(sink.pid(), Signal::TERM);
    sink.succeeds();
    sunk()
}

/// `ours` have `each` reports, and so does `other`.
fn assert_sees_only(group: &Group, reader: &str, ours: &[&str], each: usize, other: &str) {
    let flags = group.away(&format!("wrenfield-group/credentials/{reader}.reader"), 3);
    let run = |line: &str| group.run(&format!("{line} {flags}"));
    let reports = Vec::from_iter(ours.iter().flat_map(|it| vec![*it; each]));

    assert_eq!(names_in(&run("vehicles --latest --json")), ours);
    assert_eq!(names_in(&run("feed")), reports);
    assert_eq!(names_in(&sink(group, &flags, reports.len())), reports);
    let exported = format!("exported {} reports", reports.len());
    assert_mentions(&run("export some.parquet"), &[&exported]);
    let query = run(&format!("query {} --format text", ours[0]));
    assert_eq!(query.lines().count(), each);
    assert_mentions(&run(&format!("vehicle {}", ours[0])), &[ours[0]]);

    let session = group.api(1).find(other).unwrap().unwrap();
    for (line, refusal) in [
        (format!("query {other}"), "no vehicle"),
        (format!("query {session}"), "do not reach"),
        (format!("vehicle {session}"), "do not reach"),
        ("status".into(), "part of the fleet"),
        ("replacements".into(), "part of the fleet"),
    ] {
        assert_mentions(&group.refuse(&format!("{line} {flags}")), &[refusal]);
    }
    let client = group.api_as(&format!("credentials/{reader}.reader"), 2);
    for start in [api::Start::From(0), api::Start::Last(1)] {
        let refused = client.reports(session, start);
        assert!(matches!(
            refused,
            Err(api::Error::Rejected { status: 403, .. })
        ));
    }
}

#[test]
fn a_reader_that_is_held_to_some_vehicles_sees_no_others() {
    let group = Group::new();
    let names = Vec::from_iter((0..12).map(|it| format!("van-{it:02}")));
    let lines = String::from_iter((0..40).map(|it| format!("{it:0100}\n")));
    for name in &names {
        group.run(&format!("enroll {name}"));
        group.send_many(name, &lines);
    }
    let issue = "credential issue reader acme --vehicles acme.csv";
    let too_many = String::from_iter((0..5001).map(|it| format!("v{it}\n")));
    for (file, cause) in [
        ("name\nvan-01\nvan-99\n", "no vehicle is named van-99"),
        ("name,session\nvan-01,0000000000000001\n", "row 2"),
        ("name\n", "1 to 5,000"),
        (&format!("name\n{too_many}"), "5,001 vehicles"),
    ] {
        fs::write(group.path("acme.csv"), file).unwrap();
        assert_mentions(&group.refuse(issue), &[cause]);
    }
    for (flags, cause) in [
        ("reader acme --region eu", "has no regions"),
        ("reader acme --expires 2020-01-01T00:00:00Z", "past"),
        ("admin acme --region eu", "only for a reader"),
    ] {
        let mut issue = group.start(&format!("credential issue {flags}"), "");
        assert!(!issue.wait().success());
        assert_mentions(&issue.stderr(), &[cause]);
    }
    // As many as a certificate may list. All but three are in another shard, and have yet to be enrolled.
    let ours = ["van-01", "van-05", "van-10"];
    let absent = (3..5000).map(|it| format!("v{it}"));
    let absent = absent.map(|it| format!("{it};{}\r\n", SessionId::of_name(wire::Prefix(2), &it)));
    let file = format!("\u{feff}Name;Session\r\n{}\r\n", ours.join("\r\n"));
    fs::write(group.path("acme.csv"), file + &String::from_iter(absent)).unwrap();
    group.run(issue);
    assert_mentions(&group.run("credential list"), &["5,000 vehicles"]);
    assert_mentions(
        &group.refuse("credential issue reader acme --replace"),
        &["--drop-limits"],
    );

    // From segments, in small pages, many of which end at another's report.
    group.flush(1);
    let client = group.api_as("credentials/acme.reader", 4);
    let id_of = |name: &String| group.api(1).find(name).unwrap().unwrap();
    let others = names.iter().filter(|it| !ours.contains(&it.as_str()));
    let others = BTreeSet::from_iter(others.map(id_of));
    let query = FeedQuery {
        page_bytes: Some(1000),
        names: Some(true),
        until_ms: None,
    };
    let mut read = Vec::new();
    for mut cursor in client.begin_feed().unwrap() {
        let end = client.feed_end(cursor.shard).unwrap().unwrap();
        while cursor.from < end {
            let page = client.feed_with(cursor, query).unwrap();
            read.extend(page.reports.iter().map(|it| (it.session, it.seq)));
            let named = page.names.iter().flat_map(|it| it.iter()).map(|it| it.0);
            let mut named = named.chain(page.next.partly_read.map(|it| it.last.0));
            assert!(named.all(|it| !others.contains(&it)));
            cursor = page.next;
        }
    }
    assert_eq!((read.len(), BTreeSet::from_iter(&read).len()), (120, 120));

    group.run("split 0");
    assert_sees_only(&group, "acme", &ours, 40, "van-02");
}

#[test]
fn a_reader_that_is_held_to_a_region_sees_no_other() {
    let group = Group::new();
    for (site, x) in [("nyc", 4), ("nyc", 4), ("bos", 5), ("bos", 5), ("mia", 6)] {
        group.run(&format!("add --site {site} --location {x},0 --region us"));
    }
    let elsewhere = group.api(1).directory().unwrap().layout.sites;
    let elsewhere = &elsewhere[&directory::SiteId(1)].name;
    for (name, home) in [("cab", "nyc"), ("ute", "mia"), ("van", elsewhere)] {
        group.run(&format!("enroll {name} --home {home}"));
        group.send_many(name, "a\nb\n");
    }
    let misspelt = "credential issue reader inc --region US";
    assert_mentions(&group.refuse(misspelt), &["the group has us"]);
    group.run("credential issue reader inc --region us");

    assert_sees_only(&group, "inc", &["cab", "ute"], 2, "van");
    let client = group.api_as("credentials/inc.reader", 1);
    let shard = group.van("van").vehicle.session().prefix().root();
    let cursor = Some(api::vehicles::VehicleCursorText(shard.into()));
    for refused in [
        client.feed(Cursor::since(shard, WallTime(0))).map(drop),
        (client.vehicles(VehiclesQuery {
            cursor,
            latest: true,
            ..Default::default()
        }))
        .map(drop),
    ] {
        assert!(matches!(
            refused,
            Err(api::Error::Rejected { status: 403, .. })
        ));
    }

    group.run("credential issue workshop nyc --region us");
    let workshop = group.away("wrenfield-group/credentials/nyc.workshop", 1);
    group.run(&format!("enroll cab --replace {workshop}"));
    let tracker = api::workshop::NewTracker {
        session: group.van("van").vehicle.session(),
        public_key: wire::PublicKey([9; 32]),
    };
    let workshop = group.api_as("credentials/nyc.workshop", 1);
    let refused = workshop.replace_trackers(&[tracker], Default::default());
    assert!(matches!(
        refused,
        Err(api::Error::Rejected { status: 403, .. })
    ));
}

#[test]
fn a_reader_expires_on_connections_that_are_open_and_on_new_ones() {
    let group = Group::new();
    group.enroll("van").report(group.router());
    let folder = "wrenfield-group/credentials/temp.reader";
    // On a busy machine the credential may be over before it has been used.
    let mut spans = (0..).map(|it| Duration::from_secs(4 << it));
    let (client, began, span) = wait_for("a credential that is used in time", || {
        let (began, span) = (SystemTime::now(), spans.next().unwrap());
        let seconds = span.as_secs();
        group.run(&format!(
            "credential issue reader temp --replace --expires {seconds}s"
        ));
        let client = group.api_as("credentials/temp.reader", 1);
        client.status().is_ok().then_some((client, began, span))
    });
    let mut follower = group.start(&format!("feed --follow {}", group.away(folder, 2)), "");

    let refusal = wait_for("it to expire", || client.find("van").err());
    assert!(began.elapsed().unwrap() >= span - Duration::from_secs(1));
    assert!(matches!(refusal, api::Error::Rejected { status: 403, .. }));
    assert_mentions(&refusal.to_string(), &["expired"]);
    assert_mentions(&follower.fails(), &["expired"]);
    let query = format!("query van {}", group.away(folder, 3));
    assert_mentions(&group.refuse(&query), &["expired"]);
    assert_mentions(&group.run("credential list"), &["expired"]);
}

#[test]
fn the_previous_release_refuses_every_limited_certificate_and_new_role() {
    let usual = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../../target/previous-release"
    );
    let folder = env::var_os("WRENFIELD_PREVIOUS_RELEASE").unwrap_or(usual.into());
    let previous = Path::new(&folder).join("wrenfield");
    if !previous.exists() {
        return skip("it needs the program that scripts/previous-release builds");
    }
    let shell = Shell::new();
    let mut up = shell.start_with(Command::new(previous), "up --vehicles 1", "");
    wait_until("it to be ready", || up.stdout().contains("ready"));
    for flags in ["reader acme --expires 1d", "workshop leeds", "sender jobs"] {
        let refusal = shell.refuse(&format!("credential issue {flags}"));
        assert_mentions(&refusal, &["upgrade --finalise"]);
    }

    // As if from a copy of the root's folder that took the upgrade for finalised.
    let authority = Authority::open(shell.path("wrenfield-group")).unwrap();
    let config = daemon::Config::load(&authority.paths().server_config(ServerId(1))).unwrap();
    let is_served = |role, name, scope| {
        let (holder, folder) = (Identity::new(role, name).unwrap(), shell.path(name));
        authority.issue_within(holder, &scope, &folder).unwrap();
        let credentials = api::Credentials::load(&folder).unwrap();
        api::Client::new(&credentials, config.listen.api)
            .health()
            .is_ok()
    };
    let some_vehicles = Scope::new(Default::default(), Some([SessionId(1)].into()));
    assert!(is_served("reader", "plain", Scope::default()));
    assert!(!is_served("reader", "acme", some_vehicles));
    assert!(!is_served("workshop", "leeds", Scope::default()));
    signal(up.pid(), Signal::TERM);
    up.wait();
}
