//! The cryptographic context that every server shares, with no message between them for any packet.
//!
//! | Part | Type | Shared how |
//! |---|---|---|
//! | Keys | [`Keyring`] | Derived from the [`GroupSecret`], the [`Seeds`] and the packet's own ticket |
//! | Nonces | [`AckSealer`] | Each process seals from a [`NonceRange`] that is granted once, ever |
//! | Replay state | [`Window`] | Not shared: it only sheds load, and the session's shard is the judge |
//!
//! The [`Responder`] answers handshakes. Nothing here touches a socket, a disk or a clock.

#![warn(missing_docs)]

mod gateway;
mod keyring;
mod nonces;
mod passes;
mod responder;
mod schedule;
mod seeds;
mod series;
mod store_key;
mod verified;
mod wall_time;
mod window;

pub use gateway::key_of_gateway;
pub use keyring::{Keyring, Opened, Unopened, steps_behind};
pub use nonces::{AckSealer, NonceRange, NoncesSpent, UnsealedAck};
pub use passes::PassKey;
pub use responder::{Refusal, Responder};
pub use schedule::{GroupTime, Schedule};
pub use seeds::{GroupSecret, HandshakeSeed, Seeds};
pub use series::{SeriesSecret, WrappedSecret};
pub use store_key::{SeriesRank, StoreCertificate, StoreKey, StoreTag, StoreTerms};
pub use verified::Verified;
pub use wall_time::{ClockOffset, WallTime};
pub use window::{Sighting, Window};
pub use wire::Greeted;
