//! Measures what history costs, as segments or in `fjall`:
//!
//! ```text
//! cargo run --release -p wrenfield-history --example measure segments|fjall[-16|-lz4] FOLDER [TRACES]
//! ```
//!
//! It needs 5 GB in `FOLDER`. `TRACES` is a folder of CSV files to take in place of random payloads.

mod stores;
mod traffic;

use std::{env, fs, ops::Range, path::Path, thread};

use stores::{Fjall, Store};
use traffic::{Traffic, Vehicle};
use wrenfield_history::History;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const QUERIES: usize = 500;

fn main() -> Result<()> {
    let folder = tempfile::tempdir_in(env::args().nth(2).ok_or("name a store, and a folder to write in")?)?;
    let traffic =
        env::args().nth(3).map_or(Ok(Traffic::fleet()), |traces| Traffic::traces(traces.as_ref()))?;
    match env::args().nth(1).as_deref() {
        Some("segments") => measure::<History>(folder.path(), traffic),
        Some("fjall") => measure::<Fjall<4, false>>(folder.path(), traffic),
        Some("fjall-16") => measure::<Fjall<16, false>>(folder.path(), traffic),
        Some("fjall-lz4") => measure::<Fjall<4, true>>(folder.path(), traffic),
        _ => Err("the stores are segments, fjall, fjall-16 and fjall-lz4".into()),
    }
}

fn measure<S: Store>(folder: &Path, mut traffic: Traffic) -> Result<()> {
    let store = S::open(&folder.join("first"))?;
    let (mut cutting_ns, mut merging_ns) = (0, 0);
    for cut in 0..traffic.cuts {
        let reports = traffic.next_cut();
        cutting_ns += cpu_ns_of(|| store.write_cut(cut, reports))?;
        merging_ns += cpu_ns_of(|| store.settle())?;
    }
    let each = |total: u64| total as f64 / traffic.reports as f64;
    println!("{} reports of {:.1} B in {} cuts", traffic.reports, each(traffic.payload_bytes), traffic.cuts);
    println!("CPU a report: {:.0} ns to cut, {:.0} ns to merge", each(cutting_ns), each(merging_ns));
    println!("bytes a report: {:.1} written, {:.1} kept", each(written_bytes()?), each(store.disk_bytes()));

    let query = |what: &str, seqs: fn(&Vehicle) -> Range<u64>| -> Result<()> {
        let ask = |vehicle: &Vehicle| {
            assert_eq!(store.read(vehicle.session, seqs(vehicle))?.len(), seqs(vehicle).count());
            Ok(())
        };
        let cpu_ns = cpu_ns_of(|| traffic.vehicles[..QUERIES].iter().try_for_each(ask))?;
        println!("CPU to read a vehicle's {what}: {} µs", cpu_ns / QUERIES as u64 / 1000);
        Ok(())
    };
    query("last 10", |vehicle| vehicle.next_seq - 10..vehicle.next_seq)?;
    query("first 10", |vehicle| vehicle.first_seq..vehicle.first_seq + 10)?;
    query("whole history", |vehicle| vehicle.first_seq..vehicle.next_seq)?;

    let copy = S::open(&folder.join("copy"))?;
    println!("CPU a report to rebuild a replica: {:.0} ns", each(cpu_ns_of(|| store.copy_to(&copy))?));
    Ok(())
}

/// Counts every thread, in the kernel too.
fn cpu_ns_of(work: impl FnOnce() -> Result<()>) -> Result<u64> {
    let so_far = || -> Result<u64> {
        // The kernel brings a running thread's figure up to date only when it schedules.
        thread::yield_now();
        let mut cpu_ns = 0;
        for thread in fs::read_dir("/proc/self/task")? {
            let figures = fs::read_to_string(thread?.path().join("schedstat"))?;
            cpu_ns += figures.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
        Ok(cpu_ns)
    };
    let before = so_far()?;
    work()?;
    Ok(so_far()? - before)
}

fn written_bytes() -> Result<u64> {
    let figures = fs::read_to_string("/proc/self/io")?;
    Ok(figures.lines().find_map(|line| line.strip_prefix("wchar: ")).ok_or("no count of writes")?.parse()?)
}
