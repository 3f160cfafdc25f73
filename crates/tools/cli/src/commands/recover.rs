//! `recover`: undoing whatever a stolen server has written in the directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use authority::{Authority, Paths, Plan};
use directory::{
    BlockedNames, Layout, LogId, Member, Region, ReplicaReports, ReplicaStage, ServerId, Statements,
};
use wire::ShardId;

use crate::{
    archiving::{self, Backups},
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target, find_server},
    histories::Histories,
    roll_call::RollCall,
    survey, text,
};

/// Rebuild the group's directory after a stolen server has written to it. This needs the root key
///
/// It is for when `remove --now` or `rekey --fresh` fails, or `status` shows servers, addresses or removals that
/// are not yours. It takes the servers from the records beside the root key and from their own answers, and each log's
/// place from its own replicas. It is also a `rekey --fresh`. Retention, the archive and the quota go back to their defaults, and drains stop.
/// If an unsafe recovery must follow, or a shard may be waiting for its backup, the archive is only paused.
#[derive(clap::Args)]
pub struct Recover {
    /// The ids or names of stolen servers that have not been removed from here yet
    #[arg(value_name = "STOLEN")]
    stolen: Vec<String>,
    /// Take back these servers, which the thief removed. With no ids, leave every removal as it is
    #[arg(long, value_name = "ID,...", value_parser = survey::server_ids, num_args = 0..=1, default_missing_value = "")]
    reinstate: Option<BTreeSet<ServerId>>,
    /// A provisioner's plan.toml, for servers that it added. It may be repeated
    #[arg(long, value_name = "FILE")]
    plan: Vec<PathBuf>,
    /// If a plan is lost: the code that this printed under its servers' sites and addresses, once you have checked them
    #[arg(long, value_name = "CODE")]
    vouch: Option<String>,
    /// Replace these children even though some server holds a part of their logs. This may lose acknowledged reports
    #[arg(long, value_name = "SHARD,...", value_delimiter = ',')]
    abandon: Vec<u64>,
    /// Forget the names that `revoke --unregistered` has blocked, if the thief has added to them
    // It undoes a thief's blocking of names. The gain was not measured. Off by default, since it also forgets the names
    // that you blocked. Turn it on when the thief has blocked some, and then block yours again. See
    // journal/bug-032-recover-forgot-settings.md.
    #[arg(long)]
    unblock_names: bool,
    /// The archive's store, if an unsafe recovery must follow and the group names none, or a thief's. Repeat it for each region, since any other store is forgotten
    #[arg(long, value_name = "[REGION=]URL", value_parser = archiving::parse_store)]
    archive: Vec<(Region, String)>,
    /// Forget the archive though a shard may be waiting to read it. This is only for a group whose every store is a thief's
    // It ends a wait for a thief's store. The gain was not measured. Off by default, since a shard then goes on without
    // its backup. Turn it on when the group has no store of its own. See
    // journal/bug-207-recover-opened-a-group-that-had-gone-back.md.
    #[arg(long, conflicts_with = "archive")]
    forget_archive: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Recover {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut authority = Authority::open(paths.dir())?;
        let members = authority.plan().members()?;
        // A thief may have chosen the name of any server that was not described here.
        let mut named = members.clone();
        named.retain(|id, _| authority.plan().is_first_hand(*id));
        let find = |it: &String| {
            let by_id =
                "a thief can rename servers, so give each one's id, which is in its configuration";
            it.parse()
                .map(ServerId)
                .or_else(|_| find_server(&named, it).context(by_id))
        };
        let stolen: BTreeSet<_> = self.stolen.iter().map(find).collect::<Result<_, _>>()?;
        let plans = self.plan.iter().map(|file| Plan::load(file));
        let plans = plans.collect::<Result<Vec<_>, _>>()?;
        let reinstated = &self.reinstate.clone().unwrap_or_default() - &stolen;
        self.ask_if_needed(&stolen, &reinstated, &plans, &authority, paths)?;
        survey::reinstate(&mut authority, &reinstated, &self.consent)?;
        // First, so that nothing below listens to a thief.
        for &id in &stolen {
            authority.servers().retire(id)?;
        }
        let ended = &stolen | &authority.plan().retired().collect();
        let mut group = (self.target.connect(paths)?).refusing_servers(ended.iter().copied());
        // This takes seconds, so it comes before the answers that must be fresh.
        let roll = RollCall::take(&authority, &mut group, &plans, ended.clone(), &reinstated)?;
        let looked_under = roll.latest().archive.clone();
        let may_be_awaited = self.look_for_waits(&group, &roll)?;

        let mut roll = RollCall::take(&authority, &mut group, &plans, ended, &reinstated)?;
        authority.check_root(roll.seen.iter().map(|it| &it.signed))?;
        let mut signed = Statements::default();
        let mut blocked_names = BlockedNames::default();
        for directory in &roll.seen {
            signed.merge(&authority.verified(&directory.signed));
            if !self.unblock_names {
                blocked_names.merge(&directory.blocked_names);
            }
        }
        signed
            .prefixes
            .merge(&authority.prefixes_beside(&signed.prefixes));
        roll.layout.unsafe_recoveries = signed.unsafe_recoveries();
        roll.layout
            .removed
            .extend(signed.unsafe_recoveries().servers);
        roll.list_added_roots(&signed.prefixes)?;
        let mut layout = roll.layout.clone();
        let servers: BTreeMap<_, _> = layout
            .servers()
            .map(|(id, member)| (id, member.clone()))
            .collect();
        let earlier = self.ask_for_replicas(&group, &servers, &roll)?;
        let replicas = self.ask_for_replicas(&group, &servers, &roll)?;
        let in_doubt = roll.removals_in_doubt(&members, &replicas);
        ensure!(
            in_doubt.is_empty() || self.reinstate.is_some(),
            "servers {} have been removed, but not from here; repeat this with --reinstate and the ids of those \
             that you did not remove yourself, such as 3,7-9. Each will be given the new group secret",
            text::list(&in_doubt)
        );
        roll.check_nobody_is_missing(&replicas)?;
        roll.check_nothing_is_hearsay(authority.plan(), self.vouch.as_deref())?;
        self.ask_before_giving_up(&roll, [&earlier, &replicas], &signed)?;

        super::keys::refuse_a_half_restored(&authority, &signed)?;
        let secret = authority.curing_series(signed.key_id())?;
        let series = secret.series();
        let recovery = layout.place_as_found([&earlier, &replicas], &signed, series);
        let replaced = recovery
            .abandoned
            .iter()
            .filter(|id| !signed.has_abandoned(**id));
        let replaced = Vec::from_iter(replaced.copied().map(LogId::Shard));
        // A left-out server may yet come back, so its id must not be given to another.
        authority.servers().reconcile(&layout)?;
        authority.servers().spend(roll.silent.iter().copied())?;
        if !roll.removed_elsewhere.is_empty() {
            println!(
                "servers {} stay removed; if a thief did that, run this again with --reinstate",
                text::list(&roll.removed_elsewhere)
            );
        }
        for id in &roll.silent {
            println!(
                "leaving out server {id}, which is not on record here and does not answer; if it is yours, its \
                 provisioner's `add --resume {id}` takes it back"
            );
        }
        let mut group = group.of(&servers);

        let latest = roll.latest();
        // The servers that know of the archive may have been silent during the look.
        let is_awaited = latest.archive.is_some()
            && !self.forget_archive
            && (may_be_awaited || latest.archive != looked_under);
        let stopped = stopped_logs(&layout, &replicas);
        let waiting = waiting_children(&layout, &replicas);
        // An unsafe recovery reads the backups, and `archive set` cannot come first, since it needs every log.
        let is_needed =
            is_awaited || !(stopped.is_empty() && waiting.is_empty() && self.archive.is_empty());
        let archive = (latest.archive.clone()).filter(|_| is_needed && !self.forget_archive);
        let archive =
            archiving::with_former_stores(&group, &layout, archive, &self.archive, &self.consent)?;

        let recover = api::Recover {
            secret,
            recovery: authority.sign(recovery),
            layout,
            blocked_names,
            archive,
            mandate: latest
                .mandate
                .as_ref()
                .filter(|_| !self.archive.is_empty())
                .and_then(|_| {
                    crate::mandate::amended(&authority, &signed, |it| {
                        it.stores.extend(self.archive.clone())
                    })
                }),
        };
        for (id, answer) in group.at_each(&servers, |server| server.recover(&recover)) {
            let _begun =
                answer.with_context(|| format!("server {id} has not recovered; run this again"))?;
        }
        println!(
            "rebuilt the directory at servers {}",
            text::list(servers.keys())
        );
        report_settings(latest, &recover);
        ensure!(
            stopped.is_empty(),
            "too few servers are left for {}, so the recovery cannot end. Stop the servers that were removed, and run \
             `wrenfield unsafe-recover`, which ends it. If some were removed by mistake, run this again with --reinstate",
            text::logs(&stopped)
        );
        if is_awaited {
            println!(
                "a shard may be waiting to read its backup; if this does not end, see `wrenfield status`"
            );
        }
        group.finish(|server| server.recover(&recover))?;
        authority.adopt_handshake_key(*recover.secret.handshake_key())?;
        println!(
            "recovered: the group secret and every seed are new (series {series}), and vehicles are handshaking again"
        );
        if !replaced.is_empty() {
            println!(
                "replaced {}, to which a parent had closed, but which too few servers hold ever to open",
                text::logs(&replaced)
            );
        }
        for child in waiting {
            println!(
                "shard {child} is on too few servers to open, and the others may have acknowledged reports before they \
                 lost it. If their disks are gone, run `wrenfield unsafe-recover`; if a thief had it deleted, \
                 `wrenfield recover --abandon {child}`"
            );
        }
        crate::archiving::advise_new_credentials();
        Ok(())
    }

