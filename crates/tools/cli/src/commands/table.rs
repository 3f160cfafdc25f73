//! `table`: keeps an archive readable as a Delta Lake table.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use archive::{Location, Store};
use storage::backups;
use table::Keeper;

use crate::{archiving::parse_age, logging::Logging};

/// Keep an archive readable as a Delta Lake table, for DuckDB, Polars and the like
///
/// Run one of these for each store, on any machine. It needs the store, and nothing of the group's. It copies no
/// report, and may be killed at any time. It prints where each group's table is, once that is up to date.
#[derive(clap::Args)]
pub struct Table {
    /// The store, as it was given to `archive set`
    url: String,
    /// The store's keys, as in a server's archive.env [default: the environment's, or the machine's role]
    #[arg(long, value_name = "FILE")]
    archive_env: Option<PathBuf>,
    /// Keep only the table of the group with this id, if several share the store
    #[arg(long, value_name = "ID", value_parser = parse_group)]
    group: Option<u64>,
    /// How long to rest between rounds
    #[arg(long, value_name = "TIME", default_value = "1min", value_parser = crate::times::span)]
    every: Duration,
    /// How long a version stays readable after the next has replaced it. Make it longer than any query
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = parse_age)]
    keep: Duration,
    /// Stop after one round, and fail if it did
    // It gives an exit code for one round. The gain was not measured. Off by default, since the table then falls behind
    // the archive. Turn it on when a scheduler runs the command. See journal/the-table.md.
    #[arg(long)]
    once: bool,
    /// Accept a folder whose path Polars misreads, such as one with a space, since no reader uses Polars on that path
    // Off by default, since Polars would give erased reports. See journal/bug-4100-polars-gave-erased-reports.md.
    #[arg(long)]
    no_polars: bool,
    #[command(flatten)]
    logging: Logging,
}

impl Table {
    pub fn run(self) -> anyhow::Result<()> {
        self.logging.start()?;
        let location = Location::from_operator(&self.url)?;
        if let Location::Folder(folder) = &location
            && !self.no_polars
        {
            check_for_polars(folder)?;
        }
        if let Some(file) = &self.archive_env {
            ensure!(file.is_file(), "there is no file {}", file.display());
        }
        let keys = self.archive_env.clone().unwrap_or_default();
        let store = Store::new(&location.to_string(), &keys)?;
        let chosen_groups = || {
            let mut groups = backups::groups(&store)?;
            groups.retain(|group| self.group.is_none_or(|only| only == *group));
            if groups.len() > 1 {
                groups.retain(|group| !is_unfounded(&store, *group));
            }
            anyhow::Ok(groups)
        };
        let mut groups = chosen_groups()?;
        ensure!(
            !groups.is_empty(),
            "no such group has used {location}; `wrenfield archive` says which store a group uses"
        );
        let mut keepers = BTreeMap::new();
        loop {
            for &group in &groups {
                let keeper = || (Keeper::new(&store, group, self.keep), false);
                keepers.entry(group).or_insert_with(keeper);
            }
            // A former group's folder is deleted after a restore. But an empty listing may be of a store that is away.
            keepers.retain(|group, _| groups.is_empty() || groups.contains(group));
            let mut failure = None;
            for (group, (keeper, is_announced)) in &mut keepers {
                let table = root_of(&location, *group);
                match keeper.round() {
                    Ok(()) if *is_announced => {}
                    Ok(()) => {
                        println!("{table}");
                        *is_announced = true;
                    }
                    Err(error) if self.once => failure = Some((table, error)),
                    Err(error) => tracing::warn!("{table} is not up to date: {error:#}"),
                }
            }
            match failure {
                Some((table, error)) => {
                    return Err(error).context(format!("{table} is not up to date"));
                }
                None if self.once => return Ok(()),
                None => thread::sleep(self.every),
            }
            // `restore` founds a new group in the same store.
            match chosen_groups() {
                Ok(listed) => groups = listed,
                Err(error) => tracing::warn!("cannot look for new groups: {error:#}"),
            }
        }
    }
}

/// Polars finds no deletion vectors under a path that a URL must escape, and then gives the rows that they leave out.
fn check_for_polars(folder: &Path) -> anyhow::Result<()> {
    // A reader follows links too. A folder that is missing is named later.
    let real = folder.canonicalize().unwrap_or_else(|_| folder.into());
    ensure!(
        !Location::Folder(real.clone()).to_string().contains('%'),
        "Polars would give erased reports from a table in {}, since that path has a space, an accent or another character \
         that a URL must escape. Mount the folder at a plain path, as with `mount --bind`, and use that path here and in \
         every reader. If no reader uses Polars on this path, give --no-polars",
        real.display()
    );
    Ok(())
}

/// A restore that is refused, interrupted or still copying has a folder with no marker and no backup. So has a group
/// that was deleted from MinIO, which lists folders for as long as their objects have earlier versions. A group that has
/// only lost its marker is not passed over, nor is one that cannot be looked at.
fn is_unfounded(store: &Store, group: u64) -> bool {
    store.is_marked(group).is_ok_and(|it| !it)
        && backups::latest(store, group).is_ok_and(|it| it.is_empty())
}

/// As a reader would name it.
fn root_of(store: &Location, group: u64) -> String {
    let store = match store {
        Location::Folder(folder) => folder.display().to_string(),
        Location::S3 { bucket, prefix, .. } => format!("s3://{bucket}/{prefix}"),
    };
    format!("{}/group-{group:016x}", store.trim_end_matches('/'))
}

fn parse_group(text: &str) -> anyhow::Result<u64> {
    u64::from_str_radix(text.trim_start_matches("group-"), 16).context("an id is 16 hex digits")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn folders_that_are_listed_but_have_no_objects_are_no_group() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("group-0000000000000007/backups/0")).unwrap();
        let location = Location::from_operator(dir.path().to_str().unwrap()).unwrap();
        let store = Store::new(&location.to_string(), &PathBuf::new()).unwrap();

        assert_eq!(backups::shards(&store, 7).unwrap().len(), 1);
        assert!(is_unfounded(&store, 7));
    }
}
