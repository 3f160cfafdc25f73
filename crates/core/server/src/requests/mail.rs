//! Takes a call about mailboxes to each shard that has some of its vehicles, and gathers what they say.

use std::collections::{BTreeMap, BTreeSet};

use directory::{Directory, GroupVersion, LogId};
use types::mail::{Answer, Reading, Request};
use wire::SessionId;

use crate::{Refusal, context::Context, messages::Call};

pub(super) fn logs_for(
    request: &Request,
    directory: &Directory,
    log_of: impl Fn(SessionId) -> Result<LogId, Refusal>,
) -> Result<BTreeSet<LogId>, Refusal> {
    let Request::Follow { cursor, .. } = request else {
        return request.vehicles().into_iter().map(log_of).collect();
    };
    let (layout, log) = (&directory.layout, LogId::Shard(cursor.shard));
    // Only a shard knows whether the group has been restored, but every restore begins a series.
    let is_outdated = (cursor.reading).is_some_and(|it| it.is_from_before_a_loss(directory))
        || cursor.lacks_its_history(directory) && directory.latest_series() > 0;
    let is_its_own =
        |bucket| (cursor.reading).is_none_or(|it| it.bucket == Reading::number_of(bucket));
    match layout.shards.get(&cursor.shard) {
        Some(listed) if is_its_own(listed.bucket) => Ok([log].into()),
        None if !is_outdated && layout.may_yet_list(cursor.shard, directory.seeds.series()) => {
            Err(Refusal::Unavailable(log))
        }
        _ => Err(Refusal::ForeignCursor),
    }
}

/// `call`, without the vehicles that are not in that log's bucket, or anything that the group's version lacks.
pub(super) fn part_for(call: &Call, log: LogId, cx: &Context) -> Call {
    let mut call = call.clone();
    if let (Call::Mail(request), LogId::Shard(shard)) = (&mut call, log)
        && let Some(bucket) = cx.layout().shards.get(&shard).map(|it| it.bucket)
    {
        request.retain(|it| bucket.contains(it));
    }
    // A restore may have taken the group back to before its upgrade.
    if let Call::Mail(Request::Follow { cursor, .. }) = &mut call
        && cx.directory().group_version() < GroupVersion::V4
        && let Some(reading) = cursor.reading.take()
        && reading.history != cx.directory().history()
    {
        cursor.after = 0;
    }
    call
}

#[derive(Default)]
pub(super) struct Gathered(Answer);

impl Gathered {
    pub fn add(&mut self, answer: Answer) {
        let all = &mut self.0;
        all.outcomes.extend(answer.outcomes);
        all.next.extend(answer.next);
        all.fetched.extend(answer.fetched);
        all.never_fetched.extend(answer.never_fetched);
        all.is_making_room |= answer.is_making_room;
        all.last_missed = all.last_missed.max(answer.last_missed);
        all.unsure_since = (all.unsure_since.into_iter().chain(answer.unsure_since)).min();
    }

    /// Every call is safe to repeat, so unless all its vehicles have an answer its caller is told to try again.
    pub fn conclude(
        self,
        request: &Request,
        silent: Option<&LogId>,
        cx: &Context,
    ) -> Result<crate::Answer, Refusal> {
        let Self(mut all) = self;
        if let Some(&log) = silent {
            return Err(Refusal::Unavailable(log));
        } else if !matches!(request, Request::Follow { .. }) {
            let mut answered =
                BTreeMap::from_iter(all.outcomes.drain(..).map(|it| (it.session, it)));
            let take = |session: SessionId| {
                answered.remove(&session).ok_or_else(|| {
                    let shard = cx.layout().shard_of(session);
                    Refusal::Unavailable(shard.map_or(LogId::Control, LogId::Shard))
                })
            };
            let vehicles = BTreeSet::from_iter(request.vehicles());
            all.outcomes = vehicles.into_iter().map(take).collect::<Result<_, _>>()?;
        }
        Ok(crate::Answer::Mail(all))
    }
}
