//! The sites that were added after the copies were taken. Their shards are gone, but their vehicles are not.
//!
//! Each one's prefix is reserved, so that no other site is given it, and its vehicles' keys and revocations are kept
//! beside the root key. `add` gives both back when the site is added again.

use std::collections::BTreeMap;

use api::KeyRecord;
use authority::{Authority, LostPrefix, Name, Paths};
use directory::{Layout, PrefixClaim, PrefixClaims};
use server::Backup;
use wire::{Prefix, SessionId, ShardId};

pub(super) struct LostSites(BTreeMap<Prefix, LostPrefix>);

impl LostSites {
    /// Those that the folder or any backup knows of, and that the copies' `layout` lacks.
    pub fn find(
        authority: &Authority,
        layout: &Layout,
        backups: &BTreeMap<ShardId, Backup>,
    ) -> anyhow::Result<Self> {
        let mut lost = authority.lost_prefixes()?;
        let (ours, recorded) = (authority.prefixes(), authority.layout());
        let theirs = backups
            .values()
            .map(|it| (&it.group.signed.prefixes, &it.group.layout));
        for (claims, listed) in theirs.chain([(&ours, &recorded)]) {
            for claim in claims.iter() {
                let entry = lost.entry(claim.prefix).or_default();
                if claim.is_confirmed && entry.site.is_none() {
                    entry.site = listed.sites.get(&claim.home).cloned();
                }
            }
        }
        lost.retain(|prefix, _| !layout.roots().any(|root| root.prefix() == *prefix));
        for (shard, backup) in backups {
            if let Some(entry) = lost.get_mut(&shard.prefix()) {
                entry
                    .keys
                    .extend(server::key_records_at(&backup.checkpoint));
            }
        }
        Ok(Self(lost))
    }

    /// The roots of those that may have had vehicles.
    pub fn roots(&self) -> impl Iterator<Item = ShardId> {
        let confirmed = self.0.iter().filter(|(_, it)| it.site.is_some());
        confirmed.map(|(prefix, _)| prefix.root())
    }

    /// The next `count` prefixes after all that are known, which sites that nothing here knows of would have been given.
    pub fn next_unknown(&self, layout: &Layout, count: u16) -> impl Iterator<Item = Prefix> {
        let known = layout.last_serials.keys().chain(self.0.keys());
        let next = known
            .map(|it| it.0.saturating_add(1))
            .fold(layout.founding_prefixes, u16::max);
        (next..Prefix::LIMIT).take(count.into()).map(Prefix)
    }

    /// Notes the revocation of each of `names` that may be of a lost site. Leaves those that the group must be told of.
    pub fn revoke(
        &mut self,
        names: &mut Vec<Name>,
        layout: &Layout,
        paths: &Paths,
    ) -> anyhow::Result<()> {
        for name in std::mem::take(names) {
            let session = paths.look_up(&name)?;
            let is_ours = |it: &SessionId| self.0.contains_key(&it.prefix());
            let session = session.or(name.as_str().parse().ok().filter(is_ours));
            let sessions = match session {
                Some(session) if layout.shard_of(session).is_none() => vec![session],
                _ => {
                    let named = |prefix: &Prefix| SessionId::of_name(*prefix, name.as_str());
                    let namesakes = self.0.keys().map(named).collect();
                    names.push(name);
                    namesakes
                }
            };
            for session in sessions {
                let keys = &mut self.0.entry(session.prefix()).or_default().keys;
                // It must end the latest key, however often that has been replaced.
                let serials = keys.iter().filter(|it| it.session == session);
                let key_serial = serials.map(|it| it.key_serial).max().unwrap_or(0);
                keys.push(KeyRecord {
                    session,
                    name: None,
                    public_key: None,
                    key_serial,
                    revoked: true,
                    replacements: Vec::new(),
                });
            }
        }
        Ok(())
    }

    /// Saves them beside the root key, and adds their reservations to `claims`.
    pub fn reserve(
        mut self,
        authority: &mut Authority,
        claims: &mut PrefixClaims,
    ) -> anyhow::Result<()> {
        for (&prefix, lost) in &mut self.0 {
            claims.insert(authority.sign(PrefixClaim::reservation(prefix)));
            // Each session's records are repeated in the order of its keys, and a revocation after the key that it ends.
            lost.keys.sort_by_key(|it| {
                (
                    it.session,
                    it.key_serial,
                    it.revoked,
                    it.public_key.is_none(),
                )
            });
            lost.keys.dedup();
            if let Some(site) = &lost.site {
                claims.insert(authority.sign(PrefixClaim::reservation_in(prefix, &site.region)));
                println!(
                    "site {} was added after the copies were taken; its vehicles are refused until you add it again, with this folder",
                    site.name.escape_debug()
                );
            }
        }
        // A later restore may go back to before one of the others was added again.
        let mut all = authority.lost_prefixes()?;
        all.extend(self.0);
        authority.save_lost_prefixes(&all)?;
        Ok(authority.note_prefixes(claims)?)
    }
}
