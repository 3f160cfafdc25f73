//! What an unsafe recovery takes from a shard's backup.

use directory::{BlockedNames, Child, CredentialList};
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
    log_number: Option<u64>,
    children: Option<[Child; 2]>,
    pub(crate) keys: Vec<KeyRecord>,
    pub(crate) erasures: Vec<directory::Erasure>,
    pub(crate) credentials: CredentialList,
    pub(crate) blocked_names: BlockedNames,
    pub(crate) left_stores: std::collections::BTreeSet<String>,
    pub(crate) clock_steps: directory::ClockSteps,
    pub(crate) manifest: std::sync::Arc<directory::Manifest>,
}

impl Endings {
    /// Those of a shard's own backup, and then of every shard that it had split into. The lost entries may have had that
    /// split. It is a pass over the sessions, and not for the loop.
    pub fn of_family<E>(
        own: Option<Backup>,
        mut read: impl FnMut(wire::ShardId) -> Result<Option<Backup>, E>,
    ) -> Result<Vec<Self>, E> {
        let mut seen = Vec::from_iter(own.iter().map(|it| it.shard));
        let (mut family, mut next) = (Vec::from_iter(own.as_ref().map(Self::of)), 0);
        while let Some(parent) = family.get(next) {
            for child in parent.children.into_iter().flatten() {
                // A stolen server could name an ancestor.
                if !seen.contains(&child.id) {
                    seen.push(child.id);
                    let its = read(child.id)?.as_ref().map(Self::of);
                    family.extend(its.filter(|it| it.log_number == Some(child.log_number)));
                }
            }
            next += 1;
        }
        Ok(family)
    }

    /// The revoked and replaced keys in a `family`, in the order of their sessions. It has none if it is of `our_log`.
    pub fn ended_keys(family: Vec<Self>, our_log: u64) -> impl Iterator<Item = KeyRecord> {
        let is_anothers = (family.first()).is_some_and(|it| it.log_number != Some(our_log));
        // A child comes after its parent, and has the last word.
        let keys = family.into_iter().flat_map(|it| it.keys);
        let latest = std::collections::BTreeMap::from_iter(keys.map(|it| (it.session, it)));
        (latest.into_values()).filter(move |it| is_anothers && (it.revoked || it.key_serial > 0))
    }

    fn of(backup: &Backup) -> Self {
        let state = State::at(&backup.checkpoint);
        Self {
            history: backup.group.signed.history_rank(),
            series: backup.group.key.rank(),
            recovery: state.ledger.unsafe_recoveries(),
            log_number: state.ledger.log_number,
            children: state.stage.closed_to(),
            keys: key_records_at(&backup.checkpoint).collect(),
            erasures: state.manifest.erasures.all().to_vec(),
            credentials: backup.group.signed.credentials.clone(),
            blocked_names: backup.group.blocked_names.clone(),
            left_stores: backup.group.left_stores.clone(),
            clock_steps: backup.group.clock_steps.clone(),
            manifest: state.manifest.clone(),
        }
    }
}
