//! Bringing a folder's plan into line with a group that others have changed.
//!
//! An id that the plan lacks says nothing of the server that may have it. Where the two give one id to different
//! servers or sites, either may be wrong, since a thief can write to the directory. So only an operator can choose.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use config::server::Listen;
use directory::{Layout, Member, ServerId, Site, SiteId};

use crate::{Plan, PlanError, ServerPlan};

/// An id is spent even if its `add` is interrupted, so a few may be missing from the group's list.
const MAX_IDS_SKIPPED: usize = 16;
const NOWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

impl Plan {
    /// Each server or site of which this plan and `layout` say different things.
    pub fn conflicts_with(&self, layout: &Layout) -> Result<Vec<String>, PlanError> {
        let describe =
            |Site {
                 name,
                 location: [x, y],
                 region,
                 ..
             }: &Site| { format!("{} (at {x},{y} in {region})", name.escape_debug()) };
        let mut conflicts = Vec::new();
        for (id, ours) in self.known_sites() {
            let clashes = |(its, site): &(&SiteId, &Site)| match **its == id {
                true => !site.is_same_place(ours),
                false => site.name == ours.name,
            };
            if let Some((its, theirs)) = layout.sites.iter().find(clashes) {
                let (ours, theirs) = (describe(ours), describe(theirs));
                conflicts.push(format!(
                    "site {id} is {ours} here, and the group's site {its} is {theirs}"
                ));
            }
        }
        for (id, ours) in self.members_in_service()? {
            if let Some(theirs) = layout.members.get(&id)
                && (theirs.site, &theirs.addresses) != (ours.site, &ours.addresses)
            {
                let describe = |it: &Member| format!("{} at {}", it.name, it.addresses.api);
                let (ours, theirs) = (describe(&ours), describe(theirs));
                conflicts.push(format!(
                    "server {id} is {ours} here, and {} in the group",
                    theirs.escape_debug()
                ));
            }
        }
        Ok(conflicts)
    }

    /// Leaves out those that only keep a number from being given again.
    pub fn known_sites(&self) -> impl Iterator<Item = (SiteId, &Site)> {
        self.numbered_sites().filter(|(id, site)| {
            site.name != unused_name(id.0.into())
                || self.servers.iter().any(|it| it.site == site.name)
        })
    }

    /// Whether this server was described here. What was copied from the group may be a thief's word.
    pub fn is_first_hand(&self, id: ServerId) -> bool {
        self.numbered_servers()
            .any(|(its, server)| its == id && server.listen.api != NOWHERE)
    }

    /// Takes the spread of `layout`, and the zones of the sites that both have. `wrenfield placement` changes no folder.
    pub fn place_like(&mut self, layout: &Layout) {
        self.spread = layout.spread;
        layout.give_zones_to(&mut self.sites);
    }

    /// Takes every site and server of `layout`, in the place of any that has its id here.
    pub(crate) fn take_from(&mut self, layout: &Layout) -> Result<(), PlanError> {
        let before = self.members()?;
        let ours = Vec::from_iter(self.known_sites().map(|(_, it)| it.clone()));
        for (id, site) in &layout.sites {
            if !is_within_reach(id.0, self.sites.len()) {
                continue;
            }
            let unused = |nth| Site {
                name: unused_name(nth),
                ..site.clone()
            };
            self.sites
                .extend((self.sites.len() + 1..=id.0.into()).map(unused));
            for (nth, listed) in (1..).zip(&mut self.sites) {
                if nth == usize::from(id.0) {
                    listed.clone_from(site);
                } else if listed.name == site.name {
                    *listed = unused(nth);
                }
            }
        }
        // Whoever added them chose by the same rule, and in the same order.
        let is_new = |site: &Site| ours.iter().all(|it| it.name != site.name);
        for site in layout.sites.values().filter(|it| is_new(it)) {
            if self.site_id(&site.name).is_ok() {
                self.give_further_addresses_to(site);
            }
        }
        // One whose `add` never finished has lost its number, and gets the next.
        let lost = Vec::from_iter(
            ours.into_iter()
                .filter(|it| self.site_id(&it.name).is_err()),
        );
        self.sites.extend(lost);

        for (&id, member) in &layout.members {
            let (Some(site), true) = (layout.sites.get(&member.site), self.spend(id)) else {
                continue;
            };
            let is_listed = self.site_id(&site.name) == Ok(member.site);
            let ours = &mut self.servers[usize::from(id.0) - 1];
            let is_same = ours.site == site.name && ours.addresses() == member.addresses;
            if is_listed && (ours.unknown || !is_same) {
                *ours = ServerPlan {
                    advertise: Some(member.addresses.clone()),
                    retired: ours.retired || layout.removed.contains(&id),
                    ..elsewhere(&site.name)
                };
            }
        }
        // A name counts the servers before it in its site, and the group's names never change.
        for (id, member) in self.members()? {
            let own = before.get(&id).filter(|_| self.is_first_hand(id));
            let named = own.or(layout.members.get(&id)).or(before.get(&id));
            if let Some(named) = named.filter(|it| it.name != member.name)
                && before
                    .get(&id)
                    .is_none_or(|it| it.name == named.name || it.addresses != named.addresses)
            {
                self.servers[usize::from(id.0) - 1].name = Some(named.name.clone());
            }
        }
        Ok(())
    }

    /// Sees to it that `id` is not given to another server. Returns false if it is too far on to be listed.
    pub(crate) fn spend(&mut self, id: ServerId) -> bool {
        let is_near = is_within_reach(id.0, self.servers.len());
        if is_near && self.servers.len() < id.0.into() {
            self.servers.resize(id.0.into(), unknown_server());
        }
        is_near
    }
}

pub(crate) fn unknown_server() -> ServerPlan {
    ServerPlan {
        unknown: true,
        ..elsewhere("")
    }
}

/// Only its own configuration says where it listens.
fn elsewhere(site: &str) -> ServerPlan {
    ServerPlan::new(
        site,
        Listen {
            vehicles: NOWHERE,
            peers: NOWHERE,
            api: NOWHERE,
        },
    )
}

fn unused_name(number: usize) -> String {
    format!("unused-{number}")
}

/// A thief must not be able to use up the ids by listing the last.
fn is_within_reach(id: u16, listed: usize) -> bool {
    (1..=listed + MAX_IDS_SKIPPED).contains(&id.into())
}
