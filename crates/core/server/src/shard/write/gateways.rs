//! How a leader judges a gateway's reports. As for a packet, only the session's next number is saved, and the answer is
//! withheld until that has committed.
//!
//! A hash of the gateway's name stands where the session's key would, and the number of its writer where the salt of
//! its generation would. So revocations, splits and restores treat it as any other, and a replacement only adds a [`Stop`].

use directory::{GroupVersion, ServerId};
use types::{BULK_LAG, GatewayBatch, GatewayPart, PartOutcome, ShardAnswer, Writer};
use wire::{Position, SessionId};

use super::{
    leader::{Arrival, Leader, LeaderView},
    writers::may_be_anothers,
};
use crate::{
    Answer, Dropped, Refusal,
    overload::Class,
    shard::state::{
        Command, Run,
        gateway_stops::{Stop, Stops},
        mail::Change,
        session::{Session, spoilt},
        writers::{Shared, Tenure},
    },
};

/// A new writer's number is at most the date in seconds plus this, or else the session's next. So no thief can use up the
/// numbers, and no wrong clock can leave a session with none.
const MAX_WRITER_AHEAD_S: u64 = 60;
/// In 2097. Clocks that are later still leave years of numbers to come.
const MAX_DATE_S: u64 = 0xf000_0000;

impl Leader {
    /// The answer must be withheld.
    pub(super) fn judge_gateway(
        &mut self,
        batch: &GatewayBatch,
        via: ServerId,
        view: &LeaderView<'_>,
    ) -> Result<Answer, Refusal> {
        (batch.parts.iter()).for_each(|it| view.index.prefetch(it.session));
        // A number that suits some of its sessions was once good, so it does not fail the others' parts.
        let is_bad = |part: &GatewayPart| {
            let number = part.writer.number(batch);
            let last = || self.last_writer(part, &self.session(part.session, view));
            number.is_some_and(|it| it == 0 || is_early(it, view) && it - 1 > last())
        };
        if !batch.parts.is_empty() && batch.parts.iter().all(is_bad) {
            return Err(Refusal::BadWriter(latest_number(view)));
        }
        self.update_admission(view);
        let (drafted, mut run) = (self.draft.bytes(), Vec::new());
        let judge = |part: &GatewayPart| {
            let outcome = self.judge_part(batch, part, via, &mut run, view);
            (self.refusals).note(part.session, refusal_in(outcome, view), via, view.date);
            outcome
        };
        let outcomes = batch.parts.iter().map(judge).collect();
        self.traffic.credit(via);
        if self.draft.bytes() == drafted && self.has_room(view) {
            // A leader that had been deposed could give an old position, or miss a later writer.
            self.command(Command::NoOp, view);
        }
        Ok(Answer::OfShard(ShardAnswer::Parts(outcomes)))
    }

    fn last_writer(&self, part: &GatewayPart, session: &Session) -> u32 {
        let stop = self.mail.stops().of(part.session, part.key);
        session.writer().max(stop.map_or(0, |it| it.writer))
    }

