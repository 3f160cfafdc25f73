//! Which roots' [notes](note) stop this group.
//!
//! A thief may have a root that was replaced. But whoever has an old copy of the authority's folder uses it in good faith
//! until the store shows the roll. So its notes count until the next root is *settled*:
//!
//! ```text
//! group-5f0c…/root-2           root 2 is taking over, so `bootstrap` refuses to stop this group with root 1
//! group-5f0c…/root-2-settled   no note was found after that
//! ```

use archive::{Error, Store};
use directory::{Directory, RestoredAs};

use super::{Connection, PING_TIMEOUT};
use crate::{
    lock, ownership,
    restore::note::{self, Note, settled_path},
    shared::Shared,
};

/// What this process has seen for itself, which a thief cannot undo by deleting an object.
#[derive(Default)]
pub(super) struct Settled {
    root: u8,
    /// The store that was last told.
    url: String,
}

/// Logs the group that has taken this one's place.
pub(super) fn was_restored(
    shared: &Shared,
    store: &Store,
    ours: &Directory,
) -> Result<bool, Error> {
    let rival = rival(shared, store, ours)?;
    if let Some(rival) = rival {
        tracing::warn!(
            "this group was restored as group {rival:016x}, so it serves nobody. Delete {} from the store only if that \
             group has never run, or is a thief's",
            RestoredAs::path(ours.group)
        );
    }
    Ok(rival.is_some())
}

fn rival(shared: &Shared, store: &Store, ours: &Directory) -> Result<Option<u64>, Error> {
    let (group, roots, present) = (ours.group, ours.roots(), ours.signed.root_number());
    let signers = Vec::from_iter(roots.so_far().map(|it| it.1).chain([roots.successor()]));
    let Some(note) = note::read_signed::<RestoredAs>(store, group, &signers)? else {
        return Ok(None);
    };
    let mut replaced = roots.so_far().take(present.into());
    if let Some((signer, _)) = replaced.find(|(_, root)| note.is_from(group, root)) {
        let settled = lock(&shared.archive.settled).root;
        if signer < settled {
            // For the servers that have restarted, in case it has been deleted.
            lock(&shared.archive.settled).url.clear();
            return Ok(None);
        }
        for later in signer + 1..=present {
            if store.size(&settled_path(group, later))?.is_some() {
                return Ok(None);
            }
        }
    }
    Ok(Some(note.value.group))
}

/// Call once a second. Whatever fails is tried again.
pub(super) fn settle_root(shared: &Shared, connection: &Connection) {
    let Some(ours) = shared.directory() else {
        return;
    };
    let root = ours.signed.root_number();
    let is_done = |it: &Settled| it.root == root && it.url == connection.url;
    if root == 0 || is_done(&lock(&shared.archive.settled)) || lock(&connection.failure).is_some() {
        return;
    }
    match settle(shared, &connection.store, &ours) {
        Ok(true) => {
            let url = connection.url.clone();
            *lock(&shared.archive.settled) = Settled { root, url };
        }
        Ok(false) => {}
        Err(error) => tracing::debug!("cannot tell the store of root {root}: {error}"),
    }
}

/// `bootstrap` writes before it looks too. So either it sees the roll, or this sees its note.
fn settle(shared: &Shared, store: &Store, ours: &Directory) -> Result<bool, Error> {
    let (group, root) = (ours.group, ours.signed.root_number());
    store.ping(group, PING_TIMEOUT)?;
    if store.size(&settled_path(group, root))?.is_some() {
        return Ok(true);
    } else if ownership::owner(store, ours)? != ours.history() {
        return Ok(false);
    }
    for number in 1..=root {
        store.put(&note::root_path(group, number), &[])?;
    }
    if rival(shared, store, ours)?.is_some() {
        return Ok(false);
    }
    store.put(&settled_path(group, root), &[]).map(|()| true)
}
