//! Every site's link narrows to a few times its need just as a backlog is under way, and stays so. Faults follow while long
//! frames are on their way. All must then be acknowledged, on those links.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{ACKED_WITHIN, Spell, Tally, WHOLE_WITHIN, flood};
use crate::{Fault, OnDisk, World, event_queue::ms};

const REPORTS: u64 = 150;

/// The group must be whole, and is again when this returns.
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng, tally: &mut Tally) {
    (world.shape.frame_mishaps, world.shape.datagram_mishaps) = (0.0, 0.0);
    world.run_until_acked(ACKED_WITHIN);
    let (sites, need) = flood::sites_and_their_need(world, tally);
    let bytes_per_s = (need * rng.random_range(3..6)) as u32;

    (0..world.fleet.len()).for_each(|index| world.push_reports(index, REPORTS));
    world.run_for(ms(rng.random_range(0..100)));
    for &site in &sites {
        world.inflict(Fault::SqueezeSite(site, Some(bytes_per_s)));
    }
    world.run_for(ms(rng.random_range(0..2000)));
    let victim = *world.servers().choose(rng).expect("some");
    match rng.random_range(0..3) {
        0 => world.inflict(Fault::Restart(victim, OnDisk::Kept)),
        1 => {
            world.inflict(Fault::Pause(victim));
            world.run_for(ms(rng.random_range(100..5000)));
            world.inflict(Fault::Resume(victim));
        }
        _ => {}
    }
    world.run_until_acked(ACKED_WITHIN + Duration::from_secs(REPORTS));

    for &site in &sites {
        world.inflict(Fault::SqueezeSite(site, None));
    }
    Spell::new(world, rng).end(tally);
    world.run_until_whole(WHOLE_WITHIN);
    tally.squeezes += 1;
}
