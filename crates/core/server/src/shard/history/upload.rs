//! Takes one segment to the archive: each part is uploaded by a server that holds it, and read back by a
//! server in another site. That shows the bytes to be intact, and the store to be one that sites share.
//!
//! Failing that, any server uploads it, from whatever pieces there are. An upload must not wait for a repair,
//! because on full disks the repair is waiting for the room that the upload will make.
//!
//! A purge of an archived segment goes the same way, but that each part is made from the object that it replaces.
//! So does a *salvage*, which makes a lost part from an object that entries which were lost had archived, or from tails.
//!
//! None of this is in the log. A new leader starts again, and sweeps delete what the last one had sent.

use std::{collections::BTreeMap, time::Duration};

use directory::{
    Description, Holders, ManifestChange, Object, PARTS, Piece, PieceId, Segment, SegmentId,
    ServerId,
};
use rand::{Rng, seq::IteratorRandom};
use wire::ShardId;

use super::{Message, Output, View};
use crate::{Transfer, TransferStep, Transferred};

/// Requests and answers can be lost.
pub(super) const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// A failure may have cost a whole upload, so the wait after one doubles, up to this.
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// A store that gives back other bytes than it was given will not soon stop, and each try is a whole object.
const MAX_BACKOFF_AFTER_MISMATCH: Duration = Duration::from_secs(300);

pub(super) struct Upload {
    shard: ShardId,
    segment: Segment,
    /// What it will be in the archive. Only a purge gives it another id.
    id: SegmentId,
    epoch: u64,
    parts: [PartUpload; PARTS],
}

#[derive(Default)]
struct PartUpload {
    stage: Stage,
    /// Of what goes to the store. For a purge, that is known only once it has gone.
    description: Description,
    /// The step that makes it, if it is lost.
    salvage: Option<TransferStep>,
    lost: Vec<directory::Lack>,
    /// The transfer that is under way, and who was asked to do it.
    attempt: Option<(u64, ServerId)>,
    send_at: Duration,
    failures: u32,
    mismatches: u32,
    /// Each server's last upload that was not read back intact.
    abandoned: BTreeMap<ServerId, Object>,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Unsent,
    Uploaded {
        object: Object,
        by: ServerId,
        checksum: u64,
    },
    Verified {
        upload: u32,
        checksum: u64,
    },
}

impl Upload {
    pub fn new(shard: ShardId, segment: Segment, epoch: u64) -> Self {
        let parts = segment.durable.map(|it| it.parts).unwrap_or_default();
        let begin = |part| PartUpload {
            stage: match segment.object(part) {
                Some(_) => Stage::Unsent,
                None => Stage::Verified {
                    upload: 0,
                    checksum: 0,
                },
            },
            description: parts[part.index()],
            ..PartUpload::default()
        };
        Self {
            shard,
            segment,
            id: segment.id,
            epoch,
            parts: Piece::PARTS.map(begin),
        }
    }

    pub fn of_purge(shard: ShardId, segment: Segment, id: SegmentId, epoch: u64) -> Self {
        Self {
            id,
            ..Self::new(shard, segment, epoch)
        }
    }

    /// Makes the `missing` objects of an archived segment again, and leaves its others as they are.
    pub fn of_mending(
        shard: ShardId,
        segment: Segment,
        missing: impl Fn(Object) -> bool,
        epoch: u64,
    ) -> Self {
        let mut upload = Self::new(shard, segment, epoch);
        for (object, _) in segment.objects().filter(|(it, _)| !missing(*it)) {
            let part = object.id.piece.index();
            upload.parts[part].stage = Stage::Verified {
                upload: object.upload,
                checksum: segment.archived.unwrap_or_default()[part],
            };
        }
        upload
    }

