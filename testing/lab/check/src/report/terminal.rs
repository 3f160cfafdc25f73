//! The verdict as text. What matters most comes last, where a terminal leaves it in view.

use std::fmt::{self, Display, Formatter};

use super::tables::Table;
use crate::Verdict;

/// `result.json` and `report.html` have more.
const FAILURES_SHOWN: usize = 3;

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for table in self.tables() {
            writeln!(f, "{table}")?;
        }
        for (promise, findings) in self.promises() {
            writeln!(f, "{promise}")?;
            for finding in findings {
                writeln!(
                    f,
                    "  {:<12} {} ({})",
                    finding.status.label(),
                    finding.asserts,
                    finding.tally()
                )?;
                for failure in finding.failures.iter().take(FAILURES_SHOWN) {
                    writeln!(f, "    - {}", failure.sentence())?;
                }
            }
        }
        self.caveat()
            .into_iter()
            .try_for_each(|caveat| writeln!(f, "\n{caveat}"))?;
        writeln!(f, "\n{}\n{}", self.summary(), self.headline())
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let width = |column: usize| {
            self.rows
                .iter()
                .map(|row| row[column].chars().count())
                .max()
                .unwrap_or(0)
        };
        for row in &self.rows {
            write!(f, "{:<1$}", row[0], width(0))?;
            for (column, cell) in row.iter().enumerate().skip(1) {
                write!(f, "  {cell:>0$}", width(column))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
