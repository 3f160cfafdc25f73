//! How the whole group is doing, put together from all who know a part: any one server for the logs,
//! each server for itself, the router, and `up`. The `health` crate judges that, and this explains its assessment.
//! It is also the form of `status --json`.

mod absence;
mod advice;
mod alarms;
mod archive;
mod claims;
mod clocks;
mod commands;
mod coverage;
mod disks;
mod erasures;
mod history;
mod hosts;
mod limits;
mod render;
mod splits;
mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use api::{GroupStatus, Health, HistoryStatus, LogStatus, Scrub, ServerStatus};
use authority::Paths;
use directory::{Addresses, LogId, Member, REPLICAS, SPARE_REPLICAS, ServerId};
use health::{Assessment, Claim, Condition, Doubt, Outside, Role, Roles};
use serde::Serialize;
use wire::{Epoch, ShardId};

pub use self::{
    advice::ailment,
    coverage::Coverage,
    erasures::{about_untended_objects, untended},
    history::reports_in,
    upgrade::upgrade_steps,
};
use crate::{
    group::{Group, PROBE_TIMEOUT, router_control},
    local::Pids,
};

/// Servers asked at once. With 480 of them silent, that is still only 16 s.
const PROBES_AT_ONCE: usize = 64;

#[derive(Serialize)]
pub struct Overview {
    pub condition: Condition,
    claims: BTreeMap<Claim, claims::Summary>,
    /// Why each claim that does not hold does not.
    doubts: Vec<Doubt>,
    #[serde(skip)]
    pub age_of_evidence: Duration,
    /// What is wrong and what to do about it, most urgent first.
    pub advice: Vec<String>,
    /// What servers' machines withhold from them.
    host_notes: Vec<String>,
    /// How long reports could go on being acknowledged with the control group down.
    keys_last_s: Option<u64>,
    /// How far the dates that reports are given are ahead of this machine's clock.
    date_skew_ms: Option<i64>,
    servers: Vec<Server>,
    control: Log,
    shards: Vec<Log>,
    archive: Option<archive::Archive>,
    #[serde(skip)]
    doubt_about_missing_objects: Option<&'static str>,
    /// Those with too few running servers for repair.
    #[serde(skip)]
    cramped_regions: Vec<directory::Region>,
    /// The places that finished purges could not reach.
    #[serde(skip)]
    unpurged: Vec<directory::Leftover>,
    /// The shards that an unsafe recovery has forgotten, if there is an archive and the authority's folder is here.
    #[serde(skip)]
    untended: Vec<LogId>,
    #[serde(skip)]
    signs_of_life: absence::SignsOfLife,
    router: Option<Router>,
    pub upgrade: health::Upgrade,
    survival: crate::survival::Losses,
    /// `None` if vehicles have only the address that they were given.
    #[serde(skip_serializing_if = "Option::is_none")]
    addresses: Option<Coverage>,
}

#[derive(Serialize)]
struct Server {
    id: ServerId,
    name: String,
    site: String,
    region: directory::Region,
    addresses: Addresses,
    /// `None` if nobody has heard from it.
    health: Option<Health>,
    version: Option<String>,
    scrub: Option<Scrub>,
    /// What it answered instead of its health, as it does while its disk is failing.
    complaint: Option<String>,
    /// It is running, with a certificate that has been revoked or replaced.
    revoked: bool,
    /// Set even while it stays in the routes because too many are out.
    slow: Option<api::Slowness>,
    limited_by: Option<api::Resource>,
    draining: bool,
    /// How far its wall clock is ahead of the dates that reports are given.
    clock_skew_ms: Option<i64>,
    /// Known only for a server that the `up` in this directory started.
    pid: Option<u32>,
    leads: usize,
    holds: usize,
    /// The logs that it is copying from peers.
    fetching: Vec<LogId>,
    /// The logs of which it holds entries that the group does not.
    forked: Vec<LogId>,
    /// The logs of which it keeps a replica that the directory does not list.
    unlisted: Vec<LogId>,
    disk: Option<disks::Disk>,
    counters: Option<api::Counters>,
    #[serde(skip)]
    counted_at: Option<Instant>,
}

