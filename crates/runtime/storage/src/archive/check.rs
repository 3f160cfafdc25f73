//! Tells a shard's leader what this server finds in the store.

use std::sync::Arc;

use archive::Error;
use directory::Object;
use server::{Question, StoreCheck, Sweep, Transferred};
use wire::ShardId;

use super::{Connection, Work, checksums, connect, purge, sweep, transfer::answer_once};
use crate::shared::Shared;

pub fn check(shared: &Arc<Shared>, check: StoreCheck) {
    let work = match check.question {
        Question::Unreadable(_) => Work::CheckLosses(check.shard),
        Question::Purged { .. } => Work::CheckPurge(check.shard),
    };
    answer_once(shared, work, (check.shard, check.id), |shared| {
        carry_out(shared, check).map_err(|error| error.to_string())
    });
}

fn carry_out(shared: &Shared, check: StoreCheck) -> Result<Transferred, Error> {
    let StoreCheck { shard, epoch, .. } = check;
    match check.question {
        Question::Unreadable(objects) => {
            let (connection, mut unreadable) = (connect(shared, Some(epoch))?, Vec::new());
            for (object, checksum) in objects {
                if is_unreadable(shared, &connection, shard, (object, checksum))? {
                    unreadable.push(object);
                }
            }
            Ok(Transferred::Unreadable(unreadable))
        }
        Question::Purged { generation } => {
            let manifest = shared.manifest(shard);
            let manifest =
                manifest.ok_or_else(|| Error::Invalid("it does not hold that shard".into()))?;
            let to_read = Vec::new();
            sweep::confirm(
                shared,
                &Sweep {
                    shard,
                    epoch,
                    manifest,
                    generation,
                    to_read,
                    is_mending: false,
                    expired_until: None,
                    with_losses: None,
                },
            )
        }
    }
}

/// Reads all of it. A store that is down, or is not the marked one, gives an error and so no evidence.
fn is_unreadable(
    shared: &Shared,
    connection: &Connection,
    shard: ShardId,
    (object, checksum): (Object, u64),
) -> Result<bool, Error> {
    let path = object.path(connection.group, shard);
    let pace = |bytes| shared.archive.throttle.spend(bytes);
    match connection.call(|store| checksums::of_object(store, &path, pace)) {
        Err(Error::Missing(_)) => Ok(!purge::can_mend(shared, connection, shard, object)?),
        read => Ok(read? != checksum),
    }
}
