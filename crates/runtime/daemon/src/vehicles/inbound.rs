//! The stage before the loop: reading datagrams and opening them.
//!
//! A reader thread reads only when the loop hands it an empty batch. So what the loop cannot keep up with waits
//! in the kernel, and a loop that hangs soon answers none of the routers' probes.

use std::{
    io, mem,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use server::{OpenedBatch, Opener, ReturnPath};
use udp::{
    Incoming,
    proxy::{self, Message},
};

use super::{Port, SelfProbe, WORTH_A_THREAD, helper::Helper};
use crate::{clock, inbox};

/// Opening a packet costs about twice what the loop then spends on it, so more readers would only wait.
const READERS: usize = 2;
/// A few milliseconds' work, so that a flood cannot keep peers waiting.
pub const MAX_DATAGRAMS: usize = 4096;
/// Longer than any valid datagram with its PROXY header, so that a longer one is seen to be too long.
const SLOT_BYTES: usize = 1500;

/// The result of one read, which ends when the socket is empty or the batch is full.
#[derive(Default)]
pub struct Batch {
    opener: Opener,
    /// No datagram in it came before this.
    empty_at: Duration,
    pub opened: OpenedBatch,
    /// The routers that asked whether this server is healthy.
    pub probes: Vec<SocketAddr>,
    /// The same question from this machine, at an anycast address.
    pub self_probes: Vec<ReturnPath>,
    pub has_word_of_no_route: bool,
    pub wants_beats: Option<ReturnPath>,
    pub datagrams: usize,
    /// Those of vehicles' that have none of the port's shapes.
    pub malformed: u64,
    pub not_from_router: u64,
    pub bad_proxy_header: u64,
    error: Option<io::Error>,
}

pub struct Inbound {
    own: Source,
    readers: Vec<Reader>,
    spare: Vec<Batch>,
    /// Readiness is edge-triggered, so it is remembered until a read begins.
    pub readable: bool,
    /// How many datagrams the last turn that took any took.
    pub(super) last_taken: usize,
    /// When the first of the reads began that have each left datagrams unread.
    behind_since: Option<Duration>,
    /// The last two turns that knew of no datagram to read. The process may have been paused between the later one's
    /// look at the socket and its look at the clock, so only the earlier is sure.
    empty_at: [Duration; 2],
}

struct Reader {
    thread: Helper<Batch>,
    busy_since: Option<Duration>,
}

/// One thread's access to the port.
struct Source {
    sorter: Sorter,
    incoming: Incoming,
}

/// Tells vehicles' datagrams from the others.
struct Sorter {
    port: Arc<Port>,
    routers: Option<Vec<IpAddr>>,
    probe: SelfProbe,
}

impl Inbound {
    pub fn start(
        port: &Arc<Port>,
        routers: Option<Vec<IpAddr>>,
        probe: SelfProbe,
        inbox: &inbox::Sender,
    ) -> io::Result<Self> {
        let source = || Source {
            sorter: Sorter {
                port: port.clone(),
                routers: routers.clone(),
                probe,
            },
            incoming: Incoming::new(SLOT_BYTES),
        };
        let readers = (0..READERS).map(|_| {
            let (mut source, inbox) = (source(), inbox.clone());
            let read = move |batch: &mut Batch| source.read(batch);
            Ok(Reader {
                thread: Helper::start("udp-in", read, move || inbox.wake())?,
                busy_since: None,
            })
        });
        Ok(Self {
            readers: readers.collect::<io::Result<_>>()?,
            own: source(),
            spare: Vec::new(),
            readable: false,
            last_taken: 0,
            behind_since: None,
            empty_at: [clock::now(); 2],
        })
    }

    /// Delivers the batches that readers have finished, and reads more: on this thread if few datagrams are
    /// coming, and otherwise on theirs, for a later turn.
    pub fn receive(
        &mut self,
        opener: Opener,
        mut deliver: impl FnMut(&mut Batch),
    ) -> io::Result<()> {
        let (began, mut ready) = (clock::now(), Vec::new());
        for reader in &mut self.readers {
            ready.extend(reader.take());
        }
        ready.sort_by_key(|(began, _)| *began);
        self.note(&ready);

        if self.readable && self.last_taken < WORTH_A_THREAD && self.is_idle() {
            let (began, mut batch) = self.begin_read(opener);
            self.own.read(&mut batch);
            ready.push((began, batch));
            self.note(&ready);
        } else if self.can_read() {
            for nth in 0..self.readers_wanted() {
                if self.readers[nth].busy_since.is_none() {
                    let (began, batch) = self.begin_read(opener.clone());
                    self.readers[nth].busy_since = Some(began);
                    self.readers[nth].thread.give(batch);
                }
            }
        }

        for (_, mut batch) in ready {
            batch.error.take().map_or(Ok(()), Err)?;
            deliver(&mut batch);
            self.spare.push(batch);
        }
        if !self.readable && self.is_idle() {
            self.empty_at = [self.empty_at[1], began];
        }
        Ok(())
    }

    /// Whether another turn would start a read at once.
    pub fn can_read(&self) -> bool {
        self.readable
            && self.readers[..self.readers_wanted()]
                .iter()
                .any(Reader::is_idle)
    }

    /// Since when some datagram may have been waiting for the loop, in the kernel or with a reader.
    pub fn waiting_since(&self) -> Option<Duration> {
        let reads = self.readers.iter().filter_map(|it| it.busy_since);
        reads.chain(self.behind_since).min()
    }

    /// One reader keeps datagrams in order, so others join in only while it cannot keep up.
    fn readers_wanted(&self) -> usize {
        self.behind_since.map_or(1, |_| READERS)
    }

    pub fn is_idle(&self) -> bool {
        self.readers.iter().all(Reader::is_idle)
    }

    fn begin_read(&mut self, opener: Opener) -> (Duration, Batch) {
        self.readable = false;
        let mut batch = self.spare.pop().unwrap_or_default();
        (batch.opener, batch.empty_at) = (opener, self.empty_at[0]);
        (clock::now(), batch)
    }

    /// A full batch left datagrams behind it, unless another reader went on to empty the socket.
    fn note(&mut self, ready: &[(Duration, Batch)]) {
        let Some((began, _)) = ready.first() else {
            return;
        };
        let sizes = || ready.iter().map(|(_, batch)| batch.datagrams);
        let is_behind = sizes().all(|it| it >= MAX_DATAGRAMS);
        self.last_taken = sizes().sum();
        self.readable |= sizes().any(|it| it >= MAX_DATAGRAMS);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(*began));
    }
}

