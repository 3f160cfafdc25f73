//! Five servers grow to many, under load and faults:
//!
//! ```text
//! cargo run --profile simulation -p wrenfield-simulation --example growth [SERVERS_A_SITE] [SEED]
//! ```
//!
//! There are five sites. Every promise is checked throughout, and the load must end within 2 of even.
//! The audit has a reader of the feed for each vehicle, so it grows with the square of the group. The default of 120 servers
//! takes about 5 minutes of one core. A thousand took 20 to 40 minutes and 12 GB before they had those readers.

use std::env;

use wrenfield_simulation::{Trace, grow};

/// Much of the run is a thousand servers copying each new directory.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |nth| Some(env::args().nth(nth)?.parse().expect("a number"));
    let (servers_a_site, seed): (u64, u64) = (argument(1).unwrap_or(24), argument(2).unwrap_or(1));
    let trace = Trace {
        on: true,
        vehicle: None,
    };
    let grown = grow(seed, servers_a_site as usize, 8, trace);
    println!("every report is acknowledged and read back, and no promise was broken");
    assert!(grown.busiest_over_mean <= 2.0 && grown.idle_servers == 0);
}
