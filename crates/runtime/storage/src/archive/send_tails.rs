//! One round of a leader's work on its [tails](crate::tails): it lists them, sends what they lack, and has the old ones deleted.
//!
//! The newest reports go first, since they are in memory, and the archive works on from the oldest.

use std::{
    convert::Infallible,
    ops::{ControlFlow, Range},
    path::Path,
    sync::Arc,
};

use archive::Error;
use directory::{LogId, PARTS, Piece, PieceId, Pieces, Segment};
use keys::GroupTime;
use segments::{FIRST_KEY, Writer};
use server::{Done, TailErrand, TailName, TailRound, Tailed, reports_in, unarchived, uncovered};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Connection, Work, connect, fence, names::since_1970, object::READ_BYTES, old_tails,
    scrub_tails, spawn, upload::RECEIPT_SUFFIX,
};
use crate::{
    pieces::{flush::for_history, sources::Sources},
    shared::Shared,
    tails::{self, Files, PARTS_FILE, VOUCHER_FILE, Voucher},
};

/// So that a long backlog does not keep the newest reports waiting. One tail may take longer.
const BACKLOG_FOR: std::time::Duration = std::time::Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
enum Failed {
    #[error(transparent)]
    Here(#[from] segments::Error),
    #[error(transparent)]
    There(#[from] Error),
}

pub fn send_tails(shared: &Arc<Shared>, round: TailRound) {
    let (shard, made_at) = (round.shard, round.state.time);
    let answer = move |shared: &Shared, outcome| {
        shared.done(Done::Tailed {
            shard,
            made_at,
            outcome,
        })
    };
    let job = move |shared: &Shared| {
        let failed = |error| format!("its recent reports cannot be copied to the store: {error}");
        answer(shared, carry_out(shared, &round).map_err(failed));
    };
    if !spawn(shared, Work::Tails(shard), job) {
        answer(shared, Err("an earlier tail has yet to be sent".into()));
    }
}

fn carry_out(shared: &Shared, round: &TailRound) -> Result<Tailed, Failed> {
    let connection = connect(shared, Some(round.epoch))?;
    let (state, shard) = (&*round.state, round.shard);
    let sender = Sender {
        shared,
        connection: &connection,
        round,
    };
    if let TailErrand::Unload(positions) = round.errand.clone() {
        if !positions.is_empty() {
            sender.send_entries(positions)?;
        }
        return Ok(Tailed::default());
    }
    let cure = shared.directory().map(|it| it.cure()).unwrap_or_default();
    let listed = connection.call(|store| tails::files(store, connection.group, shard))?;
    let damaged = scrub_tails::damaged(&connection, round);
    let counts = |it: &TailName| {
        it.is_of(state)
            && it.key >= cure
            && !it.has_purged(&state.manifest)
            && !damaged.contains(it)
    };
    let whole = (listed.iter().filter(|it| Files::are_whole(it))).map(|it| it.name);
    let mut sound = Vec::from_iter(whole.clone().filter(counts));
    let mut wanted = unarchived(state);
    let names = || listed.iter().map(|it| it.name);
    if round.errand == TailErrand::Tidy {
        let last = names()
            .filter(|it| it.is_of(state) || it.flushes_shared_with(state).is_some())
            .map(|it| it.until)
            .max();
        wanted.end = wanted.end.min(last.unwrap_or_default());
    }
    sound.retain(|it| it.until > wanted.start);

    let in_memory = wanted.start.max(round.entries_from)..wanted.end;
    for gap in uncovered(in_memory, &sound).into_iter().rev() {
        sound.push(sender.send_entries(gap)?);
    }
    // Before anything is deleted in favour of a damaged tail.
    let last_copies = old_tails::to_salvage(state, whole, cure);
    let has_more_to_read = scrub_tails::scrub(shared, &connection, round, (&sound, &last_copies));
    let (known, damaged) = (damaged, scrub_tails::damaged(&connection, round));
    sound.retain(|it| !damaged.contains(it));
    // A store that is full may have room once these have gone.
    let is_latest = || super::sweep::is_latest(shared, &connection, shard, round.generation);
    let has_more_to_delete =
        old_tails::delete(shared, &connection, round, (&listed, &damaged), is_latest)?;
    let began = host::time::Instant::now();
    // The leader hears of new damage first, since sending those reports again may fail.
    while damaged.is_subset(&known)
        && let Some(gap) = uncovered(wanted.clone(), &sound).pop()
        && began.elapsed() < BACKLOG_FOR
    {
        let last = state.timeline.flush_at(GroupTime(gap.end.0 - 1));
        let segment = state.manifest.segment_of(last);
        let segment = segment.expect("what is not in memory has been flushed");
        let from = gap.start.max(state.positions_of(segment.id).start);
        sound.push(sender.send_segment(segment, from..gap.end)?);
    }
    let first_gap = uncovered(wanted.clone(), &sound).first().map(|it| it.start);
    Ok(Tailed {
        whole_until: first_gap.unwrap_or(wanted.end),
        made_by: sound.iter().map(|it| it.made_at).max(),
        has_more: first_gap.is_some() || has_more_to_delete || has_more_to_read,
        is_empty: sound.is_empty() && listed.is_empty(),
        clean_of: match names().any(|it| it.has_purged(&state.manifest)) {
            true => 0,
            false => state.manifest.erasures.rewritten(),
        },
    })
}

struct Sender<'a> {
    shared: &'a Shared,
    connection: &'a Connection,
    round: &'a TailRound,
}

impl Sender<'_> {
    fn send_entries(&self, positions: Range<GroupTime>) -> Result<TailName, Failed> {
        self.send(positions.clone(), Pieces::PARTS, |part| {
            let reports = self.round.entries.iter().flat_map(|it| reports_in(it));
            let reports = reports.filter(|it| Piece::of(it.session) == part);
            let mut reports = Vec::from_iter(reports.filter(|it| positions.contains(&it.position)));
            reports.sort_unstable_by_key(|it| it.key());
            let has_makings = reports.iter().any(|it| it.making != Default::default());
            let mut writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings)?;
            for report in reports.into_iter().map(for_history) {
                if self.is_kept(&report) {
                    writer.push(report)?;
                }
            }
            Ok(writer.finish(self.round.shard, tails::id_of(part))?.0)
        })
    }

    fn send_segment(
        &self,
        segment: &Segment,
        positions: Range<GroupTime>,
    ) -> Result<TailName, Failed> {
        let (shard, manifest) = (self.round.shard, &self.round.state.manifest);
        let replica = self.shared.replica(LogId::Shard(shard));
        let folder = replica.as_ref().and_then(|it| it.folder.as_ref());
        let folder = folder.ok_or(segments::Error::Stopped)?;
        let sources = Sources::new(self.shared, folder, &[], types::Purpose::Repair);
        let lacking = manifest.lost_reports_in(segment.id.flushes());
        let lacking = Pieces::from_iter(lacking.map(|it| Piece::of(it.lack.session)));
        self.send(
            positions.clone(),
            Pieces::PARTS - segment.lost - lacking,
            |piece| {
                let id = PieceId {
                    segment: segment.id,
                    piece,
                };
                let part = sources.open_part(segment, id)?;
                let mut writer =
                    Writer::with_makings(Vec::new(), Path::new(""), part.has_makings())?;
                let ControlFlow::Continue(()) =
                    segments::interleave(&[part], FIRST_KEY, |report| {
                        if self.shared.is_stopped() {
                            return Err(segments::Error::Stopped);
                        } else if positions.contains(&GroupTime(report.position_ms))
                            && self.is_kept(&report)
                        {
                            writer.push(report)?;
                        }
                        Ok(ControlFlow::<Infallible>::Continue(()))
                    })?;
                Ok(writer.finish(shard, tails::id_of(piece))?.0)
            },
        )
    }

    fn is_kept(&self, report: &segments::Report<&[u8]>) -> bool {
        report.seq >= self.round.state.manifest.erasures.below(report.session)
    }

    /// Uploads the `parts` that `encode` makes, reads them back, and only then vouches for them.
    fn send(
        &self,
        positions: Range<GroupTime>,
        parts: Pieces,
        encode: impl Fn(Piece) -> Result<Vec<u8>, segments::Error>,
    ) -> Result<TailName, Failed> {
        let (shared, connection) = (self.shared, self.connection);
        let TailRound {
            shard,
            epoch,
            ref state,
            ..
        } = *self.round;
        let (store, key) = (&connection.store, shared.store_key());
        let key = key.ok_or_else(|| Error::Unavailable("it has yet to get its keys".into()))?;
        let name = TailName::new(state, positions, parts, key.certificate().id().rank());
        let [path, voucher_path] =
            [PARTS_FILE, VOUCHER_FILE].map(|it| tails::path(connection.group, shard, name, it));
        let cleared_by = || shared.manifest(shard).filter(|it| !name.has_purged(it));
        let mut upload = fence::begin(
            shared,
            connection,
            (shard, epoch),
            store.upload(&path),
            cleared_by,
        )?;
        let (mut checksum, mut vouched) = (Xxh3::new(), [Default::default(); PARTS]);
        for part in parts.iter() {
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
