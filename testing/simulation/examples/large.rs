//! What the control group costs in a large group, and whether it still does its work:
//!
//! ```text
//! cargo run --release -p wrenfield-simulation --example large [SITES [SHARDS]]
//! ```
//!
//! A site has 8 servers, and the default makes 1,000. Each server founds a shard, and those are split until the
//! directory lists SHARDS. Every promise is checked throughout.

use std::{
    collections::BTreeSet,
    env,
    time::{Duration, Instant},
};

use directory::{Archive, GroupVersion, LogId, Observed, ServerId, SiteId};
use wrenfield_simulation::{Fault, Shape, Traffic, World};

const BRIEF_SITES: usize = 60;
const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(60);
/// In place of five minutes, in which nothing would happen.
const REPLACE_AFTER: Duration = Duration::from_secs(10);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let sites: usize = env::args()
        .nth(1)
        .map_or(125, |sites| sites.parse().expect("a number of sites"));
    let shards = (env::args().nth(2)).map_or(0, |it| it.parse().expect("a number of shards"));
    let vehicles = sites * 4;
    let mut world = World::new(
        1,
        Shape {
            replace_after: REPLACE_AFTER,
            ..Shape::calm(sites, 8, vehicles)
        },
    );
    let servers = world.servers();
    [BRIEF_SITES, sites, 10 * BRIEF_SITES]
        .into_iter()
        .for_each(weigh_directory);

    phase(&mut world, "founding", |world| {
        servers.iter().all(|&id| world.is_healthy(id))
    });
    world.run_until_whole(TIMEOUT);
    split_into(&mut world, shards);
    world.run_for(2 * SECOND);
    let until = world.now() + 5 * SECOND;
    phase(&mut world, "idle", |world| world.now() >= until);
    weigh_backups(&mut world);

    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(TIMEOUT);
    world.is_reporting = true;
    world.inflict(Fault::Rekey);
    phase(
        &mut world,
        "a forced rekey, with reports",
        World::has_done_all_commands,
    );
    // Long enough for an old key to break its promise, if it were going to.
    world.run_for(11 * SECOND);
    world.run_until_acked(TIMEOUT);
    world.is_reporting = false;

    let version = world.directory().version;
    world.inflict(Fault::Add(SiteId(1)));
    phase(&mut world, "spreading one change", |world| {
        world.oldest_directory_version() > version
    });
    world.run_until_whole(TIMEOUT);

    // The second in the row, so that the control group in the middle is not involved.
    let dead = &servers[8..16];
    dead.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    phase(&mut world, "a dead site's replacement", |world| {
        let latest = world.directory();
        dead.iter()
            .all(|&id| latest.layout.logs_held_by(id).next().is_none())
            && world.oldest_directory_version() == latest.version
    });
    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(TIMEOUT);
    println!("every vehicle's reports are acknowledged, and no promise was broken");
}

/// Prints its size, and how long this machine takes to find that nothing in it needs to move.
fn weigh_directory(sites: usize) {
    weigh_directory_of(&World::new(1, Shape::calm(sites, 8, 1)));
}

fn weigh_directory_of(world: &World) {
    let bytes = GroupVersion::encode(world.directory()).1.len();
    let (mut layout, observed) = (
        world.directory().layout.clone(),
        Observed {
            present: BTreeSet::from_iter(world.servers()),
            ..Observed::default()
        },
    );
    let time = |_| {
        let began = Instant::now();
        layout.plan(&observed);
        began.elapsed()
    };
    let planning = (0..9).map(time).min().unwrap_or_default();
    let began = Instant::now();
    let shards = layout.clone().shards.len();
    println!(
        "{} servers and {shards} shards: a directory of {} kB, copied in {:.1?} for a plan that takes {planning:.1?}",
        layout.members.len(),
        bytes / 1000,
        began.elapsed(),
    );
}

/// The shallowest go first.
fn split_into(world: &mut World, shards: usize) {
    while world.directory().layout.shards.len() + 1 < shards {
        let layout = &world.directory().layout;
        let mut open = Vec::from_iter(layout.open_shards());
        open.sort_by_key(|id| layout.shards[id].bucket.depth);
        open.truncate(((shards - layout.shards.len()) / 2).min(layout.members.len()));
        open.iter().for_each(|&id| world.split(id));
        let name = format!("{} splits", open.len());
        phase(world, &name, World::has_done_all_commands);
    }
    world.run_until_whole(TIMEOUT);
    weigh_directory_of(world);
}

fn weigh_backups(world: &mut World) {
    world.set_archive(Archive::new("lake".into(), 3600));
    let (store, group) = (world.store_at("lake"), world.directory().group);
    let files = |folder| {
        store
            .list(&format!("group-{group:016x}/{folder}"))
            .expect("the store is up")
    };
    while files("backups").len() < world.directory().layout.shards.len() {
        world.run_for(SECOND);
    }
    for folder in ["backups", "layouts"] {
        let (files, bytes) = (
            files(folder).len(),
            files(folder).iter().map(|it| it.bytes).sum::<u64>(),
        );
        println!(
            "a round of backups: {files} files of {} kB in all, in {folder}/",
            bytes / 1000
        );
    }
}

/// Runs until `is_over`, and prints what the median server and the control leader sent and received.
fn phase(world: &mut World, name: &str, is_over: impl Fn(&World) -> bool) {
    let (began, version) = (world.now(), world.directory().version);
    world.take_traffic();
    world.run_until(TIMEOUT, |world| {
        (!is_over(world)).then(|| format!("{name} is unfinished"))
    });
    let (took, traffic) = (world.now() - began, world.take_traffic());
    println!(
        "{name}: {took:?}, {} new directories",
        world.directory().version - version
    );

    let mut by_bytes: Vec<_> = traffic.iter().collect();
    by_bytes.sort_by_key(|(_, it)| it.bytes_sent);
    let print = |whom: &str, id: &ServerId| {
        let Traffic {
            frames_sent,
            frames_received,
            bytes_sent,
            bytes_received,
            ref peers,
            ..
        } = traffic[id];
        let [frames_sent, frames_received, bytes_sent, bytes_received] =
            [frames_sent, frames_received, bytes_sent, bytes_received]
                .map(|n| n as f64 / took.as_secs_f64());
        println!(
            "  {whom:14} sends {frames_sent:5.0} frames and {:7.1} kB a second to {:4} peers; \
             receives {frames_received:5.0} and {:6.1} kB",
            bytes_sent / 1e3,
            peers.len(),
            bytes_received / 1e3,
        );
    };
    print("median server", by_bytes[by_bytes.len() / 2].0);
    print(
        "control leader",
        &world
            .directory()
            .layout
            .placement(LogId::Control)
            .expect("it is there")
            .target[0],
    );
    print("busiest", by_bytes[by_bytes.len() - 1].0);
}
