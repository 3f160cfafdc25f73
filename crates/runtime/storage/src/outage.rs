//! What happens to a disk while its server is out of service: it is closed, cleared of what has expired,
//! and tried again, perhaps [without a file](crate::disk::unreadable) that stays unreadable.
//! All of that has a thread of its own, since any of it may hang.
//!
//! Restart proofs are left alone. They record only syncs that succeeded, so no later failure makes one
//! false, and if that failure has destroyed something, the proof is how the next start finds out.

use std::{
    mem,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use directory::{Directory, PieceId};
use host::{
    thread::{self, JoinHandle},
    time::Instant,
};
use server::{SavedDirectory, is_readable_checkpoint, manifest_at};

use crate::{
    DataDir, Dial, Failure, Storage,
    copy::{
        Limits,
        disk_states::{are_three_peers_intact, log_that_needs},
        fetch::fetch,
    },
    disk::{checksummed, data_dir::replica_folders, unreadable::GiveUp},
    shared::Shared,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// After a blackout, shards may be waiting for this server.
const PROMPT_RETRY: Duration = Duration::from_millis(100);

/// Dropping it gives up, and does not wait for the disk.
pub struct Outage {
    thread: JoinHandle,
    is_abandoned: Arc<AtomicBool>,
}

impl Outage {
    /// `failed` is the storage that was open, if any was. `dial_in` gives the way to a directory's servers, which
    /// are those of `founding` if the disk has no other.
    pub fn begin(
        failed: Option<Storage>,
        data_dir: &DataDir,
        founding: Directory,
        dial_in: impl Fn(&Directory) -> Dial + Send + 'static,
    ) -> Self {
        let is_abandoned = Arc::new(AtomicBool::new(false));
        let (data_dir, gives_up) = (data_dir.clone(), is_abandoned.clone());
        let thread = thread::spawn("outage", move || {
            // To wait would cure no damage. Nor can this spin, since a scrubber rests before it looks, and
            // a log that is opened again lists its files afresh.
            let is_damaged =
                (failed.iter()).any(|it| it.shared.is_log_damaged.load(Ordering::Relaxed));
            drop(failed);
            let is_overdue = mem::take(&mut data_dir.failed_reads().was_slow_to_ask);
            let mut is_prompt = is_damaged || is_overdue || data_dir.failed_reads().is_halfway();
            loop {
                thread::sleep(match mem::take(&mut is_prompt) {
                    true => PROMPT_RETRY,
                    false => RETRY_INTERVAL,
                });
                if gives_up.load(Ordering::Relaxed) {
                    return;
                } else if data_dir.has_room() {
                    let asked_at = Instant::now();
                    let leave = what_to_give_up(&data_dir, founding, &dial_in);
                    let mut reads = data_dir.failed_reads();
                    reads.leave = leave;
                    reads.was_slow_to_ask = asked_at.elapsed() >= RETRY_INTERVAL;
                    return;
                }
                match delete_expired(&data_dir, &dial_in) {
                    Ok(ControlFlow::Break(())) => return,
                    Ok(ControlFlow::Continue(())) => {}
                    Err(failure) => tracing::debug!("no room can be made: {failure}"),
                }
            }
        });
        Self {
            thread,
            is_abandoned,
        }
    }

    /// Whether to open the storage again. The last one has then sent all the events that it ever will.
    pub fn is_over(&self) -> bool {
        self.thread.is_finished()
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        self.is_abandoned.store(true, Ordering::Relaxed);
    }
}

fn what_to_give_up(
    data_dir: &DataDir,
    founding: Directory,
    dial_in: impl Fn(&Directory) -> Dial,
) -> GiveUp {
    if !data_dir
        .failed_reads()
        .have_lasted(data_dir.tuning().give_up_after)
    {
        return GiveUp::Nothing;
    }
    let directory = match checksummed::load(&data_dir.directory_file()) {
        Ok(Some(SavedDirectory { directory, .. })) => directory,
        Ok(None) => Arc::new(founding),
        Err(_) if are_three_peers_intact(data_dir.server(), founding, &dial_in) => {
            return GiveUp::TheDirectory;
        }
        Err(_) => return GiveUp::Nothing,
    };
    let dial = dial_in(&directory);
    match log_that_needs(data_dir.server(), directory, &dial) {
        None => GiveUp::Anything,
        Some(log) => {
            tracing::warn!(
                "no file is given up, since too few other servers show that they still hold {log}"
            );
            GiveUp::Nothing
        }
    }
}

/// A server without room applies no entries, so retention would never reach it. But what a peer's checkpoint
/// shows to have expired or been archived has committed, and to delete that needs no room at all.
///
/// Each dead peer costs a timeout for each shard, and meanwhile the group may need our vote. So this goes on
/// trying the disk, and breaks off once that works.
fn delete_expired(
    data_dir: &DataDir,
    dial_in: impl Fn(&Directory) -> Dial,
) -> Result<ControlFlow<()>, Failure> {
    let mut tried_at = Instant::now();
    let Some(SavedDirectory { directory, .. }) = checksummed::peek(&data_dir.directory_file())
    else {
        return Ok(ControlFlow::Continue(()));
    };
    let shared = Shared::new(
        data_dir.clone(),
        Limits::new(1 << 20),
        dial_in(&directory),
        Box::new(drop),
    );
    shared.set_directory(directory);
    for log in replica_folders(data_dir.path())? {
        let replica = shared.open_replica(log)?;
        let Some(folder) = replica.folder.as_ref().filter(|folder| folder.bytes() > 0) else {
            continue;
        };
        let mut latest = replica.checkpoint();
        // Any one of them may be out of date, for the same reason as we are.
        for peer in shared.peers_of(log) {
            if tried_at.elapsed() >= RETRY_INTERVAL {
                if data_dir.has_room() {
                    return Ok(ControlFlow::Break(()));
                }
                tried_at = Instant::now();
            }
            let after = latest.as_ref().map_or(0, |checkpoint| checkpoint.at.index);
            let Some(later) = fetch(&shared, &replica, peer, after).filter(is_readable_checkpoint)
            else {
                break;
            };
            latest = Some(later);
        }
        let Some(manifest) = latest.as_ref().and_then(manifest_at) else {
            continue;
        };
        let is_gone = |&PieceId { segment, .. }: &PieceId| match manifest.segment_of(segment.last) {
            Some(covering) => covering.archived.is_some(),
            None => segment.last < manifest.flushes(),
        };
        for id in folder.list().into_iter().map(|(id, _)| id).filter(is_gone) {
            folder.delete(id)?;
        }
    }
    Ok(ControlFlow::Continue(()))
}
