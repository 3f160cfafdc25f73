//! The real server, storage and vehicle code, on a simulated network, disks and clocks.
//!
//! A [`World`] is a group and its fleet. Whatever is done to it, every datagram and every answer is
//! held to the five promises as it leaves a server, and a broken one panics. [`storm()`] draws a
//! whole run from a seed: random overlapping faults, and then a check that the group heals.
//!
//! ```text
//! cargo run --profile simulation -p wrenfield-simulation -- --seeds 10000
//! cargo run --profile simulation -p wrenfield-simulation -- --first 4711 --seeds 1 --trace --vehicle 2
//! ```

mod assessments;
mod bootstrap;
mod capacity;
mod daemon;
mod disk;
mod endings;
mod erasures;
mod event_queue;
mod faults;
mod fleet;
mod frozen;
mod gateways;
mod growth;
mod holdings;
mod machine;
mod mail;
mod mandates;
mod network;
mod new_sites;
mod old_disks;
mod operator;
mod paths;
mod promises;
mod readers;
mod recoveries;
mod releases;
mod restores;
mod rollovers;
mod splits;
mod squeezes;
mod stacks;
mod stores;
mod storm;
mod streams;
mod tails;
mod theft;
mod threads;
mod uplink;
mod world;
mod written;
mod zones;

pub use capacity::{Capacity, Prices};
pub use disk::{Calls, Damage, DiskFault, Effect};
pub use faults::{Fault, OnDisk};
pub use growth::{Grown, grow};
pub use network::Traffic;
pub use old_disks::{CopiedDisk, Restoration};
pub use operator::Queries;
pub use restores::{ColdCopy, NewGroup};
pub use splits::SplitStep;
pub use stores::StoreFault;
pub use storm::{
    Tally, Upheaval, flood, storm, storm_of_booted_restores, storm_of_restores, storms,
    storms_of_alike_reports, storms_of_gateways, storms_of_restores, storms_of_tails,
};
pub use uplink::SlowNet;
pub use world::{Shape, Trace, World};
pub use zones::Outage;
