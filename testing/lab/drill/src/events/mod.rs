//! The servers' side of the timeline. The load performs the rest: all that befalls vehicles, and attacks.

mod clock;
mod commands;
mod faults;
mod leaders;
mod mail;
mod site_links;
mod starvation;
mod upgrade;

use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread::Scope,
};

use workload::{Action, ClockOf, Event, Phase, ServerName, Step, Target, Timeline, Workload};

use crate::{Locked, group::Group, logbook::Logbook, network::Cut, survey::Surveys};
pub use clock::Clock;
pub use commands::Operator;

/// Everything that a step may act on.
pub struct Stage<'a> {
    pub workload: &'a Workload,
    pub timeline: &'a Timeline,
    pub group: &'a Group<'a>,
    pub remote: &'a load::Remote,
    pub logbook: &'a Logbook,
    pub surveys: &'a Surveys,
    pub clock: &'a Clock,
}

/// How the threads that perform the steps are getting on.
#[derive(Default)]
pub struct Work {
    unfinished: AtomicUsize,
    /// The first step that could not be performed.
    error: Mutex<Option<anyhow::Error>>,
}

/// Starts threads whose work counts towards a [`Work`].
#[derive(Clone, Copy)]
pub struct Spawner<'scope, 'env> {
    pub scope: &'scope Scope<'scope, 'env>,
    pub work: &'env Work,
}

impl<'env> Stage<'env> {
    /// Returns at once. The threads end when their steps do, or soon after the clock does.
    pub fn perform(&'env self, spawner: Spawner<'_, 'env>) {
        let mut by_server = BTreeMap::<ServerName, Vec<Step>>::new();
        let (mut partitions, mut archive_outages, mut link_changes) =
            (Vec::new(), Vec::new(), Vec::new());
        for step in self.timeline.steps(befalls_servers) {
            match step.target {
                Target::Server(name) => by_server.entry(name).or_default().push(step),
                _ if self.timeline.event_of(step.run).action == Action::ArchiveDown => {
                    archive_outages.push(step)
                }
                _ if matches!(self.timeline.event_of(step.run).action, Action::Wan { .. }) => {
                    link_changes.push(step)
                }
                _ if self.timeline.event_of(step.run).action == Action::Finalise => {
                    spawner.hire(move || self.finalise(step.run, step.at))
                }
                _ => partitions.push(step),
            }
        }
        for (name, steps) in by_server {
            spawner.hire(move || self.befall(&self.group.servers[&name], steps, spawner));
        }
        spawner.hire(move || self.shape_site_links(link_changes));
        if let Some(mail) = self.workload.mail {
            spawner.hire(move || mail::play(self, mail));
        }
        spawner.hire(move || self.note_leaders_before_faults());
        spawner.hire(move || self.partition(partitions));
        spawner.hire(move || self.silence_the_archive(archive_outages));
    }

    fn silence_the_archive(&self, steps: Vec<Step>) -> anyhow::Result<()> {
        for Step { run, phase, .. } in steps
            .into_iter()
            .take_while(|step| self.clock.sleep_until(step.at))
        {
            let store = self.group.store.as_ref().expect("the workload was checked");
            let what = if phase == Phase::Begin {
                store.begin_outage();
                "stopped answering"
            } else {
                store.end_outage();
                "answers again"
            };
            self.logbook.changed(run, format!("the archive {what}"));
        }
        Ok(())
    }

    fn partition(&self, steps: Vec<Step>) -> anyhow::Result<()> {
        let mut active = BTreeMap::<usize, Vec<Cut>>::new();
        for Step { run, phase, .. } in steps
            .into_iter()
            .take_while(|step| self.clock.sleep_until(step.at))
        {
            let sides = [
                &self.timeline.runs[run].servers,
                &self.timeline.runs[run].peers,
            ];
            let [near, far] =
                sides.map(|side| Vec::from_iter(side.iter().map(|&name| self.group.node(name))));
            let what = if phase == Phase::Begin {
                let mut cuts = vec![
                    Cut {
                        from: near.clone(),
                        to: far.clone(),
                    },
                    Cut {
                        from: far,
                        to: near,
                    },
                ];
                let one_way =
                    self.timeline.event_of(run).action == Action::Partition { one_way: true };
                cuts.truncate(if one_way { 1 } else { 2 });
                active.insert(run, cuts);
                "began"
            } else {
                active.remove(&run);
                "healed"
            };
            self.group
                .set_cuts(&Vec::from_iter(active.values().flatten()))?;
            self.logbook.changed(
                run,
                format!(
                    "partition {what}, between {} servers and {}",
                    sides[0].len(),
                    sides[1].len()
                ),
            );
        }
        Ok(())
    }
}

pub fn befalls_servers(event: &Event) -> bool {
    match event.action {
        Action::Rekey | Action::Add { .. } | Action::Remove => true,
        Action::Upgrade | Action::Finalise => true,
        Action::Stop { .. }
        | Action::Pause
        | Action::Starve { .. }
        | Action::SlowDisk { .. }
        | Action::Partition { .. } => true,
        Action::SlowNet(_) | Action::Wan { .. } | Action::ArchiveDown => true,
        Action::Clock { of, .. } => of == ClockOf::Servers,
        Action::Flap { .. } | Action::Link(_) | Action::Rebind | Action::Offline { .. } => false,
        Action::Reboot | Action::Pace { .. } | Action::Replay { .. } | Action::Junk { .. } => false,
    }
}

impl Work {
    /// Whether every job is done, or the error of one that failed.
    pub fn is_done(&self) -> anyhow::Result<bool> {
        let is_done = self.unfinished.load(SeqCst) == 0;
        self.error.locked().take().map_or(Ok(is_done), Err)
    }
}

impl<'scope> Spawner<'scope, '_> {
    pub fn hire(self, job: impl FnOnce() -> anyhow::Result<()> + Send + 'scope) {
        self.work.unfinished.fetch_add(1, SeqCst);
        self.scope.spawn(move || {
            if let Err(error) = job() {
                self.work.error.locked().get_or_insert(error);
            }
            self.work.unfinished.fetch_sub(1, SeqCst);
        });
    }
}
