//! How processes share the feed. Cursors and fencing belong to lanes, which never change, so the number of processes may.

use std::{fmt, str::FromStr};

use anyhow::Context;
use wire::ShardId;

/// Some roots and all that splits from them, and so the same vehicles for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane(u16);

impl Lane {
    /// It divides evenly between 1, 2, 3, 4 or 6 processes. To change it would part saved cursors from their lanes.
    pub const COUNT: u16 = 12;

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
#[derive(Clone, Copy)]
pub struct Share {
    number: u16,
    of: u16,
}

impl Share {
    pub fn lanes(self) -> impl Iterator<Item = Lane> {
        (self.number - 1..Lane::COUNT)
            .step_by(self.of.into())
            .map(Lane)
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = || {
            let (number, of) = text.split_once('/')?;
            let (number, of) = (number.parse().ok()?, of.parse().ok()?);
            (1 <= number && number <= of && of <= Lane::COUNT).then_some(Self { number, of })
        };
        parse().with_context(|| {
            format!(
                "give 2/4 for the second of four, and at most {}",
                Lane::COUNT
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_processes_read_each_shard_once_and_children_with_their_root() {
        for of in 1..=Lane::COUNT {
            let readers = |shard| {
                let reads = |number| Share { number, of }.lanes().any(|it| it.has(shard));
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
