//! Commands to vehicles that wait for an operator, or for room. Reports are not harmed, so it is advice and changes no assessment.

use api::commands::MAX_BYTES;

use super::Overview;
use crate::text;

impl Overview {
    pub(super) fn about_full_mailboxes(&self) -> Option<String> {
        let open = self.shards.iter().filter(|it| it.sessions > 0);
        let full = open.filter(|it| it.commands.bytes > MAX_BYTES / 10 * 9);
        let full = Some(full.count()).filter(|it| *it > 0)?;
        Some(format!(
            "The mailboxes of {} are full or nearly so, and a sender with many commands pending there is then refused. A large \
             shard splits for that by itself, unless `autosplit` is off. If this lasts, cancel a rollout or use `wrenfield split`.",
            text::count(full, "shard"),
        ))
    }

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
