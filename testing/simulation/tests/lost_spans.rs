//! A span of dates that a restore has lost stays refused, whatever happens to the shard afterwards.

use std::time::Duration;

use directory::{Archive, GroupVersion, Redundancy, ServerId, SiteId};
use keys::{GroupTime, WallTime};
use server::{Answer, Cursor, FeedPage, Loss, Query, Refusal, Request};
use wrenfield_simulation::{Fault, Shape, SplitStep, StoreFault, World};

const TIMEOUT: Duration = Duration::from_secs(60);

fn group(seed: u64) -> World {
    let shape = Shape {
        periods_ms: &[300],
        ..Shape::calm(3, 2, 4)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    world
}

/// Returns a date from among those reports'.
fn report(world: &mut World) -> WallTime {
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;
    world.run_for(Duration::from_secs(5));
    let date = world.true_date();
    world.run_for(Duration::from_secs(5));
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
    date
}

fn split(world: &mut World) {
    let parent = world.shard_of(0);
    world.split(parent);
    assert!(world.run_until_step(parent, *SplitStep::ALL.last().unwrap(), TIMEOUT));
}

/// Whether a query and the feed are refused the second that begins at `since`. They must agree.
fn is_refused(world: &mut World, since: WallTime) -> bool {
    let (session, until) = (world.session_of(0), WallTime(since.0 + 1000));
    let query = world.read(Query::Between {
        session,
        since,
        until,
        after: GroupTime(0),
    });
    let mut cursor = Cursor::since(session.prefix().root(), since);
    let feed = loop {
        match world.read(Query::Feed {
            cursor,
            max_bytes: 1,
            names: false,
            until: Some(until),
        }) {
            Ok(Answer::Feed(FeedPage {
                children: Some(children),
                ..
            })) => cursor = children[0],
            answer => break answer,
        }
    };
    match (query, feed) {
        (Ok(_), Ok(_)) => false,
        (Err(Refusal::Lost { .. }), Err(Refusal::Lost { .. })) => true,
        answers => panic!("{answers:?}"),
    }
}

#[test]
fn a_span_that_a_restore_from_disks_lost_outlives_splits_and_later_restores() {
    let mut world = group(1);
    world.set_archive(Archive::new("lake".into(), 3));
    let mut kept = vec![report(&mut world)];
    split(&mut world);
    let mut lost = Vec::new();
    let check = |world: &mut World, kept: &mut Vec<_>, lost: &[_]| {
        kept.push(report(world));
        assert!(lost.iter().all(|&date| is_refused(world, date)));
        assert!(!kept.iter().any(|&date| is_refused(world, date)));
    };

    for _ in 0..2 {
        let copy = world.take_cold_copy();
        world.run_until_whole(TIMEOUT);
        world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(12)));
        lost.push(report(&mut world));
        world.return_to(&copy, true);
        world.run_for(Duration::from_secs(3));
        world.restore_from_disks(&world.snapshots());
        check(&mut world, &mut kept, &lost);
        split(&mut world);
        check(&mut world, &mut kept, &lost);
    }

    // To go on from the refusal skips nothing.
    let root = world.session_of(0).prefix().root();
    let [all, by_date] = [0, 1].map(|since| {
        let (mut reports, _) = world
            .feed_from(Cursor::since(root, WallTime(since)))
            .unwrap();
        reports.sort();
        reports
    });
    assert!(!all.is_empty() && all == by_date);

    world.run_for(TIMEOUT);
    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    check(&mut world, &mut kept, &lost);
}

#[test]
fn snapshots_that_served_and_stopped_again_before_their_restore_refuse_what_they_lost() {
    let mut world = group(2);
    let kept = report(&mut world);
    let copy = world.take_cold_copy();
    let lost = report(&mut world);
    world.return_to(&copy, false);
    world.run_until_whole(TIMEOUT);
    world.take_cold_copy();
    world.run_until_whole(TIMEOUT);

    world.restore_from_disks(&world.snapshots());

    let later = report(&mut world);
    let refused = [kept, lost, later].map(|date| is_refused(&mut world, date));
    assert_eq!(refused, [false, true, false]);
    // Bug 750.
    let listed =
        [kept, lost, later].map(|date| is_among_the_tables_gaps(&world, date, Loss::RolledBack));
    assert_eq!(listed, refused);
}

fn is_among_the_tables_gaps(world: &World, date: WallTime, why: Loss) -> bool {
    let (backups, session) = (world.backups(), world.session_of(0));
    let losses = server::losses_at(backups.iter().map(|(id, it)| (*id, &it.checkpoint)));
    losses.unwrap().iter().any(|(it, loss)| {
        *loss == why
            && (it.first_session..=it.last_session).contains(&session)
            && (it.from..it.until).contains(&date)
    })
}

/// The end of the loss that a query and the feed from `since` say that they follow. They must agree.
fn loss_before(world: &mut World, since: WallTime) -> Option<WallTime> {
    let query = world.read(Query::Between {
        session: world.session_of(0),
        since,
        until: WallTime(since.0 + 1000),
        after: GroupTime(0),
    });
    let feed = world.read(Query::feed(Cursor::since(world.shard_of(0), since), 1));
    let (Ok(Answer::Span(span)), Ok(Answer::Feed(page))) = (query, feed) else {
        panic!("a read from {since:?} was refused")
    };
    assert_eq!(
        span.follows_loss,
        page.flagged.and_then(|it| it.follows_loss)
    );
    span.follows_loss
}

/// Bug 650.
#[test]
fn with_every_clock_slow_a_read_of_the_lost_dates_is_flagged_even_once_alarms_are_cleared() {
    let mut world = group(4);
    world.set_archive(Archive::new("lake".into(), 3));
    report(&mut world);
    let backups = world.backups();
    world.run_for(2 * TIMEOUT);
    let lost = report(&mut world);
    let new = world.restore_by_a_slow_clock(backups, 2 * TIMEOUT);
    for id in world.servers() {
        world.inflict(Fault::WallClock(id, -120));
    }
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);

    report(&mut world);
    let end = loss_before(&mut world, lost).expect("it is flagged");
    assert!(is_among_the_tables_gaps(&world, lost, Loss::Alarm));
    world.command(Request::ClearAlarms(None));
    world.run_until_commands_are_done();
    split(&mut world);
    assert_eq!(loss_before(&mut world, lost), Some(end));
    assert_eq!(
        loss_before(&mut world, WallTime(end.0 + 31 * 86_400_000)),
        None
    );
}

/// Bug 455.
#[test]
fn a_span_that_an_unsafe_recovery_lost_outlives_splits_before_the_upgrade() {
    let shape = Shape {
        periods_ms: &[300],
        founded_on: GroupVersion::V3,
        ..Shape::calm(5, 1, 4)
    };
    let mut world = World::new(3, shape);
    world.run_until_whole(TIMEOUT);
    world.command(Request::SetRedundancy(Redundancy::FiveCopies));
    let mut kept = vec![report(&mut world)];
    world.run_for(Duration::from_secs(5));
    let (lost, gone) = (world.true_date(), [1, 2, 3].map(ServerId));
    (gone.iter()).for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.run_for(Duration::from_secs(3));
    world.inflict(Fault::UnsafeRecovery(gone.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    world.run_until_whole(3 * TIMEOUT);

    for _ in 0..2 {
        kept.push(report(&mut world));
        split(&mut world);
        assert!(is_refused(&mut world, lost));
        assert!(!kept.iter().any(|&date| is_refused(&mut world, date)));
    }
}
