//! How each claim stands, in the group as a whole.

use std::time::Duration;

use health::{Assessment, Claim, Standing};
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
    pub fn of(claim: Claim, assessment: &Assessment) -> Self {
        let waits = assessment
            .doubts
            .iter()
            .filter(|doubt| doubt.claim == claim)
            .map(|doubt| doubt.known_within_s);
        Self {
            standing: assessment.standing(claim),
            known_within_s: longest(waits),
        }
    }
}

impl Overview {
    /// Each with its heading, worst first.
    pub(super) fn claim_lines(&self) -> impl Iterator<Item = (String, String)> {
        let headings = [
            (Standing::Fails, "failing"),
            (Standing::Unproven, "unproven"),
            (Standing::Holds, "proven"),
        ];
        headings.into_iter().filter_map(|(standing, heading)| {
            let claims = self
                .claims
                .iter()
                .filter(|(_, summary)| summary.standing == standing);
            let wait = match longest(claims.clone().map(|(_, summary)| summary.known_within_s)) {
                _ if standing != Standing::Unproven => String::new(),
                Some(s) => format!(
                    " (known in about {})",
                    text::span(Duration::from_secs(s.max(2)))
                ),
                None => " (known once the trouble below is mended)".into(),
            };
            let claims = Vec::from_iter(claims.map(|(claim, _)| describe(*claim, standing)));
            (!claims.is_empty()).then(|| (heading.into(), claims.join("; ") + &wait))
        })
    }
}

/// `None` if any is.
fn longest(waits_s: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    waits_s.collect::<Option<Vec<_>>>()?.into_iter().max()
}

fn describe(claim: Claim, standing: Standing) -> &'static str {
    let (claim, denial) = match claim {
        Claim::Acks => ("reports are taken", "some reports are not taken"),
        Claim::Reads => ("history can be read", "some history cannot be read"),
        Claim::Redundancy => ("any two disks may be lost", "two disks cannot be spared"),
        Claim::Room => ("disks have room", "disks are filling up"),
        Claim::Service => ("all are in service", "not all are in full service"),
    };
    if standing == Standing::Fails {
        denial
    } else {
        claim
    }
}
