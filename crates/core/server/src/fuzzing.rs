//! For `testing/fuzz/`: the parsers that a [`Server`](crate::Server) runs only on what it has reason to trust.

use bytes::Bytes;

use crate::{messages::Forwarded, shard::state::State};

pub fn read_forwarded(batch: &[u8]) {
    for forwarded in Forwarded::all_in(batch) {
        if let Forwarded::Packet { packet, .. } = forwarded {
            packet.reports.for_each(drop);
        }
    }
}

pub fn read_shard_state(state: Bytes) {
    State::decode(state);
}
