//! One thread's vehicles. A worker has its own sockets, alarms, attackers and stream of the record, so a
//! report takes no lock.

mod events;
mod member;
mod put_off;
mod traffic;

use std::{hint, mem, sync::Arc, thread, time::Duration};

use check::record::{Seen, Time, Writer};
use rand::{
    SeedableRng,
    rngs::{SmallRng, StdRng},
    seq::SliceRandom,
};
use server::prefetch::prefetch;
use udp::{BATCH, Incoming};
use wire::Credentials;
use workload::{Site, Vehicle};

use self::{member::Member, put_off::PutOff};
use crate::{
    Error, Progress,
    assignment::Seat,
    attack::Attackers,
    draws::Stream,
    front::{self, Front},
    link::{InFlight, Way},
    wheel::{TICK, Wheel},
    world::World,
};

/// Handshakes under way at once before time 0: enough to keep a core busy over a 100 ms link, and few
/// enough that all workers together do not overflow the servers' queues.
const WARM_UP_WINDOW: usize = 768;
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// More than a tick's worth at three times the fleet's rate, so that they leave in one send.
const MIN_ALARMS_PER_TURN: usize = 4 * BATCH;
/// How long a turn may spend on steps, and on what was put off. A fresh report waits for no more than that.
const STEPS_SLICE: Duration = Duration::from_millis(2);
const PUT_OFF_SLICE: Duration = Duration::from_micros(500);
/// Vehicles that were put off have their memory fetched this many at a time.
const PUT_OFF_BATCH: usize = 8;

pub struct Worker<'a> {
    world: Arc<World<'a>>,
    number: u32,
    members: Vec<Member<'a>>,
    /// The vehicles' monotonic clocks count from here.
    origin: Time,
    /// The workload's time 0, once it has come.
    zero: Option<Time>,
    /// Steps that fall together take several turns, and no schedule may run past one that would change it.
    next_step: Option<Time>,
    wheel: Wheel,
    put_off: PutOff,
    front: Front,
    /// For vehicles with a backlog.
    bulk_front: Front,
    in_flight: InFlight,
    attackers: Attackers<'a>,
    chance: SmallRng,
    /// For the vehicles' own use, which includes making keys.
    entropy: StdRng,
    record: Writer,
    /// Not yet passed on to the remote.
    tally: Progress,
    unacknowledged: u64,
    /// Members that have had a session.
    connected: usize,
}

impl<'a> Worker<'a> {
    pub fn enroll(
        world: Arc<World<'a>>,
        number: u32,
        enroll: &dyn Fn(Vehicle, Site) -> Credentials,
    ) -> Result<Self, Error> {
        let (workload, origin) = (world.workload, Time::now());
        let mut record = world.writer(&format!("worker-{number}"))?;
        let mut members = Vec::with_capacity(world.assignment.worker(number).size_hint().0);
        let mut handshake_key = None;
        for (vehicle, address) in world.assignment.worker(number) {
            world.remote.carry_on()?;
            let credentials = enroll(vehicle, workload.home(vehicle));
            handshake_key = Some(credentials.handshake_key);
            record.vehicle(origin, vehicle, &Seen::Enrolled(credentials.session()));
            members.push(Member::new(workload, vehicle, address, credentials));
            world.remote.count(Progress {
                enrolled: 1,
                ..Progress::default()
            });
        }
        Ok(Self {
            wheel: Wheel::new(origin, members.len()),
            put_off: PutOff::new(members.len()),
            front: Front::new()?,
            bulk_front: Front::in_order()?,
            in_flight: InFlight::default(),
            attackers: Attackers::new(&world, number, handshake_key)?,
            chance: Stream::Link.rng(workload, world.lane(number).into()),
            entropy: StdRng::from_os_rng(),
            world,
            number,
            members,
            origin,
            zero: None,
            next_step: None,
            record,
            tally: Progress::default(),
            unacknowledged: 0,
            connected: 0,
        })
    }

