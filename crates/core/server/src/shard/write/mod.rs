//! The write path, which runs only on a shard's leader: from a forwarded packet to a log entry and a verdict.
//!
//! Begin with `leader`. It checks the packet's key (`epochs`), its quota (`meter`), the load on the shard and its
//! place in its session (`reorder`), and answers with a verdict once the entry has committed (`commit`).

pub mod admission;
mod age;
mod alarms;
pub(super) mod backup_requests;
mod calls;
mod changes;
mod commit;
mod doubts;
pub mod epochs;
mod gateways;
mod key_changes;
pub mod leader;
mod mail;
mod meter;
mod probes;
pub(super) mod refusals;
mod registration;
mod reorder;
mod roll_call;
mod traffic;
mod workshops;
mod writers;

use wire::SessionId;

/// Session ids are certified by the root, so nobody can choose them to collide.
type BySession<T> = std::collections::HashMap<SessionId, T, foldhash::fast::FixedState>;

/// A session's id is a hash already. But all of a child's sessions end in the same bits, so those are mixed with others.
fn slot_of(session: wire::SessionId) -> usize {
    (session.0 ^ session.0 >> directory::Bucket::MAX_DEPTH) as usize
}
