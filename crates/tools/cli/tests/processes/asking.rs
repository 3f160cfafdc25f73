//! Commands that would stop the group or destroy data say so, and ask first. Harmless uses of them do not.

use std::fs;

use directory::ServerId;

use crate::rig::{Group, INITIAL_VOTERS, ManualGroup, assert_mentions, wait_until};

fn bootstrapped() -> ManualGroup {
    let group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.shell.run("status --wait");
    group
}

#[test]
fn only_a_yes_at_a_terminal_or_the_flag_shortens_retention() {
    let group = Group::new();
    let refusal = group.start("retain 3m", "yes\n").fails();
    assert_mentions(&refusal, &["180 seconds", "no terminal", "--yes"]);
    for answer in ["\n", "y\n", "\x04"] {
        let (succeeded, shown) = group.answer_at_terminal("retain 3m", answer);
        assert!(!succeeded);
        assert_mentions(&shown, &["180 seconds", "Type yes", "nothing was changed"]);
    }
    assert_mentions(&group.run("retain"), &["for ever"]);

    assert!(group.answer_at_terminal("retain 30days", "yes\n").0);
    assert_mentions(&group.run("retain 90days"), &["90 days"]);
    assert_mentions(&group.refuse("retain 60days"), &["--yes"]);
    assert_mentions(&group.run("retain 60days --yes"), &["60 days"]);
}

#[test]
fn revoking_a_provisioner_that_the_group_depends_on_asks_and_status_then_gives_the_remedy() {
    let mut group = bootstrapped();
    for name in ["ops", "unused"] {
        group
            .shell
            .run(&format!("credential issue provisioner {name}"));
    }
    for id in 6..=8 {
        let (site, listen) = (id - 5, group.addresses(id).join(","));
        let provisioner = "wrenfield-group/credentials/ops.provisioner";
        group.shell.run(&format!(
            "add --site s{site} --listen {listen} --provisioner {provisioner}"
        ));
        group.start(&[id]);
        group.shell.run(&format!("remove {site}"));
    }
    group.shell.run("status --wait");
    group.shell.run("credential revoke unused");

    let refusal = group.shell.refuse("credential revoke ops");
    assert_mentions(
        &refusal,
        &[
            "servers 6, 7 and 8",
            "would stop the control group and shards",
            "--yes",
        ],
    );
    group.send("unharmed", 4, 60).succeeds();

    let list = group.paths.admin().join("revoked.txt");
    let unaware = fs::read(&list).unwrap();
    group.shell.run("credential revoke ops --yes");
    // Another operator's files know nothing of the revocation.
    for list_here in [fs::read(&list).unwrap(), unaware] {
        fs::write(&list, list_here).unwrap();
        group.wait_for_advice("Waiting for servers 6, 7 and 8");
        group.wait_for_advice("wrenfield credential issue server 8");
        let page = group.shell.run("status");
        assert!(
            !page.contains("wrenfield remove") && !page.contains("Start "),
            "{page}"
        );
    }
    assert_mentions(&group.shell.refuse("remove 6"), &["for good", "--yes"]);

    for id in 6..=8 {
        group.shell.run(&format!("credential issue server {id}"));
        group.kill(&[id]);
        group.start(&[id]);
    }
    group.send("cured", 6, 60).succeeds();
}

#[test]
fn a_second_certificate_is_not_issued_unasked_until_the_first_is_in_use() {
    let mut group = bootstrapped();
    group.shell.run("rekey --fresh");
    group.shell.run("status --wait");
    let certificate = group.paths.server_folder(ServerId(2)).join("cert.pem");
    let before = fs::read(&certificate).unwrap();

    group.shell.run("credential issue server 1");
    assert_mentions(
        &group.shell.refuse("credential issue server 2"),
        &["One more failure", "--yes"],
    );
    assert_eq!(fs::read(&certificate).unwrap(), before);

    group.kill(&[1]);
    group.start(&[1]);
    group.shell.run("status --wait");
    group.shell.run("credential issue server 2");
}

#[test]
fn the_last_server_that_can_read_the_group_secret_is_not_given_a_new_key_unasked() {
    let mut group = bootstrapped();
    group.shell.run("rekey --fresh");
    group.kill(&[5]);
    (1..=4).for_each(|id| {
        drop(
            group
                .shell
                .run(&format!("credential issue server {id} --yes")),
        )
    });
    group.kill(&INITIAL_VOTERS);
    group.start(&[1, 2, 3, 4]);

    assert_mentions(
        &group.shell.refuse("credential issue server 5"),
        &["group secret", "rekey --fresh"],
    );

    group.shell.run("credential issue server 5 --yes");
    group.start(&[5]);
    group.shell.run("credential publish");
    group.shell.run("rekey --fresh");
    group.send("cured", 1, 60).succeeds();
}

#[test]
fn publishing_certificates_that_were_issued_away_from_the_group_asks_too() {
    let mut group = bootstrapped();
    let list = group.paths.admin().join("revoked.txt");
    let before = fs::read(&list).unwrap_or_default();
    group.kill(&INITIAL_VOTERS);
    for id in 1..=3 {
        let issue = format!("credential issue server {id} --out new-{id}");
        assert_mentions(&group.shell.refuse(&issue), &["cannot be checked"]);
        assert_mentions(
            &group.shell.refuse(&format!("{issue} --yes")),
            &["wrenfield credential publish"],
        );
    }
    // The machine that publishes is not the one that issued.
    fs::write(list, before).unwrap();
    group.start(&INITIAL_VOTERS);
    group.shell.run("status --wait");

    assert_mentions(
        &group.shell.refuse("credential publish"),
        &["servers 1, 2 and 3", "would stop"],
    );
    group.send("unharmed", 1, 60).succeeds();
}

#[test]
fn a_dead_server_is_not_removed_unasked_while_a_shard_waits_for_it() {
    let mut group = bootstrapped();
    group.kill(&[1, 2, 3]);
    wait_until("a stall", || {
        group.shell.run("status").starts_with("stalled")
    });

    assert_mentions(
        &group.shell.refuse("remove 1"),
        &["for good", "can say what that would do", "--yes"],
    );
    assert!(group.api(4).directory().unwrap().layout.removed.is_empty());
}

#[test]
fn a_recovery_does_not_give_up_three_of_a_shards_servers_unasked() {
    let group = bootstrapped();

    for named in ["1 2 3", "1 2 3 4 5"] {
        let refusal = group.shell.refuse(&format!("recover {named}"));
        assert_mentions(
            &refusal,
            &[
                "for good",
                "would stop the control group and shards",
                "--yes",
            ],
        );
    }

    assert_eq!(group.paths.read_plan().unwrap().retired().count(), 0);
    group.send("unharmed", 1, 60).succeeds();
    group.shell.run("recover 1 2");
    assert_mentions(&group.shell.refuse("recover 3"), &["would stop"]);
}

#[test]
fn a_quota_that_could_hold_back_every_vehicle_is_not_set_unasked() {
    let group = Group::new();
    group.run("quota --bytes-per-s 4000");

    assert_mentions(
        &group.refuse("quota --bytes-per-s 4"),
        &["every vehicle", "256 s", "--yes"],
    );

    assert_mentions(&group.run("quota"), &["4,000 bytes"]);
    assert_mentions(&group.run("quota --bytes-per-s 4 --yes"), &["4 bytes"]);
}
