//! The operator's steps in giving a new site a shard of its own, as `wrenfield add` takes them.

use std::time::Duration;

use directory::{PrefixClaim, Signed, SiteId};
use server::Request;
use wire::{Secret, SessionId, ShardId};

use crate::{World, fleet::Van, readers::Reader};

const TIMEOUT: Duration = Duration::from_secs(90);

impl World {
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
        let confirmed = |world: &Self| {
            let running = world.machines.values().flat_map(|it| it.running());
            let seen = running.map(|it| it.server.directory().signed.prefixes.clone());
            let seen = Vec::from_iter(seen.filter(|it| it.contains(&claim)));
            claim.confirm(&seen, world.servers().len())
        };
        self.run_until(TIMEOUT, |world| {
            confirmed(world)
                .is_none()
                .then(|| "too few servers hold the claim".into())
        });
        confirmed(self).expect("enough hold it")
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
