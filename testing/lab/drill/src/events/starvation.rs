//! Keeps a server short of CPU, as a host that steals its cores does. It needs no privilege, since it pauses the
//! process whenever that has had more than its due.

use std::time::Duration;

use super::Stage;
use crate::{Locked, group::Server};

/// What a server needs is what it used in this long before.
const YARDSTICK: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl Stage<'_> {
    /// Gives it `share` of what it needs, from `from` until the event is undone. Returns then.
    pub(super) fn starve(
        &self,
        server: &Server,
        run: usize,
        from: Duration,
        share: f64,
    ) -> anyhow::Result<()> {
        let used_by = |at| {
            let is_on = self.clock.sleep_until(at);
            is_on.then(|| (self.clock.now(), server.machine.locked().spent().cpu))
        };
        let Some(((earlier, used_earlier), (began, used_first))) =
            used_by(from.saturating_sub(YARDSTICK)).zip(used_by(from))
        else {
            return Ok(());
        };
        let span = (began - earlier).max(LOOK_EVERY);
        let cores = share * (used_first - used_earlier).div_duration_f64(span);
        let name = server.name;
        (self.logbook).changed(run, format!("server {name} gets {cores:.3} of a core"));

        let until = from + self.timeline.event_of(run).lasts.unwrap_or_default();
        let mut is_paused = false;
        while let Some((now, used)) = used_by(self.clock.now() + LOOK_EVERY)
            && now < until
        {
            if is_paused != (used - used_first > (now - began).mul_f64(cores)) {
                is_paused = !is_paused;
                server.machine.locked().set_paused(is_paused)?;
            }
        }
        server.machine.locked().set_paused(false)?;
        (self.logbook).changed(run, format!("server {name} gets all the CPU that it wants"));
        Ok(())
    }
}
