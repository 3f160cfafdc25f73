//! The root key's folder is out of date, or the group is, and no command may harm the group for that.

use std::{fs, process::Command};

use api::PublicDirectory;
use authority::{Authority, ServerPlan};
use directory::{LayoutError, Region, ServerId, Site};
use serde_json::{Value, json};

use crate::rig::{INITIAL_VOTERS, ManualGroup, assert_mentions, wait_until};

const PROVISIONER: &str = "wrenfield-group/credentials/ops.provisioner";
const ROLL: &str = "root roll wrenfield-group/successor/root-1.key";

fn running() -> ManualGroup {
    let group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.shell.run("credential issue provisioner ops");
    fs::write(group.shell.path("revoked"), "").unwrap();
    group.send("first", 5, 100).succeeds();
    group
}

fn assert_has_lost_nothing(group: &ManualGroup) {
    group.send("last", 5, 100).succeeds();
    assert_eq!(group.shell.run("query van --format text"), "first\nlast\n");
}

fn directory(group: &ManualGroup) -> PublicDirectory {
    group.api(5).directory().unwrap()
}

/// A command as it is run on a machine without the root key.
fn away(group: &ManualGroup, line: &str) -> String {
    let api = &group.addresses(5)[2];
    format!("--dir ops {line} --credentials wrenfield-group/admin --api {api}")
}

fn add(group: &ManualGroup, id: u16, site: &str) -> String {
    format!(
        "add --site {site} --listen {}",
        group.addresses(id).join(",")
    )
}

fn provision(group: &mut ManualGroup, id: u16, site: &str) {
    let line = format!("{} --provisioner {PROVISIONER}", add(group, id, site));
    group.shell.run(&away(group, &line));
    copy(
        group,
        &format!("ops/servers/{id}"),
        &format!("wrenfield-group/servers/{id}"),
    );
    group.start(&[id]);
}

fn copy(group: &ManualGroup, from: &str, to: &str) {
    let paths = [group.shell.path(from), group.shell.path(to)];
    fs::remove_dir_all(&paths[1]).ok();
    assert!(
        Command::new("cp")
            .arg("-a")
            .args(paths)
            .status()
            .unwrap()
            .success()
    );
}

fn take_cold_copy(group: &mut ManualGroup) {
    group.kill(&INITIAL_VOTERS);
    copy(group, "wrenfield-group/servers", "copies");
    group.start(&INITIAL_VOTERS);
}

#[test]
fn recover_insists_on_a_provisioners_server_though_it_is_down_or_a_thief_has_hidden_it() {
    let mut group = running();
    provision(&mut group, 6, "s1");
    group.shell.run("drain 1");
    group.kill(&[6]);
    assert_mentions(
        &group.shell.refuse("recover --yes"),
        &["server 6 may hold", "Start them"],
    );
    assert_eq!(directory(&group).signed.series(), 0);

    group.start(&[6]);
    let file = group.paths.server_folder(ServerId(1)).join("founding.json");
    let mut lie: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    lie["version"] = 1_000_000.into();
    lie["layout"]["control"]["settled_at"] =
        json!({ "generation": u32::MAX, "term": 1, "index": 1 });
    fs::write(file, lie.to_string()).unwrap();
    group.restart_empty(&[1]);
    wait_until("the lie to spread", || {
        (2..=5).all(|id| group.api(id).directory().unwrap().version >= 1_000_000)
    });
    group.kill(&[1]);
    assert_mentions(
        &group.shell.refuse("recover 1 --yes"),
        &["server 6 may hold", "--plan"],
    );

    group
        .shell
        .run(&format!("recover --plan {PROVISIONER}/plan.toml"));
    assert!(directory(&group).layout.servers().any(|(id, _)| id.0 == 6));
    assert_has_lost_nothing(&group);
}

