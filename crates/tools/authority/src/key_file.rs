//! The file of a root key or of its successor: plain PEM, or that text encrypted under a passphrase.

use std::{
    num::NonZeroU32,
    path::Path,
    sync::{Mutex, OnceLock},
};

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    pbkdf2::{self, PBKDF2_HMAC_SHA256},
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Error, files};

const FORMAT: &str = "wrenfield encrypted key 1: PBKDF2-HMAC-SHA256, AES-256-GCM";
const ITERATIONS: NonZeroU32 = NonZeroU32::new(1_000_000).unwrap();
/// Whoever has the file can guess for as long as they like.
const MIN_CHARACTERS: usize = 12;

/// Gives the passphrases to try on a file, or says why there are none.
pub type Asker = fn(&Path) -> Result<Vec<Passphrase>, String>;

static ASKER: OnceLock<Asker> = OnceLock::new();
/// By the text of each file that this process has tried. A command loads its key many times, and must ask only once.
static TRIED: Mutex<Vec<(String, Result<KeyFile, String>)>> = Mutex::new(Vec::new());

/// Until this is called, no encrypted key can be opened.
pub fn ask_for_passphrases_with(asker: Asker) {
    ASKER.get_or_init(|| asker);
}

#[derive(Clone, PartialEq, Eq)]
pub struct Passphrase(Zeroizing<String>);

impl From<String> for Passphrase {
    fn from(text: String) -> Self {
        Self(text.into())
    }
}

impl Passphrase {
    /// One on each line that is not empty.
    pub fn all_in(file: &Path) -> Result<Vec<Self>, Error> {
        let text = Zeroizing::new(files::read_edited(file)?);
        let lines = text.split(['\r', '\n']).filter(|it| !it.is_empty());
        Ok(lines.map(|it| it.to_owned().into()).collect())
    }

    /// Fails if it is too short to put a key under.
    pub fn checked(self) -> Result<Self, Error> {
        match self.0.chars().count() {
            ..MIN_CHARACTERS => Err(Error::ShortPassphrase(MIN_CHARACTERS)),
            _ => Ok(self),
        }
    }

    /// Each salt is used once, so its key encrypts one text, and the nonce can be fixed.
    fn key(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let mut key = Zeroizing::new([0; 32]);
        pbkdf2::derive(
            PBKDF2_HMAC_SHA256,
            ITERATIONS,
            salt,
            self.0.as_bytes(),
            &mut *key,
        );
        let key = UnboundKey::new(&AES_256_GCM, &*key).expect("it has the right length");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Encrypted {
    format: String,
    #[serde(with = "hex")]
    salt: [u8; 32],
    #[serde(with = "hex")]
    key: Vec<u8>,
}

#[derive(Clone)]
pub struct KeyFile {
    pub(crate) pem: Zeroizing<String>,
    /// The one that it is kept under.
    pub passphrase: Option<Passphrase>,
}

impl KeyFile {
    /// It asks for no passphrase.
    pub fn is_encrypted(file: &Path) -> bool {
        files::read(file).is_ok_and(|it| json_in(&it).is_some())
    }

    pub fn read(file: &Path) -> Result<Self, Error> {
        let text = files::read(file)?;
        let Some(json) = json_in(&text) else {
            let (pem, passphrase) = (text, None);
            return Ok(Self { pem, passphrase });
        };
        let encrypted: Encrypted =
            serde_json::from_str(json).map_err(|it| Error::invalid(file, it))?;
        if encrypted.format != FORMAT {
            return Err(Error::invalid(
                file,
                "it is not encrypted in a way that this release knows",
            ));
        }
        let mut tried = TRIED.lock().expect("no holder of the lock panics");
        let earlier = tried.iter().find(|it| it.0 == json).map(|it| it.1.clone());
        let opened = earlier.unwrap_or_else(|| {
            let opened = encrypted.open(file);
            tried.push((json.into(), opened.clone()));
            opened
        });
        opened.map_err(|why| Error::Locked(file.into(), why))
    }

    pub fn write(&self, file: &Path) -> Result<(), Error> {
        let Some(passphrase) = &self.passphrase else {
            return files::write_secret(file, &self.pem);
        };
        let (format, salt) = (FORMAT.into(), rand::random::<[u8; 32]>());
        // With room for the tag, so that no copy is left behind as it grows.
        let mut key = Vec::with_capacity(self.pem.len() + AES_256_GCM.tag_len());
        key.extend_from_slice(self.pem.as_bytes());
        let (cipher, nonce) = passphrase.key(&salt);
        (cipher.seal_in_place_append_tag(nonce, Aad::from(FORMAT), &mut key)).expect("it is short");
        let json = serde_json::to_string_pretty(&Encrypted { format, salt, key });
        let json = json.expect("every field has a JSON form");
        files::write_secret(file, &format!("{json}\n"))?;
        let mut tried = TRIED.lock().expect("no holder of the lock panics");
        tried.push((json, Ok(self.clone())));
        Ok(())
    }
}

fn json_in(text: &str) -> Option<&str> {
    Some(text.trim_start_matches('\u{feff}').trim()).filter(|it| it.starts_with('{'))
}

impl Encrypted {
    fn open(&self, file: &Path) -> Result<KeyFile, String> {
        let ask = ASKER.get().ok_or("this program cannot ask for it")?;
        let open = |passphrase: Passphrase| {
            let ((cipher, nonce), mut bytes) =
                (passphrase.key(&self.salt), Zeroizing::new(self.key.clone()));
            let pem = cipher
                .open_in_place(nonce, Aad::from(FORMAT), &mut bytes)
                .ok()?;
            Some(KeyFile {
                pem: str::from_utf8(pem).ok()?.to_owned().into(),
                passphrase: Some(passphrase),
            })
        };
        (ask(file)?.into_iter().find_map(open))
            .ok_or_else(|| "the one given is wrong, or the file is damaged".into())
    }
}
