//! Keeps a forgotten `--rehearse` from founding a group that would draw the running one's vehicles.

use std::{collections::BTreeSet, path::Path, thread, time::SystemTime};

use anyhow::{Context, ensure};
use authority::Paths;
use directory::ServerId;
use storage::ownership::{ROLL_CALL_LASTS, RollCall};

use super::stores::Source;
use crate::{group::Target, survey, text};

/// A watch on the old groups' stores, which lasts as long as the restore does.
pub(super) struct Watch<'a>(Vec<Watched<'a>>);

struct Watched<'a> {
    source: &'a Source,
    call: RollCall,
    /// As the watch began. A shard that wakes leaves one before it serves, though it may stop before it sees the call.
    footprints: BTreeSet<(String, SystemTime)>,
}

/// Fails if any server of the folder's group answers at its API, or any of a group in `stores` answers in its store.
/// Silence proves nothing, and need not.
pub(super) fn check_has_stopped<'a>(
    old_dir: &Path,
    stores: impl Iterator<Item = (u64, &'a Source)>,
) -> anyhow::Result<Watch<'a>> {
    let (paths, mut running) = (Paths::new(old_dir), BTreeSet::new());
    let (history, token) = (rand::random(), rand::random());
    let mut watch = Watch(Vec::new());
    for (group, source) in stores {
        let call = RollCall {
            group,
            history,
            token,
        };
        let footprints = footprints(group, source)?;
        call.begin(&source.store).with_context(|| cannot(source))?;
        watch.0.push(Watched {
            source,
            call,
            footprints,
        });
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
        let has_run = |sign: String| {
            format!(
                "the old group has run meanwhile, {sign}, and may have acknowledged reports that this restore lacks. Nothing \
                 was restored. Stop its servers, and run this again with their disks too. To keep that group instead, delete \
                 the note `restored` from its folder in the store"
            )
        };
        ensure!(
            woken.is_empty(),
            has_run(format!("on {}", text::servers(&woken)))
        );
        for it in &self.0 {
            let Source { url, store, .. } = it.source;
            ensure!(
                footprints(it.call.group, it.source)?.is_subset(&it.footprints),
                has_run(format!("as its footprints in {url} show"))
            );
            ensure!(
                it.call.stands(store).with_context(|| cannot(it.source))?,
                "another command has called the roll in {url} meanwhile, so this one cannot tell whether the old group has \
                 run. Nothing was restored. Run this again, by itself. To keep the old group instead, delete the note \
                 `restored` from its folder in the store"
            );
        }
        Ok(())
    }

    fn await_answers(&self) -> anyhow::Result<BTreeSet<ServerId>> {
        if !self.0.is_empty() {
            thread::sleep(ROLL_CALL_LASTS);
        }
        let mut running = BTreeSet::new();
        for Watched { call, source, .. } in &self.0 {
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
        for Watched { call, source, .. } in &self.0 {
            _ = call.answered(&source.store);
        }
    }
}

fn footprints(group: u64, source: &Source) -> anyhow::Result<BTreeSet<(String, SystemTime)>> {
    let listed = source.store.list(&format!("group-{group:016x}/footprints"));
    let listed = listed.with_context(|| cannot(source))?.into_iter();
    Ok(listed.map(|it| (it.name, it.modified)).collect())
}

fn cannot(source: &Source) -> String {
    format!("cannot call the roll in {}", source.url)
}
