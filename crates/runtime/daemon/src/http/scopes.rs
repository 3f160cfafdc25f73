//! Holds a caller to its part of the fleet. Every query passes [`check`] on its way into the loop, and every answer passes
//! [`narrow`] on its way out, so no route can forget either. A session's own pages go by way of [`earlier_reports`].

use std::collections::BTreeSet;

use api::{PublicDirectory, Scope};
use directory::{Directory, Layout};
use server::{Answer, FeedPage, Flagged, Query};
use wire::{SessionId, ShardId};

use super::{earlier_reports, failure::Unavailable};

/// The calls of a reader that reaches only part of the fleet. Others, such as status, speak of any vehicle.
pub fn is_open_to_partial_readers(route: &str) -> bool {
    matches!(
        route,
        "/v1/openapi.yaml"
            | "/v1/health"
            | "/v1/directory"
            | "/v1/vehicles"
            | "/v1/vehicles/{name}"
            | "/v1/sessions/{session}"
            | "/v1/sessions/{session}/reports"
            | "/v1/feed"
            | "/v1/feed/{cursor}"
    )
}

/// A session is refused whether or not there is such a vehicle.
pub fn check(scope: &Scope, query: &Query, layout: &Layout) -> Result<(), Unavailable> {
    let check_shard = |shard: ShardId| scope.reaches_under(shard.prefix(), layout);
    let is_reached = match *query {
        _ if !scope.is_partial() => Some(true),
        Query::Reports { session, .. }
        | Query::Summary { session, .. }
        | Query::Between { session, .. } => {
            // A root that is not listed here is asked nothing. The group says whether to refuse for good.
            Some(scope.reaches(session, layout) || check_shard(session.prefix().root()).is_none())
        }
        Query::Feed { cursor, .. } => check_shard(cursor.shard),
        Query::Vehicles { cursor, .. } => check_shard(cursor.shard),
        Query::Find { .. } | Query::Roots => Some(true),
    };
    match is_reached {
        Some(true) => Ok(()),
        Some(false) => Err(Unavailable::OutOfScope),
        None => Err(Unavailable::UnknownRegion),
    }
}

/// Whether a reader should be sent to this shard. If that is not known here, another server may know.
pub fn leads_to(scope: &Scope, shard: ShardId, layout: &Layout) -> bool {
    scope.reaches_under(shard.prefix(), layout) != Some(false)
}

/// Takes out other vehicles' alarms.
pub fn narrow_flags(scope: &Scope, flagged: &mut Flagged, layout: &Layout) {
    let Flagged {
        alarms,
        sessions,
        follows_loss: _,
        unconfirmed_after: _,
    } = flagged;
    if scope.is_partial() {
        sessions.retain(|it| scope.reaches(*it, layout));
        let flags_everyone = *alarms > Flagged::MAX_LISTED as u64;
        *alarms = (sessions.len() as u64).max(flags_everyone.into());
    }
}

/// Takes out all that is about other vehicles.
pub fn narrow(scope: &Scope, answer: &mut Answer, layout: &Layout) {
    let reaches = |session| scope.reaches(session, layout);
    match answer {
        _ if !scope.is_partial() => {}
        Answer::Found(found) => found.retain(|it| reaches(it.session)),
        Answer::Roots(roots) => roots.retain(|it| leads_to(scope, *it, layout)),
        // Each field is named, so that a new one does not compile until it has been thought of here.
        Answer::Feed(FeedPage {
            reports,
            next,
            names,
            flagged,
            children: _,
            end: _,
            history_starts: _,
            kept_from: _,
        }) => {
            reports.retain(|it| reaches(it.session) && it.seq >= scope.first_report(it.session));
            // It stays even if nothing is left in it, as the sign that the reader's other alarms have yet to be counted.
            if let Some(flagged) = flagged {
                narrow_flags(scope, flagged, layout);
            }
            if let Some(names) = names {
                // A name would show that a vehicle had reports here, even if all of them are withheld.
                let given = BTreeSet::from_iter(reports.iter().map(|it| it.session));
                **names = names.iter().filter(|it| given.contains(&it.0)).collect();
            }
            if let Some(read) = &mut next.partly_read {
                let others = skip_others(scope, read.last.0).map(|it| (it, 0));
                let skipped = skip_earlier(scope, read.last.0).or(others);
                read.last = skipped.map_or(read.last, |it| it.max(read.last));
            }
        }
        Answer::Vehicles(page) => {
            page.vehicles.retain(|it| reaches(it.session));
            (page.vehicles.iter_mut()).for_each(|it| earlier_reports::withhold(scope, it));
            for after in page.next.iter_mut().filter_map(|it| it.after.as_mut()) {
                *after = skip_others(scope, *after).unwrap_or(*after);
            }
        }
        // The rest are about one session, which `check` has allowed, or about none.
        _ => {}
    }
}

/// A cursor that has stopped at another's session would name it. This is the id just before the caller's next one.
fn skip_others(scope: &Scope, stopped_at: SessionId) -> Option<SessionId> {
    let last = SessionId::new(stopped_at.prefix(), u64::MAX);
    match scope.first_from(stopped_at) {
        Some(next) if next == stopped_at => None,
        Some(next) => Some(SessionId(next.0 - 1).min(last)),
        None => Some(last),
    }
}

/// A cursor that has stopped at an earlier report would give its number and time. This is the last report that is withheld
/// of the caller's next session. It is the same whether or not that session has any there.
fn skip_earlier(scope: &Scope, stopped_at: SessionId) -> Option<(SessionId, u64)> {
    let next = (scope.first_from(stopped_at)).filter(|it| it.prefix() == stopped_at.prefix())?;
    Some((next, scope.first_report(next).checked_sub(1)?))
}

/// A partial reader needs the layout, but not the names of blocked vehicles and of other callers, nor the stores.
pub fn directory_for(scope: &Scope, directory: &Directory) -> PublicDirectory {
    let mut public = PublicDirectory::from(directory);
    if scope.is_partial() {
        public.signed.credentials = Default::default();
        (public.blocked_names, public.archive, public.leftovers) = Default::default();
    }
    public
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_group::TestGroup;

    #[test]
    fn a_session_of_a_root_that_is_not_listed_is_left_to_the_group_to_refuse() {
        let layout = TestGroup::found()
            .paths
            .read_founding_file()
            .unwrap()
            .layout;
        let scope = Scope::new(serde_json::from_str(r#"{"regions":["eu"]}"#).unwrap(), None);
        let is_refused = |prefix| {
            let (session, by_admin) = (SessionId::new(wire::Prefix(prefix), 1), false);
            check(&scope, &Query::Summary { session, by_admin }, &layout).is_err()
        };

        assert_eq!([0, 99].map(is_refused), [true, false]);
    }
}
