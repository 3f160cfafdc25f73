//! `report.html`: one file with no script and nothing to fetch, so that it can be mailed or archived.

use std::fmt::{self, Display, Formatter};

use super::{
    escaped::Escaped,
    plot::{FaultChart, Line, Plot, Scale, TimeAxis},
    tables::Table,
};
use crate::{Finding, Verdict, figures::Second};

pub(super) struct Page<'a>(pub(super) &'a Verdict);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self(verdict) = self;
        let headline = verdict.headline();
        writeln!(f, "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>")?;
        writeln!(
            f,
            "<meta name=viewport content='width=device-width'>\n<title>{}</title>",
            Escaped(&headline)
        )?;
        writeln!(f, "<style>\n{}</style>", include_str!("report.css"))?;
        writeln!(
            f,
            "<h1 class={}>{}</h1>",
            if verdict.passed() { "Held" } else { "Failed" },
            Escaped(&headline)
        )?;
        verdict
            .caveat()
            .into_iter()
            .try_for_each(|caveat| writeln!(f, "<p>{caveat}"))?;
        self.failures(f)?;
        self.plots(f)?;
        self.promises(f)?;
        writeln!(f, "<h2>Figures</h2>\n<div class=tables>")?;
        verdict
            .tables()
            .try_for_each(|table| write_table(f, &table))?;
        writeln!(f, "</div>\n</html>")
    }
}

impl Page<'_> {
    fn failures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for finding in self.0.checks.iter().filter(|finding| finding.failed > 0) {
            writeln!(f, "<h2>Broken: {}</h2>\n<ul>", finding.promise)?;
            for failure in &finding.failures {
                writeln!(f, "<li>{}", Escaped(&failure.sentence()))?;
            }
            writeln!(f, "</ul>")?;
        }
        Ok(())
    }

    fn plots(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (seconds, faults) = (&self.0.figures.per_second, &self.0.figures.faults);
        let time = TimeAxis::new(seconds.len());
        let line = |label, value: fn(&Second) -> Option<f64>| Line {
            label,
            values: seconds.iter().map(value).collect(),
        };
        if !faults.is_empty() {
            writeln!(f, "<h2>Faults</h2>\n{}", FaultChart { time, faults })?;
        }
        for (title, scale, lines) in [
            (
                "Wait of the reports due in each second, ms, backlog excluded",
                Scale::Logarithmic,
                [line("p99", |it| it.p99_ms), line("p99.9", |it| it.p999_ms)],
            ),
            (
                "Reports a second",
                Scale::Linear,
                [
                    line("acknowledged", |it| Some(it.acks as f64)),
                    line("due", |it| Some(it.due as f64)),
                ],
            ),
            (
                "Reports waiting",
                Scale::Linear,
                [
                    line("all", |it| Some(it.queued as f64)),
                    line("offline", |it| Some(it.queued_offline as f64)),
                ],
            ),
        ] {
            writeln!(
                f,
                "<h2>{title}</h2>\n{}",
                Plot {
                    time,
                    scale,
                    lines,
                    faults
                }
            )?;
        }
        Ok(())
    }

    fn promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "<h2>Promises</h2>\n<table class=promises>")?;
        for (promise, findings) in self.0.promises() {
            writeln!(f, "<tr><th colspan=3>{promise}")?;
            for finding @ Finding {
                status, asserts, ..
            } in findings
            {
                writeln!(
                    f,
                    "<tr><td class={status:?}>{}<td>{asserts}<td>{}",
                    status.label(),
                    finding.tally()
                )?;
            }
        }
        writeln!(f, "</table>")
    }
}

fn write_table(f: &mut Formatter<'_>, table: &Table) -> fmt::Result {
    write!(f, "<table>")?;
    for (nth, row) in table.rows.iter().enumerate() {
        write!(f, "\n<tr>")?;
        row.iter().try_for_each(|cell| {
            write!(
                f,
                "{}{}",
                if nth == 0 { "<th>" } else { "<td>" },
                Escaped(cell)
            )
        })?;
    }
    writeln!(f, "\n</table>")
}
