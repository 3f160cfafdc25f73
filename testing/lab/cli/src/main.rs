//! `wrenfield-lab`: the commands that test a group.
//!
//! They bring an attack generator, an S3 server and a preloaded library, none of which belongs on a server.

mod age;
mod inspect;
mod product;
mod workloads;

use std::{net::SocketAddr, path::PathBuf, process::ExitCode, time::Duration};

use authority::Paths;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays workloads, faults and attacks against Wrenfield Ingest, and judges what happened.
#[derive(Parser)]
#[command(name = "wrenfield-lab", version, max_term_width = 110)]
struct Arguments {
    /// The group's directory, as `wrenfield up` or `wrenfield init` wrote it
    #[arg(
        long,
        global = true,
        env = "WRENFIELD_DIR",
        default_value = "wrenfield-group",
        display_order = 100
    )]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Drill(workloads::Drill),
    Load(workloads::Load),
    /// Unbundle what `load --trunk` sends to the server on this machine. It listens on the next UDP port
    Trunk {
        /// Where that server hears vehicles. It must list 127.0.0.1 as a router
        server: SocketAddr,
    },
    Inspect(inspect::Inspect),
    Check(workloads::Check),
    Age(age::Age),
    /// Carry traffic between servers for the drill that started it
    #[command(hide = true)]
    DrillRelay,
}

fn main() -> ExitCode {
    let Arguments { dir, command } = Arguments::parse();
    let succeeded = |()| ExitCode::SUCCESS;
    let outcome = match command {
        Command::Drill(command) => command.run(),
        Command::Load(command) => command.run(&Paths::new(dir)),
        Command::Trunk { server } => {
            let Err(error) = drill::run_far_end(server);
            Err(anyhow::Error::new(error).context(format!("the trunk for {server} failed")))
        }
        Command::Inspect(command) => command.run().map(succeeded),
        Command::Check(command) => command.run(),
        Command::Age(command) => command.run().map(succeeded),
        Command::DrillRelay => drill::relay().map(succeeded),
    };
    // An error is kept apart from a broken promise, which exits 1.
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        drill::CANNOT_RUN.into()
    })
}

/// Parses a flag's value, such as `1.5`.
fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
