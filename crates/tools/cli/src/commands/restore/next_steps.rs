//! What is left for the operator to do, once the new group is written.

use std::{collections::BTreeMap, path, time::UNIX_EPOCH};

use api::WallTime;
use directory::{Member, ServerId};
use server::GroupRecord;

use super::Restore;

/// `record` is the old group's, and `servers` are the new one's. It `is_lacking` if it goes without part of the history.
pub(super) fn print(
    args: &Restore,
    (dir, new_id): (&path::Display, u64),
    record: &GroupRecord,
    servers: &BTreeMap<ServerId, Member>,
    restored_at: WallTime,
    is_lacking: bool,
) {
    let old_id = record.id;
    // No source shows that the age was not raised after it, and what expires cannot be had back.
    if let Some(retention) = record.retention {
        println!(
            "retention is now off, in case it had been raised; `wrenfield retain {}s` sets it as it was last known to be",
            retention.age_s
        );
    }
    println!(
        "Start each server from its folder in {dir}/servers, on an EMPTY data directory, and run `wrenfield --dir {dir} \
         bootstrap`. Move any old directory aside, and keep it for now. The servers have new numbers:"
    );
    for (id, it) in servers {
        println!(
            "  {dir}/servers/{id} is for {}, at {}",
            it.name, it.addresses.api
        );
    }
    if args.rehearse {
        println!(
            "It has a root of its own, so no real vehicle trusts it; enrol some to try it. When the rehearsal is over, \
             delete group-{new_id:016x}/ from the store. Until then the running group cannot finish an erasure."
        );
        return;
    }
    println!(
        "Keep a copy of {dir}/authority. Withdraw the old group's routes, and never use the root key on it again."
    );
    if is_lacking {
        println!(
            "The new group lacks some history, of which the old disks and group-{old_id:016x}/ in the store may have all that \
             is left. Keep them until you have given that up, and then destroy them, since no retention or erasure reaches those."
        );
    } else {
        println!(
            "Once the new one answers queries, wipe the old disks and delete group-{old_id:016x}/ from the store, \
             since no retention or erasure reaches those."
        );
    }
    println!(
        "Before you wipe an old disk, run `wrenfield --dir {dir} inspect --left-behind DATA_DIR`. It names any vehicles' reports, \
         revocations and erasures there that the new group lacks, as when old servers have run on, and writes those reports out."
    );
    let since = humantime::format_rfc3339_millis(UNIX_EPOCH + restored_at.since(WallTime(0)));
    println!(
        "Sequence numbers that were lost are given out again, so the feed refuses every cursor from before now. A reader \
         that had caught up should go on from {since}, as with `wrenfield feed --since {since} --skip-lost`. The span that \
         may be lost runs on until the new servers begin, so it needs the flag until it has a cursor in each shard."
    );
}
