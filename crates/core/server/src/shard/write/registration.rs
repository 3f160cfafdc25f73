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
    /// Each with the serial since which it has been held without a break, and when it was last asked for.
    held: BTreeMap<SessionId, (u64, Duration)>,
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
            } => self.check_for_namesakes(shard, &sessions, over_revoked, is_dry_run, view),
            RegistrationStep::Commit {
                vehicles,
                by_admin,
                reservations,
            } => {
                let reservation = reservations.get(&shard);
                self.commit_reserved(shard, &self.own(vehicles), by_admin, reservation, view)
            }
            RegistrationStep::Name(names) => Ok(self.name_earlier_reports(&names, view)),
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
        let new = Vec::from_iter(new.map(|it| it.0));
        let Reservations { last_serial, held } = &mut self.reservations;
        held.retain(|_, (_, asked_at)| view.now < *asked_at + RESERVED_FOR);
        if held.len() > MAX_RESERVED {
            held.clear();
        }
        *last_serial += 1;
        for &id in &new {
            held.entry(id).or_insert((*last_serial, view.now)).1 = view.now;
        }
        let (term, serial) = (self.term, *last_serial);
        Ok(Reply::Reserved(Reservation { term, serial }, new))
    }

    fn check_for_namesakes(
        &mut self,
        shard: ShardId,
        sessions: &[SessionId],
        over_revoked: bool,
        is_dry_run: bool,
        view: &LeaderView<'_>,
    ) -> Result<Reply, Refusal> {
        let mut pairs = Vec::new();
        for &wanted in sessions {
            let holder = SessionId::new(shard.prefix(), wanted.0);
            if self.stage.accepts(holder) && (is_dry_run || holder != wanted) {
                let session = self.session(holder, view);
                if session.is_a_vehicles() && !(over_revoked && session.revoked) {
                    return Err(Refusal::NameTaken { wanted, holder });
                }
                pairs.push((wanted, holder));
            }
        }
        if is_dry_run || pairs.is_empty() {
            return Ok(Reply::Done);
        }
        // The lower prefix goes first, or two registrations could cancel each other again and again.
        let held = &mut self.reservations.held;
        let must_wait = |(wanted, holder): &(SessionId, SessionId)| {
            let is_recent = |(_, asked_at): &(_, Duration)| view.now < *asked_at + RESERVED_FOR;
            holder < wanted && held.get(holder).is_some_and(is_recent)
        };
        if pairs.iter().any(must_wait) {
            return Err(Refusal::Unavailable(LogId::Shard(shard)));
        }
        pairs.iter().for_each(|(_, holder)| _ = held.remove(holder));
        // A leader that had been deposed would know nothing of its successor's vehicles.
        self.command(Command::NoOp, view);
        Ok(Reply::Done)
    }

    fn commit_reserved(
        &mut self,
        shard: ShardId,
        vehicles: &[Enrolment],
        by_admin: bool,
        reservation: Option<&Reservation>,
        view: &LeaderView<'_>,
    ) -> Result<Reply, Refusal> {
        let is_held = |id| match (reservation, self.reservations.held.get(id)) {
            (Some(it), Some(&(since, _))) => it.term == self.term && since <= it.serial,
            _ => false,
        };
        let is_unchecked = |it| self.is_new(it, view) && !is_held(&it.0);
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
            let (its_key, its_name) = (self.session(id, view).public_key, view.index.name(id));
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
        self.ensure_none_is_taken(vehicles, view)?;
        let drafted = self.draft.bytes();
        for &(id, public_key, ref name) in vehicles {
            let session = self.session(id, view);
            if !session.is_a_vehicles() || by_admin && { session.public_key }.is_none() {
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

    fn name(&mut self, id: SessionId, name: &Name, view: &LeaderView<'_>) {
        let name = name.as_str();
        if view.index.name(id).is_none() && id.is_named(name) {
            self.draft.push(&Record::Name { session: id, name });
        }
    }
}
