//! `add`, `drain` and `remove`: changing which servers are in a running group.

mod add;
mod draining;
mod leaving;

use authority::{Paths, Provisioner};
use directory::Member;
use orders::{Servers, belief};

pub use self::{
    add::Add,
    leaving::{Drain, Remove, note_removal},
};
use crate::group::{Group, router_control};

/// Notes in the plan the servers that were removed from another machine. A thief may have done that, so it takes only
/// those that the operator `treats_as_gone` too.
pub fn take_removals(
    records: &mut Provisioner,
    group: &Group,
    treats_as_gone: impl Fn(&Member) -> bool,
) -> anyhow::Result<()> {
    let members = records.plan().members_in_service()?;
    if !members.values().any(&treats_as_gone) {
        return Ok(());
    }
    let seen = group.directories(&members);
    for (id, member) in members {
        if treats_as_gone(&member) && belief::is_removed(id, &seen) {
            records.retire(id)?;
            println!("noted that server {id} ({}) has been removed", member.name);
        }
    }
    Ok(())
}

/// Writes Prometheus's targets, if the group has a folder on this machine. As with the router, failing is only a warning.
fn list_targets<'a>(paths: &Paths, servers: impl Iterator<Item = &'a Member>) {
    if paths.dir().is_dir()
        && let Err(error) = paths.write_prometheus_targets(servers)
    {
        eprintln!("warning: {error}");
    }
}

/// The group has changed whether or not its router can be told, so failing here is only a warning.
fn tell_router(paths: &Paths, change: impl FnOnce(&mut router::Client) -> anyhow::Result<()>) {
    let tell = |control| change(&mut router::Client::connect(control)?);
    if let Ok(Err(error)) = router_control(paths).map(tell) {
        eprintln!(
            "warning: the router was not told, but {} is up to date: {error}",
            paths.router_config().display()
        );
    }
}
