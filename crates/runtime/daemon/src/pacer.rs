//! When a turn starts. A wake-up costs as much as handling dozens of reports, so while input keeps
//! coming the loop sleeps out each turn's length and then takes it all at once.

use std::{io, mem, thread, time::Duration};

use mio::{Events, Poll, Registry, event::Event};
use server::{CpuTime, Rest};

use crate::clock;

/// More than this wait for the next turn.
const EVENTS_PER_TURN: usize = 1024;

#[derive(Clone, Copy)]
pub enum NextTurn {
    /// Input is backing up, so waiting would batch nothing more.
    AtOnce,
    /// At the usual pace, whether or not input comes.
    Soon,
    /// When input comes, or at this time. Other servers expect something then, so the pace gives way to it.
    By(Duration),
}

pub struct Pacer {
    poll: Poll,
    events: Events,
    turn: Duration,
    last_start: Duration,
    /// Whether input is likely to come before the next turn may start.
    busy: bool,
    /// The last wait was to be longer than a turn's length.
    has_rested: bool,
    /// The last reading, when that was, and for how long the loop has chosen to sleep since.
    cpu: CpuTime,
    cpu_read_at: Option<Duration>,
    slept: Duration,
}

impl Pacer {
    pub fn new(turn: Duration) -> io::Result<Self> {
        let events = Events::with_capacity(EVENTS_PER_TURN);
        Ok(Self {
            poll: Poll::new()?,
            events,
            turn,
            last_start: Duration::ZERO,
            busy: false,
            has_rested: false,
            cpu: CpuTime::default(),
            cpu_read_at: None,
            slept: Duration::ZERO,
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// The kernel charges stolen time to no thread. So a wait for a core is whatever work and sleep do not account for.
    pub fn cpu_time(&mut self) -> CpuTime {
        let (now, used) = (clock::now(), clock::thread_cpu());
        let passed = now - self.cpu_read_at.replace(now).unwrap_or(now);
        let worked = used.saturating_sub(mem::replace(&mut self.cpu.used, used));
        self.cpu.waited += passed.saturating_sub(worked + mem::take(&mut self.slept));
        self.cpu
    }

    /// Returns when the next turn should start, having passed on what is ready. Only input that is backing
    /// up starts it before the end of its `rest`.
    pub fn wait(
        &mut self,
        next: NextTurn,
        rest: Rest,
        mut note: impl FnMut(&Event),
    ) -> io::Result<()> {
        let paced = self.last_start + self.turn;
        let (deadline, earliest) = match (next, rest) {
            (NextTurn::By(at), Rest::None) => (at, self.last_start),
            // Input just before it would only cost a turn of its own.
            (NextTurn::By(at), Rest::Until(_)) if at < paced + self.turn / 2 => (at, at),
            (NextTurn::By(at), Rest::Until(end)) => (at, end.max(paced)),
            (_, Rest::Until(end)) => (Duration::ZERO, end.max(paced)),
            (_, Rest::None) => (Duration::ZERO, paced),
        };
        // That input came during a lone long rest says nothing of a short one.
        let rests = earliest > paced && earliest > clock::now();
        self.busy &= rests || !self.has_rested;
        self.has_rested = rests;
        match next {
            NextTurn::AtOnce => self.poll(Duration::ZERO, &mut note)?,
            // Either order would be right. Guessing it makes one wake-up a turn instead of two.
            _ if self.busy || deadline <= earliest => {
                self.sleep_until(earliest);
                self.poll(deadline, &mut note)?;
            }
            _ => {
                self.poll(deadline, &mut note)?;
                if self.sleep_until(earliest) {
                    self.poll(Duration::ZERO, &mut note)?;
                }
            }
        }
        self.last_start = clock::now();
        self.busy = matches!(rest, Rest::Until(_)) && self.last_start < earliest + self.turn / 2;
        Ok(())
    }

    fn poll(&mut self, deadline: Duration, note: &mut impl FnMut(&Event)) -> io::Result<()> {
        loop {
            let began = clock::now();
            let timeout = deadline.saturating_sub(began);
            let polled = self.poll.poll(&mut self.events, Some(timeout));
            // The kernel is given whole milliseconds.
            let asked = Duration::from_millis(timeout.as_micros().div_ceil(1000) as u64);
            self.slept += asked.min(clock::now() - began);
            match polled {
                // Ask again: after SIGCONT, a turn without its input would take every peer for silent.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                polled => return polled.map(|()| self.events.iter().for_each(note)),
            }
        }
    }

    /// Returns whether there was any time left.
    fn sleep_until(&mut self, time: Duration) -> bool {
        let left = time.checked_sub(clock::now());
        self.slept += left.unwrap_or_default();
        left.map(thread::sleep).is_some()
    }
}
