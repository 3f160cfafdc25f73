//! Asks whether the group can do without some servers just now, and says why not in words.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use api::{GroupStatus, Refusal};
use directory::{LayoutError, LogId, Reserve, ServerId};
use health::{Objection, Removal};

use crate::{
    group::Group,
    text,
    waiting::{Look, Waiting},
};

/// Outlasts an election in the control group.
const RESERVE_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// None if it is safe, which takes a few seconds to be sure of. See [`health::objections`].
/// In that case the servers have been reserved for `hold_s`, if that is given.
pub fn objections(
    group: &mut Group,
    servers: &BTreeSet<ServerId>,
    (removal, spare): (Removal, u8),
    hold_s: Option<u32>,
    waiting: &Waiting,
) -> anyhow::Result<Vec<String>> {
    let mut reservations: Option<(u32, Instant)> = None;
    waiting.until_clear(|| {
        let looked_at = Instant::now();
        let mut status = group.ask(api::Client::status)?;
        let mut objections = health::objections(&status, servers, removal, spare);
        if let [Objection::OutOfTouch(_)] = objections[..] {
            group.move_on();
            status = group.ask(api::Client::status)?;
            objections = health::objections(&status, servers, removal, spare);
        }
        // A reservation ends when its server restarts, and evidence from before that would still count on it.
        let revision = status.layout.reservations.revision;
        reservations.take_if(|(known, _)| *known != revision);
        let (_, unchanged_since) = *reservations.get_or_insert((revision, Instant::now()));
        let is_fresh = health::age_of_objections(&status, removal)
            <= looked_at.saturating_duration_since(unchanged_since);

        let mut seen = describe(objections);
        if !seen.is_empty() {
            seen.extend(describe_reservations(&status, servers));
        }
        let is_settled = seen.is_empty()
            && is_fresh
            && hold_s.map_or(Ok(true), |hold_s| {
                reserve(group, servers, removal, hold_s, revision)
            })?;
        Ok(Look {
            obstacle: seen.first().cloned(),
            seen,
            age_of_evidence: if is_settled {
                Duration::ZERO
            } else {
                Duration::MAX
            },
        })
    })
}

/// False if the reservations are no longer at that `revision`.
pub fn reserve(
    group: &mut Group,
    servers: &BTreeSet<ServerId>,
    removal: Removal,
    hold_s: u32,
    revision: u32,
) -> anyhow::Result<bool> {
    let request = Reserve {
        id: rand::random(),
        servers: Vec::from_iter(servers.iter().copied()),
        hold_s,
        is_for_a_wipe: removal == Removal::Wipe,
        revision,
    };
    let deadline = Instant::now() + RESERVE_TIMEOUT;
    while Instant::now() < deadline {
        let progress = group.ask(|server| match server.reserve(&request) {
            Err(api::Error::Refused(Refusal::Layout(LayoutError::ReservationsChanged))) => Ok(None),
            answer => answer.map(Some),
        });
        match progress.context("cannot change the reservations; `--dry-run` only asks")? {
            None => return Ok(false),
            Some(progress) if progress.is_done() => return Ok(true),
            Some(_) => thread::sleep(ASK_AGAIN_AFTER),
        }
    }
    bail!("the control group has yet to record the reservation; see `wrenfield status`")
}

fn describe_reservations(status: &GroupStatus, ours: &BTreeSet<ServerId>) -> Option<String> {
    let held = status.layout.reservations.held.iter();
    let (servers, ends): (Vec<_>, Vec<_>) = held
        .filter(|(server, _)| !ours.contains(server))
        .map(|(server, it)| (*server, it.until))
        .unzip();
    let left_s = ends.into_iter().max()?.since(status.time?).as_secs() + 1;
    Some(format!(
        "An earlier yes has reserved {}, until it is used or for at most {left_s} s more. If it will not be used, \
         repeat that command with `--cancel`.",
        text::servers(&servers)
    ))
}

/// One sentence for each objection, with all the logs that it is made of.
fn describe(objections: Vec<Objection>) -> Vec<String> {
    const NO_SPARE: &str = "Wait for the others, or accept that with `--spare 0`.";

    let mut logs_of = BTreeMap::<(String, String), Vec<LogId>>::new();
    for objection in objections {
        let (log, what, remedy) = match objection {
            Objection::OutOfTouch(id) => (
                None,
                format!("Server {id}, which was asked, is out of touch"),
                "Name another with --api.",
            ),
            Objection::Unknown(log) => (
                Some(log),
                "No leader can say yet".into(),
                "See `wrenfield status`.",
            ),
            Objection::Voters { spare: None, log } => (
                Some(log),
                "Fewer than three voters with working disks and room would be left".into(),
                "Bring another back first.",
            ),
            Objection::Voters { log, .. } => (
                Some(log),
                "One more failure would then stop".into(),
                NO_SPARE,
            ),
            Objection::Pieces { spare: None, log } => (
                Some(log),
                "The other servers cannot give all the history".into(),
                "Wait for its repair.",
            ),
            Objection::Pieces { log, .. } => (
                Some(log),
                "History could then lose no further disk".into(),
                NO_SPARE,
            ),
            Objection::Unverified { server, log } => (
                Some(log),
                format!("Server {server} has yet to verify its share of the history"),
                "`wrenfield status` says how long that will take.",
            ),
            Objection::Receivers { spare: None } => (
                None,
                "No other server has keys and is in touch".into(),
                "Bring another back first.",
            ),
            Objection::Receivers { .. } => (
                None,
                "Only one other server has keys and is in touch".into(),
                NO_SPARE,
            ),
        };
        logs_of
            .entry((what, remedy.into()))
            .or_default()
            .extend(log);
    }
    let sentence = |((what, remedy), logs): ((String, String), Vec<LogId>)| match logs[..] {
        [] => format!("{what}. {remedy}"),
        _ => format!("{what}: {}. {remedy}", text::logs(&logs)),
    };
    logs_of.into_iter().map(sentence).collect()
}
