//! For how long a server has been sending vehicles away, as they see it.
//!
//! Each gate times only its own refusals. Amid an overload vehicles may meet one gate, then an election, and then another.

use std::time::Duration;

use super::waitlist::RETURNS_WITHIN;

#[derive(Default)]
pub(crate) struct Refusals {
    counted: u64,
    run: Option<Run>,
}

#[derive(Clone, Copy)]
struct Run {
    since: Duration,
    last: Duration,
    /// Without this it is a shard that is down, which is no fault of this server's.
    has_shed: bool,
}

impl Refusals {
    /// Call it each tick, with how many packets have ever been refused, and whether one of our own gates is refusing.
    pub fn note(&mut self, count: u64, is_shedding: bool, now: Duration) {
        if std::mem::replace(&mut self.counted, count) < count {
            let run = self.present(now);
            self.run = Some(Run {
                since: run.map_or(now, |it| it.since),
                last: now,
                has_shed: is_shedding || run.is_some_and(|it| it.has_shed),
            });
        }
    }

    pub fn have_lasted(&self, now: Duration) -> Duration {
        let run = self.present(now).filter(|it| it.has_shed);
        run.map_or(Duration::ZERO, |it| it.last - it.since)
    }

    fn present(&self, now: Duration) -> Option<Run> {
        self.run.filter(|it| now < it.last + RETURNS_WITHIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_election_amid_an_overload_does_not_end_it_and_one_alone_is_none() {
        let lasted = |shedding_at: &[u64], asked_at| {
            let mut refusals = Refusals::default();
            for second in 1..=8 {
                refusals.note(
                    second,
                    shedding_at.contains(&second),
                    Duration::from_secs(second),
                );
            }
            refusals
                .have_lasted(Duration::from_secs(asked_at))
                .as_secs()
        };

        assert_eq!(lasted(&[1, 2, 8], 8), 7);
        assert_eq!(lasted(&[], 8), 0);
        assert_eq!(lasted(&[1, 2, 8], 10), 0);
    }
}
