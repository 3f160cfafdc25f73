//! How fast the servers' shared disk took writes. A virtual disk has slow spells, and a run's waits mean
//! little without knowing whether it met one.

use serde::Serialize;

use crate::record::{DiskTotals, Note};

/// A write that takes this long was queued behind others, so the disk was giving all that it could.
const SATURATED_WRITE_MS: u64 = 20;

#[derive(Clone, Debug, Serialize)]
pub struct Disk {
    pub mean_mb_per_s: Option<f64>,
    /// The seconds in which the mean write took over 20 ms, and the rate that the disk gave in them.
    pub saturated_s: usize,
    pub saturated_mb_per_s: Option<f64>,
}

impl Disk {
    pub(super) fn from_notes(notes: &[Note]) -> Self {
        let totals = Vec::from_iter(notes.iter().filter_map(|note| match note {
            Note::Disk(totals) => Some(totals),
            _ => None,
        }));
        let seconds = || totals.windows(2).map(|pair| (pair[0], pair[1]));
        let saturated = || {
            seconds().filter(|(from, to)| {
                to.write_ms.saturating_sub(from.write_ms)
                    > SATURATED_WRITE_MS * to.writes.saturating_sub(from.writes)
            })
        };
        Self {
            mean_mb_per_s: mb_per_s(seconds()),
            saturated_s: saturated().count(),
            saturated_mb_per_s: mb_per_s(saturated()),
        }
    }
}

fn mb_per_s<'a>(spans: impl Iterator<Item = (&'a DiskTotals, &'a DiskTotals)>) -> Option<f64> {
    let (mut bytes, mut micros) = (0, 0);
    for (from, to) in spans {
        bytes += to.bytes.saturating_sub(from.bytes);
        micros += to.at.since(from.at).as_micros() as u64;
    }
    super::ratio(bytes, micros)
}
