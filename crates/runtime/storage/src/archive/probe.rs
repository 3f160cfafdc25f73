//! Tries a store for an operator who means to make it the archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use archive::{Error, Store};
use directory::{Object, ServerId, Trust};
use server::Endings;
use types::{ArchiveProbe, KeyRecord, ProbeStep, Probed};
use wire::ShardId;

use super::{Work, checksums, spawn, sweep};
use crate::{lock, restore::note, shared::Shared};

const MARK_TIMEOUT: Duration = Duration::from_secs(2);

/// The last comparison of each shard that has ended, by its probe's token.
pub type Comparisons = BTreeMap<ShardId, (u64, Result<u64, Error>)>;

/// If too many probes are under way, `answer` is dropped uncalled.
pub fn probe(
    shared: &Arc<Shared>,
    probe: ArchiveProbe,
    answer: impl FnOnce(Result<Probed, String>) + Send + 'static,
) {
    if let ProbeStep::Compare { shard } | ProbeStep::Verify { shard } = probe.step {
        return answer(poll_comparison(shared, probe, shard).map_err(|error| error.to_string()));
    }
    spawn(shared, Work::Probe, move |shared| {
        answer(carry_out(shared, &probe).map_err(|error| error.to_string()))
    });
}

/// A listing takes as long as the archive is large, so no call waits for one.
fn poll_comparison(
    shared: &Arc<Shared>,
    probe: ArchiveProbe,
    shard: ShardId,
) -> Result<Probed, Error> {
    let ended = lock(&shared.archive.comparisons).get(&shard).cloned();
    let lacking = ended.filter(|(token, _)| *token == probe.token);
    if lacking.is_none() {
        spawn(shared, Work::Compare(shard), move |shared| {
            let lacking = compare(shared, &probe, shard);
            lock(&shared.archive.comparisons).insert(shard, (probe.token, lacking));
        });
    }
    Ok(Probed {
        lacking: lacking.map(|(_, it)| it).transpose()?,
        ..Probed::default()
    })
}

fn compare(shared: &Shared, probe: &ArchiveProbe, shard: ShardId) -> Result<u64, Error> {
    let manifest = || {
        let held = shared.manifest(shard);
        held.ok_or_else(|| Error::Invalid(format!("it does not hold shard {shard}")))
    };
    let (before, group, url) = (manifest()?, group(shared)?, probe.url.as_str());
    let store = shared.archive.open(url)?;
    let listed = store.list(&Object::folder(group, shard))?;
    let mut lacking = sweep::lacking(&before, &listed);
    if let ProbeStep::Verify { .. } = probe.step {
        let unlisted = BTreeSet::from_iter(lacking.iter().copied());
        for (object, _) in before.objects().filter(|(it, _)| !unlisted.contains(it)) {
            let pace = |bytes| shared.archive.throttle.spend(bytes);
            match checksums::of_object(&store, &object.path(group, shard), pace) {
                Ok(read) if Some(read) == before.checksum_of(object) => {}
                Ok(_) | Err(Error::Missing(_)) => lacking.push(object),
                Err(other) => return Err(other),
            }
        }
    }
    // What has expired or been replaced during the listing is not needed.
    let needed = BTreeSet::from_iter(manifest()?.objects().map(|(object, _)| object));
    // The shard makes again what a lost history's purge has replaced in its own store.
    if (shared.directory()).is_some_and(|it| {
        it.store_of(shared.data_dir.server())
            .is_some_and(|ours| ours == url)
    }) {
        let is_before_a_cut =
            |it: &Object| before.cuts.iter().any(|cut| it.id.segment.last < cut.flush);
        let replaced = sweep::replaced_among(&lacking, &listed).into_iter();
        let replaced = BTreeSet::from_iter(replaced.filter(is_before_a_cut));
        lacking.retain(|it| !replaced.contains(it));
    }
    Ok(lacking.iter().filter(|it| needed.contains(it)).count() as u64)
}

