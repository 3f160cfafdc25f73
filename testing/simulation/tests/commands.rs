//! Commands to vehicles. The world judges each answer and each hand-over, so these tests tell only the rest.

use std::time::Duration;

use directory::{Archive, LogId, ServerId, SiteId};
use server::{
    Request,
    mail::{self, Action, MAX_PENDING, Refused, Sending, State},
};
use wire::{CommandId, Handled};
use wrenfield_simulation::{Damage, Fault, OnDisk, Shape, SplitStep, World};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(3600);
const SECOND: Duration = Duration::from_secs(1);

fn running(seed: u64, shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(seed, shape);
    world.take_commands();
    world.run_until_whole(TIMEOUT);
    report(&mut world, 0..vehicles);
    world
}

pub fn small(seed: u64) -> World {
    running(seed, Shape::calm(3, 2, 6))
}

fn report(world: &mut World, vehicles: impl IntoIterator<Item = usize>) {
    vehicles
        .into_iter()
        .for_each(|it| world.push_reports(it, 1));
    world.run_until_acked(TIMEOUT);
}

fn carry_out(world: &mut World, request: Request) {
    world.command(request);
    world.run_until_whole(TIMEOUT);
}

pub fn submit(world: &mut World, sending: &Sending) -> Vec<Option<Refused>> {
    let answer = world.call_mailboxes(mail::Request::Send(sending.clone().into()));
    answer.outcomes.iter().map(|it| it.refused).collect()
}

pub fn send(world: &mut World, vehicle: usize, setting: &str, payload: &[u8]) -> CommandId {
    let sending = world.sign_command([vehicle], setting, payload, HOUR);
    assert_eq!(submit(world, &sending), [None]);
    sending.heading.id
}

pub fn states(world: &mut World, vehicle: usize) -> Vec<State> {
    let commands = world.act_on(vehicle, Action::Look, None).commands;
    commands.iter().map(|it| it.progress.state).collect()
}

/// Gives the vehicle every chance to fetch and finish what it can.
pub fn drive(world: &mut World, vehicle: usize) {
    report(world, [vehicle]);
    world.check_mailbox(vehicle);
    world.run_for(15 * SECOND);
}

fn split_shard_of(world: &mut World, vehicle: usize) {
    let parent = world.shard_of(vehicle);
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
    world.run_until_whole(TIMEOUT);
}

#[test]
fn the_longest_command_arrives_one_round_trip_after_an_ack() {
    let mut world = small(1);
    world.finish_commands(false);
    let id = send(&mut world, 0, &"s".repeat(64), &[7; 1024]);
    world.run_for(SECOND);
    let before = world.count(|it| it.datagrams);

    world.push_reports(0, 1);
    world.run_for(2 * SECOND);

    assert_eq!(world.commands_handed_to(0), [id]);
    assert_eq!(states(&mut world, 0), [State::Received]);
    // The report, the two halves of one round, and the receipt.
    assert_eq!(world.count(|it| it.datagrams) - before, 4);
}

#[test]
fn a_vehicle_with_an_empty_mailbox_sends_nothing_more() {
    let mut world = small(2);
    send(&mut world, 1, "", b"for another");
    let before = world.count(|it| it.datagrams);

    report(&mut world, [0]);
    world.run_for(30 * SECOND);

    assert_eq!(world.count(|it| it.datagrams) - before, 1);
}

#[test]
fn a_parked_vehicle_gets_its_commands_in_order_by_asking_whatever_became_of_its_keys() {
    let mut world = small(3);
    let faults = [
        Fault::Flap,
        Fault::Rekey,
        Fault::FreshRekey,
        Fault::Reboot(0),
    ];
    let mut sent = Vec::new();
    for fault in faults {
        sent.extend([b"a", b"b", b"c"].map(|it| send(&mut world, 0, "", it)));
        world.inflict(fault);
        world.run_for(15 * SECOND);

        world.check_mailbox(0);
        world.run_for(15 * SECOND);

        assert_eq!(world.commands_handed_to(0), sent);
    }
    assert_eq!(world.audit_commands(false), 12);
}

#[test]
fn a_command_is_handed_over_through_reboots_until_it_is_done_and_never_after() {
    let mut world = small(4);
    world.finish_commands(false);
    let sending = world.sign_command([0], "", b"open the door", HOUR);
    submit(&mut world, &sending);
    drive(&mut world, 0);
    world.inflict(Fault::Reboot(0));
    world.finish_commands(true);
    world.run_for(5 * SECOND);
    assert_eq!(states(&mut world, 0), [State::Done]);

    assert_eq!(submit(&mut world, &sending), [None]);
    world.inflict(Fault::Reboot(0));
    for back in 0..40 {
        world.inflict(Fault::Spray(back));
        world.run_for(SECOND / 10);
    }
    drive(&mut world, 0);

    assert_eq!(states(&mut world, 0), [State::Done]);
    assert_eq!(world.commands_handed_to(0), [sending.heading.id]);
}

#[test]
fn a_cancel_that_races_a_delivery_and_a_failover_succeeds_only_if_the_vehicle_never_gets_it() {
    let mut world = small(5);
    let mut ends = Vec::new();
    for after_ms in (0..280).step_by(20) {
        let id = send(&mut world, 0, "", b"go");
        let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
        world.push_reports(0, 1);
        world.run_for(Duration::from_millis(after_ms));
        if after_ms % 40 == 0 {
            world.inflict_after(Duration::from_millis(5), Fault::CutPower(leader));
            world.inflict_after(3 * SECOND, Fault::Restart(leader, OnDisk::Kept));
            world.keep_commands_from(Some(leader));
        }

        let refused = world.act_on(0, Action::Cancel, Some(id)).refused;
        drive(&mut world, 0);
        world.run_until_whole(TIMEOUT);

        assert_eq!(world.commands_handed_to(0).contains(&id), refused.is_some());
        ends.push(refused);
    }
    assert!(ends.contains(&None) && ends.contains(&Some(Refused::MayHaveArrived)));
}

