//! A revocation, an erasure or a new key is confirmed only once it would survive a return to snapshots.

use std::time::Duration;

use directory::{Archive, Credential, CredentialList, Identity, LogId};
use server::{Answer, BackupDelay, Query, Refusal, Request, Summary};
use wire::{Fingerprint, PublicKey, SessionId};
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, StoreFault, World};

const VAN: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(60);

fn lake() -> Archive {
    Archive::new("lake".into(), 86_400)
}

fn archiving(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(3, 2, 6));
    world.run_until_whole(TIMEOUT);
    world.set_archive(lake());
    (0..6).for_each(|it| world.push_reports(it, 3));
    world.run_for(Duration::from_secs(15));
    world
}

fn carry_out(world: &mut World, request: Request) {
    world.command(request);
    finish_commands(world);
}

fn finish_commands(world: &mut World) {
    world.run_until(TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "a command is unfinished".into())
    });
}

fn revoke(world: &mut World) {
    let session = world.session_of(VAN);
    carry_out(world, Request::Revoke { session });
}

/// `None` if the van's changes are confirmed.
fn delay(world: &mut World) -> Option<BackupDelay> {
    match world.answer_to(Request::ConfirmBackup(world.session_of(VAN))) {
        Ok(Answer::WaitingFor(logs)) => (!logs.is_empty()).then_some(BackupDelay::Unanswered),
        Err(Refusal::NotBackedUp(delay)) => Some(delay),
        other => panic!("{other:?}"),
    }
}

fn confirm(world: &mut World) {
    world.run_until(3 * TIMEOUT, |world| delay(world).map(|it| it.to_string()));
}

fn summary(world: &mut World) -> Summary {
    let (session, by_admin) = (world.session_of(VAN), true);
    match world.read(Query::Summary { session, by_admin }) {
        Ok(Answer::Summary(Some(summary))) => summary,
        other => panic!("{other:?}"),
    }
}

fn is_revoked_in_the_store(world: &World) -> bool {
    let backup = world.backups().remove(&world.shard_of(VAN)).unwrap();
    let mut records = server::key_records_at(&backup.checkpoint);
    records.any(|it| it.session == world.session_of(VAN) && it.revoked)
}

/// Makes a change while the store is down, and goes back to snapshots the moment that it is confirmed.
fn after_going_back(seed: u64, change: impl FnOnce(&mut World)) -> Summary {
    let mut world = archiving(seed);
    let (snapshots, root) = (world.take_cold_copy(), LogId::Shard(world.shard_of(VAN)));
    world.run_until_whole(TIMEOUT);
    world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(30)));
    change(&mut world);
    confirm(&mut world);

    world.return_to(&snapshots, false);
    world.run_for(Duration::from_secs(20));
    let status = world.status().logs.into_iter().find(|it| it.0 == root);
    assert!(status.unwrap().1.unwrap().rolled_back.is_some());
    world.restore_from_disks(&world.snapshots());
    world.run_until_whole(TIMEOUT);
    summary(&mut world)
}

#[test]
fn a_confirmed_revocation_survives_a_return_to_snapshots() {
    assert!(after_going_back(1, revoke).revoked);
}

#[test]
fn a_confirmed_erasure_survives_a_return_to_snapshots() {
    let erase = |world: &mut World| {
        world.erase(VAN);
        finish_commands(world);
    };
    assert_eq!(after_going_back(2, erase).erased, 3);
}

#[test]
fn a_confirmed_new_key_survives_a_return_to_snapshots() {
    let replace = |world: &mut World| {
        let session = world.session_of(VAN);
        let public_key = Fingerprint::of(session, PublicKey([9; 32]));
        carry_out(
            world,
            Request::ReplaceKey {
                session,
                public_key,
            },
        );
    };
    assert_eq!(after_going_back(3, replace).key_replacements, 1);
}

#[test]
fn a_revocation_in_a_child_waits_until_the_store_shows_that_its_parent_has_closed() {
    // The planner places a child by the load, and this one must be led by another server than its parent.
    let split = |seed| {
        let mut world = archiving(seed);
        let parent = world.shard_of(VAN);
        world.inflict(Fault::Store(StoreFault::Down, TIMEOUT));
        world.split(parent);
        assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT / 2));
        let leaders = [parent, world.shard_of(VAN)].map(|it| world.leader_of(LogId::Shard(it)));
        let [leader, childs] = leaders.map(Option::unwrap);
        (leader != childs).then_some((world, parent, leader))
    };
    let (mut world, parent, leader) = (4..100).find_map(split).unwrap();
    world.inflict(Fault::Store(StoreFault::Denies(leader), 3 * TIMEOUT));
    revoke(&mut world);
    world.run_for(2 * TIMEOUT);

    assert!(is_revoked_in_the_store(&world));
    assert!(matches!(delay(&mut world), Some(BackupDelay::Failed(it, _)) if it == parent));
    confirm(&mut world);
}

