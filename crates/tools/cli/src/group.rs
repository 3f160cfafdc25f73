//! Finding a running group, and asking whichever of its servers will answer.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, Write},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use api::{Client, Credentials, Health, Identity, Progress, PublicDirectory, Refusal, Revoked};
use authority::{Name, Paths};
use directory::{CredentialList, Member, ServerId};
use rand::seq::{IteratorRandom, SliceRandom};
use wire::SessionId;

use crate::{histories::Histories, text};

/// Outlasts a failover several times over.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A server that takes longer than this to say how it is doing is paused or cut off.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Once silent or hung servers have used up the timeout, this many that answer a probe are still called.
const MAX_LATE_CALLS: usize = 2;
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A command that is done sooner than this says nothing of its progress.
const PROGRESS_EVERY: Duration = Duration::from_secs(2);
/// Far sooner than a group can replace all of its servers.
const WATCH_MEMBERS_EVERY: Duration = Duration::from_secs(1);
/// Each status asks every log, so a large group is only sampled. This is twice the servers of a site.
const MAX_STATUSES: usize = 16;

/// The flags of every command that calls the API.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Reaching the group")]
pub struct Target {
    /// Ask only this server, by id or name [default: any that answers]
    #[arg(long = "server", value_name = "SERVER", conflicts_with = "api")]
    only: Option<String>,
    /// Ask these servers, rather than those that the group's directory lists
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        env = "WRENFIELD_API"
    )]
    api: Vec<String>,
    /// A folder with root.pem, cert.pem and key.pem [default: admin/ in the group's directory]
    #[arg(long, value_name = "DIR", env = "WRENFIELD_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Group {
    /// The first is the one that answered last.
    servers: VecDeque<Client>,
    credentials: Credentials,
    /// The latest that [`Self::watch_members`] has seen. `None` if only one server may be asked.
    directory: Option<Arc<Mutex<Option<PublicDirectory>>>>,
    /// Set if the credentials are a server's own, which may ask only for status.
    pub as_server: Option<ServerId>,
}

/// Why nothing came of asking, when that may yet change.
enum Transient {
    NobodyAnswers(api::Error),
    NotNow(api::Error),
}

impl Target {
    pub fn credentials(&self, paths: &Paths) -> PathBuf {
        self.credentials.clone().unwrap_or_else(|| paths.admin())
    }

    /// The same servers, with the credentials in another folder.
    pub fn showing(&self, folder: PathBuf) -> Self {
        let credentials = Some(folder);
        Self {
            credentials,
            ..self.clone()
        }
    }

    pub fn connect(&self, paths: &Paths) -> anyhow::Result<Group> {
        let mut addresses = self.api.clone();
        if addresses.is_empty() {
            let mut members = local_members(paths)?;
            if let Some(only) = &self.only {
                let id = find_server(&members, only)?;
                members.retain(|other, _| *other == id);
            }
            addresses.extend(members.into_values().map(|member| member.addresses.api));
        }
        let group = Group::new(&Credentials::load(&self.credentials(paths))?, &addresses)?;
        Ok(Group {
            directory: self.only.is_none().then(Arc::default),
            ..group
        })
    }
}

/// The flags of a command that also works on a server's own machine, which has no operator's files.
#[derive(clap::Args)]
pub struct TargetOrServer {
    /// Ask as the server that has this configuration: itself first, and then the other initial voters or --api
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "only",
        help_heading = "Reaching the group"
    )]
    config: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl TargetOrServer {
    pub fn connect(&self, paths: &Paths) -> anyhow::Result<Group> {
        let Some(file) = &self.config else {
            return self.target.connect(paths);
        };
        let config = daemon::Config::load(file)?;
        let founding = daemon::read_founding_file(&config.founding_file)?;
        let initial_voters = founding.layout.servers().filter(|(id, _)| *id != config.id);
        let mut addresses = vec![own_api_address(&config).to_string()];
        addresses.extend(self.target.api.iter().cloned());
        addresses.extend(initial_voters.map(|(_, member)| member.addresses.api.clone()));
        Group::new(&Credentials::load(&config.credentials_dir)?, &addresses)
    }
}

/// Where a server's API is, from its own machine.
pub fn own_api_address(config: &daemon::Config) -> SocketAddr {
    match config.listen.api {
        SocketAddr::V4(any) if any.ip().is_unspecified() => {
            (Ipv4Addr::LOCALHOST, any.port()).into()
        }
        SocketAddr::V6(any) if any.ip().is_unspecified() => {
            (Ipv6Addr::LOCALHOST, any.port()).into()
        }
        address => address,
    }
}

