//! What an issuer may give. Its own command checks that, and so does every server, since a thief would skip the command.

use std::time::Duration;

use directory::{Identity, VerifyingKey};
use keys::WallTime;

use crate::Scope;

/// How far an issuer's clock may be ahead of a server's.
const CLOCK_LEAD: Duration = Duration::from_secs(300);

/// The issuer that certified a key in the root's place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Issuance {
    /// Its role and its name.
    pub issuer: Identity,
    /// Its own key.
    pub key: VerifyingKey,
    pub(crate) longest_life: Duration,
}

impl Issuance {
    /// Whether a credential with this scope has longer to live, at that date, than this issuer may give.
    pub fn is_outlived_by(&self, scope: &Scope, date: WallTime) -> bool {
        let latest = (self.longest_life + CLOCK_LEAD).as_millis() as u64;
        !scope.has_expired(WallTime(date.0.saturating_add(latest)))
    }
}

/// Why an issuer may not give a credential.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overreach {
    /// Its own certificate does not list that role.
    #[error("it may issue only these roles: {0}")]
    Role(String),
    /// The credential would reach a region that the issuer does not.
    #[error("it reaches only these regions: {0}")]
    Region(String),
    /// The credential would never expire, or would outlive the issuer.
    #[error("what it issues must expire, and no later than it does itself")]
    Expiry,
    /// No server would hold that role to such a limit.
    #[error("only a reader can be held to part of the fleet")]
    Limit,
}

impl Scope {
    /// The roles that an issuer can be allowed. Each of the others needs the root's record, or its own name.
    pub const ISSUABLE_ROLES: [&str; 3] = ["reader", "scraper", "admin"];

    /// Whether an issuer with this scope may give `scope` to `holder`. Returns the longest life that it may give.
    pub fn may_issue(&self, holder: &Identity, scope: &Scope) -> Result<Duration, Overreach> {
        let (ours, theirs, role) = (self.limits(), scope.limits(), holder.role_and_name().0);
        let list = |names: &std::collections::BTreeSet<String>| {
            Vec::from_iter(names.iter().map(String::as_str)).join(", ")
        };
        let issues = ours.issues.clone().unwrap_or_default();
        if !Self::ISSUABLE_ROLES.contains(&role) || !issues.roles.contains(role) {
            return Err(Overreach::Role(list(&issues.roles)));
        }
        if let Some(regions) = &ours.regions
            && (theirs.regions.as_ref()).is_none_or(|it| !it.is_subset(regions))
        {
            return Err(Overreach::Region(list(regions)));
        }
        if (theirs.expires).is_none_or(|it| ours.expires.is_some_and(|last| it > last)) {
            return Err(Overreach::Expiry);
        }
        if scope.is_partial() && role != "reader" || ours.vehicles.is_some() {
            return Err(Overreach::Limit);
        }
        Ok(Duration::from_secs(issues.longest_life_s.into()))
    }
}
