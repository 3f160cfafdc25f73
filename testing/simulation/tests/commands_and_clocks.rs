//! Wrong clocks may keep a command from being offered for a while. They neither end it, nor make its mailbox forget anything.

use std::time::Duration;

use server::mail::{Action, Refused, State};
use wrenfield_simulation::{Fault, OnDisk, World};

use crate::commands::{
    HOUR, TIMEOUT, cancel_as, drive, let_time_pass, results, send, set_clocks, small, states,
    submit,
};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// For half a minute the clocks are this far out. With `is_blackout`, every server boots so.
fn mislead(world: &mut World, offset_s: i64, is_blackout: bool) {
    let restarted = Vec::from_iter(world.servers().into_iter().filter(|_| is_blackout));
    (restarted.iter()).for_each(|id| world.inflict(Fault::CutPower(*id)));
    set_clocks(world, offset_s);
    (restarted.iter()).for_each(|id| world.inflict(Fault::Restart(*id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(30));
}

fn mend(world: &mut World) {
    set_clocks(world, 0);
    world.run_until_whole(TIMEOUT);
}

const FAST_S: i64 = 40 * 24 * 3600;

/// Bug 4041.
#[test]
fn fast_clocks_end_no_command_destroy_no_result_and_lift_no_bar() {
    for is_blackout in [false, true] {
        let mut world = small(1);
        send(&mut world, 0, "", b"odometer");
        drive(&mut world, 0);
        let cancelled = world.sign_command([0], "", b"unlock", HOUR);
        assert_eq!(submit(&mut world, &cancelled), [None]);
        assert_eq!(
            cancel_as(&mut world, "dispatch", cancelled.heading.id),
            None
        );
        let late = world.sign_command([0], "", b"open", HOUR);
        let barred = cancel_as(&mut world, "dispatch", late.heading.id);
        assert_eq!(barred, Some(Refused::NoSuchCommand));
        let waiting = send(&mut world, 1, "", b"wait");

        mislead(&mut world, FAST_S, is_blackout);
        // Each new mark has the mailbox drop those that have lapsed.
        let another = world.sign_command([0], "", b"another", HOUR);
        cancel_as(&mut world, "dispatch", another.heading.id);
        drive(&mut world, 1);
        assert_eq!(world.commands_handed_to(1), []);
        mend(&mut world);

        assert_eq!(submit(&mut world, &cancelled), [None]);
        assert_eq!(submit(&mut world, &late), [Some(Refused::TooOld)]);
        assert_eq!(states(&mut world, 0), [State::Done, State::Cancelled]);
        assert_eq!(results(&mut world, 0), 1);
        drive(&mut world, 1);
        assert_eq!(world.commands_handed_to(1), [waiting]);
    }
}

#[test]
fn a_bar_that_slow_clocks_dated_holds_once_they_are_right() {
    let mut world = small(2);
    let late = world.sign_command([0], "", b"open", HOUR);
    mislead(&mut world, -FAST_S, false);
    cancel_as(&mut world, "dispatch", late.heading.id);
    mend(&mut world);

    assert_eq!(submit(&mut world, &late), [Some(Refused::TooOld)]);
}

#[test]
fn a_command_that_fast_clocks_let_another_overtake_never_follows_it() {
    let mut world = small(3);
    send(&mut world, 0, "", b"unlock");
    let later = world.sign_command([0], "", b"lock", 10 * DAY);
    assert_eq!(submit(&mut world, &later), [None]);

    mislead(&mut world, 24 * 3600, false);
    drive(&mut world, 0);
    mend(&mut world);
    drive(&mut world, 0);

    assert_eq!(world.commands_handed_to(0), [later.heading.id]);
    assert_eq!(states(&mut world, 0), [State::Expired, State::Done]);
}

#[test]
fn a_command_that_expired_in_a_blackout_is_never_offered_and_ends_after_its_life_of_running_time() {
    let mut world = small(4);
    let brief = world.sign_command([0], "", b"unlock", Duration::from_secs(180));
    assert_eq!(submit(&mut world, &brief), [None]);

    mislead(&mut world, 3600, true);
    drive(&mut world, 0);
    assert_eq!(states(&mut world, 0), [State::Queued]);
    world.run_for(Duration::from_secs(180));

    assert_eq!(states(&mut world, 0), [State::Expired]);
    assert_eq!(world.commands_handed_to(0), []);
}

/// Bug 4043.
#[test]
fn a_mailbox_refuses_an_older_value_for_as_long_as_that_can_live() {
    let mut world = small(5);
    let older = world.sign_command([0], "speed", b"90", 30 * DAY);
    world.run_for(Duration::from_secs(1));
    send(&mut world, 0, "speed", b"50");
    drive(&mut world, 0);

    let_time_pass(&mut world, 8 * DAY);

    assert!(world.act_on(0, Action::Look, None).commands.is_empty());
    assert_eq!(submit(&mut world, &older), [Some(Refused::TooOld)]);
}

/// Bug 4206's fix must not let these in.
#[test]
fn slow_clocks_let_no_older_value_replace_a_newer_one() {
    let mut world = small(6);
    let older = world.sign_command([0], "speed", b"90", DAY);
    world.run_for(Duration::from_secs(660));
    send(&mut world, 0, "speed", b"50");

    mislead(&mut world, -660, false);

    assert_eq!(submit(&mut world, &older), [Some(Refused::TooOld)]);
}
