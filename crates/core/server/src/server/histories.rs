//! Keeps a history that a restore in place has ended apart from the one that goes on.
//!
//! The two give the same terms, indexes and generations to different entries, so Raft cannot tell their logs apart.
//! Servers of different histories therefore exchange nothing but directories. A disk passes from one history to the
//! next only while the restoration has the group shut, which is when the operator vouches for it.

use directory::ServerId;

use super::Server;
use crate::{
    Outbox,
    messages::{Header, Message},
    rpc::Frame,
};

impl Server {
    pub(super) fn is_of_another_history(&self, header: &Header) -> bool {
        header.history != self.followed.restoration().map(|it| it.history)
    }

    pub(super) fn on_other_historys_frame(
        &mut self,
        from: ServerId,
        frame: Frame,
        out: &mut Outbox,
    ) {
        if self.cx.gossip.should_ask(&frame.header, self.cx.now) {
            self.rpc.send(from, Message::WantDirectory);
        }
        for message in frame.messages {
            if matches!(message, Message::WantDirectory | Message::Directory(..)) {
                self.on_message(from, message, out);
            }
        }
    }

    /// Whether it has just heard of a restoration that opened without it, and its logs may be of the lost history. It
    /// then does nothing more, and must be stopped. It has not saved that news, so a restart changes nothing.
    pub fn has_missed_a_restoration(&self) -> bool {
        let is_news = (self.cx.directory().restoration())
            .is_some_and(|it| it.is_open && it.history != self.followed.history());
        is_news && self.may_have_run_on()
    }

    fn may_have_run_on(&self) -> bool {
        let disk = &self.cx.disk;
        if disk.began_empty {
            let mut replicas = self.raft_groups.values();
            return self.followed.version > 0 && replicas.any(|it| it.replica.position().index > 0);
        }
        // A known copy is one that was put back for the restore. A disk that has lost its directory does not say which
        // history it is of, and most likely it is the present one.
        (!disk.is_a_copy || self.has_claimed_disk) && !self.cx.gossip.started_empty()
    }
}
