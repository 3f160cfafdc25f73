//! `rekey` and `revoke`: putting an end to keys.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use api::{FreshRekey, Refusal, Registration};
use authority::{Authority, Name, Paths};
use directory::{Member, ServerId, Statements};
use wire::{Prefix, PublicKey, SessionId};

use super::register::check_names_are_free;
use crate::{
    archiving,
    consent::Consent,
    group::{Group, Target, only_a_hash_says, unknown_vehicle},
    survey::{self, Survey},
    text,
    unconfirmed::{REPEAT, Unconfirmed},
    vehicle_list,
};

/// Move every session to a new key now, ahead of the schedule
///
/// It returns once every shard has committed the change, and until then names those it is waiting for.
/// The old key is refused within 10 seconds of that.
#[derive(clap::Args)]
pub struct Rekey {
    /// Replace the group secret and every seed, after removing a stolen server. This needs the root key, and makes every
    /// vehicle handshake again
    // It shuts out whoever has the present secrets. The gain was not measured. Off by default, since every vehicle must
    // then handshake again. Turn it on after a server or its disk is stolen. See journal/curing-a-theft.md.
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Rekey {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        if !self.fresh {
            let mut group = self.target.connect(paths)?;
            let id = rand::random();
            group.finish(|server| server.rekey(id))?;
            println!("rekeyed: every shard is on a new key, and refuses the old one within 10 s");
            return Ok(());
        }

        let mut authority = Authority::open(paths.dir())?;
        let mut group = survey::reach(&mut authority, &self.target, paths)?;
        let seen = group.latest_directory()?;
        archiving::check_is_not_replaced(&group, &seen, &authority.roots(), None)?;
        archiving::ask_if_gone_back(&mut group, &self.consent)?;
        let series = rekey_fresh(&mut authority, &mut group, Statements::default())?;
        println!(
            "rekeyed: the group secret and every seed are new (series {series}), and vehicles are handshaking again"
        );
        archiving::advise_new_credentials();
        Ok(())
    }
}

/// Begins a series, and with it whatever else is `signed`. Returns its number.
pub fn rekey_fresh(
    authority: &mut Authority,
    group: &mut Group,
    signed: Statements,
) -> anyhow::Result<u16> {
    let survey = Survey::take(authority, group)?;
    rekey_fresh_at(authority, group, &survey, (signed, None), &BTreeMap::new())
}

/// Likewise, but it is first given to each of `cut_off`, which their peers do not listen to.
pub fn rekey_fresh_at(
    authority: &mut Authority,
    group: &mut Group,
    survey: &Survey,
    (signed, surveyed): (Statements, Option<Box<Statements>>),
    cut_off: &BTreeMap<ServerId, Member>,
) -> anyhow::Result<u16> {
    let removed = survey.removals(authority)?;
    let bytes = api::sizes::json_bytes(&(&removed, &signed, &surveyed));
    let mut servers = survey.latest().layout.in_service();
    servers.retain(|id, _| !removed.contains(id));
    crate::order_size::Order::FreshRekey.check_size(bytes, group, &servers)?;
    survey::keep_from_the_removed(survey, authority, group)?;
    let rekey = FreshRekey {
        secret: authority.curing_series(&survey.signed(authority))?,
        removed,
        signed,
        surveyed,
    };
    group.at_each(cut_off, |server| server.rekey_fresh(&rekey));
    group.finish(|server| server.rekey_fresh(&rekey))?;
    authority.adopt_handshake_key(*rekey.secret.handshake_key())?;
    Ok(rekey.secret.series())
}

/// Stop accepting a vehicle's reports, until the root key gives it a new key. Those already saved can still be read
#[derive(clap::Args)]
pub struct Revoke {
    /// The name that it was enrolled under, or its session id
    #[arg(required_unless_present = "vehicles")]
    name: Option<Name>,
    /// Revoke every vehicle in this CSV file, after asking. Its header is `name`, and if you like `session`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "unregistered"])]
    vehicles: Option<PathBuf>,
    /// Block this name even if the group has never heard of it. Nothing can check the spelling
    // It stops a vehicle that has not yet been heard from. The gain was not measured. Off by default, since a misspelt
    // name would seem to have been revoked. Turn it on for a device that was stolen before it first reported. See
    // journal/names-and-ids.md.
    #[arg(long)]
    unregistered: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Revoke {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        if let Some(file) = &self.vehicles {
            return self.revoke_all(&mut group, paths, file);
        }
        let name = self.name.as_ref().expect("it is required without a list");
        revoke(&mut group, paths, name, self.unregistered)
    }

