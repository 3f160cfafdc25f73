//! `inspect`: what one server's disk holds, read without the server.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use serde_json::json;

use crate::text::{count, number};

/// List the sessions on a stopped server's disk, and how many reports of each it holds
///
/// A disk that lacks some of its share of a shard's history, as a new replica does for a while, holds a session's
/// reports only from `first` on. So does one that holds a shard and not the one that it split from.
#[derive(clap::Args)]
pub struct Inspect {
    data_dir: PathBuf,
    /// Print one JSON object a session: {shard, session, first, next, hash}
    // It gives output that a program can parse. The gain was not measured. Off by default, since people read the plain
    // form more easily. Turn it on in scripts. See journal/operators-tools.md.
    #[arg(long)]
    json: bool,
}

impl Inspect {
    pub fn run(self) -> anyhow::Result<()> {
        let disk = storage::inspect(&self.data_dir)?;
        for (shard, _) in disk
            .shards
            .iter()
            .filter(|(_, on_disk)| !on_disk.has_a_share())
        {
            eprintln!(
                "warning: some of this disk's share of shard {shard}'s history is missing, so only its log counts"
            );
        }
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
                writeln!(
                    out,
                    "{}",
                    json!({"shard": shard, "session": session.to_string(), "first": first, "next": next, "hash": hash})
                )?;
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
