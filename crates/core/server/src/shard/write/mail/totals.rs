//! How far one command has got with all of a shard's vehicles, including those whose letters are forgotten.
//!
//! A shard has room to count only rollouts. It shows in one of three ways that it has left out no letter of a command:
//! it has counted that from the start, it has counted all of that sender's that lived so late, or the command has yet
//! to expire and no mailbox has spent its id. See journal/bug-3620-totals-were-silently-short.md.

use std::collections::BTreeSet;

use directory::{Directory, GroupVersion};
use keys::WallTime;
use types::{
    ShardAnswer,
    mail::{Counts, Heading, MAX_CLOCK_LEAD, MAX_LIFE, ShardCounts},
};
use wire::CommandId;

use super::{Leader, LeaderView};
use crate::{
    Answer,
    messages::Reply,
    shard::state::{
        Command, Stage,
        mail::{Batch, Change, Letter},
        mail_marks::{ANY_SENDER, Marks, Tally, UNCOUNTED},
    },
};

impl Leader {
    /// The reply must be withheld.
    pub(in crate::shard::write) fn count_command(
        &mut self,
        id: CommandId,
        only_from: Option<&str>,
        view: &LeaderView<'_>,
        directory: &Directory,
    ) -> Option<Reply> {
        let Stage::Open { bucket, .. } = self.stage else {
            return None;
        };
        let is_wanted = |sender: &str| only_from.is_none_or(|it| it == sender);
        let (boxes, mut counts, mut dates) = (&self.mail.boxes, ShardCounts::default(), Vec::new());
        for (batch @ Batch { heading, .. }, states) in boxes.batches_of(id) {
            if !batch.has_no_sender() && is_wanted(&heading.sender.name) {
                for (state, count) in states {
                    *counts.kept.entry(state).or_default() += count;
                }
                counts.senders.insert(heading.sender.name.clone());
                dates.push((heading.issued, heading.expires));
            }
        }
        counts.bucket = Some(bucket);
        let mut counted = BTreeSet::new();
        for it in (boxes.marks.tallies_of(id).iter()).filter(|it| is_wanted(&it.sender)) {
            (counts.forgotten).push(((it.sender.clone(), it.bucket), it.counts.clone()));
            counts.senders.insert(it.sender.clone());
            counted.extend(it.is_from_the_start().then_some(it.sender.as_str()));
            if it.counts.values().any(|count| *count > 0) {
                // A tally has no date of issue.
                let longest = (MAX_LIFE + MAX_CLOCK_LEAD).as_millis() as u64;
                dates.push((WallTime(it.expires.0.saturating_sub(longest)), it.expires));
            }
        }
        counts.dates = dates
            .into_iter()
            .reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        let may_be_its = |sender: &str| match sender {
            ANY_SENDER => counted.is_empty(),
            _ => is_wanted(sender) && !counted.contains(sender),
        };
        let unnoted = self.uncounted_before_the_upgrade(view, directory);
        counts.uncounted_until = (boxes.marks.uncounted())
            .chain(unnoted.map(|until| (ANY_SENDER, until)))
            .filter(|it| may_be_its(it.0))
            .map(|(sender, until)| (sender.into(), until))
            .collect();
        let is_in_doubt = !counts.uncounted_until.is_empty()
            && boxes.may_have_forgotten(id, view.sure_date(), directory.founded_on());
        counts.none_forgotten_at = (!is_in_doubt).then_some(view.date);
        counts.lost_until = self.date_of_last_loss(view);
        // A leader that had been deposed would give old counts.
        self.command(Command::NoOp, view);
        Some(Reply::Answer(Ok(Answer::OfShard(ShardAnswer::Counts(
            counts,
        )))))
    }

    /// Earlier group versions counted nothing. This is when the last letter that they forgot expires, unless that is noted.
    fn uncounted_before_the_upgrade(
        &self,
        view: &LeaderView<'_>,
        directory: &Directory,
    ) -> Option<WallTime> {
        let boxes = &self.mail.boxes;
        let is_noted = || boxes.marks.uncounted().any(|it| it.0 == ANY_SENDER);
        (directory.founded_on() < GroupVersion::V4 && !is_noted())
            .then(|| boxes.forgotten_until(view.date))
    }

    /// The sooner that is noted, the fewer totals it puts in doubt.
    pub(super) fn note_the_upgrade(&mut self, view: &LeaderView<'_>, directory: &Directory) {
        if self.ledger.version >= GroupVersion::V4
            && let Stage::Open { .. } = self.stage
            && let Some(until) = self.uncounted_before_the_upgrade(view, directory)
        {
            self.change_mail(
                Change::Mark(Marks::of_the_uncounted(ANY_SENDER, until)),
                view,
            );
        }
    }

