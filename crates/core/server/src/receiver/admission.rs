//! Which hellos get curve work. Anyone can send one, and each costs a hundred times a packet.
//!
//! Under load a hello must first prove its address and port with a cookie, which stops forged sources. That
//! leaves senders who really are where they say, so each network gets only a small share. A whole fleet may be
//! behind one carrier's address, though, with an attacker among it. So beyond that share there are places for
//! the network's senders that have asked for little lately, which a flood soon stops being. Copies of one hello get
//! few of those places, however many ports they come from. Different hellos from thousands of ports can still fill
//! them all, so a hello that shows a vehicle's [pass](wire::Pass) may take one more, which is kept for that pass's class.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use wire::Tag;

use crate::Dropped;

/// With this many being worked on, a hello must prove its address before it costs any more.
const COOKIES_ABOVE: usize = 128;
/// About a third of a second of one core's work. More are dropped.
const MAX_OUT: usize = 2048;
/// For any of a network's senders. It takes 240 networks to fill the rest.
const MAX_PER_NETWORK: usize = 8;
/// Those with allowance left may bring it up to this fraction of the free places, which shrinks as others come.
const FREE_PLACES_OVER: usize = 16;
/// Hellos for each sender: one, and two retries. One that is junk uses them all. A NAT gives a subscriber
/// some thousands of ports at most (RFC 6888), so a flood through all of them costs under a second a minute.
const ALLOWANCE: u8 = 3;
const ALLOWANCE_EVERY: Duration = Duration::from_secs(60);
/// In each crowded network. One that is forgotten costs only one more try.
const HELLOS_REMEMBERED: usize = 4096;
/// At 96 KiB each. If more than this are beyond their shares, there are no free places to give.
const MAX_CROWDED_NETWORKS: usize = 256;
/// So that whoever has stolen every pass leaves half the places to the rules for those who have none.
const MAX_BY_PASS: usize = MAX_OUT / 2;
/// Anyone can have a /48, so the addresses within one count as one network.
const IPV6_NETWORK_MASK: u128 = !0 << 80;

#[derive(Default)]
pub(super) struct Admission {
    out: usize,
    /// Only proven senders, or a forger could use up its victim's share.
    by_network: BTreeMap<IpAddr, usize>,
    /// The networks that have gone beyond their share.
    crowds: BTreeMap<IpAddr, Crowd>,
    /// One for each class in each network, so a stolen vehicle holds up only one in 256 of those behind its address.
    by_pass: BTreeSet<(IpAddr, u8)>,
    renews_at: Duration,
}

struct Crowd {
    /// How much of its allowance each sender has used.
    used: Box<[u8]>,
    /// By some bits of their tags.
    hellos: Box<[Seen]>,
}

/// A hello's first sender is held only to its own allowance, so that copies cannot keep it out. All the others have
/// one between them, which is enough for a vehicle that its NAT has given another port.
#[derive(Clone, Copy, Default)]
struct Seen {
    tag_bits: u32,
    first_sender: u16,
    copies: u8,
}

