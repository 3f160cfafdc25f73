//! The list of addresses. Like an inbox it is memory of the caller's, so firmware that has one address pays no RAM for it.

use core::{mem::MaybeUninit, ptr::NonNull};

use vehicle::{Address, AddressBook, AddressList, Flash};

use crate::{Vehicle, platform::Platform};

/// A list, in whole units of any flash's writes.
const STORED_BYTES: usize = AddressList::BYTES.next_multiple_of(32);

/// What a `wrenfield_addresses` really is.
pub struct Addresses {
    pub book: AddressBook,
    flash: Platform,
    has_changed: bool,
}

const _: () = assert!(
    size_of::<Addresses>() <= size_of::<[u64; 40]>()
        && align_of::<Addresses>() <= align_of::<u64>()
);

impl Addresses {
    /// One copy is enough. If the power cuts this short, the next boot's handshake fetches the list again.
    #[inline(never)] // Its buffer must not be on the stack of a caller that checks a signature.
    pub fn on_change(&mut self) {
        self.has_changed = true;
        if let Some(list) = self.book.list() {
            let mut stored = [0; STORED_BYTES];
            stored[..AddressList::BYTES].copy_from_slice(&list.0);
            self.flash.erase(0);
            self.flash.write(0, &stored);
        }
    }
}

/// A vehicle's hold on its list, which the caller has promised to keep in place.
#[derive(Default)]
pub struct Attached(Option<NonNull<Addresses>>);

impl Attached {
    pub fn get(&self) -> Option<&Addresses> {
        // SAFETY: `wrenfield_init_addresses` initialised it, and C reaches it only through its vehicle.
        self.0.map(|it| unsafe { it.as_ref() })
    }

    pub fn get_mut(&mut self) -> Option<&mut Addresses> {
        // SAFETY: as above.
        self.0.map(|mut it| unsafe { it.as_mut() })
    }
}

/// # Safety
/// `memory` must stay where it is for as long as `vehicle` is used, and be used for nothing else.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_init_addresses(
    vehicle: &mut Vehicle,
    memory: &mut MaybeUninit<Addresses>,
    flash: &Platform,
    enrolled: Option<&[u8; AddressList::BYTES]>,
) {
    let addresses = memory.write(Addresses {
        book: AddressBook::default(),
        flash: *flash,
        has_changed: true,
    });
    let mut stored = [0; _];
    flash.read(0, &mut stored);
    addresses.book.offer(&vehicle.logic, &stored);
    if let Some(enrolled) = enrolled {
        addresses.book.offer(&vehicle.logic, enrolled);
    }
    vehicle.addresses = Attached(Some(addresses.into()));
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_addresses_have_changed(vehicle: &mut Vehicle) -> bool {
    (vehicle.addresses.get_mut()).is_some_and(|it| core::mem::take(&mut it.has_changed))
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_further_addresses(
    vehicle: &Vehicle,
    home: &Address,
    further: &mut [MaybeUninit<Address>; wire::MAX_ADDRESSES - 1],
) -> u8 {
    let mut count = 0;
    if let Some(list) = vehicle.addresses.get().and_then(|it| it.book.list()) {
        for (place, address) in further.iter_mut().zip(list.beside(*home)) {
            place.write(address);
            count += 1;
        }
    }
    count
}
