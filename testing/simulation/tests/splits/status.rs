//! What `status` and `safe-to` say of each step of a split.

use std::collections::BTreeSet;

use health::{Assessment, Condition, Reason, Removal, Subject};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use server::{GroupStatus, LogStatus, ShardStage};

use super::{
    reads::{VEHICLES, report, running, split_three_times},
    *,
};

fn has_doubt(assessment: &Assessment, shard: ShardId, reason: Reason) -> bool {
    let subject = Subject::Log(LogId::Shard(shard));
    let mut doubts = assessment.doubts.iter();
    doubts.any(|it| (it.subject, it.reason) == (subject, reason))
}

#[test]
fn status_counts_each_session_and_report_once_and_is_healthy_after_splits() {
    let mut world = running(7);
    split_three_times(&mut world, 3);
    world.check_assessments();
    world.run_until_called_healthy(TIMEOUT);

    let logs = world.status().logs;
    let seen = || logs.iter().filter_map(|(_, seen)| seen.as_ref());
    assert_eq!(seen().map(|it| it.sessions).sum::<u64>(), VEHICLES as u64);
    assert_eq!(
        seen().map(|it| it.reports).sum::<u64>(),
        12 * VEHICLES as u64
    );
}

/// The vehicles that open shards' leaders count, and those of them that have been silent for one minute and for five.
fn roll_call(world: &World) -> Option<[u64; 3]> {
    let layout = &world.directory().layout;
    layout.open_shards().try_fold([0; 3], |sum, shard| {
        let it = world.status_if_led(LogId::Shard(shard))?.roll_call?;
        Some([
            sum[0] + it.vehicles,
            sum[1] + it.silent[0],
            sum[2] + it.silent[1],
        ])
    })
}

