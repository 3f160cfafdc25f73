//! The client library: gets each report that a vehicle holds saved and acknowledged.
//!
//! [`Client`] is a blocking UDP client. It is a thin loop around [`Vehicle`], which holds all the
//! logic and touches no socket or clock, so that it also fits an async runtime or a simulation.
//! Either keeps reports in an [`Outbox`] until an ack proves that the group has those very bytes.
//! A vehicle that takes commands also has an [`Inbox`].
//! With the `portable` feature in place of `std`, [`Vehicle`] needs neither an operating system nor a heap,
//! and nor does [`FlashOutbox`]. The repository's `firmware` folder puts both behind a C header.
//!
//! The credentials are the file that `wrenfield enroll van-17` writes. The address is the group's
//! anycast one, or the router's that `wrenfield up` prints.
//!
//! ```no_run
//! use std::{fs, time::Duration};
//! use wrenfield_vehicle::{Client, Credentials, DiskOutbox, PushError};
//!
//! # fn read_position() -> Vec<u8> { Vec::new() }
//! fn main() -> Result<(), Box<dyn std::error::Error>> {
//!     let credentials: Credentials = serde_json::from_slice(&fs::read("/etc/wrenfield/van-17.json")?)?;
//!     // Room for a day without coverage. It survives a power cut.
//!     let outbox = DiskOutbox::open("/var/lib/wrenfield/outbox", &credentials.certificate, 17_280)?;
//!     let mut client = Client::new("192.0.2.1:7100".parse()?, credentials, outbox)?;
//!
//!     loop {
//!         match client.push(&read_position()) {
//!             Err(PushError::Full) => eprintln!("out of coverage for too long: skipping a report"),
//!             pushed => pushed?,
//!         }
//!         // Handshakes, sends, retries and changes keys as it must.
//!         match client.run_for(Duration::from_secs(5)) {
//!             Err(warning) if warning.is_warning() => eprintln!("{warning}"),
//!             ran => ran?,
//!         }
//!     }
//! }
//! ```

#![warn(missing_docs)]
#![cfg_attr(not(feature = "std"), no_std)]

mod address_book;
mod age;
#[cfg(feature = "std")]
mod client;
mod clock;
mod collections;
mod copies;
mod crowding;
#[cfg(feature = "std")]
mod disk;
mod event;
mod flash;
mod flight;
mod handshake;
mod hold;
#[cfg(feature = "std")]
mod host_addresses;
#[cfg(feature = "std")]
mod host_clock;
mod inbox;
mod keys;
mod lease;
#[cfg(feature = "std")]
mod memory;
mod mtu;
mod outbox;
mod paths;
mod timing;
mod trend;
#[cfg(feature = "std")]
mod uplink;
mod vehicle;
mod window;

pub use address_book::AddressBook;
#[cfg(feature = "std")]
pub use client::{Client, ClientError};
pub use clock::Clock;
#[cfg(feature = "std")]
pub use disk::{DiskOutbox, OpenError};
pub use event::{Acked, Event, Ignored, Renumbered, Sent, Transmit};
pub use flash::{Damage, Flash, FlashError, FlashOutbox, Geometry};
#[cfg(feature = "std")]
pub use inbox::{FileStore, MemoryStore};
pub use inbox::{FinishError, FlashStore, Inbox, InboxRecord, InboxStore, ReceiveError, Received};
#[cfg(feature = "std")]
pub use memory::MemoryOutbox;
pub use outbox::{Outbox, PushError, Reading};
pub use paths::{Path, Paths, Ports};
pub use vehicle::Vehicle;
pub use wire::{
    Address, AddressList, BadCredentials, BadExtras, BusyReason, Command, CommandId, Credentials,
    Extra, Extras, MAX_COMMAND_BYTES, MAX_EXTRAS_BYTES, MAX_REPORT_BYTES, MAX_RESULT_BYTES,
    Outcome, Position, PrivateKey, PublicKey, Secret, VehicleCertificate,
};
