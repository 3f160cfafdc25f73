//! A group is founded once, and servers that its logs have left behind change nothing when they return.

use std::{collections::BTreeMap, fs, path::PathBuf};

use authority::Authority;
use directory::{ServerId, Signed};
use rustix::process::Signal;

use crate::rig::{INITIAL_VOTERS, ManualGroup, assert_mentions, signal, wait_until};

/// Servers 6 to 10 hold everything, including one report. The initial voters are drained.
fn moved() -> ManualGroup {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.send("before", 1, 100).succeeds();
    group.move_off_the_initial_voters();
    group
}

/// What the first half of `bootstrap` does.
fn begin_bootstrap(group: &ManualGroup) -> BTreeMap<ServerId, Signed<api::InitialVoters>> {
    let initial_voters = BTreeMap::from(
        INITIAL_VOTERS.map(|id| (ServerId(id), group.api(id).initial_voters().unwrap())),
    );
    let authority = Authority::open(group.paths.dir()).unwrap();
    authority.begin_bootstrap(initial_voters.clone()).unwrap();
    let signed = initial_voters.into_iter();
    signed.map(|(id, it)| (id, authority.sign(it))).collect()
}

/// Where a server notes that its group has run: in its runtime directory, and in its own folder.
fn notes_of(group: &ManualGroup, id: u16) -> [PathBuf; 2] {
    let founding = group.paths.read_founding_file().unwrap();
    let name = format!("has-run.server-{id}.group-{:016x}", founding.group);
    [
        group.shell.proof_file(id).with_file_name(&name),
        group.paths.server_folder(ServerId(id)).join(&name),
    ]
}

#[test]
fn an_old_copy_of_the_authority_does_not_found_wiped_servers_again() {
    // A reboot loses the first note, and a read-only folder never gets the second.
    for lost in [0, 1] {
        let mut group = ManualGroup::init();
        let record = group.paths.dir().join("authority/bootstrap.json");
        let old_record = fs::read(&record).unwrap();
        group.shell.run("bootstrap");
        group.send("first", 1, 100).succeeds();
        let notes = INITIAL_VOTERS.map(|id| notes_of(&group, id));
        wait_until("the notes", || notes.iter().flatten().all(|it| it.exists()));

        for notes in notes {
            fs::remove_file(&notes[lost]).unwrap();
        }
        group.restart_empty(&INITIAL_VOTERS);
        fs::write(&record, old_record).unwrap();

        assert_mentions(&group.shell.refuse("bootstrap"), &["has run before"]);
    }
}

#[test]
fn an_empty_server_begins_no_log_and_probes_no_store_on_an_admins_word() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.send("first", 1, 100).succeeds();
    group.kill(&INITIAL_VOTERS);
    for note in notes_of(&group, 1) {
        fs::remove_file(note).ok();
    }
    group.restart_empty(&[1]);
    let server = group.api(1);

    let founding = group.paths.read_founding_file().unwrap();
    let offer = server.initial_voters().unwrap();
    let forged = Signed::new(offer, founding.group, &wire::RootKey::from_seed(&[6; 32]));
    let refusal = server.bootstrap(&forged).unwrap_err();

    assert_mentions(&refusal.to_string(), &["the root's signature"]);
    assert!(server.initial_voters().is_ok(), "it is still untouched");
    let probe = api::ArchiveProbe {
        url: group.shell.path("lake").display().to_string(),
        token: 1,
        step: api::ProbeStep::Write,
    };
    let refusal = server.probe_archive(&probe).unwrap_err();
    assert_mentions(&refusal.to_string(), &["who has been revoked"]);
}

#[test]
fn a_new_group_waits_for_bootstrap_which_works_only_once() {
    let mut group = ManualGroup::init();
    group.wait_for_advice("wrenfield bootstrap");
    group.assert_acknowledges_nothing("first");
    let record = group.paths.dir().join("authority/bootstrap.json");
    let old_record = fs::read(&record).unwrap();

    group.kill(&[5]);
    assert_mentions(
        &group.shell.refuse("bootstrap --timeout 0.2"),
        &["waiting for servers 5"],
    );
    group.start(&[5]);
    group.shell.run("bootstrap");
    group.send("second", 1, 100).succeeds();
    assert_eq!(group.shell.run("query van"), "first\nsecond\n");

    // From an old copy of the authority's folder, it is the servers that refuse.
    let new_record = fs::read(&record).unwrap();
    fs::write(&record, old_record).unwrap();
    assert_mentions(&group.shell.refuse("bootstrap"), &["has run before"]);
    fs::write(&record, new_record).unwrap();

    group.restart_empty(&INITIAL_VOTERS);
    assert_mentions(&group.shell.refuse("bootstrap"), &["has run before"]);
    group.assert_acknowledges_nothing("third");
}

