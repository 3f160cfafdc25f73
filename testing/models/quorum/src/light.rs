//! Light voters, which are sent no entries and now and then jump to the leader's checkpoint.
//!
//! To be sent nothing needs no step of its own, since any follower may miss any entry. What is new is a log that
//! stands for entries whose reports its disk lacks. So here each disk knows which those are, and a copy of them is a
//! further step, which may never come.

use crate::{
    Flaw, Scenario,
    protocol::{Set, Step, members},
    state::{Entries, EntryId, Server, State},
};

impl State {
    fn entries_of(&self, last: EntryId) -> Entries {
        self.log(last).fold(0, |all, id| all | 1 << id) & !1
    }

    /// The entries whose reports are on this server's disk.
    fn reports_of(&self, server: &Server) -> Entries {
        self.entries_of(server.disk.last) & !server.disk.bare
    }

    pub fn has_every_report(&self, server: &Server) -> bool {
        self.entries_of(server.disk.last) & server.disk.bare == 0
    }

    /// Whether some committed entry's reports are on no disk.
    pub fn has_lost_reports(&self) -> bool {
        let kept = (self.servers.iter()).fold(0, |all, it| all | self.reports_of(it));
        self.entries_of(self.committed) & !kept != 0
    }

    /// Whether three disks have the reports of `id`, as its ack promises.
    pub fn is_saved(&self, id: EntryId) -> bool {
        let has_it = |it: &&Server| self.reports_of(it) >> id & 1 == 1;
        self.servers.iter().filter(has_it).count() >= 3
    }
}

impl Scenario {
    pub fn light_steps(&self, state: &State, me: usize, offer: &mut impl FnMut(Step)) {
        if !self.has_light_voters {
            return;
        }
        let server = &state.servers[me];
        if !state.has_every_report(server) {
            offer(Step::Repair(me));
        }
        let Some(applied) = server.leads else {
            return;
        };
        for (voter, it) in state.servers.iter().enumerate() {
            if it.disk.term <= server.disk.term && !state.holds(it.disk.last, applied) {
                offer(Step::Install { leader: me, voter });
            }
        }
    }

    /// A checkpoint has only what its leader has applied, and none of the reports.
    pub fn install(&self, state: &mut State, leader: usize, voter: usize) {
        let Server { leads, disk, .. } = state.servers[leader];
        let last = leads.expect("only a leader was offered this");
        let kept = match self.flaw {
            Some(Flaw::ACheckpointDisplacesReports) => 0,
            _ => state.reports_of(&state.servers[voter]),
        };
        let bare = state.entries_of(last) & !kept;
        let server = &mut state.servers[voter];
        (server.disk.term, server.disk.last, server.disk.bare) = (disk.term, last, bare);
        (server.leads, server.pledge) = (None, 0);
    }

    /// Copies what other disks have.
    pub fn repair(&self, state: &mut State, me: usize) {
        let elsewhere = (state.servers.iter()).fold(0, |all, it| all | state.reports_of(it));
        state.servers[me].disk.bare &= !elsewhere;
        let server = state.servers[me];
        if server.is_recovered && state.has_every_report(&server) {
            state.servers[me].loss = None;
        }
    }

    /// Call before `followers` take the leader's log, which now ends at `last`. They are sent reports only for the
    /// entries that they lack, and only those that the leader has.
    pub fn send_reports(&self, state: &mut State, leader: usize, followers: Set, last: EntryId) {
        if !self.has_light_voters {
            return;
        }
        let at_leader = state.reports_of(&state.servers[leader]) | 1 << last;
        for follower in members(followers) {
            let server = state.servers[follower];
            let is_sent_headers =
                self.flaw == Some(Flaw::HeadersCount) && follower != leader && follower >= 3;
            let sent = match is_sent_headers {
                true => 0,
                false => at_leader & !state.entries_of(server.disk.last),
            };
            state.servers[follower].disk.bare =
                state.entries_of(last) & !(state.reports_of(&server) | sent);
        }
    }
}
