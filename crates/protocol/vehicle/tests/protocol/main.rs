//! The vehicle against the servers' real cryptographic context, on a virtual clock and link.

mod addresses;
mod alarms;
mod attacks;
#[allow(dead_code)]
#[path = "../flash/chip.rs"]
mod chip;
mod client;
mod coverage;
mod credentials;
mod crowds;
mod delivery;
mod extras;
mod group;
mod inbox;
mod leaked_keys;
mod narrow_paths;
mod overload;
mod paths;
mod radio_bill;
mod radios;
mod rekeys;
mod roots;
mod thieves;
mod times;
mod urgent;
mod world;
