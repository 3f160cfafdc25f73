//! What an unsafe recovery takes from a shard's backup.

use types::KeyRecord;
use wire::SessionId;

use super::Backup;
use crate::shard::state::{State, restore::key_records_at};

/// What a backup has that must outlast the log that it was made from.
pub struct Endings {
    pub(crate) history: directory::HistoryRank,
    /// The last unsafe recovery that its log had been through.
    pub(crate) recovery: u8,
    pub(crate) keys: Vec<KeyRecord>,
    pub(crate) erasures: Vec<(SessionId, u64)>,
    pub(crate) manifest: std::sync::Arc<directory::Manifest>,
}

impl Endings {
    /// It is a pass over the sessions, and not for the loop.
    pub fn of(backup: &Backup) -> Self {
        let state = State::at(&backup.checkpoint);
        let erasures = state.manifest.erasures.all().iter();
        Self {
            history: backup.group.signed.history_rank(),
            recovery: state.ledger.unsafe_recoveries(),
            keys: key_records_at(&backup.checkpoint).collect(),
            erasures: erasures.map(|it| (it.session, it.below)).collect(),
            manifest: state.manifest.clone(),
        }
    }
}
