//! The operator's part in `recover`.

use std::collections::BTreeSet;

use directory::ServerId;
use wire::ShardId;

use crate::Roster;

/// What the operator has said. `wrenfield recover --help` explains each.
#[derive(Clone, Default)]
pub struct Wishes {
    pub stolen: BTreeSet<ServerId>,
    pub reinstate: Option<BTreeSet<ServerId>>,
    /// Provisioners' records, which the operator vouches for.
    pub plans: Vec<Roster>,
    pub vouch: Option<String>,
    pub abandon: Vec<ShardId>,
    pub unblock_names: bool,
    pub despite_additions: bool,
}

impl Wishes {
    pub fn reinstated(&self) -> BTreeSet<ServerId> {
        &self.reinstate.clone().unwrap_or_default() - &self.stolen
    }
}
