//! How a server gets the store's credentials.
//!
//! They are never in the directory, which every server copies to every other and a thief would get too.
//! Each server has its own: in a file beside its other credentials, in its environment, or from the
//! machine's role in its cloud.

use std::{env, fs, io, path::Path};

use object_store::aws::AmazonS3Builder;

use crate::Error;

/// This process's access key, as the contents of a credentials file.
pub fn credentials_in_environment() -> Option<String> {
    let line = |name| Some(format!("{name}={}\n", env::var(name).ok()?));
    let token = line("AWS_SESSION_TOKEN").unwrap_or_default();
    Some(line("AWS_ACCESS_KEY_ID")? + &line("AWS_SECRET_ACCESS_KEY")? + &token)
}

/// Empty if there is no such file.
pub(crate) fn read(file: &Path) -> Result<String, Error> {
    match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        read => {
            read.map_err(|error| Error::Invalid(format!("cannot read {}: {error}", file.display())))
        }
    }
}

/// A file stands alone. Mixed with the environment, its key could be sent with another key's token.
pub(crate) fn configure(contents: &str) -> Result<AmazonS3Builder, Error> {
    if contents.is_empty() {
        return Ok(AmazonS3Builder::from_env());
    }
    let mut builder = AmazonS3Builder::new();
    for (number, line) in (1..).zip(contents.lines().map(str::trim)) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let setting = line
            .split_once('=')
            .and_then(|(name, value)| Some((name.to_lowercase().parse().ok()?, value)));
        // The line is not quoted, since it may be a secret.
        let (key, value) = setting.ok_or_else(|| {
            Error::Invalid(format!(
                "line {number} of archive.env is not like AWS_ACCESS_KEY_ID=..."
            ))
        })?;
        builder = builder.with_config(key, value);
    }
    Ok(builder)
}
