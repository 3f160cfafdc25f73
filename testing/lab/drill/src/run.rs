//! One run: found a group, play the workload against it, read everything back, and judge.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use check::{
    Verdict,
    record::{Note, Usage},
};
use load::{Drained, Fleet, Remote, Slice};
use workload::{Timeline, Workload};

use crate::{
    driver::{Stopwatch, with_progress},
    events::{Clock, Spawner, Stage, Work},
    group::{Founding, Group, Spent},
    host::{PrivateMounts, PrivateNetwork, Scratch, disk_totals},
    logbook::Logbook,
    names::enroller,
    needs::Needs,
    survey::{Surveys, compact_history},
};

/// The exit code for a run that says nothing about the servers, either way.
pub const CANNOT_RUN: u8 = 2;

/// Lets every thread be waiting for time 0 before it comes.
pub const LEAD_IN: Duration = Duration::from_millis(500);

const WATCH_EVERY: Duration = Duration::from_millis(100);
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// How evenly the servers share the work is judged over this much of the end, when a group that grew has settled.
const LATE_SPAN: Duration = Duration::from_secs(20);

pub struct Drill {
    pub workload: Workload,
    /// Gets `result.json`, `report.html`, `logs/` and `record/`, and holds the servers' disks meanwhile.
    pub out: PathBuf,
    pub keep_record: bool,
    /// The `wrenfield` binary whose servers are tried.
    pub program: PathBuf,
    /// That of the previous release. A workload with an `upgrade` begins on it.
    pub previous: Option<PathBuf>,
}

impl Drill {
    /// Call it once, early in a process of its own: it takes over signals, panics and perhaps mounts and the network.
    pub fn run(&self) -> anyhow::Result<Verdict> {
        let timeline = self.workload.timeline();
        let needs = Needs::of(&self.workload, &timeline)?;
        let mounts = (!needs.volumes.is_empty())
            .then(PrivateMounts::enter)
            .transpose()?;
        let private_network = self
            .workload
            .wan
            .is_some()
            .then(PrivateNetwork::enter)
            .transpose()?;
        let scratch = Scratch::create(&self.out)?;
        scratch.sweep_on_abrupt_exit(CANNOT_RUN)?;
        self.forget_last_run()?;

        eprintln!(
            "starting {} servers for {:?}",
            needs.initial_voters, self.workload.name
        );
        let began = Instant::now();
        let (workload, program, logs) = (&self.workload, &self.program, &self.out.join("logs"));
        let group = Group::start(&Founding {
            workload,
            needs: &needs,
            mounts,
            private_network,
            scratch: &scratch,
            program,
            previous: self.previous.as_deref(),
            logs,
        })?;
        eprintln!("the group is ready after {:.1?}", began.elapsed());

        // It is moved out only when whole, so that an interrupted run leaves none.
        let mut record = scratch.dir().join("record");
        self.record(&group, &timeline, Surveys::plan(&timeline, &needs), &record)?;
        if self.keep_record {
            let kept = self.out.join("record");
            fs::rename(&record, &kept)
                .with_context(|| format!("cannot keep the record in {}", kept.display()))?;
            record = kept;
        }
        eprintln!("judging the record");
        let mut stopwatch = Stopwatch::start();
        let verdict = check::judge(&[&record])?;
        stopwatch.lap("judging");
        verdict.write(&self.out)?;
        Ok(verdict)
    }

    /// A script must never take an earlier run's result for this one's.
    fn forget_last_run(&self) -> anyhow::Result<()> {
        for file in ["result.json", "report.html"].map(|name| self.out.join(name)) {
            file.exists().then(|| fs::remove_file(file)).transpose()?;
        }
        let record = self.out.join("record");
        if record.join(check::record::WORKLOAD_FILE).exists() {
            fs::remove_dir_all(record)?;
        }
        Ok(())
    }

