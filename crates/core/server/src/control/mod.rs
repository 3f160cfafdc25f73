//! The control group: a Raft group whose every entry is the whole of the next directory.
//!
//! Its leader edits a draft. It mints keys ahead, notices servers that stay away, plans moves, and
//! takes operators' changes. No report waits on any of this.

mod slow_cap;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use directory::{
    Archive, Directory, DiskSpace, LogId, REPLICAS, RedundancySetting, Retention, ServerId,
};
use keys::{GroupTime, Seeds};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use replication::{Index, Replica};

use self::slow_cap::Cap;
use crate::{
    Answer, Checkpoint, Counters, Dropped, Health, Job, Outbox, Refusal, ServerStatus,
    context::{Context, Gossip},
    encoding,
    messages::{Call, Change, Message, Reply, RequestBody, Requester},
    rpc::Rpc,
    time::{Reading, wall_clocks},
};

pub(crate) const CHECK_IN_EVERY: Duration = Duration::from_secs(1);
/// A server that has checked in this recently can be given replicas.
const PRESENT_WITHIN: Duration = Duration::from_secs(4);
const PLAN_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Control {
    /// `None` until the log's first entry.
    committed: Option<Directory>,
    leader: Option<Leader>,
    replace_after: Duration,
    rng: ChaCha12Rng,
}

struct Leader {
    term: u64,
    since: Duration,
    draft: Directory,
    /// The next entry is proposed only once this one has been applied.
    proposed: Index,
    check_ins: BTreeMap<ServerId, (Duration, ServerStatus)>,
    /// What most of their wall clocks said at the last plan.
    date: Option<Reading>,
    slow_cap: Cap,
    next_plan: Duration,
    /// What the last plan was made from: the draft's version, and who was present and away, and roughly
    /// how much space each had.
    planned_for: Option<PlanInputs>,
}

type PlanInputs = (
    u64,
    BTreeSet<ServerId>,
    BTreeSet<ServerId>,
    Vec<(u64, Option<u32>, bool)>,
);

impl Control {
    pub fn new(
        checkpoint: Option<&Checkpoint>,
        replace_after: Duration,
        gossip: &mut Gossip,
        counters: &mut Counters,
        rng: &mut ChaCha12Rng,
    ) -> Self {
        let mut control = Self {
            committed: None,
            leader: None,
            replace_after,
            rng: ChaCha12Rng::from_rng(rng),
        };
        if let Some(checkpoint) = checkpoint {
            control.learn(checkpoint.state.clone(), gossip, counters);
        }
        control
    }

    /// An entry that is not valid is passed over, since only a stolen leader can have written it.
    fn learn(&mut self, mut encoded: Bytes, gossip: &mut Gossip, counters: &mut Counters) {
        let format = encoding::take::<u32>(&mut encoded.clone());
        assert!(
            format == Some(Directory::FORMAT),
            "the directory is of an unknown format; upgrade this server"
        );
        match encoding::take(&mut encoded).filter(|read| gossip.learn(read, Vec::new()).is_ok()) {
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
        let checkpoint = Checkpoint {
            at: replica.checkpoint(),
            flushes: 0,
            state: entry.clone(),
            session_snapshot: Bytes::new(),
        };
        out.jobs.push(Job::SaveCheckpoint {
            log: LogId::Control,
            checkpoint,
        });
    }

    pub fn follow_role(&mut self, replica: &Replica, cx: &Context) {
        let term = replica.leading();
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.leader = term.map(|term| Leader {
                term,
                since: cx.now,
                draft: match &self.committed {
                    Some(committed) => committed.merged(cx.directory()),
                    None => Directory::clone(cx.directory()),
                },
                proposed: 0,
                check_ins: BTreeMap::new(),
                date: None,
                slow_cap: Cap::default(),
                // Time for everyone to check in, so that a replacement is chosen from all of them.
                next_plan: cx.now + 2 * CHECK_IN_EVERY,
                planned_for: None,
            });
        }
    }

