//! The parts of a restore that touch a store or a disk. [`restore`] decides the rest.

mod damaged;
mod disks;
mod left_behind;
pub mod note;
mod refill;
mod stores;
mod unlisted;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use archive::{Error, Store};
use directory::{LogId, Object, PieceId, Pieces, Roots, Segment};
use keys::{ClockOffset, SeriesRank, WallTime};
use restore::{EarlierCounts, InStores, Refill, Salvage};
use segments::{create_folder, sync_folder};
use server::{Backup, Checkpoint, state::State, unarchived, uncovered};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::refill::each_report_once;
pub use self::{
    disks::{Contents, StoppedDisk},
    left_behind::{Places, Unread, read_left_behind, unlisted_versions},
    refill::refill,
    stores::Stores,
    unlisted::Vouchers,
};
use crate::{
    DataDir, Failure,
    archive::{checksums, copies, fence, footprints, vouchers},
    backups,
    disk::{
        checkpoint_files::{CHECKPOINT, CheckpointFiles},
        checksummed,
        data_dir::replica_folder,
    },
    list,
};

/// The pauses before each try at one object, in milliseconds. They outlast a store's request to slow down.
const COPY_PAUSES_MS: [u64; 5] = [0, 10, 100, 500, 2000];
pub const PING_TIMEOUT: Duration = Duration::from_secs(30);

/// Decides which of `base`'s segments are written again, from the disks' `refill`, tails and unlisted parts. `None` if no
/// disk has the shard and nothing else is of use, and `base` is then as it was. Plan parents first, all with the same `counts`.
pub fn plan(
    stores: &Stores,
    vouchers: &Vouchers,
    disks: &[StoppedDisk],
    base: &mut Backup,
    refill: Option<Refill>,
    counts: &mut EarlierCounts,
) -> Result<Option<Refill>, Error> {
    let (manifest, has_disks) = (base.manifest().expect("it was read"), refill.is_some());
    let InStores { tails, uploads } = unlisted::in_stores(
        stores,
        (base.group.id, base.shard),
        (&manifest, base.rank.time),
        vouchers,
        |it| manifest.is_own(it) && !manifest.has_expired(it),
    )?;
    let (mut refill, mut planned) = (refill.unwrap_or_default(), base.clone());
    let has_tails = refill.add_stored_tails(base, tails, (vouchers.roots, vouchers.since));
    if uploads.is_empty() && !has_disks && !has_tails {
        return Ok(None);
    }
    let segments = unlisted::segments(&refill, base, disks);
    refill.add_unlisted(&mut planned, segments.into_iter().chain(uploads).collect());
    refill.plan(&mut planned, &missing(stores.own, base, &refill)?);
    refill::take_foreign_erasures(stores, disks, &refill, &mut planned, counts)?;
    Ok((has_disks || !refill.wanted.is_empty()).then(|| {
        *base = planned;
        refill
    }))
}

/// Whether some of `base`'s reports are in tails that are not believed, since their key has been ended, and in no others.
pub fn needs_ended_tails(stores: &Stores, base: &Backup, cure: SeriesRank) -> Result<bool, Error> {
    let state = State::at(&base.checkpoint);
    let mut tails = stores.tails_of(base)?;
    tails.retain(|it| it.serves(&state, SeriesRank::default()));
    let (believed, ended): (Vec<_>, Vec<_>) = tails.into_iter().partition(|it| it.key >= cure);
    let gaps = uncovered(unarchived(&state), &believed);
    Ok((gaps.into_iter()).any(|gap| uncovered(gap.clone(), &ended) != [gap]))
}

