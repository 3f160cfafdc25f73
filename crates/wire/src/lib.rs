//! Packet formats and sealing: what vehicles and servers must agree on.

mod epoch;
mod session;

pub use epoch::Epoch;
pub use session::{Generation, Position, SessionId, ShardId};

/// The longest report. The shortest is one byte.
pub const MAX_REPORT_BYTES: usize = 1024;
