//! A leader's part in registering vehicles. `requests/registration.rs` has the steps, and why they keep names unique.

use std::{collections::BTreeMap, time::Duration};

use directory::LogId;
use wire::{SessionId, ShardId};

use super::leader::{Leader, LeaderView};
use crate::{
    HistoryRead, Name, Refusal,
    messages::{Enrolment, RegistrationStep, Reply, Reservation},
    shard::state::{Command, entry::Record, session::Session},
};

/// Sixteen of the largest calls. Beyond it all are forgotten, and their registrations are told to try again.
const MAX_RESERVED: usize = 1 << 16;
/// No registration takes longer.
const RESERVED_FOR: Duration = HistoryRead::MAX_TIME_LEFT;

/// The sessions that are about to be registered. To forget one is always safe.
#[derive(Default)]
pub(super) struct Reservations {
    last_serial: u64,
    held: BTreeMap<SessionId, Held>,
    /// The names that this leader has drafted, and may have yet to apply. These are never forgotten before then.
    drafted: BTreeMap<SessionId, Name>,
}

struct Held {
    name: Name,
    /// The serial since which it has been held without a break.
    since: u64,
    asked_at: Duration,
}

impl Leader {
    /// The reply must be withheld.
    pub fn take_registration_step(
        &mut self,
        shard: ShardId,
        step: RegistrationStep,
        view: &LeaderView<'_>,
    ) -> Reply {
        let reply = match step {
            RegistrationStep::Reserve(vehicles) => self.reserve(&self.own(vehicles), view),
            RegistrationStep::Check {
                sessions,
                over_revoked,
                is_dry_run,
                names,
            } => {
                self.check_for_namesakes(shard, (&sessions, &names), over_revoked, is_dry_run, view)
            }
            RegistrationStep::Commit {
                vehicles,
                by_admin,
                reservations,
            } => {
                let reservation = reservations.get(&shard);
                self.commit_reserved(shard, &self.own(vehicles), by_admin, reservation, view)
            }
            RegistrationStep::Name(names) => Ok(self.name_earlier_reports(&names, view)),
            RegistrationStep::CheckBlocks(sessions) => self.check_blocks(sessions, view),
        };
        reply.unwrap_or_else(|refusal| Reply::Answer(Err(refusal)))
    }

    fn own(&self, mut vehicles: Vec<Enrolment>) -> Vec<Enrolment> {
        vehicles.retain(|(session, ..)| self.stage.accepts(*session));
        vehicles
    }

    fn is_new(&self, &(id, key, _): &Enrolment, view: &LeaderView<'_>) -> bool {
        ({ self.session(id, view).public_key }) != Some(key) || view.index.name(id).is_none()
    }

    fn reserve(&mut self, vehicles: &[Enrolment], view: &LeaderView<'_>) -> Result<Reply, Refusal> {
        self.ensure_none_is_taken(vehicles, view)?;
        let new = vehicles.iter().filter(|it| self.is_new(it, view));
        let new = Vec::from_iter(new);
        let Reservations {
            last_serial, held, ..
        } = &mut self.reservations;
        held.retain(|_, it| view.now < it.asked_at + RESERVED_FOR);
        if held.len() > MAX_RESERVED {
            held.clear();
        }
        *last_serial += 1;
        for &&(id, _, ref name) in &new {
            let same = held.get(&id).filter(|it| it.name == *name);
            let since = same.map_or(*last_serial, |it| it.since);
            let (name, asked_at) = (name.clone(), view.now);
            held.insert(
                id,
                Held {
                    name,
                    since,
                    asked_at,
                },
            );
        }
        let new = new.iter().map(|it| it.0).collect();
        let (term, serial) = (self.term, *last_serial);
        Ok(Reply::Reserved(Reservation { term, serial }, new))
    }

    fn check_for_namesakes(
        &mut self,
        shard: ShardId,
        (sessions, names): (&[SessionId], &[Name]),
        over_revoked: bool,
        is_dry_run: bool,
        view: &LeaderView<'_>,
    ) -> Result<Reply, Refusal> {
        let (mut pairs, mut has_vouched) = (Vec::new(), false);
        for (nth, &wanted) in sessions.iter().enumerate() {
            let (same_hash, name) = (SessionId::new(shard.prefix(), wanted.0), names.get(nth));
            if !self.stage.accepts(same_hash) {
                continue;
            }
            for holder in same_hash.choices() {
                if holder == wanted && !is_dry_run || holder != same_hash && name.is_none() {
                    continue;
                }
                let session = self.session(holder, view);
                if session.is_a_vehicles() && !(over_revoked && session.revoked) {
                    let both = self.name_of(holder, view).zip(name);
                    match both.map(|(its, ours)| its == ours.as_str()) {
                        Some(false) | None if holder != same_hash => {}
                        Some(false) if is_dry_run => {
                            return Err(Refusal::HashTaken { wanted, holder });
                        }
                        _ => return Err(Refusal::NameTaken { wanted, holder }),
                    }
                }
                let held = self.reservations.held.get(&holder);
                if held.is_some_and(|it| holder == same_hash || Some(&it.name) == name) {
                    pairs.push((wanted, holder));
                }
                has_vouched = true;
            }
        }
        if is_dry_run || !has_vouched {
            return Ok(Reply::Done);
        }
        // The lower id goes first, or two registrations could cancel each other again and again.
        let held = &mut self.reservations.held;
        let must_wait = |(wanted, holder): &(SessionId, SessionId)| {
            holder < wanted && view.now < held[holder].asked_at + RESERVED_FOR
        };
        if pairs.iter().any(must_wait) {
            return Err(Refusal::Unavailable(LogId::Shard(shard)));
        }
        pairs.iter().for_each(|(_, holder)| _ = held.remove(holder));
        // A leader that had been deposed would know nothing of its successor's vehicles.
        self.command(Command::NoOp, view);
        Ok(Reply::Done)
    }

