//! What a server has lately seen work. The `health` crate judges the group by this.

use directory::{Pieces, ServerId};
use serde::{Deserialize, Serialize};

/// How something that is tried every few seconds has lately gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Or there is nothing to try it on.
    Passed,
    /// It has yet to pass, and has not had long enough to fail.
    Pending,
    /// It has been tried for long enough, and has not passed.
    Failed,
}

/// Whether the pieces of history that a server lists are known to be on its disk, and intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scrub {
    /// Its folders have not been listed within the last minute.
    Unlisted,
    /// It must first read its files, as it does after it has stopped uncleanly.
    Reading {
        /// An estimate.
        seconds_left: u64,
    },
    /// Its folders have lately been listed, and no file is still to be read.
    Verified,
}

/// Only a shard's leader has any, and a new leader begins with none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardEvidence {
    /// An entry that is admitted as a fresh report would be, and committed.
    pub probe: Check,
    /// Why the next probe is being kept out of the log, if it is.
    pub probe_refusal: Option<ProbeRefusal>,
    /// For how long backlogs have been queueing, or have had no room, or flushes have been queueing.
    pub backlogs_refused_ms: u64,
    /// For how long backlogs have had no room or flushes have been queueing, and no flush has ended.
    pub flushes_stuck_ms: u64,
    /// A read of a random segment, by the path that queries take.
    pub local_read: Check,
    /// A read of one of its objects, straight from the store.
    pub archive_read: Check,
    /// Since the last probe or the last local read to pass began, whichever is longer ago.
    pub age_ms: u64,
    /// Likewise, for a read of the archive.
    pub archive_age_ms: u64,
    /// `None` until every holder has reported its pieces, or has had time to.
    pub census: Option<Census>,
}

/// Why a shard would turn a fresh report away just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeRefusal {
    /// Too few of its voters have room on their disks.
    OutOfSpace,
    /// Too much is waiting to be committed or flushed.
    Overloaded,
    /// The shard accepts only keys of a series that has yet to be handed out.
    NoKeys,
}

/// Where a shard's history is, by what its holders have said in the last seconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// The holders whose inventories this is made from.
    pub heard: Vec<HeardFrom>,
    /// The holders that have not reported, and whose pieces therefore do not count.
    pub silent: Vec<ServerId>,
    /// How many segments cannot be read from the servers that were heard.
    pub unreadable_segments: u64,
    /// Each different one that any segment has. Nearly always, all have the same.
    pub spreads: Vec<Spread>,
}

/// A holder of history whose report counts in a [`Census`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeardFrom {
    /// The holder.
    pub server: ServerId,
    /// Of the process that spoke. What it said is void once another has taken its place.
    pub run: u64,
    /// Its disk is [`Scrub::Verified`].
    pub is_verified: bool,
    /// It has pieces that do not count, since their reads have failed. They come back if the errors pass.
    pub has_read_errors: bool,
}

/// Which servers could give which pieces of a segment. A copy in a log counts as all of the parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    /// Each server, with the pieces that it could give.
    pub held: Vec<(ServerId, Pieces)>,
    /// The parts that have been abandoned, and so need no protection.
    pub lost: Pieces,
}

impl Spread {
    /// How many more disks could be lost, whichever they were and up to two, of the servers that `count`.
    /// `None` if it cannot be read from those as it is.
    pub fn spare_disks(&self, count: impl Fn(ServerId) -> bool) -> Option<u8> {
        let disks = Vec::from_iter(self.held.iter().filter(|(server, _)| count(*server)));
        let survives = |gone: &[usize]| {
            let left = disks
                .iter()
                .enumerate()
                .filter(|(disk, _)| !gone.contains(disk));
            (left.map(|(_, (_, pieces))| *pieces).collect::<Pieces>() | self.lost).suffice()
        };
        let survives_one = (0..disks.len()).all(|one| survives(&[one]));
        let survives_two =
            (0..disks.len()).all(|one| (0..one).all(|other| survives(&[one, other])));
        survives(&[]).then_some(u8::from(survives_one) + u8::from(survives_one && survives_two))
    }

    /// Whether it could still be read after the loss of one whole site, whichever that was.
    pub fn survives_any_site<Site: PartialEq>(&self, site_of: impl Fn(ServerId) -> Site) -> bool {
        self.held.iter().all(|(lost, _)| {
            self.spare_disks(|it| site_of(it) != site_of(*lost))
                .is_some()
        })
    }

    /// Keeps only what `other` has too, so that this stands for both and flatters neither.
    pub fn narrow_to(&mut self, other: &Self) {
        let common = |ours: Pieces, theirs: Pieces| ours - (ours - theirs);
        for (server, pieces) in &mut self.held {
            let theirs = other
                .held
                .iter()
                .filter(|(it, _)| it == server)
                .map(|(_, pieces)| *pieces);
            *pieces = common(*pieces, theirs.collect());
        }
        self.lost = common(self.lost, other.lost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_pieces_in_one_site_survive_any_two_disks_but_not_that_site() {
        let held = (1..).map(ServerId).zip(
            Pieces::ALL
                .iter()
                .map(|piece| [piece].into_iter().collect()),
        );
        let spread = Spread {
            held: held.collect(),
            lost: Pieces::NONE,
        };

        assert_eq!(spread.spare_disks(|_| true), Some(2));
        assert!(spread.survives_any_site(|server| server.0 % 3));
        assert!(!spread.survives_any_site(|server| server.0 % 2));
    }
}
