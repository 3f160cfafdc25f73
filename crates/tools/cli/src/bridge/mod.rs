//! A gateway that takes its messages from elsewhere, and has each saved as a report.

mod connections;
mod journal;
pub mod mqtt;
mod redeliveries;
mod rejects;
mod saver;

use authority::Name;
use bytes::Bytes;

pub use self::{journal::Journal, rejects::Rejects, saver::Saver};

pub struct Message {
    /// Or why the topic gives none.
    pub vehicle: Result<Name, &'static str>,
    pub topic: String,
    pub payload: Bytes,
}

impl Message {
    const NO_SUCH_VEHICLE: &str = "no vehicle has that name";
}
