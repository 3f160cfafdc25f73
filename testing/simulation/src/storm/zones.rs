//! Zones are named and a spread is chosen amid faults. Once the logs have moved, a whole zone goes dark.

use std::{collections::BTreeMap, time::Duration};

use directory::{PlacementChange, SiteId, Spread};
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use server::Request;

use super::{ACKED_WITHIN, KINDS, Spell, Tally, WHOLE_WITHIN};
use crate::{Outage, World};

/// Longer than acks may take, so they cannot be waiting for the zone's return.
const DARK_FOR: Duration = Duration::from_secs(20);

/// The group must be whole, and is again when this returns.
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng, tally: &mut Tally) {
    let mut sites = Vec::from_iter(world.directory().layout.sites.keys().copied());
    sites.shuffle(rng);
    let mut zones = vec![Vec::new(); rng.random_range(3..=sites.len().min(4))];
    let mut change = PlacementChange {
        spread: Spread::ALL.choose(rng).copied(),
        ..PlacementChange::default()
    };
    for (nth, site) in (0..zones.len()).cycle().zip(sites) {
        zones[nth].push(site);
        change.zones.insert(site, nth.to_string().parse().ok());
    }
    world.command(Request::SetPlacement(change));
    let mut spell = Spell::new(world, rng);
    for _ in 0..spell.rng.random_range(0..8) {
        KINDS.choose(spell.rng).expect("some")(&mut spell);
        tally.faults += 1;
        let gap = spell.up_to(3000);
        spell.world.run_for(gap);
    }
    spell.end(tally);
    if !can_do_without_any(&zones, world) {
        return;
    }
    world.run_until_spread_over(&zones, 3 * WHOLE_WITHIN);
    let outage = *[Outage::PowerCut, Outage::CutOff]
        .choose(rng)
        .expect("some");
    world.lose_sites(zones.choose(rng).expect("some"), outage, DARK_FOR);
    let calm_at = world.now() + DARK_FOR;
    (0..world.fleet.len()).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(ACKED_WITHIN);
    tally.zones_lost += 1;
    Spell {
        calm_at,
        ..Spell::new(world, rng)
    }
    .end(tally);
}

/// Whether each region has five servers, counting at most two in a site and two in a zone.
fn can_do_without_any(zones: &[Vec<SiteId>], world: &World) -> bool {
    let mut servers = BTreeMap::<_, BTreeMap<_, usize>>::new();
    for site in world.servers().iter().map(|id| world.machines[id].site) {
        let zone = zones.iter().find(|it| it.contains(&site));
        let in_region = servers.entry(world.region_of(site)).or_default();
        *in_region.entry(zone.map_or(site, |it| it[0])).or_default() += 1;
    }
    servers
        .values()
        .all(|zones| zones.values().map(|it| it.min(&2)).sum::<usize>() >= 5)
}
