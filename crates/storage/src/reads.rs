//! Reads reports back from history: one session's for a query, and a span of time for the feed.
//!
//! A lookup concerns one part of each segment. It is sent whole to a server that holds that part, which
//! takes one round trip. If none answers, it is done here, on whatever [`Sources`] can find.
//!
//! That first try never calls the archive, so a store in trouble holds up no thread that reads local history.
//! If it turns out to need the archive, the lookup is done again on a thread of its own.

use std::{
    ops::{ControlFlow, Range},
    time::Duration,
};

use bytes::Bytes;
use context::{GroupTime, WallTime};
use directory::{LogId, Manifest, Object, Piece, PieceId, Segment, ServerId};
use history::{Error, Key, Part, Whereabouts, interleave};
use host::time::Instant;
use server::{Batch, Found, LoggedReport, Lookup, Report, Scan};
use wire::{SessionId, ShardId};

use crate::{
    archive::{self, Connection, ObjectReader, indexes},
    copy::{Reply, Request, Urgency},
    shared::Shared,
    sources::Sources,
};

/// A page that has taken this long, as one decoded from distant servers may, is given as far as it goes.
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// A file may turn out damaged, or be compacted away, and each try after that finds another.
const MAX_TRIES: usize = 8;

pub fn look_up(shared: &Shared, shard: ShardId, lookup: &Lookup, silent: &[ServerId]) -> Option<Found> {
    ask_a_holder(shared, shard, lookup, silent).or_else(|| look_up_here(shared, shard, lookup, silent))
}

/// `None` if the newest part that the lookup may need is here, or if no holder of it gives an answer.
fn ask_a_holder(shared: &Shared, shard: ShardId, lookup: &Lookup, silent: &[ServerId]) -> Option<Found> {
    let (replica, manifest) = (shared.replica(LogId::Shard(shard))?, shared.manifest(shard)?);
    let (piece, flushes) = scope(lookup, shard);
    let (folder, segment) = (replica.folder.as_ref()?, manifest.overlapping(flushes).last()?);
    if folder.description(PieceId { segment: segment.id, piece }).is_some() || segment.archived.is_some() {
        return None;
    }
    let holders = segment.seal.map(|seal| seal.holders).or(manifest.target)?;
    let sources = Sources::new(shared, folder, silent, Urgency::Query);
    let request = Request::Lookup { shard, lookup: lookup.clone(), silent: silent.to_vec() };
    holders.iter().filter(|(_, pieces)| pieces.contains(piece)).find_map(|(holder, _)| {
        let Reply::Found(found) = sources.ask(holder, &request)? else { return None };
        Some(found)
    })
}

pub fn look_up_here(shared: &Shared, shard: ShardId, lookup: &Lookup, silent: &[ServerId]) -> Option<Found> {
    read(shared, shard, lookup, silent, None)
}

pub fn look_up_in_archive(
    shared: &Shared,
    shard: ShardId,
    lookup: &Lookup,
    silent: &[ServerId],
) -> Option<Found> {
    read(shared, shard, lookup, silent, archive::connect(shared, None).ok().as_deref())
}

fn read(
    shared: &Shared,
    shard: ShardId,
    lookup: &Lookup,
    silent: &[ServerId],
    archive: Option<&Connection>,
) -> Option<Found> {
    let replica = shared.replica(LogId::Shard(shard))?;
    let (_held, folder) = (replica.hold()?, replica.folder.as_ref()?);
    let sources = Sources::new(shared, folder, silent, Urgency::Query);
    let (mut damaged, mut bad_copies) = (Vec::new(), Vec::new());
    let found = (0..MAX_TRIES).find_map(|_| {
        let manifest = shared.manifest(shard)?;
        let reader = Reader {
            archive,
            damaged: &damaged,
            bad_copies: &bad_copies,
            ..Reader::new(&sources, &manifest, shard, lookup)?
        };
        let found = match lookup {
            Lookup::Session { session, seqs, kept, most_bytes } => {
                reader.session(*session, seqs.clone(), kept.since, *most_bytes)
            }
            Lookup::Scan(scan) => reader.scan(scan, shared.data_dir.tuning().reports_a_scan).map(Some),
        };
        match found {
            Err(Error::Unavailable(id)) if manifest.is_archived(id.segment) => {
                Some(Found::ArchiveUnavailable)
            }
            Err(Error::Damaged { id, why }) if manifest.is_archived(id.segment) => {
                let (object, _) = manifest.holding(id.segment.last)?.object(id.piece)?;
                tracing::debug!("shard {shard}: {object} in the archive is damaged: {why}");
                archive?.forget(object);
                damaged.push(object);
                None
            }
            Err(Error::Unreadable { id, .. }) if manifest.is_archived(id.segment) => {
                let (object, _) = manifest.holding(id.segment.last)?.object(id.piece)?;
                indexes::discard(folder, object);
                bad_copies.push(object);
                None
            }
            found => found.map_err(|error| shared.put_up_with(folder, error)).ok()?,
        }
    });
    found.or(damaged.first().map(|object| Found::ArchiveDamaged(*object)))
}

