//! How a leader replaces keys for a workshop, and undoes that. A key and its record are in one entry, so neither is ever
//! without the other.

use std::collections::BTreeSet;

use directory::GroupVersion;
use keys::WallTime;
use types::{ListedReplacement, Replacement, TrackerKey, WorkshopRefusal, WorkshopRequest};
use wire::{Fingerprint, SessionId};

use super::leader::{Leader, LeaderView};
use crate::{
    Refusal,
    shard::state::{
        Command, Stage,
        workshops::{DAY, KEPT_AT_LEAST, WorkshopChange},
    },
};

impl Leader {
    /// `None` if another shard has one of the sessions by now. The answer must be withheld.
    pub(super) fn serve_workshop(
        &mut self,
        request: &WorkshopRequest,
        view: &LeaderView<'_>,
    ) -> Option<Result<Vec<ListedReplacement>, Refusal>> {
        let are_ours = |keys: &[TrackerKey]| keys.iter().all(|it| self.stage.accepts(it.0));
        let records = match request {
            WorkshopRequest::Replace {
                workshop,
                keys,
                is_dry_run,
            } if are_ours(keys) => self.replace_trackers(workshop, keys, *is_dry_run, view),
            WorkshopRequest::Undo(keys) if are_ours(keys) => self.undo_replacements(keys, view),
            WorkshopRequest::Count {
                workshop,
                keys,
                limit,
                is_dry_run,
            } => (self.count_replacements(workshop, keys, *limit, *is_dry_run, view))
                .map(|()| Vec::new()),
            WorkshopRequest::List { workshop, since }
                if matches!(self.stage, Stage::Open { .. }) =>
            {
                Ok(self.replacements_by(workshop.as_deref(), *since))
            }
            _ => return None,
        };
        // A leader that had been deposed would know nothing of its successor's.
        self.command(Command::NoOp, view);
        let list = |record: Replacement| {
            let session = self.session(record.session, view);
            ListedReplacement {
                name: (view.index.name(record.session)).and_then(|it| it.parse().ok()),
                is_current: { session.public_key } == Some(record.key),
                revoked: session.revoked,
                record,
            }
        };
        let listed = records.map(|it| it.into_iter().map(list).collect());
        Some(listed.map_err(Refusal::Workshop))
    }

    fn replace_trackers(
        &mut self,
        workshop: &str,
        keys: &[TrackerKey],
        is_dry_run: bool,
        view: &LeaderView<'_>,
    ) -> Result<Vec<Replacement>, WorkshopRefusal> {
        let mut new = Vec::new();
        for &(id, key) in keys {
            let session = self.session(id, view);
            if session.revoked {
                return Err(WorkshopRefusal::Revoked(id));
            }
            let previous = { session.public_key }.ok_or(WorkshopRefusal::NotRegistered(id))?;
            if previous == key {
                continue;
            } else if self.ledger.workshops.find(id, key).is_some() {
                return Err(WorkshopRefusal::KeyEnded(id));
            }
            // The record goes by dates, which can step back.
            let latest = self.ledger.workshops.of(id).last().map(|it| it.at);
            new.push(Replacement {
                session: id,
                workshop: workshop.into(),
                at: view.date.max(latest.unwrap_or_default()),
                first_seq: session.position.next,
                key_replacements: session.generation.key_replacements(),
                key,
                previous,
                undone: false,
            });
        }
        if let Some(first) = new.first()
            && !self
                .ledger
                .workshops
                .has_room_for(new.len(), view.dates_within(KEPT_AT_LEAST).start)
        {
            return Err(WorkshopRefusal::RecordFull(first.session));
        } else if is_dry_run {
            return Ok(new);
        }
        for mut record in new {
            self.give_key(record.session, record.key, view);
            let generation = self.session(record.session, view).generation;
            record.key_replacements = generation.key_replacements();
            self.command(Command::Workshop(WorkshopChange::Record(record)), view);
        }
        Ok(self.records_of(keys))
    }

