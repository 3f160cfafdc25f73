//! Neither an admin nor a stolen server can send history to another store, or have it expire sooner (bug 661).

use std::time::Duration;

use directory::{Archive, Directory, Invalid, Mandate, Retention, ServerId, Signed};
use server::{Refusal, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const THIEF: ServerId = ServerId(6);
const TIMEOUT: Duration = Duration::from_secs(60);
const DAY_S: u64 = 86_400;

fn archive_at(url: &str) -> Archive {
    Archive::new(url.into(), 3)
}

fn report(world: &mut World) {
    (0..3).for_each(|it| world.push_reports(it, 3));
    world.run_until_acked(TIMEOUT);
    world.run_for(TIMEOUT);
}

fn archiving(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(3, 2, 3));
    world.run_until_whole(TIMEOUT);
    world.set_archive(archive_at("first"));
    report(&mut world);
    world
}

fn pause(world: &mut World, url: &str) {
    world.set_archive(Archive {
        paused: true,
        ..archive_at(url)
    });
    world.run_until_commands_are_done();
}

/// Every server takes the thief's version, and the control group's next leader drafts from it.
fn forge(world: &mut World, change: impl FnOnce(&mut Directory)) {
    let version = world.directory().version + 1000;
    world.withhold_directories_from(THIEF);
    world.steal(THIEF, |it| {
        it.version = version;
        change(it);
    });
    report(world);
    assert!(world.oldest_directory_version() >= version);
    world.inflict(Fault::Kill(THIEF));
    for id in world.servers() {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
        world.run_for(Duration::from_secs(10));
    }
    report(world);
}

#[test]
fn an_admin_may_keep_reports_longer_but_can_name_no_store_and_no_shorter_age() {
    let mut world = archiving(1);
    world.retain(Duration::from_secs(30 * DAY_S));
    pause(&mut world, "first");
    let mut refusal = |request| world.answer_to(request).err();
    let retain = |days| Request::Retain {
        age_s: Some(days * DAY_S),
    };
    let set = |url| Request::SetArchive {
        wanted: Some(archive_at(url)),
        if_epoch: None,
    };

    assert_eq!(refusal(retain(29)), Some(Refusal::NotMandated));
    assert_eq!(refusal(set("his")), Some(Refusal::NotMandated));
    let his = Mandate {
        serial: 99,
        ..Mandate::for_just(Some(&archive_at("first")), Some(Retention::new(1)))
    };
    let his = Signed::new(his, 1, &wire::RootKey::from_seed(&[66; 32]));
    assert_eq!(
        refusal(Request::SetMandate(his)),
        Some(Invalid::Forged.into())
    );
    assert_eq!(refusal(retain(31)), None);
    assert_eq!(refusal(set("first")), None);
}

#[test]
fn a_stolen_server_cannot_have_history_sent_to_its_own_store() {
    let mut world = archiving(2);
    world.is_reading = false;
    forge(&mut world, |it| {
        it.archive = Some(Archive {
            epoch: it.version,
            ..archive_at("his")
        })
    });

    assert_eq!(world.names_at("his"), world.names_at("unheard of"));
    world.set_archive(archive_at("first"));
    report(&mut world);
    world.audit();
}

#[test]
fn a_stolen_server_cannot_bring_back_a_store_or_an_age_that_the_root_once_allowed() {
    let mut world = archiving(3);
    world.allow_retention(20);
    let earlier = world.directory().signed.mandate.clone();
    world.move_archive("second", TIMEOUT);
    report(&mut world);
    let left = world.names_at("first");
    world.is_reading = false;
    forge(&mut world, |it| {
        it.archive = Some(Archive {
            epoch: it.version,
            ..archive_at("first")
        });
        (it.signed.mandate, it.retention) = (earlier, Some(Retention::new(20)));
    });

    assert_eq!(world.names_at("first"), left);
    world.set_archive(archive_at("second"));
    report(&mut world);
    world.audit();
    assert_eq!(world.expired(0), 0);
}

#[test]
fn a_stolen_server_cannot_turn_retention_on() {
    let mut world = archiving(4);
    forge(&mut world, |it| it.retention = Some(Retention::new(1)));

    world.audit();
    assert_eq!((world.expired(0), world.directory().retention), (0, None));
}

#[test]
fn no_mandate_is_taken_that_would_end_the_store_in_use_and_a_new_root_keeps_it() {
    let mut world = archiving(5);
    let late = world.sign(Mandate {
        serial: 99,
        ..Mandate::default()
    });
    assert_eq!(
        world.answer_to(Request::SetMandate(late)).err(),
        Some(Refusal::ArchiveChanged)
    );
    world.roll_root();
    report(&mut world);

    assert_eq!(world.directory().signed.root_number(), 1);
    world.audit();
}
