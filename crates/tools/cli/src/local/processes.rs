//! The processes that `up` starts, and the record of them that other commands read.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File, TryLockError},
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use authority::Paths;
use directory::ServerId;
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

/// Long enough for the children of an `up` that was just killed to be gone.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// Killing a server loses nothing, so there is no reason to keep the user waiting longer.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Router,
    Server(ServerId),
}

/// Dropping it ends them all.
pub struct Processes {
    paths: Paths,
    /// Every child holds this too, so it is free only once the last of them is gone.
    lock: File,
    running: BTreeMap<Role, Child>,
}

/// The processes now running, as `pids.json` lists them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pids {
    pub up: u32,
    pub router: Option<u32>,
    pub servers: BTreeMap<ServerId, u32>,
}

impl Processes {
    /// Claims the group's directory for this process.
    pub fn claim(paths: &Paths) -> anyhow::Result<Self> {
        let dir = paths.dir().display();
        let lock = fs::create_dir_all(paths.dir().join("logs"))
            .and_then(|()| {
                File::options()
                    .read(true)
                    .append(true)
                    .create(true)
                    .open(lock_file(paths))
            })
            .with_context(|| {
                format!("cannot write in {dir}; choose another directory with --dir")
            })?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while let Err(problem) = lock.try_lock() {
            match problem {
                TryLockError::Error(cause) => {
                    return Err(cause).context(format!("cannot lock {dir}"));
                }
                TryLockError::WouldBlock if Instant::now() < deadline => thread::sleep(POLL),
                TryLockError::WouldBlock => {
                    let pid = Pids::read(paths)
                        .map(|pids| format!(" (pid {})", pids.up))
                        .unwrap_or_default();
                    bail!(
                        "{dir} is in use by another `wrenfield up`{pid}; stop it, or choose another --dir"
                    )
                }
            }
        }
        let processes = Self {
            paths: paths.clone(),
            lock,
            running: BTreeMap::new(),
        };
        processes.record()?;
        Ok(processes)
    }

    /// Call this from the main thread: the kernel kills a child when the *thread* that started it ends.
    pub fn start(&mut self, role: Role) -> anyhow::Result<()> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.log_file(role))?;
        let (verb, config) = self.invocation(role);
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(verb).arg("--config").arg(config);
        let audit_log = self.log_file(role).with_extension("audit.jsonl");
        command.env("WRENFIELD_AUDIT_LOG", audit_log);
        command
            .stdin(self.lock.try_clone()?)
            .stdout(Stdio::null())
            .stderr(log);
        // In a group of its own, a child does not hear the terminal's Ctrl-C, and ends only when told.
        die_with_this_process(command.process_group(0));
        self.running.insert(
            role,
            command
                .spawn()
                .with_context(|| format!("cannot start {role}"))?,
        );
        self.record()
    }

    pub fn signal(&self, role: Role, signal: Signal) {
        if let Some(child) = self.running.get(&role) {
            // It has not been waited for, so its pid is still its own and this cannot fail.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Those that have ended since the last call.
    pub fn reap(&mut self) -> anyhow::Result<Vec<(Role, ExitStatus)>> {
        let mut ended = Vec::new();
        for (&role, child) in &mut self.running {
            ended.extend(child.try_wait()?.map(|status| (role, status)));
        }
        if !ended.is_empty() {
            self.running
                .retain(|role, _| ended.iter().all(|(gone, _)| gone != role));
            self.record()?;
        }
        Ok(ended)
    }

    /// The command's first word, and its configuration file.
    pub fn invocation(&self, role: Role) -> (&'static str, PathBuf) {
        match role {
            Role::Router => ("router", self.paths.router_config()),
            Role::Server(id) => ("server", self.paths.server_config(id)),
        }
    }

    pub fn log_file(&self, role: Role) -> PathBuf {
        self.paths
            .dir()
            .join("logs")
            .join(format!("{}.log", role.to_string().replace(' ', "-")))
    }

    /// Replaces the file whole, so that a reader never sees half of it.
    fn record(&self) -> anyhow::Result<()> {
        let mut pids = Pids {
            up: process::id(),
            ..Pids::default()
        };
        for (role, child) in &self.running {
            match *role {
                Role::Router => pids.router = Some(child.id()),
                Role::Server(id) => drop(pids.servers.insert(id, child.id())),
            }
        }
        let file = pids_file(&self.paths);
        let draft = file.with_extension("new");
        fs::write(&draft, serde_json::to_string_pretty(&pids)?)
            .and_then(|()| fs::rename(&draft, &file))
            .with_context(|| format!("cannot write {}", file.display()))
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.running
            .keys()
            .for_each(|&role| self.signal(role, Signal::TERM));
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline && self.reap().is_ok() && !self.running.is_empty() {
            thread::sleep(POLL);
        }
        for child in self.running.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
        let _ = fs::remove_file(pids_file(&self.paths));
    }
}

impl Pids {
    /// `None` unless `up` is running here: the pids that a killed one left may be anyone's by now.
    pub fn read(paths: &Paths) -> Option<Self> {
        let held = File::open(lock_file(paths))
            .ok()?
            .try_lock_shared()
            .is_err();
        held.then(|| serde_json::from_slice(&fs::read(pids_file(paths)).ok()?).ok())?
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Router => f.write_str("router"),
            Self::Server(id) => write!(f, "server {id}"),
        }
    }
}

/// What a process that has ended last complained of.
pub fn last_error(log: &Path) -> Option<String> {
    let text = fs::read_to_string(log).ok()?;
    let (_, message) = text
        .rsplit_once("\nerror: ")
        .or_else(|| text.split_once("error: "))?;
    Some(message.trim_end().into())
}

fn lock_file(paths: &Paths) -> PathBuf {
    paths.dir().join("up.lock")
}

fn pids_file(paths: &Paths) -> PathBuf {
    paths.dir().join("pids.json")
}

/// Leaves nothing behind even if this process is killed with no chance to clean up.
#[expect(unsafe_code)]
pub fn die_with_this_process(command: &mut Command) {
    let parent = rustix::process::getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // A parent that died before that call will never be noticed by it.
        if getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::NotFound.into())
        }
    };
    // SAFETY: `arm` makes two system calls and neither allocates nor locks, so it is safe after a fork.
    unsafe { command.pre_exec(arm) };
}