    /// Makes these lost `parts` of an archived segment again by `step`. If it has others, `id` must be its own.
    pub fn of_salvage(
        shard: ShardId,
        (segment, id): (Segment, SegmentId),
        parts: impl Iterator<Item = Piece>,
        step: TransferStep,
        epoch: u64,
    ) -> Self {
        let mut upload = Self::of_mending(shard, segment, |_| false, epoch);
        for part in parts {
            let part = &mut upload.parts[part.index()];
            (part.stage, part.salvage) = (Stage::Unsent, Some(step));
        }
        Self { id, ..upload }
    }

    pub fn is_mending(&self) -> bool {
        self.id == self.segment.id && !self.is_salvage()
    }

    pub fn is_salvage(&self) -> bool {
        self.parts.iter().any(|it| it.salvage.is_some())
    }

    /// Whether it is a salvage that has found nothing that can be read.
    pub fn is_in_vain(&self) -> bool {
        let mut wanted = self.parts.iter().filter(|it| it.salvage.is_some());
        self.is_salvage() && wanted.all(|it| matches!(it.stage, Stage::Verified { upload: 0, .. }))
    }

    /// What the segment will be.
    pub fn output(&self) -> SegmentId {
        self.id
    }

    pub fn segment(&self) -> SegmentId {
        self.segment.id
    }

    /// Whether a part has failed more than once, and is waiting to be tried again.
    pub fn is_stuck(&self) -> bool {
        let is_stuck = |it: &PartUpload| it.failures > 1 && matches!(it.stage, Stage::Unsent);
        self.parts.iter().any(is_stuck)
    }

    pub fn is_of(&self, segment: &Segment, epoch: u64) -> bool {
        self.epoch == epoch
            && self.segment.objects().eq(segment.objects())
            && self.segment.id == segment.id
    }

    /// Asks for the transfers that are due, from those of `holders` that are not `silent`.
    pub fn advance(
        &mut self,
        holders: Holders,
        silent: &[ServerId],
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        let layout = view.layout();
        let site = |server| layout.members.get(&server).map(|member| member.site);
        let present = || {
            holders
                .iter()
                .filter(|(server, _)| !silent.contains(server) && !layout.removed.contains(server))
        };
        for (part, upload) in Piece::PARTS.into_iter().zip(&mut self.parts) {
            let lost = upload.salvage.map(|_| Object {
                id: PieceId {
                    segment: self.id,
                    piece: part,
                },
                fingerprint: 0,
                upload: 0,
            });
            let listed = lost.or(self.segment.object(part).map(|(object, _)| object));
            let Some(listed) = listed.filter(|_| view.now >= upload.send_at) else {
                continue;
            };
            let (step, object, uploader) = match upload.stage {
                Stage::Unsent if let Some(step) = upload.salvage => (step, listed, None),
                Stage::Unsent if self.segment.archived.is_some() => {
                    let erasures = self.id.purged;
                    (TransferStep::Purge { erasures }, listed, None)
                }
                Stage::Unsent => (TransferStep::Upload, listed, None),
                Stage::Uploaded { object, by, .. } => (TransferStep::ReadBack, object, Some(by)),
                Stage::Verified { .. } => continue,
            };
            let is_for_a_holder =
                upload.failures == 0 && present().any(|(_, pieces)| pieces.contains(part));
            let able = present().filter(|&(server, pieces)| match uploader {
                Some(uploader) => site(uploader) != site(server),
                None => pieces.contains(part) || !is_for_a_holder,
            });
            let able = Vec::from_iter(able.map(|(server, _)| server));
            // At random, so that one server with bad credentials holds nothing up for long.
            let begin = || {
                able.iter()
                    .choose(rng)
                    .map(|&server| (rng.random(), server))
            };
            upload.attempt = upload
                .attempt
                .filter(|(_, server)| able.contains(server))
                .or_else(begin);
            if let Some((id, server)) = upload.attempt {
                let transfer = Transfer {
                    id,
                    shard: self.shard,
                    object,
                    epoch: self.epoch,
                    step,
                    // A purge's may be a bad splice, which no server should try again.
                    abandoned: (upload.abandoned.get(&server).copied()).or_else(|| {
                        let is_a_purge = matches!(step, TransferStep::Purge { .. });
                        upload.abandoned.values().copied().find(|_| is_a_purge)
                    }),
                };
                out.messages.push(Message::Transfer(server, transfer));
                upload.send_at = view.now + RESEND_INTERVAL;
            }
        }
    }

