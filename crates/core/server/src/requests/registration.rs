//! Registers vehicles so that a name has one session in the whole group, though each prefix has its own logs.
//!
//! 1. **Reserve.** The vehicles' own leaders note, in memory, the sessions that are new.
//! 2. **Check.** Under every prefix, the shard that would have a namesake refuses if it has one. Otherwise it
//!    cancels any reservation for one. A namesake has the same hash in its id, or the same name at another of its choices.
//! 3. **Commit.** Their own leaders register them, if the same leaders have held the reservations since step 1.
//! 4. **Name.** Closed ancestors that have their earlier reports are given the names.
//!
//! Of two registrations of one name, each reserves before it checks. So at least one check comes after the other's
//! reservation, and either finds it committed or cancels it. One that stops half way leaves nothing that lasts.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use directory::{Layout, LogId};
use wire::{Prefix, SessionId, ShardId};

use super::{serving::serving, trail::Step};
use crate::{
    Answer, Name, Refusal, Request,
    messages::{Call, Enrolment, RegistrationStep, Reservation},
};

#[derive(Default)]
pub(super) struct Registration {
    vehicles: Vec<Enrolment>,
    by_admin: bool,
    over_revoked: bool,
    reservations: BTreeMap<ShardId, Reservation>,
    /// What the replies to the present step have listed.
    sessions: BTreeSet<SessionId>,
    /// Those that have replied to the commit with any session.
    heirs: BTreeSet<ShardId>,
    /// Those that have replied that they have closed. This server's directory may not show their children.
    closed: BTreeSet<ShardId>,
}

impl Registration {
    pub fn of(request: &Request) -> Option<Self> {
        let (vehicles, by_admin, over_revoked) = match request {
            Request::Register { vehicles, by_admin } => (vehicles, *by_admin, false),
            Request::RegisterOverRevoked(vehicles) => (vehicles, true, true),
            _ => return None,
        };
        Some(Self {
            vehicles: vehicles.clone(),
            by_admin,
            over_revoked,
            ..Self::default()
        })
    }

    pub fn on_reserved(&mut self, shard: ShardId, reservation: Reservation, new: Vec<SessionId>) {
        self.reservations.insert(shard, reservation);
        self.sessions.extend(new);
    }

    pub fn on_registered(&mut self, shard: ShardId, with_earlier_reports: Vec<SessionId>) {
        if !with_earlier_reports.is_empty() {
            self.heirs.insert(shard);
        }
        self.sessions.extend(with_earlier_reports);
    }

    pub fn on_closed(&mut self, shard: ShardId) {
        self.closed.insert(shard);
    }

    /// What follows once every shard has replied to `done`.
    pub fn after(&mut self, done: &RegistrationStep, layout: &Layout) -> Step {
        let sessions = mem::take(&mut self.sessions);
        let (step, logs) = match done {
            RegistrationStep::Reserve(_) if !sessions.is_empty() => {
                let names = BTreeMap::from_iter(self.vehicles.iter().map(|it| (it.0, &it.2)));
                let named = |id| Some((id, (*names.get(&id)?).clone()));
                let (sessions, names): (Vec<_>, _) = sessions.into_iter().filter_map(named).unzip();
                let logs = shards_of_namesakes(&sessions, layout);
                let check = RegistrationStep::Check {
                    sessions,
                    over_revoked: self.over_revoked,
                    is_dry_run: false,
                    names,
                };
                (check, logs)
            }
            RegistrationStep::Reserve(_) | RegistrationStep::Check { .. } => {
                let logs = self.reservations.keys().copied().map(LogId::Shard);
                let commit = RegistrationStep::Commit {
                    vehicles: self.vehicles.clone(),
                    by_admin: self.by_admin,
                    reservations: self.reservations.clone(),
                };
                (commit, logs.collect())
            }
            RegistrationStep::Commit { .. } if !sessions.is_empty() => {
                let is_near =
                    |it: &&ShardId| self.heirs.iter().any(|heir| heir.prefix() == it.prefix());
                let parents = self
                    .heirs
                    .iter()
                    .filter_map(|&it| layout.ancestry(it).nth(1));
                let closed = parents.chain(self.closed.iter().filter(is_near).copied());
                let logs = serving(layout, closed.flat_map(|it| layout.ancestry(it)));
                let is_listed = |it| layout.shards.contains_key(it);
                if logs.is_empty() && self.heirs.iter().all(is_listed) {
                    return Step::Finish(Ok(Answer::WaitingFor(Vec::new())));
                }
                let named = self.vehicles.iter().filter(|it| sessions.contains(&it.0));
                let names = named.map(|(id, _, name)| (*id, name.clone())).collect();
                (RegistrationStep::Name(names), logs)
            }
            _ => return Step::Finish(Ok(Answer::WaitingFor(Vec::new()))),
        };
        Step::CallEach(logs, Call::Register(step))
    }
}

/// Refuses one call's vehicles if any two are namesakes.
pub(super) fn check_among<'a>(
    vehicles: impl Iterator<Item = (SessionId, &'a Name)>,
) -> Result<(), Refusal> {
    let (mut by_hash, mut by_name) = (BTreeMap::new(), BTreeMap::new());
    for (wanted, name) in vehicles {
        let hash = SessionId::new(Prefix(0), wanted.0);
        let holders = [
            by_hash.insert(hash, wanted),
            by_name.insert((hash.choices().into_iter().min(), name), wanted),
        ];
        if let Some(holder) = holders.into_iter().flatten().find(|it| *it != wanted) {
            return Err(Refusal::NameTaken { wanted, holder });
        }
    }
    Ok(())
}

/// Refuses one call's vehicles if a session comes with two keys, as it would in two calls.
pub(super) fn check_keys<K: Copy + PartialEq>(
    vehicles: impl Iterator<Item = (SessionId, K)>,
) -> Result<(), Refusal> {
    let mut keys = BTreeMap::new();
    for (session, key) in vehicles {
        if *keys.entry(session).or_insert(key) != key {
            return Err(Refusal::SessionTaken(session));
        }
    }
    Ok(())
}

/// The open shards that would have a session with the same hash as one of these.
pub(super) fn shards_of_namesakes(sessions: &[SessionId], layout: &Layout) -> BTreeSet<LogId> {
    let is_concerned = |shard: &ShardId| {
        let bucket = layout.shards[shard].bucket;
        (sessions.iter()).any(|it| bucket.contains(SessionId::new(shard.prefix(), it.0)))
    };
    serving(layout, layout.open_shards().filter(is_concerned))
}
