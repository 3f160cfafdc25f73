//! A credential's limits, as its certificate carries them.
//!
//! Such a certificate is for `NAME.ROLE.limited.wrenfield`. The previous release knows no role `limited`, so it refuses
//! the certificate and never takes it for one without limits. The limits themselves are URIs among its other names.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use directory::{Identity, Limits};

const LIMITED_SUFFIX: &str = ".limited.wrenfield";
const LIMITS_URI: &str = "wrenfield:limits:";

/// All that a credential is held to. The default holds it to nothing but its role.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scope {
    limits: Limits,
}

impl Scope {
    /// One with these limits.
    pub fn new(limits: Limits) -> Self {
        Self { limits }
    }

    /// As the root's record repeats them.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// The DNS name and the URIs by which a certificate gives this scope to `identity`.
    pub fn names_for(&self, identity: &Identity) -> (String, Vec<String>) {
        if *self == Self::default() {
            return (identity.to_string(), Vec::new());
        }
        let (role, name) = identity.role_and_name();
        let limits = serde_json::to_vec(&self.limits).expect("every field has a JSON form");
        let uris = vec![format!("{LIMITS_URI}{}", BASE64.encode(limits))];
        (format!("{name}.{role}{LIMITED_SUFFIX}"), uris)
    }

    /// The inverse of [`Self::names_for`]. `None` unless all of it is understood.
    pub(crate) fn read(dns_name: &str, uris: &[&str]) -> Option<(Identity, Self)> {
        let Some(holder) = dns_name.strip_suffix(LIMITED_SUFFIX) else {
            return Some((Identity::from_dns_name(dns_name)?, Self::default()));
        };
        let (name, role) = holder.rsplit_once('.')?;
        let [limits] = uris else { return None };
        let limits = BASE64.decode(limits.strip_prefix(LIMITS_URI)?).ok()?;
        let scope = Self::new(serde_json::from_slice(&limits).ok()?);
        Some((Identity::new(role, name)?, scope))
    }
}
