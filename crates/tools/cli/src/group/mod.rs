//! Asking whichever of a running group's servers will answer.

mod target;
mod vehicles;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, Write},
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow};
use api::{Client, Credentials, Health, Identity, Progress, PublicDirectory, Revoked};
use directory::{CredentialList, Member, ServerId};
use orders::{Servers, belief};
use rand::seq::{IteratorRandom, SliceRandom};

pub use self::{
    target::{Target, TargetOrServer, find_server, local_members, own_api_address, router_control},
    vehicles::{is_given_up, only_a_hash_says, unknown_vehicle},
};
use crate::text;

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

#[derive(Clone)]
pub struct Group {
    /// The first is the one that answered last.
    servers: VecDeque<Client>,
    credentials: Credentials,
    /// The latest that [`Self::watch_members`] has seen. `None` if only one server may be asked.
    directory: Option<Arc<Mutex<Option<PublicDirectory>>>>,
    /// Set if the credentials are a server's own, which may ask only for status.
    pub as_server: Option<ServerId>,
    /// Where the endings that are ordered through it are noted, and the credentials directory that signs them. `None`
    /// unless the caller is an admin, and has a folder.
    pub endings: Option<(authority::EndingList, std::path::PathBuf)>,
}

/// Why nothing came of asking, when that may yet change.
enum Transient {
    NobodyAnswers(api::Error),
    NotNow(api::Error),
}

impl Group {
    fn new(credentials: &Credentials, addresses: &[String]) -> anyhow::Result<Self> {
        let first = addresses.first().context("the group has no servers left")?;
        let client = client_for(credentials, first);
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
            endings: None,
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

    /// The same servers, which are shown `credentials`, and judged by their list of who has been revoked.
    pub fn with_credentials(&self, credentials: Credentials) -> Self {
        let client = client_for(&credentials, self.servers[0].address());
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
            self.servers = members.values().map(|it| self.at_address_of(it)).collect();
        }
        self
    }

    /// Any one server's copy may be behind, or of another history.
    pub fn latest_directory(&mut self) -> anyhow::Result<PublicDirectory> {
        let latest = self.latest_directory_of_any_version()?;
        check_is_migrated(&latest)?;
        Ok(latest)
    }

    /// For what an operator may need before a migration.
    pub fn latest_directory_of_any_version(&mut self) -> anyhow::Result<PublicDirectory> {
        let first = self.ask(Client::directory)?;
        let others = self.directories(&first.layout.in_service());
        Ok(belief::latest(first, others))
    }