#[test]
fn a_removal_a_blocked_name_and_a_setting_from_elsewhere_outlive_every_recover() {
    let mut group = running();
    copy(&group, "wrenfield-group/authority", "backup");
    provision(&mut group, 6, "s1");
    group.shell.run(&away(&group, "remove 6"));
    group.kill(&[6]);
    group.shell.run("autosplit off");
    group.shell.run("revoke rogue --unregistered");

    for line in ["recover --reinstate", "recover 6"] {
        copy(&group, "backup", "wrenfield-group/authority");
        group.shell.run(line);
        let seen = directory(&group);
        assert!(seen.layout.removed.contains(&ServerId(6)) && !seen.autosplit.enabled);
        assert_eq!(seen.blocked_names.count(), 1);
    }
    group.shell.run("recover --unblock-names");
    assert_eq!(directory(&group).blocked_names.count(), 0);
    assert_has_lost_nothing(&group);
}

#[test]
fn a_fresh_rekey_makes_no_third_removal_and_says_how_to_go_on() {
    let group = running();
    let mut authority = Authority::open(group.paths.dir()).unwrap();
    (1..=3).for_each(|id| authority.servers().retire(ServerId(id)).unwrap());

    assert_mentions(
        &group.shell.refuse("rekey --fresh"),
        &["recover --reinstate 1,2,3"],
    );
    assert!(directory(&group).layout.removed.is_empty());
    assert_mentions(&group.shell.refuse("recover --reinstate 1-3"), &["--yes"]);
    group.shell.run("recover --reinstate 1,2,3 --yes");
    assert_has_lost_nothing(&group);
}

#[test]
fn recover_asks_before_it_repeats_three_removals_that_the_group_does_not_have() {
    let group = running();
    let mut authority = Authority::open(group.paths.dir()).unwrap();
    (1..=3).for_each(|id| authority.servers().retire(ServerId(id)).unwrap());

    let mut command = group.shell.start("recover", "");
    wait_until("its verdict", || {
        command.has_ended() || command.stdout().contains("rebuilt")
    });
    assert!(directory(&group).layout.removed.is_empty());
    assert_mentions(&command.fails(), &["That would stop", "--reinstate"]);
    group.shell.run("recover --reinstate 1-3 --yes");
    assert_has_lost_nothing(&group);
}

#[test]
fn a_recover_that_can_never_end_says_so_and_both_of_its_ways_on_work() {
    let mut group = running();
    let ways_on = ["unsafe-recover", "--reinstate"];
    assert_mentions(&group.shell.refuse("recover 1 2 3 --yes"), &ways_on);
    group.shell.run("recover --reinstate 1-3 --yes");
    assert_has_lost_nothing(&group);

    group.kill(&[1, 2, 3]);
    assert_mentions(&group.shell.refuse("recover 1 2 3 --yes"), &ways_on);
    let mut command = group.shell.start("unsafe-recover --yes", "");
    wait_until("its verdict", || {
        command.has_ended() || command.stdout().contains("abandoned")
    });
    for id in 6..=8 {
        group.shell.run(&add(&group, id, &format!("s{}", id - 5)));
        group.start(&[id]);
    }
    command.succeeds();
    group.send("more", 5, 100).succeeds();
}

#[test]
fn recover_does_not_leave_out_a_server_of_a_plan_that_it_is_given_for_being_down() {
    let mut group = running();
    let line = format!("{} --provisioner {PROVISIONER}", add(&group, 6, "s1"));
    group.shell.run(&away(&group, &line));
    wait_until("server 6 to be listed", || {
        directory(&group).layout.has_server(ServerId(6))
    });

    let line = format!("recover --plan {PROVISIONER}/plan.toml");
    assert_mentions(&group.shell.refuse(&line), &["server 6 must answer"]);
    copy(&group, "ops/servers/6", "wrenfield-group/servers/6");
    group.start(&[6]);
    group.shell.run(&line);
    assert!(directory(&group).layout.has_server(ServerId(6)));
}

