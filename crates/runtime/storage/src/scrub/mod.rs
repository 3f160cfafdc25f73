//! Reads back every checkpoint and piece of history, so that damage is found while it can be repaired.
//!
//! A disk is *verified* while its last whole pass is recent. Only then does `status` count on its pieces.
//! A pass over a large disk takes days, so what a start costs depends on how the last process ended:
//!
//! | It ended | Before the disk is verified again |
//! |---|---|
//! | When told to, even if the machine was then rebooted | A spot check of a few seconds, unless that finds damage |
//! | In any other way, which may have been the disk's fault or may have harmed it | A whole pass, in a hurry |

mod listing;
mod recheck;

use std::{path::PathBuf, time::Duration};

use directory::{LogId, PieceId};
use host::time::Instant;
use segments::Error;
use serde::{Deserialize, Serialize};

pub use self::listing::keep_listing;
pub use self::recheck::{keep_mending, keep_rechecking};
use crate::{Failure, Tuning, disk::checksummed, lock, pacing::Throttle, shared::Shared};

const DAY_S: u64 = 24 * 3600;
/// From when a pass began. Two passes and the rest between them fit, with days to spare.
const VERIFIED_FOR_S: u64 = 14 * DAY_S;
const MAX_PASS_S: u64 = 5 * DAY_S;
/// A terabyte in a day and a half.
const MIN_BYTES_PER_S: u64 = 8 << 20;
/// A terabyte in a little over two hours. It gives way while the log's syncs are slow.
const HURRIED_BYTES_PER_S: u64 = 128 << 20;
/// Enough to notice a disk that something has ruined while the server was stopped.
const SPOT_CHECK_BYTES: u64 = 256 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A crash repeats at most this much, and one piece.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// What the scrubber lets the rest of the storage know.
#[derive(Default)]
pub struct Progress {
    verified_until: Option<Instant>,
    /// Of the reading that is under way, at its present rate.
    seconds_left: u64,
}

/// What outlives the process. Its times are by a clock of its own, which a wrong wall clock can only put forward.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// A pass goes round from just after this piece, so that restarts cannot keep it from the last shard.
    origin: Option<Place>,
    /// The last piece that this pass has read.
    place: Option<Place>,
    pass_began_s: u64,
    /// When the last whole pass began.
    verified_s: Option<u64>,
    saved_s: u64,
    /// By the wall clock. Only a clean stop leaves this.
    stopped_at_s: Option<u64>,
}

type Place = (LogId, PieceId);

struct Scrubber<'a> {
    shared: &'a Shared,
    file: PathBuf,
    record: Record,
    /// When that was saved, or loaded.
    saved_at: Instant,
}

/// Is told how many bytes have just been read, and at what rate to go on. It may sleep.
type Pace<'a> = &'a mut dyn FnMut(u64, u64) -> Result<(), Error>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Intact,
    /// It has been set aside, so the disk no longer claims to have it.
    Damaged,
    /// For a reason that is not the file's.
    Unread,
    Stopped,
}

pub fn keep_scrubbing(shared: &Shared) {
    let mut throttle = (0, Throttle::new(1));
    let mut pace = |bytes, bytes_per_s| {
        if throttle.0 != bytes_per_s {
            throttle = (bytes_per_s, Throttle::new(bytes_per_s));
        }
        throttle.1.spend(bytes);
        if shared.is_stopped() {
            Err(Error::Stopped)
        } else {
            Ok(())
        }
    };
    let Tuning {
        first_scrub_after,
        rest_between_scrubs,
        ..
    } = shared.data_dir.tuning();
    let scrubbed = Scrubber::start(shared, wall_s(), &mut pace).and_then(|mut scrubber| {
        let mut rest = if scrubber.is_verified() {
            first_scrub_after
        } else {
            Duration::ZERO
        };
        while shared.rest(None, rest) {
            rest = if scrubber.finish_pass(&mut pace)? {
                rest_between_scrubs
            } else {
                RETRY_AFTER
            };
        }
        scrubber.stop(wall_s())
    });
    scrubbed.unwrap_or_else(|failure| shared.fail(failure));
}

