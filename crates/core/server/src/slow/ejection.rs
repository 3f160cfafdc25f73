//! When a server that its neighbours find slow leaves the routes, and when it comes back.
//!
//! ```text
//! in service ──suspected──▶ out ──clear for a while──▶ on trial ──still clear──▶ in service
//!                            ▲──────────suspected───────────┘
//! ```
//!
//! Once it is out it sends very little, and a narrow link then looks as good as any. So on trial it
//! pads its output up to what it used to need, and no further, while no vehicle depends on it.

use std::time::Duration;

use crate::{Slowness, context::Context};

/// It must be clear for this long before a trial. Each relapse doubles that, up to the limit.
const MIN_WAIT: Duration = Duration::from_secs(5);
const MAX_WAIT: Duration = Duration::from_secs(320);
/// To fall slow this soon after coming back is a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
const TRIAL: Duration = Duration::from_secs(3);
/// Each failed trial asks for this share of the last, in case the server was ejected at a peak.
const NEXT_TRIAL_SHARE: f32 = 0.95;

/// What its neighbours say of a server.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// At most one suspects it, which may be the fault of their link.
    Clear,
    /// Too few to eject it, and too many to let it back.
    Doubted,
    Slow(Slowness),
}

pub(super) struct Ejection {
    out: Option<Out>,
    /// When it last came back, and the wait that it had been given.
    returned: Option<(Duration, Duration)>,
    /// All that it had sent by the last tick, with that tick's padding.
    padded_to: u64,
}

struct Out {
    cause: Slowness,
    wait: Duration,
    clear_since: Duration,
    is_on_trial: bool,
    /// How much of its usual output a trial asks for.
    share: f32,
}

impl Ejection {
    pub fn new() -> Self {
        Self {
            out: None,
            returned: None,
            padded_to: 0,
        }
    }

    pub fn cause(&self) -> Option<Slowness> {
        self.out.as_ref().map(|out| out.cause)
    }

    pub fn move_blame(&mut self, from: Slowness, to: Slowness) {
        if let Some(out) = self.out.as_mut().filter(|it| it.cause == from) {
            out.cause = to;
        }
    }

    pub fn follow(&mut self, standing: Standing, now: Duration) {
        match (&mut self.out, standing) {
            (None, Standing::Slow(cause)) => {
                let relapse = self.returned.filter(|(at, _)| now < *at + RELAPSE_WITHIN);
                let wait = relapse.map_or(MIN_WAIT, |(_, wait)| MAX_WAIT.min(2 * wait));
                self.out = Some(Out {
                    cause,
                    wait,
                    clear_since: now,
                    is_on_trial: false,
                    share: 1.0,
                });
            }
            (None, _) => {}
            (Some(out), Standing::Clear) if now >= out.clear_since + out.wait + TRIAL => {
                self.returned = Some((now, out.wait));
                self.out = None;
            }
            (Some(out), Standing::Clear) => out.is_on_trial = now >= out.clear_since + out.wait,
            (Some(out), _) => {
                out.clear_since = now;
                self.fail_any_trial(now);
            }
        }
    }

    pub fn fail_any_trial(&mut self, now: Duration) {
        if let Some(out) = self.out.as_mut().filter(|it| it.is_on_trial) {
            (out.clear_since, out.is_on_trial) = (now, false);
            out.share *= NEXT_TRIAL_SHARE;
        }
    }

    /// Returns how many bytes of padding to send, given all that it has `sent`.
    pub fn tick(&mut self, sent: u64, usual_per_s: f32, cx: &Context) -> usize {
        let due = match &self.out {
            Some(out)
                if out.is_on_trial
                    && out.cause == Slowness::Network
                    && !cx.congestion.is_severe() =>
            {
                out.share * usual_per_s * replication::TICK.as_secs_f32()
            }
            _ => 0.0,
        };
        let padding = (due as u64).saturating_sub(sent.saturating_sub(self.padded_to));
        self.padded_to = sent + padding;
        padding as usize
    }
}