/// A thief may have made a backup from before the last cure, so that can end keys, but give none.
fn ended_keys(
    shared: &Shared,
    store: &Store,
    root: ShardId,
    our_log: u64,
) -> Result<Vec<KeyRecord>, Error> {
    let (group, ours) = (group(shared)?, shared.directory());
    let mut is_trusted = true;
    let mut read = |shard| {
        let backup = crate::backups::read(store, group, shard)?;
        let trust = (backup.as_ref().zip(ours.as_ref())).map(|(it, ours)| it.trust(ours));
        is_trusted &= trust != Some(Trust::Ended);
        Ok::<_, Error>(backup.filter(|_| trust != Some(Trust::Forged)))
    };
    let family = Endings::of_family(read(root)?, read)?;
    let keys = Endings::ended_keys(family, our_log).map(|it| match is_trusted {
        true => it,
        false => KeyRecord {
            public_key: None,
            revoked: true,
            replacements: Vec::new(),
            ..it
        },
    });
    Ok(keys.collect())
}

fn group(shared: &Shared) -> Result<u64, Error> {
    let group = shared.directory().map(|it| it.group);
    group.ok_or_else(|| Error::Invalid("this server is starting".into()))
}

fn carry_out(
    shared: &Shared,
    probe @ ArchiveProbe { url, token, step }: &ArchiveProbe,
) -> Result<Probed, Error> {
    let group = group(shared)?;
    let store = shared.archive.open(url)?;
    let path = |server: ServerId| crate::ownership::probe_path(group, *token, server);
    let (contents, mut probed) = (token.to_le_bytes(), Probed::default());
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
            probed.is_marked = store.ping(group, MARK_TIMEOUT).is_ok();
        }
        ProbeStep::CallRoll { .. } | ProbeStep::Claim | ProbeStep::Leave => {
            return super::owner::take_step(shared, &store, probe);
        }
        ProbeStep::Delete => store.delete(&path(shared.data_dir.server()))?,
        ProbeStep::Destroy => {
            let why = store.try_to_destroy(&path(shared.data_dir.server()))?;
            probed.unprotected = why.map(String::from);
        }
        ProbeStep::Awaited { shard } => {
            let awaited = lock(&shared.archive.awaited_versions);
            probed.awaited = awaited.get(&shard).cloned().unwrap_or_default();
        }
        ProbeStep::Recall { shard } => {
            store.ping(group, MARK_TIMEOUT)?;
            let backup = crate::backups::read(&store, group, shard)?;
            if let Some((backup, ours)) = backup.zip(shared.directory()) {
                let (known, root) = (&ours.signed.credentials, ours.roots().current());
                probed.credentials = Some(backup.group.signed.credentials)
                    .filter(|it| !known.includes(it) && it.is_from(group, &root, known));
            }
        }
        ProbeStep::RecallKeys {
            root,
            log_number,
            after,
        } => {
            store.ping(group, MARK_TIMEOUT)?;
            store.require_mark(group);
            let keys = ended_keys(shared, &store, root, log_number)?.into_iter();
            let later = keys.filter(|it| Some(it.session) > after);
            probed.keys = later.take(KeyRecord::MAX_IN_A_CALL).collect();
            let is_anothers = |it: server::Backup| {
                (it.group.layout.claim_for(root)).is_some_and(|it| it.log_number != log_number)
            };
            if after.is_none()
                && crate::backups::read(&store, group, root)?.is_some_and(is_anothers)
            {
                probed.backed_up = vec![root];
            }
        }
        ProbeStep::FindMove { unnoted } => {
            store.ping(group, MARK_TIMEOUT)?;
            store.require_mark(group);
            if let Some(ours) = shared.directory() {
                return super::last_backup::find_move(&store, &ours, unnoted);
            }
        }
        ProbeStep::FindRestore {
            next_root,
            is_stolen,
        } => {
            // A folder that is not mounted would take the note, and hide it once the store is back.
            store.ping(group, MARK_TIMEOUT)?;
            if let Some(number) = next_root {
                store.put(&note::root_path(group, number), &[])?;
                if is_stolen {
                    store.put(&note::settled_path(group, number), &[])?;
                }
            }
            if let Some(roots) = shared.directory().map(|it| it.roots()) {
                probed.restored =
                    note::read_signed(&store, group, &[roots.current(), roots.successor()])?;
            }
        }
        ProbeStep::Mark => store.mark(group)?,
        ProbeStep::Compare { .. } | ProbeStep::Verify { .. } => {
            unreachable!("it is answered at once")
        }
    }
    Ok(probed)
}
