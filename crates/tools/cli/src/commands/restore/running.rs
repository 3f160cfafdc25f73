//! Keeps a forgotten `--rehearse` from founding a group that would draw the running one's vehicles.

use std::{
    collections::BTreeSet,
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use authority::Paths;
use directory::{Layout, ServerId};
use storage::ownership::{ROLL_CALL_LASTS, RollCall, seconds_between_looks};

use super::stores::Source;
use crate::{group::Target, survey, text};

/// A watch on the old groups' stores, which lasts as long as the restore does.
pub(super) struct Watch<'a> {
    stores: Vec<Watched<'a>>,
    began: Instant,
}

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
    let mut watch = Watch {
        stores: Vec::new(),
        began: Instant::now(),
    };
    for (group, source) in stores {
        let call = RollCall {
            group,
            history,
            token,
        };
        let footprints = footprints(group, source)?;
        call.begin(&source.store).with_context(|| cannot(source))?;
        watch.began = Instant::now();
        watch.stores.push(Watched {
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
        running = watch.await_answers(ROLL_CALL_LASTS)?;
    }
    refuse_if_any(running)?;
    Ok(watch)
}

fn refuse_if_any(running: BTreeSet<ServerId>) -> anyhow::Result<()> {
    ensure!(
        running.is_empty(),
        "the old group is still running on {}, and its vehicles would leave it for the new one. Nothing was restored. For \
         a rehearsal, give --rehearse. Otherwise stop those servers for good, or if you cannot, give --despite-running",
        text::servers(&Vec::from_iter(running))
    );
    Ok(())
}

/// How long a roll call must last for any one of these servers to answer it, since the rest may be lost.
fn time_for_each_to_answer(servers: usize) -> Duration {
    let longer = seconds_between_looks(servers) - seconds_between_looks(0);
    ROLL_CALL_LASTS + Duration::from_secs(longer as u64)
}

impl Watch<'_> {
    /// Call it before the restore's note is left, which would stop a group that is running.
    pub(super) fn await_every_server(&self, layout: &Layout) -> anyhow::Result<()> {
        let size = |region| {
            layout
                .servers()
                .filter(|(_, it)| layout.region_of(it.site) == region)
                .count()
        };
        let largest = layout.regions_in_use().into_iter().map(size).max();
        let until = self.began + time_for_each_to_answer(largest.unwrap_or(0));
        let left = || until.saturating_duration_since(Instant::now());
        if !self.stores.is_empty() && left() > ROLL_CALL_LASTS {
            eprintln!(
                "waiting {} more, in case any old server still runs",
                text::span(left())
            );
        }
        while !self.stores.is_empty() && !left().is_zero() {
            refuse_if_any(self.await_answers(left().min(ROLL_CALL_LASTS))?)?;
        }
        Ok(())
    }

    /// Call it once the stores have the restore's note. A server that wakes after this has been silent for so long
    /// that it looks for the note before it serves.
    pub(super) fn end(self) -> anyhow::Result<()> {
        let woken = Vec::from_iter(self.await_answers(ROLL_CALL_LASTS)?);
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
        for it in &self.stores {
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

    fn await_answers(&self, span: Duration) -> anyhow::Result<BTreeSet<ServerId>> {
        if !self.stores.is_empty() {
            thread::sleep(span);
        }
        let mut running = BTreeSet::new();
        for Watched { call, source, .. } in &self.stores {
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
        for Watched { call, source, .. } in &self.stores {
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