#[test]
fn a_server_makes_no_third_removal_for_a_fresh_rekey_that_was_checked_before_the_second() {
    let group = running();
    let authority = Authority::open(group.paths.dir()).unwrap();
    let in_use = directory(&group).signed.key_id();
    let rekey = api::FreshRekey {
        surveyed: None,
        secret: authority.unsurveyed_series(in_use).unwrap(),
        removed: (1..=3).map(ServerId).collect(),
        signed: Default::default(),
    };

    let refusal = group.api(5).rekey_fresh(&rekey).unwrap_err();
    assert!(matches!(
        refusal,
        api::Error::Refused(api::Refusal::Layout(LayoutError::WouldLoseData { .. }))
    ));
    assert!(directory(&group).layout.removed.is_empty());
    assert_has_lost_nothing(&group);
}

#[test]
fn recover_does_not_take_a_thiefs_word_for_the_site_of_a_provisioners_server() {
    let mut group = running();
    provision(&mut group, 6, "s1");
    let member = |group: &ManualGroup, at| {
        let members = group.api(at).directory().unwrap().layout.members;
        members.get(&ServerId(6)).cloned()
    };
    wait_until("server 6 to be admitted", || member(&group, 6).is_some());
    let honest = member(&group, 6).unwrap();

    let file = group.paths.server_folder(ServerId(1)).join("founding.json");
    let mut lie: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    lie["version"] = 1_000_000.into();
    lie["layout"]["control"]["settled_at"] =
        json!({ "generation": u32::MAX, "term": 1, "index": 1 });
    lie["layout"]["members"]["6"] = json!(honest);
    lie["layout"]["members"]["6"]["site"] = 2.into();
    fs::write(file, lie.to_string()).unwrap();
    group.restart_empty(&[1]);
    wait_until("the lie to spread", || {
        (2..=6).all(|id| group.api(id).directory().unwrap().version >= 1_000_000)
    });
    group.kill(&[1]);

    let refusal = group.shell.refuse("recover 1 --yes");
    assert_mentions(&refusal, &["server 6 is in site 2", "--plan"]);
    let code_of_the_lie = refusal.split_whitespace().last().unwrap();

    // As any `add` from here would have copied the lie.
    let mut authority = Authority::open(group.paths.dir()).unwrap();
    authority
        .servers()
        .catch_up(&directory(&group).layout)
        .unwrap();
    assert_mentions(
        &group.shell.refuse("recover --yes"),
        &["server 6 is in site 2"],
    );

    group
        .shell
        .run(&format!("recover --plan {PROVISIONER}/plan.toml"));
    assert_eq!(
        member(&group, 5).as_ref(),
        Some(&honest),
        "it believed the thief"
    );

    // The plan is lost.
    let refusal = group
        .shell
        .refuse(&format!("recover --vouch {code_of_the_lie}"));
    assert_mentions(&refusal, &["server 6 is in site 1"]);
    let code = refusal.split_whitespace().last().unwrap();
    group.shell.run(&format!("recover --vouch {code}"));
    assert_eq!(member(&group, 5), Some(honest));
}

#[test]
fn recover_neither_removes_a_server_by_a_thiefs_name_for_it_nor_keeps_that_name() {
    let mut group = running();
    provision(&mut group, 6, "s1");
    let member = |group: &ManualGroup| directory(group).layout.members.remove(&ServerId(6));
    wait_until("server 6 to be admitted", || member(&group).is_some());
    let honest = member(&group).unwrap();
    // As any `add` from here would have copied the lie.
    let mut lie = directory(&group).layout;
    lie.members.get_mut(&ServerId(6)).unwrap().name = "s2.2".into();
    let mut authority = Authority::open(group.paths.dir()).unwrap();
    authority.servers().catch_up(&lie).unwrap();
    let plan = format!("--plan {PROVISIONER}/plan.toml");

    assert_mentions(
        &group.shell.refuse(&format!("recover s2.2 {plan}")),
        &["give each one's id"],
    );
    assert_mentions(&group.shell.refuse("recover"), &["named s2.2"]);
    group.shell.run(&format!("recover {plan}"));
    assert_eq!(member(&group), Some(honest));
}

