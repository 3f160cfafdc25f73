//! `inspect`: adds one server's disk to the record of a run.

use std::path::PathBuf;

use workload::{ServerName, Workload};

/// Write what a stopped server's disk holds as a record, for `check` to judge with those of `load`
#[derive(clap::Args)]
pub struct Inspect {
    data_dir: PathBuf,
    /// Where the record goes
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
    /// The workload that `load` has played
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Whose disk it is, as the workload names servers: 3.2 is the second in site 3
    #[arg(long, value_name = "SITE.NUMBER")]
    server: ServerName,
}

impl Inspect {
    pub fn run(self) -> anyhow::Result<()> {
        let mut disk = storage::inspect(&self.data_dir)?;
        for (shard, on_disk) in &disk.shards {
            if !on_disk.has_a_share() {
                eprintln!("warning: this disk lacks some of its share of shard {shard}'s history");
            }
        }
        // A record says that a disk holds a session from its first report. With no other disk to look at, what
        // came before a split is taken on trust.
        let mut sessions = std::mem::take(&mut disk.sessions);
        sessions.retain(|&(session, _)| {
            let latest = disk.shards_of(session).next();
            latest.is_none_or(|(_, it)| it.first_held(session) == it.inherited(session))
        });
        let workload = Workload::read(&self.workload)?;
        drill::record_disk(&self.record, &workload, self.server, sessions)
    }
}
