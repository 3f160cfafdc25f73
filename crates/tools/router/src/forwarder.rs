//! One forwarding thread. It has a share of the vehicles' address, and a port of its own towards
//! the servers, so a reply comes back to the thread that carried the request.
//!
//! A *front* is a program on this machine that speaks for many vehicles, as the drill does. It writes the
//! PROXY header itself, with its own address as the destination, and gets replies there with theirs on.

use std::{
    collections::BTreeMap,
    io, mem,
    net::{IpAddr, SocketAddr},
    sync::atomic::Ordering,
    thread,
    time::Duration,
};

use mio::{Events, Interest, Poll, Token};
use rand::{SeedableRng, rngs::SmallRng};
use udp::{
    BATCH, Datagram, Incoming, Outgoing, Socket,
    proxy::{self, Header, Message},
};

use crate::{Counters, Site, shared::Shared, table::Table};

/// Anything that an ordinary network would carry. Whether it is too long is for a server to say.
const MAX_DATAGRAM_BYTES: usize = 1500 + proxy::MAX_HEADER_BYTES;
/// Over half a second of a thread's 100,000 datagrams each way.
const MAX_DETOURED: usize = 1 << 17;
/// Under load, a nap this long turns a wake-up for each datagram into one for each batch.
const GATHER: Duration = Duration::from_micros(500);
/// Less than a vehicle's shortest timeout. The kernel's buffer holds a second of a thread's work, and a request
/// that waited so long would only be saved and answered twice.
const MAX_QUEUE_AGE: Duration = Duration::from_millis(150);
/// One batch of requests can hold 64 datagrams in each slot, whose replies may come one by one.
const MAX_REPLY_BATCHES: usize = 64;
/// From this many requests in a batch, several are likely to be for the same server.
const PAD_FROM_REQUESTS: usize = 16;
/// How soon an idle thread notices that the router is stopping.
const LONGEST_SLEEP: Duration = Duration::from_millis(200);

pub struct Forwarder {
    vehicles: Socket,
    servers: Socket,
    poll: Poll,
    incoming: Incoming,
    /// Since when every look at `vehicles` has found requests waiting.
    backed_up_since: Option<Duration>,
    switch: Switch,
}

/// Decides where each datagram goes, and when.
struct Switch {
    listen: SocketAddr,
    /// `None` if every site announces that address.
    announcers: Option<Vec<Site>>,
    to_servers: Outgoing,
    to_vehicles: Outgoing,
    /// By when each is due, then by order of arrival.
    detoured: BTreeMap<(Duration, u64), (Hop, Vec<u8>)>,
    detours_taken: u64,
    rng: SmallRng,
    counters: Counters,
}

#[derive(Clone, Copy)]
enum Hop {
    Server(SocketAddr),
    Vehicle {
        address: SocketAddr,
        from: Option<IpAddr>,
    },
}

impl Forwarder {
    pub fn new(
        mut vehicles: Socket,
        mut servers: Socket,
        announcers: Option<Vec<Site>>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        poll.registry()
            .register(&mut vehicles, Token(0), Interest::READABLE)?;
        poll.registry()
            .register(&mut servers, Token(1), Interest::READABLE)?;
        let switch = Switch {
            listen: vehicles.local_addr(),
            announcers,
            to_servers: Outgoing::default(),
            to_vehicles: Outgoing::default(),
            detoured: BTreeMap::new(),
            detours_taken: 0,
            rng: SmallRng::from_os_rng(),
            counters: Counters::default(),
        };
        Ok(Self {
            vehicles,
            servers,
            poll,
            incoming: Incoming::for_gro(MAX_DATAGRAM_BYTES),
            backed_up_since: None,
            switch,
        })
    }

