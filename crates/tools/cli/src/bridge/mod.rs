//! A gateway that takes its messages from elsewhere, and has each saved as a report.

mod backlog;
pub mod commands;
mod connections;
mod deliveries;
pub mod intake;
mod journal;
mod last_saved;
mod made_at;
pub mod mqtt;
mod news;
mod published;
mod recent;
mod redeliveries;
mod rejects;
mod relay_calls;
mod saver;
mod trusted_root;

use authority::Name;
use bytes::Bytes;

pub use self::{
    journal::Journal, last_saved::LastSaved, made_at::MadeAt, published::Published,
    rejects::Rejects, saver::Saver, trusted_root::TrustedRoot,
};

pub struct Message {
    /// Or why the topic gives none.
    pub vehicle: Result<Name, &'static str>,
    pub topic: String,
    pub payload: Bytes,
    pub made: Option<api::WallTime>,
}

impl Message {
    const NO_SUCH_VEHICLE: &str = "no vehicle has that name";
}
