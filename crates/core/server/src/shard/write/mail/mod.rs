//! A leader's part in commands to vehicles. It keeps the [mailboxes](Mailboxes) as they will be once its entries
//! commit, and judges against those. So a command is offered, or said to be cancelled, only once the log says so.
//!
//! This file holds and ends letters as time passes. `calls` serves senders and operators, `delivery` vehicles, and `relay` gateways.

mod calls;
mod delivery;
mod erasure;
mod forgetting;
mod lost_letters;
mod relay;
mod room;
mod totals;

use std::collections::BTreeMap;

use directory::{Credential, Directory, GroupVersion, Identity, Signed};
use keys::{GroupTime, WallTime};
use types::mail::{MAX_BYTES, Sender, State};
use wire::SessionId;

use super::leader::{Leader, LeaderView};
use crate::{
    Counters,
    context::Context,
    shard::state::{
        self, Command,
        gateway_stops::Stops,
        mail::{Change, Changed, Dated, Mailboxes, Part, Step},
    },
};

/// So that a rollout which has filled the shard can still be barred for 140,000 vehicles that it has not reached.
const MAX_BYTES_FOR_CANCELS: u64 = MAX_BYTES + (8 << 20);
/// An abandoned letter keeps no room for a result, or `cancel --force` would free none. Beyond this, its vehicle keeps
/// the result until others have been forgotten.
const MAX_BYTES_FOR_LATE_RESULTS: u64 = MAX_BYTES_FOR_CANCELS + (2 << 20);
/// Each tick looks at this many mailboxes, in about 30 µs. Any that is used is looked at then too.
const SWEPT_A_TICK: usize = 128;

pub(super) struct Postbag {
    boxes: Mailboxes,
    /// Where the sweep goes on.
    next_swept: SessionId,
    /// Each change's number and session, in order, with some that later ones have outdated. The first reader builds it.
    feed: Option<Vec<(u64, SessionId)>>,
    /// It is built again once it is this long.
    feed_limit: usize,
    /// The last of its numbers whose result once had another.
    last_renumbered: u64,
    entered: BTreeMap<State, u64>,
}

impl Postbag {
    pub fn new(state: &state::State) -> Self {
        Self {
            boxes: Mailboxes::clone(&state.mail),
            next_swept: SessionId(0),
            feed: None,
            feed_limit: 0,
            last_renumbered: 0,
            entered: BTreeMap::new(),
        }
    }

    /// A child's log begins by repeating its parent's last restore, and loses nothing by that.
    pub fn was_imported_in(&self, history: u64) -> bool {
        self.boxes.was_imported_in(history)
    }

    pub fn stops(&self) -> &Stops {
        &self.boxes.stops
    }

    pub fn count_in(&mut self, counters: &mut Counters) {
        while let Some((state, count)) = self.entered.pop_first() {
            *counters.commands.entry(state).or_default() += count;
        }
    }
}

/// What this server's directory says of a sender's key.
enum Standing<'a> {
    Good(&'a Signed<Credential>),
    Ended,
    /// The directory has yet to hear of it.
    Unknown,
}

fn standing<'a>(sender: &Sender, directory: &'a Directory) -> Standing<'a> {
    let holder = Identity::Sender(sender.name.clone());
    let record = directory.signed.credentials.signed(&holder);
    let Some(record) = record.filter(|it| it.value.serial >= sender.serial) else {
        return Standing::Unknown;
    };
    let Credential {
        key, revoked, root, ..
    } = record.value;
    match key == sender.key && !revoked && !directory.signed.is_retired(root) {
        true => Standing::Good(record),
        false => Standing::Ended,
    }
}

impl Leader {
    fn draft_mail(&mut self, dated: Dated) {
        let Postbag {
            boxes,
            feed,
            feed_limit,
            entered,
            ..
        } = &mut self.mail;
        boxes.apply(&dated, |changed: Changed| {
            (feed.iter_mut()).for_each(|it| it.push((changed.number, changed.session)));
            (changed.entered.into_iter()).for_each(|it| *entered.entry(it).or_default() += 1);
        });
        feed.take_if(|it| it.len() > *feed_limit || matches!(dated.change, Change::HoldAll));
        self.draft_command(Command::Mail(Box::new(dated)));
    }

    pub(super) fn change_mail(&mut self, change: Change, view: &LeaderView<'_>) {
        let may_say_so = self.ledger.version >= GroupVersion::V5;
        let sure = if may_say_so {
            view.sure_date().0
        } else {
            view.date
        };
        self.draft_mail(Dated {
            time: view.time.max(view.state.time),
            date: view.date,
            change,
            unsure_ms: view.date.0 - sure.0,
        });
    }

