//! The steps of shards' leaders. Each is one committed entry.
//!
//! No message is kept in the state. A packet or a call may reach any shard at any time, and as often as it likes,
//! which covers every loss, repeat and wrong route. A leader may go by another directory at each step, since it may
//! be another server, or one that has come back with an old disk.

use directory::{GRANT_BITS, Phase, nonce_range};

use crate::{
    Flaw, Scenario,
    control::Directory,
    state::{Close, Command, Import, Life, Log, LogNumber, SESSIONS, Session, Shard, State},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Of all the blank children of one parent, since nothing happens until they all run.
    Bootstrap,
    Close {
        children: [LogNumber; 2],
    },
    Import {
        session: usize,
    },
    /// `directory` is a place in [`State::directories`].
    Open {
        directory: usize,
    },
    /// A short leader allows for what it may have lost, and gets five voters again.
    Repair {
        directory: usize,
    },
    FollowSeries,
    Delete,
    /// The vehicle has every report that a shard could want, and so has whoever replays its packets.
    Accept {
        session: usize,
    },
    Answer,
    GrantNonces,
}

impl Scenario {
    pub fn steps(&self, state: &State, number: LogNumber, mut offer: impl FnMut(Step)) {
        let log = &state.logs[number];
        match log.life {
            Life::Blank => return offer(Step::Bootstrap),
            Life::Deleted => return,
            Life::Short => {
                // Only a directory that was committed after the recovery is sure to show the children.
                let series = self.unless(Flaw::RepairsOnAnyDirectory, state.series);
                return since(state, series)
                    .for_each(|(directory, _)| offer(Step::Repair { directory }));
            }
            Life::Running => {}
        }
        if !log.shard.has_opened {
            self.steps_to_open(state, number, &mut offer);
        }
        if state.names_an_abandoned_child(log)
            && !self.has(Flaw::NoChildIsReplaced)
            && let Some(children) = state.directory().ready_children(log)
        {
            offer(Step::Close { children });
        }
        if log.is_open() {
            self.steps_to_close(state, number, &mut offer);
            if log.shard.keys.series < state.directory().series {
                offer(Step::FollowSeries);
            }
        }
        for session in self.sessions_of(log) {
            if self.accepts(log, session) && state.record.reports < self.bounds.reports {
                offer(Step::Accept { session });
            }
        }
        let answers = log.is_open() || log.close().is_some() && self.has(Flaw::ParentAnswersCalls);
        if answers
            && state
                .call
                .is_some_and(|call| self.sessions_of(log).any(|it| !call.answered[it]))
        {
            offer(Step::Answer);
        }
        let grants = log.shard.has_opened || self.has(Flaw::GrantsBeforeOpening);
        // Only a repeat is worth a second grant.
        let is_repeated = |range| range == self.next_range(&state.logs, log);
        if grants && self.bounds.grants && state.record.granted.is_none_or(is_repeated) {
            offer(Step::GrantNonces);
        }
    }

    fn steps_to_close(&self, state: &State, number: LogNumber, offer: &mut impl FnMut(Step)) {
        let log = &state.logs[number];
        let series = self.unless(Flaw::ClosesOnAnyDirectory, log.shard.keys.series);
        for first in 1..state.logs.len() - 1 {
            let children = [first, first + 1];
            let are_asking = (0..2).all(|half| {
                let child = &state.logs[children[half]];
                child.is_running() && Some(child.bucket) == log.bucket.halves().map(|it| it[half])
            });
            let are_ready =
                since(state, series).any(|(_, it)| it.ready_children(log) == Some(children));
            if are_asking && (are_ready || self.is_thief_at_large(state)) {
                offer(Step::Close { children });
            }
        }
    }

