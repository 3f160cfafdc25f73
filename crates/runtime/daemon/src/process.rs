//! What lasts as long as the process: its credentials, its ports and the lock on its data directory.

use std::{
    fs, io,
    net::{SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use api::{Holder, HostCounters, ProcessCounters};
use directory::Directory;
use keys::GroupSecret;
use mio::{Token, Waker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use server::{Opener, Replies};
use socket2::SockRef;
use storage::{DataDir, OpenError, Outage, Storage};
use tracing::{info, warn};

use crate::{
    Config, Error, clock,
    credentials::ServerCredentials,
    descriptors,
    has_run::HasRun,
    http,
    inbox::{Inbox, Input},
    mesh::{Endpoint, copies::Dialler},
    pacer::{NextTurn, Pacer},
    proof_keeper::ProofKeeper,
    vehicles::{Bypass, SelfProbe, VehicleSocket},
};

pub const INBOX: Token = Token(0);
pub const VEHICLES: Token = Token(1);
pub const PEERS: Token = Token(2);

/// How soon a server that is out of service notices that its disk works.
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Room for every peer to dial at once.
const LISTEN_BACKLOG: i32 = 1024;
/// An idle server of the smallest group has about 40, and callers and copies take more.
const MIN_OPEN_FILES: u64 = 256;

pub struct Process {
    pub config: Config,
    pub secret: Option<GroupSecret>,
    pub disk_key: wire::Secret,
    pub founding: Directory,
    pub data_dir: DataDir,
    pub proofs: ProofKeeper,
    pub has_run: HasRun,
    pub endpoint: Arc<Endpoint>,
    pub peer_listener: TcpListener,
    pub vehicles: VehicleSocket,
    pub pacer: Pacer,
    pub inbox: Inbox,
    started_wall: Duration,
    holder: Holder,
    pub api: http::Api,
}

impl Process {
    pub fn start(config: Config) -> Result<Self, Error> {
        let Config { id, listen, .. } = config;
        allow_many_files();
        host::thread::wake_promptly();
        if let limit @ ..MIN_OPEN_FILES = descriptors::limit() {
            return Err(Error::FewOpenFiles(limit));
        }
        let ServerCredentials {
            credentials,
            secret,
            disk_key,
            founding,
        } = ServerCredentials::read(&config)?;
        // Before the ports, since it says more about a server that was started twice.
        let capacity_bytes = config
            .tuning
            .capacity_mib
            .map(|mib| mib.saturating_mul(1 << 20));
        let mut tuning = storage::Tuning {
            keeps_inputs: !config.tuning.fetch_to_compact,
            ..Default::default()
        };
        if let Some(mib) = config.tuning.max_checkpoint_mib {
            tuning.checkpoint_limit.0 = mib.saturating_mul(1 << 20);
        }
        let data_dir = DataDir::lock(&config.data_dir, founding.group, id)?
            .with_capacity(capacity_bytes)
            .with_tuning(tuning);
        log_data_dir(&data_dir);
        if data_dir.has_yet_to_begin().unwrap_or(data_dir.was_empty()) {
            let checkpoints =
                storage::restore::first_checkpoints(&first_checkpoints_folder(&config));
            checkpoints
                .and_then(|it| data_dir.begin_from(&it))
                .map_err(OpenError::from)?;
        }
        let proofs = ProofKeeper::open(&config, founding.group);

        let failed = |key, address| {
            move |cause| Error::Listen {
                key,
                address,
                cause,
            }
        };
        let pacer = Pacer::new(Duration::from_millis(config.tuning.turn_ms))?;
        let inbox = Inbox::new(Waker::new(pacer.registry(), INBOX)?);
        let routers = config.behind_router.as_ref();
        let (bound, probe) = (config.vehicles_socket(), SelfProbe::new(&founding, id));
        let bypass = config.xdp_interface.as_deref().map(|interface| Bypass {
            interface,
            addresses: config.vehicles_addresses(),
        });
        let vehicles = VehicleSocket::bind(bound, routers, bypass, probe, &inbox.sender())
            .map_err(failed("vehicles", bound))?;
        let peer_listener = bind(listen.peers).map_err(failed("peers", listen.peers))?;
        let api_listener = bind(listen.api).map_err(failed("api", listen.api))?;

        vehicles.register(pacer.registry(), VEHICLES)?;
        let health_port = |at| bind(at).map_err(|cause| Error::HealthPort(at, cause));
        let audit_log = |at| http::AuditFile::open(at).map_err(|it| Error::AuditLog(at.into(), it));
        let extras = http::Extras {
            health_port: config.health_listen.map(health_port).transpose()?,
            audit_log: config.audit_log.as_deref().map(audit_log).transpose()?,
        };
        let api = http::Api::start(api_listener, &credentials, inbox.sender(), extras)?;
        let endpoint = Arc::new(Endpoint::new(id, &credentials, config.source_address()));
        info!(server = %id, vehicles = %bound, peers = %listen.peers, api = %listen.api, "listening");
        Ok(Self {
            proofs,
            has_run: HasRun::read(&config, founding.group),
            config,
            secret,
            disk_key,
            founding,
            data_dir,
            endpoint,
            peer_listener,
            vehicles,
            pacer,
            inbox,
            started_wall: clock::wall(),
            holder: credentials.holder().clone(),
            api,
        })
    }

    /// Whose keys open the API from now on.
    pub fn follow_access(&self, server: &server::Server) -> Arc<http::Access> {
        let access = http::Access::new(self.holder.clone(), server.directory().clone());
        let access = Arc::new(access.with_redirects(server.redirects().clone()));
        access.follow_date(server.date());
        self.api.follow(access.clone());
        access
    }

    /// Call once the group has begun. Returns the folder if it cannot be emptied, as when it is read-only to the service.
    pub fn delete_first_checkpoints(&self) -> Option<String> {
        let folder = first_checkpoints_folder(&self.config);
        let failure = storage::restore::delete_first_checkpoints(&folder).err()?;
        warn!(%failure, "the restore's checkpoints are no longer needed, and no erasure reaches them, so delete that folder");
        Some(folder.display().to_string())
    }

    pub fn counters(&self) -> ProcessCounters {
        ProcessCounters {
            started_ms: self.started_wall.as_millis() as u64,
            cpu_us: clock::cpu().as_micros() as u64,
            peak_rss_bytes: peak_rss_bytes().unwrap_or(0),
        }
    }

    pub fn host_counters(&self) -> HostCounters {
        let socket = self.vehicles.socket();
        HostCounters {
            receive_buffer_bytes: socket.receive_buffer_bytes().unwrap_or(0) as u64,
            send_buffer_bytes: socket.send_buffer_bytes().unwrap_or(0) as u64,
            kernel_dropped: self.vehicles.kernel_drops(),
            max_open_files: descriptors::limit(),
            log_lines_dropped: host::stderr::dropped_lines(),
            no_restart_proof: self.proofs.trouble(),
            unrouted: self.vehicles.is_unrouted(),
        }
    }

    /// Tells routers and callers that this server is out, until its disk is worth another try.
    pub fn sit_out(&mut self, failure: &str, storage: Option<Storage>) -> io::Result<AfterOutage> {
        let endpoint = self.endpoint.clone();
        let founding = self.founding.clone();
        let outage = Outage::begin(storage, &self.data_dir, founding, move |saved| {
            endpoint.set_members_unless_known(saved);
            Dialler::new(endpoint.clone()).for_storage()
        });
        let mut inputs = Vec::new();
        loop {
            // Read before the inbox is emptied, so that the next service gets none of the last one's events.
            let is_over = outage.is_over();
            self.inbox.collect(&mut inputs);
            self.vehicles
                .receive(false, Opener::default(), |it| drop(it.discard()))?;
            self.vehicles.send(&mut Replies::default());
            for input in inputs.drain(..) {
                match input {
                    Input::Stop => return Ok(AfterOutage::Exit),
                    Input::Call(call) => call.turn_away(failure),
                    // These were for the service that has ended.
                    Input::Storage(_) | Input::Handshakes(_) => {}
                }
            }
            if is_over {
                return Ok(AfterOutage::Retry);
            }
            let retry_at = clock::now() + OUTAGE_POLL_INTERVAL;
            let next = if self.vehicles.is_backed_up() {
                NextTurn::AtOnce
            } else {
                NextTurn::By(retry_at)
            };
            self.pacer
                .wait(next, server::Rest::Until(Duration::ZERO), |_| {
                    self.vehicles.note_readable()
                })?;
        }
    }
}

#[derive(PartialEq)]
pub enum AfterOutage {
    Retry,
    Exit,
}

fn first_checkpoints_folder(config: &Config) -> std::path::PathBuf {
    (config.founding_file).with_file_name(config::FIRST_CHECKPOINTS_FOLDER)
}

/// A disk that failed to mount, or a wrong path, looks just like a new server's. Only an operator can tell.
fn log_data_dir(data_dir: &DataDir) {
    let path = std::path::absolute(data_dir.path()).unwrap_or_else(|_| data_dir.path().into());
    if data_dir.was_empty() {
        warn!(path = %path.display(), "the data directory is empty; unless this server or its disk is new, check the path and the mount");
    } else {
        info!(path = %path.display(), "using the data directory");
    }
}

fn peak_rss_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    kib.parse::<u64>().ok().map(|kib| kib << 10)
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    Ok(listener)
}

/// The usual soft limit of 1,024 is less than a large group's connections alone.
pub fn allow_many_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .ok();
}
