//! Queries, the feed and commands find their way across splits. The world checks every page as usual.

use std::time::Duration;

use directory::{Archive, LogId, ServerId};
use keys::GroupTime;
use server::{Answer, Cursor, FeedPage, Page, Query, Refusal, Request, Start};
use wire::{SessionId, ShardId};
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
pub const VEHICLES: usize = 40;

pub fn running(seed: u64) -> World {
    let shape = Shape {
        periods_ms: &[100],
        flush_bytes: 16 << 10,
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    world
}

pub fn report(world: &mut World, each: u64) {
    (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, each));
    world.run_until_acked(TIMEOUT);
}

/// Splits the first vehicle's shard as far as `step`, and returns it.
fn split_until(world: &mut World, step: SplitStep) -> ShardId {
    let parent = world.shard_of(0);
    world.split(parent);
    assert!(world.run_until_step(parent, step, TIMEOUT));
    parent
}

/// The first vehicle then has `each` reports in each of four shards.
pub fn split_three_times(world: &mut World, each: u64) {
    for _ in 0..3 {
        report(world, each);
        split_until(world, SplitStep::Done);
    }
    report(world, each);
}

fn finish(world: &mut World, request: Request) {
    world.command(request);
    finish_commands(world);
}

fn finish_commands(world: &mut World) {
    world.run_until(5 * TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "a command waits".into())
    });
}

fn page(world: &mut World, start: Start) -> Result<Page, Refusal> {
    let (session, limit) = (world.session_of(0), 1000);
    let query = Query::Reports {
        session,
        start,
        limit,
    };
    match world.answer_to(Request::Query(query))? {
        Answer::Reports(page) => Ok(page),
        other => panic!("{other:?}"),
    }
}

fn seqs(page: &Page) -> Vec<u64> {
    page.reports.iter().map(|it| it.seq).collect()
}

fn feed(world: &mut World, cursor: Cursor) -> Result<FeedPage, Refusal> {
    let max_bytes = u32::MAX;
    match world.answer_to(Request::Query(Query::feed(cursor, max_bytes)))? {
        Answer::Feed(page) => Ok(page),
        other => panic!("{other:?}"),
    }
}

/// The first vehicle's reports, from `cursor` until every shard that it leads to has been read to its end.
pub fn fed_from(world: &mut World, cursor: Cursor) -> Result<Vec<u64>, Refusal> {
    let (session, mut cursors, mut seqs) = (world.session_of(0), vec![cursor], Vec::new());
    while let Some(cursor) = cursors.pop() {
        let page = feed(world, cursor)?;
        let own = page.reports.iter().filter(|it| it.session == session);
        seqs.extend(own.map(|it| it.seq));
        match page.children {
            Some(children) => cursors.extend(*children),
            None if page.end.is_some_and(|end| page.next.from >= end) => {}
            None => cursors.push(page.next),
        }
    }
    Ok(seqs)
}

fn oldest_of(world: &World) -> Cursor {
    Cursor::new(world.session_of(0).prefix().root(), GroupTime(0))
}

#[test]
fn readers_miss_nothing_while_shards_split_under_them_and_servers_restart() {
    for seed in 1..=2 {
        let mut world = running(seed);
        world.is_reporting = true;
        for round in 0..8 {
            world.run_for(2 * SECOND);
            let parent = world.shard_of(round % 2);
            world.split(parent);
            assert!(world.run_until_step(parent, SplitStep::Ready, TIMEOUT));
            while !world.run_until_step(parent, SplitStep::Done, Duration::from_millis(3)) {
                world.query(world.session_of(round % 2), Start::Last(5));
            }
            world.inflict(Fault::Restart(ServerId(round as u16 % 5 + 1), OnDisk::Kept));
            world.run_until_whole(TIMEOUT);
        }
        world.is_reporting = false;
        world.run_until_acked(TIMEOUT);
        world.audit();
    }
}

#[test]
fn the_latest_reports_come_in_one_page_though_they_lie_in_four_shards() {
    let mut world = running(1);
    split_three_times(&mut world, 3);
    // A new leader has only its snapshot to say where each session's own reports begin.
    for server in world.servers() {
        let last = page(&mut world, Start::Last(11)).unwrap();
        assert_eq!((seqs(&last), last.end), (Vec::from_iter(1..12), 12));
        let first = page(&mut world, Start::From(0)).unwrap();
        assert_eq!((seqs(&first), first.end), (vec![0, 1, 2], 12));
        world.inflict(Fault::Restart(server, OnDisk::Kept));
        world.run_until_whole(TIMEOUT);
    }
}

