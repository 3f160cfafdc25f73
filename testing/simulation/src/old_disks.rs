//! Copies of disks as sources of a restore. The product's own code reads them, plans and writes the objects.

use std::{sync::Arc, time::Duration};

use directory::ServerId;
use restore::{
    Line, OnDisks,
    left_behind::{Sieve, Version},
};
use storage::restore::{Places, StoppedDisk, Stores, read_left_behind};
use wire::{SessionId, ShardId};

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

    /// As [`Self::restore_from_disks`]. Returns the reports that the command would write out, in a group with no erasure.
    pub fn restore_and_read_what_is_left_behind(
        &mut self,
        disks: &[CopiedDisk],
    ) -> Vec<(SessionId, u64)> {
        let new = self.plan_new_group(self.backups(), disks, Duration::ZERO);
        let line = |(&id, base)| (id, Line::of(id, base, &new.shards[&id].checkpoint, &[]));
        let lines = Vec::from_iter(new.bases.iter().map(line));
        let counts = new.bases.values().flat_map(server::positions_at);
        let counts = counts.map(|(id, it)| (id, it.next)).collect();

        let (old, store) = (self.read_old_disks(disks), self.store_at("lake"));
        let versions = old
            .shards
            .iter()
            .flat_map(|(id, it)| Version::all_on(*id, it));
        let places = Places {
            disks: &old.stopped,
            stores: Stores {
                own: &store,
                others: Vec::new(),
            },
        };
        let (sieve, mut found) = (Sieve::new(&counts, std::iter::empty()), Vec::new());
        read_left_behind(
            &Vec::from_iter(versions),
            (&lines, sieve),
            &places,
            |report, _| {
                found.push((report.session, report.seq));
                anyhow::Ok(())
            },
        )
        .unwrap();
        drop(old);
        self.start_new_group(new);
        found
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
