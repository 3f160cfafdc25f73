//! Dates a restore from the archive. Reads are refused at least up to that date, so one that is too late has new reports
//! refused. No server runs yet, so the store is the only other clock.
//!
//! The date of a restore in place orders it among the group's histories, and the servers' clocks are at hand.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use api::{Client, WallTime};
use authority::Authority;
use directory::{Layout, Statements};

use super::{Restore, Source, date, now};
use crate::{group::Group, survey};

/// S3 gives whole seconds. No new group is started this soon after its restore.
const MAX_SKEW: Duration = Duration::from_secs(5);

/// No group goes back to its copies twice within twice this.
const MAX_SKEW_IN_PLACE: Duration = Duration::from_secs(60);

/// Refuses if most of the servers that answer have another date than this machine.
pub(super) fn check_against_servers(
    args: &Restore,
    group: &Group,
    layout: &Layout,
) -> anyhow::Result<()> {
    if args.trust_clock {
        return Ok(());
    }
    let members = layout.servers().map(|(id, it)| (id, it.clone())).collect();
    let before = now();
    let mut answers = survey::ask_each(group, &members, Client::server_status);
    let after = now();
    // One that has only just started has yet to read its clock.
    answers.retain(|_, it| it.wall_clock > WallTime(0));
    let mut others = Vec::from_iter(answers.values().map(|it| it.wall_clock));
    others.retain(|it| before.since(*it).max(it.since(after)) > MAX_SKEW_IN_PLACE);
    others.sort_unstable();
    ensure!(
        2 * others.len() <= answers.len(),
        "this machine's clock says {}, but most servers' differ, and one says {}. Of two restores, servers take the one \
         with the later date for the present one, so that must be right. Set the clocks that are wrong, and run this \
         again. If you are sure of this one, give --trust-clock",
        date(after),
        date(others[others.len() / 2])
    );
    Ok(())
}

/// A restore is dated after every key that the folder or `known` has, so it would inherit a fast clock's date from one.
pub(super) fn check_against_keys<'a>(
    args: &Restore,
    authority: &Authority,
    known: impl Iterator<Item = &'a Statements>,
) -> anyhow::Result<()> {
    let keys = (known.map(|it| authority.verified(it).key_id())).chain([authority.last_series()?]);
    let ours = keys.filter(|it| it.root_number() == authority.root_number());
    let latest = WallTime(ours.map(|it| u64::from(it.date) * 1000).max().unwrap_or(0));
    ensure!(
        args.trust_clock || latest.since(now()) <= MAX_SKEW_IN_PLACE,
        "this machine's clock says {}, but one of the group's keys is dated {}, and this restore would be dated after \
         that. Of two restores, servers take the one with the later date for the present one. Run this again after that \
         date. Or give --trust-clock, and until then restore only from this folder, or from a copy that you make of it \
         afterwards",
        date(now()),
        date(latest)
    );
    Ok(())
}

/// The present date, by the latest of the clocks if they all agree. It writes only in the folder of `new_group`.
pub(super) fn agreed_date<'a>(
    args: &Restore,
    stores: impl Iterator<Item = &'a Source>,
    new_group: u64,
    last_backup: WallTime,
) -> anyhow::Result<WallTime> {
    if args.trust_clock {
        return Ok(now());
    }
    let doubt = |other: String| {
        format!(
            "this machine's clock says {}, but {other}. Reads are refused up to the date of the restore, so that must be \
             right. Set the clock that is wrong, and run this again. If you are sure of this one, give --trust-clock",
            date(now())
        )
    };
    ensure!(
        last_backup.since(now()) <= MAX_SKEW,
        doubt(format!("there is a backup from {}", date(last_backup)))
    );
    let mut latest = last_backup;
    for source in stores {
        let (url, before) = (&source.url, now());
        let its =
            read(source, new_group).with_context(|| format!("cannot read the clock of {url}"))?;
        ensure!(
            before.since(its).max(its.since(now())) <= MAX_SKEW,
            doubt(format!("that of {url} says {}", date(its)))
        );
        latest = latest.max(its);
    }
    Ok(latest.max(now()))
}

fn read(Source { store, .. }: &Source, group: u64) -> anyhow::Result<WallTime> {
    let folder = format!("group-{group:016x}/clock");
    let path = format!("{folder}/now");
    store.put(&path, &[])?;
    let listed = store.list(&folder);
    store.delete(&path)?;
    let written = listed?.iter().map(|it| it.modified).max();
    let since = written
        .context("it does not list what was just written")?
        .duration_since(UNIX_EPOCH)?;
    Ok(WallTime(since.as_millis() as u64))
}