    /// Returns what went wrong, if anything did.
    pub fn on_outcome(&mut self, id: u64, outcome: Transferred, now: Duration) -> Option<String> {
        let upload = self
            .parts
            .iter_mut()
            .find(|upload| upload.attempt.is_some_and(|(it, _)| it == id))?;
        let (_, server) = upload.attempt.take()?;
        upload.send_at = now;
        let (why, max_backoff) = match (upload.stage, outcome) {
            (_, Transferred::Failed(why)) => (format!("server {server} says: {why}"), MAX_BACKOFF),
            // It stays lost, and the other parts go on without it.
            (_, Transferred::Damaged(_)) if upload.salvage.is_some() => {
                upload.description = Description::default();
                upload.stage = Stage::Verified {
                    upload: 0,
                    checksum: 0,
                };
                return None;
            }
            (_, Transferred::Damaged(object)) => {
                (format!("{object} is damaged"), MAX_BACKOFF_AFTER_MISMATCH)
            }
            (
                Stage::Unsent,
                Transferred::Uploaded {
                    object,
                    description,
                    checksum,
                    lost,
                },
            ) => {
                (upload.description, upload.lost) = (description, lost);
                upload.stage = Stage::Uploaded {
                    object,
                    by: server,
                    checksum,
                };
                return None;
            }
            (
                Stage::Uploaded {
                    object, checksum, ..
                },
                Transferred::Checksum(read),
            ) if read == checksum => {
                upload.stage = Stage::Verified {
                    upload: object.upload,
                    checksum,
                };
                return None;
            }
            (Stage::Uploaded { object, by, .. }, outcome) => {
                upload.stage = Stage::Unsent;
                upload.abandoned.insert(by, object);
                match outcome {
                    Transferred::Missing => (
                        format!(
                            "server {server} cannot find what server {by} uploaded, so they may not share the store"
                        ),
                        MAX_BACKOFF,
                    ),
                    _ => (
                        format!("server {server} read back other bytes than were uploaded"),
                        MAX_BACKOFF_AFTER_MISMATCH,
                    ),
                }
            }
            _ => (
                format!("server {server} answered another question"),
                MAX_BACKOFF,
            ),
        };
        // Or the failures of an outage would make a first mismatch wait for minutes.
        let is_mismatch = max_backoff == MAX_BACKOFF_AFTER_MISMATCH;
        let repeats = if is_mismatch {
            upload.mismatches
        } else {
            upload.failures
        };
        upload.send_at += max_backoff.min(RESEND_INTERVAL * (1 << repeats.min(16)));
        upload.failures += 1;
        upload.mismatches += u32::from(is_mismatch);
        Some(why)
    }

    /// These go in one entry with the [commit](Self::commit), and before it.
    pub fn losses(&self) -> impl Iterator<Item = ManifestChange> {
        let lost = self.parts.iter().flat_map(|it| &it.lost);
        lost.map(|lack| ManifestChange::LoseReports(self.id, *lack))
    }

    /// The entry that lets the local copies go, once every part has been read back.
    pub fn commit(&self) -> Option<ManifestChange> {
        let [first, second, third] = self.parts.each_ref().map(|upload| match upload.stage {
            Stage::Verified { upload, checksum } => Some((upload, checksum)),
            _ => None,
        });
        let verified = [first?, second?, third?];
        (!self.is_in_vain()).then(|| ManifestChange::Archived {
            id: self.id,
            epoch: self.epoch,
            parts: self.parts.each_ref().map(|it| it.description),
            checksums: verified.map(|(_, checksum)| checksum),
            uploads: verified.map(|(upload, _)| upload),
        })
    }
}
