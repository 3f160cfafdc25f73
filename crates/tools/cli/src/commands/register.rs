//! `register`: tells the group of vehicles that were enrolled away from it.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use api::{Refusal, RegisterQuery, Registration};
use authority::{Delegate, Paths};
use directory::{LayoutError, LogId};

use crate::{
    blocks,
    group::{Group, Target},
    text::{self, count},
};

/// Tell the group of vehicles that were enrolled while it could not be reached. It is safe to repeat
///
/// They cannot report until it is done, unless `enroll` was given --only-ledger. Even then, their reports have no name in the feed.
#[derive(clap::Args)]
pub struct Register {
    /// A copy of the list of vehicles, which holds no secrets [default: the authority's, or the enroller's]
    file: Option<PathBuf>,
    /// Let them have names that revoked sessions have, to settle a name that was given to two
    // It gives a contested name to one session. The gain was not measured. Off by default, since a name could otherwise
    // pass to another vehicle by mistake. Turn it on after revoking the session that should not have it. See
    // journal/bug-070-one-name-had-two-sessions.md.
    #[arg(long)]
    over_revoked: bool,
    #[command(flatten)]
    target: Target,
}

impl Register {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        group.avoid_the_removed()?;
        let delegate = Delegate::open(&self.target.credentials(paths))?;
        let ledger = self
            .file
            .or(delegate.map(|it| it.ledger()))
            .unwrap_or_else(|| paths.ledger());
        let vehicles = authority::read_ledger(&ledger)?;
        let registered = count(vehicles.len(), "vehicle");
        let query = RegisterQuery {
            over_revoked: self.over_revoked,
            ..Default::default()
        };
        let [blocked, blocked_before] = blocked_among(&mut group, &vehicles)?;
        if !blocked_before.is_empty() {
            eprintln!("note: {}", about_a_block(&blocked_before));
        }
        let provisional = authority::read_provisional_keys(&ledger)?;
        let refused = register_listed(&mut group, vehicles, &provisional, query)?;
        let refused = without_the_replaced(&mut group, &ledger, refused)?;
        let mut outcome = ensure_none(&refused).with_context(|| {
            format!(
                "the rest are registered; delete these from {}, unless their site is to be added again",
                ledger.display()
            )
        });
        if !blocked.is_empty() {
            let why = about_a_block(&blocked) + ". Repeating this will give only a note";
            outcome = match outcome {
                Ok(()) => Err(anyhow!("registered {registered}, but {why}")),
                Err(error) => Err(error.context(why)),
            };
        }
        outcome?;
        println!("registered {registered}");
        Ok(())
    }
}

/// A list knows nothing of keys that were replaced from another folder, or by a workshop.
/// But if it has counted as many as the group, it may be the group that has lost one.
fn without_the_replaced(
    group: &mut Group,
    ledger: &Path,
    mut refused: Vec<Refused>,
) -> anyhow::Result<Vec<Refused>> {
    if refused.is_empty() {
        return Ok(refused);
    }
    let listed = authority::read_key_replacements(ledger)?;
    let replaced = refused.extract_if(.., |(it, why)| {
        let is_later = |seen: api::Summary| {
            seen.name.is_some_and(|name| name.as_str() == it.name)
                && (listed.get(&it.session)).is_some_and(|count| *count < seen.key_replacements)
        };
        matches!(why, Refusal::SessionTaken(_))
            && (group.summary_if_known(it.session)).is_ok_and(|it| it.is_some_and(is_later))
    });
    let replaced = Vec::from_iter(replaced.map(|(it, _)| it.name));
    if !replaced.is_empty() {
        eprintln!(
            "note: these are registered already, and have since been given new keys, so the keys in this list do not work: {}",
            text::list(&replaced)
        );
    }
    Ok(refused)
}

fn about_a_block(names: &[String]) -> String {
    format!(
        "`revoke --unregistered` has blocked {}, so no report will be saved with those credentials. Unless that was \
         meant, end the block with `wrenfield enroll NAME --replace`",
        text::list(names)
    )
}

/// Those that are yet to be registered, and those that have been. A block may be meant, so only the first are an error.
/// But the run that registered the others may have been killed before it could tell of them.
fn blocked_among(group: &mut Group, vehicles: &[Registration]) -> anyhow::Result<[Vec<String>; 2]> {
    let (directory, mut names) = (group.latest_directory()?, [vec![], vec![]]);
    let at_shards = blocks::at_shards(group, &directory, vehicles)?;
    for it in vehicles {
        if at_shards.contains(&it.session) {
            names[0].push(it.name.clone());
        } else if blocks::is_listed(&directory, it)
            && let Some(seen) = group.summary_if_known(it.session)?
            && seen.revoked
            && (seen.name.is_none() || seen.key_replacements == 0)
        {
            names[usize::from(seen.name.is_some())].push(it.name.clone());
        }
    }
    Ok(names)
}

/// An enrolment is offline, and succeeds with a note, only if no server answers it at all. Once one `has_answered`,
/// every vehicle must be registered.
pub fn register_unless_offline(
    group: anyhow::Result<Group>,
    has_answered: bool,
    vehicles: Vec<Registration>,
    query: RegisterQuery,
) -> anyhow::Result<()> {
    let reached = group.and_then(|mut group| match has_answered {
        true => Ok(group),
        false => group.ask(api::Client::directory).map(|_| group),
    });
    let mut group = match reached {
        Ok(group) => group,
        Err(error) => {
            eprintln!(
                "note: the group has not been told, so run `wrenfield register` later: {error:#}"
            );
            return Ok(());
        }
    };
    let refused = register_all_that_may_be(&mut group, vehicles, query).context(
        "all are enrolled, but some may not be registered; keep their credentials, and run `wrenfield register`",
    )?;
    ensure_none(&refused).context(TAKEN_MEANWHILE)
}

