//! What only the archive, or the authority's folder, may know once most servers are lost.

use anyhow::{bail, ensure};
use api::{ArchiveProbe, GroupStatus, KeyRecord, ProbeStep, PublicDirectory};
use authority::Paths;
use directory::{GroupVersion, PrefixClaim, Region, ServerId};

use super::{
    await_leaders,
    ownership::ask_any,
    trail::{Trail, Used},
    with_history,
};
use crate::{consent::Consent, group::Group};

/// Gives the group the records of credentials in its backups. Those count for nothing once their root has been replaced.
///
/// A store that cannot be read must not hold up the roll of a group that can have forgotten nothing.
pub fn recall_credentials(
    group: &mut Group,
    paths: &Paths,
    seen: &PublicDirectory,
    has_heard_all: bool,
    consent: &Consent,
) -> anyhow::Result<()> {
    let mut unread = Vec::new();
    for Trail { region, stores, .. } in Trail::of_each_region(group, paths, seen)? {
        for Used { url, backed_up } in stores {
            let mut failure = backed_up.as_ref().err().cloned();
            for shard in backed_up.unwrap_or_default() {
                let probe = ArchiveProbe {
                    url: url.clone(),
                    token: 0,
                    step: ProbeStep::Recall { shard },
                };
                match ask_any(group, &seen.layout, &region, &probe).map(|it| it.credentials) {
                    Ok(None) => {}
                    Ok(Some(records)) => _ = group.ask(|server| server.publish(&records))?,
                    Err(why) => {
                        failure = Some(why);
                        break;
                    }
                }
            }
            unread.extend(failure.map(|why| (url, why)));
        }
    }
    let is_intact = has_heard_all && !seen.has_lost_a_history() && seen.signed.recovery.is_none();
    // Servers that have lost their disks still answer, but elect nobody.
    if unread.is_empty() || is_intact && await_leaders(group).is_ok() {
        return Ok(());
    }
    unread.iter().try_for_each(|(url, why)| {
        consent.ask(&format!(
            "The backups in {} cannot be read: {why}. Any revocation of a credential that only they and the lost \
             servers have would be undone, so repeat those afterwards.",
            url.escape_debug()
        ))
    })
}

/// The keys that were revoked or replaced under `claim`'s prefix, if an unsafe recovery has forgotten a site that had it.
/// That site's vehicles keep their sessions, and the new shard would otherwise take them all. It is `None` if the store
/// shows no such site.
pub fn recall_ended_keys(
    group: &Group,
    seen: &PublicDirectory,
    claim: &PrefixClaim,
) -> anyhow::Result<Option<Vec<KeyRecord>>> {
    let mut keys = None::<Vec<KeyRecord>>;
    let region = seen.layout.sites.get(&claim.home).map(|it| &it.region);
    let store = region.and_then(|it| Some((it, seen.archive.as_ref()?.url_in(it)?)));
    let Some((region, url)) = store.filter(|_| seen.layout.unsafe_recoveries.count > 0) else {
        return Ok(keys);
    };
    loop {
        let after = keys.iter().flatten().last().map(|it| it.session);
        let probe = ArchiveProbe {
            url: url.clone(),
            token: 0,
            step: ProbeStep::RecallKeys {
                root: claim.prefix.root(),
                log_number: claim.log_number,
                after,
            },
        };
        match ask_any(group, &seen.layout, region, &probe) {
            Ok(page) if page.keys.last().map(|it| it.session) > after => {
                keys.get_or_insert_default().extend(page.keys)
            }
            Ok(page) => return Ok(keys.or((!page.backed_up.is_empty()).then(Vec::new))),
            // An earlier release's servers cannot be asked.
            Err(why) if seen.group_version < GroupVersion::V4 => {
                println!(
                    "cannot look for a site that an unsafe recovery forgot, so repeat its revocations and new keys: {why}"
                );
                return Ok(keys);
            }
            Err(why) => bail!(
                "{} may have the revocations of a site that an unsafe recovery forgot, so no shard can be added until \
                 it can be read, or the group has left it: {why}",
                url.escape_debug()
            ),
        }
    }
}

/// Shards wait for the operator if their store says that it was left. Any other move would go unnoticed.
pub fn check_missed_no_move(
    group: &Group,
    paths: &Paths,
    seen: &PublicDirectory,
    lost: &[ServerId],
) -> anyhow::Result<()> {
    let trails = Trail::of_each_region(group, paths, seen)?;
    let hidden = (trails.iter()).find_map(|it| it.known_only_to.as_ref().zip(it.stores.last()));
    let Some((file, last)) = hidden else {
        return Ok(());
    };
    let option = |Trail { region, stores, .. }: &Trail| {
        let region = region
            .0
            .as_ref()
            .map_or(String::new(), |it| format!("{it}="));
        Some(format!(" --archive '{region}{}'", stores.last()?.url))
    };
    bail!(
        "the servers that are left missed the move to {}, whose backups have later revocations and erasures. Nothing \
         was changed. First run `wrenfield recover {}{}`, or give any store that the group went to after that. \
         Only if the move never took effect, delete {} instead",
        last.url,
        Vec::from_iter(lost.iter().map(ServerId::to_string)).join(" "),
        String::from_iter(trails.iter().filter_map(option)),
        file.display()
    )
}

/// Likewise for a change to the `wanted` store, or to none, once an unsafe recovery has gone ahead without that knowledge.
/// Returns the move that it makes up for: the one that shards are waiting for, or else itself.
pub(super) fn check_is_the_last_move(
    group: &mut Group,
    paths: &Paths,
    status: &GroupStatus,
    wanted: Option<(&Region, &str)>,
) -> anyhow::Result<Option<String>> {
    let is_awaited = |next: &Option<&str>| {
        let advice = Some(api::ArchiveProgress::forgotten_move(*next));
        (with_history(status).flat_map(|it| &it.1)).any(|it| it.archive.obstacle == advice)
    };
    let (region, url) = wanted.unzip();
    if status.layout.unsafe_recoveries.count > 0 {
        let seen = group.latest_directory()?;
        for trail in Trail::of_each_region(group, paths, &seen)? {
            let mut moves = trail.stores.iter().map(|it| Some(&*it.url)).chain([None]);
            if let Some((file, last)) = trail.known_only_to.as_ref().zip(trail.stores.last())
                && region.is_none_or(|it| *it == trail.region)
            {
                ensure!(
                    url == Some(&last.url),
                    "the group later went on to another store, whose backups have later revocations and erasures, so run \
                     `wrenfield archive set {}` instead. Only if that move never took effect, delete {}",
                    last.url,
                    file.display()
                );
                return Ok(moves.find(is_awaited).unwrap_or(url).map(Into::into));
            }
        }
    }
    Ok(url.map(Into::into))
}
