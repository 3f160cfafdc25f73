//! `clear-alarm`: an operator has dealt with what vehicles said was lost.

use anyhow::ensure;
use authority::{Name, Paths};

use crate::group::Target;

/// Stop flagging a vehicle's reports as perhaps incomplete
///
/// A vehicle raises an alarm when it finds that the group has lost reports which it had acknowledged. It says so only
/// once, so first keep the output of `wrenfield vehicles --flagged --json`. Clearing brings no report back.
#[derive(clap::Args)]
pub struct ClearAlarm {
    /// The name that it was enrolled under, or its session id
    #[arg(required_unless_present = "all")]
    name: Option<Name>,
    /// Clear every vehicle's alarm
    // It takes one log entry in each shard, in place of one for each vehicle. Off by default, since it also clears alarms
    // that nobody has looked at. Turn it on after a restore. See journal/vehicles-raise-alarms.md.
    #[arg(long, conflicts_with = "name")]
    all: bool,
    #[command(flatten)]
    target: Target,
}

impl ClearAlarm {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let Some(name) = &self.name else {
            group.finish(|server| server.clear_alarms(None))?;
            println!("cleared every alarm");
            return Ok(());
        };
        let session = group.find_session(paths, name)?;
        group.finish(|server| server.clear_alarms(Some(session)))?;
        ensure!(
            !(group.summary_if_known(session)?).is_some_and(|it| it.perhaps_incomplete),
            "{name} is still flagged: it has raised another alarm, or its shard has had more than it can list. See \
             `wrenfield vehicle {name}`"
        );
        println!("{name} has no alarm now");
        Ok(())
    }
}