/// The objects that `backup` names and that the store lacks, or has cut short, for [`Refill::plan`]. Those that
/// `refill` might mend are read, and count too if they are garbled.
///
/// One that a lost purge has replaced is mended by the new group, from that version, so it does not count.
fn missing(store: &Store, backup: &Backup, refill: &Refill) -> Result<Vec<Object>, Error> {
    let listed = store.list(&Object::folder(backup.group.id, backup.shard))?;
    let mut by_flush = BTreeMap::<_, Vec<_>>::new();
    for it in listed {
        if let Some(object) = Object::from_name(&it.name) {
            (by_flush.entry(object.id.segment.last).or_default()).push((object, it.bytes));
        }
    }
    let mut missing = Vec::new();
    let (group, shard) = (backup.group.id, backup.shard);
    let manifest = backup.manifest().expect("it was read");
    let might_mend = refill.might_mend(backup);
    for (object, bytes) in manifest.objects() {
        let there = by_flush.entry(object.id.segment.last).or_default();
        let is_purged_further = |it: Object| {
            it.is_version_of(object) && it.id.segment.purged > object.id.segment.purged
        };
        if there.contains(&(object, bytes))
            && (!might_mend(object)
                || is_sound(
                    store,
                    &object.path(group, shard),
                    manifest.checksum_of(object),
                )?)
        {
            continue;
        }
        let mut is_replaced = false;
        for (version, _) in there.iter().filter(|it| is_purged_further(it.0)) {
            is_replaced |= vouchers::is_as_vouched(store, group, shard, *version)?;
        }
        missing.extend((!is_replaced).then_some(object));
    }
    Ok(missing)
}

fn is_sound(store: &Store, path: &str, checksum: Option<u64>) -> Result<bool, Error> {
    match checksums::of_object(store, path, drop) {
        Err(Error::Missing(_)) => Ok(false),
        found => Ok(Some(found?) == checksum),
    }
}

/// Every object that has been copied or written for the new group, with the checksum that it should have.
fn new_objects(salvage: &Salvage) -> Vec<(Object, Option<u64>)> {
    let manifest = salvage.backup.manifest().expect("it was read");
    let copied = (salvage.copies.iter())
        .filter_map(|it| Some((*it, manifest.segment_of(it.id.segment.last)?)));
    let written = salvage.refilled.iter().flat_map(|segment| {
        (Pieces::PARTS.iter()).filter_map(move |part| Some((segment.object(part)?.0, segment)))
    });
    let with_checksum = |(object, segment): (Object, &Segment)| {
        (
            object,
            segment.archived.map(|it| it[object.id.piece.index()]),
        )
    };
    copied.chain(written).map(with_checksum).collect()
}

/// Reads every object of the group `to`, and returns those that differ from their checksums, as their originals did. One
/// that has gone since is an error.
pub fn read_back(store: &Store, to: u64, salvage: &Salvage) -> Result<Vec<Object>, Error> {
    let mut damaged = Vec::new();
    for (object, checksum) in new_objects(salvage) {
        if Some(checksums::of_object(
            store,
            &object.path(to, salvage.backup.shard),
            drop,
        )?) != checksum
        {
            damaged.push(object);
        }
    }
    Ok(damaged)
}

/// Checks that they are all in the store that has been marked for that group. Any may have been written to a bare mount
/// point, and read back from there.
pub fn check_is_whole(store: &Store, to: u64, salvage: &Salvage) -> Result<(), Error> {
    let shard = salvage.backup.shard;
    store.require_mark(to);
    let there = BTreeSet::from_iter(store.names(&Object::folder(to, shard))?);
    let mut objects = new_objects(salvage).into_iter().map(|it| it.0);
    match objects.find(|it| !there.contains(&it.to_string())) {
        Some(object) => Err(Error::Missing(object.path(to, shard))),
        None => Ok(()),
    }
}

