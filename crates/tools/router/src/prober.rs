//! The thread that asks each server whether it is well, and keeps the table in step with the answers.
//!
//! Probes go to the address that vehicles' datagrams go to, so an answer vouches for that very path.

use std::{io, mem, net::SocketAddr, sync::atomic::Ordering, thread};

use foldhash::HashMap;
use udp::{
    Incoming, Outgoing, Socket,
    proxy::{self, Message},
};

use crate::{
    liveness::{Liveness, Timing},
    shared::Shared,
};

/// `timings` are those of a server's own site, and of other networks.
pub fn run(socket: &Socket, timings: [Timing; 2], shared: &Shared) -> io::Result<()> {
    let (mut incoming, mut outgoing) = (Incoming::new(proxy::PROBE.len()), Outgoing::default());
    let mut servers: HashMap<SocketAddr, [Liveness; 2]> = HashMap::default();
    while !shared.is_stopping() {
        let known: Vec<_> = shared
            .table()
            .servers()
            .iter()
            .map(|entry| (entry.server.clone(), [entry.health, entry.health_afar]))
            .collect();
        let mut earlier = mem::take(&mut servers);
        for (server, _) in &known {
            servers.insert(
                server.address,
                earlier.remove(&server.address).unwrap_or_default(),
            );
            outgoing.push(server.address, None, &[&proxy::PROBE]);
        }
        socket.send(&mut outgoing);
        thread::sleep(timings[0].probe_every());

        let now = shared.now();
        while socket.receive(&mut incoming)? > 0 {
            for datagram in incoming.iter() {
                if let Some(views) = servers.get_mut(&datagram.from)
                    && let Ok(Message::Probe { healthy }) = proxy::parse(datagram.bytes)
                {
                    for (liveness, timing) in views.iter_mut().zip(timings) {
                        liveness.on_answer(healthy, now, timing);
                    }
                }
            }
        }
        for (server, before) in known {
            let views = servers.entry(server.address).or_default();
            let has_replied = shared
                .table()
                .server_at(server.address)
                .is_some_and(|entry| entry.has_replied.swap(false, Ordering::Relaxed));
            let [health, afar] = [0, 1].map(|view| {
                if has_replied {
                    views[view].on_reply_to_a_vehicle(now, timings[view]);
                }
                views[view].believed(now, timings[view])
            });
            if [health, afar] != before {
                tracing::info!(server = server.name, ?health, ?afar, "routes changed");
                shared.table_mut().set_beliefs(server.address, health, afar);
            }
        }
    }
    Ok(())
}
