//! The router's configuration file.

use std::{
    fmt, fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The address that every site announces.
    pub listen: SocketAddr,
    /// Another address for the same routes, with as many threads of its own, so that its datagrams hold up none of the first's.
    // It keeps a drill's fresh reports from queueing behind its backlogs. Off by default, since real vehicles know one
    // address. The drill turns it on when vehicles go offline. See journal/fresh-reports-first-in-the-driver.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bulk_listen: Option<SocketAddr>,
    /// Where commands are taken, over TCP.
    pub control: SocketAddr,
    /// Commands carry no credential, so `control` must be a loopback address unless this is set.
    // It lets another machine steer the router. The gain was not measured. Off by default, since whoever reaches that
    // port can steer the whole fleet. Turn it on only for a drill across machines, on a network that you trust. See
    // journal/router.md.
    #[serde(default)]
    pub allow_remote_control: bool,
    /// Forwarding threads. Allow one for every 25,000 reports a second: one can carry 80,000, but
    /// retries and rekeys multiply the datagrams.
    #[serde(default = "default_threads")]
    pub threads: usize,
    /// How late the routes follow a server's coming or going.
    #[serde(default = "default_converge_ms")]
    pub converge_ms: u64,
    /// The same within a site that has another server to use, if that is sooner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub converge_in_site_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further: Vec<Further>,
    #[serde(default, rename = "server")]
    pub servers: Vec<Server>,
}

/// An address that only some sites announce, by which vehicles step round a dead one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Further {
    pub listen: SocketAddr,
    pub sites: Vec<Site>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Server {
    pub name: String,
    pub site: Site,
    /// Where it takes vehicles' datagrams.
    pub address: SocketAddr,
}

/// To the router a site is only a number, and sites with close numbers are close together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Site(pub u16);

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}; `wrenfield init` writes a router's configuration")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path} is not a router's configuration: {cause}")]
    Malformed {
        path: PathBuf,
        cause: Box<toml::de::Error>,
    },
    #[error(
        "anyone who reaches the control address {0} could steer the whole fleet; \
         use a loopback address, or set `allow_remote_control = true` on a network that you trust"
    )]
    OpenControl(SocketAddr),
    #[error("`threads` is {0}; set it between 1 and {MAX_THREADS}")]
    Threads(usize),
    #[error("no site announces the further address {0}; list some in its `sites`")]
    Unannounced(SocketAddr),
}

const MAX_THREADS: usize = 256;

impl Config {
    pub fn new(listen: SocketAddr, control: SocketAddr, servers: Vec<Server>) -> Self {
        let (threads, converge_ms) = (default_threads(), default_converge_ms());
        Self {
            listen,
            bulk_listen: None,
            control,
            allow_remote_control: false,
            threads,
            converge_ms,
            converge_in_site_ms: None,
            further: Vec::new(),
            servers,
        }
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = fs::read_to_string(path).map_err(|cause| ConfigError::Unreadable {
            path: path.into(),
            cause,
        })?;
        let config: Self = toml::from_str(&text).map_err(|cause| ConfigError::Malformed {
            path: path.into(),
            cause: cause.into(),
        })?;
        config.check()?;
        Ok(config)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    /// For a configuration that was not [loaded](Self::load).
    pub fn check(&self) -> Result<(), ConfigError> {
        if !self.control.ip().is_loopback() && !self.allow_remote_control {
            return Err(ConfigError::OpenControl(self.control));
        }
        if !(1..=MAX_THREADS).contains(&self.threads) {
            return Err(ConfigError::Threads(self.threads));
        }
        if let Some(further) = self.further.iter().find(|it| it.sites.is_empty()) {
            return Err(ConfigError::Unannounced(further.listen));
        }
        Ok(())
    }
}

fn default_threads() -> usize {
    1
}

fn default_converge_ms() -> u64 {
    1000
}
