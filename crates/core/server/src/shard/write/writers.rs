//! How a leader gives a session to a gateway's process, and notes when two may have one position.

use directory::GroupVersion;
use types::{GatewayPart, PartOutcome, Writer};

use super::leader::{Leader, LeaderView};
use crate::shard::state::{
    entry::Record,
    gateway_stops::{Stop, Stops},
    mail::Change,
    session::Session,
    writers::{Shared, Tenure},
};

/// A session counts its reports since it was opened in 16 bits, so it is opened again well before that goes round.
const REOPEN_AFTER_REPORTS: u64 = 1 << 15;

impl Leader {
    /// Makes `writer`, which is not fenced, the session's own.
    pub(super) fn seat(
        &mut self,
        writer: u32,
        part: &GatewayPart,
        session: &mut Session,
        view: &LeaderView<'_>,
    ) {
        let held = session.tenure().filter(|_| session.writer() == writer);
        let is_issued = part.writer != Writer::OfBatch;
        let is_worn = session.saved_since_opening() >= REOPEN_AFTER_REPORTS
            && part.expected == Some(session.position);
        let tenure = match held {
            Some(Tenure::Chosen) if !is_issued => return,
            Some(Tenure::Claimed) if !is_worn => return,
            Some(Tenure::Claimed) => Tenure::Claimed,
            _ if self.ledger.version < GroupVersion::V4 => Tenure::Chosen,
            _ if is_issued || part.is_a_claim() => Tenure::Claimed,
            _ => Tenure::Chosen,
        };
        // A claim leaves no note of the position that it was given, so a process that makes none needs one now.
        if (session.tenure(), tenure) == (Some(Tenure::Claimed), Tenure::Chosen)
            && session.saved_since_opening() <= GatewayPart::MAX_REPORTS as u64
            && let Some(news) = Shared::before(session.opened_at_or_before() + 1)
        {
            self.note_shared(part, news, Some(writer), session, view);
        }
        let (generation, supports) = (session.generation_for(writer, tenure), 0);
        session.open(generation, supports);
        self.draft.push(&Record::Open {
            session: part.session,
            generation,
            supports,
        });
        self.change(part.session, *session);
    }

    /// Whether `Passed` is best put off, since the part may be a late copy that nobody awaits. That answer gives out the
    /// session's position a second time, which would have a lone process doubted there. Whoever does await it sends it again.
    pub(super) fn may_be_a_late_copy(&mut self, part: &GatewayPart, session: &Session) -> bool {
        let from = part.expected.map_or(0, |it| it.next);
        let shared = (self.mail.stops().of(part.session, part.key)).and_then(|it| it.shared);
        let may_be = part.writer == Writer::OfBatch
            && session.tenure() == Some(Tenure::Chosen)
            && from >= session.opened_at_or_before()
            && shared.is_none_or(|it| it.ends_before(from));
        if !may_be || self.put_off.remove(&part.session).is_some() {
            return false;
        }
        self.put_off.insert(part.session, ());
        true
    }

    /// For the answer to a part, unless it is the first that the session has had from this gateway. `successor` is its
    /// writer, if that has just taken over.
    pub(super) fn note_sharing(
        &mut self,
        part: &GatewayPart,
        outcome: PartOutcome,
        successor: Option<u32>,
        session: &Session,
        view: &LeaderView<'_>,
    ) {
        let next = session.position.next;
        let shared = (self.mail.stops().of(part.session, part.key)).and_then(|it| it.shared);
        let news = match (outcome, part.expected) {
            _ if part.writer != Writer::OfBatch => return,
            // Its process may start again with a later number, and repeat it.
            (PartOutcome::Fenced(rival), Some(from)) if from.next <= next => {
                Shared::at(from.next, rival)
            }
            (PartOutcome::Saved(..), None) => Shared::at(next, 0),
            // A claim makes no note, but is exempt from one that has its position.
            (PartOutcome::Gap(_), _)
                if successor.is_some() && shared.is_some_and(|it| !it.ends_before(next)) =>
            {
                Shared::at(next, 0)
            }
            (
                PartOutcome::Conflict(at)
                | PartOutcome::Gap(at)
                | PartOutcome::Passed(at)
                | PartOutcome::Doubtful(at),
                _,
            ) if session.tenure() != Some(Tenure::Claimed) => Shared::at(at.next, 0),
            _ => return,
        };
        self.note_shared(part, news, successor, session, view);
    }

    pub(super) fn note_shared(
        &mut self,
        part: &GatewayPart,
        news: Shared,
        successor: Option<u32>,
        session: &Session,
        view: &LeaderView<'_>,
    ) {
        // A shard that may have forgotten a note doubts all that any could cover.
        if self.ledger.version < GroupVersion::V4 || self.may_have_forgotten_stops() {
            return;
        }
        let stop = self.mail.stops().of(part.session, part.key);
        let mut stop = stop.unwrap_or_else(|| Stop::before_any_report(session));
        // Until the gateway has gone on from an absence, it may repeat a part from before that.
        let next = session.position.next;
        let has_gone_on = { session.public_key } == Some(part.key)
            && next > stop.resumed + GatewayPart::MAX_REPORTS as u64;
        let reach = if stop.writer == 0 || has_gone_on {
            next
        } else {
            stop.at.next
        };
        let all = news.and(stop.shared, reach);
        let is_its_position = |_: &u32| !all.ends_before(next);
        let shared = Some(
            successor
                .filter(is_its_position)
                .map_or(all, |it| all.but_for(it)),
        );
        if std::mem::replace(&mut stop.shared, shared) != shared {
            self.change_mail(
                Change::Stops(Stops::one(part.session, part.key, stop)),
                view,
            );
        }
    }
}

/// Whether the session's last `repeated` reports, which `part` begins with, may only look like its own.
pub(super) fn may_be_anothers(
    (writer, part): (u32, &GatewayPart),
    repeated: usize,
    session: &Session,
    (stop, may_have_forgotten): (Option<Stop>, bool),
) -> bool {
    let is_seated = writer == session.writer();
    let is_within_tenure = is_seated && repeated as u64 <= session.saved_since_opening();
    let has_claimed =
        part.writer != Writer::OfBatch || is_seated && session.tenure() == Some(Tenure::Claimed);
    let are_from_before_its_claim =
        has_claimed && !is_within_tenure && stop.is_none_or(|it| it.writer != writer);
    let shared = stop.and_then(|it| it.shared).zip(part.expected);
    let is_shared = may_have_forgotten && !has_claimed
        || shared.is_some_and(|(it, from)| it.covers(writer, from.next, is_within_tenure));
    repeated > 0 && (are_from_before_its_claim || is_shared)
}
