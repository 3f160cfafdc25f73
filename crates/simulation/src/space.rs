//! Disks of limited size. Most simulated disks have none, and are never measured.

use std::{collections::BTreeMap, time::Duration};

use directory::{DiskSpace, DiskUsage, LogId, ServerId};

use crate::{World, agenda::ms};

const MEASURE_INTERVAL: Duration = ms(200);
const UNLIMITED: DiskSpace = DiskSpace { total_bytes: 1 << 50, free_bytes: 1 << 50 };

pub(crate) struct SmallDisk {
    /// As it would be with none of the server's own data.
    empty: DiskSpace,
    next_measurement: Duration,
}

impl World {
    pub(crate) fn resize_disk(&mut self, id: ServerId, empty: Option<DiskSpace>) {
        self.machine(id).small_disk =
            empty.map(|empty| SmallDisk { empty, next_measurement: Duration::ZERO });
        self.show_disk_usage(id);
    }

    pub(crate) fn measure_disk_if_due(&mut self, id: ServerId) {
        let now = self.now();
        if let Some(disk) = self.machine(id).small_disk.as_mut().filter(|disk| now >= disk.next_measurement) {
            disk.next_measurement = now + MEASURE_INTERVAL;
            self.show_disk_usage(id);
        }
    }

    fn show_disk_usage(&mut self, id: ServerId) {
        let usage = self.disk_usage(id);
        if let Some(process) = &mut self.machine(id).process {
            process.server.on_disk_usage(usage);
        }
    }

    /// Only payloads take room.
    pub fn disk_usage(&self, id: ServerId) -> DiskUsage {
        let machine = &self.machines[&id];
        let mut replica_bytes = BTreeMap::new();
        for (session, _, payload) in machine.disk.platter.reports() {
            *replica_bytes.entry(LogId::Shard(session.shard())).or_default() += payload.len() as u64;
        }
        for ((shard, _), file) in
            machine.disk.platter.pieces.iter().filter(|((_, id), _)| !id.piece.is_part())
        {
            *replica_bytes.entry(LogId::Shard(*shard)).or_default() += file.bytes();
        }
        let empty = machine.small_disk.as_ref().map_or(UNLIMITED, |disk| disk.empty);
        DiskUsage { space: empty.after(replica_bytes.values().sum()), seconds_left: None, replica_bytes }
    }
}
