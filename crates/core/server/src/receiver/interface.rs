//! What a receiver is told, and where it puts its results.

use std::{sync::Arc, time::Duration};

use directory::{Directory, LogId, ServerId};
use keys::{GroupSecret, GroupTime, Keyring, Responder};
use wire::{SessionId, ShardId};

use crate::{Counters, Replies, context::Redirects};

#[derive(Clone, Copy, Default)]
pub(crate) struct Now {
    pub monotonic: Duration,
    /// `None` until the server has learnt it.
    pub group: Option<GroupTime>,
}

pub(crate) struct Output<'a> {
    pub replies: &'a mut Replies,
    pub counters: &'a mut Counters,
}

impl<'a> Output<'a> {
    pub fn new(replies: &'a mut Replies, counters: &'a mut Counters) -> Self {
        Self { replies, counters }
    }
}

/// All that a receiver knows of the group.
#[derive(Clone)]
pub(crate) struct Config {
    pub me: ServerId,
    pub directory: Arc<Directory>,
    pub redirects: Redirects,
    /// `None` while this server lacks the secret of its seeds' series.
    pub secret: Option<GroupSecret>,
}

impl Config {
    /// A prefix that has no shard yet may be about to, so its root is asked.
    #[inline]
    pub(super) fn shard_of(&self, session: SessionId) -> ShardId {
        let shard = self.redirects.shard_of(session, &self.directory.layout);
        shard.unwrap_or(session.prefix().root())
    }

    pub(super) fn has_closed(&self, shard: ShardId) -> bool {
        self.redirects.has_closed(shard, &self.directory.layout)
    }

    /// Whether the shard's home is this server's site.
    pub(super) fn is_near(&self, shard: ShardId) -> bool {
        let layout = &self.directory.layout;
        let home = layout.placement(LogId::Shard(shard)).map(|it| it.home);
        home == layout.members.get(&self.me).map(|me| me.site)
    }

    pub(super) fn keys(&self) -> Option<(Arc<Keyring>, Responder)> {
        let Directory {
            seeds,
            schedule,
            signed,
            ..
        } = &*self.directory;
        let secret = self.secret.as_ref()?;
        // Retired roots and revoked delegates too: their vehicles that were registered in time go on working.
        let issuers = self
            .directory
            .roots()
            .so_far()
            .map(|(_, root)| root)
            .chain(signed.credentials.certifiers_of_vehicles())
            .collect();
        Some((
            Arc::new(Keyring::new(secret, seeds, *schedule)),
            Responder::trusting(secret, seeds, issuers, signed.rollovers.clone()),
        ))
    }
}