    fn count_replacements(
        &mut self,
        workshop: &str,
        keys: &[Fingerprint],
        limit: u32,
        is_dry_run: bool,
        view: &LeaderView<'_>,
    ) -> Result<(), WorkshopRefusal> {
        let last_day = view.dates_within(DAY);
        let counted = BTreeSet::from_iter(
            self.ledger
                .workshops
                .counted_for(workshop, last_day.clone()),
        );
        let mut keys = keys.to_vec();
        keys.retain(|it| !counted.contains(&it.0.get()));
        let left = limit.saturating_sub(counted.len() as u32);
        if keys.len() > left as usize {
            return Err(WorkshopRefusal::OverLimit { limit, left });
        } else if !is_dry_run && !keys.is_empty() {
            let (workshop, at) = (workshop.into(), view.date);
            let last_day = (self.ledger.version >= GroupVersion::V5).then_some(last_day);
            let change = WorkshopChange::Count {
                workshop,
                keys,
                at,
                last_day,
            };
            self.command(Command::Workshop(change), view);
        }
        Ok(())
    }

    fn replacements_by(&self, workshop: Option<&str>, since: WallTime) -> Vec<Replacement> {
        let is_wanted = |it: &&Replacement| {
            it.at >= since
                && workshop.is_none_or(|name| it.workshop == name)
                && self.stage.accepts(it.session)
        };
        let all = self.ledger.workshops.all().iter();
        all.filter(is_wanted).cloned().collect()
    }

    /// A session that has been given another key since keeps that, and one that has been revoked stays so.
    fn undo_replacements(
        &mut self,
        keys: &[TrackerKey],
        view: &LeaderView<'_>,
    ) -> Result<Vec<Replacement>, WorkshopRefusal> {
        let find = |&(id, key): &TrackerKey| {
            let record = self.ledger.workshops.find(id, key).cloned();
            record.ok_or(WorkshopRefusal::NotOnRecord(id))
        };
        let records: Vec<_> = keys.iter().map(find).collect::<Result<_, _>>()?;
        for record in records.into_iter().filter(|it| !it.undone) {
            let id = record.session;
            let undone = Replacement {
                undone: true,
                ..record
            };
            self.restate_replacement(&undone, view);
            let session = self.session(id, view);
            if { session.public_key } == Some(undone.key)
                && let Some(earlier) = self.ledger.workshops.key_before(id, undone.key)
            {
                self.give_key(id, earlier, view);
                if session.revoked {
                    self.revoke(id, view);
                }
            }
        }
        Ok(self.records_of(keys))
    }

    /// An admin has given a key that a workshop once did. Only the count of replaced keys can tell a later undo so, and it
    /// usually does already.
    pub(super) fn set_apart_from_workshops(
        &mut self,
        id: SessionId,
        key: Fingerprint,
        view: &LeaderView<'_>,
    ) {
        for _ in 0..2 * self.ledger.workshops.of(id).len() {
            let (count, workshops) = (
                self.session(id, view).generation.key_replacements(),
                &self.ledger.workshops,
            );
            if !workshops
                .find(id, key)
                .is_some_and(|it| workshops.could_give(it, count))
            {
                return;
            }
            self.give_key(id, key, view);
        }
    }

    /// Puts `record` on record, if that is news.
    pub(super) fn restate_replacement(&mut self, record: &Replacement, view: &LeaderView<'_>) {
        let known = self.ledger.workshops.find(record.session, record.key);
        if known.is_none_or(|it| record.undone && !it.undone) {
            let change = WorkshopChange::Record(record.clone());
            self.command(Command::Workshop(change), view);
            self.back_up_for(record.session);
        }
    }

    fn records_of(&self, keys: &[TrackerKey]) -> Vec<Replacement> {
        let find = |&(id, key): &TrackerKey| self.ledger.workshops.find(id, key).cloned();
        keys.iter().filter_map(find).collect()
    }
}
