//! Whole sites come and go among the faults. Each new one gets a root and a vehicle, and some make a new region.

use directory::{LogId, Phase, SiteId};
use rand::{Rng, seq::IndexedRandom};

use super::Spell;
use crate::{Fault, World, event_queue::ms};

/// The founding sites and the one after them, which is as far as [`Spell::add`] goes. Later sites name no region.
pub(super) fn first_region(founding_sites: usize) -> &'static [&'static str] {
    &["eu"; 8][..=founding_sites]
}

const MAX_NEW_SITES: u16 = 4;

impl Spell<'_> {
    pub(super) fn add_or_retire_a_site(&mut self) {
        let founding = self.world.shape.servers_in_sites.len() as u16;
        let last = self.world.machines.values().map(|it| it.site.0).max();
        let site = last.expect("some").max(founding + 1) + 1;
        if site > founding + 1 + MAX_NEW_SITES || self.rng.random_bool(0.25) {
            return self.retire_a_site();
        }
        let begins_a_region = site == founding + 2 && !self.world.shape.regions.is_empty();
        let sites: &[u16] = match begins_a_region {
            true => &[0, 0, 1, 1, 2, 2],
            false => &[0],
        };
        for later in sites {
            self.world.inflict(Fault::Add(SiteId(site + later)));
        }
        self.world.want_root(SiteId(site));
        self.strike_at_a_step(SiteId(site));
    }

    /// Often waits for the root to be listed, started, claimed or confirmed, and then stops a leader that matters.
    fn strike_at_a_step(&mut self, site: SiteId) {
        let (step, until) = (self.rng.random_range(0..5), self.world.now() + ms(6000));
        let at_step = |world: &World| {
            let (layout, claims) = (
                &world.directory().layout,
                &world.directory().signed.prefixes,
            );
            let root = layout.root_added_for(site, claims)?;
            let is_there = match step {
                0 => true,
                1 => layout.phase(root) >= Some(Phase::Ready),
                2 => !layout.is_unclaimed_root(root, claims),
                _ => layout.phase(root) >= Some(Phase::Open),
            };
            is_there.then_some(root)
        };
        while step < 4 && self.world.now() < until {
            if let Some(root) = at_step(self.world) {
                if self.rng.random() {
                    self.stop_the_leader_of_one(&[LogId::Shard(root), LogId::Control]);
                }
                return;
            }
            self.world.run_for(ms(1));
        }
    }

    /// As many of its servers as its region can spare, which is often all of them.
    fn retire_a_site(&mut self) {
        let servers = self.world.servers();
        let site = self.world.machines[servers.choose(self.rng).expect("some")].site;
        for id in servers {
            if self.world.machines[&id].site == site && self.can_do_without(id) {
                self.leaving.insert(id);
                self.world.inflict(Fault::Retire(id));
            }
        }
    }
}
