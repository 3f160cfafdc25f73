//! Turns a request into a call and the logs to make it to. A change that must not wait for a quorum takes effect here.

use std::collections::BTreeSet;

use directory::{Directory, GroupVersion, Invalid, Layout, LogId, Phase, UnsafeRecoveries};
use keys::SeriesSecret;
use wire::{Prefix, SessionId, ShardId};

use super::{
    registration::{check_among, check_keys, shards_of_namesakes},
    serving::serving,
};
use crate::{
    Cursor, Query, Refusal, Request, VehicleCursor,
    context::{Gossip, Redirects},
    messages::{Call, Change, RegistrationStep},
};

/// The call that carries out a request, and the logs to make it to.
pub(super) fn plan(
    request: Request,
    gossip: &mut Gossip,
    redirects: &Redirects,
) -> Result<(Call, BTreeSet<LogId>), Refusal> {
    let of_cursor = match &request {
        Request::Query(query) => query.shard().map(ShardId::prefix),
        Request::Mail(types::mail::Request::Follow { cursor, .. }) => Some(cursor.shard.prefix()),
        _ => None,
    };
    let planned = plan_as_listed(request, gossip, redirects);
    let planned = planned.and_then(|(call, mut logs)| {
        let layout = &gossip.directory().layout;
        let refused = match &call {
            Call::Status => None,
            // A shard that has been given up lets no vehicle in, so these need not wait for it.
            Call::Query(Query::Find { .. } | Query::Roots)
            | Call::Revoke { .. }
            | Call::ConfirmBackup { .. }
            | Call::Reinstate(_) => {
                logs.retain(|log| !layout.is_yet_to_begin_again(*log));
                None
            }
            // Its list of vehicles may lack some.
            Call::Register(RegistrationStep::Reserve(_))
            | Call::ReplaceKey { .. }
            | Call::Query(Query::Vehicles { .. }) => {
                logs.iter().find(|log| layout.has_given_up(**log))
            }
            _ => logs.iter().find(|log| layout.lacks_an_heir(**log)),
        };
        if let Some(&log) = refused {
            return Err(directory::LayoutError::GivenUp(log).into());
        }
        Ok((call, logs))
    });
    planned.or_else(|refusal| {
        let prefix = match refusal {
            Refusal::NoSuchShard(session) => Some(session.prefix()),
            Refusal::ForeignCursor => of_cursor,
            _ => None,
        };
        // A caller gives up on either refusal, and this server may only have missed a new site.
        match prefix.filter(|&it| gossip.directory().layout.may_yet_add(it)) {
            Some(prefix) => Ok((
                Call::RefuseUnlessAdded { prefix, refusal },
                [LogId::Control].into(),
            )),
            None => Err(refusal),
        }
    })
}

