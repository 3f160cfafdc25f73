//! The threads that read the disk and decode for lookups, and for peers' lookups.

use std::{sync::Arc, time::Duration};

use directory::{PieceId, ServerId};
use host::{sync::mpsc, thread, time::Instant};
use server::{CallId, Done, ReadMessage, ReadReply};
use wire::ShardId;

use super::{dispatcher::Input, pending::PendingLookup};
use crate::{Threads, copy::read_range, shared::Shared};

/// Enough to keep a disk's queue full when history is not in the page cache.
const WORKERS: usize = 8;
/// A worker that has had one piece of work for this long is waiting for a disk that hangs. No overload does that.
const STUCK_AFTER: Duration = Duration::from_secs(2);

pub enum Work {
    Lookup(Box<PendingLookup>),
    Range(RangeForPeer),
}

pub struct RangeForPeer {
    pub asker: (ServerId, CallId),
    pub shard: ShardId,
    pub id: PieceId,
    pub offset: u64,
    pub len: u32,
    pub deadline: Instant,
}

impl Work {
    pub fn deadline(&self) -> Instant {
        match self {
            Self::Lookup(pending) => pending.deadline,
            Self::Range(range) => range.deadline,
        }
    }
}

pub struct Workers {
    /// Dropped before `_threads`, which is what ends them.
    channels: Vec<mpsc::Sender<Work>>,
    busy_since: [Option<Instant>; WORKERS],
    _threads: Threads,
}

impl Workers {
    pub fn start(shared: &Arc<Shared>, inputs: &Arc<mpsc::Sender<Input>>) -> Self {
        let mut threads = Threads::default();
        let start = |worker| {
            let ((channel, given), shared, inputs) =
                (mpsc::channel(), shared.clone(), inputs.clone());
            threads.spawn("read", move || {
                thread::lower_priority();
                for work in given.iter() {
                    let pending = match work {
                        Work::Lookup(mut pending) => Some((pending.run(&shared), pending)),
                        Work::Range(range) => {
                            range.answer(&shared);
                            None
                        }
                    };
                    inputs.send(Input::Worked { worker, pending }).ok();
                }
            });
            channel
        };
        let channels = (0..WORKERS).map(start).collect();
        Self {
            channels,
            busy_since: [None; WORKERS],
            _threads: threads,
        }
    }

    pub fn has_idle(&self) -> bool {
        self.busy_since.contains(&None)
    }

    pub fn is_any_stuck(&self) -> bool {
        self.busy_since.iter().any(is_stuck)
    }

    pub fn are_all_stuck(&self) -> bool {
        self.busy_since.iter().all(is_stuck)
    }

    pub fn give(&mut self, work: Work) {
        let worker = self
            .busy_since
            .iter()
            .position(Option::is_none)
            .expect("one is idle");
        self.busy_since[worker] = Some(Instant::now());
        self.channels[worker].send(work).ok();
    }

    pub fn on_idle(&mut self, worker: usize) {
        self.busy_since[worker] = None;
    }
}

fn is_stuck(busy_since: &Option<Instant>) -> bool {
    busy_since.is_some_and(|since| since.elapsed() > STUCK_AFTER)
}

impl RangeForPeer {
    fn answer(self, shared: &Shared) {
        let Self {
            asker: (to, call),
            shard,
            id,
            offset,
            len,
            ..
        } = self;
        let reply = match read_range(shared, shard, id, offset, len as usize) {
            Some((description, bytes)) => ReadReply::Range(description, bytes),
            None => ReadReply::Nothing,
        };
        shared.done(Done::Send {
            to,
            message: ReadMessage::Reply { call, reply },
        });
    }
}