/// Deletes what an earlier run, with other sources, wrote or began to write for the group `to`. No purge would look at
/// those objects.
pub fn delete_unused(
    store: &Store,
    to: u64,
    salvage: &BTreeMap<ShardId, Salvage>,
) -> Result<(), Error> {
    let folders = store.folders_in(&format!("group-{to:016x}"))?;
    for shard in folders
        .iter()
        .filter_map(|it| Some(ShardId(it.strip_prefix("shard-")?.parse().ok()?)))
    {
        let (folder, salvage) = (Object::folder(to, shard), salvage.get(&shard));
        let used = BTreeSet::from_iter(salvage.into_iter().flat_map(new_objects).map(|it| it.0));
        let manifest = salvage
            .and_then(|it| it.backup.manifest())
            .unwrap_or_default();
        let names = store.names(&folder)?;
        // As from a snapshot of this whole machine, which no lock keeps out. It comes after the listing, however long that took.
        if has_run(store, to)? {
            return Err(Error::Invalid(format!(
                "another run of this restore has founded group {to:016x} meanwhile, so use that one"
            )));
        }
        fence::abort(store, &folder, |_| true)?;
        for object in names.iter().filter_map(|it| Object::from_name(it)) {
            // The new group makes a listed object again from what a lost purge left of it.
            let listed = manifest
                .segment_of(object.id.segment.last)
                .filter(|it| it.archived.is_some());
            let is_a_version = (listed.and_then(|it| it.object(object.id.piece)))
                .is_some_and(|it| object.is_version_of(it.0));
            if !(used.contains(&object)
                || is_a_version && vouchers::is_as_vouched(store, to, shard, object)?)
            {
                store.delete(&object.path(to, shard))?;
            }
        }
    }
    Ok(())
}

/// Takes the place of [`salvage`] in a store that has nothing of the old group's, so that purges still find every copy.
pub fn note_copy(store: &Store, backup: &Backup, to: u64) -> Result<(), Error> {
    let manifest = backup.manifest().expect("it was read");
    copies::note_in_a_new_store(store, (backup.group.id, to), backup.shard, &manifest)
}

/// Copies the objects that `backup` names to the group `to`, unless they are there, and reads every copy back.
///
/// The old group may still be running. It deletes an object only after a later backup has let it go, so if one is
/// missing, this goes on from that backup. `progress` is told of each object's length.
pub fn salvage(
    store: &Store,
    backup: Backup,
    to: u64,
    progress: impl Fn(u64),
) -> Result<Salvage, Error> {
    salvage_after(None, store, backup, to, progress)
}

/// Likewise, but it does not read again the copies that were checked `earlier`. A running group would outrun it.
pub fn salvage_after(
    earlier: Option<&Salvage>,
    store: &Store,
    mut backup: Backup,
    to: u64,
    progress: impl Fn(u64),
) -> Result<Salvage, Error> {
    let (from, shard) = (backup.group.id, backup.shard);
    let mut copier = Copier::new(store, (from, to), shard)?;
    if let Some(earlier) = earlier {
        let copies = (earlier.copies.iter()).map(|it| ((it.id, it.fingerprint), *it));
        let copies = BTreeMap::from_iter(copies);
        for (object, bytes) in earlier.backup.manifest().expect("it was read").objects() {
            let copy = copies.get(&(object.id, object.fingerprint));
            copier.checked.extend(copy.map(|it| (object, (*it, bytes))));
        }
    }
    let mut has_looked_again = false;
    loop {
        let manifest = backup.manifest().expect("it was read");
        let (mut copies, mut missing) = (Vec::new(), Vec::new());
        copies::note(store, (from, to), shard, &manifest)?;
        for (object, bytes) in manifest.objects() {
            match copier.copy(object, manifest.checksum_of(object))? {
                Some((copy, length)) if length == bytes => copies.push(copy),
                _ => missing.push(object),
            }
            progress(bytes);
        }
        if missing.is_empty() {
            return Ok(Salvage {
                backup,
                copies,
                missing,
                damaged: Vec::new(),
                refilled: Vec::new(),
                lacks: Vec::new(),
            });
        }
        // A store that is not mounted lacks everything, and may be back by now.
        store.ping(from, PING_TIMEOUT)?;
        // An object that both backups name has not been swept, but lost.
        let explains = |later: &Backup| {
            let manifest = later.manifest().expect("it was read");
            // One that has no tag was made with the disks, and no stored one can take its place.
            backup.tag.is_some()
                && later.rank > backup.rank
                && missing.iter().any(|it| manifest.checksum_of(*it).is_none())
        };
        match backups::read(store, from, shard)?.filter(explains) {
            Some(later) => backup = later,
            None if !has_looked_again => has_looked_again = true,
            None => {
                let missing = copier.copy_other_versions(missing)?;
                store.ping(from, PING_TIMEOUT)?;
                return Ok(Salvage {
                    backup,
                    copies,
                    missing,
                    damaged: Vec::new(),
                    refilled: Vec::new(),
                    lacks: Vec::new(),
                });
            }
        }
    }
}

