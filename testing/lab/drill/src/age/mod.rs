//! Whether cost grows with age: fills one shard of a real group as a month would, and then times queries,
//! restarts, a failover, the rebuilding of a replica and a restore, while its vehicles go on reporting.
//!
//! Every report is sent and acknowledged in the ordinary way. Only the hours are hurried: each ends with
//! a call for the flush that a quiet shard makes by itself once an hour.

mod cost;
mod fleet;

use std::{
    collections::VecDeque,
    fs::{self, File},
    iter,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use api::Start;
use directory::{FLUSHES_IN_A_SEGMENT, LogId, SiteId};
use wire::SessionId;
use workload::Workload;

use crate::{
    CANNOT_RUN, Locked,
    group::{Founding, Group, Server},
    host::{self, Scratch},
    needs::Needs,
    s3::S3Server,
};
use cost::{Cost, Reading};
use fleet::{Fleet, PARKED, payload};

/// Each site has one shard, and every server a replica of it. The first site's is filled.
const GROUP: &str = r#"
name = "age"
seed = 1
duration_s = 1
cluster = { sites = 5, servers_per_site = 1 }
group = [{ name = "unused", count = 1, period_s = 5 }]
"#;
const HOURS_IN_A_MONTH: u64 = 720;
/// A flush is answered once the idle shards have made theirs too, which takes them several of the filled one's hours.
const FLUSHES_IN_FLIGHT: usize = 8;
const PARKED_REPORTS: u64 = 100;
/// What an archive leaves on local disks by default.
const LOCAL_HOURS: u64 = directory::Archive::DEFAULT_AFTER_S / 3600;
const QUERIES: usize = 50;
/// Long enough for the others to give a killed server up, so that they cannot mark it recovered too early.
const DOWN_FOR: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(900);
const POLL: Duration = Duration::from_millis(50);

pub struct Age {
    pub reports: u64,
    pub hours: u64,
    pub vehicles: u16,
    /// Whether all but the last day goes to an archive.
    pub archive: bool,
    /// Gets `logs/`, and holds the servers' disks meanwhile.
    pub out: PathBuf,
    /// The `wrenfield` binary whose servers are tried.
    pub program: PathBuf,
}

struct Aged<'a> {
    group: &'a Group<'a>,
    /// Nearest the shard's home first, so the first leads it. Vehicles and queries go to the last.
    servers: Vec<&'a Server>,
    sessions: Vec<SessionId>,
    reports_an_hour: u64,
}

impl Age {
    /// Prints its figures. Like a drill, it takes over signals and panics.
    pub fn run(&self) -> anyhow::Result<()> {
        let scratch = &Scratch::create(&self.out)?;
        scratch.sweep_on_abrupt_exit(CANNOT_RUN)?;
        let mut workload = Workload::parse(GROUP)?;
        workload.cluster.archive = self.archive;
        let workload = &workload;
        let (needs, logs) = (
            &Needs::of(workload, &workload.timeline())?,
            &self.out.join("logs"),
        );
        let group = &Group::start(&Founding {
            workload,
            needs,
            mounts: None,
            private_network: None,
            scratch,
            program: &self.program,
            previous: None,
            logs,
        })?;
        let servers = Vec::from_iter(group.servers.values());
        let enroller = group.authority.enroller();
        let vehicles =
            (0..self.vehicles).map(|number| enroller.derive(&format!("van-{number}"), SiteId(1)));
        let mut fleet = Fleet::new(vehicles, servers[4].for_load().vehicles)?;
        let aged = Aged {
            group,
            servers,
            sessions: fleet.sessions(),
            reports_an_hour: (self.reports).div_ceil(self.hours * u64::from(self.vehicles - 1)),
        };

        let sent = aged.fill(&mut fleet, self.hours)?;
        let stop = AtomicBool::new(false);
        let (phases, waits) = thread::scope(|scope| {
            let vehicles = scope.spawn(|| fleet.send_paced(&stop));
            let phases = aged.try_everything(sent);
            stop.store(true, Ordering::Relaxed);
            (phases, vehicles.join().expect("a panic ends the run"))
        });
        let (phases, waits) = (phases?, waits?);
        for (what, cost) in phases {
            let within = waits
                .iter()
                .filter(|(due, _)| cost.span.contains(due))
                .map(|(_, wait)| *wait);
            println!(
                "{what}: {:.1?}; {cost}; waits for acks {}",
                cost.span.end - cost.span.start,
                spread(within.collect())
            );
        }
        let peak_bytes = group
            .spent()
            .iter()
            .map(|spent| spent.peak_rss_bytes)
            .max()
            .unwrap_or(0);
        println!(
            "peak memory of any server, the filling included: {} MiB",
            peak_bytes >> 20
        );
        Ok(())
    }
}

