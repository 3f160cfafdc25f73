//! An outbox in memory.

use std::{collections::VecDeque, io};

use wire::{Position, SignedHandshakeKey};

use crate::{Clock, Outbox, PushError};

/// An outbox that dies with its process. It holds no memory while empty.
#[derive(Clone)]
pub struct MemoryOutbox {
    reports: VecDeque<(Box<[u8]>, u32)>,
    capacity: usize,
    position: Option<Position>,
    handshake_key: Option<Box<SignedHandshakeKey>>,
    clock: Clock,
}

impl MemoryOutbox {
    /// Holds at most `capacity` reports.
    pub fn new(capacity: usize) -> Self {
        Self {
            reports: VecDeque::new(),
            capacity,
            position: None,
            handshake_key: None,
            clock: Clock::default(),
        }
    }
}

impl Outbox for MemoryOutbox {
    type Error = io::Error;

    fn push(&mut self, report: &[u8]) -> Result<(), PushError<io::Error>> {
        self.push_dated(report, 0)
    }

    fn push_dated(&mut self, report: &[u8], made: u32) -> Result<(), PushError<io::Error>> {
        PushError::check(report, self.len(), self.capacity)?;
        self.reports.push_back((report.into(), made));
        Ok(())
    }

    fn len(&self) -> usize {
        self.reports.len()
    }

    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> Option<R> {
        self.with_dated_report(index, |report, _| read(report))
    }

    fn with_dated_report<R>(&self, index: usize, read: impl FnOnce(&[u8], u32) -> R) -> Option<R> {
        let (report, made) = &self.reports[index];
        Some(read(report, *made))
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

    fn clock(&self) -> Clock {
        self.clock
    }

    fn save_clock(&mut self, clock: Clock) -> io::Result<()> {
        self.clock = clock;
        Ok(())
    }

    fn handshake_key(&self) -> Option<SignedHandshakeKey> {
        self.handshake_key.as_deref().copied()
    }

    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> io::Result<()> {
        self.handshake_key = Some(Box::new(key));
        Ok(())
    }
}
