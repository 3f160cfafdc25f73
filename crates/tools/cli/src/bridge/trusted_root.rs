//! The root by which the bridge checks commands. It begins with the one in the gateway's credentials, and from then on
//! follows only the root's own successor, as a vehicle does. Credentials from an earlier release have none, so the bridge
//! then takes a server's word at its first start.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use api::credentials::HANDSHAKE_KEY_FILE;
use authority::AtomicFile;
use wire::SignedHandshakeKey;

pub struct TrustedRoot {
    path: PathBuf,
    pub key: SignedHandshakeKey,
}

impl TrustedRoot {
    /// `given` is what a server says.
    pub fn open(
        path: &Path,
        credentials: &Path,
        given: SignedHandshakeKey,
    ) -> anyhow::Result<Self> {
        let known = [read(path)?, read(&credentials.join(HANDSHAKE_KEY_FILE))?];
        let known = (known.into_iter().flatten()).max_by_key(|it| it.id().root_number());
        if known.is_none() {
            // Whoever compares the root would not notice a false successor, which is trusted as much.
            ensure!(
                is_signed(&given),
                "a server gave a statement that its root has not signed, and may be stolen"
            );
            let root = serde_json::to_string(&given.root)?;
            writeln!(
                io::stderr(),
                "warning: on a server's word, commands must now be vouched for by the root {root}; compare that with `root` \
                 in any vehicle's credentials"
            )
            .ok();
        }
        let mut trusted = Self {
            path: path.into(),
            key: known.unwrap_or(given),
        };
        trusted.follow(given)?;
        // Or it would reject every command, which cannot be undone. A server may be one root behind.
        ensure!(
            [given.root, given.successor].contains(&trusted.key.root),
            "a server gave a root that the bridge does not trust, and may be stolen. If this is another group, or it has had \
             two new roots since the bridge last ran, issue the gateway's credentials again and delete {}",
            path.display()
        );
        trusted.save()?;
        Ok(trusted)
    }

    pub fn follow(&mut self, given: SignedHandshakeKey) -> anyhow::Result<()> {
        if given.root == self.key.successor && is_signed(&given) {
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

fn is_signed(key: &SignedHandshakeKey) -> bool {
    key.verify(&key.root).is_ok() || key.is_for_servers_only()
}

fn read(file: &Path) -> anyhow::Result<Option<SignedHandshakeKey>> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => (text.and_then(|it| Ok(serde_json::from_slice(&it)?)))
            .with_context(|| format!("cannot read {}", file.display())),
    }
}