    /// Whether a shard may be waiting for its backup. It fails if the group needs a restore, unless the operator has
    /// said which stores are theirs, since a thief could show any of the signs.
    fn look_for_waits(&self, group: &Group, roll: &RollCall) -> anyhow::Result<bool> {
        let is_settled = self.forget_archive || !self.archive.is_empty();
        let archive = roll.latest().archive.as_ref();
        let servers = roll.layout.servers().map(|(id, it)| (id, it.clone()));
        match Backups::look(group, &servers.collect(), archive, !is_settled) {
            Backups::NotAwaited => Ok(false),
            Backups::MayBeAwaited => Ok(!is_settled),
            sign @ (Backups::Shut | Backups::MayBeOnCopies | Backups::MayBeOnSnapshots) => {
                sign.ask_before_a_cure(&self.consent).map(|()| !is_settled)
            }
            sign if is_settled => sign.ask_before_a_cure(&self.consent).map(|()| false),
            Backups::Later => bail!(
                "the archive has later backups than the servers' disks, so to recover now would undo revocations and \
                 erasures. The group was not changed; stop it, and run `wrenfield restore --disk`. If `wrenfield archive` \
                 shows a thief's store, repeat this with --archive and yours, or with --forget-archive if you have none"
            ),
            Backups::OnCopies => bail!(
                "the servers have been started on copies of their data directories, so a recovery could not end. The \
                 group was not changed; stop it, and run `wrenfield restore --disk`. If a thief has made it seem so, repeat \
                 this with --archive and your store, or with --forget-archive if you have none"
            ),
        }
    }

