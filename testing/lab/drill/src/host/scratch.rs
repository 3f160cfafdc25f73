//! The directory and the process group that hold everything a run must not leave behind.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::process::CommandExt,
    panic,
    path::{self, Path, PathBuf},
    process::{self, Child, Command, Stdio},
    sync::{Arc, PoisonError, RwLock},
    thread,
};

use anyhow::{Context, anyhow};
use signal_hook::{consts::signal, iterator::Signals};

use super::{Volume, sys};

/// Leads the children's process group, and kills it once its standard input closes, which happens
/// however the drill dies. `PR_SET_PDEATHSIG` would need a real `fork`, and copying the page tables of
/// two million vehicles would stall them at each restart of a server. The kernel sends SIGHUP to an
/// orphaned group that holds a paused process.
const WATCHDOG: &str = "trap '' HUP; read -r _; kill -s KILL 0";

/// Dropping it kills every process that it started, and deletes the directory.
pub struct Scratch {
    cleanup: Arc<Cleanup>,
    _lock: File,
}

struct Cleanup {
    dir: PathBuf,
    memory_dir: PathBuf,
    /// `None` once swept, so that nothing can start afterwards.
    watchdog: RwLock<Option<Child>>,
}

impl Scratch {
    /// Makes its directory inside `parent`, replacing any that a killed run left there.
    pub fn create(parent: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(parent)
            .with_context(|| format!("cannot create {}", parent.display()))?;
        let lock = File::open(parent)?;
        lock.try_lock().map_err(|_| {
            anyhow!(
                "another drill is using {}; choose another --out",
                parent.display()
            )
        })?;
        let dir = path::absolute(parent)?.join("drill-scratch");
        remove_if_present(&dir)?;
        fs::create_dir(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot run `sh`")?;
        let memory_dir = format!("/dev/shm/wrenfield-drill-{}", process::id()).into();
        Ok(Self {
            cleanup: Arc::new(Cleanup {
                dir,
                memory_dir,
                watchdog: RwLock::new(Some(watchdog)),
            }),
            _lock: lock,
        })
    }

    pub fn dir(&self) -> &Path {
        &self.cleanup.dir
    }

    /// In a tmpfs. It does not exist until something creates it.
    pub fn memory_dir(&self) -> &Path {
        &self.cleanup.memory_dir
    }

    /// Starts a process that cannot outlive the drill, and that a Ctrl-C does not reach first.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        let watchdog = self
            .cleanup
            .watchdog
            .read()
            .unwrap_or_else(PoisonError::into_inner);
        let watchdog = watchdog
            .as_ref()
            .ok_or_else(|| io::Error::other("the run is over"))?;
        command.process_group(watchdog.id() as i32).spawn()
    }

    /// Covers the exits that run no destructors: a signal, and a panic on any thread.
    pub fn sweep_on_abrupt_exit(&self, code_on_panic: u8) -> io::Result<()> {
        let mut signals = Signals::new([signal::SIGINT, signal::SIGTERM, signal::SIGHUP])?;
        let cleanup = Arc::clone(&self.cleanup);
        thread::spawn(move || {
            if let Some(signal) = signals.forever().next() {
                // The code that a shell gives a process that a signal ended.
                cleanup.sweep_then(|| process::exit(128 + signal));
            }
        });
        let (cleanup, print) = (Arc::clone(&self.cleanup), panic::take_hook());
        panic::set_hook(Box::new(move |panic| {
            print(panic);
            cleanup.sweep_then(|| process::exit(code_on_panic.into()));
        }));
        Ok(())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.cleanup.sweep_then(|| ());
    }
}

impl Cleanup {
    /// `then` runs under the lock, so a thread that finds its processes gone cannot exit ahead of it.
    fn sweep_then(&self, then: impl FnOnce()) {
        let mut watchdog = self
            .watchdog
            .write()
            .unwrap_or_else(PoisonError::into_inner);
        if let Some(watchdog) = watchdog.take() {
            let group = -(watchdog.id() as i32);
            if sys::kill(group, libc::SIGKILL).is_ok() {
                while sys::wait(group, 0).is_ok() {}
            }
            remove_if_present(&self.memory_dir).ok();
            Volume::unmount_all_under(&self.dir);
            // After a signal, other threads may still be creating files.
            if (0..10).all(|_| remove_if_present(&self.dir).is_err()) {
                let _ = writeln!(
                    io::stderr(),
                    "could not remove {}; delete it by hand",
                    self.dir.display()
                );
            }
        }
        then();
    }
}

pub fn remove_if_present(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
