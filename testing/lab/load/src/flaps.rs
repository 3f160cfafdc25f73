//! Performs `flap` events, by pinning each vehicle's address to its new route in the router.

use std::{iter::Peekable, net::IpAddr, time::Duration};

use foldhash::HashMap;
use rand::seq::IteratorRandom;
use router::Route;
use workload::{Action, Newest, Phase, Step, Target, Vehicle};

use crate::{Error, draws::Stream, world::World};

pub struct Flaps<'a> {
    world: &'a World<'a>,
    steps: Peekable<Box<dyn Iterator<Item = Step> + 'a>>,
    routes: HashMap<Vehicle, Newest<Route>>,
}

impl<'a> Flaps<'a> {
    pub fn new(world: &'a World<'a>) -> Self {
        let steps: Box<dyn Iterator<Item = Step>> = Box::new(
            world
                .timeline
                .steps(|event| matches!(event.action, Action::Flap { .. })),
        );
        Self {
            world,
            steps: steps.peekable(),
            routes: HashMap::default(),
        }
    }

    /// Takes every step due by `elapsed`, and tells the router in as few commands as there are routes.
    pub fn catch_up(
        &mut self,
        elapsed: Duration,
        router: &mut router::Client,
    ) -> Result<(), Error> {
        let mut moved = Vec::new();
        while let Some(step) = self.steps.next_if(|step| step.at <= elapsed) {
            if let Target::Vehicle(vehicle) = step.target
                && self.world.assignment.is_ours(vehicle)
            {
                self.take(step, vehicle);
                moved.push(vehicle);
            }
        }
        let mut pins: HashMap<Option<&Route>, Vec<IpAddr>> = HashMap::default();
        for vehicle in moved {
            pins.entry(self.routes[&vehicle].current())
                .or_default()
                .push(self.world.assignment.address(vehicle));
        }
        Ok(pins
            .into_iter()
            .try_for_each(|(route, sources)| router.pin(&sources, route))?)
    }

    fn take(&mut self, step: Step, vehicle: Vehicle) {
        let World {
            workload, timeline, ..
        } = self.world;
        let routes = self.routes.entry(vehicle).or_default();
        let (Phase::Begin, Action::Flap { to, per_packet }) =
            (step.phase, &timeline.event_of(step.run).action)
        else {
            return routes.undo(step.run);
        };
        let sites = to.iter().copied().map(router::Site);
        let route = if *per_packet {
            Route::Spray(sites.collect())
        } else {
            let present = routes
                .current()
                .cloned()
                .unwrap_or(Route::Site(router::Site(workload.home(vehicle))));
            let mut rng = Stream::Flaps.rng(workload, (step.run as u64) << 32 | u64::from(vehicle));
            sites
                .map(Route::Site)
                .filter(|route| *route != present)
                .choose(&mut rng)
                .unwrap_or(present)
        };
        routes.begin(step.run, route);
    }

    /// Leaves the router as it was found, for whoever uses these addresses next.
    pub fn send_home(self, router: &mut router::Client) -> Result<(), Error> {
        let away = self
            .routes
            .iter()
            .filter(|(_, routes)| routes.current().is_some());
        let sources: Vec<_> = away
            .map(|(&vehicle, _)| self.world.assignment.address(vehicle))
            .collect();
        Ok(router.pin(&sources, None)?)
    }
}
