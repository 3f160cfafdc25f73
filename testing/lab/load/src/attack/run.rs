//! One run of an attack: when each shot is due, and which overheard datagram it uses.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use check::record::AttackKind;
use rand::Rng;
use workload::{Action, Event, JunkKind, Run, Vehicle, VehicleFilter, Workload};

use super::Overheard;
use crate::{Remote, draws::seconds, world::World};

/// It listens this far ahead, so that even slow vehicles have given it something by its first shot.
const LEAD: Duration = Duration::from_secs(30);
/// A shot waits this long for a fresh datagram, and then makes do with the latest.
const TIMEOUT: Duration = Duration::from_millis(20);

pub struct AttackRun<'a> {
    pub kind: AttackKind,
    pub copies: usize,
    workload: &'a Workload,
    run: &'a Run,
    vehicles: VehicleFilter,
    age: Duration,
    interval: Duration,
    /// When the first shot that is not yet loaded is due.
    next: Duration,
    end: Duration,
    latest: Option<Arc<Overheard>>,
    /// Holds `age` worth of shots.
    loaded: VecDeque<(Duration, Option<Arc<Overheard>>)>,
    targets: Option<Vec<SocketAddr>>,
}

impl<'a> AttackRun<'a> {
    /// A worker's share of each attack is its share of that attack's vehicles.
    pub fn plan(world: &World<'a>, worker: u32, chance: &mut impl Rng) -> VecDeque<Self> {
        let workload = world.workload;
        let mut attacks = Vec::new();
        for (index, event) in workload.events.iter().enumerate() {
            let Some((kind, per_s, copies, age)) = attack_of(event) else {
                continue;
            };
            let vehicles = event.vehicles.clone().unwrap_or_default();
            let matches = |vehicle: &Vehicle| workload.matches(&vehicles, *vehicle);
            let ours = world
                .assignment
                .worker(worker)
                .map(|(vehicle, _)| vehicle)
                .filter(matches)
                .count();
            let all = (0..workload.vehicle_count()).filter(matches).count();
            let interval = all as f64 / ours as f64 / per_s;
            for run in world
                .timeline
                .runs
                .iter()
                .filter(|run| run.event == index && interval.is_finite())
            {
                attacks.push(Self {
                    kind,
                    copies: copies as usize,
                    workload,
                    run,
                    vehicles: vehicles.clone(),
                    age,
                    interval: seconds(interval).max(Duration::from_nanos(1)),
                    next: run
                        .at
                        .saturating_add(seconds(interval * chance.random::<f64>())),
                    end: run.at + event.lasts.unwrap_or_default(),
                    latest: None,
                    loaded: VecDeque::new(),
                    targets: None,
                });
            }
        }
        attacks.sort_by_key(Self::listens_from);
        attacks.into()
    }

    pub fn listens_from(&self) -> Duration {
        self.run.at.saturating_sub(self.age + LEAD)
    }

    pub fn listens_to(&self, vehicle: Vehicle) -> bool {
        self.needs_datagrams()
            && self.next < self.end
            && self.workload.matches(&self.vehicles, vehicle)
    }

    pub fn overhear(&mut self, overheard: Arc<Overheard>) {
        let sent = overheard.sent;
        while sent.is_some_and(|sent| self.load_one(sent, TIMEOUT)) {}
        self.latest = Some(overheard);
        if let Some(sent) = sent {
            self.load_one(sent, Duration::ZERO);
        }
    }

    /// If a shot is due, the datagram that was overheard for it.
    pub fn next_shot(&mut self, elapsed: Duration) -> Option<Option<Arc<Overheard>>> {
        let patience = if self.needs_datagrams() {
            TIMEOUT
        } else {
            Duration::ZERO
        };
        while self.loaded.front().is_none_or(|(due, _)| *due > elapsed)
            && self.load_one(elapsed, patience)
        {}
        self.loaded
            .pop_front_if(|(due, _)| *due <= elapsed)
            .map(|(_, overheard)| overheard)
    }

    /// Takes the latest datagram for the next shot, if that shot has been waiting for `patience`.
    fn load_one(&mut self, elapsed: Duration, patience: Duration) -> bool {
        let is_wanted = self.next < self.end && self.next + patience <= elapsed + self.age;
        if is_wanted {
            let of_age = self
                .latest
                .as_ref()
                .and_then(|latest| Some(latest.sent? + self.age));
            self.loaded.push_back((
                self.next.max(of_age.unwrap_or_default()),
                self.latest.clone(),
            ));
            self.next = self.next.saturating_add(self.interval);
        }
        is_wanted
    }

    pub fn is_over(&self) -> bool {
        self.next >= self.end && self.loaded.is_empty()
    }

    /// Looked up at the first shot, since a server may be added while it is only listening.
    pub fn targets(&mut self, remote: &Remote) -> &mut [SocketAddr] {
        self.targets
            .get_or_insert_with(|| remote.addresses(&self.run.servers))
    }

    fn needs_datagrams(&self) -> bool {
        matches!(self.kind, AttackKind::Replay | AttackKind::Mutated)
    }
}

/// Its kind, shots a second, copies a shot, and the age of what it copies.
fn attack_of(event: &Event) -> Option<(AttackKind, f64, u32, Duration)> {
    match event.action {
        Action::Replay { per_s, copies, age } => Some((AttackKind::Replay, per_s, copies, age)),
        Action::Junk { kind, per_s } => {
            let kind = match kind {
                JunkKind::Random => AttackKind::Random,
                JunkKind::Mutated => AttackKind::Mutated,
                JunkKind::Stranger => AttackKind::Stranger,
            };
            Some((kind, per_s, 1, Duration::ZERO))
        }
        _ => None,
    }
}
