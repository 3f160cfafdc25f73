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

pub fn run(socket: &Socket, timing: Timing, shared: &Shared) -> io::Result<()> {
    let (mut incoming, mut outgoing) = (Incoming::new(proxy::PROBE.len()), Outgoing::default());
    let mut servers: HashMap<SocketAddr, Liveness> = HashMap::default();
    while !shared.is_stopping() {
        let known: Vec<_> = shared
            .table()
            .servers()
            .iter()
            .map(|entry| (entry.server.clone(), entry.health))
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
        thread::sleep(timing.probe_every());

        let now = shared.now();
        while socket.receive(&mut incoming)? > 0 {
            for datagram in incoming.iter() {
                if let Some(liveness) = servers.get_mut(&datagram.from)
                    && let Ok(Message::Probe { healthy }) = proxy::parse(datagram.bytes)
                {
                    liveness.on_answer(healthy, now, timing);
                }
            }
        }
        for (server, before) in known {
            let liveness = servers.entry(server.address).or_default();
            let has_replied = shared
                .table()
                .server_at(server.address)
                .is_some_and(|entry| entry.has_replied.swap(false, Ordering::Relaxed));
            if has_replied {
                liveness.on_reply_to_a_vehicle(now, timing);
            }
            let health = liveness.believed(now, timing);
            if health != before {
                tracing::info!(server = server.name, ?health, "routes changed");
                shared.table_mut().set_health(server.address, health);
            }
        }
    }
    Ok(())
}
