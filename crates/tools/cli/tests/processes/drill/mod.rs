//! The drill, watched from outside while it runs: each fault has its effect, and nothing is left behind.

mod elsewhere;
mod endings;
mod faults;
mod operations;
pub mod running;
mod site_links;
mod vehicles;
