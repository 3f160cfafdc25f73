//! What an erasure does to a vehicle's mailbox.

use directory::{GroupVersion, LogId, Phase};
use keys::WallTime;
use types::mail::{MAX_CLOCK_LEAD, State};
use wire::SessionId;

use super::{Leader, LeaderView};
use crate::{context::Context, shard::state::Stage};

impl Leader {
    /// Later than every letter's last change.
    pub const ALL_MAIL: WallTime = WallTime(u64::MAX);

    /// An erasure keeps its date, and later ones go by it. So a date in our future, which a wrong clock may have given
    /// to a letter, reaches no further than the last letter that has something to erase.
    pub fn capped_mail_date(
        &self,
        session: SessionId,
        given: WallTime,
        view: &LeaderView<'_>,
    ) -> WallTime {
        if given.since(view.date) <= MAX_CLOCK_LEAD {
            return given;
        }
        let letters = self.mail.boxes.letters(session).map(|(it, _)| &it.progress);
        let erasable = letters.filter(|it| it.state == State::Held || it.result.is_some());
        let last = erasable.map(|it| it.changed).max().unwrap_or_default();
        given.min(WallTime(last.0.saturating_add(1)))
    }

    /// Destroys the results and held letters that last changed `before` that date. Returns whether there were any.
    pub fn erase_mail(
        &mut self,
        session: SessionId,
        before: WallTime,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> bool {
        // A closed shard's letters are stale copies, which would otherwise keep their payloads until they expired.
        let are_stale = before > WallTime(0) && self.has_handed_over(session, cx) == Some(true);
        if are_stale {
            self.hold_mail(session, view);
        }
        let before = if are_stale { Self::ALL_MAIL } else { before };
        let changes = self.mail.boxes.erasure_of(session, before);
        if changes.is_empty() {
            return false;
        }
        (changes.into_iter()).for_each(|it| self.change_mail(it, view));
        self.back_up_for(session);
        true
    }

    /// The [`directory::Erasure::mail_before`] that has the mail's bytes purged, or 0 if they need no new erasure.
    pub fn mail_to_purge(
        &self,
        session: SessionId,
        before: WallTime,
        has_erased_any: bool,
        view: &LeaderView<'_>,
    ) -> WallTime {
        let known = view.state.manifest.erasures.mail_before(session);
        let is_new = has_erased_any || before > known && self.mail.boxes.has_had_any();
        match is_new && self.ledger.version >= GroupVersion::V3 {
            true => before.max(WallTime(known.0.saturating_add(1))),
            false => WallTime(0),
        }
    }

    /// Whether it has closed, and has pending letters that the session's child may have yet to copy.
    pub fn keeps_mail_for_a_child(&self, session: SessionId, cx: &Context) -> bool {
        self.has_handed_over(session, cx) == Some(false)
            && (self.mail.boxes.letters(session)).any(|(it, _)| it.is_pending())
    }

    /// `None` unless the shard has closed.
    fn has_handed_over(&self, session: SessionId, cx: &Context) -> Option<bool> {
        let Stage::Closed {
            bucket, children, ..
        } = self.stage
        else {
            return None;
        };
        let (layout, child) = (cx.layout(), children[bucket.half_of(session)].id);
        Some(layout.phase(child) >= Some(Phase::Open) || layout.has_given_up(LogId::Shard(child)))
    }
}