impl Reader {
    fn is_idle(&self) -> bool {
        self.busy_since.is_none()
    }

    /// A finished batch, and when its read began.
    fn take(&mut self) -> Option<(Duration, Batch)> {
        let batch = self.busy_since.and_then(|_| self.thread.take())?;
        Some((self.busy_since.take()?, batch))
    }
}

impl Source {
    fn read(&mut self, batch: &mut Batch) {
        // Taken, so that no idle batch keeps old keys.
        let opener = mem::take(&mut batch.opener);
        (
            batch.malformed,
            batch.not_from_router,
            batch.bad_proxy_header,
        ) = (0, 0, 0);
        batch.probes.clear();
        batch.self_probes.clear();
        batch.has_word_of_no_route = false;
        let port = &self.sorter.port;
        let read = port.receive(&mut self.incoming, MAX_DATAGRAMS, |incoming| {
            let (wall, now) = (clock::wall(), clock::now());
            for datagram in incoming.iter() {
                if let Some((path, bytes)) = self.sorter.unwrap(datagram, batch) {
                    // The kernel goes by the wall clock, which may have been set since.
                    let waited = datagram.received_at.map(|at| wall.saturating_sub(at));
                    let came_at = now
                        .saturating_sub(waited.unwrap_or_default())
                        .max(batch.empty_at);
                    let is_authentic = opener.open(came_at..now, path, bytes, &mut batch.opened);
                    if !is_authentic {
                        let fits = port.shapes.iter().any(|it| it.fits(datagram.bytes));
                        batch.malformed += u64::from(!fits);
                    } else if let Some(xdp) = &port.xdp {
                        xdp.learn_from(&datagram);
                    }
                }
            }
        });
        batch.datagrams = *read.as_ref().unwrap_or(&0);
        batch.error = read.err();
    }
}

impl Sorter {
    /// A vehicle's datagram and how to answer it. Anything else is noted in `batch`.
    fn unwrap<'a>(
        &self,
        udp::Datagram {
            from, to, bytes, ..
        }: udp::Datagram<'a>,
        batch: &mut Batch,
    ) -> Option<(ReturnPath, &'a [u8])> {
        let path = |vehicle, to, router| ReturnPath {
            vehicle,
            to,
            router,
        };
        let Some(routers) = &self.routers else {
            let local = self.port.socket.local_addr();
            let to = to.map_or(local, |ip| SocketAddr::new(ip, local.port()));
            if self.probe.is_asked_by(bytes) {
                batch.self_probes.push(path(from, to, None));
                return None;
            } else if self.probe.is_word_of_no_route(bytes) {
                batch.has_word_of_no_route = true;
                return None;
            } else if self.probe.is_request_for_beats(bytes) {
                batch.wants_beats = Some(path(from, to, None));
                return None;
            }
            return Some((path(from, to, None), bytes));
        };
        if !routers.contains(&from.ip().to_canonical()) {
            batch.not_from_router += 1;
            return None;
        }
        match proxy::parse(bytes) {
            Ok(Message::Relayed { header, payload }) => {
                return Some((path(header.source, header.destination, Some(from)), payload));
            }
            Ok(Message::Probe { .. }) => batch.probes.push(from),
            Err(_) => batch.bad_proxy_header += 1,
        }
        None
    }
}