#[test]
fn silent_vehicles_are_counted_once_or_not_at_all_through_a_split_and_a_failover() {
    let mut world = running(7);
    report(&mut world, 1);
    world.run_for(seconds(75));
    (10..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_for(seconds(22));
    let expected = [VEHICLES as u64, 10, 0];
    let is_unknown_and_then_right = |world: &mut World| {
        assert_eq!(roll_call(world), None);
        for _ in 0..150 {
            world.run_for(Duration::from_millis(100));
            assert!(roll_call(world).is_none_or(|it| it == expected));
        }
        assert_eq!(roll_call(world), Some(expected));
    };
    assert_eq!(roll_call(&world), Some(expected));

    let parent = world.shard_of(0);
    split_until(&mut world, parent, SplitStep::Done);
    assert_eq!(world.status_of(LogId::Shard(parent)).roll_call, None);
    is_unknown_and_then_right(&mut world);

    let leader = world.status_of(LogId::Shard(world.shard_of(0))).seen_by;
    world.inflict(Fault::Kill(leader));
    is_unknown_and_then_right(&mut world);
}

#[test]
fn a_child_that_cannot_start_stalls_nothing_and_holds_up_no_restart() {
    let mut world = running(8);
    report(&mut world, 1);
    world.inflict(Fault::Pause(ServerId(5)));
    let parent = world.shard_of(0);
    world.command_once_at(ServerId(1), Request::Split { shard: parent });
    world.run_for(seconds(8));
    if world.step_of(parent).is_none() {
        world.command_once_at(ServerId(1), Request::Split { shard: parent });
        world.run_for(seconds(1));
    }
    assert_eq!(world.step_of(parent), Some(SplitStep::Listed));

    let status = world.status();
    let assessment = Assessment::of(&status, &Default::default());
    let [child, _] = world.children_of(parent).unwrap();
    assert!(
        has_doubt(&assessment, child, Reason::Splitting),
        "{assessment:?}"
    );
    assert_eq!(
        assessment.condition(),
        Condition::Degraded,
        "{assessment:?}"
    );
    let objections = health::objections(&status, &[ServerId(5)].into(), Removal::Stop, 1);
    assert_eq!(objections, []);
}

fn seen_of(status: &mut GroupStatus, shard: ShardId) -> &mut Option<LogStatus> {
    let mut logs = status.logs.iter_mut();
    &mut logs.find(|it| it.0 == LogId::Shard(shard)).unwrap().1
}

/// Each case is a real status with one thing changed, since five servers cannot stop one log and leave another running.
#[test]
fn a_split_that_is_stuck_is_stalled_only_if_reports_are_waiting() {
    let mut world = reporting(9, shape(5, 1));
    let parent = world.shard_of(0);
    split_until(&mut world, parent, SplitStep::Done);
    world.run_for(seconds(20));
    let (healthy, children) = (world.status(), world.children_of(parent).unwrap());
    let judge = |change: &dyn Fn(&mut GroupStatus)| {
        let mut status = healthy.clone();
        change(&mut status);
        Assessment::of(&status, &Default::default())
    };
    let rewind = |status: &mut GroupStatus, parents_stage, for_ms| {
        status.layout.shards.get_mut(&parent).unwrap().phase = Phase::Open;
        seen_of(status, parent).as_mut().unwrap().stage = Some(parents_stage);
        for child in children {
            status.layout.shards.get_mut(&child).unwrap().phase = Phase::Ready;
            seen_of(status, child).as_mut().unwrap().stage = Some(ShardStage::Importing { for_ms });
        }
    };
    let closed = ShardStage::Closed { children };
    assert_eq!(judge(&|_| {}).condition(), Condition::Healthy);

    let silent_parent = judge(&|status| *seen_of(status, parent) = None);
    assert_eq!(silent_parent.condition(), Condition::Degraded);

    let waiting = judge(&|status| rewind(status, ShardStage::Open, 100));
    assert_eq!(waiting.condition(), Condition::Unproven);

    let stuck = judge(&|status| rewind(status, ShardStage::Open, 60_000));
    assert_eq!(stuck.condition(), Condition::Degraded);
    assert!(has_doubt(&stuck, children[0], Reason::SplitStuck));

    // The directory has yet to hear of the close.
    let importing = judge(&|status| rewind(status, closed, 100));
    assert_eq!(importing.condition(), Condition::Stalled);
    assert!(has_doubt(&importing, children[0], Reason::Importing));

    let orphaned = judge(&|status| {
        status.layout.shards.retain(|id, _| !children.contains(id));
        (status.logs).retain(|(log, _)| !children.map(LogId::Shard).contains(log));
    });
    assert_eq!(orphaned.condition(), Condition::Stalled);
    assert!(has_doubt(&orphaned, parent, Reason::ChildrenUnlisted));
}

/// A pending child has acknowledged nothing, but will have by the time that anyone acts on the answer.
#[test]
fn servers_that_a_child_is_about_to_need_are_not_called_safe_to_wipe() {
    let mut world = reporting(1, shape(5, 4));
    let parent = world.shard_of(0);
    world.check_assessments();
    world.run_until_called_healthy(TIMEOUT);
    let mut status = world.status();
    let may_go = |status: &GroupStatus, going: &BTreeSet<ServerId>| {
        health::objections(status, going, Removal::Wipe, 0).is_empty()
    };
    let servers = world.servers();
    let fives = (0..1000).map(|seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        servers.choose_multiple_array(&mut rng).unwrap()
    });
    let three = |five: &[ServerId; 5]| BTreeSet::from_iter(five[..3].iter().copied());
    let mut fives = fives.filter(|it| status.layout.is_spread(it));
    let five = fives.find(|it| may_go(&status, &three(it))).unwrap();

    status.layout.begin_split(parent, [five; 2], 0).unwrap();
    let children = status.layout.shards[&parent].children.unwrap();
    (status.logs).extend(children.map(|it| (LogId::Shard(it), None)));
    assert!(!may_go(&status, &three(&five)));
    assert!(may_go(&status, &[five[0]].into()));

    // Nothing is safe while a shard has closed to children that the server which was asked does not list.
    status.layout.drop_children(parent);
    status.logs.truncate(status.logs.len() - 2);
    seen_of(&mut status, parent).as_mut().unwrap().stage = Some(ShardStage::Closed { children });
    assert!(!may_go(&status, &[five[0]].into()));
}

/// Likewise for a move, whose newcomer is no voter yet.
#[test]
fn servers_that_a_move_is_about_to_bring_together_are_not_called_safe_to_go() {
    let mut world = reporting(1, shape(5, 4));
    let log = LogId::Shard(world.shard_of(0));
    world.check_assessments();
    world.run_until_called_healthy(TIMEOUT);
    let mut status = world.status();
    let may_go = |status: &GroupStatus, going: [ServerId; 2], removal| {
        health::objections(status, &going.into(), removal, 1).is_empty()
    };
    let voter = status.layout.placement(log).unwrap().target[0];
    let mut others = world.servers().into_iter().filter(|&id| id != voter);
    let newcomer = others.find(|&id| may_go(&status, [voter, id], Removal::Wipe));
    let newcomer = newcomer.unwrap();

    let placement = status.layout.placement_mut(log).unwrap();
    placement.target[4] = newcomer;
    placement.holders.insert(newcomer);

    assert!(!may_go(&status, [voter, newcomer], Removal::Wipe));
    assert!(!may_go(&status, [voter, newcomer], Removal::Stop));
}
