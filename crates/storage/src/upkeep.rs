//! Work that nobody asks for: merging segments, looking for damage, and repairing it.

use std::{sync::Arc, thread, time::Duration};

use history::{CutRange, History};

use crate::{Threads, copy, replica::Replica, shared::Shared, space, throttle::Throttle};

/// The pace when one merge is due. It rises with the backlog, so that merging keeps up with any load
/// while taking no more of the disk than that load needs.
const MERGE_BYTES_PER_S: u64 = 16 << 20;
const MOST_MERGE_BYTES_PER_S: u64 = 128 << 20;
/// A round of merges gives way to the log for this long, and then goes on. Otherwise a disk that is always
/// slow would never merge, and its queries would have ever more segments to look in.
const GIVE_WAY_FOR: Duration = Duration::from_secs(300);
const GIVE_WAY_STEP: Duration = Duration::from_millis(200);
/// A merge that lacked room or could not read tries again after this, or after the next cut.
const MERGE_RETRY: Duration = Duration::from_secs(600);

/// A terabyte in a day and a half.
const SCRUB_BYTES_PER_S: u64 = 8 << 20;
/// The first pass comes soon, since a restart is the likeliest time for a disk to have changed.
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(30);
const SCRUB_REST: Duration = Duration::from_secs(6 * 3600);

const FIRST_REPAIR_RETRY: Duration = Duration::from_millis(250);
const LAST_REPAIR_RETRY: Duration = Duration::from_secs(10);

pub fn start(shared: &Arc<Shared>) -> Threads {
    let mut threads = Threads::default();
    for (name, keep_up) in [
        ("merge", keep_merging as fn(&Shared)),
        ("scrub", keep_scrubbing),
        ("repair", keep_repairing),
        ("space", space::keep_measuring),
    ] {
        let shared = shared.clone();
        threads.spawn(name, move || keep_up(&shared));
    }
    threads
}

fn keep_merging(shared: &Shared) {
    let mut seen = 0;
    loop {
        let replicas = shared.replicas();
        let histories = replicas.iter().filter_map(|replica| Some((replica, replica.history.as_ref()?)));
        let due: Vec<_> = histories
            .flat_map(|(replica, history)| {
                history.merges_due().into_iter().map(move |block| (replica, history, block))
            })
            .collect();
        let throttle = Throttle::new(MOST_MERGE_BYTES_PER_S.min(MERGE_BYTES_PER_S * due.len() as u64));
        let mut patience = GIVE_WAY_FOR;
        for (replica, history, block) in due {
            merge(shared, replica, history, block, &mut |bytes| {
                while shared.strain.stops_merges() && !patience.is_zero() {
                    shared.pace(replica, &throttle, 0)?;
                    thread::sleep(GIVE_WAY_STEP);
                    patience = patience.saturating_sub(GIVE_WAY_STEP);
                }
                shared.pace(replica, &throttle, bytes)
            });
        }
        drop(replicas);
        if !shared.rest(Some(&mut seen), MERGE_RETRY) {
            return;
        }
    }
}

fn merge(
    shared: &Shared,
    replica: &Replica,
    history: &History,
    block: CutRange,
    pace: &mut dyn FnMut(u64) -> Result<(), history::Error>,
) {
    let Some(_held) = replica.hold().filter(|_| !shared.is_stopped()) else { return };
    let bytes = history.list().iter().filter(|(cuts, _)| block.contains(*cuts)).map(|(_, bytes)| bytes).sum();
    if !shared.data_dir.has_room_for(bytes) {
        tracing::warn!("the disk is nearly full, so cuts {block} of {} are left unmerged", replica.log);
    } else if let Err(error) = history.merge(block, pace) {
        shared.put_up_with(error);
    }
}

fn keep_scrubbing(shared: &Shared) {
    let mut rest = FIRST_SCRUB_AFTER;
    while shared.rest(None, rest) {
        scrub(shared);
        rest = SCRUB_REST;
    }
}

/// Checks every checkpoint and segment, so that damage is found while peers still have good copies.
fn scrub(shared: &Shared) {
    let throttle = Throttle::new(SCRUB_BYTES_PER_S);
    for replica in shared.replicas() {
        let Some(_held) = replica.hold().filter(|_| !shared.is_stopped()) else { continue };
        if let Err(failure) = replica.scrub_checkpoint() {
            shared.fail(failure);
        }
        let Some(history) = &replica.history else { continue };
        for (cuts, _) in history.list() {
            match history.scrub(cuts, &mut |bytes| shared.pace(&replica, &throttle, bytes)) {
                Ok(()) => {}
                Err(history::Error::Stopped) => break,
                Err(error) => shared.put_up_with(error),
            }
        }
    }
}

fn keep_repairing(shared: &Shared) {
    let (mut seen, mut retry) = (0, FIRST_REPAIR_RETRY);
    loop {
        let mut is_whole = true;
        for replica in shared.replicas() {
            let Some(_held) = replica.hold() else { continue };
            match copy::repair(shared, &replica) {
                Ok(is_repaired) => is_whole &= is_repaired,
                Err(failure) => shared.fail(failure),
            }
        }
        let carry_on = if is_whole {
            retry = FIRST_REPAIR_RETRY;
            shared.rest(Some(&mut seen), Duration::MAX)
        } else {
            // Not woken early, or every read that met the hole would have us dial every peer.
            let carry_on = shared.rest(None, retry);
            retry = LAST_REPAIR_RETRY.min(retry * 2);
            carry_on
        };
        if !carry_on {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, io};

    use directory::{LogId, ServerId};
    use replication::Checkpointed;
    use server::Checkpoint;
    use wire::ShardId;

    use super::*;
    use crate::DataDir;

    #[test]
    fn a_scrub_finds_damage_that_nothing_else_reads() {
        let folder = tempfile::tempdir().unwrap();
        let data_dir = DataDir::lock(folder.path(), 1, ServerId(1)).unwrap();
        let dial = Arc::new(|_| Err(io::ErrorKind::ConnectionRefused.into()));
        let shared =
            Shared::new(data_dir, copy::Limits::new(1), dial, Box::new(|_| panic!("nothing failed")));
        let replica = shared.add_replica(Replica::open(folder.path(), LogId::Shard(ShardId(0))).unwrap());
        replica.history.as_ref().unwrap().begin_cut(0).unwrap().commit().unwrap();
        replica
            .save_checkpoint(
                Checkpoint {
                    at: Checkpointed::default(),
                    expired_cuts: 0,
                    cuts: 1,
                    state: "state".into(),
                    roll: Default::default(),
                },
                drop,
            )
            .unwrap();
        let [checkpoint, _] = ["checkpoint", "0000000000-0000000000.parquet"].map(|name| {
            let path = folder.path().join("shards/0").join(name);
            let intact = fs::read(&path).unwrap();
            let mut damaged = intact.clone();
            *damaged.last_mut().unwrap() ^= 1;
            fs::write(&path, damaged).unwrap();
            (path, intact)
        });

        scrub(&shared);

        assert_eq!(fs::read(checkpoint.0).unwrap(), checkpoint.1);
        assert_eq!(replica.missing(0..1).len(), 1);
    }
}
