//! How much lateness the network as a whole explains on one link.
//!
//! Where every link loses packets, each is prompt for most of the time and stalls for the rest. At any moment the one that has stalled
//! then stands out from the median, so all are suspected in turn. Over some seconds they are alike, once each is weighed
//! by the frames that it has had the chance to lose. See `journal/bug-3200-lossy-links-hold-elections.md`.

use std::time::Duration;

const FADES_OVER: Duration = Duration::from_secs(10);
/// Among a few dozen stalls, chance seldom gives one link this many times its share.
const STANDS_OUT: f32 = 4.0;
/// Links that carry far fewer frames say little, and one stall of theirs must not excuse seconds of another's.
const MOST_TIMES_THE_FRAMES: f32 = 3.0;

/// Sums that fade. Times are in seconds.
#[derive(Clone, Copy, Default)]
pub(super) struct Stalls {
    frames: f32,
    /// The lag with which each stall began. A link that is always late has only one, and so excuses no other.
    onsets: f32,
    /// All the evidence against the link.
    late: f32,
}

impl Stalls {
    pub fn on_frame(&mut self) {
        self.frames += 1.0;
    }

    pub fn on_onset(&mut self, lag: Duration) {
        self.onsets += lag.as_secs_f32();
    }

    pub fn on_evidence(&mut self, evidence: Duration) {
        self.late += evidence.as_secs_f32();
    }

    pub fn fade(&mut self, elapsed: Duration) {
        let left = (1.0 - elapsed.div_duration_f32(FADES_OVER)).max(0.0);
        for sum in [&mut self.frames, &mut self.onsets, &mut self.late] {
            *sum *= left;
        }
    }

    /// One server that stalls says nothing of the network. So the worst of `links` counts for at most twice the rest.
    pub fn pooled(links: impl Iterator<Item = Self>) -> Self {
        let (mut all, mut worst) = (Self::default(), 0f32);
        for link in links {
            all.frames += link.frames;
            all.onsets += link.onsets;
            worst = worst.max(link.onsets);
        }
        all.onsets = all.onsets.min(3.0 * (all.onsets - worst));
        all
    }

    pub fn stands_out_from(self, others: Self) -> bool {
        let share = (self.frames / others.frames.max(1.0)).min(MOST_TIMES_THE_FRAMES);
        self.late >= STANDS_OUT * share * others.onsets
    }
}
