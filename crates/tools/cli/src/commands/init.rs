//! `init`: writes the files of a group that will run on separate machines.

use std::path::{Path, PathBuf};

use authority::{Authority, BIRD_FILE, FurtherAddress, Paths, Plan};
use config::anycast::ANYCAST_FILE;

use crate::{group::Target, survival::Losses};

const EXAMPLE: &str = include_str!("init.example.toml");
const LIST_HELP: &str = "\
A list of servers has lines like these, for at least 5 servers in 3 sites:

  anycast 192.0.2.1/24                        # where vehicles send, and the prefix to announce
  further 198.51.100.1/24                     # optional, and best three times: one that only some sites announce
  site lisbon 38.7 -9.1                       # a site and its location, and perhaps `region eu` and `zone iberia`
  bgp as 65101 neighbor 10.0.1.1 as 65001     # the BGP sessions of the servers below
  server 10.0.1.11
  server 10.0.1.12";

/// Create a group from a plan: a root key, and one folder to copy to each server's machine
#[derive(clap::Args)]
#[command(after_help = LIST_HELP)]
pub struct Init {
    /// The sites, the servers and their addresses: a list as below, or TOML
    #[arg(required_unless_present_any = ["example", "update"])]
    plan: Option<PathBuf>,
    /// Print a plan to start from, and do nothing else
    // It saves writing a plan from nothing. The gain was not measured. Off by default, since it founds no group. Turn
    // it on before your first `init`. No journal entry covers it.
    #[arg(long, conflicts_with = "plan")]
    example: bool,
    /// Create nothing, but write an existing group's Prometheus targets again. Given a plan, also take its anycast and
    /// further addresses and BGP sessions, and write each server's files for them
    // It changes the routing of a group that exists. The gain was not measured. Off by default, since it overwrites
    // those files. Turn it on when an address or a router changes. See journal/real-anycast.md.
    #[arg(long, conflicts_with = "example")]
    update: bool,
    /// Ask for a passphrase, and write the root key and its successor only under that
    // Whoever reads those files then lacks the keys. Off by default, since a passphrase that is lost loses both. Turn it
    // on for any group that matters. See journal/issuers-expiry-and-passphrases.md.
    #[arg(long, conflicts_with_all = ["example", "update"])]
    passphrase: bool,
    /// Likewise, but take the passphrase from this file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["example", "update"])]
    new_passphrase_file: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl Init {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        if self.update {
            return update(paths, self.plan.as_deref(), &self.target);
        }
        let Some(plan) = self.plan else {
            print!("{EXAMPLE}");
            return Ok(());
        };
        let mut plan = Plan::load(&plan)?;
        plan.hear_any_anycast_address();
        let file = self.new_passphrase_file.as_deref();
        let passphrase =
            (self.passphrase || file.is_some()).then(|| crate::passphrases::choose(file));
        let authority = Authority::found_under(paths.dir(), &plan, passphrase.transpose()?)?;

        let dir = paths.dir().display();
        println!(
            "created a group of {} servers in {} sites in {dir}\nit survives {}\n",
            plan.servers.len(),
            plan.sites.len(),
            Losses::of(&authority.directory().layout).summary()
        );
        println!("On each server's machine, given a copy of {dir}/servers/ID:");
        println!("  wrenfield server --config ID/server.toml --data-dir /var/lib/wrenfield");
        if plan.servers.iter().any(|it| it.bgp.is_some()) {
            println!(
                "  wrenfield announce --config ID/server.toml    # beside BIRD, which runs ID/{BIRD_FILE}"
            );
        }
        for ip in plan.anycast.ips() {
            println!("  ip address add {ip} dev lo");
        }
        for further in &authority.plan().further {
            if let FurtherAddress::Announced(address) = further.address {
                let sites = crate::text::list(&further.sites);
                println!(
                    "  ip address add {} dev lo    # only in {sites}",
                    address.ip()
                );
            }
        }
        if plan.router.is_some() {
            println!(
                "On the router's, given a copy of {}:",
                paths.router_config().display()
            );
            println!("  wrenfield router --config router.toml");
        }
        println!("Here, once every server is running:");
        println!("  wrenfield --dir {dir} bootstrap");
        if plan.router.is_none() && plan.anycast.is_empty() && plan.further.is_empty() {
            println!(
                "The plan names no anycast address. If vehicles will send to one, add it, and run `wrenfield init --update`."
            );
        }
        println!("Give Prometheus {}.", paths.prometheus_targets().display());
        println!(
            "Keep {dir}/authority offline: it can certify anyone. `wrenfield credential issue` makes delegates."
        );
        println!(
            "Move {} offline too, to another place: it alone can replace a root that is lost or stolen.",
            paths.successor_key(1).display()
        );
        Ok(())
    }
}

fn update(paths: &Paths, file: Option<&Path>, target: &Target) -> anyhow::Result<()> {
    let described = file.map(Plan::load).transpose()?;
    let mut servers = Authority::open(paths.dir())?.into_provisioner();
    let ours = servers.plan();
    let is_about_further_alone =
        |it: &Plan| ours.anycast.is_empty() && !(it.further.is_empty() && ours.further.is_empty());
    anyhow::ensure!(
        described
            .as_ref()
            .is_none_or(|it| !it.anycast.is_empty() || is_about_further_alone(it)),
        "the file names no anycast address, and --update takes only addresses and BGP sessions; add an `anycast` line"
    );
    // Others may have added or removed servers. A group that has yet to start can still have its files corrected.
    match target
        .connect(paths)
        .and_then(|mut it| Ok((it.ask(api::Client::directory)?, it)))
    {
        Ok((directory, group)) => {
            servers.check_group(directory.group)?;
            servers.catch_up(&directory.layout)?;
            if let Some(described) = &described {
                super::membership::take_removals(&mut servers, &group, |member| {
                    (described.servers.iter()).all(|it| it.addresses().api != member.addresses.api)
                })?;
            }
            paths.write_prometheus_targets(directory.layout.servers().map(|(_, it)| it))?;
        }
        Err(error) => {
            eprintln!(
                "warning: going by the records here, since the group could not be asked: {error:#}"
            );
            paths.write_prometheus_targets(servers.plan().members_in_service()?.values())?;
        }
    }
    println!("wrote {}", paths.prometheus_targets().display());
    let Some(described) = described else {
        return Ok(());
    };
    let listed = servers.plan().listed_addresses();
    servers.update_routing(&described)?;
    for further in &servers.plan().further {
        println!(
            "{} leads to {}",
            further.address,
            crate::text::list(&further.sites)
        );
    }
    if !described.anycast.is_empty() {
        say_what_to_copy(paths, servers.plan());
    } else if servers.plan().router.is_some() {
        println!(
            "wrote {}; restart the router with it",
            paths.router_config().display()
        );
    }
    if listed != servers.plan().listed_addresses() {
        println!(
            "Once the servers answer at their addresses, tell the vehicles with `wrenfield addresses publish`."
        );
    }
    Ok(())
}

fn say_what_to_copy(paths: &Paths, plan: &Plan) {
    for (id, server) in plan.in_service() {
        let folder = paths.routing_folder(id);
        println!(
            "wrote {}, for the server at {}",
            folder.display(),
            server.addresses().api
        );
    }
    println!(
        "Copy {ANYCAST_FILE} and {BIRD_FILE} from each folder to its machine. Then restart the server there, and run \
         `birdc configure`. A provisioner keeps the plan that it was issued with, so issue new ones."
    );
}
