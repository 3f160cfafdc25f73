//! Controllers that make too much work cost only the excess, and keep an overload from outlasting its cause.
//!
//! They are shared by the server and its storage. Every `now` is a monotonic time.

mod class;
pub(crate) mod congestion;
mod cpu;
mod delay;
mod gate;
mod query_gate;
mod queue;
mod ration;
mod refusals;
mod shedder;
mod turns;
mod waitlist;
mod window;

pub(crate) use class::{Class, MAX_FRESH_BYTES};
pub(crate) use cpu::CpuPressure;
pub use delay::QueueDelay;
pub(crate) use gate::{Gate, Terms};
pub(crate) use query_gate::{Pass, QueryGate};
pub use queue::Queue;
pub(crate) use refusals::Refusals;
pub(crate) use shedder::Shedder;
pub(crate) use turns::{Claim, Turns};
pub use types::RetryBudget;
pub(crate) use waitlist::{MAX_FRESH_WAIT, Waitlist};
pub(crate) use window::Window;

/// What a report that a query handles counts for besides its payload, which may be a single byte.
pub(crate) const BYTES_A_REPORT: usize = 64;
/// Likewise for a vehicle in a page of the list, with a name of the usual length.
pub(crate) const BYTES_A_VEHICLE: usize = 64;
