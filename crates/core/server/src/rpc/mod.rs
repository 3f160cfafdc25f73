//! How messages reach other servers.

mod detours;
mod frame;
mod leaders;

pub(crate) use detours::Detours;
pub(crate) use frame::{Frame, PeerOutbox};
pub(crate) use leaders::{Leaders, REQUEST_TIMEOUT};