fn wall_s() -> u64 {
    host::time::since_1970().as_secs()
}

impl<'a> Scrubber<'a> {
    fn start(shared: &'a Shared, wall_s: u64, pace: Pace<'_>) -> Result<Self, Failure> {
        let file = shared.data_dir.path().join("scrubbed");
        let mut record: Record = checksummed::peek(&file).unwrap_or_default();
        let stopped_at_s = record.stopped_at_s.take();
        record.saved_s += stopped_at_s.map_or(0, |at_s| wall_s.saturating_sub(at_s));
        let mut scrubber = Self {
            shared,
            file,
            record,
            saved_at: Instant::now(),
        };
        if stopped_at_s.is_none() {
            scrubber.doubt_everything();
        }
        scrubber.save()?;
        if scrubber.is_verified() && !scrubber.passes_a_spot_check(pace) {
            scrubber.doubt_everything();
        }
        scrubber.publish();
        Ok(scrubber)
    }

    fn stop(mut self, wall_s: u64) -> Result<(), Failure> {
        self.record.stopped_at_s = Some(wall_s);
        if self.shared.has_failed() {
            Ok(())
        } else {
            self.save()
        }
    }

    fn doubt_everything(&mut self) {
        let Record {
            origin,
            place,
            verified_s,
            ..
        } = &mut self.record;
        (*origin, *verified_s) = (place.take().or(*origin), None);
    }

    /// Reads what has gone unread for longest. A stop in the middle of it is no sign of damage.
    fn passes_a_spot_check(&self, pace: Pace<'_>) -> bool {
        let mut bytes_left = SPOT_CHECK_BYTES;
        lock(&self.shared.scrub).seconds_left = bytes_left / HURRIED_BYTES_PER_S;
        for (place, bytes) in self.pieces_after(self.record.place.or(self.record.origin)) {
            match self.read(place, &mut |bytes| pace(bytes, HURRIED_BYTES_PER_S)) {
                Outcome::Intact if bytes < bytes_left => bytes_left -= bytes,
                Outcome::Intact | Outcome::Stopped => break,
                Outcome::Damaged | Outcome::Unread => return false,
            }
        }
        true
    }

    /// Returns whether it did. If not, the next call goes on from the piece that could not be read.
    fn finish_pass(&mut self, pace: Pace<'_>) -> Result<bool, Failure> {
        for replica in self.shared.replicas() {
            let Some(_held) = replica.hold() else {
                continue;
            };
            replica.scrub_checkpoint()?;
            replica
                .folder
                .iter()
                .try_for_each(|folder| folder.sweep_copies())?;
        }
        let Record { origin, place, .. } = self.record;
        if place.is_none() {
            self.record.pass_began_s = self.now_s();
        }
        let mut pieces = self.pieces_after(origin);
        let total_bytes =
            |pieces: &[(Place, u64)]| pieces.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let usual_bytes_per_s = MIN_BYTES_PER_S.max(total_bytes(&pieces) / MAX_PASS_S);
        pieces.retain(|(it, _)| place.is_none_or(|place| rank(*it, origin) > rank(place, origin)));

        let mut bytes_left = total_bytes(&pieces);
        for (place, _) in pieces {
            let (shared, is_verified) = (self.shared, self.is_verified());
            let mut pace = |bytes| {
                let may_hurry = !is_verified && !shared.io_pacer.is_disk_busy();
                let bytes_per_s = if may_hurry {
                    HURRIED_BYTES_PER_S
                } else {
                    usual_bytes_per_s
                };
                bytes_left = bytes_left.saturating_sub(bytes);
                lock(&shared.scrub).seconds_left = bytes_left.div_ceil(bytes_per_s);
                pace(bytes, bytes_per_s)
            };
            if self.read(place, &mut pace) >= Outcome::Unread {
                return Ok(false);
            }
            self.record.place = Some(place);
            if self.saved_at.elapsed() >= SAVE_INTERVAL {
                self.save()?;
            }
        }
        (self.record.place, self.record.verified_s) = (None, Some(self.record.pass_began_s));
        self.publish();
        Ok(true)
    }

