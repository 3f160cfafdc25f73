//! An operator's mistake gets one message, which says what to do.

use std::{fs, net::UdpSocket};

use rustix::process::Signal;

use crate::rig::{Group, Shell, Subnet, assert_mentions, signal};

#[test]
fn a_group_too_small_for_the_promise_is_not_created() {
    let shell = Shell::new();
    for shape in [
        "--sites 2 --servers-per-site 8",
        "--sites 4 --servers-per-site 1",
    ] {
        assert_mentions(
            &shell.refuse(&format!("up {shape}")),
            &["5 servers in 3 sites", "add servers or sites"],
        );
    }
    assert!(!shell.path("wrenfield-group").exists());
}

#[test]
fn a_command_that_finds_no_group_says_how_to_make_one() {
    let shell = Shell::new();
    for command in [
        "enroll van",
        "send van",
        "query van",
        "flap",
        "rekey",
        "status",
        "add --site 1",
    ] {
        assert_mentions(
            &shell.refuse(command),
            &[
                "no group in wrenfield-group",
                "wrenfield up",
                "WRENFIELD_DIR",
            ],
        );
    }
}

#[test]
fn a_bad_file_is_refused_by_its_name_and_the_mistake() {
    let shell = Shell::new();
    let plan = shell.run("init --example");
    fs::write(shell.path("typo.toml"), plan.replace("location", "place")).unwrap();
    assert_mentions(
        &shell.refuse("init typo.toml"),
        &["typo.toml", "unknown field `place`", "location"],
    );

    fs::write(shell.path("plan.toml"), plan).unwrap();
    shell.run("init plan.toml --dir g");
    assert_mentions(
        &shell.refuse("init plan.toml --dir g"),
        &["already holds a group"],
    );
    for (command, file) in [
        ("server", "g/servers/1/server.toml"),
        ("router", "g/router.toml"),
    ] {
        let config = fs::read_to_string(shell.path(file)).unwrap();
        fs::write(shell.path(file), format!("colour = 'red'\n{config}")).unwrap();
        assert_mentions(
            &shell.refuse(&format!("{command} --config {file}")),
            &[file, "unknown field `colour`"],
        );
        assert_mentions(
            &shell.refuse(&format!("{command} --config absent")),
            &["absent", "wrenfield init"],
        );
    }
}

#[test]
fn a_name_is_enrolled_once_and_before_it_is_used() {
    let group = Group::new();
    for command in ["send van", "query van", "revoke van"] {
        assert_mentions(&group.refuse(command), &["wrenfield enroll van"]);
    }
    assert_mentions(
        &group.refuse("enroll van --home atlantis"),
        &["no site named \"atlantis\""],
    );
    group.run("enroll van");
    assert_mentions(
        &group.refuse("enroll van --home 2"),
        &["already enrolled", "another name"],
    );
}

#[test]
fn a_public_key_that_anyone_could_use_is_not_enrolled_and_takes_no_name() {
    let (shell, subnet) = (Shell::new(), Subnet::claim());
    // `enroll` tries to reach the group, so the plan must name no address beyond this machine.
    let first = subnet.host(0).to_string();
    let plan = shell
        .run("init --example")
        .replace("192.0.2.", first.strip_suffix('0').unwrap())
        .replace("lisbon-2.example", &subnet.host(12).to_string());
    fs::write(shell.path("plan.toml"), plan).unwrap();
    shell.run("init plan.toml");
    // Points of order 2, 4 and 8, and the first again as 2^255 - 19 and with the ignored top bit set.
    for key in [
        "00".repeat(32),
        format!("01{}", "00".repeat(31)),
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800".into(),
        format!("ed{}7f", "ff".repeat(30)),
        format!("{}80", "00".repeat(31)),
    ] {
        assert_mentions(
            &shell.refuse(&format!("enroll van --public-key {key}")),
            &["van", "low order"],
        );
        fs::write(
            shell.path("fleet.csv"),
            format!("name,public_key\nbus,\nvan,{key}\n"),
        )
        .unwrap();
        assert_mentions(
            &shell.refuse("enroll --csv fleet.csv --out fleet.json"),
            &["van", "low order"],
        );
    }
    shell.run(&format!("enroll van --public-key 09{}", "00".repeat(31)));
    shell.run("enroll bus");
}

#[test]
fn a_directory_in_use_is_left_to_its_user() {
    let group = Group::new();
    assert_mentions(
        &group.refuse("up"),
        &["in use", &group.up.pid().to_string(), "--dir"],
    );
    assert_mentions(
        &group.refuse("up --sites 4"),
        &["founded with --sites 3", "--dir"],
    );
    assert_mentions(
        &group.start_server(1).fails(),
        &["servers/1/data", "another"],
    );

    assert_eq!(group.of_each_server("/pid").len(), 6);
    group.wait_until_healthy();
}

#[test]
fn a_taken_port_is_named() {
    let mut group = Group::new();
    signal(group.up.pid(), Signal::INT);
    group.up.succeeds();

    let address = group.listens(4).vehicles;
    let _squatter = UdpSocket::bind(address).unwrap();
    assert_mentions(
        &group.start_server(4).fails(),
        &[&address.to_string(), "listen.vehicles"],
    );
    assert_mentions(
        &group.refuse("up"),
        &["server 4 could not start", &address.to_string()],
    );
}
