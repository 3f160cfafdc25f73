//! A command is answered by way of another server, and its first copy reaches the leader long afterwards.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{
    Answer, KeyRecord, Query, Request,
    mail::{self, Action},
};
use wire::{Fingerprint, SessionId};
use wrenfield_simulation::{Fault, Shape, World};

const LATE_BY: Duration = seconds(30);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn whole() -> (World, LogId) {
    let mut world = World::new(1, Shape::calm(5, 2, 1));
    world.is_reading = false;
    world.run_until_whole(seconds(30));
    let log = LogId::Shard(world.shard_of(0));
    (world, log)
}

/// Returns the leader, and a server whose frames to it are held up.
fn hold_up_a_caller(world: &mut World, log: LogId) -> (ServerId, ServerId) {
    let (leader, holders) = (world.leader_of(log).unwrap(), world.holders(log));
    let mut others = world.servers().into_iter();
    let caller = others.find(|it| !holders.contains(it)).unwrap();
    world.inflict(Fault::Partition {
        from: vec![caller],
        to: vec![leader],
        lasts: LATE_BY,
        one_way: true,
        stalls: true,
    });
    (leader, caller)
}

/// Returns the leader, which has yet to get the first copy.
fn carry_out_with_a_late_copy(world: &mut World, log: LogId, request: Request) -> ServerId {
    let (leader, caller) = hold_up_a_caller(world, log);
    let is_done = |it| matches!(it, Ok(Answer::WaitingFor(logs)) if Vec::is_empty(&logs));
    assert!((0..3).any(|_| is_done(world.answer_at(caller, request.clone()))));
    leader
}

#[test]
fn a_late_copy_of_a_restores_revocation_does_not_end_the_key_that_was_given_afterwards() {
    let (mut world, log) = whole();
    let session = SessionId::new(world.session_of(0).prefix(), 7);
    let summary = |world: &mut World| {
        let by_admin = true;
        match world.answer_to(Request::Query(Query::Summary { session, by_admin })) {
            Ok(Answer::Summary(Some(summary))) => summary,
            other => panic!("{other:?}"),
        }
    };
    // As `restore --in-place` repeats what a later history did.
    let record = KeyRecord {
        session,
        name: None,
        public_key: None,
        key_serial: u8::MAX,
        revoked: true,
        replacements: Vec::new(),
    };
    let leader = carry_out_with_a_late_copy(&mut world, log, Request::Reinstate(vec![record]));
    assert!(summary(&mut world).revoked);
    let public_key = Fingerprint(7.try_into().unwrap());
    let request = Request::ReplaceKey {
        session,
        public_key,
    };
    world.answer_at(leader, request).unwrap();
    assert!(!summary(&mut world).revoked);

    world.run_for(LATE_BY + seconds(5));

    assert!(!summary(&mut world).revoked);
}

#[test]
fn a_late_copy_of_leave_to_give_up_history_gives_up_nothing_that_became_unreadable_afterwards() {
    let (mut world, log) = whole();
    world.push_reports(0, 20);
    world.run_until_acked(seconds(10));
    world.command(Request::Compact { id: 1 });
    world.run_until_whole(seconds(60));
    carry_out_with_a_late_copy(&mut world, log, Request::MarkHistoryLost);

    for server in world.holders(log) {
        for (shard, piece) in world.pieces_on(server) {
            world.inflict(Fault::Damage(server, shard, piece));
        }
    }
    world.run_until(LATE_BY / 2, |world| {
        (world.status_of(log).history.unreadable.is_empty()).then(|| "it is readable".into())
    });
    world.run_for(LATE_BY + seconds(5));

    assert_eq!(world.status_of(log).history.lost, []);
}

#[test]
fn a_command_for_every_shard_gets_all_their_permits_at_once() {
    let mut world = World::new(1, Shape::calm(30, 1, 1));
    world.run_until_whole(seconds(60));
    for site in 1..=30 {
        world.inflict(Fault::SlowSite(
            directory::SiteId(site),
            Duration::from_millis(75),
        ));
    }
    world.run_until_whole(seconds(60));
    let answer = world.answer_to(Request::MarkHistoryLost);
    assert!(
        matches!(&answer, Ok(Answer::WaitingFor(logs)) if logs.is_empty()),
        "{answer:?}"
    );
}

/// Bug 1620.
#[test]
fn a_control_leader_that_is_cut_off_confirms_no_change_though_its_directory_shows_it() {
    let (mut world, _) = whole();
    let leader = world.leader_of(LogId::Control).unwrap();
    let is_confirmed = |world: &mut World| {
        let answer = world.answer_at(leader, Request::Retain { age_s: None });
        matches!(answer, Ok(Answer::WaitingFor(logs)) if logs.is_empty())
    };
    assert!(is_confirmed(&mut world));

    world.inflict(Fault::Partition {
        from: vec![leader],
        to: Vec::from_iter(world.servers().into_iter().filter(|it| *it != leader)),
        lasts: LATE_BY,
        one_way: false,
        stalls: true,
    });

    assert!(!is_confirmed(&mut world));
}

fn with_commands() -> (World, LogId) {
    let (mut world, log) = whole();
    world.take_commands();
    world.push_reports(0, 1);
    world.run_until_acked(seconds(10));
    world.run_until_whole(seconds(30));
    (world, log)
}

fn send(world: &mut World) -> mail::Request {
    let sending = world.sign_command([0], "", b"unlock", seconds(3600));
    mail::Request::Send(sending.into())
}

/// Returns the answer, which the leader's first copy is yet to follow.
fn call_with_a_late_copy(world: &mut World, log: LogId, request: mail::Request) -> mail::Answer {
    let (_, caller) = hold_up_a_caller(world, log);
    match world.answer_at(caller, Request::Mail(request)) {
        Ok(Answer::Mail(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

/// Bug 4024.
#[test]
fn a_late_copy_of_a_refused_command_is_not_queued_once_there_is_room() {
    let (mut world, log) = with_commands();
    for _ in 0..mail::MAX_PENDING {
        let request = send(&mut world);
        world.call_mailboxes(request);
    }
    let request = send(&mut world);
    let answer = call_with_a_late_copy(&mut world, log, request);
    assert_eq!(answer.outcomes[0].refused, Some(mail::Refused::MailboxFull));
    let first = world.act_on(0, Action::Look, None).commands[0].heading.id;
    world.act_on(0, Action::Cancel, Some(first));

    world.run_for(LATE_BY + seconds(5));

    let commands = world.act_on(0, Action::Look, None).commands;
    assert_eq!(commands.len(), mail::MAX_PENDING);
}

/// Bug 4024.
#[test]
fn a_late_copy_of_a_gateways_fetch_offers_no_command_that_was_sent_afterwards() {
    let (mut world, log) = with_commands();
    let (session, gateway) = (world.session_of(0), String::from("depot"));
    let public_key = Fingerprint::of(session, keys::key_of_gateway(&gateway));
    let replace = Request::ReplaceKey {
        session,
        public_key,
    };
    world.answer_to(replace).unwrap();
    let errands = vec![mail::Errand {
        session,
        receipt: None,
        fetch: true,
    }];
    let answer = call_with_a_late_copy(&mut world, log, mail::Request::Relay { gateway, errands });
    assert_eq!(
        (answer.outcomes[0].refused, answer.fetched.len()),
        (None, 0)
    );
    let request = send(&mut world);
    let id = world.call_mailboxes(request).outcomes[0].commands[0]
        .heading
        .id;

    world.run_for(LATE_BY + seconds(5));

    assert_eq!(world.act_on(0, Action::Cancel, Some(id)).refused, None);
}
