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
    let refusal = world.answer_to(by_an_enroller.clone()).err();
    assert!(matches!(refusal, Some(Refusal::NameTaken { .. })));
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

/// As an enroller would register `name` under this prefix.
fn enrolment(prefix: u16, name: &str) -> (SessionId, Request) {
    enrolment_at(prefix, name, 0)
}

fn enrolment_at(prefix: u16, name: &str, choice: usize) -> (SessionId, Request) {
    let session = SessionId::of_name(wire::Prefix(prefix), name).choices()[choice];
    let vehicles = vec![(session, key(7), name.parse().unwrap())];
    let by_admin = false;
    (session, Request::Register { vehicles, by_admin })
}

fn key(number: u64) -> wire::Fingerprint {
    wire::Fingerprint(number.try_into().unwrap())
}

fn summary(world: &mut World, session: SessionId) -> Option<server::Summary> {
    let by_admin = true;
    match ask(world, Query::Summary { session, by_admin }) {
        Ok(Answer::Summary(summary)) => summary,
        other => panic!("{other:?}"),
    }
}

fn look_up(world: &mut World, name: &str) -> Result<Option<SessionId>, Refusal> {
    match world.answer_to(Request::Query(Query::find(name, false)))? {
        Answer::Found(found) => server::Namesake::choose(name, found),
        other => panic!("{other:?}"),
    }
}

#[test]
fn of_enrollers_that_race_for_a_name_only_one_gets_it_whatever_leader_fails_meanwhile() {
    race_for_names(|round, nth| ((round + nth * 2) as u16 % 5, 0));
}

#[test]
fn nor_can_two_of_them_get_it_at_different_choices_of_id() {
    race_for_names(|round, nth| ((round + nth * (round % 3)) as u16 % 5, (round + nth) % 4));
}

/// `place` gives the prefix and the choice of id for each round and rival.
fn race_for_names(place: impl Fn(usize, usize) -> (u16, usize)) {
    let mut world = World::new(3, Shape::calm(5, 1, 1));
    world.run_until_whole(TIMEOUT);
    let servers = world.servers();
    for round in 0..40 {
        let name = format!("raced-{round}");
        let rivals = [0, 1, 2].map(|nth| place(round, nth));
        let rivals = rivals.map(|(prefix, choice)| enrolment_at(prefix, &name, choice));
        let leader = world.leader_of(LogId::Shard(rivals[round % 3].0.prefix().root()));
        for (nth, (_, request)) in rivals.iter().enumerate() {
            world.command_once_at(servers[(round / 5 + nth) % 5], request.clone());
            world.run_for(Duration::from_millis(round as u64 % 20 * 3));
            if let Some(leader) = leader.filter(|_| round % 4 == 0 && nth == round % 3) {
                world.inflict(Fault::Pause(leader));
                world.inflict_after(seconds(1), Fault::Resume(leader));
            }
        }
        world.run_for(seconds(5));

        let is_registered = |(session, _): &&(_, _)| summary(&mut world, *session).is_some();
        let winners = rivals.iter().filter(is_registered).count();
        assert!(winners <= 1, "{name} has {winners} sessions");
        // Whatever the race left behind, a repeat settles it.
        let answers = rivals.map(|(_, request)| insist(&mut world, request));
        let is_taken = |it: &&_| matches!(it, Err(Refusal::NameTaken { .. }));
        assert_eq!(answers.iter().filter(is_taken).count(), 2, "{answers:?}");
    }
}

#[test]
fn a_name_is_not_taken_for_another_with_the_same_hash() {
    let mut world = reporting(4);
    let (session, first) = enrolment(0, "van-4275327");
    carry_out(&mut world, first);

    for prefix in [0, 1] {
        let answer = world.answer_to(enrolment(prefix, "van-20624869").1);
        assert!(matches!(answer, Err(Refusal::NameTaken { holder, .. }) if holder == session));
    }
    assert_eq!(look_up(&mut world, "van-4275327"), Ok(Some(session)));
    assert_eq!(look_up(&mut world, "van-20624869"), Ok(None));
}

