//! Counts the copies of history where they lie: as whole parts, as erasure-coded pieces, in logs, or in
//! the archive.
//!
//! No one disk can show that, so this looks at all of a shard's disks together.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use directory::{Piece, PieceId, Pieces, Segment, SegmentId};
use rayon::prelude::*;
use storage::{Inspection, ShardOnDisk};
use wire::{Position, SessionId};
use workload::ServerName;

pub type Disks<'a> = BTreeMap<ServerName, &'a ShardOnDisk>;

/// The sessions that came to some shard with reports which too few disks have, or with two to spare too few sites.
/// A child's disks are counted for all of a session's reports, so this is what holds its ancestors to the promise.
pub fn without_their_past(
    disks: &BTreeMap<ServerName, Inspection>,
    archived: &HashMap<SessionId, Position>,
    spare: usize,
) -> BTreeSet<SessionId> {
    let shards = || {
        disks
            .iter()
            .flat_map(|(&server, disk)| disk.shards.values().map(move |it| (server, &it.saved)))
    };
    if shards().all(|(_, saved)| saved.values().all(|seqs| seqs.start == 0)) {
        return BTreeSet::new();
    }
    let mut saved = Vec::from_iter(shards().flat_map(|(server, saved)| {
        saved
            .iter()
            .map(move |(&session, seqs)| (session, server, seqs.clone()))
    }));
    saved.par_sort_unstable_by_key(|(session, ..)| *session);
    let orphans = saved.par_chunk_by(|a, b| a.0 == b.0).filter_map(|saved| {
        let session = &saved[0].0;
        let is_safe = |seq: u64| {
            let holders = saved.iter().filter(|(.., seqs)| seqs.contains(&seq));
            let holders = BTreeSet::from_iter(holders.map(|(_, server, _)| *server));
            let sites = BTreeSet::from_iter(holders.iter().map(|it| it.site));
            archived.get(session).is_some_and(|it| seq < it.next)
                || holders.len() > spare && (spare < 2 || sites.len() > 1)
        };
        let mut last_inherited = saved.iter().filter_map(|(.., it)| it.start.checked_sub(1));
        (!last_inherited.all(is_safe)).then_some(*session)
    });
    orphans.collect()
}

/// A flush that would not survive the loss of some `spare` disks, or with two to spare of some site,
/// and those disks.
pub fn weakness(
    disks: &Disks<'_>,
    archived: &[PieceId],
    spare: usize,
) -> Option<(u64, BTreeSet<ServerName>)> {
    let mut losses = BTreeSet::from([BTreeSet::new()]);
    for (&one, &other) in disks
        .keys()
        .flat_map(|one| disks.keys().map(move |other| (one, other)))
    {
        losses.extend(Some(BTreeSet::from([one, other])).filter(|lost| lost.len() <= spare));
        losses.extend((spare >= 2).then(|| {
            disks
                .keys()
                .copied()
                .filter(|it| it.site == one.site)
                .collect()
        }));
    }
    // Later flushes are still in the logs, where the judge counts each report.
    let manifest = &disks
        .values()
        .max_by_key(|disk| disk.manifest.flushes())?
        .manifest;
    let kept = manifest.segments().iter().filter(|it| it.lost.is_empty());
    let flushes = kept.flat_map(|segment| segment.id.flushes().map(move |flush| (segment, flush)));
    let is_archived = |flush| {
        let parts = archived
            .iter()
            .filter(|id| id.segment.flushes().contains(&flush));
        parts
            .map(|id| id.piece)
            .collect::<Pieces>()
            .contains(Pieces::PARTS)
    };
    flushes
        .filter(|(_, flush)| !is_archived(*flush))
        .find_map(|(segment, flush)| {
            Some((
                flush,
                losses
                    .iter()
                    .find(|lost| !survives(disks, lost, segment, flush))?
                    .clone(),
            ))
        })
}

