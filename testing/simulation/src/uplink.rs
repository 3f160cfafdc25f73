//! A server's or a site's way out to the network, which all its frames, copies and datagrams share.

use std::time::Duration;

use rand::Rng;

use crate::event_queue::ms;

/// A datagram that would queue for longer is dropped.
const MAX_DATAGRAM_BACKLOG: Duration = Duration::from_secs(1);
/// Frames wait in sockets too, until their connection is replaced.
const MAX_FRAME_BACKLOG: Duration = Duration::from_secs(4);
/// Linux's least. It doubles each time that the same segment is lost.
const RETRANSMIT_TIMEOUT: Duration = ms(200);
const HEADER_BYTES: usize = 40;

/// The default holds nothing back.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlowNet {
    pub delay: Duration,
    pub bytes_per_s: Option<u32>,
    /// The chance that a packet is lost. A frame is then sent again, and holds up those behind it.
    pub loss: f64,
}

#[derive(Default)]
pub(crate) struct Uplink {
    pub slow: SlowNet,
    /// When all that is queued will have been sent.
    idle_at: Duration,
    /// When the limit on its rate will be lifted, if that is known. Whatever is still queued then leaves at once.
    pub widens_at: Option<Duration>,
}

impl Uplink {
    /// How much later than usual a frame arrives, if it does.
    pub fn send_frame(
        &mut self,
        bytes: usize,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<Duration> {
        let losses = (0..5).take_while(|_| self.loses(rng)).count();
        Some(self.queue_frame(bytes, now)? + RETRANSMIT_TIMEOUT * ((1 << losses) - 1))
    }

    /// The same, on a link that loses nothing.
    pub fn queue_frame(&mut self, bytes: usize, now: Duration) -> Option<Duration> {
        self.queue(bytes, MAX_FRAME_BACKLOG, now)
    }

    /// A connection for copies loses nothing, however long it queues.
    pub fn send_copy(&mut self, bytes: usize, now: Duration) -> Duration {
        let queued = self.queue(bytes, Duration::MAX - now, now);
        queued.expect("it may wait for ever")
    }

    pub fn send_datagram(
        &mut self,
        bytes: usize,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<Duration> {
        self.queue(bytes, MAX_DATAGRAM_BACKLOG, now)
            .filter(|_| !self.loses(rng))
    }

    fn loses(&self, rng: &mut impl Rng) -> bool {
        self.slow.loss > 0.0 && rng.random_bool(self.slow.loss)
    }

    fn queue(&mut self, bytes: usize, max_backlog: Duration, now: Duration) -> Option<Duration> {
        let sending = |rate| Duration::from_secs((HEADER_BYTES + bytes) as u64) / rate;
        (self.idle_at <= now + max_backlog).then(|| {
            self.idle_at =
                self.idle_at.max(now) + self.slow.bytes_per_s.map_or(Duration::ZERO, sending);
            if let Some(widens_at) = self.widens_at.filter(|&at| now <= at) {
                self.idle_at = self.idle_at.min(widens_at);
            }
            self.idle_at - now + self.slow.delay
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_slow_for_just_as_long_as_it_is_narrow() {
        let mut link = Uplink::default();
        (link.slow.bytes_per_s, link.widens_at) = (Some(10_000), Some(ms(2000)));

        assert_eq!(link.queue_frame(9960, ms(0)), Some(ms(1000)));
        assert_eq!(link.queue_frame(400_000, ms(0)), Some(ms(2000)));
        link.slow.bytes_per_s = None;
        assert_eq!(link.queue_frame(100, ms(2001)), Some(ms(0)));
        link.slow.bytes_per_s = Some(1000);
        assert_eq!(link.queue_frame(9960, ms(3000)), Some(ms(10_000)));
    }
}