#[test]
fn a_new_leader_confirms_nothing_that_its_predecessor_failed_to_back_up() {
    let mut world = archiving(5);
    world.inflict(Fault::Store(StoreFault::Hangs, TIMEOUT));
    revoke(&mut world);
    let leader = world.leader_of(LogId::Shard(world.shard_of(VAN)));
    world.inflict(Fault::CutPower(leader.unwrap()));
    revoke(&mut world);

    assert!(summary(&mut world).revoked && delay(&mut world).is_some());
    confirm(&mut world);
    assert!(is_revoked_in_the_store(&world));
}

#[test]
fn a_revocation_that_is_confirmed_in_a_pause_survives_a_return_to_snapshots() {
    let revoke_in_a_pause = |world: &mut World| {
        world.run_for(TIMEOUT);
        world.set_archive(Archive {
            paused: true,
            ..lake()
        });
        world.run_for(Duration::from_secs(5));
        let parent = world.shard_of(VAN);
        world.split(parent);
        assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
        revoke(world);
    };
    assert!(after_going_back(6, revoke_in_a_pause).revoked);
}

#[test]
fn a_revocation_is_confirmed_while_others_in_its_shard_never_cease() {
    let mut world = archiving(7);
    let (prefix, mut others) = (world.session_of(VAN).prefix(), 1000..2000);
    let mut revoke_another = |world: &mut World| {
        let session = SessionId::new(prefix, others.next().expect("it is confirmed by now"));
        world.command(Request::Revoke { session });
        world.run_for(Duration::from_millis(10));
    };
    (0..50).for_each(|_| revoke_another(&mut world));
    revoke(&mut world);

    while delay(&mut world).is_some() {
        (0..10).for_each(|_| revoke_another(&mut world));
    }
    assert!(is_revoked_in_the_store(&world));
}

/// Bug 500. The name is in no shard's log, so only an entry that follows it can show that snapshots lack it.
#[test]
fn snapshots_that_lack_a_confirmed_blocked_name_are_noticed() {
    let mut world = archiving(8);
    revoke(&mut world);
    confirm(&mut world);
    let (snapshots, session) = (world.take_snapshots_while_running(), world.session_of(VAN));
    let within_prefix = SessionId::new(wire::Prefix(0), session.0).0;
    carry_out(&mut world, Request::BlockName { within_prefix });
    world.run_for(Duration::from_millis(300));
    confirm(&mut world);

    world.return_to(&snapshots, false);
    world.run_for(Duration::from_secs(20));
    let root = LogId::Shard(world.shard_of(VAN));
    let status = world.status().logs.into_iter().find(|it| it.0 == root);
    assert!(status.unwrap().1.unwrap().rolled_back.is_some());
}

/// Bug 660. In a pause no backup would follow by itself, and any one shard that served would let the reader back in.
#[test]
fn snapshots_that_lack_a_confirmed_revocation_of_a_credential_are_noticed_by_every_shard() {
    let mut world = archiving(9);
    world.set_archive(Archive {
        paused: true,
        ..lake()
    });
    world.run_for(Duration::from_secs(5));
    let snapshots = world.take_snapshots_while_running();
    let list = CredentialList::from(vec![world.sign(Credential {
        holder: Identity::Reader("analyst".into()),
        serial: 0,
        key: wire::RootPublic([7; 32]),
        root: 0,
        revoked: true,
        limits: None,
    })]);
    world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(10)));
    carry_out(&mut world, Request::Credentials(list.clone()));
    world.run_until(TIMEOUT, |world| {
        match world.answer_to(Request::ConfirmCredentials(list.clone())) {
            Ok(Answer::WaitingFor(logs)) if logs.is_empty() => None,
            other => Some(format!("{other:?}")),
        }
    });
    let backups = world.backups();
    assert!(
        backups
            .values()
            .all(|it| it.group.signed.credentials.includes(&list))
    );

    world.return_to(&snapshots, false);
    world.run_for(Duration::from_secs(20));
    let noticed = world
        .status()
        .logs
        .into_iter()
        .filter_map(|it| it.1?.rolled_back);
    assert_eq!(noticed.count(), world.directory().layout.shards.len());
}

/// Bug 3147. An unsafe recovery may go on from any one voter.
#[test]
fn with_no_store_a_change_is_confirmed_only_once_every_voter_has_it() {
    let mut world = World::new(31, Shape::calm(5, 1, 6));
    world.run_until_whole(TIMEOUT);
    let absent = world.servers()[4];
    world.inflict(Fault::Kill(absent));
    revoke(&mut world);

    for _ in 0..30 {
        assert_ne!(delay(&mut world), None);
        world.run_for(Duration::from_secs(1));
    }
    let why = delay(&mut world).unwrap().to_string();
    assert!(why.contains(&format!("server {absent} has yet")), "{why}");
    assert!(summary(&mut world).revoked);

    world.inflict(Fault::Restart(absent, OnDisk::Kept));
    confirm(&mut world);
}
