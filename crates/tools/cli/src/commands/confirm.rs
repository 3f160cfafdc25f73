//! `confirm`: would what was done to this vehicle survive a return to snapshots?

use anyhow::{Context, ensure};
use authority::{Name, Paths};

use crate::{
    endings,
    group::Target,
    unconfirmed::{REPEAT, Unconfirmed},
};

/// Wait until the archive and the list of endings have a vehicle's revocation, erasure or new key
///
/// `revoke`, `erase` and `enroll --replace` do this themselves. If one of them says that its change is in force but not
/// yet safe, this finishes the wait. It changes nothing in the group.
#[derive(clap::Args)]
pub struct Confirm {
    /// The name that it was enrolled under, or its session id
    name: Name,
    #[command(flatten)]
    target: Target,
}

impl Confirm {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut group, name) = (self.target.connect(paths)?, &self.name);
        let session = group.find_session(paths, name)?;
        let seen = group.latest_directory()?;
        if !endings::has_a_store(&seen, session) {
            let list = endings::note(&mut group, &[session].into())?;
            let list = list.filter(|it| it.is_file()).with_context(|| {
                format!(
                    "no store has backups of the shard of {name}, and no list of endings is kept, so a return to \
                     snapshots would undo any change to it; `wrenfield archive set` names a store"
                )
            })?;
            crate::unfinished_replacement::forget(paths, name);
            let list = list.display();
            println!(
                "{list} has every revocation, erasure and new key of {name}, which no archive does"
            );
            return Ok(());
        }
        ensure!(
            !seen.signed.is_still_a_copy(),
            "this group is a rehearsal, or half restored, so it writes nothing to its store"
        );
        let change = format!("any change to {name}");
        Unconfirmed::from_iter([session]).confirm(&mut group, &change, REPEAT)?;
        crate::unfinished_replacement::forget(paths, name);
        println!("the archive has every revocation, erasure and new key of {name}");
        Ok(())
    }
}
