//! Measures what history costs:
//!
//! ```text
//! cargo run --release -p wrenfield-history --example measure FOLDER [TRACES]
//! ```
//!
//! It needs 5 GB in `FOLDER`. `TRACES` is a folder of CSV files to take in place of random payloads.

mod traffic;

use std::{env, fs, ops::Range, thread};

use traffic::{SHARD, Traffic, Vehicle};
use wrenfield_history::{Error, History};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const QUERIES: usize = 500;

fn main() -> Result<()> {
    let folder = tempfile::tempdir_in(env::args().nth(1).ok_or("name a folder to write in")?)?;
    let mut traffic =
        env::args().nth(2).map_or(Ok(Traffic::fleet()), |traces| Traffic::traces(traces.as_ref()))?;
    let history = History::open(&folder.path().join("first"), SHARD)?;
    let (mut cutting_ns, mut merging_ns) = (0, 0);
    for cut in 0..traffic.cuts {
        let reports = traffic.next_cut();
        cutting_ns += cpu_ns_of(|| {
            let mut reports = Vec::from_iter(reports);
            reports.sort_unstable_by_key(|report| (report.session, report.seq));
            let mut segment = history.begin_cut(cut)?;
            reports.into_iter().try_for_each(|report| segment.push(report).map(drop))?;
            Ok(segment.commit()?)
        })?;
        for block in history.merges_due() {
            merging_ns += cpu_ns_of(|| Ok(history.merge(block, &mut |_| Ok(()))?))?;
        }
    }
    let kept_bytes = history.list().iter().map(|(_, bytes)| bytes).sum();
    let each = |total: u64| total as f64 / traffic.reports as f64;
    println!("{} reports of {:.1} B in {} cuts", traffic.reports, each(traffic.payload_bytes), traffic.cuts);
    println!("CPU a report: {:.0} ns to cut, {:.0} ns to merge", each(cutting_ns), each(merging_ns));
    println!("bytes a report: {:.1} written, {:.1} kept", each(written_bytes()?), each(kept_bytes));

    let query = |what: &str, seqs: fn(&Vehicle) -> Range<u64>| -> Result<()> {
        let ask = |vehicle: &Vehicle| {
            assert_eq!(
                history.read(vehicle.session, seqs(vehicle), traffic.cuts)?.len(),
                seqs(vehicle).count()
            );
            Ok(())
        };
        let cpu_ns = cpu_ns_of(|| traffic.vehicles[..QUERIES].iter().try_for_each(ask))?;
        println!("CPU to read a vehicle's {what}: {} µs", cpu_ns / QUERIES as u64 / 1000);
        Ok(())
    };
    query("last 10", |vehicle| vehicle.next_seq - 10..vehicle.next_seq)?;
    query("first 10", |vehicle| vehicle.first_seq..vehicle.first_seq + 10)?;
    query("whole history", |vehicle| vehicle.first_seq..vehicle.next_seq)?;

    let empty = History::open(&folder.path().join("copy"), SHARD)?;
    println!("CPU a report to rebuild a replica: {:.0} ns", each(cpu_ns_of(|| copy(&history, &empty))?));
    Ok(())
}

fn copy(from: &History, to: &History) -> Result<()> {
    for (cuts, _) in from.list() {
        let segment = from.pin(cuts)?.ok_or("a segment has gone")?;
        let mut incoming = to.receive(segment.description())?;
        // A server's pieces come off its connection this large.
        let mut arrived = Vec::new();
        segment.stream(0, |piece| {
            arrived.extend_from_slice(piece);
            if arrived.len() >= 256 << 10 {
                incoming.append(&arrived)?;
                arrived.clear();
            }
            Ok::<_, Error>(())
        })?;
        incoming.append(&arrived)?;
        incoming.finish(&mut |_| Ok(()))?;
    }
    Ok(())
}

/// In the kernel too.
fn cpu_ns_of(work: impl FnOnce() -> Result<()>) -> Result<u64> {
    let so_far = || -> Result<u64> {
        // The kernel brings a running thread's figure up to date only when it schedules.
        thread::yield_now();
        Ok(fs::read_to_string("/proc/thread-self/schedstat")?
            .split(' ')
            .next()
            .unwrap_or_default()
            .parse()?)
    };
    let before = so_far()?;
    work()?;
    Ok(so_far()? - before)
}

fn written_bytes() -> Result<u64> {
    let figures = fs::read_to_string("/proc/self/io")?;
    Ok(figures.lines().find_map(|line| line.strip_prefix("wchar: ")).ok_or("no count of writes")?.parse()?)
}