/// The date until which the store shows a shard to have run. Its footprints are far more frequent than its backups.
pub fn last_seen(store: &Store, roots: &Roots, base: &Backup) -> Result<WallTime, Error> {
    let last = footprints::last_position(store, (base.group.id, roots), base.shard)?;
    let offset = ClockOffset::between(base.rank.time, base.date);
    Ok(offset.date_at(base.rank.time.max(last.unwrap_or_default())))
}

/// Whether any server of a restored `group` has led a shard, as far as its store shows.
pub fn has_run(store: &Store, group: u64) -> Result<bool, Error> {
    store.ping(group, PING_TIMEOUT)?;
    let footprints = store.folders_in(&format!("group-{group:016x}/footprints"))?;
    Ok(!footprints.is_empty() || !backups::shards(store, group)?.is_empty())
}

/// So that no name is written twice.
fn new_upload() -> u32 {
    let now = host::time::date().duration_since(UNIX_EPOCH);
    (xxh3_64(&now.unwrap_or_default().as_nanos().to_le_bytes()) as u32).max(1)
}

/// Has the store copy one shard's objects. It writes no name twice, since a request that seemed to fail may arrive
/// after another copy has been checked.
struct Copier<'a> {
    store: &'a Store,
    from: u64,
    to: u64,
    shard: ShardId,
    /// An earlier run may have asked for a copy under any original's name.
    is_resumed: bool,
    /// What earlier runs have left, by part and fingerprint.
    unchecked: BTreeMap<(PieceId, u64), Vec<Object>>,
    /// Each original's copy, and its length.
    checked: BTreeMap<Object, (Object, u64)>,
}

impl<'a> Copier<'a> {
    fn new(store: &'a Store, (from, to): (u64, u64), shard: ShardId) -> Result<Self, Error> {
        let mut unchecked = BTreeMap::<_, Vec<_>>::new();
        let listed = store.list(&Object::folder(to, shard))?;
        for copy in listed.iter().filter_map(|it| Object::from_name(&it.name)) {
            unchecked
                .entry((copy.id, copy.fingerprint))
                .or_default()
                .push(copy);
        }
        let (is_resumed, checked) = (copies::have_begun(store, to, shard)?, BTreeMap::new());
        Ok(Self {
            store,
            from,
            to,
            shard,
            is_resumed,
            unchecked,
            checked,
        })
    }

    /// A faithful copy and its length, or `None` if there is neither that nor an original.
    fn copy(
        &mut self,
        original: Object,
        checksum: Option<u64>,
    ) -> Result<Option<(Object, u64)>, Error> {
        if let Some(known) = self.checked.get(&original) {
            return Ok(Some(*known));
        }
        let found = match self.find_or_make(original, checksum) {
            Err(Error::Missing(_)) => return Ok(None),
            found => found?,
        };
        self.checked.insert(original, found);
        Ok(Some(found))
    }

