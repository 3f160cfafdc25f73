//! What a server on another machine uses during a run, and whether it goes away unasked, as its own
//! counters tell it.

use std::time::Duration;

use api::Counters;
use check::record::{Note, Time, Usage};
use workload::{Action, Timeline};

use crate::{events::Clock, logbook::Logbook};

/// Counters die with their process, so up to this much goes uncounted at each stop.
const READ_EVERY: Duration = Duration::from_secs(2);

pub struct Meter<'a> {
    server: &'a load::Server,
    /// Whether the workload has anyone stop it.
    may_stop: bool,
    last: Option<Counters>,
    usage: Usage,
}

impl<'a> Meter<'a> {
    pub fn new(server: &'a load::Server, timeline: &Timeline) -> Self {
        let may_stop = timeline.runs.iter().enumerate().any(|(index, run)| {
            matches!(
                timeline.event_of(index).action,
                Action::Stop { .. } | Action::Remove
            ) && run.servers.contains(&server.name)
        });
        let usage = Usage {
            written_bytes: None,
            stored_bytes: None,
            server: server.name,
            cpu_us: 0,
            peak_rss_bytes: 0,
            peer_messages: 0,
            peer_bytes: 0,
            between_sites: Default::default(),
            history_bytes: 0,
            history_reports: 0,
        };
        Self {
            server,
            may_stop,
            last: None,
            usage,
        }
    }

    /// Reads from time 0 until the clock ends, and notes the totals.
    pub fn run(mut self, clock: &Clock, logbook: &Logbook) {
        let mut next = Duration::ZERO;
        while clock.sleep_until(next) {
            next = clock.now() + READ_EVERY;
            // A fault may keep it from answering for a while, and the next reading makes up for that.
            if let Ok(counters) = self.server.api.with_timeout(READ_EVERY).counters() {
                self.add(counters, logbook);
            }
        }
        match self.server.api.counters() {
            Ok(counters) => self.add(counters, logbook),
            Err(error) => self.note_gone(format!("at the end there was {error}"), logbook),
        }
        logbook.note(Note::Usage(self.usage));
    }

    fn add(&mut self, now: Counters, logbook: &Logbook) {
        self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(now.process.peak_rss_bytes);
        if let Some(last) = &self.last {
            let has_restarted = last.process.started_ms != now.process.started_ms;
            // A failed disk starts the peers' counters again without a restart.
            let growth = |read: &dyn Fn(&Counters) -> u64| {
                read(&now)
                    .checked_sub(read(last))
                    .filter(|_| !has_restarted)
                    .unwrap_or(read(&now))
            };
            self.usage.cpu_us += growth(&|counters| counters.process.cpu_us);
            self.usage.peer_messages += growth(&|counters| counters.peers.messages_sent);
            self.usage.peer_bytes += growth(&|counters| counters.peers.bytes_sent);
            for purpose in api::Purpose::ALL {
                self.usage.between_sites[purpose] +=
                    growth(&|counters| counters.server.bytes_between_sites[purpose]);
            }
            if has_restarted {
                self.note_gone("another process has taken its place".to_owned(), logbook);
            }
        }
        self.last = Some(now);
    }

    fn note_gone(&self, how: String, logbook: &Logbook) {
        if !self.may_stop {
            logbook.note(Note::Exited {
                at: Time::now(),
                server: self.server.name,
                how,
            });
        }
    }
}
