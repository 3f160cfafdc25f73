//! One direction of one relayed connection: bytes in flight, each held until it is due.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    net::Shutdown,
    time::Instant,
};

use mio::net::TcpStream;

/// Stands for TCP's window. When it is full we stop reading, and the sender's own socket fills.
/// At 35 ms one way it lets 120 MB/s through.
const WINDOW_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Pipe {
    /// An empty chunk is the end of the stream, which travels no faster than the bytes before it.
    in_flight: VecDeque<(Instant, Vec<u8>)>,
    bytes_in_flight: usize,
    /// Readiness comes as edges, so it is remembered while the window is full.
    readable: bool,
    hung_up: bool,
    source_ended: bool,
    finished: bool,
}

impl Pipe {
    pub fn on_readable(&mut self, hung_up: bool) {
        self.readable = true;
        self.hung_up |= hung_up;
    }

    /// Takes what `source` has sent, to be delivered at `due`.
    pub fn fill(&mut self, mut source: &TcpStream, due: Instant, buffer: &mut [u8]) {
        while self.has_room_and_input() {
            let read = match source.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.readable = false,
                outcome => outcome.unwrap_or(0),
            };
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
            *self = Self { source_ended: true, finished: true, ..Self::default() };
        }
        if self.has_room_and_input() {
            return Some(now);
        }
        self.in_flight.front().map(|&(due, _)| due).filter(|&due| due > now)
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
        self.in_flight.iter_mut().for_each(|(due, _)| *due = arrival);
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
