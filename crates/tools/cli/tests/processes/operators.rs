//! What an operator asks of a group: about one vehicle, of one server, and in a browser.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use directory::ServerId;
use serde_json::Value;

use crate::rig::{Group, assert_mentions, wait_for, wait_until};

const CONFIG: &str = "wrenfield-group/servers/1/server.toml";

#[test]
fn vehicle_says_where_it_was_last_heard_and_why_it_was_then_refused() {
    let group = Group::new();
    let mut van = group.enroll("van");
    assert_mentions(&group.run("vehicle van"), &["never connected"]);

    van.report(group.server(5));
    let heard = [
        "in service",
        "through server 5 in site 3",
        "0: report 0",
        "none known",
    ];
    assert_mentions(&group.run("vehicle van"), &heard);

    group.run("revoke van");
    van.queue();
    let refused = "through server 3 in site 2: it has been revoked";
    let status = wait_for("the refusal", || {
        van.step(group.server(3));
        Some(group.run("vehicle van")).filter(|status| status.contains(refused))
    });
    assert_mentions(&status, &["REVOKED", "through server 5 in site 3"]);
}

/// Bug 3012.
#[test]
fn vehicle_does_not_blame_the_credentials_of_one_that_only_misses_its_welcome() {
    let group = Group::new();
    let mut van = group.enroll("van");
    assert_mentions(&group.run("vehicle van"), &["no hello of it is known"]);

    van.queue();
    let status = wait_for("a welcome", || {
        if let Some((hello, _)) = van.transmit() {
            van.send(group.server(5), &hello);
        }
        Some(group.run("vehicle van")).filter(|it| it.contains("last welcome"))
    });
    let said = [
        "never connected",
        "dropping the group's replies",
        "through server 5",
    ];
    assert_mentions(&status, &said);
}

/// Bug 3013.
#[test]
fn a_vehicle_whose_old_tracker_goes_on_sending_is_not_called_revoked() {
    let group = Group::new();
    let mut old = group.enroll("van");
    old.report(group.router());
    group.run("enroll van --replace");

    let mut old = old.reboot();
    old.queue();
    let status = wait_for("the refusal", || {
        old.step(group.server(3));
        Some(group.run("vehicle van")).filter(|it| it.contains("has been replaced. Is the old"))
    });
    assert_mentions(&status, &["in service", "replaced 1 time"]);
    assert!(!status.contains("revoked"), "{status}");
    wait_until("status to name it", || {
        let mut status = group.start("status", "");
        status.wait();
        status.stdout().contains("van (under an old key)")
    });
}

/// Bug 3016.
#[test]
fn enroll_succeeds_without_registering_only_if_no_server_answers() {
    let group = Group::new();
    (2..=6).for_each(|id| group.kill(id));
    let said = ["all are enrolled", "run `wrenfield register`"];
    assert_mentions(&group.refuse("enroll van"), &said);

    group.kill(1);
    let mut offline = group.start("enroll cab", "");
    offline.succeeds();
    assert_mentions(&offline.stderr(), &["the group has not been told"]);

    // Bug 3133.
    let _servers = Vec::from_iter((1..=6).map(|id| group.start_server(id)));
    group.wait_until_healthy();
    assert_mentions(&group.run("vehicle cab"), &["run `wrenfield register`"]);
}

#[test]
fn health_fails_for_a_server_that_is_cut_off_or_dead() {
    let group = Group::new();
    let health = format!("health --config {CONFIG}");
    wait_until("a healthy server", || {
        group.start(&health, "").wait().success()
    });

    (2..=6).for_each(|id| group.kill(id));
    wait_until("it to notice", || {
        !group.start(&health, "").wait().success()
    });
    assert_mentions(&group.refuse(&health), &["server 1 cannot reach"]);

    group.kill(1);
    assert_mentions(&group.refuse(&health), &["no answer"]);
}

#[test]
fn a_command_does_not_wait_for_ever_on_a_server_that_its_peers_ignore() {
    let group = Group::new();
    group.kill(1);
    // Not by the command, so that the files here go on naming it as the first to ask.
    wait_until("the removal", || {
        group
            .api(2)
            .remove(ServerId(1))
            .is_ok_and(|progress| progress.is_done())
    });
    let _ignored = group.start_server(1);
    wait_until("it to start", || group.api(1).health().is_ok());

    group.run("rekey");
}

#[test]
fn a_configuration_can_be_checked_while_its_server_runs() {
    let group = Group::new();
    let check = format!("server --config {CONFIG} --check");
    group.run(&check);

    let valid = fs::read_to_string(group.path(CONFIG)).unwrap();
    for (right, wrong, named) in [
        ("id = 1", "id = 2", "certificate"),
        ("data_dir", "datadir", "unknown field"),
    ] {
        fs::write(group.path(CONFIG), valid.replace(right, wrong)).unwrap();
        assert_mentions(&group.refuse(&check), &[named]);
    }
}

#[test]
fn a_server_logs_one_json_object_a_line_if_asked() {
    let group = Group::new();
    group.kill(1);
    let server = group.start(&format!("server --config {CONFIG} --log-format json"), "");
    wait_until("it to be healthy", || server.stderr().contains("Healthy"));

    let line =
        |nth| serde_json::from_str::<Value>(server.stderr().lines().nth(nth).unwrap()).unwrap();
    assert_eq!(line(0)["message"], "using the data directory");
    assert_eq!(
        [&line(1)["level"], &line(1)["message"], &line(1)["server"]],
        ["INFO", "listening", "1"]
    );
}

#[test]
fn away_from_up_the_page_changes_nothing_and_is_shown_to_no_stranger() {
    let group = Group::new();
    assert_mentions(
        &group.refuse("page --listen 0.0.0.0:0"),
        &["only on loopback"],
    );

    let page = group.start("page", "");
    let address = wait_for("its address", || {
        Some(page.stdout().split_once("http://")?.1.trim().to_owned())
    });
    let (host, secret) = address.split_once('/').unwrap();
    let call = |request: String| {
        let (mut stream, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
        write!(stream, "{request} HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer
    };
    assert_mentions(
        &call(format!("GET /{secret}overview")),
        &["200 OK", "6 servers"],
    );
    assert_mentions(&call("GET /overview".into()), &["404 Not Found"]);
    assert_mentions(
        &call(format!("POST /{secret}press/rekey")),
        &["only the page of `wrenfield up`"],
    );
}

#[test]
fn a_server_logs_its_data_directory_and_warns_if_it_was_empty() {
    let group = Group::new();
    let data_dir = group.paths.data_dir(ServerId(1));
    let first_line = || {
        let server = group.start_server(1);
        wait_until("it to listen", || server.stderr().contains("listening"));
        server.stderr().lines().next().unwrap().to_owned()
    };
    group.kill(1);
    assert_mentions(&first_line(), &["INFO", data_dir.to_str().unwrap()]);

    fs::remove_dir_all(&data_dir).unwrap();
    assert_mentions(
        &first_line(),
        &["WARN", "is empty", data_dir.to_str().unwrap()],
    );
}
