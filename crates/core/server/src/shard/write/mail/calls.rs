//! What a leader does with mailboxes for senders, readers and operators.

use std::time::Duration;

use directory::{Bucket, Directory, GroupVersion};
use keys::GroupTime;
use types::mail::{
    Action, Answer, Cursor, MAX_CLOCK_LEAD, MAX_LIFE, MAX_PENDING, MAX_PENDING_OF_ALL,
    MAX_VEHICLES_IN_A_CALL, Outcome, Reading, Refused, Request, Sending, State, last_change_before,
};
use wire::{CommandId, SessionId};

use super::{Leader, LeaderView, MAX_BYTES_FOR_CANCELS, Standing, standing};
use crate::{
    context::Context,
    messages::Reply,
    shard::state::{
        Command, Stage,
        mail::{Batch, Change, Letter, Mailbox, Mailboxes, PENDING_LETTER_BYTES, Step},
        spent_ids::Fate,
    },
};

/// Of the feed. With the longest results, that is about 200 kB.
const CHANGES_A_PAGE: usize = 500;

/// Which of a mailbox's letters a call concerns.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    id: Option<CommandId>,
    only_from: Option<&'a str>,
}

impl Wanted<'_> {
    fn includes(self, Batch { heading, .. }: &Batch) -> bool {
        self.id.is_none_or(|it| it == heading.id)
            && self.only_from.is_none_or(|it| it == heading.sender.name)
    }
}

/// What to do with a command for one vehicle.
enum Admission {
    /// The mailbox has it already.
    Repeat,
    New,
}

