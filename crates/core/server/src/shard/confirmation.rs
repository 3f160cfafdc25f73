//! Whether a session's revocations, erasures and new keys would survive a return to snapshots of every disk.
//!
//! They would once the store has a later footprint, so that the returned shard serves nobody, and a backup with them,
//! from which `restore` repeats them. Snapshots may be from before a split, so each ancestor needs both from after it closed.

use directory::Directory;
use replication::Replica;
use types::BackupDelay;
use wire::{Prefix, SessionId};

use super::{Shard, backups, state::Command};
use crate::{
    Refusal,
    context::Context,
    messages::{Reply, Requester, ResponseBody},
    rpc::Rpc,
};

impl Shard {
    /// Answers call `id` with `done`, or with what it must wait for.
    pub(super) fn confirm_backup(
        &mut self,
        (session, is_blocked): (SessionId, bool),
        (requester, id, done): (Requester, u64, Reply),
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        // A blocked name is in no shard's log. Only an entry that follows it can show that snapshots lack it.
        if is_blocked
            && lists_name_of(session, cx.directory())
            && let Some((leader, _)) = self.as_leader(replica, cx)
            && leader.backup_requests.blocked.insert(session)
        {
            leader.back_up_for(session);
        }
        if let Some(delay) = self.backup_delay(session, is_blocked, cx) {
            if matches!(delay, BackupDelay::UnderWay(_)) {
                self.backups.on_awaited();
            }
            let refusal = Reply::Answer(Err(Refusal::NotBackedUp(delay)));
            rpc.reply(self.log(), requester, id, refusal);
        } else if let Some((leader, view)) = self.as_leader(replica, cx) {
            // A leader that has been deposed may never have seen the change.
            leader.command(Command::NoOp, &view);
            leader.withhold(requester, ResponseBody::Reply { id, reply: done });
        }
    }

    fn backup_delay(
        &self,
        session: SessionId,
        is_blocked: bool,
        cx: &Context,
    ) -> Option<BackupDelay> {
        let directory = cx.directory();
        // A rehearsal never writes to its store. A restore writes only once it opens, and until then can be run again.
        if directory.store_of(cx.me).is_none()
            || directory.signed.is_a_rehearsal()
            || directory.is_shut()
            || self.is_stored(session, is_blocked, cx) == Some(true)
        {
            return None;
        }
        let obstacle = (self.backups.obstacle.as_ref()).or(self.footprints.obstacle.as_ref());
        Some(match obstacle.cloned() {
            _ if backups::archive_for(cx).is_none() => BackupDelay::Paused,
            Some(why) => BackupDelay::Failed(self.id, why),
            None => BackupDelay::UnderWay(self.id),
        })
    }

    fn is_stored(&self, session: SessionId, is_blocked: bool, cx: &Context) -> Option<bool> {
        let requests = &self.leader.as_ref()?.backup_requests;
        let (backed_up, directory) = self.backups.requests_stored(self.state.stage, cx)?;
        let stored = backed_up.min(self.footprints.requests_stored(self.state.stage, cx)?);
        let has_the_name =
            || requests.blocked.contains(&session) && lists_name_of(session, directory);
        Some(stored >= requests.awaited_by(session) && (!is_blocked || has_the_name()))
    }
}

fn lists_name_of(session: SessionId, directory: &Directory) -> bool {
    (directory.blocked_names).contains(SessionId::new(Prefix(0), session.0).0)
}
