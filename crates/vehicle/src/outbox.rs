//! Where reports wait for their acks, and all else that outlives a reboot.

use std::{collections::VecDeque, io};

use wire::{MAX_REPORT_BYTES, Position, SignedHandshakeKey};

/// A queue of unacknowledged reports. No key is ever kept in it, so a reboot means a handshake.
///
/// A report's sequence number is its place in the queue, counted from [`Outbox::position`].
pub trait Outbox {
    /// Adds a report at the back, if [`PushError::check`] allows. It must be durable before this
    /// returns, since it may then be sent.
    fn push(&mut self, report: &[u8]) -> Result<(), PushError>;

    fn len(&self) -> usize;

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Shows `read` the report that is `index` places from the front.
    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> R;

    /// Where the session stood before the front report. `None` until a server has said.
    fn position(&self) -> Option<Position>;

    /// Numbers the reports from `position`. It must be durable before this returns.
    fn number_from(&mut self, position: Position) -> io::Result<()>;

    /// Erases `count` reports from the front, which took the session to `position`. A power cut may
    /// undo this, if it undoes both halves: the next ack then releases them again.
    fn release(&mut self, count: usize, position: Position) -> io::Result<()>;

    /// The last key given to [`Outbox::save_handshake_key`].
    fn handshake_key(&self) -> Option<SignedHandshakeKey>;

    /// Keeps the group's newest handshake key, so that a reboot does not return to a stolen one.
    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> io::Result<()>;
}

/// Why a report was not taken. The caller still has it, and the outbox is as it was.
#[derive(Debug, thiserror::Error)]
pub enum PushError {
    #[error("a report must be 1 to {MAX_REPORT_BYTES} bytes, but this one is {0}")]
    Length(usize),
    #[error("the outbox is full; push the report again once some have been acknowledged")]
    Full,
    #[error("the outbox could not store the report: {0}")]
    Storage(#[from] io::Error),
}

impl PushError {
    /// The refusals that every outbox makes, given how many reports it holds and may hold.
    pub fn check(report: &[u8], held: usize, capacity: usize) -> Result<(), Self> {
        if !(1..=MAX_REPORT_BYTES).contains(&report.len()) {
            return Err(Self::Length(report.len()));
        }
        if held < capacity { Ok(()) } else { Err(Self::Full) }
    }
}

/// An outbox that dies with its process. It holds no memory while empty.
#[derive(Clone)]
pub struct MemoryOutbox {
    reports: VecDeque<Box<[u8]>>,
    capacity: usize,
    position: Option<Position>,
    handshake_key: Option<Box<SignedHandshakeKey>>,
}

impl MemoryOutbox {
    /// Holds at most `capacity` reports.
    pub fn new(capacity: usize) -> Self {
        Self { reports: VecDeque::new(), capacity, position: None, handshake_key: None }
    }
}

impl Outbox for MemoryOutbox {
    fn push(&mut self, report: &[u8]) -> Result<(), PushError> {
        PushError::check(report, self.len(), self.capacity)?;
        self.reports.push_back(report.into());
        Ok(())
    }

    fn len(&self) -> usize {
        self.reports.len()
    }

    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> R {
        read(&self.reports[index])
    }

    fn position(&self) -> Option<Position> {
        self.position
    }

    fn number_from(&mut self, position: Position) -> io::Result<()> {
        self.position = Some(position);
        Ok(())
    }

    fn release(&mut self, count: usize, position: Position) -> io::Result<()> {
        self.reports.drain(..count);
        if self.reports.is_empty() {
            self.reports = VecDeque::new();
        }
        self.number_from(position)
    }

    fn handshake_key(&self) -> Option<SignedHandshakeKey> {
        self.handshake_key.as_deref().copied()
    }

    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> io::Result<()> {
        self.handshake_key = Some(Box::new(key));
        Ok(())
    }
}
