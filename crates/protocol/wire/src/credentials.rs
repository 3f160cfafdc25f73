//! A vehicle's credentials, as they are in its file.

use crate::{Pass, PrivateKey, Secret, SessionId, SignedHandshakeKey, VehicleCertificate};

/// All that a vehicle is given at enrolment.
///
/// A vehicle that made its own key pair gets a file with no private key. It reads that as
/// `Credentials<Option<Secret>>`, and calls [`with_private_key`](Self::with_private_key).
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct Credentials<K = Secret> {
    /// Makes a file from another version of the protocol fail to load.
    pub version: CredentialsVersion,
    /// The key itself, or a handle on a secure element that holds it.
    pub private_key: K,
    /// Binds that key to the vehicle's session.
    pub certificate: VehicleCertificate,
    /// The group's handshake key at enrolment, which names its root. The vehicle learns later ones from the servers.
    pub handshake_key: SignedHandshakeKey,
    /// Gets its hellos through a flood from its own address. Without the right one it waits its turn.
    #[cfg_attr(feature = "std", serde(default))]
    pub pass: Pass,
}

impl<K> Credentials<K> {
    /// The same credentials, with their private key kept elsewhere.
    pub fn with_private_key<P: PrivateKey>(self, private_key: P) -> Credentials<P> {
        let Self {
            version,
            private_key: _,
            certificate,
            handshake_key,
            pass,
        } = self;
        Credentials {
            version,
            private_key,
            certificate,
            handshake_key,
            pass,
        }
    }

    /// Refuses what could never complete a handshake, and would otherwise look like being out of coverage.
    pub fn check(&self) -> Result<(), BadCredentials>
    where
        K: PrivateKey,
    {
        let Self {
            certificate,
            handshake_key: key,
            ..
        } = self;
        let is_blank = |field: &&[u8]| {
            [0, 0xff]
                .iter()
                .any(|blank| field.iter().all(|byte| byte == blank))
        };
        let fields = [
            &certificate.public.0[..],
            &certificate.signature,
            &key.root.0,
            &key.successor.0,
            &key.public.0,
            &key.signature,
        ];
        if fields.iter().any(is_blank) {
            return Err(BadCredentials::Blank);
        }
        (self.private_key.public_key() == certificate.public)
            .then_some(())
            .ok_or(BadCredentials::OtherKey)
    }

    /// The session that these credentials write to.
    pub fn session(&self) -> SessionId {
        self.certificate.session
    }
}

/// Why credentials could never complete a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCredentials {
    /// They read as unprogrammed or cleared storage does.
    #[error("the credentials are erased or zeroed; write those that `wrenfield enroll` gave")]
    Blank,
    /// The private key does not match the certificate.
    #[error(
        "the private key is not the one that was enrolled; `wrenfield enroll NAME --replace` enrols another"
    )]
    OtherKey,
}

/// Written as the protocol's version, and read from no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(into = "u8", try_from = "u8")
)]
pub struct CredentialsVersion;

impl From<CredentialsVersion> for u8 {
    fn from(_: CredentialsVersion) -> Self {
        crate::VERSION
    }
}

#[cfg(feature = "std")]
impl TryFrom<u8> for CredentialsVersion {
    type Error = String;

    fn try_from(version: u8) -> Result<Self, String> {
        use crate::VERSION;
        (version == VERSION).then_some(Self).ok_or_else(|| {
            format!(
                "these credentials are of version {version}, and this program knows only {VERSION}"
            )
        })
    }
}
