//! What stands in for one server's machine: its disk, and each process that runs on it in turn.

use std::{
    fs,
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use super::disk::Disk;
use crate::host::{Process, Scratch, remove_if_present};

pub struct Machine {
    pub disk: Disk,
    /// What the server keeps in the machine's memory.
    runtime_dir: PathBuf,
    command: Command,
    log: PathBuf,
    process: Option<Process>,
    state: State,
    /// By the processes that have ended.
    spent: Spent,
    /// By the present one, when it was last asked.
    sent: Sent,
    /// Set when a process is found to have exited by itself, until that is reported.
    unasked_exit: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Paused,
    Terminating { kill_at: Instant },
    Stopped,
    Retired,
}

/// Totals since the machine first started.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
    pub written_bytes: u64,
    pub sent: Sent,
}

/// To other servers.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub messages: u64,
    pub bytes: u64,
    pub between_sites: api::BetweenSites,
}

impl Spent {
    /// The peak is left as it is: memory that was taken earlier still counts.
    pub fn since(self, earlier: Self) -> Self {
        let sent = Sent {
            messages: self.sent.messages.saturating_sub(earlier.sent.messages),
            bytes: self.sent.bytes.saturating_sub(earlier.sent.bytes),
            between_sites: api::BetweenSites::from_fn(|it| {
                self.sent.between_sites[it].saturating_sub(earlier.sent.between_sites[it])
            }),
        };
        let written_bytes = self.written_bytes.saturating_sub(earlier.written_bytes);
        Self {
            cpu: self.cpu.saturating_sub(earlier.cpu),
            written_bytes,
            sent,
            ..self
        }
    }
}

impl Machine {
    pub fn new(disk: Disk, runtime_dir: PathBuf, command: Command, log: PathBuf) -> Self {
        let (spent, sent) = Default::default();
        Self {
            disk,
            runtime_dir,
            command,
            log,
            process: None,
            state: State::Stopped,
            spent,
            sent,
            unasked_exit: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.state == State::Running
    }

    pub fn is_retired(&self) -> bool {
        self.state == State::Retired
    }

    pub fn start(&mut self, scratch: &Scratch) -> anyhow::Result<()> {
        self.process = Some(Process::start(scratch, &mut self.command, &self.log)?);
        self.state = State::Running;
        Ok(())
    }

    /// It is killed if it still runs after `grace`.
    pub fn terminate(&mut self, grace: Duration) -> anyhow::Result<()> {
        self.watch()?;
        if let Some(process) = &mut self.process {
            process.terminate()?;
            self.state = State::Terminating {
                kill_at: Instant::now() + grace,
            };
        }
        Ok(())
    }

    pub fn has_exited(&mut self) -> anyhow::Result<bool> {
        self.watch().map(|()| self.process.is_none())
    }

    pub fn kill(&mut self) -> anyhow::Result<()> {
        self.watch()?;
        self.process.as_mut().map(Process::kill).transpose()?;
        self.bury();
        Ok(())
    }

    /// The process must have been killed.
    pub fn lose_memory(&self) -> anyhow::Result<()> {
        Ok(remove_if_present(&self.runtime_dir)?)
    }

    pub fn set_paused(&mut self, paused: bool) -> anyhow::Result<()> {
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        if paused {
            process.pause()
        } else {
            process.resume()
        }?;
        self.state = if paused {
            State::Paused
        } else {
            State::Running
        };
        Ok(())
    }

    /// Copies the disk as it is at one instant.
    pub fn copy_disk(&mut self, label: &str) -> anyhow::Result<()> {
        let mut frozen = self
            .process
            .as_mut()
            .filter(|_| self.state != State::Paused);
        frozen.as_mut().map(|process| process.pause()).transpose()?;
        self.disk.copy_aside(label)?;
        Ok(frozen.map_or(Ok(()), Process::resume)?)
    }

    /// Kills it and deletes its disk, for good.
    pub fn retire(&mut self) -> anyhow::Result<()> {
        self.kill()?;
        self.state = State::Retired;
        self.disk.wipe()
    }

    /// Notices an exit, and kills a server that has outstayed its SIGTERM.
    pub fn watch(&mut self) -> anyhow::Result<()> {
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        let kill_at = if let State::Terminating { kill_at } = self.state {
            Some(kill_at)
        } else {
            None
        };
        if kill_at.is_some_and(|at| at <= Instant::now()) {
            process.kill()?;
        }
        let Some(status) = process.ended()? else {
            return Ok(());
        };
        // Being asked to stop is no excuse for crashing.
        let crashed = status
            .signal()
            .is_some_and(|signal| ![libc::SIGTERM, libc::SIGKILL].contains(&signal));
        if kill_at.is_none() || crashed {
            self.unasked_exit = Some(format!(
                "{status}; {} ends: {}",
                self.log.display(),
                self.last_words()
            ));
        }
        self.bury();
        Ok(())
    }

    pub fn take_unasked_exit(&mut self) -> Option<String> {
        self.unasked_exit.take()
    }

    pub fn set_sent(&mut self, sent: Sent) {
        if self.process.is_some() {
            self.sent = sent;
        }
    }

    pub fn spent(&mut self) -> Spent {
        let usage = self
            .process
            .as_mut()
            .map(Process::usage)
            .unwrap_or_default();
        let Spent {
            cpu,
            peak_rss_bytes,
            written_bytes,
            sent,
        } = self.spent;
        Spent {
            cpu: cpu + usage.cpu,
            peak_rss_bytes: peak_rss_bytes.max(usage.peak_rss_bytes),
            written_bytes: written_bytes + usage.written_bytes,
            sent: Sent {
                messages: sent.messages + self.sent.messages,
                bytes: sent.bytes + self.sent.bytes,
                between_sites: api::BetweenSites::from_fn(|it| {
                    sent.between_sites[it] + self.sent.between_sites[it]
                }),
            },
        }
    }

    fn bury(&mut self) {
        self.spent = self.spent();
        self.sent = Sent::default();
        if self.process.take().is_some() {
            self.state = State::Stopped;
        }
    }

    /// Three lines hold a panic's place, its message and the note that follows.
    fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines = Vec::from_iter(log.lines().filter(|line| !line.is_empty()));
        lines[lines.len().saturating_sub(3)..].join(" / ")
    }
}
