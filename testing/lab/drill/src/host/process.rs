//! One child process: its signals, its end, and what it cost.

use std::{
    fs::{self, File},
    io,
    os::unix::process::ExitStatusExt,
    path::Path,
    process::{Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::Context;

use super::{Scratch, sys};

pub struct Process {
    pid: libc::pid_t,
    /// Once this is set the pid may be someone else's, and is not used again.
    ended: Option<ExitStatus>,
    usage: Usage,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
    /// To storage, counted as pages are dirtied.
    pub written_bytes: u64,
}

impl Usage {
    /// Of this process.
    pub fn own() -> Self {
        Process {
            pid: std::process::id() as libc::pid_t,
            ended: None,
            usage: Self::default(),
        }
        .usage()
    }
}

impl Process {
    /// Starts `command` with its output appended to `log`.
    pub fn start(scratch: &Scratch, command: &mut Command, log: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let child = scratch
            .spawn(command)
            .with_context(|| format!("cannot start {command:?}"))?;
        Ok(Self {
            pid: child.id() as libc::pid_t,
            ended: None,
            usage: Usage::default(),
        })
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> io::Result<Option<ExitStatus>> {
        self.wait(libc::WNOHANG)?;
        Ok(self.ended)
    }

    pub fn terminate(&mut self) -> io::Result<()> {
        self.signal(libc::SIGTERM)
    }

    /// Returns once it is gone, and its files and ports are free.
    pub fn kill(&mut self) -> io::Result<()> {
        self.signal(libc::SIGKILL)?;
        self.wait(0)
    }

    /// Returns once every thread has stopped, so that its files are at rest.
    pub fn pause(&mut self) -> io::Result<()> {
        self.signal(libc::SIGSTOP)?;
        self.wait(libc::WUNTRACED)
    }

    pub fn resume(&mut self) -> io::Result<()> {
        self.signal(libc::SIGCONT)
    }

    /// What it has used since it started.
    pub fn usage(&mut self) -> Usage {
        if self.ended.is_none() {
            self.usage.cpu = sys::cpu_time(self.pid).unwrap_or(self.usage.cpu);
            self.usage.peak_rss_bytes = self.peak_rss_bytes().unwrap_or(self.usage.peak_rss_bytes);
            self.usage.written_bytes = self
                .read_proc("io", "write_bytes:")
                .unwrap_or(self.usage.written_bytes);
        }
        self.usage
    }

    /// `wait4` gives a peak too, but that one starts from the size of the drill itself.
    fn peak_rss_bytes(&self) -> Option<u64> {
        Some(self.read_proc("status", "VmHWM:")? * 1024)
    }

    /// The number after `label` in one of the process's files in `/proc`.
    fn read_proc(&self, file: &str, label: &str) -> Option<u64> {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.pid)).ok()?;
        text.lines()
            .find_map(|line| line.strip_prefix(label))?
            .split_whitespace()
            .next()?
            .parse()
            .ok()
    }

    fn signal(&mut self, signal: libc::c_int) -> io::Result<()> {
        // This may be the last chance to read its peak memory, and what it wrote.
        self.usage();
        if self.ended.is_some() {
            Ok(())
        } else {
            sys::kill(self.pid, signal)
        }
    }

    fn wait(&mut self, flags: libc::c_int) -> io::Result<()> {
        if self.ended.is_none()
            && let Some((status, cpu)) = sys::wait(self.pid, flags)?
            && status.stopped_signal().is_none()
        {
            self.ended = Some(status);
            self.usage.cpu = cpu;
        }
        Ok(())
    }
}
