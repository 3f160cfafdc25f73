//! A network of the drill's own, in which it can take packets from the kernel and hand them back.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    process::Command,
    thread,
};

use anyhow::Context;
use rustix::process::{getegid, geteuid};

use super::{run, sys};

const TUN: &str = "/dev/net/tun";

/// Proof that devices and routes made from here on are ours alone, and will go when we do.
#[derive(Clone, Copy)]
pub struct PrivateNetwork(());

impl PrivateNetwork {
    /// Call it before starting threads or processes: those already running are left outside.
    pub fn enter() -> anyhow::Result<Self> {
        let enter = || {
            open_tun()?;
            match sys::unshare(libc::CLONE_NEWNET) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => enter_without_root(),
                outcome => outcome,
            }
            .context("cannot make a network namespace")?;
            Self(()).configure("link set lo up\n")
        };
        enter().map(|()| Self(())).context(
            "a workload with [wan] needs /dev/net/tun, `ip` from iproute2, and either root or user namespaces",
        )
    }

    /// Runs `ip` with each line as its arguments.
    pub fn configure(self, lines: &str) -> anyhow::Result<()> {
        let (input, mut feed) = io::pipe()?;
        thread::scope(|scope| {
            // If `ip` stops reading, its own error says why.
            scope.spawn(move || feed.write_all(lines.as_bytes()));
            run(Command::new("ip").args(["-batch", "-"]).stdin(input))
        })
    }

    /// A new device. Each read of the file takes an IP packet that was routed to it, and each write delivers one,
    /// even between loopback addresses. Neither blocks.
    pub fn tunnel(self, name: &str) -> anyhow::Result<File> {
        let file = open_tun()?;
        sys::name_tunnel(&file, name).context("cannot make a TUN device")?;
        for device in ["all", name] {
            for (key, value) in [
                ("route_localnet", "1"),
                ("accept_local", "1"),
                ("rp_filter", "0"),
            ] {
                let path = format!("/proc/sys/net/ipv4/conf/{device}/{key}");
                fs::write(&path, value).with_context(|| format!("cannot set {path}"))?;
            }
        }
        Ok(file)
    }

    /// The packets that the kernel has dropped because a tunnel was not read in time.
    pub fn overruns(self) -> io::Result<u64> {
        const SENDS_DROPPED: usize = 11;
        let of_device = |line: &str| -> Option<u64> {
            let mut counters = line.split_once(':')?.1.split_whitespace();
            counters.nth(SENDS_DROPPED)?.parse().ok()
        };
        let devices = fs::read_to_string("/proc/thread-self/net/dev")?;
        Ok(devices.lines().filter_map(of_device).sum())
    }
}

/// As `unshare --map-root-user --net` does.
fn enter_without_root() -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    sys::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNET)?;
    fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/gid_map", format!("0 {group} 1"))
}

fn open_tun() -> anyhow::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK)
        .open(TUN)
        .with_context(|| format!("cannot open {TUN}"))
}
