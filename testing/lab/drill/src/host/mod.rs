//! What the drill asks of the operating system. Nothing here knows about workloads or servers.

mod device;
mod preload;
mod process;
mod scratch;
mod sys;
mod tunnel;
mod volume;

pub use device::disk_totals;
pub use preload::{Dials, Syncs};
pub use process::{Process, Usage};
pub use scratch::{Scratch, remove_if_present};
pub use sys::{drop_from_page_cache, raise_file_limit};
pub use tunnel::PrivateNetwork;
pub use volume::{PrivateMounts, Volume, run};
