//! The record of a run: observations, never conclusions, so that it can be judged again by a better checker.
//!
//! A record is a directory that holds `workload.toml`, and two files for each thread that wrote to it:
//! `NAME.stream` for what happens by the million, and `NAME.notes`, in JSON lines, for what is rare.

mod mail;
mod note;
mod observation;
mod reader;
mod stream;
mod time;
mod writer;

pub use mail::{Digest, Mail, Standing};
pub use note::{DiskTotals, Lead, LinkTotals, Note, QueueTotals, Usage, WanTotals};
pub use observation::{
    Ack, Asked, Attack, AttackKind, Datagram, Key, Nonce, Outcome, Packet, Query, Reply, Returned,
    Seal, Seen, digest,
};
pub use reader::{Contents, Unreadable};
pub use stream::Item;
pub use time::Time;
pub use writer::Writer;

pub(crate) use reader::Record;
pub(crate) use stream::{Lane, PARTS};

pub const WORKLOAD_FILE: &str = "workload.toml";
const STREAM_EXTENSION: &str = "stream";
const NOTES_EXTENSION: &str = "notes";
