//! How a leader keeps a session that is [in doubt](crate::shard::state::lost_parts) from erasing a report that is lost.
//!
//! Its vehicle must handshake, and is welcomed with a [spoilt](spoilt) hash. That matches nothing, so the vehicle says where
//! it stands. If it holds no report that may be lost, the session keeps its hash. Otherwise it takes the spoilt one, and the
//! vehicle sends what it holds under new numbers. Nothing is saved before that, so a later report ends the doubt for good.

use types::GatewayPart;
use wire::{Position, SessionId};

use super::{
    BySession,
    leader::{Leader, LeaderView},
};
use crate::shard::state::{
    Command,
    entry::Record,
    lost_parts::LostParts,
    session::{Session, spoilt},
};

/// How far each session in doubt has got with this leader. The next one begins again with those that have yet to report.
pub(super) type Doubts = BySession<Progress>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Progress {
    Welcomed,
    Settled,
}

impl Leader {
    pub fn note_lost_parts(&mut self, lost: &LostParts, view: &LeaderView<'_>) {
        if !self.ledger.lost_parts.covers(lost) {
            self.command(Command::NoteLostParts(lost.clone()), view);
            self.doubts = Doubts::default();
            self.back_up_soon();
        }
    }

    #[inline]
    pub(super) fn is_in_doubt(
        &self,
        id: SessionId,
        session: &Session,
        view: &LeaderView<'_>,
    ) -> bool {
        let (lost, applied) = (self.ledger.lost_parts.of(id), &view.state.ledger);
        !lost.is_empty()
            && session.position.next > 0
            && lost.start <= session.heard_by()
            && (session.heard_from() <= applied.lost_parts_noted_at
                || applied.lost_parts != self.ledger.lost_parts)
            && self.doubts.get(&id) != Some(&Progress::Settled)
    }

    /// Whether an answer could confirm an ancestor's report, of whose loss the shard may not have heard. That is the
    /// session's last, or the first that the sender is `repeating`.
    #[inline]
    pub(super) fn must_await_parent(
        &self,
        id: SessionId,
        repeating: impl FnOnce(u64) -> Option<u64>,
        view: &LeaderView<'_>,
    ) -> bool {
        view.awaits_parent && {
            let next = self.session(id, view).position.next;
            let first = repeating(next).into_iter().chain(next.checked_sub(1)).min();
            first.is_some_and(|it| it < view.index.inherited(id, view.memtable))
        }
    }

    /// A vehicle may erase by a welcome's position too.
    pub(super) fn position_to_welcome(
        &mut self,
        id: SessionId,
        session: &Session,
        view: &LeaderView<'_>,
    ) -> Position {
        if !self.is_in_doubt(id, session, view) {
            return session.position;
        }
        self.doubts.insert(id, Progress::Welcomed);
        spoilt(session.position)
    }

    /// Whether the first packet of a new ticket can settle the doubt.
    pub(super) fn may_settle_on_opening(&self, id: SessionId) -> bool {
        self.doubts.contains_key(&id) && self.may_settle(id)
    }

    /// The index takes the leader's latest hash for the reports that it applies, which must not be spoilt too early.
    pub(super) fn may_settle(&self, id: SessionId) -> bool {
        self.changes.get(id).is_none()
    }

    /// The sender holds no report before `acknowledged`. One that does not say may hold any.
    #[cold]
    pub(super) fn settle_doubt(
        &mut self,
        id: SessionId,
        session: &mut Session,
        acknowledged: Option<Position>,
        view: &LeaderView<'_>,
    ) {
        self.doubts.insert(id, Progress::Settled);
        let acknowledged = acknowledged.filter(|it| *it != GatewayPart::CLAIM);
        let first_held = acknowledged.map_or(0, |it| it.next);
        // A vehicle that had no position may have taken the welcome's.
        if acknowledged == Some(spoilt(session.position))
            || self.may_lack_any_from(first_held, id, session, view)
        {
            session.position = spoilt(session.position);
            self.draft.push(&Record::SpoilHash { session: id });
            self.change(id, *session);
        }
    }

    pub(super) fn may_lack_any_from(
        &self,
        seq: u64,
        id: SessionId,
        session: &Session,
        view: &LeaderView<'_>,
    ) -> bool {
        let next = session.position.next;
        if seq >= next {
            return false;
        }
        let (recent, _) = view.index.read(id, seq..seq + 1, view.memtable);
        let if_last = (seq + 1 == next).then(|| session.heard_from());
        let saved_at = recent.first().map(|it| it.position).or(if_last);
        saved_at.is_none_or(|it| it < self.ledger.lost_parts.of(id).end)
    }
}
