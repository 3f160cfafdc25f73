//! Saves messages as reports, each once and each vehicle's in order, through any outage of the group.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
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

use super::{Message, Rejects};
use crate::{
    group::{Group, is_given_up},
    text::count,
    times,
};

/// Each look-up asks every site, so a few dozen at once hide that.
const LOOK_UPS_AT_A_TIME: usize = 32;
const TELL_OF_A_STALL_EVERY: Duration = Duration::from_secs(10);

type Unsaved<'a> = BTreeMap<SessionId, VecDeque<&'a Message>>;

pub struct Saver {
    group: Group,
    /// The second of its start, which is the number that it first claims each session under.
    writer: u32,
    /// Later numbers, for the sessions that had that one already. No other session is written under them, or this
    /// bridge could fence one that started after it.
    contested: HashMap<SessionId, u32>,
    rejects: Rejects,
    /// Only vehicles that the group knows, so the fleet bounds these.
    sessions: HashMap<Name, SessionId>,
    /// Of the sessions that this bridge alone has claimed under its number for them.
    positions: HashMap<SessionId, Position>,
}

impl Saver {
    /// With payloads of this size in all, and their parts, a batch is under 1 MiB.
    pub const MAX_BYTES: usize = 384 << 10;
    pub const MAX_MESSAGES: usize = 4000;

    pub fn new(group: Group, rejects: Rejects) -> Self {
        Self {
            group,
            writer: await_second(times::now().0 / 1000 + 1),
            contested: HashMap::new(),
            rejects,
            sessions: HashMap::new(),
            positions: HashMap::new(),
        }
    }

    /// Once this returns, each of `messages` is saved, or is on disk among the rejects.
    pub fn save(&mut self, messages: &[Message]) -> anyhow::Result<()> {
        let unknown = self.look_up(messages)?;
        let mut unsaved = Unsaved::new();
        for message in messages {
            let known = |name| self.sessions.get(name).ok_or_else(|| &unknown[name]);
            let session = message.vehicle.as_ref().and_then(known);
            match session {
                Err(why) => self.rejects.add(message, why),
                _ if !(1..=MAX_REPORT_BYTES).contains(&message.payload.len()) => {
                    self.rejects.add(message, "a report is 1 to 1,024 bytes")
                }
                Ok(&session) => unsaved.entry(session).or_default().push_back(message),
            }
        }
        self.save_all(unsaved)?;
        self.rejects.sync()
    }

    fn writer_of(&self, session: &SessionId) -> u32 {
        *self.contested.get(session).unwrap_or(&self.writer)
    }

    fn save_all(&mut self, mut unsaved: Unsaved<'_>) -> anyhow::Result<()> {
        let mut said_at = Instant::now();
        while let Some(first) = unsaved.keys().next() {
            if said_at.elapsed() > TELL_OF_A_STALL_EVERY {
                let vehicles = count(unsaved.len(), "vehicle");
                let news = format!(
                    "still trying: all messages wait for those of {vehicles}; see `wrenfield vehicle {first}`, and `wrenfield status`"
                );
                writeln!(io::stderr(), "{news}").ok();
                said_at = Instant::now();
            }
            let writers = BTreeSet::from_iter(unsaved.keys().map(|it| self.writer_of(it)));
            let mut waits = Vec::new();
            for writer in writers {
                waits.extend(self.try_once(writer, &mut unsaved)?);
            }
            unsaved.retain(|_, messages| !messages.is_empty());
            thread::sleep(waits.into_iter().min().unwrap_or_default());
        }
        Ok(())
    }

    /// A part that was not saved is the same at the next try, so it is saved once even if this try got through.
    /// Returns how long to wait before that.
    fn try_once(
        &mut self,
        writer: u32,
        unsaved: &mut Unsaved<'_>,
    ) -> anyhow::Result<Option<Duration>> {
        let mut unsaved = Vec::from_iter(unsaved);
        unsaved.retain(|(session, _)| self.writer_of(session) == writer);
        let part = |&(&session, ref messages): &(&SessionId, &mut VecDeque<&Message>)| {
            let Some(&position) = self.positions.get(&session) else {
                return Part::claim(session);
            };
            let next = messages.iter().take(MAX_REPORTS_IN_A_PART);
            let reports = next.map(|it| Payload(it.payload.clone())).collect();
            Part::new(session, Some(position), reports)
        };
        let batch = Batch {
            writer: Some(writer),
            parts: unsaved.iter().map(part).collect(),
        };
        let save = |server: &api::Client| server.save_batch(&batch);
        // Asking the group costs a second call, to check on the server first. But it is patient, and a claim cannot be repeated.
        let has_claim = unsaved
            .iter()
            .any(|(it, _)| !self.positions.contains_key(it));
        let outcomes = match (!has_claim).then(|| save(&self.group.last_to_answer())) {
            Some(Ok(outcomes)) => outcomes,
            _ => self.group.insist(save)?,
        };
        ensure!(
            outcomes.len() == batch.parts.len(),
            "a server left some parts unanswered"
        );

        let mut waits = Vec::new();
        for ((part, outcome), (_, messages)) in batch.parts.iter().zip(&outcomes).zip(unsaved) {
            let session = part.session;
            let mut reject = |why| messages.drain(..).for_each(|it| self.rejects.add(it, why));
            match *outcome {
                Outcome::Saved(at) => {
                    messages.drain(..part.reports.len());
                    self.positions.insert(session, at.into());
                }
                Outcome::Gap(at) if part.reports.is_empty() => {
                    self.positions.insert(session, at.into());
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
                Outcome::Fenced { writer } => bail!(
                    "a gateway that started at {} has taken over session {session}; run one bridge for each vehicle, \
                     and check this machine's clock",
                    times::date(api::WallTime(u64::from(writer) * 1000))
                ),
                Outcome::NotGiven => reject("the vehicle has not been given to this gateway"),
                Outcome::Revoked => reject("the vehicle is revoked"),
                Outcome::OverQuota { retry_after_ms } | Outcome::TryAgain { retry_after_ms } => {
                    waits.push(Duration::from_millis(retry_after_ms.into()))
                }
            }
        }
        // It may be this server that is out of touch.
        if outcomes
            .iter()
            .any(|it| matches!(it, Outcome::TryAgain { .. }))
        {
            self.group.move_on();
            self.group.find_another_server();
        }
        Ok(waits.into_iter().min())
    }

    /// Says of each name that has no session why it has none.
    fn look_up(&mut self, messages: &[Message]) -> anyhow::Result<HashMap<Name, &'static str>> {
        let names = messages.iter().filter_map(|it| it.vehicle.as_ref().ok());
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
fn session_of(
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

/// No number is used before its time, so that the next bridge to start has a later one. A clock that was set back is not waited for.
fn await_second(second: u64) -> u32 {
    let wait_ms = (1000 * second).saturating_sub(times::now().0);
    thread::sleep(Duration::from_millis(wait_ms.min(1000)));
    second as u32
}