    /// Every piece and its length, going round from just after `origin`.
    fn pieces_after(&self, origin: Option<Place>) -> Vec<(Place, u64)> {
        let mut pieces = Vec::new();
        for replica in self.shared.replicas() {
            let listed = replica.folder.iter().flat_map(|folder| folder.list());
            pieces.extend(listed.map(|(id, description)| ((replica.log, id), description.bytes)));
        }
        pieces.sort_by_key(|(place, _)| rank(*place, origin));
        pieces
    }

    fn read(&self, (log, id): Place, pace: segments::Pace<'_>) -> Outcome {
        let Some(replica) = self.shared.replica(log) else {
            return Outcome::Intact;
        };
        let (Some(_held), Some(folder)) = (replica.hold(), &replica.folder) else {
            return Outcome::Intact;
        };
        let mut pace = |bytes| {
            if replica.is_retired() {
                Err(Error::Stopped)
            } else {
                pace(bytes)
            }
        };
        let Err(error) = folder.verify(id, &mut pace) else {
            return Outcome::Intact;
        };
        let outcome = match error {
            // It is no longer needed.
            _ if replica.is_retired() || folder.description(id).is_none() => Outcome::Intact,
            Error::Stopped => Outcome::Stopped,
            Error::Damaged { .. } => Outcome::Damaged,
            _ => Outcome::Unread,
        };
        self.shared.put_up_with(folder, error);
        outcome
    }

    fn now_s(&self) -> u64 {
        self.record.saved_s + self.saved_at.elapsed().as_secs()
    }

    fn verified_for(&self) -> Option<Duration> {
        (self.record.verified_s? + VERIFIED_FOR_S)
            .checked_sub(self.now_s())
            .map(Duration::from_secs)
    }

    fn is_verified(&self) -> bool {
        self.verified_for().is_some()
    }

    fn publish(&self) {
        lock(&self.shared.scrub).verified_until =
            self.verified_for().map(|left| Instant::now() + left);
        listing::list(self.shared);
    }

    fn save(&mut self) -> Result<(), Failure> {
        let elapsed = Duration::from_secs(self.saved_at.elapsed().as_secs());
        self.record.saved_s += elapsed.as_secs();
        self.saved_at += elapsed;
        checksummed::save(&self.file, &self.record, drop)
    }
}

/// Orders pieces as a pass from `origin` meets them.
fn rank(place: Place, origin: Option<Place>) -> (bool, Place) {
    (Some(place) <= origin, place)
}

#[cfg(test)]
mod tests {
    use std::{fs, io, path::Path, sync::Arc};

    use directory::{Piece, SegmentId, ServerId};
    use segments::Writer;
    use server::Checkpoint;
    use wire::ShardId;

    use super::*;
    use crate::{DataDir, copy};

    const PIECE: PieceId = PieceId {
        segment: SegmentId {
            first: 0,
            last: 0,
            term: 1,
            purged: 0,
        },
        piece: Piece::PARTS[0],
    };

    /// Starts on `folder`, with a piece in each of three shards.
    fn start(folder: &Path) -> Arc<Shared> {
        let data_dir = DataDir::lock(folder, 1, ServerId(1)).unwrap();
        let dial = Arc::new(|_, _| Err(io::ErrorKind::ConnectionRefused.into()));
        let shared = Shared::new(data_dir, copy::Limits::new(1), dial, Box::new(drop));
        for shard in (0..3).map(ShardId) {
            let replica = shared.open_replica(LogId::Shard(shard)).unwrap();
            let folder = replica.folder.as_ref().unwrap();
            if folder.list().is_empty() {
                let (file, description) = Writer::create(folder.path())
                    .unwrap()
                    .finish_file(shard, PIECE)
                    .unwrap();
                folder.add(PIECE, description, file).unwrap();
            }
        }
        shared
    }

