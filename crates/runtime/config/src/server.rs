//! One server's configuration file. What the whole group must agree on is in the directory instead.

use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use directory::ServerId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::anycast::{ANYCAST_FILE, Anycast, Family};

/// BGP's usual least time between two updates to another network. `deploy/wrenfield.service` allows for it.
const ROUTED_STOP_S: u64 = 30;
/// Time to hand over its leads. Vehicles that send to a server's own address stay for as long as it answers.
const DIRECT_STOP_S: u64 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Must be the id in the server's certificate.
    pub id: ServerId,
    /// Created if missing. Relative paths start from the folder of the configuration file.
    pub data_dir: PathBuf,
    /// A folder in a tmpfs, for the proof that lets a restarted process count at once. Left out, it is in `/dev/shm`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime_dir: Option<PathBuf>,
    /// Holds `root.pem`, `cert.pem`, `key.pem` and, for a founding server, `group.secret`.
    pub credentials_dir: PathBuf,
    /// The directory to start from until a newer one is learnt.
    pub founding_file: PathBuf,
    /// The source address of connections to peers. Left out, it is `listen.peers` on anycast, and else the kernel's choice.
    // It gives peers and firewalls a known source address. The gain was not measured. Off by default, since the
    // kernel's choice is right for a machine with one address. Turn it on where a machine has several. No
    // journal entry covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dial_from: Option<IpAddr>,
    pub listen: Listen,
    /// Left out, vehicles reach this server directly, as they do on a real anycast address.
    // It lets a group share one address where there is no anycast. The gain was not measured. Off by default, since the
    // router is one more hop, and the server then hears nobody else. Turn it on when `wrenfield router` stands in
    // front. See journal/router.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind_router: Option<Routers>,
    /// The network interface on which to take vehicles' datagrams by AF_XDP, past the kernel's IP and UDP.
    // Over a veth it saved 2 to 5 µs of a report's 16 to 20. Off by default, since it needs privileges, and passes by
    // the firewall and the routes. Turn it on for a server that is short of CPU or is flooded. See journal/af-xdp.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub xdp_interface: Option<String>,
    #[serde(default)]
    pub tuning: Tuning,
    /// From the [`ANYCAST_FILE`] beside this one, if there is one.
    #[serde(skip)]
    pub anycast: Anycast,
    /// Where to answer load balancers in plain HTTP. This and the next come from flags, since earlier releases would
    /// refuse a file that had them.
    #[serde(skip)]
    pub health_listen: Option<SocketAddr>,
    /// Where to write a line for each call to the API.
    #[serde(skip)]
    pub audit_log: Option<PathBuf>,
}

/// Where to bind. Others reach this server at the addresses in the directory, which may differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// UDP. On anycast only its port counts: see [`Config::vehicles_socket`].
    pub vehicles: SocketAddr,
    /// TCP, mutual TLS.
    pub peers: SocketAddr,
    /// TCP, HTTPS.
    pub api: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Routers {
    /// A router vouches for each vehicle's address, so datagrams from anywhere else are dropped.
    pub addresses: Vec<IpAddr>,
    /// Send each reply by itself, as to real vehicles, and never several in one buffer (UDP segmentation offload).
    // It gains nothing but an honest figure. Off by default, since it costs CPU. Turn it on to measure, behind a
    // router, what a report would cost on real anycast. See journal/cpu-a-report.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reply_singly: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Tuning {
    /// The least time between two turns that input starts. Reports are batched by the server itself, so
    /// this only limits wake-ups, and a report may wait this long at every hop.
    pub turn_ms: u64,
    /// Left out, there is one for each core, from 2 to 8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handshake_threads: Option<usize>,
    /// The most that this server copies to rebuild replicas.
    pub repair_mib_per_s: u64,
    /// How long a server may stay away before its replicas are rebuilt elsewhere.
    pub replace_after_s: u64,
    /// The longest that a stopping server waits for its vehicles to go elsewhere. See [`Config::stop_within`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stop_within_s: Option<u64>,
    /// The most that the data directory may hold, for a disk that is shared. Left out, it is the whole disk.
    // It leaves the rest of the disk to others. The gain was not measured. Off by default, since a server usually has a
    // disk to itself. Turn it on when the disk is shared. See journal/running-out-of-disk.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capacity_mib: Option<u64>,
    /// The most memory that a peer's checkpoint may take, if that is to be over 768.
    // It lets a replica join a shard of many millions of vehicles. Off by default, since a stolen peer can then take that
    // much memory. Turn it on when the log asks for it. See journal/bug-1578-a-very-large-shard-took-no-replica.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_checkpoint_mib: Option<usize>,
    /// Whether this server fetches what it needs for a compaction's parity, and does not keep that from each flush.
    // It writes a seventh less to the disks. Off by default, since it sends two fifths more between sites. Turn it
    // on where that is free and disks are the limit. See journal/compaction-without-the-network.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub fetch_to_compact: bool,
    /// How long a report may be in no object before a leader sends it in a tail, if that is to be under 240.
    // A disaster then loses less. Off by default, since the store's requests and backups grow in proportion. Turn it
    // on in a small group, or for a drill. See journal/tails-in-the-store.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tail_after_s: Option<u64>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            turn_ms: 2,
            handshake_threads: None,
            repair_mib_per_s: 64,
            replace_after_s: 300,
            stop_within_s: None,
            capacity_mib: None,
            max_checkpoint_mib: None,
            fetch_to_compact: false,
            tail_after_s: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(
        "cannot read {file}: {cause}; `wrenfield init` writes a configuration file for each server"
    )]
    Unreadable { file: PathBuf, cause: io::Error },
    #[error("{file} is not a valid server configuration: {cause}")]
    Malformed {
        file: PathBuf,
        cause: Box<toml::de::Error>,
    },
    #[error("{file}: {problem}")]
    OutOfRange {
        file: PathBuf,
        problem: &'static str,
    },
}