/// Goes by this server's own directory.
fn plan_as_listed(
    request: Request,
    gossip: &mut Gossip,
    redirects: &Redirects,
) -> Result<(Call, BTreeSet<LogId>), Refusal> {
    check_is_migrated(&request, gossip)?;
    check_is_current(&request, gossip)?;
    let layout = &gossip.directory().layout;
    let log_of = |session| redirects.route(session, layout).map(LogId::Shard);
    let to_shard = |session, call| log_of(session).map(|log| (call, [log].into()));
    // If any of them has closed since, its reply adds its children.
    let to_open_shards = |call| Ok((call, serving(layout, layout.open_shards())));
    let to_all_history = |call| {
        let with_ancestors = layout.open_shards().flat_map(|it| layout.ancestry(it));
        Ok((call, serving(layout, with_ancestors)))
    };
    let with_history_of = |session: SessionId| {
        let shards = match gossip.directory().keepers_of(session.prefix()) {
            keepers if !keepers.is_empty() => keepers,
            _ => {
                log_of(session)?;
                let latest = layout.shard_of(session).unwrap_or(session.prefix().root());
                layout.ancestry(latest).collect()
            }
        };
        Ok::<_, Refusal>(shards.into_iter().map(LogId::Shard).collect())
    };
    let to_control = |change| Ok((Call::Change(Box::new(change)), [LogId::Control].into()));
    match request {
        Request::Query(query) => match query {
            Query::Reports { session, .. }
            | Query::Summary { session, .. }
            | Query::Between { session, .. } => to_shard(session, Call::Query(query)),
            Query::Find { within_shard, .. } => {
                let session_in = |root: ShardId| SessionId::new(root.prefix(), within_shard);
                let logs = layout.roots().map(|root| log_of(session_in(root)));
                Ok((Call::Query(query), logs.collect::<Result<_, _>>()?))
            }
            // The control group's word is enough. While it is down, that of all the roots together will do.
            Query::Roots => {
                let logs = layout.roots().map(LogId::Shard).chain([LogId::Control]);
                Ok((Call::Query(query), logs.collect()))
            }
            Query::Feed {
                cursor: Cursor { shard, .. },
                ..
            }
            | Query::Vehicles {
                cursor: VehicleCursor { shard, .. },
                ..
            } => {
                let log = LogId::Shard(shard);
                if layout.shards.contains_key(&shard) {
                    Ok((Call::Query(query), [log].into()))
                } else if let Query::Feed { cursor, .. } = query
                    && ![0, gossip.directory().history()].contains(&cursor.history)
                {
                    Err(Refusal::OtherHistory)
                } else if layout.may_yet_list(shard, gossip.directory().seeds.series()) {
                    Err(Refusal::Unavailable(log))
                } else {
                    Err(Refusal::ForeignCursor)
                }
            }
        },
        Request::Register { vehicles, .. } | Request::RegisterOverRevoked(vehicles) => {
            let named = vehicles.iter().map(|it| (it.0, &it.2));
            check_among(named)?;
            check_keys(vehicles.iter().map(|it| (it.0, it.1)))?;
            let logs = vehicles
                .iter()
                .map(|&(session, ..)| log_of(session))
                .collect::<Result<_, _>>()?;
            Ok((Call::Register(RegistrationStep::Reserve(vehicles)), logs))
        }
        Request::RootsBeside(reached) => {
            let mut logs = BTreeSet::from_iter(reached.into_iter().map(LogId::Shard));
            // Some log must vouch for the answer.
            if logs.iter().all(|it| layout.is_yet_to_begin_again(*it)) {
                logs.extend(layout.roots().map(LogId::Shard));
            }
            logs.insert(LogId::Control);
            Ok((Call::Query(Query::Roots), logs))
        }
        Request::CheckNames(vehicles) => {
            let named = vehicles.iter().map(|it| (it.0, &it.1));
            check_among(named)?;
            let (sessions, names): (Vec<_>, _) = vehicles.into_iter().unzip();
            let logs = shards_of_namesakes(&sessions, layout);
            let check = RegistrationStep::Check {
                sessions,
                over_revoked: false,
                is_dry_run: true,
                names,
            };
            Ok((Call::Register(check), logs))
        }
        Request::CheckBlocks(sessions) => {
            let shards = sessions.iter().filter_map(|it| layout.shard_of(*it));
            let logs = serving(layout, shards);
            Ok((
                Call::Register(RegistrationStep::CheckBlocks(sessions)),
                logs,
            ))
        }
        Request::AtShard(_, ref request)
            if gossip.directory().group_version() < request.needs() =>
        {
            Err(Refusal::NotFinalised)
        }
        Request::AtShard(shard, request) => match layout.shards.contains_key(&shard) {
            true => Ok((Call::AtShard(request), [LogId::Shard(shard)].into())),
            false => Err(Refusal::Unavailable(LogId::Shard(shard))),
        },
        Request::Reinstate(records)
            if GroupVersion::needed_by(&records) > gossip.directory().group_version() =>
        {
            Err(Refusal::NotFinalised)
        }
        Request::Reinstate(records) => {
            // A root that is getting a reserved prefix must have them before it serves.
            let logs = records.iter().map(|it| match it.session.prefix().root() {
                root if layout.phase(root) == Some(Phase::Ready) => Ok(LogId::Shard(root)),
                _ => log_of(it.session),
            });
            let logs = logs.collect::<Result<_, _>>()?;
            Ok((Call::Reinstate(records), logs))
        }
        Request::ReplaceKey {
            session,
            public_key,
        } => to_shard(
            session,
            Call::ReplaceKey {
                session,
                public_key,
                renew: None,
            },
        ),
        Request::RenewKey {
            session,
            public_key,
            key_serial,
        } => to_shard(
            session,
            Call::ReplaceKey {
                session,
                public_key,
                renew: Some(key_serial),
            },
        ),
        Request::Mail(request) => {
            let logs = super::mail::logs_for(&request, gossip.directory(), log_of)?;
            Ok((Call::Mail(request), logs))
        }
        Request::Revoke { session } => to_shard(session, Call::Revoke { session }),
        Request::ClearAlarms(Some(session)) => to_shard(session, Call::ClearAlarms(Some(session))),
        Request::ClearAlarms(None) => to_open_shards(Call::ClearAlarms(None)),
        Request::Erase { scope, .. }
            if GroupVersion::needed_by(&scope) > gossip.directory().group_version() =>
        {
            Err(Refusal::NotFinalised)
        }
        Request::Erase {
            session,
            below,
            scope,
            mail_before,
        } => {
            let roots = match gossip.directory().keepers_of(session.prefix()) {
                keepers if !keepers.is_empty() => keepers,
                _ => log_of(session).map(|_| vec![session.prefix().root()])?,
            };
            let call = Call::Erase {
                session,
                below,
                scope,
                mail_before,
            };
            Ok((call, roots.into_iter().map(LogId::Shard).collect()))
        }
        Request::Purge { session } => Ok((Call::Purge { session }, with_history_of(session)?)),
        Request::ConfirmBackup(session) => {
            let directory = gossip.directory();
            let is_blocked = directory
                .blocked_names
                .contains(SessionId::new(Prefix(0), session.0).0);
            let call = Call::ConfirmBackup {
                session,
                is_blocked,
            };
            match directory.archive.is_some()
                || directory.group_version() >= directory::GroupVersion::V4
            {
                true => Ok((call, with_history_of(session)?)),
                // Its leader may know of one.
                false => to_shard(session, call),
            }
        }
        Request::ConfirmCredentials(list) => to_all_history(Call::ConfirmCredentials(list)),
        Request::InitialVoters | Request::Bootstrap { .. } => {
            unreachable!("a server answers these by itself")
        }
        Request::Status => Ok((
            Call::Status,
            layout.placements().map(|(log, _)| log).collect(),
        )),
        Request::Rekey { id } => to_open_shards(Call::Rekey { id }),
        Request::Flush => to_all_history(Call::Flush),
        Request::Compact { id } => to_all_history(Call::Compact { id }),
        Request::MarkHistoryLost => to_all_history(Call::MarkHistoryLost),
        Request::FreshRekey {
            secret,
            signed,
            removed,
            surveyed,
        } => {
            let ours = &gossip.directory().signed;
            if signed.root_number() > ours.root_number()
                && surveyed.is_some_and(|it| !it.includes(ours))
            {
                return Err(Refusal::SignedMeanwhile(ours.root_number()));
            }
            // The command has checked, but another removal may have come since. Only an unsafe recovery makes a third.
            if secret.series() > gossip.directory().latest_series() {
                let mut trial = layout.clone();
                trial.removed.extend(signed.unsafe_recoveries().servers);
                for &id in removed.iter().filter(|id| layout.has_server(**id)) {
                    trial.remove(id)?;
                }
            }
            begin_series(gossip, *secret, |directory| {
                directory.signed.merge(&signed);
                directory.layout.unsafe_recoveries = directory.signed.unsafe_recoveries();
                directory.layout.removed.extend(removed);
            })
        }
        Request::Recover {
            secret,
            recovery,
            mut layout,
            blocked_names,
            archive,
            mandate,
            reinstated,
            surveyed,
        } => {
            if let Some(surveyed) = surveyed
                && secret.series() > gossip.directory().latest_series()
                && let Some(id) = gossip.directory().layout.server_beyond(&surveyed)
            {
                return Err(Refusal::AddedMeanwhile(id));
            }
            if let Some(reinstated) = reinstated
                && secret.series() > gossip.directory().latest_series()
            {
                let ours = gossip.directory();
                check_follows(&layout.unsafe_recoveries, ours)?;
                // A thief can remove each server only once, and `--reinstate` can name them all beforehand.
                let mut removed = ours.layout.removed.difference(&reinstated);
                if let Some(&id) = removed.find(|id| layout.has_server(**id)) {
                    return Err(Refusal::RemovedMeanwhile(id));
                }
            }
            let version = Directory::first_version_of(secret.series());
            begin_series(gossip, *secret, |directory| {
                layout.place_like(&directory.layout);
                (directory.layout, directory.signed.recovery) = (*layout, Some(recovery));
                directory.layout.unsafe_recoveries = directory.signed.unsafe_recoveries();
                (directory.version, directory.retention, directory.quota) =
                    (version, None, Default::default());
                directory.autosplit = directory.autosplit.at_most_usual();
                directory.blocked_names = blocked_names;
                mandate
                    .iter()
                    .for_each(|it| directory.signed.take_mandate(it));
                // A thief may have named a store of their own, so nothing is written to any until `archive set` names it.
                directory.set_archive(archive.map(|it| directory::Archive {
                    paused: true,
                    unconfirmed: it.stores().map(|(region, _)| region).collect(),
                    epoch: version,
                    ..*it
                }));
            })
        }
        Request::Credentials(list)
            if GroupVersion::needed_by(&list) > gossip.directory().group_version() =>
        {
            Err(Refusal::NotFinalised)
        }
        Request::Credentials(list) => {
            change_by_gossip(gossip, None, |directory| {
                directory.signed.credentials.merge(&list);
                Ok(())
            })?;
            to_control(Change::Credentials(list))
        }
        Request::PublishAddresses(_) if gossip.directory().group_version() < GroupVersion::V4 => {
            Err(Refusal::NotFinalised)
        }
        Request::PublishAddresses(signed) => {
            change_by_gossip(gossip, None, |directory| {
                // Even one that is too old to be taken, or its caller would wait for it.
                if !signed.is_from(directory.group, &directory.roots().current()) {
                    return Err(directory::Invalid::Forged.into());
                }
                directory.signed.take_addresses(&signed);
                Ok(())
            })?;
            to_control(Change::Addresses(signed))
        }
        Request::Finalise(finalisation) => {
            change_by_gossip(gossip, None, |directory| {
                directory.finalise(&finalisation);
                // A copy of one that release 0.2.0 signed is no reason to run.
                match directory.group_version().needs_migration() {
                    true => Err(Refusal::NotMigrated),
                    false => Ok(()),
                }
            })?;
            to_control(Change::Finalise(finalisation.value.version))
        }
        Request::SetPlacement(change) => to_control(Change::Placement(change)),
        Request::Add { id, member, site } => to_control(Change::Add { id, member, site }),
        Request::BlockName { within_prefix } => to_control(Change::BlockName(within_prefix)),
        Request::AddRoot { site } => to_control(Change::AddRoot(site, None)),
        Request::ReturnPrefix { site, prefix } => to_control(Change::AddRoot(site, Some(prefix))),
        Request::ClaimPrefix(claim) => to_control(Change::ClaimPrefix(claim)),
        Request::SetMandate(mandate) => to_control(Change::Mandate(mandate)),
        Request::Retain { age_s } => to_control(Change::Retain { age_s }),
        Request::SetArchive { wanted, if_epoch } => to_control(Change::Archive {
            wanted: wanted.map(Box::new),
            if_epoch,
        }),
        Request::SetRedundancy(scheme) if gossip.directory().group_version() < scheme.needs() => {
            Err(Refusal::NotFinalised)
        }
        Request::SetRedundancy(scheme) => to_control(Change::Redundancy(scheme)),
        Request::SetAutosplit(settings) => to_control(Change::Autosplit(settings)),
        Request::Reserve(request) => to_control(Change::Reserve(request)),
        Request::DeclareWiped(leftover) => to_control(Change::DeclareWiped(leftover)),
        Request::SetQuota(quota) => to_control(Change::Quota(quota)),
        Request::Split { shard } => to_control(Change::Split(shard)),
        Request::Drain { id } => to_control(Change::Drain(id)),
        Request::CancelDrain { id } => to_control(Change::CancelDrain(id)),
        Request::Remove { id, .. } => {
            change_by_gossip(gossip, None, |directory| Ok(directory.layout.remove(id)?))?;
            to_control(Change::Remove(id))
        }
        Request::UnsafeRecovery {
            unsafe_recoveries,
            secret,
        } => {
            let servers = unsafe_recoveries.value.servers.clone();
            if !servers.is_subset(&layout.unsafe_recoveries.servers)
                || secret.series() > gossip.directory().latest_series()
            {
                check_follows(&unsafe_recoveries.value, gossip.directory())?;
                let mut trial = layout.clone();
                trial
                    .unsafe_recoveries
                    .shards
                    .clone_from(&unsafe_recoveries.value.shards);
                trial.unsafe_recovery(&servers)?;
                // It must count as a new one, or shards would not skip the nonces that it has lost.
                if !servers.is_subset(&layout.unsafe_recoveries.servers)
                    && unsafe_recoveries.value.count <= layout.unsafe_recoveries.count
                {
                    return Err(Refusal::Invalid(Invalid::Forged));
                }
                begin_series(gossip, *secret, |directory| {
                    directory.layout.unsafe_recoveries = unsafe_recoveries.value.clone();
                    directory.signed.unsafe_recoveries = Some(unsafe_recoveries);
                })?;
            }
            to_control(Change::UnsafeRecovery(servers))
        }
    }
}

