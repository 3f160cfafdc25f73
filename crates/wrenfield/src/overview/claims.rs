//! How each claim stands, in the group as a whole.

use std::time::Duration;

use health::{Claim, Standing, Verdict};
use serde::Serialize;

use super::Overview;
use crate::text;

#[derive(Serialize)]
pub struct Summary {
    standing: Standing,
    /// Of one that is unproven, unless it is waiting for something else to be mended.
    known_within_s: Option<u64>,
}

impl Summary {
    pub fn of(claim: Claim, verdict: &Verdict) -> Self {
        let waits =
            verdict.doubts.iter().filter(|doubt| doubt.claim == claim).map(|doubt| doubt.known_within_s);
        let longest = waits.collect::<Option<Vec<_>>>().and_then(|waits| waits.into_iter().max());
        Self { standing: verdict.standing(claim), known_within_s: longest }
    }
}

impl Overview {
    /// Each with its heading, worst first.
    pub(super) fn claim_lines(&self) -> impl Iterator<Item = (String, String)> {
        let headings =
            [(Standing::Fails, "failing"), (Standing::Unproven, "unproven"), (Standing::Holds, "proven")];
        headings.into_iter().filter_map(|(standing, heading)| {
            let claims = self.claims.iter().filter(|(_, summary)| summary.standing == standing);
            let claims = Vec::from_iter(claims.map(|(claim, summary)| describe(*claim, summary)));
            (!claims.is_empty()).then(|| (heading.into(), claims.join("; ")))
        })
    }
}

fn describe(claim: Claim, summary: &Summary) -> String {
    let (claim, denial) = match claim {
        Claim::Acks => ("reports are taken", "some reports are not taken"),
        Claim::Reads => ("history can be read", "some history cannot be read"),
        Claim::Redundancy => ("any two disks may be lost", "two disks cannot be spared"),
        Claim::Room => ("disks have room", "disks are filling up"),
        Claim::Service => ("all are in service", "not all are in full service"),
    };
    match (summary.standing, summary.known_within_s) {
        (Standing::Unproven, Some(s)) => {
            format!("{claim} (known in about {})", text::span(Duration::from_secs(s.max(2))))
        }
        (Standing::Unproven, None) => format!("{claim} (known once the trouble below is mended)"),
        (Standing::Fails, _) => denial.into(),
        (Standing::Holds, _) => claim.into(),
    }
}
