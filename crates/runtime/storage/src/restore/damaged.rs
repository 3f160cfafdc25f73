//! Takes what can still be read from a part that no source has sound.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use directory::Lack;
use segments::{Error, Part, Writer};
use wire::ShardId;

/// A sound part, and what it lacks. A part's reports of one session are consecutive, so each session keeps those after
/// its last damaged page. `None` if that leaves no report.
pub(super) fn sound_pages_of(
    part: &Part<'_>,
    shard: ShardId,
) -> Result<Option<(Part<'static>, Vec<Lack>)>, Error> {
    let mut last_runs = BTreeMap::new();
    let is_whole = part.visit_sound_pages(|report| {
        let run = (last_runs.entry(report.session)).or_insert(report.seq..report.seq);
        if run.end != report.seq {
            run.start = report.seq;
        }
        run.end = report.seq + 1;
        Ok(())
    })?;
    let mut first_kept = BTreeMap::new();
    for session in if is_whole {
        Vec::new()
    } else {
        part.sessions()?
    } {
        let had = part.seqs_of(session)?.unwrap_or_default();
        let last_run = last_runs.get(&session).filter(|it| it.end == had.end);
        if last_run != Some(&had) {
            first_kept.insert(session, last_run.map_or(had.end, |it| it.start));
        }
    }
    let mut writer = Writer::with_makings(Vec::new(), Path::new(""), part.has_makings())?;
    let mut has_any = false;
    part.visit_sound_pages(|report| {
        if first_kept.get(&report.session) <= Some(&report.seq) {
            has_any = true;
            writer.push(report)?;
        }
        Ok(())
    })?;
    let bytes = Bytes::from(writer.finish(shard, part.id())?.0);
    let lacks = first_kept.into_iter().map(|(session, below)| Lack {
        session,
        below,
        asked: None,
        is_exact: true,
    });
    let sound = Part::open(Box::new(bytes), shard, part.id())?;
    Ok((has_any || is_whole).then(|| (sound, lacks.collect())))
}
