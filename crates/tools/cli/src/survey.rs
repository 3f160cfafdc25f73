//! Takes a [`Survey`] of a real group, and keeps a command to what that has found.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::Path,
    thread,
    time::Duration,
};

use anyhow::Context;
use api::{Client, PublicDirectory};
use authority::{Authority, Paths};
use directory::{LogId, Member, ServerId};
pub use orders::Survey;
use orders::{Current, Members, Unheard};

use crate::{
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target},
    text,
};

/// A thief may have listed thousands of servers.
const CALLS_AT_ONCE: usize = 256;
/// A server that is in touch with the control group's leader has its directory far sooner.
const CATCH_UP: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The flag of a command that needs a [`Current`] survey.
#[derive(clap::Args)]
pub struct Without {
    /// Do not wait for these servers, which are lost or stolen. Whatever only they know of is given up
    #[arg(long = "without", value_name = "ID,...", value_parser = server_ids, default_value = "", hide_default_value = true)]
    pub servers: BTreeSet<ServerId>,
}

impl Without {
    pub fn current(&self, authority: &Authority, group: &mut Group) -> anyhow::Result<Current> {
        await_the_unheard(|| {
            Current::take(authority, group, &self.servers).inspect_err(|_| group.move_on())
        })
    }
}

/// Repeats `attempt` for as long as it fails with [`Unheard`], and says what it waits for.
pub fn await_the_unheard<T>(mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut said = String::new();
    loop {
        let news = match attempt() {
            Err(error) if error.is::<Unheard>() => format!("waiting: {error}"),
            outcome => return outcome,
        };
        if news != said {
            eprintln!("{news}");
            said = news;
        }
        thread::sleep(RETRY_AFTER);
    }
}

/// Fails unless the group is under the folder's root. Otherwise `group` is kept from the servers that have been
/// removed, and `authority` learns the present handshake key.
pub fn agree(survey: &Survey, authority: &mut Authority, group: &mut Group) -> anyhow::Result<()> {
    crate::group::check_is_migrated(survey.latest())?;
    agree_on_any_version(survey, authority, group)
}

/// Likewise, for the command that migrates a group.
pub fn agree_on_any_version(
    survey: &Survey,
    authority: &mut Authority,
    group: &mut Group,
) -> anyhow::Result<()> {
    authority.check_root(survey.seen().iter().map(|it| &it.signed))?;
    for directory in survey.seen() {
        authority.consider_handshake_key(&directory.handshake_key);
    }
    keep_from_the_removed(survey, authority, group)
}

/// Likewise, before vehicles are given that key. The folder's may be of a restore that this group never had.
pub fn agree_to_enroll(
    survey: &Survey,
    authority: &mut Authority,
    group: &mut Group,
) -> anyhow::Result<()> {
    if !survey.signed(authority).is_still_a_copy() {
        for directory in survey.seen() {
            authority.leave_key_for_servers_only(&directory.handshake_key);
        }
    }
    agree(survey, authority, group)
}

/// A server may have been removed from another machine. It may still run, and it hears no more of the group.
pub fn keep_from_the_removed(
    survey: &Survey,
    authority: &Authority,
    group: &mut Group,
) -> anyhow::Result<()> {
    for (id, member) in &authority.plan().members_in_service()? {
        if survey.has_removed(*id) {
            eprintln!(
                "server {id} has been removed, but not from here; if a thief did that, run `wrenfield recover`"
            );
            group.avoid(member);
        } else if survey.most_say(|layout| {
            layout
                .members
                .get(id)
                .is_some_and(|it| it.addresses != member.addresses)
        }) {
            eprintln!(
                "the group has a false address for server {id}; if this does not finish, run `wrenfield recover`"
            );
        }
    }
    Ok(())
}

/// Connects to a group that [agrees](agree) with the folder.
pub fn reach(authority: &mut Authority, target: &Target, paths: &Paths) -> anyhow::Result<Group> {
    let mut group = target.connect(paths)?;
    agree(&Survey::take(authority, &mut group)?, authority, &mut group)?;
    Ok(group)
}

/// For a command that can do without the group, but must not contradict one that is there. `None` if it is out of reach.
///
/// A group that refuses the operator's credentials is there, and that is the usual lot of an old copy of the folder. It is
/// then read as a [visitor](Authority::visitor) that the root in `key_file` certifies. It fails with
/// [`Stranger`] if the copy is too old even to trust the servers.
pub fn look(target: &Target, paths: &Paths, key_file: &Path) -> anyhow::Result<Option<Group>> {
    target.check_is_one_group(paths)?;
    let Ok(mut group) = target.connect(paths) else {
        return Ok(None);
    };
    match group.ask(Client::directory) {
        Err(error) if refuses_us(&error) => {}
        Err(_) if group.find_a_stranger().is_some() => {}
        answer => return Ok(answer.ok().map(|_| group)),
    }
    let mut group = group.showing(&Authority::visitor(paths, key_file)?);
    match group.ask(Client::directory) {
        Err(error) if refuses_us(&error) => Err(error.context(
            "the group refuses even a new certificate from this root, so nothing was changed. If the root was replaced \
             after this copy of the authority's folder was made, first run `wrenfield root roll` on it, as was done then",
        )),
        Err(_) if let Some(address) = group.find_a_stranger() => Err(Stranger(address).into()),
        answer => answer.map(|_| Some(group)),
    }
}

