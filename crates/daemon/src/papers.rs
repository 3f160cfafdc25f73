//! The files that a configuration names, other than the data: who a server is, and of which group.

use std::{fs, path::Path};

use api::{Credentials, CredentialsError, Identity, credentials::GROUP_SECRET_FILE};
use context::GroupSecret;
use directory::Directory;
use zeroize::Zeroizing;

use crate::{Config, Error, read_founding_file};

pub struct Papers {
    pub credentials: Credentials,
    pub secret: GroupSecret,
    pub founding: Directory,
}

impl Papers {
    pub fn read(config: &Config) -> Result<Self, Error> {
        let (id, dir) = (config.id, &config.credentials_dir);
        let credentials = Credentials::load(dir)?;
        if *credentials.identity() != Identity::Server(id) {
            return Err(Error::WrongCertificate {
                id,
                holder: credentials.identity().clone(),
                dir: dir.clone(),
            });
        }
        let secret = read_secret(&dir.join(GROUP_SECRET_FILE))?;
        Ok(Self { credentials, secret, founding: read_founding_file(&config.founding_file)? })
    }
}

fn read_secret(file: &Path) -> Result<GroupSecret, CredentialsError> {
    let text = fs::read_to_string(file).map_err(|problem| CredentialsError::new(file.into(), problem))?;
    let (text, mut bytes) = (Zeroizing::new(text), Zeroizing::new([0; 32]));
    hex::decode_to_slice(text.trim(), &mut *bytes)
        .map_err(|_| CredentialsError::new(file.into(), "it is not 64 hex digits"))?;
    Ok(GroupSecret(wire::Secret::new(*bytes)))
}
