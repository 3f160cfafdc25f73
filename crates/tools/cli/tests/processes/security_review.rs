//! What a security review asks for: a record of every call, credentials that end, and a root key that is not lying about.

use std::{fs, process::Command};

use serde_json::Value;

use crate::rig::{BINARY, Group, Process, Shell, assert_mentions, wait_for, wait_until};

/// Server 1's lines about calls by `caller`, once one of them has all of `fields`.
#[track_caller]
fn audited(group: &Group, caller: Option<&str>, fields: &[(&str, &str)]) -> Vec<Value> {
    let file = group.paths.dir().join("logs/server-1.audit.jsonl");
    wait_for(&format!("an audit line with {fields:?}"), || {
        let text = fs::read_to_string(&file).unwrap();
        let whole = text.split_inclusive('\n').filter(|it| it.ends_with('\n'));
        let lines = whole.map(|it| serde_json::from_str::<Value>(it).unwrap());
        let lines = Vec::from_iter(lines.filter(|it| it["caller"].as_str() == caller));
        let has =
            |line: &Value| (fields.iter()).all(|(name, it)| line[name].to_string().contains(it));
        lines.iter().any(has).then_some(lines)
    })
}

fn wait_until_refused(group: &Group, line: &str, why: &str) {
    wait_until(why, || {
        let mut call = group.start(line, "");
        !call.wait().success() && call.stderr().contains(why)
    });
}

#[test]
fn every_call_leaves_one_audit_line_with_its_caller_target_and_result() {
    let group = Group::new();
    group.run("enroll van");
    group.send_many("van", "a secret place\n");
    group.run("credential issue reader ada");
    let session = wait_for("van", || group.api(1).find("van").ok()?);
    let (ada, name) = (
        group.api_as("credentials/ada.reader", 1),
        Some("ada.reader.wrenfield"),
    );

    (0..50).for_each(|_| drop(ada.reports(session, api::Start::From(0))));
    drop(ada.find("nobody"));
    ada.flush().unwrap_err();

    let lines = audited(
        &group,
        name,
        &[
            ("target", "/v1/flush"),
            ("result", "refused"),
            ("reason", "may not"),
        ],
    );
    assert_eq!(lines.len(), 52);
    let read = format!("/v1/sessions/{session}/reports");
    assert!(
        lines[..50]
            .iter()
            .all(|it| it["target"].to_string().contains(&read))
    );
    audited(
        &group,
        name,
        &[("target", &read), ("result", "ok"), ("from", "127.")],
    );
    assert!(!Value::from(lines).to_string().contains("secret"));

    group.run("credential revoke ada");
    let revocation = [
        ("target", "/v1/credentials"),
        ("subjects", "ada.reader"),
        ("result", "ok"),
    ];
    audited(&group, Some("operator.admin.wrenfield"), &revocation);
    group
        .api_as("credentials/ada.reader", 1)
        .directory()
        .unwrap_err();
    audited(
        &group,
        name,
        &[("target", "/v1/directory"), ("reason", "revoked")],
    );
}

#[test]
fn every_role_that_calls_the_api_can_expire() {
    let group = Group::new();
    let roles = ["admin", "scraper", "enroller", "gateway", "sender"];
    for role in roles {
        group.run(&format!("credential issue {role} lasting --expires 1d"));
        group.run(&format!("credential issue {role} brief --expires 1s"));
    }
    for role in roles {
        let health = |name| {
            group
                .api_as(&format!("credentials/{name}.{role}"), 1)
                .health()
        };
        wait_until("it to work", || health("lasting").is_ok());
        wait_until("it to expire", || {
            matches!(health("brief"), Err(api::Error::Expired))
        });
        let renewal = format!("credential issue {role} lasting --replace");
        assert_mentions(&group.refuse(&renewal), &["--drop-limits"]);
    }
    audited(
        &group,
        None,
        &[("result", "refused"), ("reason", "expired")],
    );
    for holder in ["server 1", "provisioner ops"] {
        let refusal = group.refuse(&format!("credential issue {holder} --expires 1d"));
        assert_mentions(&refusal, &["no clock may cut a server off"]);
    }

    // Vehicles refuse a command whose sender's record has a limit.
    group.run("enroll van");
    group.run("command send van --key k --payload hello --credentials wrenfield-group/credentials/lasting.sender");
    assert_mentions(&group.run("receive van --patience 120"), &["hello"]);
}