/// Nothing tells a group that has replaced its root twice from another group that has been given its addresses.
#[derive(Debug)]
pub struct Stranger(String);

impl std::error::Error for Stranger {}

impl fmt::Display for Stranger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "the server at {} has a certificate from no root that this folder knows, so nothing was changed. If the root \
             was replaced after this copy of the authority's folder was made, first repeat each `wrenfield root roll` on it, \
             with the key that it named then as --next. If that server is another group's, give --api with an address of \
             yours, or with one where nothing listens",
            self.0
        )
    }
}

/// A server that has restarted since a root was retired turns its certificates down in the TLS handshake.
fn refuses_us(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(api::Error::Rejected { status: 403, .. })
    ) || crate::group::is_an_alert(error)
}

pub fn distrusts_our_root(error: &impl ToString) -> bool {
    error.to_string().contains("fatal alert: UnknownCA")
}

/// Makes `call` at each of `members`, and returns the answers.
pub fn ask_each<T: Send>(
    group: &Group,
    members: &Members,
    call: impl Fn(&Client) -> Result<T, api::Error> + Sync,
) -> BTreeMap<ServerId, T> {
    let (members, mut answers) = (Vec::from_iter(members.clone()), BTreeMap::new());
    for some in members.chunks(CALLS_AT_ONCE) {
        let some = group.at_each(&some.iter().cloned().collect(), |server| {
            call(&server.with_timeout(PROBE_TIMEOUT))
        });
        answers.extend(some.into_iter().filter_map(|(id, it)| Some((id, it.ok()?))));
    }
    answers
}

impl orders::Servers for Group {
    fn any_directory(&mut self) -> anyhow::Result<PublicDirectory> {
        self.ask(Client::directory)
    }

    fn confirmed_directory(&mut self) -> Option<(ServerId, PublicDirectory)> {
        let leader_in = |status: &api::GroupStatus| {
            let (_, log) = status.logs.iter().find(|(id, _)| *id == LogId::Control)?;
            log.as_ref().and_then(|it| it.settled_leader())
        };
        let status = self.ask(Client::status).ok()?;
        let leader = leader_in(&status)?;
        let there = self.at(leader, status.layout.members.get(&leader)?);
        if let Ok(directory) = there.with_timeout(PROBE_TIMEOUT).directory() {
            return Some((leader, directory));
        }
        // The members' own addresses may be out of reach from here.
        thread::sleep(CATCH_UP);
        let (later, directory) = self.ask(|it| Ok((it.status()?, it.directory()?))).ok()?;
        (later.seen_by == status.seen_by && leader_in(&later) == Some(leader))
            .then_some((leader, directory))
    }

    fn directories(&self, members: &Members) -> BTreeMap<ServerId, PublicDirectory> {
        ask_each(self, members, Client::directory)
    }

    fn replicas(&self, members: &Members) -> BTreeMap<ServerId, anyhow::Result<api::Replicas>> {
        ask_each(self, members, |it| Ok(it.replicas().map_err(Into::into)))
    }

    fn shun(&mut self, member: Option<&Member>) {
        match member {
            Some(member) => self.avoid(member),
            None => self.move_on(),
        }
    }
}

/// Takes back those of `ids` that are on record here as removed.
pub fn reinstate(
    authority: &mut Authority,
    ids: &BTreeSet<ServerId>,
    consent: &Consent,
) -> anyhow::Result<()> {
    let retired = Vec::from_iter(authority.plan().retired().filter(|id| ids.contains(id)));
    if retired.is_empty() {
        return Ok(());
    }
    consent.ask(&format!(
        "The records here have {} as removed. Whoever has their keys will be given the new group secret. If one may have \
         been stolen, follow with `wrenfield credential issue server ID` and `wrenfield rekey --fresh`. Take each out of \
         any revoked.txt that is kept elsewhere.",
        text::servers(&retired)
    ))?;
    Ok(retired
        .into_iter()
        .try_for_each(|id| authority.servers().reinstate(id))?)
}

/// Parses `3,7-9`.
pub fn server_ids(text: &str) -> anyhow::Result<BTreeSet<ServerId>> {
    let mut ids = BTreeSet::new();
    for part in text.split(',').filter(|it| !it.is_empty()) {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        let ends = first.parse().ok().zip(last.parse().ok());
        let (first, last) =
            ends.context("give ids, or ranges such as 7-9, with commas between them")?;
        ids.extend((first..=last).map(ServerId));
    }
    Ok(ids)
}

/// What to do when the group refuses the credentials of a command that has the root key.
pub fn or_a_new_admin(error: anyhow::Error) -> anyhow::Error {
    match refuses_us(&error) {
        true if distrusts_our_root(&error) => error.context(
            "the servers do not trust the root of these credentials. If they are on copies from before it, give each the \
             root.pem of its folder here, and restart it. Otherwise run `wrenfield credential issue admin NAME` with a \
             name that has never been used, and repeat this with its folder as --credentials",
        ),
        true => error.context(
            "the group has another record of these credentials. Run `wrenfield credential issue admin NAME` with a \
             name that has never been used, and repeat this with its folder as --credentials",
        ),
        false => error,
    }
}
