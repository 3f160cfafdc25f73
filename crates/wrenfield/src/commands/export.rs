//! `export`: the feed, into one Parquet file.

use std::path::PathBuf;

use authority::Paths;
use indicatif::{ProgressBar, ProgressStyle};

use crate::{
    draft::Draft,
    group::Target,
    readers::{Selection, Until},
    text::count,
};

/// Write every report acknowledged so far to a Parquet file, for DuckDB and the like
///
/// Its columns are session (hex), seq, received (a timestamp) and payload.
#[derive(clap::Args)]
pub struct Export {
    file: PathBuf,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    target: Target,
}

impl Export {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut export = history::Export::new(Draft::of(&self.file)?)?;
        let style = ProgressStyle::with_template("{spinner} {human_pos} reports in {elapsed}")?;
        let progress = ProgressBar::no_length().with_style(style);
        for page in self.selection.read(&mut self.target.connect(paths)?, &[], Until::Now)? {
            let reports = page?.reports;
            for api::LoggedReport { session, seq, received, payload } in reports.iter() {
                let payload = reports.0.slice_ref(payload);
                export.push(history::Report { session, seq, received_ms: received.0, payload })?;
            }
            progress.inc(reports.iter().count() as u64);
        }
        export.finish()?.commit()?;
        progress.finish_and_clear();
        println!("exported {} to {}", count(progress.position(), "report"), self.file.display());
        Ok(())
    }
}
