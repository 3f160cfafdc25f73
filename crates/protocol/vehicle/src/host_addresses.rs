//! The addresses that a [`Client`](crate::Client) sends to: those that it was told, and those that the group's list adds.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use wire::PrivateKey;

use crate::{AddressBook, Outbox, Vehicle};

const FILE: &str = "addresses";

pub struct HostAddresses {
    pub told: Vec<SocketAddr>,
    pub book: AddressBook,
    file: Option<PathBuf>,
}

impl HostAddresses {
    /// With the list that is kept in the outbox's directory, if it has one.
    pub fn open<O: Outbox, K: PrivateKey>(vehicle: &Vehicle<O, K>) -> Self {
        let file = vehicle.outbox().directory().map(|it| it.join(FILE));
        let mut book = AddressBook::default();
        if let Some(list) = file.as_deref().and_then(read) {
            book.offer(vehicle, &list);
        }
        let told = Vec::new();
        Self { told, book, file }
    }

    /// A failure stops no report, and the next run fetches the list again.
    pub fn store(&self) {
        if let (Some(file), Some(list)) = (&self.file, self.book.list()) {
            let _ = fs::write(file, list.0);
        }
    }

    pub fn all(&self) -> Vec<SocketAddr> {
        let mut all = self.told.clone();
        let further = (self.told.iter()).flat_map(|home| self.book.beside((*home).into()));
        for address in further.map(SocketAddr::from) {
            if !all.contains(&address) {
                all.push(address);
            }
        }
        all
    }
}

fn read<const N: usize>(file: &Path) -> Option<[u8; N]> {
    fs::read(file).ok()?.try_into().ok()
}
