//! For the simulation's test of lies, which changes real messages field by field.

use bytes::Bytes;
use serde::Serialize;

use crate::{messages::Forwarded, rpc::Frame};

/// A real frame's header, and its messages other than Raft's.
pub fn split(frame: &[u8]) -> (impl Serialize + use<>, Vec<impl Serialize + use<>>) {
    let frame = Frame::decode(Bytes::copy_from_slice(frame)).expect("a server made it");
    (frame.header, frame.messages)
}

/// The packets and hellos in a request for verdicts.
pub fn forwarded(batch: &[u8]) -> Vec<impl Serialize> {
    Forwarded::all_in(batch).collect()
}
