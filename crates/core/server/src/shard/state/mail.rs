//! The mailboxes of a shard's vehicles. See journal/commands.md.
//!
//! A *letter* is one command in one mailbox, since "command" here means a record in the log. The letters of one call
//! share a *batch*, so a command for many vehicles keeps its payload once. The leader decides everything, expiry
//! included, and a replica only applies [`Change`]s.

mod after_a_gap;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use directory::{Bucket, GroupVersion, since_v3, since_v4, since_v5};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use types::mail::{
    CHANGE_BITS, Counts, Heading, MAX_LIFE, Progress, Sender, Sending, State, Status, Totals,
    last_change_before,
};
use wire::{CommandId, CommandSignature, Handled, MAX_RESULT_BYTES, RootPublic, SessionId};

use super::{
    calendar::SureDate,
    gateway_stops::Stops,
    mail_marks::{ANY_SENDER, Forgetting, Marks},
    spent_ids::{Fate, MAX_SPENT_IDS, SPENT_ID_BYTES, Spent, SpentIds},
};

/// The most that each takes in a checkpoint, apart from the names, payload, signature and result that it has.
const MAILBOX_BYTES: u64 = 32;
const LETTER_BYTES: u64 = 36;
const BATCH_BYTES: u64 = 100;
/// A pending letter counts for its longest result, which takes the place of its signature. So none is ever refused.
pub const PENDING_LETTER_BYTES: u64 = LETTER_BYTES + MAX_RESULT_BYTES as u64;
/// A first number takes 9 bytes that are not counted. This keeps them to 4 MiB, which a checkpoint has to spare.
const MAX_FIRST_NUMBERS: usize = (4 << 20) / 9;
/// With this many in one shard, a command is a rollout.
const MANY_LETTERS: u32 = 8;
/// A page of a split stops after the session that takes its mail beyond this.
const PAGE_BYTES: u64 = 128 << 10;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Part")]
pub struct Mailboxes {
    /// By the number of the change that accepted each.
    batches: BTreeMap<u64, Batch>,
    mailboxes: BTreeMap<SessionId, Arc<Mailbox>>,
    last_change: u64,
    /// The history that the parent's log was in as it gave all of these, or 0.
    imported_in: u64,
    #[serde(with = "since_v3")]
    pub marks: Marks,
    /// They are no mail. But like it they belong to a few sessions, and go with those in the pages of a split.
    #[serde(with = "since_v3")]
    pub stops: Stops,
    #[serde(skip)]
    totals: Totals,
    /// How many letters have each id, in whatever batches.
    #[serde(skip)]
    letters_by_id: BTreeMap<CommandId, u32>,
}

