//! The leader may see another store than its peers do, and what it last found there may be old. So before it gives
//! an object up, or says that erased reports have left the store, it has other sites look.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{Manifest, ManifestChange, Object, ServerId};
use rand::Rng;
use wire::ShardId;

use super::{Message, Output, View, bad_objects::BadObjects, upload::RESEND_INTERVAL};
use crate::{Question, StoreCheck, Transferred};

const MAX_LOSSES_IN_AN_ENTRY: usize = 256;
/// An operator's command calls several times a second. After this it has ended, and what was found for it is stale.
const CALLS_END_AFTER: Duration = Duration::from_secs(10);

/// One question, and what each server that was asked has said.
struct Round {
    check: StoreCheck,
    answers: BTreeMap<ServerId, Option<Transferred>>,
    send_at: Duration,
}

impl Round {
    fn new(check: StoreCheck, of: impl IntoIterator<Item = ServerId>, send_at: Duration) -> Self {
        let answers = of.into_iter().map(|server| (server, None)).collect();
        Self {
            check,
            answers,
            send_at,
        }
    }

    /// Asks again, and says whether all who are still `present` have answered.
    fn advance(&mut self, present: &[ServerId], now: Duration, out: &mut Output) -> bool {
        self.answers
            .retain(|server, answer| answer.is_some() || present.contains(server));
        if now >= self.send_at {
            self.send_at = now + RESEND_INTERVAL;
            for (&server, _) in self.answers.iter().filter(|(_, it)| it.is_none()) {
                let mut check = self.check.clone();
                check.id ^= u64::from(server.0);
                out.messages.push(Message::CheckStore(server, check));
            }
        }
        self.answers.values().all(Option::is_some)
    }

    fn on_outcome(&mut self, id: u64, outcome: &Transferred) {
        for (server, answer) in &mut self.answers {
            if self.check.id ^ u64::from(server.0) == id {
                answer.get_or_insert_with(|| outcome.clone());
            }
        }
    }
}

/// Has every holder read the damaged objects afresh, while an operator is asking to give them up.
#[derive(Default)]
pub(super) struct LossCheck {
    called_at: Option<Duration>,
    round: Option<Round>,
    /// Two sites have failed to read these, and no server has succeeded.
    unreadable: Vec<Object>,
}

impl LossCheck {
    /// Call whenever the operator does. Returns what may be given up now.
    pub fn on_called(&mut self, manifest: &Manifest, now: Duration) -> Vec<ManifestChange> {
        self.forget_if_stale(now);
        self.called_at = Some(now);
        self.unreadable
            .retain(|it| manifest.checksum_of(*it).is_some());
        let lose = |Object { id, .. }: &Object| ManifestChange::Lose(id.segment, id.piece.into());
        self.unreadable.iter().map(lose).collect()
    }

    fn forget_if_stale(&mut self, now: Duration) {
        if self.called_at.is_some_and(|at| now >= at + CALLS_END_AFTER) {
            *self = Self::default();
        }
    }

    pub fn tick(
        &mut self,
        (shard, present): (ShardId, &[ServerId]),
        bad_objects: &mut BadObjects,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        self.forget_if_stale(view.now);
        let (Some(_), Some(archive)) = (self.called_at, &view.directory.archive) else {
            return;
        };
        let manifest = view.manifest();
        self.round.take_if(|it| it.check.epoch != archive.epoch);
        if self.round.is_none() && self.unreadable.is_empty() {
            let damaged = bad_objects.damaged(manifest).take(MAX_LOSSES_IN_AN_ENTRY);
            let objects =
                Vec::from_iter(damaged.filter_map(|it| Some((it, manifest.checksum_of(it)?))));
            self.round = (!objects.is_empty()).then(|| {
                let (id, epoch, question) =
                    (rng.random(), archive.epoch, Question::Unreadable(objects));
                let check = StoreCheck {
                    id,
                    shard,
                    epoch,
                    question,
                };
                // Not at once, in case the last round found the store down.
                Round::new(check, present.iter().copied(), view.now + RESEND_INTERVAL)
            });
        }
        let ended = self.round.take_if(|it| it.advance(present, view.now, out));
        let Some(Round {
            check:
                StoreCheck {
                    question: Question::Unreadable(asked),
                    ..
                },
            answers,
            ..
        }) = ended
        else {
            return;
        };
        let found = Vec::from_iter(answers.iter().filter_map(|(server, answer)| match answer {
            Some(Transferred::Unreadable(objects)) => {
                Some((view.layout().members.get(server)?.site, objects))
            }
            _ => None,
        }));
        let (unreadable, intact): (Vec<_>, Vec<_>) = (asked.into_iter().map(|(object, _)| object))
            .partition(|object| found.iter().all(|(_, objects)| objects.contains(object)));
        bad_objects.on_swept(Vec::new(), &intact);
        if BTreeSet::from_iter(found.iter().map(|(site, _)| site)).len() >= 2 {
            self.unreadable = unreadable;
        }
    }

