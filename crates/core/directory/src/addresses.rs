//! The addresses that the root has published for vehicles, and which sites stand behind each.

use std::{collections::BTreeSet, net::SocketAddr};

use serde::{Deserialize, Serialize};
use wire::AddressList;

use crate::{Layout, Signed, SiteId, Statement, Statements};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Published {
    /// It begins with its serial, so the later of two is the greater. Vehicles check its own signature.
    pub list: AddressList,
    /// For each address in turn. Home, which every site announces, has none.
    pub sites: Vec<BTreeSet<SiteId>>,
}

impl Statement for Published {
    const KIND: &str = "addresses";
}

impl Published {
    pub fn addresses(&self) -> impl Iterator<Item = (SocketAddr, &BTreeSet<SiteId>)> {
        self.list.addresses().map(SocketAddr::from).zip(&self.sites)
    }

    /// The fewest sites, if that is at most two, whose loss leaves the vehicles of some family no address that is
    /// untouched. An address that has lost any of its sites may lead there until routes move, and home always may.
    pub fn weakness(&self, layout: &Layout) -> Option<BTreeSet<SiteId>> {
        let serving = BTreeSet::from_iter(layout.servers().map(|(_, it)| it.site));
        self.weakness_among(&serving)
    }

    fn weakness_among(&self, serving: &BTreeSet<SiteId>) -> Option<BTreeSet<SiteId>> {
        let families = BTreeSet::from_iter(self.addresses().map(|it| it.0.is_ipv4()));
        let takes_all = |lost: &BTreeSet<SiteId>| {
            families.iter().any(|is_ipv4| {
                let mut family = self.addresses().filter(|it| it.0.is_ipv4() == *is_ipv4);
                family.all(|(_, sites)| sites.is_disjoint(serving) || !sites.is_disjoint(lost))
            })
        };
        let ones = serving.iter().map(|it| BTreeSet::from([*it]));
        let twos = (serving.iter()).flat_map(|a| serving.range(..a).map(|b| [*a, *b].into()));
        ones.chain(twos).find(takes_all)
    }
}

impl Statements {
    /// Unless it has a later list.
    pub fn take_addresses(&mut self, signed: &Signed<Published>) {
        if (self.addresses.as_ref()).is_none_or(|ours| ours.value < signed.value) {
            self.addresses = Some(Box::new(signed.clone()));
        }
    }

    pub fn published(&self) -> Option<&Published> {
        self.addresses.as_ref().map(|it| &it.value)
    }

    /// What vehicles are given.
    pub fn address_list(&self) -> Option<&AddressList> {
        self.published().map(|it| &it.list)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use wire::RootKey;

    use super::*;

    fn sites(numbers: &[u16]) -> BTreeSet<SiteId> {
        numbers.iter().copied().map(SiteId).collect()
    }

    fn weakness(addresses: &[(&str, &[u16])], serving: &[u16]) -> Option<BTreeSet<SiteId>> {
        let listed = Vec::from_iter(addresses.iter().map(|it| it.0.parse().unwrap()));
        let published = Published {
            list: RootKey::from_seed(&[1; 32]).sign_addresses(NonZeroU32::MIN, &listed),
            sites: addresses.iter().map(|it| sites(it.1)).collect(),
        };
        published.weakness_among(&sites(serving))
    }

    const FOUR: [(&str, &[u16]); 4] = [
        ("192.0.2.1:7100", &[]),
        ("192.0.2.2:7100", &[1, 4]),
        ("192.0.2.3:7100", &[2, 5]),
        ("192.0.2.4:7100", &[3]),
    ];

    #[test]
    fn it_takes_three_further_addresses_with_sites_in_service_to_cover_any_two_losses() {
        assert_eq!(weakness(&FOUR, &[1, 2, 3, 4, 5]), None);
        assert_eq!(weakness(&FOUR, &[1, 2, 4, 5]), Some(sites(&[1, 2])));
        assert_eq!(weakness(&FOUR[..3], &[1, 2, 3]), Some(sites(&[1, 2])));
        assert_eq!(weakness(&FOUR[..2], &[2, 3, 4]), Some(sites(&[4])));
    }

    #[test]
    fn a_family_is_covered_only_by_its_own_addresses() {
        let both = [&FOUR[..], &[("[2001:db8::1]:7100", &[])]].concat();
        assert_eq!(weakness(&both, &[1, 2, 3]), Some(sites(&[1])));
    }
}
