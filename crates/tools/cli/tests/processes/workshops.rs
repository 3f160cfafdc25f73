//! A workshop replaces trackers with nothing but its own folder, and what a stolen one did is undone.

use std::fs;

use api::{
    Refusal,
    workshop::{NewTracker, ReplaceQuery},
};
use serde_json::Value;
use vehicle::Outbox;

use crate::rig::{Group, Van, assert_mentions, wait_until};

/// The flags of a machine that has only that workshop's folder.
fn open_workshop(group: &Group, name: &str, limit: u32) -> String {
    group.run(&format!(
        "credential issue workshop {name} --replacements-a-day {limit}"
    ));
    group.away(&format!("wrenfield-group/credentials/{name}.workshop"), 2)
}

fn tracker(credentials: &Value) -> Van {
    Van::new(serde_json::from_value(credentials.clone()).unwrap())
}

fn fit(group: &Group, workshop: &str, name: &str) -> Van {
    group.run(&format!("enroll {name} --replace {workshop}"));
    let file = authority::Paths::new(group.path("nowhere"));
    let file = file.vehicle_credentials(&name.parse().unwrap());
    tracker(&serde_json::from_slice(&fs::read(file).unwrap()).unwrap())
}

fn lines_of(text: &str) -> Vec<Value> {
    let lines = text.lines().map(|it| serde_json::from_str(it).unwrap());
    lines.collect()
}

/// Each replacement as `workshop vehicle state`.
fn record(group: &Group) -> Vec<String> {
    let words = |it: &Value| ["workshop", "name", "state"].map(|field| it[field].to_string());
    let listed = lines_of(&group.run("replacements --json"));
    let listed = listed.iter().map(|it| words(it).join(" ").replace('"', ""));
    let mut listed = Vec::from_iter(listed);
    listed.sort();
    listed
}

fn assert_is_refused(group: &Group, tracker: Van) {
    let mut tracker = tracker.reboot();
    tracker.queue();
    wait_until("the tracker to be told that it is revoked", || {
        tracker.step(group.router());
        assert!(!tracker.vehicle.outbox().is_empty(), "it saved a report");
        tracker.is_told_it_is_revoked
    });
}

#[test]
fn a_workshop_replaces_trackers_up_to_its_limit_and_does_nothing_else() {
    let group = Group::new();
    let mut old = group.enroll("van");
    old.report(group.router());
    for (name, home) in [("bus", 2), ("cab", 3), ("ute", 1), ("stolen", 1)] {
        let sites = group.api(1).directory().unwrap().layout.sites;
        let home = &sites[&directory::SiteId(home)].name;
        group.run(&format!("enroll {name} --home {home}"));
    }
    group.run("revoke stolen");
    let leeds = open_workshop(&group, "leeds", 3);

    fit(&group, &leeds, "van").report(group.router());
    assert_is_refused(&group, old);
    assert_eq!(group.query("van").len(), 2);

    let from_file = format!("enroll --replace --csv fleet.csv --out keys.jsonl {leeds}");
    for (file, cause) in [
        ("name\nbus\ncab\nute\n", "has 2 left"),
        ("name\nbus\nstolen\n", "stolen: session"),
        ("name\nbus\nnobody\n", "no vehicle is named nobody"),
        ("name\nbus\nbus\n", "listed twice"),
        ("name,public_key\nbus,12\n", "row 2"),
        ("name\n", "1 to 1024"),
    ] {
        fs::write(group.path("fleet.csv"), file).unwrap();
        assert_mentions(&group.refuse(&from_file), &["no tracker was", cause]);
        assert!(!group.path("keys.jsonl").exists());
    }
    assert_eq!(record(&group), ["leeds van current"]);

    let as_excel_saves_it = "\u{feff}Depot;Name\r\nnorth;bus\r\nsouth;cab\r\n";
    fs::write(group.path("fleet.csv"), as_excel_saves_it).unwrap();
    group.run(&from_file);
    // The limit has been reached, and a repeat needs none of it.
    group.run(&from_file);
    let keys = lines_of(&fs::read_to_string(group.path("keys.jsonl")).unwrap());
    assert_eq!(keys.len(), 2);
    for it in &keys {
        tracker(&it["credentials"]).report(group.router());
    }
    // The count outlasts its shard's split, and the record follows its vehicles.
    group.run("split 0");
    for (line, cause) in [
        ("enroll ute --replace", "has 0 left"),
        ("enroll lorry", "only replace"),
        ("revoke van", "may not make this call"),
        ("query van", "may not make this call"),
        ("replacements", "may not make this call"),
    ] {
        assert_mentions(&group.refuse(&format!("{line} {leeds}")), &[cause]);
    }
    assert_eq!(
        record(&group),
        ["bus", "cab", "van"].map(|it| format!("leeds {it} current"))
    );
    assert_mentions(&group.run("credential list"), &["workshop", "3 a day"]);
}

