//! The bridge's calls to its vehicles' mailboxes. One fails whole if any of its shards is silent, so each prefix that was in
//! a call that failed has calls of its own, until one is answered.

use std::{
    collections::{BTreeMap, HashMap},
    thread,
    time::Instant,
};

use api::relay::{Errand, Errands, Relayed};
use wire::{Prefix, SessionId};

use crate::group::Group;

/// Of those that are made at once.
const MAX_CALLS: usize = 32;

pub(super) struct RelayCalls {
    /// When each such prefix may next be called.
    suspects: HashMap<Prefix, Instant>,
    said_at: Instant,
}

impl RelayCalls {
    pub fn new() -> Self {
        Self {
            suspects: HashMap::new(),
            said_at: Instant::now(),
        }
    }

    pub fn may_call(&self, session: SessionId) -> bool {
        (self.suspects.get(&session.prefix())).is_none_or(|it| *it <= Instant::now())
    }

    /// Tries each errand at most once. Gives them in groups, each with its answer if it had one.
    pub fn make(
        &mut self,
        group: &mut Group,
        errands: impl IntoIterator<Item = Errand>,
    ) -> anyhow::Result<Vec<(Vec<Errand>, Option<Relayed>)>> {
        let mut calls = BTreeMap::<_, Vec<_>>::new();
        for errand in errands {
            let prefix = Some(errand.session.prefix()).filter(|it| self.suspects.contains_key(it));
            calls.entry(prefix).or_default().push(errand);
        }
        if self.suspects.is_empty() {
            self.said_at = Instant::now();
        }
        let (began, said_at) = (Instant::now(), self.said_at);
        let attempt = |vehicles, mut group: Group| {
            let (errands, mut said_at) = (Errands { vehicles }, said_at);
            let answer = group.attempt(&mut said_at, |server| server.relay(&errands))?;
            anyhow::Ok((errands.vehicles, answer, group, said_at))
        };
        let mut calls = calls.into_iter();
        let ended = thread::scope(|scope| {
            let threads =
                Vec::from_iter(calls.by_ref().take(MAX_CALLS).map(|(prefix, errands)| {
                    let group = group.clone();
                    (prefix, scope.spawn(move || attempt(errands, group)))
                }));
            let ended = threads.into_iter();
            Vec::from_iter(ended.map(|it| (it.0, it.1.join().expect("a call does not panic"))))
        });
        let mut answers = Vec::from_iter(calls.map(|it| (it.1, None)));
        for (prefix, outcome) in ended {
            let (errands, answer, its_group, said_at) = outcome?;
            (*group, self.said_at) = (its_group, self.said_at.max(said_at));
            let now = Instant::now();
            match (prefix, &answer) {
                (Some(prefix), Some(_)) => _ = self.suspects.remove(&prefix),
                // So the others have at least half of the time.
                (Some(prefix), None) => _ = self.suspects.insert(prefix, now + (now - began)),
                (None, None) => {
                    (self.suspects).extend(errands.iter().map(|it| (it.session.prefix(), now)))
                }
                (None, Some(_)) => {}
            }
            answers.push((errands, answer));
        }
        Ok(answers)
    }
}