/// Those of a closed shard's `children` that `call` concerns. A shard refuses a session that is not its own, so
/// a wrong bucket in the directory costs only time.
pub(super) fn heirs(
    call: &Call,
    parent: ShardId,
    children: [ShardId; 2],
    layout: &Layout,
) -> BTreeSet<LogId> {
    let session = match call {
        Call::Query(query) => query.session(parent.prefix()),
        Call::Revoke { session }
        | Call::ClearAlarms(Some(session))
        | Call::ReplaceKey { session, .. }
        | Call::Erase { session, .. }
        | Call::ConfirmBackup { session, .. }
        | Call::Purge { session } => Some(*session),
        _ => None,
    };
    match (session, layout.shards.get(&parent)) {
        (Some(session), Some(it)) => [LogId::Shard(children[it.bucket.half_of(session)])].into(),
        _ => children.map(LogId::Shard).into(),
    }
}

/// An operator may need new credentials in order to finalise.
fn check_is_migrated(request: &Request, gossip: &Gossip) -> Result<(), Refusal> {
    match request {
        Request::Status | Request::Finalise(_) | Request::Credentials(_) => Ok(()),
        _ if gossip.directory().group_version().needs_migration() => Err(Refusal::NotMigrated),
        _ => Ok(()),
    }
}

