//! Which directories a server will take from a peer or a log.
//!
//! A stolen server can send anything, so three rules keep whatever it sends curable. What the founding file
//! fixed never changes. What the root signs must carry its signature. And every counter that decides which
//! of two claims wins has a ceiling, which only a new series raises: so the root can always outbid a thief.
//! The rest is only checked for making sense, since a directory that crashed servers would be saved, and
//! would crash them again at each start.

use serde::{Deserialize, Serialize};

use crate::{
    Directory, Layout, Placement,
    split::{MAX_SHARDS, SERIALS_A_SERIES},
};

/// A hundred directories a second for 21 years. With the series, it is still exact as a JSON number.
pub(crate) const VERSION_BITS: u32 = 36;
/// One log can move every hour for 7 years before it needs another series.
const REVISION_BITS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Invalid {
    #[error("it differs in what was fixed when the group was founded")]
    Foreign,
    #[error("part of it needs the root's signature, and lacks it")]
    Forged,
    #[error("one of its counters is beyond what its series allows")]
    OverCeiling,
    #[error(
        "it names a server or a site that it does not list, or places a log where it would not be safe, or its shards do not share out the sessions"
    )]
    Malformed,
}

impl Directory {
    /// Later than any version of an earlier series.
    pub fn first_version_of(series: u16) -> u64 {
        u64::from(series) << VERSION_BITS
    }

    /// Later than any placement's revision in an earlier series.
    pub fn first_revision_of(series: u16) -> u32 {
        u32::from(series) << REVISION_BITS
    }

    /// Judges `other`, taking this one to be valid.
    pub fn check(&self, other: &Directory) -> Result<(), Invalid> {
        let require = |holds: bool, or_else| if holds { Ok(()) } else { Err(or_else) };
        let fixed = |it: &Directory| {
            (
                it.group,
                it.root,
                it.successor,
                it.schedule,
                it.flush_bytes,
                it.pass_key.clone(),
                it.layout.founding_prefixes,
            )
        };
        let initial_voters = |layout: &Layout| {
            let roots = layout
                .roots()
                .filter(|&root| !layout.is_added_root(root))
                .map(|root| (root, layout.shards[&root].placement.initial_voters));
            (layout.control.initial_voters, Vec::from_iter(roots))
        };
        require(
            fixed(other) == fixed(self)
                && initial_voters(&other.layout) == initial_voters(&self.layout),
            Invalid::Foreign,
        )?;

        let (series, key) = (other.signed.series(), other.seeds.handshake_key());
        let is_signed = other
            .signed
            .are_from(self.group, &self.roots(), &self.signed)
            && (key == self.seeds.handshake_key() || other.roots().have_signed(key))
            && key.series <= series
            && other.layout.unsafe_recoveries == other.signed.unsafe_recoveries();
        require(is_signed, Invalid::Forged)?;
        self.check_group_version(other)?;

        let is_within = other.version >> VERSION_BITS <= series.into()
            && other
                .layout
                .placements()
                .all(|(_, it)| it.revision >> REVISION_BITS <= series.into())
            && other
                .layout
                .last_serials
                .values()
                .all(|last| last / SERIALS_A_SERIES <= series.into())
            && other.redundancy.version >> VERSION_BITS <= series.into()
            && other
                .archive
                .iter()
                .all(|archive| archive.epoch >> VERSION_BITS <= series.into());
        require(is_within, Invalid::OverCeiling)?;
        require(other.layout.is_well_formed(), Invalid::Malformed)
    }
}

impl Layout {
    /// Whether it is safe to use. It may still be false.
    pub fn is_well_formed(&self) -> bool {
        let is_sound = |Placement {
                            home,
                            initial_voters,
                            target,
                            holders,
                            ..
                        }: &Placement| {
            self.sites.contains_key(home)
                && Placement::may_be_voters(initial_voters)
                && Placement::may_be_voters(target)
                && self.is_spread(target)
                && target.iter().all(|id| holders.contains(id))
                && holders.iter().all(|id| self.members.contains_key(id))
        };
        self.sites
            .values()
            .all(|site| site.location.iter().all(|axis| axis.is_finite()))
            && self
                .members
                .iter()
                .all(|(id, member)| id.is_valid() && self.sites.contains_key(&member.site))
            && self.placements().all(|(_, placement)| is_sound(placement))
            && (self.reservations.held.keys()).all(|id| self.members.contains_key(id))
            && self.shards.len() <= MAX_SHARDS
            && self.is_a_tree()
    }
}