#[test]
fn the_setting_that_was_signed_last_stands_even_if_an_earlier_call_comes_late() {
    let mut world = small(6);
    send(&mut world, 0, "interval", b"1");
    let late = world.sign_command([0], "interval", b"2", HOUR);
    let job = send(&mut world, 0, "", b"job");
    let last = send(&mut world, 0, "interval", b"3");
    submit(&mut world, &late);

    drive(&mut world, 0);

    assert_eq!(world.commands_handed_to(0), [job, last]);
    let expected = [State::Replaced, State::Done, State::Done, State::Replaced];
    assert_eq!(states(&mut world, 0), expected);
}

#[test]
fn each_refusal_says_why_and_spoils_nothing_for_other_vehicles() {
    let mut world = small(7);
    (1..MAX_PENDING).for_each(|_| _ = send(&mut world, 0, "", b"job"));
    let id = send(&mut world, 0, "interval", b"1");
    send(&mut world, 0, "interval", b"it takes the last one's place");
    world.inflict(Fault::Revoke(2));
    world.run_until_whole(TIMEOUT);

    let mut sending = world.sign_command(0..3, "", b"one more", HOUR);
    let stranger = wire::SessionId(world.session_of(0).0 + 999);
    sending.vehicles.push((stranger, sending.vehicles[0].1));
    let mut refusals = submit(&mut world, &sending);
    refusals.sort();
    let expected = [
        Refused::UnknownVehicle,
        Refused::VehicleRevoked,
        Refused::MailboxFull,
    ];
    assert_eq!(
        (refusals[0], &refusals[1..]),
        (None, &expected.map(Some)[..])
    );

    let mut other = world.sign_command([0], "", b"another", HOUR);
    other.heading.id = id;
    assert_eq!(submit(&mut world, &other), [Some(Refused::IdTaken)]);
    for (life, why) in [
        (Duration::ZERO, Refused::Expired),
        (800 * HOUR, Refused::TooFarAhead),
    ] {
        let sending = world.sign_command([1], "", b"", life);
        world.run_for(SECOND);
        assert_eq!(submit(&mut world, &sending), [Some(why)]);
    }
}

#[test]
fn a_repeat_that_its_mailbox_has_forgotten_is_refused() {
    let mut world = small(8);
    let first = world.sign_command([0], "", b"cancelled", HOUR);
    submit(&mut world, &first);
    world.act_on(0, Action::Cancel, Some(first.heading.id));
    (0..34).for_each(|_| _ = send(&mut world, 0, "interval", b"1"));

    assert_eq!(submit(&mut world, &first), [Some(Refused::TooOld)]);
    split_shard_of(&mut world, 0);
    let mut signed_again = first;
    signed_again.heading.issued.0 += 60_000;
    assert_eq!(submit(&mut world, &signed_again), [Some(Refused::TooOld)]);
}

fn sign_again(world: &mut World, first: &Sending) -> Sending {
    let mut again = first.clone();
    let fresh = world.sign_command([], "", b"", HOUR).heading;
    (again.heading.issued, again.heading.expires) = (fresh.issued, fresh.expires);
    again
}

fn finish_jobs(world: &mut World, rounds_of_12: usize) {
    for _ in 0..rounds_of_12 {
        (0..12).for_each(|_| _ = send(world, 0, "", b"job"));
        drive(world, 0);
        drive(world, 0);
    }
}

#[test]
fn a_done_command_is_not_taken_again_however_it_is_pushed_out() {
    let mut world = small(21);
    let first = world.sign_command([0], "", b"unlock", HOUR);
    submit(&mut world, &first);
    drive(&mut world, 0);
    (0..40).for_each(|_| _ = send(&mut world, 0, "interval", b"1"));
    assert_eq!(states(&mut world, 0)[0], State::Done);

    finish_jobs(&mut world, 3);

    let again = sign_again(&mut world, &first);
    assert_eq!(submit(&mut world, &again), [Some(Refused::TooOld)]);
}

#[test]
fn a_cancelled_command_is_not_taken_again_after_its_expiry() {
    let mut world = small(22);
    let first = world.sign_command([0], "", b"unlock", 5 * SECOND);
    submit(&mut world, &first);
    world.act_on(0, Action::Cancel, Some(first.heading.id));
    world.run_for(6 * SECOND);
    (0..34).for_each(|_| _ = send(&mut world, 0, "interval", b"1"));

    let again = sign_again(&mut world, &first);
    assert_eq!(submit(&mut world, &again), [Some(Refused::TooOld)]);
}

/// What a sender that has no record of this command is told when it looks for it.
fn unsure_since(world: &mut World, sending: &Sending) -> Option<keys::WallTime> {
    let request = mail::Request::Act {
        action: Action::Look,
        id: Some(sending.heading.id),
        vehicles: vec![world.session_of(0)],
        only_from: None,
    };
    world.call_mailboxes(request).unsure_since
}

/// Bug 901.
#[test]
fn a_mailbox_that_has_had_no_room_for_a_key_says_so_and_still_refuses_a_copy() {
    let mut world = small(38);
    let first = world.sign_command([0], "interval", b"1", HOUR);
    submit(&mut world, &first);
    (0..100).for_each(|_| _ = send(&mut world, 0, "interval", b"2"));
    assert_eq!(unsure_since(&mut world, &first), None);
    (0..1000).for_each(|_| _ = send(&mut world, 0, "interval", b"2"));

    assert!(unsure_since(&mut world, &first) > Some(first.heading.issued));
    assert_eq!(submit(&mut world, &first), [Some(Refused::TooOld)]);
    // This is the limit that the guide gives.
    repeat(&mut world, &first);
}

#[test]
fn a_cancel_binds_a_send_that_is_still_on_its_way() {
    let mut world = small(23);
    let late = world.sign_command([0], "", b"unlock", HOUR);
    let cancel = world.act_on(0, Action::Cancel, Some(late.heading.id));
    assert_eq!(cancel.refused, Some(Refused::NoSuchCommand));
    split_shard_of(&mut world, 0);

    assert_eq!(submit(&mut world, &late), [Some(Refused::TooOld)]);
    drive(&mut world, 0);
    assert_eq!(world.commands_handed_to(0), []);
}

pub fn cancel_as(world: &mut World, sender: &str, id: CommandId) -> Option<Refused> {
    let request = mail::Request::Act {
        action: Action::Cancel,
        id: Some(id),
        vehicles: vec![world.session_of(0)],
        only_from: Some(sender.into()),
    };
    world.call_mailboxes(request).outcomes[0].refused
}

