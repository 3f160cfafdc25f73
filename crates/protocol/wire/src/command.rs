//! A command to a vehicle, as its sender signs it and as the vehicle checks it. `docs/commands.md` is the specification.
//!
//! ```text
//! command  = id 16 | issued 8 | expires 8 | length 1 | setting | length 2 | payload
//! envelope = command | sender's signature 64 | root's signature 64 | the root's record of the sender
//! ```
//!
//! The record is the one in the group's list of credentials, byte for byte. Each new root signs that list again, so
//! a sender needs no certificate of its own, and a command that waits through a rollover still verifies.

use core::{fmt, str::FromStr};

use arrayvec::ArrayVec;
use sha2::{Digest, Sha256};

use crate::{Malformed, RootPublic, SessionId, SignedHandshakeKey, Untrusted, reader::Reader};

/// The longest payload. It may be empty.
pub const MAX_COMMAND_BYTES: usize = 1024;
/// The longest name of a setting.
pub const MAX_SETTING_BYTES: usize = 64;
/// The longest [`Envelope`].
pub const MAX_ENVELOPE_BYTES: usize =
    Envelope::most_bytes(MAX_SETTING_BYTES, MAX_COMMAND_BYTES, MAX_SENDER_BYTES);

/// A credential's name is one label of a DNS name.
const MAX_SENDER_BYTES: usize = 63;
const SENDER_SUFFIX: &str = ".sender.wrenfield";
const RECORD_KIND: &[u8] = b"\0\x02\x0acredential";
/// With the longest group id and serial and some fields that a sender leaves empty, and without the sender's name.
const RECORD_BYTES: usize = RECORD_KIND.len() + 10 + 1 + SENDER_SUFFIX.len() + 5 + 35 + 4;
/// Keeps a statement to servers from passing for anything else that the root signs.
pub(crate) const STATEMENT_LABEL: &[u8] = b"wrenfield statement";

/// Names a command. Its sender chooses it, so that a repeated call is harmless and no restore can give it out again.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct CommandId(#[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; 16]);

impl CommandId {
    /// The id that stands for a `key` of the sender's own choosing, such as an order number.
    pub fn of_key(sender: &str, key: &str) -> Self {
        let hash = Sha256::new().chain_update(sender).chain_update([0]);
        let hash = hash.chain_update(key).finalize();
        Self(*hash.first_chunk().expect("SHA-256 gives 32 bytes"))
    }
}

