//! Asks whether the group can do without some servers just now, and says why not in words.

use std::collections::{BTreeMap, BTreeSet};

use directory::{LogId, ServerId};
use health::{Objection, Removal};

use crate::{
    group::Group,
    text,
    waiting::{Look, Waiting},
};

/// None if it is safe, which takes a few seconds to be sure of. See [`health::objections`].
pub fn objections(
    group: &mut Group,
    servers: &BTreeSet<ServerId>,
    removal: Removal,
    spare: u8,
    waiting: &Waiting,
) -> anyhow::Result<Vec<String>> {
    waiting.until_clear(|| {
        let mut status = group.ask(api::Client::status)?;
        let mut objections = health::objections(&status, servers, removal, spare);
        if let [Objection::OutOfTouch(_)] = objections[..] {
            group.move_on();
            status = group.ask(api::Client::status)?;
            objections = health::objections(&status, servers, removal, spare);
        }
        let (seen, age_of_evidence) = (
            describe(objections),
            health::age_of_objections(&status, removal),
        );
        Ok(Look {
            obstacle: seen.first().cloned(),
            seen,
            age_of_evidence,
        })
    })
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
