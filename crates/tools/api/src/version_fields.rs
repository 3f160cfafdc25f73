//! A directory's group version, as two fields of its JSON.
//!
//! Release 0.2.0's readers refuse a directory whose `group_version` is over 2, though they have no use for it.

use directory::GroupVersion;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Fields {
    #[serde(default)]
    group_version: GroupVersion,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    later_group_version: Option<u8>,
}

pub fn serialize<S: Serializer>(version: &GroupVersion, to: S) -> Result<S::Ok, S::Error> {
    let fields = Fields {
        group_version: GroupVersion::V2.min(*version),
        later_group_version: (*version > GroupVersion::V2).then_some((*version).into()),
    };
    fields.serialize(to)
}

/// A group on a version that this release does not know has every feature that it does.
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<GroupVersion, D::Error> {
    let fields = Fields::deserialize(from)?;
    let known = |it: u8| it.try_into().unwrap_or(GroupVersion::CURRENT);
    Ok(fields
        .later_group_version
        .map_or(fields.group_version, known))
}
