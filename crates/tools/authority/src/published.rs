//! Signing the list of addresses that vehicles are given, and keeping a copy for those that have yet to be enrolled.

use std::{collections::BTreeSet, fs, io::ErrorKind, net::SocketAddr, num::NonZeroU32};

use directory::{Published, Signed, SiteId, Statements};
use wire::AddressList;

use crate::{Authority, Error, authority::today, files};

/// Beside a vehicle's credentials, and in the authority's folder.
pub const ADDRESSES_FILE: &str = "addresses.bin";

impl Authority {
    /// The plan's addresses, to follow any that have been `seen` and any that this folder has signed. Its serial is a
    /// date, so it also follows those that a restored group and an old copy of the folder have both forgotten.
    pub fn sign_addresses(&self, seen: &Statements) -> Result<Signed<Published>, Error> {
        // The vehicles have moved on to the group that replaced this one, and would take the list there.
        crate::restore::check_is_not_replaced(self.paths(), self.directory().group)?;
        let ours = self.address_list()?;
        let earlier = ours.iter().chain(seen.address_list());
        let last = earlier.map(AddressList::serial).max().unwrap_or(0);
        let next = NonZeroU32::MIN.checked_add(last.max(today()));
        let next = next.ok_or(Error::NoSerialLeft)?;
        let listed = self.plan().listed_addresses();
        // Vehicles would take such an address for none.
        if listed.iter().any(|it| it.0.port() == 0) {
            return Err(Error::NoVehiclePort);
        }
        Ok(self.sign_listed(next, listed))
    }

    /// What this root says in the place of `theirs`, which an earlier root may have signed. An unknown thief may have
    /// chosen those addresses, and the plan may be an old one, so it signs only those that both have. A known thief's give
    /// way to the plan's.
    pub(crate) fn sign_addresses_again(
        &self,
        theirs: Statements,
        is_stolen: bool,
    ) -> Option<Box<Signed<Published>>> {
        let published = theirs.published()?;
        if theirs.root_number() == self.root_number() {
            return theirs.addresses;
        }
        let mut listed = self.plan().listed_addresses();
        if !is_stolen {
            listed.retain_mut(|(address, sites)| {
                let theirs = published.addresses().find(|it| it.0 == *address);
                theirs.inspect(|it| sites.clone_from(it.1)).is_some()
            });
        }
        // Serials are compared only under one root, so a thief cannot use them up.
        Some(Box::new(self.sign_listed(NonZeroU32::MIN, listed)))
    }

    fn sign_listed(
        &self,
        serial: NonZeroU32,
        listed: Vec<(SocketAddr, BTreeSet<SiteId>)>,
    ) -> Signed<Published> {
        let (addresses, sites): (Vec<_>, _) = listed.into_iter().unzip();
        let list = self
            .root
            .for_handshakes()
            .sign_addresses(serial, &addresses);
        self.sign(Published { list, sites })
    }

    /// The last that was [noted](Self::note_addresses), unless an earlier root signed it.
    pub fn address_list(&self) -> Result<Option<AddressList>, Error> {
        let file = self.paths().address_list();
        let list = match fs::read(&file) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(Error::io("read", &file))?.try_into().ok(),
        };
        Ok(list.map(AddressList).filter(|it| self.has_signed(it)))
    }

    /// Keeps the group's list for the vehicles that are enrolled from now on, if it is this root's latest.
    pub fn note_addresses(&self, seen: Option<&AddressList>) -> Result<(), Error> {
        let ours = self.address_list()?;
        match seen {
            Some(list) if ours.as_ref() < Some(list) && self.has_signed(list) => {
                files::write_bytes(&self.paths().address_list(), &list.0)
            }
            _ => Ok(()),
        }
    }

    fn has_signed(&self, list: &AddressList) -> bool {
        list.verify(&self.root.public()).is_ok()
    }
}
