//! Gives each new site a shard of its own. `directory`'s `prefixes` says why it takes these steps.
//!
//! Each step starts from what the group shows, so the command can be interrupted and repeated.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use api::{Client, KeyRecord, PublicDirectory, Refusal};
use authority::Authority;
use directory::{Layout, LayoutError, PrefixClaim, PrefixClaims, Region, Site, SiteId};
use wire::Prefix;

use crate::group::{Group, PROBE_TIMEOUT};

/// A log starts in a second or two, and news of a claim reaches every server in about as long.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The sites of `region` that have servers, and for which neither the founding nor a confirmed claim has made a root.
pub fn without_a_shard(
    founding: &Layout,
    layout: &Layout,
    claims: &PrefixClaims,
    region: &Region,
) -> BTreeSet<SiteId> {
    let staying = layout.servers().filter(|(_, it)| !it.draining);
    let mut sites = BTreeSet::from_iter(staying.map(|(_, it)| it.site));
    sites.retain(|&site| {
        layout.region_of(site) == region
            && !(founding.roots()).any(|it| founding.shards[&it].placement.home == site)
            && !claims.iter().any(|it| it.is_confirmed && it.home == site)
    });
    sites
}

/// The prefix that `site` had before it was lost, if that has yet to be given back.
pub fn prefix_kept_for(
    authority: &Authority,
    site: Option<&Site>,
    claims: &PrefixClaims,
) -> anyhow::Result<Option<Prefix>> {
    let mut lost = authority.lost_prefixes()?.into_iter();
    let kept = lost.find(|(prefix, it)| it.is_for(site) && claims.awaits_its_site(*prefix));
    Ok(kept.map(|(prefix, _)| prefix))
}

/// With `is_starting`, servers that are not running yet are waited for.
pub fn add_shard(
    authority: &mut Authority,
    group: &mut Group,
    site: SiteId,
    is_starting: bool,
) -> anyhow::Result<PrefixClaim> {
    let seen = reserve_forgotten_prefixes(authority, group)?;
    let waits_until = Instant::now() + STEP_TIMEOUT / 2;
    let reserved = prefix_kept_for(
        authority,
        seen.layout.sites.get(&site),
        &seen.signed.prefixes,
    )?;
    let start = |server: &Client| match reserved {
        Some(prefix) => server.return_prefix(site, prefix),
        None => server.add_root(site),
    };
    let claim = repeat("its log did not start", || {
        let started = group.ask(|server| match start(server) {
            Err(api::Error::Refused(Refusal::Layout(LayoutError::NoPlaceForShard(_))))
                if is_starting && Instant::now() < waits_until =>
            {
                Ok(None)
            }
            progress => progress?.is_done().then(|| server.directory()).transpose(),
        })?;
        Ok(started.and_then(|it| {
            let root = it.layout.root_added_for(site, &it.signed.prefixes)?;
            it.layout.claim_for(root)
        }))
    })?;
    ensure!(
        claim.home == site,
        "the group offered a shard of another site"
    );
    confirm(authority, group, claim)
}

/// Keeps each prefix that an unsafe recovery has forgotten for the site that had it, whose vehicles still have their
/// sessions. That site's next shard then knows that it lacks their reports. Returns the directory as it is afterwards.
fn reserve_forgotten_prefixes(
    authority: &Authority,
    group: &mut Group,
) -> anyhow::Result<PublicDirectory> {
    let seen = group.latest_directory()?;
    let (layout, claims) = (&seen.layout, &seen.signed.prefixes);
    let is_forgotten = |it: &&PrefixClaim| {
        layout.unsafe_recoveries.count > 0
            && layout.may_yet_add(it.prefix)
            && claims.confirmed(it.prefix).is_none()
    };
    let on_record = authority.prefixes_beside(claims);
    let forgotten = Vec::from_iter(on_record.iter().filter(is_forgotten));
    if forgotten.is_empty() {
        return Ok(seen);
    }
    let sites = BTreeMap::from_iter(authority.plan().numbered_sites());
    for claim in &forgotten {
        reserve(
            authority,
            group,
            claim.prefix,
            sites.get(&claim.home).copied(),
        )?;
    }
    repeat("the servers did not hear of a reserved number", || {
        let seen = group.latest_directory()?;
        let has_all = (forgotten.iter()).all(|it| seen.signed.prefixes.is_reserved(it.prefix));
        Ok(has_all.then_some(seen))
    })
}

fn reserve(
    authority: &Authority,
    group: &mut Group,
    prefix: Prefix,
    site: Option<&Site>,
) -> anyhow::Result<()> {
    // The record comes first, since nothing else could give the prefix back.
    authority.note_lost_prefix(prefix, site.cloned())?;
    let (root, name) = (prefix.root(), site.map_or("its site", |it| &it.name));
    record(authority, group, PrefixClaim::reservation(prefix)).with_context(|| {
        format!(
            "an unsafe recovery forgot shard {root}, and its number could not be kept for {name}; if any server runs an \
             earlier release, upgrade it"
        )
    })?;
    println!(
        "an unsafe recovery forgot shard {root}, so its reports are lost, and only {name} gets that number again"
    );
    Ok(())
}

/// The claims that an interrupted `add` has left, whether or not their sites still have servers.
pub fn unconfirmed(layout: &Layout, claims: &PrefixClaims) -> Vec<PrefixClaim> {
    let is_unfinished = |claim: &&PrefixClaim| {
        let listed = layout.claim_for(claim.prefix.root());
        listed.is_some_and(|it| it.log_number == claim.log_number)
            && claims.confirmed(claim.prefix).is_none()
            && !claims.has_rival_of(claim)
    };
    claims.iter().filter(is_unfinished).copied().collect()
}