/// The part that a lookup reads, and the flushes that it may need that part of.
fn scope(lookup: &Lookup, shard: ShardId) -> (Piece, Range<u64>) {
    match lookup {
        Lookup::Session { session, kept, .. } => (Piece::of(*session), kept.cuts.clone()),
        Lookup::Scan(scan) => (scan.part(shard), scan.cuts.clone()),
    }
}

struct Reader<'a> {
    sources: &'a Sources<'a>,
    shard: ShardId,
    segments: &'a [Segment],
    piece: Piece,
    archive: Option<&'a Connection>,
    /// The objects that an earlier try found damaged.
    damaged: &'a [Object],
    /// Those whose indexes on this disk it found damaged.
    bad_copies: &'a [Object],
}

/// Why a segment that might have mattered was passed over.
enum Obstacle {
    Lost(Found),
    Unavailable(PieceId),
    Archived,
    Damaged(Object),
}

impl<'a> Reader<'a> {
    fn new(
        sources: &'a Sources<'a>,
        manifest: &'a Manifest,
        shard: ShardId,
        lookup: &Lookup,
    ) -> Option<Self> {
        let (piece, flushes) = scope(lookup, shard);
        Some(Self {
            sources,
            shard,
            segments: manifest.covering(flushes)?,
            piece,
            archive: None,
            damaged: &[],
            bad_copies: &[],
        })
    }

