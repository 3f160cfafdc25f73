//! Looks for files that have vanished or been cut short. A scrub would take days to miss them, and a listing takes
//! milliseconds.

use std::time::Duration;

use host::{fs, time::Instant};
use segments::{Error, Folder, file_name, pieces_in};
use server::Done;

use crate::{Failure, lock, shared::Shared};

const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(30);
/// About a hundred times what it takes to look at one.
const INTERVAL_A_PIECE: Duration = Duration::from_micros(400);

pub fn keep_listing(shared: &Shared) {
    while shared.rest(
        None,
        (INTERVAL_A_PIECE * list(shared)).clamp(MIN_INTERVAL, MAX_INTERVAL),
    ) {}
}

/// Tells the server what has gone, and then that the rest is there. Returns how many pieces that is.
pub(super) fn list(shared: &Shared) -> u32 {
    match look_for_everything(shared) {
        Ok(pieces) => {
            // Held until the server has been told, so that an older word cannot overtake a newer.
            let scrub = lock(&shared.scrub);
            let is_verified = scrub
                .verified_until
                .is_some_and(|until| Instant::now() < until);
            shared.done(Done::Listed {
                seconds_left: (!is_verified).then_some(scrub.seconds_left),
                can_use_archive: shared.archive.status().failure.is_none(),
                folders: shared.replicas().iter().map(|it| it.log).collect(),
            });
            return pieces;
        }
        // The server is told nothing, and so stops counting on this disk if it lasts.
        Err(
            failure @ (Failure::Read { .. } | Failure::Unreadable { .. } | Failure::History(_)),
        ) => tracing::warn!("{failure}"),
        Err(failure) => shared.fail(failure),
    }
    0
}

fn look_for_everything(shared: &Shared) -> Result<u32, Failure> {
    shared.data_dir.check_in_place()?;
    shared.data_dir.restore_mark()?;
    let mut pieces = 0;
    for replica in shared.replicas() {
        let Some(_held) = replica.hold() else {
            continue;
        };
        // Its folder may have gone too. Writing to that fails, and the storage is then opened afresh.
        // If there is any doubt, reading the checkpoint will tell.
        if !replica.has_checkpoint_files() {
            replica.scrub_checkpoint()?;
        }
        pieces += replica.folder.as_ref().map_or(Ok(0), look_for_pieces)?;
    }
    Ok(pieces)
}

fn look_for_pieces(folder: &Folder) -> Result<u32, Failure> {
    let (expected, found) = (folder.list(), pieces_in(folder.path())?);
    for &(id, description) in &expected {
        // A file that is being replaced may be missing from a listing, or have another length than was expected.
        match fs::metadata(folder.path().join(file_name(id))) {
            Err(_) if found.binary_search(&id).is_err() => {
                folder.note(&Error::Damaged {
                    id,
                    why: "its file has been deleted".into(),
                })?;
            }
            Ok(file) if file.len != description.bytes => {
                if let Err(error) = folder.checked(id) {
                    folder.note(&error)?;
                }
            }
            _ => {}
        }
    }
    Ok(expected.len() as u32)
}