pub fn confirm(
    authority: &mut Authority,
    group: &mut Group,
    claim: PrefixClaim,
) -> anyhow::Result<PrefixClaim> {
    let lost = authority.lost_prefixes()?.remove(&claim.prefix);
    let seen = group.latest_directory()?;
    let home = seen.layout.sites.get(&claim.home);
    ensure!(
        lost.as_ref()
            .map_or(!seen.signed.prefixes.is_reserved(claim.prefix), |it| it
                .is_for(home)),
        "shard {} was lost in a restore, and the records here do not give it to this site; use the authority's \
         folder that the restore was run with",
        claim.prefix.root()
    );
    // With no store, only the list has what a forgotten site had ended.
    let listed = (lost.as_ref()).map(|_| authority.paths().endings().of_group(seen.group));
    let listed = listed.transpose()?.into_iter().flatten().map(|it| it.key);
    let mut keys = lost.map_or(Vec::new(), |it| it.keys);
    keys.extend(listed.filter(|it| it.session.prefix() == claim.prefix));
    if let Some(ended) = crate::archiving::recall_ended_keys(group, &seen, &claim)? {
        keys.extend(ended);
        // The forgotten site was added from another copy of the authority's folder.
        if !seen.signed.prefixes.is_reserved(claim.prefix) {
            reserve(authority, group, claim.prefix, home)?;
        }
    }
    keys.sort_by_key(|it| it.key_serial);
    let confirmed = publish(authority, group, claim)?;
    // Those keys are older than a block that was made while the site was lost, and must not end it.
    let latest = BTreeMap::from_iter(keys.iter().map(|it| (it.session, it.clone())));
    for first in seen.blocked_names.sessions_under(claim.prefix) {
        let has_its_hash = |it: &&KeyRecord| match &it.name {
            Some(name) => first.choice_for(name.as_str()) == Some(0),
            None => it.session == first,
        };
        let records = first.choices().into_iter().filter_map(|it| latest.get(&it));
        for record in records.filter(has_its_hash).filter(|it| !it.revoked) {
            let session = record.session;
            println!(
                "session {session} is revoked, since its name has been blocked; `wrenfield enroll --replace` ends that"
            );
            keys.push(KeyRecord {
                revoked: true,
                ..record.clone()
            });
        }
    }
    // It serves nobody until it is confirmed, so no key that had been ended is ever let in.
    for keys in keys.chunks(KeyRecord::MAX_IN_A_CALL) {
        repeat("it did not take its vehicles' keys", || {
            let progress = group.ask(|server| server.reinstate(keys))?;
            Ok(progress.is_done().then_some(()))
        })?;
    }
    // Waiting for this to spread too means that few servers will have to be told of it by a refusal.
    publish(authority, group, confirmed)?;
    let signed = authority.sign(confirmed);
    authority.note_prefixes(&[signed].into_iter().collect())?;
    Ok(confirmed)
}

/// Signs `claim`, waits until enough servers hold it, and returns the confirmation that this allows.
fn publish(
    authority: &Authority,
    group: &mut Group,
    claim: PrefixClaim,
) -> anyhow::Result<PrefixClaim> {
    record(authority, group, claim)?;
    // The record here may be old, and one server may be lying, so each server that any of them names is counted.
    let mut servers = authority.plan().members_in_service()?;
    repeat(
        "it needs over two thirds of the servers to be running, and all that hold one of the region's earlier shards; start or `remove` those that `wrenfield status` names",
        || {
            let answers = group.at_each(&servers, |it| {
                Client::directory(&it.with_timeout(PROBE_TIMEOUT))
            });
            let seen = answers
                .iter()
                .filter_map(|(id, it)| Some((*id, it.as_ref().ok()?)));
            let is_witnessed =
                claim.is_witnessed(seen.map(|(id, it)| (id, &it.layout, &it.signed.prefixes)));
            let answers = Vec::from_iter(answers.into_values().flatten());
            let asked = BTreeSet::from_iter(servers.keys().copied());
            let layouts = answers.iter().map(|it| &it.layout);
            let named = layouts
                .flat_map(Layout::servers)
                .map(|(id, it)| (id, it.clone()));
            servers = BTreeMap::from_iter(named.chain(servers.clone()));
            // It may have been removed from another machine. Or a restore has undone its `add`, and it hears nothing.
            let is_removed =
                |id| orders::belief::most(&answers, |it| it.layout.removed.contains(&id));
            let is_listed = |id| answers.iter().any(|it| it.layout.members.contains_key(&id));
            if !answers.is_empty() {
                servers.retain(|id, _| is_listed(*id) && !is_removed(*id));
            }
            // Only servers that the root key has certified can answer, and a lie of theirs is no worse unsigned.
            let seen = answers.into_iter().map(|it| it.signed.prefixes);
            let seen = Vec::from_iter(seen.filter(|it| !claim.is_confirmed || it.contains(&claim)));
            Ok(claim
                .confirm(&seen, servers.len())
                .filter(|_| is_witnessed && asked.iter().eq(servers.keys())))
        },
    )
}

fn record(authority: &Authority, group: &mut Group, claim: PrefixClaim) -> anyhow::Result<()> {
    let signed = authority.sign(claim);
    repeat("the control group did not record it", || {
        let progress = group.ask(|server| server.claim_prefix(&signed))?;
        Ok(progress.is_done().then_some(()))
    })
}

fn repeat<T>(
    or_else: &'static str,
    mut step: impl FnMut() -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        match step()? {
            None if Instant::now() < deadline => thread::sleep(RETRY_AFTER),
            outcome => return outcome.context(or_else),
        }
    }
}
