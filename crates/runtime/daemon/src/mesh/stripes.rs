//! Spreads the frames for a peer over many connections, its *stripes*, while the path to it loses packets.
//!
//! TCP takes each loss for congestion, so at 2% a connection carries about eight packets a round trip, and a packet
//! that is lost twice stops it for most of a second. A process without privileges cannot choose otherwise.
//! So a stripe is given only what its window lets out at once, and one that is mending a loss is passed over. The
//! receiver puts the [`stream`] back in order, and asks for a gap to be sent again on another stripe.
//!
//! The sender dials them, and they carry frames one way. If one closes they all do, and frames take the peer's
//! ordinary link again. See `journal/packet-loss-between-sites.md`.

use std::{io, mem, time::Duration};

use bytes::{Buf, Bytes};
use directory::ServerId;
use slab::Slab;
use tracing::info;

use super::{
    BATCH_BYTES, LinkKey, Mesh,
    endpoint::Protocol,
    framing,
    link::{Link, Stage},
    pacing::Spread,
    peer::SILENCE,
    stream::{self, Receiver, Sender},
    window::Window,
};

/// More are dialled at each sweep after one in which none was idle.
const DIALS_AT_ONCE: usize = 8;
const MAX_FOR_A_PEER: usize = 32;
/// For one stream, so that a peer which refuses them is left alone.
const MAX_DIALS: usize = 2 * MAX_FOR_A_PEER;
/// Both ways, for all peers. Peers that find none left keep to their ordinary links.
const MAX_IN_ALL: usize = 1024;
/// They are given up once they have lost nothing for this long.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(30);
/// A piece's header and prefix, and a TLS record's header and tag.
const OVERHEAD_BYTES: usize = stream::HEADER_BYTES + framing::PREFIX_BYTES + 22;
/// It fits one TLS record.
const MAX_PIECE_BYTES: usize = 16_000;
/// However near a peer is, its pieces may be this far apart without being lost.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);

pub(super) struct Outgoing {
    stream: Sender,
    spread: Spread,
    /// Those that are open, with the one that was used longest ago first.
    pub stripes: Vec<LinkKey>,
    /// Those of the first stripes, as read in this flush and less what it has sent. Each takes a system call.
    windows: Vec<Window>,
    /// Until the peer accepts them, with a first receipt.
    pub dialling: Vec<LinkKey>,
    dials_left: usize,
    wants_more: bool,
    /// All that its stripes have sent twice, and when that last rose.
    retransmissions: (u32, Duration),
    /// It takes no more frames, and ends when the last has arrived.
    is_ending: bool,
}

#[derive(Default)]
pub(super) struct Incoming {
    stream: Receiver,
    /// The numbers of this stream, and of the one before it.
    ids: [Option<u64>; 2],
    /// The stripe that last brought a piece takes the next receipt, so those are spread too.
    last_heard_on: Option<LinkKey>,
    round_trip: Duration,
}

/// Sending.
impl Mesh {
    pub(super) fn begin_striping(&mut self, to: ServerId, now: Duration) {
        if !self.outgoing.contains_key(&to) && self.spare_stripes() > 0 {
            info!(peer = %to, "packets to a peer are being lost, so it gets more connections");
            let outgoing = Outgoing {
                stream: Sender::new(rand::random()),
                spread: Spread::default(),
                stripes: Vec::new(),
                windows: Vec::new(),
                dialling: Vec::new(),
                dials_left: MAX_DIALS,
                wants_more: true,
                retransmissions: (0, now),
                is_ending: false,
            };
            self.outgoing.insert(to, outgoing);
        }
    }

    fn spare_stripes(&self) -> usize {
        let in_use = self.links.iter().filter(|(_, link)| link.is_stripe).count();
        let affordable = MAX_IN_ALL.min(crate::descriptors::for_stripes());
        affordable.saturating_sub(in_use)
    }

    pub(super) fn is_striping(&self, to: ServerId) -> bool {
        self.outgoing.get(&to).is_some_and(Outgoing::takes_frames)
    }

    pub(super) fn sweep_stripes(&mut self, allowance: Duration, now: Duration) {
        let lossy = self
            .links
            .iter_mut()
            .filter_map(|(_, link)| match link.stage {
                Stage::Open(id) if !link.is_stripe => {
                    link.is_lossy(self.is_sending_bulk, now).then_some(id)
                }
                _ => None,
            });
        for id in Vec::from_iter(lossy) {
            self.begin_striping(id, now);
        }
        for (id, mut outgoing) in mem::take(&mut self.outgoing) {
            outgoing.count_losses(&self.links, now);
            if mem::take(&mut outgoing.wants_more) {
                let room = MAX_FOR_A_PEER - outgoing.stripes.len() - outgoing.dialling.len();
                let room = room.min(outgoing.dials_left).min(self.spare_stripes());
                let more = 0..DIALS_AT_ONCE.min(room);
                outgoing.dials_left -= more.len();
                (outgoing.dialling)
                    .extend(more.filter_map(|_| self.try_dial(id, Protocol::Stripes, now)));
            }
            let is_over = match outgoing.stream.waiting_since {
                Some(since) => now >= since + SILENCE + allowance,
                None => outgoing.is_ending,
            };
            self.outgoing.insert(id, outgoing);
            if is_over {
                self.end_outgoing(id);
            }
        }
        self.send_receipts(true, now);
    }

