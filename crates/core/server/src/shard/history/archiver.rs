//! The leader's part in archiving: it decides what is due, has it uploaded, and looks after what is there.
//!
//! ```text
//! old enough ──▶ flushed ──▶ compacted ──▶ uploaded ──▶ read back ──▶ in the log ──▶ local pieces deleted
//! ```
//!
//! Nothing waits for any of these steps. While one cannot be taken, history simply stays where it is.

use std::{collections::BTreeSet, hash::BuildHasher, time::Duration};

use directory::{
    Archive, Erasure, Manifest, ManifestChange, Object, ObjectFault, Piece, Segment, SegmentId,
};
use keys::GroupTime;
use rand::Rng;
use wire::ShardId;

use super::{
    Output, View, bad_objects::BadObjects, compaction, coordinator::Coordinator,
    sampler::any_object, store_checks::PurgeCheck, upload::Upload,
};
use crate::{
    Job, Sweep, SweptAsOf, TransferStep, Transferred,
    interface::swept_as_of,
    shard::state::{Command, State},
};

/// Sweeps are as far apart as the archive's age, within these. Each lists the shard's objects and reads one.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// After one that found damage, so that `status` soon shows a repair. The wait after one that has not been heard
/// of, because it failed or the disk was busy with another, doubles up to this.
const SWEEP_RETRY: Duration = Duration::from_secs(300);
/// By the time that this many have been begun, the first has had at least 10 s.
const OVERDUE_SWEEPS: u32 = 3;
/// While another site finds what the last one did not. This server may see the right store by now.
const DISPUTED_SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// Making a segment durable and compacting it take a minute or two. Without room neither happens, and it is the
/// archive that would make room. So after as long as the archive's age, within these, segments are uploaded as they are.
const MIN_COMPACTION_WAIT: Duration = Duration::from_secs(10);
const MAX_COMPACTION_WAIT: Duration = Duration::from_secs(600);
/// A small segment's purge is mostly waiting for the store's answers, so several go at once.
const PURGES_AT_ONCE: usize = 4;
/// So is a splice, for the store's copies. Each may fall back on a temporary file, so this is only for an archive that
/// is large enough to need it.
const PURGES_AT_ONCE_IF_LARGE: usize = 16;
const LARGE_ARCHIVE_BYTES: u64 = 1 << 40;
/// Those that are stuck do not count against that, so that a bad object holds up no other. If this many are, the
/// fault is the store's.
const MAX_PURGES: usize = 64;
/// Keeps an entry small. The rest wait for the next tick.
const MAX_REPEATED_AT_ONCE: usize = 16;

pub(super) struct Archiver {
    shard: ShardId,
    upload: Option<Upload>,
    /// Of archived segments, each with why it last failed. They are apart, so that neither kind of work waits for the other.
    purges: Vec<(Upload, Option<String>)>,
    purge_check: PurgeCheck,
    /// How many erasures the last sweep found the store to be clean of, and under which settings.
    purged: Option<(u64, u32)>,
    /// The last segment whose upload failed, and why.
    obstacle: Option<(SegmentId, String)>,
    /// Why the last sweep left objects that it should have deleted.
    undeleted: Option<String>,
    /// How many flushes the shard had when we last asked for one.
    flush_asked_at: Option<u64>,
    compaction_wait: compaction::Wait,
    pub bad_objects: BadObjects,
    /// The lost parts that the last sweep found in the store, each by its segment's last flush.
    pub salvageable: BTreeSet<(u64, Piece)>,
    /// The erasures that the last sweep found other roots to have taken for this one.
    pub to_repeat: Vec<Erasure>,
    last_sweep: Option<LastSweep>,
}

struct LastSweep {
    began: Duration,
    as_of: SweptAsOf,
    /// When this leader first swept in that epoch of the archive.
    first_began: Duration,
    /// How many in a row, up to this one, have not been heard of.
    unanswered: u32,
    is_heard: bool,
    /// Whether the one before it failed outright.
    follows_a_failure: bool,
}

