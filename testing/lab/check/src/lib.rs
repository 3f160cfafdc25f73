//! Records what vehicles, attackers and operators saw of a group, and judges it against the promises.
//!
//! A driver writes a [`record`]. [`judge`] reads it back a lane at a time on every core, puts each
//! vehicle's observations in order as its *history*, and shows every history to each of the `checks` and the
//! `figures`. It sees servers only from outside, and shares no logic with them.

mod checks;
mod context;
mod copies;
mod figures;
mod history;
pub mod record;
mod report;

use std::{path::Path, sync::Mutex};

use rayon::prelude::*;

pub use checks::{Check, Failure, Finding, Status};
pub use figures::Figures;
pub use report::Verdict;

use checks::Evidence;
use context::RunContext;
use figures::Tally;
use history::History;
use record::{Lane, PARTS, Record, Unreadable};

/// Judges one run from its records: one directory, or one from each machine that drove it.
pub fn judge(dirs: &[impl AsRef<Path>]) -> Result<Verdict, Unreadable> {
    let record = Record::open(dirs)?;
    let context = RunContext::new(&record)?;
    let totals = Mutex::new((Evidence::default(), Tally::default()));
    (0..PARTS).into_par_iter().try_for_each(|part| {
        let (evidence, tally) = examine(&record, &context, part)?;
        let mut totals = totals.lock().expect("no part has panicked");
        totals.0.merge(evidence);
        totals.1.merge(tally);
        Ok(())
    })?;
    let (evidence, tally) = totals.into_inner().expect("no part has panicked");
    let findings = evidence.conclude(&context);
    let figures = tally.conclude(&context, &findings);
    Ok(Verdict::new(&context, findings, figures))
}

fn examine(
    record: &Record,
    context: &RunContext,
    part: u32,
) -> Result<(Evidence, Tally), Unreadable> {
    let (mut evidence, mut tally) = (Evidence::default(), Tally::default());
    record.for_each_subject(Lane::of_vehicle(part), |seen| {
        let history = History::new(context, seen)?;
        evidence.vehicle(context, &history);
        tally.vehicle(context, &history);
        Ok(())
    })?;
    record.for_each_subject(Lane::of_attacker(part), |attacks| {
        evidence.attacker(context, attacks);
        tally.attacker(attacks);
        Ok(())
    })?;
    evidence.trim();
    Ok((evidence, tally))
}
