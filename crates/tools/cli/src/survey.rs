//! What the group's servers say of it, for the commands that use the root key.
//!
//! The root key is kept offline, and the group changes without it. So its folder may be out of date, and any directory
//! may be a thief's. A command that has both keeps to these rules:
//!
//! - Nothing is removed or given up because the folder lacks it, or because a server is silent.
//! - Whatever either side has ended stays ended, unless the operator names it.
//! - Where the two conflict, the command stops before it changes anything, and says how to go on.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::Path,
};

use anyhow::{Context, ensure};
use api::{Client, PublicDirectory};
use authority::{Authority, Paths};
use directory::{Layout, LogId, Member, ServerId, Statements};

use crate::{
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target},
    histories::Histories,
    text,
};

/// A thief may have listed thousands of servers.
const CALLS_AT_ONCE: usize = 256;

/// The directory of each server that answers, but for those of another history. There is at least one.
pub struct Survey {
    seen: Vec<PublicDirectory>,
    /// The servers on record here that have answered, whose directories come first. A thief could list one server many times.
    on_record: Vec<ServerId>,
}

impl Survey {
    /// Asks the servers that are on record here, and those that the first to answer lists. `group` is kept from any
    /// that is of another history.
    pub fn take(authority: &Authority, group: &mut Group) -> anyhow::Result<Self> {
        let first = group.ask(Client::directory)?;
        authority.check_group(first.group)?;
        let listed = first.layout.servers().map(|(id, it)| (id, it.clone()));
        let mut members = BTreeMap::from_iter(listed.take(4 * CALLS_AT_ONCE));
        let recorded = authority.plan().members_in_service()?;
        members.extend(recorded.clone());
        let mut answers = ask_each(group, &members, Client::directory);
        answers.retain(|_, it| it.group == first.group);
        let all = answers
            .iter()
            .map(|(id, it)| (Some(*id).filter(|id| recorded.contains_key(id)), it));
        let histories = Histories::verified(authority, all.chain([(None, &first)]));
        let goes_on = |it: &PublicDirectory| histories.goes_on(it);
        for (id, _) in answers.extract_if(.., |_, it| !goes_on(it)) {
            group.avoid(&members[&id]);
        }
        if !goes_on(&first) {
            // Only that one's list was asked.
            let layout = answers.values().max_by_key(|it| it.version);
            let listed = layout.into_iter().flat_map(|it| it.layout.servers());
            let others = listed.filter(|(id, _)| !members.contains_key(id));
            let others = others
                .take(4 * CALLS_AT_ONCE)
                .map(|(id, it)| (id, it.clone()));
            let mut more = ask_each(group, &others.collect(), Client::directory);
            more.retain(|_, it| it.group == first.group && goes_on(it));
            answers.extend(more);
            // It may have been named with --api, under another address.
            group.move_on();
        }
        let on_record = recorded.keys().filter_map(|id| answers.remove_entry(id));
        let (on_record, mut seen): (Vec<_>, Vec<_>) = on_record.unzip();
        seen.extend(answers.into_values().chain(Some(first).filter(goes_on)));
        Ok(Self { seen, on_record })
    }

    /// Fails unless the group is under the folder's root. Otherwise `group` is kept from the servers that have been
    /// removed, and `authority` learns the present handshake key.
    pub fn agree(&self, authority: &mut Authority, group: &mut Group) -> anyhow::Result<()> {
        authority.check_root(self.seen.iter().map(|it| &it.signed))?;
        for directory in &self.seen {
            authority.consider_handshake_key(&directory.handshake_key);
        }
        self.keep_from_the_removed(authority, group)
    }

    /// Likewise, before vehicles are given that key. The folder's may be of a restore that this group never had.
    pub fn agree_to_enroll(
        &self,
        authority: &mut Authority,
        group: &mut Group,
    ) -> anyhow::Result<()> {
        if !self.signed(authority).is_still_a_copy() {
            for directory in &self.seen {
                authority.leave_key_for_servers_only(&directory.handshake_key);
            }
        }
        self.agree(authority, group)
    }

