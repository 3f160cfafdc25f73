//! Reports that look like a tracker's: a line of JSON whose numbers drift from one report to the next.
//! Unlike random bytes they compress, as real telemetry does.

use std::io::Write;

use crate::draw::{self, GAMMA};

/// Coordinates are kept in millionths of a degree, which is all that the text shows.
const MILLION: i64 = 1_000_000;
const FIRST_TIME_S: u64 = 1_800_000_000;

/// Writes the text of a vehicle's `n`-th report, and returns its length.
pub(crate) fn write(vehicle_seed: u64, report_seed: u64, n: u64, mut out: &mut [u8]) -> usize {
    let (mut of_vehicle, mut of_report) = (Draws(vehicle_seed), Draws(report_seed));
    let mut coordinate = |from: i64, to: i64| {
        let (start, step) = (
            of_vehicle.between(from * MILLION, to * MILLION),
            of_vehicle.between(-400, 400),
        );
        let at = start
            .wrapping_add(step.wrapping_mul(n as i64))
            .wrapping_add(of_report.between(-100, 100));
        Degrees(at)
    };
    let (lat, lon) = (coordinate(36, 60), coordinate(-9, 30));
    let (kmh, deg) = (of_report.between(0, 90), of_report.between(0, 359));
    let (t, tenths_of_fuel) = (FIRST_TIME_S.wrapping_add(n.wrapping_mul(5)), 1000 - n % 900);
    let (fuel, tenths) = (tenths_of_fuel / 10, tenths_of_fuel % 10);

    let room = out.len();
    write!(
        out,
        r#"{{"t":{t},"lat":{lat},"lon":{lon},"kmh":{kmh},"deg":{deg},"fuel":{fuel}.{tenths}}}"#
    )
    .expect("the text is far shorter than the longest report");
    room - out.len()
}

/// A SplitMix64 stream.
struct Draws(u64);

impl Draws {
    /// Both ends are included.
    fn between(&mut self, min: i64, max: i64) -> i64 {
        self.0 = self.0.wrapping_add(GAMMA);
        min + (draw::fraction(draw::mix(self.0)) * (max - min + 1) as f64) as i64
    }
}

/// Printed with six decimals from an integer, which is several times quicker than from a float.
struct Degrees(i64);

impl std::fmt::Display for Degrees {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let sign = if self.0 < 0 { "-" } else { "" };
        write!(
            out,
            "{sign}{}.{:06}",
            (self.0 / MILLION).abs(),
            (self.0 % MILLION).abs()
        )
    }
}
