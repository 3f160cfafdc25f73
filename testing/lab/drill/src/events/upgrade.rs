//! A rolling upgrade, by the commands that `docs/upgrading.md` gives.

use std::{thread, time::Duration};

use check::record::Note;

use super::Stage;
use crate::{Locked, group::Server};

const POLL: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_secs(1);

impl Stage<'_> {
    pub(super) fn upgrade(&self, run: usize, server: &Server) -> anyhow::Result<()> {
        if !self.insist_on(&["safe-to", "stop", "--wait", &server.id.to_string()])? {
            return Ok(());
        }
        server.ask_counters(RETRY);
        (server.machine.locked()).terminate(self.workload.cluster.stop_grace)?;
        self.logbook
            .changed(run, format!("server {} was told to stop", server.name));
        while !server.machine.locked().has_exited()? {
            thread::sleep(POLL);
        }
        self.group.install_new_release(server.id)?;
        server.machine.locked().start(self.group.scratch)?;
        self.logbook
            .changed(run, format!("server {} was upgraded", server.name));
        Ok(())
    }

    pub(super) fn finalise(&self, run: usize, at: Duration) -> anyhow::Result<()> {
        if self.clock.sleep_until(at)
            && self.insist_on(&["upgrade", "--finalise", "--unprotected"])?
        {
            self.logbook
                .changed(run, "the upgrade was finalised".to_owned());
        }
        Ok(())
    }

    /// Runs a command of the new release until it succeeds. Returns whether it did so before the run ended.
    fn insist_on(&self, arguments: &[&str]) -> anyhow::Result<bool> {
        let mut process = self.group.start_command(arguments)?;
        while self.clock.sleep_until(self.clock.now() + POLL) {
            match process.ended()? {
                Some(status) if status.success() => return Ok(true),
                Some(_) if self.clock.sleep_until(self.clock.now() + RETRY) => {
                    process = self.group.start_command(arguments)?
                }
                _ => {}
            }
        }
        process.kill()?;
        self.logbook.note(Note::Unfinished {
            command: format!("{}: see logs/{}.log", arguments.join(" "), arguments[0]),
        });
        Ok(false)
    }
}