    /// A server may have been removed from another machine. It may still run, and it hears no more of the group.
    pub fn keep_from_the_removed(
        &self,
        authority: &Authority,
        group: &mut Group,
    ) -> anyhow::Result<()> {
        for (id, member) in &authority.plan().members_in_service()? {
            if self.has_removed(*id) {
                eprintln!(
                    "server {id} has been removed, but not from here; if a thief did that, run `wrenfield recover`"
                );
                group.avoid(member);
            } else if self.most_say(|layout| {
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

    /// Whether most of the other servers say so. Its own word counts for nothing, since it is not told.
    pub fn has_removed(&self, id: ServerId) -> bool {
        let mut say_so = self.seen.iter().map(|it| it.layout.removed.contains(&id));
        match self.on_record.len() {
            _ if !self.on_record.contains(&id) => self.most_say(|it| it.removed.contains(&id)),
            1 => say_so.any(|it| it),
            _ => {
                let others = say_so.zip(&self.on_record).filter(|it| *it.1 != id);
                crate::majority::most(others, |(says_so, _)| says_so)
            }
        }
    }

    /// Any one server may be lying, or behind.
    fn most_say(&self, claim: impl Fn(&Layout) -> bool) -> bool {
        let asked = match self.on_record.len() {
            0 => &self.seen[..],
            count => &self.seen[..count],
        };
        crate::majority::most(asked, |it| claim(&it.layout))
    }

    pub fn latest(&self) -> &PublicDirectory {
        let latest = self.seen.iter().max_by_key(|it| it.version);
        latest.expect("there is at least one")
    }

    /// Every server that any directory has in service, unless most have it as removed. So no one server can hide another.
    pub fn members(&self) -> BTreeMap<ServerId, Member> {
        let listed = self.seen.iter().flat_map(|it| it.layout.servers());
        let listed = BTreeMap::from_iter(listed).into_iter();
        let kept = listed.filter(|(id, _)| !self.has_removed(*id));
        kept.map(|(id, member)| (id, member.clone())).collect()
    }

    pub fn statements(&self) -> Vec<Statements> {
        self.seen.iter().map(|it| it.signed.clone()).collect()
    }

    /// All that the present root has signed of them.
    pub fn signed(&self, authority: &Authority) -> Statements {
        let mut signed = Statements::default();
        for directory in &self.seen {
            signed.merge(&authority.verified(&directory.signed));
        }
        signed
    }

    /// The servers that are on record here as removed, unless telling the group so would stop a log.
    /// `way_on` is the command that takes them back.
    pub fn removals(
        &self,
        authority: &Authority,
        way_on: &str,
    ) -> anyhow::Result<BTreeSet<ServerId>> {
        let retired = BTreeSet::from_iter(authority.plan().retired());
        let is_in_service =
            |id: &ServerId| !self.seen.iter().any(|it| it.layout.removed.contains(id));
        let mut layout = self.latest().layout.clone();
        let news = BTreeSet::from_iter(retired.iter().copied().filter(is_in_service));
        layout.removed.extend(&retired);
        let (mut stopped, mut lost) = (Vec::<LogId>::new(), BTreeSet::new());
        for (log, _) in layout.placements() {
            if let Some(holders) = layout.lost_holders(log).filter(|it| !it.is_disjoint(&news)) {
                stopped.push(log);
                lost.extend(holders.intersection(&news).map(ServerId::to_string));
            }
        }
        let ids = Vec::from_iter(lost);
        ensure!(
            stopped.is_empty(),
            "the records here have servers {} as removed, but the group has them in service, and removing them would \
             stop {}. Nothing was changed. To keep them, run `wrenfield {way_on} --reinstate {}`. If they are gone for \
             good, run `wrenfield unsafe-recover {}`",
            text::list(&ids),
            text::logs(&stopped),
            ids.join(","),
            ids.join(" ")
        );
        Ok(retired)
    }
}

/// Connects to a group that [agrees](Survey::agree) with the folder.
pub fn reach(authority: &mut Authority, target: &Target, paths: &Paths) -> anyhow::Result<Group> {
    let mut group = target.connect(paths)?;
    Survey::take(authority, &mut group)?.agree(authority, &mut group)?;
    Ok(group)
}

/// For a command that can do without the group, but must not contradict one that is there. `None` if it is out of reach.
///
/// A group that refuses the operator's credentials is there, and that is the usual lot of an old copy of the folder. It is
/// then read as a [visitor](Authority::visitor) that the root in `key_file` certifies. It fails with
/// [`Stranger`] if the copy is too old even to trust the servers.
pub fn look(target: &Target, paths: &Paths, key_file: &Path) -> anyhow::Result<Option<Group>> {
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
    ) || error.to_string().contains("received fatal alert")
}

/// Makes `call` at each of `members`, and returns the answers.
pub fn ask_each<T: Send>(
    group: &Group,
    members: &BTreeMap<ServerId, Member>,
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
        true if error.to_string().contains("fatal alert: UnknownCA") => error.context(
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
