//! The thread that takes one site's packets from the kernel, and hands back those that arrive, when they do.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, ErrorKind, Read, Write},
    sync::Weak,
    thread,
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, poll};

use super::links::{Journey, Links, Place};

/// The shortest sleep. Waking for each packet would cost more than carrying it, and its sender would pay.
const TICK: Duration = Duration::from_micros(200);
/// How soon an idle carrier notices that the run is over.
const MAX_SLEEP: Duration = Duration::from_millis(200);
/// Keeps a flood from holding up the packets that are due.
const READS_A_TURN: usize = 256;
/// The device's MTU.
const MAX_PACKET_BYTES: usize = 1500;

/// Returns once `links` is dropped.
pub fn carry(mut tunnel: &File, links: &Weak<Links>) -> io::Result<()> {
    // By when they reach their next place, and then in the order sent. It holds what is sent in a delay and a buffer.
    let mut in_flight = BTreeMap::<(Instant, u64), (Journey, Box<[u8]>)>::new();
    let (mut buffer, mut serial) = ([0; MAX_PACKET_BYTES], 0);
    while let Some(links) = links.upgrade() {
        let (now, mut reads) = (Instant::now(), 0);
        while reads < READS_A_TURN {
            let packet = match tunnel.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => &buffer[..outcome?],
            };
            (reads, serial) = (reads + 1, serial + 1);
            if let Some((due, journey)) =
                links.journey(packet).and_then(|it| links.advance(it, now))
            {
                in_flight.insert((due, serial), (journey, packet.into()));
            }
        }
        while let Some(first) = in_flight.first_entry().filter(|it| it.key().0 <= now) {
            let ((due, serial), (journey, packet)) = first.remove_entry();
            if journey.place == Place::Receiver {
                links.note_lag(journey, now - due);
                tunnel.write_all(&packet)?;
            } else if let Some((due, journey)) = links.advance(journey, due) {
                in_flight.insert((due, serial), (journey, packet));
            }
        }
        drop(links);
        if reads == 0 {
            let next = in_flight.keys().next();
            let wait = next.map_or(MAX_SLEEP, |(due, _)| {
                due.saturating_duration_since(Instant::now())
            });
            let wait = wait.clamp(TICK, MAX_SLEEP).try_into().expect("it is short");
            rustix::io::retry_on_intr(|| {
                poll(&mut [PollFd::new(tunnel, PollFlags::IN)], Some(&wait))
            })?;
        } else if reads < READS_A_TURN {
            thread::sleep(TICK);
        }
    }
    Ok(())
}
