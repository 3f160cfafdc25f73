//! What the root key does to a group between two copies of its disks, in a [storm of restores](super::storm_of_restores).

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, SPARE_REPLICAS, ServerId, SiteId};
use orders::recovery::Wishes;
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use server::{Answer, Query, Request};

use super::{
    ACKED_WITHIN, WHOLE_WITHIN,
    restores::{audit_after_losses, calm_down, one_of_each_site, readable, trouble},
};
use crate::{CopiedDisk, Fault, OnDisk, World, event_queue::ms};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Upheaval {
    /// `recover`, from a copy of the folder that has missed a new server, a removal and any splits.
    StaleFolder,
    /// An unsafe recovery before all is archived. The servers that are left have every entry.
    LostHistory,
    /// Likewise, but two of those were down while the last reports were saved.
    LostReports,
}

#[derive(Default)]
pub(super) struct Aftermath {
    /// The vehicle and number of each report that is counted, and is refused as lost.
    pub given_up: BTreeSet<(usize, u64)>,
    /// Those of abandoned servers that turn up for the next restore.
    pub lost_disks: Vec<CopiedDisk>,
}

impl Upheaval {
    /// Any nine seeds in a row have every pair.
    pub(super) fn of(seed: u64) -> [Option<Self>; 2] {
        let all = [Self::StaleFolder, Self::LostHistory, Self::LostReports];
        [seed, seed / 3].map(|it| Some(all[(it % 3) as usize]))
    }

    pub(super) fn befall(self, world: &mut World, rng: &mut ChaCha8Rng) -> Aftermath {
        world.trace(format_args!("{self:?}"));
        if self != Self::StaleFolder {
            return abandon_three(world, rng, self == Self::LostReports);
        }
        recover_from_a_stale_folder(world, rng);
        Aftermath::default()
    }
}

/// It must ask about just what the folder has missed, and then lose no server, shard or report.
fn recover_from_a_stale_folder(world: &mut World, rng: &mut ChaCha8Rng) {
    let (stale, before) = (world.roster(), readable(world));
    let leaver = *world.servers().choose(rng).expect("there are servers");
    world.inflict(Fault::Add(world.machines[&leaver].site));
    world.run_until_whole(WHOLE_WITHIN);
    let rest = trouble(world, rng);
    world.run_for(rest);
    world.run_until_whole(WHOLE_WITHIN);
    world.inflict(Fault::CutPower(leaver));
    world.inflict(Fault::Remove(leaver));
    // Its replicas may still be being rebuilt.
    world.run_for(ms(rng.random_range(1000..6000)));

    let mut wishes = Wishes::default();
    let mut refusal = |wishes: &Wishes, wanted: String| {
        let refusal = world
            .plan_recovery(&stale, wishes)
            .expect_err(&wanted)
            .to_string();
        assert!(refusal.contains(&wanted), "{refusal}");
        refusal
    };
    refusal(&wishes, format!("servers {leaver} have been removed"));
    wishes.reinstate = Some(BTreeSet::new());
    let hearsay = refusal(
        &wishes,
        format!("server {} is in site", stale.members.len() + 1),
    );
    match rng.random() {
        true => wishes.vouch = hearsay.rsplit(' ').next().map(Into::into),
        false => wishes.plans.push(world.roster()),
    }
    let (order, question) = world.plan_recovery(&stale, &wishes).unwrap();
    assert_eq!(question, None);
    let seen = world.directory().clone();
    // Logs move on while the order is on its way.
    world.run_for(ms(rng.random_range(0..3000)));
    world.command_at_each(order);
    world.run_until_whole(WHOLE_WITHIN);
    world.set_archive(seen.archive.expect("it had one"));
    declare_wiped(world);
    calm_down(world, Duration::ZERO);

    let layout = &world.directory().layout;
    assert!(layout.in_service().into_keys().eq(world.servers()));
    assert_eq!(layout.removed, world.gone);
    assert!(
        seen.layout
            .open_shards()
            .all(|id| layout.shards.contains_key(&id))
    );
    for (vehicle, had) in before.into_iter().enumerate() {
        assert_has(world, vehicle, had);
    }
}

