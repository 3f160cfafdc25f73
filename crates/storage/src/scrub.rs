//! Reads back every checkpoint and piece of history, so that damage is found while it can be repaired.
//!
//! A pass over a large disk takes weeks, which is longer than a process may live. So it saves its place.

use std::time::Duration;

use directory::{LogId, PieceId};
use history::Error;
use host::time::Instant;

use crate::{Failure, sealed, shared::Shared, throttle::Throttle};

/// A terabyte in a day and a half.
const BYTES_PER_S: u64 = 8 << 20;
/// It goes on soon after a start, since that is the likeliest time for a disk to have changed.
const FIRST_AFTER: Duration = Duration::from_secs(30);
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(6 * 3600);
/// A crash repeats at most this much, and one piece.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// The last piece that this pass has checked.
type Place = Option<(LogId, PieceId)>;

pub fn keep_scrubbing(shared: &Shared) {
    let throttle = Throttle::new(BYTES_PER_S);
    let mut rest = FIRST_AFTER;
    while shared.rest(None, rest) {
        let mut pace = |bytes| {
            throttle.spend(bytes);
            if shared.is_stopped() { Err(Error::Stopped) } else { Ok(()) }
        };
        finish_pass(shared, &mut pace).unwrap_or_else(|failure| shared.fail(failure));
        rest = REST_BETWEEN_PASSES;
    }
}

fn finish_pass(shared: &Shared, pace: history::Pace<'_>) -> Result<(), Failure> {
    let file = shared.data_dir.path().join("scrubbed");
    let (mut place, mut saved_at): (Place, _) = (sealed::load(&file)?.flatten(), Instant::now());
    for replica in shared.replicas() {
        let Some(_held) = replica.hold() else { continue };
        replica.scrub_checkpoint()?;
        replica.folder.iter().try_for_each(|folder| folder.sweep_copies())?;
    }
    for replica in shared.replicas() {
        let (Some(_held), Some(folder)) = (replica.hold(), &replica.folder) else { continue };
        for (id, _) in folder.list() {
            if Some((replica.log, id)) <= place {
                continue;
            }
            let mut pace = |bytes| if replica.is_retired() { Err(Error::Stopped) } else { pace(bytes) };
            match folder.checked(id).and_then(|piece| piece.verify(&mut pace)) {
                Err(Error::Stopped) if replica.is_retired() => break,
                Err(Error::Stopped) if shared.has_failed() => return Ok(()),
                Err(Error::Stopped) => return sealed::save(&file, &place, drop),
                checked => checked.unwrap_or_else(|error| shared.put_up_with(folder, error)),
            }
            place = Some((replica.log, id));
            if saved_at.elapsed() >= SAVE_INTERVAL {
                sealed::save(&file, &place, drop)?;
                saved_at = Instant::now();
            }
        }
    }
    sealed::save(&file, &Place::None, drop)
}

#[cfg(test)]
mod tests {
    use std::{fs, io, path::Path, sync::Arc};

    use directory::{Piece, SegmentId, ServerId};
    use history::Writer;
    use server::Checkpoint;
    use wire::ShardId;

    use super::*;
    use crate::{DataDir, copy};

    const PIECE: PieceId =
        PieceId { segment: SegmentId { first: 0, last: 0, term: 1 }, piece: Piece::PARTS[0] };

    /// Starts on `folder`, with a piece in each of three shards.
    fn start(folder: &Path) -> Arc<Shared> {
        let data_dir = DataDir::lock(folder, 1, ServerId(1)).unwrap();
        let dial = Arc::new(|_, _| Err(io::ErrorKind::ConnectionRefused.into()));
        let shared = Shared::new(data_dir, copy::Limits::new(1), dial, Box::new(drop));
        for shard in (0..3).map(ShardId) {
            let replica = shared.open_replica(LogId::Shard(shard)).unwrap();
            let folder = replica.folder.as_ref().unwrap();
            if folder.list().is_empty() {
                let (file, description) =
                    Writer::create(folder.path()).unwrap().finish_file(shard, PIECE).unwrap();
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

    #[test]
    fn a_scrub_finds_damage_that_nothing_else_reads() {
        let folder = tempfile::tempdir().unwrap();
        let shared = start(folder.path());
        let checkpoint =
            Checkpoint { at: Default::default(), cuts: 1, state: "state".into(), roll: Default::default() };
        shared.replicas()[0].save_checkpoint(checkpoint, drop).unwrap();
        let checkpoint = folder.path().join("shards/0/checkpoint");
        let intact = damage(&checkpoint);
        damage(&folder.path().join("shards/0").join(history::file_name(PIECE)));

        finish_pass(&shared, &mut |_| Ok(())).unwrap();

        assert_eq!(fs::read(checkpoint).unwrap(), intact);
        assert_eq!(shared.description(ShardId(0), PIECE), None);
    }

    #[test]
    fn a_server_that_never_lives_for_a_whole_pass_still_gets_to_its_last_shard() {
        let folder = tempfile::tempdir().unwrap();
        let piece_bytes = start(folder.path()).description(ShardId(2), PIECE).unwrap().bytes;
        let last = folder.path().join("shards/2").join(history::file_name(PIECE));
        damage(&last);

        for _ in 0..3 {
            let mut life_bytes = piece_bytes + 1;
            let mut pace =
                |bytes| life_bytes.checked_sub(bytes).map(|left| life_bytes = left).ok_or(Error::Stopped);
            finish_pass(&start(folder.path()), &mut pace).unwrap();
        }

        assert!(last.with_extension("damaged").exists());
    }
}