/// Each is asked at the moment of the close, when no directory shows it.
#[test]
fn whatever_is_asked_of_a_shard_that_has_just_closed_is_done_by_its_children() {
    let mut world = running(2);
    report(&mut world, 3);
    let session = world.session_of(0);
    let mut overtaken = |request| {
        let parent = split_until(&mut world, SplitStep::Closed);
        let answer = world.answer_to(request).unwrap();
        let children = world.children_of(parent).unwrap();
        let seen = children.map(|it| world.status_of(LogId::Shard(it)));
        assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
        (answer, seen)
    };
    let is_done = |answer| matches!(answer, Answer::WaitingFor(logs) if logs.is_empty());

    let (answer, children) = overtaken(Request::Rekey { id: 7 });
    assert!(is_done(answer) && children.iter().all(|it| it.last_rekey == Some(7)));

    let within_shard = session.0;
    let (answer, _) = overtaken(Request::Query(Query::Find {
        rest_of_hash: None,
        within_shard,
        by_admin: false,
    }));
    assert!(matches!(answer, Answer::Found(it) if it.len() == 1 && it[0].session == session));

    // They differ in the bit by which the third split divides sessions.
    let strangers = [0, 4].map(|bit| SessionId(session.0 ^ (1 << 30) ^ bit));
    let key = wire::Fingerprint(7.try_into().unwrap());
    let (vehicles, by_admin) = (
        strangers
            .map(|it| (it, key, "stranger".parse().unwrap()))
            .into(),
        true,
    );
    assert!(is_done(
        overtaken(Request::Register { vehicles, by_admin }).0
    ));

    assert!(is_done(overtaken(Request::Revoke { session }).0));
    let (answer, _) = overtaken(Request::Query(Query::Summary {
        session,
        by_admin: false,
    }));
    assert!(matches!(answer, Answer::Summary(Some(it)) if it.revoked && it.reports == 3));
    for session in strangers {
        let answer = world.answer_to(Request::Query(Query::Summary {
            session,
            by_admin: false,
        }));
        assert!(matches!(answer, Ok(Answer::Summary(Some(_)))), "{answer:?}");
    }
}

#[test]
fn a_cursor_from_before_three_splits_goes_on_and_so_does_one_that_names_a_date() {
    let mut world = running(3);
    report(&mut world, 5);
    let oldest = oldest_of(&world);
    let old = feed(&mut world, oldest).unwrap().next;
    world.run_for(SECOND);
    split_three_times(&mut world, 5);
    assert_eq!(fed_from(&mut world, old), Ok(Vec::from_iter(5..25)));

    let date = page(&mut world, Start::From(15)).unwrap().reports[0].received;
    let since = Cursor::since(oldest.shard, date);
    assert_eq!(fed_from(&mut world, since), Ok(Vec::from_iter(15..25)));
}

#[test]
fn ancestors_are_archived_and_read_from_there_until_they_expire() {
    let mut world = running(5);
    world.set_archive(Archive::new("first".into(), 3));
    report(&mut world, 5);
    let oldest = oldest_of(&world);
    let old = feed(&mut world, oldest).unwrap().next;
    split_three_times(&mut world, 30);
    world.run_until(10 * TIMEOUT, |world| {
        (world.reports_in_archive() < 125 * VEHICLES).then(|| "some reports are local".into())
    });
    world.move_archive("second", TIMEOUT);
    world.audit();

    world.retain(60 * SECOND);
    world.run_until(10 * TIMEOUT, |world| {
        (world.reports_in_archive() > 0).then(|| "some reports are kept".into())
    });
    report(&mut world, 2);
    let kept = page(&mut world, Start::From(0)).unwrap();
    assert_eq!((kept.kept_from, seqs(&kept)), (Some(125), vec![125, 126]));
    assert!(matches!(
        fed_from(&mut world, old),
        Err(Refusal::Expired { .. })
    ));
    assert_eq!(fed_from(&mut world, oldest), Ok(vec![125, 126]));
    world.audit();
}

#[test]
fn a_query_starts_in_the_child_once_only_the_parent_has_expired() {
    let mut world = running(6);
    report(&mut world, 5);
    let (oldest, parent) = (oldest_of(&world), split_until(&mut world, SplitStep::Done));
    let caught_up = Cursor::new(parent, world.time_of(ServerId(1)).unwrap());
    world.retain(30 * SECOND);
    world.run_for(25 * SECOND);
    report(&mut world, 2);
    finish(&mut world, Request::Flush);
    while page(&mut world, Start::From(0))
        .unwrap()
        .kept_from
        .is_none()
    {
        world.run_for(SECOND);
    }
    for start in [Start::From(0), Start::Last(6)] {
        let kept = page(&mut world, start).unwrap();
        assert_eq!((kept.kept_from, seqs(&kept)), (Some(5), vec![5, 6]));
    }
    assert_eq!(fed_from(&mut world, oldest), Ok(vec![5, 6]));
    assert_eq!(fed_from(&mut world, caught_up), Ok(vec![5, 6]));

    // A reader that had all of the parent is still told when the child's reports go unread.
    world.run_for(2 * TIMEOUT);
    let refusal = fed_from(&mut world, caught_up).unwrap_err();
    assert!(matches!(refusal, Refusal::Expired { shard, .. } if shard != parent));
}

#[test]
fn the_feed_can_begin_while_a_root_is_down() {
    let mut world = World::new(1, Shape::calm(5, 2, 1));
    world.run_until_whole(TIMEOUT);
    let control = world.holders(LogId::Control);
    let mut down = world.servers();
    down.retain(|it| !control.contains(it));
    let layout = world.directory().layout.clone();
    assert!(
        layout
            .roots()
            .any(|it| world.holders(LogId::Shard(it)) == down)
    );
    down.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    world.run_for(5 * SECOND);
    let answer = world.answer_at(control[0], Request::Query(Query::Roots));
    assert!(
        matches!(&answer, Ok(Answer::Roots(roots)) if layout.roots().eq(roots.clone())),
        "{answer:?}"
    );
}
