//! Says what each of the assessment's doubts means, and what an operator can do about it. It judges nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use api::{Health, Rollback, Scrub};
use directory::{LogId, REPLICAS, ServerId};
use health::{Reason, Role, Subject};
use storage::{CopyProgress, ReplicaStatus};

use super::{Log, Loss, Overview, Server, absence::SignsOfLife};
use crate::text;

impl Overview {
    pub(super) fn advise(&self) -> Vec<String> {
        // Its logs are idle on purpose, so the usual advice about them would do harm.
        if self.upgrade.group_version.needs_migration() {
            return super::upgrade_steps(&self.upgrade);
        }
        let reasons = BTreeSet::from_iter(self.doubts.iter().map(|doubt| doubt.reason));
        let mut advice =
            Vec::from_iter(reasons.into_iter().flat_map(|reason| self.explain(reason)));
        advice.extend(self.about_alarms());
        advice.extend(self.about_held_commands());
        advice.extend(self.about_full_mailboxes());
        advice.extend(self.about_forecasts());
        let unopened = self
            .shards
            .iter()
            .filter(|it| it.role == Role::Ready && it.parent.is_none());
        advice.extend(unopened.map(|it| {
            format!("A new site's shard awaits the root key: {}. Unless `add` is running, finish it with `wrenfield add --resume` and any server of site {}.", it.id, it.home)
        }));
        advice.extend(self.about_unlisted_replicas());
        advice.extend(self.about_erasures());
        advice.extend(super::about_untended_objects(&self.untended));
        advice.extend(super::upgrade_steps(&self.upgrade));
        let mut said = BTreeSet::new();
        advice.retain(|line| said.insert(line.clone()));
        advice
    }

