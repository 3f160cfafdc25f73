//! Whether the kernel refuses every reply to vehicles, as it does when the machine has lost its route to them.
//!
//! Some addresses cannot be answered even by a working server. So one reply that leaves clears its address family, and
//! excuses one address in the other, which may be unused. Refused replies to strangers never count.
//!
//! Once routes have left, no vehicle comes to show that the fault is over.
//! So the last refused reply is offered again. To its vehicle that is only a late datagram.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use wire::Kind;

/// A route that is being replaced is missing for less than this.
pub const LASTING: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_millis(500);
/// The fault may be with only that one address. Then only routes can bring the vehicles that show it.
const BELIEVED_FOR: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
    pub bytes: Vec<u8>,
}

/// What became of one batch's replies in one address family.
#[derive(Default)]
pub struct Outcome {
    pub has_any_left: bool,
    pub refused: Option<Reply>,
}

/// Of one address family.
#[derive(Default)]
pub struct Refusals(Option<Run>);

struct Run {
    first_at: Duration,
    last_at: Duration,
    last: Reply,
    retry_at: Duration,
    has_several_addresses: bool,
    has_other_family_left: bool,
}

/// Whether its refusal counts. Anyone can ask for the other kinds of reply, or send from port 0, which cannot be answered.
pub fn is_to_a_vehicle(to: SocketAddr, reply: &[u8]) -> bool {
    to.port() != 0 && matches!(Kind::of(reply), Ok(Kind::Ack | Kind::Mail | Kind::Welcome))
}

/// The index of its family: IPv4, and then IPv6.
pub fn family_of(address: SocketAddr) -> usize {
    address.ip().to_canonical().is_ipv6().into()
}

impl Refusals {
    pub fn note(&mut self, outcome: Outcome, now: Duration) {
        if outcome.has_any_left {
            self.0 = None;
        } else if let Some(last) = outcome.refused {
            let run = self.0.as_ref();
            self.0 = Some(Run {
                first_at: run.map_or(now, |it| it.first_at),
                last_at: now,
                retry_at: now + RETRY_EVERY,
                has_several_addresses: run
                    .is_some_and(|it| it.has_several_addresses || it.last.to.ip() != last.to.ip()),
                has_other_family_left: run.is_some_and(|it| it.has_other_family_left),
                last,
            });
        }
    }

    /// Call it after [`Self::note`], if a reply of any family has left.
    pub fn note_that_any_left(&mut self) {
        if let Some(run) = &mut self.0 {
            run.has_other_family_left = true;
        }
    }

    /// `send` says whether the kernel took the reply.
    pub fn retry(&mut self, now: Duration, send: impl FnOnce(&Reply) -> bool) {
        let Some(run) = self.0.as_mut().filter(|it| now >= it.retry_at) else {
            return;
        };
        run.retry_at = now + RETRY_EVERY;
        if now >= run.last_at + BELIEVED_FOR || send(&run.last) {
            self.0 = None;
        }
    }

    pub fn are_total(&self) -> bool {
        self.0.as_ref().is_some_and(|it| {
            it.last_at >= it.first_at + LASTING
                && (it.has_several_addresses || !it.has_other_family_left)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a step: `x` is a batch that is wholly refused, `m` one that partly leaves, and `o` a step in which
    /// the kernel would take a retry. `y` is like `x`, to another address, and at `f` a reply of the other family leaves.
    /// Returns an `X` for each step after which it cannot reply.
    fn verdicts(step: Duration, steps: &str) -> String {
        let mut refusals = Refusals::default();
        let judge = |(nth, what)| {
            let reply = Reply {
                to: ([127, 0, 0, 1 + u8::from(what == 'y')], 9).into(),
                from: None,
                bytes: Vec::new(),
            };
            let outcome = Outcome {
                has_any_left: what == 'm',
                refused: matches!(what, 'x' | 'y' | 'm').then_some(reply),
            };
            refusals.note(outcome, step * nth);
            if what == 'f' {
                refusals.note_that_any_left();
            }
            refusals.retry(step * nth, |_| what == 'o');
            if refusals.are_total() { 'X' } else { '.' }
        };
        (0..).zip(steps.chars()).map(judge).collect()
    }

    #[test]
    fn refusals_count_only_if_they_last_and_no_reply_leaves() {
        assert_eq!(verdicts(LASTING / 2, "xxmxxmmmxxxxm"), "..........XX.");
        assert_eq!(verdicts(RETRY_EVERY, "x....o"), "......");
    }

    #[test]
    fn while_the_other_family_is_served_it_takes_more_than_one_address() {
        assert_eq!(verdicts(LASTING, "xfxxfxyfxm"), "......XXX.");
        assert_eq!(verdicts(LASTING, "xxfx"), ".X..");
    }

    #[test]
    fn with_no_vehicles_the_fault_ends_when_a_retry_leaves_or_is_too_old_to_believe() {
        assert_eq!(verdicts(RETRY_EVERY, "xx....o."), ".XXXXX..");
        assert_eq!(verdicts(BELIEVED_FOR / 3, "xx...."), ".XXX..");
    }
}