impl Config {
    pub fn load(file: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(file)?;
        let anycast_file = file.with_file_name(ANYCAST_FILE);
        if anycast_file.exists() {
            config.anycast = read_toml(&anycast_file)?;
        }
        config.check().map_err(|problem| ConfigError::OutOfRange {
            file: file.into(),
            problem,
        })?;

        let folder = file.parent().unwrap_or(Path::new(""));
        let paths = [
            &mut config.data_dir,
            &mut config.credentials_dir,
            &mut config.founding_file,
        ];
        for path in paths.into_iter().chain(&mut config.runtime_dir) {
            *path = folder.join(&path);
        }
        Ok(config)
    }

    /// Where the vehicles' socket is bound. On anycast that is every address, so it does not matter how the machine
    /// holds the anycast ones, or whether it has them yet.
    pub fn vehicles_socket(&self) -> SocketAddr {
        let listed = self.listen.vehicles;
        if self.anycast.is_empty() {
            listed
        } else if listed.is_ipv6() || self.anycast.has(Family::V6) {
            (Ipv6Addr::UNSPECIFIED, listed.port()).into()
        } else {
            (Ipv4Addr::UNSPECIFIED, listed.port()).into()
        }
    }

    /// The addresses at which vehicles are known to reach it.
    pub fn vehicles_addresses(&self) -> Vec<IpAddr> {
        let own = [self.listen.vehicles.ip(), self.listen.peers.ip()];
        let own = own.into_iter().find(|it| !it.is_unspecified());
        self.anycast.ips().chain(own).collect()
    }

    /// The source of connections to peers. The kernel might choose an anycast address, whose replies go elsewhere.
    pub fn source_address(&self) -> Option<IpAddr> {
        let own = self.listen.peers.ip();
        self.dial_from
            .or((!self.anycast.is_empty() && !own.is_unspecified()).then_some(own))
    }

    /// The longest that a graceful stop may take. Unless it is set, only a server that has routes waits for them.
    pub fn stop_within(&self) -> Duration {
        let is_steered = self.behind_router.is_some() || self.health_listen.is_some();
        let usual = match self.anycast.is_empty() && !is_steered {
            true => DIRECT_STOP_S,
            false => ROUTED_STOP_S,
        };
        Duration::from_secs(self.tuning.stop_within_s.unwrap_or(usual))
    }

