//! The vehicle against the servers' real cryptographic context, on a virtual clock and link.

mod alarms;
mod attacks;
mod client;
mod coverage;
mod credentials;
mod delivery;
mod extras;
mod group;
mod leaked_keys;
mod narrow_paths;
mod overload;
mod radio_bill;
mod radios;
mod rekeys;
mod roots;
mod urgent;
mod world;
