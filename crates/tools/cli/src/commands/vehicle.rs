//! `vehicle`: why is this one silent?

use authority::{Name, Paths};

use crate::{group::Target, vehicle_status::VehicleStatus};

/// Show what the group knows of one vehicle: its last report, its key, and why it may be silent
///
/// A refusal, a welcome, a repeat or a poll is known only if the vehicle's shard judged it, under its present leader. A packet that no server
/// can open names no vehicle, and is only counted: see REFUSED in `wrenfield status`.
#[derive(clap::Args)]
pub struct Vehicle {
    /// The name that it was enrolled under, or its session id
    name: Name,
    // It gives output that a program can parse. The gain was not measured. Off by default, since people read the plain
    // form more easily. Turn it on in scripts. See journal/operators-tools.md.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Vehicle {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let known = VehicleStatus::gather(&mut self.target.connect(paths)?, paths, &self.name, 1)?;
        if self.json {
            println!("{}", serde_json::to_string_pretty(&known)?);
        } else {
            known
                .lines()
                .iter()
                .for_each(|(heading, text)| println!("{heading:13}{text}"));
        }
        anyhow::ensure!(
            known.unreadable.is_none(),
            "its last report cannot be read; see `wrenfield status`"
        );
        Ok(())
    }
}
