//! Decides which backups to believe. Others can write to the store, so nothing in one is acted on before this.

use std::collections::BTreeSet;

use anyhow::ensure;
use api::WallTime;
use directory::{Roots, Statements};
use keys::{SeriesRank, StoreCertificate};
use server::Backup;

use crate::text;

#[derive(Clone)]
pub(super) struct Tags {
    pub group: u64,
    pub roots: Roots,
    /// The last that the authority's folder, or any backup so far, knows of.
    pub cure: SeriesRank,
    pub trusts_earlier: bool,
}

impl Tags {
    /// Fails unless each was written under some key of the group's. Returns those keys.
    pub fn check<'a>(
        &mut self,
        backups: impl IntoIterator<Item = &'a Backup>,
    ) -> anyhow::Result<Vec<StoreCertificate>> {
        let (mut keys, mut forged) = (Vec::new(), BTreeSet::new());
        for backup in backups {
            let signed = &backup.group.signed;
            if usize::from(signed.root_number()) >= self.roots.so_far().count()
                && signed.are_from(self.group, &self.roots, &Statements::default())
            {
                self.roots = self.roots.as_of(&signed.rollovers);
            }
            match backup.tagged_under(self.group, &self.roots) {
                Some(key) if backup.group.layout.is_well_formed() => keys.push(*key),
                _ => drop(forged.insert(backup.shard)),
            }
        }
        ensure!(
            forged.is_empty(),
            "the backups of shards {} are not as the group's servers wrote them, so someone else has written to the store; \
             replace its credentials, and put earlier versions of them back, or to go on without them move each one's folder out of backups/",
            text::list(&forged)
        );
        let cures = keys.iter().map(|it| it.terms.cure);
        // A roll ends the earlier roots' keys even if the group never heard of it.
        let roll = (self.roots.so_far().last().map_or(0, |it| it.0), 0);
        self.cure = cures.fold(self.cure.max(roll), SeriesRank::max);
        Ok(keys)
    }

    /// The earliest key whose vouchers are believed.
    pub fn believed_since(&self) -> SeriesRank {
        match self.trusts_earlier {
            true => SeriesRank::default(),
            false => self.cure,
        }
    }

    /// Whether a backup that has been checked is under a key that a thief may have.
    pub fn has_ended(&self, backup: &Backup) -> bool {
        backup.group.key.rank() < self.cure
    }

    pub fn check_none_has_ended<'a>(
        &self,
        backups: impl IntoIterator<Item = &'a Backup>,
    ) -> anyhow::Result<()> {
        let ended = (backups.into_iter()).filter(|it| self.has_ended(it));
        let ended = BTreeSet::from_iter(ended.map(|it| it.shard));
        let cure = match self.cure {
            (root, 0) => format!("the roll to root {root}"),
            (_, date) => format!(
                "the fresh rekey of {}",
                super::date(WallTime(u64::from(date) * 1000))
            ),
        };
        ensure!(
            ended.is_empty() || self.trusts_earlier,
            "shards {} have backups from before {cure}, so a server that was stolen before then could have \
             forged them. Put back any later versions that the store has. If no server was stolen, or the store's own \
             records show that only your servers wrote these, give --trust-earlier-backups. To go on without them, move \
             each one's folder out of backups/",
            text::list(&ended)
        );
        Ok(())
    }
}
