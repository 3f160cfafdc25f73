//! What operators and thieves do. A crash, a restart or a partition only delays steps, so none is needed here.

use crate::{
    Flaw, Scenario,
    control::Directory,
    state::{Life, Log, LogNumber, Recover, SESSIONS, State},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Two voters of a log hear no more of it.
    CutOff(LogNumber),
    /// Every log that is cut off goes on from those two. The control group's keeps this many directories.
    UnsafeRecovery {
        directories: usize,
    },
    /// `wrenfield recover` rebuilds the tree from what each log has committed.
    Recover,
    RecoverReturns,
    /// A false directory has five blank replicas begin a second log with this one's id.
    BootstrapAgain(LogNumber),
}

impl Scenario {
    pub fn faults(&self, state: &State, mut offer: impl FnMut(Fault)) {
        match state.record.recover {
            Recover::NotBegun if self.bounds.recover && state.series == 0 => offer(Fault::Recover),
            Recover::Waiting if self.may_recover_return(state) => offer(Fault::RecoverReturns),
            _ => {}
        }
        if self.is_thief_at_large(state) && state.logs.len() == 2 * self.bounds.listings + 1 {
            offer(Fault::BootstrapAgain(1));
        }
        if state.record.unsafe_recoveries == self.bounds.unsafe_recoveries
            || state.record.recover == Recover::Waiting
        {
            return;
        }
        let cut_off = state
            .logs
            .iter()
            .filter(|it| it.survivors.is_some())
            .count();
        for (number, log) in state.logs.iter().enumerate() {
            if cut_off < self.bounds.logs_lost
                && log.is_running()
                && log.survivors.is_none()
                && self.sessions_of(log).any(|session| session == 0)
            {
                offer(Fault::CutOff(number));
            }
        }
        let all = state.directories.len();
        for directories in 1..=all {
            let may_be_last = directories == all
                || self.bounds.control_is_lost
                    && self.may_be_last(state, &state.directories[directories - 1]);
            if may_be_last && (cut_off > 0 || directories < all) {
                offer(Fault::UnsafeRecovery { directories });
            }
        }
    }

    pub fn is_thief_at_large(&self, state: &State) -> bool {
        self.has_thief && state.record.recover == Recover::NotBegun
    }

    /// `recover` returns once every shard is in its series, and the directory shows every `Close`. Until then a
    /// parent may close by a directory from before it, with children that the rebuilt one lacks.
    fn may_recover_return(&self, state: &State) -> bool {
        let is_awaited = |log: &Log| {
            log.is_open() && log.shard.keys.series < state.series
                || state.directory().lacks_close_of(log)
        };
        !state.logs.iter().any(is_awaited) || self.has(Flaw::RecoverReturnsAtOnce)
    }

    /// Whether the servers that are left may know of no later directory. A replica takes no `Open` until its own
    /// directory shows its shard ready, and `unsafe-recover` waits until they all have the same one.
    fn may_be_last(&self, state: &State, directory: &Directory) -> bool {
        let is_explained = |log: &Log| {
            !log.survivors.unwrap_or(log.shard).has_opened
                || directory.shows_ready(log)
                || self.has(Flaw::OpenOutrunsTheDirectory)
        };
        directory.series == state.directory().series && state.logs.iter().all(is_explained)
    }

    pub fn inflict(&self, state: &mut State, fault: Fault) {
        match fault {
            Fault::CutOff(number) => state.logs[number].survivors = Some(state.logs[number].shard),
            Fault::UnsafeRecovery { directories } => {
                state.record.has_lost_directories |= directories < state.directories.len();
                state.directories.truncate(directories);
                state.series += 1;
                state.record.unsafe_recoveries += 1;
                (0..state.logs.len()).for_each(|number| lose_tail(state, number));
            }
            Fault::Recover => {
                state.series += 1;
                state.record.recover = Recover::Waiting;
                state.rebuild_directory();
            }
            Fault::RecoverReturns => state.record.recover = Recover::Returned,
            Fault::BootstrapAgain(number) => {
                let Log {
                    id,
                    series,
                    parent,
                    bucket,
                    ..
                } = state.logs[number];
                state.logs.push(Log {
                    life: Life::Running,
                    ..Log::blank(id, series, parent, bucket)
                });
            }
        }
    }
}

fn lose_tail(state: &mut State, number: LogNumber) {
    let (log, record) = (&mut state.logs[number], &mut state.record);
    let Some(left) = log.survivors.take() else {
        return;
    };
    for session in 0..SESSIONS {
        let (had, has) = (log.shard.sessions[session], left.sessions[session]);
        let lost = had.held() & !has.held();
        record.saved[session] &= !lost;
        record.has_lost_a_report |= lost != 0;
        // One that a child had only imported is still in its parent.
        record.has_lost_the_revocation |= had.revoked && !has.revoked && log.shard.has_opened;
    }
    (log.shard, log.life) = (left, Life::Short);
    state.reader.follow_loss(number, &left);
}
