//! How links come to be: accepting, dialling, and the handshake that says who is there.

use std::{
    io::{self, ErrorKind},
    mem,
    net::SocketAddr,
    time::Duration,
};

use directory::ServerId;
use mio::{Interest, Token, net::TcpStream};
use rustls::{Connection, StreamOwned};
use tracing::{debug, warn};

use super::{
    FIRST_LINK_TOKEN, LinkKey, Mesh,
    endpoint::Protocol,
    link::{Link, Stage},
};

/// A handshake's curve work runs on the loop, so a flood of callers gets only this much of a turn.
const ACCEPTS_PER_TURN: usize = 4;
/// Beyond this the oldest caller is dropped. Refusing the newest instead would let anyone lock
/// peers out by holding connections open.
pub(super) const MAX_OPENING: usize = 512;
/// Several round trips across the world, yet short enough that a heal is soon noticed.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Enough for all of a server's neighbours. Each dial under way beyond these lengthens the timeouts.
const FEW_DIALS: usize = 24;
const ALLOWANCE_PER_DIAL: Duration = Duration::from_millis(100);
const MAX_ALLOWANCE_FOR_DIALS: Duration = Duration::from_secs(8);
/// Both ends warm, so 480 servers are fully connected after four minutes. From then on a route flap
/// finds every connection that it needs already open.
const WARM_EVERY: Duration = Duration::from_secs(1);

impl Mesh {
    pub(super) fn accept(&mut self, now: Duration) {
        for _ in 0..ACCEPTS_PER_TURN {
            if !self.callers_waiting {
                return;
            }
            let accepted = self.listener.accept().and_then(|(socket, _)| {
                let link = Link::new(socket, self.endpoint.accept_tls()?.into(), Stage::Accepting)?;
                self.begin(link, now).map(drop)
            });
            match accepted {
                Ok(()) => self.make_room(now),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.callers_waiting = false,
                Err(error) => debug!(%error, "cannot accept a peer connection"),
            }
        }
    }

    fn make_room(&mut self, now: Duration) {
        let affordable = self.dials().count() + crate::descriptors::for_strangers();
        if self.opening.len() > MAX_OPENING.min(affordable)
            && let Some(&(oldest, _)) = self
                .opening
                .iter()
                .find(|(key, _)| self.links[*key].stage == Stage::Accepting)
        {
            self.close(
                oldest,
                &io::Error::other("too many handshakes are unfinished"),
                now,
            );
        }
    }

    pub(super) fn dial(&mut self, to: ServerId, now: Duration) {
        if !self.peers.entry(to).or_default().may_dial(now) {
            return;
        }
        let begun = self.try_dial(to, Protocol::Frames, now).is_some();
        let peer = self.peers.entry(to).or_default();
        peer.dialling = begun;
        if !begun {
            peer.back_off(now);
        } else if !peer.has_failed() {
            self.first_dials.push(to);
        }
    }

    pub(super) fn try_dial(
        &mut self,
        to: ServerId,
        protocol: Protocol,
        now: Duration,
    ) -> Option<LinkKey> {
        let members = self.endpoint.members();
        let address = self.resolver.resolve(members.addresses.get(&to)?, now)?;
        self.connect(to, address, protocol, now)
            .inspect_err(|error| debug!(peer = %to, %address, %error, "cannot dial"))
            .ok()
    }

    fn connect(
        &mut self,
        to: ServerId,
        address: SocketAddr,
        protocol: Protocol,
        now: Duration,
    ) -> io::Result<LinkKey> {
        self.counters.dials += 1;
        let socket = self.endpoint.socket_towards(address)?;
        socket.set_nonblocking(true)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let tls = self.endpoint.dial_tls(to, protocol)?;
        let socket = TcpStream::from_std(socket.into());
        let mut link = Link::new(socket, tls.into(), Stage::Dialling(to))?;
        link.is_stripe = protocol == Protocol::Stripes;
        self.begin(link, now)
    }

    /// Dials the next member after the last one tried that we have no link to.
    pub(super) fn warm(&mut self, now: Duration) {
        if now < self.warm_at {
            return;
        }
        self.warm_at = now + WARM_EVERY;
        let members = self.endpoint.members();
        let cold = members.addresses.keys().copied().filter(|id| {
            *id != self.endpoint.me && self.peers.get(id).is_none_or(|peer| peer.may_dial(now))
        });
        if let Some(next) = cold.min_by_key(|&id| (id <= self.last_warmed, id)) {
            self.last_warmed = next;
            self.dial(next, now);
        }
    }

