//! One file for each command, or small family of them. Each enum here has the commands of one kind of user,
//! and `--help` lists them in that order.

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
mod purge;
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

use crate::help::section;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Newcomers(Newcomers),
    #[command(flatten)]
    Fleet(Fleet),
    #[command(flatten)]
    Senders(Senders),
    #[command(flatten)]
    Readers(Readers),
    #[command(flatten)]
    Installers(Installers),
    #[command(flatten)]
    Operators(Operators),
    #[command(flatten)]
    Storage(Storage),
    #[command(flatten)]
    Keys(Keys),
    #[command(flatten)]
    Emergencies(Emergencies),
}

/// The list of commands in `--help`.
pub fn listing() -> String {
    [
        section::<Newcomers>("For newcomers, on one machine"),
        section::<Fleet>("For those who manage the fleet"),
        section::<Senders>("For vehicles and gateways"),
        section::<Readers>("For those who read reports"),
        section::<Installers>("For those who install a group"),
        section::<Operators>("For those who run a group"),
        section::<Storage>("For those who look after stored reports"),
        section::<Keys>("For those who look after keys and access"),
        section::<Emergencies>("For emergencies"),
    ]
    .concat()
}

#[derive(clap::Subcommand)]
pub enum Newcomers {
    Up(up::Up),
    Flap(flap::Flap),
    Completions(completions::Completions),
}

#[derive(clap::Subcommand)]
pub enum Fleet {
    Enroll(enroll::Enroll),
    Register(register::Register),
    Vehicle(vehicle::Vehicle),
    Vehicles(vehicles::Vehicles),
    #[command(name = "command")]
    ToVehicles(command::Command),
    Revoke(keys::Revoke),
    Erase(erase::Erase),
    Purge(purge::Purge),
    Confirm(confirm::Confirm),
    Replacements(workshop::Replacements),
    ClearAlarm(clear_alarm::ClearAlarm),
}

#[derive(clap::Subcommand)]
pub enum Senders {
    Send(send::Send),
    Receive(receive::Receive),
    Bridge(bridge::Bridge),
}

#[derive(clap::Subcommand)]
pub enum Readers {
    Query(query::Query),
    Feed(feed::Feed),
    Export(export::Export),
    Sink(sink::Sink),
    Table(table::Table),
}

#[derive(clap::Subcommand)]
pub enum Installers {
    Init(init::Init),
    Server(serve::Server),
    Bootstrap(bootstrap::Bootstrap),
    Health(health::Health),
    Announce(announce::Announce),
    Router(serve::Router),
    Addresses(addresses::Addresses),
}

#[derive(clap::Subcommand)]
pub enum Operators {
    Status(status::Status),
    Page(page::Page),
    SafeTo(safe_to::SafeTo),
    Add(Box<membership::Add>),
    Drain(membership::Drain),
    Remove(membership::Remove),
    Split(split::Split),
    Autosplit(autosplit::Autosplit),
    Placement(placement::Placement),
    Quota(quota::Quota),
    Upgrade(upgrade::Upgrade),
}

#[derive(clap::Subcommand)]
pub enum Storage {
    Retain(retain::Retain),
    Archive(archive::Archive),
    Redundancy(redundancy::Redundancy),
    Compact(compact::Compact),
    DeclareWiped(declare_wiped::DeclareWiped),
}

#[derive(clap::Subcommand)]
pub enum Keys {
    Credential(credential::Credential),
    Rekey(keys::Rekey),
    Root(root::Root),
}

#[derive(clap::Subcommand)]
pub enum Emergencies {
    Inspect(inspect::Inspect),
    Recover(recover::Recover),
    #[command(name = "unsafe-recover")]
    UnsafeRecovery(unsafe_recovery::UnsafeRecovery),
    Restore(restore::Restore),
}

impl Command {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        match self {
            Self::Newcomers(command) => match command {
                Newcomers::Up(command) => command.run(paths),
                Newcomers::Flap(command) => command.run(paths),
                Newcomers::Completions(command) => command.run(),
            },
            Self::Fleet(command) => match command {
                Fleet::Enroll(command) => command.run(paths),
                Fleet::Register(command) => command.run(paths),
                Fleet::Vehicle(command) => command.run(paths),
                Fleet::Vehicles(command) => command.run(paths),
                Fleet::ToVehicles(command) => return command.run(paths),
                Fleet::Revoke(command) => command.run(paths),
                Fleet::Erase(command) => command.run(paths),
                Fleet::Purge(command) => command.run(paths),
                Fleet::Confirm(command) => command.run(paths),
                Fleet::Replacements(command) => command.run(paths),
                Fleet::ClearAlarm(command) => command.run(paths),
            },
            Self::Senders(command) => match command {
                Senders::Send(command) => command.run(paths),
                Senders::Receive(command) => command.run(paths),
                Senders::Bridge(command) => command.run(paths),
            },
            Self::Readers(command) => match command {
                Readers::Query(command) => command.run(paths),
                Readers::Feed(command) => command.run(paths),
                Readers::Export(command) => command.run(paths),
                Readers::Sink(command) => command.run(paths),
                Readers::Table(command) => command.run(),
            },
            Self::Installers(command) => match command {
                Installers::Init(command) => command.run(paths),
                Installers::Server(command) => command.run(),
                Installers::Bootstrap(command) => command.run(paths),
                Installers::Health(command) => command.run(),
                Installers::Announce(command) => command.run(),
                Installers::Router(command) => command.run(paths),
                Installers::Addresses(command) => command.run(paths),
            },
            Self::Operators(command) => match command {
                Operators::Status(command) => return command.run(paths),
                Operators::Page(command) => command.run(paths),
                Operators::SafeTo(command) => return command.run(paths),
                Operators::Add(command) => command.run(paths),
                Operators::Drain(command) => command.run(paths),
                Operators::Remove(command) => command.run(paths),
                Operators::Split(command) => command.run(paths),
                Operators::Autosplit(command) => command.run(paths),
                Operators::Placement(command) => command.run(paths),
                Operators::Quota(command) => command.run(paths),
                Operators::Upgrade(command) => command.run(paths),
            },
            Self::Storage(command) => match command {
                Storage::Retain(command) => command.run(paths),
                Storage::Archive(command) => command.run(paths),
                Storage::Redundancy(command) => command.run(paths),
                Storage::Compact(command) => command.run(paths),
                Storage::DeclareWiped(command) => command.run(paths),
            },
            Self::Keys(command) => match command {
                Keys::Credential(command) => command.run(paths),
                Keys::Rekey(command) => command.run(paths),
                Keys::Root(command) => command.run(paths),
            },
            Self::Emergencies(command) => match command {
                Emergencies::Inspect(command) => command.run(paths),
                Emergencies::Recover(command) => command.run(paths),
                Emergencies::UnsafeRecovery(command) => command.run(paths),
                Emergencies::Restore(command) => command.run(paths),
            },
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Parses a flag's value, such as `1.5`.
fn seconds(text: &str) -> anyhow::Result<std::time::Duration> {
    Ok(std::time::Duration::try_from_secs_f64(text.parse()?)?)
}
