//! Who a certificate says its holder is.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

use crate::{ServerId, since_v2, since_v4_1};

/// Written in a certificate as its DNS name: `7.server.wrenfield`, `ada.admin.wrenfield` and so on. A
/// vehicle has no X.509 certificate, so it is none of these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub enum Identity {
    /// May talk to other servers, and ask itself how it is.
    Server(ServerId),
    /// May call all of the API.
    Admin(String),
    /// May call the parts of the API that change nothing.
    Reader(String),
    /// May read metrics and health, and nothing about any vehicle.
    Scraper(String),
    /// May certify vehicles in the root's place, and register them.
    Enroller(String),
    /// May certify servers in the root's place.
    Provisioner(String),
    /// The root with this number. It calls nothing, and is named as the issuer of certificates.
    Root(u8),
    /// May send commands to vehicles, and read no reports.
    Sender(String),
    /// May give registered vehicles new trackers in the root's place, up to a limit.
    Workshop(String),
    /// May save reports for the vehicles that have been given to it.
    Gateway(String),
    /// May give short-lived credentials in the root's place.
    Issuer(String),
}

impl Identity {
    /// Every server's certificate has this name too, for clients that expect one name of all, as Prometheus does.
    pub const ANY_SERVER: &str = "server.wrenfield";

    pub fn new(role: &str, name: &str) -> Option<Self> {
        match role {
            "server" => name.parse().ok().map(|id| Self::Server(ServerId(id))),
            "admin" => Some(Self::Admin(name.into())),
            "reader" => Some(Self::Reader(name.into())),
            "scraper" => Some(Self::Scraper(name.into())),
            "enroller" => Some(Self::Enroller(name.into())),
            "provisioner" => Some(Self::Provisioner(name.into())),
            "sender" => Some(Self::Sender(name.into())),
            "workshop" => Some(Self::Workshop(name.into())),
            "gateway" => Some(Self::Gateway(name.into())),
            "issuer" => Some(Self::Issuer(name.into())),
            "root" => name.parse().ok().map(Self::Root),
            _ => None,
        }
    }

    pub fn from_dns_name(dns_name: &str) -> Option<Self> {
        let (name, role) = dns_name.strip_suffix(".wrenfield")?.rsplit_once('.')?;
        Self::new(role, name)
    }

    /// Whether vehicles carry certificates that its key has signed. Its name must then never come to mean another key.
    pub fn certifies_vehicles(&self) -> bool {
        matches!(self, Self::Enroller(_) | Self::Workshop(_))
    }

    /// Whether other certificates stand on its own, and end with it. Its name too must never come to mean another key.
    pub fn certifies_holders(&self) -> bool {
        matches!(self, Self::Provisioner(_) | Self::Issuer(_))
    }

    /// What issuer `sso` gives is named like `ada.sso`. The root gives no name with a dot, so neither can pose as the other.
    pub fn issued_by(&self) -> Option<Self> {
        let (_, name) = self.role_and_name();
        Some(Self::Issuer(name.split_once('.')?.1.into()))
    }

    pub fn role_and_name(&self) -> (&'static str, String) {
        match self {
            Self::Server(id) => ("server", id.to_string()),
            Self::Admin(name) => ("admin", name.clone()),
            Self::Reader(name) => ("reader", name.clone()),
            Self::Scraper(name) => ("scraper", name.clone()),
            Self::Enroller(name) => ("enroller", name.clone()),
            Self::Provisioner(name) => ("provisioner", name.clone()),
            Self::Root(number) => ("root", number.to_string()),
            Self::Sender(name) => ("sender", name.clone()),
            Self::Workshop(name) => ("workshop", name.clone()),
            Self::Gateway(name) => ("gateway", name.clone()),
            Self::Issuer(name) => ("issuer", name.clone()),
        }
    }
}

/// The DNS name.
impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (role, name) = self.role_and_name();
        write!(f, "{name}.{role}.wrenfield")
    }
}

/// Release 0.1.0 refuses a certificate for a role that it does not know, and could not read a record of one.
impl Serialize for Identity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Server(_)
            | Self::Admin(_)
            | Self::Reader(_)
            | Self::Scraper(_)
            | Self::Enroller(_)
            | Self::Provisioner(_)
            | Self::Root(_) => self.to_string().serialize(serializer),
            Self::Issuer(_) => since_v4_1::variant(&self.to_string(), serializer),
            _ => since_v2::variant(&self.to_string(), serializer),
        }
    }
}

impl TryFrom<String> for Identity {
    type Error = String;

    fn try_from(dns_name: String) -> Result<Self, String> {
        Self::from_dns_name(&dns_name)
            .ok_or_else(|| format!("{dns_name} is not NAME.ROLE.wrenfield"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_label_before_the_suffix_gives_the_role() {
        let sly = Identity::Reader("eve.admin".into());
        assert_eq!(Identity::from_dns_name(&sly.to_string()), Some(sly));
        for name in [
            "admin.wrenfield",
            "x.server.wrenfield",
            "a.admin.wrenfield.org",
            "a.van.wrenfield",
        ] {
            assert_eq!(Identity::from_dns_name(name), None, "{name}");
        }
    }
}
