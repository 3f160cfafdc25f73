//! The operator's list of endings, which outlasts every disk and needs no store.
//!
//! A command asks the shard what it has ended of a session, and adds that to the list. An unsafe recovery names the shards
//! that the list concerns. Those [owe their endings](super::endings) until they have been given it.

use directory::GroupVersion;
use replication::Replica;
use types::{Ending, Erased, KeyRecord, ShardAnswer};
use wire::SessionId;

use super::{
    Shard,
    write::leader::{Leader, LeaderView},
};
use crate::{
    Answer,
    context::Context,
    messages::{Reply, Requester, ResponseBody},
    rpc::Rpc,
};

impl Shard {
    /// The list ends with a call that has no `endings`, which is done once the shard serves again.
    pub(super) fn take_listed_endings(
        &mut self,
        (recovery, endings): (u8, &[Ending]),
        (requester, id): (Requester, u64),
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        let reply = |is_done| Reply::Answer(Ok(Answer::OfShard(ShardAnswer::Repeated(is_done))));
        let (ledger, layout) = (&self.state.ledger, cx.layout());
        // A shard that an earlier recovery has named may have lost nothing in this one, and then never counts it.
        let is_spared =
            layout.unsafe_recoveries.count >= recovery && layout.lost_holders(self.log()).is_none();
        let is_ready = is_spared || ledger.unsafe_recoveries() >= recovery;
        if !is_ready || ledger.unsafe_recoveries() > recovery || !ledger.owes_endings() {
            let is_done = is_ready && !ledger.owes_endings();
            return rpc.reply(self.log(), requester, id, reply(is_done));
        }
        // The backup comes first, or a purge of our copies could overtake the segments that it has archived.
        if self.replay.awaits_the_list {
            self.replay.has_the_list |= endings.is_empty();
            if let Some((leader, view)) = self.as_leader(replica, cx)
                && !endings.is_empty()
                && leader.has_room(&view)
            {
                (endings.iter()).for_each(|it| leader.repeat_ending(it, &view, cx));
                let reply = reply(true);
                return leader.withhold(requester, ResponseBody::Reply { id, reply });
            }
        }
        rpc.reply(self.log(), requester, id, reply(false));
    }
}

impl Leader {
    /// `None` if the caller must try again.
    pub(super) fn ending_of(
        &self,
        id: SessionId,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Reply> {
        if !self.stage.accepts(id) || self.ledger.version < GroupVersion::V4 {
            return None;
        }
        let (session, erasures) = (self.session(id, view), &view.state.manifest.erasures);
        let erased =
            (erasures.of(id).last()).map(|&it| view.state.as_listed(it, session.position.next));
        let ending = Ending {
            group: cx.directory().group,
            recovery: self.ledger.unsafe_recoveries(),
            at: view.time,
            key: KeyRecord {
                session: id,
                name: view.index.name(id).and_then(|it| it.parse().ok()),
                public_key: session.public_key,
                key_serial: session.generation.key_replacements(),
                revoked: session.revoked,
                replacements: self.ledger.workshops.of(id).to_vec(),
            },
            erased,
        };
        Some(Reply::Answer(Ok(Answer::OfShard(ShardAnswer::Ending(
            ending.into(),
        )))))
    }

    /// Only a log that has given out no number since can take it. One that has gone on after an earlier recovery, or
    /// after a blackout that followed it, either has it or is of another history.
    fn repeat_ending(&mut self, ending: &Ending, view: &LeaderView<'_>, cx: &Context) {
        let since = ending.at..view.state.reports_end();
        let has_gone_on = ending.recovery < self.ledger.endings_repeated
            || (view.state.calendar.blackouts().iter()).any(|it| since.contains(&it.end));
        if ending.group == cx.directory().group
            && self.stage.has_had(ending.key.session)
            && !has_gone_on
        {
            self.reinstate(&ending.key, view);
            if let Some(Erased { erasure, .. }) = ending
                .erased
                .filter(|it| it.erasure.session == ending.key.session)
            {
                self.repeat_erasure(&erasure, view, cx);
            }
        }
    }
}
