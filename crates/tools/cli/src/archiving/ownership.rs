//! Has a group take a store for its present history, or note that it is leaving one. See [`storage::ownership`].

use std::thread;

use anyhow::bail;
use api::{ArchiveProbe, ProbeStep, Probed};
use authority::{Paths, UnnotedMoves};
use directory::{Archive, Layout, Region};
use storage::ownership::{Move, ROLL_CALL_LASTS};

use crate::{group::Group, text};

/// A store that so many cannot reach is down, and each may take seconds to say so.
const MAX_SERVERS_ASKED: usize = 3;

pub enum Claim {
    Granted,
    InUse(String),
    Unreachable(String),
}

impl Claim {
    pub fn insist(self) -> anyhow::Result<()> {
        match self {
            Self::Granted => Ok(()),
            Self::InUse(why) => bail!("{why}; stop them for good, or choose another store"),
            Self::Unreachable(why) => bail!("{why}"),
        }
    }
}

/// It is granted at once if the store is this history's already.
pub fn claim(group: &mut Group, region: &Region, url: &str) -> anyhow::Result<Claim> {
    let directory = group.latest_directory()?;
    let (history, token) = (u64::from_str_radix(&directory.history, 16)?, rand::random());
    let take = |step| {
        let url = url.into();
        ask_any(
            group,
            &directory.layout,
            region,
            &ArchiveProbe { url, token, step },
        )
    };
    let claimed = take(ProbeStep::CallRoll { history }).and_then(|called| {
        if !called.is_anothers {
            return Ok(called);
        }
        thread::sleep(ROLL_CALL_LASTS);
        take(ProbeStep::Claim)
    });
    Ok(match claimed {
        Ok(probed) if probed.answered.is_empty() => Claim::Granted,
        Ok(probed) => Claim::InUse(format!(
            "another history of this group is still running, and uses {url}: its servers {} have answered there",
            text::list(&probed.answered)
        )),
        Err(why) => Claim::Unreachable(format!(
            "cannot find out whether another history still uses {url}: {why}"
        )),
    })
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Leaving {
    /// Leave the present store even if it cannot be reached. Then replace every copy of the authority's folder
    // It lets a group leave a store that is gone for good. Off by default, since a restore from that store and an earlier
    // copy of the folder would lack every later revocation and erasure, and could not know. Turn it on when the store
    // will never be read again. See journal/bug-886-a-store-was-left-without-a-note.md.
    #[arg(long, env = "WRENFIELD_ABANDON_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    abandon_store: bool,
}

/// So that no restore takes those stores' backups for the latest.
pub fn note_leaving(
    group: &mut Group,
    paths: &Paths,
    present: Option<&Archive>,
    wanted: Option<&Archive>,
    leaving: Leaving,
) -> anyhow::Result<()> {
    let api::PublicDirectory {
        layout,
        signed,
        version,
        ..
    } = group.latest_directory()?;
    for (region, url) in wanted.into_iter().flat_map(Archive::stores) {
        if present.is_none_or(|it| it.url_in(&region).is_none()) {
            let (at, other) = ((signed.history_rank(), version), url.clone());
            match UnnotedMoves::add(paths, &no_store(&region), Move { at, other }) {
                Ok(()) | Err(authority::Error::Offline(_)) => {}
                Err(why) => eprintln!("the authority's folder cannot note the new store: {why}"),
            }
        }
    }
    for (region, url) in present.into_iter().flat_map(Archive::stores) {
        let next = wanted.and_then(|it| it.url_in(&region));
        let probe = ArchiveProbe {
            url: next.unwrap_or(url).clone(),
            token: 0,
            step: ProbeStep::Leave,
        };
        if next != Some(url)
            && let Err(why) = ask_any(group, &layout, &region, &probe)
        {
            anyhow::ensure!(
                leaving.abandon_store,
                "the group still uses {url}, since it cannot note there that it has left: {why}. Without that note, a \
                 restore from there could undo every later revocation and erasure. Mend the store, and repeat this. If \
                 it is gone for good, give --abandon-store"
            );
            eprintln!(
                "cannot note in {url} that the group has left it, so never restore from there: {why}"
            );
            let note = Move::new(signed.history_rank(), present, next.map_or("", |it| it));
            match UnnotedMoves::add(paths, url, note) {
                Ok(()) => eprintln!(
                    "the authority's folder has the note instead, so make a new copy of that"
                ),
                Err(why) => eprintln!("nor can the authority's folder take the note: {why}"),
            }
        }
    }
    Ok(())
}

/// Stands for a URL in the folder's notes. A region that has no store has nowhere else to note its next.
pub(super) fn no_store(region: &Region) -> String {
    format!("no store in {region}")
}

pub(super) fn ask_any(
    group: &Group,
    layout: &Layout,
    region: &Region,
    probe: &ArchiveProbe,
) -> Result<Probed, String> {
    let (mut why, mut refusals) = (format!("no server of {region} answers"), 0);
    for (id, member) in layout
        .servers()
        .filter(|(_, it)| layout.region_of(it.site) == region)
    {
        match super::take_step(&group.at(id, member), probe) {
            Ok(probed) => return Ok(probed),
            Err(api::Error::Rejected { message, .. }) => {
                (why, refusals) = (format!("server {id} says: {message}"), refusals + 1)
            }
            Err(_) => {}
        }
        if refusals == MAX_SERVERS_ASKED {
            break;
        }
    }
    Err(why)
}
