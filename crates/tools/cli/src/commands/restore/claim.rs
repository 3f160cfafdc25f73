//! Before a restored group is bootstrapped, makes sure that it will be the only one to serve the fleet.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use archive::Store;
use authority::{Authority, Bootstrap, OldAuthority, Paths};
use directory::{Archive, Bootstrapped, Directory};
use storage::restore::note::{self, Note};
use wire::KeyId;

use super::{
    later::{has_missed_our_root, rivals_in},
    stores::Source,
};
use crate::{consent::Consent, text};

/// Other groups that have run in a store, each with its latest key that the store shows.
type Rivals = BTreeMap<u64, KeyId>;

/// A copy of the folder from before the bootstrap has no record of it. A restored group is founded with its stores, and
/// would write over what it left there in its first life.
pub fn claim_the_stores(
    authority: &Authority,
    paths: &Paths,
    consent: &Consent,
) -> anyhow::Result<()> {
    if authority.bootstrap()? != Bootstrap::NotBegun {
        return Ok(());
    }
    let (ours, mut claimed) = (authority.directory().group, Vec::new());
    if let Err(refusal) = claim_each(authority, paths, consent, &mut claimed) {
        for (source, _) in claimed {
            _ = source.store.delete(&Bootstrapped::path(ours));
        }
        return Err(refusal);
    }
    for (source @ Source { url, store, .. }, rivals) in &claimed {
        for &rival in rivals.keys() {
            let replaced = OldAuthority::open(paths.dir())?.sign_restore(rival, ours);
            note::leave(store, rival, &replaced)
                .with_context(|| format!("cannot write to {url}; run this again"))?;
        }
        // A roll writes before it looks too, so either it has seen that note, or this sees the roll.
        check_can_stop(rivals, source, authority.directory())?;
    }
    Ok(())
}

/// Adds each store that it has written to, with the rivals there. It writes before it looks, so of two groups that are
/// bootstrapped together, at least one sees the other.
fn claim_each(
    authority: &Authority,
    paths: &Paths,
    consent: &Consent,
    claimed: &mut Vec<(Source, Rivals)>,
) -> anyhow::Result<()> {
    let ours = authority.directory();
    let claim = authority.sign(Bootstrapped {
        key: ours.signed.key_id(),
    });
    for (region, url) in ours.archive.iter().flat_map(Archive::stores) {
        let mut keys = paths
            .archive_credentials_files(authority.plan(), &region)
            .into_iter();
        let mut look = || {
            let store = Store::new(url, &keys.find(|it| it.exists()).unwrap_or_default())?;
            if storage::restore::has_run(&store, ours.group)? {
                return Ok(None);
            }
            note::leave(&store, ours.group, &claim)?;
            if let root @ 1.. = ours.signed.root_number() {
                store.put(&note::settled_path(ours.group, root), &[])?;
            }
            let source = Source {
                url: url.clone(),
                store,
                credentials: None,
            };
            let rivals = rivals_in(&source, paths.dir(), ours)?;
            claimed.push((source, rivals.clone()));
            anyhow::Ok(Some(rivals))
        };
        let found = look();
        if let (Ok(Some(rivals)), Some((source, _))) = (&found, claimed.last()) {
            check_can_stop(rivals, source, ours)?;
        }
        match found {
            Ok(Some(rivals)) if rivals.is_empty() => {}
            Ok(Some(rivals)) => consent.ask(&format!(
                "{url} shows that another restore has run, as group {}. This one would lack its reports and revocations, and \
                 would stop it from serving once it reads that store. Go on only if you have abandoned that group, and have \
                 stopped its servers.",
                text::list(rivals.keys().map(|it| format!("{it:016x}")))
            ))?,
            Ok(None) => bail!(
                "{url} shows that this group has run before, so this folder is a copy from before its bootstrap. Nothing was \
                 changed. If its disks are lost, stop these servers, and run `wrenfield restore --from` that store"
            ),
            Err(error) => consent.ask(&format!(
                "{url} cannot be asked from here whether this group has run before: {error:#}. If it has, this would lose \
                 its reports and undo its revocations."
            ))?,
        }
    }
    Ok(())
}

/// Once the store shows a roll, the group heeds no new note from the root that it replaced, since a thief may have that key.
fn check_can_stop(
    rivals: &Rivals,
    Source { url, store, .. }: &Source,
    ours: &Directory,
) -> anyhow::Result<()> {
    let our_root = ours.signed.root_number();
    for (&id, key) in rivals {
        match store.read_whole(&storage::ownership::End::Left.path(id)) {
            Err(archive::Error::Missing(_)) => {}
            Err(error) => bail!("cannot read {url}; run this again: {error}"),
            Ok(_) => bail!(
                "{url} shows that group {id:016x} has run, and has left that store, so no note there can stop it from \
                 serving. Nothing was bootstrapped. To abandon it, stop its servers for good, move group-{id:016x}/ out of \
                 the store, and run this again"
            ),
        }
        let is_rolling = match store.read_whole(&note::root_path(id, our_root.saturating_add(1))) {
            Err(archive::Error::Missing(_)) => false,
            read => read
                .map(|_| true)
                .with_context(|| format!("cannot read {url}; run this again"))?,
        };
        if has_missed_our_root(*key, ours) {
            bail!(
                "{url} shows that group {id:016x} has run, and has never heard of this folder's root, whose key therefore \
                 cannot stop it. Nothing was bootstrapped. To abandon it, stop its servers for good, move group-{id:016x}/ \
                 out of the store, and run this again"
            );
        } else if is_rolling || key.root_number() > our_root {
            bail!(
                "{url} shows that group {id:016x} has run, and has replaced its root, so this folder's key cannot stop it \
                 from serving. Nothing was bootstrapped. Keep that group, or restore it if it is lost. To abandon it, stop \
                 its servers for good, move group-{id:016x}/ out of the store, and run this again"
            );
        }
    }
    Ok(())
}
