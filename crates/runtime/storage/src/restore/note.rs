//! The note that a restore leaves in the old group's folder. Servers that only lost power, or were cut off, would
//! otherwise come back, and acknowledge reports that the new group never gets.

use archive::{Error, Store};
use directory::{Directory, RestoredAs, Signed};

pub fn path(old: u64) -> String {
    format!("group-{old:016x}/restored")
}

pub fn leave(store: &Store, old: u64, note: &Signed<RestoredAs>) -> Result<(), Error> {
    let bytes = postcard::to_stdvec(note).expect("a vector never fills");
    store.put(&path(old), &bytes)
}

/// Logs the group that has taken this one's place. A note that the root has not signed counts for nothing.
pub(crate) fn is_there(store: &Store, directory: &Directory) -> Result<bool, Error> {
    let bytes = match store.read_whole(&path(directory.group)) {
        Err(Error::Missing(_)) => return Ok(false),
        read => read?,
    };
    let (note, roots) = (
        postcard::from_bytes::<Signed<RestoredAs>>(&bytes).ok(),
        directory.roots(),
    );
    let signers = [roots.current(), roots.successor()];
    let note = note.filter(|it| signers.iter().any(|root| it.is_from(directory.group, root)));
    if let Some(note) = &note {
        tracing::warn!(
            "this group was restored as group {:016x}, so it serves nobody. Delete {} from the store only if that \
             group has never run",
            note.value.group,
            path(directory.group)
        );
    }
    Ok(note.is_some())
}
