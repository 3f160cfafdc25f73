//! The note that a restore leaves in the old group's folder. Servers that only lost power, or were cut off, would
//! otherwise come back, and acknowledge reports that the new group never gets.
//!
//! `bootstrap` leaves one in the new group's folder, so that a rival sees the group before it has made any backup.

use archive::{Error, Store};
use directory::{Bootstrapped, RestoredAs, Roots, Signed, Statement};
use serde::de::DeserializeOwned;
use wire::RootPublic;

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
    let signers = [roots.current(), roots.successor()];
    Ok(read_signed(store, group, &signers)?.map(|it| it.value))
}

/// If the group has been bootstrapped. Its copy of the folder may have missed our rolls, so any root can vouch for a key
/// of its own.
pub fn first_key_of(
    store: &Store,
    group: u64,
    roots: &Roots,
) -> Result<Option<wire::KeyId>, Error> {
    let signers = Vec::from_iter(roots.so_far().map(|it| it.1).chain([roots.successor()]));
    let is_its_own = |it: &Signed<Bootstrapped>| {
        (signers.iter().skip(it.value.key.root_number().into())).any(|root| it.is_from(group, root))
    };
    Ok(read_signed(store, group, &signers)?
        .filter(is_its_own)
        .map(|it| it.value.key))
}

pub(crate) fn read_signed<T: Note>(
    store: &Store,
    group: u64,
    signers: &[RootPublic],
) -> Result<Option<Signed<T>>, Error> {
    let bytes = match store.read_whole(&T::path(group)) {
        Err(Error::Missing(_)) => return Ok(None),
        read => read?,
    };
    let note = postcard::from_bytes::<Signed<T>>(&bytes).ok();
    Ok(note.filter(|it| signers.iter().any(|root| it.is_from(group, root))))
}

/// An empty object that a group leaves before that root takes over. A forged one can only make `bootstrap` refuse.
pub fn root_path(group: u64, number: u8) -> String {
    format!("group-{group:016x}/root-{number}")
}

/// An empty object that ends the notes of the roots before that one.
pub fn settled_path(group: u64, number: u8) -> String {
    root_path(group, number) + "-settled"
}
