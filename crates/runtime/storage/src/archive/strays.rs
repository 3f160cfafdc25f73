//! Looks after *strays*: objects that no manifest lists, and that may have the last copies of acknowledged reports.
//!
//! They are a lost history's, or of a part that has been given up. No query reads them, and their flushes' numbers may
//! mean nothing to us. So they are judged by what is in them: a purge writes each again without the erased reports, and
//! one is deleted when all its reports have expired.
//!
//! The group may go back to a cold copy that lists one. So a purge leaves a version of each, even if that is empty.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::ControlFlow,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use archive::{Error, Listed};
use directory::{Asked, Erasure, Lack, Object, Piece, Stretch, Trust};
use keys::{GroupTime, WallTime};
use segments::{CheckedPiece, FIRST_KEY, NewFile, Part, ReadAhead, ReadAt, Writer, interleave};
use server::{Backup, Sweep, pedigree};
use wire::ShardId;
use xxhash_rust::xxh3::Xxh3;

use super::{
    Connection, connect, fence,
    names::{Forgotten, draw_upload, forgotten_children, lost_shards},
    object::{READ_BYTES, Remote},
    purge::is_whole,
    vouchers::{self, Voucher},
};
use crate::{backups, shared::Shared};

#[derive(Clone, Copy)]
struct Stray {
    shard: ShardId,
    object: Object,
    bytes: u64,
    modified: SystemTime,
    /// Its sequence numbers are those that the erasures count in.
    is_own: bool,
    /// Listed segments have all its reports that are not erased.
    is_spare: bool,
}

/// Takes care of the strays among `listed`, and of those in the folders of shards that no longer exist. Without
/// `may_change`, it only looks. Returns why one may still have reports that have been purged from the segments.
pub(super) fn tend(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    listed: &[Listed],
    may_change: bool,
) -> Result<Option<String>, Error> {
    let (manifest, erasures) = (&*sweep.manifest, &sweep.manifest.erasures);
    let is_purging = erasures.finished() < erasures.rewritten();
    let lost_shards = lost_shards(shared, connection, sweep.shard)?;
    let mut forgotten = None;
    // A site that has been added again has a new log, in which nothing was repeated.
    let prefix = sweep.shard.prefix();
    let was_undone = sweep.shard.is_root()
        && (shared.directory()).is_some_and(|it| it.signed.prefixes.is_reserved(prefix));
    let undone =
        (lost_shards.iter().chain([&sweep.shard])).filter(|it| it.prefix() != prefix || was_undone);
    for &shard in undone.filter(|_| may_change) {
        forgotten = forgotten.or(finish_erasures_of(shard, shared, connection, sweep)?);
    }
    let here = strays_in(sweep.shard, listed).map(|it| Stray {
        is_own: manifest.is_own(it.object),
        is_spare: !manifest.is_stray(it.object),
        ..it
    });
    // The sweep would otherwise delete these by their names, however late they came. So every erasure counts.
    let (spared, mut strays): (Vec<_>, Vec<_>) = here.partition(|it| {
        it.is_spare && manifest.has_purged(it.object) && manifest.has_no_version_of(it.object)
    });
    let purged = &erasures.all()[..erasures.rewritten() as usize];
    let forgotten = tend_each(&spared, shared, connection, sweep, purged, may_change).or(forgotten);
    if !is_purging && sweep.expired_until.is_none() {
        return Ok(forgotten);
    }
    strays.retain(|stray| {
        let object = stray.object;
        // Its name counts a lost history's erasures, and so does not say which of ours it lacks.
        let is_of_a_lost_purge = object.id.segment.purged > 0
            && manifest
                .cuts
                .last()
                .is_some_and(|it| object.id.segment.last < it.flush)
            && manifest.checksum_of(object).is_none()
            && !manifest.has_purged(object)
            && !manifest.has_expired(object);
        !stray.is_spare || is_of_a_lost_purge
    });
    for shard in lost_shards {
        let listed =
            connection.call(|store| store.list(&Object::folder(connection.group, shard)))?;
        strays.extend(strays_in(shard, &listed));
    }
    let unfinished = &purged[erasures.finished() as usize..];
    let obstacle = tend_each(&strays, shared, connection, sweep, unfinished, may_change);
    let obstacle = match obstacle {
        None if is_purging => mail_in_forgotten_backups(shared, connection, sweep, unfinished)?,
        obstacle => obstacle,
    };
    Ok(obstacle.filter(|_| is_purging).or(forgotten))
}

