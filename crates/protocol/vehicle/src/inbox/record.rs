//! All that an inbox keeps through a reboot, as the bytes that it stores.
//!
//! It has the ids of the last commands that it finished, and refuses any that was signed no later than one it has
//! forgotten. So nothing is handed over twice, and senders need not agree on an order.

use core::ops::Range;

use wire::{
    Command, CommandId, Envelope, Handled, MAX_ENVELOPE_BYTES, MAX_RESULT_BYTES, SessionId,
};

use crate::flash::{checksum, reading};

/// Twice what a mailbox holds.
const REMEMBERED: usize = 32;
/// An id, and when it was signed.
const ENTRY_BYTES: usize = 16 + 8;
/// It salts the checksum, so that no other format passes for this one.
const FORMAT: u64 = u64::from_be_bytes(*b"inbox  1");

// Where each field begins. Numbers take 8 bytes.
const SERIAL: usize = 0;
const SESSION: usize = 8;
const STAGE: usize = 16;
const FLOOR: usize = 24;
const ENTRIES_USED: usize = 32;
const ENVELOPE_LENGTH: usize = 40;
const RESULT_LENGTH: usize = 48;
/// Release 0.2.0 has the fingerprint here, which leaves out the sender.
const LAST_DIGEST: usize = 56;
const LAST_ID: usize = 64;
const RESULT: usize = LAST_ID + 16;
const ENTRIES: usize = RESULT + MAX_RESULT_BYTES;
const ENVELOPE: usize = ENTRIES + REMEMBERED * ENTRY_BYTES;
/// [`LAST_DIGEST`] again, if that command failed. Earlier releases have padding here, which they leave as it is. So it is
/// no plain flag, which would outlive a return to one of them and mark another command.
const FAILED_DIGEST: usize = ENVELOPE + MAX_ENVELOPE_BYTES;
const _: () = assert!(FAILED_DIGEST + 8 + 8 <= InboxRecord::BYTES);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// The group knows all that became of the last command.
    Idle,
    /// The envelope is verified, and the application has yet to finish it.
    Open,
    /// It has, and the group has yet to save its result.
    Done,
}

/// An [`Inbox`](super::Inbox)'s state, for an [`InboxStore`](super::InboxStore) to keep. It has its own checksum.
#[derive(Clone)]
pub struct InboxRecord(pub [u8; Self::BYTES]);

impl InboxRecord {
    /// Whole units of any flash's writes.
    pub const BYTES: usize = (ENVELOPE + MAX_ENVELOPE_BYTES + 8).next_multiple_of(32);

    /// Whether it is one that an inbox has saved, undamaged.
    pub fn is_sound(&self) -> bool {
        checksum::holds::<8>(FORMAT, &self.0)
    }

    /// Has `read` fill it from flash, and says whether that gave a record.
    pub(super) fn fill_with(&mut self, read: impl Fn(&mut [u8])) -> bool {
        reading::checked::<8>(FORMAT, &mut self.0, read).is_some()
    }

    /// It rises with each save.
    pub fn serial(&self) -> u64 {
        self.number(SERIAL)
    }

    /// Call before each save.
    pub(super) fn seal(&mut self) {
        self.set(SERIAL, self.serial() + 1);
        checksum::write::<8>(FORMAT, &mut self.0);
    }

    /// Another vehicle's commands are signed for that vehicle, so to forget them lets none be replayed to this one.
    pub(super) fn give_to(&mut self, session: SessionId) {
        if self.number(SESSION) != session.0 {
            self.0[SESSION..].fill(0);
            reading::fill_with_pattern(&mut self.0[ENTRIES..ENVELOPE], 0);
            self.set(SESSION, session.0);
        }
    }

    pub(super) fn stage(&self) -> Stage {
        match self.number(STAGE) {
            1 => Stage::Open,
            2 => Stage::Done,
            _ => Stage::Idle,
        }
    }

    pub(super) fn set_stage(&mut self, stage: Stage) {
        self.set(STAGE, stage as u64);
    }