    /// `remove` would refuse a third of a log's servers. A thief's lies can add or spare a question, and no more.
    fn ask_if_needed(
        &self,
        stolen: &BTreeSet<ServerId>,
        reinstated: &BTreeSet<ServerId>,
        plans: &[Plan],
        authority: &Authority,
        paths: &Paths,
    ) -> anyhow::Result<()> {
        let retired = plans.iter().chain([authority.plan()]);
        let retired = &retired.flat_map(Plan::retired).collect() - reinstated;
        let mut others = authority.plan().members_in_service()?;
        others.retain(|id, _| !stolen.contains(id));
        let group = self.target.connect(paths)?;
        let seen = survey::ask_each(&group, &others, api::Client::directory);
        let histories = Histories::verified(authority, seen.iter().map(|(id, it)| (Some(*id), it)));
        let latest =
            (seen.into_values().filter(|it| histories.goes_on(it))).max_by_key(|it| it.version);
        // They may have been taken back from another copy of the folder.
        let is_back = |id: &ServerId| latest.as_ref().is_some_and(|it| it.layout.has_server(*id));
        let back = BTreeSet::from_iter(retired.iter().copied().filter(is_back));
        let news = &(stolen - &retired) | &back;
        let mut layout =
            latest.map_or_else(|| authority.directory().layout.clone(), |it| it.layout);
        layout.removed = &retired | stolen;
        let is_stopped = |log: &LogId| {
            let lost = layout.lost_holders(*log);
            lost.is_some_and(|it| !it.is_disjoint(&news))
        };
        let logs = layout.placements().map(|(log, _)| log);
        let stopped = Vec::from_iter(logs.filter(is_stopped));
        if stopped.is_empty() {
            return Ok(());
        }
        let way_out = match Vec::from_iter(&back - stolen) {
            ids if ids.is_empty() => "If a server is only down, start it instead.".into(),
            ids => format!(
                "The records here have {} as removed, but the group has them in service. To keep them, give their ids as --reinstate.",
                text::servers(&ids)
            ),
        };
        self.consent.ask(&format!(
            "This removes {} for good.\n* That would stop {}, until `wrenfield unsafe-recover`, which may lose \
             acknowledged reports.\n{way_out}",
            text::servers(&Vec::from_iter(news)),
            text::logs(&stopped)
        ))
    }

