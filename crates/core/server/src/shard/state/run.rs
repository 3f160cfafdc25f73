//! A session's consecutive reports, as they travel from a receiver to the leader and into the log.

use serde::{Deserialize, Serialize};

use crate::encoding::{put_varint, take_varint};

/// Each report follows its length, as a varint.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Run<'a>(#[serde(serialize_with = "as_bytes")] pub &'a [u8]);

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Run<'a> {
    /// Packs `reports` at the end of `buffer`.
    pub fn append<'r>(reports: impl Iterator<Item = &'r [u8]>, buffer: &'a mut Vec<u8>) -> Self {
        let start = buffer.len();
        for report in reports {
            put_varint(report.len() as u64, buffer);
            buffer.extend_from_slice(report);
        }
        Self(&buffer[start..])
    }

    /// Takes a run of `count` reports from the front of `bytes`.
    #[inline(always)]
    pub(in crate::shard) fn take(count: u64, bytes: &mut &'a [u8]) -> Option<Self> {
        let mut after = Self(bytes);
        (0..count).try_for_each(|_| after.next().map(drop))?;
        bytes.split_off(..bytes.len() - after.0.len()).map(Self)
    }
}

impl<'a> Iterator for Run<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        let mut rest = self.0;
        let length = take_varint(&mut rest)?;
        let report = rest.split_off(..usize::try_from(length).ok()?)?;
        self.0 = rest;
        Some(report)
    }
}
