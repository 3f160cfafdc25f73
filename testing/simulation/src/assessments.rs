//! Holds `status` and `safe-to` to their word.
//!
//! An operator looks every second. What it is told is excused only by a fault that is younger than the evidence,
//! just as `status --wait` would have waited for, and by damage that the running process has yet to read.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use directory::{LogId, Phase, REPLICAS, SPARE_REPLICAS, ServerId};
use health::{
    Assessment, Claim, Condition, Outside, Reason, Removal, Role, Roles, Standing, Subject,
};
use rand::{Rng, seq::IteratorRandom};
use server::{GroupStatus, Request, Rollback, Start};
use wire::{SessionId, ShardId};

use crate::{Damage, Fault, SlowNet, StoreFault, World, operator::Purpose};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const SERVED_WITHIN: Duration = Duration::from_secs(5);
/// A vehicle may be sitting out a long wait, and its own link loses some. Neither is the group's doing.
const MAX_UNANSWERED_DATAGRAMS: usize = 6;
/// However few it has sent, as when it has been told to stay away.
const ACKED_WITHIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Assessments {
    /// `None` while nobody is looking.
    next_look: Option<Duration>,
    last_fault_at: Duration,
    /// The life of the process under which each disk was last damaged.
    damaged_in: BTreeMap<ServerId, u32>,
    /// When the last look began that found the group healthy, by evidence from after every fault.
    healthy_at: Option<Duration>,
    /// Likewise for the last that doubted nothing but moves, with the logs that were moving.
    only_moving: Option<(Duration, BTreeSet<LogId>)>,
    last: Option<Assessment>,
    /// What `healthy` has promised, and no later fault has excused.
    acks_owed: BTreeMap<usize, AckOwed>,
    query_owed: Option<(Duration, SessionId, Start)>,
    pub healthy_looks: u64,
    /// Backups and news of forks are checked only then, since a script may delete objects or steal a server.
    pub is_storm: bool,
    /// The storm revives former voters.
    pub may_fork: bool,
    /// The [alarms](ALARMS) that some fault so far could have raised.
    explained: BTreeSet<Reason>,
}

struct AckOwed {
    since: Duration,
    acked: u64,
    /// How many the whole fleet had sent.
    datagrams: usize,
}

impl Assessments {
    /// Call at each fault, and when a disk fails, which may be long after the damage or the fault that it meets.
    pub fn excuse_until(&mut self, now: Duration) {
        (self.last_fault_at, self.query_owed) = (now, None);
        self.acks_owed.clear();
    }
}

/// Whether it could make a true assessment false. A kind that is not listed could.
fn can_do_harm(fault: &Fault) -> bool {
    match fault {
        Fault::Spray(_) | Fault::Flap | Fault::Backlog(..) | Fault::Reboot(_) => false,
        Fault::BackUp(_) | Fault::Rekey | Fault::Heal | Fault::MendDisk(_) => false,
        Fault::SlowDisk(_, delay) | Fault::SlowCpu(_, delay) => !delay.is_zero(),
        Fault::SlowNet(
            _,
            SlowNet {
                delay,
                bytes_per_s,
                loss,
            },
        ) => !delay.is_zero() || bytes_per_s.is_some() || *loss > 0.0,
        Fault::ResizeDisk(_, space) => space.is_some(),
        Fault::NarrowSite(_, bytes_per_s) | Fault::SqueezeSite(_, bytes_per_s) => {
            bytes_per_s.is_some()
        }
        _ => true,
    }
}

/// News of something that does not pass with a crash, a pause or a partition. It must have a cause of its own kind.
/// No storm gives the first one.
const ALARMS: [Reason; 8] = [
    Reason::HistoryLost,
    Reason::ObjectDamaged,
    Reason::CannotUseArchive,
    Reason::OutOfSpace,
    Reason::DiskNearlyFull,
    Reason::DiskFillingUp,
    Reason::ClockWrong,
    Reason::TooFewServers,
];

