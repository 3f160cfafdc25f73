//! Everything that the control group decides, as one value that servers copy from each other.

use std::cmp::Ordering;

use keys::{GroupTime, PassKey, Schedule, Seeds, SeriesRank, StoreTag};
use serde::{Deserialize, Serialize};
use wire::{Issuer, RootPublic, ShardId, SignedHandshakeKey};

use crate::{
    Archive, Autosplit, BlockedNames, Finalisation, FormatNumbers, GroupVersion, Layout,
    LeftoverRecord, Quota, RedundancySetting, Retention, Roots, Signed, Statements, Trust,
    since_v2, validity::VERSION_BITS,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    /// One of [`Directory::FORMATS`], for [`Directory::group_version`]. It comes first, so that any reader can find it.
    pub format: u32,
    /// Random, to tell this group's disks from another's.
    pub group: u64,
    /// The first root, and the one that it named to follow it. [`Directory::roots`] has the later ones too.
    pub root: RootPublic,
    pub successor: RootPublic,
    /// 0 in the founding file. The control group makes later ones, and a recovery does.
    pub version: u64,
    pub layout: Layout,
    pub schedule: Schedule,
    pub seeds: Seeds,
    pub signed: Statements,
    /// A shard flushes a segment after about this much log. It never changes, since all of a shard's
    /// replicas must flush at the same entries.
    pub flush_bytes: usize,
    /// `None` keeps every report for ever.
    // It bounds the room that history takes. The gain was not measured. Off by default, since it deletes acknowledged
    // reports. Turn it on with `wrenfield retain`, once you know how long reports must be kept. See
    // journal/feed-cursor.md.
    pub retention: Option<Retention>,
    pub quota: Quota,
    pub autosplit: Autosplit,
    pub blocked_names: BlockedNames,
    pub redundancy: RedundancySetting,
    /// `None` keeps all history on the servers' own disks.
    // It bounds what servers' disks hold and the time to rebuild one, and keeps the backups that `restore` needs. The
    // gain was not measured. Off by default, since it needs a store that only the operator can provide. Turn it on with
    // `wrenfield archive set`, before the disks fill or a disaster comes. See journal/the-archive.md.
    pub archive: Option<Archive>,
    pub pass_key: PassKey,
    /// `None` in a group that is still on the version that it was founded on.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub finalisation: Option<Signed<Finalisation>>,
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub leftover_record: LeftoverRecord,
    #[serde(
        default,
        with = "crate::since_v3",
        skip_serializing_if = "crate::since_v3::is_left_out"
    )]
    pub clock_steps: crate::ClockSteps,
}

impl Directory {
    pub const FORMATS: FormatNumbers<u32> = FormatNumbers([23, 24, 25, 26, 26, 27]);
    /// That of a new group.
    pub const FORMAT: u32 = Self::FORMATS.of(GroupVersion::CURRENT);
    /// A server holds about this much in memory for each of its replicas.
    pub const USUAL_FLUSH_BYTES: usize = 32 << 20;

    /// A time that the group has surely reached, since it has erased seeds or expired reports up to it.
    pub fn time_reached(&self) -> Option<GroupTime> {
        let first_kept = self.seeds.first().filter(|seed| *seed > 0);
        let by_seeds = first_kept.map(|seed| self.schedule.seed_starts(seed));
        by_seeds.max(self.retention.and_then(Retention::time_reached))
    }

    pub fn roots(&self) -> Roots {
        Roots::new(self.root, self.successor, &self.signed.rollovers)
    }

    /// The last series that was begun to shut a thief out, or zeros.
    pub fn cure(&self) -> SeriesRank {
        self.seeds.handshake().store_certificate().terms.cure
    }

    /// How far `tag` vouches for something that was found in the store.
    pub fn judge_tag(&self, tag: &StoreTag, kind: &str, bytes: &[u8]) -> Trust {
        let is_genuine =
            self.roots().have_certified(self.group, &tag.certificate) && tag.covers(kind, bytes);
        Trust::of(is_genuine.then_some(&tag.certificate), self.cure())
    }

