//! One direction of one relayed connection: bytes in flight, each held until it is due.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    net::Shutdown,
    time::Instant,
};

use mio::net::TcpStream;

use super::Uplink;

/// Stands for TCP's window. When it is full we stop reading, and the sender's own socket fills.
/// At 35 ms one way it lets 120 MB/s through.
const WINDOW_BYTES: usize = 4 << 20;
/// A narrow uplink takes this much at a time, so that a long write arrives bit by bit.
const NARROW_CHUNK_BYTES: usize = 4 * SEGMENT_BYTES;
/// TCP's payload in a packet of 1,500 bytes, and the headers before it.
const SEGMENT_BYTES: usize = 1448;
const HEADER_BYTES: usize = 52;

#[derive(Default)]
pub struct Pipe {
    /// An empty chunk is the end of the stream, which travels no faster than the bytes before it.
    in_flight: VecDeque<(Instant, Vec<u8>)>,
    bytes_in_flight: usize,
    /// Readiness comes as edges, so it is remembered while the window is full.
    readable: bool,
    hung_up: bool,
    /// When the sender's full uplink will have room.
    blocked_until: Option<Instant>,
    source_ended: bool,
    finished: bool,
}

impl Pipe {
    pub fn on_readable(&mut self, hung_up: bool) {
        self.readable = true;
        self.hung_up |= hung_up;
    }

    /// Takes what `source` has sent, to be delivered at `due`, or later if its `uplink` is slow.
    pub fn fill(
        &mut self,
        mut source: &TcpStream,
        uplink: Option<&Uplink>,
        due: Instant,
        buffer: &mut [u8],
    ) {
        let buffer = if uplink.is_some_and(Uplink::is_narrow) {
            &mut buffer[..NARROW_CHUNK_BYTES]
        } else {
            buffer
        };
        while self.has_room_and_input() {
            self.blocked_until = uplink
                .and_then(Uplink::full_for)
                .map(|wait| Instant::now() + wait);
            if self.blocked_until.is_some() {
                return;
            }
            let read = match source.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return self.readable = false;
                }
                outcome => outcome.unwrap_or(0),
            };
            let on_the_wire = read + HEADER_BYTES * read.div_ceil(SEGMENT_BYTES);
            let due = uplink.map_or(due, |uplink| due + uplink.send(on_the_wire));
            self.in_flight.push_back((due, buffer[..read].to_vec()));
            self.bytes_in_flight += read;
            self.source_ended = read == 0;
            // A short read emptied the socket, which saves the call that would say so.
            self.readable = read == buffer.len() || self.hung_up;
        }
    }

    /// Delivers what is due, and returns when there will be more to do. `None` waits on the sockets.
    pub fn drain(&mut self, sink: &TcpStream, now: Instant) -> Option<Instant> {
        if self.deliver(sink, now).is_err() {
            // The far end is gone. The other pipe carries that news back, after the same delay.
            *self = Self {
                source_ended: true,
                finished: true,
                ..Self::default()
            };
        }
        let next_read = self
            .has_room_and_input()
            .then(|| self.blocked_until.unwrap_or(now));
        let next_write = self
            .in_flight
            .front()
            .map(|&(due, _)| due)
            .filter(|&due| due > now);
        next_read.into_iter().chain(next_write).min()
    }

    fn deliver(&mut self, mut sink: &TcpStream, now: Instant) -> io::Result<()> {
        while let Some((_, chunk)) = self.in_flight.front_mut().filter(|(due, _)| *due <= now) {
            if chunk.is_empty() {
                self.finished = true;
                sink.shutdown(Shutdown::Write)?;
            } else {
                let written = match sink.write(chunk) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    outcome => outcome?,
                };
                self.bytes_in_flight -= written;
                chunk.drain(..written);
            }
            if chunk.is_empty() {
                self.in_flight.pop_front();
            }
        }
        Ok(())
    }

    /// What was in flight during a cut was lost, and its retransmission takes the trip again.
    pub fn resend(&mut self, arrival: Instant) {
        self.in_flight
            .iter_mut()
            .for_each(|(due, _)| *due = arrival);
    }

    fn has_room_and_input(&self) -> bool {
        self.readable && !self.source_ended && self.bytes_in_flight < WINDOW_BYTES
    }

    pub fn source_ended(&self) -> bool {
        self.source_ended
    }

    pub fn finished(&self) -> bool {
        self.finished
    }
}
