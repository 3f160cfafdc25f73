//! The founding file: version 0 of the directory, as JSON.

use std::{
    error::Error,
    fs,
    path::{Path, PathBuf},
};

use directory::Directory;
use serde::Deserialize;

#[derive(Debug, thiserror::Error)]
#[error("cannot use the founding file {file}: {problem}; {advice}")]
pub struct FoundingError {
    file: PathBuf,
    problem: String,
    advice: &'static str,
}

#[derive(Debug, thiserror::Error)]
#[error("its format is {0}, which wrenfield {release} does not know", release = env!("CARGO_PKG_VERSION"))]
struct UnknownFormat(u32);

pub fn read_founding_file(file: &Path) -> Result<Directory, FoundingError> {
    read(file).map_err(|problem| FoundingError {
        file: file.into(),
        advice: match problem.downcast_ref() {
            Some(UnknownFormat(format)) if *format > Directory::FORMAT => {
                "a later release wrote it, so run that release"
            }
            Some(UnknownFormat(_)) => {
                "a build from before release 0.1.0 wrote it, and its groups cannot be upgraded. Go on running that \
                 build, or `wrenfield export` the reports with it and found a new group"
            }
            None => "copy the one that `wrenfield init` wrote",
        },
        problem: problem.to_string(),
    })
}

fn read(file: &Path) -> Result<Directory, Box<dyn Error>> {
    #[derive(Deserialize)]
    struct AnyFormat {
        format: u32,
    }
    let json = fs::read(file)?;
    match serde_json::from_slice::<AnyFormat>(&json)?.format {
        known if Directory::FORMATS.version_of(known).is_some() => {
            Ok(serde_json::from_slice(&json)?)
        }
        other => Err(UnknownFormat(other).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_format_is_refused_as_such() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, r#"{"format": 999, "novelty": true}"#).unwrap();
        assert!(
            read_founding_file(file.path())
                .unwrap_err()
                .to_string()
                .contains("its format is 999")
        );
    }

    #[test]
    fn an_unknown_version_is_refused_by_name() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, r#"{"format": 21}"#).unwrap();
        let error = read_founding_file(file.path()).unwrap_err().to_string();
        assert!(error.contains("its format is 21"), "{error}");
        assert!(
            error.contains("Go on running that build") && !error.contains("copy the one"),
            "{error}"
        );
    }
}