#[test]
fn an_unsafe_recovery_signs_nothing_that_a_thief_has_added_to_the_earlier_ones() {
    let mut group = running();
    group.kill(&[1, 2, 3, 4]);
    // The thief answers first, keeps away from its peers, and says that server 5 has been abandoned.
    let folder = group.paths.server_folder(ServerId(1));
    let edit = |name: &str, change: &dyn Fn(String) -> String| {
        let text = fs::read_to_string(folder.join(name)).unwrap();
        fs::write(folder.join(name), change(text.replace(":17101", ":17109"))).unwrap();
    };
    edit("server.toml", &|text| text);
    edit("founding.json", &|text| {
        let mut lie: Value = serde_json::from_str(&text).unwrap();
        lie["version"] = directory(&group).version.into();
        lie["layout"]["unsafe_recoveries"]["servers"] = json!([5]);
        lie.to_string()
    });
    group.restart_empty(&[1]);

    let abandons = |group: &ManualGroup, line: &str| {
        let mut command = group.shell.start(line, "");
        wait_until("its verdict", || {
            command.has_ended() || command.stdout().contains("abandoned")
        });
        (command.stdout().contains("abandoned"), command.stderr())
    };
    let (has_signed, error) = abandons(&group, "unsafe-recover 2 3 4 --yes");
    assert!(!has_signed);
    assert_mentions(&error, &["the root key has not signed", "--server"]);

    group.kill(&[1]);
    assert!(abandons(&group, "unsafe-recover 1 2 3 4 --yes --server 5").0);
    let abandoned = directory(&group).signed.unsafe_recoveries().servers;
    assert_eq!(abandoned, [1, 2, 3, 4].map(ServerId).into());
}

#[test]
fn a_backup_that_repeats_a_roll_names_no_successor_of_its_own() {
    let group = running();
    copy(&group, "wrenfield-group/authority", "backup");
    group.shell.run(ROLL);
    let offline = group.shell.path("root-2.key");
    fs::rename(group.paths.successor_key(2), offline).unwrap();
    copy(&group, "backup", "wrenfield-group/authority");

    let error = group.shell.refuse(ROLL);
    assert!(!group.paths.successor_key(2).exists());
    assert_mentions(&error, &["root-2.key", "--next"]);
    group.shell.run(&format!("{ROLL} --next root-2.key"));
    assert_has_lost_nothing(&group);
}

#[test]
fn a_backup_follows_two_rolls() {
    let mut group = running();
    copy(&group, "wrenfield-group/authority", "backup");
    let rolls = [
        format!("{ROLL} --next two.key"),
        "root roll two.key --next three.key".into(),
    ];
    group.shell.run(&rolls[0]);
    group
        .shell
        .run("credential issue admin operator --replace --out wrenfield-group/admin");
    for id in INITIAL_VOTERS {
        group
            .shell
            .run(&format!("credential issue server {id} --yes"));
        group.kill(&[id]);
        group.start(&[id]);
        group.shell.run("status --wait");
    }
    group.shell.run("root retire --yes");
    group.shell.run(&rolls[1]);
    copy(&group, "backup", "wrenfield-group/authority");

    assert_mentions(&group.shell.refuse(&rolls[0]), &["replaced again"]);
    group.shell.run(&rolls[1]);
    assert_has_lost_nothing(&group);
}