    /// Reasons that have one cause may give the same lines.
    fn explain(&self, reason: Reason) -> Vec<String> {
        let (logs, servers) = (
            text::logs(&self.logs_with(reason)),
            text::servers(&self.servers_with(reason)),
        );
        let line = match reason {
            Reason::RolledBack => self.about_rollback(&logs),
            Reason::NoLeader => {
                let catching_up = self.servers.iter().filter_map(|server| self.about_catching_up(server));
                return [self.about_losses(), self.about_stalled_logs(), catching_up.collect()].concat();
            }
            Reason::NoReceiver => {
                "No server can answer a vehicle, so nothing is being acknowledged. Each one's reason follows."
                    .into()
            }
            Reason::OutOfSpace => format!(
                "Refusing new reports for want of disk space: {logs}. Vehicles keep them, and queries still work. \
                 Acks resume by themselves once three of a shard's servers have room."
            ),
            Reason::Overloaded => format!(
                "Too far behind with writing to take reports: {logs}. Vehicles keep them. Look at the disk of {}.",
                text::servers(&self.leaders_with(reason))
            ),
            Reason::BacklogsDelayed => format!(
                "Saving fresh reports, but behind with flushes or making vehicles with a backlog wait: {logs}. \
                 Unless there is a surge, look at the disk of {}.",
                text::servers(&self.leaders_with(reason))
            ),
            Reason::Forked => return self.servers.iter().filter_map(|it| self.about_a_fork(it)).collect(),
            Reason::SeriesUnminted => {
                format!("Waiting for the control group to hand out the latest series of keys: {logs}.")
            }
            Reason::AwaitsEndings => format!(
                "Serving nobody until an unsafe recovery has repeated the revocations and erasures in its list: {logs}. If that \
                 command has stopped, run `wrenfield unsafe-recover --repeat-endings` from the same folder."
            ),
            Reason::ProbeFailed => format!(
                "Led, but no probe has been committed for seconds: {logs}. Look at the log of {}, or restart it.",
                text::servers(&self.leaders_with(reason))
            ),
            Reason::Unreached(id) => {
                format!(
                    "Server {id} is in the routes, but gets no answer from {logs}. Mend the network between them."
                )
            }
            Reason::Importing | Reason::SplitStuck | Reason::Splitting => return self.about_splits(reason),
            Reason::ChildrenUnlisted => format!(
                "Split into shards that the directory does not list, so their vehicles get no acks: {logs}. The control \
                 group lists them as soon as it hears. If it is running and this lasts, run `wrenfield recover`."
            ),
            Reason::HistoryLost => return self.about_lost_history(),
            Reason::ReadErrors(id) => format!(
                "Some history cannot be read while the disk of server {id} returns errors: {logs}. It comes back by itself \
                 if they pass, so wipe no server. If they never will, give it up with `wrenfield unsafe-recover --history`."
            ),
            Reason::HoldersSilent => format!(
                "Some history cannot be read until a server that holds it is back: {logs}. Wipe no server meanwhile."
            ),
            Reason::ReadFailed => format!(
                "A sample of history could not be read: {logs}. Queries may fail. Look at the logs of {}, and at \
                 how many queries there are.",
                text::servers(&self.leaders_with(reason))
            ),
            Reason::ObjectDamaged => {
                return self.about_damaged_objects().into_iter().chain(self.about_lost_history()).collect();
            }
            Reason::RemakingObjects => format!(
                "Making archived objects again, which a lost history had purged: {logs}. Reads that need them fail \
                 until that ends by itself. Put back no earlier version, since it has the erased reports."
            ),
            Reason::ArchiveUnreadable => {
                return self
                    .about_archiving()
                    .into_iter()
                    .chain([self.about_reading_the_archive(&self.logs_with(reason))])
                    .collect();
            }
            Reason::PiecesMissing => return self.about_repairs(),
            Reason::DiskNearlyFull => return self.about_full_disks(),
            Reason::DiskFillingUp => return Vec::from_iter(self.about_forecasts()),
            Reason::ArchiveHeldUp | Reason::CannotUseArchive => {
                return Vec::from_iter(self.about_archiving());
            }
            Reason::KeysRunningLow => format!(
                "Keys run out in {}, and acks stop with them. Bring the control group back.",
                text::span(Duration::from_secs(self.keys_last_s.unwrap_or(0)))
            ),
            Reason::Unrouted => return Vec::from_iter(self.about_the_router()),
            Reason::ClockWrong => return self.about_clocks().collect(),
            Reason::Silent | Reason::OutOfService | Reason::Slow => return self.about_servers(),
            Reason::Shedding => format!(
                "Getting more packets than can be saved, and asking vehicles to wait, backlogs first: \
                 {servers}. Vehicles keep their reports. Unless there is a surge, add servers to that site, or widen \
                 its links.{}",
                self.about_limits(reason)
            ),
            Reason::SheddingQueries => format!(
                "Asked more queries than the group can spare the time for, and refusing the excess: {servers}. \
                 Reports go first. Find the reader that asks so much, or add servers.{}",
                self.about_limits(reason)
            ),
            Reason::RefusesQueries => {
                format!(
                    "Refusing queries until peers confirm whose credentials have been revoked: {servers}."
                )
            }
            Reason::VotersLagging => {
                let thin = format!("Working with fewer than 5 current copies: {logs}.");
                let links = self.about_broken_links(&self.logs_with(reason));
                return [self.about_servers(), vec![thin], links, self.about_regions()].concat();
            }
            Reason::TooFewServers if !self.cramped_regions.is_empty() => return self.about_regions(),
            Reason::TooFewServers => format!("Repair needs {REPLICAS} servers. Run `wrenfield add`."),
            Reason::Unconnected => format!(
                "Not connected to every peer that is up: {servers}. Vehicles whose routes move there may get no acks. \
                 Open the peers' port between them."
            ),
            Reason::Moving => {
                let moving = format!("Not every replica is where it belongs yet: {logs}.");
                return [self.about_repairs(), self.about_servers(), vec![moving]].concat();
            }
            Reason::Unverified(id) => self.about_scrub(id, &logs),
            Reason::Unchecked => {
                format!("Not yet checked since a server or a leader changed: {logs}. That takes seconds.")
            }
            // It is starting, or is not answering, and that has been said.
            Reason::DiskUnmeasured => return self.about_servers(),
            Reason::NoCheckIns => format!(
                "Nothing is known of {servers} while the control group is down. With an admin's or a reader's \
                 credentials, `status` asks each server itself."
            ),
        };
        vec![line]
    }

