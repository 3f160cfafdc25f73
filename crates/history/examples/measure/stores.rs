//! The two ways to keep a shard's history, behind the operations that a server needs of it.

use std::{ops::Range, path::Path, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions,
    compaction::Leveled,
    config::{BlockSizePolicy, CompressionPolicy, FilterPolicy},
};
use wire::SessionId;
use wrenfield_history::{Error, History, Report};

use crate::{Result, traffic::SHARD};

pub trait Store: Sized {
    fn open(folder: &Path) -> Result<Self>;
    /// Durably.
    fn write_cut(&self, cut: u64, reports: Vec<Report<&[u8]>>) -> Result<()>;
    /// Finishes the merges or compactions that are due.
    fn settle(&self) -> Result<()>;
    fn read(&self, session: SessionId, seqs: Range<u64>) -> Result<Vec<Report<Bytes>>>;
    /// Rebuilds a lost replica.
    fn copy_to(&self, empty: &Self) -> Result<()>;
    fn disk_bytes(&self) -> u64;
}

impl Store for History {
    fn open(folder: &Path) -> Result<Self> {
        Ok(History::open(folder, SHARD)?)
    }

    fn write_cut(&self, cut: u64, reports: Vec<Report<&[u8]>>) -> Result<()> {
        Ok(History::write_cut(self, cut, reports)?)
    }

    fn settle(&self) -> Result<()> {
        Ok(self.merges_due().into_iter().try_for_each(|block| self.merge(block, &mut |_| Ok(())))?)
    }

    fn read(&self, session: SessionId, seqs: Range<u64>) -> Result<Vec<Report<Bytes>>> {
        Ok(History::read(self, session, seqs, u64::MAX)?)
    }

    fn copy_to(&self, empty: &Self) -> Result<()> {
        for (cuts, _) in self.list() {
            let segment = self.pin(cuts)?.ok_or("a segment has gone")?;
            let mut incoming = empty.receive(segment.description())?;
            // A server's pieces come off its connection this large.
            let mut arrived = Vec::new();
            segment.stream(0, |piece| {
                arrived.extend_from_slice(piece);
                if arrived.len() >= 256 << 10 {
                    incoming.append(&arrived)?;
                    arrived.clear();
                }
                Ok::<_, Error>(())
            })?;
            incoming.append(&arrived)?;
            incoming.finish(&mut |_| Ok(()))?;
        }
        Ok(())
    }

    fn disk_bytes(&self) -> u64 {
        self.list().iter().map(|(_, bytes)| bytes).sum()
    }
}

/// An LSM tree that takes each cut as one sorted table, past its own journal and memtable. It compacts
/// once `RUNS` cuts wait, and the library's default is 4.
pub struct Fjall<const RUNS: u8, const LZ4: bool> {
    database: Database,
    reports: Keyspace,
}

/// Big-endian, so that bytes sort as numbers do.
fn key(session: SessionId, seq: u64) -> [u8; 16] {
    (u128::from(session.0) << 64 | u128::from(seq)).to_be_bytes()
}

impl<const RUNS: u8, const LZ4: bool> Store for Fjall<RUNS, LZ4> {
    fn open(folder: &Path) -> Result<Self> {
        let database = Database::builder(folder).worker_threads(1).open()?;
        let compression = if LZ4 { CompressionType::Lz4 } else { CompressionType::None };
        // Every read is of a range, which no filter helps.
        let options = || {
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .data_block_size_policy(BlockSizePolicy::all(32 << 10))
                .data_block_compression_policy(CompressionPolicy::all(compression))
                .compaction_strategy(Arc::new(Leveled::default().with_l0_threshold(RUNS)))
        };
        Ok(Self { reports: database.keyspace("reports", options)?, database })
    }

    fn write_cut(&self, _: u64, mut reports: Vec<Report<&[u8]>>) -> Result<()> {
        reports.sort_unstable_by_key(|report| u128::from_be_bytes(key(report.session, report.seq)));
        let mut ingestion = self.reports.start_ingestion()?;
        let mut value = Vec::new();
        for Report { session, seq, received_ms, payload } in reports {
            value.clear();
            value.extend_from_slice(&received_ms.to_le_bytes()[..6]);
            value.extend_from_slice(payload);
            ingestion.write(key(session, seq), &value[..])?;
        }
        Ok(ingestion.finish()?)
    }

    fn settle(&self) -> Result<()> {
        // Its worker cannot be waited for, only watched.
        let mut completed = usize::MAX;
        while self.database.active_compactions() > 0 || completed != self.database.compactions_completed() {
            completed = self.database.compactions_completed();
            thread::sleep(Duration::from_millis(30));
        }
        Ok(())
    }

    fn read(&self, session: SessionId, seqs: Range<u64>) -> Result<Vec<Report<Bytes>>> {
        let mut found = Vec::new();
        for (seq, pair) in
            seqs.clone().zip(self.reports.range(key(session, seqs.start)..key(session, seqs.end)))
        {
            let value = pair.value()?;
            let (time, payload) = value.split_at(6);
            let received_ms = time.iter().rev().fold(0, |ms, byte| ms << 8 | u64::from(*byte));
            found.push(Report { session, seq, received_ms, payload: Bytes::copy_from_slice(payload) });
        }
        Ok(found)
    }

    /// Each replica compacts when it likes, so no two have the same files, and reports go one by one.
    fn copy_to(&self, empty: &Self) -> Result<()> {
        let mut ingestion = empty.reports.start_ingestion()?;
        for pair in self.reports.iter() {
            let (key, value) = pair.into_inner()?;
            ingestion.write(key, value)?;
        }
        Ok(ingestion.finish()?)
    }

    fn disk_bytes(&self) -> u64 {
        self.reports.disk_space()
    }
}
