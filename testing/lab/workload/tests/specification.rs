//! Holds the crate to `workloads/README.md`. The expected draws were computed apart from it, in Python.

use std::{fs, time::Duration};

use wrenfield_workload::{Phase, ServerName, Target, Workload, payload_owner};

const BASE: &str = r#"
    name = "test"
    seed = 7
    duration_s = 200
    cluster = { sites = 5, servers_per_site = 2, site_rtt_ms = [10, 70], site_weights = [3, 0, 1] }
    group = [{ name = "vans", count = 1000, period_s = 5, payload = [[3, 16, 20], [1, 1024, 1024]] }]
"#;

fn with_events(events: &str) -> Result<Workload, String> {
    Workload::parse(&format!("{BASE}\nevent = [{events}]")).map_err(|error| error.to_string())
}

fn names(servers: &[ServerName]) -> String {
    servers
        .iter()
        .map(ServerName::to_string)
        .collect::<Vec<_>>()
        .join(" ")
}

#[test]
fn every_workload_in_the_repository_is_valid() {
    let list =
        |folder| fs::read_dir(format!("{}/../../../{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let paths = ["workloads", "workloads/regions"]
        .into_iter()
        .flat_map(list)
        .map(|it| it.unwrap().path());
    let files: Vec<_> = paths
        .filter(|it| it.extension().is_some_and(|ending| ending == "toml"))
        .collect();
    assert!(files.len() >= 6);
    for file in files {
        Workload::read(&file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    }
}

#[test]
fn ranks_homes_and_round_trips_are_as_specified() {
    let workload = with_events("").unwrap();
    for (vehicle, rank) in (0..).zip([0.721508, 0.155894, 0.874363, 0.957919]) {
        assert!((workload.rank(vehicle) - rank).abs() < 1e-6);
    }
    assert_eq!(
        (0..12)
            .map(|vehicle| workload.home(vehicle))
            .collect::<Vec<_>>(),
        [1, 1, 3, 1, 4, 4, 1, 1, 4, 4, 1, 4]
    );
    assert_eq!(
        [1, 2, 3, 4, 5].map(|site| workload.cluster.rtt(site, 1).as_millis()),
        [0, 10, 30, 50, 70]
    );
}

#[test]
fn random_servers_are_drawn_among_those_that_are_up() {
    let events =
        r#"{ at_s = 1, do = "pause", servers = "random:2", for_s = 5, every_s = 2, times = 2 }"#;
    let runs = with_events(events).unwrap().timeline().runs;
    assert_eq!(
        [names(&runs[0].servers), names(&runs[1].servers)],
        ["3.1 5.1", "3.2 4.1"]
    );
}

#[test]
fn targets_follow_additions_and_removals() {
    let workload = with_events(
        r#"{ at_s = 3, do = "partition", servers = "site:1-4", for_s = 1 },
           { at_s = 1, do = "remove", servers = ["server:5.2", "site:2"] },
           { at_s = 2, do = "add", site = 5 }"#,
    );
    let partition = &workload.unwrap().timeline().runs[2];
    assert_eq!(
        [names(&partition.servers), names(&partition.peers)],
        ["1.1 1.2 3.1 3.2 4.1 4.2", "5.1 5.3"]
    );
}

#[test]
fn steps_are_staggered_repeated_and_undone_in_order() {
    let workload = with_events(
        r#"{ at_s = 7, do = "stop", servers = "server:1.2", how = "kill" },
           { at_s = 2, do = "pause", servers = "site:1", for_s = 1, over_s = 2, every_s = 3, times = 2 },
           { at_s = 2, do = "stop", servers = "server:2.1", how = "power", for_s = 1, disk = "old", disk_from_s = 1 }"#,
    );
    let told = workload
        .unwrap()
        .timeline()
        .steps(|_| true)
        .map(|step| match step.target {
            Target::Server(name) => format!("{} {:?} {name}", step.at.as_secs(), step.phase),
            other => panic!("{other:?}"),
        })
        .collect::<Vec<_>>();
    assert_eq!(
        told.join(", "),
        "1 CopyDisk 2.1, 2 Begin 1.1, 2 Begin 2.1, 3 Undo 1.1, 3 Undo 2.1, 3 Begin 1.2, 4 Undo 1.2, 5 Begin 1.1, \
         6 Undo 1.1, 6 Begin 1.2, 7 Undo 1.2, 7 Begin 1.2, 17 RemoveDead 1.2"
    );
}

#[test]
fn vehicles_are_staggered_by_rank() {
    let events = r#"{ at_s = 1, do = "offline", vehicles = { home = [3], slice = [0.2, 0.6] }, for_s = 9, over_s = 2 }"#;
    let workload = with_events(events).unwrap();
    let timeline = workload.timeline();
    let begun: Vec<_> = timeline
        .steps(|_| true)
        .filter(|step| step.phase == Phase::Begin)
        .collect();
    let mut expected: Vec<_> = (0..1000)
        .filter(|&it| workload.home(it) == 3 && (0.2..0.6).contains(&workload.rank(it)))
        .collect();
    expected.sort_by(|&a, &b| workload.rank(a).total_cmp(&workload.rank(b)));

    assert_eq!(begun.len(), expected.len());
    for ((nth, step), vehicle) in (0..).zip(&begun).zip(expected) {
        assert_eq!(step.target, Target::Vehicle(vehicle));
        assert_eq!(
            step.at,
            Duration::from_secs(1) + Duration::from_secs(2) * nth / begun.len() as u32
        );
    }
    assert_eq!(
        timeline.last_change(0),
        begun.last().unwrap().at + Duration::from_secs(9)
    );
}

#[test]
fn payloads_name_their_owner_and_follow_the_buckets() {
    let workload = with_events("").unwrap();
    let mut of_size = [0; 1025];
    for counter in 0..20_000 {
        let (mut buffer, mut used_buffer) = ([0; 1024], [0xff; 1024]);
        let payload = workload.payload(9, counter, &mut buffer);
        assert_eq!(payload, workload.payload(9, counter, &mut used_buffer));
        assert_eq!(payload_owner(payload), Some((9, counter)));
        of_size[payload.len()] += 1;
    }
    assert!(
        of_size[16..=20]
            .iter()
            .all(|count| (2_800..3_200).contains(count)),
        "{:?}",
        &of_size[16..=20]
    );
    assert_eq!(of_size[16..=20].iter().sum::<u32>() + of_size[1024], 20_000);
}

#[test]
fn an_invalid_event_is_refused_with_its_reason() {
    let lose = |at_s, server| {
        format!(
            r#"{{ at_s = {at_s}, do = "stop", servers = "{server}", how = "kill", disk = "empty", for_s = 1 }}"#
        )
    };
    let three_lost = |at_s| format!("{}, {}", lose(1, "site:1"), lose(at_s, "server:2.1"));
    assert!(with_events(&three_lost(92)).is_ok());

    for (events, reason) in [
        (three_lost(91).as_str(), "3 disks are lost"),
        (r#"{ at_s = 1, do = "explode" }"#, "`do` must be flap"),
        (
            r#"{ at_s = 1, do = "rebind", vehicles = {}, for_s = 1 }"#,
            "event 1 (rebind): unknown key `for_s`",
        ),
        (
            r#"{ at_s = 1, do = "rebind", vehicles = { colour = 1 } }"#,
            "unknown key `colour`",
        ),
        (
            r#"{ at_s = 1, do = "rebind", vehicles = { group = "bikes" } }"#,
            "no [[group]] is named",
        ),
        (r#"{ at_s = 1, do = "rebind" }"#, "`vehicles` is required"),
        (
            r#"{ at_s = -1, do = "rebind", vehicles = {} }"#,
            "`at_s`: a time must be from 0",
        ),
        (
            r#"{ at_s = 1, do = "rebind", vehicles = {}, times = 2 }"#,
            "`every_s` goes with `times`",
        ),
        (
            r#"{ at_s = 1, do = "link", vehicles = {}, loss = 2 }"#,
            "`loss` must be from 0 to 1",
        ),
        (
            r#"{ at_s = 1, do = "flap", vehicles = {}, to = [6] }"#,
            "there is no site 6",
        ),
        (
            r#"{ at_s = 1, do = "rekey", servers = "site:1" }"#,
            "exactly one",
        ),
        (
            r#"{ at_s = 1, do = "rekey", servers = "server:1.3" }"#,
            "there is no server 1.3",
        ),
        (
            r#"{ at_s = 1, do = "remove", servers = "rack:1" }"#,
            "is not like all",
        ),
        (
            r#"{ at_s = 1, do = "remove", servers = "site:1-3" }"#,
            "needs 5 members",
        ),
        (r#"{ at_s = 1, do = "wan", loss = 1 }"#, "add a [wan] table"),
        (
            r#"{ at_s = 1, do = "clock", offset_s = 5 }"#,
            "either `servers` or `vehicles`",
        ),
        (
            r#"{ at_s = 1, do = "stop", servers = "all", how = "kill", disk = "old" }"#,
            "`disk_from_s` goes with old",
        ),
        (
            r#"{ at_s = 199, do = "pause", servers = "all", for_s = 2 }"#,
            "after `duration_s`",
        ),
        (
            r#"{ at_s = 1, do = "pause", servers = "all", for_s = 2, every_s = 1, times = 2 }"#,
            "already stopped",
        ),
    ] {
        let error = with_events(events).unwrap_err();
        assert!(error.contains(reason), "{events}: {error}");
    }
}

#[test]
fn an_invalid_setting_is_refused_with_its_reason() {
    for (from, to, reason) in [
        ("seed = 7", "seed = 7\nspeed = 1", "unknown key `speed`"),
        ("seed = 7", "", "`seed` is required"),
        ("sites = 5", "sites = 2", "needs 5 members"),
        ("sites = 5", "sites = 61", "from 1 to 60"),
        ("[3, 0, 1]", "[0]", "no home"),
        ("count = 1000", "count = 50_000_001", "at most 50000000"),
        (
            "seed = 7",
            "seed = 7\nwan = { mbit_s = 0 }",
            "0.001 or more",
        ),
        (
            "seed = 7",
            "seed = 7\nwan = { mbit_s = nan }",
            "0.001 or more",
        ),
        (
            "seed = 7",
            "seed = 7\nwan = { congestion_control = 'a b' }",
            "must be a name",
        ),
        ("period_s = 5", "period_s = 0", "more than 0"),
        ("[3, 16, 20]", "[3, 15, 20]", "16 <= min"),
    ] {
        let error = Workload::parse(&BASE.replace(from, to))
            .unwrap_err()
            .to_string();
        assert!(error.contains(reason), "{to}: {error}");
    }
}

#[test]
fn a_track_drifts_by_its_vehicles_own_step() {
    let workload = Workload::parse(
        r#"name = "t"
           seed = 1
           duration_s = 1
           cluster = { sites = 5, servers_per_site = 1 }
           group = [{ name = "vans", count = 100, period_s = 5, content = "track" }]"#,
    )
    .unwrap();
    let read = |vehicle, counter| {
        let payload = workload.payload(vehicle, counter, &mut [0; _]).to_vec();
        assert_eq!(payload_owner(&payload), Some((vehicle.into(), counter)));
        let text = String::from_utf8(payload[16..].to_vec()).unwrap();
        let fields = text
            .strip_prefix('{')
            .and_then(|text| text.strip_suffix('}'))
            .unwrap()
            .split(',');
        let (names, values): (Vec<_>, Vec<_>) =
            fields.map(|field| field.split_once(':').unwrap()).unzip();
        assert_eq!(names.concat(), r#""t""lat""lon""kmh""deg""fuel""#);
        let decimals = values
            .iter()
            .map(|value| value.split_once('.').map_or(0, |(_, after)| after.len()));
        assert_eq!(Vec::from_iter(decimals), [0, 6, 6, 0, 0, 1]);
        Vec::from_iter(values.iter().map(|value| value.parse::<f64>().unwrap()))
    };
    for vehicle in 0..100 {
        let [first, middle, last] = [0, 500, 1000].map(|counter| read(vehicle, counter));
        assert_eq!((last[0], first[5], last[5]), (1_800_005_000.0, 100.0, 90.0));
        assert!((35.9..60.1).contains(&first[1]) && (-9.1..30.1).contains(&first[2]));
        assert!(last[3] <= 90.0 && last[4] <= 359.0);
        for axis in [1, 2] {
            assert!((last[axis] - first[axis]).abs() < 0.4003);
            assert!((first[axis] + last[axis] - 2.0 * middle[axis]).abs() < 0.000_41);
        }
    }
}