    fn revoke_all(&self, group: &mut Group, paths: &Paths, file: &Path) -> anyhow::Result<()> {
        let listed = vehicle_list::read(file, group, paths).context("nobody was revoked")?;
        let working = listed.iter().filter(|it| !it.summary.revoked);
        let working = Vec::from_iter(working.map(|it| &it.name));
        if !working.is_empty() {
            self.consent.ask(&format!(
                "This revokes {}: {}. None can report again until the root key gives it a new key.",
                text::count(working.len(), "vehicle"),
                text::list(&working)
            ))?;
        }
        // Even those that are revoked already, since an earlier attempt may have ended before that was safe.
        let changes = Unconfirmed::of_each(
            group,
            &listed,
            ("some revocations", REPEAT),
            |group, it, changes| changes.revoke(group, it.session),
        )?;
        changes.confirm(group, "each revocation", REPEAT)?;
        let before = match listed.len() - working.len() {
            0 => String::new(),
            count => format!(
                ", {} of them not for the first time",
                text::number(count as u64)
            ),
        };
        println!(
            "revoked {}{before}: no more of their reports will be saved",
            text::count(listed.len(), "vehicle")
        );
        Ok(())
    }
}

/// With `unregistered`, a name that the group does not know is blocked.
pub fn revoke(
    group: &mut Group,
    paths: &Paths,
    name: &Name,
    unregistered: bool,
) -> anyhow::Result<()> {
    let found = match group.look_up_vehicle(paths, name) {
        Err(error) if is_homeless(&error) && unregistered => None,
        Err(error) if let Some(sessions) = sessions_in(&error) => {
            return revoke_namesakes(group, paths, name, sessions);
        }
        found => found.map_err(advise_a_block)?,
    };
    let (mut changes, change) = (Unconfirmed::default(), format!("the revocation of {name}"));
    if let Some(session) = found {
        changes.revoke(group, session).map_err(advise_a_block)?;
        // An earlier try may have stopped before it blocked the word as a name.
        let may_be_a_name = unregistered
            && found == name.as_session()
            && paths.name_of(session)?.is_none()
            && (group.summary_if_known(session)?).is_some_and(|it| it.is_only_blocked());
        if !may_be_a_name {
            changes.confirm(group, &change, REPEAT)?;
            println!("revoked {name} (session {session}): no more of its reports will be saved");
            return Ok(());
        }
    }
    ensure!(
        unregistered,
        "{}. To block the name even so, repeat this with --unregistered",
        unknown_vehicle(name)
    );
    ensure_no_other_has_the_hash(group, paths, name)?;
    // Sixteen hexadecimal digits may be a name too, so it is taken both ways.
    if let Some(session) = name.as_session() {
        match changes.revoke(group, session) {
            Ok(()) => println!("revoked session {session}: none of its reports will be saved"),
            Err(error) if is_homeless(&error) => println!(
                "no shard has session {session}, so {name} is taken for a name alone. If it is the session id of a \
                 vehicle whose site a restore has lost, that vehicle is not blocked: repeat this with its name"
            ),
            Err(error) => return Err(error),
        }
    }
    // The first needs no control group. The second is for a root that opened just before the name was listed.
    revoke_under_every_prefix(group, name, &mut changes)?;
    group
            .finish(|server| server.block_name(name.as_str()))
            .context("it is blocked in every present shard, but not yet in those of sites that are added later")?;
    revoke_under_every_prefix(group, name, &mut changes)?;
    changes.add_blocked(group, name.as_str())?;
    changes.confirm(group, &change, REPEAT)?;
    println!(
        "blocked the name {name}: the group knows no such vehicle, and will save no report of one"
    );
    Ok(())
}

/// Those that one name has, if that is what `error` says.
fn sessions_in(error: &anyhow::Error) -> Option<Vec<SessionId>> {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(api::Error::Refused(Refusal::AmbiguousName(sessions))), _)
        | (_, Some(Refusal::AmbiguousName(sessions))) => Some(sessions.clone()),
        _ => None,
    }
}