/// Bugs 1154 and 1260.
#[test]
fn a_senders_cancels_bind_its_own_sends_and_no_others_however_many_they_are() {
    let mut world = small(27);
    for (sender, expected) in [("another", None), ("dispatch", Some(Refused::TooOld))] {
        let [first, last] = [(); 2].map(|()| world.sign_command([0], "", b"unlock", HOUR));
        let others = (0..1030_u128).map(|it| CommandId(it.to_le_bytes()));
        for id in [first.heading.id]
            .into_iter()
            .chain(others)
            .chain([last.heading.id])
        {
            cancel_as(&mut world, sender, id);
        }

        assert_eq!(submit(&mut world, &last), [expected]);
        assert_eq!(submit(&mut world, &first), [expected]);
    }
}

/// Bugs 1151 and 1260.
#[test]
fn no_number_of_replaced_settings_hides_that_a_command_was_done_or_cancelled() {
    let mut world = small(28);
    let [done, cancelled] = [(); 2].map(|()| world.sign_command([0], "", b"unlock", HOUR));
    submit(&mut world, &done);
    submit(&mut world, &cancelled);
    cancel_as(&mut world, "dispatch", cancelled.heading.id);
    finish_jobs(&mut world, 3);
    (0..1100).for_each(|_| _ = send(&mut world, 0, "interval", b"1"));

    for first in [&done, &cancelled] {
        let again = sign_again(&mut world, first);
        assert_eq!(submit(&mut world, &again), [Some(Refused::TooOld)]);
    }
    let refused = cancel_as(&mut world, "dispatch", done.heading.id);
    assert_eq!(refused, Some(Refused::MayHaveArrived));
}

/// Bug 1261.
#[test]
fn a_repeat_of_a_setting_that_a_later_send_replaced_is_not_told_to_send_it_anew() {
    let mut world = small(29);
    let mut fast = world.sign_command([0], "interval", b"1", HOUR);
    fast.heading.issued.0 += 60_000;
    submit(&mut world, &fast);
    cancel_as(&mut world, "dispatch", fast.heading.id);
    let second = world.sign_command([0], "interval", b"2", HOUR);
    assert_eq!(submit(&mut world, &second), [None]);
    send(&mut world, 0, "interval", b"3");

    assert_eq!(submit(&mut world, &second), [None]);
}

/// Bug 907.
#[test]
fn a_crowded_shard_keeps_a_result_that_comes_hours_after_its_command_was_abandoned() {
    let mut world = World::new(30, Shape::calm(3, 2, 30_000));
    world.take_commands();
    world.finish_commands(false);
    world.run_until_whole(TIMEOUT);
    report(&mut world, [0]);
    let id = send(&mut world, 0, "", b"read");
    drive(&mut world, 0);
    let Request::Register { vehicles, .. } = world.registration([0], true) else {
        panic!()
    };
    let (session, public_key, _) = vehicles[0];
    carry_out(
        &mut world,
        Request::ReplaceKey {
            session,
            public_key,
        },
    );
    world.act_on(0, Action::Abandon, Some(id));
    assert_eq!(states(&mut world, 0), [State::Abandoned]);
    let others = Vec::from_iter((1..30_000).filter(|it| world.shard_of(*it) == world.shard_of(0)));
    for some in others.chunks(500) {
        world.command(world.registration(some.iter().copied(), true));
        finish_operations(&mut world);
        for _ in 0..MAX_PENDING {
            // None is fetched, so their signatures do not matter.
            let mut sending = world.sign_command([0], "", b"", 24 * HOUR);
            let signature = sending.vehicles[0].1;
            sending.vehicles = some
                .iter()
                .map(|it| (world.session_of(*it), signature))
                .collect();
            let request = Request::Mail(mail::Request::Send(sending.into()));
            world.answer_to(request).unwrap();
        }
    }
    let bytes = others.len() * MAX_PENDING * 228;
    assert!(bytes > 16 << 20, "{bytes} bytes do not crowd it");
    let_time_pass(&mut world, 2 * HOUR);
    world.run_for(20 * SECOND);
    assert_eq!(states(&mut world, 0), [State::Abandoned]);

    world.finish_commands(true);
    drive(&mut world, 0);
    assert_eq!(results(&mut world, 0), 1);
}

#[test]
fn a_setting_that_is_replaced_as_it_arrives_is_refused_each_time() {
    let mut world = small(24);
    let behind = world.sign_command([0], "immobiliser", b"off", HOUR);
    world.run_for(SECOND);
    send(&mut world, 0, "immobiliser", b"on");
    drive(&mut world, 0);

    for _ in 0..2 {
        assert_eq!(submit(&mut world, &behind), [Some(Refused::TooOld)]);
    }
    let again = send(&mut world, 0, "immobiliser", b"off");
    drive(&mut world, 0);
    assert_eq!(world.commands_handed_to(0).last(), Some(&again));
}

/// Bug 1608.
#[test]
fn a_restore_does_not_change_the_answer_to_the_repeat_of_a_replaced_setting() {
    let mut world = small(24);
    world.set_archive(Archive::new("lake".into(), 3));
    let [first, behind] = [b"1", b"2"].map(|it| world.sign_command([0], "interval", it, HOUR));
    assert_eq!(submit(&mut world, &first), [None]);
    world.run_for(SECOND);
    send(&mut world, 0, "interval", b"3");
    assert_eq!(submit(&mut world, &behind), [Some(Refused::TooOld)]);
    world.run_for(2 * TIMEOUT);

    restore(&mut world);

    assert_eq!(submit(&mut world, &behind), [Some(Refused::TooOld)]);
    assert_eq!(submit(&mut world, &first), [None]);
}

#[test]
fn replaced_settings_do_not_cost_a_late_result() {
    let mut world = small(25);
    world.finish_commands(false);
    let slow = world.sign_command([0], "", b"read", 10 * SECOND);
    submit(&mut world, &slow);
    drive(&mut world, 0);
    (0..40).for_each(|_| _ = send(&mut world, 0, "interval", b"1"));

    world.finish_commands(true);
    drive(&mut world, 0);

    let found = world.act_on(0, Action::Look, Some(slow.heading.id));
    assert!(found.commands[0].progress.result.is_some());
}