    fn about_rollback(&self, logs: &str) -> String {
        let sign = match self.rollback() {
            Some(Rollback::Unchecked) => {
                return format!(
                    "After a blackout or an unsafe recovery, the archive cannot be asked what the logs have lost, so nothing \
                     is served: {logs}. A long freeze counts as a blackout. They go on as soon as their leaders can read and write the store. If it is gone for good, \
                     stop the servers and run `wrenfield restore --disk` with --store-is-lost. \
                     If the store has a note that the group was leaving it, they need the next store too, and the leaders' logs say what to do.{}",
                    self.first_obstacle()
                        .map(|it| format!(" {it}."))
                        .unwrap_or_default()
                );
            }
            Some(Rollback::CopiedDisk) if !self.needs_a_restore() => {
                return format!(
                    "A server has been started on a copy of its data directory, and counts as empty until it has caught up, \
                     so nothing is served yet: {logs}. Start every other server. They go on by themselves, unless three \
                     of one shard's are on copies, and `status` will then say so."
                );
            }
            Some(Rollback::Shut) => "A restore in place has shut the group, and was never finished",
            Some(Rollback::BehindBackup) => {
                "The archive has a restore's note, or later backups or footprints than the disks have logs"
            }
            _ => "The servers have been started on copies of their data directories",
        };
        format!(
            "{sign}, so nothing is served: {logs}. To go on would lose reports in silence, and accept vehicles that were revoked. \
             Go back to the latest disks if you have them. Otherwise stop the servers, and give their disks to `wrenfield restore --disk`. \
             If the group has been restored already, only stop them, and withdraw their routes."
        )
    }

    pub(super) fn has_doubt(&self, reason: Reason) -> bool {
        self.doubts.iter().any(|doubt| doubt.reason == reason)
    }

    fn subjects_with(&self, reason: Reason) -> BTreeSet<Subject> {
        self.doubts
            .iter()
            .filter(|doubt| doubt.reason == reason)
            .map(|doubt| doubt.subject)
            .collect()
    }

    pub(super) fn logs_with(&self, reason: Reason) -> Vec<LogId> {
        let subjects = self.subjects_with(reason);
        self.logs_where(|log| subjects.contains(&Subject::Log(log.id)))
    }

    fn about_limits(&self, reason: Reason) -> String {
        let limits = Vec::from_iter(self.servers.iter().map(|it| (it.id, it.limited_by)));
        super::limits::about(&limits, &self.servers_with(reason))
    }

    pub(super) fn servers_with(&self, reason: Reason) -> Vec<ServerId> {
        let subjects = self.subjects_with(reason);
        self.servers
            .iter()
            .map(|server| server.id)
            .filter(|id| subjects.contains(&Subject::Server(*id)))
            .collect()
    }

    fn leaders_with(&self, reason: Reason) -> Vec<ServerId> {
        let logs = self.logs_with(reason);
        let leaders = self
            .logs()
            .filter(|log| logs.contains(&log.id))
            .filter_map(|log| log.leader);
        Vec::from_iter(BTreeSet::from_iter(leaders))
    }

    fn about_servers(&self) -> Vec<String> {
        let repairing = self.logs_where(|log| log.history.segments_to_repair > 0);
        let unknown = self.servers_with(Reason::NoCheckIns);
        let known = self
            .servers
            .iter()
            .filter(|server| !unknown.contains(&server.id));
        known
            .filter_map(|server| server.advice(&repairing, &self.signs_of_life))
            .collect()
    }

    fn about_regions(&self) -> Vec<String> {
        let about = |region| {
            format!(
                "The shards of {region} cannot be repaired: their copies stay inside it, and it lacks {REPLICAS} running \
                 servers, counting at most 2 a site. Start its servers, or `wrenfield add` one there."
            )
        };
        self.cramped_regions.iter().map(about).collect()
    }

