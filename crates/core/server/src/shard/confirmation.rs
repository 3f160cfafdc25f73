//! Whether revocations, erasures and new keys would survive a return to snapshots of every disk.
//!
//! They would once the store has a later footprint, so that the returned shard serves nobody, and a backup with them,
//! from which `restore` repeats them. Snapshots may be from before a split, so each ancestor needs both from after it closed.
//!
//! A shard that has no store cannot promise that. It waits for all of its voters, so that no unsafe recovery undoes them.

use directory::{CredentialList, Directory, GroupVersion, ServerId};
use replication::Replica;
use types::BackupDelay;
use wire::{Prefix, SessionId};

use super::{Shard, backups, state::Command, write::backup_requests::BackupRequests};
use crate::{
    Refusal,
    context::Context,
    messages::{Reply, Requester, ResponseBody},
    rpc::Rpc,
};

/// The changes that an operator wants confirmed.
pub(super) enum Awaited {
    /// All of one session's, and if `is_blocked` the blocking of its name.
    Session {
        session: SessionId,
        is_blocked: bool,
    },
    Credentials(CredentialList),
}

impl Shard {
    /// Answers call `id` with `done`, or with what it must wait for.
    pub(super) fn confirm_backup(
        &mut self,
        awaited: &Awaited,
        (requester, id, done): (Requester, u64, Reply),
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        // What the directory says is in no shard's log. Only an entry that follows it can show that snapshots lack it.
        if awaited.is_in(cx.directory())
            && let Some((leader, _)) = self.as_leader(replica, cx)
            && awaited.request_among(&leader.backup_requests).is_none()
        {
            leader.back_up_soon();
            let requests = &mut leader.backup_requests;
            match *awaited {
                Awaited::Session { session, .. } => {
                    requests.blocked.insert(session);
                    requests.assign_last_to(session);
                }
                Awaited::Credentials(_) => {
                    requests.assign_last_to_credentials(&cx.directory().signed.credentials)
                }
            }
        }
        if let Some(delay) = self.backup_delay(awaited, replica, cx) {
            if matches!(delay, BackupDelay::UnderWay(_)) {
                self.backups.on_awaited();
            }
            let refusal = Reply::Answer(Err(Refusal::NotBackedUp(delay)));
            rpc.reply(self.log(), requester, id, refusal);
        } else if matches!(awaited, Awaited::Credentials(_)) {
            // The backup is seen to have them, whoever leads now. And an ended key must not be able to fill the log.
            rpc.reply(self.log(), requester, id, done);
        } else if let Some((leader, view)) = self.as_leader(replica, cx) {
            // A leader that has been deposed may never have seen the change.
            leader.command(Command::NoOp, &view);
            leader.withhold(requester, ResponseBody::Reply { id, reply: done });
        }
    }

    fn backup_delay(
        &self,
        awaited: &Awaited,
        replica: &Replica,
        cx: &Context,
    ) -> Option<BackupDelay> {
        let directory = cx.directory();
        if directory.store_of(cx.me).is_none() {
            // Records of credentials are in the authority's folder, from which a recovery publishes them again.
            let must_wait = matches!(awaited, Awaited::Session { .. })
                && directory.group_version() >= GroupVersion::V4;
            let behind = self
                .voter_without_endings(replica, cx)
                .filter(|_| must_wait);
            return behind.map(|server| {
                let why = format!(
                    "it has no archive, and server {server} has yet to save the change; an admin's `wrenfield confirm` \
                     does without that server"
                );
                BackupDelay::Failed(self.id, why)
            });
        } else if self.is_stored(awaited, cx) == Some(true) {
            return None;
        }
        let obstacle = (self.backups.obstacle.as_ref()).or(self.footprints.obstacle.as_ref());
        Some(match obstacle.cloned() {
            _ if backups::archive_for(cx).is_none() => BackupDelay::Paused,
            Some(why) => BackupDelay::Failed(self.id, why),
            None => BackupDelay::UnderWay(self.id),
        })
    }

    fn voter_without_endings(&self, replica: &Replica, cx: &Context) -> Option<ServerId> {
        let status = replica.status(cx.now);
        let behind = (status.followers.iter()).filter(|it| it.acked < self.endings_until);
        (behind.map(|it| it.server))
            .find(|it| status.voters.contains(it) || status.outgoing.contains(it))
    }

    fn is_stored(&self, awaited: &Awaited, cx: &Context) -> Option<bool> {
        let requests = &self.leader.as_ref()?.backup_requests;
        let (backed_up, directory) = self.backups.requests_stored(self.state.stage, cx)?;
        let stored = backed_up.min(self.footprints.requests_stored(self.state.stage, cx)?);
        Some(stored >= awaited.request_among(requests)? && awaited.is_in(directory))
    }
}

impl Awaited {
    /// Whether `directory` has all of it that any directory would.
    fn is_in(&self, directory: &Directory) -> bool {
        match self {
            Self::Session {
                session,
                is_blocked,
            } => {
                !is_blocked
                    || (directory.blocked_names).contains(SessionId::new(Prefix(0), session.0).0)
            }
            Self::Credentials(list) => directory.signed.credentials.includes(list),
        }
    }

    /// The request for a backup that follows it, unless that has yet to be made.
    fn request_among(&self, requests: &BackupRequests) -> Option<u64> {
        match self {
            Self::Session {
                session,
                is_blocked,
            } => (!is_blocked || requests.blocked.contains(session))
                .then(|| requests.awaited_by(*session)),
            Self::Credentials(list) => requests.awaited_by_credentials(list),
        }
    }
}
