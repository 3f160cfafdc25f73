//! A group of five servers that grows under load and faults, and must then be even and at rest.

use std::{collections::BTreeMap, num::NonZeroU32, time::Duration};

use directory::{Autosplit, LEADER_WEIGHT, LogId, ServerId, SiteId};
use rand::{Rng, seq::IndexedRandom};
use server::Request;

use crate::{Fault, OnDisk, Shape, Trace, World, event_queue::ms, holdings::LARGE_GROUP};

const SITES: u16 = 5;
const VEHICLES_A_SERVER: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(180);
/// In place of a minute. Simulated vehicles are few, so the least rate that counts is lowered too.
const WINDOW: Duration = Duration::from_secs(12);
const FAULT_EVERY: Duration = Duration::from_secs(4);

/// How a group was left by [`grow`].
#[derive(Debug)]
pub struct Grown {
    pub servers: usize,
    pub open_shards: usize,
    pub moves: u32,
    pub faults: usize,
    pub busiest_over_mean: f64,
    pub idle_servers: usize,
    pub took: Duration,
}

/// Adds servers in `steps`, up to this many in each of five sites.
///
/// # Panics
/// If a promise is broken, or the planner does not come to rest and stay there.
pub fn grow(seed: u64, servers_a_site: usize, steps: usize, trace: Trace) -> Grown {
    let servers = servers_a_site * usize::from(SITES);
    let shape = Shape {
        periods_ms: &[400],
        trace,
        ..Shape::calm(SITES.into(), 1, servers * VEHICLES_A_SERVER)
    };
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    if servers > LARGE_GROUP {
        world.add_two_followers_a_root();
    }
    world.keep_vehicles_at_home();
    world.follow_load_within(WINDOW);
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;

    let (began, mut faults) = (world.now(), 0);
    for step in 1..=steps {
        let by_now = (servers_a_site as f64).powf(step as f64 / steps as f64);
        while world.machines.len() < by_now.round() as usize * usize::from(SITES) {
            (1..=SITES).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        }
        for nth in 0..2 {
            world.inflict_passing_faults(nth == 0 && step % 4 == 1);
            faults += 1;
            world.run_for(FAULT_EVERY);
        }
        world.trace_growth();
    }
    // Most splits come after the last server has, so the faults go on, for the control group's leader too.
    while world.directory().layout.open_shards().count() < servers / 2 {
        assert!(
            world.now() < began + 3 * TIMEOUT,
            "too few shards have split"
        );
        world.inflict_passing_faults(faults % 4 == 0);
        faults += 1;
        world.run_for(FAULT_EVERY);
        world.trace_growth();
    }
    world.wake_readers();
    loop {
        assert!(world.now() < began + 3 * TIMEOUT, "the planner never rests");
        let before = world.changes_of_place();
        world.run_for(WINDOW + FAULT_EVERY);
        world.trace_growth();
        if world.changes_of_place() == before {
            break;
        }
    }
    let (took, before) = (world.now() - began, world.changes_of_place());
    let work = world.work_in(WINDOW);
    let after = world.changes_of_place();
    let mean = work.values().sum::<u64>() as f64 / servers as f64;
    let grown = Grown {
        servers,
        open_shards: world.directory().layout.open_shards().count(),
        moves: after.1,
        faults,
        busiest_over_mean: work.values().copied().max().unwrap_or(0) as f64 / mean,
        idle_servers: servers - work.values().filter(|it| **it > 0).count(),
        took,
    };
    world.trace(format_args!("{grown:?}"));
    world.run_until_whole(TIMEOUT);
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
    world.audit();
    world.trace(format_args!("the audit has passed"));
    assert_eq!(before, after, "the planner began again");
    grown
}

impl World {
    /// Turns splitting by load on, for as little as a report a second.
    pub fn follow_load_within(&mut self, window: Duration) {
        self.command(Request::SetAutosplit(Autosplit {
            enabled: true,
            min_reports_per_s: NonZeroU32::MIN,
            window_s: NonZeroU32::new(window.as_secs() as u32).expect("it is a second or more"),
        }));
    }