    pub fn run(mut self, shared: &Shared) -> io::Result<()> {
        let mut events = Events::with_capacity(2);
        while !shared.is_stopping() {
            match self.turn(shared)? {
                BATCH.. => {}
                2.. => thread::sleep(GATHER),
                _ => {
                    let next_due = self
                        .switch
                        .detoured
                        .first_key_value()
                        .map(|((due, _), _)| *due);
                    let sleep =
                        next_due.map_or(LONGEST_SLEEP, |due| due.saturating_sub(shared.now()));
                    match self.poll.poll(&mut events, Some(sleep.min(LONGEST_SLEEP))) {
                        Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                            return Err(error);
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(())
    }

    /// Moves the replies and one batch of requests, and returns the size of the largest batch. Replies go first,
    /// because to drop one wastes all that the group did for it.
    fn turn(&mut self, shared: &Shared) -> io::Result<usize> {
        let mut largest = 0;
        for _ in 0..MAX_REPLY_BATCHES {
            largest = largest.max(self.servers.receive(&mut self.incoming)?);
            self.relay(shared, Switch::on_reply);
            if !self.incoming.is_full() {
                break;
            }
        }

        let requests = self.vehicles.receive(&mut self.incoming)?;
        self.relay(shared, |switch, datagram, table, now| {
            switch.on_request(datagram, requests >= PAD_FROM_REQUESTS, table, now);
        });
        let now = shared.now();
        let since = self.backed_up_since.unwrap_or(now);
        self.backed_up_since = self.incoming.is_full().then_some(since);
        if self
            .backed_up_since
            .take_if(|since| now >= *since + MAX_QUEUE_AGE)
            .is_some()
        {
            self.drop_requests(shared)?;
        }
        Ok(largest.max(requests))
    }

    /// Empties a standing queue. Under a flood that it cannot even drop, it goes back to forwarding after a while.
    fn drop_requests(&mut self, shared: &Shared) -> io::Result<()> {
        let until = shared.now() + MAX_QUEUE_AGE / 2;
        loop {
            self.switch.counters.congested += self.vehicles.receive(&mut self.incoming)? as u64;
            self.count(shared);
            if !self.incoming.is_full() || shared.now() >= until {
                return Ok(());
            }
        }
    }

    /// Routes the batch that was last received, and sends all that is due.
    fn relay(
        &mut self,
        shared: &Shared,
        route: impl Fn(&mut Switch, Datagram<'_>, &Table, Duration),
    ) {
        let (switch, table, now) = (&mut self.switch, shared.table(), shared.now());
        self.incoming
            .iter()
            .for_each(|datagram| route(switch, datagram, &table, now));
        drop(table);
        switch.release_detoured(now);

        let (inward, outward) = (
            self.servers.send(&mut switch.to_servers),
            self.vehicles.send(&mut switch.to_vehicles),
        );
        switch.counters.to_servers += inward.datagrams as u64;
        switch.counters.to_vehicles += outward.datagrams as u64;
        switch.counters.congested += (inward.dropped + outward.dropped) as u64;
        self.count(shared);
    }

    fn count(&mut self, shared: &Shared) {
        let mut counters = mem::take(&mut self.switch.counters);
        if self.is_for_bulk(shared) {
            counters.bulk_congested = mem::take(&mut counters.congested);
        }
        *shared.counters() += counters;
    }

    fn is_for_bulk(&self, shared: &Shared) -> bool {
        shared.bulk_address == Some(self.switch.listen)
    }
}

impl Switch {
    fn on_request(&mut self, datagram: Datagram<'_>, is_busy: bool, table: &Table, now: Duration) {
        if datagram.truncated {
            self.counters.oversized += 1;
            return;
        }
        let (header, payload) = self.ends_of(datagram);
        let announcers = self.announcers.as_deref();
        let Some(entry) = table.route(header.source, announcers, now, &mut self.rng) else {
            self.counters.no_route += 1;
            return;
        };
        entry.forwarded.fetch_add(1, Ordering::Relaxed);
        let detour = table.detour(header.source.ip(), entry.server.site);
        // Datagrams of one size share a trip through the kernel, which parts them again at the server's socket.
        // On a real network the padding would cost more than that saves.
        let mut header = header.encode();
        let should_pad = is_busy && entry.server.address.ip().is_loopback();
        let zeros = if should_pad {
            header.pad(payload, proxy::USUAL_PAYLOAD_BYTES)
        } else {
            &[]
        };
        self.forward(
            Hop::Server(entry.server.address),
            &[&header, zeros, payload],
            detour,
            now,
        );
    }

    fn ends_of<'a>(&self, datagram: Datagram<'a>) -> (Header, &'a [u8]) {
        if datagram.from.ip().is_loopback()
            && let Ok(Message::Relayed { header, payload }) = proxy::parse(datagram.bytes)
        {
            return (header, payload);
        }
        let destination =
            SocketAddr::new(datagram.to.unwrap_or(self.listen.ip()), self.listen.port());
        (
            Header {
                source: datagram.from,
                destination,
            },
            datagram.bytes,
        )
    }

    fn on_reply(&mut self, datagram: Datagram<'_>, table: &Table, now: Duration) {
        match (table.server_at(datagram.from), proxy::parse(datagram.bytes)) {
            _ if datagram.truncated => self.counters.oversized += 1,
            (
                Some(entry),
                Ok(Message::Relayed {
                    header:
                        Header {
                            source,
                            destination,
                        },
                    payload,
                }),
            ) => {
                // Reading first keeps the threads from fighting over its cache line.
                if !entry.has_replied.load(Ordering::Relaxed) {
                    entry.has_replied.store(true, Ordering::Relaxed);
                }
                let is_wildcard = self.listen.ip().is_unspecified();
                let is_ours = source.port() == self.listen.port()
                    && (is_wildcard || source.ip() == self.listen.ip());
                let (hop, bytes) = if is_ours || !source.ip().is_loopback() {
                    (
                        Hop::Vehicle {
                            address: destination,
                            from: is_wildcard.then_some(source.ip()),
                        },
                        payload,
                    )
                } else {
                    (
                        Hop::Vehicle {
                            address: source,
                            from: None,
                        },
                        datagram.bytes,
                    )
                };
                self.forward(
                    hop,
                    &[bytes],
                    table.detour(destination.ip(), entry.server.site),
                    now,
                );
            }
            _ => self.counters.stray += 1,
        }
    }

    fn forward(&mut self, hop: Hop, parts: &[&[u8]], detour: Duration, now: Duration) {
        if detour.is_zero() {
            self.push(hop, parts);
        } else if self.detoured.len() < MAX_DETOURED {
            self.detours_taken += 1;
            self.detoured.insert(
                (now.saturating_add(detour), self.detours_taken),
                (hop, parts.concat()),
            );
        } else {
            self.counters.congested += 1;
        }
    }

    fn release_detoured(&mut self, now: Duration) {
        while let Some(first) = self
            .detoured
            .first_entry()
            .filter(|first| first.key().0 <= now)
        {
            let (hop, bytes) = first.remove();
            self.push(hop, &[&bytes]);
        }
    }

    fn push(&mut self, hop: Hop, parts: &[&[u8]]) {
        match hop {
            Hop::Server(address) => self.to_servers.push(address, None, parts),
            Hop::Vehicle { address, from } => self.to_vehicles.push(address, from, parts),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use udp::Options;

    use super::*;

    /// A forwarder with no servers, so that it counts each request as `no_route` and each reply as `stray`.
    fn with_waiting(requests: usize, replies: usize) -> (Forwarder, Shared) {
        let bind = || Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
        let (vehicles, servers) = (bind(), bind());
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        for (socket, count) in [(&vehicles, requests), (&servers, replies)] {
            (0..count).for_each(|_| _ = sender.send_to(b"x", socket.local_addr()).unwrap());
        }
        let shared = Shared::new(vehicles.local_addr(), None, Vec::new(), true);
        (Forwarder::new(vehicles, servers, None).unwrap(), shared)
    }

    #[test]
    fn waiting_replies_all_go_before_more_requests_are_taken() {
        let (mut forwarder, shared) = with_waiting(200, 200);
        forwarder.turn(&shared).unwrap();

        let counters = *shared.counters();
        assert_eq!((counters.stray, counters.no_route), (200, BATCH as u64));
    }

    #[test]
    fn requests_that_their_vehicles_are_about_to_repeat_are_dropped() {
        let (mut forwarder, shared) = with_waiting(3 * BATCH, 0);
        forwarder.turn(&shared).unwrap();
        assert_eq!(shared.counters().congested, 0);

        thread::sleep(MAX_QUEUE_AGE);
        forwarder.turn(&shared).unwrap();
        assert_eq!(shared.counters().congested, BATCH as u64);
    }
}
