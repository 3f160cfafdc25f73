//! Keeps background work out of the way of the log's syncs, which acks wait for.
//!
//! A [`Throttle`] holds one job to a fixed rate. The [`IoPacer`] slows them all further while syncs are slow.

mod io_pacer;
mod throttle;

pub use io_pacer::IoPacer;
pub use throttle::Throttle;
