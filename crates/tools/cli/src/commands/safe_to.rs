//! `safe-to`: whether a server, or its disk, can be taken away just now.

use std::{collections::BTreeSet, process::ExitCode, time::Duration};

use anyhow::Context;
use authority::Paths;
use health::Removal;

use crate::{
    group::{TargetOrServer, find_server},
    safety, text,
    waiting::Waiting,
};

/// Exit 0 if the group can do without these servers, or their disks, just now, and 3 if not
///
/// It is safe if every shard that they hold would still acknowledge reports and give its history, even if one more
/// server then failed. The archive, and shards that they do not hold, make no difference. A yes takes a few seconds,
/// since it rests only on what happened after you asked.
///
/// A yes reserves the servers, and others who ask count them as gone. That ends when they restart, which for a
/// wipe must be on an empty disk, or after --hold. So act on it within that time, or ask again.
#[derive(clap::Args)]
pub struct SafeTo {
    action: Action,
    /// Their ids or names [default, with --config: that server]
    #[arg(value_name = "SERVER", required_unless_present_any = ["config", "credentials"])]
    servers: Vec<String>,
    /// How many more servers must then be able to fail
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=1))]
    spare: u8,
    /// For how long a yes stays true, if the servers are not stopped meanwhile
    #[arg(long, value_name = "SPAN", default_value = "5min", value_parser = crate::times::span)]
    hold: Duration,
    /// Only ask. Nothing is reserved, so do not act on a yes
    // It asks without holding up anyone else's maintenance. The gain was not measured. Off by default, since two
    // callers could both be told yes. Turn it on for a dashboard or a plan, and never before acting. See
    // journal/bug-007-safe-to-told-everyone-yes.md.
    #[arg(long)]
    dry_run: bool,
    /// Give up an earlier yes for these servers
    // It frees a reservation before it runs out. The gain was not measured. Off by default, since it undoes what the
    // command is for. Turn it on when you will not act on a yes. See journal/bug-007-safe-to-told-everyone-yes.md.
    #[arg(long, conflicts_with = "dry_run")]
    cancel: bool,
    #[command(flatten)]
    waiting: Waiting,
    #[command(flatten)]
    target: TargetOrServer,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Stop, restart or reboot them, keeping their disks
    Stop,
    /// Empty or replace their disks, or lose them for good
    Wipe,
}

impl SafeTo {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        let mut group = self.target.connect(paths)?;
        let servers: BTreeSet<_> = if self.servers.is_empty() {
            [group
                .as_server
                .context("name a server, or give its configuration with --config")?]
            .into()
        } else {
            let members = group.ask(api::Client::status)?.layout.members;
            self.servers
                .iter()
                .map(|server| find_server(&members, server))
                .collect::<Result<_, _>>()?
        };
        let (removal, verb) = match self.action {
            Action::Stop => (Removal::Stop, "stop"),
            Action::Wipe => (Removal::Wipe, "wipe"),
        };
        let named = text::servers(&Vec::from_iter(servers.iter().copied()));
        if self.cancel {
            safety::reserve(&mut group, &servers, removal, 0, 0)?;
            println!("no longer reserved: {named}");
            return Ok(ExitCode::SUCCESS);
        }
        let hold_s = self.hold.as_secs().clamp(1, u32::MAX.into()) as u32;
        let hold_s = (!self.dry_run).then_some(hold_s);
        let objections = safety::objections(
            &mut group,
            &servers,
            (removal, self.spare),
            hold_s,
            &self.waiting,
        )?;
        if let Some(hold_s) = hold_s.filter(|_| objections.is_empty()) {
            eprintln!("reserved until it is used, or for {hold_s} s; after that, ask again");
        }
        let answer = if objections.is_empty() {
            "safe"
        } else {
            "not safe"
        };
        println!("{answer} to {verb} {named}");
        objections
            .iter()
            .for_each(|objection| println!("* {objection}"));
        Ok(if objections.is_empty() {
            ExitCode::SUCCESS
        } else {
            ExitCode::from(3)
        })
    }
}
