//! `inspect`: what one server's disk holds, read without the server.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use serde_json::json;
use workload::{ServerName, Workload};

use crate::text::{count, number};

/// List the sessions on a stopped server's disk, and how many reports of each it holds
#[derive(clap::Args)]
pub struct Inspect {
    data_dir: PathBuf,
    /// Print one JSON object a session: {shard, session, next, hash}
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    evidence: Option<Evidence>,
}

#[derive(clap::Args)]
#[group(requires_all = ["record", "workload", "server"], conflicts_with = "json")]
struct Evidence {
    /// Print nothing, and write what the disk holds as a record, for `check` to judge with those of `load`
    #[arg(long, value_name = "DIR", required = false)]
    record: PathBuf,
    /// The workload that `load` has played
    #[arg(long, value_name = "FILE", required = false)]
    workload: PathBuf,
    /// Whose disk it is, as the workload names servers: 3.2 is the second in site 3
    #[arg(long, value_name = "SITE.NUMBER", required = false)]
    server: ServerName,
}

impl Inspect {
    pub fn run(self) -> anyhow::Result<()> {
        let mut disk = storage::inspect(&self.data_dir)?;
        // With no other disk to look at, a checkpoint is believed only beside this disk's share of history.
        disk.sessions.retain(|(session, _)| disk.shards[&session.shard()].has_a_share());
        if let Some(Evidence { record, workload, server }) = self.evidence {
            return drill::record_disk(&record, &Workload::read(&workload)?, server, disk.sessions);
        }
        let mut out = BufWriter::new(io::stdout().lock());
        for (session, position) in &disk.sessions {
            let (shard, next, hash) = (session.shard(), position.next, hex::encode(position.hash));
            if self.json {
                writeln!(
                    out,
                    "{}",
                    json!({"shard": shard, "session": session.to_string(), "next": next, "hash": hash})
                )?;
            } else {
                writeln!(out, "{session}  shard {shard:<3}  running hash {hash}  {}", count(next, "report"))?;
            }
        }
        if !self.json {
            writeln!(
                out,
                "{} of {}, of which {} are in history segments ({})",
                count(disk.sessions.iter().map(|(_, position)| position.next).sum::<u64>(), "report"),
                count(disk.sessions.len(), "session"),
                number(disk.history_reports),
                count(disk.history_bytes, "byte"),
            )?;
        }
        Ok(out.flush()?)
    }
}