    fn judge_part(
        &mut self,
        batch: &GatewayBatch,
        part: &GatewayPart,
        via: ServerId,
        run: &mut Vec<u8>,
        view: &LeaderView<'_>,
    ) -> PartOutcome {
        let id = part.session;
        let is_too_early = part.writer != Writer::OfBatch && self.ledger.version < GroupVersion::V4;
        if !self.stage.accepts(id) || part.fault().is_some() || is_too_early {
            return PartOutcome::NOT_NOW;
        }
        let mut session = self.session(id, view);
        let mut stop = self.mail.stops().of(id, part.key);
        let last_writer = self.last_writer(part, &session);
        // With the date in it, a number is not issued again after a restore has lost the last one.
        let date_s = (view.date.0 / 1000).min(MAX_DATE_S) as u32;
        let unused = date_s.max(last_writer.saturating_add(1));
        let writer = part.writer.number(batch).unwrap_or(unused);
        let is_new_and_early = writer > last_writer && is_early(writer, view);
        let class = class_of(part);
        let may_wait = class != Class::Fresh && view.headroom.lag >= BULK_LAG;
        if may_wait || !view.headroom.fits(class, self.draft.bytes()) {
            let wait = self.admission.waitlist.join(id, view.now);
            return PartOutcome::TryAgain(wait.as_millis() as u32);
        } else if let Some(outcome) =
            self.saved_before_it_was_barred(writer, part, &session, stop, view)
        {
            if let (PartOutcome::Doubtful(at), Writer::OfBatch) = (outcome, part.writer) {
                self.note_shared(part, Shared::at(at.next, 0), None, &session, view);
            }
            return outcome;
        } else if { session.public_key } != Some(part.key) {
            return PartOutcome::NotGiven;
        } else if session.revoked || view.is_given_up {
            return PartOutcome::Revoked;
        } else if writer == 0 || is_new_and_early && writer != unused {
            // An issued one is from a history that has been lost, and a new claim replaces it.
            return match part.writer {
                Writer::OfBatch => PartOutcome::TryAgain(1000),
                Writer::Wanted | Writer::Issued(_) => PartOutcome::Fenced(last_writer),
            };
        } else if is_new_and_early && let Err(wait) = self.meter.take_early_number(id, view.now) {
            return PartOutcome::TryAgain(wait.as_millis() as u32 + 1);
        } else if writer < last_writer || writer == last_writer && part.is_a_claim() {
            let fenced = PartOutcome::Fenced(last_writer);
            self.note_sharing(part, fenced, None, &session, view);
            return fenced;
        } else if last_writer == 0
            && unsaved(part, session.position).is_ok_and(|new| new.len() < part.reports.len())
        {
            // This gateway is not known to have written, so those reports may be a tracker's that only look alike.
            return match self.may_have_forgotten_stops() {
                true => PartOutcome::Doubtful(session.position),
                false => PartOutcome::Conflict(session.position),
            };
        } else if self.is_in_doubt(id, &session, view) && !self.may_settle(id)
            || self.must_await_parent(id, |_| part.expected.map(|it| it.next), view)
        {
            return PartOutcome::NOT_NOW;
        }
        // None of the reports that a gateway finds at its first call is its own, whatever it has sent that never came.
        if last_writer == 0 && session.position.next > 0 {
            stop = Some(Stop::before_any_report(&session));
        }
        if let Some(stop) = stop.as_mut().filter(|_| session.writer() == 0) {
            (stop.resumed, stop.is_unmarked) = (session.position.next, stop.writer == 0);
            self.change_mail(Change::Stops(Stops::one(id, part.key, *stop)), view);
        }
        self.seat(writer, part, &mut session, view);
        let stop = self.mail.stops().of(id, part.key).or(stop);
        if self.is_in_doubt(id, &session, view) {
            self.settle_doubt(id, &mut session, part.expected, view);
        }
        self.raise_alarm_for_a_part(part, &session, view);
        let stop = stop.map(|it| self.allowing_for_losses(id, it, view));
        match new_reports(
            writer,
            part,
            &session,
            (stop, self.may_have_forgotten_stops()),
        ) {
            Ok(new) => self.save_part(part, new, session, (via, run), view),
            Err(PartOutcome::Passed(_)) if self.may_be_a_late_copy(part, &session) => {
                PartOutcome::TryAgain(0)
            }
            Err(mut outcome) => {
                // Its own reports may be among those that it found on its return, if its stop had been forgotten.
                let may_be_its_own = match (outcome, stop) {
                    (PartOutcome::Conflict(_), Some(stop)) => {
                        stop.at.next == 0 && part.expected.is_some_and(|it| it.next < stop.resumed)
                    }
                    (PartOutcome::Passed(_), None) => session.generation.key_replacements() > 0,
                    _ => false,
                };
                if may_be_its_own && !part.reports.is_empty() && self.may_have_forgotten_stops() {
                    outcome = PartOutcome::Doubtful(session.position);
                }
                if last_writer != 0 {
                    let successor = (writer > last_writer).then_some(writer);
                    self.note_sharing(part, outcome, successor, &session, view);
                }
                outcome
            }
        }
    }

    pub(super) fn may_have_forgotten_stops(&self) -> bool {
        self.mail.stops().may_have_forgotten() && self.ledger.version >= GroupVersion::V4
    }

