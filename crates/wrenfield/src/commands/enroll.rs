//! `enroll`: gives a vehicle its session and its credentials.

use authority::{Authority, Name, Paths};
use directory::SiteId;
use hex::FromHex;
use wire::PublicKey;

/// Enrol a vehicle. This needs the root key, but not a running group
#[derive(clap::Args)]
pub struct Enroll {
    name: Name,
    /// The site that it usually reaches; its reports are kept near there [default: the first]
    #[arg(long, value_name = "SITE")]
    home: Option<String>,
    /// Certify this X25519 key, so that the private one never leaves the vehicle
    #[arg(long, value_name = "HEX", value_parser = |hex: &str| FromHex::from_hex(hex).map(PublicKey))]
    public_key: Option<PublicKey>,
}

impl Enroll {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let Self { name, home, public_key } = self;
        let authority = Authority::open(paths.dir())?;
        let home = home.map_or(Ok(SiteId(1)), |home| authority.plan().site_id(&home))?;
        let session = authority.enroll(&name, home, public_key)?;

        println!("enrolled {name} as session {session}, in shard {}", session.shard());
        let lacking = if public_key.is_some() { ", to which the vehicle adds its `private_key`" } else { "" };
        println!("its credentials are {}{lacking}", paths.vehicle_credentials(&name).display());
        Ok(())
    }
}
