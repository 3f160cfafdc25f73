//! What each of an operator's changes does to the directory, and how to tell that it has taken effect.

use directory::{
    Archive, Directory, Invalid, LayoutError, LogId, Mandate, Phase, PrefixClaim,
    RedundancySetting, Retention, Signed,
};

use super::leader::Leader;
use crate::{Refusal, context::Context, messages::Change};

/// Every change can be made twice.
pub(super) fn apply(change: &Change, leader: &mut Leader, cx: &Context) -> Result<(), Refusal> {
    let draft = &mut leader.draft;
    // The caller may have heard of a finalisation first. A draft that ran ahead of its version could never be proposed.
    if matches!(
        change,
        Change::Placement(_) | Change::Add { .. } | Change::Mandate(_)
    ) && directory::GroupVersion::needed_by(change) > draft.group_version()
    {
        return Err(Refusal::Unavailable(LogId::Control));
    }
    let is_mandated = |mandate: &Mandate| match change {
        Change::Retain { age_s } => mandate.allows_age(*age_s),
        Change::Archive { wanted, .. } => mandate.allows_archive(wanted.as_deref()),
        _ => true,
    };
    if !draft.mandate().is_none_or(is_mandated) {
        return Err(Refusal::NotMandated);
    }
    match change {
        Change::Mandate(mandate) => take_mandate(mandate, draft)?,
        Change::Add { id, member, site } => draft.layout.add(*id, member.clone(), site.clone())?,
        Change::Drain(id) => draft.layout.drain(*id)?,
        Change::CancelDrain(id) => draft.layout.cancel_drain(*id)?,
        Change::Remove(id) => draft.layout.remove(*id)?,
        // It is repeated until the children open, and to place them takes a pass over every shard.
        Change::Split(shard)
            if (draft.layout.shards.get(shard)).is_some_and(|it| it.children.is_some()) => {}
        Change::Split(shard) => {
            let observed = leader.observe(cx);
            leader.draft.layout.split(*shard, &observed)?
        }
        Change::AddRoot(site, reserved) => {
            let observed = leader.observe(cx);
            let Directory { layout, signed, .. } = &mut leader.draft;
            layout.add_root_under(*reserved, *site, &signed.prefixes, &observed)?
        }
        Change::ClaimPrefix(claim) => claim_prefix(claim, draft)?,
        Change::BlockName(name) => {
            if !draft.blocked_names.insert(*name) {
                return Err(LayoutError::TooManyBlockedNames.into());
            }
        }
        Change::Autosplit(settings) => draft.autosplit = *settings,
        Change::Placement(change) => draft.layout.change_placement(change)?,
        // Gossip brings these.
        Change::UnsafeRecovery(_)
        | Change::FreshRekey
        | Change::Credentials(_)
        | Change::Addresses(_)
        | Change::Finalise(_) => {}
        Change::Retain { age_s } if retained_s(draft) == *age_s => {}
        Change::Retain { age_s } => draft.retention = age_s.map(Retention::new),
        Change::Redundancy(scheme) if draft.redundancy.scheme == *scheme => {}
        Change::Redundancy(scheme) => {
            draft.redundancy = RedundancySetting {
                scheme: *scheme,
                version: draft.version + 1,
            };
        }
        Change::Reserve(request) => {
            let stamp = cx.stamp().ok_or(Refusal::Unavailable(LogId::Control))?;
            draft.layout.reserve(request, stamp.time())?
        }
        // The caller has heard of the finalisation first, and will ask again.
        Change::DeclareWiped(leftover) => draft.declare_wiped(leftover),
        Change::LeftStore(url) if !draft.lacks_left_store(url) => {}
        Change::LeftStore(url) => _ = draft.leftover_record.left_stores.insert(url.clone()),
        Change::Quota(quota) => draft.quota = *quota,
        Change::Archive { wanted, .. } if has_archive(draft, wanted.as_deref()) => {}
        Change::Archive {
            wanted: archive,
            if_epoch,
        } => {
            if if_epoch
                .is_some_and(|epoch| epoch != draft.archive.as_ref().map_or(0, |it| it.epoch))
            {
                return Err(Refusal::ArchiveChanged);
            }
            if draft
                .archive
                .as_ref()
                .is_some_and(|present| !present.paused && present.is_left_for(archive.as_deref()))
            {
                return Err(Refusal::ArchiveNotPaused);
            }
            let epoch = (draft.version + 1).max(Directory::first_version_of(draft.seeds.series()));
            draft.set_archive(archive.clone().map(|archive| Archive { epoch, ..*archive }));
        }
    }
    Ok(())
}

/// One is taken only if it follows the last and allows the present settings. So no command, however it races with
/// another, takes away a store that is in use.
fn take_mandate(signed: &Signed<Mandate>, draft: &mut Directory) -> Result<(), Refusal> {
    let mandate = &signed.value;
    if !signed.is_from(draft.group, &draft.roots().current()) {
        return Err(Invalid::Forged.into());
    }
    let follows = |ours: &Mandate| ours.serial < mandate.serial || ours == mandate;
    if !draft.mandate().is_none_or(follows)
        || !mandate.allows_archive(draft.archive.as_ref())
        || !mandate.allows_age(retained_s(draft))
    {
        return Err(Refusal::ArchiveChanged);
    }
    draft.signed.take_mandate(signed);
    Ok(())
}

