//! Frames between servers, over mutual TLS.
//!
//! The mesh promises what a network does and no more: a frame arrives whole, from the server that it
//! says, or not at all. Frames can be lost or reordered whenever a connection is replaced, and when [`stripes`]
//! begin or end.
//!
//! Each turn the loop passes on readiness with [`Mesh::note`], calls [`Mesh::receive`], queues frames
//! with [`Mesh::send`], and ends with [`Mesh::flush`].

pub mod copies;
mod endpoint;
mod framing;
mod link;
mod loss;
mod opening;
mod pacing;
mod peer;
mod resolver;
mod stream;
mod stripes;
#[cfg(test)]
mod tests;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io, mem,
    sync::Arc,
    time::Duration,
};

use api::PeerCounters;
use bytes::Bytes;
use directory::ServerId;
use mio::{Interest, Registry, Token, event::Event, net::TcpListener};
use slab::Slab;
use tracing::debug;

pub use self::endpoint::{Endpoint, Members};
use self::{
    copies::Copies,
    link::{Link, Stage},
    peer::Peer,
    resolver::Resolver,
};

/// Tokens below this one are the loop's own.
pub const FIRST_TOKEN: usize = 8;
const LISTENER: Token = Token(FIRST_TOKEN);
const FIRST_LINK_TOKEN: usize = FIRST_TOKEN + 1;

/// How often timeouts are looked at. They ride on the loop's turns, which must come this often.
pub const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// One link's share of a turn when reading, and how much is sealed ahead of the socket when writing.
const BATCH_BYTES: usize = 256 << 10;

type LinkKey = usize;

pub struct Mesh {
    endpoint: Arc<Endpoint>,
    registry: Registry,
    listener: TcpListener,
    callers_waiting: bool,
    resolver: Resolver,
    copies: Copies,

    links: Slab<Link>,
    /// The links that are not open yet, oldest first, with when each began.
    opening: VecDeque<(LinkKey, Duration)>,
    peers: BTreeMap<ServerId, Peer>,
    outgoing: BTreeMap<ServerId, stripes::Outgoing>,
    incoming: BTreeMap<ServerId, stripes::Incoming>,

    /// What this turn has to visit, so that its cost does not grow with the group.
    ready: Vec<LinkKey>,
    unflushed: Vec<ServerId>,
    mid_frame: BTreeSet<ServerId>,
    hung_up: Vec<ServerId>,
    first_dials: Vec<ServerId>,

    scratch: Box<[u8]>,
    /// See [`Mesh::allow`].
    allowance: Duration,
    is_sending_bulk: bool,
    sweep_at: Duration,
    warm_at: Duration,
    last_warmed: ServerId,
    counters: PeerCounters,
}

