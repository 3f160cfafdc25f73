//! A span of dates gives the shortest run of a vehicle's reports that has all those dated within it.

use directory::Archive;
use keys::WallTime;
use server::{Cursor, Report, Start};

use super::{latest::drive, *};

/// Reads from `from` for as long as `is_wanted` holds. Also returns whether any were said to be gone.
fn read(
    world: &mut World,
    vehicle: usize,
    mut from: u64,
    is_wanted: impl Fn(&Report) -> bool,
) -> (Vec<Report>, bool) {
    let (session, mut reports, mut are_gone) = (world.session_of(vehicle), Vec::new(), false);
    loop {
        let answer = ask(
            world,
            Query::Reports {
                session,
                start: Start::From(from),
                limit: 500,
            },
        );
        let Ok(Answer::Reports(page)) = answer else {
            panic!("{answer:?}")
        };
        are_gone |= page.kept_from.is_some();
        let before = reports.len();
        reports.extend(page.reports.into_iter().take_while(&is_wanted));
        match reports[before..].last() {
            Some(last) => from = last.seq + 1,
            None => return (reports, are_gone),
        }
    }
}

pub fn all_of(world: &mut World, vehicle: usize) -> Vec<Report> {
    read(world, vehicle, 0, |_| true).0
}

pub fn between(
    world: &mut World,
    vehicle: usize,
    since: WallTime,
    until: WallTime,
) -> (Vec<Report>, bool) {
    let session = world.session_of(vehicle);
    let mut run_after = |after| {
        let query = Query::Between {
            session,
            since,
            until,
            after,
        };
        match ask(world, query) {
            Ok(Answer::Span(span)) => span,
            answer => panic!("{answer:?}"),
        }
    };
    let first = run_after(Default::default());
    let mut last = first;
    while last.from < last.until {
        last = run_after(last.until);
    }
    read(world, vehicle, first.first, |it| it.position < last.until)
}

/// Spans that begin and end at reports' own dates, and a millisecond to either side.
fn spans_over(reports: &[Report]) -> Vec<(WallTime, WallTime)> {
    let date =
        |nth: usize| WallTime(reports[nth * 13 % reports.len()].received.0 + nth as u64 % 3 - 1);
    let spans = (0..12).map(|nth| {
        (
            date(nth).min(date(nth * nth + 1)),
            date(nth).max(date(nth * nth + 1)),
        )
    });
    let last = reports.last().unwrap().received;
    let (never, beyond) = (WallTime(u64::MAX), WallTime(last.0 + 1));
    spans
        .chain([(WallTime(0), never), (last, beyond), (beyond, never)])
        .collect()
}

fn assert_exact(world: &mut World, vehicle: usize) {
    let all = all_of(world, vehicle);
    for (since, until) in spans_over(&all) {
        let expected = all
            .iter()
            .filter(|it| (since..until).contains(&it.received));
        let (found, _) = between(world, vehicle, since, until);
        assert!(
            found.iter().eq(expected),
            "vehicle {vehicle}, {since:?} to {until:?}"
        );
    }
}

#[test]
fn a_span_is_exact_in_memory_in_segments_in_ancestors_and_in_the_archive() {
    let mut world = reporting(8);
    for round in 0..3 {
        // Vehicle 0 is parked throughout the middle shard's life.
        drive(&mut world, round % 2, 15);
        wipe_leader(&mut world, 0);
        (0..2).for_each(|vehicle| assert_exact(&mut world, vehicle));
        world.run_until_whole(TIMEOUT);
        split(&mut world, 0);
    }
    carry_out(&mut world, Request::Compact { id: 1 });
    (0..3).for_each(|vehicle| assert_exact(&mut world, vehicle));

    world.set_archive(Archive::new("lake".into(), 3));
    world.run_until(seconds(400), |world| {
        (world.reports_on_disks() > 0).then(|| "some history is local".into())
    });
    drive(&mut world, 0, 6);
    (0..3).for_each(|vehicle| assert_exact(&mut world, vehicle));
}

#[test]
fn a_span_that_reaches_back_into_expired_history_says_so() {
    let mut world = reporting(9);
    let first = all_of(&mut world, 0)[0].received;
    world.retain(seconds(20));
    split(&mut world, 0);
    drive(&mut world, 0, 150);
    carry_out(&mut world, Request::Retain { age_s: None });
    carry_out(&mut world, Request::Flush);
    world.run_for(seconds(5));

    let kept = all_of(&mut world, 0);
    assert!(kept[0].seq > 0);
    assert_eq!(
        between(&mut world, 0, first, WallTime(u64::MAX)),
        (kept.clone(), true)
    );
    assert_eq!(
        between(&mut world, 0, first, WallTime(first.0 + 1)),
        (vec![], true)
    );
    let last = kept.last().unwrap().received;
    assert!(!between(&mut world, 0, last, WallTime(u64::MAX)).1);
    assert_exact(&mut world, 0);
}

/// Every clock is an hour fast for a while, and then 10 s slow.
fn with_stepping_dates(seed: u64) -> World {
    let mut world = reporting(seed);
    for offset_s in [3600, -10, 0] {
        let servers = world.servers().into_iter();
        servers.for_each(|id| world.inflict(Fault::WallClock(id, offset_s)));
        drive(&mut world, 0, 30);
        split(&mut world, 0);
    }
    world
}

#[test]
fn a_span_misses_no_report_however_dates_have_stepped() {
    let mut world = with_stepping_dates(10);
    let all = all_of(&mut world, 0);
    assert!(!all.is_sorted_by_key(|it| it.received));
    for (since, until) in spans_over(&all) {
        let is_within = |it: &&Report| (since..until).contains(&it.received);
        let (found, _) = between(&mut world, 0, since, until);
        assert!(
            found
                .iter()
                .filter(is_within)
                .eq(all.iter().filter(is_within))
        );
    }
    // The dates of the last few have come only once, so nothing else is given with them.
    let last = all.last().unwrap().received;
    let (found, _) = between(&mut world, 0, last, WallTime(last.0 + 1));
    assert!(!found.is_empty() && found.iter().all(|it| it.received == last));
}

#[test]
fn a_feed_with_an_end_date_has_every_earlier_report_and_skips_most_later_ones() {
    let mut world = with_stepping_dates(11);
    let (all, session) = (all_of(&mut world, 0), world.session_of(0));
    for nth in [1, all.len() / 2] {
        let until = Some(all[nth].received);
        let mut cursors = vec![Cursor::new(session.prefix().root(), Default::default())];
        let mut fed = Vec::new();
        while let Some(cursor) = cursors.pop() {
            let query = Query::Feed {
                cursor,
                max_bytes: 1000,
                names: false,
                until,
            };
            let Ok(Answer::Feed(page)) = ask(&mut world, query) else {
                panic!()
            };
            fed.extend(
                page.reports
                    .iter()
                    .filter(|it| it.session == session)
                    .map(|it| it.seq),
            );
            match page.children {
                Some(children) => cursors.extend(*children),
                None if page.end.is_none_or(|end| page.next.from < end) => cursors.push(page.next),
                None => {}
            }
        }
        let mut wanted = all.iter().filter(|it| Some(it.received) < until);
        assert!(wanted.all(|it| fed.contains(&it.seq)));
        assert!(
            nth > 1 || fed.len() < all.len() * 2 / 3,
            "{} of {}",
            fed.len(),
            all.len()
        );
    }
}
