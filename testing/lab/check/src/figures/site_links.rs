//! What the links between sites carried and dropped, from time 0 to the end of the drain.

use serde::Serialize;

use super::ratio;
use crate::record::{LinkTotals, Note, QueueTotals, WanTotals};

#[derive(Clone, Debug, Serialize)]
pub struct Wan {
    pub links: Vec<Link>,
    /// These two are the driver's own failings: the latest that it delivered a packet, and those that it had no time for.
    pub worst_lag_ms: f64,
    pub overruns: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Link {
    pub site: usize,
    pub up: Direction,
    pub down: Direction,
    /// Packets that it sent, and `loss` took.
    pub lost: u64,
    /// What it sent to site 1, 2 and so on.
    pub bytes_to: Vec<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Direction {
    /// Whole IP packets, with TCP's acks and retransmissions.
    pub bytes: u64,
    pub packets: u64,
    /// Packets that found the buffer full.
    pub dropped: u64,
    pub mean_mbit_s: Option<f64>,
    pub peak_mbit_s: Option<f64>,
    /// The share of the time for which a link with a rate was sending, and the seconds in which that was over 90%.
    pub used: Option<f64>,
    pub full_s: usize,
    pub mbit_s_by_second: Vec<Option<f64>>,
}

impl Wan {
    pub(super) fn from_notes(notes: &[Note]) -> Option<Self> {
        let samples = Vec::from_iter(notes.iter().filter_map(|note| match note {
            Note::Wan(totals) => Some(totals),
            _ => None,
        }));
        let (first, last) = (samples.first()?, samples.last()?);
        let sites = samples.iter().map(|it| it.sites.len()).min()?;
        let link = |nth: usize| {
            let (from, to) = (&first.sites[nth], &last.sites[nth]);
            let bytes_to = to.bytes_to.iter().zip(&from.bytes_to);
            Link {
                site: nth + 1,
                up: Direction::of(&samples, |it| it.sites[nth].up),
                down: Direction::of(&samples, |it| it.sites[nth].down),
                lost: to.lost.saturating_sub(from.lost),
                bytes_to: bytes_to
                    .map(|(to, from)| to.saturating_sub(*from))
                    .collect(),
            }
        };
        let links = samples[1..].iter().flat_map(|it| &it.sites);
        Some(Self {
            links: (0..sites).map(link).collect(),
            worst_lag_ms: links.map(|it: &LinkTotals| it.worst_lag_us).max()? as f64 / 1e3,
            overruns: last.overruns.saturating_sub(first.overruns),
        })
    }

    pub(super) fn bytes(&self) -> u64 {
        self.links
            .iter()
            .map(|link| link.up.bytes)
            .fold(0, u64::saturating_add)
    }
}

impl Direction {
    fn of(samples: &[&WanTotals], queue: impl Fn(&WanTotals) -> QueueTotals) -> Self {
        let span = |from: &WanTotals, to: &WanTotals| Span {
            totals: [queue(from), queue(to)],
            micros: to.at.since(from.at).as_micros() as u64,
        };
        let whole = span(samples[0], samples[samples.len() - 1]);
        let seconds = || samples.windows(2).map(|pair| span(pair[0], pair[1]));
        Self {
            bytes: whole.growth(|it| it.bytes),
            packets: whole.growth(|it| it.packets),
            dropped: whole.growth(|it| it.dropped),
            mean_mbit_s: whole.mbit_s(),
            peak_mbit_s: seconds()
                .filter(Span::is_long)
                .filter_map(|it| it.mbit_s())
                .reduce(f64::max),
            used: whole.used(),
            full_s: seconds()
                .filter(|it| it.is_long() && it.used() > Some(0.9))
                .count(),
            mbit_s_by_second: seconds().map(|it| it.mbit_s()).collect(),
        }
    }
}

/// One queue, between two samples.
struct Span {
    totals: [QueueTotals; 2],
    micros: u64,
}

impl Span {
    fn growth(&self, counter: fn(QueueTotals) -> u64) -> u64 {
        counter(self.totals[1]).saturating_sub(counter(self.totals[0]))
    }

    /// The last span ends with the drain, and may be too short to have a rate worth the name.
    fn is_long(&self) -> bool {
        self.micros >= 500_000
    }

    fn mbit_s(&self) -> Option<f64> {
        ratio(self.growth(|it| it.bytes).saturating_mul(8), self.micros)
    }

    fn used(&self) -> Option<f64> {
        ratio(self.growth(|it| it.busy_ns) / 1000, self.micros)
    }
}