    /// Returns what the file held.
    fn damage(path: &Path) -> Vec<u8> {
        let intact = fs::read(path).unwrap();
        let mut damaged = intact.clone();
        *damaged.last_mut().unwrap() ^= 1;
        fs::write(path, damaged).unwrap();
        intact
    }

    fn piece_of(folder: &Path, shard: u16) -> PathBuf {
        folder
            .join(format!("shards/{shard}"))
            .join(segments::file_name(PIECE))
    }

    fn scrubber(shared: &Shared, wall_s: u64) -> Scrubber<'_> {
        Scrubber::start(shared, wall_s, &mut |_, _| Ok(())).unwrap()
    }

    /// Leaves a verified disk, whose server was told to stop at time 0 or has crashed.
    fn verified(is_stopped_cleanly: bool) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        let shared = start(folder.path());
        let mut scrubber = scrubber(&shared, 0);
        assert!(scrubber.finish_pass(&mut |_, _| Ok(())).unwrap() && scrubber.is_verified());
        if is_stopped_cleanly {
            scrubber.stop(0).unwrap();
        }
        folder
    }

    #[test]
    fn a_scrub_finds_damage_that_nothing_else_reads() {
        let folder = tempfile::tempdir().unwrap();
        let shared = start(folder.path());
        let checkpoint = Checkpoint {
            at: Default::default(),
            flushes: 1,
            state: "state".into(),
            sessions: Default::default(),
        };
        shared.replicas()[0]
            .save_checkpoint(checkpoint, drop)
            .unwrap();
        let checkpoint = folder.path().join("shards/0/checkpoint");
        let intact = damage(&checkpoint);
        damage(&piece_of(folder.path(), 0));

        scrubber(&shared, 0)
            .finish_pass(&mut |_, _| Ok(()))
            .unwrap();

        assert_eq!(fs::read(checkpoint).unwrap(), intact);
        assert_eq!(shared.description(ShardId(0), PIECE), None);
    }

    #[test]
    fn a_server_that_never_lives_for_a_whole_pass_still_gets_to_its_last_shard() {
        for stops_cleanly in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let piece_bytes = start(folder.path())
                .description(ShardId(2), PIECE)
                .unwrap()
                .bytes;
            let last = piece_of(folder.path(), 2);
            damage(&last);

            for _ in 0..3 {
                let mut life_bytes = piece_bytes + 1;
                let mut pace = |bytes, _| {
                    life_bytes
                        .checked_sub(bytes)
                        .map(|left| life_bytes = left)
                        .ok_or(Error::Stopped)
                };
                let shared = start(folder.path());
                let mut scrubber = Scrubber::start(&shared, 0, &mut pace).unwrap();
                scrubber.finish_pass(&mut pace).unwrap();
                if stops_cleanly {
                    scrubber.stop(0)
                } else {
                    scrubber.save()
                }
                .unwrap();
            }

            assert!(last.with_extension("damaged").exists());
        }
    }

    #[test]
    fn a_disk_stays_verified_through_a_clean_stop_but_not_a_crash_or_a_long_absence() {
        let is_verified = |folder: &Path, wall_s| scrubber(&start(folder), wall_s).is_verified();
        assert!(!is_verified(verified(false).path(), 0));
        assert!(!is_verified(verified(true).path(), VERIFIED_FOR_S + 1));

        let folder = verified(true);
        assert!(is_verified(folder.path(), DAY_S));
        assert!(
            !is_verified(folder.path(), DAY_S),
            "one clean stop excused a later crash"
        );
    }

    #[test]
    fn damage_that_the_spot_check_meets_puts_the_whole_disk_in_doubt() {
        let folder = verified(true);
        damage(&piece_of(folder.path(), 1));
        assert!(!scrubber(&start(folder.path()), 0).is_verified());
    }

    #[test]
    fn the_record_keeps_its_format() {
        golden::check::<Record>("scrubbed");
        golden::check_since_v4::<Record>("scrubbed");
    }
}
