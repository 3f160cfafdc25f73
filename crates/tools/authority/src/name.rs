//! What a vehicle may be called.

use std::{fmt, str::FromStr};

use wire::SessionId;

/// Safe as a file name, a CSV field and a part of a URL, with no escaping.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(String);

const LONGEST: usize = 64;

#[derive(Debug, thiserror::Error)]
#[error(
    "a name is 1 to {LONGEST} letters, digits, '-', '_' or '.', and starts with a letter or digit"
)]
pub struct BadName;

impl Name {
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
        let valid = name.len() <= LONGEST
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name
                .chars()
                .all(|each| each.is_ascii_alphanumeric() || "-_.".contains(each));
        valid.then(|| Self(name.into())).ok_or(BadName)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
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
            &"v".repeat(LONGEST + 1),
        ] {
            assert!(name.parse::<Name>().is_err(), "{name:?}");
        }
        assert!("van-7.North_2".parse::<Name>().is_ok());
    }
}