    /// Connects the vehicles that are running before time 0, each as soon as an earlier one has.
    pub fn warm_up(&mut self) -> Result<(), Error> {
        let running = (0..)
            .zip(&self.members)
            .filter(|(_, member)| member.starts.is_none());
        let mut seats: Vec<Seat> = running.map(|(seat, _)| seat).collect();
        // Seats are in order of home, which would keep one site at a time busy and the rest idle.
        seats.shuffle(&mut self.chance);
        let mut incoming = Self::buffer();
        let (mut begun, mut last_progress) = (0, (0, Time::now()));
        while self.connected < seats.len() {
            let now = Time::now();
            for &seat in &seats[begun..seats.len().min(self.connected + WARM_UP_WINDOW)] {
                self.members[seat as usize].vehicle.connect();
                self.wheel.set(seat, Some(now));
                begun += 1;
            }
            if self.connected > last_progress.0 {
                last_progress = (self.connected, now);
            } else if now.since(last_progress.1) > WARM_UP_TIMEOUT {
                return Err(Error::NoHandshakes {
                    seconds: WARM_UP_TIMEOUT.as_secs(),
                });
            }
            if !self.turn(&mut incoming)? {
                self.rest();
            }
        }
        Ok(())
    }

    /// Plays the workload. It calls `drained` once it has nothing left to do, and serves its vehicles until
    /// the whole fleet `is_over`.
    pub fn run(
        &mut self,
        zero: Time,
        drained: impl FnOnce(),
        is_over: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let (workload, timeline) = (self.world.workload, self.world.timeline);
        let (world, number) = (self.world.clone(), self.number);
        let assignment = &world.assignment;
        let is_ours = |vehicle| {
            assignment
                .seat(number, assignment.address(vehicle))
                .is_some()
        };
        let mut steps = timeline
            .steps_among(events::befalls_vehicles, is_ours)
            .peekable();
        let mut incoming = Self::buffer();
        let mut drained = Some(drained);
        self.zero = Some(zero);
        (0..self.members.len() as Seat).for_each(|seat| self.set_alarm(seat));

        while !is_over() {
            let now = Time::now();
            while let Some(step) = steps.next_if(|step| zero + step.at <= now) {
                self.take(step, zero);
                if Time::now() > now + STEPS_SLICE {
                    break;
                }
            }
            self.next_step = steps.peek().map(|step| zero + step.at);
            if self.turn(&mut incoming)? || self.next_step.is_some_and(|step| step <= now) {
                continue;
            }
            let is_done = now >= zero + workload.duration + TICK && steps.peek().is_none();
            if let Some(drained) = drained.take_if(|_| is_done && self.unacknowledged == 0) {
                drained();
            }
            self.rest();
        }
        // Reports that the driver was too late to make are due all the same, or a stalled run would pass.
        (0..self.members.len() as Seat)
            .for_each(|seat| self.catch_up(seat, zero + workload.duration));
        Ok(())
    }

    pub fn finish(self) -> Result<(), Error> {
        Ok(self.record.finish()?)
    }

