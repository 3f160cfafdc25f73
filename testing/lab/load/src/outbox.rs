//! An outbox that holds any backlog in no memory.
//!
//! A workload's reports are a function of their counter, so this keeps only which are waiting, and makes
//! their bytes again when the vehicle asks. A minute at 15 times the fleet's load would otherwise be 40 GB.

use std::{io, ops::Range};

use vehicle::{Outbox, PushError};
use wire::{MAX_REPORT_BYTES, Position, SignedHandshakeKey};
use workload::{FIRST_URGENT_COUNTER, Vehicle, Workload};

pub struct CountingOutbox<'a> {
    workload: &'a Workload,
    vehicle: Vehicle,
    counters: Range<u64>,
    /// Of the newest. The others are taken to be a period apart.
    made: u32,
    position: Option<Position>,
    handshake_key: Option<Box<SignedHandshakeKey>>,
}

impl<'a> CountingOutbox<'a> {
    pub fn new(workload: &'a Workload, vehicle: Vehicle) -> Self {
        Self {
            workload,
            vehicle,
            counters: 0..0,
            made: 0,
            position: None,
            handshake_key: None,
        }
    }

    pub fn urgent(workload: &'a Workload, vehicle: Vehicle) -> Self {
        Self {
            counters: FIRST_URGENT_COUNTER..FIRST_URGENT_COUNTER,
            ..Self::new(workload, vehicle)
        }
    }

    pub fn group(&self) -> &'a workload::Group {
        self.workload.group_of(self.vehicle)
    }

    /// From the number of reports ever released, to the number ever pushed.
    pub fn counters(&self) -> &Range<u64> {
        &self.counters
    }
}

impl Outbox for CountingOutbox<'_> {
    type Error = io::Error;

    fn push(&mut self, report: &[u8]) -> Result<(), PushError<io::Error>> {
        assert_eq!(
            workload::payload_owner(report),
            Some((self.vehicle.into(), self.counters.end))
        );
        self.counters.end += 1;
        Ok(())
    }

    fn push_dated(&mut self, report: &[u8], made: u32) -> Result<(), PushError<io::Error>> {
        self.made = made * u32::from(self.group().times);
        self.push(report)
    }

    fn with_dated_report<R>(&self, index: usize, read: impl FnOnce(&[u8], u32) -> R) -> Option<R> {
        let earlier = || self.group().period * (self.len() - 1 - index) as u32;
        let made = match self.made {
            0 => 0,
            newest => newest.saturating_sub(earlier().as_secs() as u32),
        };
        self.with_report(index, |report| read(report, made))
    }

    fn len(&self) -> usize {
        (self.counters.end - self.counters.start) as usize
    }

    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> Option<R> {
        assert!(index < self.len());
        Some(read(self.workload.payload(
            self.vehicle,
            self.counters.start + index as u64,
            &mut [0; MAX_REPORT_BYTES],
        )))
    }

    fn position(&self) -> Option<Position> {
        self.position
    }

    fn number_from(&mut self, position: Position) -> io::Result<()> {
        self.position = Some(position);
        Ok(())
    }

    fn release(&mut self, count: usize, position: Position) -> io::Result<()> {
        self.counters.start += count as u64;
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