impl Archiver {
    pub fn new(shard: ShardId, manifest: &Manifest) -> Self {
        Self {
            shard,
            upload: None,
            purges: Vec::new(),
            purge_check: PurgeCheck::default(),
            purged: None,
            obstacle: None,
            undeleted: None,
            flush_asked_at: None,
            compaction_wait: compaction::Wait::default(),
            bad_objects: BadObjects::in_manifest(manifest),
            salvageable: BTreeSet::new(),
            to_repeat: Vec::new(),
            last_sweep: None,
        }
    }

    /// Returns the changes to the manifest that archiving needs next. Call it only while the leader may propose.
    pub fn tick(
        &mut self,
        coordinator: &Coordinator,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) -> Vec<ManifestChange> {
        let (Some(archive), Some(time)) = (&view.directory.archive, view.time) else {
            return Vec::new();
        };
        let manifest = view.manifest();
        // Our directory may also be older than the last leader's.
        if archive.epoch != manifest.archive_epoch || !view.directory.may_write_to_store(view.me) {
            (self.upload, self.obstacle) = (None, None);
            (self.purges, self.purge_check) = Default::default();
            if archive.epoch <= manifest.archive_epoch {
                return Vec::new();
            }
            // If another build hashes otherwise, the store is only searched once more.
            let hash = |url| foldhash::quality::FixedState::default().hash_one(url);
            return vec![
                ManifestChange::Store(view.directory.store_of(view.me).map(hash)),
                ManifestChange::ArchiveEpoch(archive.epoch),
            ];
        }
        // Nothing in the store may change until the lost history's erasures have been repeated.
        if view.state.ledger.owes_endings() {
            return Vec::new();
        }
        let is_memtable_old = view
            .memtable_opened
            .is_some_and(|opened| opened + archive.after() <= time);
        if is_memtable_old
            && self.flush_asked_at.replace(manifest.flushes()) != Some(manifest.flushes())
        {
            out.commands.push(Command::Flush);
        }
        // They came before this log, so they mean none of its own reports.
        let count = self.to_repeat.len().min(MAX_REPEATED_AT_ONCE);
        for Erasure { session, asked, .. } in self.to_repeat.drain(..count) {
            out.commands.push(Command::Erase {
                session,
                below: 0,
                asked,
                mail_before: Default::default(),
            });
        }
        if count > 0 && self.to_repeat.is_empty() {
            out.commands.push(Command::Purge);
        }
        self.sweep_if_due(archive, view, rng, out);
        self.salvageable.retain(|&(last, part)| {
            (manifest.segment_of(last)).is_some_and(|it| it.lost.contains(part))
        });
        let holders = (self.shard, &coordinator.present(view.layout())[..]);
        let swept = self.swept(manifest);
        self.purge_check.tick(holders, swept, view, rng, out);
        let archived = self.advance(archive, coordinator, view, rng, out);
        let purged = self.advance_purge(archive, coordinator, view, rng, out);
        archived.into_iter().chain(purged).collect()
    }

