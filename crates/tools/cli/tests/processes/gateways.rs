//! A gateway saves reports for the vehicles that were given to it, each once, and the MQTT bridge is such a gateway.

use std::{
    env, fs,
    net::{TcpListener, TcpStream},
    process::Command,
};

use api::gateway::{Batch, Outcome, Part, Payload};
use rustix::process::Signal;
use wire::{Position, SessionId};

use crate::rig::{Group, Process, assert_mentions, signal, skip, wait_for, wait_until};

fn with_gateway(vehicles: &[&str]) -> Group {
    let group = Group::new();
    group.run("credential issue gateway depot");
    let file = format!("name\n{}\n", vehicles.join("\n"));
    fs::write(group.path("fleet.csv"), file).unwrap();
    group.run("enroll --csv fleet.csv --out fleet.jsonl --gateway depot");
    group
}

fn after(reports: &[&str]) -> Position {
    (reports.iter()).fold(Position::default(), |at, it| at.after(it.as_bytes()))
}

fn part(session: SessionId, before: &[&str], reports: &[&str]) -> Part {
    let payload = |it: &&str| Payload(it.as_bytes().to_vec().into());
    Part::new(
        session,
        Some(after(before)),
        reports.iter().map(payload).collect(),
    )
}

/// Repeats the batch, as any gateway must, until each part has its outcome.
fn save(client: &api::Client, writer: impl Into<Option<u32>>, parts: &[Part]) -> Vec<Outcome> {
    let (writer, parts) = (writer.into(), parts.to_vec());
    let batch = Batch { writer, parts };
    wait_for("every part to be judged", || {
        let outcomes = match client.save_batch(&batch) {
            Err(error) if error.is_transient() => return None,
            answer => answer.unwrap(),
        };
        let is_open = |it: &Outcome| matches!(it, Outcome::TryAgain { .. });
        (!outcomes.iter().any(is_open)).then_some(outcomes)
    })
}

#[track_caller]
fn assert_saved(outcome: Outcome, all: &[&str]) {
    assert!(
        matches!(outcome, Outcome::Saved(at) if after(all) == at.into()),
        "{outcome:?}"
    );
}

