//! Runs seeded storms, and names the seeds that fail.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the real server and vehicle logic through random overlapping faults.
#[derive(Parser)]
struct Options {
    /// How many seeds to run.
    #[arg(long, default_value_t = 300)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Run storms of restores and recoveries instead. Each takes far longer.
    // Off by default for that reason. Turn it on after a change to backups, restores or recoveries.
    #[arg(long)]
    restores: bool,
    /// Have most vehicles make only one or two different reports, and some of those urgent.
    // It finds faults that take equal bytes for the same report. Off by default, since the checks can tell which report was
    // lost or moved only if each is unique. tests/storms.rs runs a few seeds. Turn it on after a change to what a vehicle
    // erases. See journal/bug-840-an-urgent-report-was-erased-for-an-equal-one.md.
    #[arg(long, conflicts_with = "restores")]
    alike: bool,
    /// Run storms in which every server is lost under load, and the group is restored from its store alone.
    // Off by default, since they have few other faults. Turn it on after a change to tails, backups or restores. See
    // journal/tails-in-the-store.md.
    #[arg(long, conflicts_with_all = ["restores", "alike"])]
    tails: bool,
    /// Have a gateway report too, amid more lagging links, slow disks and wrong clocks.
    // Off by default, so that the other storms keep their faults. tests/storms.rs runs a few seeds. Turn it on after a change
    // to gateways, or to how calls are repeated. See journal/a-call-has-one-answer.md.
    #[arg(long, conflicts_with_all = ["restores", "alike", "tails"])]
    gateways: bool,
    #[command(flatten)]
    trace: wrenfield_simulation::Trace,
}

fn main() -> ExitCode {
    let Options {
        seeds,
        first,
        restores,
        alike,
        tails,
        gateways,
        trace,
    } = Options::parse();
    if trace.on {
        tracing_subscriber::fmt()
            .without_time()
            .with_ansi(false)
            .init();
    } else {
        // Each failure is printed below, with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let storms = match restores {
        true => wrenfield_simulation::storms_of_restores,
        false if tails => wrenfield_simulation::storms_of_tails,
        false if gateways => wrenfield_simulation::storms_of_gateways,
        false if alike => wrenfield_simulation::storms_of_alike_reports,
        false => wrenfield_simulation::storms,
    };
    let (tally, failures) = storms(first..first + seeds, trace);
    for (seed, why) in &failures {
        println!("seed {seed}: {why}");
    }
    println!(
        "{tally:?}\n{} passed, {} failed",
        seeds - failures.len() as u64,
        failures.len()
    );
    if failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
