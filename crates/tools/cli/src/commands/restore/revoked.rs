//! The operator's list of the vehicles that were revoked after the sources were made.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, ensure};
use authority::{Name, Paths};
use directory::{Directory, Site};
use wire::{Prefix, SessionId, ShardId};

use super::{Restore, survey::Survey};
use crate::text;

pub(super) fn by_other_sources(
    old_dir: &Path,
    survey: &Survey,
) -> anyhow::Result<BTreeSet<SessionId>> {
    let bases = survey.shards.values().map(|it| (&it.backup, &it.refill));
    let outnumbered = (bases.clone().flat_map(|it| it.1)).flat_map(|it| &it.outnumbered);
    let mut made = BTreeMap::from_iter(outnumbered.map(|it| (it.0.session, Vec::new())));
    let ledger = Paths::new(old_dir).ledger();
    if !made.is_empty() && ledger.exists() {
        for it in authority::read_every_key(&ledger)? {
            if let Some(keys) = made.get_mut(&it.session) {
                keys.push(wire::Fingerprint::of(it.session, it.public_key));
            }
        }
    }
    let mut revoked = restore::sessions_to_revoke(bases, |it| made[&it].clone());
    let listed = (survey.endings.iter()).filter(|it| it.group == survey.record.id);
    revoked.extend(restore::ended_without_a_source(survey.backups(), listed));
    Ok(revoked)
}

/// The sessions of --revoked. A name that no source knows is blocked in `founding`, as by `revoke --unregistered`.
pub(super) fn sessions(
    args: &Restore,
    old_dir: &Path,
    survey: &Survey,
    added: &BTreeMap<ShardId, Site>,
    founding: &mut Directory,
) -> anyhow::Result<BTreeSet<SessionId>> {
    let layout = &survey.record.layout;
    let Some(file) = &args.revoked else {
        let is_known = |it: &ShardId| {
            layout
                .ancestry(*it)
                .any(|it| survey.backed_up.contains(&it))
        };
        let open = layout.open_shards().chain(added.keys().copied());
        let unknown = BTreeSet::from_iter(open.filter(|it| !is_known(it)));
        ensure!(
            unknown.is_empty() || survey.disks.is_empty() || args.rehearse,
            "no backup in an archive says which vehicles of shards {} were revoked or given a new key after these disks were \
             last used, and the group would accept those again. List them in a file and give it as --revoked, or give \
             /dev/null if there are none. Afterwards, repeat any later erasure",
            text::list(&unknown)
        );
        return Ok(BTreeSet::new());
    };
    let words =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    let known = survey
        .backups()
        .filter_map(|it| server::sessions_at(&it.checkpoint))
        .flatten();
    let names = BTreeMap::from_iter(known.map(|(session, it)| (session, it.name)));
    let roots = layout.roots().chain(added.keys().copied());
    let prefixes = BTreeSet::from_iter(roots.map(ShardId::prefix));
    let mut revoked = BTreeSet::new();
    for word in words.trim_start_matches('\u{feff}').split_whitespace() {
        let name: Name = word
            .parse()
            .with_context(|| format!("cannot revoke {word:?}"))?;
        let name_of = |it: &SessionId| names.get(it)?.as_ref().map(|it| it.to_string());
        let first_choices = Vec::from_iter(prefixes.iter().map(|it| SessionId::of_name(*it, word)));
        let choices = first_choices.iter().flat_map(|it| it.choices());
        let mut found =
            Vec::from_iter(choices.filter(|it| name_of(it).is_some_and(|it| it == word)));
        found.extend(Paths::new(old_dir).look_up(&name)?);
        // Sixteen hexadecimal digits may be a name too, so they are taken both ways.
        revoked.extend(found.iter().copied().chain(name.as_session()));
        if !found.is_empty() || name.as_session().is_some_and(|it| names.contains_key(&it)) {
            continue;
        }
        ensure!(
            first_choices.iter().all(|it| name_of(it).is_none()),
            "no source knows {name}, and to block it would revoke another vehicle, whose name has its hash. Give its session id"
        );
        println!("blocking {name}, which no source knows of");
        revoked.extend(first_choices);
        for session in [SessionId::of_name(Prefix(0), word)]
            .into_iter()
            .chain(name.as_session())
        {
            let is_listed = founding
                .blocked_names
                .insert(SessionId::new(Prefix(0), session.0).0);
            if !is_listed {
                eprintln!(
                    "too many names are blocked, so a site that is added later would accept {name}"
                );
            }
        }
    }
    Ok(revoked)
}
