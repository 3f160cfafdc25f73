//! Plans `recover`, which rebuilds a directory that a stolen server has written to.
//!
//! [`Findings`] are what the servers say. They give a [`Plan`] or a refusal, and only a plan can be signed as an [`Order`].

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use directory::{
    BlockedNames, GroupVersion, Layout, LogId, PrefixClaims, Recovery, ReplicaReports,
    ReplicaStage, ServerId,
};
use keys::SeriesSecret;
use wire::ShardId;

pub use crate::wishes::Wishes;
use crate::{
    Folder, RollCall, Servers, Verified, belief, histories::Histories, survey::stopped_by, text,
};

impl Wishes {
    /// What to ask before the stolen servers are put on record, since `remove` would refuse a third of a log's servers.
    /// A thief's lies can add or spare a question, and no more.
    pub fn harm(&self, folder: &impl Folder, group: &impl Servers) -> Result<Option<String>> {
        let (ours, stolen) = (folder.roster()?, &self.stolen);
        let retired = self.plans.iter().chain([&ours]).flat_map(|it| &it.retired);
        let retired = &retired.copied().collect() - &self.reinstated();
        let mut others = ours.in_service();
        others.retain(|id, _| !stolen.contains(id));
        let seen = group.directories(&others);
        let histories = Histories::verified(folder, seen.iter().map(|(id, it)| (Some(*id), it)));
        let latest =
            (seen.into_values().filter(|it| histories.goes_on(it))).max_by_key(|it| it.version);
        // They may have been taken back from another copy of the folder.
        let is_back = |id: &ServerId| latest.as_ref().is_some_and(|it| it.layout.has_server(*id));
        let back = BTreeSet::from_iter(retired.iter().copied().filter(is_back));
        let news = &(stolen - &retired) | &back;
        let mut layout = latest.map_or_else(|| folder.founding().layout.clone(), |it| it.layout);
        layout.removed = &retired | stolen;
        let (stopped, _) = stopped_by(&layout, &news);
        let way_out = match Vec::from_iter(&back - stolen) {
            ids if ids.is_empty() => "If a server is only down, start it instead.".into(),
            ids => format!(
                "The records here have {} as removed, but the group has them in service. To keep them, give their ids as --reinstate.",
                text::servers(&ids)
            ),
        };
        Ok((!stopped.is_empty()).then(|| {
            format!(
                "This removes {} for good.\n* That would stop {}, until `wrenfield unsafe-recover`, which may lose \
                 acknowledged reports.\n{way_out}",
                text::servers(&Vec::from_iter(news)),
                text::logs(&stopped)
            )
        }))
    }
}

/// What every server that is to be kept has said, of the directory and of its own replicas.
pub struct Findings<'a> {
    wishes: &'a Wishes,
    roll: RollCall,
    signed: Verified,
    /// Every answer of the first came before the second began.
    rounds: [ReplicaReports; 2],
}

/// Findings in which nothing is in doubt.
pub struct Plan<'a>(Findings<'a>);

/// What becomes of the archive. One that is kept is paused, since a thief may have chosen its store, or may still have a key to it.
#[derive(Clone, Copy, PartialEq)]
pub enum KeepArchive {
    Yes,
    /// If the root has named its stores, so that no thief has. Or if an unsafe recovery must follow, which reads the
    /// backups: `archive set` cannot come first, since it needs every log.
    IfOursOrNeeded,
    No,
}

/// What to send to each server, and what will come of it.
pub struct Order {
    pub body: api::Recover,
    /// The children that no earlier recovery had replaced.
    pub replaced: Vec<LogId>,
    /// The logs that only an unsafe recovery can start.
    pub stopped: Vec<LogId>,
    /// The children that are kept, though they cannot open.
    pub waiting: Vec<ShardId>,
}

impl<'a> Findings<'a> {
    pub fn take(
        folder: &impl Folder,
        group: &mut impl Servers,
        wishes: &'a Wishes,
    ) -> Result<Self> {
        let mut roll = RollCall::take(folder, group, wishes)?;
        folder.check_root(&roll.seen)?;
        let mut signed = Verified::of(folder, &roll.seen);
        let on_record = folder.prefixes_beside(&signed.prefixes);
        let standing = on_record.iter().filter(|it| !signed.has_forgotten(it));
        let standing = PrefixClaims::from_iter(standing.map(|it| folder.sign(*it)));
        signed.0.prefixes.merge(&standing);
        roll.layout.unsafe_recoveries = signed.unsafe_recoveries();
        (roll.layout.removed).extend(signed.unsafe_recoveries().servers);
        roll.list_added_roots(&signed.prefixes)?;
        let round = || ask_for_replicas(group, &roll, &wishes.abandon);
        let rounds = [round()?, round()?];
        Ok(Self {
            wishes,
            roll,
            signed,
            rounds,
        })
    }

