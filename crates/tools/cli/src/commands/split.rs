//! `split`: has two new shards take over one shard's sessions.

use std::collections::BTreeSet;

use anyhow::bail;
use api::Progress;
use authority::Paths;
use directory::{Layout, LogId, Phase};
use wire::ShardId;

use crate::{group::Target, text};

/// Split a shard in two, and wait until both halves take reports
///
/// Each of two new shards takes half of its vehicles, which notice only a short pause. The shard itself closes,
/// and keeps the history that it has. A split cannot be undone. `status` lists the shards.
#[derive(clap::Args)]
pub struct Split {
    shard: u64,
    #[command(flatten)]
    target: Target,
}

impl Split {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut group, parent) = (self.target.connect(paths)?, ShardId(self.shard));
        let before = group.ask(api::Client::directory)?.layout;
        if before.phase(parent) == Some(Phase::Closed) {
            println!("shard {parent} has split already");
            describe_children(parent, &before);
            return Ok(());
        }
        // To repeat the call would begin a split again that has been dropped, so once it has begun this only watches.
        let (mut begun, mut latest) = (None::<Layout>, before);
        group.finish(|server| {
            if begun.is_none() {
                let _listing = server.split(parent)?;
            }
            latest = server.directory()?.layout;
            if begun.is_none() && children_of(parent, &latest).is_some() {
                begun = Some(latest.clone());
            }
            let children = begun.as_ref().and_then(|it| children_of(parent, it));
            Ok(progress(children, &latest))
        })?;

        let begun = begun.expect("it is not done before it has begun");
        let children = children_of(parent, &begun).expect("they were seen");
        if latest.phase(children[0]).is_none() {
            let holders = children
                .iter()
                .flat_map(|it| &begun.shards[it].placement.holders);
            bail!(
                "the split was dropped, and shard {parent} goes on as before: it needs all of {} to be up. \
                 See `wrenfield status`, and run this again",
                text::servers(&Vec::from_iter(BTreeSet::from_iter(holders.copied())))
            );
        }
        println!("shard {parent} has split, and keeps its history");
        describe_children(parent, &latest);
        Ok(())
    }
}

fn children_of(parent: ShardId, layout: &Layout) -> Option<[ShardId; 2]> {
    layout.shards.get(&parent)?.children
}

/// Done once each child has opened or been dropped. Another server's `layout` may be too old to list them.
fn progress(children: Option<[ShardId; 2]>, layout: &Layout) -> Progress {
    let is_awaited = |child: &ShardId| match layout.phase(*child) {
        Some(phase) => phase < Phase::Open,
        None => layout.last_serials.get(&child.prefix()) < Some(&child.serial()),
    };
    let waiting_for = match children {
        Some(children) => children
            .into_iter()
            .filter(is_awaited)
            .map(LogId::Shard)
            .collect(),
        None => vec![LogId::Control],
    };
    Progress { waiting_for }
}

fn describe_children(parent: ShardId, layout: &Layout) {
    for id in children_of(parent, layout).into_iter().flatten() {
        let child = &layout.shards[&id];
        println!(
            "shard {id} has the sessions {}, on {}",
            child.bucket,
            text::servers(&child.placement.target)
        );
    }
}
