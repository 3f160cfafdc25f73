//! A handle on a fleet for other threads, since the fleet's own calls block.

use std::{
    net::SocketAddr,
    ops::AddAssign,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use rand::{Rng, seq::IteratorRandom};
use workload::ServerName;

use crate::Error;

#[derive(Clone)]
pub struct Server {
    pub name: ServerName,
    /// Where it takes datagrams from routers, and so from attackers.
    pub vehicles: SocketAddr,
    /// A client of its API, allowed to read.
    pub api: api::Client,
}

#[derive(Clone, Default)]
pub struct Remote(Arc<State>);

#[derive(Default)]
struct State {
    progress: Mutex<(Phase, Progress)>,
    servers: Mutex<Vec<Known>>,
    interrupted: AtomicBool,
}

struct Known {
    server: Server,
    announced: bool,
    /// What the router has yet to be told.
    news: Option<News>,
}

#[derive(Clone, Copy)]
enum News {
    Added,
    Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Enrolling,
    Handshaking,
    /// Waiting for time 0.
    Ready,
    Running,
    Draining,
    Auditing,
    Done,
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub enrolled: u64,
    pub handshakes: u64,
    pub due: u64,
    pub acked: u64,
    pub queries: u64,
    pub query_errors: u64,
    pub audited: u64,
    /// The latest that the driver has been in handing a report to its vehicle.
    pub worst_lag: Duration,
    /// The longest that it has put off sending a backlog's packet, or a hello, since time 0.
    pub longest_put_off: Duration,
}

impl Progress {
    pub fn queued(&self) -> u64 {
        self.due - self.acked
    }
}

impl AddAssign for Progress {
    fn add_assign(&mut self, more: Self) {
        let Self {
            enrolled,
            handshakes,
            due,
            acked,
            queries,
            query_errors,
            audited,
            worst_lag,
            longest_put_off,
        } = more;
        self.enrolled += enrolled;
        self.handshakes += handshakes;
        self.due += due;
        self.acked += acked;
        self.queries += queries;
        self.query_errors += query_errors;
        self.audited += audited;
        self.worst_lag = self.worst_lag.max(worst_lag);
        self.longest_put_off = self.longest_put_off.max(longest_put_off);
    }
}

impl Remote {
    pub fn phase(&self) -> Phase {
        lock(&self.0.progress).0
    }

    pub fn progress(&self) -> Progress {
        lock(&self.0.progress).1
    }

    /// Makes whichever call is under way, or comes next, return [`Error::Interrupted`].
    pub fn interrupt(&self) {
        self.0.interrupted.store(true, Ordering::Relaxed);
    }

    /// The router is told within a moment, and announces the server once it answers.
    pub fn add_server(&self, server: Server) {
        lock(&self.0.servers).push(Known {
            server,
            announced: false,
            news: Some(News::Added),
        });
    }

    pub fn remove_server(&self, name: ServerName) {
        for known in lock(&self.0.servers)
            .iter_mut()
            .filter(|known| known.server.name == name)
        {
            known.news = Some(News::Removed);
        }
    }

    pub(crate) fn carry_on(&self) -> Result<(), Error> {
        if self.0.interrupted.load(Ordering::Relaxed) {
            Err(Error::Interrupted)
        } else {
            Ok(())
        }
    }

    /// Returns early on an interrupt.
    pub(crate) fn sleep(&self, duration: Duration) -> Result<(), Error> {
        let started = Instant::now();
        while let Some(left) = duration.checked_sub(started.elapsed()) {
            self.carry_on()?;
            thread::sleep(left.min(Duration::from_millis(100)));
        }
        self.carry_on()
    }

    pub(crate) fn enter(&self, phase: Phase) {
        lock(&self.0.progress).0 = phase;
    }

    pub(crate) fn count(&self, more: Progress) {
        lock(&self.0.progress).1 += more;
    }

    /// Tells the router which servers came and went, and learns which are announced.
    pub(crate) fn confer(&self, router: &mut router::Client) -> Result<(), Error> {
        let status = router.status()?;
        let mut servers = lock(&self.0.servers);
        for known in servers.iter_mut() {
            let Server {
                name,
                vehicles: address,
                ..
            } = known.server;
            let listed = status
                .servers
                .iter()
                .find(|listed| listed.server.address == address);
            known.announced = listed.is_some_and(|listed| listed.announced);
            match (known.news.take(), listed) {
                (Some(News::Added), None) => {
                    router.add_server(router::Server {
                        name: name.to_string(),
                        site: router::Site(name.site),
                        address,
                    })?;
                }
                (Some(News::Removed), Some(listed)) => router.remove_server(&listed.server.name)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Its client has up to that many `fallbacks`, each in a site of its own.
    pub(crate) fn announced_server(&self, fallbacks: usize, rng: &mut impl Rng) -> Option<Server> {
        let (servers, mut chosen) = (lock(&self.0.servers), Vec::<&Server>::new());
        while chosen.len() <= fallbacks {
            let announced = servers
                .iter()
                .filter(|it| it.announced)
                .map(|it| &it.server);
            let is_elsewhere =
                |it: &&Server| chosen.iter().all(|other| other.name.site != it.name.site);
            match announced.filter(is_elsewhere).choose(rng) {
                Some(server) => chosen.push(server),
                None => break,
            }
        }
        let (&first, others) = chosen.split_first()?;
        let api = first
            .api
            .with_fallbacks(others.iter().map(|it| it.api.address()));
        Some(Server { api, ..*first })
    }

    pub(crate) fn addresses(&self, names: &[ServerName]) -> Vec<SocketAddr> {
        let servers = lock(&self.0.servers);
        servers
            .iter()
            .filter(|known| names.contains(&known.server.name))
            .map(|known| known.server.vehicles)
            .collect()
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread of the driver has panicked")
}
