//! Drains that a command has begun. From then on it only watches, since to go on asking would undo a cancellation.

use anyhow::bail;
use api::{Client, Progress};
use directory::{Layout, LogId, ServerId};

use crate::{group::Group, text};

pub struct Draining {
    servers: Vec<ServerId>,
    /// A version of the directory by which all had begun.
    begun_by: u64,
}

impl Draining {
    /// All begin, or none does. One at a time, each of a site's servers would hand its replicas to the next.
    pub fn begin(group: &mut Group, servers: &[ServerId]) -> anyhow::Result<Self> {
        if servers.len() > 1 {
            check_room(group, servers)?;
        }
        let mut begun_by = 0;
        for &id in servers {
            group.finish(|server| {
                let (moves, seen) = (server.drain(id)?, server.directory()?);
                begun_by = begun_by.max(seen.version);
                let waiting_for = match is_staying(id, &seen.layout) {
                    true => moves.waiting_for,
                    false => Vec::new(),
                };
                Ok(Progress { waiting_for })
            })?;
        }
        if servers.len() > 1 {
            eprintln!("draining {}", text::servers(servers));
        }
        let servers = servers.into();
        Ok(Self { servers, begun_by })
    }

    /// Returns once server `id` holds no replica. Fails if any of the drains is cancelled first.
    pub fn wait_for(&self, group: &mut Group, id: ServerId) -> anyhow::Result<()> {
        let mut cancelled = None;
        group.finish(|server| {
            let seen = server.directory()?;
            cancelled = self
                .servers
                .iter()
                .find(|id| is_staying(**id, &seen.layout));
            let waiting_for = match cancelled {
                _ if seen.version < self.begun_by => vec![LogId::Control],
                Some(_) => Vec::new(),
                None => seen.layout.logs_held_by(id).collect(),
            };
            Ok(Progress { waiting_for })
        })?;
        match cancelled {
            Some(id) => {
                bail!("the drain of server {id} has been cancelled, so it stays in service")
            }
            None => Ok(()),
        }
    }
}

/// Fails unless the rest of the group could take the replicas of all these.
pub fn check_room(group: &mut Group, servers: &[ServerId]) -> anyhow::Result<()> {
    let mut trial = group.ask(Client::directory)?.layout;
    Ok(servers.iter().try_for_each(|&id| trial.drain(id))?)
}

fn is_staying(id: ServerId, layout: &Layout) -> bool {
    !layout.removed.contains(&id) && layout.members.get(&id).is_none_or(|it| !it.draining)
}
