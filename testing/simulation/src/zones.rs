//! Whole sites that go dark together, and the placement that is to survive that.

use std::time::Duration;

use directory::{ServerId, SiteId};

use crate::{Fault, OnDisk, World};

/// How sites go dark.
#[derive(Clone, Copy, Debug)]
pub enum Outage {
    PowerCut,
    /// Their servers run on, and still reach each other.
    CutOff,
}

impl World {
    /// They come back by themselves, after `lasts`.
    pub fn lose_sites(&mut self, sites: &[SiteId], outage: Outage, lasts: Duration) {
        let servers = self.servers().into_iter();
        let (from, to): (Vec<_>, _) =
            servers.partition(|id| sites.contains(&self.machines[id].site));
        match outage {
            Outage::PowerCut => {
                for id in from {
                    self.inflict(Fault::CutPower(id));
                    self.inflict_after(lasts, Fault::Restart(id, OnDisk::Kept));
                }
            }
            Outage::CutOff => {
                self.inflict(Fault::Partition {
                    from,
                    to,
                    lasts,
                    one_way: false,
                    stalls: false,
                });
                self.inflict_after(lasts, Fault::Heal);
            }
        }
    }

    /// Runs until no log is moving, and none has three replicas in one of these sets of sites.
    pub fn run_until_spread_over(&mut self, areas: &[Vec<SiteId>], limit: Duration) -> Duration {
        self.run_until(limit, |world| {
            let mut placements = world.directory().layout.placements();
            let (log, placement) = placements.find(|(_, it)| {
                let has_three = |area: &Vec<SiteId>| {
                    let is_there = |id: &&ServerId| area.contains(&world.machines[id].site);
                    it.holders.iter().filter(is_there).count() >= 3
                };
                it.is_moving() || areas.iter().any(has_three)
            })?;
            Some(format!("{log} is {placement:?}, among {areas:?}"))
        })
    }
}