    fn steps_to_open(&self, state: &State, number: LogNumber, offer: &mut impl FnMut(Step)) {
        let log = &state.logs[number];
        let close = parents_close(state, log);
        let is_named = close.is_some_and(|close| match self.flaw {
            Some(Flaw::AnyChildMayImport) => true,
            Some(Flaw::CloseNamesIdsAndNotLogs) => {
                close.children.contains(&state.number_of(log.id))
            }
            _ => close.children.contains(&number),
        });
        let layout = &state.directory().layout;
        let is_dropped = layout.has_dropped(log.id, state.series.into())
            || layout.has_dropped(log.id, log.series.into())
                && self.has(Flaw::EarlierChildrenAreDeleted);
        if is_dropped || self.is_thief_at_large(state) {
            offer(Step::Delete);
        }
        let is_ready = |directory: &Directory| directory.shows_ready(log);
        let Some(close) = close.filter(|_| {
            is_named && (self.is_thief_at_large(state) || state.directories.iter().any(is_ready))
        }) else {
            return;
        };
        let import = log.shard.import.filter(|it| it.from == close.id);
        let mut missing = self
            .sessions_of(log)
            .filter(|&session| import.is_none_or(|it| !it.pages[session]));
        let next_page = missing.next();
        if let Some(session) = next_page {
            offer(Step::Import { session });
        }
        if next_page.is_none() || import.is_some() && self.has(Flaw::OpensBeforeTheLastPage) {
            // After an unsafe recovery it may have opened before, and then rekeyed or closed.
            let series = self.unless(Flaw::OpensOnAnyDirectory, log.shard.keys.series);
            since(state, series).for_each(|(directory, _)| offer(Step::Open { directory }));
        }
    }

    pub fn take(&self, state: &mut State, number: LogNumber, step: Step) {
        let log = state.logs[number].clone();
        let mut shard = log.shard;
        match step {
            Step::Bootstrap => {
                for child in &mut state.logs {
                    if (child.life, child.parent) == (Life::Blank, log.parent) {
                        child.life = Life::Running;
                    }
                }
            }
            Step::Close { children } => close(state, &mut shard, children),
            Step::Import { session } => {
                let parent = &state.logs[log.parent.expect("a root begins open")];
                self.import(&mut shard, &parent.shard, session);
            }
            Step::Open { directory } => {
                let parent = state.logs[log.parent.expect("a root begins open")].shard;
                self.begin_import(&mut shard, &parent);
                (shard.keys, shard.has_opened) = (parent.keys, true);
                shard.keys.is_rekeyed &= !self.has(Flaw::OpenLeavesOutRekeys);
                if self.has(Flaw::OpenTakesTheParentsGrants) {
                    shard.grants = parent.grants;
                }
                let directory = &state.directories[directory];
                shard.keys.series = shard.keys.series.max(directory.series);
                if !self.has(Flaw::OpensAgainWithoutClosing) {
                    self.close_again(state, number, &mut shard, directory);
                }
            }
            Step::Repair { directory } => {
                state.logs[number].life = Life::Running;
                shard.keys.series = state.series;
                if shard.close.is_none() || !self.has(Flaw::CloseFreezesTheLedger) {
                    shard.grants = u32::from(state.record.unsafe_recoveries) << GRANT_BITS;
                }
                if !self.has(Flaw::RepairsWithoutClosing) {
                    self.close_again(state, number, &mut shard, &state.directories[directory]);
                }
            }
            Step::FollowSeries => shard.keys.series = state.directory().series,
            Step::Delete => {
                state.logs[number].life = Life::Deleted;
                (shard, state.logs[number].survivors) = (Shard::default(), None);
            }
            Step::Accept { session } => {
                let (report, record) = (1 << shard.sessions[session].next, &mut state.record);
                record.has_accepted_twice |= record.saved[session] & report != 0;
                record.saved[session] |= report;
                record.reports += 1;
                shard.sessions[session].next += 1;
                shard.end = record.reports;
            }
            Step::Answer => {
                let call = state.call.as_mut().expect("it was asked");
                match call.command {
                    Command::Rekey => shard.keys.is_rekeyed = true,
                    Command::Revoke => shard.sessions[0].revoked = true,
                }
                self.sessions_of(&log)
                    .for_each(|it| call.answered[it] = true);
            }
            Step::GrantNonces => {
                let earlier = state
                    .record
                    .granted
                    .replace(self.next_range(&state.logs, &log));
                state.record.has_granted_twice |= earlier.is_some();
                shard.grants += 1;
            }
        }
        state.logs[number].shard = shard;
    }

