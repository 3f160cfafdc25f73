//! `drill`, `load` and `check`: trying a workload. They exit 0 on a pass, 1 on a failure, and 2 if they
//! could not tell.

use std::{
    path::PathBuf,
    process::ExitCode,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use authority::Paths;
use check::Verdict;
use load::Slice;
use workload::{Action, Workload};

use crate::{product::Product, seconds};

/// Run a workload on this machine with real faults, and judge the run against every promise
#[derive(clap::Args)]
pub struct Drill {
    /// The workload (see workloads/README.md)
    file: PathBuf,
    /// Where result.json, report.html, logs and the record go. The servers' disks are here during the run
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Delete the record once it is judged; a large run's is gigabytes
    // It frees the record's room. The gain was not measured. Off by default, since a failure cannot be studied without
    // the record. Turn it on when only the figures are wanted. See journal/the-first-version-measured.md.
    #[arg(long)]
    drop_record: bool,
    /// The previous release's `wrenfield`, which each server runs until an `upgrade` names it
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    #[command(flatten)]
    product: Product,
}

/// Drive a workload's vehicles against the running group in --dir, and write a record for `check`
#[derive(clap::Args)]
pub struct Load {
    /// The workload. What it does to servers, rekeys aside, is left to whoever runs them
    file: PathBuf,
    /// Where the record goes
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// This machine's share of the vehicles, in order of home site: 2/8 is the second of eight
    #[arg(long, value_name = "N/OF", requires = "start_at")]
    slice: Option<Slice>,
    /// The workload's time 0, the same for every slice [default: when the vehicles are ready]
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = seconds)]
    start_at: Option<Duration>,
    /// Bundle the vehicles' datagrams, for a `wrenfield-lab trunk` beside each server
    // It keeps a network that runs in software from filling before the servers do. Off by default, since it needs
    // jumbo frames and a process on each server's machine. See journal/the-target-on-separate-machines.md.
    #[arg(long)]
    trunk: bool,
}

/// Judge the records of one run against every promise
#[derive(clap::Args)]
pub struct Check {
    /// Each machine's record
    #[arg(required = true, value_name = "DIR")]
    records: Vec<PathBuf>,
    /// Write result.json and report.html here
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl Drill {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self {
            file,
            out,
            drop_record,
            previous,
            product,
        } = self;
        let (program, workload) = (product.find()?, Workload::read(&file)?);
        anyhow::ensure!(
            previous.is_some()
                || workload
                    .events
                    .iter()
                    .all(|it| it.action != Action::Upgrade),
            "this workload has an `upgrade`, so give --previous; `scripts/previous-release` builds that binary",
        );
        let previous = previous.map(|file| {
            (file.canonicalize()).with_context(|| format!("cannot find {}", file.display()))
        });
        let drill = drill::Drill {
            workload,
            out,
            keep_record: !drop_record,
            program,
            previous: previous.transpose()?,
        };
        let code = announce(&drill.run()?);
        println!("plots are in {}", drill.out.join("report.html").display());
        Ok(code)
    }
}

impl Load {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        let load = drill::Load {
            workload: Workload::read(&self.file)?,
            slice: self.slice.unwrap_or(Slice::WHOLE),
            group: paths.dir().to_owned(),
            start_at: self
                .start_at
                .map(|since_1970| SystemTime::UNIX_EPOCH + since_1970),
            record: self.out,
            is_trunked: self.trunk,
        };
        load.run()?;
        println!(
            "recorded; judge it, with any other slices, by `wrenfield-lab check {}`",
            load.record.display()
        );
        Ok(ExitCode::SUCCESS)
    }
}

impl Check {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let verdict = check::judge(&self.records)?;
        self.out.map(|out| verdict.write(&out)).transpose()?;
        Ok(announce(&verdict))
    }
}

fn announce(verdict: &Verdict) -> ExitCode {
    print!("{verdict}");
    if verdict.passed() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