    /// Likewise for the archived segments that are being purged, mended or salvaged.
    fn advance_purge(
        &mut self,
        archive: &Archive,
        coordinator: &Coordinator,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) -> Vec<ManifestChange> {
        let manifest = view.manifest();
        let replaced = &mut self.bad_objects.replaced;
        replaced.retain(|it| manifest.checksum_of(*it).is_some());
        self.purges.retain(|(purge, _)| {
            let listed = manifest.segment_of(purge.segment().last);
            if purge.is_in_vain() {
                // Until the next sweep, since the fault may have been in the reading.
                self.salvageable
                    .retain(|(last, _)| *last != purge.segment().last);
                return false;
            } else if purge.is_salvage() && is_overtaken(manifest, purge.output()) {
                return false;
            }
            // A segment is mended before it is purged, since another of its objects may be gone for good.
            let needs_mending =
                |it: &Segment| it.objects().any(|(object, _)| replaced.contains(&object));
            listed.is_some_and(|it| {
                purge.is_of(it, archive.epoch) && purge.is_mending() == needs_mending(it)
            })
        });
        // A damaged object is tried too, but last, in case it has been put back.
        let is_damaged = |id| {
            self.bad_objects
                .damaged(manifest)
                .any(|it| it.id.segment == id)
        };
        let at_once = || match manifest.archived_bytes() < LARGE_ARCHIVE_BYTES {
            true => PURGES_AT_ONCE,
            false => PURGES_AT_ONCE_IF_LARGE,
        };
        while self.purges.len() < MAX_PURGES
            && self.purges.iter().filter(|(it, _)| !it.is_stuck()).count() < at_once()
        {
            let is_waiting = |it: &Segment| {
                it.archived.is_some()
                    && self
                        .purges
                        .iter()
                        .all(|(begun, _)| begun.segment() != it.id)
            };
            let replaced = &self.bad_objects.replaced;
            let mut to_mend = replaced
                .iter()
                .filter_map(|it| manifest.segment_of(it.id.segment.last));
            if let Some(&segment) = to_mend.find(|it| is_waiting(it)) {
                let mending = Upload::of_mending(
                    self.shard,
                    segment,
                    |it| replaced.contains(&it),
                    archive.epoch,
                );
                self.purges.push((mending, None));
                continue;
            }
            if let Some(salvage) = self.next_salvage(is_waiting, archive, view) {
                self.purges.push((salvage, None));
                continue;
            }
            let sound = manifest.next_to_purge(|it| is_waiting(it) && !is_damaged(it.id));
            let Some((segment, id)) = sound.or_else(|| manifest.next_to_purge(is_waiting)) else {
                break;
            };
            let purge = Upload::of_purge(self.shard, *segment, id, archive.epoch);
            self.purges.push((purge, None));
        }
        let silent = coordinator.silent(view.layout());
        let advance = |(purge, _): &mut (Upload, _)| {
            purge.advance(manifest.target?, &silent, view, rng, out);
            let commit = purge.commit()?;
            Some(Vec::from_iter(purge.losses().chain([commit])))
        };
        self.purges
            .iter_mut()
            .filter_map(advance)
            .flatten()
            .collect()
    }

    /// A lost history may have replaced any object from before its cut, and only a sweep can tell.
    pub fn may_mend(&self, object: Object, manifest: &Manifest) -> bool {
        let is_before_a_cut = (manifest.cuts.iter()).any(|it| object.id.segment.last < it.flush);
        let has_swept = self.purged.is_some();
        self.bad_objects.replaced.contains(&object) || is_before_a_cut && !has_swept
    }

    /// Whether such a sweep is on its way. Until then, a sample of one object says nothing of the rest.
    pub fn has_yet_to_look_for_replaced(&self, view: &View<'_>) -> bool {
        let manifest = view.manifest();
        self.purged.is_none()
            && view.directory.may_write_to_store(view.me)
            && (manifest.objects().next()).is_some_and(|(it, _)| self.may_mend(it, manifest))
    }

    /// A sweep that fails says nothing, so this is all that an operator would learn of it.
    pub fn why_it_has_not_looked(&self, view: &View<'_>) -> Option<String> {
        let is_overdue = self.last_sweep.as_ref()?.unanswered >= OVERDUE_SWEEPS;
        (is_overdue && self.has_yet_to_look_for_replaced(view)).then(|| {
            format!(
                "its leader's sweeps of the store fail or are slow, so check that the servers may list and read {}/",
                Object::folder(view.directory.group, self.shard)
            )
        })
    }

