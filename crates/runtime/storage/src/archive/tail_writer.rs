//! Makes one [tail](crate::tails), out of a leader's entries, a segment or an earlier tail, and puts it in the store.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ops::{ControlFlow, Range},
    path::Path,
};

use archive::Error;
use directory::{LogId, Manifest, PARTS, Piece, PieceId, Pieces, Segment};
use keys::{GroupTime, SeriesRank, WallTime};
use segments::{FIRST_KEY, Part, Report, Writer};
use server::{TailName, TailRound, reports_in, state::State};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Connection, PING_TIMEOUT, fence, known_tails, names::since_1970, object::READ_BYTES,
    upload::RECEIPT_SUFFIX,
};
use crate::{
    pieces::{flush::for_history, sources::Sources},
    shared::Shared,
    tails::{self, PARTS_FILE, VOUCHER_FILE, Voucher},
};

#[derive(Debug, thiserror::Error)]
pub(super) enum Failed {
    #[error(transparent)]
    Here(#[from] segments::Error),
    #[error(transparent)]
    There(#[from] Error),
}

pub(super) struct Sender<'a> {
    pub shared: &'a Shared,
    pub connection: &'a Connection,
    /// Whose tails they are.
    pub shard: ShardId,
    /// The same, or the root that looks after a lost one.
    pub on_behalf_of: ShardId,
    /// Of the archive's settings.
    pub epoch: u64,
}

impl Sender<'_> {
    pub fn send_entries(
        &self,
        round: &TailRound,
        positions: Range<GroupTime>,
    ) -> Result<TailName, Failed> {
        let name = TailName::new(&round.state, positions.clone(), Pieces::PARTS, self.key()?);
        self.send(name, |part| {
            let reports = round.entries.iter().flat_map(|it| reports_in(it));
            let reports = reports.filter(|it| Piece::of(it.session) == part);
            let mut reports = Vec::from_iter(reports.filter(|it| positions.contains(&it.position)));
            reports.sort_unstable_by_key(|it| it.key());
            let has_makings = reports.iter().any(|it| it.making != Default::default());
            let mut writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings)?;
            for report in reports.into_iter().map(for_history) {
                if is_kept(&round.state.manifest, &report) {
                    writer.push(report)?;
                }
            }
            Ok(writer.finish(self.shard, tails::id_of(part))?.0)
        })
    }

    pub fn send_segment(
        &self,
        state: &State,
        segment: &Segment,
        positions: Range<GroupTime>,
    ) -> Result<TailName, Failed> {
        let (shard, manifest) = (self.shard, &state.manifest);
        let replica = self.shared.replica(LogId::Shard(shard));
        let folder = replica.as_ref().and_then(|it| it.folder.as_ref());
        let folder = folder.ok_or(segments::Error::Stopped)?;
        let sources = Sources::new(self.shared, folder, &[], types::Purpose::Repair);
        let lacking = manifest.lost_reports_in(segment.id.flushes());
        let lacking = Pieces::from_iter(lacking.map(|it| Piece::of(it.lack.session)));
        let name = TailName::new(
            state,
            positions,
            Pieces::PARTS - segment.lost - lacking,
            self.key()?,
        );
        self.send(name, |piece| {
            let id = PieceId {
                segment: segment.id,
                piece,
            };
            self.copy(sources.open_part(segment, id)?, name, |it| {
                is_kept(manifest, it)
            })
        })
    }

    /// Sends the `successors` of `old`, given its sound parts, so that a purge by `manifest` can delete it. Any that is `there`
    /// already is not sent again. A part that cannot be read has nothing to keep.
    pub fn send_without_the_erased(
        &self,
        old: TailName,
        successors: impl Fn(Pieces, SeriesRank) -> Vec<TailName>,
        is_erased: impl Fn(SessionId, u64, (GroupTime, WallTime)) -> bool,
        (manifest, there): (&Manifest, &mut Vec<TailName>),
    ) -> Result<(), Failed> {
        let (shard, connection, key) = (self.shard, self.connection, self.key()?);
        if successors(old.parts, key).is_empty() {
            return Ok(());
        }
        let directory = self.shared.directory().ok_or(segments::Error::Stopped)?;
        let (roots, mut sound) = (directory.roots(), BTreeMap::new());
        for part in old.parts.iter() {
            let group = (connection.group, &roots);
            let read = |store: &_| tails::read_part(store, group, (shard, old), part);
            let found = match connection.call(read)? {
                // Requests may have reached another store for a while.
                None => (connection.store.ping(connection.group, PING_TIMEOUT))
                    .and_then(|()| connection.call(read))?,
                found => found,
            };
            sound.extend(found.map(|it| (part, it)));
        }
        for name in successors(sound.keys().copied().collect(), key) {
            if !there.iter().any(|it| it.stands_in_for(&name, manifest)) {
                there.push(self.send(name, |piece| {
                    let source = Box::new(sound[&piece].clone());
                    let part = Part::open(source, shard, tails::id_of(piece))?;
                    self.copy(part, name, |it| {
                        let saved = (GroupTime(it.position_ms), WallTime(it.received_ms));
                        !is_erased(it.session, it.seq, saved)
                    })
                })?);
            }
        }
        Ok(())
    }

    /// Encodes those of `part`'s reports that belong in the tail `name`.
    fn copy(
        &self,
        part: Part<'_>,
        name: TailName,
        is_kept: impl Fn(&Report<&[u8]>) -> bool,
    ) -> Result<Vec<u8>, segments::Error> {
        let id = tails::id_of(part.id().piece);
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), part.has_makings())?;
        let ControlFlow::Continue(()) = segments::interleave(&[part], FIRST_KEY, |report| {
            if self.shared.is_stopped() {
                return Err(segments::Error::Stopped);
            } else if name.positions().contains(&GroupTime(report.position_ms)) && is_kept(&report)
            {
                writer.push(report)?;
            }
            Ok(ControlFlow::<Infallible>::Continue(()))
        })?;
        Ok(writer.finish(self.shard, id)?.0)
    }

    fn key(&self) -> Result<SeriesRank, Error> {
        let key = self
            .shared
            .store_key()
            .map(|it| it.certificate().id().rank());
        key.ok_or_else(|| Error::Unavailable("it has yet to get its keys".into()))
    }

    /// Uploads the `parts` that `encode` makes, reads them back, and only then vouches for them.
    fn send(
        &self,
        name: TailName,
        encode: impl Fn(Piece) -> Result<Vec<u8>, segments::Error>,
    ) -> Result<TailName, Failed> {
        let (shared, connection) = (self.shared, self.connection);
        let (shard, epoch, store) = (self.shard, self.epoch, &connection.store);
        let key = (shared.store_key()).filter(|it| it.certificate().id().rank() == name.key);
        let key = key.ok_or_else(|| Error::Unavailable("it has just got new keys".into()))?;
        let [path, voucher_path] =
            [PARTS_FILE, VOUCHER_FILE].map(|it| tails::path(connection.group, shard, name, it));
        let cleared_by = || {
            shared
                .manifest(self.on_behalf_of)
                .filter(|it| !name.has_purged(it))
        };
        let mut upload = fence::begin(
            shared,
            connection,
            (self.on_behalf_of, epoch),
            store.upload(&path),
            cleared_by,
        )?;
        let (mut checksum, mut vouched) = (Xxh3::new(), [Default::default(); PARTS]);
        for part in name.parts.iter() {
            let bytes = encode(part)?;
            vouched[part.index()] = (bytes.len() as u64, blake3::hash(&bytes).into());
            checksum.update(&bytes);
            for chunk in bytes.chunks(READ_BYTES as usize) {
                shared.archive.throttle.spend(chunk.len() as u64);
                upload.write(chunk)?;
            }
        }
        // As for a part, this stands in for the fence in a store that has no multipart uploads.
        let receipt = (!upload.can_be_aborted())
            .then(|| format!("{path}.{:016x}{RECEIPT_SUFFIX}", since_1970().as_secs()));
        if let Some(receipt) = &receipt {
            store.put(receipt, &[])?;
            cleared_by()
                .ok_or_else(|| Error::Invalid("a purge has overtaken the upload".into()))?;
        }
        known_tails::note(connection, shard, name);
        upload.finish()?;
        // If this fails, a later round does it.
        let _ = receipt.map(|it| store.delete(&it));

        let voucher = Voucher {
            shard,
            name: name.to_string(),
            parts: vouched,
        };
        let (voucher, pace) = (voucher.signed(&key), |bytes| {
            shared.archive.throttle.spend(bytes)
        });
        let garbled = || Error::Unavailable(format!("it garbled {path}"));
        if store.checksum(&path, pace)? != checksum.digest() {
            return Err(garbled().into());
        }
        store.put(&voucher_path, &voucher)?;
        match connection.call(|store| store.read_whole(&voucher_path)) {
            Ok(found) if found == voucher => Ok(name),
            found => {
                let _ = store.delete(&voucher_path);
                Err(found.err().unwrap_or_else(garbled).into())
            }
        }
    }
}

fn is_kept(manifest: &Manifest, report: &Report<&[u8]>) -> bool {
    report.seq >= manifest.erasures.below(report.session)
}
