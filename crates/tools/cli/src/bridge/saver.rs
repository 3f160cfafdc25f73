//! Saves messages as reports, each once and each vehicle's in order, through any outage of the group or crash of the bridge.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    io::{self, Write},
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use api::{
    Refusal,
    gateway::{Batch, MAX_REPORTS_IN_A_PART, Outcome, Part, Payload},
};
use authority::Name;
use wire::{MAX_REPORT_BYTES, Position, SessionId};

use super::{
    Journal, LastSaved, Message, Rejects,
    journal::{Kept, Nth, Record, Sent},
    redeliveries::Delivery,
};
use crate::{
    group::{Group, is_given_up},
    text::count,
    times,
};

/// Each look-up asks every site, so a few dozen at once hide that.
const LOOK_UPS_AT_A_TIME: usize = 32;
/// A quota may be raised at any time, however long the group says to wait.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(1);
const TELL_OF_A_STALL_EVERY: Duration = Duration::from_secs(10);
/// No bridge uses a number before its time. So one that is further ahead than this is from a clock that was fast.
const MAX_SKEW_S: u64 = 5;

type Unsaved = BTreeMap<SessionId, VecDeque<(Nth, Message)>>;

pub struct Saver {
    group: Group,
    /// The second of its start.
    started: u32,
    /// The number that it first claims each session under. It is `started`, unless the clock has gone back since.
    writer: u32,
    /// Later numbers, for the sessions that had that one already. No other session is written under them, or this
    /// bridge could fence one that started after it.
    contested: HashMap<SessionId, u32>,
    pub journal: Journal,
    last_saved: LastSaved,
    rejects: Rejects,
    /// Where the messages that may be saved twice are listed.
    pub doubts: Rejects,
    /// The sessions whose parts may have been saved by a try that was not answered.
    unanswered: HashSet<SessionId>,
    /// Those for which it is repeating an earlier bridge's part, under that one's number.
    resumed: HashSet<SessionId>,
    unsaved: Unsaved,
    /// For the sessions that have been told to wait. The others go on meanwhile.
    retry_at: HashMap<SessionId, Instant>,
    /// When it last had nothing unsaved, or said what it waits for.
    said_at: Instant,
    /// Only vehicles that the group knows, so the fleet bounds these.
    sessions: HashMap<Name, SessionId>,
    /// Of the sessions that this bridge alone has claimed under its number for them.
    positions: HashMap<SessionId, Position>,
}

impl Saver {
    /// With payloads of this size in all, and their parts, a batch is under 1 MiB.
    pub const MAX_BYTES: usize = 352 << 10;
    pub const MAX_MESSAGES: usize = 4000;

    pub fn new(
        group: Group,
        journal: Journal,
        last_saved: LastSaved,
        [rejects, doubts]: [Rejects; 2],
    ) -> Self {
        let started = await_second(times::now().0 / 1000 + 1);
        Self {
            group,
            started,
            writer: started,
            contested: HashMap::new(),
            journal,
            last_saved,
            rejects,
            doubts,
            unanswered: HashSet::new(),
            resumed: HashSet::new(),
            unsaved: Unsaved::new(),
            retry_at: HashMap::new(),
            said_at: Instant::now(),
            sessions: HashMap::new(),
            positions: HashMap::new(),
        }
    }

    /// Takes up what the journal has from an earlier bridge. A session's part goes first, since a claim would fence it.
    pub fn resume(&mut self, read: impl Fn(&Kept) -> Message) -> anyhow::Result<()> {
        let mut messages = self.unsettled_from(0, read);
        for (&session, sent) in &self.journal.state().sent {
            self.positions.insert(session, sent.from);
            self.contested.insert(session, sent.writer);
            self.unanswered.insert(session);
            self.resumed.insert(session);
            let part = sent
                .messages
                .iter()
                .filter_map(|it| messages.remove_entry(it));
            self.unsaved.insert(session, part.collect());
        }
        self.queue(messages)
    }

    /// Notes a batch, and those of its messages that are no repeats, for [`Self::go_on`] to save.
    pub fn take(
        &mut self,
        batch: Vec<Delivery>,
        new: Vec<Kept>,
        read: impl Fn(&Kept) -> Message,
    ) -> anyhow::Result<()> {
        self.doubts.sync()?;
        let first = self.journal.state().next_nth();
        if first == 0 {
            self.said_at = Instant::now();
            self.journal.note(Record::Took(batch, new))?;
        } else {
            self.journal.note(Record::TookMore(batch, new))?;
        }
        self.queue(self.unsettled_from(first, read))
    }