    /// Gives the question back if this replica cannot answer it.
    pub fn on_peer_request(
        &mut self,
        requester: Requester,
        body: RequestBody,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) -> Result<(), RequestBody> {
        let (Some(leader), Some(committed)) = (&mut self.leader, &self.committed) else {
            return Err(body);
        };
        if !cx.holds_lease(replica) {
            return Err(body);
        }
        let RequestBody::Call { id, call, .. } = body else {
            return Ok(());
        };
        let reply = match call {
            Call::CheckIn(status) => {
                let may_leave_routes =
                    leader
                        .slow_cap
                        .admits(requester.origin.server, &status, &committed.layout);
                leader
                    .check_ins
                    .insert(requester.origin.server, (cx.now, *status));
                Reply::CheckedIn {
                    directory_version: committed.version,
                    may_leave_routes,
                    date: leader.date,
                }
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
            Call::Change(change) => {
                let made = leader.change(&change);
                Reply::Answer(made.map(|()| Answer::WaitingFor(outstanding(&change, committed))))
            }
            _ => return Ok(()),
        };
        rpc.reply(LogId::Control, requester, id, reply);
        Ok(())
    }

    pub fn tick(&mut self, replica: &mut Replica, cx: &Context, rpc: &mut Rpc) {
        let Some(leader) = self.leader.as_mut().filter(|_| cx.holds_lease(replica)) else {
            return;
        };
        let draft = &mut leader.draft;
        if cx.directory().signed.recovered_in() > draft.signed.recovered_in() {
            *draft = draft.merged(cx.directory());
        }
        draft.learn_without_quorum(cx.directory());
        if replica.is_short() {
            // The lost entries may have raised the age, and what expires cannot be had back.
            draft.retention = None;
        }
        if let Some(stamp) = cx.stamp() {
            if draft.latest_series() > draft.seeds.series()
                && let Some(secret) = cx.gossip.secret_of(draft.latest_key())
            {
                draft.seeds = Seeds::new(
                    secret.handshake.clone(),
                    &draft.schedule,
                    stamp.time(),
                    &mut self.rng,
                );
            }
            draft
                .seeds
                .mint_ahead(&draft.schedule, stamp.time(), &mut self.rng);
            draft.seeds.erase_ended(&draft.schedule, stamp.time());
        }
        if cx.now >= leader.next_plan {
            leader.next_plan = cx.now + PLAN_EVERY;
            leader.plan(self.replace_after, cx.now);
            let present = leader
                .check_ins
                .iter()
                .filter(|(_, (at, _))| cx.now < *at + PRESENT_WITHIN);
            leader.slow_cap.review(
                present.map(|(&id, (_, status))| (id, status)),
                &leader.draft.layout,
            );
            leader.hail_the_absent(cx, rpc);
            cx.stamp()
                .into_iter()
                .for_each(|stamp| leader.poll_wall_clocks(stamp.time(), cx.now));
        }
        if replica.applied() >= leader.proposed && self.committed.as_ref() != Some(&leader.draft) {
            let series = leader.draft.latest_series();
            let is_new_series = self
                .committed
                .as_ref()
                .is_some_and(|last| series > last.latest_series());
            if is_new_series && !leader.is_secret_saved(series, replica.is_short(), cx.now) {
                return;
            }
            let version = (leader.draft.version + 1).max(Directory::first_version_of(series));
            let next = Directory {
                version,
                ..leader.draft.clone()
            };
            // It is not valid if a thief has left a counter at its ceiling. A fresh rekey raises that.
            if cx.directory().check(&next).is_ok()
                && let Some(index) = replica.propose(encoding::to_bytes(&next))
            {
                (leader.draft, leader.proposed) = (next, index);
            }
        }
    }

    /// Moves the control group's own membership towards the committed target, as a shard does.
    pub fn reconfigure(&mut self, replica: &mut Replica) {
        let (Some(leader), Some(committed)) = (&mut self.leader, &self.committed) else {
            return;
        };
        let (aim, drafted) = (&committed.layout.control, &mut leader.draft.layout.control);
        // A later target is on its way, and a step towards this one could land after that was reached.
        if aim.revision != drafted.revision {
            return;
        }
        if replica.settled_on(aim.target) {
            drafted.settle(aim.revision, replica.position());
        } else {
            replica.reconfigure(aim.target);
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

impl Leader {
    fn present(&self, now: Duration) -> impl Iterator<Item = (ServerId, &ServerStatus)> {
        let lately = self
            .check_ins
            .iter()
            .filter(move |(_, (at, _))| now < *at + PRESENT_WITHIN);
        lately.map(|(&id, (_, status))| (id, status))
    }

    /// The servers of which a majority speaks for the group: all but those that are absent and hold nothing.
    fn counted(&self, now: Duration) -> BTreeSet<ServerId> {
        let layout = &self.draft.layout;
        let is_member =
            |id: &ServerId| layout.members.contains_key(id) && !layout.removed.contains(id);
        self.present(now)
            .map(|(id, _)| id)
            .filter(is_member)
            .chain(layout.holders())
            .collect()
    }

    /// The secret is in no log, so a series must not begin until it would survive what an entry would.
    fn is_secret_saved(&self, series: u16, is_short: bool, now: Duration) -> bool {
        let saved = self
            .present(now)
            .filter(|(_, status)| status.saved_series >= series)
            .count();
        saved > REPLICAS / 2 || is_short && saved >= self.present(now).count().max(1)
    }

    fn plan(&mut self, replace_after: Duration, now: Duration) {
        let staying = self
            .present(now)
            .filter(|(_, status)| status.health != Health::Stopping);
        let present: BTreeSet<_> = staying.map(|(id, _)| id).collect();
        let last_heard = |id: &ServerId| self.check_ins.get(id).map_or(self.since, |(at, _)| *at);
        let servers = || self.draft.layout.servers().map(|(id, _)| id);
        let mut away: BTreeSet<_> = servers()
            .filter(|id| now >= last_heard(id) + replace_after)
            .collect();
        // If most servers seem to be away, it is more likely we who are, and their shards are fine.
        let counted = self.counted(now);
        if counted.intersection(&away).count() * 2 > counted.len() {
            away.clear();
        }
        // Planning holds up this server's reports, for 10 ms in a group of 1,000.
        let disks = || {
            self.present(now)
                .filter_map(|(id, status)| Some((id, status.disk.as_ref()?)))
        };
        let inputs = (
            self.draft.version,
            present,
            away,
            disks().map(|(_, disk)| roughly(disk.space)).collect(),
        );
        if self.planned_for.as_ref() != Some(&inputs) {
            let disks = disks().map(|(id, disk)| (id, disk.clone())).collect();
            self.draft.layout.plan(&inputs.1, &inputs.2, &disks);
            self.planned_for = Some(inputs);
        }
    }

    /// A server with an empty disk knows only the initial voters, who may all be gone. A frame from us shows
    /// it that there is a later directory, and whom to ask for it.
    fn hail_the_absent(&self, cx: &Context, rpc: &mut Rpc) {
        let present: BTreeSet<_> = self.present(cx.now).map(|(id, _)| id).collect();
        for (id, _) in self
            .draft
            .layout
            .servers()
            .filter(|(id, _)| !present.contains(id))
        {
            rpc.send(id, Message::Hail);
        }
    }

    /// Finds the date, and with it which reports are old.
    fn poll_wall_clocks(&mut self, time: GroupTime, now: Duration) {
        let counted = self.counted(now);
        let members = self.present(now).filter(|(id, _)| counted.contains(id));
        let readings = members.filter_map(|(_, it)| {
            Some(Reading {
                time: it.time?,
                date: it.wall_clock,
            })
        });
        self.date = wall_clocks::agreed(readings, counted.len(), time);
        if let Some((retention, agreed)) = self.draft.retention.as_mut().zip(self.date) {
            retention.advance(time, agreed.date);
        }
    }

    /// Every change can be made twice.
    fn change(&mut self, change: &Change) -> Result<(), Refusal> {
        let draft = &mut self.draft;
        match change {
            Change::Add { id, member, site } => {
                draft.layout.add(*id, member.clone(), site.clone())?
            }
            Change::Drain(id) => draft.layout.drain(*id)?,
            Change::CancelDrain(id) => draft.layout.cancel_drain(*id)?,
            Change::Remove(id) => draft.layout.remove(*id)?,
            // Gossip brings these.
            Change::UnsafeRecovery(_) | Change::FreshRekey | Change::Credentials(_) => {}
            Change::Retain { age_s } if retained_s(draft) == *age_s => {}
            Change::Retain { age_s } => draft.retention = age_s.map(Retention::new),
            Change::Redundancy(scheme) if draft.redundancy.scheme == *scheme => {}
            Change::Redundancy(scheme) => {
                draft.redundancy = RedundancySetting {
                    scheme: *scheme,
                    version: draft.version + 1,
                };
            }
            Change::Quota(quota) => draft.quota = *quota,
            Change::Archive(archive) if has_archive(draft, archive.as_ref()) => {}
            Change::Archive(archive) => {
                let url = archive.as_ref().map(|archive| &archive.url);
                if draft
                    .archive
                    .as_ref()
                    .is_some_and(|present| !present.paused && Some(&present.url) != url)
                {
                    return Err(Refusal::ArchiveNotPaused);
                }
                let epoch =
                    (draft.version + 1).max(Directory::first_version_of(draft.seeds.series()));
                draft.archive = archive.clone().map(|archive| Archive { epoch, ..archive });
            }
        }
        Ok(())
    }
}

/// Changes whenever free space crosses one of the planner's thresholds, and seldom otherwise.
fn roughly(space: DiskSpace) -> (u64, Option<u32>, bool) {
    (
        space.free_bytes / (space.total_bytes / 40).max(1),
        space.free_bytes.checked_ilog2(),
        space.has_headroom(),
    )
}

/// Settings from an earlier series are made afresh, since a thief may have given shards a higher epoch.
fn has_archive(directory: &Directory, wanted: Option<&Archive>) -> bool {
    let first_epoch = Directory::first_version_of(directory.seeds.series());
    Archive::same(directory.archive.as_ref(), wanted)
        && directory.archive.iter().all(|it| it.epoch >= first_epoch)
}

fn retained_s(directory: &Directory) -> Option<u64> {
    directory.retention.map(|retention| retention.age_s)
}

/// The logs that have yet to carry out `change`.
pub(crate) fn outstanding(change: &Change, committed: &Directory) -> Vec<LogId> {
    let layout = &committed.layout;
    match change {
        Change::Add { id, .. } if layout.members.contains_key(id) => Vec::new(),
        Change::Drain(id) if layout.members.get(id).is_some_and(|member| member.draining) => {
            layout.logs_held_by(*id).collect()
        }
        Change::CancelDrain(id)
            if layout
                .members
                .get(id)
                .is_some_and(|member| !member.draining) =>
        {
            Vec::new()
        }
        Change::Remove(id) if layout.removed.contains(id) => layout.logs_held_by(*id).collect(),
        Change::UnsafeRecovery(servers)
            if servers.is_subset(&layout.unsafe_recoveries.servers)
                && committed.seeds.series() == committed.latest_series() =>
        {
            let unrepaired = layout
                .placements()
                .filter(|(_, placement)| !placement.holders.is_disjoint(servers));
            unrepaired.map(|(log, _)| log).collect()
        }
        Change::Retain { age_s } if retained_s(committed) == *age_s => Vec::new(),
        Change::Archive(archive) if has_archive(committed, archive.as_ref()) => Vec::new(),
        Change::Redundancy(scheme) if committed.redundancy.scheme == *scheme => Vec::new(),
        Change::Quota(quota) if committed.quota == *quota => Vec::new(),
        Change::Credentials(list) if committed.signed.credentials.includes(list) => Vec::new(),
        // A fresh rekey is the shards' business once the requester's own directory has the new seeds.
        _ => vec![LogId::Control],
    }
}
