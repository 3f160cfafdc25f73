//! Holds the copies of the disks against the authority's folder, which has gone on changing since they were taken.

use std::collections::BTreeSet;

use anyhow::ensure;
use api::{Client, Credentials, Revoked};
use authority::{Authority, Paths};
use directory::CredentialList;
use server::Backup;

use super::Restore;
use crate::{
    group::Group,
    harm,
    survey::{self, Survey},
    text,
};

/// Reaches the group, unless telling it what the folder has ended would leave it shut for good.
pub(super) fn reach(
    args: &Restore,
    authority: &mut Authority,
    paths: &Paths,
) -> anyhow::Result<Group> {
    if let Some(ids) = &args.reinstate {
        survey::reinstate(authority, ids, &args.consent)?;
    }
    let (mut group, records) = (args.target.connect(paths)?, authority.credentials()?);
    if group.ask(Client::directory).is_err() {
        // Our own key may be later than the copies.
        let ours = Credentials::load(&args.target.credentials(paths))?;
        let record = records
            .get(ours.identity())
            .map(|it| authority.sign(it.clone()));
        let record = CredentialList::from(Vec::from_iter(record));
        let servers = authority.plan().members_in_service()?;
        survey::ask_each(&group, &servers, |server| server.publish(&record));
    }
    let survey = Survey::take(authority, &mut group).map_err(|error| {
        let retired = Vec::from_iter(authority.plan().retired());
        match survey::or_a_new_admin(error) {
            error if retired.is_empty() => error,
            error => error.context(format!(
                "cannot reach the copies; if they are of {}, which the records here have as removed, give those as --reinstate",
                text::servers(&retired)
            )),
        }
    })?;
    match authority.check_root(&survey.statements()) {
        // The restore tells the copies of a roll that they lack.
        Err(authority::Error::RollUnfinished) => {}
        checked => checked?,
    }
    survey.keep_from_the_removed(authority, &mut group)?;
    let removed = survey.removals(authority, "restore --in-place")?;
    let servers = survey
        .latest()
        .layout
        .servers()
        .filter(|(id, _)| !removed.contains(id));
    let servers = servers.map(|(id, it)| (id, it.clone())).collect();
    let trusting = group.refusing_only(Default::default());
    // Either side may have the later record of a key.
    let records = authority.sign_again(&survey.statements(), false)?.0;
    let refused = harm::refused_by(&records.credentials, &trusting, &servers);
    ensure!(
        refused.is_empty(),
        "the keys that {} run with have been ended since the copies were taken. Nothing was changed. Restart each with \
         its latest key.pem and cert.pem, or with new ones from `wrenfield credential issue server ID`, and run this again",
        text::servers(&refused)
    );
    Ok(group)
}

/// The folder may be older than the `backups`, whose records the restore publishes. They are kept in the folder, so that
/// a key which is issued from it outranks them. Returns whether any was news, after which the group must be
/// [reached](reach) again.
pub(super) fn note_keys<'a>(
    args: &Restore,
    authority: &Authority,
    paths: &Paths,
    backups: impl Iterator<Item = &'a Backup>,
) -> anyhow::Result<bool> {
    let known = authority.credentials()?;
    let mut records = known.clone();
    for backup in backups {
        records.merge(&authority.verified(&backup.group.signed).credentials);
    }
    authority.note_credentials(&records)?;
    let ours = Credentials::load(&args.target.credentials(paths))?;
    ensure!(
        !Revoked::from(&records).refuses(ours.holder()),
        "the key that this runs with, {}, has been ended since the copies were taken. The group was not changed. Run \
         `wrenfield credential issue admin NAME` with a name that has never been used, and repeat this with its folder \
         as --credentials",
        ours.identity()
    );
    Ok(records != known)
}

/// Servers may have been added and removed away from the root key, and only the `latest` backup then knows of that.
/// Returns whether there was a removal among them, after which the group must be [reached](reach) again.
pub(super) fn note_servers(
    args: &Restore,
    authority: &mut Authority,
    latest: &Backup,
) -> anyhow::Result<bool> {
    let layout = &latest.group.layout;
    authority.servers().spend(layout.members.keys().copied())?;
    let known = BTreeSet::from_iter(authority.plan().retired());
    let news = &(&layout.removed - &known) - &args.reinstate.clone().unwrap_or_default();
    for &id in &news {
        authority.servers().retire(id)?;
    }
    Ok(!news.is_empty())
}
