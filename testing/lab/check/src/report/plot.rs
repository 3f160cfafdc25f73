//! Charts as inline SVG. All share one time axis, so a fault lines up with what it did.

use std::fmt::{self, Display, Formatter};

use super::{escaped::Escaped, tables::number};
use crate::figures::Fault;

const WIDTH: f64 = 1080.0;
/// The plots' left and right edges. Labels go to the left.
const LEFT: f64 = 230.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = 170.0;
const ROW_HEIGHT: f64 = 17.0;

#[derive(Clone, Copy)]
pub(super) struct TimeAxis {
    seconds: f64,
}

impl TimeAxis {
    pub(super) fn new(seconds: usize) -> Self {
        Self {
            seconds: seconds.max(1) as f64,
        }
    }

    fn x(self, seconds: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (seconds / self.seconds).min(1.0)
    }

    /// Starts an SVG whose chart ends at `bottom`, with the axis below it.
    fn open(self, f: &mut Formatter<'_>, bottom: f64) -> fmt::Result {
        writeln!(f, "<svg viewBox='0 0 {WIDTH} {}'>", bottom + 22.0)?;
        let step = round_step(self.seconds / 14.0);
        for second in (0..=(self.seconds / step) as u32).map(|nth| f64::from(nth) * step) {
            let x = self.x(second);
            writeln!(f, "<path class='grid' d='M{x:.1} {TOP}V{bottom}'/>")?;
            writeln!(
                f,
                "<text x='{x:.1}' y='{}' text-anchor='middle'>{second} s</text>",
                bottom + 16.0
            )?;
        }
        Ok(())
    }

    fn bar(
        self,
        f: &mut Formatter<'_>,
        class: &str,
        [from, until]: [f64; 2],
        y: [f64; 2],
        tip: &str,
    ) -> fmt::Result {
        let (x, width, [top, bottom]) = (self.x(from), (self.x(until) - self.x(from)).max(2.0), y);
        write!(
            f,
            "<rect class='{class}' x='{x:.1}' y='{top}' width='{width:.1}' height='{}'>",
            bottom - top
        )?;
        writeln!(f, "<title>{}</title></rect>", Escaped(tip))
    }
}

/// A row for each event, and a bar for each of its runs.
pub(super) struct FaultChart<'a> {
    pub(super) time: TimeAxis,
    pub(super) faults: &'a [Fault],
}

impl Display for FaultChart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut faults: Vec<_> = self.faults.iter().collect();
        faults.sort_by_key(|fault| fault.event);
        let rows: Vec<_> = faults.chunk_by(|a, b| a.event == b.event).collect();
        self.time.open(f, TOP + ROW_HEIGHT * rows.len() as f64)?;
        for (nth, runs) in rows.iter().enumerate() {
            let top = TOP + ROW_HEIGHT * nth as f64;
            let label = format!("{}{}", runs[0].what, if runs.len() > 1 { " …" } else { "" });
            writeln!(
                f,
                "<text x='{}' y='{}' text-anchor='end'>{}</text>",
                LEFT - 8.0,
                top + 12.0,
                Escaped(&label)
            )?;
            for fault in *runs {
                let tip = format!(
                    "{}: {:.1} s to {:.1} s",
                    fault.what, fault.from_s, fault.until_s
                );
                self.time.bar(
                    f,
                    "fault",
                    [fault.from_s, fault.until_s],
                    [top + 3.0, top + 14.0],
                    &tip,
                )?;
            }
        }
        writeln!(f, "</svg>")
    }
}

pub(super) struct Plot<'a> {
    pub(super) time: TimeAxis,
    pub(super) scale: Scale,
    pub(super) lines: [Line; 2],
    pub(super) faults: &'a [Fault],
}

#[derive(Clone, Copy)]
pub(super) enum Scale {
    Linear,
    Logarithmic,
}

pub(super) struct Line {
    pub(super) label: &'static str,
    /// One for each second.
    pub(super) values: Vec<Option<f64>>,
}