    fn begin(&mut self, mut link: Link, now: Duration) -> io::Result<LinkKey> {
        let key = self.links.vacant_key();
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry
            .register(&mut link.socket, Token(FIRST_LINK_TOKEN + key), interest)?;
        self.links.insert(link);
        self.opening.push_back((key, now));
        Ok(key)
    }

    /// Returns the peer once the link is open for frames.
    pub(super) fn shake_hands(
        &mut self,
        key: LinkKey,
        now: Duration,
    ) -> io::Result<Option<ServerId>> {
        let link = &mut self.links[key];
        if !link.shake_hands()? {
            return Ok(None);
        }
        let (id, protocol) = self.endpoint.admit(&link.tls)?;
        let dialled = link.was_dialled();
        if link.stage != Stage::Accepting && link.stage != Stage::Dialling(id) {
            return Err(io::Error::new(
                ErrorKind::PermissionDenied,
                "its certificate names two servers",
            ));
        }
        self.opening.retain(|&(other, _)| other != key);
        if protocol == Protocol::Copies {
            return self.hand_to_copies(key, id).map(|()| None);
        }
        if protocol == Protocol::Stripes {
            return self.open_stripe(key, id).map(|()| Some(id));
        }

        link.stage = Stage::Open(id);
        let peer = self.peers.entry(id).or_default();
        peer.dialling &= !dialled;
        // An end dials again only when it has lost or given up on its last link.
        let replaced = peer
            .links
            .iter()
            .copied()
            .find(|&old| self.links[old].was_dialled() == dialled);
        peer.opened(key);
        if let Some(old) = replaced {
            self.close(old, &io::Error::other("a newer one replaces it"), now);
            self.end_stripes(id);
        }
        debug!(peer = %id, dialled, "opened a peer connection");
        Ok(Some(id))
    }

    fn hand_to_copies(&mut self, key: LinkKey, peer: ServerId) -> io::Result<()> {
        let Link {
            mut socket,
            tls: Connection::Server(mut tls),
            ..
        } = self.links.remove(key)
        else {
            unreachable!("the loop dials only for frames");
        };
        self.registry.deregister(&mut socket)?;
        // Writes must block again when the socket is full.
        tls.set_buffer_limit(Some(super::BATCH_BYTES));
        self.copies
            .start(peer, StreamOwned::new(tls, socket.into()))
    }

    /// A server with no links cannot hear of congestion. If it is its handshakes that are too many to finish in time,
    /// to begin them all again would keep that so. Callers do not count, since anyone can call.
    pub(super) fn allowance_for_dials(&self) -> Duration {
        let dials = self.dials().filter(|link| !link.is_stripe).count();
        MAX_ALLOWANCE_FOR_DIALS.min(ALLOWANCE_PER_DIAL * dials.saturating_sub(FEW_DIALS) as u32)
    }

    fn dials(&self) -> impl Iterator<Item = &Link> {
        let opening = self.opening.iter().map(|&(key, _)| &self.links[key]);
        opening.filter(|link| link.was_dialled())
    }

    pub(super) fn abandon_slow_handshakes(&mut self, allowance: Duration, now: Duration) {
        while let Some(&(key, began)) = self.opening.front()
            && began + HANDSHAKE_TIMEOUT + allowance <= now
        {
            self.close(key, &ErrorKind::TimedOut.into(), now);
        }
    }

    pub(super) fn failed_to_open(
        &mut self,
        key: LinkKey,
        stage: Stage,
        why: &io::Error,
        now: Duration,
    ) {
        self.opening.retain(|&(other, _)| other != key);
        let distrusted = matches!(
            why.kind(),
            ErrorKind::InvalidData | ErrorKind::PermissionDenied
        );
        let Stage::Dialling(id) = stage else {
            self.counters.refused += u64::from(distrusted);
            return;
        };
        let peer = self.peers.entry(id).or_default();
        if distrusted && !mem::replace(&mut peer.impersonated, true) {
            warn!(peer = %id, %why, "TLS failed; check the peer's address, and both ends' credentials");
        }
        peer.dialling = false;
        peer.back_off(now);
    }
}