    /// The oldest segment that `is_waiting`, and has lost parts that are in the store.
    fn next_salvage(
        &self,
        is_waiting: impl Fn(&Segment) -> bool,
        archive: &Archive,
        view: &View<'_>,
    ) -> Option<Upload> {
        let (manifest, timeline) = (view.manifest(), &view.state.timeline);
        let mut segments = (self.salvageable.iter()).filter_map(|it| manifest.segment_of(it.0));
        let is_to_be_mended = |it: &Segment| {
            (it.objects()).any(|(object, _)| self.bad_objects.replaced.contains(&object))
        };
        let segment = *segments.find(|it| is_waiting(it) && !is_to_be_mended(it))?;
        // Only one that has no objects can have been left out of a purge.
        let purged = match is_overtaken(manifest, segment.id) {
            true => manifest.erasures.due(),
            false => segment.id.purged,
        };
        let (id, last) = (
            SegmentId {
                purged,
                ..segment.id
            },
            segment.id.last,
        );
        let parts = (segment.lost.iter()).filter(|it| self.salvageable.contains(&(last, *it)));
        let step = TransferStep::Salvage {
            from: timeline.start_of(id.first),
            until: timeline.end_of(last),
        };
        Some(Upload::of_salvage(
            self.shard,
            (segment, id),
            parts,
            step,
            archive.epoch,
        ))
    }

    /// How many erasures the store is known to be clean of, in two sites.
    pub fn purged(&self, view: &View<'_>) -> u32 {
        let manifest = view.manifest();
        if view.directory.store_of(view.me).is_none() && manifest.objects().next().is_none() {
            return manifest.erasures.rewritten();
        }
        let confirmed = self.purge_check.confirmed(manifest.archive_epoch);
        self.swept(manifest).min(confirmed)
    }

    /// How many this server has found it clean of.
    fn swept(&self, manifest: &Manifest) -> u32 {
        let current = self
            .purged
            .filter(|(epoch, _)| *epoch == manifest.archive_epoch);
        current.map_or(0, |(_, purged)| purged)
    }

    /// Takes the oldest local segment a step further, and returns the change to the manifest that this needs.
    fn advance(
        &mut self,
        archive: &Archive,
        coordinator: &Coordinator,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) -> Option<ManifestChange> {
        let (manifest, time) = (view.manifest(), view.time?);
        // Only an archived segment can be salvaged, and they are archived in order.
        let to_salvage = self.salvageable.last().map(|(last, _)| *last);
        let due = manifest.next_to_archive().filter(|segment| {
            due_at(segment, archive, view.state) <= time || Some(segment.id.last) <= to_salvage
        });
        let max_wait = archive
            .after()
            .clamp(MIN_COMPACTION_WAIT, MAX_COMPACTION_WAIT);
        let may_go = self
            .compaction_wait
            .is_over(manifest, due, view.now, max_wait);
        let ready = due
            .filter(|_| may_go)
            .and_then(|it| Some((it, coordinator.durable_to_archive(it, manifest)?)));
        let Some((segment, durable)) = ready else {
            self.wait_for(due.map(|it| it.id));
            // One object for all that the shard has flushed so far, instead of one for each flush.
            return due
                .filter(|it| it.id.last >= manifest.compact_before)
                .map(|_| ManifestChange::CompactBefore(manifest.flushes()));
        };
        let segment = &Segment {
            durable: Some(durable),
            ..*segment
        };
        self.upload
            .take_if(|upload| !upload.is_of(segment, archive.epoch));
        let upload = self
            .upload
            .get_or_insert_with(|| Upload::new(self.shard, *segment, archive.epoch));
        upload.advance(
            durable.holders,
            &coordinator.silent(view.layout()),
            view,
            rng,
            out,
        );
        upload.commit().inspect(|_| self.obstacle = None)
    }

