//! `register`: tells the group of vehicles that were enrolled away from it.

use std::path::PathBuf;

use anyhow::ensure;
use api::Registration;
use authority::{Delegate, Paths};

use crate::{
    group::{Group, Target},
    text::{self, count},
};

/// Tell the group of vehicles that were enrolled while it could not be reached. It is safe to repeat
///
/// Those that the root enrolled can report without this. But their reports have no name in the feed until it is done.
#[derive(clap::Args)]
pub struct Register {
    /// A copy of the list of vehicles, which holds no secrets [default: the authority's, or the enroller's]
    file: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl Register {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let delegate = Delegate::open(&self.target.credentials(paths))?;
        let ledger = self
            .file
            .or(delegate.map(|it| it.ledger()))
            .unwrap_or_else(|| paths.ledger());
        let vehicles = authority::read_ledger(&ledger)?;
        let registered = count(vehicles.len(), "vehicle");
        register(&mut group, vehicles)?;
        println!("registered {registered}");
        Ok(())
    }
}

/// The enrolment stands if the group is out of reach, so that is only a warning. A refusal is an error.
pub fn register_if_reachable(
    target: &Target,
    paths: &Paths,
    vehicles: Vec<Registration>,
) -> anyhow::Result<()> {
    match target
        .connect(paths)
        .and_then(|mut group| register(&mut group, vehicles))
    {
        Err(error)
            if !matches!(
                error.downcast_ref(),
                Some(api::Error::Refused(api::Refusal::SessionTaken(_)))
            ) =>
        {
            eprintln!(
                "note: the group has not been told, so run `wrenfield register` later: {error:#}"
            );
            Ok(())
        }
        done => done,
    }
}

pub fn register(group: &mut Group, mut vehicles: Vec<Registration>) -> anyhow::Result<()> {
    // In this order a call concerns one shard, or very few.
    vehicles.sort_unstable_by_key(|vehicle| vehicle.session);
    for some in vehicles.chunks(Registration::MAX_IN_A_CALL) {
        let progress = group.ask(|server| server.register(some))?;
        ensure!(
            progress.is_done(),
            "{} did not answer",
            text::logs(&progress.waiting_for)
        );
    }
    Ok(())
}
