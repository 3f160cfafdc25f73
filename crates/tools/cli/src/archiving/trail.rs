//! Where a group's last backups are. Once servers are lost, those that are left may have missed any number of moves.
//!
//! Every command that relies on those backups asks here. Each move has a note, in the store that was left or else in the
//! authority's folder, and the note stands until that store shows a later use.

use std::path::PathBuf;

use api::{ArchiveProbe, Departure, ProbeStep, PublicDirectory};
use authority::{Paths, UnnotedMoves};
use directory::{Archive, Region};
use storage::ownership::Move;
use wire::ShardId;

use super::ownership::{ask_any, no_store};
use crate::group::Group;

/// Only a thief's notes lead further.
const MAX_STORES: usize = 16;

/// The stores that a region has used, in order, from the one that its servers name.
pub struct Trail {
    pub region: Region,
    pub stores: Vec<Used>,
    /// The file that shows a move which no store does, so that no server can find it.
    pub known_only_to: Option<PathBuf>,
}

pub struct Used {
    pub url: String,
    /// The shards that have backups there, or why it cannot be asked.
    pub backed_up: Result<Vec<ShardId>, String>,
}

impl Trail {
    pub fn of_each_region(
        group: &Group,
        paths: &Paths,
        seen: &PublicDirectory,
    ) -> anyhow::Result<Vec<Self>> {
        let unnoted = UnnotedMoves::read(paths, seen.group)?;
        let mut regions =
            Vec::from_iter(seen.archive.iter().flat_map(Archive::stores).map(|it| it.0));
        regions.extend(
            seen.layout
                .servers()
                .map(|(_, it)| seen.layout.region_of(it.site).clone()),
        );
        regions.sort();
        regions.dedup();
        let follow = |region| Self::follow(group, seen, &unnoted, region);
        Ok(regions.into_iter().map(follow).collect())
    }

    fn follow(
        group: &Group,
        seen: &PublicDirectory,
        folder: &UnnotedMoves<Move>,
        region: Region,
    ) -> Self {
        let (history, archive) = (seen.signed.history_rank(), seen.archive.as_ref());
        // `recover` makes the survivors' old settings seem new.
        let is_recovered = archive.is_some_and(|it| it.unconfirmed.contains(&region));
        let mut arrival = match archive.and_then(|it| it.url_in(&region)) {
            Some(url) => Move::new(history, archive.filter(|_| !is_recovered), url),
            None => Move {
                at: (history, seen.version),
                other: String::new(),
            },
        };
        let (mut stores, mut is_hidden) = (Vec::<Used>::new(), false);
        while stores.len() < MAX_STORES {
            if arrival.other.is_empty() {
                match folder.notes.get(&no_store(&region)) {
                    Some(next) if next.at >= arrival.at => {
                        (arrival, is_hidden) = (next.clone(), true)
                    }
                    _ => break,
                }
            }
            let url = arrival.other;
            if let Some(earlier) = stores.iter().position(|it| it.url == url) {
                stores[earlier..].rotate_left(1);
                break;
            }
            let unnoted = folder.notes.get(&url);
            let probe = ArchiveProbe {
                url: url.clone(),
                token: 0,
                step: ProbeStep::FindMove {
                    unnoted: unnoted.map(|it| it.at),
                },
            };
            let probed = ask_any(group, &seen.layout, &region, &probe);
            let (noted, unnoted) = match probed.as_ref().map(|it| it.departure.clone()) {
                Ok(None) => (None, None),
                Ok(Some(Departure {
                    at,
                    to: Some(other),
                })) => (Some(Move { at, other }), None),
                Ok(Some(_)) => (None, unnoted),
                Err(_) => (None, unnoted.filter(|it| it.at >= arrival.at)),
            };
            is_hidden |= unnoted.is_some_and(|it| !it.other.is_empty());
            let backed_up = probed.map(|it| it.backed_up);
            stores.push(Used { url, backed_up });
            match noted.or(unnoted.cloned()) {
                Some(next) => arrival = next,
                None => break,
            }
        }
        let named = archive.and_then(|it| it.url_in(&region));
        is_hidden &= stores.last().map(|it| &it.url) != named;
        Self {
            region,
            stores,
            known_only_to: is_hidden.then(|| folder.file.clone()),
        }
    }
}
