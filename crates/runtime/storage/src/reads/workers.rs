//! The threads that read the disk and decode for lookups, and for peers' lookups.

use std::{collections::VecDeque, iter, sync::Arc, time::Duration};

use directory::{PieceId, ServerId};
use host::{
    sync::{Mutex, mpsc},
    thread,
    time::Instant,
};
use server::{CallId, Done, ReadMessage, ReadReply};
use wire::ShardId;

use super::{input::Input, pending::PendingLookup};
use crate::{Threads, copy::read_range, lock, shared::Shared};

/// Enough to keep a disk's queue full when history is not in the page cache.
const WORKERS: usize = 8;
/// On a busy machine, to wake a thread takes far longer than a lookup does. So a worker that has a core finds its next
/// work waiting, and need not hear from the dispatcher first.
const MAX_GIVEN: usize = 5 * WORKERS;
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
    /// Each wakes one. They are dropped before `_threads`, which is what ends those.
    bells: Vec<mpsc::Sender<()>>,
    board: Arc<Mutex<Board>>,
    /// Work that has been given, and has not been seen to end.
    given: usize,
    _threads: Threads,
}

#[derive(Default)]
struct Board {
    waiting: VecDeque<Work>,
    /// When each was woken, or last took some work. `None` while it sleeps.
    busy_since: [Option<Instant>; WORKERS],
}

impl Board {
    fn take(&mut self, worker: usize) -> Option<Work> {
        let work = self.waiting.pop_front();
        self.busy_since[worker] = work.as_ref().map(|_| Instant::now());
        work
    }
}

impl Workers {
    pub fn start(shared: &Arc<Shared>, inputs: &Arc<mpsc::Sender<Input>>) -> Self {
        let (mut threads, board) = (Threads::default(), Arc::<Mutex<Board>>::default());
        let start = |worker| {
            let ((bell, rings), shared, inputs, board) = (
                mpsc::channel(),
                shared.clone(),
                inputs.clone(),
                board.clone(),
            );
            threads.spawn("read", move || {
                thread::lower_priority();
                let all_waiting = |()| iter::from_fn(|| lock(&board).take(worker));
                for work in rings.iter().flat_map(all_waiting) {
                    let pending = match work {
                        Work::Lookup(mut pending) => Some((pending.run(&shared), pending)),
                        Work::Range(range) => {
                            range.answer(&shared);
                            None
                        }
                    };
                    inputs.send(Input::Worked { pending }).ok();
                }
            });
            bell
        };
        Self {
            bells: (0..WORKERS).map(start).collect(),
            board,
            given: 0,
            _threads: threads,
        }
    }

    pub fn has_room(&self) -> bool {
        self.given < MAX_GIVEN
    }

    pub fn has_any_waiting(&self) -> bool {
        self.given > WORKERS
    }

    pub fn is_any_stuck(&self) -> bool {
        lock(&self.board).busy_since.iter().any(is_stuck)
    }

    pub fn are_all_stuck(&self) -> bool {
        lock(&self.board).busy_since.iter().all(is_stuck)
    }

    pub fn give(&mut self, work: Work) {
        self.given += 1;
        let mut board = lock(&self.board);
        board.waiting.push_back(work);
        if let Some(worker) = board.busy_since.iter().position(Option::is_none) {
            board.busy_since[worker] = Some(Instant::now());
            drop(board);
            self.bells[worker].send(()).ok();
        }
    }

    /// Work that no worker will begin, since all are stuck.
    pub fn take_back(&mut self) -> Option<Work> {
        let is_stranded = self.has_any_waiting() && self.are_all_stuck();
        let work = is_stranded.then(|| lock(&self.board).waiting.pop_front())??;
        self.given -= 1;
        Some(work)
    }

    pub fn on_worked(&mut self) {
        self.given -= 1;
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