/// No log is left to replace those backups. Without them, a table's keeper and a restore would miss their shards.
fn mail_in_forgotten_backups(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    erasures: &[Erasure],
) -> Result<Option<String>, Error> {
    let Forgotten { backups, doubt } = forgotten_children(shared, connection, sweep.shard)?;
    let has_any = |it| pedigree::has_mail_of(it, erasures.iter().map(|it| it.session));
    let advice = backups.values().any(has_any).then(|| {
        let folders = |it| format!("shard-{it}/ holds/{it}/ backups/{it}/");
        format!(
            "erased commands or results are still in the backups of shards whose split an unsafe recovery forgot. In \
             group-{:016x}/, delete {} with any earlier versions, and then restart any `wrenfield table`",
            connection.group,
            Vec::from_iter(backups.keys().map(folders)).join(" ")
        )
    });
    Ok(advice.or(doubt))
}

fn tend_each(
    strays: &[Stray],
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    erasures: &[Erasure],
    may_change: bool,
) -> Option<String> {
    let (mut obstacle, mut read) = (None, BTreeSet::new());
    for stray in strays {
        let path = stray.object.path(connection.group, stray.shard);
        if let Err(why) = stray.tend(
            shared,
            connection,
            sweep,
            erasures,
            (strays, &mut read),
            may_change,
        ) {
            obstacle.get_or_insert(format!(
                "{path}, which no shard lists, has yet to be purged: {why}"
            ));
        }
    }
    obstacle
}

/// The log of a site that a restore has undone is gone, so only that shard's last backup knows of its erasures.
fn finish_erasures_of(
    shard: ShardId,
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
) -> Result<Option<String>, Error> {
    let history = shared.directory().map(|it| it.signed.history_rank());
    let read = |store: &_| {
        backups::read_before(store, connection.group, shard, history.unwrap_or_default())
    };
    let backup = match connection.call(|store| Ok(read(store)))? {
        Ok(backup) => backup,
        Err(error) => {
            return Ok(Some(format!(
                "the erasures of lost shard {shard} are unknown: {error}"
            )));
        }
    };
    let trust = (backup.as_ref().zip(shared.directory())).map(|(it, ours)| it.trust(&ours));
    let (Some(manifest), Some(trust @ (Trust::Current | Trust::Ended))) =
        (backup.and_then(|it| it.manifest()), trust)
    else {
        return Ok(None);
    };
    let unfinished = &manifest.erasures.all()[manifest.erasures.finished() as usize..];
    if unfinished.is_empty() {
        return Ok(None);
    }
    let listed = connection.call(|store| store.list(&Object::folder(connection.group, shard)))?;
    let is_lost = |it: &Stray| shard != sweep.shard || !sweep.manifest.is_own(it.object);
    let strays = Vec::from_iter(strays_in(shard, &listed).filter(is_lost).map(|it| Stray {
        is_own: manifest.is_own(it.object),
        ..it
    }));
    let may_change = trust == Trust::Current;
    let obstacle = tend_each(&strays, shared, connection, sweep, unfinished, may_change);
    Ok(obstacle.map(|why| match may_change {
        true => why,
        false => format!(
            "{why}. Only a backup from before the last fresh rekey erases reports there, and a thief may have made that. \
             Delete the object if the erasure was yours, and otherwise backups/{shard}/"
        ),
    }))
}

