//! `init`: writes the files of a group that will run on separate machines.

use std::path::PathBuf;

use authority::{Authority, Paths, Plan};

const EXAMPLE: &str = include_str!("init.example.toml");

/// Create a group from a plan: a root key, and one folder to copy to each server's machine
#[derive(clap::Args)]
pub struct Init {
    /// The sites, the servers and their addresses, as TOML
    #[arg(required_unless_present = "example")]
    plan: Option<PathBuf>,
    /// Print a plan to start from, and do nothing else
    // It saves writing a plan from nothing. The gain was not measured. Off by default, since it founds no group. Turn
    // it on before your first `init`. No journal entry covers it.
    #[arg(long, conflicts_with = "plan")]
    example: bool,
}

impl Init {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let Some(plan) = self.plan else {
            print!("{EXAMPLE}");
            return Ok(());
        };
        let plan = Plan::load(&plan)?;
        Authority::found(paths.dir(), &plan)?;

        let dir = paths.dir().display();
        println!(
            "created a group of {} servers in {} sites in {dir}\n",
            plan.servers.len(),
            plan.sites.len()
        );
        println!("On each server's machine, given a copy of {dir}/servers/ID:");
        println!("  wrenfield server --config ID/server.toml --data-dir /var/lib/wrenfield");
        if plan.router.is_some() {
            println!(
                "On the router's, given a copy of {}:",
                paths.router_config().display()
            );
            println!("  wrenfield router --config router.toml");
        }
        println!("Here, once every server is running:");
        println!("  wrenfield --dir {dir} bootstrap");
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
