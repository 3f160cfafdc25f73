//! Runs a workload against real server processes, with real faults, and has the record judged.
//!
//! The drill sees servers only from outside: it signals them, carries their packets, mounts their disks
//! and calls their API. The vehicles' side is `load`, and the judge is `check`. See `docs/drill.md`.
//!
//! | Module | Holds |
//! |---|---|
//! | `run` | One run from start to verdict: read this first |
//! | `elsewhere` | The load alone, against a group that someone else runs |
//! | `age` | A benchmark of its own: what a month of history costs |
//! | `group` | The servers and their machines |
//! | `events` | What the timeline does to them |
//! | `network` | The relays that delay and cut traffic between servers |
//! | `wan` | In their place, links between sites that queue and lose packets |
//! | `s3` | The object store that stands in for an archive |
//! | `host` | Processes, power loss, slow syncs and stepped clocks |

mod addresses;
mod age;
mod driver;
mod elsewhere;
mod events;
mod group;
mod host;
mod logbook;
mod names;
mod needs;
mod network;
mod redundancy;
mod run;
mod s3;
mod survey;
mod wan;

use std::sync::{Mutex, MutexGuard};

pub use age::Age;
pub use elsewhere::{Load, record_disk, run_far_end};
pub use host::{Dials, Syncs};
pub use network::serve_standard_input as relay;
pub use run::{CANNOT_RUN, Drill};
pub use s3::S3Server;

trait Locked<T> {
    fn locked(&self) -> MutexGuard<'_, T>;
}

impl<T> Locked<T> for Mutex<T> {
    fn locked(&self) -> MutexGuard<'_, T> {
        self.lock().expect("a panic ends the drill")
    }
}
