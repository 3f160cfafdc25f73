//! A disk with a page cache, which can lose power, be rolled back or be replaced.

use std::collections::VecDeque;

use directory::LogPosition;
use wrenfield_replication::{Checkpointed, LogWrite, SavedLog};

#[derive(Clone)]
pub struct Checkpoint {
    pub replication: Checkpointed,
    /// The whole of the application's state: the last proposal that it applied.
    pub last_proposal: u64,
}

#[derive(Clone, Default)]
pub struct Contents {
    pub log: SavedLog,
    pub checkpoint: Option<Checkpoint>,
    /// From the directory that gave this server its replica.
    pub settled_at: LogPosition,
}

#[derive(Default)]
pub struct Disk {
    pub durable: Contents,
    /// Written but not synced, by batch. These outlive a process, but not a power cut.
    pub cached: VecDeque<(u64, LogWrite)>,
    pub backups: Vec<Contents>,
}

impl Disk {
    pub fn read_log(&self) -> SavedLog {
        let mut log = self.durable.log.clone();
        self.cached.iter().for_each(|(_, write)| log.apply(write));
        log
    }

    pub fn sync(&mut self, through_batch: u64) {
        while let Some((_, write)) = self
            .cached
            .pop_front_if(|(batch, _)| *batch <= through_batch)
        {
            self.durable.log.apply(&write);
        }
    }

    /// Only the first `surviving` cached writes had reached the disk.
    pub fn lose_power(&mut self, surviving: usize) {
        self.cached.truncate(surviving);
        self.sync(u64::MAX);
    }

    /// Keeps `checkpoint` if it is the newest.
    pub fn save(&mut self, checkpoint: &Checkpoint) {
        let saved = self
            .durable
            .checkpoint
            .as_ref()
            .map_or(0, |saved| saved.replication.index);
        if checkpoint.replication.index > saved {
            self.durable.checkpoint = Some(checkpoint.clone());
        }
    }
}

impl Contents {
    pub fn holds(&self, data: &[u8]) -> bool {
        self.log
            .entries
            .iter()
            .rev()
            .any(|entry| entry.data == data)
    }
}
