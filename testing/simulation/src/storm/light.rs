//! Which storms have light voters.

use std::time::Duration;

use directory::Redundancy;
use server::Request;

use crate::World;

/// Long enough for them to come to rest, so that the first fault finds them behind.
const LEAD_IN: Duration = Duration::from_secs(6);

/// What this storm has in place of [`Redundancy::Coded`].
pub(super) fn coded_scheme(world: &World) -> Redundancy {
    let seed = world.founding.group;
    match (seed % 31 >= 23 || seed >= 1_000_000) && world.is_finalised() {
        true => Redundancy::Light,
        false => Redundancy::Coded,
    }
}

pub(super) fn ask_if_due(world: &mut World) {
    if coded_scheme(world) == Redundancy::Light && world.has_done_all_commands() {
        world.command(Request::SetRedundancy(Redundancy::Light));
        world.run_for(LEAD_IN);
    }
}
