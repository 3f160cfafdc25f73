//! Tries a store for an operator who means to make it the archive.

use std::sync::Arc;

use archive::Error;
use directory::{Object, ServerId};
use types::{ArchiveProbe, ProbeStep, Probed};

use super::{Work, spawn, sweep};
use crate::shared::Shared;

/// If too many probes are under way, `answer` is dropped uncalled.
pub fn probe(
    shared: &Arc<Shared>,
    probe: ArchiveProbe,
    answer: impl FnOnce(Result<Probed, String>) + Send + 'static,
) {
    spawn(shared, Work::Probe, move |shared| {
        answer(carry_out(shared, &probe).map_err(|error| error.to_string()))
    });
}

fn carry_out(
    shared: &Shared,
    ArchiveProbe { url, token, step }: &ArchiveProbe,
) -> Result<Probed, Error> {
    let group = shared
        .directory()
        .ok_or_else(|| Error::Invalid("this server is starting".into()))?
        .group;
    let store = shared.archive.open(url)?;
    let path = |server: ServerId| format!("group-{group:016x}/probe-{token:016x}-{server}");
    let (contents, mut lacking) = (token.to_le_bytes(), Vec::new());
    match *step {
        ProbeStep::Write => {
            // This gives up on a silent store sooner than a write would, and before our caller does.
            store.size(&path(shared.data_dir.server()))?;
            let mut upload = store.upload(&path(shared.data_dir.server()));
            upload.write(&contents)?;
            upload.finish().map_err(|error| match error {
                Error::Missing(_) => Error::Invalid("there is no such bucket".into()),
                other => other,
            })?;
        }
        ProbeStep::Read { writer } => {
            match store.read(&path(writer), 0..contents.len() as u64) {
                Ok(read) if read == contents[..] => {}
                Ok(_) | Err(Error::Missing(_)) => {
                    return Err(Error::Invalid(format!(
                        "it cannot find what server {writer} wrote there, so the servers do not share that store"
                    )));
                }
                Err(other) => return Err(other),
            }
            store.mark(group)?;
            for (shard, manifest) in shared.manifests() {
                lacking.push((
                    shard,
                    sweep::lacking(&manifest, &store.list(&Object::folder(group, shard))?).len()
                        as u64,
                ));
            }
        }
        ProbeStep::Delete => store.delete(&path(shared.data_dir.server()))?,
    }
    Ok(Probed { lacking })
}