impl Mesh {
    pub fn new(
        endpoint: Arc<Endpoint>,
        listener: std::net::TcpListener,
        copies: Copies,
        registry: &Registry,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            last_warmed: endpoint.me,
            endpoint,
            registry: registry.try_clone()?,
            listener,
            callers_waiting: false,
            resolver: Resolver::default(),
            copies,
            links: Slab::new(),
            opening: VecDeque::new(),
            peers: BTreeMap::new(),
            outgoing: BTreeMap::new(),
            incoming: BTreeMap::new(),
            ready: Vec::new(),
            unflushed: Vec::new(),
            mid_frame: BTreeSet::new(),
            hung_up: Vec::new(),
            first_dials: Vec::new(),
            scratch: vec![0; BATCH_BYTES].into(),
            allowance: Duration::ZERO,
            is_sending_bulk: false,
            sweep_at: Duration::ZERO,
            warm_at: Duration::ZERO,
            counters: PeerCounters::default(),
        })
    }

    /// Returns the peers that it cuts off.
    pub fn set_members(&mut self, members: Members, now: Duration) -> Vec<ServerId> {
        let mut cut = Vec::from_iter(members.removed.iter().copied());
        // A copy does not remember its peer's certificate, but it takes up where it left off.
        let before = self.endpoint.members();
        let is_revoking = members.revoked != before.revoked || members.serials != before.serials;
        self.copies
            .cut(|peer| is_revoking || !members.addresses.contains_key(&peer));
        for &id in &members.removed {
            self.cut(id, "it has been removed", now);
        }
        self.endpoint.set_members(members);
        let open = self
            .links
            .iter()
            .filter(|(_, link)| is_revoking && matches!(link.stage, Stage::Open(_)));
        let refused: Vec<_> = open
            .filter_map(|(key, link)| Some((key, self.endpoint.admit(&link.tls).err()?)))
            .collect();
        for (key, why) in refused {
            // One stripe takes the others with it.
            if let Some(link) = self.links.get(key)
                && let Stage::Open(id) = link.stage
            {
                link.discard_unsent();
                cut.push(id);
            }
            self.close(key, &why, now);
        }
        cut
    }

    /// Gives every peer this much longer to answer. To replace links that are only late would take a handshake
    /// for each, when there is least time for them.
    pub fn allow(&mut self, allowance: Duration) {
        self.allowance = allowance;
    }

    /// Bulk fills a link until TCP loses a packet now and then, which is no reason for stripes.
    pub fn set_sending_bulk(&mut self, is_sending_bulk: bool) {
        self.is_sending_bulk = is_sending_bulk;
    }

    pub fn counters(&self) -> PeerCounters {
        let connected = self
            .peers
            .values()
            .filter(|peer| peer.link().is_some())
            .count();
        PeerCounters {
            connected: connected as u64,
            ..self.counters
        }
    }

    pub fn note(&mut self, event: &Event) {
        if event.token() == LISTENER {
            self.callers_waiting = true;
            return;
        }
        let key = event.token().0 - FIRST_LINK_TOKEN;
        if let Some(link) = self.links.get_mut(key) {
            link.note(event);
            self.ready.push(key);
        }
    }

    /// Gives every link that has input an equal share of the turn.
    pub fn receive(&mut self, now: Duration, mut deliver: impl FnMut(ServerId, Bytes)) {
        self.accept(now);
        self.ready.sort_unstable();
        self.ready.dedup();
        for key in mem::take(&mut self.ready) {
            if let Err(error) = self.visit(key, now, &mut deliver) {
                self.on_failure(key, &error, now);
            }
        }
    }

    /// The peers that have sent bytes since the last call which ended in the middle of a frame. It shows only that their
    /// links are moving: TLS may have yet to check those bytes.
    pub fn take_mid_frame(&mut self) -> BTreeSet<ServerId> {
        mem::take(&mut self.mid_frame)
    }

    /// The peers whose last link has been closed from the far end since the last call.
    pub fn take_hung_up(&mut self) -> Vec<ServerId> {
        mem::take(&mut self.hung_up)
    }

    /// The peers that have been dialled since the last call, but for those whose last link or dial failed.
    pub fn take_first_dials(&mut self) -> Vec<ServerId> {
        mem::take(&mut self.first_dials)
    }

    /// Whether peers have sent more than the last turn could read.
    pub fn is_backed_up(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Whether another turn is needed even if nothing more arrives.
    pub fn wants_a_turn(&self) -> bool {
        self.callers_waiting || self.outgoing.values().any(stripes::Outgoing::has_piece)
    }

    fn visit(
        &mut self,
        key: LinkKey,
        now: Duration,
        deliver: &mut impl FnMut(ServerId, Bytes),
    ) -> io::Result<()> {
        let id = match self.links.get(key).map(|link| link.stage) {
            None => return Ok(()),
            Some(Stage::Open(id)) => id,
            Some(_) => match self.shake_hands(key, now)? {
                Some(id) => id,
                None => return Ok(()),
            },
        };
        if self.links[key].is_stripe {
            return self.visit_stripe(key, id, now, deliver);
        }
        let link = &mut self.links[key];
        let (mut frames, mut receipts) = (0, 0);
        let has_read = link.receive(&mut self.scratch, &mut |frame| {
            if frame.is_empty() {
                receipts += 1;
            } else {
                frames += 1;
                count_received(&mut self.counters, &frame);
                deliver(id, frame);
            }
        })?;

        let peer = self.peers.entry(id).or_default();
        if has_read && (link.is_mid_frame() || frames + receipts == 0) {
            peer.heard_part(now);
            self.mid_frame.insert(id);
        }
        let wants_receipt = frames > 0;
        if wants_receipt || receipts > 0 {
            peer.heard(wants_receipt, now);
            // If both ends dialled, one follows the other's choice. TCP's own acknowledgements can
            // then ride on frames, instead of costing a packet each.
            if id < self.endpoint.me {
                peer.prefer(key);
            }
        }
        if link.is_readable() {
            self.ready.push(key);
        }
        if !link.write_sealed()? || peer.has_queued() {
            self.unflushed.push(id);
        }
        Ok(())
    }

    /// Queues a frame, or drops it if too much is waiting for that peer. Empty frames are the mesh's
    /// own, and are not delivered.
    pub fn send(&mut self, to: ServerId, frame: Bytes, now: Duration) {
        if self.peers.entry(to).or_default().enqueue(frame, now) {
            self.unflushed.push(to);
        } else {
            self.counters.messages_dropped += 1;
        }
    }

    /// Makes one write to each peer that has frames waiting, or dials it.
    pub fn flush(&mut self, now: Duration) {
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_EVERY;
            self.sweep(now);
        }
        self.flush_stripes(now);
        while let Some(id) = self.unflushed.pop() {
            match self.peers[&id].link() {
                None => self.dial(id, now),
                Some(_) if self.is_striping(id) => {}
                Some(key) => self
                    .write(id, key, now)
                    .unwrap_or_else(|error| self.on_failure(key, &error, now)),
            }
        }
    }

    fn write(&mut self, id: ServerId, key: LinkKey, now: Duration) -> io::Result<()> {
        let (link, peer) = (&mut self.links[key], self.peers.entry(id).or_default());
        while link.write_sealed()? && peer.has_queued() {
            let mut sealed_bytes = 0;
            while sealed_bytes < BATCH_BYTES
                && let Some(frame) = peer.dequeue(now)
            {
                link.seal(&frame)?;
                sealed_bytes += framing::PREFIX_BYTES + frame.len();
                self.counters.messages_sent += 1;
            }
            self.counters.bytes_sent += sealed_bytes as u64;
        }
        Ok(())
    }

    fn sweep(&mut self, now: Duration) {
        let allowance = self.allowance.max(self.allowance_for_dials());
        let mut silent = Vec::new();
        for (&id, peer) in &mut self.peers {
            self.counters.messages_dropped += peer.drop_stale(now) as u64;
            if peer.is_silent(allowance, now) {
                silent.push(id);
            } else if peer.is_owed_receipt(now) {
                peer.enqueue(Bytes::new(), now);
            }
            if peer.has_queued() {
                self.unflushed.push(id);
            }
        }
        for id in silent {
            self.cut(id, "it has gone silent", now);
        }
        self.sweep_stripes(allowance, now);
        self.copies.cut(|_| false);
        self.abandon_slow_handshakes(allowance, now);
        self.warm(now);
    }

    fn cut(&mut self, id: ServerId, why: &str, now: Duration) {
        self.end_stripes(id);
        while let Some(key) = self.peers.get(&id).and_then(Peer::link) {
            self.links[key].discard_unsent();
            self.close(key, &io::Error::other(why), now);
        }
    }

    fn on_failure(&mut self, key: LinkKey, why: &io::Error, now: Duration) {
        let stage = self
            .links
            .get(key)
            .filter(|link| !link.is_stripe)
            .map(|link| link.stage);
        self.close(key, why, now);
        if let Some(Stage::Open(id)) = stage
            && self.peers[&id].link().is_none()
        {
            self.end_stripes(id);
            self.hung_up.push(id);
        }
    }

    fn close(&mut self, key: LinkKey, why: &io::Error, now: Duration) {
        let Some(link) = self.links.try_remove(key) else {
            return;
        };
        debug!(stage = ?link.stage, %why, "closed a peer connection");
        match link.stage {
            _ if link.is_stripe => self.on_stripe_closed(key, &link),
            Stage::Open(id) => self.peers.entry(id).or_default().closed(key, now),
            Stage::Accepting | Stage::Dialling(_) => self.failed_to_open(key, link.stage, why, now),
        }
    }
}

fn count_received(counters: &mut PeerCounters, frame: &[u8]) {
    counters.messages_received += 1;
    counters.bytes_received += (framing::PREFIX_BYTES + frame.len()) as u64;
}

impl Drop for Mesh {
    fn drop(&mut self) {
        // Closing is not enough if the caller kept a handle to the listener, to hold its port.
        self.registry.deregister(&mut self.listener).ok();
    }
}