    fn about_scrub(&self, id: ServerId, logs: &str) -> String {
        let why = match self
            .servers
            .iter()
            .find(|server| server.id == id)
            .and_then(|server| server.scrub)
        {
            Some(Scrub::Reading { seconds_left }) => format!(
                "is reading its history back, as it does after a start, and needs about {} more",
                text::span(Duration::from_secs(seconds_left.max(2)))
            ),
            Some(Scrub::Verified) => "has only just verified its history".into(),
            _ => "has not lately seen its files. If that lasts, look at its disk".into(),
        };
        format!("Server {id} {why}. Until then its disk does not count as a copy of {logs}.")
    }

    /// A stolen server can make a sound replica believe that it has forked, and that one may be the best that is left.
    fn about_a_fork(&self, server: &Server) -> Option<String> {
        let (id, logs) = (
            server.id,
            text::logs(Some(&server.forked).filter(|logs| !logs.is_empty())?),
        );
        let leaderless = self.logs_with(Reason::NoLeader);
        let is_led_by_another = |log: &Log| !leaderless.contains(&log.id) && log.leader != Some(id);
        let remedy = if self
            .logs()
            .filter(|log| server.forked.contains(&log.id))
            .all(is_led_by_another)
        {
            format!(
                "The others work without it: once `wrenfield safe-to wipe {id}` agrees, move its data directory aside, and start it \
                 on an empty one. Any reports that only the fork saved stay in that directory, where no purge reaches them."
            )
        } else {
            "The others have no working leader, so do not wipe it: a thief can fake this. Run `wrenfield recover`, \
             and restart it. If this is still said, move its data directory aside, and start it on an empty one."
                .into()
        };
        Some(format!(
            "The log of server {id} has forked from its group's, so it has fallen silent: {logs}. {remedy}"
        ))
    }

    fn about_losses(&self) -> Vec<String> {
        const REMOVED: &str = "Three or more replicas have been removed";
        const UNSAFE_RECOVERY: &str = "To go on could lose acknowledged reports, so that waits for you: \
             see `wrenfield unsafe-recover --help`.";
        let leaderless = self.logs_with(Reason::NoLeader);
        let about = |(loss, what, remedy): (Loss, &str, &str)| {
            // Copies count as empty, but a whole group of them needs a restore, which has its own advice.
            if loss == Loss::Emptied && self.has_doubt(Reason::RolledBack) {
                return None;
            }
            let logs =
                self.logs_where(|log| leaderless.contains(&log.id) && log.loss == Some(loss));
            (!logs.is_empty()).then(|| format!("{what}: {}. {remedy}", text::logs(&logs)))
        };
        let emptied = self
            .logs()
            .filter(|log| log.loss == Some(Loss::Emptied))
            .flat_map(|log| &log.blank);
        let emptied = text::list(BTreeSet::from_iter(emptied));
        let losses = [
            (
                Loss::NotBegun,
                "Only empty or damaged disks answer for",
                "If the group is new, run `wrenfield bootstrap`.",
            ),
            (
                Loss::Emptied,
                &format!(
                    "Three or more replicas are lost, counting the empty or damaged disks of {emptied}"
                ),
                &format!(
                    "{UNSAFE_RECOVERY} A disk that was replaced counts as empty, and so does a copied data directory. If a copy is of its server's very last \
                     state, delete the file `origin` in it, and restart that server."
                ),
            ),
            (Loss::Unaccepted, REMOVED, UNSAFE_RECOVERY),
            (
                Loss::Abandoned,
                REMOVED,
                "They are abandoned, and acks resume once others replace them.",
            ),
            (
                Loss::GivenUp,
                "Given up, with all five replicas lost",
                "They begin again once their backups can be read, if the group has an archive, and their region has five \
                 servers. If it had none left, add some, and run `wrenfield unsafe-recover` again. If a backup is from \
                 before the last fresh rekey, and no thief can have forged it, give that --trust-earlier-backups. Enrol their \
                 vehicles again under new names, with another site as --home.",
            ),
        ];
        losses.into_iter().filter_map(about).collect()
    }

