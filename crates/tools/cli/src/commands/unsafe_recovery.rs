//! `unsafe-recover`: going on after more replicas are lost than a log can spare.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use api::{Gap, HistoryStatus, Progress, PublicDirectory, ShardStage};
use authority::{Authority, Paths};
use directory::{GroupVersion, Identity, Layout, LogId, Phase, ReplicaReports, ServerId};
use orders::{Folder, Survey};

use super::membership::note_removal;
use crate::{
    consent::Consent,
    endings::{self, Delivery},
    group::{Group, PROBE_TIMEOUT, Target, find_server},
    late_endings,
    overview::{self, reports_in},
    survey, text,
};

/// Several times what a leader takes to notice that it has lost its quorum.
const STEP_DOWN_TIMEOUT: Duration = Duration::from_secs(15);

/// Go on without three or more of a shard's five replicas. This may lose acknowledged reports
///
/// It is for servers whose disks are gone for good, when `remove` refuses or `status` asks for it. Each
/// such shard goes on from the best replica that is left, and has lost whatever that one had not been
/// sent. One with no replica left, or none that saw its last move, is given up: it keeps what it had archived, and takes no vehicle again. The lost servers must have stopped, and every other one must answer.
///
/// It is also a `rekey --fresh`, so it needs the root key, and makes every vehicle handshake again.
#[derive(clap::Args)]
pub struct UnsafeRecovery {
    /// The ids or names of lost servers that have not been removed yet
    #[arg(value_name = "SERVER")]
    servers: Vec<String>,
    /// Abandon no server, but only the history that `status` says no server has
    // It lets readers past history that nobody has. The gain was not measured. Off by default, since it gives those
    // reports up. Turn it on when `status` says so and no disk or object can be brought back. See
    // journal/losing-three-replicas.md.
    #[arg(long, conflicts_with = "servers")]
    history: bool,
    /// Abandon nothing, but give the list of endings to the shards that an interrupted run has left waiting for it, and
    /// repeat its endings that an earlier recovery lacked
    // It ends a recovery whose command was stopped too soon. Off by default, since a run that is not stopped does that
    // itself. Turn it on when `status` says so. See journal/one-list-of-endings.md.
    #[arg(long, conflicts_with_all = ["servers", "history"])]
    repeat_endings: bool,
    /// Let a shard that is given up begin again from a backup from before the last `rekey --fresh` or `recover`, which a
    /// server that was stolen before then could have forged
    // It keeps a given-up shard's archived reports when its only backup is from before a cure. The gain was not
    // measured. Off by default, since a thief could have forged that backup. Turn it on when no thief could write to
    // the store. See journal/bug-158-an-heir-believed-a-thiefs-backup.md.
    #[arg(long, conflicts_with = "history")]
    trust_earlier_backups: bool,
    /// The servers that are left are the real group's, although they run on copies of their data directories
    // It lets a group go on from the copies of one or two disks. The gain was not measured. Off by default, since spare
    // machines look the same, and one of their disks would then make the real group abandon those servers. Turn it on
    // when the originals are gone. See journal/bug-322-a-rehearsals-revocations-can-be-passed-on.md.
    #[arg(long, conflicts_with = "history")]
    on_copies: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl UnsafeRecovery {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        if self.history {
            return self.give_up_history(paths);
        }
        if self.repeat_endings {
            let mut group = self.target.connect(paths)?;
            let seen = group.latest_directory()?;
            let listed = paths.endings().of_group(seen.group)?;
            let mut delivery = Delivery::new(&paths.endings(), &listed, &seen.layout)?;
            group.finish(|server| delivery.advance(server))?;
            println!("no shard is waiting for the list of endings");
            return late_endings::repeat(&mut group, &listed, seen.layout.unsafe_recoveries.count);
        }
        let mut authority = Authority::open(paths.dir())?;
        let mut group = self.target.connect(paths)?;
        let survey = Survey::take(&authority, &mut group)?;
        survey::agree(&survey, &mut authority, &mut group)?;
        let directory = settled_directory(&mut group)?;
        crate::archiving::check_is_not_replaced(&group, &directory, &authority.roots(), None)?;
        let mut layout = directory.layout.clone();
        // It is about to be signed again, and a stolen server could have added to it.
        ensure!(
            layout.unsafe_recoveries == authority.verified(&directory.signed).unsafe_recoveries(),
            "the server that answered lists unsafe recoveries that the root key has not signed; name another with --server"
        );
        let mut lost = BTreeSet::new();
        for server in &self.servers {
            lost.insert(find_server(&layout.members, server)?);
        }
        layout.removed.extend(&lost);

        let replicas = replicas_left(&group, &layout);
        let plan = directory::Abandonment::plan(layout, lost, &replicas)?;
        let (lost, at_stake, emptied) = (&plan.lost, &plan.at_stake, &plan.emptied);
        check_for_empty_disks(&mut group, &plan.layout, &replicas)?;
        ensure!(
            !at_stake.is_empty(),
            "that loses no more than two of any five replicas; use `wrenfield remove`"
        );
        crate::archiving::check_missed_no_move(
            &group,
            paths,
            &directory,
            &Vec::from_iter(lost.iter().copied()),
        )?;
        let mut layout = plan.accepted(self.trust_earlier_backups)?;
        let given_up = match (&emptied[..], &directory.archive) {
            ([], _) => String::new(),
            (logs, archive) => format!(
                "\nNo other server has a replica of {}, but for any that missed the last move, which will be replaced. \
                 Those are given up: their vehicles must be enrolled again under new names, and {}.",
                text::logs(logs),
                match archive {
                    Some(_) => "only the reports that they had archived can be read",
                    None => "all their reports are lost",
                }
            ),
        };
        let may_be_forgotten = directory.archive.is_none() && directory.signed.recovery.is_some();
        let forgotten = match may_be_forgotten {
            true => format!(
                "\nNo archive is set, so no backup will be read. If the group had one, which `recover` forgets, \
                 first run `wrenfield recover {} --archive URL`.",
                Vec::from_iter(lost.iter().map(ServerId::to_string)).join(" ")
            ),
            false => String::new(),
        };
        let check = || {
            check_who_answers(&group, &directory, &layout)
                .and_then(|()| check_for_fetches(&group, &layout, at_stake))
        };
        check()?;
        if let Some((id, _)) = layout.servers().find(|(id, _)| !replicas.contains_key(id)) {
            bail!("server {id} must answer: start it, or name it as lost too");
        }
        ensure!(
            self.on_copies || !are_on_copies(&group, &layout),
            "the servers that are left are on copied disks, and were told nothing. If those are all that is left of the group, \
             stop them and give them to `wrenfield restore`. If a thief has only made it seem so, give --on-copies"
        );
        self.consent.ask(&format!(
            "Servers {} may have the only copies of some of {}. Abandoning them loses those reports for good, so \
             go on only if they cannot be brought back with their disks.\nIt also undoes any revocation, new key or \
             erasure that only they have, unless a backup or {} has it too. That file lacks those of the API, of workshops \
             and from before the upgrade was finalised, but for any that `wrenfield confirm` added.{given_up}{forgotten}",
            text::list(lost),
            text::logs(at_stake),
            paths.endings().file.display()
        ))?;
        // The answer may have been long in coming.
        check()?;
        let replicas = replicas_left(&group, &layout);
        check_for_empty_disks(&mut group, &plan.layout, &replicas)?;

        let listed = paths.endings().of_group(directory.group)?;
        if layout.unsafe_recoveries.count > directory.layout.unsafe_recoveries.count
            && directory.group_version >= GroupVersion::V4
        {
            let concerned = endings::shards_concerned(&listed, at_stake, &layout);
            layout.unsafe_recoveries.awaiting_endings.extend(concerned);
        }
        let mut delivery = Delivery::new(&paths.endings(), &listed, &layout)?;

        let bytes = api::sizes::json_bytes(&layout.unsafe_recoveries);
        crate::order_size::Order::UnsafeRecovery.check_size(bytes, &group, &layout.in_service())?;

        // First, so that wherever this is interrupted, no command trusts one of them that comes back.
        for id in lost.difference(&directory.layout.removed) {
            note_removal(paths, *id, &layout)?;
        }
        group.avoid_removed_in(&layout);
        let mut group = group.refusing_servers(layout.removed.iter().copied());
        authority.note_cure(&directory.store_certificate)?;
        let secret = authority.fresh_series(&survey.signed(&authority))?;

        republish_ended_credentials(&authority, &mut group)?;
        let unsafe_recovery = api::UnsafeRecovery {
            unsafe_recoveries: authority.sign(layout.unsafe_recoveries.clone()),
            secret,
        };
        // As with a removal, it holds from the first answer on.
        let _repair = group.ask(|server| server.unsafe_recovery(&unsafe_recovery))?;
        authority.adopt_handshake_key(*unsafe_recovery.secret.handshake_key())?;
        println!(
            "abandoned servers {}, and every vehicle must handshake again",
            text::list(lost)
        );
        println!(
            "once repair is done, repeat any recent `revoke`, `enroll --replace`, `erase` or `credential revoke`; those \
             that are in {}, or had reached an archive's backups, are repeated for you",
            paths.endings().file.display()
        );
        if at_stake.contains(&LogId::Control) {
            println!(
                "and any recent `add`, `drain` or `remove`; retention is off until you run `retain` again"
            );
        }
        if layout.new_control_log().is_some() {
            println!(
                "the control group's last replicas missed a move, so its log begins again on one of them; if that one \
                 loses its disk meanwhile, run this again"
            );
        }
        let is_in_doubt = |id| (layout.new_log_of(id)).is_some_and(|it| !it.trusts_earlier_backups);
        if directory.archive.is_some()
            && authority.cure()? > (0, 0)
            && layout.shard_ids().any(is_in_doubt)
        {
            println!(
                "a shard that is given up waits if its backup is from before the last fresh rekey; if no thief can have \
                 forged that, press Ctrl-C and run this again with --trust-earlier-backups"
            );
        }
        if !delivery.is_done() {
            println!(
                "some shards serve nobody until they have had that list; if you stop this sooner, run `wrenfield unsafe-recover --repeat-endings`"
            );
        }
        println!(
            "waiting for repair, which goes on if you Ctrl-C, and needs five servers (`wrenfield add`); if it is slow, see `wrenfield status`"
        );
        group.finish(|server| {
            // This comes first, since it is how a server that has missed the order hears of it.
            let mut progress = server.unsafe_recovery(&unsafe_recovery)?;
            let mut waiting = delivery.advance(server)?.waiting_for;
            waiting.retain(|it| !progress.waiting_for.contains(it));
            progress.waiting_for.extend(waiting);
            Ok(progress)
        })?;
        println!("every replica that they held has been rebuilt elsewhere");
        list_lost_history(&mut group)?;
        // No server knows of such a site, so `status` can say this only beside the authority's folder.
        let untended = overview::untended(paths, &group.ask(api::Client::status)?);
        if let Some(advice) = overview::about_untended_objects(&untended) {
            eprintln!("warning: {advice}");
        }
        late_endings::repeat(
            &mut group,
            &listed,
            directory.layout.unsafe_recoveries.count,
        )
    }