#[test]
fn the_feed_says_if_its_cursor_is_behind_a_forgotten_result() {
    let mut world = small(26);
    finish_jobs(&mut world, 1);
    let read = follow(&mut world, 0, None).next[0].after;
    finish_jobs(&mut world, 2);
    assert_eq!(follow(&mut world, read, None).last_missed, None);

    finish_jobs(&mut world, 1);
    split_shard_of(&mut world, 0);

    let page = follow(&mut world, read, None);
    assert!(page.last_missed.is_some());
    assert_eq!(
        follow(&mut world, page.next[0].after, None).last_missed,
        None
    );
    assert_eq!(follow(&mut world, read, Some("another")).last_missed, None);
}

#[test]
fn neither_an_expired_command_nor_a_revoked_senders_is_offered() {
    let mut world = small(9);
    let brief = world.sign_command([0], "", b"brief", 2 * SECOND);
    submit(&mut world, &brief);
    send(&mut world, 0, "", b"from a thief");
    world.run_for(3 * SECOND);
    world.publish_sender(true);
    world.run_until_whole(TIMEOUT);

    drive(&mut world, 0);

    assert_eq!(states(&mut world, 0), [State::Expired, State::Revoked]);
    let again = world.sign_command([0], "", b"again", HOUR);
    assert_eq!(submit(&mut world, &again), [Some(Refused::SenderRevoked)]);
}

/// The API checks signatures, and a shard does not. So this is all that a stolen server could put in a mailbox.
#[test]
fn a_vehicle_rejects_a_command_that_a_server_has_altered_or_redirected_and_takes_the_next() {
    let mut world = small(10);
    world.expect_forgeries();
    let forgeries: [fn(&mut Sending); 5] = [
        |it| it.payload = "unlock".into(),
        |it| it.heading.expires.0 += 1,
        |it| it.heading.issued.0 += 1,
        |it| it.heading.setting = "pin".into(),
        |it| it.vehicles[0].1 = it.vehicles[1].1,
    ];
    for forge in forgeries {
        let mut sending = world.sign_command([0, 1], "", b"lock", HOUR);
        forge(&mut sending);
        sending.vehicles.truncate(1);
        submit(&mut world, &sending);
    }
    let genuine = send(&mut world, 0, "", b"lock");

    drive(&mut world, 0);

    assert_eq!(world.commands_handed_to(0), [genuine]);
    let commands = world.act_on(0, Action::Look, None).commands;
    let handled = Vec::from_iter(commands[..5].iter().map(|it| it.progress.handled));
    assert_eq!(handled, [Some(Handled::Untrusted); 5]);
}

#[test]
fn mailboxes_outlast_a_checkpoint_a_wiped_disk_a_blackout_a_move_and_two_splits() {
    // So many sessions go in a page that their mail does not fit one.
    let mut world = running(11, Shape::calm(3, 2, 90));
    world.is_reading = false;
    send(&mut world, 0, "", b"done before");
    drive(&mut world, 0);
    assert_eq!(world.audit_commands(false), 1);
    for vehicle in 0..90 {
        if world.shard_of(vehicle) == world.shard_of(0) {
            (0..15).for_each(|nth| _ = send(&mut world, vehicle, "", &[nth; 1024]));
        }
    }
    let for_all = world.sign_command(0..90, "", b"for all", HOUR);
    assert_eq!(submit(&mut world, &for_all), [None; 90]);
    let neighbours = (0..90).filter(|it| world.shard_of(*it) == world.shard_of(0));
    let expected = 1 + 90 + 15 * neighbours.count() as u64;

    carry_out(&mut world, Request::Flush);
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    world.inflict(Fault::CutPower(leader));
    world.inflict(Fault::Restart(leader, OnDisk::Empty));
    world.run_until_whole(TIMEOUT);
    world.take_cold_copy();
    world.run_until_whole(TIMEOUT);
    world.inflict(Fault::Add(SiteId(1)));
    world.inflict(Fault::Retire(ServerId(1)));
    world.run_until_whole(2 * TIMEOUT);
    (0..2).for_each(|_| split_shard_of(&mut world, 0));
    report(&mut world, 0..90);

    assert_eq!(world.audit_commands(false), expected);
}

#[test]
fn a_new_key_holds_commands_and_an_erasure_destroys_them_and_the_results() {
    let mut world = small(12);
    send(&mut world, 0, "", b"secret");
    drive(&mut world, 0);
    send(&mut world, 0, "", b"for the old tracker");
    send(&mut world, 1, "", b"for the old tracker");
    for vehicle in 0..2 {
        let Request::Register { vehicles, .. } = world.registration([vehicle], true) else {
            panic!()
        };
        let (session, public_key, _) = vehicles[0];
        carry_out(
            &mut world,
            Request::ReplaceKey {
                session,
                public_key,
            },
        );
    }
    send(&mut world, 1, "", b"it waits its turn");
    (0..2).for_each(|it| drive(&mut world, it));
    assert_eq!(states(&mut world, 0), [State::Done, State::Held]);
    assert_eq!(states(&mut world, 1), [State::Held, State::Queued]);

    world.erase(0);
    world.run_until_whole(TIMEOUT);

    let commands = world.act_on(0, Action::Look, None).commands;
    assert!(commands.iter().all(|it| it.progress.result.is_none()));
    assert_eq!(states(&mut world, 0), [State::Done, State::Cancelled]);
    assert_eq!(world.audit_commands(true), 3);
}

fn finish_operations(world: &mut World) {
    world.run_until(2 * TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "an operator's command is unfinished".into())
    });
}

pub fn results(world: &mut World, vehicle: usize) -> usize {
    let commands = world.act_on(vehicle, Action::Look, None).commands;
    commands.iter().flat_map(|it| &it.progress.result).count()
}

