//! The parts of a restore from the archive that touch a store or a disk. [`server::restore`] decides the rest.

use std::{collections::BTreeSet, path::Path};

use archive::{Error, Store};
use directory::{LogId, Object};
use segments::{create_folder, sync_folder};
use server::{Backup, Checkpoint, restore::Salvage};
use wire::ShardId;

use crate::{
    DataDir, Failure,
    archive::copies,
    backups,
    disk::{checksummed, data_dir::replica_folder, replica::CHECKPOINT},
    list,
};

/// Copies the objects that `backup` names to the group `to`, unless they are there. The store does the copying.
///
/// The old group may still be running. It deletes an object only after a later backup has let it go, so if one is
/// missing, this goes on from that backup. `progress` is told of each object's length.
pub fn salvage(
    store: &Store,
    mut backup: Backup,
    to: u64,
    progress: impl Fn(u64),
) -> Result<Salvage, Error> {
    let (from, shard) = (backup.group.id, backup.shard);
    loop {
        let listed = store.list(&Object::folder(to, shard))?;
        let copied = BTreeSet::from_iter(listed.into_iter().map(|it| (it.name, it.bytes)));
        let (manifest, mut missing) = (backup.manifest().expect("it was read"), Vec::new());
        copies::note(store, (from, to), shard, &manifest)?;
        for (object, bytes) in manifest.objects() {
            let (source, copy) = (object.path(from, shard), object.path(to, shard));
            if !copied.contains(&(object.to_string(), bytes)) {
                match store.copy(&source, &copy) {
                    Ok(()) if store.size(&copy)? == Some(bytes) => {}
                    Ok(()) | Err(Error::Missing(_)) => missing.push(object),
                    Err(error) => return Err(error),
                }
            }
            progress(bytes);
        }
        if missing.is_empty() {
            return Ok(Salvage { backup, missing });
        }
        // An object that both backups name has not been swept, but lost.
        let explains = |later: &Backup| {
            let manifest = later.manifest().expect("it was read");
            missing.iter().any(|it| manifest.checksum_of(*it).is_none())
        };
        match backups::read(store, from, shard)?.filter(explains) {
            Some(later) => backup = later,
            None => {
                let missing = copy_other_versions(store, (from, to), shard, missing)?;
                return Ok(Salvage { backup, missing });
            }
        }
    }
}

/// The old group may have had yet to mend objects that a lost purge had replaced. The new one then does that.
/// Returns those of which there is no version at all.
fn copy_other_versions(
    store: &Store,
    (from, to): (u64, u64),
    shard: ShardId,
    mut missing: Vec<Object>,
) -> Result<Vec<Object>, Error> {
    let listed = store.list(&Object::folder(from, shard))?;
    let there = Vec::from_iter(listed.iter().filter_map(|it| Object::from_name(&it.name)));
    let absent = Vec::from_iter(missing.iter().copied().filter(|it| !there.contains(it)));
    for version in there {
        if absent.iter().any(|it| version.is_version_of(*it)) {
            store.copy(&version.path(from, shard), &version.path(to, shard))?;
            missing.retain(|it| !(absent.contains(it) && version.is_version_of(*it)));
        }
    }
    Ok(missing)
}

/// Writes a shard's first checkpoint into `folder`, for [`DataDir::begin_from`].
pub fn save_first_checkpoint(
    folder: &Path,
    shard: ShardId,
    checkpoint: &Checkpoint,
) -> Result<(), Failure> {
    create_folder(folder)?;
    checksummed::save(&folder.join(shard.to_string()), checkpoint, drop)
}

/// What [`save_first_checkpoint`] wrote. A group that was not restored has no such folder.
pub fn first_checkpoints(folder: &Path) -> Result<Vec<(ShardId, Checkpoint)>, Failure> {
    let mut found = Vec::new();
    for file in list(folder)? {
        let shard = file.file_name().and_then(|it| it.to_str()?.parse().ok());
        if let Some(shard) = shard {
            found.extend(checksummed::load(&file)?.map(|it| (ShardId(shard), it)));
        }
    }
    Ok(found)
}

impl DataDir {
    /// Whether it is empty, or no log has saved a checkpoint in it.
    pub fn has_yet_to_begin(&self) -> Result<bool, Failure> {
        let mut folders = list(&self.path().join("shards"))?;
        folders.push(replica_folder(self.path(), LogId::Control));
        for file in folders.into_iter().map(|it| it.join(CHECKPOINT)) {
            if crate::fs::exists(&file).map_err(Failure::reading(&file))? {
                return Ok(self.was_empty());
            }
        }
        Ok(true)
    }

    /// Gives a directory that has no checkpoint those with which a restored group's logs begin. Its server may have
    /// been started before they were copied to its machine.
    ///
    /// A disk that is wiped later gets them again. That is harmless, since each is a true beginning of its log, and
    /// the replica is blank all the same.
    pub fn begin_from(&self, checkpoints: &[(ShardId, Checkpoint)]) -> Result<(), Failure> {
        let is_new = self.has_yet_to_begin()?;
        for (shard, checkpoint) in checkpoints.iter().filter(|_| is_new) {
            let folder = replica_folder(self.path(), LogId::Shard(*shard));
            create_folder(&folder)?;
            checksummed::save(&folder.join(CHECKPOINT), checkpoint, drop)?;
            sync_folder(self.path())?;
        }
        Ok(())
    }
}