#[derive(Serialize)]
struct Log {
    id: LogId,
    role: Role,
    /// The shard that it has split from.
    parent: Option<ShardId>,
    home: String,
    /// Its home's. A site that has just retired is still home to shards, though it has no server.
    #[serde(skip)]
    region: Option<directory::Region>,
    condition: Condition,
    leader: Option<ServerId>,
    voters: Vec<ServerId>,
    /// The voters that are down, behind, or not yet recovered since a restart.
    lagging: Vec<ServerId>,
    /// The servers that are copying it, to become voters.
    learners: Vec<ServerId>,
    /// The servers without which it cannot go on.
    waiting_for: Vec<ServerId>,
    /// Those of them that are up, but lack entries.
    catching_up: Vec<ServerId>,
    /// The voters that started on an empty or damaged disk, and have yet to be repaired.
    blank: Vec<ServerId>,
    /// Set while more of its replicas have been removed or emptied than it can spare.
    loss: Option<Loss>,
    /// It refuses new reports for want of disk space, but still answers queries and commands.
    out_of_space: bool,
    rolled_back: Option<api::Rollback>,
    archived_bytes: u64,
    epoch: Option<Epoch>,
    sessions: u64,
    reports: u64,
    history: HistoryStatus,
    turned_away: Vec<api::TurnedAway>,
    alarms: api::AlarmStatus,
    commands: api::commands::Totals,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Loss {
    /// No replica has any of it. It waits for `bootstrap`, unless every disk has been wiped.
    NotBegun,
    /// Blank and removed voters together are three or more. It waits for `unsafe-recover`.
    Emptied,
    /// It waits for `unsafe-recover`.
    Unaccepted,
    /// It is being rebuilt, and acknowledges nothing until three servers have it.
    Abandoned,
    /// It had no replica left, and its heir has yet to begin it again.
    GivenUp,
}

#[derive(Serialize)]
struct Router {
    pid: Option<u32>,
    /// `None` if it does not answer.
    status: Option<router::Status>,
}

/// What a server said when it was asked itself.
#[derive(Default)]
struct Probed {
    status: Option<ServerStatus>,
    /// The connection failed, rather than timing out.
    is_closed: bool,
    complaint: Option<String>,
    revoked: bool,
    counters: Option<api::Counters>,
    counted_at: Option<Instant>,
}

impl Overview {
    /// Every member's, with when they came.
    pub fn counters(&self) -> impl Iterator<Item = (ServerId, Option<(Instant, &api::Counters)>)> {
        (self.servers.iter()).map(|it| (it.id, it.counted_at.zip(it.counters.as_ref())))
    }

    pub fn gather(group: &mut Group, paths: &Paths) -> anyhow::Result<Self> {
        let mut status = group.ask(api::Client::status)?;
        let date_skew_ms = status.date.map(clocks::ms_ahead_of_ours);
        let pids = Pids::read(paths).unwrap_or_default();

        // A server's own word is fresher than its check-in, and needs no control group.
        let has_asked_each_server = group.as_server.is_none();
        let mut probed = if has_asked_each_server {
            Probed::each_server(group, &status)
        } else {
            BTreeMap::new()
        };
        let mut signs_of_life = absence::SignsOfLife::in_status(&status);
        let answered = probed.iter().filter(|(_, it)| it.has_answered());
        signs_of_life.add(answered.map(|(id, _)| *id));
        for (id, probed) in &mut probed {
            if probed.is_closed {
                signs_of_life.note_closed(*id);
            }
            status.servers.remove(id);
            status
                .servers
                .extend(probed.status.take().map(|own| (*id, own)));
        }
        let connections = (probed.iter())
            .filter_map(|(id, it)| Some((*id, it.counters.as_ref()?.peers.connected)))
            .collect();
        let servers = Vec::from_iter(status.layout.servers().map(|(id, member)| {
            Server::new(
                id,
                member,
                probed.remove(&id).unwrap_or_default(),
                &status,
                &pids,
            )
        }));

        let ask = |control| {
            router::Client::connect(control)
                .and_then(|mut router| router.status())
                .ok()
        };
        let router = router_control(paths).ok().map(|control| Router {
            pid: pids.router,
            status: ask(control),
        });
        let routed = router.as_ref().map(Router::announced).map(|announced| {
            servers
                .iter()
                .filter(|it| announced.contains(it.name.as_str()))
                .map(|it| it.id)
                .collect()
        });
        let assessment = Assessment::of(
            &status,
            &Outside {
                has_asked_each_server,
                date_skew_ms,
                routed,
                connections,
            },
        );

        let roles = Roles::of_group(&status);
        let log = |id, seen| {
            Log::new(
                (id, roles.of(id)),
                seen,
                &status,
                assessment.condition_of(id),
            )
        };
        let logs = status.logs.iter().map(|(id, seen)| log(*id, seen.as_ref()));
        let (control, shards): (Vec<_>, _) = logs.partition(|log| log.id == LogId::Control);
        let mut overview = Self {
            condition: assessment.condition(),
            claims: Claim::ALL
                .map(|claim| (claim, claims::Summary::of(claim, &assessment)))
                .into(),
            age_of_evidence: health::age_of_assessment(&status),
            advice: Vec::new(),
            host_notes: Vec::new(),
            keys_last_s: status
                .keys_until
                .zip(status.time)
                .map(|(until, now)| until.since(now).as_secs()),
            date_skew_ms,
            cramped_regions: cramped_regions(&status),
            unpurged: erasures::unpurged(group, &status),
            untended: untended(paths, &status),
            archive: archive::Archive::new(&status, &servers),
            doubt_about_missing_objects: crate::archiving::doubt_about_missing_objects(
                group, &status,
            ),
            servers,
            control: control
                .into_iter()
                .next()
                .unwrap_or_else(|| log(LogId::Control, None)),
            shards,
            signs_of_life,
            router,
            doubts: assessment.doubts,
            upgrade: health::Upgrade::of(&status),
            survival: crate::survival::Losses::of(&status.layout),
            addresses: Coverage::of(status.addresses.as_ref(), &status.layout),
        };
        overview.advice = overview.advise();
        overview.host_notes = overview.about_hosts();
        Ok(overview)
    }

