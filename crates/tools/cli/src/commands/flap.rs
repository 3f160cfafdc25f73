//! `flap`: changes the routes under the vehicles' feet.

use std::{net::SocketAddr, time::Duration};

use authority::Paths;
use router::{Shift, Site};

use super::seconds;
use crate::group::router_control;

/// Make the router move vehicles to other sites, mid-session and without warning
#[derive(clap::Args)]
pub struct Flap {
    /// How many of the vehicles move, from 0 to 1
    #[arg(long, default_value_t = 0.3)]
    share: f64,
    /// The sites that they move to, by number or name [default: any other]
    #[arg(long, value_name = "SITE,...", value_delimiter = ',')]
    to: Vec<String>,
    /// They move one after another, during this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "1")]
    over: Duration,
    /// Move them back after this long [default: at `flap --restore`]
    #[arg(long = "for", value_name = "SECONDS", value_parser = seconds)]
    hold: Option<Duration>,
    /// Send each of their datagrams to a server drawn anew
    // It tries the worst routing that anycast could give. The gain was not measured. Off by default, since a real flap
    // moves a vehicle to one other server. Turn it on to test that any server takes any packet. See journal/router.md.
    #[arg(long)]
    per_packet: bool,
    /// Undo every flap
    // It sends every vehicle home again. The gain was not measured. Off by default, since it undoes what the command is
    // for. Turn it on when a trial of flaps is over. See journal/router.md.
    #[arg(long, conflicts_with_all = ["share", "to", "hold", "per_packet"])]
    restore: bool,
    /// The router's control address [default: the one in the group's router.toml]
    #[arg(long, value_name = "IP:PORT")]
    router: Option<SocketAddr>,
}

impl Flap {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let Self {
            share,
            to,
            over,
            hold,
            per_packet,
            restore,
            router,
        } = self;
        let control = router.map_or_else(|| router_control(paths), Ok)?;
        let mut router = router::Client::connect(control)?;
        if restore {
            router.restore(over)?;
            println!("every vehicle is going back to its home site, over {over:?}");
            return Ok(());
        }

        let number = |site: &String| {
            site.parse()
                .or_else(|_| anyhow::Ok(paths.read_plan()?.site_id(site)?.0))
        };
        let sites = to
            .iter()
            .map(|site| number(site).map(Site))
            .collect::<Result<_, _>>()?;
        router.shift(Shift {
            share,
            to: sites,
            over,
            hold,
            per_packet,
        })?;

        let how = if per_packet {
            "are being sprayed packet by packet across"
        } else {
            "are moving to"
        };
        let to = if to.is_empty() {
            "other sites".into()
        } else {
            format!("site {}", to.join(", "))
        };
        let until = hold.map_or("until `wrenfield flap --restore`".into(), |hold| {
            format!("for {hold:?}")
        });
        println!(
            "{:.0}% of vehicles {how} {to}, over {over:?}, {until}",
            share * 100.0
        );
        Ok(())
    }
}
