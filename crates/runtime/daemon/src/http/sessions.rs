//! The calls that find, register, revoke or erase a vehicle, or give it a new key.

use api::{Erase, Identity, PublicDirectory, Registration, ReplaceKeyQuery, RevokeQuery, Vehicle};
use axum::{
    Json,
    extract::{Path, Query as Parameters},
    http::StatusCode,
    response::IntoResponse,
};
use server::{Namesake, Query, Refusal, Request, Summary, mail};
use tracing::info;
use wire::{Fingerprint, SessionId};

use super::{
    call::Call,
    caller::{Api, Caller, ask},
    confirmation,
    failure::{Failure, Reply},
    session_path::Session,
};

pub async fn find(api: Api, Path(name): Path<String>) -> Reply {
    let query = Query::find(&name, api.is_admin());
    let found: Vec<Namesake> = api.ask(Request::Query(query)).await?;
    let vehicle = Namesake::choose(&name, found.clone())?.map(|session| Vehicle {
        session,
        registered: (found.iter()).any(|it| it.session == session && it.name.is_some()),
    });
    Ok(Json(vehicle).into_response())
}

/// [`api::RegisterQuery`], or what [`api::Client::check_blocks`] sends.
#[derive(Default, serde::Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RegisterQuery {
    dry_run: bool,
    over_revoked: bool,
    provisional: bool,
    check_blocks: bool,
}

pub async fn register(
    api: Api,
    Parameters(query): Parameters<RegisterQuery>,
    Json(vehicles): Json<Vec<Registration>>,
) -> Reply {
    api.subjects.are(vehicles.iter().map(|it| it.session));
    let invalid = |why| Err(Failure::new(StatusCode::BAD_REQUEST, why));
    if !(1..=Registration::MAX_IN_A_CALL).contains(&vehicles.len()) {
        return invalid(format!(
            "give 1 to {} vehicles in a call",
            Registration::MAX_IN_A_CALL
        ));
    }
    if let Some(Registration { name, session, .. }) =
        vehicles.iter().find(|it| !it.session.is_named(&it.name))
    {
        return invalid(format!(
            "{session} is not the session of a vehicle named {name}"
        ));
    }
    if query.over_revoked && (query.dry_run || query.provisional || !api.is_admin()) {
        let why = "`over_revoked` is only for an admin, and not with `dry_run` or `provisional`";
        return invalid(why.into());
    } else if query.check_blocks {
        let sessions = vehicles.iter().map(|it| it.session).collect();
        return match query.dry_run || query.over_revoked {
            true => invalid("give `check_blocks` alone".into()),
            false => ask(api, Request::CheckBlocks(sessions)).await,
        };
    } else if query.dry_run {
        let named = vehicles.iter().map(|it| Ok((it.session, it.name.parse()?)));
        return match named.collect::<Result<_, api::BadName>>() {
            Ok(named) => ask(api, Request::CheckNames(named)).await,
            Err(bad) => invalid(bad.to_string()),
        };
    }
    if let who @ Identity::Enroller(_) = &api.holder.identity {
        // If its key turns out to be stolen, these are the vehicles to check.
        info!(%who, sessions = ?Vec::from_iter(vehicles.iter().map(|it| it.session.to_string())), "registering");
    }
    let vehicles = vehicles.iter().map(|it| {
        let key = Fingerprint::of(it.session, it.public_key);
        Ok((it.session, key, it.name.parse()?))
    });
    let vehicles = vehicles.collect::<Result<_, api::BadName>>();
    let vehicles = vehicles.map_err(|bad| Failure::new(StatusCode::BAD_REQUEST, bad))?;
    // Only an admin can vouch that a session's earlier reports are this vehicle's.
    let by_admin = api.is_admin() && !query.provisional;
    let request = match query.over_revoked {
        true => Request::RegisterOverRevoked(vehicles),
        false => Request::Register { vehicles, by_admin },
    };
    ask(api, request).await
}

pub async fn replace_key(
    api: Api,
    Session(session): Session,
    Parameters(ReplaceKeyQuery { renew }): Parameters<ReplaceKeyQuery>,
    Json(public): Json<wire::PublicKey>,
) -> Reply {
    ensure_known(&api, session).await?;
    let public_key = Fingerprint::of(session, public);
    let request = match renew {
        Some(key_serial) => Request::RenewKey {
            session,
            public_key,
            key_serial,
        },
        None => Request::ReplaceKey {
            session,
            public_key,
        },
    };
    confirmation::carry_out(api, session, request).await
}

pub async fn revoke(
    api: Api,
    Session(session): Session,
    Parameters(query): Parameters<RevokeQuery>,
) -> Reply {
    // A shard never forgets a session, so nothing can come between this check and the revocation.
    if !query.unregistered {
        ensure_known(&api, session).await?;
    }
    confirmation::carry_out(api, session, Request::Revoke { session }).await
}

