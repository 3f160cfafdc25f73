//! The router's end of the control port.

use std::{
    io,
    net::{TcpListener, TcpStream},
    sync::{Arc, Weak, atomic::Ordering},
    thread,
};

use super::{Answer, Command, Lines, Request, ServerStatus, Status, VERSION};
use crate::{shared::Shared, table::Refusal};

/// Each has a thread. Any more are closed at once.
const MAX_CONNECTIONS: usize = 64;

pub fn serve(listener: &TcpListener, shared: &Arc<Shared>) -> io::Result<()> {
    for stream in listener
        .incoming()
        .take_while(|_| !shared.is_stopping())
        .flatten()
    {
        if Arc::weak_count(shared) < MAX_CONNECTIONS {
            let shared = Arc::downgrade(shared);
            thread::Builder::new()
                .name("command".into())
                .spawn(move || converse(stream, &shared))?;
        }
    }
    Ok(())
}

fn converse(stream: TcpStream, shared: &Weak<Shared>) -> io::Result<()> {
    let mut lines = Lines::new(stream)?;
    loop {
        let command = match lines.read() {
            Ok(Request {
                version: VERSION,
                command,
            }) => command,
            // Hanging up here also keeps a web page from smuggling commands in the body of a POST.
            _ => {
                return lines.write(&Answer::Refused(format!(
                    "that is not a command of version {VERSION}"
                )));
            }
        };
        let Some(shared) = shared.upgrade() else {
            return Ok(());
        };
        lines.write(
            &obey(command, &shared).unwrap_or_else(|refusal| Answer::Refused(refusal.to_string())),
        )?;
    }
}

fn obey(command: Command, shared: &Shared) -> Result<Answer, Refusal> {
    match command {
        Command::Status => return Ok(Answer::Status(status(shared))),
        Command::Shift(shift) => shared
            .table_mut()
            .shift(shift, shared.now(), &mut rand::rng())?,
        Command::Restore { over } => shared.table_mut().restore(over, shared.now()),
        Command::AddServer(server) => shared.add_server(server)?,
        Command::RemoveServer(name) => shared.table_mut().remove_server(&name)?,
        Command::SetGeography(geography) => shared.table_mut().set_geography(geography),
        Command::Pin { sources, route } => shared.table_mut().pin(&sources, route.as_ref())?,
    }
    Ok(Answer::Done)
}

/// For `testing/fuzz/`: obeys each of `lines` as a router with no sockets, routing a datagram after each.
#[cfg(fuzzing)]
pub fn obey_offline(lines: &[u8]) {
    let vehicle = ([127, 0, 0, 1], 1).into();
    let shared = Shared::new(vehicle, None, Vec::new(), true);
    for line in lines.split(|&byte| byte == b'\n') {
        serde_json::from_slice::<Answer>(line).ok();
        let Ok(Request { command, .. }) = serde_json::from_slice(line) else {
            continue;
        };
        obey(command, &shared).ok();
        let mut table = shared.table_mut();
        if let Some(newest) = table.servers().last().map(|entry| entry.server.clone()) {
            table.set_health(newest.address, crate::Health::Healthy);
            table.detour(vehicle.ip(), newest.site);
        }
        table.route(vehicle, None, shared.now(), &mut rand::rng());
    }
}

fn status(shared: &Shared) -> Status {
    let counters = *shared.counters();
    let table = shared.table();
    let servers = table.servers().iter().map(|entry| ServerStatus {
        server: entry.server.clone(),
        health: entry.health,
        announced: entry.announced,
        forwarded: entry.forwarded.load(Ordering::Relaxed),
    });
    let shifts = table.shifts(shared.now()).cloned().collect();
    Status {
        address: shared.address,
        bulk_address: shared.bulk_address,
        further: shared.further.clone(),
        servers: servers.collect(),
        shifts,
        counters,
    }
}