    /// No event says that a window has opened, so each turn looks.
    pub(super) fn flush_stripes(&mut self, now: Duration) {
        let mut failed = Vec::new();
        for (&id, outgoing) in &mut self.outgoing {
            let peer = self.peers.entry(id).or_default();
            outgoing.windows.clear();
            (outgoing.spread).advance(outgoing.stream.unsent_bytes(), now);
            loop {
                while outgoing.takes_frames()
                    && outgoing.stream.unsent_bytes() < BATCH_BYTES
                    && let Some(frame) = peer.dequeue(now)
                {
                    outgoing.stream.push(&frame, now);
                    self.counters.messages_sent += 1;
                    self.counters.bytes_sent += (framing::PREFIX_BYTES + frame.len()) as u64;
                }
                match outgoing.send_piece(&mut self.links, peer.queued_bytes()) {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(_) => failed.push(id),
                }
                break;
            }
        }
        failed.into_iter().for_each(|id| self.end_outgoing(id));
        self.send_receipts(false, now);
    }

    fn end_outgoing(&mut self, to: ServerId) {
        if let Some(outgoing) = self.outgoing.remove(&to) {
            info!(peer = %to, "closed a peer's extra connections");
            self.discard([outgoing.stripes, outgoing.dialling].concat());
            self.unflushed.push(to);
        }
    }
}

impl Outgoing {
    pub fn has_piece(&self) -> bool {
        self.stream.has_piece()
    }

    fn takes_frames(&self) -> bool {
        !self.is_ending && !self.stripes.is_empty()
    }

    fn count_losses(&mut self, links: &Slab<Link>, now: Duration) {
        let windows = (self.stripes.iter()).filter_map(|&key| Window::of(&links[key].socket).ok());
        let total = windows.fold(0, |sum, it| it.retransmissions.saturating_add(sum));
        if total > self.retransmissions.0 {
            self.retransmissions = (total, now);
        }
        self.is_ending |= now >= self.retransmissions.1 + KEPT_FOR;
    }

    /// Returns whether there was one, and room for it. If no stripe is idle it takes the one used last, since one
    /// that has long been waiting for an ack has probably lost a packet.
    fn send_piece(&mut self, links: &mut Slab<Link>, queued: usize) -> io::Result<bool> {
        let allowed = match self.stream.has_gap() {
            true => MAX_PIECE_BYTES,
            false => self.spread.allows(self.stream.unsent_bytes() + queued),
        };
        if !self.stream.has_piece() || allowed == 0 {
            return Ok(false);
        }
        let (mut best, mut is_idle) = (None, false);
        for (nth, &key) in self.stripes.iter().enumerate() {
            if nth == self.windows.len() {
                self.windows.push(Window::of(&links[key].socket)?);
            }
            let window = self.windows[nth];
            if window.room > OVERHEAD_BYTES && links[key].write_sealed()? {
                (best, is_idle) = (Some((nth, key, window.room)), window.is_idle);
            }
            if is_idle {
                break;
            }
        }
        self.wants_more |= !is_idle;
        let Some((nth, key, room)) = best else {
            return Ok(false);
        };
        let piece =
            (self.stream).next_piece(MAX_PIECE_BYTES.min(allowed).min(room - OVERHEAD_BYTES));
        self.spread.spend(piece.len() - stream::HEADER_BYTES);
        links[key].seal(&piece)?;
        let window = &mut self.windows[nth];
        window.room = room - (piece.len() + OVERHEAD_BYTES - stream::HEADER_BYTES);
        // A window this wide has lost little, so it takes the next piece too.
        if window.room.min(piece.len()) < MAX_PIECE_BYTES {
            self.windows.remove(nth);
            self.stripes[nth..].rotate_left(1);
        }
        links[key].write_sealed().map(|_| true)
    }
}