fn alarms_raised_by(fault: &Fault) -> &'static [Reason] {
    match fault {
        Fault::Store(StoreFault::Down | StoreFault::Denies(_), _) => &[Reason::CannotUseArchive],
        Fault::Store(..) => &[Reason::CannotUseArchive, Reason::ObjectDamaged],
        Fault::ResizeDisk(..) => &[
            Reason::OutOfSpace,
            Reason::DiskNearlyFull,
            Reason::DiskFillingUp,
        ],
        Fault::WallClock(..) | Fault::SlowClock(..) => &[Reason::ClockWrong],
        // One may overtake the `add` that was to make up for it.
        Fault::Remove(_) | Fault::Retire(_) | Fault::Drain(_) => &[Reason::TooFewServers],
        _ => &[],
    }
}

impl World {
    /// From now on, an assessment that is untrue panics.
    pub fn check_assessments(&mut self) {
        self.assessments.next_look = Some(self.now());
    }

    /// What `status` would say now.
    pub fn assessment(&mut self) -> Assessment {
        Assessment::of(&self.status(), &Outside::default())
    }

    /// An assessment that was never `healthy` would be true, and useless.
    ///
    /// Logs that must leave a zone may all have to move through one server in turn. So `limit` begins again with each.
    /// Every other doubt must end within the first.
    pub fn run_until_called_healthy(&mut self, limit: Duration) {
        let began = self.now();
        let is_healthy = |world: &World| world.assessments.healthy_at >= Some(began);
        let queued = |world: &World| world.directory().layout.logs_too_much_in_one_zone();
        let queue = BTreeSet::from_iter(queued(self));
        self.run_until(limit, |world| {
            let look = world.assessments.only_moving.as_ref();
            let is_only_queued =
                look.is_some_and(|(at, logs)| *at >= began && logs.is_subset(&queue));
            (!is_healthy(world) && !is_only_queued)
                .then(|| format!("status still says {:?}", world.assessments.last))
        });
        while !is_healthy(self) {
            let before = queued(self).len();
            self.run_until(limit, |world| {
                let has_progressed =
                    is_healthy(world) || before > 0 && queued(world).len() < before;
                (!has_progressed).then(|| format!("status still says {:?}", world.assessments.last))
            });
        }
    }

    pub(crate) fn excuse_assessments(&mut self, fault: &Fault) {
        if can_do_harm(fault) {
            self.assessments.excuse_until(self.event_queue.now);
        }
        self.assessments.explained.extend(alarms_raised_by(fault));
        // A listing finds a deleted file, so that needs no read.
        if let Fault::DamageFile(id, _, damage) = fault
            && *damage != Damage::Delete
        {
            self.assessments
                .damaged_in
                .insert(*id, self.machines[id].life);
        }
    }

    pub(crate) fn look_at_status(&mut self) {
        let now = self.now();
        let Some(next_look) = self.assessments.next_look else {
            return;
        };
        if now >= next_look {
            self.assessments.next_look = Some(now + LOOK_INTERVAL);
            self.ask(Request::Status, Purpose::Assessment { asked_at: now });
            self.collect_acks();
        }
        if let Some((since, session, start)) = self.assessments.query_owed {
            assert!(
                now < since + SERVED_WITHIN,
                "healthy at {since:?}, but {session} cannot be read {start:?}"
            );
            self.query(session, start);
        }
    }

    pub(crate) fn on_query_answered(&mut self, session: SessionId, start: Start) {
        self.assessments
            .query_owed
            .take_if(|(_, owed, from)| (*owed, *from) == (session, start));
    }