    /// If the server that spoke for the logs is not healthy and another is, has `group` ask that one next.
    pub fn find_a_better_witness(&self, group: &mut Group) -> bool {
        let is_healthy = |address: &str| {
            let mut servers = self.servers.iter();
            servers.any(|it| it.addresses.api == address && it.health == Some(Health::Healthy))
        };
        group.as_server.is_none() && group.move_on_to(is_healthy)
    }

    /// The strongest sign that the group may have gone back to copies of its disks.
    pub fn rollback(&self) -> Option<api::Rollback> {
        self.logs().filter_map(|log| log.rolled_back).max()
    }

    /// A copied disk counts as empty, so a group goes on by itself unless some log has too many.
    pub fn needs_a_restore(&self) -> bool {
        Self::reason_to_restore(&Vec::from_iter(self.logs())).is_some()
    }

    fn reason_to_restore(logs: &[&Log]) -> Option<api::Rollback> {
        let has_too_many = |log: &&Log| matches!(log.loss, Some(Loss::Emptied | Loss::NotBegun));
        let sign = logs.iter().filter_map(|log| log.rolled_back).max();
        sign.filter(|sign| match sign {
            api::Rollback::Unchecked => false,
            api::Rollback::CopiedDisk => logs.iter().any(has_too_many),
            api::Rollback::BehindBackup | api::Rollback::Shut => true,
        })
    }

    /// A later backup is a fact, whoever has heard of it. The other signs count only if most servers see them, since
    /// one that is cut off may be the only copy, or have missed the end of a restore.
    pub fn sign_that_needs_a_restore(statuses: &[GroupStatus]) -> Option<api::Rollback> {
        let signs = Vec::from_iter(statuses.iter().map(|status| {
            let roles = Roles::of_group(status);
            let logs = Vec::from_iter(status.logs.iter().map(|(id, seen)| {
                Log::new(
                    (*id, roles.of(*id)),
                    seen.as_ref(),
                    status,
                    Condition::Healthy,
                )
            }));
            Self::reason_to_restore(&Vec::from_iter(&logs))
        }));
        let is_common = orders::belief::most(&signs, Option::is_some);
        let signs = signs.into_iter().flatten();
        signs
            .filter(|it| is_common || *it == api::Rollback::BehindBackup)
            .max()
    }