    /// Fails only if a path is not UTF-8.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    fn check(&self) -> Result<(), &'static str> {
        let Tuning {
            turn_ms,
            handshake_threads,
            repair_mib_per_s,
            replace_after_s,
            stop_within_s,
            capacity_mib,
            max_checkpoint_mib,
            fetch_to_compact: _,
            tail_after_s,
        } = self.tuning;
        let rules = [
            (
                turn_ms <= 50,
                "set tuning.turn_ms to 50 or less; longer turns would delay heartbeats",
            ),
            (
                handshake_threads.is_none_or(|it| (1..=64).contains(&it)),
                "set tuning.handshake_threads between 1 and 64",
            ),
            (
                repair_mib_per_s > 0,
                "set tuning.repair_mib_per_s to 1 or more, or no replica is ever rebuilt",
            ),
            (
                capacity_mib.is_none_or(|mib| mib >= 64),
                "set tuning.capacity_mib to 64 or more",
            ),
            (
                max_checkpoint_mib.is_none_or(|mib| mib >= 768),
                "set tuning.max_checkpoint_mib to 768 or more",
            ),
            (
                tail_after_s.is_none_or(|it| (1..=240).contains(&it)),
                "set tuning.tail_after_s between 1 and 240, so that the store lacks under ten minutes of reports",
            ),
            (
                replace_after_s > 0,
                "set tuning.replace_after_s to 1 or more",
            ),
            (
                stop_within_s.is_none_or(|it| (1..=240).contains(&it)),
                "set tuning.stop_within_s between 1 and 240, so that a restart ends within the five minutes that `safe-to` reserves",
            ),
            (
                self.behind_router
                    .as_ref()
                    .is_none_or(|routers| !routers.addresses.is_empty()),
                "list the routers in behind_router.addresses, or delete that table to answer vehicles directly",
            ),
            (
                self.xdp_interface.is_none() || !self.vehicles_addresses().is_empty(),
                "xdp_interface takes only datagrams to known addresses, so name one in listen.vehicles",
            ),
            (
                self.behind_router.is_none() || self.anycast.is_empty(),
                "a server behind a router hears nobody else; delete the table behind_router, or the anycast.toml beside this file",
            ),
        ];
        rules
            .into_iter()
            .try_for_each(|(holds, problem)| if holds { Ok(()) } else { Err(problem) })
    }
}

fn read_toml<T: DeserializeOwned>(file: &Path) -> Result<T, ConfigError> {
    let text = fs::read_to_string(file).map_err(|cause| ConfigError::Unreadable {
        file: file.into(),
        cause,
    })?;
    toml::from_str(&text).map_err(|cause| ConfigError::Malformed {
        file: file.into(),
        cause: Box::new(cause),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST: &str = r#"
        id = 7
        data_dir = "data"
        credentials_dir = "/etc/wrenfield"
        founding_file = "../founding.json"
        [listen]
        vehicles = "0.0.0.0:7100"
        peers = "0.0.0.0:7101"
        api = "0.0.0.0:7102"
    "#;

    fn load(text: &str) -> Result<Config, ConfigError> {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("server.toml");
        fs::write(&file, text).unwrap();
        Config::load(&file)
    }

    #[test]
    fn what_is_written_reads_back_the_same() {
        let config = load(&format!(
            "{SHORTEST}[behind_router]\naddresses = ['10.0.0.1']"
        ))
        .unwrap();
        assert!(config.data_dir.is_absolute());
        assert_eq!(config.credentials_dir, Path::new("/etc/wrenfield"));
        assert_eq!(load(&config.to_toml().unwrap()).unwrap(), config);
    }

    #[test]
    fn a_stop_waits_for_routes_only_where_there_are_some_or_it_is_told_to() {
        let limit = |more| load(&format!("{SHORTEST}{more}")).unwrap().stop_within();
        let routed = limit("[behind_router]\naddresses = ['10.0.0.1']").as_secs();
        assert_eq!((limit("").as_secs(), routed), (3, 30));
        assert_eq!(limit("[tuning]\nstop_within_s = 90").as_secs(), 90);

        let unit = include_str!("../../../../deploy/wrenfield.service");
        assert!(unit.contains(&format!("\nTimeoutStopSec={}\n", routed + 10)));
    }

    #[test]
    fn af_xdp_needs_an_address_to_take() {
        let text = format!("xdp_interface = 'eth0'{SHORTEST}");
        assert!(
            load(&text)
                .unwrap_err()
                .to_string()
                .contains("listen.vehicles")
        );
        let config = load(&text.replace("0.0.0.0:7101", "192.0.2.1:7101")).unwrap();
        assert_eq!(config.vehicles_addresses(), [IpAddr::from([192, 0, 2, 1])]);
    }

    #[test]
    fn a_mistake_is_refused_by_name() {
        for (mistake, named) in [
            ("[tuning]\nturn = 2", "unknown field `turn`"),
            (
                "[tuning]\nhandshake_threads = 0",
                "tuning.handshake_threads",
            ),
            ("[tuning]\nstop_within_s = 0", "tuning.stop_within_s"),
            ("[behind_router]\naddresses = []", "behind_router.addresses"),
        ] {
            let message = load(&format!("{SHORTEST}{mistake}"))
                .unwrap_err()
                .to_string();
            assert!(
                message.contains(named) && message.contains("server.toml"),
                "{message}"
            );
        }
    }
}