    /// One line for each set of servers that is holding logs up.
    fn about_stalled_logs(&self) -> Vec<String> {
        let mut by_cause = BTreeMap::<Vec<ServerId>, Vec<LogId>>::new();
        let leaderless = self.logs_with(Reason::NoLeader);
        // A forked replica would have sound servers removed, since it is waiting for them.
        let has_forked = |log: &Log| {
            self.servers
                .iter()
                .any(|server| server.forked.contains(&log.id))
        };
        for log in self
            .logs()
            .filter(|log| leaderless.contains(&log.id) && !has_forked(log))
        {
            let mut awaited = self.holding_up(log);
            awaited.retain(|server| !log.catching_up.contains(server));
            if awaited.is_empty() && !log.catching_up.is_empty() {
                continue;
            }
            // Otherwise its loss is the cause, and has been given.
            if log.loss.is_none() || log.loss == Some(Loss::Abandoned) && !awaited.is_empty() {
                by_cause.entry(awaited).or_default().push(log.id);
            }
        }
        let advise = |(awaited, logs): (Vec<ServerId>, Vec<LogId>)| {
            let logs = text::logs(&logs);
            if awaited.is_empty() && !self.servers_with(Reason::Unconnected).is_empty() {
                return format!("No leader can be reached from the server that was asked: {logs}.");
            } else if awaited.is_empty() {
                return format!("Electing a leader: {logs}. That takes under a second.");
            }
            let servers = text::servers(&awaited);
            if self
                .servers
                .iter()
                .any(|server| server.revoked && awaited.contains(&server.id))
            {
                return format!(
                    "Waiting for {servers}: {logs}. Remove none that only needs a new certificate."
                );
            }
            let remedy = self.signs_of_life.remedy(&awaited);
            format!("Waiting for {servers}: {logs}. {remedy}")
        };
        by_cause.into_iter().rev().map(advise).collect()
    }

    /// A server that is up needs no starting, so this says what else would end the wait for it.
    fn about_catching_up(&self, server: &Server) -> Option<String> {
        let (id, logs) = (
            server.id,
            self.logs_where(|log| log.catching_up.contains(&server.id)),
        );
        let remedy = if logs.iter().any(|log| server.fetching.contains(log)) {
            "Acks resume when it has fetched their checkpoints. If that lasts, look at the network to it."
        } else {
            "It answers, but has not saved the next entries. Look at its disk, and the network to it."
        };
        (!logs.is_empty()).then(|| {
            format!(
                "Waiting for server {id} to catch up: {}. {remedy}",
                text::logs(&logs)
            )
        })
    }

    /// A log none of whose replicas answered cannot say itself, but its silent voters tell.
    fn holding_up(&self, log: &Log) -> Vec<ServerId> {
        let silent = self
            .servers
            .iter()
            .filter(|it| it.health.is_none() && log.voters.contains(&it.id));
        let silent: Vec<_> = silent.map(|server| server.id).collect();
        let has_majority = 2 * silent.len() < log.voters.len();
        if log.waiting_for.is_empty() && !has_majority {
            silent
        } else {
            log.waiting_for.clone()
        }
    }

    fn about_the_router(&self) -> Option<String> {
        let router = self.router.as_ref()?;
        if router.status.is_none() {
            return Some("The router does not answer. Start it with `wrenfield router`.".into());
        }
        let announced = router.announced();
        let unrouted = |it: &&Server| {
            it.health == Some(Health::Healthy) && !announced.contains(it.name.as_str())
        };
        let unrouted: Vec<_> = self.servers.iter().filter(unrouted).collect();
        let refuses_it = |it: &&Server| {
            it.counters
                .as_ref()
                .is_some_and(|it| it.socket.not_from_router > 0)
        };
        let remedy = if unrouted.iter().any(refuses_it) {
            "Datagrams are being dropped for their source: list the router's in `behind_router.addresses`."
        } else {
            "If that lasts, look at the servers in router.toml."
        };
        let names = text::list(unrouted.iter().map(|server| &server.name));
        (!unrouted.is_empty()).then(|| format!("No route leads to {names} yet. {remedy}"))
    }