    fn find_or_make(
        &self,
        original: Object,
        checksum: Option<u64>,
    ) -> Result<(Object, u64), Error> {
        let earlier = self.unchecked.get(&(original.id, original.fingerprint));
        for &copy in earlier.into_iter().flatten() {
            match self.check(original, copy, checksum) {
                Ok(Some(bytes)) => return Ok((copy, bytes)),
                Ok(None) | Err(Error::Missing(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let (source, mut why) = (original.path(self.from, self.shard), String::new());
        for pause_ms in COPY_PAUSES_MS {
            host::thread::sleep(Duration::from_millis(pause_ms));
            let mut copy = original;
            if self.is_resumed || pause_ms > 0 {
                copy.upload = new_upload();
            }
            let copied = self.store.copy(&source, &copy.path(self.to, self.shard));
            why = match copied.and_then(|()| self.check(original, copy, checksum)) {
                Ok(Some(bytes)) => return Ok((copy, bytes)),
                Ok(None) => format!("it garbles or loses its copies of {source}"),
                Err(Error::Unavailable(why)) => why,
                Err(error) => return Err(error),
            };
        }
        Err(Error::Unavailable(why))
    }

    /// The length of `copy` if it is faithful. Otherwise it is deleted. An original that is itself damaged is worth
    /// having, since the rest of it can be read.
    fn check(
        &self,
        original: Object,
        copy: Object,
        checksum: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let (path, mut bytes) = (copy.path(self.to, self.shard), 0);
        let found = match checksums::of_object(self.store, &path, |piece| bytes += piece) {
            Err(Error::Missing(_)) => return Ok(None),
            found => found?,
        };
        let source = original.path(self.from, self.shard);
        if Some(found) == checksum || found == checksums::of_object(self.store, &source, drop)? {
            return Ok(Some(bytes));
        }
        self.store.delete(&path).map(|()| None)
    }

    /// The old group may have had yet to mend objects that a lost purge had replaced. The new one then does that.
    /// Returns those of which there is no version that is as its voucher says.
    fn copy_other_versions(&mut self, mut missing: Vec<Object>) -> Result<Vec<Object>, Error> {
        let listed = self.store.list(&Object::folder(self.from, self.shard))?;
        let there = Vec::from_iter(listed.iter().filter_map(|it| Object::from_name(&it.name)));
        let absent = Vec::from_iter(missing.iter().copied().filter(|it| !there.contains(it)));
        for version in there {
            if absent.iter().any(|it| version.is_version_of(*it)) {
                let gone = || Error::Missing(version.to_string());
                let (copy, _) = self.copy(version, None)?.ok_or_else(gone)?;
                match (self.store).read_whole(&vouchers::path(self.from, self.shard, version)) {
                    Err(Error::Missing(_)) => continue,
                    voucher => {
                        (self.store).put(&vouchers::path(self.to, self.shard, copy), &voucher?)?
                    }
                }
                if vouchers::is_as_vouched(self.store, self.to, self.shard, copy)? {
                    missing.retain(|it| !(absent.contains(it) && version.is_version_of(*it)));
                }
            }
        }
        Ok(missing)
    }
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

/// Deletes what [`save_first_checkpoint`] wrote. Those have commands' results, and no purge rewrites them. A disk that is
/// wiped after the bootstrap copies its shards from its peers.
pub fn delete_first_checkpoints(folder: &Path) -> Result<(), Failure> {
    for file in list(folder)? {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        if name.parse().map(ShardId).is_ok()
            && let Err(error) = crate::fs::remove_file(&file)
            && error.kind() != std::io::ErrorKind::NotFound
        {
            return Err(Failure::writing(&file)(error));
        }
    }
    Ok(())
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
    /// A disk that is wiped later gets them again. Each is a true beginning of its log, but the replica is blank,
    /// and no unsafe recovery goes on from it.
    pub fn begin_from(&self, checkpoints: &[(ShardId, Checkpoint)]) -> Result<(), Failure> {
        let is_new = self.has_yet_to_begin()?;
        for (shard, checkpoint) in checkpoints.iter().filter(|_| is_new) {
            let log = LogId::Shard(*shard);
            let folder = replica_folder(self.path(), log);
            create_folder(&folder)?;
            CheckpointFiles::of(self, log).save(checkpoint.clone(), None, drop)?;
            sync_folder(self.path())?;
        }
        Ok(())
    }
}
