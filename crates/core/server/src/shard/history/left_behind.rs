//! Checkpoints for the replicas that are too full to be sent entries.
//!
//! Only a checkpoint tells such a replica what it may delete, or which pieces it is to hold, and only a flush makes
//! one. A shard that is quiet, or that refuses reports for want of room, would not flush by itself.

use std::time::Duration;

use directory::ServerId;
use replication::Incarnation;

use super::{Output, View, coordinator::Coordinator};
use crate::shard::state::Command;

/// As often as a full replica asks for a checkpoint.
const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct LeftBehind {
    next_look: Duration,
    /// What the last checkpoint was made for. Each adds a segment, so the same news never earns a second.
    told: Vec<News>,
}

/// What one process has yet to hear.
#[derive(PartialEq)]
struct News {
    server: ServerId,
    incarnation: Incarnation,
    /// The manifest's, if its own is another. No segment is marked durable until it has that.
    revision: Option<u64>,
    needless_pieces: usize,
}

impl LeftBehind {
    pub fn tick(&mut self, coordinator: &Coordinator, view: &View<'_>, out: &mut Output) {
        if view.left_behind.is_empty() || view.now < self.next_look {
            return;
        }
        self.next_look = view.now + INTERVAL;
        let manifest = view.manifest();
        let news_for = |&server: &ServerId| {
            let inventory = coordinator.heard_inventory(server)?;
            let pieces = inventory.pieces.keys();
            Some(News {
                server,
                incarnation: inventory.incarnation,
                revision: Some(manifest.revision).filter(|it| *it != inventory.state.revision),
                needless_pieces: pieces.filter(|id| !manifest.keeps(server, **id)).count(),
            })
        };
        let news = view.left_behind.iter().filter_map(news_for);
        let news =
            Vec::from_iter(news.filter(|it| it.revision.is_some() || it.needless_pieces > 0));
        if news.iter().any(|it| !self.told.contains(it)) {
            out.commands.push(Command::Checkpoint);
        }
        self.told = news;
    }
}
