//! Controllers that make too much work cost only the excess, and keep an overload from outlasting its cause.
//!
//! They are shared by the server and its storage. Every `now` is a monotonic time.

mod delay;
mod queue;
mod shedder;
mod throttle;
mod waitlist;

pub use delay::QueueDelay;
pub use queue::Queue;
pub(crate) use shedder::{Class, Shedder};
pub use throttle::Throttle;
pub use types::RetryBudget;
pub(crate) use waitlist::Waitlist;