/// Each site loses a server. A shard that loses two must lose nothing. One that loses three must keep all that was archived,
/// and count all that the servers which are left had been sent.
fn abandon_three(world: &mut World, rng: &mut ChaCha8Rng, loses_reports: bool) -> Aftermath {
    let (vehicles, lost) = (0..world.fleet.len(), one_of_each_site(world, rng));
    report_for(world, ms(rng.random_range(5000..20_000)));
    world.command(Request::Flush);
    world.run_until_commands_are_done();
    world.run_for(ms(500));
    let sent = Vec::from_iter(vehicles.clone().map(|it| world.acked(it)));
    let kept = Vec::from_iter(world.servers().into_iter().filter(|id| !lost.contains(id)));
    let down = Vec::from_iter(kept.choose_multiple(rng, 2 * usize::from(loses_reports)));
    down.iter().for_each(|&&id| world.inflict(Fault::Kill(id)));
    if loses_reports {
        report_for(world, ms(rng.random_range(3000..10_000)));
    }
    // Only the servers that are about to be lost, and the backups, may have these.
    world.end_some_for_good();
    let had = readable(world);
    let safe = Vec::from_iter(
        vehicles
            .clone()
            .map(|it| is_at_stake(world, it, &lost).then(|| world.archived_seqs(it))),
    );

    let mut aftermath = Aftermath::default();
    for (id, disk) in world.servers().into_iter().zip(world.snapshots()) {
        if lost.contains(&id) {
            aftermath
                .lost_disks
                .extend(rng.random_bool(0.3).then_some(disk));
            world.inflict(Fault::CutPower(id));
        }
    }
    world.is_reading = false;
    world.run_for(Duration::from_secs(10));
    down.iter()
        .for_each(|&&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(5));
    world.inflict(Fault::UnsafeRecovery(lost.into()));
    (0..8).for_each(|_| world.end_at_random());
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    world.run_until_whole(WHOLE_WITHIN);
    declare_wiped(world);
    // The disks are judged again once it is known which reports they need not have.
    world.disks_lost += lost.len();
    // For what is salvaged from the store.
    world.run_for(Duration::from_secs(60));

    for vehicle in vehicles {
        let (acked, count) = (world.acked(vehicle), count_of(world, vehicle));
        let least = safe[vehicle].as_ref().map_or(acked, |_| sent[vehicle]);
        assert!(
            (least..=acked).contains(&count),
            "vehicle {vehicle} has {count} reports, and not {least} to {acked}"
        );
        if count < acked {
            world.take_back(vehicle, count);
        }
        let counted = || had[vehicle].iter().copied().filter(|it| *it < count);
        let is_safe = |seq: &u64| safe[vehicle].as_ref().is_none_or(|it| it.contains(seq));
        let left = assert_has(world, vehicle, counted().filter(is_safe));
        audit_after_losses(world, vehicle, &left);
        let given_up = Vec::from_iter(counted().filter(|it| !left.contains(it)));
        if let Some(last) = given_up.last() {
            let session = world.session_of(vehicle);
            let excused = world.promises.first_unexpirable(session, world.now());
            world.promises.may_have_lost(session, excused.max(last + 1));
        }
        world.trace(format_args!(
            "vehicle {vehicle} lost {given_up:?} and {:?}",
            count..acked
        ));
        aftermath
            .given_up
            .extend(given_up.into_iter().map(|it| (vehicle, it)));
    }
    world.disks_lost -= lost.len();
    aftermath
}

/// Returns all that it has.
fn assert_has(
    world: &mut World,
    vehicle: usize,
    wanted: impl IntoIterator<Item = u64>,
) -> Vec<u64> {
    let (left, erased) = (
        world.readable(vehicle),
        world.promises.erasable(world.session_of(vehicle)),
    );
    let missing = Vec::from_iter(
        wanted
            .into_iter()
            .filter(|it| *it >= erased && !left.contains(it)),
    );
    assert!(missing.is_empty(), "vehicle {vehicle} has lost {missing:?}");
    left
}

fn is_at_stake(world: &World, vehicle: usize, lost: &[ServerId]) -> bool {
    let mut shards = world.directory().layout.ancestry(world.shard_of(vehicle));
    shards.any(|shard| {
        let holders = world.holders(LogId::Shard(shard));
        holders.iter().filter(|id| lost.contains(id)).count() > SPARE_REPLICAS
    })
}

fn count_of(world: &mut World, vehicle: usize) -> u64 {
    let (session, by_admin) = (world.session_of(vehicle), true);
    match world.read(Query::Summary { session, by_admin }) {
        Ok(Answer::Summary(Some(summary))) => summary.reports,
        other => panic!("the summary of {session} is {other:?}"),
    }
}

fn report_for(world: &mut World, span: Duration) {
    world.is_reporting = true;
    world.run_for(span);
    world.is_reporting = false;
    world.run_until_acked(ACKED_WITHIN);
}

/// No purge is done until the disks of the servers that have gone are.
fn declare_wiped(world: &mut World) {
    for leftover in world.directory().leftovers() {
        world.command(Request::DeclareWiped(leftover));
    }
}
