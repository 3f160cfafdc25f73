//! A name that has been registered stays with its vehicle.

use std::collections::BTreeMap;

use directory::Archive;
use server::Cursor;
use wire::SessionId;

use super::*;

type Named = BTreeMap<SessionId, Option<String>>;

/// With the first `count` registered.
fn expected(world: &World, count: usize) -> Named {
    let name = |nth| (nth < count).then(|| format!("van-{nth}"));
    (0..VEHICLES)
        .map(|nth| (world.session_of(nth), name(nth)))
        .collect()
}

fn in_summaries(world: &mut World) -> Named {
    let look_up = |nth| {
        let (session, by_admin) = (world.session_of(nth), false);
        match ask(world, Query::Summary { session, by_admin }) {
            Ok(Answer::Summary(Some(it))) => (session, it.name.map(|name| name.to_string())),
            other => panic!("{other:?}"),
        }
    };
    (0..VEHICLES).map(look_up).collect()
}

fn in_the_feed(world: &mut World) -> Named {
    let roots = world.directory().layout.roots();
    let mut cursors = Vec::from_iter(roots.map(|it| Cursor::new(it, Default::default())));
    let mut named = Named::new();
    while let Some(cursor) = cursors.pop() {
        let query = Query::Feed {
            cursor,
            max_bytes: u32::MAX,
            names: true,
            until: None,
        };
        let Ok(Answer::Feed(page)) = ask(world, query) else {
            panic!()
        };
        for report in page.reports.iter() {
            let name = page.name_of(report.session).map(String::from);
            assert_eq!(*named.entry(report.session).or_insert(name.clone()), name);
        }
        match page.children {
            Some(children) => cursors.extend(*children),
            None if page.end.is_none() => cursors.push(page.next),
            None => {}
        }
    }
    named
}

#[test]
fn names_outlast_flushes_splits_lost_disks_and_a_blackout_and_reach_the_backups() {
    let mut world = reporting(1);
    world.set_archive(Archive::new("lake".into(), 3));
    let registration = world.registration(0..20, true);
    carry_out(&mut world, registration);
    let expected = expected(&world, 20);
    assert_eq!(in_summaries(&mut world), expected);

    for vehicle in [0, 0, 1] {
        wipe_leader(&mut world, vehicle);
        world.run_for(seconds(3));
        world.run_until_whole(TIMEOUT);
        split(&mut world, vehicle);
        assert_eq!(in_summaries(&mut world), expected);
    }
    black_out(&mut world);
    assert_eq!(in_summaries(&mut world), expected);
    assert_eq!(in_the_feed(&mut world), expected);

    world.run_for(seconds(10));
    let backups = world.backups();
    let open = backups
        .iter()
        .filter(|(shard, _)| world.children_of(**shard).is_none());
    let sessions = open.flat_map(|(_, it)| server::sessions_at(&it.checkpoint).unwrap());
    let backed_up = sessions.map(|(id, it)| (id, it.name.map(|name| name.to_string())));
    assert_eq!(Named::from_iter(backed_up), expected);
    world.audit();
}

#[test]
fn only_its_own_name_is_taken_and_from_an_enroller_only_with_the_registered_key() {
    let mut world = reporting(2);
    world.run_until_acked(TIMEOUT);

    // These have connected, so nothing shows an enroller's key to be theirs.
    let by_an_enroller = world.registration(0..VEHICLES, false);
    carry_out(&mut world, by_an_enroller.clone());
    assert_eq!(in_summaries(&mut world), expected(&world, 0));

    let Request::Register {
        mut vehicles,
        by_admin,
    } = world.registration(0..VEHICLES, true)
    else {
        unreachable!()
    };
    vehicles
        .iter_mut()
        .for_each(|it| it.2 = "impostor".parse().unwrap());
    carry_out(&mut world, Request::Register { vehicles, by_admin });
    assert_eq!(in_summaries(&mut world), expected(&world, 0));

    carry_out(&mut world, by_an_enroller);
    assert_eq!(in_summaries(&mut world), expected(&world, VEHICLES));
}
