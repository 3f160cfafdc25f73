//! The procedures that change a group's archive. None of them may leave history where servers cannot read it.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use api::{ArchiveProbe, GroupStatus, ProbeStep, Progress};
use archive::Location;
use directory::{Archive, Layout, LogId, Region, ServerId};
use health::{Role, Roles};

use crate::{
    consent::Consent,
    group::Group,
    text,
    waiting::{Look, Waiting},
};

/// A server that cannot reach the store takes up to 8 s to say so.
const PROBES_AT_ONCE: usize = 64;
/// Several times what an election takes, even on a slow disk.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);

pub fn parse_age(text: &str) -> anyhow::Result<Duration> {
    let age = text
        .parse()
        .map(Duration::from_secs)
        .or_else(|_| humantime::parse_duration(text))?;
    ensure!(age.as_secs() > 0, "give a second or more");
    Ok(age)
}

/// It asks before leaving a store for one that lacks some of its history.
pub fn set(
    group: &mut Group,
    region: &Region,
    location: &Location,
    after: Option<Duration>,
    consent: &Consent,
) -> anyhow::Result<()> {
    let (url, status) = (location.to_string(), group.ask(api::Client::status)?);
    let present = status.archive;
    check_region(&status.layout, present.as_ref(), region, &url)?;
    let mut wanted = Archive::with_store(present.as_ref(), region, url.clone());
    wanted.after_s = after.map_or(wanted.after_s, |after| after.as_secs());
    let wanted = Some(wanted);
    if present.as_ref().and_then(|it| it.url_in(region)) == Some(&url) {
        // Objects that have gone from the present store are no reason to stop putting more in it.
        probe(group, region, &url)?;
        return change(group, &wanted);
    }
    let lacking = objects_lacking(group, region, &url)?;
    if lacking > 0 {
        consent.ask(&format!(
            "That would strand history: {url} lacks {} of the present archive, whose reports could then not be read. \
             Unless they are gone for good, run `wrenfield archive pause`, copy every object there, and try again.",
            text::count(lacking, "object")
        ))?;
    }
    let strands_nothing_unasked = |group: &mut Group| {
        ensure!(
            lacking > 0 || objects_lacking(group, region, &url)? == 0,
            "that would strand history which was archived a moment ago; run `wrenfield archive pause`, and copy again"
        );
        Ok(())
    };
    leave(group, present, strands_nothing_unasked, &wanted)
}

/// One store for two regions would be outside one of them.
fn check_region(
    layout: &Layout,
    present: Option<&Archive>,
    region: &Region,
    url: &str,
) -> anyhow::Result<()> {
    let regions = BTreeSet::from_iter(layout.servers().map(|(_, it)| layout.region_of(it.site)));
    ensure!(
        regions.contains(region),
        "no server is in {region}, and each region has its own store; say whose this is with --region: the group has {}",
        text::list(&regions)
    );
    let mut stores = present.into_iter().flat_map(Archive::stores);
    match stores.find(|(other, its)| other != region && *its == url) {
        Some((other, _)) => {
            bail!("that is the store of {other}; give {region} one inside its own borders")
        }
        None => Ok(()),
    }
}

/// The store, or each region's.
pub fn describe(archive: &Archive, layout: &Layout) -> String {
    if let Some(url) = archive.url.as_ref().filter(|_| !layout.has_regions()) {
        return url.clone();
    }
    let stores = archive.stores();
    let stores = stores.map(|(region, url)| format!("{url} for {region}"));
    let without = layout.regions_in_use().into_iter();
    let without = without.filter(|region| archive.url_in(region).is_none());
    let without = without.map(|region| format!("no store yet for {region}"));
    format!("the archive ({})", text::list(stores.chain(without)))
}

