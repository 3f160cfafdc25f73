//! The group changes between a command's survey and its order, or without the root key's folder hearing of it.

use std::time::Duration;

use directory::{ServerId, SiteId};
use orders::recovery::Wishes;
use server::{Refusal, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const TIMEOUT: Duration = Duration::from_secs(120);

fn running(sites: usize) -> World {
    let mut world = World::new(1, Shape::calm(sites, 1, 2));
    world.run_until_whole(TIMEOUT);
    world
}

fn order(world: &mut World, wishes: &Wishes) -> Request {
    world.plan_recovery(&world.roster(), wishes).unwrap().0
}

fn abandon(world: &mut World, lost: [u16; 3]) {
    let lost = lost.map(ServerId);
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::UnsafeRecovery(lost.into()));
    world.run_until_whole(TIMEOUT);
}

#[test]
fn recover_undoes_no_removal_that_came_after_its_survey_unless_it_names_the_server() {
    let (mut world, stolen) = (running(6), ServerId(6));
    let stale = order(&mut world, &Wishes::default());
    let reinstate = Some([stolen].into());
    let naming_it = order(
        &mut world,
        &Wishes {
            reinstate,
            ..Wishes::default()
        },
    );
    world.inflict(Fault::Remove(stolen));
    world.run_until_whole(TIMEOUT);

    for id in world.servers() {
        let refusal = world.answer_at(id, stale.clone()).err();
        assert_eq!(refusal, Some(Refusal::RemovedMeanwhile(stolen)));
    }
    assert!(!world.directory().layout.has_server(stolen));

    world.command_at_each(naming_it);
    world.run_until_commands_are_done();
    assert!(world.directory().layout.has_server(stolen));
}

/// Bug 1982.
#[test]
fn recover_drops_no_server_that_was_added_after_its_survey_unless_it_is_told_to() {
    let (mut world, added) = (running(5), ServerId(6));
    let stale = order(&mut world, &Wishes::default());
    let heedless = Wishes {
        despite_additions: true,
        ..Wishes::default()
    };
    let heedless = order(&mut world, &heedless);
    world.inflict(Fault::Add(SiteId(6)));
    world.run_until_whole(TIMEOUT);

    for id in world.servers() {
        let refusal = world.answer_at(id, stale.clone()).err();
        assert_eq!(refusal, Some(Refusal::AddedMeanwhile(added)));
    }
    assert!(world.directory().layout.has_server(added));

    let refusal = world.answer_at(ServerId(1), heedless).err();
    assert_eq!(refusal, None);
}

#[test]
fn no_order_from_before_an_unsafe_recovery_is_obeyed_after_it() {
    let mut world = running(9);
    let lost = [1, 2, 3];
    abandon(&mut world, lost);
    // Each has a later series, as it would if it were signed only once its operator had answered.
    let mut recovery = order(&mut world, &Wishes::default());
    let mut rival = world.plan_unsafe_recovery(&[7, 8].map(ServerId));
    if let (
        Request::Recover { layout, .. },
        Request::UnsafeRecovery {
            unsafe_recoveries, ..
        },
    ) = (&mut recovery, &mut rival)
    {
        layout.unsafe_recoveries = Default::default();
        let mut unaware = unsafe_recoveries.value.clone();
        unaware.servers.retain(|id| !lost.contains(&id.0));
        *unsafe_recoveries = world.sign(unaware);
    }
    let before = world.directory().signed.clone();

    for stale in [recovery, rival] {
        assert_eq!(
            world.answer_to(stale).err(),
            Some(Refusal::RecoveredMeanwhile)
        );
    }
    assert_eq!(world.directory().signed, before);
}

#[test]
fn recover_does_not_ask_about_a_removed_server_that_only_an_empty_replica_names() {
    let (mut world, passing) = (running(5), ServerId(6));
    let stale = world.roster();
    world.inflict(Fault::Add(SiteId(6)));
    world.run_until_whole(TIMEOUT);
    world.add_root(SiteId(6));
    world.inflict(Fault::CutPower(passing));
    world.inflict(Fault::Remove(passing));
    world.run_for(Duration::from_millis(200));
    let while_needed = world.plan_recovery(&stale, &Wishes::default()).unwrap_err();
    assert!(
        while_needed
            .to_string()
            .contains("servers 6 have been removed")
    );

    world.run_until_whole(TIMEOUT);
    world.inflict(Fault::Restart(ServerId(5), OnDisk::Empty));
    let is_named = |world: &World| {
        let mut replicas = world.replica_reports().into_values().flatten();
        replicas.any(|it| it.voters.contains(&passing))
    };
    let until = world.now() + TIMEOUT;
    while !is_named(&world) {
        assert!(
            world.now() < until,
            "no replica named it, so this shows nothing"
        );
        world.run_for(Duration::from_millis(1));
    }

    let (order, question) = world.plan_recovery(&stale, &Wishes::default()).unwrap();
    assert_eq!(question, None);
    world.command_at_each(order);
    world.run_until_whole(TIMEOUT);
    assert_eq!(world.directory().layout.removed, [passing].into());
    world.audit();
}

#[test]
fn a_new_root_signs_nothing_on_the_word_of_a_majority_that_is_stale_or_empty() {
    let mut world = running(5);
    let (stale, emptied, others) = ([1, 2].map(ServerId), ServerId(3), [4, 5].map(ServerId));
    stale.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    let revocation = directory::Credential {
        holder: directory::Identity::Reader("leaked".into()),
        serial: 0,
        key: wire::RootKey::from_seed(&[1; 32]).public(),
        root: 0,
        revoked: true,
        limits: None,
    };
    world.command(Request::Credentials(
        vec![world.sign(revocation.clone())].into(),
    ));
    world.run_until(TIMEOUT, |it| {
        (!it.has_done_all_commands()).then(|| "it is unconfirmed".into())
    });
    for id in [emptied, others[0], others[1]] {
        world.inflict(Fault::Kill(id));
    }
    world.inflict(Fault::Restart(emptied, OnDisk::Empty));
    stale
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(20));

    let refusal = world.plan_roll(&Default::default()).unwrap_err();
    assert!(refusal.to_string().contains("--without 4,5"), "{refusal}");

    others
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_until_whole(TIMEOUT);
    world.roll_root();
    world.run_until_whole(TIMEOUT);
    let signed = &world.directory().signed;
    assert_eq!(signed.root_number(), 1);
    assert_eq!(
        signed.credentials.get(&revocation.holder),
        Some(&revocation)
    );
}
