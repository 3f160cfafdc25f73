//! What a vehicle may be called, and a compact table of many vehicles' names.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use wire::SessionId;

/// Safe as a file name, a CSV field and a part of a URL, with no escaping.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Text that is not a [`Name`].
#[derive(Debug, thiserror::Error)]
#[error(
    "a name is 1 to {} letters, digits, '-', '_' or '.', and starts with a letter or digit",
    Name::MAX_BYTES
)]
pub struct BadName;

impl Name {
    /// The length of the longest.
    pub const MAX_BYTES: usize = 64;

    /// Whether `text` is a name.
    pub fn is_valid(text: &str) -> bool {
        text.len() <= Self::MAX_BYTES
            && text.starts_with(|first: char| first.is_ascii_alphanumeric())
            && text
                .bytes()
                .all(|each| each.is_ascii_alphanumeric() || b"-_.".contains(&each))
    }

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The session id that it spells, if it is 16 hex digits. So is an EUI-64, so this may well be nobody's.
    pub fn as_session(&self) -> Option<SessionId> {
        self.0.parse().ok()
    }
}

impl FromStr for Name {
    type Err = BadName;

    fn from_str(name: &str) -> Result<Self, BadName> {
        name.to_owned().try_into()
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(name: String) -> Result<Self, BadName> {
        Self::is_valid(&name).then_some(Self(name)).ok_or(BadName)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Sessions' names, in order of session. The text lies end to end, so a name costs 12 bytes beside itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    sessions: Vec<SessionId>,
    ends: Vec<u32>,
    text: String,
}

impl Names {
    /// Adds a name and returns true, if `session` comes after all that are here.
    pub fn push(&mut self, session: SessionId, name: &str) -> bool {
        let is_next = self.sessions.last() < Some(&session);
        if is_next {
            self.text.push_str(name);
            self.sessions.push(session);
            self.ends.push(self.text.len() as u32);
        }
        is_next
    }

    /// `None` for a vehicle that has never been registered.
    pub fn get(&self, session: SessionId) -> Option<&str> {
        self.at(self.sessions.binary_search(&session).ok()?)
    }

    /// In order of session.
    pub fn iter(&self) -> impl Iterator<Item = (SessionId, &str)> {
        let places = self.sessions.iter().enumerate();
        places.filter_map(|(place, session)| Some((*session, self.at(place)?)))
    }

    /// The table may have come from a peer, so nothing in it is trusted.
    fn at(&self, place: usize) -> Option<&str> {
        let end = *self.ends.get(place)?;
        let start = place.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.text.get(start as usize..end as usize)
    }
}

/// They may come in any order. A session keeps its first name.
impl<'a> FromIterator<(SessionId, &'a str)> for Names {
    fn from_iter<I: IntoIterator<Item = (SessionId, &'a str)>>(names: I) -> Self {
        let (mut sorted, mut table) = (Vec::from_iter(names), Self::default());
        sorted.sort_by_key(|(session, _)| *session);
        for (session, name) in sorted {
            table.push(session, name);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_leave_its_folder_or_its_line() {
        for name in [
            "",
            "..",
            "a/b",
            "a,b",
            "a\nb",
            "-v",
            &"v".repeat(Name::MAX_BYTES + 1),
        ] {
            assert!(name.parse::<Name>().is_err(), "{name:?}");
        }
        assert!("van-7.North_2".parse::<Name>().is_ok());
    }

    #[test]
    fn a_session_keeps_its_first_name() {
        let given = [(9, "lorry"), (2, "van"), (9, "impostor"), (5, "bike")];
        let names = Names::from_iter(given.map(|(id, name)| (SessionId(id), name)));
        let found = [2, 3, 5, 9].map(|id| names.get(SessionId(id)));
        assert_eq!(found, [Some("van"), None, Some("bike"), Some("lorry")]);
    }
}
