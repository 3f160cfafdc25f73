//! Finds a lookup's reports in the segments that may hold them.
//!
//! Any read may fail with [`Error::WouldBlock`]. What has been [`Gathered`] by then is right, and the next run goes
//! on from there.

use std::{
    cell::Cell,
    collections::BTreeMap,
    mem,
    ops::{ControlFlow, Range},
    slice,
};

use bytes::Bytes;
use directory::{Manifest, Object, Piece, PieceId, Segment, Segments};
use host::{sync::Mutex, time::Instant};
use keys::{GroupTime, WallTime};
use segments::{Error, Key, Met, Part, Whereabouts, interleave};
use server::{Batch, Found, LoggedReport, Lookup, Report, Scan};
use wire::{SessionId, ShardId};

use super::{
    decoded::Decoded,
    findings::Findings,
    remote::{ObjectReader, Remote},
    session_filters::SessionFilters,
};
use crate::{
    archive::{Connection, indexes},
    pieces::{cache::Cache, sources::Sources},
};

/// A scan that has passed over this many unwanted reports seeks the next that it wants. A seek decodes one page
/// again, and this is half a page.
const SEEK_AFTER_PASSING: usize = 256;

/// A search that has passed over a segment, and must wait for the next, asks for this many more with it.
const LOOK_AHEAD: usize = 8;

/// A lookup of up to this many reports is short. A parked vehicle's are each in a segment of their own.
const FEW_REPORTS: u64 = 16;
/// A short lookup that must wait for a page asks for up to this many more with it.
const PAGES_AHEAD: usize = 2;

pub fn is_short(seqs: &Range<u64>) -> bool {
    seqs.end.saturating_sub(seqs.start) <= FEW_REPORTS
}

/// The part that a lookup reads, and the flushes that it may need that part of.
pub fn scope(lookup: &Lookup, shard: ShardId) -> (Piece, Range<u64>) {
    match lookup {
        Lookup::Session { session, kept, .. } => (Piece::of(*session), kept.flushes.clone()),
        Lookup::Scan(scan) => (scan.part(shard), scan.flushes.clone()),
    }
}

pub struct Reader<'a> {
    pub sources: &'a Sources<'a>,
    pub decoded: &'a Mutex<Cache>,
    pub session_filters: &'a SessionFilters,
    pub is_a_scan: bool,
    pub shard: ShardId,
    pub segments: Segments<'a>,
    pub piece: Piece,
    pub manifest: &'a Manifest,
    pub remote: &'a Remote,
    pub findings: &'a Findings,
    pub archive: Option<&'a Connection>,
    /// The objects that an earlier try found damaged.
    pub damaged: &'a [Object],
    /// Those whose indexes on this disk it found damaged.
    pub bad_copies: &'a [Object],
    /// Whether an archived part is opened only with a copy of its indexes.
    pub needs_copies: bool,
    /// Set if that is why it failed with [`Error::WouldBlock`].
    pub lacks_copy: Cell<bool>,
    pub page_due: Instant,
}

/// The start of a page.
#[derive(Default)]
pub struct Gathered {
    /// One session's, with the bytes of their payloads.
    reports: Vec<Report>,
    bytes: usize,
    /// No earlier flush has any more of them.
    resume_at: Option<u64>,

    /// A scan's, with how many it has looked at and the last of those.
    batch: Vec<u8>,
    scanned: usize,
    scanned_last: Option<Key>,
}

impl Gathered {
    /// The page as far as it goes, if that is any distance.
    pub fn take(&mut self) -> Option<Found> {
        match self.scanned_last.take() {
            None if self.reports.is_empty() => None,
            None => Some(Found::Reports(mem::take(self).reports)),
            stopped_after => Some(Found::Scanned {
                reports: Batch(mem::take(self).batch.into()),
                stopped_after,
            }),
        }
    }
}

/// The parts in which a search has come upon a session, by their places.
/// They are few, and most are about to be read.
type Opened<'a> = BTreeMap<usize, Part<'a>>;

