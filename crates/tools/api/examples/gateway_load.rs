//! Measures how many reports a second one gateway can save through one server. Each part has one report of 100 bytes.
//!
//! Usage: gateway_load CREDENTIALS HOST:PORT FLEET.jsonl BATCHES_AT_ONCE SECONDS
//!
//! `FLEET.jsonl` is the `--out` of `wrenfield enroll --csv --gateway`. Every answer is checked against the hash of what was sent.

use std::{
    env, fs, thread,
    time::{Duration, Instant},
};

use wire::{Position, SessionId};
use wrenfield_api::{
    Client, Credentials,
    gateway::{Batch, Outcome, Part, Payload},
};

const PARTS: usize = 2000;

/// Once it has been claimed, with its writer's number and its position.
type Vehicle = (SessionId, Option<(u32, Position)>);

fn main() {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [folder, address, fleet, at_once, seconds] = &arguments[..] else {
        panic!("give CREDENTIALS HOST:PORT FLEET.jsonl BATCHES_AT_ONCE SECONDS")
    };
    let client = Client::new(&Credentials::load(folder.as_ref()).unwrap(), address);
    let vehicle = |line: &str| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        (line["session"].as_str().unwrap().parse().unwrap(), None)
    };
    let mut fleet: Vec<Vehicle> =
        Vec::from_iter(fs::read_to_string(fleet).unwrap().lines().map(vehicle));
    let share = fleet.len().div_ceil(at_once.parse().unwrap());
    let mut pass = |until: Instant| {
        thread::scope(|scope| {
            let run = |own| scope.spawn(|| send(&client, own, until));
            let threads = Vec::from_iter(fleet.chunks_mut(share).map(run));
            Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
        })
    };
    // The first only claims them.
    pass(Instant::now());
    let began = Instant::now();
    let mut batches = pass(began + Duration::from_secs(seconds.parse().unwrap()));
    let rate = batches.iter().map(|it| it.1).sum::<usize>() as f64 / began.elapsed().as_secs_f64();
    batches.sort();
    let [p50, p99] = [50, 99].map(|it| batches[batches.len() * it / 100].0.as_millis());
    println!("{rate:.0} reports/s; a batch took {p50} ms, and {p99} ms at p99");
}

/// Goes through `vehicles` once, and again until the time is up. Gives each batch's wait and size.
fn send(client: &Client, vehicles: &mut [Vehicle], until: Instant) -> Vec<(Duration, usize)> {
    let mut batches = Vec::new();
    while batches.is_empty() || Instant::now() < until {
        for some in vehicles.chunks_mut(PARTS) {
            let parts = some.iter().map(|&(id, claim)| {
                let (writer, at) = claim.unzip();
                let part = Part::new(id, at, Vec::from_iter(at.map(report)));
                Part { writer, ..part }
            });
            let (parts, began) = (parts.collect(), Instant::now());
            let batch = Batch {
                writer: None,
                parts,
            };
            for ((vehicle, part), saved) in
                some.iter_mut().zip(&batch.parts).zip(save(client, &batch))
            {
                let expected = vehicle.1.map(|it| (it.0, it.1.after(&part.reports[0].0)));
                assert!(expected.is_none_or(|it| it == saved), "a wrong position");
                vehicle.1 = Some(saved);
            }
            batches.push((began.elapsed(), some.len()));
        }
    }
    batches
}

/// A third of it cannot be compressed.
fn report(at: Position) -> Payload {
    let mut bytes = [at.hash, at.after(b"").hash].concat();
    bytes.resize(100, b'.');
    Payload(bytes.into())
}

fn save(client: &Client, batch: &Batch) -> Vec<(u32, Position)> {
    let position = |(outcome, part): (Outcome, &Part)| match outcome {
        Outcome::Saved(at) => part.writer.zip(Some(at.into())),
        Outcome::Claimed { writer, at } => Some((writer, at.into())),
        Outcome::TryAgain { .. } | Outcome::OverQuota { .. } => None,
        refused => panic!("{refused:?}"),
    };
    loop {
        match client
            .save_batch(batch)
            .map(|it| it.into_iter().zip(&batch.parts).map(position).collect())
        {
            Ok(Some(positions)) => return positions,
            Err(error) if !error.is_transient() => panic!("{error}"),
            _ => thread::sleep(Duration::from_millis(100)),
        }
    }
}
