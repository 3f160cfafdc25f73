//! Keeps a server idle while its directory is on a group version that this release only reads.
//!
//! Its replicas take no message, tick or write. So it casts no vote, acknowledges nothing, and leaves its disk as the old
//! release can read it. It exchanges directories, in frames that no old server can read, until one is finalised. That is
//! also how an empty disk with an old founding file joins. See journal/one-release-back.md.

use std::time::Duration;

use rand::seq::IteratorRandom;
use replication::TICK;

use super::Server;
use crate::{Outbox, messages::Message};

#[derive(Default)]
pub(super) struct Migration {
    is_awaited: bool,
    announce_at: Duration,
}

impl Server {
    pub(super) fn awaits_migration(&self) -> bool {
        self.migration.is_awaited || self.directory().group_version().needs_migration()
    }

    /// It goes on waiting until its disk has the mark that shuts the old release out, unless it may not save a directory yet.
    pub(super) fn follow_migration(&mut self) {
        let is_being_marked =
            self.saved_group_version.needs_migration() && !self.is_directory_unsaved;
        self.migration.is_awaited = self.directory().group_version().needs_migration()
            || self.migration.is_awaited && is_being_marked;
    }

    /// Returns when the next turn is due.
    pub(super) fn end_idle_turn(&mut self, out: &mut Outbox) -> Duration {
        if self.cx.now >= self.migration.announce_at {
            self.migration.announce_at = self.cx.now + TICK;
            let peers = self.cx.layout().servers().map(|(id, _)| id);
            if let Some(peer) = peers.filter(|it| *it != self.cx.me).choose(&mut self.rng) {
                self.rpc.send(peer, Message::AnnounceDirectory);
            }
            self.requests.tick(&self.cx, &mut self.rpc, out);
            self.gather_status(out);
        }
        self.handle_messages_to_self(out);
        self.update_proofs(out);
        self.send_frames(out);
        self.slow
            .checks
            .ended_turn(self.migration.announce_at, self.cx.now);
        self.migration.announce_at
    }
}
