//! The metrics of a server's logs, its disk and its archive.

use directory::LogId;
use prometheus::{GaugeVec, Opts};
use server::LogStatus;

use super::page::{Page, label};
use crate::http::call::Snapshot;

impl Page {
    pub fn logs(&self, Snapshot { logs, .. }: &Snapshot) {
        let of_each = |name, help, value: fn(&LogStatus) -> Option<u64>| {
            let samples = logs
                .iter()
                .filter_map(|(log, status)| Some((label(*log), value(status)? as f64)));
            self.gauges(name, help, "log", samples);
        };
        of_each(
            "log_leading",
            "1 if this replica leads, and what it proposes is being committed.",
            |it| Some(it.is_leading().into()),
        );
        of_each(
            "log_current_copies",
            "Voters that are live, recovered and caught up. Only from a leader.",
            |it| {
                it.is_leading()
                    .then(|| (it.replica.voters.len() - it.lagging().count()) as u64)
            },
        );
        of_each("log_term", "Rises with each election.", |it| {
            Some(it.replica.term)
        });
        of_each(
            "log_campaigns",
            "Rises while this replica hears from no leader.",
            |it| Some(it.replica.campaigns),
        );
        of_each(
            "log_applied",
            "The index of the last entry applied.",
            |it| Some(it.replica.applied),
        );
        of_each(
            "shard_out_of_space",
            "1 if it refuses reports for want of disk space. Only from a leader.",
            |it| {
                it.epoch
                    .filter(|_| it.is_leading())
                    .map(|_| it.out_of_space.into())
            },
        );
        of_each(
            "shard_segments_to_repair",
            "Those of which a server lacks its share. Only from a leader.",
            |it| {
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| it.history.segments_to_repair)
            },
        );
        of_each(
            "shard_spare_disks",
            "How many more its history could lose, up to 2. Only from a leader.",
            |it| {
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| it.history.spare_disks.unwrap_or(2).into())
            },
        );
        of_each(
            "shard_erasure_age_seconds",
            "Of the oldest erasure whose bytes may not be gone, or 0. Only from a leader.",
            |it| {
                let oldest = it.history.erasures.oldest.first();
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| oldest.map_or(0, |it| it.age_s))
            },
        );
        of_each(
            "shard_purge_seconds",
            "How long a purge of its archive would take. Beyond 13 days, erasures are late. Only from a leader.",
            |it| {
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| it.history.erasures.pace.duration().as_secs())
            },
        );
        of_each(
            "shard_alarms",
            "Vehicles that say that acknowledged reports are lost, until an operator clears that.",
            |it| it.epoch.map(|_| it.alarms.vehicles),
        );
        of_each(
            "shard_alarms_unexplained",
            "Those of them that no restore or unsafe recovery accounts for.",
            |it| it.epoch.map(|_| it.alarms.unexplained),
        );
        of_each(
            "shard_commands_pending",
            "That may yet be offered to vehicles.",
            |it| it.epoch.map(|_| it.commands.pending),
        );
        of_each(
            "shard_commands_held",
            "Those of them that wait for an operator.",
            |it| it.epoch.map(|_| it.commands.held),
        );
        of_each(
            "shard_mailbox_bytes",
            "At 32 MiB the shard takes commands only from senders that have few pending.",
            |it| it.epoch.map(|_| it.commands.bytes),
        );
        of_each(
            "shard_sessions",
            "Vehicles that have been registered or have connected.",
            |it| it.epoch.map(|_| it.sessions),
        );
        of_each("shard_reports", "Saved, expired ones included.", |it| {
            it.stage.map(|_| it.reports)
        });
        of_each("shard_key_series", "The series of its epoch.", |it| {
            Some(it.epoch?.series.into())
        });
        of_each("shard_key_period", "The period of its epoch.", |it| {
            Some(it.epoch?.period.into())
        });
        of_each(
            "shard_keys_since_seconds",
            "The group time of its last forced rekey or, if it has had none, of its first report.",
            |it| Some(it.epoch.and(it.keys_since)?.0 / 1000),
        );
        of_each(
            "shard_last_rekey",
            "32 bits of the id of the last forced rekey that it committed, or 0.",
            |it| it.epoch.map(|_| (it.last_rekey.unwrap_or(0) as u32).into()),
        );
        let help = "1 for each of its last few forced rekeys, by the same 32 bits.";
        let recent = self.add(GaugeVec::new(
            Opts::new("shard_recent_rekey", help),
            &["log", "id"],
        ));
        for (log, status) in logs.iter().filter(|(_, it)| it.epoch.is_some()) {
            for &id in &status.recent_rekeys {
                recent
                    .with_label_values(&[&label(*log), &(id as u32).to_string()])
                    .set(1.0);
            }
        }
    }

    pub fn disk(&self, storage: &storage::StorageStatus) {
        let storage::DiskStatus {
            space,
            used_bytes,
            seconds_left,
            has_forecast,
        } = storage.disk;
        self.gauge(
            "disk_size_bytes",
            "Of the filesystem, or tuning.capacity_mib.",
            space.total_bytes as f64,
        );
        self.gauge("disk_free_bytes", "Of that size.", space.free_bytes as f64);
        self.gauge(
            "disk_used_bytes",
            "By the data directory.",
            used_bytes as f64,
        );
        let seconds_left = seconds_left.map_or(
            if has_forecast {
                f64::INFINITY
            } else {
                f64::NAN
            },
            |seconds| seconds as f64,
        );
        self.gauge(
            "disk_left_seconds",
            "Until the disk is low, as it has been growing. NaN if it is too soon to say.",
            seconds_left,
        );
        let of_each = |name, help, value: fn(&storage::ReplicaStatus) -> u64| {
            self.gauges(
                name,
                help,
                "log",
                storage
                    .replicas
                    .iter()
                    .map(|it| (label(it.log), value(it) as f64)),
            );
        };
        of_each("history_bytes", "In segments.", |it| it.history_bytes);
        of_each(
            "history_tasks",
            "Pieces of history that it is about to rebuild or compact.",
            |it| it.tasks as u64,
        );
    }

    pub fn archive(
        &self,
        Snapshot {
            directory,
            logs,
            counters,
            ..
        }: &Snapshot,
    ) {
        if directory.archive.is_none() {
            return;
        }
        let storage::ArchiveStatus { failure, traffic } = &counters.storage.archive;
        self.gauge(
            "archive_usable",
            "0 while this server cannot reach the store, or is refused.",
            failure.is_none().into(),
        );
        self.counter(
            "archive_requests_total",
            "To the store.",
            traffic.requests as f64,
        );
        self.counter(
            "archive_failures_total",
            "Requests that failed or timed out.",
            traffic.failures as f64,
        );
        self.counter(
            "archive_read_bytes_total",
            "From the store.",
            traffic.bytes_read as f64,
        );
        self.counter(
            "archive_written_bytes_total",
            "To the store.",
            traffic.bytes_written as f64,
        );
        let of_each = |name, help, value: fn(&server::ArchiveProgress) -> u64| {
            let led = logs
                .iter()
                .filter(|(log, status)| *log != LogId::Control && status.is_leading());
            self.gauges(
                name,
                help,
                "log",
                led.map(|(log, status)| (label(*log), value(&status.archive) as f64)),
            );
        };
        of_each(
            "archive_bytes",
            "Of the shard's history in the store. Only from a leader.",
            |it| it.bytes,
        );
        of_each(
            "archive_behind_seconds",
            "Since its oldest local segment was due. Only from a leader.",
            |it| it.behind_s,
        );
        let led = (logs.iter()).filter(|(log, it)| *log != LogId::Control && it.is_leading());
        let lacks = led.map(|(log, it)| {
            (
                label(*log),
                it.archive.lacks_s.map_or(f64::NAN, |it| it as f64),
            )
        });
        self.gauges(
            "archive_lacks_seconds",
            "The age of the oldest report that a restore from the store alone would lack, or NaN if that is unknown. Only from a leader.",
            "log",
            lacks,
        );
        of_each(
            "archive_objects_damaged",
            "Missing or damaged, counting 16 at most. Only from a leader.",
            |it| it.damaged.len() as u64,
        );
    }
}
