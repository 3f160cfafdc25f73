//! Which reports the outboxes have lost, kept beside them until `send` has said so and has filed them against their runs.
//!
//! Whichever command delivers the reports may come upon a loss, and may be killed just afterwards.

use std::{
    mem,
    ops::Range,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use vehicle::{Client, DiskOutbox, Outbox};

use super::files::{load, store};

const FILE: &str = "losses.json";

/// What one outbox says of itself. A report's *serial* counts those that it took before.
#[derive(Clone, Default)]
pub struct Gauge {
    /// The serials of the reports that wait.
    pub held: Range<u64>,
    /// In its whole life.
    pub lost: u64,
    pub last_lost: Range<u64>,
}

/// Of the ordinary outbox, and of the urgent one.
pub type Gauges = [Gauge; 2];

pub fn gauges(client: &Client<DiskOutbox>) -> Gauges {
    let gauge = |it: &DiskOutbox| Gauge {
        held: it.taken() - it.len() as u64..it.taken(),
        lost: it.damage().lost_reports.into(),
        last_lost: it.last_lost(),
    };
    let vehicle = client.vehicle();
    [Some(vehicle.outbox()), vehicle.urgent_outbox()].map(|it| it.map(gauge).unwrap_or_default())
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Unfiled {
    pub serials: [Vec<Range<u64>>; 2],
    /// How many more were lost whose serials nobody noted.
    pub unplaced: [u64; 2],
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct State {
    /// What the outboxes' own counts were when it last looked.
    counted: [u64; 2],
    untold: u64,
    unfiled: Unfiled,
}

/// The outbox's lock guards its file.
pub struct Losses {
    path: PathBuf,
    state: State,
    stored: Option<State>,
}

impl Losses {
    pub fn open(folder: &Path, gauges: &Gauges) -> anyhow::Result<Self> {
        let path = folder.join(FILE);
        let stored: Option<State> = load(&path)?;
        // Releases that kept no such file have told of their own losses.
        let state = stored.clone().unwrap_or_else(|| State {
            counted: gauges.each_ref().map(|it| it.lost),
            ..State::default()
        });
        let mut losses = Self {
            path,
            state,
            stored,
        };
        losses.look_at(gauges);
        Ok(losses)
    }

    /// Call it after each step that ends in an error or a warning.
    pub fn look_at(&mut self, gauges: &Gauges) {
        let state = &mut self.state;
        for (kind, gauge) in gauges.iter().enumerate() {
            let counted = mem::replace(&mut state.counted[kind], gauge.lost);
            let lost = gauge.lost.saturating_sub(counted);
            state.untold += lost;
            if lost > 0 && lost == gauge.last_lost.end - gauge.last_lost.start {
                state.unfiled.serials[kind].push(gauge.last_lost.clone());
            } else {
                state.unfiled.unplaced[kind] += lost;
            }
        }
        // On a full disk it can still deliver what waits. The next to open the file finds that the counts differ.
        self.store().ok();
    }

    /// For a gap that never had a report.
    pub fn overlook(&mut self, gauges: &Gauges) {
        self.state.counted = gauges.each_ref().map(|it| it.lost);
        self.store().ok();
    }

    pub fn unfiled(&self) -> &Unfiled {
        &self.state.unfiled
    }

    pub fn on_filed(&mut self) -> anyhow::Result<()> {
        self.state.unfiled = Unfiled::default();
        self.store()
    }

    /// For reports that an outbox does not know it ever had.
    pub fn add(&mut self, lost: u64) {
        self.state.untold += lost;
    }

    pub fn untold(&self) -> u64 {
        self.state.untold
    }

    /// The caller must fail, and give this count.
    pub fn tell(&mut self) -> u64 {
        let untold = mem::take(&mut self.state.untold);
        // At worst they are told of twice.
        self.store().ok();
        untold
    }

    pub fn store(&mut self) -> anyhow::Result<()> {
        if self.stored.as_ref() != Some(&self.state) {
            store(&self.path, &self.state)?;
            self.stored = Some(self.state.clone());
        }
        Ok(())
    }
}