#[test]
fn a_number_that_two_folders_have_given_out_stops_add_until_it_is_reconciled() {
    let mut group = running();
    // All that an `add` has done if it is interrupted while it waits for the group.
    let [vehicles, peers, api] = group.addresses(20).map(|it| it.parse().unwrap());
    let server = ServerPlan::new(
        "nyc",
        daemon::Listen {
            vehicles,
            peers,
            api,
        },
    );
    let nyc = Site {
        name: "nyc".into(),
        location: [70.0, 0.0],
        region: Region(Some("us".into())),
        zone: None,
    };
    let mut authority = Authority::open(group.paths.dir()).unwrap();
    let (_, member) = authority
        .servers()
        .provision(server, Some(nyc.clone()))
        .unwrap();
    provision(&mut group, 6, "paris --location 2,0");

    let refusal = group.api(5).add(ServerId(7), member, Some(nyc.clone()));
    assert_mentions(&refusal.unwrap_err().to_string(), &["another site"]);
    assert_mentions(
        &group.shell.refuse(&add(&group, 7, "nyc")),
        &[
            "site 6 is nyc",
            "site 6 is paris",
            "server 6 is nyc.1",
            "add --reconcile",
        ],
    );
    assert_mentions(&group.shell.refuse("recover"), &["add --reconcile"]);
    group.shell.run("add --reconcile");
    group.shell.run(&add(&group, 7, "nyc"));
    wait_until("server 7 to be listed", || {
        let layout = directory(&group).layout;
        layout
            .members
            .get(&ServerId(7))
            .is_some_and(|it| layout.sites[&it.site] == nyc)
    });
}

#[test]
fn the_loser_of_two_adds_at_once_leaves_no_key_for_the_winners_id() {
    let mut group = running();
    // With no control group, both choose their id before either is admitted.
    group.kill(&[1, 2, 3]);
    let provisioners = format!("{} --provisioner {PROVISIONER}", add(&group, 7, "s2"));
    let lines = [add(&group, 6, "s1"), away(&group, &provisioners)];
    let mut adds = lines.each_ref().map(|it| group.shell.start(it, ""));
    let keys =
        ["wrenfield-group", "ops"].map(|it| group.shell.path(format!("{it}/servers/6/key.pem")));
    wait_until("both to write a folder", || {
        keys.iter().all(|it| it.exists())
    });
    group.start(&[1, 2, 3]);

    let won = adds.each_mut().map(|it| it.wait().success());
    assert!(won[0] != won[1]);
    assert_eq!(keys.map(|it| it.exists()), won);
    let loser = usize::from(won[0]);
    assert!(!adds[loser].stdout().contains("start it"));
    wait_until("the winner to be known", || {
        (1..=5).all(|id| group.api(id).directory().unwrap().layout.members.len() == 6)
    });
    assert_mentions(&group.shell.run(&lines[loser]), &["added server 7"]);
}

#[test]
fn a_roll_from_a_backup_keeps_what_was_issued_replaced_and_revoked_since() {
    let group = running();
    copy(&group, "wrenfield-group/authority", "backup");
    for line in [
        "credential issue enroller factory",
        "credential issue admin leaked",
        "credential revoke leaked",
        "credential issue reader analyst --replace --out wrenfield-group/reader",
    ] {
        group.shell.run(line);
    }
    let records = || Vec::from_iter(directory(&group).signed.credentials.iter().cloned());
    let before = records();
    copy(&group, "backup", "wrenfield-group/authority");

    for _once_and_again in 0..2 {
        group.shell.run(ROLL);
        assert_eq!(records(), before);
    }
    group.shell.run("credential revoke factory");
    assert_has_lost_nothing(&group);
}

#[test]
fn a_roll_takes_the_group_back_from_a_thief_who_has_replaced_every_key() {
    let group = running();
    fs::create_dir(group.shell.path("stolen")).unwrap();
    copy(&group, "wrenfield-group/authority", "stolen/authority");
    let thief = Authority::open(group.shell.path("stolen")).unwrap();
    let servers = INITIAL_VOTERS.map(|id| api::Identity::Server(ServerId(id)));
    for holder in servers
        .into_iter()
        .chain([api::Identity::Admin("operator".into())])
    {
        thief.issue(holder, &group.shell.path("thiefs")).unwrap();
    }
    for id in INITIAL_VOTERS {
        let _progress = group
            .api(id)
            .publish(&thief.credentials().unwrap())
            .unwrap();
    }

    assert_mentions(&group.shell.refuse(ROLL), &["credential issue admin"]);
    group
        .shell
        .run("credential issue admin rescue --out rescue");
    let roll = format!("{ROLL} --credentials rescue");
    assert_mentions(
        &group.shell.refuse(&roll),
        &["servers 1, 2, 3, 4 and 5", "--stolen"],
    );
    group.shell.run(&format!("{roll} --stolen --yes"));
    assert_has_lost_nothing(&group);
}

