//! `export`: the feed, or some vehicles' reports, into one Parquet file.

use std::{fmt, ops::Range, path::PathBuf, sync::Mutex};

use anyhow::{Context, anyhow, bail};
use api::{Client, Refusal, Start, WallTime};
use authority::{AtomicFile, Name, Paths};
use indicatif::{ProgressBar, ProgressStyle};
use wire::SessionId;

use crate::{
    group::{Group, Target},
    losses::Skipper,
    readers::{ensure_in_order, note_a_blackout, refusal_in, warn_of_a_loss_until, warn_of_alarms},
    selection::{Saved, Selection, Until},
    signals,
    text::{self, count},
    times::moment,
    vehicle_list::{self, Listed},
};

const MAX_FRESH_STARTS: usize = 20;

/// Write every report acknowledged so far to a Parquet file, for DuckDB and the like
///
/// Its columns are session (hex), name, seq, received (a timestamp), payload, perhaps_incomplete and made (a timestamp).
/// Its metadata has the key perhaps_incomplete if any vehicle has an alarm, follows_loss_ms if --since is near a restore or
/// an unsafe recovery, and unconfirmed_after_ms if it spans a blackout.
#[derive(clap::Args)]
pub struct Export {
    file: PathBuf,
    #[command(flatten)]
    selection: Selection,
    /// Leave out the reports received at this time or later. It takes the same forms as --since
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    until: Option<WallTime>,
    /// Have --since and --until go by when reports were made. All that was received since then is read
    #[arg(long)]
    made: bool,
    /// Only the vehicles in this CSV file. Its header is `name`, and if you like `session`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["share", "shards"])]
    vehicles: Option<PathBuf>,
    /// Write the file as release 0.3.0 did, for a reader of Parquet that lacks zstd
    // It suits the few libraries that need a plug-in for zstd. Off by default, since the file is then several times as
    // large. Turn it on for such a reader. See journal/a-vans-life.md.
    #[arg(long)]
    uncompressed: bool,
    #[command(flatten)]
    target: Target,
}

impl Export {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        ensure_in_order(self.selection.since, self.until)?;
        // To go on past an expiry would leave a hole within sessions. Only the oldest reports are at risk, and those are read
        // first, so little is read again.
        for _ in 0..MAX_FRESH_STARTS {
            match self.write(paths) {
                Err(error)
                    if self.selection.since.is_none()
                        && (error.is::<ExpiredMeanwhile>()
                            || matches!(refusal_in(&error), Some(Refusal::Expired { .. }))) =>
                {
                    eprintln!(
                        "note: some reports expired as they were being read, so this begins again"
                    );
                }
                outcome => return outcome,
            }
        }
        bail!("the oldest reports expire faster than this reads them; leave them out with --since")
    }

    fn write(&self, paths: &Paths) -> anyhow::Result<()> {
        let draft = AtomicFile::of(&self.file)?;
        if let Some(name) = draft.draft_name() {
            signals::delete_if_stopped(name.into())?;
        }
        let style = ProgressStyle::with_template("{spinner} {human_pos} reports in {elapsed}")?;
        let mut rows = Rows {
            file: match self.uncompressed {
                true => segments::Export::uncompressed(draft)?,
                false => segments::Export::new(draft)?,
            },
            dates: self.selection.since.unwrap_or_default()
                ..self.until.unwrap_or(WallTime(u64::MAX)),
            by_making: self.made,
            progress: ProgressBar::no_length().with_style(style),
            has_alarms: false,
            follows_loss: None,
            blackout: None,
        };
        let mut group = self.target.connect(paths)?;
        match &self.vehicles {
            Some(list) => {
                self.read_each(&vehicle_list::read(list, &group, paths)?, &group, &mut rows)?
            }
            None => self.read_the_feed(&mut group, &mut rows)?,
        }
        let exported = count(rows.finish()?, "report");
        println!("exported {exported} to {}", self.file.display());
        Ok(())
    }

    fn read_the_feed(&self, group: &mut Group, rows: &mut Rows) -> anyhow::Result<()> {
        let layout = self.selection.layout(group, Until::Now, None)?;
        let starts = self.selection.starts(&layout, &Saved::default())?;
        let until = match self.until {
            None => Until::Now,
            // A report may be received any time after it was made. A read with no date would not be told of a lost span.
            Some(_) if self.made => Until::Date(WallTime(u64::MAX)),
            Some(date) => Until::Date(date),
        };
        let pages = self.selection.read(group, &layout, &starts, until);
        for page in &pages.receiver {
            let page = page?;
            if let Some(it) = &page.flagged {
                rows.flag(it.alarms > 0, it.follows_loss, it.unconfirmed_after);
            }
            let mut exported = 0;
            for report in page.reports.iter() {
                let (session, received) = (report.session, report.received);
                let dates = [WallTime(report.making.made_ms(received.0)), received];
                let vehicle = (session, page.name_of(session));
                let is_flagged = page.is_perhaps_incomplete(session);
                exported += rows.push(vehicle, report.seq, dates, report.payload, is_flagged)?;
            }
            rows.progress.inc(exported);
        }
        Ok(())
    }

    /// A query for each costs what those vehicles have saved. The feed would cost what their whole shards have.
    fn read_each(&self, listed: &[Listed], group: &Group, rows: &mut Rows) -> anyhow::Result<()> {
        let shared = Mutex::new(&mut *rows);
        let begins_late = vehicle_list::at_once(group, listed, |group, it| {
            (self.read_one(it, group, &shared)).with_context(|| it.name.to_string())
        })?;
        let late = listed.iter().zip(begins_late).filter(|it| it.1);
        let late = Vec::from_iter(late.map(|it| &it.0.name));
        if !late.is_empty() {
            eprintln!(
                "note: the earliest reports of {} have expired, been erased, or are beyond these credentials",
                text::list(&late)
            );
        }
        if rows.has_alarms {
            warn_of_alarms();
        }
        rows.follows_loss.into_iter().for_each(warn_of_a_loss_until);
        rows.blackout.into_iter().for_each(note_a_blackout);
        Ok(())
    }

    /// Returns whether its history starts later than was asked for.
    fn read_one(
        &self,
        vehicle: &Listed,
        group: &mut Group,
        rows: &Mutex<&mut Rows>,
    ) -> anyhow::Result<bool> {
        let (session, name) = (vehicle.session, vehicle.summary.name.as_ref());
        let (mut start, mut has_begun, mut begins_late) = (Start::From(0), false, false);
        // If a server fails half way, the next one carries on from the last report given.
        let mut copy = |server: &Client, start: &mut Start, skipper: &Skipper| {
            for page in skipper.pages(server, *start) {
                let page = page?;
                if has_begun && page.kept_from.is_some() && !page.erased {
                    return Ok(Err(anyhow!(ExpiredMeanwhile)));
                }
                begins_late |= page.kept_from.is_some();
                let mut rows = rows.lock().expect("no holder panics");
                rows.flag(
                    page.perhaps_incomplete,
                    page.follows_loss,
                    page.unconfirmed_after,
                );
                for it in &page.reports {
                    let (vehicle, dates) = (
                        (session, name.map(Name::as_str)),
                        [it.made_or_received(), it.received],
                    );
                    match rows.push(vehicle, it.seq, dates, &it.payload, page.perhaps_incomplete) {
                        Ok(exported) => rows.progress.inc(exported),
                        Err(unwritten) => return Ok(Err(unwritten)),
                    }
                    (*start, has_begun) = (Start::From(it.seq + 1), true);
                }
            }
            Ok(Ok(()))
        };
        let mut skipper = Skipper::new(session, self.selection.since, self.until, self.made);
        loop {
            match group.ask(|server| copy(server, &mut start, &skipper)) {
                Err(error) if self.selection.skip_lost => {
                    match skipper.skip(error, group, start)? {
                        Some(next) => start = next,
                        None => break,
                    }
                }
                outcome => break outcome??,
            }
        }
        Ok(begins_late)
    }
}

