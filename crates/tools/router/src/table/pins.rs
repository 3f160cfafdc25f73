//! The addresses that have a route of their own.
//!
//! A drill pins millions of neighbouring addresses within a second, and nothing is forwarded while a map grows.
//! So they are kept in blocks, at two bytes each.

use std::net::IpAddr;

use foldhash::HashMap;

use super::{Refusal, Route};

const BLOCK: usize = 256;
/// 134 MB, and over twice the largest fleet if its addresses are consecutive.
pub(super) const MAX_BLOCKS: usize = 1 << 18;
/// Each command searches them.
pub(super) const MAX_ROUTES: usize = 4096;
const UNPINNED: u16 = u16::MAX;

#[derive(Default)]
pub(super) struct Pins {
    /// Indexes into `routes`. No block is wholly unpinned.
    blocks: HashMap<u128, Box<[u16; BLOCK]>>,
    /// All that have been used since nothing was pinned.
    routes: Vec<Route>,
}

impl Pins {
    pub(super) fn get(&self, source: IpAddr) -> Option<&Route> {
        let (block, nth) = locate(source);
        self.routes.get(usize::from(self.blocks.get(&block)?[nth]))
    }

    pub(super) fn pin(&mut self, sources: &[IpAddr], route: &Route) -> Result<(), Refusal> {
        let known = self.routes.iter().position(|it| it == route);
        let index = known.unwrap_or(self.routes.len());
        if index == MAX_ROUTES || self.blocks.len() + sources.len() > MAX_BLOCKS {
            return Err(Refusal::TooManyPins);
        }
        self.routes.extend(known.is_none().then(|| route.clone()));
        for (block, nth) in sources.iter().copied().map(locate) {
            self.blocks
                .entry(block)
                .or_insert_with(|| Box::new([UNPINNED; BLOCK]))[nth] = index as u16;
        }
        Ok(())
    }

    pub(super) fn unpin(&mut self, sources: &[IpAddr]) {
        for (block, nth) in sources.iter().copied().map(locate) {
            if let Some(pins) = self.blocks.get_mut(&block) {
                pins[nth] = UNPINNED;
                if **pins == [UNPINNED; BLOCK] {
                    self.blocks.remove(&block);
                }
            }
        }
        if self.blocks.is_empty() {
            self.routes.clear();
        }
    }
}

fn locate(source: IpAddr) -> (u128, usize) {
    let bits = match source {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    (bits / BLOCK as u128, bits as usize % BLOCK)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::Site;

    #[test]
    fn a_third_of_the_largest_fleet_can_be_pinned_and_sent_home() {
        let address = |nth| IpAddr::from(Ipv4Addr::from_bits(nth));
        let thousand = |nth: u32| Vec::from_iter((nth * 1000..nth * 1000 + 1000).map(address));
        let route = |nth| Route::Site(Site(nth as u16 % 7));
        let mut pins = Pins::default();
        (0..8_000).for_each(|nth| pins.pin(&thousand(nth), &route(nth)).unwrap());
        pins.unpin(&thousand(1));
        let found = [999, 1_000, 1_999, 2_000, 7_999_999, 8_000_000]
            .map(|nth| pins.get(address(nth)).cloned());
        assert_eq!(
            found,
            [Some(0), None, None, Some(2), Some(7_999), None].map(|it| it.map(route))
        );

        (0..8_000).for_each(|nth| pins.unpin(&thousand(nth)));
        assert!(pins.blocks.is_empty() && pins.routes.is_empty());
    }
}