    pub fn on_transferred(&mut self, id: u64, outcome: Transferred, now: Duration) {
        self.purge_check.on_outcome(id, &outcome);
        for (purge, obstacle) in &mut self.purges {
            if let Some(why) = purge.on_outcome(id, outcome.clone(), now) {
                let segment = purge.segment();
                *obstacle = Some(match purge.is_mending() {
                    true => format!(
                        "segment {segment} cannot be made again from what a lost purge left: {why}"
                    ),
                    false if purge.is_salvage() => {
                        format!(
                            "segment {segment} was given up, and cannot yet be salvaged from the store: {why}"
                        )
                    }
                    false => {
                        format!("erased reports cannot be purged from segment {segment}: {why}")
                    }
                });
                if let Transferred::Damaged(object) = outcome {
                    self.bad_objects.note(object, Some(ObjectFault::Damaged));
                    self.bad_objects.replaced.remove(&object);
                }
            }
        }
        if let Some(upload) = &mut self.upload
            && let Some(why) = upload.on_outcome(id, outcome, now)
        {
            self.obstacle = Some((upload.segment(), why));
        }
    }

    /// Nothing can be uploaded yet. A failure stands only while the reports that it held up are still `due`:
    /// if retention takes each segment before its turn, no later upload will come to clear it.
    fn wait_for(&mut self, due: Option<SegmentId>) {
        self.upload = None;
        self.obstacle
            .take_if(|(failed, _)| due.is_none_or(|due| due.first > failed.last));
    }

    /// Only a later success ends one, and a leader that has no store tries nothing more.
    pub fn obstacle(&self, has_store: bool) -> Option<String> {
        self.obstacle
            .as_ref()
            .map(|(_, why)| why)
            .or(self.purges.iter().find_map(|(_, why)| why.as_ref()))
            .or(self.undeleted.as_ref())
            .or(self.purge_check.obstacle.as_ref())
            .filter(|_| has_store)
            .cloned()
    }

    fn sweep_if_due(
        &mut self,
        archive: &Archive,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        let (manifest, generation) = (&view.state.manifest, view.generation());
        let as_of = swept_as_of(archive.epoch, manifest, generation);
        let usual = archive
            .after()
            .clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL);
        // The root of a site that was added again finds erasures in another root's backup, which a new store may lack
        // at first. So its waits start short, and double.
        let was_lost = self.shard.is_root()
            && view
                .directory
                .signed
                .prefixes
                .is_reserved(self.shard.prefix());
        let is_due = self.last_sweep.as_ref().is_none_or(|last| {
            let is_clean =
                self.undeleted.is_none() && self.bad_objects.damaged(manifest).next().is_none();
            let interval = match last.unanswered {
                _ if last.as_of != as_of => MIN_SWEEP_INTERVAL,
                0 if self.purge_check.obstacle.is_some() => DISPUTED_SWEEP_INTERVAL,
                0 if is_clean => usual,
                0 => SWEEP_RETRY,
                tries => SWEEP_RETRY.min(MIN_SWEEP_INTERVAL * (1 << tries.min(16))),
            };
            let longest = match was_lost {
                true => (last.began - last.first_began).clamp(MIN_SWEEP_INTERVAL, usual),
                false => usual,
            };
            view.now >= last.began + interval.min(longest)
        });
        if !is_due {
            return;
        }
        // Not at a failover, when many leaders are new at once, nor at every step of retention.
        let is_routine = self
            .last_sweep
            .as_ref()
            .is_some_and(|last| view.now >= last.began + usual);
        let sample = is_routine.then(|| any_object(manifest, rng)).flatten();
        let to_read = self
            .bad_objects
            .damaged(manifest)
            .chain(sample.map(|(object, _)| object))
            .collect();
        // As for its own reports, the calendar must know of any blackout, and a thief's retention counts for nothing.
        let (calendar, time) = (&view.state.calendar, view.state.time);
        let retention = view
            .directory
            .retention
            .filter(|it| GroupTime(0) < it.expire_before && it.expire_before <= time);
        out.jobs.push(Job::Sweep(Sweep {
            expired_until: retention.map(|it| {
                calendar
                    .date_of(calendar.expire_before(&it, time))
                    .min(it.dated_before)
            }),
            shard: self.shard,
            epoch: archive.epoch,
            manifest: manifest.clone(),
            generation,
            to_read,
            with_losses: (manifest.lost_from_the_disks().next()).map(|_| view.state.clone().into()),
            is_mending: self.bad_objects.damaged(manifest).next().is_some()
                || self.purges.iter().any(|(it, _)| it.is_mending()),
        }));
        let earlier = self.last_sweep.as_ref().filter(|last| last.as_of == as_of);
        // A purge that one sweep has not ended may be waiting for a backup that went to another store.
        if earlier.is_some() && manifest.erasures.finished() < manifest.erasures.rewritten() {
            out.commands.push(Command::BackUp);
        }
        let unanswered = 1 + earlier.map_or(0, |last| last.unanswered);
        let in_this_epoch = self
            .last_sweep
            .as_ref()
            .filter(|last| last.as_of.0 == as_of.0);
        self.last_sweep = Some(LastSweep {
            began: view.now,
            first_began: in_this_epoch.map_or(view.now, |last| last.first_began),
            as_of,
            unanswered,
            is_heard: false,
            follows_a_failure: earlier.is_some_and(|last| !last.is_heard),
        });
    }

    pub fn on_swept(
        &mut self,
        as_of: SweptAsOf,
        damaged: Vec<Object>,
        intact: &[Object],
        undeleted: Option<String>,
        held: &[Object],
        purged: u32,
    ) {
        let (epoch, .., rewritten) = as_of;
        // The wait may have grown long during a purge, and an upload that outlasted it is most likely to come soon.
        if self.purged.replace((epoch, purged)) != Some((epoch, purged))
            && let Some(last) = &mut self.last_sweep
        {
            last.unanswered = last.unanswered.min(1);
        }
        // Likewise during an outage, after which the backup that lets garbage go is on its way.
        if let Some(last) = &mut self.last_sweep {
            last.is_heard = true;
            if last.follows_a_failure {
                last.unanswered = last.unanswered.min(1);
            }
        }
        self.bad_objects.on_swept(damaged, intact);
        // One that was begun earlier knew nothing of what has expired since. One that had to leave garbage
        // is repeated as if it had failed.
        self.last_sweep
            .iter_mut()
            .filter(|last| last.as_of == as_of && held.is_empty() && purged == rewritten)
            .for_each(|last| last.unanswered = 0);
        self.undeleted = undeleted;
    }
}

