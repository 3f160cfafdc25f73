//! Who goes first once fresh reports have had to be refused for a while: whoever has waited.
//!
//! A vehicle that has just been served is the cheapest to refuse, since it comes back with several reports in one packet.
//! One that seldom reports would only send the same packet again. And one that has waited as it was told must not be sent
//! round again, or chance would keep a few waiting for as long as the overload lasts.
//!
//! It goes by what this server has seen, so a vehicle gains nothing by what it says of itself, or by coming back early.

use std::time::Duration;

use wire::SessionId;

use super::waitlist::{MAX_FRESH_WAIT, RETURNS_WITHIN};

/// Turns begin once refusals have gone on for this long with no lull. A surge of backlogs causes only shorter bouts, and
/// its victims are better asked straight back.
const BEGIN_AFTER: Duration = Duration::from_millis(1500);
const LULL: Duration = Duration::from_millis(200);
/// A session that was served within this has had its turn.
const ROUND: Duration = Duration::from_secs(2);
/// A turn is for this many packets. A vehicle that was refused sends one, and the rest once that is acknowledged.
const PACKETS_A_TURN: u8 = 4;
/// Each must come within this of the last.
const PAUSE_IN_A_TURN: Duration = Duration::from_millis(700);
/// Times are kept in these, and wrap after 70 minutes.
const TICK: Duration = Duration::from_millis(64);
/// 6 MiB, for the few hundred thousand sessions that are waiting or were just served. One that is pushed out counts as new.
const MARK_BITS: u32 = 20;

/// The last goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Claim {
    /// It has just had its turn, or has come back early.
    #[default]
    None,
    /// It has not been heard from lately.
    New,
    /// It was refused, and has waited.
    Waited,
}

#[derive(Default)]
pub(crate) struct Turns {
    run: Option<Run>,
    /// By a hash of the session. It is empty outside a run.
    marks: Vec<Mark>,
}

/// A span in which some vehicle that was refused has always been yet to come back.
#[derive(Clone, Copy)]
struct Run {
    /// The first refusal since a lull, and the last.
    since: Duration,
    refused_at: Duration,
    until: Duration,
    has_turns: bool,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    /// More bits of the hash, and never 0.
    check: u8,
    /// When it was last served, or else from when it may come back.
    tick: u16,
    /// That of its turn.
    claim: Claim,
    packets_served: u8,
}

impl Turns {
    /// `None` unless vehicles are taking turns.
    pub fn claim_of(&self, session: SessionId, now: Duration) -> Option<Claim> {
        self.have_begun(now).then(|| self.turn_of(session, now).0)
    }

    pub fn on_served(&mut self, session: SessionId, now: Duration) {
        self.forget_if_over(now);
        if self.run.is_some() {
            let (claim, packets_served) = self.turn_of(session, now);
            self.mark(session, now, claim, packets_served + 1);
        }
    }

    /// A fresh packet has been refused. Takes its place in a waitlist, and returns how long its vehicle should wait.
    pub fn on_refused(&mut self, session: SessionId, place: Duration, now: Duration) -> Duration {
        self.forget_if_over(now);
        // Any sooner, and it would have little more to bring.
        let least = ROUND / 2 * self.have_begun(now).into();
        let wait = place.clamp(least, MAX_FRESH_WAIT);
        let bout = self.run.filter(|it| now <= it.refused_at + LULL);
        let since = bout.map_or(now, |it| it.since);
        self.run = Some(Run {
            since,
            refused_at: now,
            until: (self.run.map_or(now, |it| it.until)).max(now + wait + RETURNS_WITHIN),
            has_turns: self.have_begun(now) || now >= since + BEGIN_AFTER,
        });
        self.marks.resize(1 << MARK_BITS, Mark::default());
        self.mark(session, now + wait, Claim::Waited, 0);
        wait
    }

    pub fn refused_at(&self) -> Option<Duration> {
        self.run.map(|it| it.refused_at)
    }

    fn have_begun(&self, now: Duration) -> bool {
        self.run.is_some_and(|it| it.has_turns && now < it.until)
    }

