//! `status`: how the group is doing, and what to do if it is not well.

use std::{
    io::{self, Write},
    process::ExitCode,
};

use authority::Paths;
use health::Condition;

use crate::{
    group::TargetOrServer,
    overview::Overview,
    waiting::{Look, Waiting},
};

/// Show the servers, the shards, and what needs attention
///
/// The first word, and the exit code, is the assessment: healthy (0), unproven (3), degraded (4) or stalled (5).
/// With --wait it returns once the group is healthy, by evidence from after you asked.
///
/// Under COPIES, (4) is a replica that is down or behind, and +7 one that is still being copied. SAVED,
/// HANDSHAKES and REFUSED count what reached each server since it started. LASTS is how long its free
/// disk space would last at the rate at which its data has lately grown, once that is known. The line `refusing` names
/// up to three of each shard's vehicles that have sent in the last minute while revoked or over their quota.
#[derive(clap::Args)]
pub struct Status {
    /// Print everything as JSON, with each server's counters
    // It gives output that a program can parse. The gain was not measured. Off by default, since people read the plain
    // form more easily. Turn it on in scripts. See journal/operators-tools.md.
    #[arg(long)]
    json: bool,
    /// List healthy servers and shards too, however many there are
    // It shows every server and shard. The gain was not measured. Off by default, since a large group's problems would
    // be lost among them. Turn it on to look at a healthy one. See journal/operators-tools.md.
    #[arg(long, conflicts_with = "json")]
    all: bool,
    #[command(flatten)]
    waiting: Waiting,
    #[command(flatten)]
    target: TargetOrServer,
}

impl Status {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        let mut group = self.target.connect(paths)?;
        let mut gather = || {
            let overview = Overview::gather(&mut group, paths)?;
            // To a server that has been removed, or is cut off, all the others seem to have gone.
            if overview.condition == Condition::Stalled
                && (group.avoid_the_removed().unwrap_or(false)
                    || overview.find_a_better_witness(&mut group))
            {
                return Overview::gather(&mut group, paths);
            }
            Ok(overview)
        };
        let overview = if self.waiting.wait {
            self.waiting.until_clear(|| gather().map(look))
        } else {
            gather()
        }?;
        let page = if self.json {
            serde_json::to_string_pretty(&overview)? + "\n"
        } else {
            overview.render(self.all)
        };
        match io::stdout().write_all(page.as_bytes()) {
            // A reader that wants only the first line must not turn the assessment into a success.
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::from(match overview.condition {
                Condition::Healthy => 0,
                Condition::Unproven => 3,
                Condition::Degraded => 4,
                Condition::Stalled => 5,
            })),
        }
    }
}

fn look(overview: Overview) -> Look<Overview> {
    let first_advice = || overview.advice.first().cloned().unwrap_or_default();
    let obstacle = (overview.condition != Condition::Healthy).then(first_advice);
    Look {
        obstacle,
        age_of_evidence: overview.age_of_evidence,
        seen: overview,
    }
}