/// Bug 890.
#[test]
fn a_purge_leaves_no_byte_of_a_result_on_any_disk_or_in_the_store() {
    let cases: [fn(&mut World); 5] = [
        |world| report(world, [0]),
        |_| {},
        |world| split_shard_of(world, 0),
        |world| {
            world.inflict(Fault::Revoke(0));
            world.run_for(15 * SECOND);
            world.inflict(Fault::FreshRekey);
            world.run_for(15 * SECOND);
        },
        |world| {
            report(world, [0]);
            carry_out(world, Request::Compact { id: 2 });
            finish_operations(world);
            let (server, shard) = (world.shard_servers(0)[4], world.shard_of(0));
            let path = format!("shards/{shard}/checkpoint");
            world.inflict(Fault::Kill(server));
            world.inflict(Fault::DamageFile(
                server,
                path,
                Damage::Flip { offset: 20, bit: 1 },
            ));
            world.inflict(Fault::Restart(server, OnDisk::Kept));
        },
    ];
    for meanwhile in cases {
        let mut world = small(31);
        world.set_archive(Archive::new("lake".into(), 3600));
        world.erase_now(0);
        finish_operations(&mut world);
        send(&mut world, 0, "", b"where are you just now?");
        world.check_mailbox(0);
        world.run_for(15 * SECOND);
        assert_eq!(results(&mut world, 0), 1);
        meanwhile(&mut world);
        carry_out(&mut world, Request::Compact { id: 1 });
        finish_operations(&mut world);
        assert!(world.trace_of_results(0).is_some());

        world.erase_now(0);
        finish_operations(&mut world);

        assert_eq!(world.trace_of_results(0), None);
    }
}

/// Bug 905.
#[test]
fn an_erasure_during_a_split_cancels_no_queued_command() {
    // Each page of the split then has one session.
    let shape = Shape {
        flush_bytes: 8 << 10,
        ..Shape::calm(3, 2, 2400)
    };
    let mut world = World::new(32, shape);
    world.take_commands();
    world.run_until_whole(TIMEOUT);
    let parent = world.shard_of(0);
    let vehicles = Vec::from_iter((0..2400).filter(|it| world.shard_of(*it) == parent));
    report(&mut world, vehicles.clone());
    vehicles
        .iter()
        .for_each(|it| _ = send(&mut world, *it, "", b"unlock"));
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Closed, TIMEOUT));

    let leader = world.leader_of(LogId::Shard(parent)).unwrap();
    for &vehicle in &vehicles {
        let erase = Request::Erase {
            session: world.session_of(vehicle),
            below: 0,
            scope: directory::ErasureScope::All,
            mail_before: keys::WallTime(1),
        };
        world.command_once_at(leader, erase);
    }
    world.run_for(5 * SECOND);
    finish_operations(&mut world);

    for vehicle in vehicles {
        assert_eq!(states(&mut world, vehicle), [State::Queued]);
    }
}

/// Bug 906.
#[test]
fn a_repeat_of_an_erasure_spares_later_results() {
    let mut world = small(33);
    send(&mut world, 0, "", b"earlier");
    drive(&mut world, 0);
    assert_eq!(results(&mut world, 0), 1);
    let erase = Request::Erase {
        session: world.session_of(0),
        below: world.acked(0),
        scope: directory::ErasureScope::All,
        mail_before: Default::default(),
    };
    world.erase(0);
    finish_operations(&mut world);
    assert_eq!(results(&mut world, 0), 0);
    send(&mut world, 0, "", b"later");
    drive(&mut world, 0);

    world.command(erase);
    finish_operations(&mut world);

    assert_eq!(results(&mut world, 0), 1);
}

/// Bug 1303.
#[test]
fn a_first_erasure_without_a_date_or_a_report_takes_results_and_its_repeat_does_not() {
    for earlier in 0..2 {
        let mut world = small(36);
        let erase = Request::Erase {
            session: world.session_of(0),
            below: 0,
            scope: directory::ErasureScope::All,
            mail_before: Default::default(),
        };
        for (given, left) in [(earlier, 0), (1, 1)] {
            (0..given).for_each(|_| _ = send(&mut world, 0, "", b"where are you?"));
            drive(&mut world, 0);
            world.command(erase.clone());
            finish_operations(&mut world);
            assert_eq!(results(&mut world, 0), left);
        }
    }
}

/// Bug 1262.
#[test]
fn a_vehicles_word_that_it_has_a_command_does_not_release_it() {
    let mut world = small(37);
    world.set_archive(Archive::new("lake".into(), 3));
    world.finish_commands(false);
    send(&mut world, 0, "", b"unlock");
    drive(&mut world, 0);
    world.run_for(2 * TIMEOUT);
    restore(&mut world);

    world.inflict(Fault::Reboot(0));
    drive(&mut world, 0);
    assert_eq!(states(&mut world, 0), [State::Held]);

    world.finish_commands(true);
    drive(&mut world, 0);
    assert_eq!(results(&mut world, 0), 1);
}

pub fn set_clocks(world: &mut World, offset_s: i64) {
    for id in world.servers() {
        world.inflict(Fault::WallClock(id, offset_s));
    }
    world.run_for(15 * SECOND);
}

/// By every clock of every server, so that the group has run for that long. Call it once at most.
pub fn let_time_pass(world: &mut World, span: Duration) {
    (world.servers().into_iter()).for_each(|id| world.inflict(Fault::ClockLeap(id, span)));
    set_clocks(world, span.as_secs() as i64);
    world.run_until_whole(TIMEOUT);
}

/// Vehicle 0 has a result that is dated half an hour ahead. Returns the call by which `erase` would destroy it.
fn misdate_a_result(world: &mut World) -> Request {
    set_clocks(world, 1800);
    let id = send(world, 0, "", b"earlier");
    drive(world, 0);
    set_clocks(world, 0);
    let found = world.act_on(0, Action::Look, Some(id));
    Request::Erase {
        session: world.session_of(0),
        below: 0,
        scope: directory::ErasureScope::All,
        mail_before: keys::WallTime(found.commands[0].progress.changed.0 + 1),
    }
}

fn restore(world: &mut World) {
    let backups = world.backups();
    let new = world.restore_from(backups);
    world.start_new_group(new);
    world.publish_sender(false);
    world.run_until_whole(TIMEOUT);
}

