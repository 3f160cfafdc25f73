//! `purge`: destroys the bytes of reports that are erased already.

use std::path::PathBuf;

use authority::{Name, Paths};

use crate::{
    group::Target,
    purging::{GONE, destroy_all},
    unconfirmed::{REPEAT, Unconfirmed},
    vehicle_list,
};

/// Destroy the bytes of a vehicle's erased reports now, and wait until they are gone. It erases nothing more
///
/// This is the second half of `erase --now`. It fails and says where the bytes may still be, and is safe to repeat at any
/// time. It writes the history of the vehicle's shard again.
#[derive(clap::Args)]
pub struct Purge {
    /// The name that it was enrolled under, or its session id
    #[arg(required_unless_present = "vehicles")]
    name: Option<Name>,
    /// Do so for every vehicle in this CSV file. Its header is `name`, and if you like `session`
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    vehicles: Option<PathBuf>,
    /// It asks nothing, but a script may give this to it as to `erase`
    #[arg(long, hide = true)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

impl Purge {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let sessions = match (&self.name, &self.vehicles) {
            (Some(name), _) => match name.as_session() {
                // The group may have forgotten it, and still have had its reports in the store.
                Some(id) if group.look_up_vehicle(paths, name)?.is_none() => vec![id],
                _ => vec![group.find_session(paths, name)?],
            },
            (None, file) => {
                let file = file.as_ref().expect("it is required without a name");
                let listed = vehicle_list::read(file, &group, paths)?;
                listed.iter().map(|it| it.session).collect()
            }
        };
        super::bootstrap::delete_first_checkpoints(paths, group.latest_directory()?.group)?;
        destroy_all(&mut group, &sessions, "repeat this")?;
        Unconfirmed::from_iter(sessions).confirm(&mut group, "any erasure", REPEAT)?;
        println!("nothing more was erased. As for the reports that had been, {GONE}");
        Ok(())
    }
}