/// Some mailboxes, as [`Mailboxes`] encodes them. Its counts are not to be believed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    batches: BTreeMap<u64, Batch>,
    mailboxes: BTreeMap<SessionId, Arc<Mailbox>>,
    last_change: u64,
    history: u64,
    #[serde(with = "since_v3")]
    marks: Marks,
    #[serde(with = "since_v3")]
    stops: Stops,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub heading: Arc<Heading>,
    /// Emptied once no letter is pending.
    pub payload: Bytes,
    #[serde(skip)]
    letters: u32,
    #[serde(skip)]
    pending: u32,
    /// Its letters in each of [`State::ALL`].
    #[serde(skip)]
    states: [u32; State::ALL.len()],
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mailbox {
    /// In the order that they were accepted.
    pub letters: Vec<Letter>,
    /// The latest dates of issue and of expiry among the letters that it has forgotten.
    pub forgotten: (WallTime, WallTime),
    /// All that group version 2 keeps of `spent`: oldest first, each until a date.
    pub(super) spent_in_v2: Vec<(CommandId, WallTime)>,
    /// A vehicle that was never given a letter, or has a new tracker, could not tell that one which was signed again
    /// was a repeat.
    #[serde(with = "since_v3")]
    pub spent: SpentIds,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Letter {
    pub batch: u64,
    /// The number of its last change.
    pub change: u64,
    /// It is *pending*, and may yet be offered, for as long as it has this.
    pub signature: Option<Box<CommandSignature>>,
    pub progress: Progress,
    /// It is a setting that was replaced by one which the mailbox had taken before it.
    #[serde(with = "since_v3")]
    pub is_overtaken: bool,
    /// Only a lost history can have offered it, and that may have had another command under its id.
    #[serde(with = "since_v4")]
    pub is_offer_presumed: bool,
    /// The number under which the feed first gave its result, if a loss has renumbered it since.
    #[serde(with = "since_v4")]
    pub first_fed: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Dated {
    pub time: GroupTime,
    pub date: WallTime,
    pub change: Change,
    /// How far `date` is beyond the one that has surely come. Marks lapse by that one.
    #[serde(with = "since_v5")]
    pub unsure_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Accept(Sending),
    /// Of the letter from this batch.
    Step(SessionId, u64, Step),
    /// Holds the pending letters of a vehicle that has been revoked, or has a new key.
    Hold(SessionId),
    /// The log has lost entries, in which any pending letter may have been offered or cancelled. Every letter gets a new
    /// number, changed or not, since the feed's readers may have seen those entries.
    HoldAll,
    /// Destroys the results, and ends the letters that are held.
    Erase(SessionId),
    /// Drops a mailbox that has no letters.
    Drop(SessionId),
    /// From the shard's parent.
    Import(Part),
    /// The import begins again.
    Clear,
    /// Has the mailbox refuse this id until that date, and no longer.
    Spend(
        #[serde(serialize_with = "since_v3::variant")] SessionId,
        Spent,
    ),
    Mark(#[serde(serialize_with = "since_v3::variant")] Marks),
    /// This sender's feed lacks the result of that change. `None` stands for one that has only now come. The last field
    /// is its [`Letter::first_fed`].
    MissResult(
        #[serde(serialize_with = "since_v3::variant")] String,
        Option<u64>,
        #[serde(with = "since_v4")] Option<u64>,
    ),
    Stops(#[serde(serialize_with = "since_v3::variant")] Stops),
    /// Comes before [`Self::HoldAll`], so that a reader which has had a result does not miss it under its new number.
    NoteFirstNumbers(#[serde(serialize_with = "since_v4::variant")] ()),
    /// Fixes `Mailbox::unlisted_until`, before the mailbox forgets or bars anything more.
    NoteUnlisted(#[serde(serialize_with = "since_v4::variant")] SessionId),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    Offer,
    Receipt(Handled, Bytes),
    /// With the state that it takes if it has never been offered.
    End(State),
    Hold {
        may_have_arrived: bool,
    },
    Release,
    EraseResult,
    Forget,
    /// Replaces a setting as it arrives, or since group version 4 abandons it if a lost history may have offered it.
    Overtake(#[serde(serialize_with = "since_v3::variant")] ()),
    /// Says that the offer which the letter now shows is only presumed.
    Presume(#[serde(serialize_with = "since_v4::variant")] ()),
    /// Only has the feed tell of a pending letter again.
    Announce(#[serde(serialize_with = "since_v5::variant")] ()),
}

/// A letter that has just changed, for the leader's feed and counters.
pub struct Changed {
    pub number: u64,
    pub session: SessionId,
    /// `None` if it is in the state that it was.
    pub entered: Option<State>,
}

impl Letter {
    pub fn is_pending(&self) -> bool {
        self.signature.is_some()
    }

    /// Whether an erasure has taken its result, and so given it a later number than its ending did.
    pub fn is_erased(&self) -> bool {
        self.progress.handled.is_some_and(Handled::is_finished) && self.progress.result.is_none()
    }

    pub fn changed_at(&self) -> GroupTime {
        GroupTime(self.change >> CHANGE_BITS)
    }

    pub fn accepted_at(&self) -> GroupTime {
        GroupTime(self.batch >> CHANGE_BITS)
    }

    /// What `step` makes of it, if that is a change. Every step may come late or twice.
    pub fn after(&self, step: &Step) -> Option<Self> {
        let mut next = self.clone();
        let Self {
            signature,
            progress: it,
            is_overtaken,
            is_offer_presumed,
            ..
        } = &mut next;
        match (step, it.state) {
            (Step::Offer, State::Queued) => {
                (it.state, it.may_have_arrived) = (State::Offered, true);
                *is_offer_presumed = false;
            }
            (Step::Presume(()), _) if it.may_have_arrived => *is_offer_presumed = true,
            (Step::Receipt(handled, result), state)
                if it.may_have_arrived && (state.is_pending() || state == State::Abandoned) =>
            {
                it.handled = Some(*handled);
                it.result = handled.is_finished().then(|| result.clone());
                it.state = match handled {
                    Handled::Received => State::Received,
                    Handled::Done | Handled::Failed => State::Done,
                    _ => State::Rejected,
                };
                signature.take_if(|_| it.state != State::Received);
            }
            // The application has it, and goes on with it.
            (Step::End(_), State::Received) => *signature = None,
            (Step::End(unoffered), _) if signature.take().is_some() => {
                it.state = match it.may_have_arrived {
                    true => State::Abandoned,
                    false => *unoffered,
                }
            }
            (Step::Hold { may_have_arrived }, _) if signature.is_some() => {
                it.may_have_arrived |= may_have_arrived;
                it.state = State::Held;
            }
            (Step::Overtake(()), State::Queued) if !it.may_have_arrived => {
                (it.state, *signature, *is_overtaken) = (State::Replaced, None, true)
            }
            (Step::Overtake(()), State::Held) => {
                (it.state, *signature, *is_overtaken) = (State::Abandoned, None, true)
            }
            (Step::Announce(()), _) if signature.is_some() => return Some(next),
            (Step::Release, State::Held) => it.state = State::Queued,
            (Step::EraseResult, _) => it.result = None,
            _ => {}
        }
        Some(next).filter(|it| it != self)
    }

    fn bytes(&self) -> u64 {
        match (self.progress.state, &self.progress.result) {
            (state, _) if state.is_pending() => PENDING_LETTER_BYTES,
            (_, result) => LETTER_BYTES + result.as_ref().map_or(0, Bytes::len) as u64,
        }
    }
}

impl Mailbox {
    /// Apart from its letters.
    fn bytes(&self) -> u64 {
        MAILBOX_BYTES + self.spent_in_v2.len() as u64 * SPENT_ID_BYTES + self.spent.bytes()
    }

    pub fn has_spent(&self, heading: &Heading, date: SureDate) -> bool {
        self.spent.refuses(heading, date)
            || (self.spent_in_v2.iter()).any(|it| it.0 == heading.id && date.is_before(it.1))
    }

    /// For an id that no letter has, in a group that was `founded_on` that version. It is true too if the mailbox can no
    /// longer tell.
    pub fn may_have_offered(
        &self,
        id: CommandId,
        date: SureDate,
        founded_on: GroupVersion,
    ) -> bool {
        let has_a_fate = |fate| self.spent.has(id, fate, date);
        self.spent.may_have_arrived(id, date)
            || founded_on < GroupVersion::V3
                && date.is_before(self.unlisted_until())
                && ![Fate::Cancelled, Fate::Unoffered]
                    .into_iter()
                    .any(has_a_fate)
    }

    /// No letter that group version 2 forgot, and which so left no fate, expires later. Version 3 did not note which those
    /// were, so this goes by all that were forgotten before version 4.
    fn unlisted_until(&self) -> WallTime {
        self.spent.unlisted_until.unwrap_or(self.forgotten.1)
    }

    /// Until then a command may come that it has to refuse: one whose id it has spent, or one that is older than any which it
    /// has forgotten.
    pub fn needed_until(&self) -> WallTime {
        let (issued, expires) = self.forgotten;
        expires.max(WallTime(
            issued.0.saturating_add(MAX_LIFE.as_millis() as u64),
        ))
    }

    fn forget(&mut self, place: usize, heading: &Heading, date: SureDate) -> Letter {
        let (issued, expires) = self.forgotten;
        self.forgotten = (issued.max(heading.issued), expires.max(heading.expires));
        let letter = self.letters.remove(place);
        if letter.progress.state != State::Done {
            self.spent_in_v2.push((heading.id, heading.expires));
        }
        self.spent_in_v2.retain(|(_, until)| date.is_before(*until));
        (self.spent_in_v2).drain(..self.spent_in_v2.len().saturating_sub(MAX_SPENT_IDS));
        letter
    }

    fn spend(&mut self, spent: Spent, date: WallTime, sure: SureDate) {
        self.forgotten.1 = self.forgotten.1.max(spent.until);
        if !matches!(spent.fate, Fate::BarredBy(_)) {
            self.spent_in_v2.retain(|it| it.0 != spent.id);
        }
        self.spent.add(spent, date, sure);
    }
}

impl Batch {
    /// For a result that has come at `date`, and whose command is lost.
    pub fn heading_without_a_sender(id: CommandId, date: WallTime) -> Heading {
        Heading {
            id,
            sender: Sender {
                name: ANY_SENDER.into(),
                serial: 0,
                key: RootPublic([0; _]),
            },
            issued: WallTime(0),
            expires: WallTime(date.0.saturating_add(MAX_LIFE.as_millis() as u64)),
            setting: String::new(),
            fingerprint: 0,
        }
    }

    pub fn is_for_many(&self) -> bool {
        self.letters >= MANY_LETTERS
    }

    pub fn bytes_of(heading: &Heading, payload: &[u8]) -> u64 {
        BATCH_BYTES + (heading.sender.name.len() + heading.setting.len() + payload.len()) as u64
    }

    fn bytes(&self) -> u64 {
        Self::bytes_of(&self.heading, &self.payload)
    }
}

impl From<Part> for Mailboxes {
    fn from(part: Part) -> Self {
        let mut all = Self::default();
        all.import(&part);
        all
    }
}

impl Mailboxes {
    pub fn is_empty(&self) -> bool {
        self.mailboxes.is_empty()
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn was_imported_in(&self, history: u64) -> bool {
        self.imported_in == history
    }

    pub fn of(&self, session: SessionId) -> Option<&Mailbox> {
        self.mailboxes.get(&session).map(|it| &**it)
    }

    /// Oldest first, each with its batch.
    pub fn letters(
        &self,
        session: SessionId,
    ) -> impl DoubleEndedIterator<Item = (&Letter, &Batch)> + Clone {
        let letters = self.of(session).map_or(&[][..], |it| &it.letters);
        letters.iter().map(|it| (it, &self.batches[&it.batch]))
    }

    /// Even if it has forgotten them all, its logs and backups may have letters.
    pub fn has_had_any(&self) -> bool {
        self.last_change > 0
    }

    pub fn last_change(&self) -> u64 {
        self.last_change
    }

    pub fn sessions_from(&self, first: SessionId) -> impl Iterator<Item = SessionId> {
        self.mailboxes.range(first..).map(|(session, _)| *session)
    }

    pub fn status((letter, batch): (&Letter, &Batch)) -> Status {
        Status {
            heading: Heading::clone(&batch.heading),
            progress: Progress {
                state: letter.progress.outward_state(),
                ..letter.progress.clone()
            },
        }
    }

    /// Whether many mailboxes have the command, though a slow rollout may have brought it to one at a time.
    pub fn is_for_many(&self, id: CommandId) -> bool {
        self.letters_by_id.get(&id) >= Some(&MANY_LETTERS)
    }

    /// Those with this id, each with its letters' states. It looks at every batch.
    pub fn batches_of(&self, id: CommandId) -> impl Iterator<Item = (&Batch, Counts)> {
        let batches = self.batches.values().filter(move |it| it.heading.id == id);
        batches.map(|batch| {
            let counts = State::ALL.into_iter().zip(batch.states.map(u64::from));
            (batch, counts.filter(|it| it.1 > 0).collect())
        })
    }

    /// Whether a letter that has yet to expire may have been forgotten under this id. It looks at every mailbox.
    pub fn may_have_forgotten(
        &self,
        id: CommandId,
        date: SureDate,
        founded_on: GroupVersion,
    ) -> bool {
        self.marks.first_issued(id, date).is_some()
            || self.mailboxes.values().any(|it| {
                it.spent.may_have_forgotten(id, date)
                    || founded_on < GroupVersion::V3 && date.is_before(it.unlisted_until())
            })
    }

    /// No letter that has been forgotten expires later.
    pub fn forgotten_until(&self, date: WallTime) -> WallTime {
        let of_dropped_mailboxes = Some(date).filter(|_| self.has_had_any());
        let dates = self.mailboxes.values().map(|it| it.forgotten.1);
        dates.chain(of_dropped_mailboxes).max().unwrap_or_default()
    }

    /// What a sender's pending letters count for. It looks at every batch.
    pub fn pending_bytes_of(&self, sender: &str) -> u64 {
        let its =
            (self.batches.values()).filter(|it| it.pending > 0 && it.heading.sender.name == sender);
        its.map(|it| it.bytes() + u64::from(it.pending) * PENDING_LETTER_BYTES)
            .sum()
    }

    pub fn apply(&mut self, dated: &Dated, mut tell: impl FnMut(Changed)) {
        let earliest = last_change_before(dated.time);
        if !matches!(dated.change, Change::Stops(_)) {
            self.last_change = self.last_change.max(earliest);
        }
        let date = dated.date;
        let sure = SureDate(WallTime(date.0.saturating_sub(dated.unsure_ms)));
        if let Change::HoldAll = dated.change {
            self.renumber(&mut tell);
        }
        let mut each = |this: &mut Self, session, step_for: &dyn Fn(&Letter) -> Step| {
            let steps =
                Vec::from_iter(this.letters(session).map(|it| (it.0.batch, step_for(it.0))));
            for (batch, step) in steps {
                this.step(session, batch, &step, date, sure).map(&mut tell);
            }
        };
        match dated.change {
            Change::Accept(ref sending) => self.accept(sending, date, tell),
            Change::Step(session, batch, ref step) => {
                self.step(session, batch, step, date, sure).map(tell);
            }
            Change::Hold(session) => each(self, session, &|_| Step::Hold {
                may_have_arrived: false,
            }),
            Change::HoldAll => {
                for session in Vec::from_iter(self.sessions_from(SessionId(0))) {
                    each(self, session, &|_| Step::Hold {
                        may_have_arrived: true,
                    });
                }
            }
            Change::Erase(session) => each(self, session, &|it| match it.progress.state {
                State::Held => Step::End(State::Cancelled),
                _ => Step::EraseResult,
            }),
            Change::Drop(session) if self.of(session).is_some_and(|it| it.letters.is_empty()) => {
                self.totals.bytes -= self.mailboxes.remove(&session).map_or(0, |it| it.bytes());
            }
            Change::Drop(_) => {}
            Change::Import(ref part) => self.import(part),
            Change::Stops(ref stops) => self.stops.add(stops),
            Change::Clear => *self = Self::default(),
            Change::Spend(session, spent) => self.amend(session, |it| it.spend(spent, date, sure)),
            Change::Mark(ref marks) => {
                self.marks.add(marks);
                self.marks.make_room(sure);
            }
            Change::NoteUnlisted(session) => self.amend(session, |it| {
                it.spent.unlisted_until = Some(it.unlisted_until())
            }),
            Change::MissResult(ref sender, result, first) => {
                let at = self.next_change();
                let result = result.unwrap_or(at);
                self.marks.add(&Marks::of_a_result(
                    sender,
                    Forgetting { at, result, first },
                ));
            }
            Change::NoteFirstNumbers(()) => {
                let letters =
                    (self.mailboxes.values_mut()).flat_map(|it| &mut Arc::make_mut(it).letters);
                let mut room = 0..MAX_FIRST_NUMBERS;
                for letter in letters {
                    let first = letter.first_fed.unwrap_or(letter.change);
                    letter.first_fed = (letter.progress.result.is_some() && room.next().is_some())
                        .then_some(first);
                }
            }
        }
    }

    fn renumber(&mut self, mut tell: impl FnMut(Changed)) {
        for (&session, mailbox) in &mut self.mailboxes {
            // Their order decides which is forgotten first.
            let mut letters = Vec::from_iter(&mut Arc::make_mut(mailbox).letters);
            letters.sort_by_key(|it| it.change);
            for letter in letters {
                self.last_change = self.last_change.saturating_add(1);
                letter.change = self.last_change;
                tell(Changed {
                    number: letter.change,
                    session,
                    entered: None,
                });
            }
        }
    }

    fn next_change(&mut self) -> u64 {
        self.last_change = self.last_change.saturating_add(1);
        self.last_change
    }

    fn accept(&mut self, sending: &Sending, date: WallTime, mut tell: impl FnMut(Changed)) {
        let number = self.next_change();
        let batch = Batch {
            heading: Arc::new(sending.heading.clone()),
            payload: sending.payload.clone(),
            letters: 0,
            pending: 0,
            states: Default::default(),
        };
        for &(session, signature) in &sending.vehicles {
            let letter = Letter {
                batch: number,
                change: self.next_change(),
                signature: Some(Box::new(signature)),
                progress: Progress {
                    state: State::Queued,
                    may_have_arrived: false,
                    changed: date,
                    handled: None,
                    result: None,
                },
                is_overtaken: false,
                is_offer_presumed: false,
                first_fed: None,
            };
            tell(Changed {
                number: letter.change,
                session,
                entered: Some(State::Queued),
            });
            self.add(session, letter, &batch);
        }
    }

    fn step(
        &mut self,
        session: SessionId,
        batch: u64,
        step: &Step,
        date: WallTime,
        sure: SureDate,
    ) -> Option<Changed> {
        let letters = &self.of(session)?.letters;
        let place = letters.iter().position(|it| it.batch == batch)?;
        if let Step::Forget = step {
            let heading = self.batches[&batch].heading.clone();
            let letter = self.amend(session, |it| it.forget(place, &heading, sure));
            self.uncount(&letter);
            return None;
        }
        let mut next = letters[place].after(step)?;
        (next.change, next.progress.changed) = (self.next_change(), date);
        let (number, state) = (next.change, next.progress.outward_state());
        self.count(&next);
        let last = std::mem::replace(&mut self.mailbox_mut(session).letters[place], next);
        self.uncount(&last);
        Some(Changed {
            number,
            session,
            entered: Some(state).filter(|it| *it != last.progress.outward_state()),
        })
    }

    /// Counts what `change` does to the mailbox's own size.
    fn amend<R>(&mut self, session: SessionId, change: impl FnOnce(&mut Mailbox) -> R) -> R {
        let mailbox = self.mailbox_mut(session);
        let (before, outcome, after) = (mailbox.bytes(), change(mailbox), mailbox.bytes());
        self.totals.bytes = self.totals.bytes + after - before;
        outcome
    }

    fn mailbox_mut(&mut self, session: SessionId) -> &mut Mailbox {
        Arc::make_mut(self.mailboxes.entry(session).or_insert_with(|| {
            self.totals.bytes += MAILBOX_BYTES;
            Arc::default()
        }))
    }

    /// `from` is its batch, which an earlier letter may have brought already.
    fn add(&mut self, session: SessionId, letter: Letter, from: &Batch) {
        let batch = self.batches.entry(letter.batch).or_insert_with(|| {
            self.totals.bytes += Batch::bytes_of(&from.heading, &[]);
            Batch {
                heading: from.heading.clone(),
                payload: Bytes::new(),
                letters: 0,
                pending: 0,
                states: Default::default(),
            }
        });
        if letter.is_pending() && batch.pending == 0 {
            batch.payload = from.payload.clone();
            self.totals.bytes += batch.payload.len() as u64;
        }
        self.count(&letter);
        let letters = &mut self.mailbox_mut(session).letters;
        letters.reserve_exact(1);
        letters.push(letter);
    }

    fn count(&mut self, letter: &Letter) {
        let batch = self.batches.get_mut(&letter.batch).expect("it has one");
        batch.letters += 1;
        *self.letters_by_id.entry(batch.heading.id).or_default() += 1;
        batch.states[letter.progress.outward_state() as usize] += 1;
        batch.pending += u32::from(letter.is_pending());
        self.totals.pending += u64::from(letter.is_pending());
        self.totals.held += u64::from(letter.progress.state == State::Held);
        self.totals.bytes += letter.bytes();
    }

    fn uncount(&mut self, letter: &Letter) {
        let batch = self.batches.get_mut(&letter.batch).expect("it has one");
        batch.letters -= 1;
        let id = batch.heading.id;
        match self.letters_by_id.get_mut(&id).expect("it was counted") {
            1 => _ = self.letters_by_id.remove(&id),
            more => *more -= 1,
        }
        batch.states[letter.progress.outward_state() as usize] -= 1;
        batch.pending -= u32::from(letter.is_pending());
        self.totals.pending -= u64::from(letter.is_pending());
        self.totals.held -= u64::from(letter.progress.state == State::Held);
        self.totals.bytes -= letter.bytes();
        if batch.pending == 0 {
            self.totals.bytes -= std::mem::take(&mut batch.payload).len() as u64;
        }
        if batch.letters == 0 {
            self.totals.bytes -= batch.bytes();
            self.batches.remove(&letter.batch);
        }
    }

    /// A page may come twice. One that a peer has made up may have letters without a batch, which are left out.
    fn import(&mut self, part: &Part) {
        let is_alike = self.is_empty() || self.imported_in == part.history;
        self.imported_in = if is_alike { part.history } else { 0 };
        self.last_change = self.last_change.max(part.last_change);
        self.marks.add(&part.marks);
        self.stops.add(&part.stops);
        for (&session, mailbox) in &part.mailboxes {
            if self.of(session).is_none() {
                let ours = self.mailbox_mut(session);
                (ours.forgotten, ours.spent) = (mailbox.forgotten, mailbox.spent.clone());
                ours.spent_in_v2.clone_from(&mailbox.spent_in_v2);
                self.totals.bytes += mailbox.bytes() - MAILBOX_BYTES;
                for letter in &mailbox.letters {
                    if let Some(batch) = part.batches.get(&letter.batch) {
                        self.add(session, letter.clone(), batch);
                    }
                }
            }
        }
    }

    fn part_with_marks(&self) -> Part {
        Part {
            marks: self.marks.clone(),
            ..Part::default()
        }
    }

    /// Adds a session's mailbox to `part`, and says how many bytes that takes.
    fn copy_to(&self, part: &mut Part, session: SessionId) -> u64 {
        let of_stops = self.stops.copy_to(&mut part.stops, session);
        let Some(mailbox) = self.mailboxes.get(&session) else {
            return of_stops;
        };
        part.mailboxes.insert(session, mailbox.clone());
        part.last_change = self.last_change;
        let bytes = self.letters(session).map(|(letter, batch)| {
            let is_new = part.batches.insert(letter.batch, batch.clone()).is_none();
            letter.bytes() + if is_new { batch.bytes() } else { 0 }
        });
        of_stops + mailbox.bytes() + bytes.sum::<u64>()
    }

    /// The mailboxes of as many of `sessions` as fit a page of a split, and those sessions. The log is in `history`.
    pub fn part_for<'a>(&self, sessions: &'a [SessionId], history: u64) -> (Part, &'a [SessionId]) {
        let (mut part, mut bytes) = (self.part_with_marks(), 0);
        let fits = |session: &&SessionId| {
            let had_room = bytes < PAGE_BYTES;
            if had_room {
                bytes += self.copy_to(&mut part, **session);
            }
            had_room
        };
        let count = sessions.iter().take_while(fits).count();
        if !part.is_empty() {
            part.history = history;
        }
        (part, &sessions[..count])
    }

    /// With the mailboxes that `other` has for `sessions`. Gateways' stops go with the reports, so ours stay.
    #[must_use]
    pub fn with_those_of(&self, other: &Self, sessions: &[SessionId]) -> Self {
        let (mut theirs, mut ours) = (other.part_with_marks(), self.part_with_marks());
        (sessions.iter()).for_each(|it| _ = other.copy_to(&mut theirs, *it));
        (self.sessions_from(SessionId(0))).for_each(|it| _ = self.copy_to(&mut ours, it));
        (theirs.stops, ours.last_change) = (self.stops.clone(), self.last_change);
        let mut both = Self::from(theirs);
        both.import(&ours);
        both
    }

    pub fn within(&self, bucket: Bucket) -> Self {
        let mut part = self.part_with_marks();
        let sessions = self.sessions_from(SessionId(0));
        (sessions.filter(|it| bucket.contains(*it))).for_each(|it| _ = self.copy_to(&mut part, it));
        part.into()
    }
}

impl Part {
    pub fn is_empty(&self) -> bool {
        self.mailboxes.is_empty() && self.marks == Marks::default() && self.stops.is_empty()
    }
}

impl Change {
    /// What a log does to its mailboxes once it has lost entries.
    pub fn after_a_loss(version: GroupVersion) -> impl Iterator<Item = Self> {
        let note = (version >= GroupVersion::V4).then_some(Self::NoteFirstNumbers(()));
        note.into_iter().chain([Self::HoldAll])
    }
}

impl super::State {
    pub fn hold_all_mail(&mut self) {
        Change::after_a_loss(self.ledger.version).for_each(|it| self.change_mail(it));
    }

    /// For a state that is being restored, and so has no log to put the change in.
    pub fn change_mail(&mut self, change: Change) {
        if !self.mail.is_empty() {
            let (time, date) = (self.time, self.calendar.date_of(self.time));
            Arc::make_mut(&mut self.mail).apply(
                &Dated {
                    time,
                    date,
                    change,
                    unsure_ms: 0,
                },
                |_| {},
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only by that number can the feed tell that a reader has had the result, once it is forgotten.
    fn assert_that_a_result_keeps_its_first_number_at_a_loss(pending_letters: u64) {
        let (time, date, van) = (GroupTime(1), WallTime(1), SessionId(0));
        let mut boxes = Mailboxes::default();
        let apply = |to: &mut Mailboxes, change| {
            to.apply(
                &Dated {
                    time,
                    date,
                    change,
                    unsure_ms: 0,
                },
                |_| {},
            )
        };
        let letter = |boxes: &Mailboxes| boxes.of(van).unwrap().letters[0].clone();
        let signed = |nth| (SessionId(nth), CommandSignature([0; _]));
        let sending = Sending {
            heading: Batch::heading_without_a_sender(CommandId::default(), date),
            payload: Bytes::new(),
            vehicles: (0..=pending_letters).map(signed).collect(),
        };
        apply(&mut boxes, Change::Accept(sending));
        let batch = letter(&boxes).batch;
        for step in [Step::Offer, Step::Receipt(Handled::Done, "ok".into())] {
            apply(&mut boxes, Change::Step(van, batch, step));
        }
        let before = letter(&boxes);
        assert!(before.progress.result.is_some());

        Change::after_a_loss(GroupVersion::V4).for_each(|it| apply(&mut boxes, it));

        let after = letter(&boxes);
        assert!(after.change > before.change);
        assert_eq!(after.first_fed, Some(before.change), "it passes for unread");
    }

    #[test]
    fn a_result_keeps_its_first_number_at_a_loss() {
        assert_that_a_result_keeps_its_first_number_at_a_loss(60_000);
    }

    /// Bug 2202.
    #[test]
    fn so_it_does_in_a_shard_that_is_over_half_full() {
        assert_that_a_result_keeps_its_first_number_at_a_loss(70_000);
    }
}