impl Aged<'_> {
    /// The last hour is left unflushed, for a restart to replay. Returns how many reports each active vehicle has sent.
    fn fill(&self, fleet: &mut Fleet, hours: u64) -> anyhow::Result<u64> {
        let (vehicles, reports_an_hour) = (self.sessions.len(), self.reports_an_hour);
        // A month's reports come in minutes.
        let lift_quota = || self.servers[0].api.set_quota(directory::Quota::UNLIMITED);
        wait_until("the quota to be lifted", || {
            lift_quota().is_ok_and(|progress| progress.is_done())
        })?;
        fleet.send_at_once(0..vehicles, reports_an_hour)?;
        let parked_extra = PARKED_REPORTS.saturating_sub(reports_an_hour);
        fleet.send_at_once(PARKED..PARKED + 1, parked_extra)?;
        let (mut archived_segments, mut archived_flushes, mut rounds) = (0, 0, 1);
        if self.group.store.is_some() {
            rounds += self.fill_until(fleet, hours.saturating_sub(LOCAL_HOURS + 1))?;
            self.flush()?;
            (archived_segments, archived_flushes) = (self.archive_everything()?, self.flushes()?);
            fleet.send_at_once(PARKED + 1..vehicles, reports_an_hour)?;
            rounds += 1;
        }
        rounds += self.fill_until(fleet, hours - 1)?;
        let segments = || {
            self.log_status()
                .map_or(u64::MAX, |seen| seen.history.segments)
        };
        wait_until("compaction", || {
            let Ok(flushes) = self.flushes() else {
                return false;
            };
            let is_compacted = |it: storage::ReplicaStatus| it.flushes == flushes && it.tasks == 0;
            segments() <= archived_segments + segments_after(flushes - archived_flushes)
                && (self.servers.iter()).all(|it| self.on_disk(it).is_some_and(is_compacted))
        })?;
        println!(
            "{} reports of 8 B in {} flushes, compacted into {} segments, {} MiB a replica",
            reports_an_hour * (rounds * (vehicles as u64 - 1) + 1) + parked_extra,
            self.flushes()?,
            segments(),
            self.on_disk(self.servers[0])
                .context("server 1 has gone")?
                .history_bytes
                >> 20,
        );
        Ok(rounds * reports_an_hour)
    }

    /// Returns how many hours that took, which is a few more than it had flushes, since two that share an entry make one.
    fn fill_until(&self, fleet: &mut Fleet, flushes: u64) -> anyhow::Result<u64> {
        let mut hours = 0;
        while let missing @ 1.. = flushes.saturating_sub(self.flushes()?) {
            self.pass(fleet, missing)?;
            hours += missing;
        }
        Ok(hours)
    }

    /// Ends an hour with a flush and sends the next, so many times.
    fn pass(&self, fleet: &mut Fleet, hours: u64) -> anyhow::Result<()> {
        let began = Instant::now();
        thread::scope(|scope| {
            let mut flushes = VecDeque::new();
            for hour in 1..=hours {
                flushes.push_back(scope.spawn(|| self.flush()));
                fleet.send_at_once(PARKED + 1..self.sessions.len(), self.reports_an_hour)?;
                let may_wait = if hour < hours { FLUSHES_IN_FLIGHT } else { 0 };
                for flush in flushes.drain(..flushes.len().saturating_sub(may_wait)) {
                    flush.join().expect("a panic ends the run")?;
                }
                if hour % HOURS_IN_A_MONTH == 0 {
                    eprintln!("{hour} of {hours} hours after {:.0?}", began.elapsed());
                }
            }
            Ok(())
        })
    }

    fn flush(&self) -> anyhow::Result<()> {
        wait_until("a flush", || {
            (self.servers[0].api.flush()).is_ok_and(|progress| progress.is_done())
        })
    }

    fn flushes(&self) -> anyhow::Result<u64> {
        let replicas = self.servers[0].api.counters()?.storage.replicas;
        // A replica is not listed before its first flush.
        let replica = replicas.iter().find(|it| it.log == self.log());
        Ok(replica.map_or(0, |it| it.flushes))
    }

    /// Stands in for the passing of days. Returns how many segments the shard has.
    fn archive_everything(&self) -> anyhow::Result<u64> {
        let began = Instant::now();
        self.group.archive_after(Some(Duration::from_secs(1)))?;
        let is_empty = |server: &&Server| self.on_disk(server).is_some_and(|it| it.pieces == 0);
        wait_until("the archive", || {
            self.group.archived_bytes() > 0 && self.servers.iter().all(is_empty)
        })?;
        self.group.archive_after(None)?;
        println!(
            "{} MiB went to the archive in {:.1?}",
            self.group.archived_bytes() >> 20,
            began.elapsed()
        );
        Ok(self
            .log_status()
            .context("the shard has no leader")?
            .history
            .segments)
    }

    fn try_everything(&self, sent: u64) -> anyhow::Result<Vec<(&'static str, Cost)>> {
        let began = Reading::of(self.group);
        thread::sleep(Duration::from_secs(10));
        let mut phases = vec![("calm", began.until_now(self.group))];
        phases.push((
            "restart of a follower",
            self.restart(&self.servers[1..2], false)?,
        ));
        phases.push((
            "restart of the leader",
            self.restart(&self.servers[..1], false)?,
        ));
        phases.push((
            "rebuild on an empty disk",
            self.restart(&self.servers[2..3], true)?,
        ));

        phases.push(("failover", self.fail_over()?));
        self.repeat("status", 0.., false, |_| {
            Ok(self.servers[4].api.status().map(drop)?)
        })?;

        let (parked, active) = (
            || iter::repeat(&self.sessions[PARKED]),
            || self.sessions[PARKED + 1..].iter(),
        );
        // These are in memory, so this shows what the machine adds to the rest.
        self.query(
            "an active vehicle's last 10",
            active(),
            Start::Last(10),
            false,
        )?;
        for is_cold in [false, true] {
            self.query(
                "an active vehicle's last 100",
                active(),
                Start::Last(100),
                is_cold,
            )?;
            self.query(
                "the parked vehicle's last 100",
                parked(),
                Start::Last(PARKED_REPORTS),
                is_cold,
            )?;
            self.query(
                "an active vehicle's first 10",
                active(),
                Start::From(0),
                is_cold,
            )?;
        }
        let in_a_month = sent.min(self.reports_an_hour * HOURS_IN_A_MONTH);
        for (which, from) in [("first", 0), ("last", sent - in_a_month)] {
            let what = format!("query for an active vehicle's {which} month, of {in_a_month}");
            self.repeat(&what, active(), false, |session| {
                self.read(*session, Start::From(from), Some(from + in_a_month))
            })?;
        }
        phases.push(("restart of all five", self.restart(&self.servers, false)?));
        if let Some(store) = &self.group.store {
            phases.push(("restore from the store", self.restore(store)?));
        }
        Ok(phases)
    }

    /// From the start of the processes, with nothing in the page cache, until they are healthy and the
    /// shard has five recovered replicas that are up to date, and its history needs no repair.
    fn restart(&self, servers: &[&Server], on_empty_disk: bool) -> anyhow::Result<Cost> {
        for server in servers {
            let mut machine = server.machine.locked();
            machine.kill()?;
            if on_empty_disk {
                machine.disk.wipe()
            } else {
                uncache(&machine.disk.data_dir())
            }?;
        }
        thread::sleep(DOWN_FOR);
        let began = Reading::of(self.group);
        servers
            .iter()
            .try_for_each(|server| server.machine.locked().start(self.group.scratch))?;
        let is_back = |server: &&Server| {
            server
                .api
                .health()
                .is_ok_and(|health| health == api::Health::Healthy)
                && self.on_disk(server).is_some_and(|it| it.flushes > 0)
        };
        wait_until("the shard to be whole", || {
            servers.iter().all(is_back) && self.is_whole()
        })?;
        let cost = began.until_now(self.group);
        thread::sleep(DOWN_FOR);
        Ok(cost)
    }

    /// From the leader's death until a query is answered again.
    fn fail_over(&self) -> anyhow::Result<Cost> {
        let leader = self.log_status().and_then(|seen| seen.replica.leader);
        let place = (self.servers.iter()).position(|it| Some(it.id) == leader);
        let place = place.context("the shard has no leader")?;
        let began = Reading::of(self.group);
        self.servers[place].machine.locked().kill()?;
        let other = self.servers[(place + 1) % self.servers.len()];
        wait_until("a new leader", || {
            (other
                .api
                .page(self.sessions[PARKED + 1], Start::Last(1).into()))
            .is_ok()
        })?;
        let cost = began.until_now(self.group);
        self.restart(&self.servers[place..=place], false)?;
        Ok(cost)
    }

    /// A rehearsal, which does a restore's work and leaves the group running. It prints what the command itself used.
    fn restore(&self, store: &S3Server) -> anyhow::Result<Cost> {
        let scratch = self.group.scratch.dir();
        let (keys, new) = (scratch.join("store.env"), scratch.join("restored"));
        fs::write(&keys, S3Server::CREDENTIALS)?;
        let old = self.group.authority.paths().dir();
        let began = Reading::of(self.group);
        let mut restore = self.group.start_command(&[
            "restore",
            "--rehearse",
            "--yes",
            "--unprotected",
            &format!("--from={}", store.url()),
            &format!("--store-credentials={}", keys.display()),
            &format!("--old-dir={}", old.display()),
            &format!("--dir={}", new.display()),
        ])?;
        let status = loop {
            match restore.ended()? {
                Some(status) => break status,
                None => _ = restore.usage(),
            }
            thread::sleep(POLL);
        };
        ensure!(status.success(), "the restore failed; see logs/restore.log");
        let usage = restore.usage();
        println!(
            "`restore` itself used {:.2?} of CPU, and {} MiB",
            usage.cpu,
            usage.peak_rss_bytes >> 20
        );
        Ok(began.until_now(self.group))
    }

    fn query<'s>(
        &self,
        what: &str,
        sessions: impl Iterator<Item = &'s SessionId>,
        start: Start,
        is_cold: bool,
    ) -> anyhow::Result<()> {
        let until = (start == Start::From(0)).then_some(10);
        self.repeat(&format!("query for {what}"), sessions, is_cold, |session| {
            self.read(*session, start, until)
        })
    }

    /// Follows the pages, and checks each report.
    fn read(&self, session: SessionId, mut start: Start, until: Option<u64>) -> anyhow::Result<()> {
        loop {
            let query = api::ReportsQuery {
                until,
                ..start.into()
            };
            let page = self.servers[4].api.page(session, query)?;
            let is_right =
                |report: &api::Report| report.payload[..] == payload(session, report.seq);
            let last = page
                .reports
                .last()
                .filter(|_| page.reports.iter().all(is_right));
            let next = last.context("a wrong answer")?.seq + 1;
            if next >= until.unwrap_or(u64::MAX).min(page.end) {
                return Ok(());
            }
            start = Start::From(next);
        }
    }

    fn repeat<T>(
        &self,
        what: &str,
        subjects: impl Iterator<Item = T>,
        is_cold: bool,
        ask: impl Fn(T) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut costs = Vec::new();
        for subject in subjects.take(QUERIES) {
            for server in self.servers.iter().filter(|_| is_cold) {
                uncache(&server.machine.locked().disk.data_dir().join("shards"))?;
            }
            // Or each would come at the same point of the servers' batch interval.
            thread::sleep(POLL.mul_f64(rand::random()));
            let began = Reading::of(self.group);
            ask(subject).with_context(|| what.to_owned())?;
            costs.push(began.until_now(self.group));
        }
        let times = costs.iter().map(|it| it.span.end - it.span.start);
        println!(
            "{what}{}: {}; the median took {}, and the most was {} requests to the store",
            if is_cold { ", page cache emptied" } else { "" },
            spread(times.collect()),
            Cost::median(&costs),
            costs.iter().map(|it| it.requests).max().unwrap_or(0),
        );
        Ok(())
    }

    fn log(&self) -> LogId {
        LogId::Shard(self.sessions[PARKED].prefix().root())
    }

    fn on_disk(&self, server: &Server) -> Option<storage::ReplicaStatus> {
        server
            .api
            .counters()
            .ok()?
            .storage
            .replicas
            .into_iter()
            .find(|replica| replica.log == self.log())
    }

    fn log_status(&self) -> Option<api::LogStatus> {
        self.servers[4]
            .api
            .status()
            .ok()?
            .logs
            .into_iter()
            .find(|(log, _)| *log == self.log())?
            .1
    }

    fn is_whole(&self) -> bool {
        self.log_status().is_some_and(|seen| {
            let followers = seen
                .replica
                .followers
                .iter()
                .filter(|it| it.live && it.recovered && it.caught_up);
            seen.replica.recovered && followers.count() == 4 && seen.history.segments_to_repair == 0
        })
    }
}

fn segments_after(flushes: u64) -> u64 {
    flushes / FLUSHES_IN_A_SEGMENT + flushes % FLUSHES_IN_A_SEGMENT
}

fn uncache(path: &Path) -> anyhow::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| uncache(&entry?.path()));
    }
    // A running server may have deleted it since it was listed.
    Ok(File::open(path).map_or(Ok(()), |file| host::drop_from_page_cache(&file))?)
}

fn wait_until(what: &str, holds: impl Fn() -> bool) -> anyhow::Result<()> {
    let began = Instant::now();
    while !holds() {
        ensure!(
            began.elapsed() < TIMEOUT,
            "gave up waiting for {what}; see logs/"
        );
        thread::sleep(POLL);
    }
    Ok(())
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| {
        let time = times.get((times.len() * percent).div_ceil(100).saturating_sub(1));
        time.map_or(f64::NAN, |time| time.as_secs_f64() * 1e3)
    };
    format!(
        "p50 {:.1} ms, p99 {:.1} ms, longest {:.1} ms",
        at(50),
        at(99),
        at(100)
    )
}