/// Where history is, in a group that names no store. It may have forgotten one, which only the shards can tell.
pub fn without_an_archive(status: &GroupStatus) -> String {
    let seen = status.logs.iter().filter_map(|(_, seen)| seen.as_ref());
    match (seen.map(|seen| seen.archive.bytes).sum(), leaders(status)) {
        (0, Ok(_)) => "there is no archive, so all history is on the servers' own disks".into(),
        (0, Err(unknown)) => format!("no archive is set, but {unknown}"),
        (bytes, _) => format!(
            "no archive is set, but {} of history is only in the store that was, and cannot be read. Keep that \
             store, and run `wrenfield archive set` with its URL",
            text::bytes(bytes)
        ),
    }
}

pub fn turn_off(group: &mut Group) -> anyhow::Result<()> {
    let is_empty = |group: &mut Group| {
        let bytes: u64 = await_leaders(group)?
            .values()
            .map(|(_, archived_bytes)| archived_bytes)
            .sum();
        ensure!(
            bytes == 0,
            "that would strand {} of history, which is only in the archive; `wrenfield archive pause` stops uploads",
            text::bytes(bytes)
        );
        Ok(())
    };
    is_empty(group)?;
    let present = group.ask(api::Client::status)?.archive;
    leave(group, present, is_empty, &None)
}

/// Returns once no shard can add to the store.
pub fn pause(group: &mut Group) -> anyhow::Result<()> {
    let present = group
        .ask(api::Client::status)?
        .archive
        .context("the group has no archive")?;
    change(
        group,
        &Some(Archive {
            paused: true,
            ..present
        }),
    )?;
    group.finish(|server| {
        let status = server.status()?;
        let epoch = status
            .archive
            .as_ref()
            .filter(|archive| archive.paused)
            .map_or(u64::MAX, |archive| archive.epoch);
        let waiting = with_history(&status)
            .filter(|(_, seen)| seen.as_ref().is_none_or(|seen| seen.archive.epoch < epoch));
        Ok(Progress {
            waiting_for: waiting.map(|(log, _)| *log).collect(),
        })
    })
}

/// An upload could commit just after a check, so the check that counts is made during a pause.
fn leave(
    group: &mut Group,
    present: Option<Archive>,
    check: impl Fn(&mut Group) -> anyhow::Result<()>,
    wanted: &Option<Archive>,
) -> anyhow::Result<()> {
    if present.is_some() {
        pause(group)?;
        if let Err(refusal) = check(group) {
            change(group, &present)?;
            return Err(refusal);
        }
    }
    change(group, wanted)
}

fn change(group: &mut Group, archive: &Option<Archive>) -> anyhow::Result<()> {
    group.finish(|server| server.set_archive(archive.as_ref()))
}

/// Each shard's leader, and how many bytes the shard has in the archive.
fn leaders(status: &GroupStatus) -> anyhow::Result<BTreeMap<LogId, (ServerId, u64)>> {
    let leader = |(log, seen): &(LogId, Option<api::LogStatus>)| match seen {
        Some(seen) if seen.is_leading() => Ok((*log, (seen.seen_by, seen.archive.bytes))),
        _ => bail!(
            "{log} has no leader, so nobody can say what it has archived; see `wrenfield status`"
        ),
    };
    with_history(status).map(leader).collect()
}

/// A pending child has none, and can open only under a directory that is later than this one.
fn with_history(status: &GroupStatus) -> impl Iterator<Item = &(LogId, Option<api::LogStatus>)> {
    let roles = Roles::of_group(status);
    let logs = status.logs.iter();
    logs.filter(move |(log, _)| !matches!(roles.of(*log), Role::Control | Role::Pending))
}

/// An election is routine, and in a large group one is often under way, so it is no reason to give up.
fn await_leaders(group: &mut Group) -> anyhow::Result<BTreeMap<LogId, (ServerId, u64)>> {
    Waiting::up_to(ELECTION_TIMEOUT).until_clear(|| {
        let seen = leaders(&group.ask(api::Client::status)?);
        Ok(Look {
            obstacle: seen.as_ref().err().map(ToString::to_string),
            seen,
            age_of_evidence: Duration::ZERO,
        })
    })?
}