    fn ask_for_replicas(
        &self,
        group: &Group,
        servers: &BTreeMap<ServerId, Member>,
        roll: &RollCall,
    ) -> anyhow::Result<ReplicaReports> {
        let answers = group.at_each(servers, |server| {
            server.with_timeout(PROBE_TIMEOUT).replicas()
        });
        let reports = answers.into_iter().map(|(id, answer)| {
            // A silent one could be all that knows where some log has got to.
            let answer = answer.with_context(|| roll.why_it_must_answer(id))?;
            ensure!(answer.server == id, "{}", roll.why_it_must_answer(id));
            Ok((id, answer.replicas))
        });
        let mut reports: ReplicaReports = reports.collect::<anyhow::Result<_>>()?;
        for &child in &self.abandon {
            ensure!(
                directory::abandon(ShardId(child), &mut reports),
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

    /// A log of which no answer shows a trace may be a thief's invention, or be on servers that nobody here knows of.
    fn ask_before_giving_up(
        &self,
        roll: &RollCall,
        rounds: [&ReplicaReports; 2],
        signed: &Statements,
    ) -> anyhow::Result<()> {
        let (mut trial, mut harms) = (roll.layout.clone(), Vec::new());
        let recovery = trial.place_as_found(rounds, signed, signed.series().saturating_add(1));
        let replaced = recovery
            .abandoned
            .into_iter()
            .filter(|id| !signed.has_abandoned(*id));
        let replaced = Vec::from_iter(replaced.map(LogId::Shard));
        if !replaced.is_empty() {
            harms.push(format!(
                "* That would replace {}, which no server that answers has opened. Unless a thief made them up, every \
                 report in them is lost.",
                text::logs(&replaced)
            ));
        }
        let held = rounds[1]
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
        let opened = rounds[1].values().flatten().filter(|it| it.has_opened());
        let orphans = BTreeSet::from_iter(opened.map(|it| it.log).filter(is_orphan));
        if !orphans.is_empty() {
            harms.push(format!(
                "* That would lose every report in {}, whose parent was given up, and which no directory lists.",
                text::logs(&Vec::from_iter(orphans))
            ));
        }
        let holders = BTreeSet::from_iter(roll.seen.iter().flat_map(|it| it.layout.holders()));
        let left_out = Vec::from_iter(roll.silent.intersection(&holders).copied());
        if !left_out.is_empty() {
            harms.push(format!(
                "* That would leave out {}, which may hold history, unless a thief made them up.",
                text::servers(&left_out)
            ));
        }
        if harms.is_empty() {
            return Ok(());
        }
        self.consent.ask(&format!(
            "{}\nFirst see that every server of yours is running, and give the plan.toml of each provisioner as --plan.",
            harms.join("\n")
        ))
    }
}

/// Says what has become of the settings in `latest`. No later run can, so this must not wait for the recovery to end.
fn report_settings(latest: &api::PublicDirectory, recover: &api::Recover) {
    if !latest.autosplit.enabled {
        println!("`autosplit` is still off");
    } else if latest.autosplit != latest.autosplit.at_most_usual() {
        println!("`autosplit` was set to split sooner than it usually does, and no longer is");
    }
    if recover.blocked_names.count() > 0 {
        let names = text::count(recover.blocked_names.count(), "name");
        println!(
            "sites that are added later will still refuse {names} that `revoke --unregistered` has blocked"
        );
    }
    if latest.retention.is_some() {
        println!("retention is now off; `wrenfield retain` sets it again");
    }
    let describe = |it| {
        archiving::describe(it, &latest.layout)
            .escape_debug()
            .to_string()
    };
    match (&recover.archive, &latest.archive) {
        (Some(kept), _) => println!(
            "the archive is {}, and each store is paused until you give it to `wrenfield archive set`; if that is not yours, run this \
                 again with --archive, or with --forget-archive if you have none, before any unsafe recovery",
            describe(kept)
        ),
        (None, Some(archive)) => println!(
            "the archive was {}, and is forgotten; if that is yours, run `wrenfield archive set`",
            describe(archive)
        ),
        (None, None) => {}
    }
    println!("repeat any `quota` or unfinished `drain`, and watch `wrenfield status` for repair");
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
