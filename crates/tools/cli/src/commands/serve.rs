//! `server` and `router`: the parts of a group, each run from its configuration file.

use std::{
    fs::File,
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use authority::Paths;

use crate::logging::Logging;

/// Run one server, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Server {
    /// Its configuration: server.toml in the folder that `init` or `add` wrote for it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Keep its data here, rather than where the configuration says
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// A folder in a tmpfs, for the proof that its disk is current [default: in /dev/shm]
    #[arg(long, value_name = "DIR", env = "RUNTIME_DIRECTORY")]
    runtime_dir: Option<PathBuf>,
    /// Answer a load balancer's `GET /health` here, in plain HTTP, as at 0.0.0.0:7104
    // It lets a balancer that has no certificate take a sick server out. The gain was not measured. Off by default, since
    // anyone who reaches the port may ask. Turn it on behind a balancer. See journal/a-cloud-with-no-bgp.md.
    #[arg(long, value_name = "IP:PORT", env = "WRENFIELD_HEALTH_LISTEN")]
    health_listen: Option<SocketAddr>,
    /// Write a line of JSON for every call to the API to this file, or with `-` to standard output [default:
    /// server.audit.jsonl beside server.toml, or standard output if that cannot be written]
    #[arg(long, value_name = "FILE", env = "WRENFIELD_AUDIT_LOG")]
    audit_log: Option<PathBuf>,
    /// Only check the configuration, the credentials and the founding file. This is safe while it runs
    // It finds a bad configuration before a restart does. The gain was not measured. Off by default, since it starts no
    // server. Turn it on before restarting with changed files. No journal entry covers it.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    logging: Logging,
}

impl Server {
    pub fn run(self) -> anyhow::Result<()> {
        let mut config = daemon::Config::load(&self.config)?;
        config.data_dir = self.data_dir.unwrap_or(config.data_dir);
        config.runtime_dir = self.runtime_dir.or(config.runtime_dir);
        config.health_listen = self.health_listen;
        crate::mounts::refuse_if_unmounted(&config.data_dir)?;
        if self.check {
            daemon::check(&config)?;
            println!(
                "{} is a valid configuration for server {}",
                self.config.display(),
                config.id
            );
            return Ok(());
        }
        config.audit_log = Some((self.audit_log).unwrap_or_else(|| usual_audit_log(&self.config)));
        self.logging.start()?;
        keep_freed_memory();
        Ok(daemon::run(config)?)
    }
}

/// A server that is told nothing must still record every call. See journal/the-audit-log.md.
fn usual_audit_log(config: &Path) -> PathBuf {
    let (file, mut options) = (config.with_extension("audit.jsonl"), File::options());
    options.read(true).append(true).create(true).mode(0o640);
    match config.is_file() && options.open(&file).is_ok() {
        true => file,
        false => "-".into(),
    }
}

/// The kernel would otherwise take what each flush frees, and have to zero it again for the next.
fn keep_freed_memory() {
    use mimalloc::{option_set, sys};

    // In ms. The allocator waits four times this, which outlasts a busy shard's time between flushes.
    option_set(sys::mi_option_purge_delay, 15_000);
    // In KiB. Anything larger goes back at once.
    option_set(sys::mi_option_arena_purge_immediate_size, 256 << 10);
}

/// Run the router that stands in for anycast
#[derive(clap::Args)]
pub struct Router {
    /// Its configuration, as `init` wrote it [default: router.toml in the group's directory]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    logging: Logging,
}

impl Router {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let config = router::Config::load(&self.config.unwrap_or_else(|| paths.router_config()))?;
        self.logging.start()?;
        match router::run(config)? {}
    }
}