#[test]
fn a_batch_is_saved_once_through_any_server_and_only_by_its_vehicles_latest_writer() {
    let group = with_gateway(&["van", "bus"]);
    group.run("credential issue gateway rival");
    assert_mentions(
        &group.refuse("enroll cab --gateway dpot"),
        &["no gateway dpot"],
    );
    let own = group.enroll("own").vehicle.session();
    let [van, bus] = ["van", "bus"].map(|it| group.api(1).find(it).unwrap().unwrap());
    let at = |server| group.api_as("credentials/depot.gateway", server);

    let first = [part(van, &[], &["a", "b"]), part(bus, &[], &["x"])];
    std::thread::scope(|scope| {
        for server in 1..=6 {
            let (client, first) = (at(server), &first);
            scope.spawn(move || assert_saved(save(&client, 5, first)[0], &["a", "b"]));
        }
    });
    // The gateway has crashed, and the shard has split and lost two servers.
    group.run("split 0");
    [1, 2].into_iter().for_each(|it| group.kill(it));
    let again = save(
        &at(3),
        6,
        &[part(van, &[], &["a", "b", "c"]), first[1].clone()],
    );
    assert_saved(again[0], &["a", "b", "c"]);
    assert_saved(again[1], &["x"]);

    let one = |writer: u32, part| save(&at(4), writer, &[part])[0];
    let next = part(van, &["a", "b", "c"], &["d"]);
    assert_eq!(one(5, next.clone()), Outcome::Fenced { writer: 6 });
    let other_bytes = part(van, &["a", "b"], &["z", "d"]);
    assert!(matches!(one(6, other_bytes), Outcome::Conflict(at) if at.next == 3));
    let other_past = part(van, &["a", "z", "c"], &["d"]);
    assert!(matches!(one(6, other_past), Outcome::Conflict(_)));
    assert!(matches!(
        one(6, part(bus, &["x", "y"], &["z"])),
        Outcome::Gap(_)
    ));
    assert!(matches!(one(6, first[0].clone()), Outcome::Passed(_)));
    assert_saved(one(6, Part::new(van, None, Vec::new())), &["a", "b", "c"]);
    assert_eq!(one(6, Part::claim(van)), Outcome::Fenced { writer: 6 });
    for stranger in [own, SessionId(1), SessionId(900 << 48)] {
        assert_eq!(one(6, part(stranger, &[], &["a"])), Outcome::NotGiven);
    }
    let rival = group.api_as("credentials/rival.gateway", 5);
    assert_eq!(
        save(&rival, 9, std::slice::from_ref(&next)),
        [Outcome::NotGiven]
    );

    let long = "x".repeat(1025);
    let lacking = Part {
        hash: None,
        ..part(bus, &["x"], &["y"])
    };
    for (writer, bad, cause) in [
        (6, part(bus, &["x"], &[""]), "one has 0"),
        (6, part(bus, &["x"], &[&long]), "one has 1025"),
        (6, part(bus, &["x"], &["y"; 256]), "at most 255"),
        (6, next.clone(), "two parts"),
        (6, lacking, "both `next` and `hash`"),
        (0, part(bus, &["x"], &["y"]), "writer"),
        (u32::MAX, part(bus, &["x"], &["y"]), "writer"),
    ] {
        let (writer, parts) = (Some(writer), vec![next.clone(), bad]);
        let refusal = at(5).save_batch(&Batch { writer, parts }).unwrap_err();
        assert_mentions(&refusal.to_string(), &[cause]);
    }
    let batch = Batch {
        writer: Some(6),
        parts: vec![next.clone()],
    };
    assert!(group.api(3).save_batch(&batch).is_err());
    assert_eq!(group.query("van"), ["a", "b", "c"]);
    assert_eq!(group.query("bus"), ["x"]);

    group.run("quota --reports-per-s 1 --backlog 1");
    let mut has = vec!["x"];
    wait_until("the quota to apply", || {
        let outcome = one(6, part(bus, &has, &["y"; 100]));
        has.extend(vec![
            "y";
            100 * usize::from(matches!(outcome, Outcome::Saved(_)))
        ]);
        matches!(outcome, Outcome::OverQuota { .. })
    });
    assert_eq!(group.query("bus"), has);
    group.run("revoke bus");
    assert_eq!(one(6, part(bus, &has, &["y"])), Outcome::Revoked);

    // A vehicle keeps its history when it gets a real tracker, and a gateway its vehicles when it gets a new key.
    group.run("enroll van --replace");
    group.van("van").report(group.router());
    assert_eq!(one(7, next), Outcome::NotGiven);
    group.run("enroll own --replace --gateway depot");
    let old_key = at(6);
    group.run("credential issue gateway depot --replace");
    assert_saved(one(1, part(own, &[], &["a"])), &["a"]);
    let refusal = old_key.save_batch(&batch).unwrap_err();
    assert_mentions(&refusal.to_string(), &["revoked or replaced"]);
}

/// Bug 3001.
#[test]
fn two_processes_of_a_gateway_are_never_both_told_that_one_report_is_theirs() {
    let group = with_gateway(&["van", "bus"]);
    let depot = group.api_as("credentials/depot.gateway", 1);
    let [van, bus] = ["van", "bus"].map(|it| group.api(1).find(it).unwrap().unwrap());
    let question = |session| [Part::new(session, None, Vec::new())];

    // Both choose one number.
    for _ in 0..2 {
        assert_saved(save(&depot, 5, &question(bus))[0], &[]);
    }
    let door = [part(bus, &[], &["open"])];
    let told = [(); 2].map(|()| save(&depot, 5, &door)[0]);
    assert!(matches!(told[1], Outcome::Doubtful(_)), "{told:?}");
    assert_eq!(group.query("bus"), ["open"]);

    // Both ask for a number.
    let [first, second] = [(); 2].map(|()| match save(&depot, None, &question(van))[0] {
        Outcome::Claimed { writer, at } if at.next == 0 => writer,
        other => panic!("{other:?}"),
    });
    let door = |writer| Part {
        writer,
        ..part(van, &[], &["open"])
    };
    let send = |writer| save(&depot, None, &[door(Some(writer))])[0];
    for _ in 0..2 {
        assert_saved(send(second), &["open"]);
        assert_eq!(send(first), Outcome::Fenced { writer: second });
    }
    for (writer, bad, cause) in [
        (None, door(None), "no `writer`"),
        (None, door(Some(u32::MAX)), "must be from 1"),
        (Some(second), door(Some(second)), "not in both"),
    ] {
        let parts = vec![bad];
        let refusal = depot.save_batch(&Batch { writer, parts }).unwrap_err();
        assert_mentions(&refusal.to_string(), &[cause]);
    }
    assert_eq!(group.query("van"), ["open"]);
}