    /// Empties the tallies of an id that has just been accepted again though it had expired, since they may count the very
    /// vehicles that now have it. Nothing says which those are.
    fn begin_tallies_again(&mut self, heading: &Heading, view: &LeaderView<'_>) {
        let all = self.mail.boxes.marks.tallies_of(heading.id).iter();
        let expired =
            all.filter(|it| it.sender == heading.sender.name && it.first_expiry() <= view.date);
        let emptied = Vec::from_iter(expired.map(|it| {
            let after_the_last = it.begun_again().map_or(0, |it| it.0.saturating_add(1));
            let date = view.date.0.max(after_the_last);
            Tally {
                expires: heading.expires,
                counts: Counts::from([(ShardCounts::BEGUN_AGAIN, date)]),
                ..it.clone()
            }
        }));
        for tally in emptied {
            self.change_mail(Change::Mark(Marks::of_a_tally(heading.id, tally)), view);
        }
    }

    /// Begins the tally of a command that has just been accepted, if that has made it a rollout.
    pub(super) fn begin_tally(
        &mut self,
        heading: &Heading,
        view: &LeaderView<'_>,
        directory: &Directory,
    ) {
        self.begin_tallies_again(heading, view);
        let (boxes, id, sender) = (&self.mail.boxes, heading.id, &heading.sender.name);
        if self.ledger.version >= GroupVersion::V4
            && let Stage::Open { bucket, .. } = self.stage
            && id != UNCOUNTED
            && boxes.is_for_many(id)
            && !(boxes.marks.tallies_of(id).iter()).any(|it| it.sender == *sender)
        {
            let may_be_its = |(whose, until): (&str, WallTime)| {
                [ANY_SENDER, sender].contains(&whose) && heading.issued < until
            };
            let has_missed_any = boxes.marks.uncounted().any(may_be_its)
                && boxes.may_have_forgotten(id, view.sure_date(), directory.founded_on());
            let tally = Tally {
                sender: sender.clone(),
                bucket,
                expires: heading.expires,
                counts: Counts::from_iter((!has_missed_any).then_some(Tally::FROM_THE_START)),
            };
            self.change_mail(Change::Mark(Marks::of_a_tally(id, tally)), view);
        }
    }

    /// Counts a letter that is about to be forgotten, or notes that it was not counted. A closed shard's are copies.
    pub(super) fn tally_for(&self, letter: &Letter, batch: &Batch) -> Option<Change> {
        let Stage::Open { bucket, .. } = self.stage else {
            return None;
        };
        if self.ledger.version < GroupVersion::V4 || batch.has_no_sender() {
            return None;
        }
        let (marks, heading) = (&self.mail.boxes.marks, &batch.heading);
        let (sender, all) = (&heading.sender.name, marks.tallies_of(heading.id));
        if all.is_empty() && (heading.id == UNCOUNTED || !self.mail.boxes.is_for_many(heading.id)) {
            let is_noted = (marks.uncounted()).any(|it| it.0 == sender && heading.expires <= it.1);
            let mark = || Change::Mark(Marks::of_the_uncounted(sender, heading.expires));
            return (!is_noted).then(mark);
        }
        // Its vehicle can now be given the later copy, and the totals are only lower bounds already.
        let is_outdated =
            |it: &Tally| it.sender == *sender && it.begun_again() >= Some(heading.expires);
        if all.iter().any(is_outdated) {
            return None;
        }
        let state = letter.progress.outward_state();
        let ours = all.iter().find(|it| it.is_of(sender, bucket));
        let so_far = ours.and_then(|it| it.counts.get(&state).copied());
        let mut counts = Counts::from([(state, so_far.unwrap_or(0) + 1)]);
        if let Some(ours) = ours {
            counts.extend((ours.begun_again()).map(|it| (ShardCounts::BEGUN_AGAIN, it.0)));
            if ours.expires != heading.expires {
                let first = ours.first_expiry().min(heading.expires);
                counts.insert(ShardCounts::FIRST_EXPIRY, !first.0);
            }
        }
        let tally = Tally {
            sender: sender.clone(),
            bucket,
            expires: heading.expires,
            counts,
        };
        Some(Change::Mark(Marks::of_a_tally(heading.id, tally)))
    }
}
