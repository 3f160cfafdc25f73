//! `export`: the feed, into one Parquet file.

use std::path::PathBuf;

use anyhow::bail;
use api::Refusal;
use authority::{AtomicFile, Paths};
use indicatif::{ProgressBar, ProgressStyle};

use crate::{
    group::Target,
    readers::{ensure_in_order, refusal_in},
    selection::{Saved, Selection, Until},
    signals,
    text::count,
    times::moment,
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
    until: Option<api::WallTime>,
    /// Have --since and --until go by when reports were made. All that was received since then is read
    #[arg(long)]
    made: bool,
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
                        && matches!(refusal_in(&error), Some(Refusal::Expired { .. })) =>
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
        let mut export = segments::Export::new(draft)?;
        let style = ProgressStyle::with_template("{spinner} {human_pos} reports in {elapsed}")?;
        let progress = ProgressBar::no_length().with_style(style);
        let mut group = self.target.connect(paths)?;
        let layout = self.selection.layout(&mut group, Until::Now, None)?;
        let starts = self.selection.starts(&layout, &Saved::default())?;
        let until = match self.until {
            None => Until::Now,
            // A report may be received any time after it was made. A read with no date would not be told of a lost span.
            Some(_) if self.made => Until::Date(api::WallTime(u64::MAX)),
            Some(date) => Until::Date(date),
        };
        let pages = self.selection.read(&group, &layout, &starts, until);
        let (mut has_alarms, mut follows_loss, mut blackout) = (false, None, None);
        for page in &pages.receiver {
            let page = page?;
            if let Some(flagged) = &page.flagged {
                has_alarms |= flagged.alarms > 0;
                follows_loss = follows_loss.max(flagged.follows_loss);
                blackout = blackout.into_iter().chain(flagged.unconfirmed_after).min();
            }
            let (reports, mut exported) = (&page.reports, 0);
            // Where dates have stepped back, older ones can follow the first that was asked for.
            for report in reports.iter() {
                let (session, received) = (report.session, report.received);
                let made = api::WallTime(report.making.made_ms(received.0));
                let date = if self.made { made } else { received };
                if Some(date) < self.selection.since || self.until.is_some_and(|it| date >= it) {
                    continue;
                }
                let is_flagged = page.is_perhaps_incomplete(session);
                export.push(
                    session,
                    page.name_of(session),
                    report.seq,
                    [made.0, received.0],
                    report.payload,
                    is_flagged,
                )?;
                exported += 1;
            }
            progress.inc(exported);
        }
        // A report that is missing has no row to flag, and the file outlives our warnings.
        if has_alarms {
            export.annotate("perhaps_incomplete", true);
        }
        if let Some(end) = follows_loss {
            export.annotate("follows_loss_ms", end.0);
        }
        if let Some(began) = blackout {
            export.annotate("unconfirmed_after_ms", began.0);
        }
        export.finish()?.commit()?;
        progress.finish_and_clear();
        println!(
            "exported {} to {}",
            count(progress.position(), "report"),
            self.file.display()
        );
        Ok(())
    }
}
