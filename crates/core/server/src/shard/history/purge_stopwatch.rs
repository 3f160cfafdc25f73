//! Times purges of the archive, for [`directory::PurgePace`].

use std::time::Duration;

use directory::Manifest;

/// A shorter purge is mostly its beginning and its end.
const MIN_TIMED_BYTES: u64 = 1 << 30;
/// A long purge is timed this often, so that neither an outage nor a change of leader spoils the figure for long.
const LAP: Duration = Duration::from_secs(6 * 3600);

#[derive(Default)]
pub(super) struct Stopwatch {
    /// When it began, how many erasures were due, and how many bytes those were waiting for.
    lap: Option<(Duration, u32, u64)>,
    /// The last lap's, until it has been proposed.
    pub bytes_per_s: Option<u64>,
}

impl Stopwatch {
    pub fn tick(&mut self, manifest: &Manifest, now: Duration) {
        let due = manifest.erasures.due();
        let is_purging = manifest.erasures.rewritten() < due;
        let is_over = |it: &mut (Duration, u32, _)| !is_purging || it.1 != due || now >= it.0 + LAP;
        if let Some((began, due, bytes)) = self.lap.take_if(is_over) {
            let done = bytes.saturating_sub(manifest.archived_bytes_to_purge(due));
            if done >= MIN_TIMED_BYTES {
                self.bytes_per_s = Some((done / (now - began).as_secs().max(1)).max(1));
            }
        }
        if is_purging && self.lap.is_none() {
            self.lap = Some((now, due, manifest.archived_bytes_to_purge(due)));
        }
    }
}

#[cfg(test)]
mod tests {
    use directory::{
        Description, Durable, Erasure, Holders, ManifestChange, Milestone, SegmentId, ServerId,
    };
    use keys::{GroupTime, WallTime};
    use wire::SessionId;

    use super::*;

    const PART: Description = Description {
        bytes: MIN_TIMED_BYTES / 4,
        fingerprint: 0,
    };

    fn archive(manifest: &mut Manifest, id: SegmentId) {
        manifest.apply(ManifestChange::Archived {
            id,
            epoch: 0,
            parts: [PART; 3],
            checksums: Default::default(),
            uploads: Default::default(),
        });
    }

    #[test]
    fn a_purge_is_timed_in_laps_and_a_lap_that_does_little_says_nothing() {
        let (mut manifest, mut stopwatch) = (Manifest::default(), Stopwatch::default());
        let voters = [1, 2, 3, 4, 5].map(ServerId);
        let holders = Holders::among(voters, manifest.redundancy.scheme, None);
        for index in 0..7 {
            let (id, parts) = (manifest.flush(Milestone { term: 1, index }), [PART; 3]);
            manifest.apply(ManifestChange::MarkDurable(id, Durable { parts, holders }));
            archive(&mut manifest, id);
        }
        manifest.erasures.add(Erasure {
            session: SessionId(1),
            below: 10,
            flushes: 7,
            at: GroupTime(0),
            asked: Default::default(),
            mail_before: WallTime(0),
        });
        manifest.begin_purge();
        let mut purge = |segments, now| {
            for _ in 0..segments {
                let (_, id) = manifest.next_to_purge(|_| true).unwrap();
                archive(&mut manifest, id);
            }
            stopwatch.tick(&manifest, now);
            stopwatch.bytes_per_s.take()
        };

        assert_eq!(purge(0, Duration::ZERO), None);
        assert_eq!(purge(2, LAP / 2), None);
        assert_eq!(purge(2, LAP), Some(12 * PART.bytes / LAP.as_secs()));
        assert_eq!(purge(1, 2 * LAP), None);
        let end = 2 * LAP + Duration::from_secs(6);
        assert_eq!(purge(2, end), Some(PART.bytes));
    }
}
