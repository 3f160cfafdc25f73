//! The control group: a Raft group whose every entry is the whole of the next directory.
//!
//! Its leader edits a draft. It mints keys ahead, notices servers that stay away, plans moves, and
//! takes operators' changes. No report waits on any of this.

mod changes;
mod draft;
mod leader;
mod relief;
mod slow_cap;
mod splits;
mod withheld;

use std::{mem, time::Duration};

use bytes::Bytes;
use directory::{Directory, LoadHistory, LogId, RecentRates, ServerId};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use replication::{Checkpointed, Replica};

use self::leader::Leader;
pub(crate) use self::{changes::outstanding, leader::CHECK_IN_INTERVAL};
use crate::{
    Answer, Checkpoint, Counters, Dropped, Job, Outbox, Planned, ServerStatus,
    context::{
        Context, Gossip,
        patches::{decode, encode, version_of},
    },
    messages::{Call, Message, Reply, RequestBody, Requester},
    rpc::Rpc,
};

fn checkpoint_of(directory: Bytes, at: Checkpointed) -> Checkpoint {
    Checkpoint {
        at,
        flushes: 0,
        state: directory,
        sessions: Default::default(),
    }
}

pub(crate) struct Control {
    /// `None` until the log's first entry.
    committed: Option<Directory>,
    leader: Option<Leader>,
    /// The last that a leader sent, and when they came.
    rates: Option<(RecentRates, Duration)>,
    /// That of the last leader that has been offered them.
    rates_offered_in_term: u64,
    rng: ChaCha12Rng,
}

impl Control {
    pub fn new(
        checkpoint: Option<&Checkpoint>,
        gossip: &mut Gossip,
        counters: &mut Counters,
        rng: &mut ChaCha12Rng,
    ) -> Self {
        let mut control = Self {
            committed: None,
            leader: None,
            rates: None,
            rates_offered_in_term: 0,
            rng: ChaCha12Rng::from_rng(rng),
        };
        if let Some(checkpoint) = checkpoint {
            control.learn(checkpoint.state.clone(), gossip, counters);
        }
        control
    }

    /// Whether an entry, or a checkpoint's state, is of a format that we know.
    pub fn is_readable(encoded: &Bytes) -> bool {
        version_of(encoded).is_some()
    }

    /// An entry that is not valid is passed over, since only a stolen leader can have written it.
    fn learn(&mut self, encoded: Bytes, gossip: &mut Gossip, counters: &mut Counters) {
        assert!(
            Self::is_readable(&encoded),
            "the directory is of an unknown format; upgrade this server"
        );
        match decode(encoded).filter(|read| gossip.learn(read).is_ok()) {
            Some(directory) => self.committed = Some(directory),
            None => counters.count(Dropped::InvalidDirectory),
        }
    }

    /// Each entry is checkpointed at once, so that the log lets go of seeds that have been erased.
    pub fn apply(
        &mut self,
        entry: &Bytes,
        replica: &Replica,
        gossip: &mut Gossip,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        self.learn(entry.clone(), gossip, counters);
        out.jobs.push(Job::SaveCheckpoint {
            log: LogId::Control,
            checkpoint: checkpoint_of(entry.clone(), replica.checkpoint()),
        });
    }

    /// What we have committed, for a log that begins again `at`. Its leader drafts from gossip's later directory.
    pub fn checkpoint_as(&self, at: Checkpointed, cx: &Context) -> Checkpoint {
        let directory = self.committed.as_ref().unwrap_or(cx.directory());
        checkpoint_of(encode(directory), at)
    }

    pub fn on_rates(
        &mut self,
        from: ServerId,
        rates: RecentRates,
        replica: &Replica,
        cx: &Context,
    ) {
        if replica.leader() == Some(from) {
            self.rates = Some((rates, cx.now));
        } else if let Some(leader) = &mut self.leader
            && cx.layout().control.holders.contains(&from)
        {
            leader.loads.inherit(rates, leader.draft.autosplit, cx.now);
        }
    }

    fn rates(&self, cx: &Context) -> Option<RecentRates> {
        let (rates, at) = self.rates.clone()?;
        Some(rates.aged(cx.now - at, cx.directory().autosplit))
    }