    fn logs(&self) -> impl Iterator<Item = &Log> {
        [&self.control].into_iter().chain(&self.shards)
    }
}

impl Probed {
    fn each_server(group: &Group, status: &GroupStatus) -> BTreeMap<ServerId, Self> {
        // A server that the group refuses must not look well just because the files here have not heard of that.
        let listed = group
            .last_to_answer()
            .directory()
            .map(|directory| directory.signed.credentials);
        let (group, mut all) = (
            &group.refusing_also(&listed.unwrap_or_default()),
            BTreeMap::new(),
        );
        for members in Vec::from_iter(status.layout.servers()).chunks(PROBES_AT_ONCE) {
            thread::scope(|scope| {
                let probe = |&(id, member)| scope.spawn(move || (id, Self::at(id, member, group)));
                let probes: Vec<_> = members.iter().map(probe).collect();
                all.extend(
                    probes
                        .into_iter()
                        .map(|probe| probe.join().expect("a probe does not panic")),
                );
            });
        }
        all
    }

    fn has_answered(&self) -> bool {
        self.status.is_some() || self.revoked
    }

    fn at(id: ServerId, member: &Member, group: &Group) -> Self {
        let client = group.at(id, member).with_timeout(PROBE_TIMEOUT);
        let asked_at = Instant::now();
        match client.server_status() {
            Ok(status) => Self {
                status: Some(status),
                counters: client.counters().ok(),
                counted_at: Some(Instant::now()),
                ..Self::default()
            },
            Err(api::Error::Rejected { message, .. }) => Self {
                complaint: Some(message),
                ..Self::default()
            },
            Err(api::Error::Unreachable { cause, .. }) if cause.contains("alert: CertificateExpired") => Self {
                complaint: Some(
                    "its clock says that these credentials have expired; check that clock, or renew them".into(),
                ),
                ..Self::default()
            },
            Err(error) => Self {
                is_closed: matches!(error, api::Error::Unreachable { .. })
                    && asked_at.elapsed() < PROBE_TIMEOUT,
                revoked: matches!(error, api::Error::Distrusted { .. }),
                ..Self::default()
            },
        }
    }
}

impl Server {
    fn new(
        id: ServerId,
        member: &Member,
        probed: Probed,
        status: &GroupStatus,
        pids: &Pids,
    ) -> Self {
        let (
            Probed {
                complaint,
                revoked,
                counters,
                counted_at,
                ..
            },
            own,
        ) = (probed, status.servers.get(&id));
        let leaders = status
            .logs
            .iter()
            .filter_map(|(_, seen)| seen.as_ref()?.replica.leader);
        Self {
            id,
            name: member.name.clone(),
            region: status.layout.region_of(member.site).clone(),
            site: site_name(status, member.site),
            addresses: member.addresses.clone(),
            health: own.map(|server| server.health),
            version: own.map(|server| server.version.clone()),
            scrub: own.map(|server| server.scrub),
            complaint,
            revoked,
            slow: own.and_then(|server| server.slow),
            limited_by: own.and_then(|server| server.limited_by),
            draining: member.draining,
            clock_skew_ms: status.clock_skew_ms(id),
            pid: pids.servers.get(&id).copied(),
            leads: leaders.filter(|leader| *leader == id).count(),
            holds: status.layout.logs_held_by(id).count(),
            fetching: own
                .map(|server| server.fetching.clone())
                .unwrap_or_default(),
            forked: own.map(|server| server.forked.clone()).unwrap_or_default(),
            unlisted: own
                .map(|server| server.unlisted.clone())
                .unwrap_or_default(),
            disk: own.and_then(|server| {
                Some(disks::Disk::new(server.disk.as_ref()?, counters.as_ref()))
            }),
            counters,
            counted_at,
        }
    }
}

impl Log {
    fn new(
        (id, role): (LogId, Role),
        seen: Option<&LogStatus>,
        status: &GroupStatus,
        condition: Condition,
    ) -> Self {
        let placement = status.layout.placement(id);
        let is_abandoned =
            |lost: BTreeSet<_>| lost.is_subset(&status.layout.unsafe_recoveries.servers);
        let mut log = Self {
            id,
            role,
            parent: match id {
                LogId::Shard(shard) => status.layout.ancestry(shard).nth(1),
                LogId::Control => None,
            },
            loss: (status
                .layout
                .is_yet_to_begin_again(id)
                .then_some(Loss::GivenUp))
            .or(status.layout.lost_holders(id).map(|lost| {
                if is_abandoned(lost) {
                    Loss::Abandoned
                } else {
                    Loss::Unaccepted
                }
            })),
            home: placement
                .map(|placement| site_name(status, placement.home))
                .unwrap_or_default(),
            region: placement.map(|placement| status.layout.region_of(placement.home).clone()),
            condition,
            leader: None,
            voters: placement
                .map(|placement| placement.target.into())
                .unwrap_or_default(),
            lagging: Vec::new(),
            learners: Vec::new(),
            waiting_for: Vec::new(),
            catching_up: Vec::new(),
            blank: Vec::new(),
            archived_bytes: seen.map_or(0, |seen| seen.archive.bytes),
            rolled_back: seen.and_then(|seen| seen.rolled_back),
            out_of_space: seen.is_some_and(|seen| seen.out_of_space),
            epoch: None,
            sessions: 0,
            reports: 0,
            turned_away: seen
                .map(|seen| seen.turned_away.clone())
                .unwrap_or_default(),
            commands: seen.map(|seen| seen.commands).unwrap_or_default(),
            alarms: seen.map(|seen| seen.alarms.clone()).unwrap_or_default(),
            history: seen.map(|seen| seen.history.clone()).unwrap_or_default(),
        };
        let Some(seen) = seen else { return log };
        let LogStatus {
            replica,
            epoch,
            sessions,
            reports,
            ..
        } = seen.clone();
        let leader = replica.leader;
        // An empty replica knows only the log's initial voters, which may have retired long ago.
        let has_left =
            |id: &ServerId| placement.is_some_and(|placement| !placement.holders.contains(id));
        if replica.applied == 0 && replica.voters.iter().any(has_left) {
            log.blank = replica.blank;
            log.waiting_for = log.voters.clone();
            log.blank.retain(|id| log.voters.contains(id));
            log.waiting_for.retain(|id| {
                !status.servers.contains_key(id) && !status.layout.removed.contains(id)
            });
            let is_emptied = Loss::count(&log.voters, &log.blank, status) > SPARE_REPLICAS;
            return Self {
                loss: log.loss.or(is_emptied.then_some(Loss::Emptied)),
                ..log
            };
        }
        log.lagging = seen.lagging().collect();
        log.catching_up = seen.awaited_but_live().collect();
        log.blank = replica.blank.clone();
        log.loss = log.loss.or_else(|| Loss::by_empty_disks(seen, status));
        let (voters, learners, waiting_for) =
            (replica.voters, replica.learners, replica.waiting_for);
        Self {
            leader,
            voters,
            learners,
            waiting_for,
            epoch,
            // The replica that answered may be behind its children's.
            sessions: if role == Role::Open { sessions } else { 0 },
            reports,
            ..log
        }
    }
}

impl Loss {
    fn count(voters: &[ServerId], blank: &[ServerId], status: &GroupStatus) -> usize {
        voters
            .iter()
            .filter(|id| blank.contains(id) || status.layout.removed.contains(id))
            .count()
    }