#[test]
fn a_server_that_will_never_run_is_removed_before_the_bootstrap() {
    let mut group = ManualGroup::init();
    group.kill(&[1]);
    assert_mentions(&group.shell.run("remove 1 --yes"), &["has not begun"]);
    group.shell.run("bootstrap");
    group.send("first", 5, 100).succeeds();
}

#[test]
fn a_restored_server_that_was_started_without_its_first_checkpoints_takes_them_later() {
    let mut group = running();
    let lake = group.shell.path("lake");
    fs::create_dir(&lake).unwrap();
    group.shell.run(&format!("archive set {}", lake.display()));
    wait_until("every shard to be backed up", || {
        let mut shards = group.api(5).status().unwrap().logs.into_iter().skip(1);
        shards.all(|(_, seen)| seen.is_some_and(|it| it.archive.backed_up.is_some()))
    });
    group.kill(&INITIAL_VOTERS);
    let shell = &group.shell;
    shell.run(&format!(
        "--dir new restore --old-dir wrenfield-group --from {} --yes",
        lake.display()
    ));
    let start = |id| shell.start(&format!("server --config new/servers/{id}/server.toml"), "");
    let (there, away) = (shell.path("new/servers/6/restored"), shell.path("restored"));
    fs::rename(&there, &away).unwrap();
    let (lacking, _rest) = (start(6), [7, 8, 9, 10].map(start));
    assert_mentions(
        &shell.refuse("--dir new bootstrap"),
        &["server 6", "restored/"],
    );

    drop(lacking);
    fs::rename(&away, &there).unwrap();
    let _mended = start(6);
    shell.run("--dir new bootstrap");
    shell.run("--dir new status --wait");
}

#[test]
fn a_removal_and_a_blocked_name_that_only_the_archive_knows_of_outlive_a_restore() {
    let mut group = running();
    let lake = group.shell.path("lake");
    fs::create_dir(&lake).unwrap();
    group.shell.run(&format!("archive set {}", lake.display()));
    take_cold_copy(&mut group);
    provision(&mut group, 6, "s1");
    group.shell.run(&away(&group, "remove 1"));
    group.shell.run("revoke rogue --unregistered");
    let store = archive::Store::new(&format!("file://{}", lake.display()), "".as_ref()).unwrap();
    let id = directory(&group).group;
    wait_until("every backup to have both", || {
        (0..5).all(|shard| {
            let backup = storage::backups::read(&store, id, wire::ShardId(shard));
            backup
                .ok()
                .flatten()
                .is_some_and(|it| it.group.blocked_names.count() == 1)
        })
    });
    group.kill(&[1, 2, 3, 4, 5, 6]);

    let disks = INITIAL_VOTERS
        .map(|id| format!("copies/{id}/data"))
        .join(" ");
    let restore =
        format!("--dir new restore --old-dir wrenfield-group --from lake --yes --disk {disks}");
    assert_mentions(
        &group.shell.refuse(&restore),
        &["had removed server 1", "--trust-removed-disks"],
    );
    let restore = format!("{restore} --trust-removed-disks");
    assert_mentions(
        &group.shell.refuse(&restore),
        &["server 6", "was added", "--plan"],
    );
    group.shell.run(&format!(
        "{restore} --plan wrenfield-group/authority/plan.toml"
    ));
    let new = Authority::open(group.shell.path("new")).unwrap();
    assert!((1..=6).all(|id| new.directory().layout.removed.contains(&ServerId(id))));
    assert_eq!(new.directory().blocked_names.count(), 1);
}
