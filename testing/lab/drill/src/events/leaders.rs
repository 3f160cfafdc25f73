//! Notes who leads, by which the judge tells a fault's victims and counts elections.

use std::time::Duration;

use check::record::{Lead, Note, Time};
use directory::LogId;

use super::Stage;

/// How long before a fault the group is asked.
const AHEAD: Duration = Duration::from_millis(500);

impl Stage<'_> {
    pub(super) fn note_leaders_before_faults(&self) -> anyhow::Result<()> {
        let has_victims = |run: &usize| self.timeline.event_of(*run).action.has_victims();
        for run in (0..self.timeline.runs.len()).filter(has_victims) {
            let ask_at = self.timeline.runs[run].at.saturating_sub(AHEAD);
            // One that follows closely on another shares its answer.
            if self.clock.now() <= ask_at && self.clock.sleep_until(ask_at) {
                self.note_leaders(AHEAD);
            }
        }
        Ok(())
    }

    /// Notes nothing if the group does not answer in time.
    pub fn note_leaders(&self, patience: Duration) {
        let asked = self.group.running().pop();
        let Some(Ok(status)) = asked.map(|server| server.api.with_timeout(patience).status())
        else {
            return;
        };
        let name_of = |id| Some(self.group.servers.values().find(|it| it.id == id)?.name);
        let leads = status.logs.iter().filter_map(|(log, seen)| {
            let replica = &seen.as_ref()?.replica;
            let sessions = match log {
                LogId::Control => None,
                LogId::Shard(id) => (status.layout.shards.get(id))
                    .filter(|shard| shard.children.is_none())
                    .map(|shard| shard.bucket),
            };
            Some(Lead {
                log: log.to_string(),
                term: replica.term,
                leader: replica.leader.and_then(name_of),
                sessions,
            })
        });
        self.logbook.note(Note::Leaders {
            at: Time::now(),
            leads: leads.collect(),
        });
    }
}
