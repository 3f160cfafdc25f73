//! One file for each command, or small family of them. `--help` lists them in this order.

mod enroll;
mod flap;
mod init;
mod serve;

use std::process::ExitCode;

use authority::Paths;

#[derive(clap::Subcommand)]
pub enum Command {
    Enroll(enroll::Enroll),
    Flap(flap::Flap),
    Init(init::Init),
    Router(serve::Router),
}

impl Command {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        match self {
            Self::Enroll(command) => command.run(paths),
            Self::Flap(command) => command.run(paths),
            Self::Init(command) => command.run(paths),
            Self::Router(command) => command.run(paths),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Parses a flag's value, such as `1.5`.
fn seconds(text: &str) -> anyhow::Result<std::time::Duration> {
    Ok(std::time::Duration::try_from_secs_f64(text.parse()?)?)
}
