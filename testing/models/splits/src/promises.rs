//! What must be true in every state.

use crate::{
    Action, Scenario,
    control::Decision,
    protocol::Step,
    reading::Answer,
    state::{Command, Log, SESSIONS, State, below},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    OneShardAcceptsASession,
    EachNumberIsAcceptedOnce,
    QueriesHaveNoGaps,
    TheFeedHasNoGaps,
    NoNonceIsGrantedTwice,
    RetiredKeysStayRetired,
    RevocationsHold,
    EverySplitCanFinish,
}

impl Promise {
    pub const ALL: [Self; 8] = [
        Self::OneShardAcceptsASession,
        Self::EachNumberIsAcceptedOnce,
        Self::QueriesHaveNoGaps,
        Self::TheFeedHasNoGaps,
        Self::NoNonceIsGrantedTwice,
        Self::RetiredKeysStayRetired,
        Self::RevocationsHold,
        Self::EverySplitCanFinish,
    ];
}

impl Scenario {
    /// A run with a flaw looks only for the promise that the flaw should break.
    pub fn broken_promise(&self, state: &State) -> Option<Promise> {
        match self.flaw {
            Some(flaw) => Some(flaw.breaks()).filter(|&it| !self.keeps(it, state)),
            None => Promise::ALL.into_iter().find(|&it| !self.keeps(it, state)),
        }
    }

    fn keeps(&self, promise: Promise, state: &State) -> bool {
        let accepting = |session| {
            state
                .logs
                .iter()
                .filter(move |log| self.accepts(log, session))
        };
        let finished = |command| {
            state
                .call
                .filter(|it| it.command == command && it.answered == [true; SESSIONS])
        };
        match promise {
            Promise::OneShardAcceptsASession => (0..SESSIONS).all(|it| accepting(it).count() <= 1),
            Promise::EachNumberIsAcceptedOnce => !state.record.has_accepted_twice,
            Promise::QueriesHaveNoGaps => state.logs.iter().all(|log| {
                self.sessions_of(log)
                    .all(|session| self.answers_rightly(state, log, session))
            }),
            Promise::TheFeedHasNoGaps => !state.reader.is_misled,
            Promise::NoNonceIsGrantedTwice => !state.record.has_granted_twice,
            // An unsafe recovery may lose the step itself, but it begins a series, which ends the keys too.
            Promise::RetiredKeysStayRetired => finished(Command::Rekey).is_none_or(|call| {
                (0..SESSIONS)
                    .flat_map(accepting)
                    .all(|log| log.shard.keys.is_rekeyed || log.shard.keys.series > call.series)
            }),
            Promise::RevocationsHold => {
                finished(Command::Revoke).is_none()
                    || state.record.has_lost_the_revocation
                    || accepting(0).count() == 0
            }
            // A thief can have a closed parent's children deleted before they open, and only `recover` cures that.
            Promise::EverySplitCanFinish => {
                self.is_thief_at_large(state) || self.is_settled(state) || self.can_progress(state)
            }
        }
    }

    fn answers_rightly(&self, state: &State, log: &Log, session: usize) -> bool {
        match self.query(state, log, session) {
            Answer::Reports { given, end } => {
                given == below(end) && state.record.saved[session] & !given == 0
            }
            Answer::Lost => state.record.has_lost_a_report,
            Answer::Unavailable => true,
        }
    }

    /// No split is half done, the directory leads each session to an open shard, and nobody is left waiting.
    pub fn is_settled(&self, state: &State) -> bool {
        let is_served = |session| {
            let log = self.route(state, session);
            log.is_open()
                && state.directory().layout.shards[&log.id].children.is_none()
                && !matches!(self.query(state, log, session), Answer::Unavailable)
                && state.call.is_none_or(|call| call.answered[session])
        };
        let has_read_all = state.record.saved[0] & !below(state.reader.expects) == 0;
        (0..SESSIONS).all(is_served)
            && (has_read_all || state.reader.is_refused || !self.bounds.reader)
    }

    /// Whether some step is possible that is repeated until it is done. Each of those moves something forward for
    /// good, so they come to an end. If they end only in settled states, every state can reach one.
    fn can_progress(&self, state: &State) -> bool {
        let mut can = false;
        self.offer_actions(state, |action| {
            can |= match action {
                // A bootstrap may fail for good. If that is of a child that `recover` listed, it must be run again.
                Action::Shard(number, Step::Bootstrap) => state.logs[number]
                    .parent
                    .is_some_and(|it| state.names_an_abandoned_child(&state.logs[it])),
                // These may never be asked for.
                Action::Shard(_, Step::Accept { .. } | Step::GrantNonces)
                | Action::Control(_, Decision::List)
                | Action::Call(_)
                | Action::Fault(_) => false,
                Action::Shard(..) | Action::Control(..) | Action::ReadFeed => true,
            }
        });
        can
    }
}
