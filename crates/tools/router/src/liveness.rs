//! What the routes believe about one server, which follows the truth `converge` late, as BGP would.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Dead, paused, cut off from the router, or not yet heard from.
    #[default]
    Silent,
    /// It answers, and asks for no traffic.
    Unhealthy,
    Healthy,
}

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub converge: Duration,
}

impl Timing {
    /// Ten probes to a convergence time keep the routes within a tenth of it.
    pub fn probe_every(self) -> Duration {
        (self.converge / 10).clamp(Duration::from_millis(20), Duration::from_millis(200))
    }

    /// However fast the routes converge, a lost probe or two is not a death.
    fn patience(self) -> Duration {
        self.probe_every() * 4
    }
}

/// A change counts once it has lasted for `converge`, so a shorter blip moves no vehicle.
#[derive(Debug, Default)]
pub struct Liveness {
    believed: Health,
    answers: Option<Answers>,
}

/// The latest run of like answers.
#[derive(Clone, Copy, Debug)]
struct Answers {
    health: Health,
    first: Duration,
    last: Duration,
}

impl Liveness {
    pub fn on_answer(&mut self, healthy: bool, now: Duration, timing: Timing) {
        let health = if healthy {
            Health::Healthy
        } else {
            Health::Unhealthy
        };
        let run = self
            .answers
            .filter(|run| run.health == health && now <= run.last + timing.patience());
        self.answers = Some(Answers {
            health,
            first: run.map_or(now, |run| run.first),
            last: now,
        });
    }

    /// An overloaded server's socket drops probes along with reports. While it still answers vehicles, its last word
    /// stands, or its whole load would move on to overload the next.
    pub fn on_reply_to_a_vehicle(&mut self, now: Duration, timing: Timing) {
        if let Some(run) = self.answers {
            self.on_answer(run.health == Health::Healthy, now, timing);
        }
    }

    pub fn believed(&mut self, now: Duration, timing: Timing) -> Health {
        if let Some(Answers {
            health,
            first,
            last,
        }) = self.answers
        {
            if now > last + timing.converge.max(timing.patience()) {
                self.believed = Health::Silent;
            } else if last >= first + timing.converge {
                self.believed = health;
            }
        }
        self.believed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a 100 ms probe's result, or what is believed after it. An `r` is a lost probe,
    /// while vehicles get replies.
    fn beliefs(answers: &str) -> String {
        let timing = Timing {
            converge: Duration::from_secs(1),
        };
        let mut liveness = Liveness::default();
        let believe = |(probe, answer)| {
            let now = timing.probe_every() * probe as u32;
            match answer {
                '.' => {}
                'r' => liveness.on_reply_to_a_vehicle(now, timing),
                _ => liveness.on_answer(answer == 'H', now, timing),
            }
            match liveness.believed(now, timing) {
                Health::Silent => '.',
                Health::Unhealthy => 'u',
                Health::Healthy => 'H',
            }
        };
        answers.chars().enumerate().map(believe).collect()
    }

    #[test]
    fn every_lasting_change_is_believed_one_convergence_time_late() {
        let truth = "HHHHHHHHHHHHHHH...............HHHHHHHHHHHHHHHuuuuuuuuuuuuuuuHHHHHHHHHHHHHHH";
        assert_eq!(
            beliefs(truth),
            format!("..........{}", &truth[..truth.len() - 10])
        );
    }

    #[test]
    fn replies_to_vehicles_stand_in_for_lost_probes_but_overrule_none() {
        assert_eq!(
            beliefs("HrrrrrrrrrrrrrrrrrrrHrrrurrrrrrrrrrr............"),
            "..........HHHHHHHHHHHHHHHHHHHHHHHHuuuuuuuuuuuu.."
        );
    }

    #[test]
    fn a_blip_moves_nobody() {
        assert!(!beliefs("HHHHHHHHHHHH......HHHHuuuHHHH.HH.HHHHHHH")[10..].contains(['.', 'u']));
        assert!(!beliefs("..HHH.......HHH.................").contains('H'));
    }
}