    pub fn follow_role(&mut self, replica: &Replica, cx: &Context, rpc: &mut Rpc) {
        // The usual leader is handed the lead as soon as it has restarted, before it has been sent any.
        if let Some(leader) = replica.leader().filter(|it| *it != cx.me)
            && mem::replace(&mut self.rates_offered_in_term, replica.term()) != replica.term()
            && let Some(rates) = self.rates(cx)
        {
            rpc.send(leader, Message::Rates(rates));
        }
        let term = replica.leading();
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.leader = term.map(|term| {
                let draft = draft::begin(self.committed.as_ref(), cx);
                let mut loads = LoadHistory::default();
                loads.inherit(self.rates(cx).unwrap_or_default(), draft.autosplit, cx.now);
                Leader::new(term, draft, loads, cx.now)
            });
        }
    }

    /// Gives the question back if this replica cannot answer it.
    pub fn on_peer_request(
        &mut self,
        requester: Requester,
        body: RequestBody,
        replica: &mut Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) -> Result<(), RequestBody> {
        let (Some(leader), Some(committed)) = (&mut self.leader, &self.committed) else {
            return Err(body);
        };
        if !cx.holds_lease(replica) {
            return Err(body);
        }
        if let Some((id, refusal)) = body.refusal_for_a_missed_root(&committed.layout) {
            rpc.reply(LogId::Control, requester, id, refusal);
            return Ok(());
        }
        let RequestBody::Call { id, call, once, .. } = body else {
            return Ok(());
        };
        let is_for_a_caller = matches!(
            call,
            Call::Query(_) | Call::RefuseUnlessAdded { .. } | Call::Change(_)
        );
        let reply = match call {
            Call::Query(crate::Query::Roots) => Reply::Done,
            Call::CheckIn(status) => {
                leader.on_check_in(requester.origin.server, *status, committed, cx.now)
            }
            Call::Settled {
                shard,
                revision,
                at,
            } => {
                if let Some(placement) = leader.draft.layout.placement_mut(LogId::Shard(shard)) {
                    placement.settle(revision, at);
                }
                Reply::Done
            }
            Call::StillHolds {
                shard,
                revision,
                server,
            } => {
                leader
                    .draft
                    .layout
                    .add_holder(LogId::Shard(shard), revision, server);
                Reply::Done
            }
            Call::SplitProgress { shard, progress } => {
                leader.splits.on_progress(
                    requester.origin.server,
                    shard,
                    progress,
                    &mut leader.draft,
                );
                Reply::Done
            }
            Call::RefuseUnlessAdded { prefix, refusal } => {
                Reply::Answer(Err(match leader.draft.layout.phase(prefix.root()) {
                    Some(_) => crate::Refusal::Unavailable(LogId::Shard(prefix.root())),
                    None => refusal,
                }))
            }
            Call::Change(change) => {
                let make = || {
                    let made = changes::apply(&change, leader, cx);
                    // An entry that is on its way may undo what is committed, and outlive the draft that would mend it.
                    let is_on_its_way = replica.applied() < leader.proposed;
                    let proposal = leader.proposal.as_ref().filter(|_| is_on_its_way);
                    let waiting = |()| match outstanding(&change, committed) {
                        logs if logs.is_empty() => {
                            Answer::WaitingFor(proposal.map_or(logs, |it| outstanding(&change, it)))
                        }
                        logs => Answer::WaitingFor(logs),
                    };
                    Some(Reply::Answer(made.map(waiting)))
                };
                let reign = (LogId::Control, replica.term());
                match (rpc.permits).carry_out(reign, requester.origin, once, cx.now, make) {
                    Ok(reply) => reply.expect("a change is always answered"),
                    Err(permit) => Reply::Permit(permit),
                }
            }
            _ => return Ok(()),
        };
        if is_for_a_caller && !matches!(reply, Reply::Permit(_)) {
            leader.withheld.add(requester, id, reply, replica);
        } else {
            rpc.reply(LogId::Control, requester, id, reply);
        }
        Ok(())
    }

    pub fn on_read_index(&mut self, token: u64, rpc: &mut Rpc) {
        if let Some(leader) = &mut self.leader {
            leader.withheld.release(token, rpc);
        }
    }

    pub fn on_planned(&mut self, planned: Planned) {
        if let Some(leader) = &mut self.leader {
            leader.on_planned(planned);
        }
    }

    pub fn tick(
        &mut self,
        replica: &mut Replica,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        let Some(leader) = self.leader.as_mut().filter(|_| cx.holds_lease(replica)) else {
            return;
        };
        let committed = self.committed.as_ref();
        draft::keep_current(&mut leader.draft, replica, cx, &mut self.rng);
        leader.draft.layout.list_heirs();
        leader.tick(cx, rpc, out);
        let Err(why) = draft::propose(leader, committed, replica, cx) else {
            return;
        };
        // Whatever spoilt the draft may do so again, so the seeds are proposed before anything else touches the next.
        counters.count(Dropped::InvalidDirectory);
        if leader.start_over(draft::begin(committed, cx), why, cx.now) {
            out.invalid_draft = Some(why);
        }
        draft::keep_current(&mut leader.draft, replica, cx, &mut self.rng);
        if draft::propose(leader, committed, replica, cx).is_err() {
            // A thief has left the version itself at its ceiling. A fresh rekey raises that.
            leader.next_proposal = cx.now + CHECK_IN_INTERVAL;
        }
    }

    /// Moves the control group's own membership towards the committed target, as a shard does.
    pub fn reconfigure(&mut self, replica: &mut Replica) {
        let (Some(leader), Some(committed)) = (&mut self.leader, &self.committed) else {
            return;
        };
        let (configuration, drafted) =
            (&committed.layout.control, &mut leader.draft.layout.control);
        // A later target is on its way, and a step towards this one could land after that was reached.
        if configuration.revision != drafted.revision {
            return;
        }
        if replica.settled_on(configuration.target) {
            drafted.settle(configuration.revision, replica.position());
        } else {
            replica.reconfigure(configuration.target);
        }
    }

    /// The servers that have checked in lately, if this replica leads.
    pub fn servers(&self, now: Duration) -> Option<Vec<(ServerId, ServerStatus)>> {
        Some(
            self.leader
                .as_ref()?
                .present(now)
                .map(|(id, status)| (id, status.clone()))
                .collect(),
        )
    }
}