    fn check_blocks(
        &self,
        mut sessions: Vec<SessionId>,
        view: &LeaderView<'_>,
    ) -> Result<Reply, Refusal> {
        let is_blocked = |it: Session| it.revoked && !it.is_a_vehicles();
        sessions.retain(|&id| self.stage.accepts(id) && is_blocked(self.session(id, view)));
        match sessions.is_empty() {
            true => Ok(Reply::Done),
            false => Err(Refusal::Blocked(sessions)),
        }
    }

    fn commit_reserved(
        &mut self,
        shard: ShardId,
        vehicles: &[Enrolment],
        by_admin: bool,
        reservation: Option<&Reservation>,
        view: &LeaderView<'_>,
    ) -> Result<Reply, Refusal> {
        let is_held = |(id, _, name): &Enrolment| {
            let both = reservation.zip(self.reservations.held.get(id));
            both.is_some_and(|(it, held)| {
                it.term == self.term && held.since <= it.serial && held.name == *name
            })
        };
        let is_unchecked = |it| self.is_new(it, view) && !is_held(it);
        if vehicles.iter().any(is_unchecked) {
            return Err(Refusal::Unavailable(LogId::Shard(shard)));
        }
        self.register(vehicles, by_admin, view)?;
        let has_earlier_reports = |&&(id, key, _): &&Enrolment| {
            ({ self.session(id, view).public_key }) == Some(key)
                && view.index.inherited(id, view.memtable) > 0
        };
        let sessions = vehicles.iter().filter(has_earlier_reports).map(|it| it.0);
        Ok(Reply::Registered(sessions.collect()))
    }

    fn ensure_none_is_taken(
        &self,
        vehicles: &[Enrolment],
        view: &LeaderView<'_>,
    ) -> Result<(), Refusal> {
        for &(id, key, ref name) in vehicles {
            let (its_key, its_name) = (self.session(id, view).public_key, self.name_of(id, view));
            if its_name.is_some_and(|it| it != name.as_str()) && id.is_named(name.as_str()) {
                let (wanted, holder) = (id, id);
                return Err(Refusal::NameTaken { wanted, holder });
            } else if its_key.is_some_and(|it| it != key) {
                return Err(Refusal::SessionTaken(id));
            }
        }
        Ok(())
    }

    /// Notes all of `vehicles` or, if one is registered with another key or name, none. Nothing shows that a session
    /// which connected before it was registered used this key, so for that only an admin's word will do.
    pub(super) fn register(
        &mut self,
        vehicles: &[Enrolment],
        by_admin: bool,
        view: &LeaderView<'_>,
    ) -> Result<(), Refusal> {
        (self.reservations.drafted).retain(|id, _| view.index.name(*id).is_none());
        self.ensure_none_is_taken(vehicles, view)?;
        let is_used = |it: Session| it.is_a_vehicles() && { it.public_key }.is_none();
        let mut ids = vehicles.iter().map(|it| it.0);
        if let Some(holder) = ids.find(|&it| !by_admin && is_used(self.session(it, view))) {
            let wanted = holder;
            return Err(Refusal::NameTaken { wanted, holder });
        }
        let drafted = self.draft.bytes();
        for &(id, public_key, ref name) in vehicles {
            let session = self.session(id, view);
            if { session.public_key }.is_none() {
                self.draft.push(&Record::Register {
                    session: id,
                    public_key,
                });
                self.change(
                    id,
                    Session {
                        public_key: Some(public_key),
                        ..session
                    },
                );
            }
            // An id has only 48 bits of its name's hash, so the name alone does not show whose it is.
            if { self.session(id, view).public_key } == Some(public_key) {
                self.name(id, name, view);
            }
        }
        if self.draft.bytes() > drafted {
            self.back_up_soon();
        }
        Ok(())
    }

    /// A closed shard's sessions never change, but their names are kept apart from them.
    fn name_earlier_reports(
        &mut self,
        names: &[(SessionId, Name)],
        view: &LeaderView<'_>,
    ) -> Reply {
        let drafted = self.draft.bytes();
        for &(id, ref name) in names {
            if self.stage.has_had(id) && view.index.session(id).is_some() {
                self.name(id, name, view);
            }
        }
        if self.draft.bytes() > drafted {
            self.back_up_soon();
        }
        Reply::Done
    }

    fn name_of<'a>(&'a self, id: SessionId, view: &LeaderView<'a>) -> Option<&'a str> {
        let drafted = || self.reservations.drafted.get(&id).map(Name::as_str);
        view.index.name(id).or_else(drafted)
    }

    fn name(&mut self, session: SessionId, name: &Name, view: &LeaderView<'_>) {
        if self.name_of(session, view).is_none() && session.is_named(name.as_str()) {
            if self.stage.accepts(session) {
                self.reservations.drafted.insert(session, name.clone());
            }
            let name = name.as_str();
            self.draft.push(&Record::Name { session, name });
        }
    }
}
