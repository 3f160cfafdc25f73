//! Commands to vehicles that wait for an operator. Reports are not harmed, so it is advice and changes no assessment.

use super::Overview;
use crate::text;

impl Overview {
    pub(super) fn about_held_commands(&self) -> Option<String> {
        let held = self.shards.iter().map(|it| it.commands.held);
        let held = Some(held.fold(0, u64::saturating_add)).filter(|it| *it > 0)?;
        Some(format!(
            "{} {} held after a restore, a revocation or a new key, and later ones wait behind. See \
             `wrenfield command status --held --json`, and then use `command release` or `command cancel --force`.",
            text::count(held, "command"),
            if held == 1 { "is" } else { "are" },
        ))
    }
}
