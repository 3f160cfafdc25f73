//! Files, threads and a clock: the machine's own, or a simulation's.
//!
//! Storage is blocking code on threads. It takes these from here, in the shapes that `std` gives them, so that
//! the simulation can run it unchanged. Each call goes straight to `std`, unless its path is under a
//! [mounted](fs::mount) file system or its thread has been [given a scheduler](with_scheduler).

pub mod fs;
mod scheduler;
mod starter;
pub mod stderr;
pub mod sync;
pub mod tcp;
pub mod thread;
pub mod time;

pub use scheduler::{Scheduler, WaitKey, with_scheduler};