/// What the [keepers](directory::Directory::keepers_of) of a lost site's folders erased, if this is that site's new root
/// and has yet to repeat it. They no longer look there, so their purge may have been cut short, or may miss a later store.
pub(super) fn erasures_taken_for(
    sweep: &Sweep,
    shared: &Shared,
    connection: &Connection,
) -> Vec<Erasure> {
    let Some(directory) = shared.directory() else {
        return Vec::new();
    };
    let was_lost = |it: ShardId| it.is_root() && directory.signed.prefixes.is_reserved(it.prefix());
    if !was_lost(sweep.shard) {
        return Vec::new();
    }
    let layout = &directory.layout;
    let region_of = |shard| Some(layout.region_of(layout.shards.get(&shard)?.placement.home));
    let mut taken = Vec::new();
    for root in
        (layout.roots()).filter(|it| *it != sweep.shard && region_of(*it) == region_of(sweep.shard))
    {
        // One that cannot be read, or has yet to come, is looked for again at the next sweep.
        let backup = backups::read(&connection.store, connection.group, root)
            .ok()
            .flatten();
        let trusted = backup.filter(|it| it.trust(&directory) == Trust::Current);
        if let Some(theirs) = trusted.and_then(|it| it.manifest()) {
            taken.extend(theirs.erasures.all().iter().filter(|it| {
                it.session.prefix() == sweep.shard.prefix()
                    && sweep.manifest.would_erase(it.session, 0, &it.asked)
            }));
        }
        // It has been there all along, so no later root was ever the region's first.
        if !was_lost(root) {
            break;
        }
    }
    taken
}

/// Takes every object for a lost history's.
fn strays_in(shard: ShardId, listed: &[Listed]) -> impl Iterator<Item = Stray> {
    listed.iter().filter_map(move |it| {
        Some(Stray {
            shard,
            object: Object::from_name(&it.name)?,
            bytes: it.bytes,
            modified: it.modified,
            is_own: false,
            is_spare: false,
        })
    })
}

/// The strays that this pass has read, and so may have replaced.
type Read = BTreeSet<(ShardId, Object)>;

/// What is left of a stray, without the reports that are erased or expired.
enum Left {
    All,
    /// With all that it then lacks, if a server had vouched for the stray.
    Some(NewFile, Option<Vec<Lack>>),
    Nothing,
}

/// `None` if it has no reports.
pub(super) fn last_date_in(part: &Part) -> Result<Option<WallTime>, segments::Error> {
    let dates = part.statistics()?.range_of("received_ms");
    Ok(dates.map(|it| WallTime(it.end().cast_unsigned())))
}

/// In which a lost shard ended, by its last backup.
pub(super) fn last_stretch_of(
    connection: &Connection,
    shard: ShardId,
) -> Result<Option<Stretch>, Error> {
    let backup = backups::read(&connection.store, connection.group, shard)?;
    Ok(backup.map(|Backup { group, .. }| {
        let recoveries = group.layout.unsafe_recoveries.count;
        (group.signed.history_rank(), recoveries)
    }))
}