/// Bug 2248.
#[test]
fn a_part_that_was_saved_is_not_refused_once_its_gateway_has_lost_the_vehicle() {
    let group = with_gateway(&["van", "bus"]);
    let depot = group.api_as("credentials/depot.gateway", 1);
    let one = |writer: u32, part| save(&depot, writer, &[part])[0];
    for (name, order, refusal) in [
        ("bus", "revoke bus", Outcome::Revoked),
        ("van", "enroll van --replace", Outcome::NotGiven),
    ] {
        let it = group.api(1).find(name).unwrap().unwrap();
        assert_saved(one(5, part(it, &[], &["a"])), &["a"]);
        group.run(order);

        assert_saved(one(5, part(it, &[], &["a"])), &["a"]);
        assert_eq!(one(6, part(it, &[], &["a"])), refusal);
        for unsaved in [
            part(it, &[], &["b"]),
            part(it, &[], &["a", "b"]),
            part(it, &["a"], &["a"]),
            part(it, &["a"], &[]),
            Part::claim(it),
        ] {
            assert_eq!(one(5, unsaved), refusal);
        }
        assert_eq!(group.query(name), ["a"]);
    }
}

/// The rig gives its processes no `PATH`.
fn installed(program: &str) -> Option<Command> {
    let path = env::var_os("PATH")?;
    let mut files = env::split_paths(&path).map(|it| it.join(program));
    files.find(|it| it.is_file()).map(Command::new)
}

struct Broker<'g> {
    group: &'g Group,
    port: u16,
    process: Process,
}

impl<'g> Broker<'g> {
    /// With the settings that the guide gives.
    fn start(group: &'g Group, port: u16) -> Self {
        let guide = include_str!("../../../../../docs/gateway.md");
        let (_, settings) = guide.split_once("```text\n").unwrap();
        let (settings, _) = settings.split_once("```").unwrap();
        let own = format!("listener {port} 127.0.0.1\nallow_anonymous true\nuser root\n");
        fs::write(group.path("mosquitto.conf"), own + settings).unwrap();
        let process = group.start_with(installed("mosquitto").unwrap(), "-c mosquitto.conf", "");
        wait_until("the broker", || {
            TcpStream::connect(("127.0.0.1", port)).is_ok()
        });
        Self {
            group,
            port,
            process,
        }
    }

    fn publish(&self, vehicle: &str, how: &str, input: &str) {
        let line = format!(
            "-h 127.0.0.1 -p {} -q 1 -t fleet/{vehicle}/up {how}",
            self.port
        );
        let command = installed("mosquitto_pub").unwrap();
        self.group.start_with(command, &line, input).succeeds();
    }

    fn publish_numbers(&self, vehicle: &str, numbers: std::ops::Range<u32>) {
        self.publish(
            vehicle,
            "-l",
            &String::from_iter(numbers.map(|it| format!("{it}\n"))),
        );
    }

    fn bridge(&self) -> Process {
        let servers = [1, 3, 5].map(|it| self.group.api_address(it).to_string());
        let line = format!(
            "bridge mqtt --broker 127.0.0.1:{} --topic fleet/+/up --rejects rejects.jsonl --dir nowhere \
             --credentials wrenfield-group/credentials/depot.gateway --api {}",
            self.port,
            servers.join(",")
        );
        let mut bridge = self.group.start(&line, "");
        wait_until("the bridge to subscribe", || {
            assert!(!bridge.has_ended(), "{}", bridge.stderr());
            bridge.stderr().contains("subscribed")
        });
        bridge
    }

    /// What a broker loses by itself is not the bridge's to keep, so it first saves what it has.
    fn crash(mut self) -> Self {
        let database = self.group.path("mosquitto.db");
        fs::remove_file(&database).ok();
        signal(self.process.pid(), Signal::USR1);
        wait_until("the broker to save", || database.exists());
        signal(self.process.pid(), Signal::KILL);
        self.process.wait();
        Self::start(self.group, self.port)
    }
}

