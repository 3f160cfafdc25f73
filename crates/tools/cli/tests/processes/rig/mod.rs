//! What the tests share: running the binary, a group under `up`, and a vehicle steered by hand.

mod group;
mod manual_group;
mod process;
mod subnet;
mod van;

use std::{
    io::{self, Write},
    thread,
    time::{Duration, Instant},
};

pub use group::Group;
pub use manual_group::{INITIAL_VOTERS, ManualGroup};
pub use process::{BINARY, Process, Shell, is_running, lab, signal, watch};
pub use subnet::Subnet;
pub use van::{Route, Van};

/// Far longer than anything takes, even on two busy cores.
pub const DEADLINE: Duration = Duration::from_secs(120);

/// Polls until `found` gives something.
#[track_caller]
pub fn wait_for<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(began.elapsed() < DEADLINE, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// Names this test as skipped. Not by `eprintln!`, which the harness hides unless a test fails.
pub fn skip(why: &str) {
    writeln!(
        io::stderr(),
        "skipped {}: {why}",
        thread::current().name().unwrap_or_default()
    )
    .ok();
}

pub fn is_root_or_skip() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        skip("it needs root");
    }
    is_root
}

#[track_caller]
pub fn assert_mentions(text: &str, phrases: &[&str]) {
    for phrase in phrases {
        assert!(text.contains(phrase), "expected {phrase:?} in:\n{text}");
    }
}