/// Why a segment that might have mattered was passed over.
enum Obstacle {
    Lost(Found),
    Unavailable(PieceId),
    Archived,
    Damaged(Object),
}

impl<'a> Reader<'a> {
    /// A missing segment need not fail a lookup, whose reports may all be in others.
    fn open(&self, place: usize) -> Result<Result<Part<'a>, Obstacle>, Error> {
        let segment = self.segments.get(place).expect("it is one of our places");
        if segment.lost.contains(self.piece) {
            return Ok(Err(Obstacle::Lost(Found::Lost {
                segment: segment.id,
                part: self.piece,
            })));
        }
        let id = PieceId {
            segment: segment.id,
            piece: self.piece,
        };
        if let Some((object, bytes)) = segment.archived.and(segment.object(self.piece)) {
            return match self.archive {
                None => Ok(Err(Obstacle::Archived)),
                Some(_) if self.damaged.contains(&object) => Ok(Err(Obstacle::Damaged(object))),
                Some(connection) => {
                    let source = || {
                        Box::new(ObjectReader {
                            remote: self.remote,
                            connection,
                            object,
                            bytes,
                        })
                    };
                    let is_usable = !self.bad_copies.contains(&object);
                    let near =
                        is_usable.then(|| indexes::open(self.sources.folder, object, source()));
                    match near.flatten() {
                        Some(part) => Ok(Ok(part)),
                        None if self.needs_copies => {
                            self.lacks_copy.set(true);
                            Err(Error::WouldBlock)
                        }
                        None => Part::open(source(), self.shard, id).map(Ok),
                    }
                }
            };
        }
        let opened = match segment
            .durable
            .filter(|_| self.sources.folder.description(id).is_none())
        {
            Some(durable) => {
                let source = Decoded {
                    sources: self.sources,
                    cache: self.decoded,
                    remote: self.remote,
                    segment,
                    id,
                    durable,
                    is_a_scan: self.is_a_scan,
                    indexes: Mutex::default(),
                };
                Part::open(Box::new(source), self.shard, id)
            }
            None => self.sources.open_part(segment, id),
        };
        match opened {
            Err(Error::Unavailable(id)) => Ok(Err(Obstacle::Unavailable(id))),
            opened => opened.map(Ok),
        }
    }

    /// The numbers of the session's reports in a segment. No search opens a segment twice for that.
    fn held(
        &self,
        place: usize,
        session: SessionId,
        opened: &mut Opened<'a>,
    ) -> Result<Result<Option<Range<u64>>, Obstacle>, Error> {
        let segment = &self.segments[place];
        let is_in_reach = !segment.lost.contains(self.piece)
            && (segment.archived.is_none() || self.archive.is_some());
        if let Some(held) = self.findings.held_in(segment.id).filter(|_| is_in_reach) {
            return Ok(Ok(held));
        }
        let id = PieceId {
            segment: segment.id,
            piece: self.piece,
        };
        let here = segment
            .is_small()
            .then(|| self.sources.folder.description(id))
            .flatten();
        let here = here.map(|it| Object {
            id,
            fingerprint: it.fingerprint,
            upload: 0,
        });
        if here.is_some_and(|file| self.session_filters.excludes(file, session)) {
            return Ok(Ok(None));
        }
        let part = match self.open(place)? {
            Ok(part) => part,
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        let held = part.seqs_of(session)?;
        if held.is_none() && here.is_some() {
            self.session_filters.on_miss(&part, session)?;
        }
        self.findings.note_held(segment.id, held.clone());
        opened.extend(held.is_some().then_some((place, part)));
        Ok(Ok(held))
    }

    /// Likewise for the first of `places`, in a walk that has already `passed` some.
    fn held_in_next(
        &self,
        mut places: impl Iterator<Item = usize>,
        passed: usize,
        session: SessionId,
        opened: &mut Opened<'a>,
    ) -> Result<Result<Option<Range<u64>>, Obstacle>, Error> {
        let held = self.held(places.next().expect("there is one"), session, opened);
        if passed > 0 && matches!(held, Err(Error::WouldBlock)) {
            for place in places
                .take(LOOK_AHEAD)
                .filter(|it| self.is_on_other_disks(*it))
            {
                // This notes what it lacks. Any other trouble is met again in its turn.
                let _ = self.held(place, session, opened);
            }
        }
        held
    }

    /// Notes what the segments after `place` lack for `seqs`, so that one round trip fetches it with what that one lacks.
    /// Any other trouble is met again in its turn.
    fn read_ahead(&self, place: usize, session: SessionId, mut seqs: Range<u64>) {
        let is_alike = |it: &usize| match self.segments[place].archived {
            Some(_) => self.segments[*it].archived.is_some(),
            None => self.is_on_other_disks(*it),
        };
        let (lacked_copy, mut pages) = (self.lacks_copy.get(), 0);
        for place in (place + 1..self.segments.len()).take_while(is_alike) {
            if seqs.is_empty() || pages == PAGES_AHEAD {
                break;
            }
            match self.held(place, session, &mut Opened::new()) {
                Ok(Ok(None)) => {}
                Ok(Ok(Some(held))) if let Ok(Ok(part)) = self.open(place) => {
                    let part = part.for_reading(seqs.end - seqs.start);
                    let _ = interleave(&[part], (session, held.start), |_| {
                        Ok(ControlFlow::Break(()))
                    });
                    (seqs.start, pages) = (held.end, pages + 1);
                }
                _ => break,
            }
        }
        self.lacks_copy.set(lacked_copy);
    }

    /// The first of `seqs` whose position is at least `since`, or their end. Positions never fall, so it bisects.
    fn first_since(
        &self,
        part: &Part<'_>,
        session: SessionId,
        mut seqs: Range<u64>,
        since: GroupTime,
    ) -> Result<u64, Error> {
        let is_before = |seq| {
            let read = || {
                let parts = slice::from_ref(part);
                let first = interleave(parts, (session, seq), |it| {
                    Ok(ControlFlow::Break(it.position_ms))
                })?;
                Ok(first.break_value().unwrap_or(u64::MAX))
            };
            Ok::<_, Error>(self.findings.position_of((part.id().segment, seq), read)? < since.0)
        };
        // Most parts are all on one side.
        if since.0 == 0 || !is_before(seqs.start)? {
            return Ok(seqs.start);
        } else if is_before(seqs.end - 1)? {
            return Ok(seqs.end);
        }
        while !seqs.is_empty() {
            let middle = seqs.start.midpoint(seqs.end);
            seqs = match is_before(middle)? {
                true => middle + 1..seqs.end,
                false => seqs.start..middle,
            };
        }
        Ok(seqs.start)
    }

    fn is_on_other_disks(&self, place: usize) -> bool {
        let (segment, piece) = (self.segments[place].id, self.piece);
        let here = self.sources.folder.description(PieceId { segment, piece });
        self.segments[place].archived.is_none() && here.is_none()
    }

    /// The place of the segment that holds `key`, if any that can be read does. It gallops back from the
    /// newest and then bisects, so a session's latest reports cost one look, and its oldest only a few more
    /// however long the history is. Otherwise it gives the place after the session's last earlier report.
    fn search(&self, (session, seq): Key, opened: &mut Opened<'a>) -> Result<usize, Error> {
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
                let rest = (start..=place).rev();
                let Ok(held) = self.held_in_next(rest, probe - place, session, opened)? else {
                    continue;
                };
                match Whereabouts::of(seq, held.as_ref()) {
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
    pub fn session(
        &self,
        session: SessionId,
        seqs: Range<u64>,
        since: GroupTime,
        max_bytes: usize,
        gathered: &mut Gathered,
    ) -> Result<Option<Found>, Error> {
        let Gathered {
            reports,
            bytes,
            resume_at,
            ..
        } = gathered;
        let (mut obstacle, mut stopped_at, mut opened) = (None, None, Opened::new());
        let mut stopped_in = None;
        let first = match *resume_at {
            Some(flush) => self
                .segments
                .partition_point(|segment| segment.id.last < flush),
            None => self.search((session, seqs.start), &mut opened)?,
        };
        for place in first..self.segments.len() {
            // The next run must meet any obstacle again, or it could take a gap for an expiry.
            if obstacle.is_none() {
                *resume_at = Some(self.segments[place].id.first);
            }
            // What is on other servers' disks is read much faster by them, for the next page.
            if self.archive.is_some() && !reports.is_empty() && self.is_on_other_disks(place) {
                break;
            }
            let next = seqs.start + reports.len() as u64;
            let rest = place..self.segments.len();
            let part = match self.held_in_next(rest, place - first, session, &mut opened)? {
                Ok(Some(held)) if held.end > next => {
                    let part = opened
                        .remove(&place)
                        .map_or_else(|| self.open(place), |it| Ok(Ok(it)));
                    part?.map(|part| (held, part))
                }
                Ok(_) => continue,
                Err(why) => Err(why),
            };
            let (held, part) = match part {
                Ok(part) => part,
                Err(Obstacle::Archived) => {
                    obstacle = Some(Obstacle::Archived);
                    continue;
                }
                Err(why) => {
                    // Reports are called lost only if no segment that could not be read may have them.
                    obstacle.take_if(|it| {
                        matches!(
                            (&*it, &why),
                            (
                                Obstacle::Lost(_),
                                Obstacle::Unavailable(_) | Obstacle::Damaged(_)
                            )
                        )
                    });
                    obstacle.get_or_insert(why);
                    continue;
                }
            };
            let read_ahead = |error: &Error| {
                if matches!(error, Error::WouldBlock) && is_short(&seqs) {
                    self.read_ahead(place, session, held.end..seqs.end);
                }
            };
            let unread = next.max(held.start)..held.end;
            let part = part.for_reading(unread.end.min(seqs.end).saturating_sub(unread.start));
            let from = match reports.is_empty() {
                true => (
                    session,
                    self.first_since(&part, session, unread, since)
                        .inspect_err(read_ahead)?,
                ),
                false => (session, unread.start),
            };
            if from.1 == held.end {
                continue;
            }
            let visited = interleave(&[part], from, |report| {
                let next = seqs.start + reports.len() as u64;
                // To look past the session's last report here could cost a request for the next row group.
                let go_on = match report.seq + 1 < held.end {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(None),
                };
                if report.session != session {
                    return Ok(ControlFlow::Break(None));
                } else if report.seq == next {
                    *bytes += report.payload.len();
                    let LoggedReport {
                        seq,
                        position,
                        received,
                        making,
                        payload,
                        ..
                    } = as_logged(report);
                    // Copied, or each report would keep its whole page in memory.
                    reports.push(Report {
                        seq,
                        position,
                        received,
                        making,
                        payload: Bytes::copy_from_slice(payload),
                    });
                    if next + 1 < seqs.end && *bytes < max_bytes {
                        return Ok(go_on);
                    }
                }
                Ok(ControlFlow::Break(Some(report.seq)))
            });
            stopped_at = visited.inspect_err(read_ahead)?.break_value().flatten();
            stopped_in = stopped_at.map(|_| self.segments[place].id.first);
            if stopped_at.is_some() || !reports.is_empty() && Instant::now() >= self.page_due {
                break;
            }
        }
        match obstacle {
            _ if !reports.is_empty() => Ok(gathered.take()),
            Some(obstacle) => obstacle.into_outcome().map(Some),
            None if let Some(lost) = self.lost_alone((session, seqs.start), stopped_in) => {
                Ok(Some(lost))
            }
            None => Ok((since.0 > 0).then_some(Found::Expired {
                first_kept: stopped_at,
            })),
        }
    }

    /// Explains why no segment has a report, if one was made again from an object that may have lacked it. A later
    /// report may have been found in the segment that begins with flush `found_in`, so it is not that one's end.
    fn lost_alone(&self, (session, seq): (SessionId, u64), found_in: Option<u64>) -> Option<Found> {
        let flushes = self.segments.first()?.id.first..self.segments.last()?.id.last + 1;
        let mut lost = self.manifest.lost_reports_in(flushes);
        let lost = lost.find(|it| {
            let is_later = it.lack.is_of_an_end() && found_in.is_some_and(|at| at < it.flushes.end);
            it.lack.may_include(session, seq) && !is_later
        })?;
        Some(Found::LostAlone {
            session,
            flushes: lost.flushes.clone(),
        })
    }

    pub fn scan(
        &self,
        scan: &Scan,
        max_scanned: usize,
        gathered: &mut Gathered,
    ) -> Result<Found, Error> {
        let mut parts = Vec::new();
        for place in 0..self.segments.len() {
            match self.open(place)? {
                Ok(part) => parts.push(part),
                Err(obstacle) => return obstacle.into_outcome(),
            }
        }
        let Gathered {
            batch,
            scanned,
            scanned_last,
            ..
        } = gathered;
        let stopped_after = loop {
            let from = scan.first_key_after(scanned_last.or(scan.after));
            if let ([part], None, Some(_)) = (
                &parts[..],
                &scan.only,
                self.segments.first().and_then(|it| it.archived),
            ) {
                let positions_ms = scan.positions.start.0..scan.positions.end.0;
                let visited = part.scan_span(from, &positions_ms, |met| {
                    let (last, count) = match met {
                        Met::Wanted(report) => {
                            Batch::put(&as_logged(report), batch);
                            ((report.session, report.seq), 1)
                        }
                        Met::Passed(last, count) => (last, count),
                    };
                    (*scanned, *scanned_last) = (*scanned + count, Some(last));
                    match batch.len() >= scan.max_bytes || *scanned >= max_scanned {
                        true => ControlFlow::Break(last),
                        false => ControlFlow::Continue(()),
                    }
                });
                break (visited?.break_value()).or(Scan::end_of(self.piece, self.shard));
            }
            let (mut wanted, mut passed) = (scan.only.as_deref(), 0);
            let visited = interleave(&parts, from, |report| {
                let (report, mut is_wanted) = (as_logged(report), true);
                if let Some(keys) = &mut wanted {
                    let (reached, rest) =
                        keys.split_at(keys.partition_point(|it| *it <= report.key()));
                    (is_wanted, *keys) = (reached.last() == Some(&report.key()), rest);
                    passed = if is_wanted { 0 } else { passed + 1 };
                }
                if is_wanted && scan.positions.contains(&report.position) {
                    Batch::put(&report, batch);
                }
                (*scanned, *scanned_last) = (*scanned + 1, Some(report.key()));
                let is_done = batch.len() >= scan.max_bytes
                    || *scanned >= max_scanned
                    || wanted.is_some_and(<[_]>::is_empty);
                Ok(match is_done || passed == SEEK_AFTER_PASSING {
                    true => ControlFlow::Break(is_done),
                    false => ControlFlow::Continue(()),
                })
            });
            match visited? {
                ControlFlow::Break(true) => break *scanned_last,
                ControlFlow::Break(false) => *scanned += SEEK_AFTER_PASSING,
                ControlFlow::Continue(()) => break Scan::end_of(self.piece, self.shard),
            }
        };
        Ok(Found::Scanned {
            reports: Batch(mem::take(batch).into()),
            stopped_after,
        })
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

fn as_logged(report: segments::Report<&[u8]>) -> LoggedReport<'_> {
    let segments::Report {
        session,
        seq,
        position_ms,
        received_ms,
        making,
        payload,
    } = report;
    LoggedReport {
        session,
        seq,
        position: GroupTime(position_ms),
        received: WallTime(received_ms),
        making,
        payload,
    }
}
