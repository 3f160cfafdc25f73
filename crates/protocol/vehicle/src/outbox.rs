//! Where reports wait for their acks, and all else that outlives a reboot.

use wire::{MAX_REPORT_BYTES, Position, SignedHandshakeKey};

use crate::Clock;

/// A queue of unacknowledged reports. No key is ever kept in it, so a reboot means a handshake.
///
/// A report's sequence number is its place in the queue, counted from [`Outbox::position`].
pub trait Outbox {
    /// How its storage fails.
    type Error;

    /// Adds a report at the back, if [`PushError::check`] allows. It must be durable before this
    /// returns, since it may then be sent.
    fn push(&mut self, report: &[u8]) -> Result<(), PushError<Self::Error>>;

    /// The same, keeping with it a time in seconds for [`Outbox::with_dated_report`], if it can.
    fn push_dated(&mut self, report: &[u8], _made: u32) -> Result<(), PushError<Self::Error>> {
        self.push(report)
    }

    /// Runs `pushes`, whose reports need be durable only once this returns. Storage that is slow to sync does so once.
    fn together<T>(&mut self, pushes: impl FnOnce(&mut Self) -> T) -> Result<T, Self::Error> {
        Ok(pushes(self))
    }

    /// How many reports await their acks.
    fn len(&self) -> usize;

    /// Whether every report has been acknowledged.
    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Shows `read` the report that is `index` places from the front. `None` says only that it cannot be read just now,
    /// so nothing may be concluded from it without [`Outbox::examine`].
    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> Option<R>;

    /// The same, with the report's time, or 0.
    fn with_dated_report<R>(&self, index: usize, read: impl FnOnce(&[u8], u32) -> R) -> Option<R> {
        self.with_report(index, |report| read(report, 0))
    }

    /// Reads a report, or proves that it is lost. An error means that it is *unknown*: storage does not answer.
    /// Storage that can misread for a while must have its own.
    fn examine<R>(
        &mut self,
        index: usize,
        read: impl Fn(&[u8]) -> R,
    ) -> Result<Reading<R>, Self::Error> {
        Ok(self.with_report(index, read).into())
    }

    /// The index and the time of the last report that has a time, and none later than `latest`.
    fn last_dated(&self, latest: u32) -> Option<(usize, u32)> {
        let dated = |index| self.with_dated_report(index, |_, made| (index, made));
        let all = (0..self.len()).filter_map(dated);
        all.filter(|(_, made)| (1..=latest).contains(made)).max()
    }

    /// Removes the holes at the front and counts them. The position stays, so later reports move up. It must
    /// be durable before this returns, unless there is [no room for that](Outbox::number_to_send).
    fn discard_holes(&mut self) -> Result<usize, Self::Error> {
        Ok(0)
    }

    /// How many reports have left it in its whole life, if it keeps count. With that, an urgent outbox can store
    /// the position while this one takes no write. One that keeps count must keep its [clock](Outbox::save_clock) too.
    fn released(&self) -> Option<u64> {
        None
    }

    /// How many reports, from the front, the group may be taken to have by their count alone. Those after them
    /// were pushed after a boot and have not been sent, so they may be in the places of others that were.
    fn countable(&self) -> usize {
        self.len()
    }

    /// How many reports, from the front, may have been sent before it was opened.
    fn may_have_sent(&self) -> usize {
        self.countable()
    }

    /// Where the session stood before the front report. `None` until a server has said.
    fn position(&self) -> Option<Position>;

    /// Numbers the reports from `position`, which makes them all countable. It must be durable before this returns.
    fn number_from(&mut self, position: Position) -> Result<(), Self::Error>;

    /// The same, before ordinary reports are sent. Storage that has no room for the position until some have been
    /// released may keep it in memory, if a boot would then have a position to compare with the group's.
    fn number_to_send(&mut self, position: Position) -> Result<(), Self::Error> {
        self.number_from(position)
    }

    /// Erases `count` reports from the front, which took the session to `position`. A power cut may
    /// undo this, if it undoes both halves: the next ack then releases them again.
    fn release(&mut self, count: usize, position: Position) -> Result<(), Self::Error>;

    /// Says that the next release is of `count` [unchecked](crate::Acked::unchecked) reports, to be stored with it.
    fn count_unchecked(&mut self, _count: usize) {}

    /// Where a [`Client`](crate::Client) may keep the clock by which it dates the reports.
    #[cfg(feature = "std")]
    fn directory(&self) -> Option<&std::path::Path> {
        None
    }

    /// The last that was given to [`Outbox::save_clock`].
    fn clock(&self) -> Clock {
        Clock::default()
    }

    /// An outbox that keeps reports' times through a reboot must keep this too, or some may be dated too early.
    fn save_clock(&mut self, _clock: Clock) -> Result<(), Self::Error> {
        Ok(())
    }

    /// The last key given to [`Outbox::save_handshake_key`].
    fn handshake_key(&self) -> Option<SignedHandshakeKey>;

    /// Keeps the group's newest handshake key, so that a reboot does not return to a stolen one.
    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> Result<(), Self::Error>;
}

/// What [`Outbox::examine`] is sure of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading<T> {
    /// What was made of the report.
    Found(T),
    /// A *hole*: storage answers, and no longer has the report. It keeps its place, since the group may have it.
    Lost,
}

impl<T> From<Option<T>> for Reading<T> {
    fn from(found: Option<T>) -> Self {
        found.map_or(Self::Lost, Self::Found)
    }
}

/// Why a report was not taken. The caller still has it, and the outbox is as it was, except that a failure
/// of storage may leave a hole, or the report after all.
#[derive(Debug, thiserror::Error)]
pub enum PushError<E> {
    /// The report, of this many bytes, is empty or too long.
    #[error("a report must be 1 to {MAX_REPORT_BYTES} bytes, but this one is {0}")]
    Length(usize),
    /// There is no room until some reports have been acknowledged.
    #[error("the outbox is full; push the report again once some have been acknowledged")]
    Full,
    /// The outbox's storage failed.
    #[error("the outbox could not store the report: {0}")]
    Storage(#[from] E),
}

impl<E> PushError<E> {
    /// The refusals that every outbox makes, given how many reports it holds and may hold.
    pub fn check(report: &[u8], held: usize, capacity: usize) -> Result<(), Self> {
        if !(1..=MAX_REPORT_BYTES).contains(&report.len()) {
            return Err(Self::Length(report.len()));
        }
        if held < capacity {
            Ok(())
        } else {
            Err(Self::Full)
        }
    }
}
