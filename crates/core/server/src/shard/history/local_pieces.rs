//! The pieces that are on a replica's disk, and how its leader is told of them.
//!
//! This is not in the log, since any restart may bring an old or empty disk. It is said again every second.
//!
//! A shard of five years has 18,000 pieces on each disk. So the leader is told only what has changed, and only the
//! pieces that a change has touched are looked at for garbage.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use directory::{Description, Manifest, Piece, PieceId, Pieces, SegmentId, ServerId};
use replication::Incarnation;

use crate::messages::{Inventory, ReplicaProgress, Unprotected};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A change is reported at once, but a burst of them no more often than this.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LocalPieces {
    pieces: BTreeMap<PieceId, Description>,
    /// Those of `pieces` that the disk has been told to delete. They no longer count.
    deleting: BTreeSet<PieceId>,
    version: u64,
    /// The latest version that the leader has acknowledged, if it has any.
    version_at_leader: Option<u64>,
    /// The version at which each piece last came or went, for every change after the one given.
    changes: (u64, BTreeMap<PieceId, u64>),
    /// Every piece that may be needless. The manifest lists each of the others, and gives it to this server.
    suspects: BTreeSet<PieceId>,
    /// Whether any piece may have become needless since the last look.
    pub may_have_garbage: bool,
    /// As in [`crate::Done::Pieces`].
    pub has_read_errors: bool,
    /// The last inventory sent: its number and state, and when it went.
    sent: (u64, ReplicaProgress),
    sent_at: Option<Duration>,
    must_resend: bool,
    leader: Option<ServerId>,
}

impl LocalPieces {
    /// Takes note that pieces have been saved or, with `None`, are gone.
    pub fn change(&mut self, changes: impl IntoIterator<Item = (PieceId, Option<Description>)>) {
        (self.version, self.may_have_garbage) = (self.version + 1, true);
        for (id, description) in changes {
            self.changes.1.insert(id, self.version);
            self.suspects.insert(id);
            match description {
                Some(description) => drop(self.pieces.insert(id, description)),
                None => drop((self.pieces.remove(&id), self.deleting.remove(&id))),
            }
        }
    }

    /// Call when the manifest changes what it says of these flushes.
    pub fn reconsider(&mut self, flushes: Range<u64>) {
        let segment = SegmentId {
            first: flushes.start,
            last: 0,
            term: 0,
            purged: 0,
        };
        let piece = Piece::PARTS[0];
        let from_first = self
            .pieces
            .range(PieceId { segment, piece }..)
            .map(|(id, _)| *id);
        self.suspects
            .extend(from_first.take_while(|id| id.segment.first < flushes.end));
    }

    pub fn of(&self, segment: SegmentId) -> Pieces {
        let from_first = self
            .pieces
            .range(
                PieceId {
                    segment,
                    piece: Piece::PARTS[0],
                }..,
            )
            .map(|(id, _)| id);
        let held = from_first
            .take_while(|id| id.segment == segment)
            .filter(|id| !self.deleting.contains(id));
        held.map(|id| id.piece).collect()
    }

    /// The pieces to delete now. Without the leader's word on what is `unprotected`, those are only the expired ones.
    pub fn take_garbage(
        &mut self,
        manifest: &Manifest,
        me: ServerId,
        unprotected: Option<&Unprotected>,
    ) -> Vec<PieceId> {
        self.reconsider(0..manifest.first_kept());
        let is_settled = |id: &PieceId| {
            let listed = manifest.segment_of(id.segment.last);
            listed.is_some_and(|it| it.id == id.segment) && manifest.keeps(me, *id)
        };
        self.suspects.retain(|id| {
            self.pieces.contains_key(id) && !self.deleting.contains(id) && !is_settled(id)
        });
        let is_needless = |id: &PieceId| !manifest.keeps(me, *id);
        let may_go = |id: &PieceId| {
            manifest.segment_of(id.segment.last).is_none()
                || unprotected.is_some_and(|it| !it.overlaps(id.segment))
        };
        let (garbage, spared): (Vec<_>, Vec<_>) = self
            .suspects
            .iter()
            .copied()
            .filter(is_needless)
            .partition(may_go);
        self.deleting.extend(&garbage);
        self.version += u64::from(!garbage.is_empty());
        self.changes
            .1
            .extend(garbage.iter().map(|id| (*id, self.version)));
        self.may_have_garbage = !spared.is_empty();
        garbage
    }

    /// The leader has this version of our list, or none.
    pub fn acknowledged(&mut self, version: Option<u64>) {
        // It may speak of an earlier process's list. If it does, it will refuse our changes, and ask for all.
        let version = version.filter(|it| *it <= self.version);
        self.must_resend |= version.is_none();
        self.version_at_leader = version;
        if let Some(version) = version.filter(|it| *it > self.changes.0) {
            self.changes.0 = version;
            self.changes.1.retain(|_, at| *at > version);
        }
    }

    /// What to tell the leader, if it is time to. This fills in what it knows of `state`.
    pub fn report(
        &mut self,
        incarnation: Incarnation,
        state: ReplicaProgress,
        leader: Option<ServerId>,
        now: Duration,
    ) -> Option<Inventory> {
        if std::mem::replace(&mut self.leader, leader) != leader && leader.is_some() {
            self.acknowledged(None);
        }
        let state = ReplicaProgress {
            version: self.version,
            is_deleting: !self.deleting.is_empty(),
            has_read_errors: self.has_read_errors,
            ..state
        };
        let has_changed = state != self.sent.1;
        let interval = if has_changed || self.must_resend {
            MIN_REPORT_INTERVAL
        } else {
            REPORT_INTERVAL
        };
        if self.sent_at.is_some_and(|at| now < at + interval) {
            return None;
        }
        self.sent = (self.sent.0 + u64::from(has_changed), state.clone());
        (self.sent_at, self.must_resend) = (Some(now), false);
        let since = self.version_at_leader.map(|_| self.changes.0);
        let held = |id: &PieceId| {
            let description = self.pieces.get(id).filter(|_| !self.deleting.contains(id));
            description.map(|it| (*id, *it))
        };
        let changed = || self.changes.1.keys();
        let (pieces, gone) = match since {
            Some(_) => (
                changed().filter_map(held).collect(),
                changed().copied().filter(|id| held(id).is_none()).collect(),
            ),
            None => {
                let mut pieces = self.pieces.clone();
                self.deleting.iter().for_each(|id| _ = pieces.remove(id));
                (pieces, Vec::new())
            }
        };
        Some(Inventory {
            incarnation,
            number: self.sent.0,
            state,
            since,
            pieces,
            gone,
        })
    }
}
