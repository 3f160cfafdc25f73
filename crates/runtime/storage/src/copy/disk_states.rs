//! Asks, for a server that is out of service, whether its peers could do without its disk.
//!
//! Only a server in service answers, and one that asks stays out until its replicas are whole or blank. So of any
//! number that ask at once, the last to have gone out counts none of the others, and three voters always remain.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use directory::{Directory, LogId, SPARE_REPLICAS, ServerId};
use replication::DiskState;

use super::{Dial, Reply, Request, receive_reply, send};

/// Meanwhile the disk is not being tried again.
const TIMEOUT: Duration = Duration::from_secs(1);
const MOST_ASKED: usize = 16;

/// A log of `me` that the others cannot be shown to hold safely, if there is any.
pub fn log_that_needs(me: ServerId, mut directory: Arc<Directory>, dial: &Dial) -> Option<LogId> {
    let mut asked = BTreeSet::from([me]);
    let mut answers = BTreeMap::<ServerId, BTreeMap<LogId, DiskState>>::new();
    loop {
        let known = directory.clone();
        let layout = &known.layout;
        let is_safe = |log: &LogId| {
            let disk_states = answers.iter();
            let disk_states = disk_states.filter_map(|(peer, all)| Some((*peer, all.get(log)?)));
            DiskState::suffice(&disk_states.collect())
        };
        // A pending shard has acknowledged nothing, and may be unable to begin without us.
        let ours = layout
            .lasting_placements()
            .filter(|(_, it)| it.holders.contains(&me));
        let log = ours.map(|(log, _)| log).find(|log| !is_safe(log));
        // Our directory may be old, and so may any one peer's. Three voters of the control group know what we hold.
        let log = log.or(Some(LogId::Control).filter(|log| !is_safe(log)))?;
        let holders = [log, LogId::Control].map(|log| layout.placement(log));
        let mut peers = holders.into_iter().flatten().flat_map(|it| &it.holders);
        let Some(&peer) = peers.find(|it| !asked.contains(it) && !layout.removed.contains(it))
        else {
            return Some(log);
        };
        asked.insert(peer);
        if let Some(Reply::DiskStates(disk_states, later)) = ask(peer, directory.version, dial) {
            answers.insert(peer, disk_states);
            directory = later.unwrap_or(directory);
        }
    }
}

/// Whether three other servers are in service with disks that they have not lost. One is not enough to have the group's
/// secrets: it may have lost this very file, or have been away during a fresh rekey.
///
/// The servers of `founding` may all have been drained since, so it follows any later directory that they give.
pub fn are_three_peers_intact(
    me: ServerId,
    founding: Directory,
    dial_in: impl Fn(&Directory) -> Dial,
) -> bool {
    let (mut directory, mut asked) = (Arc::new(founding), BTreeSet::from([me]));
    let mut intact = 0;
    for _ in 0..MOST_ASKED {
        let layout = &directory.layout;
        let holders = layout.control.holders.iter().copied();
        let peer = holders
            .chain(layout.servers().map(|(id, _)| id))
            .find(|it| !asked.contains(it) && !layout.removed.contains(it));
        let Some(peer) = peer else { break };
        asked.insert(peer);
        if let Some(Reply::DiskStates(all, later)) =
            ask(peer, directory.version, &dial_in(&directory))
        {
            intact += usize::from(all.values().any(DiskState::is_intact));
            directory = later.unwrap_or(directory);
        }
        if intact > SPARE_REPLICAS {
            return true;
        }
    }
    false
}

fn ask(peer: ServerId, after: u64, dial: &Dial) -> Option<Reply> {
    let mut stream = dial(peer, TIMEOUT).ok()?;
    let request = Request::DiskStates { after };
    send(&mut *stream, &request).ok()?;
    receive_reply(&mut *stream, &request, super::CheckpointLimit::USUAL).ok()
}