impl Group {
    fn new(credentials: &Credentials, addresses: &[String]) -> anyhow::Result<Self> {
        let client = Client::new(
            credentials,
            addresses.first().context("the group has no servers left")?,
        )
        .patient();
        let as_server = if let Identity::Server(id) = credentials.identity() {
            Some(*id)
        } else {
            None
        };
        Ok(Self {
            servers: addresses.iter().map(|it| client.at(it)).collect(),
            credentials: credentials.clone(),
            directory: None,
            as_server,
        })
    }

    /// What our credentials are held to.
    pub fn scope(&self) -> &api::Scope {
        &self.credentials.holder().scope
    }

    /// The same servers, judged by `revoked` and not by the list in our credentials folder.
    pub fn refusing_only(&self, revoked: Revoked) -> Self {
        self.with_credentials(self.credentials.refusing_only(revoked))
    }

    /// The same servers, which are shown `credentials` instead of ours.
    pub fn showing(&self, credentials: &Credentials) -> Self {
        self.with_credentials(credentials.refusing_only(self.credentials.revoked().clone()))
    }

    fn with_credentials(&self, credentials: Credentials) -> Self {
        let client = Client::new(&credentials, self.servers[0].address()).patient();
        Self {
            servers: self
                .servers
                .iter()
                .map(|it| client.at(it.address()))
                .collect(),
            credentials,
            ..self.clone()
        }
    }

    /// The same servers, but refusing those too that `list` does. Our own folder may not have heard of them.
    pub fn refusing_also(&self, list: &CredentialList) -> Self {
        let mut revoked = Revoked::from(list);
        revoked.0.extend(self.credentials.revoked().0.clone());
        self.refusing_only(revoked)
    }

    /// The same servers, but believing nobody who shows a certificate for one of `ids`.
    pub fn refusing_servers(&self, ids: impl Iterator<Item = ServerId>) -> Self {
        let mut revoked = self.credentials.revoked().clone();
        revoked
            .0
            .extend(ids.map(|id| (Identity::Server(id), api::Ended::All)));
        self.refusing_only(revoked)
    }

    /// Asks `members` from now on, unless there are none.
    pub fn of(mut self, members: &BTreeMap<ServerId, Member>) -> Self {
        if !members.is_empty() {
            self.servers = members.values().map(|it| self.at(it)).collect();
        }
        self
    }

    /// Any one server's copy may be behind, or of another history.
    pub fn latest_directory(&mut self) -> anyhow::Result<PublicDirectory> {
        let first = self.ask(Client::directory)?;
        let members = first
            .layout
            .servers()
            .map(|(id, member)| (id, member.clone()))
            .collect();
        let others = self.at_each(&members, |server| {
            server.with_timeout(PROBE_TIMEOUT).directory()
        });
        let others = others
            .into_iter()
            .filter_map(|(id, it)| Some((Some(id), it.ok()?)));
        let mut seen = Vec::from_iter(others.chain([(None, first)]));
        let histories = Histories::of(seen.iter().map(|(id, it)| (*id, it)));
        seen.retain(|(_, it)| histories.goes_on(it));
        let latest = seen.into_iter().map(|it| it.1).reduce(|a, mut b| {
            // A removal needs no quorum, and without one it raises no version.
            if a.version == b.version {
                let members = b.layout.members.keys();
                let removed = members.filter(|id| a.layout.removed.contains(id));
                b.layout.removed.extend(removed);
            }
            if a.version > b.version { a } else { b }
        });
        Ok(latest.expect("some history goes on"))
    }

    /// The group's status as several of `members` see it. Any one of them may be empty, or cut off.
    pub fn statuses(&self, members: &BTreeMap<ServerId, Member>) -> Vec<api::GroupStatus> {
        let sample = (members.clone().into_iter()).choose_multiple(&mut rand::rng(), MAX_STATUSES);
        let answers = self.at_each(&sample.into_iter().collect(), |server| {
            server.with_timeout(TIMEOUT).status()
        });
        answers.into_values().flatten().collect()
    }

