//! Measures what history costs: `cargo run --release -p wrenfield-history --example measure FOLDER
//! [SESSIONS] [CUTS]`. The defaults are one shard of the fleet workload, through its first merge.

use std::{env, error::Error, fs, path::PathBuf, time::Instant};

use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use wire::{SessionId, ShardId};
use wrenfield_history::{History, Report};

const CUT_BYTES: usize = 32 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(env::args().nth(1).ok_or("name a folder to write in")?);
    let sessions: usize = env::args().nth(2).map_or(Ok(133_000), |count| count.parse())?;
    let cuts: u64 = env::args().nth(3).map_or(Ok(16), |count| count.parse())?;
    let mut rng = SmallRng::seed_from_u64(1);
    let ids: Vec<_> = (0..sessions).map(|_| SessionId::new(ShardId(0), rng.random())).collect();
    // As if each vehicle had been reporting for up to a month already.
    let mut next_seqs: Vec<u64> = ids.iter().map(|_| rng.random_range(0..500_000)).collect();
    let history = History::open(&folder, ShardId(0))?;
    let mut log = vec![0; CUT_BYTES];
    let (mut reports, mut payload_bytes, mut cpu_ns) = (0, 0, 0);
    for cut in 0..cuts {
        rng.fill_bytes(&mut log);
        let (mut rest, mut batch) = (&log[..], Vec::new());
        while let Some((payload, after)) = rest.split_at_checked(rng.random_range(40..=200)) {
            let vehicle = reports % sessions;
            let received_ms = (1_800_000_000_000 + reports * 5000 / sessions) as u64;
            batch.push(Report { session: ids[vehicle], seq: next_seqs[vehicle], received_ms, payload });
            next_seqs[vehicle] += 1;
            (rest, reports, payload_bytes) = (after, reports + 1, payload_bytes + payload.len() as u64);
        }
        let before = thread_cpu_ns()?;
        history.write_cut(cut, batch)?;
        cpu_ns += thread_cpu_ns()? - before;
    }
    let print = |what: &str, cpu_ns: u64| -> Result<(), Box<dyn Error>> {
        let segments = history.list();
        let overhead = segments.iter().map(|(_, bytes)| bytes).sum::<u64>() - payload_bytes;
        let started = Instant::now();
        for (id, next) in ids.iter().zip(&next_seqs).take(200) {
            // Report 0 is in no segment, so this looks in all of them.
            assert!(history.read(*id, 0..*next).is_err());
        }
        println!(
            "{what}: {} ns of CPU and payload + {:.1} B a report; {} segments, {:.0?} to look in each",
            cpu_ns / reports as u64,
            overhead as f64 / reports as f64,
            segments.len(),
            started.elapsed() / 200 / segments.len() as u32,
        );
        Ok(())
    };
    print("cut", cpu_ns)?;
    let before = thread_cpu_ns()?;
    for block in history.merges_due() {
        history.merge(block, &mut |_| Ok(()))?;
    }
    print("merged", thread_cpu_ns()? - before)?;
    let started = Instant::now();
    History::open(&folder, ShardId(0))?;
    println!("{reports} reports open in {:.0?}", started.elapsed());
    Ok(())
}

fn thread_cpu_ns() -> Result<u64, Box<dyn Error>> {
    Ok(fs::read_to_string("/proc/thread-self/schedstat")?.split(' ').next().unwrap_or_default().parse()?)
}