/// A claim is taken only for a root that is still listed, and from then on that root is never dropped. A reservation
/// is taken only for a prefix under which no log serves.
fn claim_prefix(signed: &Signed<PrefixClaim>, draft: &mut Directory) -> Result<(), Refusal> {
    let (claim, root) = (&signed.value, signed.value.prefix.root());
    if !signed.is_from(draft.group, &draft.roots().current()) {
        return Err(Invalid::Forged.into());
    }
    let is_listed = draft
        .layout
        .claim_for(root)
        .is_some_and(|it| it.log_number == claim.log_number);
    let claims = &draft.signed.prefixes;
    let is_allowed = match *claim == PrefixClaim::reservation(claim.prefix) {
        true => claims.contains(claim) || claims.confirmed(claim.prefix).is_none(),
        false => claim.is_confirmed || is_listed && !claims.has_rival_of(claim),
    };
    if !is_allowed {
        return Err(LayoutError::RootGone(root).into());
    }
    draft.signed.prefixes.insert(signed.clone());
    draft.layout.follow_claims(&draft.signed.prefixes);
    Ok(())
}

/// The logs that have yet to carry out `change`.
pub(crate) fn outstanding(change: &Change, committed: &Directory) -> Vec<LogId> {
    let layout = &committed.layout;
    match change {
        Change::Add { id, .. } if layout.members.contains_key(id) => Vec::new(),
        Change::AddRoot(site, _)
            if let Some(root) = layout.root_added_for(*site, &committed.signed.prefixes) =>
        {
            Vec::from_iter((layout.phase(root) < Some(Phase::Ready)).then_some(LogId::Shard(root)))
        }
        Change::ClaimPrefix(claim) if committed.signed.prefixes.contains(&claim.value) => {
            Vec::new()
        }
        Change::Drain(id) if layout.members.get(id).is_some_and(|member| member.draining) => {
            layout.logs_held_by(*id).collect()
        }
        Change::CancelDrain(id)
            if layout
                .members
                .get(id)
                .is_some_and(|member| !member.draining) =>
        {
            Vec::new()
        }
        Change::Remove(id) if layout.removed.contains(id) => {
            let held = layout.logs_held_by(*id);
            held.filter(|log| !layout.is_yet_to_begin_again(*log))
                .collect()
        }
        Change::UnsafeRecovery(servers)
            if servers.is_subset(&layout.unsafe_recoveries.servers)
                && committed.seeds.series() == committed.latest_series() =>
        {
            let unrepaired = layout
                .lasting_placements()
                .filter(|(_, it)| !it.holders.is_disjoint(servers));
            unrepaired.map(|(log, _)| log).collect()
        }
        Change::Split(shard)
            if let Some(children) = layout.shards.get(shard).and_then(|it| it.children) =>
        {
            let unopened = children
                .into_iter()
                .filter(|&it| layout.phase(it) < Some(Phase::Open));
            unopened.map(LogId::Shard).collect()
        }
        Change::Mandate(signed) if committed.mandate() == Some(&signed.value) => Vec::new(),
        Change::Retain { age_s } if retained_s(committed) == *age_s => Vec::new(),
        Change::Archive { wanted, .. } if has_archive(committed, wanted.as_deref()) => Vec::new(),
        Change::Redundancy(scheme) if committed.redundancy.scheme == *scheme => Vec::new(),
        Change::BlockName(name) if committed.blocked_names.contains(*name) => Vec::new(),
        Change::Autosplit(settings) if committed.autosplit == *settings => Vec::new(),
        Change::Placement(change) if layout.shows(change) => Vec::new(),
        Change::Reserve(request) if layout.reservations.have_granted(request) => Vec::new(),
        Change::DeclareWiped(it) if !committed.has_leftover(it) => Vec::new(),
        Change::LeftStore(url) if !committed.lacks_left_store(url) => Vec::new(),
        Change::Quota(quota) if committed.quota == *quota => Vec::new(),
        Change::Credentials(list) if committed.signed.credentials.includes(list) => Vec::new(),
        Change::Addresses(it) if committed.signed.published() >= Some(&it.value) => Vec::new(),
        Change::Finalise(version) if committed.group_version() >= *version => Vec::new(),
        // A fresh rekey is the shards' business once the requester's own directory has the new seeds.
        _ => vec![LogId::Control],
    }
}

/// Settings from an earlier series are made afresh, since a thief may have given shards a higher epoch.
fn has_archive(directory: &Directory, wanted: Option<&Archive>) -> bool {
    let first_epoch = Directory::first_version_of(directory.seeds.series());
    Archive::same(directory.archive.as_ref(), wanted)
        && directory.archive.iter().all(|it| it.epoch >= first_epoch)
}

fn retained_s(directory: &Directory) -> Option<u64> {
    directory.retention.map(|retention| retention.age_s)
}
