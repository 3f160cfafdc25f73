//! Keeps a forgotten `--rehearse` from founding a group that would draw the running one's vehicles.

use std::{collections::BTreeSet, path::Path, thread};

use anyhow::{Context, ensure};
use authority::Paths;
use storage::ownership::{ROLL_CALL_LASTS, RollCall};

use super::stores::Source;
use crate::{group::Target, survey, text};

/// Fails if any server of the folder's group answers at its API, or any of a group in `stores` answers in its store.
/// Silence proves nothing, and need not.
pub(super) fn check_has_stopped<'a>(
    old_dir: &Path,
    stores: impl Iterator<Item = (u64, &'a Source)>,
) -> anyhow::Result<()> {
    let (paths, mut running) = (Paths::new(old_dir), BTreeSet::new());
    let (history, token) = (rand::random(), rand::random());
    let calls = Vec::from_iter(stores.map(|(group, it)| {
        (
            RollCall {
                group,
                history,
                token,
            },
            it,
        )
    }));
    let cannot = |it: &Source| format!("cannot call the roll in {}", it.url);
    for (call, source) in &calls {
        call.begin(&source.store).with_context(|| cannot(source))?;
    }
    if let Ok(servers) = Target::default().connect(&paths) {
        let members = paths.read_plan()?.members_in_service()?;
        running.extend(survey::ask_each(&servers, &members, api::Client::directory).into_keys());
    }
    if running.is_empty() && !calls.is_empty() {
        thread::sleep(ROLL_CALL_LASTS);
    }
    for (call, source) in &calls {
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