impl Display for Plot<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let time = self.time;
        let ticks = self.scale.ticks(
            self.lines
                .iter()
                .flat_map(|line| line.values.iter().flatten().copied()),
        );
        let y = |value| BOTTOM - (BOTTOM - TOP) * self.scale.height(value, &ticks);

        time.open(f, BOTTOM)?;
        for &tick in &ticks {
            let (y, label) = (y(tick), number(Some(tick)));
            writeln!(f, "<path class='grid' d='M{LEFT} {y:.1}H{RIGHT}'/>")?;
            writeln!(
                f,
                "<text x='{}' y='{:.1}' text-anchor='end'>{label}</text>",
                LEFT - 8.0,
                y + 4.0
            )?;
        }
        // One path, so that overlapping faults do not darken each other.
        write!(f, "<path class='shade' d='")?;
        for fault in self.faults {
            let (from, until) = (time.x(fault.from_s), time.x(fault.until_s));
            write!(f, "M{from:.1} {TOP}H{until:.1}V{BOTTOM}H{from:.1}Z")?;
        }
        write!(f, "'/>\n<path class='onset' d='")?;
        self.faults
            .iter()
            .try_for_each(|fault| write!(f, "M{:.1} {TOP}V{BOTTOM}", time.x(fault.from_s)))?;
        writeln!(f, "'/>")?;

        for (nth, line) in self.lines.iter().enumerate().rev() {
            let key_y = TOP + 10.0 + ROW_HEIGHT * nth as f64;
            write!(
                f,
                "<text x='26' y='{}'>{}</text><path class='line{nth}' d='M1 {key_y}h18",
                key_y + 4.0,
                line.label
            )?;
            let mut pen = 'M';
            for (second, value) in line.values.iter().enumerate() {
                if let Some(value) = value {
                    write!(
                        f,
                        "{pen}{:.1} {:.1}h0",
                        time.x(second as f64 + 0.5),
                        y(*value)
                    )?;
                }
                pen = if value.is_some() { 'L' } else { 'M' };
            }
            writeln!(f, "'/>")?;
        }
        for second in 0..self.lines[0].values.len() {
            let [a, b] = self
                .lines
                .each_ref()
                .map(|line| format!("{} {}", line.label, number(line.values[second])));
            let from = second as f64;
            time.bar(
                f,
                "probe",
                [from, from + 1.0],
                [TOP, BOTTOM],
                &format!("{second} s: {a}, {b}"),
            )?;
        }
        writeln!(f, "</svg>")
    }
}

impl Scale {
    /// At least two round values, in order, that between them span all of `values` above a tenth.
    fn ticks(self, values: impl Iterator<Item = f64> + Clone) -> Vec<f64> {
        let highest = values.clone().fold(1.0, f64::max);
        match self {
            Self::Linear => {
                let step = round_step(highest / 5.0);
                (0..=(highest / step).ceil() as u32)
                    .map(|nth| f64::from(nth) * step)
                    .collect()
            }
            Self::Logarithmic => {
                let first = values.fold(highest, f64::min).max(0.1).log10().floor() as i32;
                (first..=(highest.log10().ceil() as i32).max(first + 1))
                    .map(|power| 10f64.powi(power))
                    .collect()
            }
        }
    }

    /// From 0 at the first tick to 1 at the last.
    fn height(self, value: f64, ticks: &[f64]) -> f64 {
        let (low, high) = (ticks[0], ticks[ticks.len() - 1]);
        match self {
            Self::Linear => value / high,
            Self::Logarithmic => (value.max(low) / low).ln() / (high / low).ln(),
        }
    }
}

/// The first of 1, 2, 5, 10, 20 ... that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.max(1.0).log10().floor());
    [1.0, 2.0, 5.0]
        .map(|digit| digit * power)
        .into_iter()
        .find(|&step| step >= least)
        .unwrap_or(10.0 * power)
}
