//! Notices at once that this machine's server has exited or stands still, by the [beats](Beat) of its loop.
//!
//! A server that stalls again and again must not make its route flap. So the patience for a late beat is twice the
//! longest recent stall, and each false alarm at least doubles it. It is the patience that grows, and not the time out of
//! the routes: servers that are all overloaded would come back one by one, and each get the whole load. Whether a starved
//! server should stay out is for its peers to judge, who can compare it with others.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use daemon::Beat;

use super::{Fitness, own_server::OwnServer};

const MIN_PATIENCE: Duration = Duration::from_millis(50);
/// A longer stall is an outage, and is never waited out.
const MAX_PATIENCE: Duration = Duration::from_millis(1200);
const STALL_REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// After an alarm. The stalls that follow are measured meanwhile, and move no route.
const HOLD_DOWN: Duration = Duration::from_secs(1);
/// Probes judge a server that has sent no beat for this long. It may have come back as a release that sends none.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// The server goes on beating for 10 s after a request.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// While a beat is late, the port is tried this often, since a closed one shows an exit.
const KNOCK_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Unknown,
    Beating { is_healthy: bool },
    Stopped,
}

impl Sign {
    pub fn fitness(self) -> Option<Fitness> {
        match self {
            Self::Unknown => None,
            Self::Beating { is_healthy: true } => Some(Fitness::Healthy),
            Self::Beating { is_healthy: false } => Some(Fitness::Unhealthy),
            Self::Stopped => Some(Fitness::Silent),
        }
    }
}

pub struct Pulse {
    socket: UdpSocket,
    watch: Watch,
    asked_at: Instant,
}

impl Pulse {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            socket: UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?,
            watch: Watch::default(),
            asked_at: Instant::now(),
        })
    }

    pub fn sign(&self) -> Sign {
        self.watch.sign()
    }

    /// Returns after `span`, or as soon as the sign changes.
    pub fn watch_for(&mut self, span: Duration, server: &OwnServer) -> io::Result<()> {
        let port = server.config.listen.vehicles.port();
        self.socket.connect((Ipv4Addr::LOCALHOST, port))?;
        let (request, sign) = (server.request_for_beats(), self.sign());
        let until = Instant::now() + span;
        let mut asks =
            !matches!(sign, Sign::Beating { .. }) || self.asked_at.elapsed() >= ASK_EVERY;
        while self.sign() == sign
            && let left = until.saturating_duration_since(Instant::now())
            && !left.is_zero()
        {
            let (timeout, began) = (self.watch.next_look().min(left), Instant::now());
            let heard = self.listen(asks.then_some(&request), timeout);
            // Time for which this process did not run says nothing of the server, which may have been frozen with it.
            self.watch.now += began.elapsed().min(timeout + KNOCK_EVERY);
            asks = false;
            match heard {
                Ok(beat) => beat.into_iter().for_each(|it| self.watch.on_beat(it)),
                Err(error) => match error.kind() {
                    ErrorKind::WouldBlock => asks = self.watch.should_knock(),
                    ErrorKind::Interrupted => {}
                    ErrorKind::ConnectionRefused => self.watch.on_exit(),
                    // Such as a firewall's refusal. Probes still judge the server.
                    _ => thread::sleep(left),
                },
            }
        }
        Ok(())
    }

    fn listen(&mut self, request: Option<&Vec<u8>>, timeout: Duration) -> io::Result<Option<Beat>> {
        if let Some(request) = request {
            self.asked_at = Instant::now();
            self.socket.send(request)?;
        }
        self.socket.set_read_timeout(Some(timeout))?;
        let mut buffer = [0; 32];
        let length = self.socket.recv(&mut buffer)?;
        Ok(Beat::decode(&buffer[..length]))
    }
}

#[derive(Default)]
struct Watch {
    /// For how long the server has been watched.
    now: Duration,
    /// When the next beat is due, and what the last said.
    promise: Option<(Duration, bool)>,
    held_until: Duration,
    /// The longest recent stall, and when it will be forgotten.
    stall: (Duration, Duration),
}