/// A caller's credentials mean nothing until this server knows who has been revoked.
fn check_is_current(request: &Request, gossip: &Gossip) -> Result<(), Refusal> {
    let is_current = match request {
        // These carry the root's own authority, and status is how an operator finds out what is wrong.
        Request::FreshRekey { .. }
        | Request::Recover { .. }
        | Request::UnsafeRecovery { .. }
        | Request::Credentials(_)
        | Request::Finalise(_)
        | Request::Status => true,
        _ if is_the_roots_removal(request, gossip.directory()) => gossip.knows_its_group(),
        _ => gossip.knows_revocations(),
    };
    is_current.then_some(()).ok_or(Refusal::NotCurrent)
}

pub(super) fn is_the_roots_removal(request: &Request, directory: &Directory) -> bool {
    matches!(request, Request::Remove { id, by_root: Some(it) }
        if (it.value.server, it.value.recovered_in) == (*id, directory.signed.recovered_in())
            && it.is_from(directory.group, &directory.roots().current()))
}

/// An order is planned from a survey, which may be as old as its operator was slow to answer.
fn check_follows(surveyed: &UnsafeRecoveries, ours: &Directory) -> Result<(), Refusal> {
    let follows = surveyed.include(&ours.layout.unsafe_recoveries);
    follows.then_some(()).ok_or(Refusal::RecoveredMeanwhile)
}

