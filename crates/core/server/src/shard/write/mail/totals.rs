//! How far one command has got with all of a shard's vehicles, including those whose letters are forgotten.

use directory::GroupVersion;
use types::{
    ShardAnswer,
    mail::{Counts, ShardCounts},
};
use wire::CommandId;

use super::{Leader, LeaderView};
use crate::{
    Answer,
    messages::Reply,
    shard::state::{
        Command, Stage,
        mail::{Batch, Change, Letter},
        mail_marks::{Marks, Tally},
    },
};

impl Leader {
    /// The reply must be withheld.
    pub(in crate::shard::write) fn count_command(
        &mut self,
        id: CommandId,
        only_from: Option<&str>,
        view: &LeaderView<'_>,
    ) -> Option<Reply> {
        let Stage::Open { .. } = self.stage else {
            return None;
        };
        let is_wanted = |sender: &str| only_from.is_none_or(|it| it == sender);
        let boxes = &self.mail.boxes;
        let tallies = boxes.marks.tallies.get(&id).into_iter().flatten();
        let counts = ShardCounts {
            kept: boxes.counts(id, |it| {
                !it.has_no_sender() && is_wanted(&it.heading.sender.name)
            }),
            forgotten: (tallies.filter(|it| is_wanted(&it.sender)))
                .map(|it| ((it.sender.clone(), it.bucket), it.counts.clone()))
                .collect(),
        };
        // A leader that had been deposed would give old counts.
        self.command(Command::NoOp, view);
        Some(Reply::Answer(Ok(Answer::OfShard(ShardAnswer::Counts(
            counts,
        )))))
    }

    /// What counts a letter that is about to be forgotten, if its command went to many vehicles. A closed shard's are copies.
    pub(super) fn tally_for(&self, letter: &Letter, batch: &Batch) -> Option<Change> {
        let Stage::Open { bucket, .. } = self.stage else {
            return None;
        };
        let (heading, state) = (&batch.heading, letter.progress.outward_state());
        let (sender, all) = (
            &heading.sender.name,
            self.mail.boxes.marks.tallies.get(&heading.id),
        );
        let is_for_many = all.is_some() || self.mail.boxes.is_for_many(heading.id);
        let is_counted = is_for_many && !batch.has_no_sender();
        let ours = (all.into_iter().flatten()).find(|it| it.is_of(sender, bucket));
        let so_far = ours.and_then(|it| it.counts.get(&state).copied());
        (is_counted && self.ledger.version >= GroupVersion::V4).then(|| {
            let tally = Tally {
                sender: sender.clone(),
                bucket,
                expires: heading.expires,
                counts: Counts::from([(state, so_far.unwrap_or(0) + 1)]),
            };
            Change::Mark(Marks::of_a_tally(heading.id, tally))
        })
    }
}
