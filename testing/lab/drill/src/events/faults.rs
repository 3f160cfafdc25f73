//! The steps that befall one server, performed in order on a thread of its own, so that a slow one
//! (copying a disk, waiting for a process to die) delays no other server's.

use std::time::Duration;

use workload::{Action, Disk, Newest, Phase, SlowNet, Step, StopHow};

use super::{Spawner, Stage};
use crate::{Locked, group::Server, needs::undoes_unsynced_writes};

/// A server's counters are read this long before it is stopped, and what it sends after its last answer goes
/// uncounted. The earlier call is for one that is too busy to answer the later in time.
const LAST_CALLS: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(100)];

/// The effects on one server of which the newest wins.
#[derive(Default)]
struct Settings {
    sync_delay: Newest<Duration>,
    slow_net: Newest<SlowNet>,
    clock_offset_s: Newest<f64>,
}

impl<'env> Stage<'env> {
    pub(super) fn befall(
        &'env self,
        server: &'env Server,
        steps: Vec<Step>,
        spawner: Spawner<'_, 'env>,
    ) -> anyhow::Result<()> {
        let mut settings = Settings::default();
        for Step { at, run, phase, .. } in steps {
            let action = &self.timeline.event_of(run).action;
            if let Action::Starve { share } = *action {
                if phase == Phase::Begin {
                    self.starve(server, run, at, share)?;
                }
                continue;
            }
            let is_stop = matches!((action, phase), (Action::Stop { .. }, Phase::Begin));
            for ahead in LAST_CALLS {
                if is_stop && self.clock.now() + ahead < at && self.clock.sleep_until(at - ahead) {
                    server.ask_counters(ahead);
                }
            }
            if !self.clock.sleep_until(at) {
                break;
            }
            match (action, phase) {
                (Action::Rekey, _) => spawner.hire(move || self.rekey(run, server)),
                (Action::Remove, _) => spawner.hire(move || self.drain_and_remove(run, server)),
                (Action::Upgrade, _) => self.upgrade(run, server)?,
                (_, Phase::RemoveDead) => spawner.hire(move || self.remove(run, server)),
                _ => self.strike(server, run, phase, &mut settings)?,
            }
            if let Action::Add { .. } = action {
                self.remote.add_server(server.for_load());
                spawner.hire(move || self.join(run, server));
            }
        }
        Ok(())
    }

    fn strike(
        &self,
        server: &Server,
        run: usize,
        phase: Phase,
        settings: &mut Settings,
    ) -> anyhow::Result<()> {
        let event = self.timeline.event_of(run);
        let mut machine = server.machine.locked();
        if machine.is_retired() {
            return Ok(());
        }
        let dials = || server.dials.as_ref().expect("`Needs` saw this event");
        let old_disk = format!("old-{run}");
        let what = match (&event.action, phase) {
            (Action::Add { .. }, _) => {
                machine.start(self.group.scratch)?;
                "started, empty".to_owned()
            }
            (Action::Stop { .. }, Phase::CopyDisk) => machine
                .copy_disk(&old_disk)
                .map(|()| "had its disk copied")?
                .to_owned(),
            (&Action::Stop { how, .. }, Phase::Begin) => {
                self.surveys.before_stop(run);
                if how == StopHow::Term {
                    machine.terminate(self.workload.cluster.stop_grace)
                } else {
                    machine.kill()
                }?;
                if how == StopHow::Power {
                    machine.lose_memory()?;
                }
                if undoes_unsynced_writes(event) {
                    machine.disk.lose_power()?;
                }
                let what = match how {
                    StopHow::Term => "was told to stop",
                    StopHow::Kill => "was killed",
                    StopHow::Power => "lost power",
                };
                self.logbook
                    .changed(run, format!("server {} {what}", server.name));
                return self.surveys.after_stop(run, &mut machine, self.group);
            }
            (Action::Stop { disk, .. }, _) => {
                machine.kill()?;
                let with = match disk {
                    Disk::Kept => "its own",
                    Disk::Empty => machine.disk.wipe().map(|()| "an empty")?,
                    Disk::Old { .. } => machine.disk.roll_back(&old_disk).map(|()| "an old")?,
                };
                machine.start(self.group.scratch)?;
                format!("restarted with {with} disk")
            }
            (Action::Pause, Phase::Begin) => {
                machine.set_paused(true).map(|()| "paused")?.to_owned()
            }
            (Action::Pause, _) => machine.set_paused(false).map(|()| "resumed")?.to_owned(),
            (&Action::SlowDisk { sync }, _) => {
                let delay = settle(&mut settings.sync_delay, run, phase, sync);
                dials().delay_syncs(delay);
                format!("takes {delay:?} longer to sync")
            }
            (&Action::SlowNet(slow), _) => {
                let slow = settle(&mut settings.slow_net, run, phase, slow);
                server
                    .slowed
                    .as_ref()
                    .expect("`Needs` saw this event")
                    .uplink
                    .set(slow);
                let rate = slow
                    .mbit_s
                    .map_or("full speed".into(), |mbit_s| format!("{mbit_s} Mbit/s"));
                format!("sends {:?} late, at {rate}", slow.delay)
            }
            (&Action::Clock { offset_s, .. }, _) => {
                let offset_s = settle(&mut settings.clock_offset_s, run, phase, offset_s);
                dials().step_clock(offset_s);
                format!("has a wall clock {offset_s:+} s from true")
            }
            (other, _) => unreachable!("{other:?} does not befall single servers"),
        };
        self.logbook
            .changed(run, format!("server {} {what}", server.name));
        Ok(())
    }
}

/// Begins or undoes one run's effect, and returns the one that then holds.
fn settle<T: Copy + Default>(active: &mut Newest<T>, run: usize, phase: Phase, effect: T) -> T {
    if phase == Phase::Begin {
        active.begin(run, effect)
    } else {
        active.undo(run)
    }
    active.current().copied().unwrap_or_default()
}
