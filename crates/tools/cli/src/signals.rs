//! What signals do to a command that runs until it is stopped.

use std::{
    fs,
    io::{self, IsTerminal},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};

pub const LOOK_FOR_SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// Other daemons take these as a request to reload or to reopen their logs, so tools send them to every service.
/// On a terminal, SIGHUP still means that the user has gone.
#[expect(unsafe_code)]
pub fn ignore_reloads() {
    let hang_up = (!io::stderr().is_terminal()).then_some(SIGHUP);
    for signal in [SIGUSR1, SIGUSR2].into_iter().chain(hang_up) {
        // A handler would interrupt system calls, and child processes would not inherit it.
        // SAFETY: no code runs for a signal that is ignored.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// The flag is set by SIGINT or SIGTERM.
pub fn stop_on_signals() -> io::Result<Arc<AtomicBool>> {
    ignore_reloads();
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // A second signal ends the process even if nobody is reading its output.
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}

/// Gives `None` if `job` is still running so long after `stop` was set. The caller must then exit.
pub fn run_until_stopped<T: Send + 'static>(
    stop: &AtomicBool,
    grace: Duration,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (sender, ended) = mpsc::channel();
    thread::spawn(move || sender.send(job()));
    while !stop.load(Relaxed) {
        if let Ok(outcome) = ended.recv_timeout(LOOK_FOR_SIGNALS_EVERY) {
            return Some(outcome);
        }
    }
    ended.recv_timeout(grace).ok()
}

/// SIGINT or SIGTERM still ends the process, but only after `file` is deleted.
pub fn delete_if_stopped(file: PathBuf) -> io::Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?;
    thread::spawn(move || {
        for signal in &mut signals {
            fs::remove_file(&file).ok();
            signal_hook::low_level::emulate_default_handler(signal).ok();
        }
    });
    Ok(())
}
