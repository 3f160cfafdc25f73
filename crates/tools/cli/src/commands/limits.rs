//! The flags of `credential issue` that hold a credential to less than its role allows.

use anyhow::ensure;
use api::{Identity, Scope};
use directory::Limits;

/// A fleet of two million replaces about 160 trackers a day, at many workshops.
const USUAL_REPLACEMENTS_A_DAY: u32 = 20;

#[derive(clap::Args)]
#[command(next_help_heading = "Limits")]
pub struct LimitFlags {
    /// How many trackers a workshop may replace in any 24 hours [default: 20]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    replacements_a_day: Option<u32>,
}

impl LimitFlags {
    pub fn scope_for(&self, holder: &Identity) -> anyhow::Result<Scope> {
        let is_a_workshop = matches!(holder, Identity::Workshop(_));
        ensure!(
            is_a_workshop || self.replacements_a_day.is_none(),
            "--replacements-a-day is only for a workshop"
        );
        let usual = is_a_workshop.then_some(USUAL_REPLACEMENTS_A_DAY);
        Ok(Scope::new(Limits {
            replacements_a_day: self.replacements_a_day.or(usual),
        }))
    }
}

pub fn describe(limits: &Limits) -> String {
    let replacements = (limits.replacements_a_day).map(|it| format!("{it} a day"));
    Vec::from_iter(replacements).join(", ")
}
