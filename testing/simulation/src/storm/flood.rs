//! Finite links. Amid other faults a site's link narrows at random. And in a *flood*, every site's link has a few times
//! what it needs while some vehicles bring far more: fresh reports must keep flowing, and every queue must end.

use std::{collections::BTreeMap, time::Duration};

use directory::SiteId;
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{ACKED_WITHIN, Spell, Tally, WHOLE_WITHIN};
use crate::{Fault, Shape, World, event_queue::ms};

const CALM_FOR: Duration = Duration::from_secs(10);
/// What a report of the usual length adds to its leader's link, for its four followers.
const BYTES_A_REPORT: u64 = 400;
/// A frame's headers.
const BYTES_A_FRAME: u64 = 40;
/// Beyond twice the longest wait in calm. Without credit, a fresh report would wait for the whole flood.
const FRESH_WAIT: Duration = Duration::from_secs(2);

impl Spell<'_> {
    /// It draws from `rng`, so that a seed's other faults stay as they were.
    pub(super) fn narrow_a_site(&mut self, rng: &mut ChaCha8Rng) {
        let sites = self.world.machines.values().map(|it| it.site);
        let site = sites.choose(rng).expect("some");
        if rng.random_bool(0.05) {
            let bytes_per_s = 5_000 << rng.random_range(0..6);
            (self.world).inflict(Fault::NarrowSite(site, Some(bytes_per_s)));
            let lasts = ms(rng.random_range(500..15_000));
            self.later(lasts, Fault::NarrowSite(site, None));
            let ends = self.world.now() + lasts;
            let uplink = self.world.network.site_uplinks.entry(site).or_default();
            uplink.widens_at = uplink.widens_at.max(Some(ends));
        }
    }
}

/// A flood with no storm before it. Returns by how much it outlasted ten times what its links needed, and 15 s.
pub fn flood(seed: u64, shape: Shape) -> Duration {
    let mut world = World::new(seed, shape);
    world.is_reporting = true;
    world.run_until_whole(WHOLE_WITHIN);
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    run(&mut world, rng, &mut Tally::default())
}

/// The group must be whole, and is again when this returns. See [`flood`].
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng, tally: &mut Tally) -> Duration {
    // Lost frames and datagrams make waits of their own, which would hide those for bulk.
    (world.shape.frame_mishaps, world.shape.datagram_mishaps) = (0.0, 0.0);
    world.run_until_acked(ACKED_WITHIN);
    let calm_from = world.now();
    let (sites, need) = sites_and_their_need(world, tally);
    let bytes_per_s = need * rng.random_range(3..8);
    let is_away = |index: usize| index % 4 == 3;
    let longest_since = |world: &World, since| {
        let waits = world.p99_by_second_of(|index| !is_away(index), since);
        waits.into_iter().max().unwrap_or_default()
    };
    let (calm_wait, began) = (longest_since(world, calm_from), world.now());

    for &site in &sites {
        world.inflict(Fault::NarrowSite(site, Some(bytes_per_s as u32)));
    }
    let away = Vec::from_iter((0..world.fleet.len()).filter(|it| is_away(*it)));
    let link_seconds = rng.random_range(3..8);
    let reports = link_seconds * bytes_per_s / BYTES_A_REPORT / away.len() as u64;
    (away.into_iter()).for_each(|index| world.inflict(Fault::Backlog(index, reports)));
    // Tiny flushes can be slower than the links. And syncs that vary widely pass for lag, which leaves a vehicle
    // a packet in every few round trips. So this asks only that the queue ends. `tests/flow.rs` asks for full links.
    let took = world.run_until_acked(ACKED_WITHIN + Duration::from_secs(reports / 10));
    world.run_until_acked(ACKED_WITHIN);

    let wait = longest_since(world, began);
    assert!(
        wait <= 2 * calm_wait + FRESH_WAIT,
        "fresh reports waited {wait:?} in a flood on links of {bytes_per_s} bytes a second, and {calm_wait:?} before it"
    );
    world.run_until_whole(WHOLE_WITHIN);
    for &site in &sites {
        world.inflict(Fault::NarrowSite(site, None));
    }
    tally.floods += 1;
    // A third of the link is in use, and one vehicle cannot always fill the rest.
    took.saturating_sub(ACKED_WITHIN + Duration::from_secs(10 * link_seconds))
}

/// Runs for a while, to find the bytes a second that the busiest sends.
pub(super) fn sites_and_their_need(world: &mut World, tally: &mut Tally) -> (Vec<SiteId>, u64) {
    let sent = sent_by_site(world, tally, |world| world.run_for(CALM_FOR));
    let need = sent.values().max().expect("some") / CALM_FOR.as_secs();
    (sent.into_keys().collect(), need)
}

fn sent_by_site(
    world: &mut World,
    tally: &mut Tally,
    during: impl FnOnce(&mut World),
) -> BTreeMap<SiteId, u64> {
    tally.count_frames(&world.take_traffic());
    during(world);
    let (traffic, mut sent) = (world.take_traffic(), BTreeMap::new());
    tally.count_frames(&traffic);
    for (id, it) in traffic {
        *sent.entry(world.machines[&id].site).or_default() +=
            it.bytes_sent + BYTES_A_FRAME * it.frames_sent;
    }
    sent
}