/// A name that was enrolled from two folders has two sessions. But one that only a hash links to it may be another vehicle's.
fn revoke_namesakes(
    group: &mut Group,
    paths: &Paths,
    name: &Name,
    mut sessions: Vec<SessionId>,
) -> anyhow::Result<()> {
    let (ours, mut changes) = (paths.look_up(name)?, Unconfirmed::default());
    sessions.extend(ours.filter(|it| !sessions.contains(it)));
    let (mut revoked, mut in_doubt) = (Vec::new(), Vec::new());
    for &session in &sessions {
        let summary = group.summary_if_known(session)?;
        match summary.as_ref().and_then(|it| it.name.as_ref()) {
            Some(registered) if registered != name => {}
            None if Some(session) != ours => {
                in_doubt.extend(summary.is_none_or(|it| !it.revoked).then_some(session));
            }
            _ => revoked.push(session),
        }
    }
    // Sixteen hexadecimal digits may be one vehicle's name and another's id.
    ensure!(
        name.as_session().is_none() && in_doubt.is_empty() && !revoked.is_empty(),
        Refusal::AmbiguousName(sessions)
    );
    for &session in &revoked {
        changes.revoke(group, session)?;
    }
    changes.confirm(group, &format!("the revocation of {name}"), REPEAT)?;
    for session in revoked {
        println!("revoked {name} (session {session}): no more of its reports will be saved");
    }
    Ok(())
}

fn is_homeless(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(api::Error::Refused(Refusal::NoSuchShard(_)))
    )
}

fn advise_a_block(error: anyhow::Error) -> anyhow::Error {
    match is_homeless(&error) {
        true => anyhow!(
            "{error} To keep it out when that site is added again, repeat this with its name and --unregistered"
        ),
        false => error,
    }
}

/// A block goes by the hash alone.
fn ensure_no_other_has_the_hash(
    group: &mut Group,
    paths: &Paths,
    name: &Name,
) -> anyhow::Result<()> {
    let refusal = |holder| {
        anyhow!(
            "{name} has the hash of another vehicle's name, so to block it would revoke that vehicle, which is session \
             {holder}. If {name} has been enrolled, revoke it by its session id"
        )
    };
    let session = SessionId::of_name(Prefix(0), name.as_str());
    if paths.ledger().exists() {
        let listed = authority::read_ledger(&paths.ledger())?;
        let is_other =
            |it: &&Registration| it.session.is_named(name.as_str()) && it.name != name.as_str();
        if let Some(other) = listed.iter().find(is_other) {
            return Err(refusal(other.session));
        }
    }
    // A look-up passes over one that is at a later choice of id, and has never been registered.
    for root in group.latest_directory()?.layout.roots() {
        let [_, later @ ..] = SessionId::new(root.prefix(), session.0).choices();
        for session in later {
            let seen = group.summary_if_known(session)?;
            ensure!(
                seen.is_none_or(|it| it.revoked || it.name.is_some()),
                only_a_hash_says(session, name)
            );
        }
    }
    // The check covers every prefix, and looks at no key.
    let vehicle = Registration {
        name: name.to_string(),
        session,
        public_key: PublicKey([9; 32]),
    };
    let checked = check_names_are_free(group, &[vehicle]);
    checked.map_err(|error| match error.downcast_ref() {
        Some(Refusal::NameTaken { holder, .. } | Refusal::HashTaken { holder, .. }) => {
            refusal(*holder)
        }
        _ => error,
    })
}

/// A name gives all of a session's id but its prefix, and which of its choices it took.
fn revoke_under_every_prefix(
    group: &mut Group,
    name: &Name,
    changes: &mut Unconfirmed,
) -> anyhow::Result<()> {
    for root in group.latest_directory()?.layout.roots() {
        let [first, later @ ..] = SessionId::of_name(root.prefix(), name.as_str()).choices();
        changes.revoke(group, first)?;
        for session in later {
            match group.summary_if_known(session)? {
                Some(it) if it.revoked || it.name.as_ref().is_some_and(|its| its != name) => {}
                Some(it) if it.name.is_none() => bail!(only_a_hash_says(session, name)),
                _ => changes.revoke(group, session)?,
            }
        }
    }
    Ok(())
}
