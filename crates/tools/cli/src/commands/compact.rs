//! `compact`: puts every report in its long-term form.

use authority::Paths;

use crate::group::Target;

/// Put every report saved so far in its long-term form, and wait until that is done
///
/// Shards flush and compact by themselves, so a group never needs this. It is for measuring what history
/// costs, or for getting back the room that small segments take. It waits for any server that is down.
#[derive(clap::Args)]
pub struct Compact {
    #[command(flatten)]
    target: Target,
}

impl Compact {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let id = rand::random();
        self.target
            .connect(paths)?
            .finish(|server| server.compact(id))?;
        println!("every report saved so far has been flushed and compacted");
        Ok(())
    }
}