    /// Asks no more the servers that most others have as removed. One that still runs is told nothing, and answers with
    /// what it last knew. Returns whether there was any.
    pub fn avoid_the_removed(&mut self) -> anyhow::Result<bool> {
        let layout = self.ask(Client::directory)?.layout;
        let members = BTreeMap::from_iter(layout.servers().map(|(id, it)| (id, it.clone())));
        let seen = crate::survey::ask_each(self, &members, |server| {
            Ok(server.directory()?.layout.removed)
        });
        let before = self.servers.len();
        for (id, member) in &members {
            let others = Vec::from_iter(seen.iter().filter(|(other, _)| *other != id));
            if 2 * others.iter().filter(|(_, it)| it.contains(id)).count() > others.len() {
                self.avoid(member);
            }
        }
        Ok(self.servers.len() < before)
    }

    /// The address of a server whose certificate is from no root that our credentials trust.
    pub fn find_a_stranger(&self) -> Option<String> {
        let probe = |server: &Client| match server.with_timeout(PROBE_TIMEOUT).health() {
            Err(api::Error::Unreachable { address, cause })
                if cause.contains("invalid peer certificate")
                    && (cause.contains("UnknownIssuer") || cause.contains("BadSignature")) =>
            {
                Some(address)
            }
            _ => None,
        };
        at_once(&self.servers, probe).into_iter().flatten().next()
    }

    /// Makes the next call at the first server whose address is wanted. Returns whether that is another.
    pub fn move_on_to(&mut self, is_wanted: impl Fn(&str) -> bool) -> bool {
        let position = self.servers.iter().position(|it| is_wanted(it.address()));
        self.servers.rotate_left(position.unwrap_or(0));
        position > Some(0)
    }

    /// Makes the next call at another server, if there is one.
    pub fn move_on(&mut self) {
        self.servers.rotate_left(1);
    }

    pub fn at(&self, member: &Member) -> Client {
        self.servers[0].at(&member.addresses.api)
    }

    /// Whether it is server `id` that answers at the address of `member`. A removed server's may have gone to a new one.
    pub fn is_running(&self, id: ServerId, member: &Member) -> bool {
        let answer = self.at(member).with_timeout(PROBE_TIMEOUT).replicas();
        answer.is_ok_and(|it| it.server == id)
    }

    /// Makes `call` at each of `members` at once.
    pub fn at_each<T: Send>(
        &self,
        members: &BTreeMap<ServerId, Member>,
        call: impl Fn(&Client) -> Result<T, api::Error> + Sync,
    ) -> BTreeMap<ServerId, Result<T, api::Error>> {
        thread::scope(|scope| {
            let calls: Vec<_> = members
                .iter()
                .map(|(&id, member)| (id, scope.spawn(|| call(&self.at(member)))))
                .collect();
            calls
                .into_iter()
                .map(|(id, call)| (id, call.join().expect("a call does not panic")))
                .collect()
        })
    }

    /// It may have gone since, so it is not waited for long.
    pub fn last_to_answer(&self) -> Client {
        self.servers[0].with_timeout(PROBE_TIMEOUT)
    }

    /// The same servers, with `member` first if it is one of them.
    pub fn preferring(&self, member: &Member) -> Self {
        let mut servers = self.servers.clone();
        let position = servers
            .iter()
            .position(|server| server.address() == member.addresses.api);
        servers.rotate_left(position.unwrap_or(0));
        Self {
            servers,
            ..self.clone()
        }
    }

    /// Asks last the servers whose directories are behind most others'. One that is empty and cut off knows no setting.
    pub fn put_off_the_outdated(&mut self) {
        let version = |server: &Client| {
            let seen = server.with_timeout(PROBE_TIMEOUT).directory();
            seen.ok().map(|it| it.version)
        };
        let versions = at_once(&self.servers, version);
        // Not the latest, which a thief could claim to have.
        let mut known = Vec::from_iter(versions.iter().flatten().copied());
        known.sort_unstable();
        let usual = known.get(known.len() / 2).copied();
        let mut servers = Vec::from_iter(self.servers.drain(..).zip(versions));
        servers.sort_by_key(|(_, version)| *version < usual);
        self.servers = servers.into_iter().map(|(server, _)| server).collect();
    }

    /// Prefers the server that should lead `log`. Pages then need not cross the links between servers, which reports need.
    pub fn near(&self, log: directory::LogId, layout: &directory::Layout) -> Self {
        match layout.placement(log) {
            Some(placement) => self.preferring(&layout.members[&placement.target[0]]),
            None => self.clone(),
        }
    }

    /// Asks `member` no more, unless it is the only one to ask.
    pub fn avoid(&mut self, member: &Member) {
        if self.servers.len() > 1 {
            self.servers
                .retain(|server| server.address() != member.addresses.api);
        }
    }

