//! A session's consecutive reports, as they travel from a receiver to the leader and into the log.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::Making;

use crate::encoding::{put_varint, take_varint};

/// Added to the length of a report whose [`Making`] is not the default. Only group version 2 has any.
const HAS_MAKING: u64 = 2048;

/// Each report follows its length, and then perhaps the two fields of its making, as varints.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run<'a>(#[serde(serialize_with = "as_bytes")] pub &'a [u8]);

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Run<'a> {
    /// Packs `reports` at the end of `buffer`.
    pub fn append<'r>(reports: impl Iterator<Item = &'r [u8]>, buffer: &'a mut Vec<u8>) -> Self {
        Self::append_made(reports.map(|it| (Making::default(), it)), buffer)
    }

    pub fn append_made<'r>(
        reports: impl Iterator<Item = (Making, &'r [u8])>,
        buffer: &'a mut Vec<u8>,
    ) -> Self {
        let start = buffer.len();
        for (making, report) in reports {
            if making == Making::default() {
                put_varint(report.len() as u64, buffer);
            } else {
                put_varint(HAS_MAKING + report.len() as u64, buffer);
                put_varint(making.age_s.into(), buffer);
                put_varint(making.overtaken_by.into(), buffer);
            }
            buffer.extend_from_slice(report);
        }
        Self(&buffer[start..])
    }

    /// The same reports, once they have waited so long in a server. An age counts back from when the leader takes them.
    pub fn after<'b>(self, wait: Duration, buffer: &'b mut Vec<u8>) -> Run<'b>
    where
        'a: 'b,
    {
        if wait.as_secs() == 0 {
            return self;
        }
        let older = self.made().map(|(mut making, report)| {
            if making.age_s > 0 {
                let age_s = u64::from(making.age_s) + wait.as_secs();
                making.age_s = age_s.min(Making::MAX_AGE_S.into()) as u32;
            }
            (making, report)
        });
        Run::append_made(older, buffer)
    }

    /// Takes a run of `count` reports from the front of `bytes`.
    #[inline(always)]
    pub(in crate::shard) fn take(count: u64, bytes: &mut &'a [u8]) -> Option<Self> {
        let mut after = Self(bytes);
        // The compiler leaves `try_for_each` as a call, for every record.
        for _ in 0..count {
            after.next()?;
        }
        bytes.split_off(..bytes.len() - after.0.len()).map(Self)
    }

    pub fn made(mut self) -> impl Iterator<Item = (Making, &'a [u8])> {
        std::iter::from_fn(move || self.next_made())
    }

    pub fn has_makings(self) -> bool {
        self.made().any(|(it, _)| it != Making::default())
    }

    #[inline(always)]
    pub fn next_made(&mut self) -> Option<(Making, &'a [u8])> {
        let (mut rest, mut making) = (self.0, Making::default());
        let mut length = take_varint(&mut rest)?;
        if length >= HAS_MAKING {
            length -= HAS_MAKING;
            making.age_s = take_varint(&mut rest)?.try_into().ok()?;
            making.overtaken_by = take_varint(&mut rest)?.try_into().ok()?;
        }
        let report = rest.split_off(..usize::try_from(length).ok()?)?;
        self.0 = rest;
        Some((making, report))
    }
}

impl<'a> Iterator for Run<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        Some(self.next_made()?.1)
    }
}
