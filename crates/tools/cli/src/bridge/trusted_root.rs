//! The root by which the bridge checks commands. A gateway's credentials do not have that key, so the bridge takes it from
//! the group at its first start. From then on it follows only the root's own successor, as a vehicle does.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use authority::AtomicFile;
use wire::SignedHandshakeKey;

pub struct TrustedRoot {
    path: PathBuf,
    pub key: SignedHandshakeKey,
}

impl TrustedRoot {
    /// `given` is what a server says.
    pub fn open(path: &Path, given: SignedHandshakeKey) -> anyhow::Result<Self> {
        let (mut trusted, file) = (
            Self {
                path: path.into(),
                key: given,
            },
            path.display(),
        );
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                trusted.save()?;
                let root = serde_json::to_string(&given.root)?;
                writeln!(
                    io::stderr(),
                    "from now on, commands must be vouched for by the root {root}"
                )
                .ok();
            }
            text => {
                let read = text.and_then(|it| Ok(serde_json::from_slice(&it)?));
                trusted.key = read.with_context(|| format!("cannot read {file}"))?;
                trusted.follow(given)?;
            }
        }
        // Or it would reject every command, which cannot be undone. A server may be one root behind.
        ensure!(
            [given.root, given.successor].contains(&trusted.key.root),
            "the group's root is not the one in {file}; if this is another group, or it has had two new roots since the bridge \
             last ran, delete that file"
        );
        Ok(trusted)
    }

    pub fn follow(&mut self, given: SignedHandshakeKey) -> anyhow::Result<()> {
        if given.verify(&self.key.successor).is_ok() {
            self.key = given;
            self.save()?;
        }
        Ok(())
    }

    fn save(&self) -> anyhow::Result<()> {
        let mut draft = AtomicFile::of(&self.path)?;
        serde_json::to_writer(&mut draft, &self.key)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(draft.commit()?)
    }
}