    /// How many of the journal's messages are neither saved, nor on disk among the rejects.
    pub fn waiting(&self) -> usize {
        self.journal.state().unsettled.len()
    }

    pub fn next_try_in(&self) -> Option<Duration> {
        let first = self.retry_at.values().min()?;
        Some(first.saturating_duration_since(Instant::now()))
    }

    fn unsettled_from(
        &self,
        first: Nth,
        read: impl Fn(&Kept) -> Message,
    ) -> BTreeMap<Nth, Message> {
        let kept = self.journal.state().unsettled.range(first..);
        kept.map(|(&nth, it)| (nth, read(it))).collect()
    }

    fn queue(&mut self, messages: BTreeMap<Nth, Message>) -> anyhow::Result<()> {
        let (unknown, mut rejected) = (self.look_up(messages.values())?, Vec::new());
        for (nth, message) in messages {
            let known = |name| self.sessions.get(name).ok_or_else(|| &unknown[name]);
            let why = match message.vehicle.as_ref().and_then(known) {
                Err(why) => why,
                _ if !(1..=MAX_REPORT_BYTES).contains(&message.payload.len()) => {
                    "a report is 1 to 1,024 bytes"
                }
                Ok(&session) => {
                    self.unsaved
                        .entry(session)
                        .or_default()
                        .push_back((nth, message));
                    continue;
                }
            };
            self.rejects.add(&message, why);
            rejected.push(nth);
        }
        self.settle(Vec::new(), rejected)
    }

    fn settle(&mut self, answered: Vec<SessionId>, settled: Vec<Nth>) -> anyhow::Result<()> {
        self.rejects.sync()?;
        self.doubts.sync()?;
        self.last_saved.write()?;
        match answered.is_empty() && settled.is_empty() {
            true => Ok(()),
            false => self.journal.note(Record::Answered(answered, settled)),
        }
    }

    fn writer_of(&self, session: &SessionId) -> u32 {
        *self.contested.get(session).unwrap_or(&self.writer)
    }

    /// While the clock is behind the second of its start, the group may refuse that number for a session that does not
    /// have it yet. That lasts if the clock was fast then, and passes if it is slow now.
    fn allow_for_a_clock_that_was_fast(&mut self) {
        let writer = if !is_from_a_fast_clock(self.started) {
            self.started
        } else if is_from_a_fast_clock(self.writer) {
            await_second(times::now().0 / 1000 + 1)
        } else {
            self.writer
        };
        if writer != self.writer {
            for &session in self.positions.keys() {
                self.contested.entry(session).or_insert(self.writer);
            }
            self.writer = writer;
        }
    }

    /// Saves the messages of every session until it has none left, or is told to wait.
    pub fn go_on(&mut self) -> anyhow::Result<()> {
        let (mut unsaved, now) = (std::mem::take(&mut self.unsaved), Instant::now());
        self.retry_at.retain(|_, at| *at > now);
        while let Some(first) = unsaved.keys().find(|it| !self.retry_at.contains_key(it)) {
            self.allow_for_a_clock_that_was_fast();
            self.try_once(self.writer_of(first), &mut unsaved)?;
            unsaved.retain(|_, messages| !messages.is_empty());
        }
        if let Some(first) = unsaved.keys().next()
            && self.said_at.elapsed() > TELL_OF_A_STALL_EVERY
        {
            let news = format!(
                "still trying: the messages of {} wait, and in time hold up all others; see `wrenfield vehicle {first}`, and `wrenfield status`",
                count(unsaved.len(), "vehicle")
            );
            writeln!(io::stderr(), "{news}").ok();
            self.said_at = Instant::now();
        }
        self.unsaved = unsaved;
        Ok(())
    }

