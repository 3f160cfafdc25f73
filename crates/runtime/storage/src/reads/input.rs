//! What the dispatcher is told, by the loop, its workers and the archive.

use directory::ServerId;
use host::time::Instant;
use segments::Error;
use server::{HistoryRead, ReadMessage};

use super::{
    pending::{Outcome, PendingLookup},
    remote::File,
};
use crate::pieces::cache::Fetched;

pub enum Input {
    Read {
        id: u64,
        read: HistoryRead,
        came: Instant,
    },
    Message {
        from: ServerId,
        message: ReadMessage,
        came: Instant,
    },
    Worked {
        pending: Option<(Outcome, Box<PendingLookup>)>,
    },
    FromArchive {
        key: u64,
        file: File,
        fetched: Result<Fetched, Error>,
    },
    Stop,
}
