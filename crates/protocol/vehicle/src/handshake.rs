//! When a vehicle handshakes, and how it sees one through.
//!
//! A handshake costs the group as much as dozens of reports, and the hint that asks for one is not
//! authenticated. So handshakes are spaced out, and silence alone never causes one.

use core::{borrow::Borrow, time::Duration};

use rand::CryptoRng;
use wire::{Buffer, Cookie, Initiator, Secret, Tag};

use crate::{
    Path, Sent, Transmit,
    collections::{Boxed, boxed},
    paths::Steering,
    timing::{Backoff, RoundTrip},
};

/// The least time from one handshake to the next. It grows while they get no report saved.
const SPACING: Duration = Duration::from_millis(500);

pub(crate) struct Handshakes {
    pending: Option<Boxed<Pending>>,
    not_before: Duration,
    fruitless: Backoff,
}

struct Pending {
    /// When the next hello is due.
    due: Duration,
    /// Made when the first hello is sent, so a handshake that is called off costs no curve work.
    initiator: Option<Boxed<Initiator>>,
    /// When the initiator was made. No welcome that opens is older.
    began: Duration,
    /// That of the last hello, or of the cookie that the next answers. A cookie is good only for the port that it came to.
    path: Path,
    /// Hellos since a server last answered.
    silence: Backoff,
    refusals: Backoff,
    /// The next hello answers a cookie, and is no retry.
    answers_cookie: bool,
    /// Each retry may be followed by one such answer, so forged cookies cannot cause a flood.
    may_answer_cookie: bool,
    /// Only one Busy counts for each hello, or replaying it would put the next off for ever.
    may_heed_busy: bool,
    /// The packet that drew a hint, if that is the only reason for this handshake.
    hinted: Option<u16>,
}

impl Handshakes {
    pub fn new() -> Self {
        Self {
            pending: None,
            not_before: Duration::ZERO,
            fruitless: Backoff::NONE,
        }
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.pending.as_ref().map(|pending| pending.due)
    }

    /// Asks for a handshake no sooner than `at`, or joins the one that is pending.
    pub fn request(&mut self, at: Duration) {
        self.pend(at, None).hinted = None;
    }

    /// The same, on the word of a hint about the packet with this number.
    pub fn request_on_hint(&mut self, at: Duration, packet_number: u16) {
        self.pend(at, Some(packet_number));
    }

    fn pend(&mut self, at: Duration, hinted: Option<u16>) -> &mut Pending {
        self.pending.get_or_insert_with(|| {
            boxed(Pending {
                due: at.max(self.not_before),
                initiator: None,
                began: Duration::ZERO,
                path: Path::HOME,
                silence: Backoff::NONE,
                refusals: Backoff::NONE,
                answers_cookie: false,
                may_answer_cookie: false,
                may_heed_busy: false,
                hinted,
            })
        })
    }

    /// An ack for the hinted packet, or a later one, shows that the hint was false or is out of date.
    pub fn key_worked(&mut self, packet_number: u16) {
        self.pending
            .take_if(|pending| pending.hinted.is_some_and(|hinted| hinted <= packet_number));
    }

    /// Cuts short a wait that silence earned, but not one that a server asked for.
    pub fn link_is_back(&mut self) {
        if let Some(pending) = self
            .pending
            .as_mut()
            .filter(|pending| pending.silence != Backoff::NONE)
        {
            (pending.due, pending.silence) = (Duration::ZERO, Backoff::NONE);
        }
    }

    pub fn is_out_of_coverage(&self) -> bool {
        self.pending
            .as_ref()
            .is_some_and(|it| it.silence.is_out_of_coverage())
    }

    pub fn reports_saved(&mut self) {
        self.fruitless = Backoff::NONE;
    }

    /// Writes a hello if one is due. `initiate` is given a new ephemeral key.
    pub fn poll_hello(
        &mut self,
        initiate: impl FnOnce(Secret) -> Option<Initiator>,
        round_trip: RoundTrip,
        steering: &mut Steering,
        now: Duration,
        rng: &mut impl CryptoRng,
        out: &mut Buffer,
    ) -> Option<Transmit> {
        let pending = self.pending.as_mut().filter(|pending| pending.due <= now)?;
        let wait = pending.silence.wait_in_silence(round_trip.timeout(), rng);
        // A hello carries no reports, and while acks come late everything waits for it. So it may go twice in a round trip.
        pending.due = now
            + wait
                .max(round_trip.slow())
                .max(round_trip.least_wait(rng) / 2);
        pending.may_answer_cookie = !core::mem::take(&mut pending.answers_cookie);
        pending.may_heed_busy = true;
        if pending.silence == Backoff::NONE {
            // A thief's address may always answer, if only with Busy, and only a hello can learn of the next key.
            steering.try_home();
        }
        if pending.may_answer_cookie {
            let retries =
                (pending.silence.count()).wrapping_add(pending.refusals.beyond_an_election());
            pending.path = steering.path(retries, now, rng);
            pending.silence.fail();
        }
        if pending.initiator.is_none() {
            pending.initiator = initiate(Secret::random(rng)).map(boxed);
            pending.began = now;
        }
        Some(Transmit {
            len: pending.initiator.as_ref()?.hello.write(out),
            sent: Sent::Hello,
            path: pending.path,
        })
    }

    pub fn began(&self) -> Duration {
        self.pending.as_ref().map_or(Duration::ZERO, |it| it.began)
    }

    /// The path that an answer has most likely come by.
    pub fn path(&self) -> Path {
        self.pending.as_ref().map_or(Path::HOME, |it| it.path)
    }

    /// The handshake that awaits a welcome, if any does.
    pub fn initiator(&self) -> Option<&Initiator> {
        self.pending
            .as_ref()?
            .initiator
            .as_ref()
            .map(Borrow::borrow)
    }

    /// Says whether the cookie was for this handshake.
    pub fn on_cookie(&mut self, echo: Tag, cookie: Cookie, path: Path, now: Duration) -> bool {
        let Some(pending) = &mut self.pending else {
            return false;
        };
        let Some(initiator) = pending
            .initiator
            .as_mut()
            .filter(|it| it.hello.tag() == echo)
        else {
            return false;
        };
        initiator.hello.cookie = cookie;
        if core::mem::take(&mut pending.may_answer_cookie) {
            (pending.due, pending.answers_cookie, pending.path) = (now, true, path);
        }
        true
    }

    /// Starts over at once, because the hello was sealed to a key that has been replaced.
    pub fn on_new_key(&mut self, now: Duration) {
        if let Some(pending) = &mut self.pending {
            (pending.due, pending.initiator) = (now, None);
        }
    }

    /// The handshake is kept. Anyone can replay a hello to a server that is in trouble, so its Busy must
    /// not stop another server's welcome from opening.
    pub fn refused(&mut self, retry_ms: u16, now: Duration, rng: &mut impl CryptoRng) {
        if let Some(pending) = &mut self.pending
            && core::mem::take(&mut pending.may_heed_busy)
        {
            pending.refusals.add(core::mem::take(&mut pending.silence));
            pending.due = now + pending.refusals.wait_when_busy(retry_ms, rng);
        }
    }

    /// Erases the ephemeral key, so that no other welcome opens.
    pub fn succeeded(&mut self, now: Duration, rng: &mut impl CryptoRng) {
        self.pending = None;
        self.not_before = now + self.fruitless.wait(SPACING, rng);
        self.fruitless.fail();
    }
}
