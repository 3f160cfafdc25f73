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
    pub(super) fn seat(&mut self, writer: u32, part: &GatewayPart, session: &mut Session) {
        let held = session.tenure().filter(|_| session.writer() == writer);
        let is_issued = part.writer != Writer::OfBatch;
        let is_worn = session.saved_since_opening() >= REOPEN_AFTER_REPORTS
            && part.expected == Some(session.position);
        let tenure = match held {
            Some(_) if !is_issued => return,
            Some(Tenure::Claimed) if !is_worn => return,
            _ if self.ledger.version < GroupVersion::V4 => Tenure::Chosen,
            _ if is_issued || part.is_a_claim() => Tenure::Claimed,
            _ => Tenure::Chosen,
        };
        let (generation, supports) = (session.generation_for(writer, tenure), 0);
        session.open(generation, supports);
        self.draft.push(&Record::Open {
            session: part.session,
            generation,
            supports,
        });
        self.change(part.session, *session);
    }

    /// For the answer to a part whose writer, or a later one, the session had seen already.
    pub(super) fn note_sharing(
        &mut self,
        part: &GatewayPart,
        outcome: PartOutcome,
        session: &Session,
        view: &LeaderView<'_>,
    ) {
        let next = session.position.next;
        let stop = self.mail.stops().of(part.session, part.key);
        let news = match (outcome, part.expected) {
            _ if part.writer != Writer::OfBatch || self.ledger.version < GroupVersion::V4 => return,
            // Its process may start again with a later number, and repeat it.
            (PartOutcome::Fenced(rival), Some(from)) if from.next <= next => {
                Shared::at(from.next, rival)
            }
            (PartOutcome::Saved(..), None) => Shared::at(next, 0),
            // Only one process was given that position, and it has gone on since. So this is a late copy, which nobody awaits.
            (PartOutcome::Passed(_), Some(from))
                if next.saturating_sub(from.next) < session.saved_since_opening()
                    && (stop.and_then(|it| it.shared))
                        .is_none_or(|it| it.ends_before(from.next)) =>
            {
                return;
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
        let mut stop = stop.unwrap_or_else(|| Stop::before_any_report(session));
        let shared = Some(news.and(stop.shared, next));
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
    stop: Option<Stop>,
) -> bool {
    let are_from_before_its_claim = part.writer != Writer::OfBatch
        && (writer != session.writer() || repeated as u64 > session.saved_since_opening())
        && stop.is_none_or(|it| it.writer != writer);
    let is_shared = (stop.and_then(|it| it.shared)).is_some_and(|it| it.covers(writer, part));
    repeated > 0 && (are_from_before_its_claim || is_shared)
}
