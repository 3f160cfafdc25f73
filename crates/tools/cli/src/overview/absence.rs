//! Tells a server that may be gone from one that somebody merely cannot reach.
//!
//! A removal is for good, so it is suggested only for a server of which nobody has a sign of life, and never while only
//! one server has been heard from. That one may be the one that is cut off.

use std::collections::{BTreeMap, BTreeSet};

use api::GroupStatus;
use directory::{LogId, ServerId};

use super::Overview;
use crate::text;

/// What all who were asked have heard in the last few seconds.
#[derive(Default)]
pub(super) struct SignsOfLife {
    /// The servers that have answered, checked in, or been heard by a leader.
    heard: BTreeSet<ServerId>,
    /// Those whose addresses have turned us away since, as they do when a process has just ended.
    just_closed: BTreeSet<ServerId>,
    /// For each server, the leaders that do not hear it.
    missed_by: BTreeMap<ServerId, BTreeSet<ServerId>>,
}

impl SignsOfLife {
    pub fn in_status(status: &GroupStatus) -> Self {
        let mut signs = Self::default();
        signs.heard.extend(status.servers.keys());
        for seen in status.logs.iter().flat_map(|(_, seen)| seen) {
            signs.heard.insert(seen.seen_by);
            for follower in &seen.replica.followers {
                if follower.live {
                    signs.heard.insert(follower.server);
                } else {
                    let leaders = signs.missed_by.entry(follower.server).or_default();
                    leaders.insert(seen.seen_by);
                }
            }
        }
        signs
    }

    pub fn add(&mut self, answered: impl Iterator<Item = ServerId>) {
        self.heard.extend(answered);
    }

    /// That is later news than any that its peers have.
    pub fn note_closed(&mut self, id: ServerId) {
        self.just_closed.extend(self.heard.take(&id));
    }

    fn has_several_witnesses(&self) -> bool {
        self.heard.len() > 1
    }

    /// Follows "server 7", of one that has not said how it is doing.
    pub fn about_silence(&self, id: ServerId) -> String {
        if self.heard.contains(&id) {
            "does not answer, but its peers have heard from it in the last few seconds. If that lasts, mend the \
             network to it"
                .into()
        } else if self.has_several_witnesses() && self.just_closed.contains(&id) {
            format!(
                "does not answer, though its peers heard from it seconds ago. If `status` goes on saying so, it is running, \
                 and a firewall turns this machine away. Otherwise start it, or if it is gone for good run `wrenfield remove {id}`"
            )
        } else if self.has_several_witnesses() {
            format!(
                "does not answer. Start it, or if it is gone for good run `wrenfield remove {id}`"
            )
        } else {
            "does not answer. Start it, or mend the network to it".into()
        }
    }

    /// What would end one replica's wait for `awaited`.
    pub fn remedy(&self, awaited: &[ServerId]) -> String {
        let (running, silent): (Vec<_>, Vec<_>) =
            awaited.iter().partition(|it| self.heard.contains(it));
        let mut sentences = Vec::new();
        if !silent.is_empty() {
            let them = if silent.len() == 1 { "it" } else { "them" };
            let which = match running[..] {
                [] => them.into(),
                _ => text::servers(&silent),
            };
            sentences.push(format!(
                "Start {which} again, or mend the network to {them}."
            ));
            sentences.push(if self.has_several_witnesses() {
                "If one is gone for good, and only then, run `wrenfield remove ID`.".into()
            } else {
                "Only one server has been heard from, and it may be the one that is cut off, so run `wrenfield status` \
                 from another site too."
                    .into()
            });
        }
        if !running.is_empty() {
            let are = if running.len() == 1 { "is" } else { "are" };
            sentences.push(format!(
                "Do not remove {}, which {are} running: if this lasts, mend the network between the servers.",
                text::servers(&running)
            ));
        }
        sentences.join(" ")
    }
}

impl Overview {
    /// Names both ends of each link over which a leader does not hear a server that is running.
    pub(super) fn about_broken_links(&self, thin: &[LogId]) -> Vec<String> {
        let running = self
            .servers
            .iter()
            .filter(|it| it.health.is_some() && it.forked.is_empty());
        let about = |id: ServerId| {
            let missed_by = self.signs_of_life.missed_by.get(&id)?;
            let logs = self
                .logs()
                .filter(|it| thin.contains(&it.id) && it.lagging.contains(&id));
            let leaders = BTreeSet::from_iter(logs.filter_map(|it| it.leader));
            let leaders = Vec::from_iter(leaders.intersection(missed_by).copied());
            (!leaders.is_empty()).then(|| {
                format!(
                    "Server {id} is running, but is out of touch with {}. If that lasts, mend the network between \
                     them, in both directions and for packets of full size.",
                    text::servers(&leaders)
                )
            })
        };
        running.filter_map(|it| about(it.id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn having_heard(ids: &[u16]) -> SignsOfLife {
        let mut signs = SignsOfLife::default();
        signs.add(ids.iter().copied().map(ServerId));
        signs
    }

    #[test]
    fn a_removal_is_suggested_only_if_several_servers_have_no_sign_of_life() {
        for (heard, is_suggested) in [(&[1][..], false), (&[1, 2, 5], false), (&[1, 2], true)] {
            let (signs, id) = (having_heard(heard), ServerId(5));
            for advice in [signs.about_silence(id), signs.remedy(&[id])] {
                assert_eq!(
                    advice.contains("wrenfield remove"),
                    is_suggested,
                    "{advice}"
                );
            }
        }
    }

    #[test]
    fn of_those_that_are_awaited_only_the_silent_are_to_be_started() {
        let advice = having_heard(&[1, 2]).remedy(&[2, 3].map(ServerId));
        assert!(advice.starts_with("Start server 3 again"), "{advice}");
        assert!(advice.contains("Do not remove server 2"), "{advice}");
    }
}