    fn give_up_history(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let unreadable = history_where(&mut group, |history| &history.unreadable)?;
        ensure!(
            !unreadable.is_empty(),
            "no history is known to be unreadable; see `wrenfield status`"
        );
        let status = group.ask(api::Client::status)?;
        let mut shards = status.logs.iter().filter_map(|(_, seen)| seen.as_ref());
        ensure!(
            status.archive.is_some() || shards.all(|it| it.archive.damaged.is_empty()),
            "archived history is given up only once two sites have failed to read it; run `wrenfield archive set` first"
        );
        if let Some(doubt) = crate::archiving::doubt_about_missing_objects(&mut group, &status) {
            bail!("objects are missing from the archive, and none was given up. {doubt}");
        }
        self.consent.ask(&format!(
            "No server can read these:\n{}\nAbandoning them is for good, so go on only if their files cannot be put back, \
             and no disk that `wrenfield status` names for its errors can be mended. Archived objects are read again first, and any that can be read are kept.",
            unreadable.join("\n")
        ))?;
        let by_now = history_where(&mut group, |history| &history.unreadable)?;
        ensure!(
            by_now.iter().all(|gap| unreadable.contains(gap)),
            "more has become unreadable meanwhile; run this again"
        );
        group.finish(api::Client::mark_history_lost)?;
        list_lost_history(&mut group)
    }
}

