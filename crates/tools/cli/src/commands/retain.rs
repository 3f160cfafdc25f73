//! `retain`: says, or sets, how long reports are kept.

use std::{num::NonZeroU64, time::Duration};

use anyhow::Context;
use authority::Paths;

use crate::{consent::Consent, group::Target, text};

const DAY_S: u64 = 24 * 60 * 60;

/// Show or set how long reports are kept; by default it is for ever. It asks before keeping less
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
                .ask(api::Client::directory)?
                .retention
                .map(|retention| retention.age_s),
            Some(Age(age_s)) => {
                let present_s = group
                    .latest_directory()?
                    .retention
                    .map_or(u64::MAX, |retention| retention.age_s);
                if let Some(shorter_s) = age_s.map(u64::from).filter(|age_s| *age_s < present_s) {
                    // `3m` is three minutes, not three months, so it is spelt out.
                    self.consent.ask(&format!(
                        "This deletes every report older than {} seconds ({}), for good, from the servers and the archive.",
                        text::number(shorter_s),
                        span(shorter_s)
                    ))?;
                }
                group
                    .finish(|server| server.retain(age_s))
                    .map(|()| age_s.map(u64::from))?
            }
        };
        match age_s {
            Some(age_s) => println!("reports are kept for {}", span(age_s)),
            None => println!("reports are kept for ever"),
        }
        Ok(())
    }
}
