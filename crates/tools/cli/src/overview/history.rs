//! What is wrong with the shards' history.

use std::time::{Duration, UNIX_EPOCH};

use api::Gap;

use super::Overview;
use crate::text;

/// A restore from the archive leaves some losses in every shard.
const MAX_LOSSES_SHOWN: usize = 5;

impl Overview {
    /// What has been given up. It needs no attention, so it is no advice.
    pub(super) fn lost_lines(&self) -> Vec<String> {
        let mut lost = self.shards.iter().flat_map(|shard| {
            (shard.history.lost.iter()).map(|gap| format!("{}: {}", shard.id, reports_in(gap)))
        });
        let mut lines = Vec::from_iter(lost.by_ref().take(MAX_LOSSES_SHOWN));
        if let more @ 1.. = lost.count() {
            lines.push(format!(
                "and {more} more, which `status --json` has under `history.lost`"
            ));
        }
        lines
    }

    pub(super) fn about_lost_history(&self) -> Vec<String> {
        let mut advice = Vec::new();
        let remedy = match self.archive {
            _ if self.doubt_about_missing_objects.is_some() => {
                "See first to the objects that are missing from the archive"
            }
            Some(_) => {
                "Check the archive's store first. Then put its files back (restart a server that gets any), or give it \
                 up with `wrenfield unsafe-recover --history`"
            }
            None => {
                "Put its files back and restart their server, or give it up with `wrenfield unsafe-recover --history`"
            }
        };
        for shard in &self.shards {
            advice.extend(shard.history.unreadable.iter().map(|gap| {
                format!(
                    "No server has {} of {}. {remedy}.",
                    reports_in(gap),
                    shard.id
                )
            }));
        }
        advice
    }

    /// Least protected first.
    pub(super) fn about_repairs(&self) -> Vec<String> {
        let mut advice = Vec::new();
        for (spare, risk) in ["no further disk", "only one more disk", "two disks"]
            .into_iter()
            .enumerate()
        {
            let logs = self.logs_where(|log| log.history.spare_disks == Some(spare as u8));
            let segments = self
                .shards
                .iter()
                .filter(|it| logs.contains(&it.id))
                .map(|it| it.history.segments_to_repair);
            advice.extend((!logs.is_empty()).then(|| {
                let segments = text::count(segments.sum::<u64>(), "segment");
                format!(
                    "History needs repair, and can lose {risk}: {}, with {segments} to go.",
                    text::logs(&logs)
                )
            }));
        }
        advice
    }
}

/// Says exactly which reports a gap stands for.
pub fn reports_in(
    Gap {
        first_session,
        last_session,
        from,
        until,
    }: &Gap,
) -> String {
    let date = |ms| humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms));
    let from = if from.0 == 0 {
        String::new()
    } else {
        format!("from {} and ", date(from.0))
    };
    format!(
        "the reports of sessions {first_session} to {last_session} received {from}before {}",
        date(until.0)
    )
}