impl Stray {
    fn tend(
        &self,
        shared: &Shared,
        connection: &Connection,
        sweep: &Sweep,
        erasures: &[Erasure],
        (others, read): (&[Self], &mut Read),
        may_change: bool,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let Connection { store, group, .. } = connection;
        let unfinished = Vec::from_iter(
            erasures
                .iter()
                .filter(|it| Piece::of(it.session) == self.object.id.piece),
        );
        // One that a salvage has just made may be listed by now. It expires with its segment.
        let is_dated = !self.is_spare && !self.may_be_salvaged(sweep);
        let expired_until = sweep.expired_until.filter(|_| may_change && is_dated);
        let is_outlived = |until| {
            let mut siblings = others.iter().filter(|it| it.is_sibling_of(self));
            // A purge may have put a new version in the place of one that is gone.
            let is_purging = !erasures.is_empty();
            siblings.any(|it| is_purging || it.has_reports_from(connection, until).unwrap_or(true))
        };
        if unfinished.is_empty() && expired_until.is_none() {
            return Ok(());
        }
        let expiry = (expired_until, is_outlived);
        let left = match self.what_is_left(shared, connection, sweep, &unfinished, expiry) {
            Ok(Left::All) => return Ok(()),
            Err(segments::Error::Damaged { .. }) if unfinished.is_empty() => return Ok(()),
            Err(damaged @ segments::Error::Damaged { .. }) => {
                let is_given_up = self.shard == sweep.shard
                    && sweep.manifest.has_given_up(self.object)
                    && !self.is_kept_for_a_cold_copy(sweep);
                if !is_given_up && !self.has_a_stand_in(connection, others, read)? {
                    return Err(format!("{damaged}; put a good copy back, or delete it").into());
                }
                Left::Nothing
            }
            left => left.inspect(|_| _ = read.insert((self.shard, self.object)))?,
        };
        let is_needed = |object| -> Result<bool, Error> {
            let names_it =
                |it: Backup| (it.manifest()).is_some_and(|it| it.checksum_of(object).is_some());
            Ok(self.shard == sweep.shard
                && backups::read(store, *group, self.shard)?.is_none_or(names_it)
                || backups::held(store, *group, self.shard)?.contains(&object))
        };
        let delete = |object: Object| {
            store.delete(&object.path(*group, self.shard))?;
            store.delete(&vouchers::path(*group, self.shard, object))
        };
        if !may_change {
            return Err("it is still there".into());
        } else if is_needed(self.object)? {
            return Err("a backup or the table still has it".into());
        }
        // The archive may have been paused since, to be copied.
        connect(shared, Some(sweep.epoch))?;
        if let Left::Some(file, lacks) = left {
            let (copy, garbled) = self.upload(shared, connection, sweep, &file, lacks, others)?;
            // An earlier try's copy now stands in for this, so this must not stand in for that.
            if others.iter().any(|it| it.object == copy) {
                read.remove(&(self.shard, self.object));
            }
            for object in garbled {
                if !is_needed(object)? {
                    delete(object)?;
                }
            }
        }
        Ok(delete(self.object)?)
    }

    /// The shard has its reports, but the group may go back to a copy that has them nowhere else.
    fn is_kept_for_a_cold_copy(&self, sweep: &Sweep) -> bool {
        self.is_spare && sweep.manifest.has_no_version_of(self.object)
    }

    /// Whether it has a part that the shard has lost.
    fn may_be_salvaged(&self, sweep: &Sweep) -> bool {
        self.shard == sweep.shard
            && sweep
                .manifest
                .salvageable_from(self.object)
                .next()
                .is_some()
    }

