//! Has the shards that are open take note of the [parts that are lost](super::state::lost_parts).
//!
//! A split leaves reports where they are. So a closed shard's leader tells its children, until each answers that it, or every
//! shard that has taken its place, has noted them.
//!
//! An unsafe recovery gives parts up only once it has every holder's inventory, and vehicles are retrying all that time. So a
//! shard that has lost three servers first *takes stock* of what it and its ancestors have left.
//!
//! A child that had no leader, or is cut off, has been told nothing. So its leader keeps asking its parent, and vouches for
//! an ancestor's reports only while it has a recent answer.

use std::time::Duration;

use directory::{GroupVersion, LogId, Pieces, SPARE_REPLICAS, ServerId};
use keys::GroupTime;
use replication::Replica;
use wire::ShardId;

use super::{
    Shard,
    history_driver::history_view,
    state::{Stage, lost_parts::LostParts},
};
use crate::{
    context::Context,
    messages::{Call, Message},
    rpc::Rpc,
};

const TELL_EVERY: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long a parent's answer stands. It outlasts the election of a new leader there, so a failover holds up no vehicle.
const ANSWER_STANDS_FOR: Duration = Duration::from_secs(5);
/// After this, whatever a silent holder or ancestor may have is taken to be lost. That costs only repeated reports.
const TAKE_STOCK_WITHIN: Duration = Duration::from_secs(5);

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
    stock: Stock,
    /// From its parent's last answer, or its handover.
    may_vouch_until: Duration,
    ask_at: Duration,
}

#[derive(Default)]
struct Stock {
    begun_at: Option<Duration>,
    has_heard_parent: bool,
    is_taken: bool,
}

/// Until its repair has ended.
fn has_lost_most_holders(shard: ShardId, cx: &Context) -> bool {
    let abandoned = &cx.layout().unsafe_recoveries.servers;
    !abandoned.is_empty()
        && (cx.layout().placement(LogId::Shard(shard)))
            .is_some_and(|it| it.holders.intersection(abandoned).count() > SPARE_REPLICAS)
}

fn line_has_lost_most_holders(shard: ShardId, cx: &Context) -> bool {
    (cx.layout().ancestry(shard)).any(|it| has_lost_most_holders(it, cx))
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
    pub(super) fn is_taking_stock(&self, cx: &Context) -> bool {
        // An open shard that has kept its quorum goes on serving, whatever has befallen its ancestors.
        let ledger = &self.state.ledger;
        let is_due = || {
            ledger.version >= GroupVersion::V3
                && line_has_lost_most_holders(self.id, cx)
                && (self.state.stage.children().is_some()
                    || has_lost_most_holders(self.id, cx)
                    || ledger.unsafe_recoveries() == cx.layout().unsafe_recoveries.count)
        };
        // With little history, its repair may end first.
        !self.losses.stock.is_taken && (self.losses.stock.begun_at.is_some() || is_due())
    }

    pub(super) fn awaits_parent(&self, cx: &Context) -> bool {
        cx.now >= self.losses.may_vouch_until && self.depends_on_parent(cx)
    }

    fn depends_on_parent(&self, cx: &Context) -> bool {
        // One that has been given up may have forgotten its children.
        let can_answer = |it| {
            cx.layout().shards.contains_key(&it) && !cx.layout().has_given_up(LogId::Shard(it))
        };
        self.state.inherited_until > GroupTime(0)
            && (self.state.stage.parent()).is_some_and(can_answer)
    }

    pub(super) fn ask_parent_for_losses(&mut self, cx: &Context, rpc: &mut Rpc) {
        if self.is_importing() {
            self.losses.may_vouch_until = cx.now + ANSWER_STANDS_FOR;
        }
        let stock = &self.losses.stock;
        let is_for_stock = stock.begun_at.is_some() && !stock.is_taken && !stock.has_heard_parent;
        if let Some(parent) = self.state.stage.parent()
            && (is_for_stock || self.depends_on_parent(cx))
            && cx.now >= self.losses.ask_at
        {
            let is_waiting = is_for_stock || self.awaits_parent(cx);
            self.losses.ask_at = cx.now + if is_waiting { TELL_EVERY } else { ASK_EVERY };
            rpc.notify(cx, LogId::Shard(parent), Call::AskForLostParts(self.id));
        }
    }

    pub(super) fn take_stock(&mut self, replica: &Replica, cx: &Context) {
        if replica.is_short() || self.is_importing() {
            self.losses.stock = Stock::default();
            return;
        } else if !self.is_taking_stock(cx) {
            return;
        }
        let (state, stock) = (&self.state, &mut self.losses.stock);
        let has_waited = cx.now >= *stock.begun_at.get_or_insert(cx.now) + TAKE_STOCK_WITHIN;
        let awaits_parent = state.stage.parent().is_some() && !stock.has_heard_parent;
        let view = history_view(state, &self.memtable, replica, cx);
        if let Some(missing) = self.history.missing(&view, has_waited)
            && (has_waited || !awaits_parent)
        {
            let mut lost = LostParts::default();
            for (segment, parts) in missing {
                lost.add(parts, state.positions_of(segment));
            }
            if awaits_parent {
                lost.add(Pieces::PARTS, GroupTime(0)..state.inherited_until);
            }
            stock.is_taken = true;
            self.losses.add(&lost);
        }
    }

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
            && (has_gone_back || !self.losses.known.is_empty());
        let children = self.state.stage.children().filter(|_| has_news);
        let children = children.into_iter().flatten();
        Vec::from_iter(children.filter(|it| !self.losses.noted_by.contains(it)))
    }

    pub(super) fn are_losses_noted(&mut self, cx: &Context) -> bool {
        self.losses_to_note().is_none() && self.children_to_tell(cx).is_empty()
    }

    pub(super) fn tell_children_of_losses(&mut self, cx: &Context, rpc: &mut Rpc) {
        if cx.now < self.losses.tell_at || self.is_taking_stock(cx) {
            return;
        }
        for child in self.children_to_tell(cx) {
            self.losses.tell_at = cx.now + TELL_EVERY;
            self.tell_of_losses(child, cx, rpc);
        }
    }

    pub(super) fn tell_of_losses(&self, child: ShardId, cx: &Context, rpc: &mut Rpc) {
        let is_a_child = (self.state.stage.children()).is_some_and(|it| it.contains(&child));
        let knows_all =
            self.losses.has_looked && !self.is_taking_stock(cx) && !self.awaits_parent(cx);
        if is_a_child && knows_all {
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
        self.losses.stock.has_heard_parent = true;
        self.losses.may_vouch_until = cx.now + ANSWER_STANDS_FOR;
        self.losses.add(&lost);
        if let Some(parent) = self.state.stage.parent()
            && self.state.ledger.version >= GroupVersion::V3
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
