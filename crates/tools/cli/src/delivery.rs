//! Where `feed` sends reports, and when it may believe that they have arrived.
//!
//! A cursor may pass only reports that would outlive the death of whoever takes them. A write into a
//! pipe proves nothing: the reports may be in the pipe, or in the reader's memory, when it dies.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt},
    },
    process::{Child, Command, Stdio},
};

use anyhow::{Context, ensure};

use crate::rotated_file::RotatedFile;

/// `PIPE_BUF` on Linux: a pipe takes a write of up to this much whole, or not at all. A line has under 2,000 bytes.
const ATOMIC_WRITE_BYTES: usize = 4096;

pub enum Delivery {
    /// Standard output is a pipe, a terminal or the like, which can confirm nothing.
    Stream(File),
    /// Standard output is a file, and syncing it confirms what has been written.
    File(RotatedFile),
    /// Likewise, but it had no path that we could see, so there is none to watch.
    UnnamedFile(File),
    /// Standard output is a file that was deleted while whoever started us held it open.
    DeletedFile(File),
    /// A shell command is run for each batch, and confirms it by exiting with status 0.
    Command {
        line: String,
        running: Option<Child>,
    },
}

impl Delivery {
    /// For a feed, which may be given a command to run, and may keep cursors.
    pub fn of_feed(exec: Option<String>, keeps_cursors: bool) -> anyhow::Result<Self> {
        let delivery = exec.map_or_else(Self::to_stdout, |line| Ok(Self::to_command(line)))?;
        ensure!(
            !(keeps_cursors && matches!(delivery, Self::DeletedFile(_))),
            "the output's file has been deleted, so nothing was read; open it again for each run, with `>> FILE` inside any loop"
        );
        Ok(delivery)
    }

    pub fn to_command(line: String) -> Self {
        Self::Command {
            line,
            running: None,
        }
    }

    pub fn to_stdout() -> io::Result<Self> {
        let mut out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let metadata = out.metadata()?;
        if !metadata.is_file() {
            return Ok(Self::Stream(out));
        }
        // A crash can leave half a line, which would swallow the first report that is appended to it.
        if metadata
            .len()
            .checked_sub(1)
            .is_some_and(|last| byte_of_stdout(last).ok() != Some(b'\n'))
        {
            out.write_all(b"\n")?;
        }
        let path = fs::read_link("/proc/self/fd/1").unwrap_or_default();
        // One that never had a name is meant to be read back by whoever holds it. Linux calls it after its inode.
        let never_had_one = path.ends_with(format!("#{} (deleted)", metadata.ino()))
            || path.to_string_lossy().starts_with("/memfd:");
        if metadata.nlink() == 0 && !never_had_one {
            return Ok(Self::DeletedFile(out));
        }
        let named = RotatedFile::already_open(out.try_clone()?, path);
        Ok(match named.is_in_place() {
            true => Self::File(named),
            false => Self::UnnamedFile(out),
        })
    }

    pub fn can_confirm(&self) -> bool {
        !matches!(self, Self::Stream(_) | Self::DeletedFile(_))
    }

    pub fn write(&mut self, lines: &[u8]) -> anyhow::Result<()> {
        match self {
            _ if lines.is_empty() => Ok(()),
            Self::Stream(out) => Ok(write_whole_lines(out, lines)?),
            Self::File(out) => out.append(lines).with_context(|| unwritten(out)),
            Self::UnnamedFile(out) | Self::DeletedFile(out) => Ok(out.write_all(lines)?),
            Self::Command { line, running } => {
                let child = match running {
                    Some(child) => child,
                    None => running.insert(start(line)?),
                };
                let written = write_whole_lines(child.stdin.as_mut().expect("it is piped"), lines);
                written
                    .ok()
                    .with_context(|| format!("`{line}` did not read all its reports; {RERUN}"))
            }
        }
    }

    /// Ends a batch, and returns whether all that has been written is now known to have arrived.
    pub fn confirm(&mut self) -> anyhow::Result<bool> {
        match self {
            Self::Stream(_) | Self::DeletedFile(_) => return Ok(false),
            Self::File(out) => out.sync().with_context(|| unwritten(out))?,
            Self::UnnamedFile(out) => out.sync_data().context("cannot sync the output")?,
            Self::Command { line, running } => {
                // Waiting closes its input first.
                if let Some(status) = running.take().map(|mut child| child.wait()).transpose()? {
                    ensure!(status.success(), "`{line}` failed ({status}); {RERUN}");
                }
            }
        }
        Ok(true)
    }
}

const RERUN: &str = "no cursor has passed that batch, so the next run gives it again";

fn unwritten(file: &RotatedFile) -> String {
    format!("cannot write {}; {RERUN}", file.path().display())
}

/// If we are killed, the reader sees an ordinary end of its input, so that must never come within a line.
fn write_whole_lines(pipe: &mut impl Write, mut lines: &[u8]) -> io::Result<()> {
    while !lines.is_empty() {
        let most = &lines[..lines.len().min(ATOMIC_WRITE_BYTES)];
        let last_end = most.iter().rposition(|&byte| byte == b'\n');
        let (whole, rest) = lines.split_at(last_end.map_or(most.len(), |it| it + 1));
        pipe.write_all(whole)?;
        lines = rest;
    }
    Ok(())
}

fn start(line: &str) -> anyhow::Result<Child> {
    let started = Command::new("/bin/sh")
        .args(["-c", line])
        .stdin(Stdio::piped())
        .spawn();
    started.with_context(|| format!("cannot run `{line}`"))
}

/// The shell opened it only for writing, so it is opened again.
fn byte_of_stdout(offset: u64) -> io::Result<u8> {
    let mut byte = [0];
    File::open("/dev/stdout")?
        .read_exact_at(&mut byte, offset)
        .map(|()| byte[0])
}
