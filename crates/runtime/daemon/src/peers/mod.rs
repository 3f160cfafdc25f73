//! Who works the [`Mesh`]: the loop, or, while that is busy, a thread beside it.
//!
//! TLS and TCP need none of the server's state, but handing a frame to another thread costs a wake-up, and adds to a
//! report's wait at every hop. So the loop does them itself until it runs for half of the time.
//!
//! The server takes silence for failure, so it must not take a turn that lacks its input. The mesh is therefore shared
//! and never given away: if the thread has not read the links, or sent a frame, within [`MAX_STALE`], the loop does.
//! See `journal/peers-beside-the-loop.md`.

use std::{
    collections::BTreeSet,
    io, mem,
    os::fd::AsRawFd,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::Duration,
};

use api::PeerCounters;
use bytes::Bytes;
use directory::ServerId;
use mio::{Events, Interest, Poll, Registry, Token, unix::SourceFd};

use crate::{
    clock, inbox,
    mesh::{Members, Mesh},
};

/// The thread reads by the clock, so that a wake-up serves every frame of that time.
const READ_EVERY: Duration = Duration::from_millis(1);
/// Longer than the thread takes to send a full entry to every follower, and far shorter than any peer's timeout.
const MAX_STALE: Duration = Duration::from_millis(4);
/// The thread stops this long after the last turn, so that its receipts cannot hide a loop that hangs.
const LEASE: Duration = Duration::from_millis(100);
/// Peers' frames are work that is nearly done, so they must not get less of a turn than new datagrams. This
/// many shares of a link hold as much as a turn's datagrams can.
const MAX_ROUNDS: usize = 20;
/// The thread reads no further ahead of the loop. The rest waits in the kernel, and holds up its senders.
const MAX_AHEAD_BYTES: usize = 8 << 20;
/// The shares of its time, in percent, that the loop must run for to get help, and to keep it.
const HELPED_FROM: u32 = 50;
const HELPED_DOWN_TO: u32 = 30;
const EVENTS_AT_ONCE: usize = 1024;

/// What has come from the mesh since the loop last asked. Frames are older than the hang-ups beside them.
#[derive(Default)]
pub struct Arrivals {
    pub frames: Vec<(ServerId, Bytes)>,
    /// See [`Mesh::take_mid_frame`].
    pub mid_frame: BTreeSet<ServerId>,
    /// See [`Mesh::take_hung_up`].
    pub hung_up: Vec<ServerId>,
    bytes: usize,
}

/// What the loop tells the mesh at the end of each turn.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// See [`Mesh::allow`].
    pub allowance: Duration,
    /// See [`Mesh::set_sending_bulk`].
    pub is_sending_bulk: bool,
}

pub struct Peers {
    shared: Arc<Shared>,
    /// `None` only while dropping.
    thread: Option<JoinHandle<()>>,
    is_helped: bool,
    /// When the loop's CPU time was last read, and what it was.
    cpu: Option<(Duration, Duration)>,
    /// Something has happened to a socket since the loop last read for itself.
    has_events: bool,
    is_backed_up: bool,
}

/// Whoever takes both locks takes `links` first.
struct Shared {
    links: Mutex<Links>,
    queues: Mutex<Queues>,
}

struct Links {
    mesh: Mesh,
    poll: Poll,
    events: Events,
}

/// Its lock is never held across a system call, so the loop can always have it at once.
#[derive(Default)]
struct Queues {
    arrivals: Arrivals,
    /// When the read began that last emptied every link.
    read_at: Duration,
    has_unread: bool,
    unsent: Vec<(ServerId, Bytes)>,
    /// When the oldest of those was queued.
    unsent_since: Duration,
    conditions: Conditions,
    first_dials: Vec<ServerId>,
    wants_a_turn: bool,
    lease_end: Duration,
    is_ending: bool,
}

impl Peers {
    /// `mesh` is given the registry for its sockets. When any of those is ready, `registry` gives `token`.
    pub fn start(
        mesh: impl FnOnce(&Registry) -> io::Result<Mesh>,
        (registry, token): (&Registry, Token),
        inbox: inbox::Sender,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let mesh = mesh(poll.registry())?;
        registry.register(&mut SourceFd(&poll.as_raw_fd()), token, Interest::READABLE)?;
        let events = Events::with_capacity(EVENTS_AT_ONCE);
        let shared = Arc::new(Shared {
            links: Mutex::new(Links { mesh, poll, events }),
            queues: Mutex::default(),
        });
        let theirs = shared.clone();
        let thread = thread::Builder::new()
            .name("peers".into())
            .spawn(move || theirs.help(&inbox))?;
        Ok(Self {
            shared,
            thread: Some(thread),
            is_helped: false,
            cpu: None,
            has_events: false,
            is_backed_up: false,
        })
    }

    /// `used` is all the CPU time that the loop has had by `now`. Waiting for a core does not count, since another
    /// thread would only wait too.
    pub fn on_cpu_time(&mut self, now: Duration, used: Duration) {
        if let Some((then, before)) = self.cpu.replace((now, used)) {
            let percent = match self.is_helped {
                true => HELPED_DOWN_TO,
                false => HELPED_FROM,
            };
            // A process that is resumed from a snapshot counts its time afresh.
            self.is_helped = used.saturating_sub(before) * 100 > (now - then) * percent;
        }
    }

    pub fn note_ready(&mut self) {
        self.has_events = true;
    }

