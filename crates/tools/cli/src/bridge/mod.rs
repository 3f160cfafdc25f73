//! A gateway that takes its messages from elsewhere, and has each saved as a report.

pub mod mqtt;
mod rejects;
mod saver;

use authority::Name;
use bytes::Bytes;

pub use self::{rejects::Rejects, saver::Saver};

pub struct Message {
    /// `None` if the topic has no valid name where one should be.
    pub vehicle: Option<Name>,
    pub topic: String,
    pub payload: Bytes,
}
