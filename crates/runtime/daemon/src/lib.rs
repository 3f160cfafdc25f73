//! The sockets, threads and HTTP around a server's logic.
//!
//! One thread, the *loop*, owns the [`server::Server`], the vehicles' socket and every connection to
//! a peer, and works in turns. All that could block is elsewhere, and reports to the loop's inbox:
//!
//! ```text
//! vehicles ◀─ UDP ─▶ ┌──────┐ ◀─▶ storage's threads   log, segments, file copies
//!                    │      │ ◀─▶ UDP threads         under load: reading and opening, sealing and sending
//!                    │      │ ◀─▶ peers' thread       under load: TLS and TCP
//!                    │ loop │ ◀─▶ handshake threads   curve arithmetic
//!    peers ◀─ TLS ─▶ └──────┘ ◀─▶ API threads         HTTPS and signals
//! ```

mod clock;
mod credentials;
mod descriptors;
mod error;
mod handshakes;
mod has_run;
mod http;
mod inbox;
mod lives;
mod mesh;
mod pacer;
mod peers;
mod process;
mod proof_keeper;
mod service;
mod signals;
#[cfg(test)]
mod test_group;
mod vehicles;

pub use config::server::{Config, ConfigError, Listen, Routers, Tuning};
pub use config::{ARCHIVE_CREDENTIALS_FILE, FIRST_CHECKPOINTS_FOLDER};
pub use config::{FoundingError, read_founding_file};
pub use error::Error;
pub use host::thread::abort_on_panic;
pub use process::allow_many_files;
pub use vehicles::{Beat, SelfProbe};

/// Finds the mistakes that [`run`] would find in the files that `config` names. It touches no port and
/// no data, so a running server does not notice.
pub fn check(config: &Config) -> Result<(), Error> {
    credentials::ServerCredentials::read(config).map(drop)
}

/// Runs one server until the process gets SIGTERM or SIGINT. It outlives failures of its disk.
pub fn run(config: Config) -> Result<(), Error> {
    lives::run(process::Process::start(config)?)
}