/// For vehicles that were enrolled just now, and whose names the group turns out to have given to others.
pub const TAKEN_MEANWHILE: &str = "these names were taken meanwhile, so do not use their credentials, and delete \
     their lines from vehicles.csv; any others are registered";

/// A vehicle that the group will not register, and why.
pub type Refused = (Registration, Refusal);

pub fn ensure_none(refused: &[Refused]) -> anyhow::Result<()> {
    let lines = refused
        .iter()
        .map(|(it, why)| format!("{}: {why}", it.name));
    ensure!(refused.is_empty(), "{}", Vec::from_iter(lines).join("\n"));
    Ok(())
}

/// A vehicle with a `provisional` key cannot have reported. So if its session has been used, that was by another vehicle.
pub fn register_listed(
    group: &mut Group,
    mut vehicles: Vec<Registration>,
    provisional: &HashSet<[u8; 32]>,
    query: RegisterQuery,
) -> anyhow::Result<Vec<Refused>> {
    let new = vehicles.extract_if(.., |it| provisional.contains(&it.public_key.0));
    let as_new = RegisterQuery {
        provisional: true,
        ..Default::default()
    };
    let new = new.collect();
    // These go first, since they may be in the field.
    let mut refused = register_all_that_have_shards(group, vehicles, query)?;
    let mut new = register_all_that_have_shards(group, new, as_new)?;
    let has_namesake = |it: &mut Refused| matches!(it.1, Refusal::NameTaken { wanted, holder } if wanted != holder);
    let again = new.extract_if(.., |it| query.over_revoked && has_namesake(it));
    let again = again.map(|it| it.0).collect();
    refused.extend(register_all_that_have_shards(group, again, query)?);
    Ok([refused, new].concat())
}

/// Also passes over the vehicles of shards that the group does not have, as after a restore has lost their site.
fn register_all_that_have_shards(
    group: &mut Group,
    mut vehicles: Vec<Registration>,
    query: RegisterQuery,
) -> anyhow::Result<Vec<Refused>> {
    let mut homeless = Vec::new();
    loop {
        let error = match register_all_that_may_be(group, vehicles.clone(), query) {
            Ok(refused) => return Ok([refused, homeless].concat()),
            Err(error) => error,
        };
        match error.downcast_ref() {
            Some(api::Error::Refused(Refusal::NoSuchShard(session)))
                if vehicles.iter().any(|it| it.session == *session) =>
            {
                let lost = vehicles.extract_if(.., |it| it.session.prefix() == session.prefix());
                homeless.extend(lost.map(|it| (it.clone(), Refusal::NoSuchShard(it.session))));
            }
            _ => return Err(error),
        }
    }
}

/// Passes over those whose names or sessions are taken, and returns them.
pub fn register_all_that_may_be(
    group: &mut Group,
    mut vehicles: Vec<Registration>,
    query: RegisterQuery,
) -> anyhow::Result<Vec<Refused>> {
    // In this order a call concerns one shard, or very few.
    vehicles.sort_unstable_by_key(|vehicle| vehicle.session);
    let mut refused = Vec::new();
    for mut some in vehicles
        .chunks(Registration::MAX_IN_A_CALL)
        .map(<[_]>::to_vec)
    {
        while !some.is_empty()
            && let Some((place, why)) = first_refused(group, &some, query)?
        {
            refused.push((some.remove(place), why));
        }
    }
    Ok(refused)
}

/// Fails if the group has a vehicle with one of these names, or with the hash of one.
pub fn check_names_are_free(group: &mut Group, vehicles: &[Registration]) -> anyhow::Result<()> {
    let query = RegisterQuery {
        dry_run: true,
        ..Default::default()
    };
    for some in vehicles.chunks(Registration::MAX_IN_A_CALL) {
        if let Some((place, why)) = first_refused(group, some, query)? {
            let name = &some[place].name;
            return Err(why).context(format!(
                "{name} is already enrolled, or has the hash of a name that is"
            ));
        }
    }
    Ok(())
}

/// `None` if the call was done for all of them.
fn first_refused(
    group: &mut Group,
    vehicles: &[Registration],
    query: RegisterQuery,
) -> anyhow::Result<Option<(usize, Refusal)>> {
    let error = match group.ask(|server| server.register_with(vehicles, query)) {
        Ok(progress) if progress.is_done() => return Ok(None),
        Ok(progress) => bail!("{} did not answer", text::logs(&progress.waiting_for)),
        Err(error) => error,
    };
    if let Some(api::Error::Refused(why)) = error.downcast_ref()
        && let Refusal::SessionTaken(session)
        | Refusal::NameTaken {
            wanted: session, ..
        }
        | Refusal::HashTaken {
            wanted: session, ..
        } = why
        && let Some(place) = vehicles.iter().position(|it| it.session == *session)
    {
        return Ok(Some((place, why.clone())));
    }
    if let Some(api::Error::Refused(why)) = error.downcast_ref()
        && let Refusal::Layout(LayoutError::GivenUp(LogId::Shard(lost))) = why
    {
        let layout = group.ask(api::Client::directory)?.layout;
        let is_lost = |it: &Registration| layout.shard_of(it.session) == Some(*lost);
        if let Some(place) = vehicles.iter().position(is_lost) {
            return Ok(Some((place, why.clone())));
        }
    }
    Err(error)
}
