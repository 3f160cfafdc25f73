//! How processes share the feed. Cursors and fencing belong to lanes, which never change, so the number of processes may.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use wire::ShardId;

/// Some roots and all that splits from them, and so the same vehicles for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane(u16);

impl Lane {
    /// It divides evenly between 1, 2, 3, 4 or 6 processes. To change it would part saved cursors from their lanes.
    pub const COUNT: u16 = 12;

    /// Whether the shard is one of this lane's, whenever it was or will be made.
    pub fn has(self, shard: ShardId) -> bool {
        shard.prefix().0 % Self::COUNT == self.0
    }
}

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One process's part of the lanes, such as `2/4`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Share {
    number: u16,
    of: u16,
}

/// Text that is not a [`Share`].
#[derive(Debug, thiserror::Error)]
#[error("give 2/4 for the second of four, and at most {}", Lane::COUNT)]
pub struct BadShare;

impl Share {
    /// Each shard that there will ever be is in exactly one of the shares of any number.
    pub fn has(self, shard: ShardId) -> bool {
        self.lanes().any(|lane| lane.has(shard))
    }

    /// In order.
    pub fn lanes(self) -> impl Iterator<Item = Lane> {
        (self.number - 1..Lane::COUNT)
            .step_by(self.of.into())
            .map(Lane)
    }
}

impl From<Lane> for Share {
    fn from(lane: Lane) -> Self {
        Self {
            number: lane.0 + 1,
            of: Lane::COUNT,
        }
    }
}

impl FromStr for Share {
    type Err = BadShare;

    fn from_str(text: &str) -> Result<Self, BadShare> {
        let parse = || {
            let (number, of) = text.split_once('/')?;
            let (number, of) = (number.parse().ok()?, of.parse().ok()?);
            (1 <= number && number <= of && of <= Lane::COUNT).then_some(Self { number, of })
        };
        parse().ok_or(BadShare)
    }
}

impl TryFrom<String> for Share {
    type Error = BadShare;

    fn try_from(text: String) -> Result<Self, BadShare> {
        text.parse()
    }
}

impl From<Share> for String {
    fn from(Share { number, of }: Share) -> Self {
        format!("{number}/{of}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_processes_read_each_shard_once_and_children_with_their_root() {
        for of in 1..=Lane::COUNT {
            let readers = |shard| {
                let reads = |number| Share { number, of }.has(shard);
                (1..=of).filter(|&it| reads(it)).collect::<Vec<_>>()
            };
            for root in 0..500 {
                assert_eq!(readers(ShardId(root)).len(), 1);
                assert_eq!(readers(ShardId(root)), readers(ShardId(10_000 + root)));
            }
        }
        for text in ["0/2", "3/2", "1/13", "2"] {
            assert!(text.parse::<Share>().is_err(), "{text}");
        }
    }
}
