//! Finds each of the old group's objects in whichever of a restore's stores has it sound.

use std::{collections::BTreeSet, time::Duration};

use archive::{Error, Store};
use directory::Object;
use restore::Salvage;
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::{COPY_PAUSES_MS, new_upload};
use crate::archive::{checksums, fence::PARTS_SUFFIX};

/// Those of one shard.
pub struct Stores<'a> {
    /// The one that the new group will use.
    pub own: &'a Store,
    /// They are only read. Any may be a copy of that one, or a store that the group had left.
    pub others: Vec<&'a Store>,
}

impl Stores<'_> {
    /// Those of `base`'s shard that any of them has whole, of whichever log.
    pub(super) fn tails_of(&self, base: &server::Backup) -> Result<Vec<server::TailName>, Error> {
        let mut tails = Vec::new();
        for store in [self.own].iter().chain(&self.others) {
            tails.extend(crate::tails::list(store, base.group.id, base.shard)?);
        }
        Ok(tails)
    }

    /// The shards of `group` that have a folder of objects or of tails in any of them.
    pub fn shards_of(&self, group: u64) -> Result<BTreeSet<ShardId>, Error> {
        let mut shards = BTreeSet::new();
        for store in [self.own].iter().chain(&self.others) {
            shards.extend(crate::backups::owed(store, group)?);
            let folders = store.folders_in(&format!("group-{group:016x}/tails"))?;
            shards.extend(folders.iter().flat_map(|it| it.parse()).map(ShardId));
        }
        Ok(shards)
    }

    /// Gives the group `to` each missing or damaged object that another store has sound.
    pub fn make_good(&self, salvage: &mut Salvage, to: u64) -> Result<(), Error> {
        let (from, shard) = (salvage.backup.group.id, salvage.backup.shard);
        let manifest = salvage.backup.manifest().expect("it was read");
        for (original, _) in manifest.objects() {
            let is_it = |it: &Object| it.id == original.id;
            if salvage.missing.iter().chain(&salvage.damaged).any(is_it)
                && let Some(checksum) = manifest.checksum_of(original)
                && let Some(bytes) = self.read_elsewhere(&original.path(from, shard), checksum)?
            {
                let copy = Object {
                    upload: new_upload(),
                    ..original
                };
                self.upload(&copy.path(to, shard), &bytes)?;
                for garbled in salvage.damaged.iter().filter(|it| is_it(it)) {
                    self.own.delete(&garbled.path(to, shard))?;
                }
                for list in [
                    &mut salvage.missing,
                    &mut salvage.damaged,
                    &mut salvage.copies,
                ] {
                    list.retain(|it| !is_it(it));
                }
                salvage.copies.push(copy);
            }
        }
        Ok(())
    }

    /// Finds the objects that no store has sound, by reading them all. It writes nothing.
    pub fn assess(&self, salvage: &mut Salvage, progress: impl Fn(u64)) -> Result<(), Error> {
        let manifest = salvage.backup.manifest().expect("it was read");
        for (object, length) in manifest.objects() {
            let (path, mut read) = (
                object.path(salvage.backup.group.id, salvage.backup.shard),
                0,
            );
            let checksum = manifest.checksum_of(object).expect("it is listed");
            let found = match checksums::of_object(self.own, &path, |piece| read += piece) {
                Err(Error::Missing(_)) => None,
                found => Some(found?),
            };
            if found != Some(checksum) && self.read_elsewhere(&path, checksum)?.is_none() {
                match read == length {
                    true => salvage.damaged.push(object),
                    false => salvage.missing.push(object),
                }
            }
            progress(length);
        }
        Ok(())
    }

    /// `None` if it is missing or damaged in each. A store that fails may be back later, so that is an error.
    pub(super) fn read_sound(&self, path: &str, checksum: u64) -> Result<Option<Vec<u8>>, Error> {
        match read_from(self.own, path, checksum)? {
            None => self.read_elsewhere(path, checksum),
            found => Ok(found),
        }
    }

    fn read_elsewhere(&self, path: &str, checksum: u64) -> Result<Option<Vec<u8>>, Error> {
        let mut others = self.others.iter();
        others
            .find_map(|it| read_from(it, path, checksum).transpose())
            .transpose()
    }

    pub(super) fn upload(&self, path: &str, bytes: &[u8]) -> Result<(), Error> {
        let mut upload = (self.own.upload(path)).noted_in(format!("{path}{PARTS_SUFFIX}"));
        upload.write(bytes)?;
        upload.finish()?;
        if self.own.checksum(path, drop)? != xxh3_64(bytes) {
            self.own.delete(path)?;
            return Err(Error::Unavailable(format!("it garbled {path}")));
        }
        Ok(())
    }
}

fn read_from(store: &Store, path: &str, checksum: u64) -> Result<Option<Vec<u8>>, Error> {
    let mut last = None;
    for pause_ms in COPY_PAUSES_MS {
        host::thread::sleep(Duration::from_millis(pause_ms));
        match store.read_whole(path) {
            Ok(bytes) if checksums::of_bytes(&bytes) == checksum => return Ok(Some(bytes)),
            // It was not garbled on its way.
            Ok(bytes) if last == Some(xxh3_64(&bytes)) => break,
            Ok(bytes) => last = Some(xxh3_64(&bytes)),
            Err(Error::Missing(_)) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}
