//! When one vehicle's reports fall due. It depends on the file alone, never on what the group does.

use std::time::Duration;

use workload::{Arrivals, Vehicle, Workload};

use crate::draws::{Stream, exponential};

/// Times are seconds after the workload's time 0.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// The next report is due once the schedule has run for `gap` from `since`, at `pace`.
    since: f64,
    gap: f64,
    pace: f64,
    reports: u32,
}

/// When the vehicle starts, if it is not already running at time 0.
pub fn start(workload: &Workload, vehicle: Vehicle) -> Option<Duration> {
    let [from, to] = workload.group_of(vehicle).start?;
    Some(from + (to - from).mul_f64(Stream::Start.fraction(workload, vehicle.into())))
}

impl Schedule {
    pub fn new(workload: &Workload, vehicle: Vehicle) -> Self {
        let since = start(workload, vehicle).unwrap_or_default().as_secs_f64();
        Self {
            since,
            gap: gap_before(0, workload, vehicle),
            pace: 1.0,
            reports: 0,
        }
    }

    /// `None` while it is parked, and once the workload's time is up.
    pub fn next(&self, workload: &Workload) -> Option<Duration> {
        let due = self.since + self.gap / self.pace;
        (due < workload.duration.as_secs_f64()).then(|| Duration::from_secs_f64(due))
    }

    pub fn advance(&mut self, workload: &Workload, vehicle: Vehicle) {
        self.since += self.gap / self.pace;
        self.reports += 1;
        self.gap = gap_before(self.reports, workload, vehicle);
    }

    /// Reports due before `at` must have been taken first.
    pub fn set_pace(&mut self, pace: f64, at: Duration) {
        let run_for = (at.as_secs_f64() - self.since).max(0.0);
        self.gap = (self.gap - run_for * self.pace).max(0.0);
        self.since += run_for;
        self.pace = pace;
    }
}

fn gap_before(report: u32, workload: &Workload, vehicle: Vehicle) -> f64 {
    let group = workload.group_of(vehicle);
    let draw = || Stream::Arrivals.fraction(workload, u64::from(vehicle) << 32 | u64::from(report));
    let periods = match group.arrivals {
        Arrivals::Periodic { spread } if report == 0 => spread * draw(),
        Arrivals::Periodic { .. } => 1.0,
        Arrivals::Poisson => exponential(draw()),
    };
    periods * group.period.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workload(group: &str) -> Workload {
        let cluster = "cluster = { sites = 5, servers_per_site = 1 }";
        let group = format!("group = [{{ name = 'vans', count = 9, {group} }}]");
        Workload::parse(&format!(
            "name = 'a'\nseed = 1\nduration_s = 20\n{cluster}\n{group}"
        ))
        .unwrap()
    }

    /// Each of `paces` is a second, and the pace from then on.
    fn due_times(workload: &Workload, paces: &[(u64, f64)]) -> Vec<f64> {
        let mut schedule = Schedule::new(workload, 3);
        let mut times = Vec::new();
        for &(second, pace) in paces.iter().chain(&[(1000, 0.0)]) {
            while let Some(due) = schedule.next(workload).filter(|due| due.as_secs() < second) {
                times.push(due.as_secs_f64());
                schedule.advance(workload, 3);
            }
            schedule.set_pace(pace, Duration::from_secs(second));
        }
        times
    }

    #[test]
    fn a_change_of_pace_keeps_the_part_of_the_period_already_run() {
        let workload = workload("period_s = 4, spread = 0, start_s = [2, 2]");
        assert_eq!(due_times(&workload, &[]), [2.0, 6.0, 10.0, 14.0, 18.0]);
        assert_eq!(
            due_times(&workload, &[(4, 2.0), (8, 0.0), (15, 1.0)]),
            [2.0, 5.0, 7.0, 17.0]
        );
        assert_eq!(due_times(&workload, &[(0, 0.0), (13, 1.0)]), [13.0, 17.0]);
    }

    #[test]
    fn poisson_gaps_have_the_period_as_their_mean_and_are_exponential() {
        let times = due_times(&workload("period_s = 0.002, arrivals = 'poisson'"), &[]);
        let longer_than_mean = times
            .windows(2)
            .filter(|pair| pair[1] - pair[0] > 0.002)
            .count();
        assert!((9_700..10_300).contains(&times.len()), "{}", times.len());
        assert!(
            (3_500..3_850).contains(&longer_than_mean),
            "1/e of them should be: {longer_than_mean}"
        );
    }
}