    /// Likewise for each server that `layout` has as removed, unless another has its address by now.
    pub fn avoid_removed_in(&mut self, layout: &directory::Layout) {
        let in_use = BTreeSet::from_iter(layout.servers().map(|(_, it)| &it.addresses.api));
        let gone = layout
            .removed
            .iter()
            .filter_map(|id| layout.members.get(id));
        gone.filter(|it| !in_use.contains(&it.addresses.api))
            .for_each(|it| self.avoid(it));
    }

    /// Makes `call` at one server after another, for as long as a failover could explain its failing.
    pub fn ask<T>(
        &mut self,
        mut call: impl FnMut(&Client) -> Result<T, api::Error>,
    ) -> anyhow::Result<T> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.try_each(&mut call)? {
                Ok(answer) => return Ok(answer),
                Err(Transient::NotNow(_)) if Instant::now() < deadline => {
                    thread::sleep(RETRY_AFTER)
                }
                Err(setback) => return Err(self.explain(setback)),
            }
        }
    }

    /// Keeps track of the members from now on, so that [`Self::insist`], here or in a clone, can outlive
    /// every server that it was told of.
    pub fn watch_members(&self) {
        let Some(latest) = self.directory.clone() else {
            return;
        };
        let mut group = self.clone();
        thread::spawn(move || {
            while let Ok(seen) = group.insist(Client::directory) {
                // A server that has come back on an empty disk knows only the initial voters.
                let mut latest = latest.lock().unwrap_or_else(PoisonError::into_inner);
                if latest
                    .as_ref()
                    .is_none_or(|known| seen.version > known.version)
                {
                    *latest = Some(seen);
                }
                drop(latest);
                group.servers.rotate_left(1);
                thread::sleep(WATCH_MEMBERS_EVERY);
            }
        });
    }

    /// Tries one member that we were not told of, and forgets the removed ones if it answers. Only one,
    /// since the members' own addresses may all be out of reach from here.
    fn find_another_server(&mut self) {
        let lock = |latest: &Arc<Mutex<Option<PublicDirectory>>>| latest.lock().ok()?.clone();
        let Some(PublicDirectory { layout, .. }) = self.directory.as_ref().and_then(lock) else {
            return;
        };
        let is_at = |server: &Client, member: &Member| server.address() == member.addresses.api;
        let unknown = layout
            .servers()
            .filter(|(_, member)| !self.servers.iter().any(|it| is_at(it, member)));
        let Some(other) = unknown
            .choose(&mut rand::rng())
            .map(|(_, member)| self.at(member))
        else {
            return;
        };
        if other.with_timeout(PROBE_TIMEOUT).health().is_ok() {
            self.servers.push_front(other);
            self.avoid_removed_in(&layout);
        }
    }

    /// Like [`Self::ask`], but it outlasts any outage, and says so now and then.
    pub fn insist<T>(
        &mut self,
        mut call: impl FnMut(&Client) -> Result<T, api::Error>,
    ) -> anyhow::Result<T> {
        let mut said_at = Instant::now();
        loop {
            match self.try_each(&mut call)? {
                Ok(answer) => return Ok(answer),
                Err(setback) if said_at.elapsed() > TIMEOUT => {
                    // Whatever read these may have gone, which is no reason to stop.
                    writeln!(io::stderr(), "still trying: {}", self.explain(setback)).ok();
                    said_at = Instant::now();
                }
                Err(_) => thread::sleep(RETRY_AFTER),
            }
            self.find_another_server();
        }
    }

    /// The session of the vehicle that has `word` as its name or its session id, if the files here or the
    /// group know of one. It is an error if they know of two.
    pub fn look_up_vehicle(
        &mut self,
        paths: &Paths,
        word: &Name,
    ) -> anyhow::Result<Option<SessionId>> {
        let ours = paths.look_up(word)?;
        let found = self.look_up_by_hash(paths, word, ours)?;
        if let Some(session) = found.filter(|_| found != ours && found != word.as_session()) {
            let summary = self.ask(|server| server.summary(session))?;
            ensure!(
                summary.is_some_and(|it| it.name.is_some()),
                "session {session} has never been registered, so only a hash says that it is {word}; \
                 give its session id instead, or first run `wrenfield register` where it was enrolled"
            );
        }
        Ok(found)
    }

    /// Likewise, but it may give a vehicle of which only the name's hash is known. The files here have `ours`.
    pub fn look_up_by_hash(
        &mut self,
        paths: &Paths,
        word: &Name,
        ours: Option<SessionId>,
    ) -> anyhow::Result<Option<SessionId>> {
        if ours.is_some() && ours == word.as_session() {
            return Ok(ours);
        }
        let theirs = self.ask(|server| match server.look_up(word.as_str()) {
            // A shard that is down must not keep an operator from a vehicle that they enrolled.
            Err(api::Error::Refused(Refusal::Unavailable(log))) if ours.is_some() => {
                eprintln!("note: {log} did not answer, so {word} is taken to be the vehicle that is listed here");
                Ok(ours)
            }
            answer if is_given_up(&answer) => Ok(None),
            answer => answer,
        })?;
        // Of a vehicle that was never registered, the group knows only the hash.
        let theirs = match theirs.filter(|&it| Some(it) != ours && Some(it) != word.as_session()) {
            Some(it) if paths.name_of(it)?.is_some_and(|name| name != *word) => None,
            _ => theirs,
        };
        let Some(ours) = ours.filter(|&it| Some(it) != theirs) else {
            return Ok(theirs);
        };
        match (self.summary_if_known(ours)?, theirs) {
            // The files here list an enrolment that the group refused, or that has been given up.
            (Some(it), _) if it.name.as_ref().is_some_and(|name| name != word) => Ok(theirs),
            (Some(it), Some(_)) if it.revoked => Ok(theirs),
            (_, Some(theirs)) => Err(Refusal::AmbiguousName(vec![ours, theirs]).into()),
            (_, None) => Ok(Some(ours)),
        }
    }

    /// Takes a session that a shard which was given up may have had for one that the group does not know.
    pub fn summary_if_known(&mut self, session: SessionId) -> anyhow::Result<Option<api::Summary>> {
        self.ask(|server| match server.summary(session) {
            answer if is_given_up(&answer) => Ok(None),
            answer => answer,
        })
    }

    /// The session of the vehicle that `word` names. An unknown vehicle is an error.
    pub fn find_session(&mut self, paths: &Paths, word: &Name) -> anyhow::Result<SessionId> {
        if let Some(session) = self.look_up_vehicle(paths, word)? {
            return Ok(session);
        }
        let given_up = self
            .ask(Client::directory)
            .map(|it| Vec::from_iter(it.layout.unsafe_recoveries.shards.into_keys()));
        match given_up.unwrap_or_default() {
            shards if shards.is_empty() => bail!(unknown_vehicle(word)),
            shards => bail!(
                "no shard knows of {word}; it may have been in shards {}, which have been given up",
                text::list(&shards)
            ),
        }
    }

    /// Repeats a command until every log has carried it out, and meanwhile says which have not.
    pub fn finish(
        &mut self,
        mut command: impl FnMut(&Client) -> Result<Progress, api::Error>,
    ) -> anyhow::Result<()> {
        let (mut said, mut said_at) = (String::new(), Instant::now());
        loop {
            let asked_at = Instant::now();
            let news = match self.try_each(&mut command)? {
                Ok(progress) if progress.is_done() => return Ok(()),
                Ok(progress) => {
                    // It may be this server that is out of touch, and not those logs.
                    if asked_at.elapsed() > PROBE_TIMEOUT
                        || matches!(
                            self.last_to_answer().health(),
                            Ok(Health::NoTime | Health::CutOff)
                        )
                    {
                        self.servers.rotate_left(1);
                    }
                    format!("waiting for {}", text::logs(&progress.waiting_for))
                }
                Err(Transient::NotNow(error)) => format!("waiting: {error}"),
                Err(setback) => return Err(self.explain(setback)),
            };
            if news != said && said_at.elapsed() > PROGRESS_EVERY {
                eprintln!("{news}");
                (said, said_at) = (news, Instant::now());
            }
            thread::sleep(RETRY_AFTER);
        }
    }

    /// Calls the first server that is there to answer. The outer error is one that no retry can mend.
    fn try_each<T>(
        &mut self,
        call: &mut impl FnMut(&Client) -> Result<T, api::Error>,
    ) -> Result<Result<T, Transient>, api::Error> {
        let (mut deadline, mut untried) = (Some(Instant::now() + TIMEOUT), self.servers.len());
        loop {
            untried -= 1;
            let server = &self.servers[0];
            let answer = match server.with_timeout(PROBE_TIMEOUT).health() {
                Ok(Health::Removed | Health::Stopping) if untried > 0 => None,
                probed => Some(probed.and_then(|_| call(server))),
            };
            let setback = match answer {
                None => None,
                Some(Ok(answer)) => return Ok(Ok(answer)),
                Some(Err(error)) if !error.is_transient() => return Err(error),
                Some(Err(
                    error @ (api::Error::Unreachable { .. } | api::Error::Distrusted { .. }),
                )) => {
                    if deadline.take_if(|it| Instant::now() > *it).is_some() {
                        untried = self.bring_forward_some_that_answer(untried);
                    }
                    (untried == 0).then_some(Transient::NobodyAnswers(error))
                }
                Some(Err(error)) => Some(Transient::NotNow(error)),
            };
            self.servers.rotate_left(1);
            if let Some(setback) = setback {
                return Ok(Err(setback));
            }
        }
    }

    /// Probes all `count` servers that follow the first at once, and puts those that answer ahead of the rest. Returns
    /// how many are worth a call.
    fn bring_forward_some_that_answer(&mut self, count: usize) -> usize {
        let rest = &mut self.servers.make_contiguous()[1..=count];
        // Neighbours in the list share a site, and so its troubles.
        rest.shuffle(&mut rand::rng());
        let answers = at_once(&*rest, |server| {
            let health = server.with_timeout(PROBE_TIMEOUT).health();
            health.is_ok_and(|it| !matches!(it, Health::Removed | Health::Stopping))
        });
        let answering = (0..count).filter(|&nth| answers[nth]);
        let chosen = Vec::from_iter(answering.take(MAX_LATE_CALLS));
        for (to, &from) in chosen.iter().enumerate() {
            rest.swap(to, from);
        }
        chosen.len()
    }

    fn explain(&self, setback: Transient) -> anyhow::Error {
        match setback {
            Transient::NobodyAnswers(api::Error::Unreachable { address, cause })
                if self.servers.len() > 1 =>
            {
                anyhow!(
                    "none of the group's servers answers (at {address}: {cause}); \
                 start them with `wrenfield up` or `wrenfield server`, and check that the credentials are theirs"
                )
            }
            Transient::NobodyAnswers(error) | Transient::NotNow(error) => error.into(),
        }
    }
}

