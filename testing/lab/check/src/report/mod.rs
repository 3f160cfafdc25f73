//! The verdict, for three readers: a terminal, a script and a browser.

mod escaped;
mod html;
mod plot;
mod summary;
mod tables;
mod terminal;

use std::{fs, io, path::Path};

use serde::Serialize;

use crate::{Check, Failure, Figures, Finding, context::RunContext};

/// Displays as the text for a terminal, and serialises as `result.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub workload: String,
    /// How many vehicles the workload has, whether or not they are all in the record.
    pub fleet: u64,
    passed: bool,
    /// The first few of each check.
    pub failures: Vec<Failure>,
    pub checks: Vec<Finding>,
    #[serde(flatten)]
    pub figures: Figures,
}

impl Verdict {
    pub(crate) fn new(context: &RunContext, checks: Vec<Finding>, figures: Figures) -> Self {
        let failures: Vec<_> = checks
            .iter()
            .flat_map(|finding| finding.failures.clone())
            .collect();
        Self {
            workload: context.workload.name.clone(),
            fleet: context.workload.vehicle_count().into(),
            passed: failures.is_empty(),
            failures,
            checks,
            figures,
        }
    }

    pub fn passed(&self) -> bool {
        self.passed
    }

    pub fn finding(&self, check: Check) -> &Finding {
        &self.checks[check as usize]
    }

    /// Writes `result.json` and `report.html`.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        fs::write(
            dir.join("result.json"),
            serde_json::to_string_pretty(self)? + "\n",
        )?;
        fs::write(dir.join("report.html"), html::Page(self).to_string())
    }
}
