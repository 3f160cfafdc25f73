//! Running the binary in a scratch directory, so that nothing outlives a test.

use std::{
    fs::{self, File},
    io::{Read, Seek, Write},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
    thread,
};

use rustix::{
    process::{Pid, Signal, kill_process},
    pty,
};
use tempfile::{NamedTempFile, TempDir};

use super::{DEADLINE, wait_for};

pub const BINARY: &str = env!("CARGO_BIN_EXE_wrenfield");

/// `wrenfield-lab`. Cargo names only this package's binaries, and builds the lab only if its tests are selected too.
pub fn lab() -> PathBuf {
    let lab = Path::new(BINARY).with_file_name("wrenfield-lab");
    assert!(
        lab.is_file(),
        "the lab is not built; run `cargo test --test processes` at the top of the repository, without -p"
    );
    lab
}

/// A user's terminal, in an empty directory. Commands find the group in its default place.
pub struct Shell {
    dir: TempDir,
    /// Where its servers keep their proofs.
    memory: TempDir,
}

/// Killed when dropped.
pub struct Process {
    line: String,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Shell {
    pub fn new() -> Self {
        let memory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
        Self {
            dir: tempfile::tempdir().unwrap(),
            memory: memory.unwrap(),
        }
    }

    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(relative)
    }

    /// A new folder whose syncs cost nothing.
    pub fn folder_in_memory(&self) -> PathBuf {
        tempfile::tempdir_in(&self.memory).unwrap().keep()
    }

    /// A reboot of that server's machine would lose this file.
    pub fn proof_file(&self, server: u16) -> PathBuf {
        let mut files = fs::read_dir(self.memory.path())
            .unwrap()
            .map(|file| file.unwrap().path());
        files
            .find(|file| {
                file.to_string_lossy()
                    .ends_with(&format!(".server-{server}"))
            })
            .unwrap()
    }

    /// `line` is the arguments, with spaces between them.
    pub fn start(&self, line: &str, input: &str) -> Process {
        self.start_with(Command::new(BINARY), line, input)
    }

    /// Likewise, for `wrenfield-lab`.
    pub fn start_lab(&self, line: &str) -> Process {
        self.start_with(Command::new(lab()), line, "")
    }

    /// `command` is to run the binary with the arguments that it is given.
    pub fn start_with(&self, mut command: Command, line: &str, input: &str) -> Process {
        let mut stdin = tempfile::tempfile().unwrap();
        stdin
            .write_all(input.as_bytes())
            .and_then(|()| stdin.rewind())
            .unwrap();
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let own_env: Vec<_> = command
            .get_envs()
            .filter_map(|(key, value)| Some((key.to_owned(), value?.to_owned())))
            .collect();
        let child = command
            .args(line.split_whitespace())
            .current_dir(self.dir.path())
            .env_clear()
            .env("RUNTIME_DIRECTORY", self.memory.path())
            .env("WRENFIELD_UNPROTECTED_STORE", "1")
            .env("WRENFIELD_NEW_LINES", "1")
            .env("WRENFIELD_ONLY_LEDGER", "1")
            // The operator's list would make up for any ending that a backup or a disk fails to carry.
            .env("WRENFIELD_ENDINGS", "/dev/null")
            .env("WRENFIELD_ABANDON_STORE", "1")
            .envs(own_env)
            .stdin(stdin)
            .stdout(File::create(&stdout).unwrap())
            .stderr(File::create(&stderr).unwrap())
            .spawn()
            .unwrap();
        Process {
            line: line.into(),
            child,
            stdout,
            stderr,
        }
    }

    /// Runs a command that must succeed, and returns its output.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let mut process = self.start(line, "");
        // Its exit code is a verdict on the group, and it has failed only if it could give none.
        if line.starts_with("status") && matches!(process.wait().code(), Some(3..=5)) {
            return process.stdout();
        }
        process.succeeds()
    }

    /// Runs a command that must succeed, and returns the little that it writes to a terminal.
    pub fn run_on_terminal(&self, line: &str) -> Vec<u8> {
        let (mut terminal, device) = terminal();
        let status = self.bare(line).stdout(device).status();
        assert!(status.unwrap().success(), "`{line}` failed");
        let mut shown = Vec::new();
        // A terminal that nobody has open ends with an error.
        terminal.read_to_end(&mut shown).ok();
        shown
    }

    /// Runs a command at a terminal where `answer` is typed. Returns whether it succeeded, and what it showed.
    pub fn answer_at_terminal(&self, line: &str, answer: &str) -> (bool, String) {
        let (mut terminal, device) = terminal();
        terminal.write_all(answer.as_bytes()).unwrap();
        let status = self
            .bare(line)
            .stdin(device.try_clone().unwrap())
            .stderr(device)
            .output()
            .unwrap()
            .status;
        let mut shown = String::new();
        terminal.read_to_string(&mut shown).ok();
        (status.success(), shown)
    }

    fn bare(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command
            .args(line.split_whitespace())
            .current_dir(self.dir.path())
            .env_clear();
        command
    }

    /// Runs a command that must fail, and returns its message.
    #[track_caller]
    pub fn refuse(&self, line: &str) -> String {
        self.start(line, "").fails()
    }
}

impl Process {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn stdout(&self) -> String {
        fs::read_to_string(&self.stdout).unwrap()
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        let what = format!("`{}` to end, after {DEADLINE:?}", self.line);
        wait_for(&what, || self.child.try_wait().unwrap())
    }

    #[track_caller]
    pub fn succeeds(&mut self) -> String {
        assert!(self.wait().success(), "`{}` failed", self.line);
        self.stdout()
    }

    /// A mistake gets one message, and no panic or backtrace.
    #[track_caller]
    pub fn fails(&mut self) -> String {
        assert_eq!(
            self.wait().code(),
            Some(1),
            "`{}` should have failed",
            self.line
        );
        let message = self.stderr();
        assert_eq!(
            message
                .lines()
                .filter(|line| line.starts_with("error: "))
                .count(),
            1,
            "{message}"
        );
        message
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
        if thread::panicking() {
            eprintln!(
                "--- wrenfield {}\n{}{}",
                self.line,
                self.stdout(),
                self.stderr()
            );
        }
    }
}

/// The user's end, and the program's.
fn terminal() -> (File, File) {
    let terminal = pty::openpt(pty::OpenptFlags::RDWR | pty::OpenptFlags::CLOEXEC).unwrap();
    pty::unlockpt(&terminal).unwrap();
    let flags = pty::OpenptFlags::RDWR | pty::OpenptFlags::NOCTTY | pty::OpenptFlags::CLOEXEC;
    let device = pty::ioctl_tiocgptpeer(&terminal, flags).unwrap();
    (terminal.into(), device.into())
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// An orphan that has ended stays a zombie where there is no init to collect it, as in a container.
pub fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// Tells whether this very process is still running. On a busy machine its pid may be another's within seconds.
pub fn watch(pid: u32) -> impl Fn() -> bool {
    let start_time = move || {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        Some(
            stat.rsplit_once(')')?
                .1
                .split_whitespace()
                .nth(19)?
                .to_owned(),
        )
    };
    let started = start_time();
    move || is_running(pid) && start_time() == started
}