#[derive(Debug)]
struct ExpiredMeanwhile;

impl fmt::Display for ExpiredMeanwhile {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str("some of its reports expired as they were being read; give a later --since")
    }
}

/// The file, and what is to be said of it.
struct Rows {
    file: segments::Export<AtomicFile>,
    dates: Range<WallTime>,
    by_making: bool,
    progress: ProgressBar,
    has_alarms: bool,
    follows_loss: Option<WallTime>,
    blackout: Option<WallTime>,
}

impl Rows {
    fn flag(&mut self, alarms: bool, follows_loss: Option<WallTime>, blackout: Option<WallTime>) {
        self.has_alarms |= alarms;
        self.follows_loss = self.follows_loss.max(follows_loss);
        self.blackout = self.blackout.into_iter().chain(blackout).min();
    }

    /// Returns how many rows that has made. Where dates have stepped back, older ones can follow the first that was asked for.
    fn push(
        &mut self,
        (session, name): (SessionId, Option<&str>),
        seq: u64,
        [made, received]: [WallTime; 2],
        payload: &[u8],
        is_flagged: bool,
    ) -> anyhow::Result<u64> {
        let is_wanted = self
            .dates
            .contains(if self.by_making { &made } else { &received });
        if is_wanted {
            (self.file).push(
                session,
                name,
                seq,
                [made.0, received.0],
                payload,
                is_flagged,
            )?;
        }
        Ok(is_wanted.into())
    }

    /// Returns how many there are.
    fn finish(mut self) -> anyhow::Result<u64> {
        // A report that is missing has no row to flag, and the file outlives our warnings.
        if self.has_alarms {
            self.file.annotate("perhaps_incomplete", true);
        }
        if let Some(end) = self.follows_loss {
            self.file.annotate("follows_loss_ms", end.0);
        }
        if let Some(began) = self.blackout {
            self.file.annotate("unconfirmed_after_ms", began.0);
        }
        self.file.finish()?.commit()?;
        self.progress.finish_and_clear();
        Ok(self.progress.position())
    }
}