    /// Does a batch of each kind of work, so that none starves another. Says whether any was left over.
    fn turn(&mut self, incoming: &mut Incoming) -> Result<bool, Error> {
        self.world.remote.carry_on()?;
        let replies = self.front.receive(incoming)?;
        let has_more_replies = incoming.is_full();
        self.on_replies(incoming);
        // One receive can yield thousands, with GRO. Falling behind on reports would close the loop.
        let (now, most) = (Time::now(), replies.max(MIN_ALARMS_PER_TURN));
        let arrivals = Vec::from_iter((0..most).map_while(|_| self.in_flight.pop(now)));
        for arrivals in arrivals.chunks(BATCH) {
            self.prefetch(arrivals.iter().filter_map(|(way, _)| way.seat()));
            arrivals
                .iter()
                .for_each(|(way, bytes)| self.arrive(*way, bytes));
        }
        let alarms = Vec::from_iter((0..most).map_while(|_| self.wheel.pop(now)));
        for seats in alarms.chunks(BATCH) {
            self.prefetch(seats.iter().copied());
            seats.iter().for_each(|seat| self.on_alarm(*seat));
        }
        let is_behind = has_more_replies
            || arrivals.len().max(alarms.len()) == most
            || self.next_step.is_some_and(|step| step + STEPS_SLICE < now);

        // Attackers go first, so that their copy can win the race with its original.
        let elapsed = self.elapsed(now);
        let attacks = self.attackers.turn(elapsed, incoming, &mut self.record)?;
        self.front.flush();
        self.bulk_front.flush();

        self.bulk_front.receive(incoming)?;
        let is_behind = is_behind || incoming.is_full();
        self.on_replies(incoming);
        self.send_what_was_put_off(if is_behind {
            Duration::ZERO
        } else {
            PUT_OFF_SLICE
        });
        self.world.remote.count(mem::take(&mut self.tally));
        let has_more = is_behind
            || !self.put_off.is_empty()
            || !self.front.is_empty()
            || !self.bulk_front.is_empty();
        Ok(has_more || replies.max(attacks) >= BATCH)
    }

    fn on_replies(&mut self, incoming: &Incoming) {
        let (world, number) = (self.world.clone(), self.number);
        let ours = front::replies(incoming).filter_map(|([from, at], datagram)| {
            let (seat, place) = (
                world.assignment.seat(number, at.ip())?,
                world.routes.place_of(from),
            );
            Some((seat, Way::ToVehicle { seat, place, at }, datagram))
        });
        for replies in Vec::from_iter(ours).chunks(BATCH) {
            self.prefetch(replies.iter().map(|(seat, ..)| *seat));
            for &(seat, way, datagram) in replies {
                self.on_reply(seat, way, datagram);
            }
        }
    }

    /// For that long, and one batch in any case.
    fn send_what_was_put_off(&mut self, time: Duration) {
        let until = Time::now() + time;
        while !self.put_off.is_empty() {
            let batch = Vec::from_iter((0..PUT_OFF_BATCH).map_while(|_| self.put_off.pop()));
            self.prefetch(batch.iter().map(|(seat, _)| *seat));
            for (seat, since) in batch {
                let now = Time::now();
                let waited = self
                    .zero
                    .map_or(Duration::ZERO, |zero| now.since(since.max(zero)));
                self.tally.longest_put_off = self.tally.longest_put_off.max(waited);
                self.transmit(seat, now);
            }
            if Time::now() >= until {
                break;
            }
        }
    }

    /// Asks for these vehicles' memory, and then for what that points to. None of it is in the cache, and met one
    /// at a time it took longer than all the cryptography.
    fn prefetch(&self, seats: impl Iterator<Item = Seat> + Clone) {
        for seat in seats.clone() {
            prefetch(&self.members[seat as usize..][..1]);
            self.wheel.prefetch(seat);
        }
        for seat in seats {
            let member = &self.members[seat as usize];
            member.decoder.prefetch();
            // The library keeps its packets to itself, so they are fetched by reading them.
            hint::black_box(member.vehicle.remembered().next());
        }
    }

    /// Sleeping through arrivals adds up to a tick to a wait, but waking for each would double the CPU.
    fn rest(&self) {
        thread::sleep(self.wheel.next_tick().since(Time::now()));
    }

    /// The workload's time, if it has begun.
    fn elapsed(&self, now: Time) -> Option<Duration> {
        self.zero
            .filter(|&zero| zero <= now)
            .map(|zero| now.since(zero))
    }

    /// Longer than any server's datagram should be, so that the record shows one that is not.
    fn buffer() -> Incoming {
        Incoming::for_gro(2048)
    }
}