    pub fn on_outcome(&mut self, id: u64, outcome: &Transferred) {
        self.round
            .iter_mut()
            .for_each(|it| it.on_outcome(id, outcome));
    }
}

/// Has every other holder confirm what the leader's sweep has found of a purge. One would not do, since it may have
/// a wrong store too.
#[derive(Default)]
pub(super) struct PurgeCheck {
    round: Option<Round>,
    /// Under which settings, and how many erasures.
    confirmed: Option<(u64, u32)>,
    /// In a row.
    failures: u32,
    /// Why the last check failed.
    pub obstacle: Option<String>,
}

impl PurgeCheck {
    pub fn confirmed(&self, epoch: u64) -> u32 {
        self.confirmed
            .filter(|it| it.0 == epoch)
            .map_or(0, |it| it.1)
    }

    /// `swept` is how many erasures the leader has found the store clean of.
    pub fn tick(
        &mut self,
        (shard, present): (ShardId, &[ServerId]),
        swept: u32,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        let (epoch, finished) = (
            view.manifest().archive_epoch,
            view.manifest().erasures.finished(),
        );
        if swept <= finished.max(self.confirmed(epoch)) {
            (self.round, self.failures, self.obstacle) = (None, 0, None);
            return;
        }
        self.round.take_if(|it| it.check.epoch != epoch);
        let round = self.round.get_or_insert_with(|| {
            let others = present.iter().copied().filter(|it| *it != view.me);
            let question = Question::Purged {
                generation: view.generation(),
            };
            let check = StoreCheck {
                id: rng.random(),
                shard,
                epoch,
                question,
            };
            // Each check lists the shard's objects, so the wait doubles, up to 15 s.
            let wait = RESEND_INTERVAL * ((1 << self.failures.min(4)) - 1);
            Round::new(check, others, view.now + wait)
        });
        if !round.advance(present, view.now, out) {
            return;
        }
        let answers = self.round.take().map(|it| it.answers).unwrap_or_default();
        let clean_of = |answer: &Option<Transferred>| match answer {
            Some(Transferred::CleanOf(count)) => *count,
            _ => 0,
        };
        let site = |server| view.layout().members.get(&server).map(|it| it.site);
        let has_two_sites = answers.keys().any(|it| site(*it) != site(view.me));
        let least = answers.into_iter().min_by_key(|(_, it)| clean_of(it));
        let Some((server, answer)) = least.filter(|_| has_two_sites) else {
            return self.failures += 1;
        };
        if clean_of(&answer) > finished.max(self.confirmed(epoch)) {
            return self.confirmed = Some((epoch, clean_of(&answer)));
        }
        let why = match answer {
            Some(Transferred::Failed(why)) => why,
            _ => "it finds no backup that has the erasure, or a store that is not sound".into(),
        };
        self.failures += 1;
        // The first may only have been behind the log.
        self.obstacle = (self.failures > 1).then(|| {
            format!(
                "server {server} cannot confirm the purge that server {} has swept, so check that they share the store: {why}",
                view.me
            )
        });
    }

    pub fn on_outcome(&mut self, id: u64, outcome: &Transferred) {
        self.round
            .iter_mut()
            .for_each(|it| it.on_outcome(id, outcome));
    }
}
