//! The threads on which a store's requests run.
//!
//! Tokio panics if it cannot start a worker, or a thread for blocking calls while it has none. So all of those are
//! started here, where that is only an error.

use std::{io, time::Duration};

use host::thread;
use tokio::runtime::{Builder, Runtime};

const WORKERS: usize = 2;
const MAX_BLOCKING_THREADS: usize = 32;
/// So that there is always one to take a call for which no other can be started.
const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);

pub(super) fn start() -> io::Result<Runtime> {
    // A runtime that fails half way leaves its first worker behind, so that must be rare.
    thread::check_room_for(WORKERS + 1)?;
    let start = async {
        let runtime = Builder::new_multi_thread()
            .worker_threads(WORKERS)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_keep_alive(FOR_GOOD)
            .thread_name("archive-io")
            .on_thread_start(thread::lower_priority)
            .enable_all()
            .build()?;
        runtime.spawn_blocking(|| ());
        Ok(runtime)
    };
    // Outside a task, such a runtime would wait for that worker for ever.
    let outer = Builder::new_current_thread().build()?;
    thread::catch_panic(|| outer.block_on(start))
        .unwrap_or_else(|| Err(io::Error::other("there is no room for another thread")))
}
