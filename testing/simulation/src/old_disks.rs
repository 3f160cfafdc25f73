//! Copies of disks as sources of a restore. The product's own code reads them, plans and writes the objects.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use directory::ServerId;
use restore::{
    Line, OnDisks,
    left_behind::{Sieve, Version},
};
use server::{Backup, ReportKey};
use storage::restore::{
    Places, StoppedDisk, Stores, Vouchers, read_left_behind, unlisted_versions,
};
use wire::ShardId;

use crate::{
    World,
    daemon::Notices,
    disk::{Disk, Image, Mounted},
};

#[derive(Clone)]
pub struct CopiedDisk(pub(crate) Image);

impl CopiedDisk {
    /// As if its `log/` had been copied when `other` was, which is of the same server.
    #[must_use]
    pub fn with_the_log_of(&self, other: &Self) -> Self {
        let mut image = self.0.clone();
        let tree = &mut image.tree;
        tree.remove("log")
            .and_then(|()| tree.create_folders("log"))
            .unwrap();
        for (path, file) in other.0.tree.files_under("log") {
            let inode = tree.create_file(&path).unwrap();
            *tree.file_mut(inode).unwrap() = file.clone();
        }
        image.is_of_two_moments = true;
        Self(image)
    }
}

/// What became of the reports that a restored group lacks.
pub struct Restoration {
    pub left_behind: Vec<ReportKey>,
    pub named_losses: Vec<server::Gap>,
}

#[derive(Default)]
pub(crate) struct OldDisks {
    pub stopped: Vec<StoppedDisk>,
    pub shards: Vec<(ShardId, OnDisks)>,
    mounts: Vec<host::fs::Mount>,
}

impl World {
    /// Of every server's disk, at this instant.
    pub fn snapshots(&self) -> Vec<CopiedDisk> {
        let copy = |id| CopiedDisk(self.machines[&id].disk.state().copy());
        self.servers().into_iter().map(copy).collect()
    }

    /// As [`Self::restore_from_disks`]. Returns the reports that the command would write out.
    pub fn restore_and_read_what_is_left_behind(&mut self, disks: &[CopiedDisk]) -> Vec<ReportKey> {
        self.restore_all_of(self.backups(), disks).left_behind
    }

    /// Founds and starts a group from these, and from all else that the store has.
    pub fn restore_all_of(
        &mut self,
        backups: BTreeMap<ShardId, Backup>,
        disks: &[CopiedDisk],
    ) -> Restoration {
        let mut versions = Vec::from_iter(backups.values().map(Version::of_backup));
        let new = self.plan_new_group(backups, disks, Duration::ZERO);
        let line = |(&id, base)| (id, Line::of(id, base, &new.shards[&id].checkpoint, &[]));
        let lines = Vec::from_iter(new.bases.iter().map(line));
        let counts = new.bases.values().flat_map(server::positions_at);
        let counts = counts.map(|(id, it)| (id, it.next)).collect();

        let (old, store) = (self.read_old_disks(disks), self.store_at("lake"));
        versions.extend((old.shards.iter()).flat_map(|(id, it)| Version::all_on(*id, it)));
        let places = Places {
            disks: &old.stopped,
            stores: Stores {
                own: &store,
                others: Vec::new(),
            },
        };
        let (group, since) = (self.directory().group, self.directory().cure());
        let roots = &self.directory().roots();
        for shard in places.stores.shards_of(group).unwrap() {
            let vouchers = Vouchers { roots, since };
            let unlisted = unlisted_versions(&places.stores, &vouchers, (group, shard), &versions);
            versions.extend(unlisted.unwrap());
        }
        let sieve = Sieve::new(&counts, versions.iter().flat_map(Version::erasures));
        let mut left_behind = Vec::new();
        read_left_behind(&versions, (&lines, sieve), &places, |report, _| {
            left_behind.push((report.session, report.seq));
            anyhow::Ok(())
        })
        .unwrap();
        drop(old);
        let checkpoints = new.shards.iter().map(|(id, it)| (*id, &it.checkpoint));
        let losses = server::losses_at(checkpoints).expect("they are of this version");
        self.start_new_group(new);
        Restoration {
            left_behind,
            named_losses: losses.into_iter().map(|it| it.0).collect(),
        }
    }

    pub(crate) fn read_old_disks(&self, disks: &[CopiedDisk]) -> OldDisks {
        let mut old = OldDisks::default();
        for (number, CopiedDisk(image)) in disks.iter().enumerate() {
            let name = format!("old-{}-{number}", self.former_groups);
            let (path, disk) = (self.folder.path().join(name), Disk::new(0, ServerId(0), 0));
            disk.state().image = image.clone();
            let mounted = Mounted::new(disk, path.clone(), Notices::unheard());
            old.mounts
                .push(host::fs::mount(path.clone(), Arc::new(mounted)));
            old.stopped.push(StoppedDisk::open(&path).unwrap());
        }
        let records = old.stopped.iter().filter_map(|it| it.record.as_ref());
        let latest = records.max_by_key(|it| it.recency());
        for (number, disk) in old.stopped.iter().enumerate() {
            let may_have_a_gap = disks[number].0.is_of_two_moments;
            let contents = disk.replay(
                number,
                latest.expect("some disk has a directory"),
                &disk.log_folder(),
            );
            let contents = contents.unwrap();
            assert!(
                may_have_a_gap || contents.damaged.is_empty(),
                "{:?}",
                contents.damaged
            );
            old.shards.extend(contents.shards);
        }
        old
    }
}