    fn save_part(
        &mut self,
        part: &GatewayPart,
        new: &[bytes::Bytes],
        mut session: Session,
        (via, run): (ServerId, &mut Vec<u8>),
        view: &LeaderView<'_>,
    ) -> PartOutcome {
        let (id, class) = (part.session, class_of(part));
        if view.out_of_space {
            return PartOutcome::NOT_NOW;
        } else if let Some(wait) = self.meter.wait(id, view.now) {
            return PartOutcome::OverQuota(wait.as_millis().try_into().unwrap_or(u32::MAX));
        }
        run.clear();
        let places = part.reports.len() - new.len()..;
        // The entry's date may be a little behind the group's, and ages count back from that.
        let date = self.draft.offset().date_at(view.time);
        let made = (places.zip(new)).map(|(nth, it)| (part.making(nth, date), &it[..]));
        let (reports, count) = (Run::append_made(made, run), new.len() as u8);
        let arrival = Arrival {
            via,
            class,
            is_passing: class.is_passing(bytes_in(part), count),
            is_falling_behind: false,
        };
        self.save_reports(id, &mut session, (reports, count), arrival, view);
        self.change(id, session);
        PartOutcome::Saved(session.position, count)
    }

    /// The answer to `part`, if it repeats the last reports that `writer` saved before it lost the vehicle. A refusal would
    /// have the gateway keep them, to be sent again.
    fn saved_before_it_was_barred(
        &mut self,
        writer: u32,
        part: &GatewayPart,
        session: &Session,
        stop: Option<Stop>,
        view: &LeaderView<'_>,
    ) -> Option<PartOutcome> {
        let (id, position) = (part.session, session.position);
        let (last_writer, end, is_kept) = if { session.public_key } != Some(part.key) {
            let stop = stop.filter(|it| !it.is_unmarked)?;
            let is_kept = self.allowing_for_losses(id, stop, view).at == stop.at;
            (stop.writer, stop.at, is_kept)
        } else if session.revoked
            && stop.is_none_or(|it| across_an_absence(part, it, position).is_none())
        {
            (session.writer(), position, true)
        } else {
            return None;
        };
        let is_its_last = writer == last_writer
            && !part.reports.is_empty()
            && unsaved(part, end).is_ok_and(<[_]>::is_empty);
        if !is_its_last || view.is_given_up {
            return None;
        } else if self.must_await_parent(id, |_| part.expected.map(|it| it.next), view) {
            return Some(PartOutcome::NOT_NOW);
        }
        let first = end.next - part.reports.len() as u64;
        let may_lack_notes =
            { session.public_key } == Some(part.key) && self.may_have_forgotten_stops();
        let may_be_lost = (!is_kept || self.is_in_doubt(id, session, view))
            && (first >= position.next || self.may_lack_any_from(first, id, session, view));
        if may_be_lost
            || may_be_anothers(
                (writer, part),
                part.reports.len(),
                session,
                (stop, may_lack_notes),
            )
        {
            (self.ledger.version >= GroupVersion::V4).then_some(PartOutcome::Doubtful(end))
        } else {
            Some(PartOutcome::Saved(end, 0))
        }
    }

    /// As for a session in doubt, a stop must not vouch for reports that may have been given up since.
    fn allowing_for_losses(&self, id: SessionId, mut stop: Stop, view: &LeaderView<'_>) -> Stop {
        let (lost, applied) = (self.ledger.lost_parts.of(id), &view.state.ledger);
        let was_noted_since = stop.time <= applied.lost_parts_noted_at
            || applied.lost_parts != self.ledger.lost_parts;
        if !lost.is_empty() && lost.start.0 / 1000 <= stop.time.0 / 1000 && was_noted_since {
            stop.at = spoilt(stop.at);
        }
        stop
    }

    /// Call before a session's key is replaced.
    pub(super) fn note_where_its_gateway_stops(
        &mut self,
        id: SessionId,
        session: &Session,
        view: &LeaderView<'_>,
    ) {
        if let Some(key) = session.public_key
            && session.writer() != 0
            && (self.ledger.version >= GroupVersion::V4 || session.tenure().is_some())
        {
            // A gateway that has saved nothing since its last stop may still hold a part from before that.
            let (last, position) = (self.mail.stops().of(id, key), session.position);
            let unmoved = last.filter(|it| it.resumed == position.next);
            // The stop will speak for this writer, which did not save what came before its claim.
            let is_a_new_claim = session.tenure() == Some(Tenure::Claimed)
                && last.is_none_or(|it| it.writer != session.writer());
            let others = match session.tenure() {
                // Its notes may be among those that are forgotten.
                Some(Tenure::Chosen) if self.may_have_forgotten_stops() => {
                    Shared::before(position.next)
                }
                _ => Shared::before(session.opened_at_or_before()).filter(|_| is_a_new_claim),
            };
            let shared = last.and_then(|it| it.shared);
            let stop = Stop {
                at: unmoved.map_or(position, |it| it.at),
                time: unmoved.map_or(session.heard_from(), |it| it.time),
                writer: session.writer(),
                resumed: position.next,
                is_unmarked: session.tenure().is_none(),
                shared: others.map(|it| it.and(shared, position.next)).or(shared),
            };
            self.change_mail(Change::Stops(Stops::one(id, key, stop)), view);
        }
    }
}