    /// Whether it was garbled on its way and sent again. The fault may instead be in our reading, so the other upload
    /// counts only if it can be read, or has been `read` already.
    fn has_a_stand_in(
        &self,
        connection: &Connection,
        others: &[Self],
        read: &Read,
    ) -> Result<bool, Error> {
        // A spare one matters only to a cold copy, which can use no object of other flushes.
        let stands_in = |it: &&Self| {
            it.shard == self.shard
                && it.object.stands_in_for(self.object)
                && (!self.is_spare || it.object.is_version_of(self.object))
        };
        for other in others.iter().filter(stands_in) {
            let path = other.object.path(connection.group, other.shard);
            if read.contains(&(other.shard, other.object))
                || connection.call(|store| store.size(&path))?.is_some()
                    && is_whole(connection, other.shard, (other.object, other.bytes))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The log will never hear of it, so only reading it back shows that the store has it. Each try has a name of its own,
    /// since an earlier one may be unfinished, or yet to arrive. One that has arrived among the `others` is not repeated.
    /// Returns the copy, and the earlier tries that arrived garbled.
    fn upload(
        &self,
        shared: &Shared,
        connection: &Connection,
        sweep: &Sweep,
        file: &NewFile,
        lacks: Option<Vec<Lack>>,
        others: &[Self],
    ) -> Result<(Object, Vec<Object>), Box<dyn std::error::Error>> {
        let (shard, id, store) = (self.shard, self.object.id, &connection.store);
        let piece = CheckedPiece::open(file.source(id)?, shard, id)?;
        let chunks = || {
            let offsets = (0..piece.bytes()).step_by(READ_BYTES as usize);
            offsets.map(|it| piece.read_at(it, READ_BYTES.min(piece.bytes() - it) as usize))
        };
        let (mut checksum, mut digest) = (Xxh3::new(), blake3::Hasher::new());
        for bytes in chunks() {
            let bytes = bytes?;
            checksum.update(&bytes);
            digest.update(&bytes);
        }
        let voucher = lacks.map(|lacks| Voucher {
            shard,
            id,
            digest: digest.finalize().into(),
            lacks,
        });
        let vouch_for =
            |object| (voucher.iter()).try_for_each(|it| it.write(shared, connection, object));
        let is_intact = |object: Object| {
            let path = object.path(connection.group, shard);
            let pace = |bytes| shared.archive.throttle.spend(bytes);
            connection.call(|store| match store.checksum(&path, pace) {
                Err(Error::Missing(_)) => Ok(false),
                read => Ok(read? == checksum.digest()),
            })
        };
        // It has fewer reports, and so another fingerprint.
        let fingerprint = piece.description().fingerprint;
        let (mut arrived, mut garbled) = (None, Vec::new());
        for &Self { object, .. } in others.iter().filter(|it| it.shard == shard) {
            if (object.id, object.fingerprint) == (id, fingerprint) && object != self.object {
                match is_intact(object)? {
                    true => arrived = Some(object),
                    false => garbled.push(object),
                }
            }
        }
        if let Some(object) = arrived {
            vouch_for(object)?;
            return Ok((object, garbled));
        }
        let object = Object {
            id,
            fingerprint,
            upload: draw_upload(self.object.upload.into()),
        };
        let path = object.path(connection.group, shard);
        let (sender, cleared_by) = ((sweep.shard, sweep.epoch), || Some(sweep.manifest.clone()));
        let upload = connection.store.upload(&path);
        let mut upload = fence::begin(shared, connection, sender, upload, cleared_by)?;
        for bytes in chunks() {
            upload.write(&bytes?)?;
        }
        vouch_for(object)?;
        upload.finish()?;
        if !is_intact(object)? {
            store.delete(&path)?;
            return Err("the store garbled what was left of it".into());
        }
        Ok((object, garbled))
    }

    /// In which its shard ended, if that is a lost one and any of `erasures` goes by that.
    fn last_stretch(
        &self,
        connection: &Connection,
        sweep: &Sweep,
        erasures: &[&Erasure],
    ) -> Result<Option<Stretch>, Error> {
        let goes_by_it = |it: &&Erasure| it.asked.all_before == Asked::WITHOUT_A_CUT;
        if self.shard == sweep.shard || !erasures.iter().any(goes_by_it) {
            return Ok(None);
        }
        last_stretch_of(connection, self.shard)
    }

    /// Whether it is another part of the same segment.
    fn is_sibling_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.object.id, other.object.id);
        self.shard == other.shard && ours.segment == theirs.segment && ours.piece != theirs.piece
    }

    /// `None` if it cannot be read. This pass may have deleted it.
    fn has_reports_from(&self, connection: &Connection, date: WallTime) -> Option<bool> {
        let path = self.object.path(connection.group, self.shard);
        if connection.call(|store| store.size(&path)).ok()?.is_none() {
            return Some(false);
        }
        Some(last_date_in(&self.open(connection).ok()?).ok()? >= Some(date))
    }