/// Only the lost servers may have known of them, and the group may have no backup to learn them from. Ending a
/// server's or a root's could cut off a server that the repair needs.
fn republish_ended_credentials(authority: &Authority, group: &mut Group) -> anyhow::Result<()> {
    let mut ended = Vec::from(authority.credentials()?);
    ended.retain(|it| {
        it.value.ends_a_key() && !matches!(it.value.holder, Identity::Server(_) | Identity::Root(_))
    });
    if !ended.is_empty()
        && let ended = ended.into()
        && let Err(why) = group.ask(|server| server.publish(&ended))
    {
        eprintln!(
            "the credentials that are on record here as ended could not be ended again: {why}"
        );
    }
    Ok(())
}

fn list_lost_history(group: &mut Group) -> anyhow::Result<()> {
    match &history_where(group, |history| &history.lost)?[..] {
        [] => println!("all the history that the remaining servers knew of can be read"),
        lost => println!(
            "this history is gone, and queries that need it are refused:\n{}\n\
             whatever of it the lost servers had archived is salvaged from the store, as is what tails have of it, and then leaves `wrenfield status`; \
             but a split shard's last reports, if none of its remaining replicas had them, only stay in its objects there",
            lost.join("\n")
        ),
    }
    Ok(())
}

/// A line for each gap. It waits for every shard to answer, so that none is left out.
fn history_where(
    group: &mut Group,
    gaps: fn(&HistoryStatus) -> &Vec<Gap>,
) -> anyhow::Result<Vec<String>> {
    let mut lines = Vec::new();
    group.finish(|server| {
        let (status, mut waiting_for) = (server.status()?, Vec::new());
        let mut logs = Vec::from_iter(status.logs);
        logs.retain(|(log, _)| !status.layout.is_yet_to_begin_again(*log));
        lines.clear();
        for (log, seen) in logs.into_iter().filter(|(log, _)| *log != LogId::Control) {
            // A parent that has lost its `Close` cannot say where its reports end until it has closed again.
            let has_split =
                matches!(log, LogId::Shard(id) if status.layout.phase(id) == Some(Phase::Closed));
            let seen = seen.filter(|it| !has_split || it.stage != Some(ShardStage::Open));
            match seen.filter(|seen| seen.replica.leader == Some(seen.seen_by)) {
                Some(seen) => lines.extend(
                    gaps(&seen.history)
                        .iter()
                        .map(|gap| format!("  {log}: {}", reports_in(gap))),
                ),
                None => waiting_for.push(log),
            }
        }
        Ok(Progress { waiting_for })
    })?;
    Ok(lines)
}

