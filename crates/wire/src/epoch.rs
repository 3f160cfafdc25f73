//! The name of a group key.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one group key. Later keys compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Counts fresh rekeys, each of which replaces every seed.
    pub series: u8,
    /// Counts scheduled rekeys since the group was founded. 24 bits.
    pub period: u32,
    /// Counts forced rekeys within the period.
    pub step: u8,
}

impl Epoch {
    pub const BYTES: usize = 5;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [_, high, middle, low] = self.period.to_be_bytes();
        [self.series, high, middle, low, self.step]
    }

    pub fn from_bytes([series, high, middle, low, step]: [u8; Self::BYTES]) -> Self {
        Self { series, period: u32::from_be_bytes([0, high, middle, low]), step }
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.series, self.period, self.step)
    }
}
