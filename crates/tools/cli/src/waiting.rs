//! Looking at the group again and again, until it is seen to be ready by evidence from after the first look.
//!
//! A script that has just restarted a server, or replaced a disk, must not be answered from what was true before.

use std::{
    thread,
    time::{Duration, Instant},
};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A look at a large group is hundreds of calls, so it takes no more than this share of the time.
const MAX_SHARE: u32 = 4;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default, clap::Args)]
pub struct Waiting {
    /// Wait until the answer is yes, even through times when no server answers
    // It saves a script from polling. The gain was not measured. Off by default, since the command may then never end.
    // Turn it on in a rolling restart or other automation. See journal/operators-tools.md.
    #[arg(long)]
    pub wait: bool,
    /// Stop waiting after this long, such as 10min, and give the answer as it is
    #[arg(long, value_name = "SPAN", requires = "wait", value_parser = crate::times::span)]
    timeout: Option<Duration>,
}

pub struct Look<T> {
    pub seen: T,
    /// Why the answer is no, if it is.
    pub obstacle: Option<String>,
    pub age_of_evidence: Duration,
}

impl Waiting {
    pub fn up_to(timeout: Duration) -> Self {
        Self {
            wait: true,
            timeout: Some(timeout),
        }
    }

    /// Returns the first look that is both clear and fresh, or else the last that it was willing to wait for.
    pub fn until_clear<T>(
        &self,
        mut look: impl FnMut() -> anyhow::Result<Look<T>>,
    ) -> anyhow::Result<T> {
        let (began, mut said_at) = (Instant::now(), Instant::now());
        loop {
            let (looked_at, look) = (Instant::now(), look());
            let may_wait =
                self.wait && self.timeout.is_none_or(|timeout| began.elapsed() < timeout);
            let obstacle = match look {
                Ok(Look {
                    seen,
                    obstacle: None,
                    age_of_evidence,
                }) if age_of_evidence <= looked_at - began => {
                    return Ok(seen);
                }
                Ok(Look { obstacle: None, .. }) => "for fresh evidence".into(),
                Ok(Look { seen, .. }) if !may_wait => return Ok(seen),
                Ok(Look {
                    obstacle: Some(obstacle),
                    ..
                }) => obstacle,
                Err(error) if !may_wait || is_lasting(&error) => return Err(error),
                Err(error) => error.to_string(),
            };
            if said_at.elapsed() >= PROGRESS_INTERVAL {
                eprintln!("waiting: {obstacle}");
                said_at = Instant::now();
            }
            thread::sleep(
                LOOK_INTERVAL
                    .max(looked_at.elapsed() * (MAX_SHARE - 1))
                    .min(PROGRESS_INTERVAL),
            );
        }
    }
}

/// Such as credentials that have been revoked.
fn is_lasting(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<api::Error>()
        .is_some_and(|error| !error.is_transient())
}