    fn by_empty_disks(LogStatus { replica, .. }: &LogStatus, status: &GroupStatus) -> Option<Self> {
        let lost = |voters: &[ServerId]| Self::count(voters, &replica.blank, status);
        if replica.term == 0 && lost(&replica.voters) + replica.waiting_for.len() >= REPLICAS {
            return Some(Self::NotBegun);
        }
        let is_just_founded = replica.recovered && replica.term == 0;
        let max_lost = lost(&replica.voters).max(lost(&replica.outgoing));
        (max_lost > SPARE_REPLICAS && !is_just_founded).then_some(Self::Emptied)
    }
}

impl Router {
    /// The names of the servers that routes lead to.
    fn announced(&self) -> BTreeSet<&str> {
        let servers = self.status.iter().flat_map(|status| &status.servers);
        servers
            .filter(|it| it.announced)
            .map(|it| it.server.name.as_str())
            .collect()
    }
}

fn site_name(status: &GroupStatus, site: directory::SiteId) -> String {
    status
        .layout
        .sites
        .get(&site)
        .map_or_else(|| site.to_string(), |site| site.name.clone())
}

/// Without the control group, which hears from every server, each member is taken to be running.
fn cramped_regions(status: &GroupStatus) -> Vec<directory::Region> {
    let (layout, logs) = (&status.layout, &status.logs);
    let control = logs.iter().find(|(log, _)| *log == LogId::Control);
    let has_check_ins =
        control.is_some_and(|(_, seen)| seen.as_ref().is_some_and(|it| it.is_leading()));
    let mut regions =
        layout.regions_without_room(|id| !has_check_ins || status.servers.contains_key(&id));
    regions.retain(|_| layout.has_regions());
    regions.into_iter().cloned().collect()
}