fn survives(disks: &Disks<'_>, lost: &BTreeSet<ServerName>, listed: &Segment, flush: u64) -> bool {
    let left = || {
        disks
            .iter()
            .filter(|(name, _)| !lost.contains(name))
            .map(|(_, disk)| *disk)
    };
    // It may have been compacted since the checkpoint that lists it.
    let on_disks = left()
        .flat_map(|disk| disk.pieces.keys())
        .map(|id| id.segment);
    let segments = BTreeSet::from_iter(on_disks.filter(|id| id.flushes().contains(&flush)));
    let suffices = |segment: SegmentId| {
        let description = |piece| {
            disks
                .values()
                .find_map(|disk| disk.pieces.get(&PieceId { segment, piece }).copied())
        };
        let durable = listed
            .durable
            .filter(|_| listed.id == segment)
            .map(|durable| durable.parts);
        let parts = Piece::PARTS.map(description);
        let parts = durable.or_else(|| Some([parts[0]?, parts[1]?, parts[2]?]));
        let held = left()
            .flat_map(|disk| &disk.pieces)
            .filter(|(id, _)| id.segment == segment);
        let fits = held.filter(|(id, found)| {
            parts.is_none_or(|parts| id.piece.description(&parts) == **found)
        });
        fits.map(|(id, _)| id.piece).collect::<Pieces>().suffice()
    };
    left().any(|disk| disk.manifest.flushes() <= flush && disk.last_logged >= listed.last_index)
        || segments.into_iter().any(suffices)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use directory::{
        Description, Holders, Manifest, ManifestChange, Milestone, Redundancy, ServerId,
    };

    use super::*;

    #[test]
    fn a_childs_disks_count_only_if_three_have_what_its_parent_saved() {
        let session = SessionId(7);
        let orphaned = |parents_ends: [u64; 3]| {
            let disk = |(site, end)| {
                let shard = |seqs| ShardOnDisk {
                    saved: [(session, seqs)].into(),
                    ..Default::default()
                };
                let shards = [(0, 0..end), (10_000, 5..9)]
                    .map(|(id, seqs)| (wire::ShardId(id), shard(seqs)));
                let disk = Inspection {
                    shards: shards.into(),
                    ..Default::default()
                };
                (format!("{site}.1").parse().unwrap(), disk)
            };
            let disks = (1..).zip(parents_ends).map(disk).collect();
            without_their_past(&disks, &HashMap::new(), 2).contains(&session)
        };
        assert_eq!([[5, 5, 5], [5, 5, 4]].map(orphaned), [false, true]);
    }

    /// Five disks in five sites, each past one flush and holding the pieces whose numbers are given.
    fn weakness_of(pieces: [&[u8]; 5], change: impl Fn(&mut [ShardOnDisk; 5])) -> Option<usize> {
        let mut manifest = Manifest::default();
        manifest.apply(ManifestChange::Target(Holders::among(
            [1, 2, 3, 4, 5].map(ServerId),
            Redundancy::Coded,
            None,
        )));
        let (segment, manifest) = (
            manifest.flush(Milestone { term: 1, index: 9 }),
            Arc::new(manifest),
        );
        let parts = [1, 2, 3].map(|fingerprint| Description {
            bytes: 100,
            fingerprint,
        });
        let file = |&number: &u8| {
            Piece::try_from(number)
                .map(|piece| (PieceId { segment, piece }, piece.description(&parts)))
                .unwrap()
        };
        let mut disks = pieces.map(|held| ShardOnDisk {
            pieces: held.iter().map(file).collect(),
            manifest: manifest.clone(),
            last_logged: 9,
            ..Default::default()
        });
        change(&mut disks);
        let names = (1..=5).map(|site| format!("{site}.1").parse().unwrap());
        let disks = names.zip(&disks).collect();
        (0..=2).find(|spare| weakness(&disks, &[], *spare).is_some())
    }

    #[test]
    fn five_pieces_or_three_copies_are_enough_and_nothing_less_is() {
        const WHOLE: &[u8] = &[0, 1, 2];
        assert_eq!(weakness_of([&[0], &[1], &[2], &[3], &[4]], |_| {}), None);
        assert_eq!(weakness_of([WHOLE, WHOLE, WHOLE, &[], &[]], |_| {}), None);
        assert_eq!(weakness_of([&[0], &[1], &[2], &[3], &[]], |_| {}), Some(2));
        assert_eq!(weakness_of([&[0], &[1], &[2], &[3], &[3]], |_| {}), Some(2));
        assert_eq!(weakness_of([WHOLE, &[], &[], &[], &[]], |_| {}), Some(1));
        assert_eq!(weakness_of([&[0], &[1], &[], &[], &[]], |_| {}), Some(0));
    }

    #[test]
    fn a_log_counts_as_a_copy_and_parity_of_other_files_does_not() {
        let still_logged = |disks: &mut [ShardOnDisk; 5]| disks[4].manifest = Arc::default();
        assert_eq!(
            weakness_of([&[0], &[1], &[2], &[3], &[]], still_logged),
            None
        );
        let mismatched = |disks: &mut [ShardOnDisk; 5]| {
            disks[4]
                .pieces
                .values_mut()
                .for_each(|it| it.fingerprint ^= 1)
        };
        assert_eq!(
            weakness_of([&[0], &[1], &[2], &[3], &[4]], mismatched),
            Some(2)
        );
    }
}