/// Bug 1140.
#[test]
fn an_erasure_that_fast_clocks_dated_spares_later_mail() {
    for (splits, restores, repeats) in [
        (false, false, true),
        (true, false, true),
        (true, true, false),
        (false, true, true),
    ] {
        let mut world = small(34);
        world.set_archive(Archive::new("lake".into(), 3));
        let erase = misdate_a_result(&mut world);
        world.command(erase.clone());
        finish_operations(&mut world);
        assert_eq!(results(&mut world, 0), 0);
        send(&mut world, 0, "", b"later");
        drive(&mut world, 0);
        send(&mut world, 0, "", b"waiting");

        if splits {
            split_shard_of(&mut world, 0);
        }
        if restores {
            world.run_for(2 * TIMEOUT);
            restore(&mut world);
        }
        if repeats {
            world.command(erase);
            finish_operations(&mut world);
        }

        let case = (splits, restores, repeats);
        assert_eq!(results(&mut world, 0), 1, "{case:?}");
        assert!(states(&mut world, 0)[2].is_pending(), "{case:?}");
    }
}

/// Bug 1140.
#[test]
fn an_erasure_without_a_date_takes_a_result_that_fast_clocks_dated() {
    let mut world = small(35);
    world.is_reading = false;
    misdate_a_result(&mut world);

    world.command(Request::Erase {
        session: world.session_of(0),
        below: world.acked(0),
        scope: directory::ErasureScope::All,
        mail_before: Default::default(),
    });
    finish_operations(&mut world);

    assert_eq!(results(&mut world, 0), 0);
}

#[test]
fn after_a_restore_commands_wait_for_an_operator_and_none_is_done_twice() {
    let mut world = small(13);
    world.set_archive(Archive::new("lake".into(), 3));
    let ids = [b"a", b"b"].map(|it| send(&mut world, 0, "", it));
    let unseen = send(&mut world, 1, "", b"c");
    world.run_for(2 * TIMEOUT);
    let backups = world.backups();
    world.check_mailbox(0);
    world.run_for(10 * SECOND);
    assert_eq!(states(&mut world, 0), [State::Done; 2]);

    let new = world.restore_from(backups);
    world.start_new_group(new);
    world.publish_sender(false);
    world.run_until_whole(TIMEOUT);
    split_shard_of(&mut world, 1);
    drive(&mut world, 1);

    assert_eq!(states(&mut world, 0), [State::Held; 2]);
    assert_eq!(states(&mut world, 1), [State::Held]);
    let refused = world.act_on(1, Action::Cancel, Some(unseen)).refused;
    assert_eq!(refused, Some(Refused::MayHaveArrived));
    world.audit_commands(true);
    assert_eq!(states(&mut world, 0), [State::Rejected, State::Done]);
    assert_eq!(world.commands_handed_to(0), ids);
    assert_eq!(world.commands_handed_to(1), [unseen]);

    // A later split loses nothing, and so holds nothing.
    send(&mut world, 1, "", b"d");
    split_shard_of(&mut world, 1);
    assert_eq!(states(&mut world, 1), [State::Done, State::Queued]);
}