/// For a change that the control group may be unable to elect a leader without. It takes effect here.
fn change_by_gossip(
    gossip: &mut Gossip,
    secret: Option<SeriesSecret>,
    change: impl FnOnce(&mut Directory) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    let mut directory = Directory::clone(gossip.directory());
    change(&mut directory)?;
    Ok(gossip.obey(&directory, secret.into_iter().collect())?)
}

/// Makes `change` together with the step to a later series, unless that step has been taken. It may skip some:
/// the root signs each only once, and some never reach the group or are lost by it.
fn begin_series(
    gossip: &mut Gossip,
    secret: SeriesSecret,
    change: impl FnOnce(&mut Directory),
) -> Result<(Call, BTreeSet<LogId>), Refusal> {
    let (key, series, after) = (
        *secret.handshake_key(),
        secret.series(),
        gossip.directory().latest_series(),
    );
    let latest = *gossip.directory().latest_key();
    if key != latest {
        // Servers go by the series, and vehicles by the date.
        let is_later = series > after && key.id().is_after(latest.id());
        // A cold copy may have missed several rolls. The directory is refused unless its rollovers lead to this key.
        let skips_a_root = key.id().root_number() > latest.id().root_number().saturating_add(1);
        let may_be_genuine = skips_a_root || key.may_begin_a_series_after(&latest);
        if !is_later || !secret.matches_its_key() || !may_be_genuine {
            return Err(Refusal::WrongHandshakeKey { after });
        }
        change_by_gossip(gossip, Some(secret), |directory| {
            change(directory);
            directory.signed.series = Some(key);
            Ok(())
        })?;
    }
    // It is the control group's business until our own directory has the new seeds, and then the shards'.
    let layout = &gossip.directory().layout;
    Ok(match gossip.directory().seeds.series() == series {
        true => (
            Call::ReachSeries(series),
            serving(layout, layout.open_shards()),
        ),
        false => (
            Call::Change(Box::new(Change::FreshRekey)),
            [LogId::Control].into(),
        ),
    })
}
