//! Which hellos get curve work. Anyone can send one, and each costs a hundred times a packet.
//!
//! Under load a hello must first prove its address with a cookie, which stops forged sources. That
//! leaves senders who really are where they say, so each of those gets only a small share.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    net::{IpAddr, Ipv6Addr},
};

use crate::Dropped;

/// With this many being worked on, a hello must prove its address before it costs any more.
const COOKIES_ABOVE: usize = 128;
/// About a third of a second of one core's work. More are dropped.
const MOST_OUT: usize = 2048;
/// It takes 240 sources to fill the rest. Vehicles behind one carrier's NAT share these, but only
/// under load, and each place comes free many times a second.
const MOST_A_SOURCE: usize = 8;
/// Anyone can have a /48, so the addresses within one count as one source.
const IPV6_SOURCE_MASK: u128 = !0 << 80;

#[derive(Default)]
pub(super) struct Admission {
    out: usize,
    /// Only proven sources, or a forger could use up its victim's share.
    by_source: BTreeMap<IpAddr, usize>,
}

/// A place among the hellos being worked on, and the source whose share it counts against.
#[derive(Debug, PartialEq)]
pub(super) struct Place(Option<IpAddr>);

impl Admission {
    pub fn admit(&mut self, from: IpAddr, has_cookie: impl FnOnce() -> bool) -> Result<Place, Dropped> {
        let place = if self.out < COOKIES_ABOVE {
            Place(None)
        } else if !has_cookie() {
            return Err(Dropped::NeedsCookie);
        } else {
            let source = source_of(from);
            if self.out >= MOST_OUT || self.by_source.get(&source) == Some(&MOST_A_SOURCE) {
                return Err(Dropped::Busy);
            }
            *self.by_source.entry(source).or_default() += 1;
            Place(Some(source))
        };
        self.out += 1;
        Ok(place)
    }

    /// A place may outlive the server that gave it out, if that was started afresh meanwhile.
    pub fn release(&mut self, Place(source): Place) {
        self.out = self.out.saturating_sub(1);
        if let Some(Entry::Occupied(mut held)) = source.map(|source| self.by_source.entry(source)) {
            *held.get_mut() -= 1;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}

fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & IPV6_SOURCE_MASK).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VEHICLE: [u8; 4] = [192, 0, 2, 1];

    fn flood(admission: &mut Admission, source: impl Fn(u16) -> IpAddr, has_cookie: bool) -> Vec<Place> {
        (0..10_000).filter_map(|nth| admission.admit(source(nth), || has_cookie).ok()).collect()
    }

    #[test]
    fn one_network_with_valid_cookies_cannot_keep_a_vehicle_out() {
        let mut admission = Admission::default();
        let taken = flood(&mut admission, |nth| [0x2001, 0xdb8, 1, nth, 0, 0, 0, nth].into(), true);

        assert_eq!(taken.len(), COOKIES_ABOVE + MOST_A_SOURCE);
        assert!(admission.admit(VEHICLE.into(), || true).is_ok());
    }

    #[test]
    fn hellos_forged_in_a_vehicles_name_do_not_use_up_its_share() {
        let mut admission = Admission::default();
        assert_eq!(flood(&mut admission, |_| VEHICLE.into(), false).len(), COOKIES_ABOVE);

        assert!(admission.admit(VEHICLE.into(), || true).is_ok());
    }

    #[test]
    fn any_number_of_sources_take_bounded_room_and_leave_nothing_behind() {
        let mut admission = Admission::default();
        let taken = flood(&mut admission, |nth| [0x2001, 0xdb8, nth / 2, 0, 0, 0, 0, 0].into(), true);
        assert_eq!(taken.len(), MOST_OUT);

        taken.into_iter().for_each(|place| admission.release(place));
        assert_eq!((admission.out, admission.by_source.len()), (0, 0));
    }
}
