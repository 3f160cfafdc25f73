//! Has the shards that are open take note of the [parts that are lost](super::state::lost_parts).
//!
//! A split leaves reports where they are. So a closed shard's leader tells its children, until each answers that it, or every
//! shard that has taken its place, has noted them.

use std::time::Duration;

use directory::{GroupVersion, LogId, Pieces, ServerId};
use keys::GroupTime;
use wire::ShardId;

use super::{
    Shard,
    state::{Stage, lost_parts::LostParts},
};
use crate::{
    context::Context,
    messages::{Call, Message},
    rpc::Rpc,
};

const TELL_EVERY: Duration = Duration::from_millis(500);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct Losses {
    /// The shard's own, and those that its parent has told of.
    known: LostParts,
    /// Since the manifest last changed.
    pub has_looked: bool,
    /// The children that have noted all of them.
    noted_by: Vec<ShardId>,
    tell_at: Duration,
}

impl Losses {
    fn add(&mut self, lost: &LostParts) {
        if !self.known.covers(lost) {
            (self.known, self.tell_at) = (self.known.with(lost), Duration::ZERO);
            self.noted_by.clear();
        }
    }
}

impl Shard {
    /// Those that an open shard's log lacks.
    pub(super) fn losses_to_note(&mut self) -> Option<LostParts> {
        if self.leader.is_none() || self.state.ledger.version < GroupVersion::V3 {
            return None;
        }
        if !std::mem::replace(&mut self.losses.has_looked, true) {
            self.losses.add(&self.state.lost_parts());
        }
        let known = &self.losses.known;
        let are_new = !known.is_empty() && !self.state.ledger.lost_parts.covers(known);
        (are_new && matches!(self.state.stage, Stage::Open { .. })).then(|| known.clone())
    }

    /// A log that has gone back may lack its last reports, which only its children can tell.
    fn children_to_tell(&self, cx: &Context) -> Vec<ShardId> {
        let has_gone_back =
            !self.state.manifest.cuts.is_empty() || cx.layout().has_given_up(self.log());
        let has_news = self.state.ledger.version >= GroupVersion::V3
            && cx.directory().group_version() >= GroupVersion::V3
            && (has_gone_back || !self.losses.known.is_empty());
        let children = self.state.stage.children().filter(|_| has_news);
        let children = children.into_iter().flatten();
        Vec::from_iter(children.filter(|it| !self.losses.noted_by.contains(it)))
    }

    pub(super) fn are_losses_noted(&mut self, cx: &Context) -> bool {
        self.losses_to_note().is_none() && self.children_to_tell(cx).is_empty()
    }

    pub(super) fn tell_children_of_losses(&mut self, cx: &Context, rpc: &mut Rpc) {
        if cx.now < self.losses.tell_at {
            return;
        }
        for child in self.children_to_tell(cx) {
            self.losses.tell_at = cx.now + TELL_EVERY;
            let call = Call::NoteLostParts {
                lost: self.losses.known.clone(),
                reports_end: self.state.reports_end(),
            };
            rpc.notify(cx, LogId::Shard(child), call);
        }
    }

    pub(super) fn on_parents_losses(
        &mut self,
        from: ServerId,
        (mut lost, reports_end): (LostParts, GroupTime),
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        lost.add(Pieces::PARTS, reports_end..self.state.inherited_until);
        self.losses.add(&lost);
        if let Some(parent) = self.state.stage.parent()
            && self
                .state
                .ledger
                .version
                .min(cx.directory().group_version())
                >= GroupVersion::V3
            && self.are_losses_noted(cx)
        {
            let child = self.id;
            rpc.send(
                from,
                Message::NotedLostParts {
                    parent,
                    child,
                    lost,
                },
            );
        }
    }

    pub fn on_losses_noted_by(&mut self, child: ShardId, lost: &LostParts, cx: &Context) {
        if lost.covers(&self.losses.known) && self.children_to_tell(cx).contains(&child) {
            self.losses.noted_by.push(child);
        }
    }
}
