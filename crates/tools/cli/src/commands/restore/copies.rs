//! Holds the copies of the disks against the authority's folder, which has gone on changing since they were taken.

use std::{collections::BTreeSet, time::Duration};

use anyhow::ensure;
use api::{Client, Credentials, GroupStatus, Health, PublicDirectory, Revoked, Rollback};
use authority::{Authority, Paths};
use directory::{CredentialList, Statements};
use server::Backup;

use super::Restore;
use crate::{
    group::Group,
    harm,
    overview::Overview,
    survey::{self, Survey},
    text,
    waiting::{Look, Waiting},
};

/// Servers that have just started take a few seconds to find that they are on copies.
const SIGN_TIMEOUT: Duration = Duration::from_secs(30);

/// [Reaches](reach) the servers of a rehearsal. A copy of the folder lists the real servers' addresses, and so do the
/// copies of the disks, so whoever answers must first show that it is not the running group.
pub(super) fn reach_spares(
    args: &Restore,
    authority: &mut Authority,
    paths: &Paths,
) -> anyhow::Result<Group> {
    // This publishes no key, as `reach` may.
    if let Ok(Some(mut group)) = survey::look(&args.target, paths, &paths.root_key()) {
        check_are_copies(authority, &mut group)?;
        return reach(args, authority, paths);
    }
    let mut group = reach(args, authority, paths)?;
    check_are_copies(authority, &mut group)?;
    Ok(group)
}

fn check_are_copies(authority: &Authority, group: &mut Group) -> anyhow::Result<()> {
    let ask = |server: &Client| Ok((server.directory()?, server.health()?));
    let show_it = |answers: &[(PublicDirectory, Health)], statuses: &[GroupStatus]| {
        let most = |count| 2 * count > answers.len();
        let signed = answers.iter().map(|it| authority.verified(&it.0.signed));
        match Overview::sign_that_needs_a_restore(statuses) {
            _ if most(signed.filter(|it| it.is_still_a_copy()).count()) => true,
            // A real server's status may pass on the word of a spare machine that has reached it.
            Some(Rollback::CopiedDisk) => {
                most(answers.iter().filter(|it| it.1 == Health::NoTime).count())
            }
            sign => sign.is_some(),
        }
    };
    let are_copies = Waiting::up_to(SIGN_TIMEOUT).until_clear(|| {
        group.move_on();
        let (first, status) = group.ask(|it| Ok((ask(it)?, it.status()?)))?;
        authority.check_group(first.0.group)?;
        // With --api, other servers may answer at the addresses that are listed.
        let members = first.0.layout.servers().map(|(id, it)| (id, it.clone()));
        let members = members.collect();
        let listed = survey::ask_each(group, &members, ask);
        let listed = Vec::from_iter(listed.into_values());
        let seen = show_it(&[first], &[status])
            && (listed.is_empty() || show_it(&listed, &group.statuses(&members)));
        Ok(Look {
            seen,
            obstacle: (!seen).then(|| "for the servers to show that they are on copies".into()),
            age_of_evidence: Duration::ZERO,
        })
    })?;
    ensure!(
        are_copies,
        "the servers that answer show no sign of being on copies, so they may be the running group, which a rehearsal \
         would take out of service. Nothing was changed. Give the spare machines the real ones' addresses, in a network \
         that is cut off from the real group, and run this from inside it. If that is so already, and their disks are \
         snapshots, stop every spare server, run `cp origin new && mv new origin` in its data directory, and boot them \
         all afresh"
    );
    Ok(())
}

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
    let records = authority.sign_again(&survey.statements(), args.stolen)?.0;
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
    copies: &Statements,
    backups: impl Iterator<Item = &'a Backup>,
) -> anyhow::Result<bool> {
    let known = authority.credentials()?;
    let note = |seen: &[Statements]| {
        let (signed, foreign) = authority.sign_again(seen, args.stolen)?;
        args.settle(&foreign)?;
        authority.note_credentials(&signed.credentials)?;
        anyhow::Ok(signed.credentials)
    };
    // Each side is asked about apart, since together a later root's records would hide an earlier one's.
    let mut records = note(&Vec::from_iter(backups.map(|it| it.group.signed.clone())))?;
    if copies.root_number() < authority.root_number() {
        records = note(std::slice::from_ref(copies))?;
    }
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
