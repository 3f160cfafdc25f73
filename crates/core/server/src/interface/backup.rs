//! A shard's *backup*: the checkpoint that its leader keeps in the archive.
//!
//! The archive's objects are only reports. This says which of them count, and what the shard knows of each session.
//! With it, a process that has nothing but the store can keep a table of the archive, or found a group again.

use std::{collections::BTreeSet, fmt, sync::Arc};

use directory::{
    Archive, Autosplit, Directory, FormatNumbers, GroupVersion, Layout, LogPosition, Manifest,
    Quota, RedundancySetting, Retention, Roots, Statements, Trust,
};
use keys::{GroupTime, Schedule, StoreCertificate, StoreKey, StoreTag, WallTime};
use serde::{Deserialize, Serialize};
use wire::{KeyId, RootPublic, ShardId};

use crate::{Checkpoint, Flush, manifest_at};

/// The same bytes could mean another backup in another group version, so each has its own kind of tag.
const TAG_KINDS: FormatNumbers<&str> = FormatNumbers([
    "backup",
    "backup 2",
    "backup 3",
    "backup 4",
    "backup 4.1",
    "backup 5",
]);

/// Until the disk has made it, its checkpoint is a [`Flush`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Backup<C = Checkpoint> {
    pub shard: ShardId,
    pub rank: Rank,
    /// Of the last entry that it covers.
    pub date: WallTime,
    pub group: GroupRecord,
    /// Its sessions are as of that entry, though only the reports of archived segments are in the store.
    pub checkpoint: C,
    /// Of all the rest. `None` until the backup is made.
    pub tag: Option<StoreTag>,
}

/// Orders a shard's backups, as [`LogPosition`] orders its logs. A log that is taken back, as by an unsafe recovery,
/// begins a new series of keys, so that comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// The root and the date of the series' handshake key, or zeros in a group's first series.
    pub series: (u8, u32),
    pub position: LogPosition,
    /// Of its last entry.
    pub time: GroupTime,
}

/// The directory, without its seeds, which would be of no use to a restore and of some to a thief.
#[derive(Clone, Serialize, Deserialize)]
pub struct GroupRecord {
    pub id: u64,
    pub root: RootPublic,
    pub successor: RootPublic,
    pub version: u64,
    pub layout: Arc<Layout>,
    pub schedule: Schedule,
    /// Of the latest series.
    pub key: KeyId,
    pub signed: Statements,
    pub flush_bytes: usize,
    pub retention: Option<Retention>,
    pub quota: Quota,
    pub autosplit: Autosplit,
    pub redundancy: RedundancySetting,
    pub archive: Option<Archive>,
    pub blocked_names: directory::BlockedNames,
    /// The URLs of the stores that are [leftovers](directory::Leftover).
    #[serde(with = "directory::since_v3")]
    pub left_stores: BTreeSet<String>,
    #[serde(with = "directory::since_v3")]
    pub clock_steps: directory::ClockSteps,
    #[serde(with = "directory::since_v3")]
    pub lists_every_left_store: bool,
}

impl Backup {
    /// `None` if the checkpoint is of a version that this build does not know.
    pub fn manifest(&self) -> Option<Arc<Manifest>> {
        manifest_at(&self.checkpoint)
    }

    /// The key under which it was written just as it is, if `roots` have certified that for `group`. A checksum stops
    /// nobody who can write to the store.
    pub fn tagged_under(&self, group: u64, roots: &Roots) -> Option<&StoreCertificate> {
        let tag = self.tag.as_ref()?;
        let (key, (kind, untagged)) = (tag.certificate.id(), self.untagged());
        // So one under an ended key cannot outrank those that have been made since.
        let is_genuine = self.rank.series <= key.rank()
            && self.group.key == key
            && roots.have_certified(group, &tag.certificate)
            && tag.covers(kind, &untagged);
        is_genuine.then_some(&tag.certificate)
    }

    /// As a server with this directory sees it.
    pub fn trust(&self, directory: &Directory) -> Trust {
        let key = self.tagged_under(directory.group, &directory.roots());
        Trust::of(key, directory.cure())
    }

    /// Gives it the tag that its contents should have.
    #[must_use]
    pub fn tagged(mut self, key: &StoreKey) -> Self {
        let (kind, untagged) = self.untagged();
        self.tag = Some(key.tag(kind, &untagged));
        self
    }

    fn untagged(&self) -> (&'static str, Vec<u8>) {
        let (version, bytes) = GroupVersion::encode(&Self {
            tag: None,
            ..self.clone()
        });
        (TAG_KINDS.of(version), bytes)
    }
}

impl Backup<Flush> {
    /// Brings every session up to date, which is a pass over the memtable. It is not for the loop.
    pub fn make(self, key: &StoreKey) -> Backup {
        let checkpoint = self.checkpoint.make_quietly();
        Backup {
            shard: self.shard,
            rank: self.rank,
            date: self.date,
            group: self.group,
            checkpoint,
            tag: self.tag,
        }
        .tagged(key)
    }
}

impl GroupRecord {
    /// Orders one group's records.
    pub fn recency(&self) -> impl Ord + use<> {
        (self.key.root_number(), self.key.date, self.version)
    }

    pub fn of(directory: &Directory) -> Self {
        Self {
            id: directory.group,
            root: directory.root,
            successor: directory.successor,
            version: directory.version,
            layout: directory.layout.clone().into(),
            schedule: directory.schedule,
            key: directory.latest_key().id(),
            signed: directory.signed.clone(),
            flush_bytes: directory.flush_bytes,
            retention: directory.retention,
            quota: directory.quota,
            autosplit: directory.autosplit,
            redundancy: directory.redundancy,
            archive: directory.archive.clone(),
            clock_steps: directory.clock_steps.clone(),
            blocked_names: directory.blocked_names.clone(),
            left_stores: match directory.group_version() >= GroupVersion::V3 {
                true => directory.leftover_record.left_stores.clone(),
                false => BTreeSet::new(),
            },
            lists_every_left_store: directory.group_version() >= GroupVersion::V3
                && !directory.has_earlier_stores(),
        }
    }
}

impl Rank {
    /// `None` for a name that no backup has.
    pub fn from_name(name: &str) -> Option<Self> {
        let [root, date, generation, term, index, time] = Vec::from_iter(name.split('-'))[..]
        else {
            return None;
        };
        let rank = Self {
            series: (root.parse().ok()?, date.parse().ok()?),
            position: LogPosition {
                generation: generation.parse().ok()?,
                term: term.parse().ok()?,
                index: index.parse().ok()?,
            },
            time: GroupTime(time.parse().ok()?),
        };
        (rank.to_string() == name).then_some(rank)
    }
}

/// The backup's name in the store.
impl fmt::Display for Rank {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ((root, date), at) = (self.series, self.position);
        write!(
            f,
            "{root}-{date}-{}-{}-{}-{}",
            at.generation, at.term, at.index, self.time.0
        )
    }
}
