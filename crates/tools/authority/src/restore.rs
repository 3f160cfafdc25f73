//! Founding a group in a lost one's place, under the same root key, so that the same vehicles trust it.
//!
//! The old group may only be cut off. So the new one shares nothing else with it: it has its own id, secret and series,
//! and its servers are numbered after the old ones, whose certificates it refuses as it does any removed server's.

use std::{collections::BTreeMap, fs, path::PathBuf};

use api::Identity;
use directory::{
    Credential, CredentialList, Directory, Layout, Mandate, PrefixClaim, PrefixClaims, RestoredAs,
    Roots, ServerId, Signed, Site, Statements,
};
use wire::{RootPublic, ShardId, SignedHandshakeKey};

use crate::{
    Authority, Error, Paths, Plan, PlanError, ServerPlan,
    authority::{first_directory, today},
    files,
    lineage::Lineage,
    prefixes, read_credential_list,
    root::Root,
};

/// The folder with a lost group's root key. A restore only adds a note to it.
pub struct OldAuthority {
    paths: Paths,
    root: Root,
    rollovers: Vec<SignedHandshakeKey>,
    lineage: Lineage,
}

/// What a lost group's latest backup says of it.
pub struct OldGroup<'a> {
    pub id: u64,
    /// Its first root, and that one's successor.
    pub roots: (RootPublic, RootPublic),
    pub signed: &'a Statements,
}

impl OldAuthority {
    /// `dir` need hold only the authority's folder.
    pub fn open(dir: impl Into<PathBuf>) -> Result<Self, Error> {
        let paths = Paths::new(dir);
        if !paths.authority().exists() {
            return Err(Error::Offline(paths.authority()));
        }
        let rollovers: Vec<_> = files::read_json(&paths.rollovers())?;
        Ok(Self {
            root: Root::load(rollovers.len() as u8, &paths.root_key())?,
            rollovers,
            lineage: Lineage::read(&paths)?,
            paths,
        })
    }

    /// Whether this is the root key of `group`, now or before a rollover.
    pub fn is_of(&self, group: &OldGroup<'_>) -> bool {
        let roots = self.roots_of(group);
        group.roots == (self.lineage.root, self.lineage.successor)
            && roots.current() == self.root.public()
            && group
                .signed
                .are_from(group.id, &roots, &Statements::default())
    }

    /// As far as the folder knows them.
    pub fn roots(&self) -> Roots {
        Roots::new(self.lineage.root, self.lineage.successor, &self.rollovers)
    }

    /// The last cure of `group` that the folder knows of.
    pub fn cure(&self, group: u64) -> Result<keys::SeriesRank, Error> {
        crate::cure::read(&self.paths, group)
    }

    /// The roots that the folder has confirmed for added sites, with their homes. A backup may be older than any of them.
    pub fn added_roots(&self) -> Result<BTreeMap<ShardId, Site>, Error> {
        let plan = self.paths.read_plan()?;
        let sites = BTreeMap::from_iter(plan.numbered_sites());
        let root = |it: PrefixClaim| Some((it.prefix.root(), (*sites.get(&it.home)?).clone()));
        Ok(prefixes::read(&self.paths)?
            .into_iter()
            .filter_map(root)
            .collect())
    }

    fn roots_of(&self, group: &OldGroup<'_>) -> Roots {
        Roots::new(group.roots.0, group.roots.1, &self.rollovers)
    }

    /// The servers of `plan`, or else those that the old group had, numbered after every old one up to `last`.
    pub fn plan_after(&self, last: ServerId, plan: Option<Plan>) -> Result<Plan, Error> {
        let old = self.paths.read_plan()?;
        let spent = old.servers.len().max(last.0.into());
        let mut plan = plan.unwrap_or(old);
        if let Some((id, _)) = plan.in_service().find(|it| !plan.is_first_hand(it.0)) {
            return Err(PlanError::AddedElsewhere(id, self.paths.plan()).into());
        }
        plan.servers.retain(|it| !it.retired && !it.unknown);
        plan.servers.iter_mut().for_each(|it| it.name = None);
        plan.hear_any_anycast_address();
        let retired = plan
            .servers
            .iter()
            .cycle()
            .take(spent)
            .map(|it| ServerPlan {
                retired: true,
                ..it.clone()
            });
        plan.servers = retired.chain(plan.servers.iter().cloned()).collect();
        plan.divide_sites()?;
        plan.check()?;
        Ok(plan)
    }

