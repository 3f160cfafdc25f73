//! A whole group on one machine, as `up` runs it.

pub mod addresses;
pub mod demo;
mod processes;
pub mod spray;
pub mod ticker;

pub use processes::{Pids, Processes, Role, die_with_this_process, last_error};
