//! Keeps a forgotten `--rehearse` from founding a group that would draw the running one's vehicles.

use std::{collections::BTreeSet, path::Path, thread};

use anyhow::{Context, ensure};
use authority::Paths;
use directory::ServerId;
use storage::ownership::{ROLL_CALL_LASTS, RollCall};

use super::stores::Source;
use crate::{group::Target, survey, text};

/// A roll call in the old groups' stores, which lasts as long as the restore does.
pub(super) struct Watch<'a>(Vec<(RollCall, &'a Source)>);

/// Fails if any server of the folder's group answers at its API, or any of a group in `stores` answers in its store.
/// Silence proves nothing, and need not.
pub(super) fn check_has_stopped<'a>(
    old_dir: &Path,
    stores: impl Iterator<Item = (u64, &'a Source)>,
) -> anyhow::Result<Watch<'a>> {
    let (paths, mut running) = (Paths::new(old_dir), BTreeSet::new());
    let (history, token) = (rand::random(), rand::random());
    let call = |group| RollCall {
        group,
        history,
        token,
    };
    let watch = Watch(stores.map(|(group, it)| (call(group), it)).collect());
    for (call, source) in &watch.0 {
        call.begin(&source.store).with_context(|| cannot(source))?;
    }
    if let Ok(servers) = Target::default().connect(&paths) {
        let members = paths.read_plan()?.members_in_service()?;
        running.extend(survey::ask_each(&servers, &members, api::Client::directory).into_keys());
    }
    if running.is_empty() {
        running = watch.await_answers()?;
    }
    ensure!(
        running.is_empty(),
        "the old group is still running on {}, and its vehicles would leave it for the new one. Nothing was restored. For \
         a rehearsal, give --rehearse. Otherwise stop those servers for good, or if you cannot, give --despite-running",
        text::servers(&Vec::from_iter(running))
    );
    Ok(watch)
}

impl Watch<'_> {
    /// Call it once the stores have the restore's note. A server that wakes after this has been silent for so long
    /// that it looks for the note before it serves.
    pub(super) fn end(self) -> anyhow::Result<()> {
        let woken = Vec::from_iter(self.await_answers()?);
        ensure!(
            woken.is_empty(),
            "the old group has run meanwhile, on {}, and may have acknowledged reports that this restore lacks. Nothing was \
             restored. Stop those servers, and run this again with their disks too. To keep that group instead, delete the \
             note `restored` from its folder in the store",
            text::servers(&woken)
        );
        Ok(())
    }

    fn await_answers(&self) -> anyhow::Result<BTreeSet<ServerId>> {
        if !self.0.is_empty() {
            thread::sleep(ROLL_CALL_LASTS);
        }
        let mut running = BTreeSet::new();
        for (call, source) in &self.0 {
            running.extend(
                call.answers_so_far(&source.store)
                    .with_context(|| cannot(source))?,
            );
        }
        Ok(running)
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        for (call, source) in &self.0 {
            _ = call.answered(&source.store);
        }
    }
}

fn cannot(source: &Source) -> String {
    format!("cannot call the roll in {}", source.url)
}
