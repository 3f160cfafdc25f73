//! `retain`: says, or sets, how long reports are kept.

use std::{num::NonZeroU64, time::Duration};

use anyhow::Context;
use authority::Paths;

use crate::{
    consent::Consent,
    group::{Group, Target},
    mandate, text,
};

const DAY_S: u64 = 24 * 60 * 60;

/// Show or set how long reports are kept; by default it is for ever. To keep less it needs the root key, and asks
#[derive(clap::Args)]
pub struct Retain {
    /// Such as 90days, or `forever`
    #[arg(value_parser = age)]
    age: Option<Age>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

/// In seconds. `None` is for ever.
#[derive(Clone, Copy)]
struct Age(Option<NonZeroU64>);

fn age(text: &str) -> anyhow::Result<Age> {
    if text == "forever" {
        return Ok(Age(None));
    }
    let seconds = NonZeroU64::new(crate::times::whole_seconds(text)?.as_secs());
    Ok(Age(Some(
        seconds.context("give a second or more, or `forever`")?,
    )))
}

/// `humantime` alone would give 90 days back as "2months 29days 2h 52m 48s".
fn span(age_s: u64) -> String {
    if age_s.is_multiple_of(DAY_S) {
        text::count(age_s / DAY_S, "day")
    } else {
        humantime::format_duration(Duration::from_secs(age_s)).to_string()
    }
}

impl Retain {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let age_s = match self.age {
            None => group
                .current_directory()?
                .retention
                .map(|retention| retention.age_s),
            Some(Age(age_s)) => {
                self.set(&mut group, paths, age_s)?;
                age_s.map(u64::from)
            }
        };
        match age_s {
            Some(age_s) => println!("reports are kept for {}", span(age_s)),
            None => println!("reports are kept for ever"),
        }
        Ok(())
    }

    fn set(&self, group: &mut Group, paths: &Paths, age: Option<NonZeroU64>) -> anyhow::Result<()> {
        let (seen, age_s) = (group.latest_directory()?, age.map(u64::from));
        let is_new = seen.mandate.is_some_and(|it| !it.allows_age(age_s));
        let root = is_new
            .then(|| mandate::root_key(paths, "a shorter retention"))
            .transpose()?;
        let present_s = seen.retention.map_or(u64::MAX, |it| it.age_s);
        if let Some(shorter_s) = age_s.filter(|age_s| *age_s < present_s) {
            // `3m` is three minutes, not three months, so it is spelt out.
            self.consent.ask(&format!(
                "This deletes every report older than {} seconds ({}), for good, from the servers and the archive.",
                text::number(shorter_s),
                span(shorter_s)
            ))?;
        }
        if let Some(root) = &root {
            mandate::amend(root, group, |it, _| it.allow_age(age_s))?;
        }
        group.finish(|server| server.retain(age))?;
        let wider = mandate::narrow(paths, group, |mandate, seen| {
            // Unless another command has set it since.
            if seen.retention.map(|it| it.age_s) == age_s {
                mandate.min_age_s = age_s;
            }
        })?;
        if let Some(least_s) = wider.and_then(|it| it.min_age_s) {
            eprintln!(
                "note: an admin can still shorten that to {}; to end that, repeat this beside the root key",
                span(least_s)
            );
        }
        Ok(())
    }
}