    /// Whether `issuer` is a root whose word alone is enough for a vehicle: one that has not been retired.
    pub fn takes_the_word_of(&self, issuer: Issuer) -> bool {
        self.roots()
            .so_far()
            .any(|(number, root)| root.issuer() == issuer && !self.signed.is_retired(number))
    }

    /// The series of the seeds or, just after a fresh rekey, the one that they are about to move to.
    pub fn latest_series(&self) -> u16 {
        self.signed.series()
    }

    /// Whether `root` was added, and dropped before it could serve.
    pub fn has_dropped_root(&self, root: ShardId) -> bool {
        self.layout.has_dropped_root(root, &self.signed.prefixes)
    }

    /// The handshake key of that series.
    pub fn latest_key(&self) -> &SignedHandshakeKey {
        self.signed
            .series
            .as_ref()
            .unwrap_or(self.seeds.handshake_key())
    }

    /// What is known from this one and a valid `other`: the later version, and all that spreads without a
    /// quorum. Of an earlier series only what is signed counts, since a thief may have written the rest.
    #[must_use]
    pub fn merged(&self, other: &Directory) -> Directory {
        let mut merged = self.clone();
        merged.learn_without_quorum(other);
        if other.recency() > self.recency()
            && other.latest_series() >= self.latest_series()
            && !self.has_ended_history_of(other)
        {
            let Directory {
                format,
                finalisation,
                signed,
                layout:
                    Layout {
                        removed,
                        unsafe_recoveries,
                        ..
                    },
                ..
            } = merged;
            merged = Directory {
                format,
                finalisation,
                signed,
                ..other.clone()
            };
            merged.layout.removed = removed;
            merged.layout.unsafe_recoveries = unsafe_recoveries;
            merged.layout.follow_claims(&merged.signed.prefixes);
            merged.keep_to_the_key_in_use();
        }
        merged
    }

    /// Orders directories. Former voters of the control group that had elected a leader could make any number of
    /// versions, but theirs would still lack the control group's last move.
    fn recency(&self) -> (u64, u32, u64) {
        (
            self.version >> VERSION_BITS,
            self.layout.control.settled_at.generation,
            self.version,
        )
    }

    /// Takes on what the root has signed in a valid `other`, and its removals.
    pub fn learn_without_quorum(&mut self, other: &Directory) {
        if let Some(finalisation) = &other.finalisation
            && !self.has_ended_history_of(other)
        {
            self.finalise(finalisation);
        }
        // An earlier root may be in a thief's hands.
        if other.signed.root_number() < self.signed.root_number()
            || self.has_ended_history_of(other)
        {
            return;
        }
        // Whom a lost history gave up may be sound in the one that goes on.
        if other.has_ended_history_of(self) {
            (self.signed.unsafe_recoveries, self.signed.recovery) = (None, None);
            self.layout.removed.clone_from(&other.layout.removed);
        }
        match other.signed.recovered_in().cmp(&self.signed.recovered_in()) {
            Ordering::Greater => self.layout.removed.clone_from(&other.layout.removed),
            Ordering::Equal if other.latest_series() >= self.latest_series() => {
                self.layout.removed.extend(&other.layout.removed);
            }
            _ => {}
        }
        self.signed.merge(&other.signed);
        self.layout.unsafe_recoveries = self.signed.unsafe_recoveries();
        self.layout
            .removed
            .extend(&self.layout.unsafe_recoveries.servers);
        self.layout.follow_claims(&self.signed.prefixes);
        self.keep_to_the_key_in_use();
    }

    /// Shards and tickets know a series only by its number, so once it has seeds no other key may claim it.
    fn keep_to_the_key_in_use(&mut self) {
        if let Some(latest) = self
            .signed
            .series
            .as_mut()
            .filter(|key| key.series == self.seeds.series())
        {
            *latest = *self.seeds.handshake_key();
        }
    }
}
