//! Deletes the earlier versions that a purge is waiting for, with the operator's own key to the store.
//!
//! No server's key should be able to, since those versions are what undoes a thief's deletions.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, ensure};
use api::{ArchiveProbe, Client, ProbeStep};
use archive::Store;
use directory::Object;
use wire::ShardId;

/// `leader` leads `shard`, whose store is at `url`.
pub fn delete_those_awaited(leader: &Client, shard: ShardId, url: &str) -> anyhow::Result<()> {
    let probe = ArchiveProbe {
        url: url.into(),
        token: 0,
        step: ProbeStep::Awaited { shard },
    };
    // It is asked again in a moment.
    let awaited = leader.probe_archive(&probe).unwrap_or_default().awaited;
    let Some((folder, _)) = awaited.first().and_then(|it| it.rsplit_once('/')) else {
        return Ok(());
    };
    let delete = || {
        // A shard also purges those that a lost history had.
        let directory = leader.directory()?;
        let is_lost =
            |its| directory.has_lost_a_history() && !directory.layout.shards.contains_key(&its);
        let its = folder
            .rsplit_once(['-', '/'])
            .and_then(|(_, id)| id.parse().ok())
            .map(ShardId);
        ensure!(
            folder == storage::backups::folder(directory.group, shard)
                || its.is_some_and(|its| [Object::folder, storage::tails::folder]
                    .iter()
                    .any(|of| folder == of(directory.group, its))
                    && (its == shard || is_lost(its))),
            "that is not the folder of shard {shard}"
        );
        archive::credentials_in_environment().context("this command has no key to the store")?;
        let (store, awaited) = (
            Store::new(url, Path::new(""))?,
            BTreeSet::from_iter(&awaited),
        );
        for version in store.earlier_versions(folder)? {
            if awaited.contains(&format!("{folder}/{}", version.name)) {
                store
                    .delete_version(&version)
                    .map_err(|error| match error {
                        archive::Error::Denied(_) => {
                            anyhow::anyhow!("this command's key may not delete them")
                        }
                        other => other.into(),
                    })?;
            }
        }
        Ok(())
    };
    delete().map_err(|why| {
        anyhow::anyhow!(
            "earlier versions of the objects in {}/ have erased reports, and {why}. Run `wrenfield purge` with an \
             AWS_ACCESS_KEY_ID that has s3:DeleteObjectVersion, or leave them to the bucket's lifecycle rule",
            folder.escape_debug()
        )
    })
}
