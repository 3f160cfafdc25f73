//! The files that a configuration names, other than the data: who a server is, and of which group.

use std::{fs, io, path::Path};

use api::{
    Credentials, CredentialsError, Identity,
    credentials::{CERTIFICATE_FILE, GROUP_SECRET_FILE, KEY_FILE},
};
use directory::Directory;
use keys::GroupSecret;
use wire::Secret;
use zeroize::Zeroizing;

use crate::{Config, Error, read_founding_file};

pub struct ServerCredentials {
    pub credentials: Credentials,
    pub secret: Option<GroupSecret>,
    pub disk_key: Secret,
    pub founding: Directory,
}

impl ServerCredentials {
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
        let founding = read_founding_file(&config.founding_file)?;
        if credentials.holder().group != founding.group {
            let problem = format!(
                "it is of group {:016x}, and the founding file of {:016x}",
                credentials.holder().group,
                founding.group
            );
            return Err(CredentialsError::new(dir.join(CERTIFICATE_FILE), problem).into());
        }
        let secret = read_secret(&dir.join(GROUP_SECRET_FILE))?;
        let key_file = dir.join(KEY_FILE);
        let key = fs::read_to_string(&key_file)
            .map_err(|problem| CredentialsError::new(key_file, problem))?;
        let disk_key = Secret::new(blake3::derive_key(
            "wrenfield 1 disk key",
            Zeroizing::new(key).trim().as_bytes(),
        ));
        Ok(Self {
            credentials,
            secret,
            disk_key,
            founding,
        })
    }
}

fn read_secret(file: &Path) -> Result<Option<GroupSecret>, CredentialsError> {
    let text = match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(|problem| CredentialsError::new(file.into(), problem))?,
    };
    let (text, mut bytes) = (Zeroizing::new(text), Zeroizing::new([0; 32]));
    hex::decode_to_slice(text.trim(), &mut *bytes)
        .map_err(|_| CredentialsError::new(file.into(), "it is not 64 hex digits"))?;
    Ok(Some(GroupSecret(Secret::new(*bytes))))
}
