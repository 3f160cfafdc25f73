//! The jobs that read reports back: one session's for a query, and a span of time for the feed.

use std::ops::{ControlFlow, Range};

use context::{GroupTime, WallTime};
use history::{Error, FIRST_KEY, History};
use server::{Batch, Found, Kept, LoggedReport, Report, Scan};
use wire::SessionId;

/// One pass over the segments: a full page of 64-byte reports, and 4 MiB of the longest.
const READ_BATCH_REPORTS: u64 = 4096;
/// A scan may want few of a segment's reports. This many take about 10 ms to pass over.
const MOST_REPORTS_SCANNED: usize = 100_000;

pub fn read(
    history: &History,
    session: SessionId,
    seqs: Range<u64>,
    kept: Kept,
    most_bytes: usize,
) -> Result<Found, Error> {
    match read_consecutive(history, session, seqs.clone(), kept.cuts.end, most_bytes) {
        // A segment is deleted only when all of it has expired, and until then must hide what has.
        Ok(reports) if reports.first().is_none_or(|first| first.position >= kept.since) => {
            Ok(Found::Reports(reports))
        }
        Ok(_) | Err(Error::Incomplete(_)) => match history.first_since(session, kept.cuts, kept.since.0)? {
            first_kept if kept.since.0 > 0 && first_kept.is_none_or(|first| first > seqs.start) => {
                Ok(Found::Expired { first_kept })
            }
            _ => Err(Error::Incomplete(session)),
        },
        Err(other) => Err(other),
    }
}

fn read_consecutive(
    history: &History,
    session: SessionId,
    mut seqs: Range<u64>,
    cuts: u64,
    most_bytes: usize,
) -> Result<Vec<Report>, Error> {
    let (mut reports, mut bytes) = (Vec::new(), 0);
    while !seqs.is_empty() {
        let batch = seqs.start..seqs.end.min(seqs.start.saturating_add(READ_BATCH_REPORTS));
        seqs.start = batch.end;
        for history::Report { seq, position_ms, received_ms, payload, .. } in
            history.read(session, batch, cuts)?
        {
            bytes += payload.len();
            reports.push(Report {
                seq,
                position: GroupTime(position_ms),
                received: WallTime(received_ms),
                payload,
            });
            if bytes >= most_bytes {
                return Ok(reports);
            }
        }
    }
    Ok(reports)
}

pub fn scan(history: &History, Scan { cuts, positions, after, most_bytes }: Scan) -> Result<Found, Error> {
    let from = after.map_or(FIRST_KEY, |(session, seq)| (session, seq.saturating_add(1)));
    let (mut reports, mut scanned) = (Vec::new(), 0);
    let stopped_after = history.visit(
        cuts,
        from,
        |history::Report { session, seq, position_ms, received_ms, payload }| {
            let report = LoggedReport {
                session,
                seq,
                position: GroupTime(position_ms),
                received: WallTime(received_ms),
                payload,
            };
            if positions.contains(&report.position) {
                Batch::put(&report, &mut reports);
            }
            scanned += 1;
            match reports.len() >= most_bytes || scanned == MOST_REPORTS_SCANNED {
                true => ControlFlow::Break(report.key()),
                false => ControlFlow::Continue(()),
            }
        },
    )?;
    Ok(Found::Scanned { reports: Batch(reports.into()), stopped_after })
}
