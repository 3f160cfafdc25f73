//! The files that configure a server and a router.
//!
//! The offline authority writes them, and the daemon and the router read them. They are defined here so that
//! the authority needs neither.

pub mod anycast;
mod founding;
pub mod router;
pub mod server;

pub use founding::{FoundingError, read_founding_file};

/// In a server's credentials folder. Its lines are like `AWS_ACCESS_KEY_ID=...`.
pub const ARCHIVE_CREDENTIALS_FILE: &str = "archive.env";

/// Beside the founding file of a restored group. It has the checkpoints with which that server's shards begin.
pub const FIRST_CHECKPOINTS_FOLDER: &str = "restored";