    /// A part that may be on its way stays as it is, whatever has come since.
    fn next_part<'m>(
        &self,
        session: &SessionId,
        messages: &'m VecDeque<(Nth, Message)>,
    ) -> impl Iterator<Item = &'m (Nth, Message)> + Clone + use<'m> {
        let sent = self.journal.state().sent.get(session);
        (messages.iter()).take(sent.map_or(MAX_REPORTS_IN_A_PART, |it| it.messages.len()))
    }

    /// Notes the parts, and sends them. Gives their outcomes.
    fn send(
        &mut self,
        writer: u32,
        unsaved: &[(&SessionId, &mut VecDeque<(Nth, Message)>)],
    ) -> anyhow::Result<Vec<(Part, Outcome)>> {
        let (mut parts, mut sending) = (Vec::new(), Vec::new());
        for &(&session, ref messages) in unsaved {
            let Some(&from) = self.positions.get(&session) else {
                parts.push(Part::claim(session));
                continue;
            };
            let next = self.next_part(&session, messages);
            let mut made_ms = Vec::from_iter(next.clone().map(|it| it.1.made));
            if made_ms.iter().all(Option::is_none) {
                made_ms.clear();
            }
            let (messages, reports) = next
                .map(|(nth, it)| (*nth, Payload(it.payload.clone())))
                .unzip();
            parts.push(Part {
                made_ms,
                ..Part::new(session, Some(from), reports)
            });
            sending.push(Sent {
                session,
                writer,
                from,
                messages,
            });
        }
        let has_claim = sending.len() < parts.len();
        sending.retain(|it| self.journal.state().sent.get(&it.session) != Some(it));
        if !sending.is_empty() {
            self.journal.note(Record::Sending(sending))?;
        }
        let (batch, mut tries) = (
            Batch {
                writer: Some(writer),
                parts,
            },
            0,
        );
        let mut save = |server: &api::Client| {
            tries += 1;
            server.save_batch(&batch)
        };
        // Asking the group costs a second call, to check on the server first. But it is patient, and a claim cannot be repeated.
        let outcomes = match (!has_claim).then(|| save(&self.group.last_to_answer())) {
            Some(Ok(outcomes)) => outcomes,
            _ => self.group.insist(save)?,
        };
        ensure!(
            outcomes.len() == batch.parts.len(),
            "a server left some parts unanswered"
        );
        if tries > 1 {
            self.unanswered
                .extend(batch.parts.iter().map(|it| it.session));
        }
        // It may be this server that is out of touch.
        if (outcomes.iter()).any(|it| matches!(it, Outcome::TryAgain { .. })) {
            self.group.move_on();
            self.group.find_another_server();
        }
        Ok(batch.parts.into_iter().zip(outcomes).collect())
    }

    /// Whether a part may be saved although this answer does not say so.
    fn is_in_doubt(&mut self, session: SessionId, outcome: Outcome) -> bool {
        match outcome {
            Outcome::TryAgain { .. } => _ = self.unanswered.insert(session),
            Outcome::OverQuota { .. } => {}
            Outcome::Saved(_) | Outcome::Gap(_) => _ = self.unanswered.remove(&session),
            _ => return self.unanswered.remove(&session),
        }
        false
    }

    /// A part that was not saved is the same at the next try, so it is saved once even if this try got through.
    fn try_once(&mut self, writer: u32, unsaved: &mut Unsaved) -> anyhow::Result<()> {
        let (mut due, mut reports, mut bytes) = (Vec::from_iter(&mut *unsaved), 0, 0);
        due.retain(|(session, messages)| {
            if self.writer_of(session) != writer || self.retry_at.contains_key(session) {
                return false;
            }
            for (_, message) in self.next_part(session, messages) {
                (reports, bytes) = (reports + 1, bytes + message.payload.len());
            }
            reports <= Self::MAX_MESSAGES && bytes <= Self::MAX_BYTES + MAX_REPORT_BYTES
        });
        let (mut answered, mut settled) = (Vec::new(), Vec::new());
        let mut taken_over = None;
        for ((part, outcome), (_, messages)) in self.send(writer, &due)?.into_iter().zip(due) {
            let session = part.session;
            if self.is_in_doubt(session, outcome) || matches!(outcome, Outcome::Doubtful(_)) {
                for (_, message) in messages.iter().take(part.reports.len()) {
                    self.doubts.add(
                        message,
                        "the group can no longer tell whether an earlier try saved it",
                    );
                }
            }
            let mut reject = |why| {
                for (nth, message) in messages.drain(..) {
                    self.rejects.add(&message, why);
                    settled.push(nth);
                }
            };
            match outcome {
                Outcome::Saved(at) => {
                    settled.extend(messages.drain(..part.reports.len()).map(|it| it.0));
                    self.positions.insert(session, at.into());
                    self.last_saved.note(session, at.into());
                }
                // They go again under this bridge's own number.
                Outcome::Fenced { .. } if self.resumed.contains(&session) => {}
                Outcome::Gap(at) if part.reports.is_empty() => {
                    let start = self.last_saved.start_of(session, at.into());
                    self.positions.insert(session, start);
                }
                Outcome::Fenced { writer: seen }
                    if part.reports.is_empty() && is_from_a_fast_clock(seen) =>
                {
                    self.contested.insert(session, seen.saturating_add(1));
                }
                // Another bridge may have this number too, and its report would be taken for a repeat of an equal one of ours.
                Outcome::Fenced { writer: seen } if seen == writer => {
                    let next = await_second(u64::from(writer) + 1);
                    self.contested.insert(session, next);
                }
                Outcome::Claimed { .. } => bail!("a server issued a number that nobody asked for"),
                Outcome::Doubtful(at)
                | Outcome::Conflict(at)
                | Outcome::Gap(at)
                | Outcome::Passed(at) => {
                    let warning = format!(
                        "warning: session {session} is not as this bridge left it, as after a restore; going on from report {}",
                        at.next
                    );
                    writeln!(io::stderr(), "{warning}").ok();
                    self.positions.insert(session, at.into());
                }
                Outcome::Fenced { writer } => taken_over = Some((session, writer)),
                Outcome::NotGiven => reject("the vehicle has not been given to this gateway"),
                Outcome::Revoked => reject("the vehicle is revoked"),
                Outcome::OverQuota { retry_after_ms } | Outcome::TryAgain { retry_after_ms } => {
                    let wait = Duration::from_millis(retry_after_ms.into()).min(MAX_RETRY_AFTER);
                    self.retry_at.insert(session, Instant::now() + wait);
                    continue;
                }
            }
            if self.resumed.remove(&session) {
                self.positions.remove(&session);
                self.contested.remove(&session);
            }
            answered.push(session);
        }
        // They stay in the journal, which may have the only copy.
        for (_, message) in unsaved.values().flatten().filter(|_| taken_over.is_some()) {
            self.doubts.add(
                message,
                "the bridge that has taken over may save it, as this one will at its next start",
            );
        }
        self.settle(answered, settled)?;
        if let Some((session, writer)) = taken_over {
            bail!(
                "a gateway that started at {} has taken over session {session}; run one bridge for each vehicle, \
                 and check this machine's clock",
                times::date(api::WallTime(u64::from(writer) * 1000))
            );
        }
        Ok(())
    }

    /// Says of each name that has no session why it has none.
    fn look_up<'a>(
        &mut self,
        messages: impl Iterator<Item = &'a Message>,
    ) -> anyhow::Result<HashMap<Name, &'static str>> {
        let names = messages.filter_map(|it| it.vehicle.as_ref().ok());
        let mut new = Vec::from_iter(names.filter(|it| !self.sessions.contains_key(*it)));
        new.sort_unstable();
        new.dedup();
        let find_each = |names: &[&Name]| {
            let mut group = self.group.clone();
            let find = |name: &&Name| {
                let session = group.insist(|server| session_of(name, server))?;
                Ok(((*name).clone(), session))
            };
            names.iter().map(find).collect::<anyhow::Result<Vec<_>>>()
        };
        let found = thread::scope(|scope| {
            let shares = new.chunks(new.len().div_ceil(LOOK_UPS_AT_A_TIME).max(1));
            let threads = Vec::from_iter(shares.map(|it| scope.spawn(|| find_each(it))));
            let found = threads
                .into_iter()
                .map(|it| it.join().expect("a call does not panic"));
            found.collect::<anyhow::Result<Vec<_>>>()
        })?;
        let mut unknown = HashMap::new();
        for (name, session) in found.into_iter().flatten() {
            match session {
                Ok(session) => self.sessions.extend([(name, session)]),
                Err(why) => unknown.extend([(name, why)]),
            }
        }
        Ok(unknown)
    }
}

/// The inner error is about this name alone, and so is no reason to stop.
pub(super) fn session_of(
    name: &Name,
    server: &api::Client,
) -> Result<Result<SessionId, &'static str>, api::Error> {
    Ok(match server.find(name.as_str()) {
        Err(api::Error::Refused(Refusal::AmbiguousName(_))) => {
            Err("that name has more than one session")
        }
        answer if is_given_up(&answer) => Err("the vehicle's shard has been given up"),
        answer => answer?.ok_or(Message::NO_SUCH_VEHICLE),
    })
}

fn is_from_a_fast_clock(writer: u32) -> bool {
    u64::from(writer) > times::now().0 / 1000 + MAX_SKEW_S
}

/// No number is used before its time, so that the next bridge to start has a later one. A clock that was set back is not waited for.
fn await_second(second: u64) -> u32 {
    let wait_ms = (1000 * second).saturating_sub(times::now().0);
    thread::sleep(Duration::from_millis(wait_ms.min(1000)));
    second as u32
}