#[test]
fn an_issuer_gives_short_lived_credentials_without_the_root_key_until_it_is_revoked() {
    let mut group = Group::new();
    group.run("archive set lake");
    for van in ["van", "other"] {
        group.run(&format!("enroll {van}"));
        group.send_many(van, "here\n");
    }
    group.run("credential issue issuer sso --roles reader,admin --max-life 1h --out sso");
    group.run("credential issue issuer kept --out kept");
    assert_mentions(
        &group.run("credential list"),
        &["issues admin and reader for 1h"],
    );
    let by_sso = |words: &str| format!("--dir nowhere credential issue {words} --issuer sso");
    group.run(&by_sso("reader ada --out ada"));
    group.run(&by_sso("admin bob --expires 30min --out bob"));
    fs::write(group.path("vans.csv"), "name\nvan\n").unwrap();
    group.run("credential issue reader cy --issuer kept --vehicles vans.csv --out cy");
    for (words, why) in [
        ("sender eve", "only these roles: admin, reader"),
        ("issuer eve", "only these roles"),
        ("server 1", "only the root key"),
        ("reader eve --expires 2h", "give an earlier --expires"),
        ("reader eve.kept", "a name is"),
        ("admin eve --region eu", "only a reader"),
    ] {
        assert_mentions(&group.refuse(&by_sso(words)), &[why]);
    }
    let again = "credential issue issuer sso --replace --out sso";
    assert_mentions(&group.refuse(again), &["never used twice"]);

    assert_mentions(
        &group.run("query van --server 1 --credentials ada"),
        &["here"],
    );
    audited(
        &group,
        Some("ada.sso.reader.wrenfield"),
        &[("result", "ok")],
    );
    assert_mentions(&group.refuse("rekey --yes --credentials ada"), &["may not"]);
    assert_mentions(
        &group.refuse("query other --credentials cy"),
        &["do not reach"],
    );
    group.run("--endings endings.jsonl revoke other --credentials bob");

    group.run("credential revoke sso");
    for holder in ["ada", "bob"] {
        wait_until_refused(
            &group,
            &format!("query van --credentials {holder}"),
            "revoked",
        );
    }
    // An ending outlasts the admin who signed it.
    let admins = api::endings::Admins::under(&[group.path("bob/root.pem")]).unwrap();
    let endings = fs::read_to_string(group.path("endings.jsonl")).unwrap();
    let mut entries = endings.lines().flat_map(serde_json::from_str);
    assert!(admins.ending_in(entries.next().unwrap()).is_some());

    // A restored group goes on with the one issuer, and not with the other.
    group.restore("--from lake --revoked /dev/null");
    for holder in ["ada", "cy"] {
        let id = group.paths.admin().join("group.id");
        fs::copy(id, group.path(holder).join("group.id")).unwrap();
    }
    assert_mentions(&group.run("query van --credentials cy"), &["here"]);
    assert_mentions(&group.refuse("query van --credentials ada"), &["revoked"]);
}

fn knowing(shell: &Shell, file: &str, line: &str) -> Process {
    let mut command = Command::new(BINARY);
    command.env("WRENFIELD_PASSPHRASE_FILE", file);
    shell.start_with(command, line, "")
}

#[test]
fn a_root_key_under_a_passphrase_signs_only_with_that_and_rolls_to_a_successor_under_another() {
    let group = Group::new();
    let (root, successor) = (
        group.paths.root_key(),
        "wrenfield-group/successor/root-1.key",
    );
    let plain = fs::read_to_string(&root).unwrap();
    for (file, text) in [
        ("first", "six words that nobody would guess\n"),
        ("second", "\u{feff}and six other words, für später\r\n"),
        (
            "both",
            "and six other words, für später\nsix words that nobody would guess",
        ),
        ("short", "hunter2\n"),
    ] {
        fs::write(group.path(file), text).unwrap();
    }
    for (line, why) in [
        ("", "--new-passphrase-file"),
        ("--new-passphrase-file short", "at least 12"),
        ("--new-passphrase-file both", "one line"),
        (
            "wrenfield-group/admin/key.pem --new-passphrase-file first",
            "only a root key",
        ),
    ] {
        assert_mentions(&group.refuse(&format!("root passphrase {line}")), &[why]);
    }
    group.run("root passphrase --new-passphrase-file first");
    group.run(&format!(
        "root passphrase {successor} --new-passphrase-file second"
    ));

    let issue = "credential issue reader ada --out ada";
    assert!(
        !fs::read_to_string(&root)
            .unwrap()
            .contains(plain.lines().nth(1).unwrap())
    );
    assert_mentions(&group.refuse(issue), &["WRENFIELD_PASSPHRASE_FILE"]);
    assert_mentions(&knowing(&group, "second", issue).fails(), &["is wrong"]);
    knowing(&group, "first", issue).succeeds();
    group.run("vehicles --credentials ada");
    group.run("credential revoke ada");

    knowing(&group, "both", &format!("root roll {successor}")).succeeds();
    assert!(
        [root, group.paths.successor_key(2)]
            .iter()
            .all(|it| authority::KeyFile::is_encrypted(it))
    );
    knowing(&group, "second", "root passphrase --remove").succeeds();
    group.run("credential issue reader bob");
}