/// Receiving.
impl Mesh {
    pub(super) fn visit_stripe(
        &mut self,
        key: LinkKey,
        id: ServerId,
        now: Duration,
        deliver: &mut impl FnMut(ServerId, Bytes),
    ) -> io::Result<()> {
        let (link, mut arrived) = (&mut self.links[key], Vec::new());
        let has_read = link.receive(&mut self.scratch, &mut |it| arrived.push(it))?;
        link.write_sealed()?;
        if link.is_readable() {
            self.ready.push(key);
        }
        if let Some(outgoing) = self.outgoing.get_mut(&id).filter(|_| link.was_dialled()) {
            if !arrived.is_empty() {
                let accepted = outgoing.dialling.extract_if(.., |other| *other == key);
                outgoing.stripes.splice(..0, accepted);
            }
            return (arrived.into_iter()).try_for_each(|it| outgoing.stream.on_receipt(it, now));
        }
        let is_mid_piece = has_read && arrived.is_empty();
        for mut piece in arrived {
            self.follow_stream(key, id, piece.try_get_u64()?)?;
            self.peers.entry(id).or_default().heard(false, now);
            let incoming = self.incoming.entry(id).or_default();
            incoming.last_heard_on = Some(key);
            let ask_at = now + incoming.round_trip / 2;
            incoming.stream.on_piece(piece, ask_at, &mut |frame| {
                if !frame.is_empty() {
                    self.peers.entry(id).or_default().heard(true, now);
                    super::count_received(&mut self.counters, &frame);
                    deliver(id, frame);
                }
            })?;
        }
        let is_unfinished = |it: &Incoming| it.stream.is_mid_frame();
        if is_mid_piece || has_read && self.incoming.get(&id).is_some_and(is_unfinished) {
            self.peers.entry(id).or_default().heard_part(now);
            self.mid_frame.insert(id);
        }
        Ok(())
    }

    /// A peer begins a stream only when it has given up its last, though we may not have heard that one close.
    fn follow_stream(&mut self, key: LinkKey, from: ServerId, stream: u64) -> io::Result<()> {
        let [present, former] = self.incoming.entry(from).or_default().ids;
        if former == Some(stream) || *self.links[key].stream.get_or_insert(stream) != stream {
            return Err(io::Error::other("its stream has ended"));
        }
        if present != Some(stream) {
            self.end_incoming(from);
            let incoming = self.incoming.entry(from).or_default();
            incoming.ids[0] = Some(stream);
            incoming.measure(&self.links[key]);
        }
        Ok(())
    }

    fn send_receipts(&mut self, routine: bool, now: Duration) {
        let mut failed = Vec::new();
        for (&id, incoming) in &mut self.incoming {
            let again_at = now + incoming.round_trip;
            if let Some(key) = incoming.last_heard_on
                && let Some(receipt) = incoming.stream.receipt(routine, again_at, now)
            {
                let link = &mut self.links[key];
                incoming.measure(link);
                // Receipts are so few that only a peer which reads none can fill a socket.
                let sent = link.seal(&receipt).and_then(|()| link.write_sealed());
                if !matches!(sent, Ok(true)) {
                    failed.push(id);
                }
            }
        }
        failed.into_iter().for_each(|id| self.end_incoming(id));
    }

    fn end_incoming(&mut self, from: ServerId) {
        if let Some(incoming) = self.incoming.get_mut(&from)
            && let ended @ Some(_) = incoming.ids[0]
        {
            *incoming = Incoming::default();
            incoming.ids[1] = ended;
            let mut stripes = self.stripes_from(from);
            stripes.retain(|&key| self.links[key].stream == ended);
            self.discard(stripes);
        }
    }

    fn stripes_from(&self, id: ServerId) -> Vec<LinkKey> {
        let is_one = |it: &Link| it.is_stripe && it.stage == Stage::Open(id) && !it.was_dialled();
        Vec::from_iter((self.links.iter()).filter_map(|(key, link)| is_one(link).then_some(key)))
    }
}

impl Incoming {
    fn measure(&mut self, link: &Link) {
        let window = Window::of(&link.socket).unwrap_or_default();
        self.round_trip = window.round_trip.max(MIN_ROUND_TRIP);
    }
}

/// Opening and closing.
impl Mesh {
    pub(super) fn open_stripe(&mut self, key: LinkKey, id: ServerId) -> io::Result<()> {
        if !self.links[key].was_dialled() {
            if self.spare_stripes() == 0 || self.stripes_from(id).len() >= MAX_DIALS {
                return Err(io::Error::other("there are too many stripes"));
            }
            self.links[key].seal(&stream::RECEIPT_FOR_NOTHING)?;
        }
        let link = &mut self.links[key];
        (link.stage, link.is_stripe) = (Stage::Open(id), true);
        Ok(())
    }

    /// `link` has been taken from under `key`.
    pub(super) fn on_stripe_closed(&mut self, key: LinkKey, link: &Link) {
        self.opening.retain(|&(other, _)| other != key);
        let (Stage::Open(id) | Stage::Dialling(id)) = link.stage else {
            return;
        };
        if let Some(outgoing) = self.outgoing.get_mut(&id).filter(|_| link.was_dialled()) {
            outgoing.dialling.retain(|&other| other != key);
            if outgoing.stripes.contains(&key) {
                self.end_outgoing(id);
            }
        } else if (self.incoming.get(&id)).is_some_and(|it| it.ids[0] == link.stream) {
            self.end_incoming(id);
        }
    }

    /// Both ways.
    pub(super) fn end_stripes(&mut self, id: ServerId) {
        self.end_outgoing(id);
        self.end_incoming(id);
        self.discard(self.stripes_from(id));
    }

    fn discard(&mut self, stripes: Vec<LinkKey>) {
        self.opening.retain(|(key, _)| !stripes.contains(key));
        for link in stripes.iter().filter_map(|&it| self.links.try_remove(it)) {
            link.discard_unsent();
        }
    }
}