/// Waits until the vehicle has every number below `end`. Returns the numbers that it has more than once.
#[track_caller]
fn repeats_among(group: &Group, vehicle: &str, end: u32) -> Vec<u32> {
    let saved = wait_for("the last message to be saved", || {
        Some(group.query(vehicle)).filter(|it| it.contains(&(end - 1).to_string()))
    });
    let (mut next, mut repeats) = (0, Vec::new());
    for number in saved.iter().map(|it| it.parse::<u32>().unwrap()) {
        assert!(number <= next, "{next} is missing or late: {saved:?}");
        match number == next {
            true => next += 1,
            false => repeats.push(number),
        }
    }
    repeats
}

#[test]
fn the_mqtt_bridge_loses_no_message_through_crashes_and_flags_any_that_it_repeats() {
    if !["mosquitto", "mosquitto_pub"]
        .into_iter()
        .all(|it| installed(it).is_some())
    {
        return skip("it needs mosquitto and mosquitto_pub");
    }
    let group = with_gateway(&["van", "bus"]);
    group.enroll("own");
    let port = TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap()
        .port();
    let broker = Broker::start(&group, port);
    let mut bridge = broker.bridge();

    broker.publish("bus", "-r -m 0", "");
    broker.publish("van", "-n", "");
    broker.publish("van", "-s", &"x".repeat(20_000));
    for stranger in ["own", "nobody", "%"] {
        broker.publish(stranger, "-m lost?", "");
    }
    broker.publish_numbers("van", 0..600);
    assert_eq!(repeats_among(&group, "van", 600), [0; 0]);
    let rejects = || fs::read_to_string(group.path("rejects.jsonl")).unwrap();
    wait_until("five to be set aside", || rejects().lines().count() == 5);
    assert_mentions(
        &rejects(),
        &["1,024 bytes", "not been given", "no vehicle", "bG9zdD8="],
    );

    // Neither an orderly stop nor the loss of the server that it was using repeats anything.
    signal(bridge.pid(), Signal::TERM);
    bridge.succeeds();
    broker.publish_numbers("van", 600..700);
    let mut bridge = broker.bridge();
    group.kill(1);
    broker.publish_numbers("van", 700..800);
    assert_eq!(repeats_among(&group, "van", 800), [0; 0]);
    // A later message is saved only after those before it have been acknowledged.
    broker.publish_numbers("bus", 1..2);
    assert_eq!(repeats_among(&group, "bus", 2), [0; 0]);

    // The bridge has these when it is killed, and nothing can have saved them.
    let servers = (2..=6).map(|it| group.pids()["servers"][it.to_string()].as_u64().unwrap());
    let servers = Vec::from_iter(servers.map(|it| it as u32));
    let signal_all = |what| servers.iter().for_each(|it| signal(*it, what));
    signal_all(Signal::STOP);
    broker.publish_numbers("van", 800..900);
    signal(bridge.pid(), Signal::KILL);
    bridge.wait();
    let broker = broker.crash();
    signal_all(Signal::CONT);
    let mut bridge = broker.bridge();
    let assert_flagged = |repeats: &[u32]| {
        let flagged = fs::read_to_string(group.path("rejects.jsonl.doubtful")).unwrap();
        for it in repeats {
            let payload = serde_json::json!(Payload(it.to_string().into()));
            assert_mentions(&flagged, &[&payload.to_string()]);
        }
    };
    let repeats = repeats_among(&group, "van", 900);
    assert!(repeats.iter().all(|it| *it >= 800));
    assert_flagged(&repeats);

    // And these when the broker is.
    signal_all(Signal::STOP);
    broker.publish_numbers("van", 900..1000);
    let broker = broker.crash();
    signal_all(Signal::CONT);
    broker.publish_numbers("van", 1000..1100);
    let repeats = repeats_among(&group, "van", 1100);
    assert!(
        repeats.iter().all(|it| (800..1000).contains(it)),
        "{repeats:?}"
    );
    assert_flagged(&repeats);
    assert_eq!(rejects().lines().count(), 5);

    group.run("credential revoke depot");
    broker.publish_numbers("van", 1100..1101);
    assert_mentions(&bridge.fails(), &["revoked"]);
    group.run("credential issue gateway depot");
    let _bridge = broker.bridge();
    repeats_among(&group, "van", 1101);
}