    /// Fails if the operator must first say more.
    pub fn plan(self) -> Result<Plan<'a>> {
        let in_doubt = self.roll.removals_in_doubt(&self.rounds[1]);
        ensure!(
            in_doubt.is_empty() || self.wishes.reinstate.is_some(),
            "servers {} have been removed, but not from here; repeat this with --reinstate and the ids of those \
             that you did not remove yourself, such as 3,7-9. Each will be given the new group secret",
            text::list(&in_doubt)
        );
        self.roll.check_nobody_is_missing(&self.rounds[1])?;
        (self.roll).check_nothing_is_hearsay(self.wishes.vouch.as_deref())?;
        Ok(Plan(self))
    }

    /// The layout that begins `series`, what the root must say of it, and the children that it newly replaces.
    fn place(&self, series: u16) -> (Layout, Recovery, Vec<LogId>) {
        let mut layout = self.roll.layout.clone();
        let recovery = layout.place_as_found(self.rounds.each_ref(), &self.signed, series);
        let replaced = (recovery.abandoned.iter()).filter(|id| !self.signed.has_abandoned(**id));
        let replaced = replaced.copied().map(LogId::Shard).collect();
        (layout, recovery, replaced)
    }

    /// A log of which no answer shows a trace may be a thief's invention, or be on servers that nobody here knows of.
    fn harms(&self) -> Vec<String> {
        let (trial, _, replaced) = self.place(self.signed.series().saturating_add(1));
        let mut harms = Vec::new();
        if !replaced.is_empty() {
            harms.push(format!(
                "* That would replace {}, which no server that answers has opened. Unless a thief made them up, every \
                 report in them is lost.",
                text::logs(&replaced)
            ));
        }
        let held = self.rounds[1]
            .values()
            .flatten()
            .filter(|it| it.applied.index > 0);
        let held = BTreeSet::from_iter(held.map(|it| it.log));
        let roots = trial.roots().map(LogId::Shard).chain([LogId::Control]);
        let unheld =
            Vec::from_iter(roots.filter(|log| !held.contains(log) && !trial.has_given_up(*log)));
        if !unheld.is_empty() {
            harms.push(format!(
                "* No server that answers holds {}.",
                text::logs(&unheld)
            ));
        }
        let is_orphan = |log: &LogId| {
            let mut given_up = trial.unsafe_recoveries.shards.keys();
            matches!(log, LogId::Shard(id) if given_up.any(|it| it.prefix() == id.prefix()))
                && trial.placement(*log).is_none()
        };
        let opened = self.rounds[1]
            .values()
            .flatten()
            .filter(|it| it.has_opened());
        let orphans = BTreeSet::from_iter(opened.map(|it| it.log).filter(is_orphan));
        if !orphans.is_empty() {
            harms.push(format!(
                "* That would lose every report in {}, whose parent was given up, and which no directory lists.",
                text::logs(&Vec::from_iter(orphans))
            ));
        }
        let holders = BTreeSet::from_iter(self.roll.seen.iter().flat_map(|it| it.layout.holders()));
        let left_out = Vec::from_iter(self.roll.silent.intersection(&holders).copied());
        if !left_out.is_empty() {
            harms.push(format!(
                "* That would leave out {}, which may hold history, unless a thief made them up.",
                text::servers(&left_out)
            ));
        }
        let named = self.rounds[1]
            .values()
            .flatten()
            .flat_map(|it| it.voters.union(&it.others));
        let known = BTreeSet::from_iter(named.chain(trial.members.keys()).copied());
        let unknown = Vec::from_iter(&self.wishes.stolen - &known);
        if !unknown.is_empty() {
            harms.push(format!(
                "* No record, directory or log knows of {}. If you meant another, that would be given the new group secret.",
                text::servers(&unknown)
            ));
        }
        harms
    }
}