    pub(crate) fn on_assessment(&mut self, asked_at: Duration, status: &GroupStatus) {
        let mut assessment = Assessment::of(status, &Outside::default());
        for doubt in assessment
            .doubts
            .iter()
            .filter(|_| self.assessments.is_storm)
        {
            assert!(
                !ALARMS.contains(&doubt.reason)
                    || self.assessments.explained.contains(&doubt.reason),
                "status says {doubt:?}, which no fault explains"
            );
        }
        // A slow store can leave that in doubt.
        let signs = (status.logs.iter()).filter_map(|(_, seen)| seen.as_ref()?.rolled_back);
        let sign = signs.max().filter(|it| *it != Rollback::Unchecked);
        assert!(
            sign.is_none() || !self.assessments.is_storm,
            "the group has not gone back to a copy, but status says {sign:?}"
        );
        // Most storms that step clocks leave some wrong, and every other claim must be true even so.
        assessment
            .doubts
            .retain(|doubt| doubt.reason != Reason::ClockWrong);
        // Nothing can know that a flush would hang until one is tried. It is enough that `status` then says so in time.
        if assessment
            .doubts
            .iter()
            .any(|doubt| doubt.reason == Reason::BacklogsDelayed)
        {
            self.assessments.acks_owed.clear();
        }
        let last_fault_at = self.assessments.last_fault_at;
        let is_fresh = |age: Duration| last_fault_at + age <= asked_at;

        if is_fresh(health::age_of_objections(status, Removal::Wipe)) {
            if assessment.standing(Claim::Redundancy) == Standing::Holds {
                self.trace(format_args!("status says that any two disks may be lost"));
                self.check_voters(status);
                self.check_spare_disks(status, |_| true, SPARE_REPLICAS);
            } else {
                self.check_safe_to_wipe(status);
            }
        }
        if is_fresh(health::age_of_objections(status, Removal::Stop)) {
            self.check_safe_to_stop(status);
        }
        let fork = assessment
            .doubts
            .iter()
            .find(|it| it.reason == Reason::Forked);
        assert!(
            fork.is_none() || !self.assessments.is_storm || self.assessments.may_fork,
            "no former voter has been revived, but status says {fork:?}"
        );
        if assessment.condition() == Condition::Healthy
            && is_fresh(health::age_of_assessment(status))
        {
            self.assessments.healthy_at = Some(asked_at);
            self.assessments.healthy_looks += 1;
            self.expect_service();
        }
        let moving = assessment.doubts.iter().map(|it| match it.subject {
            Subject::Log(log) if it.reason == Reason::Moving => Some(log),
            _ => None,
        });
        if let Some(logs) = moving.collect()
            && is_fresh(health::age_of_assessment(status))
        {
            self.assessments.only_moving = Some((asked_at, logs));
        }
        self.assessments.last = Some(assessment);
    }

    /// With fewer, the loss of two disks would stop a log even if it lost nothing.
    fn check_voters(&self, status: &GroupStatus) {
        let replicas = self
            .machines
            .values()
            .flat_map(|it| it.running())
            .flat_map(|it| it.server.logs());
        let recovered = Vec::from_iter(
            replicas
                .filter(|(_, seen)| seen.replica.recovered)
                .map(|(log, _)| log),
        );
        let roles = Roles::of_group(status);
        for (log, _) in &status.logs {
            // It holds nothing, and is dropped if it cannot start. `roles` is under test, so it alone excuses nobody.
            if roles.of(*log) == Role::Pending
                && matches!(*log, LogId::Shard(id) if status.layout.phase(id) == Some(Phase::Pending))
            {
                continue;
            }
            // The same goes for a root that was never claimed, and has been dropped while this answer was on its way.
            if matches!(*log, LogId::Shard(id) if self.directory().has_dropped_root(id)) {
                continue;
            }
            let count = recovered.iter().filter(|it| *it == log).count();
            assert!(
                count >= REPLICAS,
                "two disks may be lost, says status, but {log} has {count} replicas"
            );
        }
    }

