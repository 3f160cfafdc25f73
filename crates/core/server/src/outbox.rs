//! Everything that a server wants done at the end of a turn.

use std::sync::Arc;

use directory::{Directory, Invalid, ServerId};

use crate::{Answer, Handshake, Job, LogBatch, Proofs, Refusal, Replies, RequestId};

/// The caller empties it after each turn, and keeps it for its buffers.
#[derive(Default)]
pub struct Outbox {
    /// Set on the first turn, and whenever they change. They must replace the last ones before anything
    /// else here is acted on.
    pub proofs: Option<Proofs>,
    /// Datagrams for vehicles.
    pub replies: Replies,
    /// Usually one a peer. A frame must arrive whole or not at all, and may be lost or come late.
    pub frames: Vec<(ServerId, Vec<u8>)>,
    pub log: Option<LogBatch>,
    pub jobs: Vec<Job>,
    /// Curve arithmetic, to be done off the loop. The server bounds how many are out, so each must
    /// be [worked](Handshake::work) and [returned](crate::Server::on_handshake).
    pub handshakes: Vec<Handshake>,
    /// Every request gets exactly one, within a few seconds.
    pub answers: Vec<(RequestId, Result<Answer, Refusal>)>,
    /// Set on the first turn, and whenever the directory changes.
    pub directory: Option<Arc<Directory>>,
    /// For the operator: why this server, which leads the control group, has begun to drop its drafts of the directory.
    pub invalid_draft: Option<Invalid>,
}