    /// Version 0 of the new group's directory, with a new group's shards and settings. If `old` was under an earlier
    /// root, its records of credentials are taken as by [`Authority::sign_again`].
    pub fn draft(&self, old: &OldGroup<'_>, plan: Plan, is_stolen: bool) -> Result<Draft, Error> {
        if old.signed.root_number() > self.root.number {
            return Err(Error::RootWasReplaced(self.paths.root_key()));
        }
        let sites = plan.numbered_sites().map(|(id, site)| (id, site.clone()));
        let mut layout =
            Layout::found_again(sites.collect(), plan.members_in_service()?, plan.spread)?;
        layout.removed.extend(plan.retired());
        let series = self.root.series_after(
            [
                files::read_json(&self.paths.last_series())?,
                old.signed.key_id(),
            ],
            today(),
            self.roots_of(old).successor(),
        )?;
        let mut founding = first_directory(&series, layout, plan.rekey_period_s);
        (founding.root, founding.successor) = old.roots;
        founding.signed.rollovers.clone_from(&self.rollovers);
        founding.signed.series = Some(*series.handshake_key());
        let mut credentials =
            CredentialList::from(read_credential_list(&self.paths.credential_list())?);
        (self.paths).add_revocations(&mut credentials, old.id, &self.root)?;
        let (kept, mut foreign) = orders::rollover::records_to_keep(
            &credentials,
            old.signed,
            self.root.number,
            is_stolen,
        );
        let key = self.root.for_handshakes();
        kept.into_iter()
            .for_each(|it| credentials.insert(Signed::new(it, old.id, &key)));
        // The new group has none of those servers.
        foreign.retain(|it| !matches!(it.holder, Identity::Server(_)));
        let claims = &old.signed.prefixes;
        Ok(Draft {
            founding,
            plan,
            old_addresses: old.signed.address_list().cloned(),
            foreign,
            series,
            credentials,
            reserved: Vec::from_iter(
                claims
                    .iter()
                    .map(|it| it.prefix)
                    .filter(|it| claims.is_reserved(*it)),
            ),
        })
    }

    /// Writes into `paths` all that the new group needs, as [`Authority::found`] does. Its founding file comes last.
    pub fn found(&self, paths: &Paths, draft: Draft) -> Result<Authority, Error> {
        Authority::create_folder(paths)?;
        self.copy(
            paths,
            &[
                Paths::root_key,
                Paths::root_certificates,
                Paths::rollovers,
                Paths::lineage,
                Paths::simulation_secret,
            ],
        )?;
        self.write(paths, draft)
    }

    /// Likewise, but under a root of its own. The old one signs nothing that is kept, so no real vehicle trusts the group.
    pub fn rehearse(&self, paths: &Paths, mut draft: Draft) -> Result<Authority, Error> {
        Authority::create_folder(paths)?;
        // Its shards keep their ids, which no earlier series may have.
        let series = draft.founding.latest_series();
        draft.series = Authority::create_roots(paths, None, series)?;
        let founding = &mut draft.founding;
        let own = first_directory(
            &draft.series,
            founding.layout.clone(),
            draft.plan.rekey_period_s,
        );
        let lineage = Lineage::read(paths)?;
        (founding.root, founding.successor) = (lineage.root, lineage.successor);
        (founding.schedule, founding.seeds, founding.signed) =
            (own.schedule, own.seeds, own.signed);
        founding.signed.rollovers = files::read_json(&paths.rollovers())?;
        founding.signed.series = Some(*draft.series.handshake_key());
        draft.credentials = CredentialList::default();
        self.write(paths, draft)
    }

    /// The note that keeps the group `old` from serving again.
    pub fn sign_restore(&self, old: u64, new: u64) -> Signed<RestoredAs> {
        Signed::new(RestoredAs { group: new }, old, &self.root.for_handshakes())
    }

