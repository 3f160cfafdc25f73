//! Who is in a group.

use std::collections::BTreeSet;

use directory::ServerId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub voters: BTreeSet<ServerId>,
    pub outgoing: BTreeSet<ServerId>,
    pub learners: BTreeSet<ServerId>,
}