/// The greatest that any session may be given. Group time stands in for the date while clocks are slow.
fn latest_number(view: &LeaderView<'_>) -> u64 {
    (view.date.0.max(view.time.0) / 1000).min(MAX_DATE_S) + MAX_WRITER_AHEAD_S
}

fn is_early(writer: u32, view: &LeaderView<'_>) -> bool {
    u64::from(writer) > latest_number(view)
}

/// What an operator is shown, as for a packet.
fn refusal_in(outcome: PartOutcome, view: &LeaderView<'_>) -> Option<Dropped> {
    match outcome {
        PartOutcome::OverQuota(_) => Some(Dropped::OverQuota),
        PartOutcome::Revoked => Some(Dropped::Revoked),
        PartOutcome::TryAgain(_) if view.out_of_space => Some(Dropped::DiskFull),
        PartOutcome::TryAgain(_) => Some(Dropped::Busy),
        // Each of these tells the gateway what to do at once, or is not about this vehicle's own gateway.
        PartOutcome::Saved(..)
        | PartOutcome::Claimed(..)
        | PartOutcome::Conflict(_)
        | PartOutcome::Gap(_)
        | PartOutcome::Passed(_)
        | PartOutcome::Doubtful(_)
        | PartOutcome::Fenced(_)
        | PartOutcome::NotGiven => None,
    }
}

fn bytes_in(part: &GatewayPart) -> usize {
    part.reports.iter().map(|it| it.len()).sum()
}

fn class_of(part: &GatewayPart) -> Class {
    Class::of(bytes_in(part), part.reports.len() as u8, None)
}

/// The reports of `part` that are to be saved, or else its answer.
fn new_reports<'a>(
    writer: u32,
    part: &'a GatewayPart,
    session: &Session,
    known @ (stop, _): (Option<Stop>, bool),
) -> Result<&'a [bytes::Bytes], PartOutcome> {
    let position = session.position;
    let is_doubtful = |repeated| may_be_anothers((writer, part), repeated, session, known);
    if part.writer == Writer::Wanted {
        return Err(PartOutcome::Claimed(writer, position));
    }
    match stop.and_then(|it| across_an_absence(part, it, position)) {
        Some(PartOutcome::Saved(end, _)) if is_doubtful(part.reports.len()) => {
            Err(PartOutcome::Doubtful(end))
        }
        Some(outcome) => Err(outcome),
        None => match unsaved(part, position)? {
            new if is_doubtful(part.reports.len() - new.len()) => {
                Err(PartOutcome::Doubtful(position))
            }
            [] => Err(PartOutcome::Saved(position, 0)),
            new => Ok(new),
        },
    }
}

/// The answer to a part that begins before the end of what others saved while its gateway did not have the vehicle.
fn across_an_absence(part: &GatewayPart, stop: Stop, position: Position) -> Option<PartOutcome> {
    let first = part.expected.filter(|it| *it != position)?.next;
    if first.max(stop.at.next) >= stop.resumed {
        return None;
    }
    Some(match unsaved(part, stop.at) {
        _ if first >= stop.at.next => PartOutcome::Conflict(position),
        Ok([]) => PartOutcome::Saved(stop.at, 0),
        Ok(_) | Err(PartOutcome::Passed(_)) => PartOutcome::Passed(stop.at),
        Err(_) => PartOutcome::Conflict(position),
    })
}

/// The reports of `part` that follow `position`, if those before them are the very ones that the session has.
fn unsaved(part: &GatewayPart, position: Position) -> Result<&[bytes::Bytes], PartOutcome> {
    let expected = part.expected.unwrap_or(position);
    let saved = (position.next.checked_sub(expected.next)).ok_or(PartOutcome::Gap(position))?;
    let halves = usize::try_from(saved).ok();
    let halves = halves.and_then(|it| part.reports.split_at_checked(it));
    let (saved, new) = halves.ok_or(PartOutcome::Passed(position))?;
    match saved.iter().fold(expected, |before, it| before.after(it)) == position {
        true => Ok(new),
        false => Err(PartOutcome::Conflict(position)),
    }
}