    fn next_range(&self, logs: &[Log], log: &Log) -> (u16, u32) {
        let name = match self.has(Flaw::RangesGoByBuckets) {
            true => {
                logs.iter()
                    .find(|it| it.bucket == log.bucket)
                    .unwrap_or(log)
                    .id
            }
            false => log.id,
        };
        let range = nonce_range(name, log.shard.grants).expect("its numbers are small");
        (range.prefix.0, range.grant)
    }

    /// Unless it is already under way. Sessions that only a lost `Close` had are left, so its end must be too.
    fn begin_import(&self, shard: &mut Shard, parent: &Shard) {
        let from = parent.close.expect("it has closed").id;
        if shard.import.is_none_or(|it| it.from != from) {
            shard.import = Some(Import {
                from,
                pages: [false; SESSIONS],
            });
            shard.inherited_until = parent
                .end
                .max(self.unless(Flaw::NewImportForgetsTheOldEnd, shard.inherited_until));
            shard.end = shard.inherited_until;
        }
    }

    fn import(&self, shard: &mut Shard, parent: &Shard, session: usize) {
        self.begin_import(shard, parent);
        shard.import.as_mut().expect("it has begun").pages[session] = true;
        let frozen = parent.sessions[session];
        // A page has no row for a session that the parent has never heard of.
        if frozen != Session::default() {
            shard.sessions[session] = Session {
                first: frozen.next,
                next: frozen.next,
                revoked: frozen.revoked && !self.has(Flaw::ImportLeavesOutRevocations),
            };
        }
    }

    /// Its children may be open already, so this waits for no answer from them.
    fn close_again(
        &self,
        state: &State,
        number: LogNumber,
        shard: &mut Shard,
        directory: &Directory,
    ) {
        if let Some(children) = directory.ready_children(&state.logs[number])
            && !(self.has(Flaw::ClosedChildrenAreOverlooked)
                && directory.layout.phase(state.logs[children[0]].id) == Some(Phase::Closed))
            && shard.has_opened
            && shard.close.is_none()
        {
            close(state, shard, children);
        }
    }

    /// Whether `log` would save a session's next report.
    pub fn accepts(&self, log: &Log, session: usize) -> bool {
        (log.is_open() || log.close().is_some() && self.has(Flaw::ParentAcceptsReports))
            && log.bucket.contains(self.sessions[session])
            && !log.shard.sessions[session].revoked
    }

    pub fn sessions_of(&self, log: &Log) -> impl Iterator<Item = usize> + use<> {
        let (bucket, sessions) = (log.bucket, self.sessions);
        (0..SESSIONS).filter(move |&session| bucket.contains(sessions[session]))
    }

    /// A lower bound, which `flaw` does away with.
    fn unless(&self, flaw: Flaw, least: u8) -> u8 {
        if self.has(flaw) { 0 } else { least }
    }
}

fn close(state: &State, shard: &mut Shard, children: [LogNumber; 2]) {
    // A shard closes again only in a later series, so that serves for a random number.
    shard.close = Some(Close {
        id: state.series,
        children,
    });
}

fn parents_close(state: &State, log: &Log) -> Option<Close> {
    state.logs[log.parent?].close()
}

/// The directories whose seeds are of `series` or a later one.
fn since(state: &State, series: u8) -> impl Iterator<Item = (usize, &Directory)> {
    let all = state.directories.iter().enumerate();
    all.filter(move |(_, directory)| directory.series >= series)
}
