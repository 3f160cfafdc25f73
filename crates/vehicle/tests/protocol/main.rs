//! The vehicle against the servers' real cryptographic context, on a virtual clock and link.

mod attacks;
mod client;
mod coverage;
mod credentials;
mod delivery;
mod group;
mod narrow_paths;
mod overload;
mod rekeys;
mod world;