    /// Fills `arrivals`, which must be empty, with all that had come [`MAX_STALE`] ago, unless it [is backed
    /// up](Self::is_backed_up).
    pub fn receive(&mut self, arrivals: &mut Arrivals) {
        let mut queues = self.shared.queues();
        if !self.is_helped || clock::now() > queues.read_at + MAX_STALE {
            drop(queues);
            let has_events = mem::take(&mut self.has_events) || self.is_helped;
            self.shared.read(&mut self.shared.links(), has_events);
            queues = self.shared.queues();
        }
        self.is_backed_up = mem::take(&mut queues.has_unread);
        arrivals.bytes = 0;
        mem::swap(arrivals, &mut queues.arrivals);
    }

    /// Empties `frames`. Call it at the end of every turn. Returns [`Mesh::take_first_dials`].
    pub fn send(
        &mut self,
        frames: impl Iterator<Item = (ServerId, Bytes)>,
        conditions: Conditions,
    ) -> Vec<ServerId> {
        let (now, mut queues) = (clock::now(), self.shared.queues());
        if queues.unsent.is_empty() {
            queues.unsent_since = now;
        }
        let is_overdue = now > queues.unsent_since + MAX_STALE;
        queues.unsent.extend(frames);
        queues.conditions = conditions;
        let must_wake = !queues.unsent.is_empty() || now >= queues.lease_end;
        queues.lease_end = if self.is_helped { now + LEASE } else { now };
        drop(queues);
        if !self.is_helped || is_overdue {
            self.shared.write(&mut self.shared.links());
        } else if let Some(thread) = self.thread.as_ref().filter(|_| must_wake) {
            thread.thread().unpark();
        }
        mem::take(&mut self.shared.queues().first_dials)
    }

    /// Nothing more is delivered from a peer that this cuts off, even if it has been read.
    pub fn set_members(&mut self, members: Members) {
        let mut links = self.shared.links();
        let cut = links.mesh.set_members(members, clock::now());
        (self.shared.queues().arrivals.frames).retain(|(from, _)| !cut.contains(from));
    }

    /// Whether peers have sent more than the last turn could take.
    pub fn is_backed_up(&self) -> bool {
        self.is_backed_up
    }

    /// Whether another turn is needed even if nothing more arrives.
    pub fn wants_a_turn(&self) -> bool {
        self.shared.queues().wants_a_turn
    }

    pub fn counters(&self) -> PeerCounters {
        self.shared.links().mesh.counters()
    }
}

impl Shared {
    fn links(&self) -> MutexGuard<'_, Links> {
        self.links.lock().expect("a panic ends the process")
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().expect("a panic ends the process")
    }

    fn help(&self, inbox: &inbox::Sender) {
        loop {
            let queues = self.queues();
            let (is_ending, is_leased) = (queues.is_ending, clock::now() < queues.lease_end);
            let has_room = queues.arrivals.bytes < MAX_AHEAD_BYTES;
            drop(queues);
            if is_ending {
                return;
            } else if !is_leased {
                thread::park();
                continue;
            }
            let mut links = self.links();
            self.write(&mut links);
            let has_news = has_room && self.read(&mut links, true);
            drop(links);
            if has_news {
                inbox.wake();
            }
            thread::park_timeout(READ_EVERY);
        }
    }

    /// Returns whether the loop has anything to take.
    fn read(&self, Links { mesh, poll, events }: &mut Links, mut has_events: bool) -> bool {
        let began = clock::now();
        while has_events {
            // It does not sleep, so no signal can interrupt it.
            (poll.poll(events, Some(Duration::ZERO))).expect("our own epoll can be read");
            events.iter().for_each(|event| mesh.note(event));
            has_events = events.iter().count() == EVENTS_AT_ONCE;
        }
        let mut frames = Vec::new();
        for _ in 0..MAX_ROUNDS {
            mesh.receive(clock::now(), |from, frame| frames.push((from, frame)));
            if !mesh.is_backed_up() {
                break;
            }
        }
        let mut queues = self.queues();
        queues.has_unread = mesh.is_backed_up();
        if !queues.has_unread {
            queues.read_at = began;
        }
        let arrivals = &mut queues.arrivals;
        arrivals.bytes += frames.iter().map(|(_, it)| it.len()).sum::<usize>();
        arrivals.frames.append(&mut frames);
        arrivals.mid_frame.append(&mut mesh.take_mid_frame());
        arrivals.hung_up.append(&mut mesh.take_hung_up());
        !arrivals.frames.is_empty() || !arrivals.hung_up.is_empty()
    }

    fn write(&self, Links { mesh, .. }: &mut Links) {
        let mut queues = self.queues();
        let (frames, conditions) = (mem::take(&mut queues.unsent), queues.conditions);
        drop(queues);
        let now = clock::now();
        for (to, frame) in frames {
            mesh.send(to, frame, now);
        }
        mesh.allow(conditions.allowance);
        mesh.set_sending_bulk(conditions.is_sending_bulk);
        mesh.flush(now);
        let mut queues = self.queues();
        queues.first_dials.append(&mut mesh.take_first_dials());
        queues.wants_a_turn = mesh.wants_a_turn();
    }
}

/// A server that stops still sends the frames of its last turn.
impl Drop for Peers {
    fn drop(&mut self) {
        self.shared.queues().is_ending = true;
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            thread.join().ok();
        }
        self.shared.write(&mut self.shared.links());
    }
}

#[cfg(test)]
mod tests;