    fn forget_if_over(&mut self, now: Duration) {
        if self.run.is_some_and(|it| now >= it.until) {
            *self = Self::default();
        }
    }

    /// The turn that its next packet belongs to, and how many packets that has had.
    fn turn_of(&self, session: SessionId, now: Duration) -> (Claim, u8) {
        let (place, check) = hash(session);
        let Some(mark) = self.marks.get(place).filter(|it| it.check == check) else {
            return (Claim::New, 0);
        };
        let ago = TICK * tick_at(now).wrapping_sub(mark.tick).into();
        let is_early = mark.tick.wrapping_sub(tick_at(now)) <= tick_at(MAX_FRESH_WAIT) + 1;
        match mark.packets_served {
            0 if is_early && !ago.is_zero() => (Claim::None, 0),
            0 => (Claim::Waited, 0),
            _ if ago >= ROUND => (Claim::New, 0),
            served if served < PACKETS_A_TURN && ago <= PAUSE_IN_A_TURN => (mark.claim, served),
            _ => (Claim::None, 0),
        }
    }

    fn mark(&mut self, session: SessionId, at: Duration, claim: Claim, packets_served: u8) {
        let ((place, check), tick) = (hash(session), tick_at(at));
        self.marks[place] = Mark {
            check,
            tick,
            claim,
            packets_served,
        };
    }
}

fn tick_at(time: Duration) -> u16 {
    (time.as_millis() / TICK.as_millis()) as u16
}

/// A shard's sessions share their low bits, so all must be mixed.
fn hash(session: SessionId) -> (usize, u8) {
    let mixed = session.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - MARK_BITS - u8::BITS);
    ((mixed >> u8::BITS) as usize, (mixed as u8).max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VAN: SessionId = SessionId(1);

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// Others have been refused from the start until 2 s, and told to stay away until 8 s.
    fn begun() -> Turns {
        let mut turns = Turns::default();
        for at in (0..=2000).step_by(100) {
            turns.on_refused(SessionId(2), MAX_FRESH_WAIT, ms(at));
        }
        turns
    }

    #[test]
    fn a_vehicle_that_waits_as_it_was_told_gets_one_short_turn_and_one_that_does_not_gets_none() {
        let mut turns = begun();
        assert_eq!(turns.on_refused(VAN, ms(2000), ms(2000)), ms(2000));
        assert_eq!(turns.claim_of(VAN, ms(3800)), Some(Claim::None));

        let claims = [4000, 4300, 4300, 4300, 4300, 6400].map(|at| {
            let claim = turns.claim_of(VAN, ms(at)).unwrap();
            turns.on_served(VAN, ms(at));
            claim
        });

        assert_eq!(claims[..4], [Claim::Waited; 4]);
        assert_eq!(claims[4..], [Claim::None, Claim::New]);
    }

    #[test]
    #[should_panic = "it has waited"]
    fn known_issue_3720_replays_do_not_put_a_vehicles_turn_off() {
        let mut turns = begun();
        let due = ms(2000) + turns.on_refused(VAN, ms(3000), ms(2000));

        // A receiver treats a replay as it does any packet of that session.
        for at in (2100..5000).step_by(100) {
            if turns.claim_of(VAN, ms(at)) == Some(Claim::None) {
                turns.on_refused(VAN, ms(3000), ms(at));
            }
        }

        let claim = turns.claim_of(VAN, due);
        assert_eq!(claim, Some(Claim::Waited), "it has waited");
    }

    #[test]
    fn short_bouts_begin_no_turns_and_all_is_forgotten_once_the_last_vehicle_is_due_back() {
        let mut turns = Turns::default();
        for at in (0..10_000).step_by(100).filter(|it| it % 1500 < 1000) {
            assert_eq!(turns.on_refused(VAN, ms(200), ms(at)), ms(200));
            assert_eq!(turns.claim_of(VAN, ms(at)), None);
        }

        let mut turns = begun();
        assert_eq!(turns.claim_of(VAN, ms(9900)), Some(Claim::New));
        turns.on_served(SessionId(4), ms(10_000));
        assert_eq!(turns.claim_of(VAN, ms(10_000)), None);
        assert_eq!(turns.marks.capacity(), 0);
    }
}
