//! Dates a restore. Reads are refused at least up to that date, so one that is too late has new reports
//! refused. No server runs yet, so the store is the only other clock.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use api::WallTime;

use super::{Restore, Source, date, now};

/// S3 gives whole seconds. No new group is started this soon after its restore.
const MAX_SKEW: Duration = Duration::from_secs(5);

/// The present date, by the latest of the clocks if they all agree. It writes only in the folder of `new_group`.
pub(super) fn agreed_date<'a>(
    args: &Restore,
    stores: impl Iterator<Item = &'a Source>,
    new_group: u64,
    last_seen: WallTime,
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
        last_seen.since(now()) <= MAX_SKEW,
        doubt(format!(
            "there is a backup or a footprint from {}",
            date(last_seen)
        ))
    );
    let mut latest = last_seen;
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
