//! The reports that are measured on, one cut at a time.

use std::{fs, io, path::Path};

use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use wire::{SessionId, ShardId};
use wrenfield_history::Report;

pub const SHARD: ShardId = ShardId(0);

/// Half of one of the fleet workload's shards, with cuts of half the usual size.
const FLEET_VEHICLES: usize = 66_000;
const FLEET_CUT_BYTES: usize = 16 << 20;
/// Both merges, and then as many single cuts as there can be.
const FLEET_CUTS: u64 = 128 + 15;
const TRACE_CUTS: u64 = 16;

pub struct Vehicle {
    pub session: SessionId,
    pub first_seq: u64,
    pub next_seq: u64,
}

/// Vehicles take turns, each reporting every 5 s.
pub struct Traffic {
    pub vehicles: Vec<Vehicle>,
    pub cuts: u64,
    pub reports: u64,
    pub payload_bytes: u64,
    /// Real payloads, in the order that they are sent. Without any, they are random.
    lines: Vec<String>,
    log: Vec<u8>,
    rng: SmallRng,
}

impl Traffic {
    /// Random payloads of 40 to 200 B.
    pub fn fleet() -> Self {
        Self::new(FLEET_VEHICLES, FLEET_CUTS, Vec::new())
    }

    /// Each CSV file in `folder` is a vehicle, and each line a report. None is used twice, which would
    /// flatter compression.
    pub fn traces(folder: &Path) -> io::Result<Self> {
        let mut files = fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        files.sort();
        let files = files.iter().map(fs::read_to_string).collect::<io::Result<Vec<_>>>()?;
        let traces: Vec<Vec<_>> = files.iter().map(|file| file.lines().skip(1).collect()).collect();
        let shortest = traces.iter().map(Vec::len).min().unwrap_or(0);
        let lines = (0..shortest).flat_map(|at| traces.iter().map(move |trace| trace[at].to_owned()));
        Ok(Self::new(traces.len(), TRACE_CUTS, lines.collect()))
    }

    fn new(vehicles: usize, cuts: u64, lines: Vec<String>) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        let vehicle = |_| {
            // As if it had been reporting for up to a month already.
            let first_seq = rng.random_range(0..500_000);
            Vehicle { session: SessionId::new(SHARD, rng.random()), first_seq, next_seq: first_seq }
        };
        let vehicles = (0..vehicles).map(vehicle).collect();
        Self { vehicles, cuts, reports: 0, payload_bytes: 0, lines, log: vec![0; FLEET_CUT_BYTES], rng }
    }

    /// In log order.
    pub fn next_cut(&mut self) -> Vec<Report<&[u8]>> {
        let payloads: Vec<&[u8]> = if self.lines.is_empty() {
            self.rng.fill_bytes(&mut self.log);
            let mut rest = &self.log[..];
            std::iter::from_fn(|| rest.split_off(..self.rng.random_range(40..=200))).collect()
        } else {
            let unsent = self.lines[self.reports as usize..].iter();
            unsent.take(self.lines.len().div_ceil(self.cuts as usize)).map(String::as_bytes).collect()
        };
        let vehicles = self.vehicles.len() as u64;
        let mut cut = Vec::new();
        for payload in payloads {
            let vehicle = &mut self.vehicles[(self.reports % vehicles) as usize];
            let received_ms =
                1_800_000_000_000 + self.reports * 5000 / vehicles + self.rng.random_range(0..50);
            cut.push(Report {
                session: vehicle.session,
                seq: vehicle.next_seq,
                position_ms: received_ms,
                received_ms,
                payload,
            });
            vehicle.next_seq += 1;
            self.reports += 1;
            self.payload_bytes += payload.len() as u64;
        }
        cut
    }
}
