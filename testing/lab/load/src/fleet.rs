//! A run's three stages, and the threads of each.

use std::{
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use check::record::{Note, Time, Writer};

use crate::{
    Error, Phase, Setup,
    assignment::Assignment,
    flaps::Flaps,
    queries::Readers,
    remote::lock,
    routes::Routes,
    worker::Worker,
    world::{MAX_WORKERS, Subjects, World, in_parallel},
};

/// Fewer would not be worth a thread's wake-ups.
const VEHICLES_PER_WORKER: u32 = 10_000;
/// How late a vehicle's flap may be.
const FLAP_EVERY: Duration = Duration::from_millis(5);
/// How late the readers learn what the router knows.
const CONFER_EVERY: Duration = Duration::from_millis(100);

/// Vehicles that are enrolled and, unless they start later, connected.
pub struct Fleet<'a> {
    world: Arc<World<'a>>,
    workers: Vec<Worker<'a>>,
    router: router::Client,
    record: Mutex<Writer>,
}

/// A fleet whose drain has ended. Its record is whole only after the audit.
pub struct Drained<'a> {
    fleet: Fleet<'a>,
}

impl<'a> Fleet<'a> {
    /// Takes half of the cores for as long as the handshakes last, and leaves half to the servers.
    pub fn prepare(setup: Setup<'a>) -> Result<Self, Error> {
        let Setup {
            workload,
            timeline,
            slice,
            router_control,
            servers,
            enroll,
            record,
            remote,
        } = setup;
        let mut router = router::Client::connect(router_control)?;
        let address = router.status()?.address;
        if !(address.is_ipv4() && address.ip().is_loopback()) {
            return Err(Error::RouterNotLocal(address));
        }
        let cores = thread::available_parallelism().map_or(1, NonZero::get) as u32;
        let workers = (workload.vehicle_count() / slice.of / VEHICLES_PER_WORKER)
            .min(cores / 2)
            .clamp(1, MAX_WORKERS);
        let assignment = Assignment::new(workload, slice, workers);
        router.set_geography(assignment.geography(workload))?;
        servers
            .into_iter()
            .for_each(|server| remote.add_server(server));
        remote.confer(&mut router)?;

        let world = Arc::new(World {
            workload,
            timeline,
            slice,
            subjects: workload
                .queries
                .iter()
                .map(|it| Subjects::of(it, workload, &assignment))
                .collect(),
            routes: Routes::new(router.status()?, assignment.geography(workload)),
            assignment,
            remote,
            record,
        });
        let (remote, record) = (&world.remote, Mutex::new(world.writer("readers")?));
        let mut workers = in_parallel("enrol", remote, 0..workers, |number| {
            Worker::enroll(world.clone(), number, enroll)
        })?;
        remote.enter(Phase::Handshaking);
        await_routes(&world, &mut router)?;
        in_parallel("worker", remote, &mut workers, Worker::warm_up)?;
        remote.enter(Phase::Ready);
        Ok(Self {
            world,
            workers,
            router,
            record,
        })
    }

    /// Returns when the drain ends. `zero` should be a moment away, or the first reports are late.
    pub fn run(mut self, zero: Time) -> Result<Drained<'a>, Error> {
        let Self {
            world,
            workers,
            router,
            record,
        } = &mut self;
        let (world, remote) = (&**world, &world.remote);
        let (busy, is_over) = (&AtomicUsize::new(workers.len()), &AtomicBool::new(false));
        let readers = &Readers::new(world, record)?;
        lock(record).note(Note::Began { at: zero });
        let before = router.status()?.counters;

        let mut jobs: Vec<Box<dyn FnOnce() -> Result<(), Error> + Send>> = Vec::new();
        for worker in workers {
            let drained = || _ = busy.fetch_sub(1, Ordering::Relaxed);
            jobs.push(Box::new(move || {
                // Real vehicles take no core from a server. If there are too few, the lag counts in every wait.
                host::thread::lower_priority();
                worker.run(zero, drained, || is_over.load(Ordering::Relaxed))
            }));
        }
        for index in 0..world.workload.queries.len() {
            jobs.push(Box::new(move || readers.stream(index, zero)));
        }
        jobs.push(Box::new(|| {
            let mut flaps = Flaps::new(world);
            let steered = steer(world, zero, &mut flaps, router, || {
                busy.load(Ordering::Relaxed) == 0
            });
            is_over.store(true, Ordering::Relaxed);
            lock(readers.record).note(Note::Drained { at: Time::now() });
            steered.and(flaps.send_home(router))
        }));
        in_parallel("worker", remote, jobs, |job| job())?;
        let after = router.status()?.counters;
        lock(record).note(Note::Strain {
            longest_put_off_us: remote.progress().longest_put_off.as_micros() as u64,
            router_dropped: after.congested - before.congested,
            router_dropped_bulk: after.bulk_congested - before.bulk_congested,
        });
        Ok(Drained { fleet: self })
    }
}

impl Drained<'_> {
    pub fn audit(self) -> Result<(), Error> {
        let Fleet {
            world,
            workers,
            mut router,
            record,
        } = self.fleet;
        world.remote.enter(Phase::Auditing);
        in_parallel("finish", &world.remote, workers, Worker::finish)?;
        // The audit may not fail, so it must not ask a server that the last event stopped.
        world
            .remote
            .sleep(world.workload.cluster.converge + CONFER_EVERY)?;
        world.remote.confer(&mut router)?;
        Readers::new(&world, &record)?.audit()?;
        record
            .into_inner()
            .expect("no reader has panicked")
            .finish()?;
        world.remote.enter(Phase::Done);
        Ok(())
    }
}

/// A hello sent before any route exists would only be retried later.
fn await_routes(world: &World<'_>, router: &mut router::Client) -> Result<(), Error> {
    let give_up = Time::now() + world.workload.cluster.converge * 2;
    while !router
        .status()?
        .servers
        .iter()
        .all(|server| server.announced)
        && Time::now() < give_up
    {
        world.remote.sleep(CONFER_EVERY)?;
    }
    Ok(())
}

/// Keeps the router and the phase up to date until the drain ends.
fn steer(
    world: &World<'_>,
    zero: Time,
    flaps: &mut Flaps<'_>,
    router: &mut router::Client,
    is_drained: impl Fn() -> bool,
) -> Result<(), Error> {
    let World {
        workload, remote, ..
    } = world;
    let mut conferred = Time::default();
    while let now = Time::now()
        && now < zero + workload.duration + workload.drain
        && !is_drained()
    {
        if now >= zero {
            remote.enter(if now < zero + workload.duration {
                Phase::Running
            } else {
                Phase::Draining
            });
            flaps.catch_up(now.since(zero), router)?;
        }
        if now >= conferred + CONFER_EVERY {
            remote.confer(router)?;
            conferred = now;
        }
        remote.sleep(FLAP_EVERY)?;
    }
    Ok(())
}
