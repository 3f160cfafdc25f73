//! What vehicles say that the group has lost. They may lie, so it is advice and changes no assessment.

use super::Overview;
use crate::text;

const MAX_NAMED: usize = 3;

impl Overview {
    pub(super) fn about_alarms(&self) -> Option<String> {
        let mut shards = Vec::from_iter(self.shards.iter().map(|it| &it.alarms));
        shards.retain(|it| it.vehicles > 0);
        shards.sort_by_key(|it| it.unexplained == 0);
        let vehicles: u64 = shards
            .iter()
            .map(|it| it.vehicles)
            .fold(0, u64::saturating_add);
        let unexplained: u64 = shards
            .iter()
            .map(|it| it.unexplained)
            .fold(0, u64::saturating_add);
        let examples = shards.iter().flat_map(|it| &it.examples).take(MAX_NAMED);
        let mut names =
            Vec::from_iter(examples.map(|(session, name)| text::vehicle(*session, name)));
        let first = names.first()?.clone();
        let more = vehicles.saturating_sub(names.len() as u64);
        names.extend((more > 0).then(|| format!("{} more", text::number(more))));

        let restore = match self.archive {
            Some(_) => {
                "stop the servers and give their disks to `wrenfield restore --disk`, which ends the lost history's keys and cursors"
            }
            None => {
                "stop the servers and give their disks to `wrenfield restore --disk`, with --revoked for the vehicles that were revoked or given a new \
                 key since those, and repeat any erasure since"
            }
        };
        let cause = match unexplained {
            0 => format!(
                "A restore or an unsafe recovery accounts for that. Only if the disks have gone back to snapshots since then, {restore}."
            ),
            1 => format!(
                "No restore accounts for what {first} says, but one vehicle may be faulty or stolen. If the disks have gone \
                 back to snapshots, {restore}."
            ),
            _ => format!(
                "No restore accounts for {} of them, so the disks may have gone back to snapshots. If they have, {restore}.",
                text::number(unexplained)
            ),
        };
        let (at_least, whose) = match shards.iter().any(|it| it.overflowed) {
            true => (
                "at least ",
                "All sessions of a shard that has too many alarms to list, like those that are listed,",
            ),
            false => ("", "Those sessions"),
        };
        Some(format!(
            "ALARM from {at_least}{} in {} ({}): the group lacks reports that it had acknowledged. {whose} are flagged as \
             perhaps incomplete. {cause} Keep the list from `wrenfield vehicles --flagged --json`, and then run \
             `wrenfield clear-alarm --all`.",
            text::count(vehicles, "vehicle"),
            text::count(shards.len(), "shard"),
            text::list(names),
        ))
    }
}
