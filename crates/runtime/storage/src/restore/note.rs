//! The note that a restore leaves in the old group's folder. Servers that only lost power, or were cut off, would
//! otherwise come back, and acknowledge reports that the new group never gets.
//!
//! `bootstrap` leaves one in the new group's folder, so that a rival sees the group before it has made any backup.

use archive::{Error, Store};
use directory::{Bootstrapped, Directory, RestoredAs, Roots, Signed, Statement};
use serde::de::DeserializeOwned;

pub trait Note: Statement + DeserializeOwned {
    const NAME: &str;

    fn path(group: u64) -> String {
        format!("group-{group:016x}/{}", Self::NAME)
    }
}

impl Note for RestoredAs {
    const NAME: &str = "restored";
}

impl Note for Bootstrapped {
    const NAME: &str = "bootstrapped";
}

pub fn leave<T: Note>(store: &Store, group: u64, note: &Signed<T>) -> Result<(), Error> {
    let bytes = postcard::to_stdvec(note).expect("a vector never fills");
    store.put(&T::path(group), &bytes)
}

/// A note that the root has not signed counts for nothing.
pub fn read<T: Note>(store: &Store, group: u64, roots: &Roots) -> Result<Option<T>, Error> {
    Ok(read_signed(store, group, roots)?.map(|it| it.value))
}

pub(crate) fn read_signed<T: Note>(
    store: &Store,
    group: u64,
    roots: &Roots,
) -> Result<Option<Signed<T>>, Error> {
    let bytes = match store.read_whole(&T::path(group)) {
        Err(Error::Missing(_)) => return Ok(None),
        read => read?,
    };
    let note = postcard::from_bytes::<Signed<T>>(&bytes).ok();
    let signers = [roots.current(), roots.successor()];
    Ok(note.filter(|it| signers.iter().any(|root| it.is_from(group, root))))
}

/// An empty object that a group leaves before that root takes over. A forged one can only make `bootstrap` refuse.
pub fn root_path(group: u64, number: u8) -> String {
    format!("group-{group:016x}/root-{number}")
}

/// Logs the group that has taken this one's place.
pub(crate) fn is_there(store: &Store, directory: &Directory) -> Result<bool, Error> {
    let note = read::<RestoredAs>(store, directory.group, &directory.roots())?;
    if let Some(note) = &note {
        tracing::warn!(
            "this group was restored as group {:016x}, so it serves nobody. Delete {} from the store only if that \
             group has never run",
            note.group,
            RestoredAs::path(directory.group)
        );
    }
    Ok(note.is_some())
}
