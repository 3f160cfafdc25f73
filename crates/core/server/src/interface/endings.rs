//! What an unsafe recovery takes from a shard's backup.

use types::KeyRecord;

use super::Backup;
use crate::shard::state::{State, restore::key_records_at};

/// What a backup has that must outlast the log that it was made from.
pub struct Endings {
    pub(crate) history: directory::HistoryRank,
    /// Of the key that tagged it.
    pub(crate) series: keys::SeriesRank,
    /// The last unsafe recovery that its log had been through.
    pub(crate) recovery: u8,
    pub(crate) keys: Vec<KeyRecord>,
    pub(crate) erasures: Vec<directory::Erasure>,
    pub(crate) manifest: std::sync::Arc<directory::Manifest>,
}

impl Endings {
    /// It is a pass over the sessions, and not for the loop.
    pub fn of(backup: &Backup) -> Self {
        let state = State::at(&backup.checkpoint);
        Self {
            history: backup.group.signed.history_rank(),
            series: backup.group.key.rank(),
            recovery: state.ledger.unsafe_recoveries(),
            keys: key_records_at(&backup.checkpoint).collect(),
            erasures: state.manifest.erasures.all().to_vec(),
            manifest: state.manifest.clone(),
        }
    }
}
