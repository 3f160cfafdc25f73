//! Reads the reports that [a restore has left behind](restore::left_behind), from whichever disk or store has each part.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use directory::{Piece, PieceId, SegmentId};
use keys::{GroupTime, WallTime};
use restore::{
    Found, Line, Refill,
    left_behind::{Candidate, Compared, Sieve, Version, batches},
};
use segments::{FIRST_KEY, Part, Report};
use wire::ShardId;

use super::{StoppedDisk, Stores, Vouchers, refill::Reader, unlisted};

/// The name of a part that is made in memory from a log's entries.
const UNLISTED: SegmentId = SegmentId {
    first: 0,
    last: 0,
    term: 0,
    purged: 0,
};

/// Where the versions' parts may be.
pub struct Places<'a> {
    pub disks: &'a [StoppedDisk],
    pub stores: Stores<'a>,
}

/// What the versions list or count, and none of the places can give.
#[derive(Default)]
pub struct Unread {
    pub shards: BTreeSet<ShardId>,
    /// Some of it is not in the restored group's history, so the restore has not named it as lost.
    pub is_news: bool,
}

/// The versions that the `stores` have of one of `group`'s shards in tails and uploads, beside those of all shards that
/// are `known` from disks and backups.
pub fn unlisted_versions(
    stores: &Stores<'_>,
    vouchers: &Vouchers<'_>,
    (group, shard): (u64, ShardId),
    known: &[Version],
) -> Result<Vec<Version>, archive::Error> {
    let known = Vec::from_iter((known.iter()).filter(|it| (it.group, it.shard) == (group, shard)));
    let latest = Version::latest_state(shard, &known);
    let may_matter = |object| !known.iter().any(|it| it.accounts_for(object));
    let (whose, beside) = ((group, shard), (&*latest.manifest, latest.time));
    let found = unlisted::in_stores(stores, whose, beside, vouchers, may_matter)?;
    let believed = (vouchers.roots, vouchers.since);
    Ok(Version::all_in_stores(whose, &known, found, believed))
}

/// Shows `keep` each such report once, with its vehicle's name.
pub fn read_left_behind<E: From<archive::Error> + From<segments::Error>>(
    versions: &[Version],
    (lines, mut sieve): (&[(ShardId, Line)], Sieve<'_>),
    places: &Places<'_>,
    mut keep: impl FnMut(Report<&[u8]>, Option<&str>) -> Result<(), E>,
) -> Result<Unread, E> {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    for it in versions {
        (by_shard.entry(it.shard).or_default()).push(Compared::new(it, lines));
    }
    let mut unread = Unread::default();
    for (&shard, versions) in &by_shard {
        for part in Piece::PARTS {
            let (batches, mut read) = (batches(versions.iter(), part), Vec::new());
            for batch in &batches {
                let (opened, parts) = open(batch, part, places)?;
                for it in (batch.iter()).filter(|it| !it.is_covered_by(opened.iter().copied())) {
                    unread.shards.insert(shard);
                    unread.is_news |= !it.of.is_shared(&it.holding.positions);
                }
                let mut seen = (None, BTreeSet::new());
                let stop = segments::interleave_numbered(&parts, FIRST_KEY, |nth, report| {
                    let (of, session) = (opened[nth].of, report.session);
                    if seen.0 != Some(session) {
                        seen = (Some(session), BTreeSet::new());
                    }
                    let found = Found {
                        session,
                        seq: report.seq,
                        position: GroupTime(report.position_ms),
                        received: WallTime(report.received_ms),
                    };
                    if opened[nth].has(found.position)
                        && sieve.is_left_behind(of, found)
                        && seen.1.insert((found.seq, found.position))
                        && let name = versions.iter().find_map(|it| it.version.name_of(session))
                        && let Err(error) = keep(report, name)
                    {
                        return Ok(ControlFlow::Break(error));
                    }
                    Ok(ControlFlow::Continue(()))
                })?;
                if let ControlFlow::Break(error) = stop {
                    return Err(error);
                }
                read.extend(opened);
            }
            if (versions.iter()).any(|it| it.counts_more_than(&read, versions)) {
                unread.shards.insert(shard);
                unread.is_news = true;
            }
        }
    }
    Ok(unread)
}

type Opened<'a> = (Vec<&'a Candidate<'a>>, Vec<Part<'static>>);

/// Every disk lists the same segments, so one that others have covered is not opened again.
fn open<'a>(
    batch: &'a [Candidate<'a>],
    piece: Piece,
    Places { disks, stores }: &Places<'_>,
) -> Result<Opened<'a>, archive::Error> {
    let refill = Refill::of_holdings(batch.iter().map(|it| it.holding.clone()).collect());
    let (mut opened, mut parts) = (Vec::<&Candidate>::new(), Vec::new());
    for candidate in batch {
        let is_a_repeat = |it: &&Candidate| it.repeats(candidate);
        if opened.iter().any(is_a_repeat) {
            continue;
        }
        let version = candidate.of.version;
        let reader = Reader {
            shard: version.shard,
            disks,
            refill: &refill,
            stores,
            group: version.group,
            kept: BTreeMap::new(),
        };
        let id = PieceId {
            segment: UNLISTED,
            piece,
        };
        if let Some(part) = reader.open_or_decode(&candidate.holding, id)? {
            opened.push(candidate);
            parts.push(part);
        }
    }
    Ok((opened, parts))
}