impl Watch {
    fn on_beat(&mut self, beat: Beat) {
        let late = self.lateness();
        if late > self.patience() {
            self.held_until = self.now + HOLD_DOWN;
        }
        if late <= MAX_PATIENCE && late >= self.longest_stall() / 2 {
            let longest = late.max(self.longest_stall());
            self.stall = (longest, self.now + STALL_REMEMBERED_FOR);
        }
        let due = self.now + Duration::from_millis(beat.next_ms.into());
        self.promise = Some((due, beat.is_healthy));
    }

    fn on_exit(&mut self) {
        if self.promise.take().is_some() {
            self.held_until = self.now + HOLD_DOWN;
        }
    }

    fn sign(&self) -> Sign {
        match self.promise {
            _ if self.now < self.held_until => Sign::Stopped,
            Some((_, is_healthy)) if self.lateness() <= self.patience() => {
                Sign::Beating { is_healthy }
            }
            Some(_) if self.lateness() < GIVE_UP_AFTER => Sign::Stopped,
            _ => Sign::Unknown,
        }
    }

    fn should_knock(&self) -> bool {
        (KNOCK_EVERY..=self.patience()).contains(&self.lateness())
    }

    fn next_look(&self) -> Duration {
        match self.promise {
            Some((due, _)) if self.lateness() <= self.patience() => {
                due.saturating_sub(self.now) + KNOCK_EVERY
            }
            _ => Duration::MAX,
        }
    }

    fn lateness(&self) -> Duration {
        (self.promise).map_or(Duration::ZERO, |(due, _)| self.now.saturating_sub(due))
    }

    fn patience(&self) -> Duration {
        (2 * self.longest_stall()).clamp(MIN_PATIENCE, MAX_PATIENCE)
    }

    fn longest_stall(&self) -> Duration {
        let (longest, until) = self.stall;
        longest * u32::from(self.now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Beat = Beat {
        is_healthy: true,
        next_ms: 20,
    };

    /// A server beats on time for `well_ms`, and then stalls. Returns how far into the stall it lost its route, if it did.
    fn stall(watch: &mut Watch, well_ms: u64, stall_ms: u64) -> Option<u64> {
        for _ in 0..well_ms / 20 {
            watch.on_beat(BEAT);
            watch.now += Duration::from_millis(20);
        }
        let (had_route, mut lost_after) = (watch.sign() != Sign::Stopped, None);
        for ms in 1..=stall_ms {
            watch.now += Duration::from_millis(1);
            lost_after = lost_after.or((had_route && watch.sign() == Sign::Stopped).then_some(ms));
        }
        watch.on_beat(BEAT);
        lost_after
    }

    #[test]
    fn a_pause_is_noticed_as_soon_after_an_outage_or_a_forgotten_stall_as_before() {
        let watch = &mut Watch::default();
        assert_eq!(stall(watch, 2000, 5000), Some(51));
        assert_eq!(stall(watch, 2000, 200), Some(51));
        assert_eq!(stall(watch, 2000, 5000), Some(401));
        assert_eq!(stall(watch, 600_000, 5000), Some(51));
    }

    #[test]
    fn stalls_that_each_just_outlast_the_patience_move_a_route_only_five_times() {
        let watch = &mut Watch::default();
        let mut moves = |ms| stall(watch, 1500, ms).is_some();
        assert_eq!([51, 103, 207, 415, 831].map(&mut moves), [true; 5]);
        assert_eq!([1200, 60, 1200, 831].map(&mut moves), [false; 4]);
    }

    #[test]
    fn an_exit_needs_no_patience_and_a_server_that_sends_no_beats_is_left_to_probes() {
        let watch = &mut Watch::default();
        watch.on_exit();
        assert_eq!(watch.sign(), Sign::Unknown);

        stall(watch, 2000, 600);
        stall(watch, 2000, KNOCK_EVERY.as_millis() as u64);
        assert_eq!(watch.sign(), Sign::Beating { is_healthy: true });
        watch.on_exit();
        assert_eq!(watch.sign(), Sign::Stopped);
        watch.now += HOLD_DOWN;
        assert_eq!(watch.sign(), Sign::Unknown);
    }
}
