//! The one rule by which a session takes on the revocation or the new key that another source has for it.
//!
//! Whatever either side has ended stays ended, and a session only moves up in (keys given, revoked). So it does not matter
//! which source comes first, or how often. Credentials are merged by the same order, in [`directory::CredentialList`].

use types::KeyRecord;

use super::Session;

/// Where a record comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Witness {
    /// It is genuine, and of our own line. If it has had fewer keys, it is older.
    Backup,
    /// It has gone its own way, so it may be later with fewer keys. It can end a key, but a key that it gives may be a thief's.
    Fork,
    /// A fork that had been given up before our line changed any key.
    Lost,
}

/// What a session lacks.
#[derive(Debug, Default, PartialEq)]
pub struct Owed {
    /// How many times to give it the record's key. Each counts, or its later records would seem older than that one.
    pub keys: u8,
    /// It follows those.
    pub revocation: bool,
}

impl Owed {
    pub fn by(ours: &Session, theirs: &KeyRecord, witness: Witness) -> Self {
        let (keys, revocation) = match ours.generation.keys_behind(theirs.key_serial) {
            None => (0, theirs.revoked && witness == Witness::Fork),
            // If we have it too, a child may since have given the session a new key.
            Some(0) if witness == Witness::Lost => {
                let is_that_key =
                    theirs.key_serial == 0 || { ours.public_key } == theirs.public_key;
                (0, theirs.revoked && is_that_key && !ours.revoked)
            }
            // Each has replaced the key, and either may have done so last.
            Some(0) if theirs.key_serial > 0 && { ours.public_key } != theirs.public_key => {
                (0, true)
            }
            Some(1..) if witness != Witness::Backup => (0, true),
            Some(keys) => (keys, theirs.revoked),
        };
        Self { keys, revocation }
    }
}

#[cfg(test)]
mod tests {
    use keys::GroupTime;
    use wire::{Fingerprint, Prefix, PublicKey, SessionId};

    use super::{
        super::{
            Checkpoint, State,
            entry::{Draft, Record},
            restore::{Restored, key_records_at},
        },
        *,
    };

    const VAN: SessionId = SessionId(7);

    fn key(byte: u8) -> Fingerprint {
        Fingerprint::of(VAN, PublicKey([byte; 32]))
    }

    fn given(keys: &[u8]) -> Checkpoint {
        let mut draft = Draft::after(GroupTime(1), Default::default());
        for public_key in keys.iter().copied().map(key) {
            let session = VAN;
            draft.push(&Record::ReplaceKey {
                session,
                public_key,
            });
        }
        let empty = Checkpoint {
            state: State::new(Prefix(0).root()).encode(),
            ..Checkpoint::default()
        };
        crate::Flush::new(vec![draft.finish()], empty).make_quietly()
    }

    /// The key that works after a restore, if any does.
    fn after(base: &[u8], other: &[u8], witness: Witness) -> Option<Fingerprint> {
        let mut restored = Restored::from_backup(&given(base), Default::default());
        let other = given(other);
        let ended = restored.take_endings_of(&State::at(&other), &other, witness, None);
        let outnumbered = restored
            .outnumbered
            .clone()
            .into_iter()
            .map(|it| it.0.session);
        restored.revoke(ended.into_iter().chain(outnumbered));
        let checkpoint = restored.into_checkpoint();
        key_records_at(&checkpoint)
            .find(|it| !it.revoked)?
            .public_key
    }

    #[test]
    fn a_key_that_two_forks_have_each_replaced_is_ended_whichever_is_the_base() {
        assert_eq!(after(&[1], &[2], Witness::Fork), None);
        assert_eq!(after(&[2], &[1], Witness::Fork), None);
        assert_eq!(after(&[1], &[1], Witness::Fork), Some(key(1)));
    }

    #[test]
    fn a_lost_history_ends_only_a_key_that_has_not_been_replaced_since() {
        assert_eq!(after(&[1], &[1, 2], Witness::Lost), None);
        assert_eq!(after(&[1, 3], &[1, 2], Witness::Lost), Some(key(3)));
    }

    #[test]
    fn a_later_key_is_taken_from_a_backup_and_never_from_a_fork() {
        assert_eq!(after(&[1], &[1, 2, 3], Witness::Backup), Some(key(3)));
        assert_eq!(after(&[1, 2, 3], &[1], Witness::Backup), Some(key(3)));
        assert_eq!(after(&[1], &[1, 2, 3], Witness::Fork), None);
    }
}
