//! The operator's `wrenfield bootstrap`, with its record of the replicas that it named.

use std::collections::{BTreeMap, BTreeSet};

use directory::{ServerId, Signed};
use server::{Answer, Incarnation, InitialVoters, Refusal, Request};

use crate::{World, operator::Purpose};

#[derive(Default)]
pub(crate) struct Bootstrap {
    initial_voters: BTreeMap<ServerId, Vec<Incarnation>>,
    /// Those that have answered the second call. Emptying this repeats an interrupted command.
    pub told: BTreeSet<ServerId>,
}

impl World {
    /// In place of the staggered starts that a new world has planned.
    pub fn start_all_now(&mut self) {
        self.event_queue = Default::default();
        self.operate();
        self.servers().into_iter().for_each(|id| self.start(id));
    }

    pub fn bootstrap(&mut self) {
        // It names processes, and a storm restarts those until the migration has reached every disk.
        if self.is_being_migrated() {
            return;
        }
        let servers = self.founding.layout.members.keys().copied();
        let unknown = Vec::from_iter(
            servers
                .clone()
                .filter(|id| !self.operator.bootstrap.initial_voters.contains_key(id)),
        );
        let calls: Vec<_> = if unknown.is_empty() {
            let Bootstrap {
                initial_voters,
                told,
            } = &self.operator.bootstrap;
            let untold = servers.filter(|id| !told.contains(id));
            untold
                .map(|id| {
                    (
                        id,
                        Request::Bootstrap {
                            initial_voters: Signed::new(
                                InitialVoters {
                                    incarnations: initial_voters[&id].clone(),
                                },
                                self.founding.group,
                                &self.root,
                            ),
                        },
                    )
                })
                .collect()
        } else {
            unknown
                .into_iter()
                .map(|id| (id, Request::InitialVoters))
                .collect()
        };
        for (id, request) in calls {
            if self.machines[&id].running().is_some() {
                self.ask_at(id, request, Purpose::Bootstrap);
            }
        }
    }

    pub(crate) fn on_bootstrap_answer(
        &mut self,
        server: ServerId,
        answer: Result<Answer, Refusal>,
    ) {
        let bootstrap = &mut self.operator.bootstrap;
        match answer {
            Ok(Answer::InitialVoters(initial_voters)) => {
                bootstrap
                    .initial_voters
                    .entry(server)
                    .or_insert(initial_voters);
            }
            _ => drop(bootstrap.told.insert(server)),
        }
    }
}