/// Whether every listed object has been purged of an erasure that this segment's would not be.
fn is_overtaken(manifest: &Manifest, id: SegmentId) -> bool {
    manifest.erasures.absent_from(id) < manifest.erasures.rewritten()
}

/// When its newest report will be old enough.
pub(super) fn due_at(segment: &Segment, archive: &Archive, state: &State) -> GroupTime {
    state.timeline.end_of(segment.id.last) + archive.after()
}

#[cfg(test)]
mod tests {
    use directory::Milestone;

    use super::*;

    #[test]
    fn a_failed_upload_is_reported_only_while_its_reports_are_still_due() {
        let mut manifest = Manifest::default();
        let [failed, next] = [1, 2].map(|index| manifest.flush(Milestone { term: 1, index }));
        let mut archiver = Archiver::new(ShardId(0), &manifest);
        archiver.obstacle = Some((failed, "the store is down".into()));

        let compacted = SegmentId {
            first: failed.first,
            ..next
        };
        for due in [failed, compacted] {
            archiver.wait_for(Some(due));
            assert!(archiver.obstacle(true).is_some());
        }
        // It has expired, and the next segment is waiting for a compaction.
        archiver.wait_for(Some(next));
        assert_eq!(archiver.obstacle(true), None);
    }

    #[test]
    fn a_sweep_that_its_stores_failure_cut_short_is_not_reported_once_the_archive_is_off() {
        let mut archiver = Archiver::new(ShardId(0), &Manifest::default());
        let why = Some("nothing can be deleted".to_owned());
        archiver.on_swept(SweptAsOf::default(), Vec::new(), &[], why.clone(), &[], 0);

        assert_eq!(archiver.obstacle(true), why);
        assert_eq!(archiver.obstacle(false), None);
    }
}