impl fmt::Display for CommandId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for CommandId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Text that is not a [`CommandId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a command's id is 32 hex digits")]
pub struct BadCommandId;

impl FromStr for CommandId {
    type Err = BadCommandId;

    fn from_str(hex: &str) -> Result<Self, BadCommandId> {
        let is_whole = hex.len() == 32 && hex.bytes().all(|digit| digit.is_ascii_hexdigit());
        let number = u128::from_str_radix(hex, 16).ok().filter(|_| is_whole);
        number.map(|it| Self(it.to_be_bytes())).ok_or(BadCommandId)
    }
}

/// All that a sender signs, apart from the vehicle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Command<'a> {
    /// A vehicle hands over at most one command with this id.
    pub id: CommandId,
    /// When it was signed, in milliseconds since 1970.
    pub issued_ms: u64,
    /// From this date on, the group no longer offers it.
    pub expires_ms: u64,
    /// The name of the setting that it sets, or empty for a job.
    pub setting: &'a str,
    /// The application's bytes.
    pub payload: &'a [u8],
}

/// The payload may be as private as a report.
impl fmt::Debug for Command<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Command({})", self.id)
    }
}

/// Why a [`Command`] cannot be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCommand {
    /// The payload has this many bytes.
    #[error("a command's payload is at most {MAX_COMMAND_BYTES} bytes, but this one is {0}")]
    TooLong(usize),
    /// The setting's name breaks its rule.
    #[error("a setting's name is up to {MAX_SETTING_BYTES} letters, digits, '.', '_', '-' and '/'")]
    Setting,
}

impl<'a> Command<'a> {
    /// Whether it has an encoding. Nothing else here may be called on one that has none.
    pub fn check(&self) -> Result<(), BadCommand> {
        let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"._-/".contains(&it);
        if self.payload.len() > MAX_COMMAND_BYTES {
            Err(BadCommand::TooLong(self.payload.len()))
        } else if self.setting.len() > MAX_SETTING_BYTES || !self.setting.bytes().all(is_allowed) {
            Err(BadCommand::Setting)
        } else {
            Ok(())
        }
    }

    fn write(&self, mut put: impl FnMut(&[u8])) {
        put(&self.id.0);
        put(&self.issued_ms.to_be_bytes());
        put(&self.expires_ms.to_be_bytes());
        put(&[self.setting.len() as u8]);
        put(self.setting.as_bytes());
        put(&(self.payload.len() as u16).to_be_bytes());
        put(self.payload);
    }

    fn read(fields: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (id, issued_ms, expires_ms) = (fields.array()?, fields.u64()?, fields.u64()?);
        let length = fields.u8()?;
        let setting = str::from_utf8(fields.slice(length.into())?);
        let length = fields.u16()?;
        let command = Self {
            id: CommandId(id),
            issued_ms,
            expires_ms,
            setting: setting.map_err(|_| Malformed::UnknownField)?,
            payload: fields.slice(length.into())?,
        };
        command.check().map_err(|_| Malformed::UnknownField)?;
        Ok(command)
    }

    /// What each vehicle's signature is over, so that a command for many is hashed once.
    pub fn digest(&self) -> CommandDigest {
        let mut hash = Sha256::new();
        self.write(|bytes| hash.update(bytes));
        CommandDigest(hash.finalize().into())
    }

    /// Equal for two that would have a vehicle do the same, whenever they were signed.
    pub fn fingerprint(&self) -> u64 {
        let undated = Self {
            issued_ms: 0,
            expires_ms: 0,
            ..*self
        };
        u64::from_be_bytes(*undated.digest().0.first_chunk().expect("it has 32"))
    }
}

/// The SHA-256 of a [`Command`].
#[derive(Clone, Copy, Debug)]
pub struct CommandDigest([u8; 32]);

impl CommandDigest {
    pub(crate) fn claim(&self, session: SessionId) -> ArrayVec<u8, 64> {
        let parts = [&b"wrenfield command"[..], &session.0.to_be_bytes(), &self.0];
        parts.into_iter().flatten().copied().collect()
    }

    /// Checks that the holder of `sender` has signed the command for this very vehicle.
    pub fn verify(
        &self,
        session: SessionId,
        sender: &RootPublic,
        signature: &CommandSignature,
    ) -> Result<(), Untrusted> {
        sender.verify(&self.claim(session), &signature.0)
    }
}

/// A sender's Ed25519 signature of one command for one vehicle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct CommandSignature(
    #[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; 64],
);

/// A command with all that a vehicle needs to check it. Nothing in it is true until [`verify`](Self::verify) says so.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a> {
    /// What the vehicle is to do.
    pub command: Command<'a>,
    /// The sender's.
    pub signature: CommandSignature,
    /// The root's, of `record`.
    pub root_signature: [u8; 64],
    /// The statement that names the sender and its key.
    pub record: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// The most that one can come to, given the lengths of its setting's name, its payload and its sender's name.
    pub const fn most_bytes(setting: usize, payload: usize, sender: usize) -> usize {
        16 + 8 + 8 + 1 + setting + 2 + payload + 2 * 64 + RECORD_BYTES + sender
    }

    /// Reads it without verifying it.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut fields = Reader(bytes);
        Ok(Self {
            command: Command::read(&mut fields)?,
            signature: CommandSignature(fields.array()?),
            root_signature: fields.array()?,
            record: fields.0,
        })
    }

    /// What [`parse`](Self::parse) reads.
    #[cfg(feature = "std")]
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.command.write(|field| bytes.extend_from_slice(field));
        bytes.extend([&self.signature.0, &self.root_signature, self.record].concat());
        bytes
    }

    /// The name and the key in the record, if that is of a sender who has not been revoked.
    pub fn sender(&self) -> Option<(&'a str, RootPublic)> {
        let skip_varint = |fields: &mut Reader<'_>| {
            while fields.u8().ok()? >= 0x80 {}
            Some(())
        };
        let mut fields = Reader(self.record.strip_prefix(RECORD_KIND)?);
        skip_varint(&mut fields)?;
        let length = fields.u8().ok().filter(|it| *it < 0x80)?;
        let holder = str::from_utf8(fields.slice(length.into()).ok()?).ok()?;
        skip_varint(&mut fields)?;
        let [32, key @ .., _root_number, 0] = fields.array::<35>().ok()? else {
            return None;
        };
        // Anything else would be a limit on the credential that we cannot enforce.
        let name = holder.strip_suffix(SENDER_SUFFIX)?;
        (fields.0.iter().all(|it| *it == 0)).then_some((name, RootPublic(key)))
    }

    /// Checks that a sender signed it for `session`, and that the root of `trusted` vouches for that sender. So may the
    /// root's successor, since servers learn of a rollover a moment before vehicles do.
    pub fn verify(
        &self,
        session: SessionId,
        trusted: &SignedHandshakeKey,
    ) -> Result<(), Untrusted> {
        let (_, key) = self.sender().ok_or(Untrusted)?;
        let mut statement = ArrayVec::<u8, 192>::new();
        for part in [STATEMENT_LABEL, self.record] {
            statement
                .try_extend_from_slice(part)
                .map_err(|_| Untrusted)?;
        }
        (trusted.root.verify(&statement, &self.root_signature))
            .or_else(|_| trusted.successor.verify(&statement, &self.root_signature))?;
        self.command.digest().verify(session, &key, &self.signature)
    }
}
