//! Which session a name means.

use serde::{Deserialize, Serialize};
use wire::SessionId;

use crate::{Name, Refusal};

/// A vehicle whose session id has some name's hash, under one of the prefixes.
///
/// Servers register only one vehicle for a name. But one that the root key has enrolled can connect without that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namesake {
    /// Its session.
    pub session: SessionId,
    /// `None` if it has never been registered, so that only the hash is known.
    pub name: Option<Name>,
    /// Whether an operator has revoked it.
    pub revoked: bool,
}

impl Namesake {
    /// Whether no other session can have a better right to the name.
    pub fn is_rightful(&self) -> bool {
        self.name.is_some() && !self.revoked
    }

    /// The session that `name` means, given all that have its hash. Of several, it means one that is registered
    /// under it, once the operator has revoked the others.
    pub fn choose(name: &str, mut found: Vec<Self>) -> Result<Option<SessionId>, Refusal> {
        found.retain(|it| it.name.as_ref().is_none_or(|its| its.as_str() == name));
        // A name has a later choice of id because another name has its first.
        let is_later = |it: &Self| it.session.choice_for(name) > Some(0);
        if found.iter().any(is_later) {
            found.retain(|it| it.name.is_some());
        }
        let rank = |it: &Self| (it.name.is_some(), !it.revoked);
        found.sort_by_key(|it| (rank(it), it.session));
        let Some((best, others)) = found.split_last() else {
            return Ok(None);
        };
        let gives_way = |it: &Self| it.revoked && best.name.is_some() && rank(it) < rank(best);
        match others.iter().all(gives_way) {
            true => Ok(Some(best.session)),
            false => Err(Refusal::AmbiguousName(
                found.iter().map(|it| it.session).collect(),
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_means_one_of_two_sessions_only_if_that_is_registered_and_the_other_is_revoked() {
        let choose = |found: &[(Option<&str>, bool)]| {
            let found = (0..).zip(found).map(|(id, &(name, revoked))| Namesake {
                session: SessionId(id),
                name: name.map(|it| it.parse().unwrap()),
                revoked,
            });
            Namesake::choose("van", found.collect()).map(|it| it.map(|id| id.0))
        };
        let (live, revoked) = ((Some("van"), false), (Some("van"), true));
        let (unnamed, unnamed_revoked) = ((None, false), (None, true));

        assert_eq!(choose(&[(Some("bike"), false)]), Ok(None));
        assert_eq!(choose(&[(Some("bike"), false), unnamed]), Ok(Some(1)));
        for settled in [
            [live, revoked],
            [live, unnamed_revoked],
            [revoked, unnamed_revoked],
        ] {
            assert_eq!(choose(&settled), Ok(Some(0)));
        }
        for unsettled in [
            [live, live],
            [live, unnamed],
            [revoked, revoked],
            [revoked, unnamed],
            [unnamed, unnamed_revoked],
        ] {
            assert!(choose(&unsettled).is_err(), "{unsettled:?}");
        }
    }
}