    /// Each log of a server that may be stopped must have a majority running without it.
    fn check_safe_to_stop(&self, status: &GroupStatus) {
        let mut running = BTreeMap::<_, Vec<_>>::new();
        for (&id, machine) in &self.machines {
            let logs = machine.running().map(|it| it.server.logs());
            for (log, seen) in logs.into_iter().flatten() {
                if seen.replica.recovered {
                    running.entry(log).or_default().push(id);
                }
            }
        }
        let roles = Roles::of_group(status);
        for (log, _) in &status.logs {
            let servers = running.remove(log).unwrap_or_default();
            let holders = status.layout.placement(*log).map(|it| &it.holders);
            if servers.len() > REPLICAS - SPARE_REPLICAS
                || roles.of(*log) == Role::Pending
                || status.layout.is_yet_to_begin_again(*log)
            {
                continue;
            }
            for id in servers
                .iter()
                .filter(|id| holders.is_some_and(|it| it.contains(id)))
            {
                assert!(
                    !health::objections(status, &[*id].into(), Removal::Stop, 0).is_empty(),
                    "it is said to be safe to stop server {id}, but {log} runs only on {servers:?}"
                );
            }
        }
    }

    fn check_safe_to_wipe(&mut self, status: &GroupStatus) {
        let Some(id) = self.servers().into_iter().choose(&mut self.rng) else {
            return;
        };
        if health::objections(status, &[id].into(), Removal::Wipe, 1).is_empty() {
            self.trace(format_args!("it is said to be safe to wipe server {id}"));
            self.gone.insert(id);
            let held = Vec::from_iter(status.layout.logs_held_by(id));
            self.check_spare_disks(status, |it| held.contains(&LogId::Shard(*it)), 1);
            self.gone.remove(&id);
        }
    }

    /// Goes by what the disks really hold, however many have been lost already. Nothing is claimed of the other
    /// shards, though they may have other reports of the same sessions.
    fn check_spare_disks(
        &mut self,
        status: &GroupStatus,
        is_claimed: impl Fn(&ShardId) -> bool,
        spare: usize,
    ) {
        let may_hide_damage = |(id, life): &(&ServerId, &u32)| {
            self.machines[id].is_damaged
                && self.machines[id].life == **life
                && !self.gone.contains(id)
        };
        let excused = self
            .assessments
            .damaged_in
            .iter()
            .filter(may_hide_damage)
            .count();
        let lost = mem::replace(&mut self.disks_lost, SPARE_REPLICAS - spare + excused);
        let (claimed, others): (BTreeSet<_>, _) = status.layout.shard_ids().partition(is_claimed);
        for shard in claimed {
            self.check_copies_except_in(shard, &others);
        }
        self.disks_lost = lost;
    }

    /// Of every vehicle that has a report waiting, and of one query from anywhere in a session.
    fn expect_service(&mut self) {
        let (since, datagrams) = (self.now(), self.promises.captured.len());
        for (index, van) in self.fleet.iter().enumerate() {
            let acked = self.promises.acked(van.vehicle.session());
            if acked < van.due && since >= van.offline_until && !self.revoked.contains(&index) {
                self.assessments.acks_owed.entry(index).or_insert(AckOwed {
                    since,
                    acked,
                    datagrams,
                });
            }
        }
        if let Some(session) = self
            .fleet
            .iter()
            .map(|van| van.vehicle.session())
            .choose(&mut self.rng)
        {
            let start = Start::From(self.rng.random_range(0..=self.promises.acked(session)));
            self.assessments
                .query_owed
                .get_or_insert((since, session, start));
        }
    }

    fn collect_acks(&mut self) {
        let Self {
            assessments,
            promises,
            fleet,
            event_queue,
            ..
        } = self;
        assessments
            .acks_owed
            .retain(|&index, owed| promises.acked(fleet[index].vehicle.session()) == owed.acked);
        for (
            &index,
            AckOwed {
                since, datagrams, ..
            },
        ) in &assessments.acks_owed
        {
            let sent = promises.captured[*datagrams..]
                .iter()
                .filter(|it| it.vehicle == index)
                .count();
            let limit = if sent > MAX_UNANSWERED_DATAGRAMS {
                SERVED_WITHIN
            } else {
                ACKED_WITHIN
            };
            assert!(
                event_queue.now < *since + limit,
                "healthy at {since:?}, but {sent} datagrams from vehicle {index} have since saved nothing"
            );
        }
    }
}