    fn open<'a>(&self, connection: &'a Connection) -> Result<Part<'a>, segments::Error> {
        let remote = Remote {
            connection,
            object: self.object,
            path: self.object.path(connection.group, self.shard),
            bytes: self.bytes,
        };
        Part::open(
            ReadAhead::in_bulk(Box::new(remote)),
            self.shard,
            self.object.id,
        )
    }

    fn what_is_left(
        &self,
        shared: &Shared,
        connection: &Connection,
        sweep: &Sweep,
        erasures: &[&Erasure],
        (expired_until, is_outlived): (Option<WallTime>, impl Fn(WallTime) -> bool),
    ) -> Result<Left, segments::Error> {
        let (
            Self {
                shard,
                object,
                bytes,
                ..
            },
            id,
        ) = (*self, self.object.id);
        let part = self.open(connection)?;
        if let Some(until) = expired_until
            && match last_date_in(&part)? {
                Some(date) => date < until,
                // It was written after every report of its segment, and is needed for as long as they are.
                // But the store's clock may be behind the one that dated them.
                None => {
                    self.modified < UNIX_EPOCH + Duration::from_millis(until.0)
                        && !is_outlived(until)
                }
            }
        {
            return Ok(Left::Nothing);
        }
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for &erasure in erasures {
            if part
                .seqs_of(erasure.session)?
                .is_some_and(|it| !self.is_own || it.start < erasure.below)
            {
                found.entry(erasure.session).or_default().push(erasure);
            }
        }
        if found.is_empty() {
            return Ok(Left::All);
        } else if self.is_spare && !self.is_kept_for_a_cold_copy(sweep) {
            return Ok(Left::Nothing);
        } else if !shared.data_dir.has_room_for(bytes.saturating_mul(2)) {
            return Err(segments::Error::NoRoom(bytes.saturating_mul(2)));
        }
        // A shard that has never flushed has no folder.
        let mut copy = NewFile::create(shared.data_dir.path())?;
        let digest =
            vouchers::digest_of(shared, connection, shard, (object, bytes), Some(&mut copy))?;
        let part = Part::open(copy.source(id)?, shard, id)?;
        let is_lost = shard != sweep.shard || !sweep.manifest.is_own(object);
        let was_cut = (sweep.manifest.cuts.iter()).any(|it| is_lost || it.flush > id.segment.first);
        let voucher = Voucher::read(shared, connection, (shard, object), was_cut);
        let voucher = voucher.map_err(|_| segments::Error::Unavailable(id))?;
        let mut writer = Writer::create_for(shared.data_dir.path(), std::slice::from_ref(&part))?;
        let cut_at = sweep.manifest.cuts.last().map(|it| it.at);
        let ended_in = self.last_stretch(connection, sweep, erasures);
        let ended_in = ended_in.map_err(|_| segments::Error::Unavailable(id))?;
        let mut taken = BTreeMap::new();
        let ControlFlow::Continue(()) = interleave(&[part], FIRST_KEY, |report| {
            let erases = |it: &Erasure| match self.is_own {
                true => report.seq < it.below,
                false => {
                    let saved = (GroupTime(report.position_ms), WallTime(report.received_ms));
                    (it.asked).means(report.seq, saved, cut_at)
                        || ended_in.is_some_and(|stretch| it.asked.means_all_from(stretch))
                }
            };
            if shared.is_stopped() {
                return Err(segments::Error::Stopped);
            } else if let Some(by) =
                (found.get(&report.session)).and_then(|it| it.iter().copied().find(|it| erases(it)))
            {
                let lack = Lack {
                    session: report.session,
                    below: report.seq + 1,
                    asked: Some(by.asked),
                    is_exact: true,
                };
                taken.insert(report.session, lack);
            } else if let written @ 1.. = writer.push(report)? {
                shared.archive.throttle.spend(written);
            }
            Ok(ControlFlow::<Infallible>::Continue(()))
        })?;
        if taken.is_empty() {
            return Ok(Left::All);
        }
        // What nobody vouched for must not come out with a voucher.
        let lacks = voucher.filter(|it| it.digest == digest).map(|it| it.lacks);
        let lacks = lacks.map(|it| it.into_iter().chain(taken.into_values()).collect());
        // Even an empty one shows that nothing else was in the part.
        Ok(Left::Some(writer.finish_file(shard, id)?.0, lacks))
    }
}
