//! `addresses`: shows or probes the addresses that vehicles are given, or has the root publish the plan's.

use std::{
    fs,
    io::Write,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use authority::{AtomicFile, Paths};
use directory::{GroupVersion, Published};
use wire::{AddressList, Datagram, MAX_DATAGRAM_BYTES};

use crate::{
    consent::Consent,
    group::{Group, Target},
    mandate,
    overview::Coverage,
    survey::{self, Survey},
    text,
};

const PROBES: usize = 5;
const PROBE_WAIT: Duration = Duration::from_secs(1);

/// Show the addresses that vehicles send to, or publish new ones
///
/// A vehicle learns of a new list at its next handshake, which is within 28 hours. `rekey --fresh` has every vehicle
/// handshake now.
#[derive(clap::Args)]
pub struct Addresses {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign the plan's addresses with the root key, and give them to the group. `init --update` changes the plan's
    Publish {
        #[command(flatten)]
        consent: Consent,
    },
    /// Write the group's signed list to a file, for firmware to start with
    Save {
        /// Its 212 bytes are the same for every vehicle, and are no secret
        file: PathBuf,
    },
    /// Ask at each address of a list whether the group answers there. It needs no credentials, so run it where vehicles are
    Probe {
        /// As `save` or `enroll` wrote it
        file: PathBuf,
    },
}

impl Addresses {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = match &self.action {
            Some(Action::Publish { consent }) => publish(&self.target, consent, paths)?,
            Some(Action::Probe { file }) => return probe(file),
            _ => self.target.connect(paths)?,
        };
        let directory = group.current_directory()?;
        if let Some(Action::Save { file }) = &self.action {
            let list = directory.signed.address_list();
            let list = list
                .context("the group has no list of addresses; see `wrenfield addresses publish`")?;
            let mut draft = AtomicFile::of(file)?;
            draft.write_all(&list.0)?;
            draft.commit()?;
        }
        match Coverage::of(directory.signed.published(), &directory.layout) {
            Some(coverage) => print!("{}", coverage.render()),
            None => println!(
                "vehicles have only the address that they were given, so they wait for routes to move when a site goes dark"
            ),
        }
        let listed = directory.signed.published().into_iter();
        let listed = listed.flat_map(|it| it.addresses().map(|it| (it.0, it.1.clone())));
        if paths
            .read_plan()
            .is_ok_and(|it| !listed.eq(it.listed_addresses()))
        {
            println!(
                "the plan here has other addresses or sites; once the servers answer there, run `wrenfield addresses publish`"
            );
        }
        Ok(())
    }
}

/// For a command that signs the group's list again, and leaves out what a thief may have chosen.
pub fn left_out(before: Option<&Published>, after: Option<&Published>) -> Option<String> {
    let strangers = not_among(before, &Vec::from_iter(after?.addresses()));
    (!strangers.is_empty()).then(|| {
        format!(
            "vehicles stop using {}, which the plan here lacks; if you chose that, bring the plan up to date with \
             `wrenfield init --update`, and run `wrenfield addresses publish`",
            text::list(strangers)
        )
    })
}

fn not_among<T>(published: Option<&Published>, planned: &[(SocketAddr, T)]) -> Vec<SocketAddr> {
    let listed = published.into_iter().flat_map(Published::addresses);
    Vec::from_iter(
        listed
            .map(|it| it.0)
            .filter(|it| planned.iter().all(|new| new.0 != *it)),
    )
}

fn publish(target: &Target, consent: &Consent, paths: &Paths) -> anyhow::Result<Group> {
    let mut authority = mandate::root_key(paths, "publishing addresses")?;
    let mut group = survey::reach(&mut authority, target, paths)?;
    let survey = Survey::take(&authority, &mut group)?;
    authority.check_root(&survey.statements())?;
    ensure!(
        survey.latest().group_version >= GroupVersion::V4,
        api::Refusal::NotFinalised
    );
    let seen = survey.signed(&authority);
    let dropped = not_among(seen.published(), &authority.plan().listed_addresses());
    // The plan in an old copy of the folder would undo a later one's.
    if !dropped.is_empty() {
        consent.ask(&format!(
            "The plan here lacks {}, which vehicles have now. One that was told to send to such an address would use no other.",
            text::list(dropped)
        ))?;
    }
    let signed = authority.sign_addresses(&seen)?;
    group.finish(|server| server.publish_addresses(&signed))?;
    let now = group.latest_directory()?.signed;
    authority.note_addresses(now.address_list())?;
    ensure!(
        now.published() == Some(&signed.value),
        "another list was published at the same time; check it with `wrenfield addresses`, and run this again"
    );
    println!("published; each vehicle fetches the list at its next handshake");
    Ok(group)
}

fn probe(file: &Path) -> anyhow::Result<()> {
    let bytes = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let list = bytes.try_into().ok().map(AddressList);
    let list = list.filter(|it| it.serial() != 0).with_context(|| {
        format!(
            "{} is not a list of addresses; `wrenfield addresses save` writes one",
            file.display()
        )
    })?;
    let mut silent = Vec::new();
    for address in list.addresses().map(SocketAddr::from) {
        match list_at(address) {
            Ok(theirs) if theirs == list => println!("{address} answers"),
            Ok(theirs) => println!(
                "{address} answers, with list {} and not {}",
                theirs.serial(),
                list.serial()
            ),
            Err(error) => silent.push(format!("{address} ({error})")),
        }
    }
    ensure!(
        silent.is_empty(),
        "no answer from {}; check the routes and firewalls, and `wrenfield health` on those sites' servers",
        text::list(silent)
    );
    Ok(())
}

/// The socket is connected, so a reply from another address counts for as little as it would behind a vehicle's NAT.
fn list_at(address: SocketAddr) -> anyhow::Result<AddressList> {
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }?;
    socket.connect(address)?;
    socket.set_read_timeout(Some(PROBE_WAIT))?;
    let (ours, mut reply) = (rand::random(), [0; MAX_DATAGRAM_BYTES]);
    for _ in 0..PROBES {
        socket.send(&AddressList::request(ours))?;
        if let Ok(len) = socket.recv(&mut reply)
            && let Ok(Datagram::List { echo, list }) = Datagram::parse(&reply[..len])
            && echo == ours
        {
            return Ok(AddressList(*list));
        }
    }
    anyhow::bail!("asked {PROBES} times")
}