fn replicas_left(group: &Group, layout: &Layout) -> ReplicaReports {
    let servers = layout.in_service();
    let answers = survey::ask_each(group, &servers, api::Client::replicas);
    answers
        .into_iter()
        .filter(|(id, it)| it.server == *id)
        .map(|(id, it)| (id, it.replicas))
        .collect()
}

fn are_on_copies(group: &Group, layout: &Layout) -> bool {
    let servers = layout.in_service();
    let disks = survey::ask_each(group, &servers, |it| Ok(it.replicas()?.disk));
    let used = disks.values().filter(|it| !it.eras.is_empty());
    orders::belief::most(used, |it| it.is_an_unproven_copy)
}

/// The last directory of a control group that has just been lost may still be spreading, so this gives that 10 s.
fn settled_directory(group: &mut Group) -> anyhow::Result<PublicDirectory> {
    let deadline = Instant::now() + Duration::from_secs(10);
    loop {
        let seen = group.ask(api::Client::directory)?;
        let theirs = survey::ask_each(group, &seen.layout.in_service(), |server| {
            Ok(server.directory()?.version)
        });
        if theirs.values().all(|it| *it == seen.version) || Instant::now() > deadline {
            return Ok(seen);
        }
        thread::sleep(Duration::from_millis(200));
    }
}