impl Plan<'_> {
    pub fn roll(&self) -> &RollCall {
        &self.0.roll
    }

    pub fn signed(&self) -> &Verified {
        &self.0.signed
    }

    /// What the operator must agree to before this is signed.
    pub fn harm(&self) -> Option<String> {
        let harms = self.0.harms();
        (!harms.is_empty()).then(|| {
            format!(
                "{}\nFirst see that every server of yours is running, and give the plan.toml of each provisioner as --plan.",
                harms.join("\n")
            )
        })
    }

    /// Every server that is kept, removed or knowingly left out. `None` if any other may be dropped.
    fn surveyed(&self) -> Option<BTreeSet<ServerId>> {
        let Findings { wishes, roll, .. } = &self.0;
        let layouts = roll.seen.iter().map(|it| &it.layout).chain([&roll.layout]);
        let ids = layouts.flat_map(|it| it.members.keys().chain(&it.removed));
        (!wishes.despite_additions).then(|| ids.copied().collect())
    }

    /// For the last moment before the order. Earlier releases' servers do not check this, and one that has yet to hear
    /// of the addition would take the order, and pass it on to those that have.
    pub fn check_none_was_added(&self, group: &impl Servers) -> Result<()> {
        let Some(surveyed) = self.surveyed() else {
            return Ok(());
        };
        let mut seen = (group.directories(&self.roll().layout.in_service())).into_values();
        let added = seen.find_map(|it| it.layout.server_beyond(&surveyed));
        added.map_or(Ok(()), |id| Err(api::Refusal::AddedMeanwhile(id).into()))
    }

    /// `secret` is that of the cure which follows [`Self::signed`].
    pub fn sign(&self, folder: &impl Folder, secret: SeriesSecret, keep: KeepArchive) -> Order {
        let Findings {
            wishes,
            roll,
            rounds: [_, replicas],
            ..
        } = &self.0;
        let (layout, recovery, replaced) = self.0.place(secret.series());
        let stopped = stopped_logs(&layout, replicas);
        let waiting = waiting_children(&layout, replicas);
        let archive = roll.latest().archive.clone();
        let is_ours =
            (self.0.signed.mandate.iter()).any(|it| it.value.allows_archive(archive.as_ref()));
        let keeps_archive = match keep {
            KeepArchive::IfOursOrNeeded => is_ours || !(stopped.is_empty() && waiting.is_empty()),
            _ => keep == KeepArchive::Yes,
        };
        let mut blocked_names = BlockedNames::default();
        for directory in roll.seen.iter().filter(|_| !wishes.unblock_names) {
            blocked_names.merge(&directory.blocked_names);
        }
        let is_checked = belief::most(&roll.seen, |it| it.group_version >= GroupVersion::V4);
        let body = api::Recover {
            secret,
            recovery: folder.sign(recovery),
            layout,
            blocked_names,
            archive: archive.filter(|_| keeps_archive),
            mandate: None,
            reinstated: Some(wishes.reinstated()),
            surveyed: self.surveyed().filter(|_| is_checked),
        };
        Order {
            body,
            replaced,
            stopped,
            waiting,
        }
    }
}

fn ask_for_replicas(
    group: &impl Servers,
    roll: &RollCall,
    abandon: &[ShardId],
) -> Result<ReplicaReports> {
    let answers = group.replicas(&roll.layout.in_service());
    let reports = answers.into_iter().map(|(id, answer)| {
        // A silent one could be all that knows where some log has got to.
        let answer = answer.with_context(|| roll.why_it_must_answer(id))?;
        ensure!(answer.server == id, "{}", roll.why_it_must_answer(id));
        Ok((id, answer.replicas))
    });
    let mut reports: ReplicaReports = reports.collect::<Result<_>>()?;
    for &child in abandon {
        ensure!(
            directory::abandon(child, &mut reports),
            "shard {child} has opened, or is on enough servers to open at any moment, so to replace it could lose \
             reports. The group was not changed; leave it out of --abandon"
        );
    }
    let seen = Vec::from_iter(roll.seen.iter().map(|it| &it.layout));
    let given_up = roll.layout.states_of_the_given_up(&seen, &reports);
    if let Some(any) = reports.values_mut().next() {
        any.extend(given_up);
    }
    Ok(reports)
}

/// The children that have been closed to, and whose logs are on too few servers to open.
fn waiting_children(layout: &Layout, replicas: &ReplicaReports) -> Vec<ShardId> {
    let is_waiting = |id: &ShardId| {
        let log_number = Some(layout.shards[id].log_number);
        let states = || {
            replicas
                .values()
                .flatten()
                .filter(|it| it.log == LogId::Shard(*id))
        };
        let waiting = states().filter(|it| it.stage == ReplicaStage::Unopened { log_number });
        (1..=directory::SPARE_REPLICAS).contains(&waiting.count())
            && !states().any(|it| it.has_opened())
    };
    layout.open_shards().filter(is_waiting).collect()
}

/// The logs that a recovery must reach, and that have too few voters left ever to commit it.
fn stopped_logs(layout: &Layout, replicas: &ReplicaReports) -> Vec<LogId> {
    let gone = &layout.removed - &layout.unsafe_recoveries.servers;
    let is_stopped = |log: &LogId| {
        let mut states = replicas.values().flatten().filter(|it| it.log == *log);
        layout.lost_holders(*log).is_some()
            && states.all(|it| it.voters.intersection(&gone).count() > directory::SPARE_REPLICAS)
    };
    let logs = layout.open_shards().map(LogId::Shard);
    logs.chain([LogId::Control]).filter(is_stopped).collect()
}