    pub(super) fn envelope(&self) -> &[u8] {
        &self.0[self.span(ENVELOPE, ENVELOPE_LENGTH, MAX_ENVELOPE_BYTES)]
    }

    /// Room for one of this length, which is at most [`MAX_ENVELOPE_BYTES`]. What was there stays.
    pub(super) fn envelope_mut(&mut self, length: usize) -> &mut [u8] {
        self.set(ENVELOPE_LENGTH, length as u64);
        &mut self.0[ENVELOPE..][..length]
    }

    /// The last command that was finished, and its result.
    pub(super) fn last(&self) -> (CommandId, &[u8]) {
        let result = self.span(RESULT, RESULT_LENGTH, MAX_RESULT_BYTES);
        (self.id(LAST_ID), &self.0[result])
    }

    /// How that one ended.
    pub(super) fn last_outcome(&self) -> Handled {
        match self.number(FAILED_DIGEST) == self.number(LAST_DIGEST) {
            true => Handled::Failed,
            false => Handled::Done,
        }
    }

    /// What has become of its command already. `None` if that is new.
    pub(super) fn recall(&self, envelope: &Envelope<'_>) -> Option<Handled> {
        let (command, digest) = (
            &envelope.command,
            u64::from_le_bytes(envelope.receipt_digest()),
        );
        if !self.entries().any(|at| self.id(at) == command.id) {
            (command.issued_ms <= self.number(FLOOR)).then_some(Handled::TooOld)
        } else if [digest, command.fingerprint()].contains(&self.number(LAST_DIGEST)) {
            Some(Handled::Done)
        } else {
            Some(Handled::Repeat)
        }
    }

    /// Notes the result of the command in the envelope. A repeat does no harm.
    pub(super) fn finish(&mut self, result: &[u8], has_failed: bool) {
        let Ok(envelope) = Envelope::parse(self.envelope()) else {
            return;
        };
        let (Command { id, issued_ms, .. }, digest) = (envelope.command, envelope.receipt_digest());
        self.0[LAST_ID..RESULT].copy_from_slice(&id.0);
        self.set(LAST_DIGEST, u64::from_le_bytes(digest));
        self.set(
            FAILED_DIGEST,
            u64::from(has_failed) * self.number(LAST_DIGEST),
        );
        self.0[RESULT..][..result.len()].copy_from_slice(result);
        self.set(RESULT_LENGTH, result.len() as u64);
        if self.entries().any(|at| self.id(at) == id) {
            return;
        }
        let used = self.entries().len();
        let at = match self.entries().min_by_key(|at| self.number(at + 16)) {
            Some(oldest) if used == REMEMBERED => {
                self.set(FLOOR, self.number(FLOOR).max(self.number(oldest + 16)));
                oldest
            }
            _ => {
                self.set(ENTRIES_USED, used as u64 + 1);
                ENTRIES + used * ENTRY_BYTES
            }
        };
        self.0[at..at + 16].copy_from_slice(&id.0);
        self.set(at + 16, issued_ms);
    }

    /// Where each remembered command's entry begins.
    fn entries(&self) -> impl ExactSizeIterator<Item = usize> + use<> {
        let used = (self.number(ENTRIES_USED) as usize).min(REMEMBERED);
        (0..used).map(|nth| ENTRIES + nth * ENTRY_BYTES)
    }

    fn span(&self, start: usize, length_at: usize, max: usize) -> Range<usize> {
        start..start + (self.number(length_at) as usize).min(max)
    }

    fn id(&self, at: usize) -> CommandId {
        CommandId(*self.0[at..].first_chunk().expect("it is a field"))
    }

    fn number(&self, at: usize) -> u64 {
        u64::from_le_bytes(*self.0[at..].first_chunk().expect("it is a field"))
    }

    fn set(&mut self, at: usize, number: u64) {
        self.0[at..at + 8].copy_from_slice(&number.to_le_bytes());
    }
}