async fn ensure_known(caller: &Caller, session: SessionId) -> Result<(), Failure> {
    let by_admin = caller.is_admin();
    let request = Request::Query(Query::Summary { session, by_admin });
    match caller.ask::<Option<Summary>>(request).await? {
        Some(_) => Ok(()),
        None => Err(Refusal::UnknownSession(session).into()),
    }
}

pub async fn erase(api: Api, Session(session): Session, Json(erase): Json<Erase>) -> Reply {
    let (below, by_admin) = (erase.below, api.is_admin());
    let request = Request::Query(Query::Summary { session, by_admin });
    let saved = match api.try_ask::<Option<Summary>>(request).await? {
        Ok(Some(summary)) => summary.reports,
        // Its shard has forgotten it, and will save no more of its reports.
        Err(Refusal::Layout(directory::LayoutError::GivenUp(_))) if erase.all => u64::MAX,
        // A restore may have lost its site. If not, the erasure is refused in the same way.
        Err(Refusal::NoSuchShard(_)) if erase.all => 0,
        Err(refusal) => return Err(refusal.into()),
        // Only a lost history knew it, and that may have left its reports in the store.
        Ok(None) if erase.all && has_lost_a_history(&api).await? => 0,
        Ok(None) => return Err(Refusal::UnknownSession(session).into()),
    };
    // Otherwise a repeat, or a late copy of this call, would erase reports that were saved after it.
    if below > saved {
        let why = format!("session {session} has saved only {saved} reports");
        return Err(Failure::new(StatusCode::CONFLICT, why));
    }
    let mail_before = erase.commands_before_ms.unwrap_or_default();
    let scope = match erase.until_ms {
        Some(until) => {
            check_date_of(&erase, until, &api, session).await?;
            directory::ErasureScope::Until(until)
        }
        None if erase.all || below == saved => directory::ErasureScope::All,
        None => directory::ErasureScope::Numbered,
    };
    let request = Request::Erase {
        session,
        below,
        scope,
        mail_before,
    };
    // A second erasure of a vehicle that has not reported since looks just like a repeat of the first.
    if erase.commands_before_ms.is_none() && below == saved {
        let before = erasable_commands(&api, session).await?;
        if !before.is_empty()
            && api.ask::<api::Progress>(request.clone()).await?.is_done()
            && (erasable_commands(&api, session).await?.iter()).any(|it| before.contains(it))
        {
            let why = "those reports are erased already, and results or held commands that came since were kept. To \
                       erase them too, use this release's `wrenfield erase`, or give `commands_before_ms`";
            return Err(Failure::new(StatusCode::CONFLICT, why));
        }
    }
    confirmation::carry_out(api, session, request).await
}

/// A restore goes by that date, and would bring back whatever the erasure took from after it.
async fn check_date_of(
    erase: &Erase,
    until: api::WallTime,
    caller: &Caller,
    session: SessionId,
) -> Result<(), Failure> {
    if erase.all || erase.commands_before_ms.is_none_or(|it| it > until) {
        let why =
            "with `until_ms`, leave out `all`, and give a `commands_before_ms` that is no later";
        return Err(Failure::new(StatusCode::BAD_REQUEST, why));
    }
    let Some(last) = erase.below.checked_sub(1) else {
        return Ok(());
    };
    let query = Query::Reports {
        session,
        start: api::Start::From(last),
        limit: 1,
    };
    let reports = match caller.try_ask(Request::Query(query)).await? {
        Ok(server::Page { reports, .. }) => reports,
        // An erasure must not wait for history to be mended.
        Err(_) => Vec::new(),
    };
    if (reports.iter()).any(|it| it.seq == last && it.received >= until) {
        let why = format!("report {last} was not received before `until_ms`");
        return Err(Failure::new(StatusCode::CONFLICT, why));
    }
    Ok(())
}

/// Those that have results, or are held.
async fn erasable_commands(
    caller: &Caller,
    session: SessionId,
) -> Result<Vec<wire::CommandId>, Failure> {
    let request = Request::Mail(mail::Request::Act {
        action: mail::Action::Look,
        id: None,
        vehicles: vec![session],
        only_from: None,
    });
    let mut commands = match caller.try_ask::<mail::Answer>(request).await? {
        Ok(answer) => api::commands::Commands::from(answer).commands,
        Err(refusal) if refusal.is_transient() => return Err(refusal.into()),
        // It has no mailbox.
        Err(_) => Vec::new(),
    };
    commands.retain(|it| it.result.is_some() || it.state == mail::State::Held);
    Ok(commands.into_iter().map(|it| it.id).collect())
}

async fn has_lost_a_history(caller: &Caller) -> Result<bool, Failure> {
    let seen = caller.call(Call::Look).await?;
    Ok(PublicDirectory::from(&*seen.directory).has_lost_a_history())
}