    /// Drafts the step only if it changes the letter, so that no replay reaches the log.
    fn take_step(&mut self, session: SessionId, batch: u64, step: Step, view: &LeaderView<'_>) {
        let mut letters = self.mail.boxes.letters(session);
        let is_a_change = letters.any(|(it, _)| it.batch == batch && it.after(&step).is_some());
        drop(letters);
        if is_a_change {
            self.change_mail(Change::Step(session, batch, step), view);
        }
    }

    pub(super) fn hold_all_mail(&mut self, time: GroupTime, date: WallTime) {
        if self.mail.boxes.totals().pending > 0 {
            for change in Change::after_a_loss(self.ledger.version) {
                self.draft_mail(Dated {
                    time,
                    date,
                    change,
                    unsure_ms: 0,
                });
            }
        }
    }

    pub(super) fn hold_mail(&mut self, session: SessionId, view: &LeaderView<'_>) {
        if (self.mail.boxes.letters(session)).any(|(it, _)| it.is_pending()) {
            self.change_mail(Change::Hold(session), view);
        }
    }

    /// Drafts the mail in a page from the parent. If that `is_first`, any from an earlier `Close` goes.
    pub fn import_mail(&mut self, part: Part, is_first: bool, view: &LeaderView<'_>) {
        if is_first && !(self.mail.boxes.is_empty() && self.mail.stops().is_empty()) {
            self.change_mail(Change::Clear, view);
        }
        if !part.is_empty() {
            self.change_mail(Change::Import(part), view);
        }
    }

    /// Call on each tick.
    pub fn sweep_mail(&mut self, view: &LeaderView<'_>, cx: &Context) {
        if view.state.stage == state::Stage::Importing {
            return;
        }
        if self.mail.boxes.has_had_any() {
            self.note_the_upgrade(view, cx.directory());
        }
        let sessions = self.mail.boxes.sessions_from(self.mail.next_swept);
        let mut sessions = Vec::from_iter(sessions.take(SWEPT_A_TICK + 1));
        let rest = sessions.split_off(sessions.len().min(SWEPT_A_TICK));
        self.mail.next_swept = rest.first().copied().unwrap_or(SessionId(0));
        (sessions.into_iter()).for_each(|it| self.tidy_mailbox(it, view, cx));
    }

    /// Ends the letters that may no longer be offered, and forgets old ones.
    fn tidy_mailbox(&mut self, session: SessionId, view: &LeaderView<'_>, cx: &Context) {
        let boxes = &self.mail.boxes;
        let Some(mailbox) = boxes.of(session) else {
            return;
        };
        if mailbox.letters.is_empty() && !view.sure_date().is_before(mailbox.needed_until()) {
            return self.change_mail(Change::Drop(session), view);
        }
        let mut steps = Vec::new();
        // One that is past its date is not offered, but waits in case the clocks are fast. It must not follow a later one.
        let last_unexpired = (boxes.letters(session).rev())
            .find(|(it, batch)| it.is_pending() && view.date < batch.heading.expires)
            .map(|it| it.0.batch);
        for (letter, batch) in boxes.letters(session).filter(|it| it.0.is_pending()) {
            let expires = batch.heading.expires;
            if expires <= view.date && Some(letter.batch) < last_unexpired
                || view.has_outlived(expires, letter.accepted_at())
            {
                steps.push((letter.batch, Step::End(State::Expired)));
            } else if let Standing::Ended = standing(&batch.heading.sender, cx.directory()) {
                steps.push((letter.batch, Step::End(State::Revoked)));
            }
        }
        // A gateway that found nothing while the clocks were fast fetches again only if the feed tells it to. The calendar
        // must know that they are right again, or each sweep would do this.
        if let Some((letter, batch)) = self.next_letter(session, view.date)
            && self.ledger.version >= GroupVersion::V5
            && view.state.calendar.date_of(view.time) < batch.heading.expires
            && view.has_passed_since(batch.heading.expires, letter.changed_at())
        {
            steps.push((letter.batch, Step::Announce(())));
        }
        // Until the child has its copy, neither would count a letter that was forgotten here.
        if self.has_handed_over(session, cx) != Some(false) {
            self.forget_old_letters(session, view);
        }
        for (batch, step) in steps {
            self.take_step(session, batch, step, view);
        }
    }
}