#[test]
fn an_unsafe_recovery_holds_commands() {
    let mut world = running(14, Shape::calm(5, 1, 4));
    send(&mut world, 0, "", b"job");
    world.run_for(SECOND);
    let lost = [1, 2, 3].map(ServerId);
    lost.iter()
        .for_each(|id| world.inflict(Fault::CutPower(*id)));
    world.run_for(10 * SECOND);

    world.inflict(Fault::UnsafeRecovery(lost.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    world.run_until_whole(2 * TIMEOUT);

    assert_eq!(states(&mut world, 0), [State::Held]);
    assert_eq!(world.audit_commands(true), 1);
}

/// Vehicle 0 has this setting open, and the group has lost all record of it.
fn lose_a_command(seed: u64, by_a_restore: bool) -> (World, Sending) {
    lose(seed, by_a_restore, |world, id| {
        world.check_mailbox(0);
        world.run_for(15 * SECOND);
        assert_eq!(world.commands_handed_to(0), [id]);
    })
}

/// The group loses a setting for vehicle 0, and what `then` becomes of it.
fn lose(seed: u64, by_a_restore: bool, then: fn(&mut World, CommandId)) -> (World, Sending) {
    let mut world = running(seed, Shape::calm(5, 1, 4));
    world.finish_commands(false);
    let send_it = |world: &mut World| {
        let sending = world.sign_command([0], "door", b"unlock", HOUR);
        assert_eq!(submit(world, &sending), [None]);
        then(world, sending.heading.id);
        sending
    };
    let sending;
    if by_a_restore {
        world.set_archive(Archive::new("lake".into(), 3));
        world.run_for(2 * TIMEOUT);
        let backups = world.backups();
        sending = send_it(&mut world);
        let new = world.restore_from(backups);
        world.start_new_group(new);
        world.publish_sender(false);
    } else {
        let (lost, kept) = ([1, 2, 3].map(ServerId), [4, 5].map(ServerId));
        kept.iter()
            .for_each(|id| world.inflict(Fault::CutPower(*id)));
        world.run_for(15 * SECOND);
        sending = send_it(&mut world);
        lost.iter()
            .for_each(|id| world.inflict(Fault::CutPower(*id)));
        kept.iter()
            .for_each(|id| world.inflict(Fault::Restart(*id, OnDisk::Kept)));
        world.run_for(10 * SECOND);
        world.inflict(Fault::UnsafeRecovery(lost.into()));
        (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    }
    world.run_until_whole(2 * TIMEOUT);
    assert_eq!(states(&mut world, 0), []);
    (world, sending)
}

fn repeat(world: &mut World, first: &Sending) {
    let again = sign_again(world, first);
    let again = world.sign_as_given(again.heading.with(&again.payload), [0]);
    assert_eq!(submit(world, &again), [None]);
}

fn finish_what_is_open(world: &mut World) {
    world.finish_commands(true);
    world.run_for(TIMEOUT);
}

/// Bug 1441.
#[test]
fn a_command_that_a_restore_lost_cannot_be_cancelled_and_its_repeat_gets_its_result() {
    let ends: [fn(&mut World, CommandId); 3] = [
        |_, _| {},
        |world, id| {
            world.act_on(0, Action::Abandon, Some(id));
            assert_eq!(states(world, 0), [State::Abandoned]);
        },
        |world, _| (0..=MAX_PENDING).for_each(|_| _ = send(world, 0, "door", b"lock")),
    ];
    for (end, by_a_restore) in ends.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut world, first) = lose_a_command(39, by_a_restore);
        let (id, refused) = (first.heading.id, Some(Refused::MayHaveArrived));
        split_shard_of(&mut world, 0);
        assert_eq!(cancel_as(&mut world, "another", id), refused);
        repeat(&mut world, &first);
        assert_eq!(cancel_as(&mut world, "dispatch", id), refused);

        end(&mut world, id);
        finish_what_is_open(&mut world);

        let found = world.act_on(0, Action::Look, Some(id)).commands;
        assert!(matches!(&found[..], [it] if it.progress.result.is_some()));
    }
}

#[test]
fn cancels_succeed_again_once_all_that_a_restore_lost_has_expired() {
    let (mut world, _) = lose_a_command(42, true);
    let later = 31 * 24 * HOUR;
    let_time_pass(&mut world, later);

    let sending = world.sign_command([0], "", b"lock", later + HOUR);
    assert_eq!(submit(&mut world, &sending), [None]);
    assert_eq!(cancel_as(&mut world, "dispatch", sending.heading.id), None);
}

#[test]
fn a_restore_casts_no_doubt_on_a_cancel_that_it_kept() {
    let mut world = small(44);
    world.set_archive(Archive::new("lake".into(), 3));
    let id = send(&mut world, 0, "", b"unlock");
    cancel_as(&mut world, "dispatch", id);
    world.run_for(2 * TIMEOUT);
    restore(&mut world);
    assert_eq!(cancel_as(&mut world, "dispatch", id), None);

    (0..34).for_each(|_| _ = send(&mut world, 0, "interval", b"1"));
    assert_eq!(
        cancel_as(&mut world, "dispatch", id),
        Some(Refused::NoSuchCommand)
    );
}

fn follow(world: &mut World, after: u64, only_from: Option<&str>) -> mail::Answer {
    let (shard, only_from) = (world.shard_of(0), only_from.map(Into::into));
    let cursor = mail::Cursor::new(shard, after);
    world.call_mailboxes(mail::Request::Follow {
        cursor,
        only_from,
        gateway: None,
    })
}

/// Bugs 1442, 1762 and 1765.
#[test]
fn the_result_of_a_command_that_a_restore_lost_is_kept_and_given_to_no_sender() {
    for by_a_restore in [true, false] {
        let (mut world, first) = lose_a_command(40, by_a_restore);
        let results_fed = |world: &mut World| {
            [None, Some("dispatch"), Some("another")].map(|reader| {
                let page = follow(world, 0, reader);
                assert_eq!(page.last_missed, None);
                let commands = page.outcomes.into_iter().flat_map(|it| it.commands);
                commands.filter_map(|it| it.progress.result).count()
            })
        };

        finish_what_is_open(&mut world);
        assert_eq!(results_fed(&mut world), [1, 0, 0]);

        let again = sign_again(&mut world, &first);
        let outcome = &world
            .call_mailboxes(mail::Request::Send(again.into()))
            .outcomes[0];
        assert_eq!(
            (outcome.refused, outcome.commands.len()),
            (Some(Refused::TooOld), 0)
        );
        assert_eq!(results_fed(&mut world), [1, 0, 0]);
        assert_eq!(states(&mut world, 0), [State::Done]);
    }
}

/// Bug 1443.
#[test]
fn the_feeds_mark_rises_for_any_unread_result_that_is_forgotten_and_for_no_other() {
    let mut world = running(41, Shape::calm(3, 2, 30));
    let busy = (1..30).find(|it| world.shard_of(*it) == world.shard_of(0));
    let busy = busy.unwrap();
    finish_jobs(&mut world, 2);
    let read = follow(&mut world, 0, None).next[0].after;
    for _ in 0..34 {
        send(&mut world, busy, "", b"job");
        drive(&mut world, busy);
    }
    let marks = |world: &mut World| {
        [0, read].map(|after| follow(world, after, None).last_missed.unwrap().after)
    };
    let before = marks(&mut world);

    finish_jobs(&mut world, 1);
    split_shard_of(&mut world, 0);

    let after = marks(&mut world);
    assert!(after[0] > before[0]);
    assert_eq!(after[1], before[1]);
}

/// Bug 1762.
#[test]
fn another_command_that_waits_under_a_lost_ones_id_does_not_get_its_result() {
    for (action, by_a_restore) in [
        (Action::Look, true),
        (Action::Abandon, true),
        (Action::Look, false),
    ] {
        let (mut world, first) = lose_a_command(45, by_a_restore);
        let again = sign_again(&mut world, &first);
        let other = world.sign_as_given(again.heading.with(b"lock"), [0]);
        assert_eq!(submit(&mut world, &other), [None]);
        world.act_on(0, action, Some(other.heading.id));
        finish_what_is_open(&mut world);

        let found = world.act_on(0, Action::Look, None).commands;
        let found = found
            .iter()
            .map(|it| (&it.heading.sender.name[..], it.progress.result.is_some()));
        assert_eq!(Vec::from_iter(found), [("dispatch", false), ("", true)]);
    }
}

/// Bug 1763.
#[test]
fn a_copy_of_a_setting_that_a_restore_lost_replaces_no_newer_value() {
    let (mut world, first) = lose_a_command(46, true);
    let newer = send(&mut world, 0, "door", b"lock");
    assert_eq!(submit(&mut world, &first), [Some(Refused::TooOld)]);
    finish_what_is_open(&mut world);
    assert_eq!(world.commands_handed_to(0), [first.heading.id, newer]);
}

/// The group has lost both a command for vehicle 0 and its cancel, which succeeded.
fn lose_a_cancel(seed: u64, by_a_restore: bool) -> (World, Sending) {
    lose(seed, by_a_restore, |world, id| {
        assert_eq!(cancel_as(world, "dispatch", id), None)
    })
}

/// Bug 1900.
#[test]
fn a_copy_of_a_command_that_was_lost_with_its_cancel_is_held_and_a_new_command_is_not() {
    for (by_a_restore, splits) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, first) = lose_a_cancel(47, by_a_restore);
        if splits {
            split_shard_of(&mut world, 0);
        }
        world.finish_commands(true);
        let new = send(&mut world, 0, "", b"honk");
        assert_eq!(submit(&mut world, &first), [None]);
        drive(&mut world, 0);
        assert_eq!(states(&mut world, 0), [State::Done, State::Held]);

        // The judge allows for a lost cancel only after a restore.
        if by_a_restore {
            world.act_on(0, Action::Release, None);
            assert_eq!(submit(&mut world, &first), [None]);
            drive(&mut world, 0);
            assert_eq!(world.commands_handed_to(0), [new, first.heading.id]);
        }
    }
}

