//! `confirm`: would what was done to this vehicle survive a return to snapshots?

use anyhow::ensure;
use authority::{Name, Paths};

use crate::{
    group::Target,
    unconfirmed::{REPEAT, Unconfirmed},
};

/// Wait until the archive has a vehicle's revocation, erasure or new key
///
/// `revoke`, `erase` and `enroll --replace` do this themselves. If one of them says that its change is in force but not
/// yet safe, this finishes the wait. It changes nothing.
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
        let root = seen.layout.shards.get(&session.prefix().root());
        let region = root.map(|it| seen.layout.region_of(it.placement.home));
        ensure!(
            (seen.archive.as_ref().zip(region))
                .is_some_and(|(it, region)| it.url_in(region).is_some()),
            "no store has backups of the shard of {name}, so a return to snapshots would undo any change to it; \
             `wrenfield archive set` names one"
        );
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