    /// A missing segment need not fail a query, whose reports may all be in others.
    fn open(&self, place: usize) -> Result<Result<Part<'a>, Obstacle>, Error> {
        let segment = &self.segments[place];
        if segment.lost.contains(self.piece) {
            return Ok(Err(Obstacle::Lost(Found::Lost { segment: segment.id, part: self.piece })));
        }
        let id = PieceId { segment: segment.id, piece: self.piece };
        if let Some((object, bytes)) = segment.archived.and(segment.object(self.piece)) {
            return match self.archive {
                None => Ok(Err(Obstacle::Archived)),
                Some(_) if self.damaged.contains(&object) => Ok(Err(Obstacle::Damaged(object))),
                Some(archive) => {
                    let source = Box::new(ObjectReader::new(archive, self.shard, (object, bytes)));
                    match indexes::open(self.sources.folder, object)
                        .filter(|_| !self.bad_copies.contains(&object))
                    {
                        Some(indexes) => Part::open_with_indexes(source, indexes, self.shard, object).map(Ok),
                        None => Part::open(source, self.shard, id).map(Ok),
                    }
                }
            };
        }
        match self.sources.open_part(segment, id) {
            Err(Error::Unavailable(id)) => Ok(Err(Obstacle::Unavailable(id))),
            opened => opened.map(Ok),
        }
    }

    /// The place of the segment that holds `key`, if any that can be read does. It gallops back from the
    /// newest and then bisects, so a session's latest reports cost one look, and its oldest only a few more
    /// however long the history is. Otherwise it gives the place after the session's last earlier report.
    fn search(&self, key: Key) -> Result<usize, Error> {
        // The archive is read only once the local segments have been searched.
        let is_searched = |segment: &Segment| self.archive.is_none() || segment.archived.is_some();
        let (mut start, mut end, mut stride, mut after_earlier) =
            (0, self.segments.partition_point(is_searched), 1, 0);
        // The first two looks are at neighbours, since a session's latest reports often straddle them.
        let mut next_stride: usize = 1;
        'search: while start < end {
            let probe = end.saturating_sub(stride).max(start.midpoint(end));
            stride = next_stride;
            next_stride = next_stride.saturating_mul(2);
            for place in (start..=probe).rev() {
                let Ok(part) = self.open(place)? else { continue };
                match part.whereabouts(key)? {
                    Whereabouts::Here => return Ok(place),
                    Whereabouts::Earlier => {
                        end = place;
                        continue 'search;
                    }
                    Whereabouts::Later => {
                        after_earlier = place + 1;
                        break;
                    }
                    Whereabouts::Unknown => {}
                }
            }
            start = probe + 1;
        }
        Ok(after_earlier)
    }

    /// Consecutive reports from the first of `seqs`, or why there are none. Those before `since` have
    /// expired, though their segment stays until all of it has.
    fn session(
        &self,
        session: SessionId,
        seqs: Range<u64>,
        since: GroupTime,
        most_bytes: usize,
    ) -> Result<Option<Found>, Error> {
        let (mut reports, mut bytes, mut obstacle) = (Vec::new(), 0, None);
        let (mut stopped_at, began) = (None, Instant::now());
        for place in self.search((session, seqs.start))?..self.segments.len() {
            // What is on servers' disks is read much faster by their holders, for the next page.
            if self.archive.is_some() && self.segments[place].archived.is_none() && !reports.is_empty() {
                break;
            }
            let part = match self.open(place)? {
                Ok(part) => part,
                Err(Obstacle::Archived) => {
                    obstacle = Some(Obstacle::Archived);
                    continue;
                }
                Err(why) => {
                    obstacle.get_or_insert(why);
                    continue;
                }
            };
            let from = (session, seqs.start + reports.len() as u64);
            let Some(held) = part.seqs_of(session)?.filter(|held| held.end > from.1) else { continue };
            let visited = interleave(&[part], from, |report| {
                let next = seqs.start + reports.len() as u64;
                // To look past the session's last report here could cost a request for the next row group.
                let go_on = match report.seq + 1 < held.end {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(None),
                };
                if report.session != session {
                    return Ok(ControlFlow::Break(None));
                } else if report.position_ms < since.0 {
                    return Ok(go_on);
                } else if report.seq == next {
                    bytes += report.payload.len();
                    let LoggedReport { seq, position, received, payload, .. } = as_logged(report);
                    // Copied, or each report would keep its whole page in memory.
                    reports.push(Report {
                        seq,
                        position,
                        received,
                        payload: Bytes::copy_from_slice(payload),
                    });
                    if next + 1 < seqs.end && bytes < most_bytes {
                        return Ok(go_on);
                    }
                }
                Ok(ControlFlow::Break(Some(report.seq)))
            });
            stopped_at = visited?.break_value().flatten();
            if stopped_at.is_some() || !reports.is_empty() && began.elapsed() > PAGE_TIMEOUT {
                break;
            }
        }
        match obstacle {
            _ if !reports.is_empty() => Ok(Some(Found::Reports(reports))),
            Some(obstacle) => obstacle.into_outcome().map(Some),
            None => Ok((since.0 > 0).then_some(Found::Expired { first_kept: stopped_at })),
        }
    }

    fn scan(&self, scan: &Scan, max_scanned: usize) -> Result<Found, Error> {
        let mut parts = Vec::new();
        for place in 0..self.segments.len() {
            match self.open(place)? {
                Ok(part) => parts.push(part),
                Err(obstacle) => return obstacle.into_outcome(),
            }
        }
        let (mut reports, mut scanned) = (Vec::new(), 0);
        let visited = interleave(&parts, scan.first_key(), |report| {
            let report = as_logged(report);
            if scan.positions.contains(&report.position) {
                Batch::put(&report, &mut reports);
            }
            scanned += 1;
            Ok(match reports.len() >= scan.most_bytes || scanned == max_scanned {
                true => ControlFlow::Break(report.key()),
                false => ControlFlow::Continue(()),
            })
        });
        let stopped_after = visited?.break_value().or(Scan::end_of(self.piece, self.shard));
        Ok(Found::Scanned { reports: Batch(reports.into()), stopped_after })
    }
}

impl Obstacle {
    fn into_outcome(self) -> Result<Found, Error> {
        match self {
            Self::Lost(found) => Ok(found),
            Self::Archived => Ok(Found::ArchiveUnavailable),
            Self::Damaged(object) => Ok(Found::ArchiveDamaged(object)),
            Self::Unavailable(id) => Err(Error::Unavailable(id)),
        }
    }
}

fn as_logged(report: history::Report<&[u8]>) -> LoggedReport<'_> {
    let history::Report { session, seq, position_ms, received_ms, payload } = report;
    LoggedReport { session, seq, position: GroupTime(position_ms), received: WallTime(received_ms), payload }
}
