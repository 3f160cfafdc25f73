//! Workload files: a fleet, a group and the faults that befall them. `workloads/README.md` is the
//! specification.
//!
//! Everything here is a pure function of the file, so the driver's threads, other machines and the
//! checker agree on who was hit when, and on every report's bytes, without telling each other.

mod cluster;
mod draw;
mod event;
mod fleet;
mod keys;
mod link;
mod mail;
mod numbers;
mod payload;
mod roster;
mod servers;
mod timeline;
mod track;
mod wan;

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

pub use cluster::Cluster;
pub use event::{Action, ClockOf, Disk, Event, JunkKind, SlowNet, StopHow};
pub use fleet::{Arrivals, Firmware, Group, QueryStream, VehicleFilter};
pub use link::{Link, LinkOverride};
pub use mail::Mail;
pub use numbers::{Site, Vehicle};
pub use payload::{Bucket, Content, FIRST_URGENT_COUNTER, PayloadBuffer, payload_owner};
pub use roster::Run;
pub use servers::{ServerName, Servers};
pub use timeline::{Newest, Phase, Step, Target, Timeline};
pub use wan::{SiteLink, SiteLinkOverride, Wan};

use keys::Keys;

/// A valid workload file.
#[derive(Clone, Debug)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    /// Reports fall due in `[0, duration)`.
    pub duration: Duration,
    /// The longest wait after that for the remaining acks.
    pub drain: Duration,
    /// Vehicles of a lower rank are read back after the drain.
    pub audit: f64,
    pub cluster: Cluster,
    pub link: Link,
    /// Present if sites are joined by links that queue and lose packets.
    pub wan: Option<Wan>,
    pub groups: Vec<Group>,
    pub queries: Vec<QueryStream>,
    /// Present if commands are sent to vehicles.
    pub mail: Option<Mail>,
    pub events: Vec<Event>,
    /// The file's text, which a record keeps so that it can be judged alone.
    pub source: String,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read the workload {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("the workload is not TOML: {0}")]
    Syntax(toml::de::Error),
    #[error("{place}: {problem} (see workloads/README.md)")]
    Invalid { place: String, problem: String },
}

impl Workload {
    pub fn read(path: &Path) -> Result<Self, Error> {
        Self::parse(&fs::read_to_string(path).map_err(|cause| Error::Read {
            path: path.to_owned(),
            cause,
        })?)
    }

    pub fn parse(source: &str) -> Result<Self, Error> {
        let mut keys = Keys::new(
            "the workload".to_owned(),
            source.parse().map_err(Error::Syntax)?,
        );
        let mut workload = Self {
            name: keys.required("name")?,
            // TOML's integers are signed; the draws wrap.
            seed: keys.required::<i64>("seed")?.cast_unsigned(),
            duration: keys.required::<keys::Interval>("duration_s")?.0,
            drain: keys.seconds("drain_s")?.unwrap_or(Duration::from_secs(30)),
            audit: keys.share("audit")?.unwrap_or(1.0),
            cluster: keys.table("cluster", Cluster::parse)?,
            link: keys
                .table("link", LinkOverride::parse)?
                .over(Link::default()),
            wan: keys
                .has("wan")
                .then(|| keys.table("wan", Wan::parse))
                .transpose()?,
            groups: Vec::new(),
            queries: Vec::new(),
            mail: None,
            events: Vec::new(),
            source: source.to_owned(),
        };
        workload.groups = Group::parse_all(&mut keys)?;
        workload.queries = keys.tables("query", |keys| QueryStream::parse(keys, &workload))?;
        workload.events = keys.tables("event", |keys| Event::parse(keys, &workload))?;
        let mail = |keys: &mut Keys| Mail::parse(keys, &workload);
        workload.mail = keys
            .has("commands")
            .then(|| keys.table("commands", mail))
            .transpose()?;
        keys.finish()?;
        roster::resolve(&workload)?;
        Ok(workload)
    }
}
