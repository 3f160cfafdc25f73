//! What it would do to the group if a command cut some servers off, or gave up their disks.
//!
//! The `health` crate judges that, as it does for `safe-to`. Each function returns a line for each harm.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use api::{Client, PublicDirectory, Revoked};
use directory::{CredentialList, LogId, ServerId};
use health::{Objection, Removal};

use crate::{
    group::{Group, PROBE_TIMEOUT},
    text,
    waiting::{Look, Waiting},
};

/// Outlasts an election, and the new leader's first checks, so that a passing doubt asks no question.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(6);

/// It must leave a server to spare, since those that are cut off stay so until someone has been to their machines.
pub fn of_cutting_off(group: &mut Group, servers: &BTreeSet<ServerId>) -> Vec<String> {
    let judge = |status: &_| {
        let objections = health::objections(status, servers, Removal::Stop, 1);
        // The last command may have cut another off a moment ago.
        (objections, health::age_of_objections(status, Removal::Stop))
    };
    if servers.is_empty() {
        Vec::new()
    } else {
        assess(group, judge)
    }
}

/// The removal of a stolen server must not wait, and so `is_urgent` counts only harm that is certain.
pub fn of_giving_up(
    group: &mut Group,
    servers: &BTreeSet<ServerId>,
    is_urgent: bool,
) -> Vec<String> {
    if servers.is_empty() {
        return Vec::new();
    }
    assess(group, |status| {
        let mut objections = health::objections(status, servers, Removal::Wipe, 0);
        objections.retain(|it| {
            !is_urgent || matches!(it, Objection::Voters { .. } | Objection::Pieces { .. })
        });
        (objections, Duration::ZERO)
    })
}

/// The running servers that the group accepts now, and would refuse once it had `records`. Only a connection shows
/// which certificate a server is running with, and who signed it.
pub fn servers_cut_off_by(
    records: &CredentialList,
    group: &Group,
    seen: &PublicDirectory,
) -> BTreeSet<ServerId> {
    let servers = seen.layout.in_service();
    let refused_under = |list: &CredentialList| {
        let probe = |server: &Client| server.with_timeout(PROBE_TIMEOUT).health();
        let answers = group
            .refusing_only(Revoked::from(list))
            .at_each(&servers, probe)
            .into_iter();
        BTreeSet::from_iter(
            answers
                .filter(|(_, answer)| matches!(answer, Err(api::Error::Distrusted { .. })))
                .map(|(id, _)| id),
        )
    };
    let mut afterwards = seen.signed.credentials.clone();
    afterwards.merge(records);
    &refused_under(&afterwards) - &refused_under(&seen.signed.credentials)
}

/// `judge` also says how old its evidence may be.
fn assess(
    group: &mut Group,
    judge: impl Fn(&api::GroupStatus) -> (Vec<Objection>, Duration),
) -> Vec<String> {
    let assessed = Waiting::up_to(SETTLE_TIMEOUT).until_clear(|| {
        let (objections, age_of_evidence) = judge(&group.ask(Client::status)?);
        if let [Objection::OutOfTouch(_)] = objections[..] {
            group.move_on();
        }
        let seen = describe(objections);
        Ok(Look {
            obstacle: seen.first().cloned(),
            seen,
            age_of_evidence,
        })
    });
    assessed.unwrap_or_else(|error| {
        vec![format!(
            "* What that would do cannot be checked: {error:#}."
        )]
    })
}

fn describe(objections: Vec<Objection>) -> Vec<String> {
    let mut logs_of = BTreeMap::<&str, Vec<LogId>>::new();
    for objection in objections {
        let (harm, log) = match objection {
            Objection::OutOfTouch(_) => (
                "No server that is in touch with the group can say what that would do",
                None,
            ),
            Objection::Unknown(log) => (
                "With no leader, nobody can say what that would do to",
                Some(log),
            ),
            Objection::Voters { spare: None, log } => ("That would stop", Some(log)),
            Objection::Voters { log, .. } => ("One more failure would then stop", Some(log)),
            Objection::Pieces { spare: None, log } => {
                ("No other server could give some history of", Some(log))
            }
            Objection::Pieces { log, .. } => (
                "One more failure could then cut off some history of",
                Some(log),
            ),
            Objection::Unverified { log, .. } => (
                "The other servers have yet to verify their history of",
                Some(log),
            ),
            Objection::Receivers { spare: None } => {
                ("No server would be left to answer vehicles", None)
            }
            Objection::Receivers { .. } => {
                ("Only one server would be left to answer vehicles", None)
            }
        };
        logs_of.entry(harm).or_default().extend(log);
    }
    let line = |(harm, logs): (&str, Vec<LogId>)| {
        format!("* {harm} {}", text::logs(&logs))
            .trim_end()
            .to_owned()
            + "."
    };
    logs_of.into_iter().map(line).collect()
}

/// Those of `servers` that are running with a key that `records` end.
pub fn refused_by(
    records: &CredentialList,
    group: &Group,
    servers: &BTreeMap<ServerId, directory::Member>,
) -> Vec<ServerId> {
    let running = |group: &Group| crate::survey::ask_each(group, servers, api::Client::replicas);
    let afterwards = group.refusing_also(records).at_each(servers, |server| {
        server.with_timeout(PROBE_TIMEOUT).replicas()
    });
    let is_refused = |id: &ServerId| matches!(afterwards[id], Err(api::Error::Distrusted { .. }));
    running(group).into_keys().filter(is_refused).collect()
}