#[test]
fn what_a_stolen_workshop_did_is_undone_and_a_restore_forgets_none_of_it() {
    let old = Group::new();
    let (mut van, mut bus) = (old.enroll("van"), old.enroll("bus"));
    old.enroll("cab");
    van.report(old.router());
    bus.report(old.router());
    let store = format!("file://{}", old.path("store").display());
    fs::create_dir(old.path("store")).unwrap();
    old.run(&format!("archive set {store} --after 1s"));
    let (thief, york) = (
        open_workshop(&old, "leeds", 9),
        open_workshop(&old, "york", 9),
    );
    fit(&old, &thief, "van");
    let mut false_van = fit(&old, &thief, "van");
    false_van.report(old.router());
    let false_bus = fit(&old, &thief, "bus");
    fit(&old, &thief, "cab");
    let mut cab = fit(&old, &york, "cab");

    // Away from the root key, so that only the group and its store know of it.
    fs::create_dir(old.path("desk")).unwrap();
    fs::copy(old.paths.revocations(), old.path("desk/revocations.json")).unwrap();
    let admin = old.away("wrenfield-group/admin", 1);
    old.run(&format!("credential revoke leeds {admin}").replace("nowhere", "desk"));
    let again = format!("enroll van --replace {thief}");
    assert_mentions(&old.refuse(&again), &["revoked"]);
    let undo = "replacements --workshop leeds --undo";
    assert_mentions(&old.refuse(undo), &["4 replacements", "--yes"]);
    assert_mentions(
        &old.refuse("replacements --workshop leds"),
        &["no workshop leds"],
    );
    old.run(&format!("{undo} --vehicle van,cab --yes"));

    let (stolen, _) = false_van.vehicle.into_parts();
    let replayed = NewTracker {
        session: stolen.session(),
        public_key: stolen.certificate.public,
    };
    let client = old.api_as("credentials/york.workshop", 3);
    let refused = client.replace_trackers(&[replayed], ReplaceQuery::default());
    assert!(matches!(
        refused,
        Err(api::Error::Refused(Refusal::Workshop(_)))
    ));
    assert_is_refused(&old, Van::new(stolen));
    van.reboot().report(old.router());
    cab.report(old.router());
    let before = [
        "leeds bus current",
        "leeds cab undone",
        "leeds van undone",
        "leeds van undone",
        "york cab current",
    ];
    assert_eq!(record(&old), before);

    // It is founded only for its addresses.
    let mut new = Group::new();
    new.stop();
    fs::rename(new.paths.plan(), new.path("plan.toml")).unwrap();
    fs::remove_dir_all(new.paths.dir()).unwrap();
    new.run(&format!(
        "restore --from {store} --old-dir {} --plan plan.toml --despite-running --yes",
        old.paths.dir().display()
    ));
    new.resume("--vehicles 0");
    assert_eq!(record(&new), before);
    let list = new.run("credential list");
    let is_thiefs = |it: &str| it.starts_with("leeds") && it.ends_with("revoked");
    assert!(list.lines().any(is_thiefs), "{list}");
    new.run(&format!("{undo} --yes"));
    assert_is_refused(&new, false_bus);
    bus.reboot().report(new.router());
    cab.reboot().report(new.router());
}

#[test]
fn undoing_an_earlier_replacement_keeps_the_present_key() {
    let group = Group::new();
    group.enroll("van");
    let [leeds, york] = ["leeds", "york"].map(|it| open_workshop(&group, it, 9));
    let [first, undone, mut present] = [&york, &leeds, &york].map(|it| fit(&group, it, "van"));

    group.run("replacements --workshop leeds --undo --yes");

    let states = [
        "leeds van undone",
        "york van current",
        "york van superseded",
    ];
    assert_eq!(record(&group), states);
    present.report(group.router());
    assert_is_refused(&group, first);
    assert_is_refused(&group, undone);
}

#[test]
fn a_return_to_old_disks_undoes_neither_a_workshops_revocation_nor_its_record() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let van = group.enroll("van");
    group.enroll("bus");
    let thief = open_workshop(&group, "leeds", 9);
    group.take_cold_copy();
    let false_van = fit(&group, &thief, "van");
    group.run("credential revoke leeds");
    // The backup that has this has the revocation too.
    group.run("revoke bus");

    group.return_to_cold_copy();
    group.restore("--from lake");

    assert_eq!(record(&group), ["leeds van current"]);
    let list = group.run("credential list");
    let is_thiefs = |it: &str| it.starts_with("leeds") && it.ends_with("revoked");
    assert!(list.lines().any(is_thiefs), "{list}");
    group.run("replacements --workshop leeds --undo --yes");
    assert_is_refused(&group, false_van);
    van.reboot().report(group.router());
}
