//! Who a certificate says its holder is.

use std::fmt;

use directory::ServerId;
use rustls::pki_types::CertificateDer;

/// Written in a certificate as its DNS name: `7.server.wrenfield`, `ada.admin.wrenfield` or
/// `billing.reader.wrenfield`. A vehicle has no X.509 certificate, so it is none of these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    /// May talk to other servers, and ask itself how it is.
    Server(ServerId),
    /// May call all of the API.
    Admin(String),
    /// May call the parts of the API that change nothing.
    Reader(String),
}

impl Identity {
    /// Every server's certificate has this name too, for clients that expect one name of all, as Prometheus does.
    pub const ANY_SERVER: &str = "server.wrenfield";

    /// Reads the name only. It means nothing until TLS has verified the certificate.
    pub fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().find_map(Self::from_dns_name)
    }

    pub fn from_dns_name(dns_name: &str) -> Option<Self> {
        match dns_name.strip_suffix(".wrenfield")?.rsplit_once('.')? {
            (id, "server") => id.parse().ok().map(|id| Self::Server(ServerId(id))),
            (name, "admin") => Some(Self::Admin(name.into())),
            (name, "reader") => Some(Self::Reader(name.into())),
            _ => None,
        }
    }
}

/// The DNS name.
impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(id) => write!(f, "{id}.server.wrenfield"),
            Self::Admin(name) => write!(f, "{name}.admin.wrenfield"),
            Self::Reader(name) => write!(f, "{name}.reader.wrenfield"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_label_before_the_suffix_gives_the_role() {
        let sly = Identity::Reader("eve.admin".into());
        assert_eq!(Identity::from_dns_name(&sly.to_string()), Some(sly));
        for name in ["admin.wrenfield", "x.server.wrenfield", "a.admin.wrenfield.org", "a.van.wrenfield"] {
            assert_eq!(Identity::from_dns_name(name), None, "{name}");
        }
    }
}
