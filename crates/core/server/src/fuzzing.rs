//! For `testing/fuzz/`: the parsers that a [`Server`](crate::Server) runs only on what it has reason to trust.

use bytes::Bytes;
use directory::GroupVersion;

use crate::{
    encoding,
    messages::{Forwarded, Header},
    rpc::frame,
    shard::state::State,
};

/// A frame with a blank header, to which sections can be added.
pub fn empty_frame() -> Bytes {
    let version = GroupVersion::CURRENT;
    version.scope(|| encoding::to_bytes(&(frame::FORMATS.of(version), Header::default())))
}

pub fn read_forwarded(batch: &[u8]) {
    for forwarded in Forwarded::all_in(batch) {
        if let Forwarded::Packet { packet, .. } | Forwarded::Opening { packet, .. } = forwarded {
            packet.reports.for_each(drop);
        }
    }
}

pub fn read_shard_state(state: Bytes) {
    State::decode(state);
}