    fn record(
        &self,
        group: &Group,
        timeline: &Timeline,
        surveys: Surveys,
        record: &Path,
    ) -> anyhow::Result<()> {
        let logbook = Logbook::create(record, "servers", &self.workload)?;
        logbook.note(Note::Founded);
        let (remote, mut stopwatch) = (Remote::default(), Stopwatch::start());
        let setup = load::Setup {
            workload: &self.workload,
            timeline,
            slice: Slice::WHOLE,
            router_control: group.router_control(),
            servers: self
                .workload
                .cluster
                .servers()
                .map(|name| group.servers[&name].for_load())
                .collect(),
            enroll: &enroller(&group.authority, &self.workload, "vehicle".to_owned()),
            record,
            remote: remote.clone(),
        };
        let fleet = with_progress(&remote, Instant::now(), || Fleet::prepare(setup));
        // A server that died meanwhile explains a failure better than the load can.
        group.watch(&logbook)?;
        let fleet = fleet?;
        stopwatch.lap("setting up");

        group.ask_counters();
        let clock = Clock::starting_at(Instant::now() + LEAD_IN);
        eprintln!("playing {:?} of workload", self.workload.duration);
        let stage = Stage {
            workload: &self.workload,
            timeline,
            group,
            remote: &remote,
            logbook: &logbook,
            surveys: &surveys,
            clock: &clock,
        };
        stage.note_leaders(LEAD_IN / 2);
        let (drained, [at_zero, at_end]) =
            with_progress(&remote, clock.zero, || self.play(fleet, &stage))?;
        stopwatch.lap("playing");

        eprintln!("reading sessions back, and then the disks");
        let requests = || group.store.as_ref().map(|store| store.requests());
        let (archived_bytes, requests_before) = (group.archived_bytes(), requests());
        with_progress(&remote, clock.zero, || drained.audit())?;
        stopwatch.lap("the audit");
        if let Some((before, after)) = requests_before.zip(requests()) {
            let (mib, by_audit) = (archived_bytes >> 20, after - before);
            eprintln!(
                "the archive held {mib} MiB after {before} requests, and the audit made {by_audit} more"
            );
        }
        let is_repaired = compact_history(group);
        // Work that was put off beyond the drain is no saving, so what is written, or copied for a compaction,
        // counts until now.
        group.ask_counters();
        let at_rest = group.spent();
        let histories = surveys.finish(group, is_repaired, &logbook)?;
        stopwatch.lap("compacting and reading the disks");
        for (nth, &server) in group.servers.keys().enumerate() {
            let Spent {
                cpu,
                peak_rss_bytes,
                sent,
                ..
            } = at_end[nth].since(at_zero[nth]);
            let (until_rest, mut between_sites) =
                (at_rest[nth].since(at_zero[nth]), sent.between_sites);
            between_sites[api::Purpose::Compaction] =
                until_rest.sent.between_sites[api::Purpose::Compaction];
            let history = histories.get(&server).copied().unwrap_or_default();
            logbook.note(Note::Usage(Usage {
                server,
                cpu_us: cpu.as_micros().try_into()?,
                peak_rss_bytes,
                peer_messages: sent.messages,
                peer_bytes: sent.bytes,
                between_sites,
                history_bytes: history.bytes,
                history_reports: history.reports,
                written_bytes: Some(until_rest.written_bytes),
                stored_bytes: Some(history.stored_bytes),
            }));
        }
        Ok(logbook.finish()?)
    }

    /// From time 0 to the end of the drain. Also returns what each server had used at those two times.
    fn play<'a>(
        &self,
        fleet: Fleet<'a>,
        stage: &Stage,
    ) -> anyhow::Result<(Drained<'a>, [Vec<Spent>; 2])> {
        let work = Work::default();
        thread::scope(|scope| {
            let load = scope.spawn(|| fleet.run(stage.clock.zero.into()));
            stage.clock.sleep_until(Duration::ZERO);
            let before = stage.group.spent();
            stage.perform(Spawner { scope, work: &work });

            let watched = self.watch(stage, &work, || load.is_finished());
            stage.clock.end();
            watched.inspect_err(|_| stage.remote.interrupt())?;
            note_site_links(stage)?;
            stage.group.ask_counters();
            let after = stage.group.spent();
            stage.note_leaders(SAMPLE_EVERY);
            Ok((
                load.join().expect("a panic ends the drill")?,
                [before, after],
            ))
        })
    }

    /// Returns when the load has drained, and every command has finished or run out of time.
    fn watch(
        &self,
        stage: &Stage,
        work: &Work,
        has_drained: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let deadline = self.workload.duration + self.workload.drain;
        let mut sample_at = Duration::ZERO;
        let late = [
            self.workload.duration.saturating_sub(LATE_SPAN),
            self.workload.duration,
        ];
        let mut spent = Vec::new();
        loop {
            stage.group.watch(stage.logbook)?;
            if late
                .get(spent.len())
                .is_some_and(|&at| stage.clock.now() >= at)
            {
                spent.push(stage.group.spent());
                if let [before, after] = &spent[..] {
                    note_late_cpu(stage, before, after);
                }
            }
            if stage.clock.now() >= sample_at {
                sample_at += SAMPLE_EVERY;
                note_site_links(stage)?;
                disk_totals(&self.out)
                    .into_iter()
                    .for_each(|totals| stage.logbook.note(Note::Disk(totals)));
            }
            let may_end = work.is_done()? || stage.clock.now() >= deadline;
            // A load that ends early has failed, and there is no point in the rest.
            if has_drained() && (may_end || stage.clock.now() < self.workload.duration) {
                return Ok(());
            }
            thread::sleep(WATCH_EVERY);
        }
    }
}

fn note_site_links(stage: &Stage) -> anyhow::Result<()> {
    if let Some(wan) = &stage.group.wan {
        stage.logbook.note(Note::Wan(wan.totals()?));
    }
    Ok(())
}

fn note_late_cpu(stage: &Stage, before: &[Spent], after: &[Spent]) {
    for (nth, &server) in stage.group.servers.keys().enumerate() {
        let cpu_us = after[nth].since(before[nth]).cpu.as_micros() as u64;
        if cpu_us > 0 {
            stage.logbook.note(Note::LateCpu { server, cpu_us });
        }
    }
}
