//! `inspect`: what one server's disk holds, read without the server.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Write},
    ops::Range,
    path::PathBuf,
};

use anyhow::{bail, ensure};
use archive::Location;
use authority::Paths;
use directory::Piece;
use serde_json::json;
use storage::ShardOnDisk;

use crate::text::{count, number};

/// List the sessions on a stopped server's disk, and how many reports of each it holds
///
/// A disk that lacks some of its share of a shard's history, as a new replica does for a while, holds a session's
/// reports only from `first` on. So does one that holds a shard and not the one that it split from.
#[derive(clap::Args)]
pub struct Inspect {
    /// With --left-behind it may be several, which together can give reports that none has whole
    #[arg(required = true, value_name = "DATA_DIR")]
    data_dirs: Vec<PathBuf>,
    /// Print one JSON object a session: {shard, session, first, next, hash}
    // It gives output that a program can parse. The gain was not measured. Off by default, since people read the plain
    // form more easily. Turn it on in scripts. See journal/operators-tools.md.
    #[arg(long)]
    json: bool,
    /// Add `shards` to each object: the flushes that this disk lacks, and the session's reports in each of its parts
    // With every disk's listing, it shows whether a report is in a flush that some disk lacks. The gain was not measured.
    // Off by default, since it reads history twice and keeps a line for each session of each part. Turn it on to count
    // copies across disks. See journal/bug-285-the-audit-missed-copies-on-disks-that-lacked-another-flush.md.
    #[arg(long, requires = "json")]
    flushes: bool,
    /// For a disk of the group that the one in --dir was restored from, or of another restore of that: list only what the
    /// restore did not take, write those reports to left-behind/ as Parquet, and fail if there is anything
    // It shows what would be lost with the disk. The gain was not measured. Off by default, since it needs a restored
    // group's folder. Turn it on before you wipe an old disk. See journal/bug-1061-an-old-group-runs-on-without-its-store.md.
    #[arg(long, conflicts_with = "json")]
    left_behind: bool,
    /// With --left-behind: another store in which either group has kept its archive
    #[arg(long, value_name = "URL", value_parser = Location::from_operator, requires = "left_behind")]
    from: Vec<Location>,
}

impl Inspect {
    fn list_what_is_left_behind(&self, paths: &Paths) -> anyhow::Result<()> {
        let left = super::restore::left_behind_on(&self.data_dirs, &self.from, paths)?;
        left.lines.iter().for_each(|it| println!("{it}"));
        if !left.lines.is_empty() {
            left.notes.iter().for_each(|it| eprintln!("{it}"));
        }
        ensure!(
            left.lines.is_empty(),
            "the restored group lacks those, and this disk may have the last copy. Repeat each revocation, new key, \
             erasure, command and other change in the new group. To read the results of commands, give the old disks to \
             `wrenfield restore --rehearse`, and ask that group"
        );
        println!("the restore took all that this disk has");
        Ok(())
    }

    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        if self.left_behind {
            return self.list_what_is_left_behind(paths);
        }
        let [data_dir] = &self.data_dirs[..] else {
            bail!("give one data directory at a time, unless it is for --left-behind");
        };
        let disk = storage::inspect(data_dir)?;
        for (shard, _) in disk
            .shards
            .iter()
            .filter(|(_, on_disk)| !on_disk.has_a_share())
        {
            eprintln!(
                "warning: some of this disk's share of shard {shard}'s history is missing, so only its log counts"
            );
        }
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (&shard, on_disk) in disk.shards.iter().filter(|_| self.flushes) {
            for &id in on_disk.pieces.keys().filter(|id| id.piece.is_part()) {
                let runs = storage::runs_in_part(data_dir, shard, id)?;
                let of_its_kind = parts.entry((shard, id.piece)).or_default();
                of_its_kind.push((id.segment.flushes(), runs));
            }
        }
        let ends = |range: &Range<u64>| [range.start, range.end];
        let in_shard = |session, shard, on_disk: &ShardOnDisk| {
            let parts = parts
                .get(&(shard, Piece::of(session)))
                .into_iter()
                .flatten();
            let parts = parts.map(|(flushes, runs)| {
                json!({"flushes": ends(flushes), "reports": runs.get(&session).map(ends)})
            });
            json!({
                "shard": shard,
                "reports": ends(&on_disk.saved[&session]),
                "flushes": on_disk.manifest.flushes(),
                "lacks": Vec::from_iter(on_disk.lacks().iter().map(ends)),
                "parts": Vec::from_iter(parts),
            })
        };
        let mut out = BufWriter::new(io::stdout().lock());
        let mut reports = 0;
        for (session, position) in &disk.sessions {
            let first = disk.first_held(*session);
            let (shard, next, hash) = (
                disk.shards_of(*session)
                    .next()
                    .map(|(shard, _)| shard)
                    .unwrap_or(session.prefix().root()),
                position.next,
                hex::encode(position.hash),
            );
            reports += next - first;
            if self.json {
                let mut row = json!({"shard": shard, "session": session.to_string(), "first": first, "next": next, "hash": hash});
                if self.flushes {
                    let shards = disk.shards_of(*session);
                    row["shards"] = shards.map(|(id, it)| in_shard(*session, id, it)).collect();
                }
                writeln!(out, "{row}")?;
            } else {
                let held = count(next - first, "report");
                let from = if first > 0 {
                    format!(", from report {first} on")
                } else {
                    String::new()
                };
                writeln!(
                    out,
                    "{session}  shard {shard:<3}  running hash {hash}  {held}{from}"
                )?;
            }
        }
        if !self.json {
            writeln!(
                out,
                "{} of {}, of which {} are in history segments ({})",
                count(reports, "report"),
                count(disk.sessions.len(), "session"),
                number(disk.history_reports),
                count(disk.history_bytes, "byte"),
            )?;
        }
        Ok(out.flush()?)
    }
}