/// Makes `call` at all of `servers`, and gives the outcomes in their order.
fn at_once<'s, T: Send>(
    servers: impl IntoIterator<Item = &'s Client>,
    call: impl Fn(&Client) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let calls = Vec::from_iter(servers.into_iter().map(|it| scope.spawn(|| call(it))));
        let calls = calls.into_iter();
        Vec::from_iter(calls.map(|it| it.join().expect("a call does not panic")))
    })
}

pub fn unknown_vehicle(word: &Name) -> String {
    format!(
        "no vehicle with the name or session id {word} has connected or been registered; check the spelling, \
         run `wrenfield enroll {word}`, or if it was enrolled away from the group run `wrenfield register`"
    )
}

pub fn is_given_up<T>(answer: &Result<T, api::Error>) -> bool {
    matches!(
        answer,
        Err(api::Error::Refused(Refusal::Layout(
            directory::LayoutError::GivenUp(_)
        )))
    )
}

/// The servers in service, as far as the files here tell: the authority's plan follows every change,
/// but where it is offline the founding file must do.
pub fn local_members(paths: &Paths) -> anyhow::Result<BTreeMap<ServerId, Member>> {
    let initial_voters = paths.read_founding_file()?.layout.members;
    Ok(paths
        .read_plan()
        .map_or(Ok(initial_voters), |plan| plan.members_in_service())?)
}

/// `wanted` is an id, or a name such as `lisbon.2`. A number is only ever an id, since a thief can change names.
pub fn find_server(members: &BTreeMap<ServerId, Member>, wanted: &str) -> anyhow::Result<ServerId> {
    let is_number = wanted.bytes().all(|it| it.is_ascii_digit());
    let found = members.iter().filter(|(id, member)| match is_number {
        true => id.to_string() == wanted,
        false => member.name == wanted,
    });
    match Vec::from_iter(found.map(|(&id, _)| id))[..] {
        [id] => Ok(id),
        [] => bail!("there is no server {wanted}; `wrenfield status` lists them"),
        ref several => bail!(
            "servers {} are all named {wanted}; give the id that is in the configuration of the one that you mean",
            text::list(several)
        ),
    }
}

pub fn router_control(paths: &Paths) -> anyhow::Result<SocketAddr> {
    if !paths.router_config().exists() {
        paths.read_founding_file()?;
        bail!("this group has no router of its own; name one with --router");
    }
    Ok(router::Config::load(&paths.router_config())?.control)
}
