//! How a group comes to be on a later [`GroupVersion`] than it was founded on.
//!
//! That ends the operator's way back to the previous release, so it takes the root's signature. It spreads without a
//! quorum, and no later directory undoes it.

use serde::{Deserialize, Serialize};

use crate::{Directory, GroupVersion, Invalid, Signed, Statement, since_v3};

/// The root's word that every server runs a release that knows `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finalisation {
    pub version: GroupVersion,
    /// The directory's `format` no longer says so.
    #[serde(
        default,
        with = "since_v3",
        skip_serializing_if = "since_v3::is_left_out"
    )]
    founded_on: GroupVersion,
}

impl Statement for Finalisation {
    const KIND: &str = "finalisation";
}

impl Directory {
    /// The gate: until this has reached a version, nothing that needs that version may be sent or stored.
    pub fn group_version(&self) -> GroupVersion {
        // A directory of an unknown format is never valid.
        Self::FORMATS.version_of(self.format).unwrap_or_default()
    }

    pub fn founded_on(&self) -> GroupVersion {
        (self.finalisation.as_ref()).map_or(self.group_version(), |it| it.value.founded_on)
    }

    /// What the root signs to put this group on this release's formats.
    pub fn next_finalisation(&self) -> Finalisation {
        Finalisation {
            version: GroupVersion::CURRENT,
            founded_on: self.founded_on(),
        }
    }

    /// Raises the group version, and never lowers it. [`Directory::check`] judges the signature.
    pub fn finalise(&mut self, finalisation: &Signed<Finalisation>) {
        if finalisation.value.version > self.group_version() {
            self.format = Self::FORMATS.of(finalisation.value.version);
            self.finalisation = Some(finalisation.clone());
        }
    }

    /// `other`'s roots must have been checked. Any of them may have signed, so a rollover need not sign again.
    pub(crate) fn check_group_version(&self, other: &Directory) -> Result<(), Invalid> {
        let founded_in = |it: &Directory| match it.finalisation {
            Some(_) => Self::FORMATS.of(it.founded_on()),
            None => it.format,
        };
        if founded_in(other) != founded_in(self) {
            return Err(Invalid::Foreign);
        }
        if let Some(signed) = &other.finalisation {
            // A founding file has no rollovers, though it may have a later root's finalisation.
            let mut roots = other.roots().so_far().chain(self.roots().so_far());
            let is_signed = other.finalisation == self.finalisation
                || roots.any(|(_, root)| signed.is_from(self.group, &root));
            if !is_signed || other.format != Self::FORMATS.of(signed.value.version) {
                return Err(Invalid::Forged);
            }
        }
        let version = other.group_version();
        match version == GroupVersion::CURRENT || GroupVersion::needed_by(other) <= version {
            true => Ok(()),
            false => Err(Invalid::Malformed),
        }
    }
}
