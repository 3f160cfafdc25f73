//! What servers' machines withhold from them. It changes no assessment, since the group works until a burst or a crash.

use std::collections::BTreeMap;

use api::HostCounters;

use super::Overview;
use crate::text;

impl Overview {
    /// Servers with the same want share a line.
    pub(super) fn about_hosts(&self) -> Vec<String> {
        let (mut wanting, mut dropping, mut dropped) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new(), 0u64);
        for server in &self.servers {
            let Some(host) = server.counters.as_ref().and_then(|it| it.host.as_ref()) else {
                continue;
            };
            for want in wants_of(host) {
                wanting.entry(want).or_default().push(server.id);
            }
            dropping.extend((host.kernel_dropped > 0).then_some(server.id));
            dropped = dropped.saturating_add(host.kernel_dropped);
        }
        let drops = (dropped > 0).then(|| {
            let count = text::count(dropped, "datagram");
            (format!("the kernel has dropped {count} since the start, for want of room. Vehicles send theirs again."), dropping)
        });
        let line = |(want, ids): (String, Vec<_>)| format!("On {}, {want}", text::servers(&ids));
        wanting.into_iter().chain(drops).map(line).collect()
    }
}

fn wants_of(host: &HostCounters) -> Vec<String> {
    let mut wants = Vec::new();
    if let Some(why) = &host.no_restart_proof {
        wants.push(format!(
            "no restart proof is kept ({}), so a crash would count as a reboot. It needs a tmpfs with room as its \
             runtime directory.",
            why.escape_debug()
        ));
    }
    if host.has_small_buffers() {
        wants.push(format!(
            "the socket's buffers are small, so a burst may be dropped. Set net.core.rmem_max and wmem_max to {}, \
             and restart one server at a time.",
            HostCounters::BUFFER_BYTES
        ));
    }
    if host.max_open_files < HostCounters::ENOUGH_OPEN_FILES {
        wants.push(format!(
            "the limit on open files is {}, so callers get fewer connections. Raise it to {} or more.",
            host.max_open_files,
            HostCounters::ENOUGH_OPEN_FILES
        ));
    }
    if host.log_lines_dropped > 0 {
        wants.push("lines of the log have been dropped. See to whatever reads it.".into());
    }
    wants
}