    /// Likewise, for a setting that is shown as the group's. It fails if all that answer may have been left behind.
    pub fn current_directory(&mut self) -> anyhow::Result<PublicDirectory> {
        let first = self.ask(Client::directory)?;
        let members = first.layout.in_service();
        let others = self.directories(&members);
        let answered = BTreeSet::from_iter(others.keys().copied());
        let latest = belief::latest(first, others);
        if belief::most(&latest.layout.control.holders, |id| answered.contains(id)) {
            return Ok(latest);
        }
        let confirmed = self.confirmed_directory().map(|(_, directory)| directory);
        confirmed.context(
            "too few servers answer to tell what the group's settings are; see `wrenfield status`",
        )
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
        let members = layout.in_service();
        let (seen, before) = (self.directories(&members), self.servers.len());
        for (id, member) in &members {
            if belief::is_removed(*id, &seen) {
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

    /// Only server `id` can answer it, though another may have been given the address of `member`.
    pub fn at(&self, id: ServerId, member: &Member) -> Client {
        self.servers[0].at_server(id, &member.addresses.api)
    }

    /// For a call that any server may answer.
    fn at_address_of(&self, member: &Member) -> Client {
        self.servers[0].at(&member.addresses.api)
    }

    pub fn is_running(&self, id: ServerId, member: &Member) -> bool {
        let server = self.at(id, member).with_timeout(PROBE_TIMEOUT);
        server.replicas().is_ok()
    }

    /// Makes `call` at each of `members` at once.
    pub fn at_each<T: Send>(
        &self,
        members: &BTreeMap<ServerId, Member>,
        call: impl Fn(&Client) -> Result<T, api::Error> + Sync,
    ) -> BTreeMap<ServerId, Result<T, api::Error>> {
        let call = &call;
        thread::scope(|scope| {
            let calls: Vec<_> = members
                .iter()
                .map(|(&id, member)| (id, scope.spawn(move || call(&self.at(id, member)))))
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
        let usual = belief::usual(versions.iter().flatten().copied());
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
            let silent_at = Instant::now() + PROBE_TIMEOUT * self.servers.len() as u32;
            match self.try_each(&mut call)? {
                Ok(answer) => return Ok(answer),
                // A server that is only busy may miss a probe, and there is no other to turn to.
                Err(Transient::NobodyAnswers(_))
                    if (silent_at..deadline).contains(&Instant::now()) => {}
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
    pub fn find_another_server(&mut self) {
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
            .map(|(_, member)| self.at_address_of(member))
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
            if let Some(answer) = self.attempt(&mut said_at, &mut call)? {
                return Ok(answer);
            }
        }
    }

    /// One of the tries of [`Self::insist`], for a caller that has more to do between them.
    pub fn attempt<T>(
        &mut self,
        said_at: &mut Instant,
        mut call: impl FnMut(&Client) -> Result<T, api::Error>,
    ) -> anyhow::Result<Option<T>> {
        match self.try_each(&mut call)? {
            Ok(answer) => return Ok(Some(answer)),
            Err(setback) if said_at.elapsed() > TIMEOUT => {
                // Whatever read these may have gone, which is no reason to stop.
                writeln!(io::stderr(), "still trying: {}", self.explain(setback)).ok();
                *said_at = Instant::now();
            }
            Err(_) => thread::sleep(RETRY_AFTER),
        }
        self.find_another_server();
        Ok(None)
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
        let mut refusal = None;
        loop {
            untried -= 1;
            let server = &self.servers[0];
            let health = server.with_timeout(PROBE_TIMEOUT).health();
            let is_cut_off = matches!(health, Ok(Health::CutOff));
            let answer = match health {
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
                    // One server's alert shows that the group is there, though later ones are down or their alerts are lost.
                    let error = match error {
                        api::Error::Unreachable { .. } => refusal.take().unwrap_or(error),
                        _ => error,
                    };
                    if untried == 0 {
                        Some(Transient::NobodyAnswers(error))
                    } else {
                        refusal = Some(error).filter(is_an_alert).or(refusal);
                        None
                    }
                }
                Some(Err(error)) => Some(Transient::NotNow(error)),
            };
            self.servers.rotate_left(1);
            if let Some(setback) = setback {
                if is_cut_off && untried > 0 {
                    self.move_on_to_one_in_touch();
                }
                return Ok(Err(setback));
            }
        }
    }

    /// A server that is cut off takes seconds to refuse a call. So would its neighbours in the list, which share its site.
    fn move_on_to_one_in_touch(&mut self) {
        let are_in_touch = at_once(&self.servers, |server| {
            let health = server.with_timeout(PROBE_TIMEOUT).health();
            health.is_ok_and(|it| {
                !matches!(
                    it,
                    Health::CutOff | Health::NoTime | Health::Removed | Health::Stopping
                )
            })
        });
        let first = are_in_touch.iter().position(|it| *it);
        self.servers.rotate_left(first.unwrap_or(0));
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

fn client_for(credentials: &Credentials, address: &str) -> Client {
    let client = match credentials.identity() {
        Identity::Admin(_) | Identity::Server(_) => Client::for_an_operator(credentials, address),
        _ => Client::new(credentials, address),
    };
    client.patient()
}

/// Whether a server turned our certificate down in the TLS handshake.
pub fn is_an_alert(error: &impl ToString) -> bool {
    error.to_string().contains("received fatal alert")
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

/// Servers of releases 0.1.0 and 0.2.0 would carry out only part of some commands. An empty server knows nothing of this.
pub fn check_is_migrated(seen: &PublicDirectory) -> Result<(), api::Refusal> {
    match seen.group_version.needs_migration() && seen.version > 0 {
        true => Err(api::Refusal::NotMigrated),
        false => Ok(()),
    }
}
