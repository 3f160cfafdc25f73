//! Prints for how long one busy shard commits nothing after each of several faults: with light voters and without,
//! and with a relay and without. Times are simulated. See `journal/light-voters.md`.

use std::time::Duration;

use directory::{LogId, Redundancy, ServerId};
use server::Request;
use wrenfield_simulation::{Fault, Shape, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

type Failure = (&'static str, fn(ServerId) -> Fault, &'static [usize]);

/// Each with its victims' places among the voters.
const FAILURES: [Failure; 6] = [
    ("the leader is killed", Fault::Kill, &[0]),
    ("the leader loses power", Fault::CutPower, &[0]),
    ("the third is killed", Fault::Kill, &[2]),
    ("the third loses power", Fault::CutPower, &[2]),
    ("the second and third lose power", Fault::CutPower, &[1, 2]),
    ("the fifth loses power", Fault::CutPower, &[4]),
];

/// Returns the stall, and how many reports had been saved before it.
fn stall(
    shape: &Shape,
    scheme: Redundancy,
    load_s: u64,
    (_, fail, places): Failure,
) -> (Duration, u64) {
    let mut world = World::arranged(1, shape.clone(), |_, roots| {
        let first = roots[0];
        roots.fill(first)
    });
    world.is_reading = false;
    world.run_until_whole(ms(20_000));
    world.command(Request::SetRedundancy(scheme));
    world.route_vehicles_home();
    world.is_reporting = true;
    world.run_for(Duration::from_secs(load_s));
    let (voters, saved) = (
        world.initial_voters_of(0),
        world.count(|it| it.reports_saved),
    );
    (places.iter()).for_each(|place| world.inflict(fail(voters[*place])));
    (
        world.longest_stall(LogId::Shard(world.shard_of(0)), ms(3000)),
        saved,
    )
}

fn main() {
    let shape = |sites, servers_a_site, vehicles, flush_bytes| Shape {
        periods_ms: &[100],
        delay_a_site: ms(4),
        converge: ms(300),
        log_file_bytes: 16 << 20,
        flush_bytes,
        ..Shape::calm(sites, servers_a_site, vehicles)
    };
    // With so few vehicles, only a shard with small flushes counts as busy enough for a relay.
    let designs = [
        (
            "five sites",
            shape(5, 1, 500, 32 << 20),
            Redundancy::Coded,
            8,
        ),
        (
            "light, early in a flush",
            shape(5, 1, 500, 32 << 20),
            Redundancy::Light,
            8,
        ),
        (
            "light, later",
            shape(5, 1, 500, 32 << 20),
            Redundancy::Light,
            30,
        ),
        (
            "three sites",
            shape(3, 2, 50, 32 << 20),
            Redundancy::Coded,
            12,
        ),
        ("relay", shape(3, 2, 50, 4 << 20), Redundancy::Coded, 12),
    ];
    for (name, shape, scheme, load_s) in designs {
        for failure in FAILURES {
            let (stall, saved) = stall(&shape, scheme, load_s, failure);
            println!("{name}, after {saved} reports, {}: {stall:?}", failure.0);
        }
    }
}