    /// Routes each vehicle to the site at which it enrolled, and no longer to any.
    pub fn keep_vehicles_at_home(&mut self) {
        for vehicle in 0..self.fleet.len() {
            let root = self.session_of(vehicle).prefix().root();
            self.drive_to(vehicle, self.founding.layout.shards[&root].placement.home);
        }
    }

    /// Its routes lead to that site, while any server there is healthy.
    pub fn drive_to(&mut self, vehicle: usize, site: SiteId) {
        (self.fleet[vehicle].site, self.fleet[vehicle].route) = (Some(site), None);
    }

    /// How many shards are listed, and how many times they have been given new targets.
    pub fn changes_of_place(&self) -> (usize, u32) {
        let shards = &self.directory().layout.shards;
        let revisions = shards.values().map(|it| it.placement.revision);
        (shards.len(), revisions.sum())
    }

    /// A group is whole between one move and the next too. `limit` is for each.
    pub fn run_until_moves_are_over(&mut self, limit: Duration) {
        let placements = |world: &Self| {
            let shards = world.directory().layout.shards.values();
            Vec::from_iter(shards.map(|it| it.placement.clone()))
        };
        let is_at_rest = |_| {
            self.run_until_whole(limit);
            let before = placements(self);
            self.run_for(Duration::from_secs(20));
            placements(self) == before
        };
        assert!((0..10).any(is_at_rest), "shards keep moving");
    }

    /// The reports that each server's replicas apply in that time, weighted where it leads. It asks the
    /// servers, and not the directory or the planner.
    fn work_in(&mut self, span: Duration) -> BTreeMap<ServerId, u64> {
        let before = self.reports_applied();
        self.run_for(span);
        let mut work = BTreeMap::new();
        for ((id, log), (reports, leads)) in self.reports_applied() {
            let earlier = before.get(&(id, log)).map_or(reports, |it| it.0);
            *work.entry(id).or_default() +=
                (reports - earlier) * if leads { LEADER_WEIGHT } else { 1 };
        }
        work
    }

    fn reports_applied(&self) -> BTreeMap<(ServerId, LogId), (u64, bool)> {
        let running = self.machines.iter();
        let running = running.filter_map(|(&id, it)| Some((id, it.running()?.server.logs())));
        let replicas = running.flat_map(|(id, logs)| logs.into_iter().map(move |it| (id, it)));
        replicas
            .map(|(id, (log, it))| ((id, log), (it.reports, it.replica.leader == Some(id))))
            .collect()
    }

    /// To one server in fifty. They are over before the next.
    fn inflict_passing_faults(&mut self, to_control_leader: bool) {
        let servers = self.servers();
        let chosen = servers.choose_multiple(&mut self.rng, servers.len().div_ceil(50));
        let mut victims = Vec::from_iter(chosen.copied());
        if to_control_leader {
            victims[0] = self.directory().layout.control.target[0];
        }
        let lasts = ms(self.rng.random_range(500..3000));
        for id in victims {
            let restart = Fault::Restart(id, OnDisk::Kept);
            let (fault, cure) = match self.rng.random_range(0..4) {
                0 => (Fault::Kill(id), restart),
                1 => (Fault::CutPower(id), restart),
                2 => (Fault::Pause(id), Fault::Resume(id)),
                _ => {
                    let partition = Fault::Partition {
                        from: vec![id],
                        to: servers.iter().copied().filter(|it| *it != id).collect(),
                        lasts,
                        one_way: false,
                        stalls: false,
                    };
                    (partition, Fault::Heal)
                }
            };
            self.inflict(fault);
            self.inflict_after(lasts, cure);
        }
    }

    fn trace_growth(&self) {
        let (layout, (_, moves)) = (&self.directory().layout, self.changes_of_place());
        self.trace(format_args!(
            "{} servers, {} open shards, {moves} moves, directory {}, {} reports read from the feed",
            layout.members.len(),
            layout.open_shards().count(),
            self.directory().version,
            self.operator.reports_fed,
        ));
    }
}
