//! Keeps a forgotten `--rehearse` from founding a group that would draw the running one's vehicles.

use std::{collections::BTreeSet, path::Path, thread};

use anyhow::{Context, ensure};
use authority::Paths;
use storage::ownership::{ROLL_CALL_LASTS, RollCall};

use super::stores::Source;
use crate::{group::Target, survey, text};

/// Fails if any server of `group` answers at its API, or in a store. Silence proves nothing, and need not.
pub(super) fn check_has_stopped(
    group: u64,
    old_dir: &Path,
    sources: &[Source],
) -> anyhow::Result<()> {
    let (paths, mut running) = (Paths::new(old_dir), BTreeSet::new());
    let (history, token) = (rand::random(), rand::random());
    let call = RollCall {
        group,
        history,
        token,
    };
    let cannot = |it: &Source| format!("cannot call the roll in {}", it.url);
    for source in sources {
        call.begin(&source.store).with_context(|| cannot(source))?;
    }
    if let Ok(servers) = Target::default().connect(&paths) {
        let members = paths.read_plan()?.members_in_service()?;
        let answers = survey::ask_each(&servers, &members, api::Client::directory);
        running.extend(
            answers
                .into_iter()
                .filter(|(_, it)| it.group == group)
                .map(|it| it.0),
        );
    }
    if running.is_empty() && !sources.is_empty() {
        thread::sleep(ROLL_CALL_LASTS);
    }
    for source in sources {
        running.extend(
            call.answered(&source.store)
                .with_context(|| cannot(source))?,
        );
    }
    ensure!(
        running.is_empty(),
        "the old group is still running on {}, and its vehicles would leave it for the new one. Nothing was restored. For \
         a rehearsal, give --rehearse. Otherwise stop those servers for good, or if you cannot, give --despite-running",
        text::servers(&Vec::from_iter(running))
    );
    Ok(())
}
