//! One file for each command, or small family of them. `--help` lists them in this order.

mod addresses;
mod announce;
mod archive;
mod autosplit;
mod bootstrap;
mod bridge;
mod clear_alarm;
pub mod command;
mod compact;
mod completions;
mod confirm;
mod credential;
mod declare_wiped;
mod enroll;
mod enrolled_before;
mod erase;
mod export;
mod feed;
mod flap;
mod health;
mod init;
mod inspect;
mod keys;
mod limits;
mod membership;
mod page;
mod placement;
mod query;
mod quota;
mod receive;
mod recover;
mod redundancy;
mod register;
mod restore;
mod retain;
mod root;
mod safe_to;
mod send;
mod serve;
mod sink;
mod split;
mod status;
mod table;
mod unsafe_recovery;
mod up;
mod upgrade;
mod vehicle;
mod vehicles;
mod workshop;

use std::process::ExitCode;

use authority::Paths;

#[derive(clap::Subcommand)]
pub enum Command {
    Up(up::Up),
    Enroll(enroll::Enroll),
    Register(register::Register),
    Send(send::Send),
    Query(query::Query),
    Feed(feed::Feed),
    Export(export::Export),
    Sink(sink::Sink),
    Bridge(bridge::Bridge),
    #[command(name = "command")]
    ToVehicles(command::Command),
    Receive(receive::Receive),
    Flap(flap::Flap),
    Status(status::Status),
    SafeTo(safe_to::SafeTo),
    Vehicle(vehicle::Vehicle),
    Vehicles(vehicles::Vehicles),
    ClearAlarm(clear_alarm::ClearAlarm),
    Page(page::Page),
    Rekey(keys::Rekey),
    Revoke(keys::Revoke),
    Erase(erase::Erase),
    DeclareWiped(declare_wiped::DeclareWiped),
    Confirm(confirm::Confirm),
    Credential(credential::Credential),
    Replacements(workshop::Replacements),
    Retain(retain::Retain),
    Redundancy(redundancy::Redundancy),
    Compact(compact::Compact),
    Archive(archive::Archive),
    Table(table::Table),
    Quota(quota::Quota),
    Autosplit(autosplit::Autosplit),
    Placement(placement::Placement),
    Init(init::Init),
    Server(serve::Server),
    Bootstrap(bootstrap::Bootstrap),
    Health(health::Health),
    Announce(announce::Announce),
    Addresses(addresses::Addresses),
    Router(serve::Router),
    Add(membership::Add),
    Split(split::Split),
    Drain(membership::Drain),
    Remove(membership::Remove),
    Upgrade(upgrade::Upgrade),
    #[command(name = "unsafe-recover")]
    UnsafeRecovery(unsafe_recovery::UnsafeRecovery),
    Recover(recover::Recover),
    Restore(restore::Restore),
    Root(root::Root),
    Inspect(inspect::Inspect),
    Completions(completions::Completions),
}

impl Command {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        match self {
            Self::Up(command) => command.run(paths),
            Self::Enroll(command) => command.run(paths),
            Self::Register(command) => command.run(paths),
            Self::Send(command) => command.run(paths),
            Self::Query(command) => command.run(paths),
            Self::Feed(command) => command.run(paths),
            Self::Export(command) => command.run(paths),
            Self::Sink(command) => command.run(paths),
            Self::Bridge(command) => command.run(paths),
            Self::Retain(command) => command.run(paths),
            Self::Redundancy(command) => command.run(paths),
            Self::Compact(command) => command.run(paths),
            Self::Archive(command) => command.run(paths),
            Self::Table(command) => command.run(),
            Self::Quota(command) => command.run(paths),
            Self::Autosplit(command) => command.run(paths),
            Self::Placement(command) => command.run(paths),
            Self::ToVehicles(command) => command.run(paths),
            Self::Receive(command) => command.run(paths),
            Self::Flap(command) => command.run(paths),
            Self::Status(command) => return command.run(paths),
            Self::SafeTo(command) => return command.run(paths),
            Self::Vehicle(command) => command.run(paths),
            Self::Vehicles(command) => command.run(paths),
            Self::Health(command) => command.run(),
            Self::Announce(command) => command.run(),
            Self::Addresses(command) => command.run(paths),
            Self::Completions(command) => command.run(),
            Self::ClearAlarm(command) => command.run(paths),
            Self::Page(command) => command.run(paths),
            Self::Rekey(command) => command.run(paths),
            Self::Revoke(command) => command.run(paths),
            Self::Erase(command) => command.run(paths),
            Self::DeclareWiped(command) => command.run(paths),
            Self::Confirm(command) => command.run(paths),
            Self::Credential(command) => command.run(paths),
            Self::Replacements(command) => command.run(paths),
            Self::Recover(command) => command.run(paths),
            Self::Restore(command) => command.run(paths),
            Self::Root(command) => command.run(paths),
            Self::Init(command) => command.run(paths),
            Self::Server(command) => command.run(),
            Self::Bootstrap(command) => command.run(paths),
            Self::Router(command) => command.run(paths),
            Self::Add(command) => command.run(paths),
            Self::Split(command) => command.run(paths),
            Self::Drain(command) => command.run(paths),
            Self::Remove(command) => command.run(paths),
            Self::Upgrade(command) => command.run(paths),
            Self::UnsafeRecovery(command) => command.run(paths),
            Self::Inspect(command) => command.run(paths),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Parses a flag's value, such as `1.5`.
fn seconds(text: &str) -> anyhow::Result<std::time::Duration> {
    Ok(std::time::Duration::try_from_secs_f64(text.parse()?)?)
}