/// A lost server that still ran could go on as a second copy of its shards. One that is kept but silent
/// could know of moves, keys or unsafe recoveries that the rest do not, and would contradict them on its return.
fn check_who_answers(
    group: &Group,
    seen: &PublicDirectory,
    afterwards: &Layout,
) -> anyhow::Result<()> {
    let ask = |id: ServerId| {
        group
            .at(id, &afterwards.members[&id])
            .with_timeout(PROBE_TIMEOUT)
            .directory()
    };
    for &id in afterwards
        .unsafe_recoveries
        .servers
        .difference(&seen.layout.unsafe_recoveries.servers)
    {
        ensure!(
            !group.is_running(id, &afterwards.members[&id]),
            "server {id} is still running; if it really is to be abandoned, stop it first"
        );
    }
    // A control group that still works goes on making directories, and none of those can be lost.
    let control_is_lost = afterwards.lost_holders(LogId::Control).is_some();
    for (id, _) in afterwards.servers() {
        let theirs = ask(id).with_context(|| {
            format!("server {id} must answer: start it, or name it as lost too")
        })?;
        ensure!(
            seen.layout.knows_removals_of(&theirs.layout)
                && (theirs.version == seen.version || !control_is_lost),
            "server {id} has another directory than its peers; mend the network, and try again"
        );
    }
    Ok(())
}

/// The command waits for every log, so it must not leave one that can elect nobody.
fn check_for_empty_disks(
    group: &mut Group,
    layout: &Layout,
    replicas: &ReplicaReports,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + STEP_DOWN_TIMEOUT;
    let (mut replicas, mut suspects) = (replicas.clone(), BTreeMap::new());
    loop {
        // Only this shows the disks that are damaged or copied.
        let status = group.ask(api::Client::status).map(|it| it.logs);
        let status = BTreeMap::from_iter(status.unwrap_or_default());
        let mut leading = BTreeSet::new();
        for (log, _) in layout.placements() {
            let seen = status.get(&log).and_then(Option::as_ref);
            let blank = seen.map_or(&[][..], |it| &it.replica.blank);
            let outgoing = seen.map_or(&[][..], |it| &it.replica.outgoing);
            let is_leading = seen.is_some_and(|it| it.is_leading());
            match layout.empty_voters_that_stop(log, &replicas, blank, outgoing) {
                Some(voters) => drop(suspects.insert(log, voters)),
                None if is_leading => drop(suspects.remove(&log)),
                None => {}
            }
            leading.extend(is_leading.then_some(log));
        }
        // A leader that has lost its quorum goes on claiming to lead for some seconds.
        let is_stopped = suspects.keys().any(|it| !leading.contains(it));
        if is_stopped || suspects.is_empty() || Instant::now() > deadline {
            suspects.retain(|log, _| !leading.contains(log));
            break;
        }
        thread::sleep(Duration::from_millis(500));
        replicas = replicas_left(group, layout);
    }
    let stopped = Vec::from_iter(suspects.keys().copied());
    let empty = BTreeSet::from_iter(suspects.into_values().flatten());
    ensure!(
        stopped.is_empty(),
        "that would leave {} stopped, with three or more replicas lost, counting the empty, damaged or copied disks of {}. \
         Nothing was changed. Unless `wrenfield status` has a better way, stop those servers, and name them as lost too",
        text::logs(&stopped),
        text::servers(&Vec::from_iter(empty))
    );
    Ok(())
}

/// A fetch that ended after the unsafe recovery could install a lost server's checkpoint, which no other replica has.
fn check_for_fetches(group: &Group, layout: &Layout, at_stake: &[LogId]) -> anyhow::Result<()> {
    for (id, member) in layout.servers() {
        let replicas = group.at(id, member).counters()?.storage.replicas;
        for replica in replicas
            .iter()
            .filter(|replica| at_stake.contains(&replica.log))
        {
            ensure!(
                !replica.is_fetching,
                "server {id} is still copying {}; try again when it has finished or given up",
                replica.log
            );
        }
    }
    Ok(())
}