/// Goes by each shard's leader, since other replicas may be behind.
fn objects_lacking(group: &mut Group, region: &Region, url: &str) -> anyhow::Result<u64> {
    let mut leaders = await_leaders(group)?;
    let layout = group.ask(api::Client::directory)?.layout;
    leaders.retain(|_, (leader, _)| layout.region_of_server(*leader) == Some(region));
    let (lacking, mut objects) = (probe(group, region, url)?, 0);
    for (log, (leader, _)) in leaders {
        let checked = lacking
            .get(&leader)
            .and_then(|shards| shards.iter().find(|(it, _)| LogId::Shard(*it) == log));
        objects += checked
            .with_context(|| format!("server {leader} did not check {log}; try again"))?
            .1;
    }
    Ok(objects)
}

type Lacking = Vec<(wire::ShardId, u64)>;

/// Has every server of `region` write an object, and read the one that the next server wrote. Returns, for each
/// server that is up, how many archived objects of each of its shards the store lacks.
fn probe(
    group: &mut Group,
    region: &Region,
    url: &str,
) -> anyhow::Result<BTreeMap<ServerId, Lacking>> {
    let layout = group.ask(api::Client::status)?.layout;
    let token = rand::random();
    let at_each = |steps: &[(ServerId, ProbeStep)]| {
        let call = |&(id, step): &(ServerId, ProbeStep)| {
            (
                id,
                group.at(&layout.members[&id]).probe_archive(&ArchiveProbe {
                    url: url.into(),
                    token,
                    step,
                }),
            )
        };
        let at_once = |steps: &[_]| {
            thread::scope(|scope| {
                let calls = Vec::from_iter(steps.iter().map(|step| scope.spawn(|| call(step))));
                Vec::from_iter(
                    calls
                        .into_iter()
                        .map(|call| call.join().expect("a call does not panic")),
                )
            })
        };
        Vec::from_iter(steps.chunks(PROBES_AT_ONCE).flat_map(at_once))
    };

    let written = at_each(&Vec::from_iter(
        layout
            .servers()
            .filter(|(_, it)| layout.region_of(it.site) == region)
            .map(|(id, _)| (id, ProbeStep::Write)),
    ));
    let (down, written): (Vec<_>, Vec<_>) = written
        .into_iter()
        .partition(|(_, outcome)| outcome.as_ref().is_err_and(api::Error::is_transient));
    let writers = Vec::from_iter(
        written
            .iter()
            .filter(|(_, outcome)| outcome.is_ok())
            .map(|(id, _)| *id),
    );
    let ring = writers.iter().zip(writers.iter().cycle().skip(1));
    let read = at_each(&Vec::from_iter(
        ring.map(|(&id, &writer)| (id, ProbeStep::Read { writer })),
    ));
    at_each(&Vec::from_iter(
        writers.iter().map(|&id| (id, ProbeStep::Delete)),
    ));

    let mut lacking = BTreeMap::new();
    for (id, outcome) in written
        .into_iter()
        .filter(|(_, outcome)| outcome.is_err())
        .chain(read)
    {
        let outcome = outcome.map_err(|error| match error {
            api::Error::Rejected { message, .. } => message,
            other => other.to_string(),
        });
        lacking.insert(
            id,
            outcome
                .map_err(|why| anyhow::anyhow!("server {id} cannot use {url}: {why}"))?
                .lacking,
        );
    }
    ensure!(
        writers.len() > down.len(),
        "most servers are down, so the store cannot be checked; see `wrenfield status`"
    );
    if !down.is_empty() {
        eprintln!(
            "not checked, because they are down: servers {}",
            text::list(down.iter().map(|(id, _)| id))
        );
    }
    Ok(lacking)
}
