//! The note that a restore leaves in the old group's folder. Servers that only lost power would otherwise come back, and
//! acknowledge reports that the new group never gets.

use archive::{Error, Store};
use directory::{Directory, RestoredAs, Signed};

pub fn path(old: u64) -> String {
    format!("group-{old:016x}/restored")
}

pub fn leave(store: &Store, old: u64, note: &Signed<RestoredAs>) -> Result<(), Error> {
    let bytes = postcard::to_stdvec(note).expect("a vector never fills");
    store.put(&path(old), &bytes)
}

/// The group that has taken this one's place. A note that the root has not signed counts for nothing.
pub(crate) fn read(store: &Store, directory: &Directory) -> Result<Option<u64>, Error> {
    let bytes = match store.read_whole(&path(directory.group)) {
        Err(Error::Missing(_)) => return Ok(None),
        read => read?,
    };
    let (note, roots) = (
        postcard::from_bytes::<Signed<RestoredAs>>(&bytes).ok(),
        directory.roots(),
    );
    let signers = [roots.current(), roots.successor()];
    let note = note.filter(|it| signers.iter().any(|root| it.is_from(directory.group, root)));
    Ok(note.map(|it| it.value.group))
}
