//! Which cuts a segment may hold. This alone decides merges, so replicas agree without a message.

use std::{fmt, ops::Range};

use directory::CUTS_IN_A_SEGMENT;
use serde::{Deserialize, Serialize};

/// An aligned block of cuts. Two blocks are either disjoint, or one contains the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "(u64, u64)", into = "(u64, u64)")]
pub struct CutRange {
    first: u64,
    last: u64,
}

impl CutRange {
    pub fn single(cut: u64) -> Self {
        Self { first: cut, last: cut }
    }

    pub fn first(self) -> u64 {
        self.first
    }

    pub fn cuts(self) -> Range<u64> {
        self.first..self.last + 1
    }

    pub fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// The blocks that this one can be merged into, largest first.
    pub(crate) fn enclosing(self) -> impl Iterator<Item = Self> {
        CUTS_IN_A_SEGMENT.into_iter().filter(move |size| *size > self.last - self.first + 1).map(
            move |size| {
                let first = self.first - self.first % size;
                Self { first, last: first + (size - 1) }
            },
        )
    }

    pub(crate) fn file_name(self) -> String {
        format!("{:010}-{:010}.parquet", self.first, self.last)
    }

    pub(crate) fn from_file_name(name: &str) -> Option<Self> {
        let (first, last) = name.strip_suffix(".parquet")?.split_once('-')?;
        let cuts = Self::try_from((first.parse().ok()?, last.parse().ok()?)).ok()?;
        (cuts.file_name() == name).then_some(cuts)
    }
}

impl TryFrom<(u64, u64)> for CutRange {
    type Error = &'static str;

    fn try_from((first, last): (u64, u64)) -> Result<Self, Self::Error> {
        let size = last.checked_add(1).and_then(|end| end.checked_sub(first));
        match size {
            Some(size) if CUTS_IN_A_SEGMENT.contains(&size) && first.is_multiple_of(size) => {
                Ok(Self { first, last })
            }
            _ => Err("not an aligned block of cuts"),
        }
    }
}

impl From<CutRange> for (u64, u64) {
    fn from(cuts: CutRange) -> Self {
        (cuts.first, cuts.last)
    }
}

impl fmt::Display for CutRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}
