//! Saves messages as reports, each once and each vehicle's in order, through any outage of the group.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    io::{self, Write},
    thread,
    time::Duration,
};

use anyhow::{bail, ensure};
use api::gateway::{Batch, MAX_REPORTS_IN_A_PART, Outcome, Part, Payload};
use authority::Name;
use wire::{MAX_REPORT_BYTES, Position, SessionId};

use super::{Message, Rejects};
use crate::{group::Group, times};

/// Each look-up asks every site, so a few dozen at once hide that.
const LOOK_UPS_AT_A_TIME: usize = 32;

pub struct Saver {
    group: Group,
    writer: u32,
    rejects: Rejects,
    /// Only vehicles that the group knows, so the fleet bounds these.
    sessions: HashMap<Name, SessionId>,
    positions: HashMap<SessionId, Position>,
}

impl Saver {
    /// With payloads of this size in all, and their parts, a batch is under 1 MiB.
    pub const MAX_BYTES: usize = 384 << 10;
    pub const MAX_MESSAGES: usize = 4000;

    pub fn new(group: Group, rejects: Rejects) -> Self {
        // The run before this one may have begun in this very second.
        thread::sleep(Duration::from_millis(1000 - times::now().0 % 1000));
        Self {
            group,
            writer: (times::now().0 / 1000) as u32,
            rejects,
            sessions: HashMap::new(),
            positions: HashMap::new(),
        }
    }

    /// Once this returns, each of `messages` is saved, or is on disk among the rejects.
    pub fn save(&mut self, messages: &[Message]) -> anyhow::Result<()> {
        self.look_up(messages)?;
        let mut unsaved = BTreeMap::<_, VecDeque<_>>::new();
        for message in messages {
            let known = |name| self.sessions.get(name).ok_or(&Message::NO_SUCH_VEHICLE);
            let session = message.vehicle.as_ref().and_then(known);
            match session {
                Err(why) => self.rejects.add(message, why),
                _ if !(1..=MAX_REPORT_BYTES).contains(&message.payload.len()) => {
                    self.rejects.add(message, "a report is 1 to 1,024 bytes")
                }
                Ok(&session) => unsaved.entry(session).or_default().push_back(message),
            }
        }
        while !unsaved.is_empty() {
            let wait = self.try_once(&mut unsaved)?;
            unsaved.retain(|_, messages| !messages.is_empty());
            thread::sleep(wait);
        }
        self.rejects.sync()
    }

    /// A part that was not saved is the same at the next try, so it is saved once even if this try got through.
    /// Returns how long to wait before that.
    fn try_once(
        &mut self,
        unsaved: &mut BTreeMap<SessionId, VecDeque<&Message>>,
    ) -> anyhow::Result<Duration> {
        let part = |(&session, messages): (&SessionId, &VecDeque<&Message>)| {
            let position = self.positions.get(&session).copied();
            let next = messages
                .iter()
                .take(position.map_or(0, |_| MAX_REPORTS_IN_A_PART));
            let reports = next.map(|it| Payload(it.payload.clone())).collect();
            Part::new(session, position, reports)
        };
        let batch = Batch {
            writer: self.writer,
            parts: unsaved.iter().map(part).collect(),
        };
        let save = |server: &api::Client| server.save_batch(&batch);
        // Asking the group costs a second call, to check on the server first.
        let outcomes = save(&self.group.last_to_answer()).or_else(|_| self.group.insist(save))?;
        ensure!(
            outcomes.len() == batch.parts.len(),
            "a server left some parts unanswered"
        );

        let mut waits = Vec::new();
        for ((part, outcome), messages) in
            batch.parts.iter().zip(&outcomes).zip(unsaved.values_mut())
        {
            let session = part.session;
            let mut reject = |why| messages.drain(..).for_each(|it| self.rejects.add(it, why));
            match *outcome {
                Outcome::Saved(at) => {
                    messages.drain(..part.reports.len());
                    self.positions.insert(session, at.into());
                }
                Outcome::Conflict(at) | Outcome::Gap(at) | Outcome::Passed(at) => {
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
        }
        Ok(waits.into_iter().min().unwrap_or_default())
    }

    fn look_up(&mut self, messages: &[Message]) -> anyhow::Result<()> {
        let names = messages.iter().filter_map(|it| it.vehicle.as_ref().ok());
        let mut new = Vec::from_iter(names.filter(|it| !self.sessions.contains_key(*it)));
        new.sort_unstable();
        new.dedup();
        let find_each = |names: &[&Name]| {
            let mut group = self.group.clone();
            let find = |name: &&Name| {
                let session = group.insist(|server| server.find(name.as_str()))?;
                Ok(session.map(|it| ((*name).clone(), it)))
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
        self.sessions.extend(found.into_iter().flatten().flatten());
        Ok(())
    }
}
