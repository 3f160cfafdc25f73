//! What has reached the disk, and the replies that must wait for it.
//!
//! A reply waits only for what it asserts. Every reply asserts our term, and an ack asserts entries
//! too. So a follower with a slow disk still answers heartbeats at once.

use std::collections::VecDeque;
use std::mem::{self, discriminant};

use directory::ServerId;

use super::Replica;
use crate::command::Kind;
use crate::memory_log::MemoryLog;
use crate::message::{Body, Header};
use crate::{Discard, HardState, Index, LogWrite, Message};

pub(super) struct Durability {
    /// The disk has been handed our log up to here.
    pub written: Index,
    /// For the next writes.
    pub discard: Option<Discard>,
    /// The replica has just started, or started over from a fetched checkpoint, and has yet to write.
    pub is_restarting: bool,
    /// As last handed to the disk by this process.
    hard_state: HardState,
    pub has_synced: bool,
    pub synced_term: u64,
    pub synced_joined: bool,
    pub synced_joined_at: Index,
    /// One for each write that we wait for, so bounded by the limits on unsynced bytes.
    unsynced: VecDeque<Unsynced>,
    /// Waiting for our term to be synced. Only the newest of each kind to each peer.
    held: Vec<(ServerId, Header)>,
    owed: Option<OwedAck>,
}

struct Unsynced {
    batch: u64,
    hard_state: HardState,
    last: Index,
}

/// All the acks that the leader is due, as one: each covers those before it.
struct OwedAck {
    to: ServerId,
    header: Header,
    matched: Index,
    /// An ack of no more than this, and of less than `matched`, would tell the leader nothing.
    told: Index,
}

impl Durability {
    pub fn new(log: &MemoryLog, joined_at: Index) -> Self {
        Self {
            written: log.last(),
            discard: Some(if log.last() > log.base() {
                Discard::Through(log.base())
            } else {
                Discard::All
            }),
            is_restarting: true,
            hard_state: HardState::default(),
            has_synced: false,
            synced_term: 0,
            synced_joined: false,
            synced_joined_at: joined_at,
            unsynced: VecDeque::new(),
            held: Vec::new(),
            owed: None,
        }
    }

    pub fn drop_held_replies(&mut self) {
        self.held.clear();
        self.owed = None;
    }

    /// Our log beyond `index` is being replaced, so writes already made say nothing about it.
    pub fn rewind_to(&mut self, index: Index) {
        if index < self.written {
            self.written = index;
            self.unsynced
                .iter_mut()
                .for_each(|write| write.last = write.last.min(index));
        }
    }
}

impl Replica {
    /// Every batch up to and including this one will survive a power cut.
    pub fn synced(&mut self, batch: u64) {
        let mut newest = None;
        while let Some(write) = self
            .durability
            .unsynced
            .pop_front_if(|write| write.batch <= batch)
        {
            newest = Some(write);
        }
        let Some(write) = newest else { return };
        self.raft.set_persisted(self.persisted().max(write.last));
        let HardState { term, joined, .. } = write.hard_state;
        (self.durability.has_synced, self.durability.synced_joined) = (true, joined);
        self.durability.synced_joined_at = write.hard_state.joined_at;
        if mem::replace(&mut self.durability.synced_term, term) < term {
            self.on_term_synced();
        }
        self.notice_mark();
        self.count_grants();
        self.count_acks();
    }

    /// If not, [`Self::synced`] would do nothing.
    pub fn awaits_a_sync(&self) -> bool {
        !self.durability.unsynced.is_empty()
    }

    /// The size of the entries that our disk has yet to sync.
    pub fn unsynced_bytes(&self) -> usize {
        self.log().bytes_after(self.persisted())
    }

    /// Our disk is sure to hold everything up to here, as entries or under a checkpoint.
    pub fn persisted(&self) -> Index {
        self.raft.persisted()
    }

    pub(super) fn term_is_synced(&self) -> bool {
        self.durability.synced_term == self.raft.term()
    }

    pub(super) fn hard_state(&self) -> HardState {
        HardState {
            term: self.raft.term(),
            commit: self.commit(),
            joined: self.has_joined(),
            joined_at: self.joined_at,
        }
    }

    pub(super) fn take_write(&mut self, batch: u64) -> Option<LogWrite> {
        let hard_state = self.hard_state();
        let (log, disk) = (self.raft.log(), &mut self.durability);
        let changes_recovery = mem::take(&mut disk.is_restarting)
            || hard_state.joined != disk.hard_state.joined
            || hard_state.joined_at != disk.hard_state.joined_at;
        let new_promise = changes_recovery || hard_state.term != disk.hard_state.term;
        if !new_promise && disk.written == log.last() && disk.discard.is_none() {
            return None;
        }
        let entries: Vec<_> = log.entries_after(disk.written).cloned().collect();
        let moves = entries
            .iter()
            .any(|entry| Kind::of(entry) == Some(Kind::Reconfigure));
        let write = LogWrite {
            is_critical: changes_recovery || moves,
            // A discard comes first in its write, so it must not cover that write's own entries.
            discard: disk
                .discard
                .take_if(|it| !matches!(*it, Discard::Through(at) if at > disk.written)),
            entries,
            // The commit index is worth no write of its own, but must go with entries: a log that
            // holds a membership change must also show that the change before it was committed.
            hard_state: Some(hard_state),
            new_promise,
        };
        (disk.written, disk.hard_state) = (log.last(), hard_state);
        if write.must_sync() {
            disk.unsynced.push_back(Unsynced {
                batch,
                hard_state,
                last: disk.written,
            });
        }
        Some(write)
    }

    /// Keeps back a message that asserts more than our disk yet holds, and says whether it did.
    pub(super) fn hold_for_disk(&mut self, to: ServerId, header: Header) -> bool {
        match header.body {
            // A candidate's sync overlaps its voters'. It takes no office until that is done.
            Body::Hello | Body::VoteRequest { .. } => false,
            // An ack of nothing is how `raft` tells a deposed leader our term. Others are to ours.
            Body::Appended { through } if through > 0 => {
                let earlier = self.durability.owed.take();
                let (matched, told) =
                    earlier.map_or((0, self.persisted()), |it| (it.matched, it.told));
                self.durability.owed = Some(OwedAck {
                    to,
                    header,
                    matched: matched.max(through),
                    told,
                });
                true
            }
            _ if self.term_is_synced() => false,
            body => {
                let held = &mut self.durability.held;
                held.retain(|(peer, it)| {
                    *peer != to || discriminant(&it.body) != discriminant(&body)
                });
                held.push((to, header));
                true
            }
        }
    }

    pub(super) fn release_durable_replies(&mut self) {
        if !self.term_is_synced() {
            return;
        }
        let persisted = self.persisted();
        let mut release = |to, header| {
            self.messages.push((
                to,
                Message {
                    header,
                    entries: Vec::new(),
                },
            ))
        };
        self.durability
            .held
            .drain(..)
            .for_each(|(to, header)| release(to, header));

        let Some(owed) = &mut self.durability.owed else {
            return;
        };
        let through = owed.matched.min(persisted);
        if through == owed.matched || through > owed.told {
            release(
                owed.to,
                Header {
                    body: Body::Appended { through },
                    ..owed.header
                },
            );
            owed.told = through;
        }
        self.durability.owed.take_if(|owed| owed.matched == through);
    }
}
