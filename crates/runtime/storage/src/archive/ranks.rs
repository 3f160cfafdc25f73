//! How release 0.1.0, which leaves no footprints, shows how far a shard's log has got: by the [`Rank`] in its backup's
//! name and, since it makes no backup in a pause, by one in `group-5f0c…/ranks/12`.
//!
//! Nothing else shows that the disks of a group which is being migrated from that release are old copies.

use archive::{Error, Store};
use directory::Directory;
use server::Rank;
use wire::ShardId;

use crate::backups;

/// Each must be judged by itself, since either may be of a lost history and outrank the other.
pub(super) fn read(
    store: &Store,
    directory: &Directory,
    shard: ShardId,
) -> Result<Vec<Rank>, Error> {
    let (backup, path) = (
        backups::latest_of(store, directory.group, shard)?,
        format!("group-{:016x}/ranks/{shard}", directory.group),
    );
    let name = match store.read_whole(&path) {
        Err(Error::Missing(_)) => return Ok(Vec::from_iter(backup)),
        read => read?,
    };
    let left = str::from_utf8(&name).ok().and_then(Rank::from_name);
    // None is ever deleted, so one from an old pause may have rotted.
    if left.is_none() && directory.archive.as_ref().is_some_and(|it| it.paused) {
        return Err(Error::Invalid(format!(
            "{path} is damaged; delete it if these are the latest disks"
        )));
    } else if left > backup {
        tracing::info!("{path} is later than every backup of shard {shard}");
    }
    Ok(backup.into_iter().chain(left).collect())
}
