//! The operator's steps in giving a new site a shard of its own, as `wrenfield add` takes them.

use std::time::Duration;

use directory::{PrefixClaim, Signed, SiteId};
use rand::{Rng, seq::IteratorRandom};
use server::Request;
use wire::{Secret, SessionId, ShardId};

use crate::{World, event_queue::ms, fleet::Van, operator::Purpose, readers::Reader};

const TIMEOUT: Duration = Duration::from_secs(90);

/// How far the operator has got with one site.
#[derive(Clone, Copy, Debug)]
pub(crate) enum NewSite {
    Starting,
    Publishing(PrefixClaim),
}

impl World {
    /// The operator goes through the steps while the world runs, and then enrols a vehicle there.
    pub fn want_root(&mut self, site: SiteId) {
        self.trace(format_args!("site {site} is to have a root"));
        self.operator.new_sites.insert(site, NewSite::Starting);
    }

    pub(crate) fn advance_new_sites(&mut self) {
        for (site, step) in std::mem::take(&mut self.operator.new_sites) {
            let next = match step {
                // The command is interrupted, and repeated from a copy of the authority that knows nothing of it.
                _ if self.rng.random_bool(0.01) => Some(NewSite::Starting),
                NewSite::Starting => self.ask_for_root(site),
                NewSite::Publishing(claim) => self.ask_to_publish(claim),
            };
            self.operator.new_sites.extend(next.map(|it| (site, it)));
        }
    }

    fn ask_for_root(&mut self, site: SiteId) -> Option<NewSite> {
        let mut servers = self.servers().into_iter();
        servers.find(|id| self.machines[id].site == site)?;
        self.ask(Request::AddRoot { site }, Purpose::Command(0));
        // Any server may be the one that is asked, however old its directory.
        let running = self.machines.values().flat_map(|it| it.running());
        let claim = running.choose(&mut self.rng).and_then(|it| {
            let (layout, signed) = (&it.server.directory().layout, &it.server.directory().signed);
            layout.claim_for(layout.root_added_for(site, &signed.prefixes)?)
        });
        Some(claim.map_or(NewSite::Starting, NewSite::Publishing))
    }

    fn ask_to_publish(&mut self, claim: PrefixClaim) -> Option<NewSite> {
        let root = claim.prefix.root();
        let request = Request::ClaimPrefix(self.sign_claim(claim));
        self.ask(request, Purpose::Command(0));
        match self.confirmation_of(claim) {
            Some(_) if claim.is_confirmed => {
                self.trace(format_args!("root {root} is confirmed"));
                self.enroll(root, ms(500));
                None
            }
            None if self.directory().has_dropped_root(root) => Some(NewSite::Starting),
            confirmed => Some(NewSite::Publishing(confirmed.unwrap_or(claim))),
        }
    }

    fn confirmation_of(&self, claim: PrefixClaim) -> Option<PrefixClaim> {
        let servers = self.servers();
        let held = servers.iter().filter_map(|id| {
            let directory = self.machines[id].running()?.server.directory();
            Some((*id, &directory.layout, &directory.signed.prefixes))
        });
        let seen = held.clone().map(|it| it.2.clone());
        let seen = Vec::from_iter(seen.filter(|it| !claim.is_confirmed || it.contains(&claim)));
        (claim.confirm(&seen, servers.len())).filter(|_| claim.is_witnessed(held))
    }

    /// Returns the new root, once it has been confirmed.
    pub fn add_root(&mut self, site: SiteId) -> ShardId {
        let claim = self.start_root(site);
        let confirmed = self.publish_claim(claim);
        self.publish_claim(confirmed);
        claim.prefix.root()
    }

    /// Runs until its log does, and returns what the root key is to sign.
    pub fn start_root(&mut self, site: SiteId) -> PrefixClaim {
        self.command(Request::AddRoot { site });
        let claim = |world: &Self| {
            let (layout, signed) = (&world.directory().layout, &world.directory().signed);
            layout.claim_for(layout.root_added_for(site, &signed.prefixes)?)
        };
        self.run_until(TIMEOUT, |world| {
            let is_done = claim(world).is_some() && world.has_done_all_commands();
            (!is_done).then(|| "the root has not started".into())
        });
        claim(self).expect("it has started")
    }

    /// Signs `claim`, runs until enough servers hold it, and returns its confirmation.
    pub fn publish_claim(&mut self, claim: PrefixClaim) -> PrefixClaim {
        self.command(Request::ClaimPrefix(self.sign_claim(claim)));
        self.run_until(TIMEOUT, |world| {
            let is_held = world.confirmation_of(claim).is_some();
            (!is_held).then(|| "too few servers hold the claim".into())
        });
        self.confirmation_of(claim).expect("enough hold it")
    }

    pub fn sign_claim(&self, claim: PrefixClaim) -> Signed<PrefixClaim> {
        Signed::new(claim, self.founding.group, &self.root)
    }

    /// Adds a vehicle to the fleet under `root`'s prefix, and returns its number.
    pub fn enroll(&mut self, root: ShardId, period: Duration) -> usize {
        let (index, key) = (self.fleet.len(), *self.directory().seeds.handshake_key());
        let session = SessionId::new(root.prefix(), Van::within_shard(index));
        let credentials = self
            .root
            .enroll(session, Secret::random(&mut self.rng), key);
        self.fleet.push(Van::new(credentials, period));
        self.readers.push(Reader::new(root.prefix()));
        self.report_due(index);
        index
    }
}