impl Leader {
    /// The reply must be withheld. With none, the caller calls again.
    pub(in crate::shard::write) fn serve_mail(
        &mut self,
        request: &Request,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Reply> {
        let mut own = request.vehicles();
        if own.len() > MAX_VEHICLES_IN_A_CALL {
            return None;
        }
        own.retain(|it| self.stage.accepts(*it));
        own.iter().for_each(|it| self.tidy_mailbox(*it, view, cx));
        let is_a_look = matches!(
            request,
            Request::Act {
                action: Action::Look,
                ..
            }
        );
        let unsure_since = is_a_look.then(|| self.unsure_since(&own, view)).flatten();
        let mut fetched = Vec::new();
        let outcomes = match request {
            Request::Relay { gateway, errands } => {
                let answer = self.relay(gateway, errands, view, cx)?;
                fetched = answer.fetched;
                answer.outcomes
            }
            Request::Send(sending) => self.send(sending, view, cx)?,
            Request::Act {
                action,
                id,
                only_from,
                ..
            } => {
                let (id, only_from) = (*id, only_from.as_deref());
                let doubts = (self.end_of_doubt(view), cx.directory().founded_on());
                let wanted = Wanted { id, only_from };
                let act = |it| self.act(it, *action, wanted, doubts, view);
                own.into_iter().map(act).collect()
            }
            Request::Follow { cursor, .. }
                if cursor.lacks_its_history(cx.directory())
                    && (self.last_loss(view).is_some()
                        || cx.layout().unsafe_recoveries.count > 0) =>
            {
                return Some(Reply::Answer(Err(crate::Refusal::ForeignCursor)));
            }
            Request::Follow {
                cursor,
                only_from,
                gateway,
            } => {
                let (id, only_from) = (None, only_from.as_deref());
                let mut page = self.follow(*cursor, Wanted { id, only_from }, view, cx)?;
                if let Some(gateway) = gateway {
                    self.note_gateway(gateway, view)?;
                    self.cut_down_for(gateway, &mut page, view);
                }
                return Some(Reply::Answer(Ok(crate::Answer::Mail(page))));
            }
        };
        // A leader that had been deposed would know nothing of what its successor had done.
        if self.draft.is_empty() {
            self.command(Command::NoOp, view);
        }
        let directory = cx.directory();
        let is_making_room = outcomes
            .iter()
            .any(|it| it.refused == Some(Refused::NoRoom))
            && directory.autosplit.enabled
            && self.needs_a_split_for_mail(view.index);
        Some(Reply::Answer(Ok(crate::Answer::Mail(Answer {
            never_fetched: self.never_fetched(&outcomes, view, directory),
            is_making_room,
            fetched,
            outcomes,
            unsure_since,
            ..Answer::default()
        }))))
    }

    fn send(
        &mut self,
        sending: &Sending,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Vec<Outcome>> {
        let Sending {
            heading, payload, ..
        } = sending;
        heading.with(payload).check().ok()?;
        let for_all = match standing(&heading.sender, cx.directory()) {
            Standing::Unknown => return None,
            Standing::Ended => Some(Refused::SenderRevoked),
            _ if heading.expires <= view.date => Some(Refused::Expired),
            _ if heading.issued.since(view.date) > MAX_CLOCK_LEAD
                || heading.expires.since(view.date) > MAX_LIFE + MAX_CLOCK_LEAD =>
            {
                Some(Refused::TooFarAhead)
            }
            _ if view.out_of_space => Some(Refused::NoRoom),
            _ => None,
        };
        let mut bytes = Batch::bytes_of(heading, payload);
        let has_room = self.room_for(&heading.sender.name, cx.directory());
        let (mut new, mut refusals) = (Vec::new(), Vec::new());
        for &(session, signature) in &sending.vehicles {
            if !self.stage.accepts(session) {
                continue;
            }
            let refused = match self.admit_letter(session, sending, view) {
                Ok(Admission::Repeat) => None,
                Err(refused) => Some(refused),
                Ok(Admission::New) if for_all.is_some() => for_all,
                Ok(Admission::New) if !has_room(bytes) => Some(Refused::NoRoom),
                Ok(Admission::New) => {
                    bytes += PENDING_LETTER_BYTES;
                    new.push((session, signature));
                    None
                }
            };
            refusals.push((session, refused));
        }
        drop(has_room);
        if !new.is_empty() {
            let sessions = Vec::from_iter(new.iter().map(|it| it.0));
            let accepted = Sending {
                heading: heading.clone(),
                payload: payload.clone(),
                vehicles: new,
            };
            self.note_the_upgrade(view, cx.directory());
            self.change_mail(Change::Accept(accepted), view);
            self.begin_tally(heading, view, cx.directory());
            let may_have_been_lost = heading.issued < self.date_of_last_loss(view);
            for session in sessions {
                self.settle_newest(session, &heading.setting, may_have_been_lost, view);
            }
        }
        let wanted = Wanted {
            id: Some(heading.id),
            only_from: Some(&heading.sender.name),
        };
        let outcome = |(session, refused): (_, Option<Refused>)| {
            let too_old = || {
                self.was_overtaken(session, heading.id)
                    .then_some(Refused::TooOld)
            };
            self.outcome(session, wanted, refused.or_else(too_old))
        };
        Some(refusals.into_iter().map(outcome).collect())
    }

    /// Whether it is a setting that was replaced by one which the mailbox had taken before it.
    fn was_overtaken(&self, session: SessionId, id: CommandId) -> bool {
        let mut from_it = self
            .mail
            .boxes
            .letters(session)
            .skip_while(|(_, it)| it.heading.id != id);
        from_it.next().is_some_and(|(letter, batch)| {
            let is_its_cause = |(later, its): (&Letter, &Batch)| {
                its.heading.setting == batch.heading.setting && later.batch < letter.change
            };
            // Group version 2 has no mark, so it goes by the letter's numbers, which a restore changes.
            letter.is_overtaken
                || letter.progress.state == State::Replaced
                    && letter.changed_at() == letter.accepted_at()
                    && !from_it.any(is_its_cause)
        })
    }

    fn admit_letter(
        &self,
        id: SessionId,
        Sending { heading, .. }: &Sending,
        view: &LeaderView<'_>,
    ) -> Result<Admission, Refused> {
        let (letters, session) = (self.mail.boxes.letters(id), self.session(id, view));
        let stays = |(letter, batch): &(&Letter, &Batch)| {
            letter.is_pending()
                && view.date < batch.heading.expires
                && !is_replaceable(letter, batch, &heading.setting)
        };
        let first_issued = self
            .mail
            .boxes
            .marks
            .first_issued(heading.id, view.sure_date());
        let issued = first_issued.map_or(heading.issued, |it| it.min(heading.issued));
        let may_have_had_it = |it: &Mailbox| {
            issued <= it.forgotten.0 && !view.outdates_a_misdated(issued, it.forgotten.0)
                || it.has_spent(heading, view.sure_date())
        };
        if let Some((_, it)) = letters.clone().find(|(_, it)| it.heading.id == heading.id) {
            // Nothing shows whose command that result is of, or what it said.
            if it.has_no_sender() {
                return Err(Refused::TooOld);
            }
            let is_same = it.heading.fingerprint == heading.fingerprint
                && it.heading.sender.name == heading.sender.name;
            is_same.then_some(Admission::Repeat).ok_or(Refused::IdTaken)
        } else if !session.is_a_vehicles() {
            Err(Refused::UnknownVehicle)
        } else if session.revoked {
            Err(Refused::VehicleRevoked)
        } else if self.mail.boxes.of(id).is_some_and(may_have_had_it) {
            Err(Refused::TooOld)
        } else if is_full_for(&heading.sender.name, letters.filter(stays)) {
            Err(Refused::MailboxFull)
        } else {
            Ok(Admission::New)
        }
    }

    /// Holds the letter that has just been accepted if it `may_have_been_lost`, and ends the values that are outdated.
    fn settle_newest(
        &mut self,
        session: SessionId,
        setting: &str,
        may_have_been_lost: bool,
        view: &LeaderView<'_>,
    ) {
        let outdated = self.outdated_values(session, setting, view);
        let newest = self
            .mail
            .boxes
            .letters(session)
            .next_back()
            .expect("it has one")
            .0
            .batch;
        if may_have_been_lost {
            let may_have_arrived = true;
            self.take_step(session, newest, Step::Hold { may_have_arrived }, view);
        }
        let can_overtake = !may_have_been_lost || self.ledger.version >= GroupVersion::V4;
        for batch in outdated {
            let step = match batch == newest && can_overtake {
                true => Step::Overtake(()),
                false => Step::End(State::Replaced),
            };
            self.take_step(session, batch, step, view);
        }
    }

    /// The value that was signed last stands, so that a call which comes late cannot undo a later one.
    fn outdated_values(&self, session: SessionId, name: &str, view: &LeaderView<'_>) -> Vec<u64> {
        if name.is_empty() {
            return Vec::new();
        }
        let letters = self.mail.boxes.letters(session);
        let counts = letters.clone().filter(|(letter, batch)| {
            batch.heading.setting == name
                && (letter.is_pending() || letter.progress.may_have_arrived)
        });
        let newest = letters.clone().next_back().map(|it| it.1.heading.issued);
        let is_misdated = |issued| newest.is_some_and(|it| view.outdates_a_misdated(it, issued));
        let latest = counts
            .filter(|(_, it)| !is_misdated(it.heading.issued))
            .max_by_key(|(_, it)| it.heading.issued)
            .map(|it| it.0.batch);
        let replaced = letters.filter(|(letter, batch)| {
            Some(letter.batch) != latest && is_replaceable(letter, batch, name)
        });
        replaced.map(|it| it.0.batch).collect()
    }

    fn act(
        &mut self,
        session: SessionId,
        action: Action,
        wanted: Wanted<'_>,
        (end_of_doubt, founded_on): (GroupTime, GroupVersion),
        view: &LeaderView<'_>,
    ) -> Outcome {
        let letters = self.mail.boxes.letters(session);
        let letters = letters.filter(|(letter, batch)| {
            wanted.includes(batch) && (wanted.id.is_some() || letter.is_pending())
        });
        // The id of a letter that has ended in another way would not be kept for as long as a cancelled one's.
        let binds = |it: &Letter| {
            it.is_pending() || it.progress.may_have_arrived || it.progress.state == State::Cancelled
        };
        let to_bar = (wanted.id).filter(|_| {
            matches!(action, Action::Cancel | Action::Abandon)
                && !letters.clone().any(|it| binds(it.0))
        });
        let may_have_arrived = |it: &Letter| {
            it.progress.may_have_arrived
                || it.accepted_at() < end_of_doubt && it.progress.state != State::Cancelled
        };
        let letters = Vec::from_iter(letters.map(|(it, _)| (it.batch, may_have_arrived(it))));
        let known = self.session(session, view);
        let unknown = wanted.id.filter(|_| letters.is_empty());
        let mailbox = self.mail.boxes.of(session);
        let may_have_arrived = match unknown {
            Some(id)
                if mailbox
                    .is_some_and(|it| it.may_have_offered(id, view.sure_date(), founded_on)) =>
            {
                true
            }
            Some(id)
                if mailbox
                    .is_some_and(|it| it.spent.has(id, Fate::Cancelled, view.sure_date())) =>
            {
                false
            }
            Some(_) => view.measured_until < end_of_doubt,
            None => letters.iter().any(|it| it.1),
        };
        let is_full = self.mail.boxes.totals().bytes > MAX_BYTES_FOR_CANCELS;
        let refused = match action {
            _ if !known.is_a_vehicles() => Some(Refused::UnknownVehicle),
            Action::Cancel if may_have_arrived => Some(Refused::MayHaveArrived),
            _ if to_bar.is_some() && is_full => Some(Refused::NoRoom),
            _ => unknown.map(|_| Refused::NoSuchCommand),
        };
        if let Some(id) = to_bar.filter(|_| known.is_a_vehicles() && !is_full) {
            self.bar_id(session, id, wanted.only_from, view);
        }
        for &(batch, may_have_arrived) in &letters {
            let step = match action {
                Action::Look => break,
                Action::Cancel if may_have_arrived => continue,
                Action::Cancel | Action::Abandon => {
                    // So that one which only a lost history can have offered ends as abandoned.
                    if may_have_arrived {
                        self.presume_offered(session, batch, view);
                    }
                    Step::End(State::Cancelled)
                }
                Action::Release => Step::Release,
            };
            self.take_step(session, batch, step, view);
        }
        let mut outcome = self.outcome(session, wanted, refused);
        // Or a call for many vehicles would be answered with all their histories.
        if action != Action::Look {
            let boxes = self.mail.boxes.letters(session);
            let concerned =
                boxes.filter(|(it, _)| letters.iter().any(|(batch, _)| *batch == it.batch));
            outcome.commands = concerned.map(Mailboxes::status).collect();
        }
        outcome
    }

    fn outcome(&self, session: SessionId, wanted: Wanted<'_>, refused: Option<Refused>) -> Outcome {
        let letters = self.mail.boxes.letters(session);
        let letters = letters.filter(|(_, it)| wanted.includes(it));
        Outcome {
            session,
            commands: letters.map(Mailboxes::status).collect(),
            refused,
        }
    }

    /// A cursor from before a loss begins again, since the changes after that may have lower numbers than those it read.
    fn in_this_history(
        &self,
        mut cursor: Cursor,
        bucket: Bucket,
        view: &LeaderView<'_>,
        directory: &Directory,
    ) -> Cursor {
        let now = last_change_before(view.time.max(view.state.time) + Duration::from_millis(1));
        let ours = Reading::new(bucket, directory);
        let is_from_before_a_loss = match cursor.reading {
            Some(it) => it.is_from_before_a_loss(directory),
            None => cursor.after > now.max(self.mail.boxes.last_change()),
        };
        if is_from_before_a_loss {
            let is_the_loss_ours = cursor.reading.is_none_or(|it| {
                it.history != ours.history || it.recoveries < self.ledger.unsafe_recoveries()
            });
            let spans = view.state.lost_spans().filter(|_| is_the_loss_ours);
            let parted_at = spans.map(|it| it.positions.start).max();
            let shared = last_change_before(parted_at.unwrap_or(view.time).min(view.time));
            let had = cursor.reading.map_or(cursor.after, |it| it.had).min(shared);
            (cursor.after, cursor.reading) = (0, Some(Reading { had, ..ours }));
        }
        let reading = cursor.reading.or(Some(ours));
        Cursor {
            reading: reading.filter(|_| directory.group_version() >= GroupVersion::V4),
            ..cursor
        }
    }

    /// A child has its parent's letters under their old numbers, so a cursor goes on in both from where it was.
    fn follow(
        &mut self,
        cursor: Cursor,
        wanted: Wanted<'_>,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> Option<Answer> {
        let bucket = match self.stage {
            Stage::Importing => return None,
            Stage::Open { bucket, .. } => bucket,
            Stage::Closed {
                bucket, children, ..
            } => {
                // Another history may give the same ids to other children.
                let directory = cx.directory();
                let may_name_it = directory.group_version() >= GroupVersion::V4;
                let reading =
                    (cursor.reading).or(may_name_it.then(|| Reading::new(bucket, directory)));
                let halves = children.into_iter().zip(bucket.halves()?);
                let next = halves.map(|(child, half)| {
                    let (shard, bucket) = (child.id, Reading::number_of(half));
                    let reading = reading.map(|it| Reading { bucket, ..it });
                    Cursor {
                        shard,
                        reading,
                        ..cursor
                    }
                });
                return Some(Answer {
                    next: next.collect(),
                    ..Answer::default()
                });
            }
        };
        let mut cursor = self.in_this_history(cursor, bucket, view, cx.directory());
        let (boxes, limit) = (&self.mail.boxes, &mut self.mail.feed_limit);
        let feed = self.mail.feed.get_or_insert_with(|| {
            let changes = |session| boxes.letters(session).map(move |it| (it.0.change, session));
            let mut feed = Vec::from_iter(boxes.sessions_from(SessionId(0)).flat_map(changes));
            feed.sort_unstable();
            let letters = (boxes.sessions_from(SessionId(0))).flat_map(|it| boxes.letters(it));
            let renumbered = letters.filter_map(|(it, _)| it.first_fed.and(Some(it.change)));
            self.mail.last_renumbered = renumbered.max().unwrap_or(0);
            *limit = 4 * (feed.len() + CHANGES_A_PAGE);
            feed
        });
        let had = cursor.reading.map_or(0, |it| it.had);
        let missed = boxes.marks.results_after(cursor.after, wanted.only_from);
        let missed = missed.filter(move |it| it.first() > had);
        let forgotten = missed.clone().map(|it| it.result).max().unwrap_or(0);
        let last_missed = missed.map(|it| Cursor::new(cursor.shard, it.at)).max();
        let unread = &feed[feed.partition_point(|it| it.0 <= cursor.after)..];
        let mut outcomes = Vec::new();
        for &(number, session) in unread.iter().take(8 * CHANGES_A_PAGE) {
            cursor.after = number;
            let letter = boxes.letters(session).find(|(it, _)| it.change == number);
            outcomes.extend(letter.filter(|it| wanted.includes(it.1)).map(|it| Outcome {
                session,
                commands: vec![Mailboxes::status(it)],
                refused: None,
            }));
            if outcomes.len() == CHANGES_A_PAGE {
                break;
            }
        }
        if unread.last().is_none_or(|it| it.0 == cursor.after) {
            cursor.after = cursor.after.max(forgotten);
        }
        if let Some(reading) = &mut cursor.reading
            && cursor.after >= self.mail.last_renumbered
        {
            reading.had = had.max(cursor.after);
        }
        let next = vec![cursor];
        Some(Answer {
            outcomes,
            next,
            last_missed,
            ..Answer::default()
        })
    }
}

/// One sender's commands may fill a mailbox, but then still leave a place for each of several others.
fn is_full_for<'a>(
    sender: &str,
    mut pending: impl Iterator<Item = (&'a Letter, &'a Batch)> + Clone,
) -> bool {
    match pending.clone().count() {
        ..MAX_PENDING => false,
        MAX_PENDING_OF_ALL.. => true,
        _ => pending.any(|it| it.1.heading.sender.name == sender),
    }
}

/// Whether a later setting called `name` would take its place.
fn is_replaceable(letter: &Letter, batch: &Batch, name: &str) -> bool {
    let is_unoffered = letter.is_pending() && !letter.progress.may_have_arrived;
    is_unoffered && !name.is_empty() && batch.heading.setting == name
}