/// Bug 1900. That it is then carried out is the limit that the guide gives.
#[test]
fn a_mailbox_says_that_it_may_have_lost_a_cancel_and_takes_what_is_signed_anew_for_a_new_command() {
    for by_a_restore in [true, false] {
        let (mut world, first) = lose_a_cancel(47, by_a_restore);
        assert!(unsure_since(&mut world, &first).unwrap() <= first.heading.issued);
        repeat(&mut world, &first);
        assert_eq!(states(&mut world, 0), [State::Queued]);
    }
}

/// Bug 1763, likewise.
#[test]
fn a_mailbox_says_that_it_may_have_lost_a_setting_and_takes_what_is_signed_anew_for_the_newest_value()
 {
    let (mut world, first) = lose_a_command(46, true);
    send(&mut world, 0, "door", b"lock");
    assert!(unsure_since(&mut world, &first).unwrap() <= first.heading.issued);
    repeat(&mut world, &first);
    assert_eq!(states(&mut world, 0), [State::Replaced, State::Queued]);
}

/// Bug 2104. It has the same bytes as a copy of a lost one.
#[test]
fn a_new_command_that_a_slow_clock_dates_before_a_loss_is_shown_as_held_until_it_is_released() {
    let (mut world, first) = lose_a_cancel(47, true);
    let mut new = world.sign_command([0], "", b"honk", HOUR);
    new.heading.issued = first.heading.issued;
    submit(&mut world, &new);
    assert_eq!(states(&mut world, 0), [State::Held]);
    world.act_on(0, Action::Release, None);
    assert_eq!(states(&mut world, 0), [State::Queued]);
}

/// Bug 3543.
#[test]
fn totals_count_the_letters_that_grow_old_while_their_shard_is_splitting() {
    // Each page of the split then has one session.
    let shape = Shape {
        flush_bytes: 8 << 10,
        ..Shape::calm(3, 2, 2400)
    };
    let mut world = World::new(35, shape);
    world.take_commands();
    world.run_until_whole(TIMEOUT);
    let parent = world.shard_of(0);
    let all = Vec::from_iter((0..2400).filter(|it| world.shard_of(*it) == parent));
    report(&mut world, all.clone());
    let vehicles = &all[..200];
    let mut ids = Vec::new();
    for nth in 0..32 {
        let sending = world.sign_command(vehicles.to_vec(), "mode", &[nth], HOUR);
        submit(&mut world, &sending);
        ids.push(sending.heading.id);
    }
    // The end of each of these pushes the first setting out of its mailbox. One ends every 50 ms.
    let first_ends = world.now() + 60 * SECOND;
    for (nth, &vehicle) in (0..).zip(vehicles) {
        let life = first_ends - world.now();
        let sending = world.sign_command([vehicle], "mode", b"", life + SECOND * nth / 20);
        assert_eq!(submit(&mut world, &sending), [None]);
    }
    world.run_for(first_ends - world.now());
    split_shard_of(&mut world, 0);
    world.run_for(20 * SECOND);

    let counts = count(&mut world, ids[0], &all);
    assert!(counts.iter().all(|it| it.kept.is_empty()));
    let totals = mail::ShardCounts::sum(&counts);
    assert_eq!(totals.states, [(State::Replaced, 200)].into());
    assert!(!totals.at_least);
}

/// Asks the shards of those vehicles.
fn count(world: &mut World, id: CommandId, vehicles: &[usize]) -> Vec<mail::ShardCounts> {
    let shards =
        std::collections::BTreeSet::from_iter(vehicles.iter().map(|it| world.shard_of(*it)));
    let ask = |shard| {
        let only_from = None;
        let request = server::ShardRequest::CountCommand { id, only_from };
        match world.answer_to(Request::AtShard(shard, request.into())) {
            Ok(server::Answer::OfShard(server::ShardAnswer::Counts(it))) => it,
            other => panic!("{other:?}"),
        }
    };
    shards.into_iter().map(ask).collect()
}

/// Bug 3620.
#[test]
fn totals_are_exact_or_say_that_they_are_lower_bounds() {
    let mut world = running(36, Shape::calm(3, 2, 90));
    let fleet = Vec::from_iter(0..90);
    let roll_out = |world: &mut World, vehicles: &[usize], setting: &str| {
        let sending = world.sign_command(vehicles.to_vec(), setting, b"", 60 * SECOND);
        assert!(submit(world, &sending).iter().all(Option::is_none));
        sending.heading.id
    };
    let totals = |world: &mut World, id| {
        let totals = mail::ShardCounts::sum(&count(world, id, &fleet));
        (totals.states.values().sum::<u64>(), totals.at_least)
    };
    let push_out = |world: &mut World| (0..34).for_each(|it| _ = send(world, 0, "mode", &[it]));

    // While nothing has been forgotten, even one that has expired is whole.
    let early = roll_out(&mut world, &[1, 2], "");
    world.run_for(62 * SECOND);
    assert_eq!(totals(&mut world, early), (2, false));

    // One vehicle's many commands put in doubt only what it has forgotten uncounted.
    let forgotten = roll_out(&mut world, &[0, 1, 2], "mode");
    let spared = roll_out(&mut world, &[3, 4, 5], "mode");
    push_out(&mut world);
    let large = roll_out(&mut world, &fleet, "mode");
    push_out(&mut world);
    assert_eq!(totals(&mut world, forgotten), (2, true));
    assert_eq!(totals(&mut world, spared), (3, false));
    assert_eq!(totals(&mut world, large), (90, false));

    // Mailboxes no longer have the ids of those that have expired.
    world.run_for(62 * SECOND);
    push_out(&mut world);
    assert_eq!(totals(&mut world, forgotten), (2, true));
    assert_eq!(totals(&mut world, large), (90, false));
}