    pub(super) fn logs_where(&self, wanted: impl Fn(&Log) -> bool) -> Vec<LogId> {
        self.logs()
            .filter(|log| wanted(log))
            .map(|log| log.id)
            .collect()
    }
}

impl Server {
    /// Its work on history matters only for the logs that are `repairing`. The rest is compaction.
    fn advice(&self, repairing: &[LogId], signs_of_life: &SignsOfLife) -> Option<String> {
        let id = self.id;
        let replicas = self
            .counters
            .iter()
            .flat_map(|counters| &counters.storage.replicas);
        let repairs: Vec<_> = replicas
            .filter(|it| repairing.contains(&it.log))
            .filter_map(repair_of)
            .collect();
        let slowness = self
            .slow
            .and_then(|cause| ailment(cause.into()))
            .filter(|_| !self.draining);
        // A rebuild may be the very reason why a server is slow.
        let with_repairs = |trouble: &str| match repairs[..] {
            [] => trouble.to_owned(),
            _ => format!("{trouble}. It {}", text::list(&repairs)),
        };
        let trouble = match (self.health.map(ailment), &self.complaint) {
            (_, Some(complaint)) => format!("says: {complaint}"),
            _ if self.revoked => format!(
                "is running, but its certificate has been revoked or replaced. Restart it with the key.pem and cert.pem \
                 from `wrenfield credential issue server {id}`. If you have, copy the latest revoked.txt here"
            ),
            (None, _) => signs_of_life.about_silence(id),
            (Some(Some(ailment)), _) if self.health != Some(Health::Draining) => {
                with_repairs(ailment)
            }
            _ if slowness.is_some() => with_repairs(&format!(
                "{}. It stays in the routes, as too many are out",
                slowness?
            )),
            _ if !repairs.is_empty() => text::list(&repairs),
            _ if !self.fetching.is_empty() => {
                format!("is copying {} from its peers", text::logs(&self.fetching))
            }
            _ if self.draining && self.holds == 0 => {
                format!("is drained. Run `wrenfield remove {id}`")
            }
            _ if self.draining => format!(
                "is draining, with {} to go",
                text::count(self.holds, "replica")
            ),
            (Some(_), _) => return None,
        };
        Some(format!("Server {id} ({}) {trouble}.", self.name))
    }
}

/// Follows "server 7". `None` for a healthy one.
pub fn ailment(health: Health) -> Option<&'static str> {
    Some(match health {
        Health::Healthy => return None,
        Health::NoTime => "has yet to learn the time from its peers",
        Health::NoKeys => {
            "has no current keys, and needs a peer that has them, or else `wrenfield rekey --fresh`"
        }
        Health::NoNonces => "has yet to be granted nonces by any shard",
        Health::CutOff => "cannot reach other sites, or most of the shards around it",
        Health::CatchingUp => "is catching up on what it missed",
        Health::SlowNetwork => {
            "is slow: its network is late, narrow or lossy, compared with its peers'"
        }
        Health::SlowDisk => "is slow: its disk takes far longer to write than its peers' disks",
        Health::SlowCpu => "is slow: it is starved of CPU, or keeps being frozen",
        Health::NotFinalised => {
            "has a disk or a founding file from release 0.1.0 or 0.2.0, and does nothing until it hears of `wrenfield upgrade --finalise`"
        }
        Health::CannotReply => {
            "cannot send replies to vehicles, since its kernel refuses them; check its routes and its firewall, for IPv4 and IPv6"
        }
        Health::Stopping => "is stopping",
        Health::Draining => "is draining",
        Health::Removed => "has been removed, and can be stopped",
    })
}

/// How far a copy has got, if one is under way.
fn repair_of(&ReplicaStatus { log, copy, .. }: &ReplicaStatus) -> Option<String> {
    let CopyProgress {
        bytes,
        bytes_received,
    } = copy?;
    Some(format!(
        "is rebuilding its history of {log} (has {}% of the next piece)",
        100 * bytes_received / bytes.max(1)
    ))
}