#[test]
fn bootstrap_needs_no_round_in_which_every_server_answers() {
    let group = ManualGroup::init();
    signal(group.pid(5), Signal::STOP);
    let mut bootstrap = group.shell.start("bootstrap", "");
    // Each has its turn at the first question, and then at the second.
    for (awaited, other) in [(5, 4), (4, 5)] {
        let words = format!("waiting for servers {awaited}\n");
        wait_until(&words, || bootstrap.stderr().contains(&words));
        signal(group.pid(other), Signal::STOP);
        signal(group.pid(awaited), Signal::CONT);
    }
    bootstrap.succeeds();
    signal(group.pid(5), Signal::CONT);
    group.send("first", 1, 100).succeeds();
}

#[test]
fn an_interrupted_bootstrap_is_finished_by_a_repeat_even_if_the_first_initial_voter_has_restarted()
{
    let mut group = ManualGroup::init();
    let initial_voters = begin_bootstrap(&group);
    let _ = group
        .api(2)
        .bootstrap(&initial_voters[&ServerId(2)])
        .unwrap();
    group.restart_empty(&[1]);

    group.shell.run("bootstrap");
    group.send("first", 1, 100).succeeds();
    group.wait_for_advice("[]");
}

#[test]
fn repeating_an_interrupted_bootstrap_does_not_found_disks_that_have_been_wiped_since() {
    let mut group = ManualGroup::init();
    for (id, initial_voters) in begin_bootstrap(&group) {
        let _ = group.api(id.0).bootstrap(&initial_voters).unwrap();
    }
    group.send("first", 1, 100).succeeds();
    group.restart_empty(&INITIAL_VOTERS);

    assert_mentions(&group.shell.refuse("bootstrap"), &["may have run before"]);
    group.assert_acknowledges_nothing("second");
}

#[test]
fn initial_voters_that_return_empty_and_out_of_touch_do_not_found_a_second_group() {
    let (mut group, holders) = (moved(), [6, 7, 8, 9, 10]);
    group.kill(&holders);
    group.restart_empty(&INITIAL_VOTERS);
    group.assert_acknowledges_nothing("meanwhile");

    group.start(&holders);
    group.send("after", 6, 100).succeeds();
    assert_eq!(
        group.shell.run("query van --server 6"),
        "before\nmeanwhile\nafter\n"
    );
}

#[test]
fn three_empty_disks_stop_a_shard_and_status_says_why() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.wait_for_advice("[]");
    group.kill(&[1, 2]);
    group.send("only on the other three", 3, 100).succeeds();
    group.restart_empty(&[3, 4, 5]);
    group.start(&[1, 2]);

    group.wait_for_advice("the empty or damaged disks of 3, 4 and 5");
    group.assert_acknowledges_nothing("next");
}

#[test]
fn an_empty_replica_does_not_make_status_count_initial_voters_that_have_retired_as_lost() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    for (id, retiring) in [(6, 2), (7, 3), (8, 5)] {
        group.shell.run(&format!(
            "add --site s{retiring} --listen {}",
            group.addresses(id).join(",")
        ));
        group.start(&[id]);
        group.shell.run(&format!("remove {retiring}"));
    }
    group.shell.run("status --wait");
    group.kill(&[2, 3, 5, 6, 7]);
    group.restart_empty(&[1, 4]);
    let has_heard = |id| {
        group
            .api(id)
            .directory()
            .is_ok_and(|it| it.layout.removed.len() == 3)
    };
    wait_until("the directory to spread", || has_heard(1) && has_heard(4));
    group.wait_for_advice("Waiting for servers 6 and 7");

    // Any replica may answer for a log.
    for asked in [1, 4, 8].repeat(3) {
        let page = group.shell.run(&format!("status --server {asked}"));
        assert!(
            !page.contains("unsafe-recover") && !page.contains("bootstrap"),
            "{page}"
        );
    }
}
