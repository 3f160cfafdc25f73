//! `archive`: gives the group an object store for its old history, or shows the one that it has.

use std::{fs, time::Duration};

use anyhow::Context;
use archive::Location;
use authority::Paths;
use directory::Region;

use crate::{
    archiving::{self, Leaving, Risks, parse_age},
    consent::Consent,
    group::{Group, Target},
    local::Pids,
    overview::Overview,
};

/// Show or set the object store to which old history is moved; by default there is none
#[derive(clap::Args)]
pub struct Archive {
    #[command(subcommand)]
    verb: Option<Verb>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Start or resume archiving, or move to a store that holds a copy of the present one
    ///
    /// A new store needs the root key. It should be a bucket with versioning, where no server's key may delete versions.
    ///
    /// Every server must reach the same store. For S3, each takes its credentials from archive.env beside
    /// its other credentials, or else from its environment or its machine's role. Under `wrenfield up`, the
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY of this command are written there for you.
    Set {
        /// A shared folder, or s3://BUCKET/PREFIX?endpoint=https://HOST:PORT&region=NAME
        url: String,
        /// The region whose store this is, in a group that has regions. Only its servers use the store
        #[arg(long, value_name = "NAME")]
        region: Option<String>,
        /// Move history there once it is this old, such as 6h [default: as it is, or 1day]
        #[arg(long, value_name = "AGE", value_parser = parse_age)]
        after: Option<Duration>,
        /// Do not ask before ending a pause for the other regions too
        // It lets a script resume a group that has regions. The gain was not measured. Off by default, since another
        // store may be half copied. Turn it on once every copy is done. See journal/bug-1010-one-regions-store-ended-every-pause.md.
        #[arg(long)]
        resume_others: bool,
        #[command(flatten)]
        risks: Risks,
        #[command(flatten)]
        leaving: Leaving,
        #[command(flatten)]
        consent: Consent,
    },
    /// Stop changing the store's history, so that it can be copied. It is still read, and new history stays local
    Pause,
    /// Do without an archive. This is refused while it holds any history
    Off(Leaving),
}

impl Archive {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let group = &mut self.target.connect(paths)?;
        group.put_off_the_outdated();
        match &self.verb {
            None => {}
            Some(Verb::Set {
                url,
                region,
                after,
                resume_others,
                risks,
                leaving,
                consent,
            }) => {
                let region = &Region(region.clone());
                if !resume_others {
                    archiving::ask_before_resuming_others(group, region, consent)?;
                }
                set(
                    group,
                    paths,
                    region,
                    url,
                    *after,
                    (risks, *leaving),
                    consent,
                )?;
            }
            Some(Verb::Pause) => drop(archiving::pause(group)?),
            Some(Verb::Off(leaving)) => archiving::turn_off(group, paths, *leaving)?,
        }
        match Overview::gather(group, paths)?.archive_line() {
            Some(line) => println!("{line}"),
            None => println!(
                "{}",
                archiving::without_an_archive(&group.ask(api::Client::status)?)
            ),
        }
        Ok(())
    }
}

/// Under `up`, the servers are on this machine, so a folder can be made for them and credentials handed over.
pub fn set(
    group: &mut Group,
    paths: &Paths,
    region: &Region,
    url: &str,
    after: Option<Duration>,
    (risks, leaving): (&Risks, Leaving),
    consent: &Consent,
) -> anyhow::Result<()> {
    let (location, is_local) = (Location::from_operator(url)?, Pids::read(paths).is_some());
    // Its servers share a machine with the root key, so there is no keeping their thief from anything.
    let risks = &Risks {
        unprotected: risks.unprotected || is_local,
        ..*risks
    };
    let credentials = match &location {
        Location::Folder(folder) if is_local => {
            fs::create_dir_all(folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
            None
        }
        _ => archive::credentials_in_environment().filter(|_| is_local),
    };
    let set = |group| {
        archiving::set(
            group,
            paths,
            region,
            &location,
            after,
            (risks, leaving),
            consent,
        )
    };
    let Some(credentials) = credentials else {
        return set(group);
    };
    let plan = paths.read_plan()?;
    let before = paths.archive_credentials(&plan, region)?;
    paths.set_archive_credentials(&plan, region, Some(&credentials))?;
    // Wrong ones must not take the place of those that the present store accepts.
    set(group)
        .inspect_err(|_| drop(paths.set_archive_credentials(&plan, region, before.as_deref())))
}