    /// Keeps this folder from signing another key for the group `old`, which vehicles would prefer to the new group's.
    pub fn note_restore(&self, old: u64, new: u64) -> Result<(), Error> {
        files::write_public(&self.paths.restored_note(old), &format!("{new:016x}\n"))
    }

    /// The last group that a restore from this folder has founded in the place of `old`.
    pub fn restored_as(&self, old: u64) -> Option<u64> {
        let note = fs::read_to_string(self.paths.restored_note(old)).ok()?;
        u64::from_str_radix(note.trim(), 16).ok()
    }

    fn copy(&self, paths: &Paths, files: &[fn(&Paths) -> PathBuf]) -> Result<(), Error> {
        for file in files {
            let (from, to) = (file(&self.paths), file(paths));
            if from.exists() {
                fs::copy(&from, &to)
                    .and_then(|_| fs::File::open(&to)?.sync_all())
                    .map_err(Error::io("copy", &from))?;
            }
        }
        Ok(())
    }

    fn write(&self, paths: &Paths, draft: Draft) -> Result<Authority, Error> {
        let Draft {
            founding,
            plan,
            series,
            credentials,
            reserved,
            old_addresses,
            ..
        } = draft;
        self.copy(paths, &[Paths::ledger, prefixes::lost_file])?;
        let mut authority = Authority::new(paths.clone(), founding, plan, *series.handshake_key())?;
        self.copy(paths, &[Paths::address_list])?;
        authority.note_addresses(old_addresses.as_ref())?;
        // Their sites have yet to be added again, since an earlier restore in place.
        let layout = &authority.directory().layout;
        let reserved = reserved.into_iter().filter(|it| layout.may_yet_add(*it));
        let added = layout
            .added_roots()
            .flat_map(|(id, _)| layout.claim_for(id));
        let added = added.map(|claim| PrefixClaim {
            is_confirmed: true,
            ..claim
        });
        let claims = reserved.map(PrefixClaim::reservation).chain(added);
        let claims = PrefixClaims::from_iter(claims.map(|it| authority.sign(it)));
        authority.note_prefixes(&claims)?;
        authority.servers.founding.signed.prefixes = claims;
        let mandate = Mandate::for_just(authority.directory().archive.as_ref(), None);
        authority.servers.founding.signed.mandate = Some(Box::new(authority.sign(mandate)));
        // Enrollers' vehicles go on connecting, and whoever was revoked stays so.
        let kept = credentials
            .iter()
            .filter(|it| !matches!(it.holder, Identity::Server(_)));
        authority
            .write_credentials(&Vec::from_iter(kept.map(|it| authority.sign(it.clone()))).into())?;
        authority.write_group(&series)
    }
}

/// Comes before the folder signs any key that vehicles trust.
pub(crate) fn check_is_not_replaced(paths: &Paths, group: u64) -> Result<(), Error> {
    let note = paths.restored_note(group);
    match fs::read_to_string(&note) {
        Ok(by) => Err(Error::Replaced {
            by: by.trim().into(),
            note,
        }),
        Err(_) => Ok(()),
    }
}

/// A group that has yet to be written.
pub struct Draft {
    pub founding: Directory,
    pub plan: Plan,
    /// The records that an earlier root made away from this folder.
    pub foreign: Vec<Credential>,
    series: keys::SeriesSecret,
    pub credentials: CredentialList,
    /// The list that the old group's vehicles have, which the new one must follow.
    old_addresses: Option<wire::AddressList>,
    reserved: Vec<wire::Prefix>,
}

impl Draft {
    /// Keeps `count` more prefixes, after all that are known, from any site that is added later. A site that no source
    /// knows of may have had one, and a vehicle's certificate does not say whose its prefix is.
    pub fn skip_prefixes(&mut self, count: u16) {
        let roots = self.founding.layout.roots().map(ShardId::prefix);
        let next = roots
            .chain(self.reserved.iter().copied())
            .max()
            .map_or(0, |it| it.0 + 1);
        (self.reserved).extend(
            (next..wire::Prefix::LIMIT)
                .take(count.into())
                .map(wire::Prefix),
        );
    }
}
