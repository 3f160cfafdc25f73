//! Has the kernel drop malformed datagrams while there is a flood of them, so that they take neither a read nor room
//! in the socket's buffer.
//!
//! The kernel has one count for those and for the datagrams that find no room. So the filter is off at other times, and
//! its drops are taken for junk only if the buffer was never near full. See `journal/junk.md`.

use std::{io, mem, time::Duration};

use udp::{Shape, Socket};

/// At this rate, reading them takes about 1% of a core.
const FLOOD_PER_S: u64 = 10_000;
const JUDGE_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct JunkFilter {
    /// What is kept. Without any, it never filters.
    shapes: Vec<Shape>,
    judged_at: Duration,
    /// Since then.
    malformed_read: u64,
    was_crowded: bool,
    /// While it filters, the kernel's count at that time.
    drops_then: Option<u32>,
    /// In all.
    pub dropped: u64,
}

impl JunkFilter {
    pub fn keeping(shapes: Vec<Shape>) -> Self {
        Self {
            shapes,
            ..Self::default()
        }
    }

    /// `is_crowded` if the read took so many that the buffer may have been full.
    pub fn on_read(&mut self, malformed: u64, is_crowded: bool) {
        self.malformed_read += malformed;
        self.was_crowded |= is_crowded;
    }

    /// Call it after each turn's reads. If the kernel refuses, junk is read as before.
    pub fn judge(&mut self, socket: &Socket, now: Duration) -> io::Result<()> {
        if now < self.judged_at + JUDGE_EVERY || self.shapes.is_empty() {
            return Ok(());
        }
        let passed = now - mem::replace(&mut self.judged_at, now);
        let mut junk = mem::take(&mut self.malformed_read);
        let was_crowded = mem::take(&mut self.was_crowded);
        let is_flood = |junk| junk * 1000 >= FLOOD_PER_S * passed.as_millis() as u64;
        let Some(then) = self.drops_then else {
            if is_flood(junk) {
                let drops = socket.kernel_drops()?;
                socket.keep_only(&self.shapes)?;
                self.drops_then = Some(drops);
            }
            return Ok(());
        };
        let drops = socket.kernel_drops()?;
        junk += u64::from(drops.wrapping_sub(then));
        self.dropped += u64::from(drops.wrapping_sub(then)) * u64::from(!was_crowded);
        self.drops_then = Some(drops);
        if !is_flood(junk) {
            socket.keep_all()?;
            self.drops_then = None;
        }
        Ok(())
    }

    /// The socket's other drops, as far as they have been judged. Like the kernel's count, it wraps.
    pub fn overflowed(&self, socket: &Socket) -> io::Result<u32> {
        let drops = self.drops_then.map_or_else(|| socket.kernel_drops(), Ok)?;
        Ok(drops.wrapping_sub(self.dropped as u32))
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use udp::{Incoming, Options};

    use super::*;

    #[test]
    fn junk_is_kept_out_only_during_a_flood_and_hides_no_overflow() {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        let shape = |first_byte, bytes| Shape { first_byte, bytes };
        let shapes = vec![shape(b'b'..=b'c', 2..=3), shape(b'e'..=b'e', 3..=3)];
        let (mut filter, mut now) = (JunkFilter::keeping(shapes), Duration::ZERO);
        // Returns what got through, and then the counts.
        let mut round = |malformed_read, is_crowded| {
            for datagram in ["b", "bb", "ccc", "cccc", "aa", "dd", "", "end"] {
                (sender.send_to(datagram.as_bytes(), socket.local_addr())).unwrap();
            }
            let (mut incoming, mut read) = (Incoming::new(1500), Vec::new());
            while read.last().is_none_or(|it| it != "end") {
                socket.wait(Duration::from_secs(10)).unwrap();
                socket.receive(&mut incoming).unwrap();
                read.extend(
                    (incoming.iter()).map(|it| String::from_utf8_lossy(it.bytes).into_owned()),
                );
            }
            now += JUDGE_EVERY;
            filter.on_read(malformed_read, is_crowded);
            filter.judge(&socket, now).unwrap();
            (
                read.join(" "),
                filter.dropped,
                filter.overflowed(&socket).unwrap(),
            )
        };
        let (all, few) = ("b bb ccc cccc aa dd  end", "bb ccc end");

        assert_eq!(round(5, false), (all.into(), 0, 0));
        assert_eq!(round(FLOOD_PER_S, false), (all.into(), 0, 0));
        assert_eq!(round(FLOOD_PER_S, true), (few.into(), 0, 5));
        assert_eq!(round(0, false), (few.into(), 5, 5));
        assert_eq!(round(5, false), (all.into(), 5, 5));
    }
}
