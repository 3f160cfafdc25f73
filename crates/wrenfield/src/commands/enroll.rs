//! `enroll`: gives a vehicle, or a whole fleet, its session and its credentials.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use api::Registration;
use authority::{Applicant, Authority, Name, Paths};
use directory::SiteId;
use hex::FromHex;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Deserialize;
use wire::PublicKey;

use super::register::register_if_reachable;
use crate::{draft::Draft, group::Target, text::count};

/// Signed side by side, and then written.
const VEHICLES_AT_A_TIME: usize = 8192;

/// Enrol a vehicle, or a fleet from a CSV file. This needs the root key, but not a running group
///
/// If the group can be reached it is told, so that any admin can look the vehicle up and revoke it before it
/// has ever connected. If not, tell it later with `wrenfield register`.
#[derive(clap::Args)]
pub struct Enroll {
    /// What to call the vehicle. A name has one session for life
    #[arg(required_unless_present = "csv")]
    name: Option<Name>,
    /// The site that it usually reaches; its reports are kept near there [default: the first]
    #[arg(long, value_name = "SITE")]
    home: Option<String>,
    /// Certify this X25519 key, so that the private one never leaves the vehicle
    #[arg(long, value_name = "HEX", value_parser = public_key)]
    public_key: Option<PublicKey>,
    /// Enrol every vehicle in this file, or none. Its header is `name`, and if you like `home` and `public_key`
    #[arg(long, value_name = "FILE", requires = "out", conflicts_with_all = ["name", "public_key"])]
    csv: Option<PathBuf>,
    /// The new file for the fleet's credentials: a line of JSON for each, {name, session, credentials}
    #[arg(long, value_name = "FILE", requires = "csv")]
    out: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    name: String,
    home: Option<String>,
    public_key: Option<String>,
}

fn public_key(hex: &str) -> anyhow::Result<PublicKey> {
    Ok(PublicKey(FromHex::from_hex(hex).context("a public key is 64 hex digits")?))
}

impl Enroll {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let Self { name, home, public_key, csv, out, target } = self;
        let authority = Authority::open(paths.dir())?;
        let home = home.map_or(Ok(SiteId(1)), |home| authority.plan().site_id(&home))?;
        if let (Some(csv), Some(out)) = (csv, out) {
            let enrolled = enroll_fleet(&authority, &csv, home, &out).context("nobody was enrolled")?;
            return register_if_reachable(&target, paths, enrolled);
        }
        let name = name.expect("it is required without --csv");
        let enrolled = authority.enroll(&name, home, public_key)?;
        let session = enrolled.session;

        println!("enrolled {name} as session {session}, in shard {}", session.shard());
        let lacking = if public_key.is_some() { ", to which the vehicle adds its `private_key`" } else { "" };
        println!("its credentials are {}{lacking}", paths.vehicle_credentials(&name).display());
        register_if_reachable(&target, paths, vec![enrolled])
    }
}

fn enroll_fleet(
    authority: &Authority,
    csv: &Path,
    usual_home: SiteId,
    out: &Path,
) -> anyhow::Result<Vec<Registration>> {
    ensure!(
        !out.exists(),
        "{} exists, and may be the only copy of some keys; choose another --out",
        out.display()
    );
    let applicants = read_csv(authority, csv, usual_home).with_context(|| csv.display().to_string())?;
    let (mut batch, mut draft) = (authority.begin_batch()?, Draft::of(out)?);

    let style = ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} vehicles, {eta} left")?;
    let progress = ProgressBar::new(applicants.len() as u64).with_style(style);
    let mut registrations = Vec::new();
    for some in applicants.chunks(VEHICLES_AT_A_TIME) {
        for enrolled in batch.add(some)? {
            draft.write_all(enrolled.line().as_bytes())?;
            registrations.push(enrolled.registration);
        }
        progress.inc(some.len() as u64);
    }
    // A full disk must not leave names taken with no credentials, nor a crash credentials with no names.
    draft.sync()?;
    batch.commit()?;
    draft.commit()?;
    progress.finish_and_clear();
    println!("enrolled {}; their credentials are in {}", count(applicants.len(), "vehicle"), out.display());
    Ok(registrations)
}

fn read_csv(authority: &Authority, csv: &Path, usual_home: SiteId) -> anyhow::Result<Vec<Applicant>> {
    let applicant = |row: Row| {
        anyhow::Ok(Applicant {
            name: row.name.parse()?,
            home: row.home.map_or(Ok(usual_home), |home| authority.plan().site_id(&home))?,
            public_key: row.public_key.as_deref().map(public_key).transpose()?,
        })
    };
    let rows =
        csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(File::open(csv)?).into_deserialize();
    (2..).zip(rows).map(|(number, row)| applicant(row?).with_context(|| format!("row {number}"))).collect()
}