#[test]
fn two_names_with_one_hash_each_keep_their_own_session_through_splits_and_a_blackout() {
    let mut world = reporting(4);
    let names = ["van-4275327", "van-20624869"];
    let prefix = world.session_of(0).prefix().0;
    let [(first, request), (second, next)] = [0, 1].map(|it| enrolment_at(prefix, names[it], it));
    carry_out(&mut world, request);
    let check = |session| Request::CheckNames(vec![(session, names[1].parse().unwrap())]);
    let (wanted, holder) = (first, first);
    assert_eq!(
        world.answer_to(check(first)).err(),
        Some(Refusal::HashTaken { wanted, holder })
    );
    carry_out(&mut world, check(second));
    carry_out(&mut world, next);

    for step in 0..3 {
        assert_eq!(
            names.map(|it| look_up(&mut world, it)),
            [Ok(Some(first)), Ok(Some(second))]
        );
        let again = world.answer_to(enrolment_at(prefix, names[1], 2).1);
        assert!(matches!(again, Err(Refusal::NameTaken { holder, .. }) if holder == second));
        if step == 0 {
            split(&mut world, 0);
        } else {
            carry_out(&mut world, Request::Flush);
            world.run_for(seconds(3));
            black_out(&mut world);
        }
    }
    world.audit();
}

#[test]
fn a_name_whose_shard_is_down_is_not_called_unknown_because_another_has_its_hash() {
    let mut world = World::new(5, Shape::calm(5, 2, 10));
    world.run_until_whole(TIMEOUT);
    let own = world.holders(LogId::Shard(wire::Prefix(0).root()));
    let is_apart = |it: &u16| {
        world
            .holders(LogId::Shard(wire::Prefix(*it).root()))
            .iter()
            .all(|it| !own.contains(it))
    };
    let apart = (1..10).find(is_apart).unwrap();
    carry_out(&mut world, enrolment_at(0, "van-4275327", 0).1);
    carry_out(&mut world, enrolment_at(apart, "van-20624869", 1).1);
    let others = Vec::from_iter(world.servers().into_iter().filter(|it| !own.contains(it)));
    (others.iter()).for_each(|&it| world.inflict(Fault::CutPower(it)));
    world.run_for(seconds(2));

    assert!(matches!(look_up(&mut world, "van-4275327"), Ok(Some(_))));
    assert!(look_up(&mut world, "van-20624869").is_err());
}

#[test]
fn a_shard_that_is_down_stops_registrations_but_hides_no_other_shards_registered_vehicle() {
    let mut world = World::new(5, Shape::calm(5, 2, 10));
    world.run_until_whole(TIMEOUT);
    let (session, request) = enrolment(0, "van");
    carry_out(&mut world, request.clone());
    let own = world.holders(LogId::Shard(session.prefix().root()));
    let others = Vec::from_iter(world.servers().into_iter().filter(|it| !own.contains(it)));
    (others.iter()).for_each(|&it| world.inflict(Fault::CutPower(it)));
    world.run_for(seconds(2));

    assert_eq!(look_up(&mut world, "van"), Ok(Some(session)));
    assert!(look_up(&mut world, "bike").is_err());
    let mut is_done =
        |request| matches!(world.answer_to(request), Ok(Answer::WaitingFor(it)) if it.is_empty());
    assert!(is_done(request));
    assert!(!is_done(enrolment(0, "bike").1));
}

#[test]
fn a_name_that_is_registered_after_splits_reaches_the_reports_from_before_them() {
    let mut world = reporting(6);
    for _ in 0..2 {
        split(&mut world, 0);
        world.run_for(seconds(2));
    }
    let registration = world.registration(0..VEHICLES, true);
    carry_out(&mut world, registration);
    assert_eq!(in_the_feed(&mut world), expected(&world, VEHICLES));

    carry_out(&mut world, Request::Flush);
    black_out(&mut world);
    assert_eq!(in_the_feed(&mut world), expected(&world, VEHICLES));
    world.audit();
}

#[test]
fn a_revoked_key_is_trusted_again_only_on_purpose_and_not_by_a_late_repeat() {
    let mut world = reporting(7);
    let ((session, request), public_key) = (enrolment(0, "van"), key(7));
    carry_out(&mut world, request);
    carry_out(&mut world, Request::Revoke { session });

    let answer = world.answer_to(Request::ReplaceKey {
        session,
        public_key,
    });
    let Err(Refusal::KeyRevoked { key_serial }) = answer else {
        panic!("{answer:?}")
    };
    let renewal = Request::RenewKey {
        session,
        public_key,
        key_serial,
    };
    carry_out(&mut world, renewal.clone());
    assert!(!summary(&mut world, session).unwrap().revoked);

    carry_out(&mut world, Request::Revoke { session });
    assert!(world.answer_to(renewal).is_err());
    assert!(summary(&mut world, session).unwrap().revoked);
}
