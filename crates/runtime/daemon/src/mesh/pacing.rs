//! Spreads out the packets for a peer whose path has lost some.
//!
//! All servers send their batches at one moment, and a link with a short buffer drops most of such a burst, however
//! little it is used. See `journal/short-buffers.md`.

use std::{
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

/// Just under the usual time between a leader's batches.
const SPREAD_OVER: Duration = Duration::from_millis(30);
/// The kernel too lets two packets out together.
const LEAST_BURST_BYTES: usize = 2800;

/// Has the kernel spread a connection's packets over its round trip. It lasts as long as the connection. Any ceiling on the rate turns pacing on, with no privilege or queueing discipline, and
/// TCP then paces by its own window. So the ceiling is one that no link reaches. A kernel that refuses only goes on as it was.
#[expect(unsafe_code, reason = "neither socket2 nor rustix sets this option")]
pub fn turn_on(socket: impl AsFd) {
    let (fd, ceiling) = (socket.as_fd().as_raw_fd(), libc::c_ulong::MAX - 1);
    let (from, length) = ((&raw const ceiling).cast(), size_of_val(&ceiling) as _);
    // SAFETY: the socket is open, and the kernel reads `length` bytes, which `ceiling` has.
    unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, from, length) };
}

/// The pace of a stream that has many connections, each of which would let its first packets out at once.
///
/// It knows no rate, so it can never hold a stream back for long: whatever is waiting goes within [`SPREAD_OVER`].
#[derive(Default)]
pub struct Spread {
    /// All that was waiting when a frame last came, or more if an earlier burst is still leaving.
    burst: usize,
    allowed: usize,
    at: Duration,
}

impl Spread {
    /// Call it before taking in new frames.
    pub fn advance(&mut self, waiting: usize, now: Duration) {
        let step = now.saturating_sub(std::mem::replace(&mut self.at, now));
        let earned = self.burst as f64 * step.div_duration_f64(SPREAD_OVER);
        (self.burst, self.allowed) = match waiting {
            0 => (0, LEAST_BURST_BYTES),
            _ => (
                self.burst,
                self.allowed.min(LEAST_BURST_BYTES) + earned as usize,
            ),
        };
    }

    /// How many of the bytes that are `waiting` may go now.
    pub fn allows(&mut self, waiting: usize) -> usize {
        self.burst = self.burst.max(waiting);
        match self.allowed >= waiting.min(LEAST_BURST_BYTES) {
            true => self.allowed.min(waiting),
            false => 0,
        }
    }

    pub fn spend(&mut self, bytes: usize) {
        self.allowed = self.allowed.saturating_sub(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_frame_goes_at_once_and_a_burst_of_any_size_goes_evenly_and_soon() {
        let turns = |mut waiting: usize| {
            let (mut spread, mut sent) = (Spread::default(), Vec::new());
            spread.advance(0, Duration::ZERO);
            while waiting > 0 {
                let bytes = spread.allows(waiting);
                spread.spend(bytes);
                sent.push(bytes);
                waiting -= bytes;
                spread.advance(waiting, SPREAD_OVER / 15 * sent.len() as u32);
            }
            sent
        };
        assert_eq!(turns(2_000), [2_000]);
        for burst in [15_000, 300_000, 30_000_000] {
            let (sent, most) = (turns(burst), burst / 15 + LEAST_BURST_BYTES);
            assert!(
                sent.len() <= 16 && sent.iter().all(|it| *it <= most),
                "{sent:?}"
            );
        }
    }
}
