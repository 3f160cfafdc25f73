//! The clock by which a [`Client`](crate::Client) dates reports. It runs through sleeps and restarts, but is never set.
//!
//! Only the wall clock runs while the machine is off, and NTP or an operator may set that at any time. So it is read once in each
//! boot of the machine, and the uptime counts from there. That reading may hide a setting, so it is not *steady*. Nor is any where
//! there is no `/proc`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

const FILE: &str = "clock";
/// Reports are dated in whole seconds.
const NOTICED_MS: u64 = 1000;

/// All times are in milliseconds.
#[derive(Default)]
pub(crate) struct HostClock {
    /// Keeps the next three between runs. Without it, no time between them is counted.
    file: Option<PathBuf>,
    boot_id: String,
    /// What this clock said when the machine booted.
    at_boot: i64,
    /// How far the wall clock is ahead of this one.
    wall_ahead: i64,
    /// The wall clock less the caller's, when the uptime was last read. It changes only at a sleep or a setting.
    checked: Option<i64>,
    is_unstored: bool,
}

impl HostClock {
    pub fn open(directory: Option<&Path>) -> Self {
        let file = directory.map(|it| it.join(FILE));
        let stored = || {
            let text = fs::read_to_string(file.as_ref()?).ok()?;
            let mut words = text.split_whitespace();
            Some(Self {
                boot_id: words.next()?.into(),
                at_boot: words.next()?.parse().ok()?,
                wall_ahead: words.next()?.parse().ok()?,
                ..Self::default()
            })
        };
        let stored = stored().unwrap_or_default();
        Self { file, ..stored }
    }

    /// The date, and whether it is steady. `now` is by any monotonic clock.
    pub fn date(&mut self, now: Duration) -> (Duration, bool) {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.date_by(wall, now, boot)
    }

    fn date_by(
        &mut self,
        wall: Duration,
        now: Duration,
        boot: impl FnOnce() -> Option<(String, i64)>,
    ) -> (Duration, bool) {
        let (wall, mut is_steady) = (wall.as_millis() as i64, true);
        let lead = wall - now.as_millis() as i64;
        if self
            .checked
            .is_none_or(|it| it.abs_diff(lead) >= NOTICED_MS)
        {
            self.checked = Some(lead);
            let boot = boot();
            is_steady = boot.as_ref().is_some_and(|it| it.0 == self.boot_id);
            if let Some((id, uptime)) = boot {
                self.follow(id, uptime, wall);
            }
        }
        let date = wall.saturating_sub(self.wall_ahead).max(0);
        (Duration::from_millis(date as u64), is_steady)
    }

    fn follow(&mut self, boot_id: String, uptime: i64, wall: i64) {
        let is_new_boot = boot_id != self.boot_id;
        if is_new_boot {
            // A wall clock that was set back may be fast again after a boot, and no report may be dated too early.
            let date = wall.saturating_sub(self.wall_ahead.max(0)).max(0);
            (self.boot_id, self.at_boot) = (boot_id, date - uptime);
        }
        let wall_ahead = (wall - uptime).saturating_sub(self.at_boot);
        if is_new_boot || wall_ahead.abs_diff(self.wall_ahead) >= NOTICED_MS / 2 {
            (self.wall_ahead, self.is_unstored) = (wall_ahead, true);
        }
    }

    /// Call it once the outbox has allowed for any date that was not steady, since the next run's will be.
    /// A failure can cost only the dates of reports, so it must not stop them.
    pub fn store(&mut self) {
        if std::mem::take(&mut self.is_unstored)
            && let Some(file) = &self.file
        {
            let text = format!("{} {} {}\n", self.boot_id, self.at_boot, self.wall_ahead);
            let new = file.with_extension("new");
            let sync = |path: &Path| fs::File::open(path)?.sync_all();
            let _ = fs::write(&new, text)
                .and_then(|()| sync(&new))
                .and_then(|()| fs::rename(new, file))
                .and_then(|()| sync(&file.with_file_name(".")));
        }
    }
}

/// The id of the machine's boot, and the time since then, sleeps included.
fn boot() -> Option<(String, i64)> {
    let uptime = fs::read_to_string("/proc/uptime").ok()?;
    let seconds: f64 = uptime.split(' ').next()?.parse().ok()?;
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some((id.trim().into(), (seconds * 1000.0) as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1001.
    #[test]
    fn it_counts_sleeps_but_not_a_setting_of_the_wall_clock_and_doubts_time_off() {
        let folder = tempfile::tempdir().unwrap();
        let open = || HostClock::open(Some(folder.path()));
        let read = |clock: &mut HostClock, wall, now, id: &str, uptime: i64| {
            let [wall, now] = [wall, now].map(Duration::from_secs);
            let boot = || Some((id.into(), 1000 * uptime));
            let (date, is_steady) = clock.date_by(wall, now, boot);
            clock.store();
            (date.as_secs(), is_steady)
        };
        let clock = &mut open();
        assert_eq!(read(clock, 1000, 0, "a", 50), (1000, false));
        assert_eq!(read(clock, 5010, 10, "a", 60), (1010, true), "it was set");
        assert_eq!(read(clock, 5110, 10, "a", 160), (1110, true), "it slept");
        let next_run = read(&mut open(), 9120, 0, "a", 170);
        assert_eq!(next_run, (1120, true), "it was set between runs");
        let next_boot = read(&mut open(), 9620, 0, "b", 20);
        assert_eq!(next_boot, (1620, false), "it was off, or set");
    }
}
