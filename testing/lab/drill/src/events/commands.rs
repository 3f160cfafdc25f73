//! What an operator does during a run: rekey, add and remove, each repeated until it reports success.

use std::time::Duration;

use check::record::{Note, Time};
use rand::seq::IndexedRandom;
use workload::ServerName;

use super::{Clock, Stage};
use crate::{Locked, group::Server, logbook::Logbook};

const RETRY: Duration = Duration::from_secs(1);

/// Needs only the API, so it also serves a group on other machines.
pub struct Operator<'a> {
    pub clock: &'a Clock,
    pub logbook: &'a Logbook,
}

impl Operator<'_> {
    pub fn rekey(&self, run: usize, server: ServerName, api: &api::Client) {
        // Every attempt is the same rekey, so the keys that it must replace are those before the first.
        let (id, issued) = (rand::random(), Time::now());
        if self.insist(format!("rekey at server {}", server), || {
            Some(api.rekey(id))
        }) {
            self.logbook.note(Note::Rekeyed {
                issued,
                succeeded: Time::now(),
            });
            self.logbook
                .changed(run, format!("rekeyed at server {}", server));
        }
    }

    /// Returns whether it succeeded before the run ended. An attempt gives `None` if it has nobody to ask.
    fn insist(
        &self,
        command: String,
        attempt: impl Fn() -> Option<Result<api::Progress, api::Error>>,
    ) -> bool {
        loop {
            let next = self.clock.now() + RETRY;
            let obstacle = match attempt() {
                Some(Ok(progress)) if progress.is_done() && !self.clock.is_over() => return true,
                Some(Ok(progress)) if progress.is_done() => "it finished too late".to_owned(),
                Some(Ok(api::Progress { waiting_for })) => {
                    format!(
                        "waiting for {} and {} more",
                        waiting_for[0],
                        waiting_for.len() - 1
                    )
                }
                Some(Err(error)) => error.to_string(),
                None => "no other server is running".to_owned(),
            };
            if !self.clock.sleep_until(next) {
                self.logbook.note(Note::Unfinished {
                    command: format!("{command}: {obstacle}"),
                });
                return false;
            }
        }
    }
}

impl Stage<'_> {
    pub(super) fn rekey(&self, run: usize, server: &Server) -> anyhow::Result<()> {
        self.operator().rekey(run, server.name, &server.api);
        Ok(())
    }

    pub(super) fn join(&self, run: usize, server: &Server) -> anyhow::Result<()> {
        let add = || {
            Some(
                self.any_other_than(server)?
                    .add(server.id, server.member.clone(), None),
            )
        };
        if self
            .operator()
            .insist(format!("add server {}", server.name), add)
        {
            self.logbook
                .changed(run, format!("server {} joined", server.name));
        }
        Ok(())
    }

    /// A live server is drained first, so that no copy is lost with it.
    pub(super) fn drain_and_remove(&self, run: usize, server: &Server) -> anyhow::Result<()> {
        let drain = || Some(self.any_other_than(server)?.drain(server.id));
        if self
            .operator()
            .insist(format!("drain server {}", server.name), drain)
        {
            self.remove(run, server)
        } else {
            Ok(())
        }
    }

    pub(super) fn remove(&self, run: usize, server: &Server) -> anyhow::Result<()> {
        server.ask_counters(RETRY);
        // The control group may be waiting for this very server. No drill runs `recover`.
        let removal = self.group.authority.sign(directory::Removal {
            server: server.id,
            recovered_in: 0,
        });
        let remove = || Some(self.any_other_than(server)?.remove_by_root(&removal));
        if !self
            .operator()
            .insist(format!("remove server {}", server.name), remove)
        {
            return Ok(());
        }
        let mut machine = server.machine.locked();
        if !machine.is_retired() {
            machine.retire()?;
            self.remote.remove_server(server.name);
            self.logbook.changed(
                run,
                format!("server {} removed, and its disk deleted", server.name),
            );
        }
        Ok(())
    }

    fn operator(&self) -> Operator<'_> {
        Operator {
            clock: self.clock,
            logbook: self.logbook,
        }
    }

    /// Drawn anew for each attempt, since any one may be cut off.
    fn any_other_than(&self, server: &Server) -> Option<api::Client> {
        let mut others = self.group.running();
        others.retain(|other| other.name != server.name);
        others
            .choose(&mut rand::rng())
            .map(|other| other.api.with_timeout(3 * RETRY))
    }
}
