//! Controllers that make too much work cost only the excess, and keep an overload from outlasting its cause.
//!
//! They are shared by the server, its storage and the API's client. Every `now` is a monotonic time.

mod budget;
mod delay;
mod queue;
mod shedder;
mod throttle;
mod waitlist;

pub use budget::RetryBudget;
pub use delay::QueueDelay;
pub use queue::Queue;
pub(crate) use shedder::{Class, Shedder};
pub use throttle::Throttle;
pub(crate) use waitlist::Waitlist;