/// A place among the hellos being worked on, and the share that it counts against.
#[derive(Debug, PartialEq)]
pub(super) enum Place {
    Unproven,
    Of(Sender),
    ByPass(IpAddr, u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Sender {
    network: IpAddr,
    /// What tells a carrier's subscribers apart: the port, or in IPv6 the /64.
    within: u16,
}

impl Admission {
    pub fn admit(
        &mut self,
        from: SocketAddr,
        tag: Tag,
        now: Duration,
        has_cookie: impl FnOnce() -> bool,
    ) -> Result<Place, Dropped> {
        if now >= self.renews_at {
            (self.crowds, self.renews_at) = (BTreeMap::new(), now + ALLOWANCE_EVERY);
        }
        let place = if self.out < COOKIES_ABOVE {
            Place::Unproven
        } else if !has_cookie() {
            return Err(Dropped::NeedsCookie);
        } else {
            let (sender, free) = (Sender::at(from), MAX_OUT.saturating_sub(self.out));
            let held = self.by_network.get(&sender.network).copied().unwrap_or(0);
            if !(held < MAX_PER_NETWORK && free > 0
                || held < free / FREE_PLACES_OVER && self.use_allowance(sender, tag))
            {
                return Err(Dropped::Busy);
            }
            *self.by_network.entry(sender.network).or_default() += 1;
            Place::Of(sender)
        };
        self.out += 1;
        Ok(place)
    }

    /// For a hello with a good cookie and a pass of this class, which [`Self::admit`] has no room for.
    pub fn admit_by_pass(&mut self, from: SocketAddr, class: u8) -> Result<Place, Dropped> {
        let network = Sender::at(from).network;
        let has_room = self.out < MAX_OUT && self.by_pass.len() < MAX_BY_PASS;
        if !(has_room && self.by_pass.insert((network, class))) {
            return Err(Dropped::Busy);
        }
        self.out += 1;
        Ok(Place::ByPass(network, class))
    }

    fn use_allowance(&mut self, Sender { network, within }: Sender, tag: Tag) -> bool {
        if self.crowds.len() == MAX_CROWDED_NETWORKS && !self.crowds.contains_key(&network) {
            return false;
        }
        let Crowd { used, hellos } = self.crowds.entry(network).or_insert_with(|| Crowd {
            used: vec![0; 1 << 16].into(),
            hellos: vec![Seen::default(); HELLOS_REMEMBERED].into(),
        });
        let used = &mut used[usize::from(within)];
        if *used >= ALLOWANCE {
            return false;
        }
        let bits = u128::from_le_bytes(tag.0);
        let (seen, tag_bits) = (
            &mut hellos[bits as usize % HELLOS_REMEMBERED],
            (bits >> 96) as u32,
        );
        if seen.tag_bits != tag_bits {
            *seen = Seen {
                tag_bits,
                first_sender: within,
                copies: 0,
            };
        } else if seen.first_sender != within {
            if seen.copies == ALLOWANCE {
                return false;
            }
            seen.copies += 1;
        }
        *used += 1;
        true
    }

    /// A place may outlive the server that gave it out, if that was started afresh meanwhile.
    pub fn release(&mut self, place: Place, was_junk: bool) {
        self.out = self.out.saturating_sub(1);
        if let Place::ByPass(network, class) = place {
            self.by_pass.remove(&(network, class));
        }
        let Place::Of(Sender { network, within }) = place else {
            return;
        };
        if let Entry::Occupied(mut held) = self.by_network.entry(network) {
            *held.get_mut() -= 1;
            if *held.get() == 0 {
                held.remove();
            }
        }
        if let Some(crowd) = self.crowds.get_mut(&network).filter(|_| was_junk) {
            crowd.used[usize::from(within)] = ALLOWANCE;
        }
    }
}

impl Sender {
    fn at(address: SocketAddr) -> Self {
        match address.ip().to_canonical() {
            IpAddr::V6(ip) => Self {
                network: Ipv6Addr::from_bits(ip.to_bits() & IPV6_NETWORK_MASK).into(),
                within: ip.segments()[3],
            },
            network => Self {
                network,
                within: address.port(),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CARRIER: [u8; 4] = [192, 0, 2, 1];
    const NOW: Duration = Duration::ZERO;

    fn fresh_tag() -> Tag {
        thread_local!(static MADE: std::cell::Cell<u128> = const { std::cell::Cell::new(0) });
        MADE.set(MADE.get() + (1 << 96 | 1));
        Tag(MADE.get().to_le_bytes())
    }

    fn flood(
        admission: &mut Admission,
        source: impl Fn(u16) -> SocketAddr,
        has_cookie: bool,
    ) -> Vec<Place> {
        (0..10_000)
            .filter_map(|nth| {
                admission
                    .admit(source(nth), fresh_tag(), NOW, || has_cookie)
                    .ok()
            })
            .collect()
    }

    fn lets_in(admission: &mut Admission, port: u16) -> bool {
        admission
            .admit((CARRIER, port).into(), fresh_tag(), NOW, || true)
            .is_ok()
    }

    #[test]
    fn one_network_with_valid_cookies_cannot_keep_a_vehicle_out() {
        let taken_by = |source: fn(u16) -> [u16; 8]| {
            let mut admission = Admission::default();
            let taken = flood(&mut admission, |nth| (source(nth), nth).into(), true);
            assert!(lets_in(&mut admission, 1));
            taken.len() - COOKIES_ABOVE
        };

        assert_eq!(
            taken_by(|nth| [0x2001, 0xdb8, 1, 0, 0, 0, 0, nth]),
            MAX_PER_NETWORK + usize::from(ALLOWANCE)
        );
        assert!(taken_by(|nth| [0x2001, 0xdb8, 1, nth, 0, 0, 0, nth]) < MAX_OUT / FREE_PLACES_OVER);
    }

    #[test]
    fn junk_from_thousands_of_ports_leaves_room_for_the_other_ports_of_that_address() {
        let mut admission = Admission::default();
        let _others = flood(&mut admission, |_| ([198, 51, 100, 1], 1).into(), false);
        let junk = |admission: &mut Admission| {
            flood(admission, |nth| (CARRIER, 2048 + nth % 2048).into(), true)
        };
        for _ in 0..30 {
            junk(&mut admission)
                .into_iter()
                .for_each(|place| admission.release(place, true));
        }

        assert_eq!(junk(&mut admission).len(), MAX_PER_NETWORK);
        assert!((0..63).all(|port| lets_in(&mut admission, port)));
        assert!(!lets_in(&mut admission, 2048));
        assert!(
            admission
                .admit((CARRIER, 2048).into(), fresh_tag(), ALLOWANCE_EVERY, || {
                    true
                })
                .is_ok(),
            "the port's next user"
        );
    }

    #[test]
    fn one_hello_replayed_from_most_of_an_addresss_ports_leaves_room_for_the_rest_and_for_its_sender()
     {
        let mut admission = Admission::default();
        let _others = flood(&mut admission, |_| ([198, 51, 100, 1], 1).into(), false);
        let captured = fresh_tag();
        let mut replay = |port| {
            admission
                .admit((CARRIER, port).into(), captured, NOW, || true)
                .is_ok()
        };
        let _shared = [(); MAX_PER_NETWORK].map(|()| replay(1000));
        assert!(replay(1000));

        let worked_on = (2048..26_048).filter(|&port| replay(port)).count();

        assert_eq!(worked_on, usize::from(ALLOWANCE));
        assert!(replay(1000), "the vehicle's own retry");
        assert!((0..63).all(|port| lets_in(&mut admission, port)));
    }

    #[test]
    fn stolen_passes_take_one_place_each_in_a_network_and_half_the_places_in_all() {
        let mut admission = Admission::default();
        let mut take = |networks: u16, classes: u8| {
            let tries = (0..networks).flat_map(|it| (0..=classes).map(move |class| (it, class)));
            let from = |network, port| ([0x2001, 0xdb8, network, port, 0, 0, 0, 0], port).into();
            let places =
                (tries.flat_map(|it| [(it, 1), (it, 2)])).map(|((network, class), port)| {
                    admission.admit_by_pass(from(network, port), class)
                });
            Vec::from_iter(places.flatten())
        };
        let (few, rest) = (take(1, 2), take(100, u8::MAX));
        assert_eq!((few.len(), few.len() + rest.len()), (3, MAX_OUT / 2));
        assert!(lets_in(&mut admission, 1));

        (few.into_iter().chain(rest)).for_each(|place| admission.release(place, true));
        assert_eq!((admission.out, admission.by_pass.len()), (1, 0));
    }

    #[test]
    fn hellos_forged_in_a_vehicles_name_do_not_use_up_its_share() {
        let mut admission = Admission::default();
        assert_eq!(
            flood(&mut admission, |_| (CARRIER, 1).into(), false).len(),
            COOKIES_ABOVE
        );

        assert!(lets_in(&mut admission, 1));
    }

    #[test]
    fn any_number_of_sources_take_bounded_room_and_leave_nothing_behind() {
        let mut admission = Admission::default();
        let taken = flood(
            &mut admission,
            |nth| ([0x2001, 0xdb8, nth / 2, 0, 0, 0, 0, 0], 1).into(),
            true,
        );
        assert_eq!(taken.len(), MAX_OUT);

        taken
            .into_iter()
            .for_each(|place| admission.release(place, true));
        assert_eq!((admission.out, admission.by_network.len()), (0, 0));
    }
}
