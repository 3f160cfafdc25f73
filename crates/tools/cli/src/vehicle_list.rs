//! A file of vehicles that a command is to act on. Every row is looked up before any is acted on.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, ensure};
use api::{Refusal, Summary};
use authority::{Name, Paths};
use wire::SessionId;

use crate::{group::Group, readers::refusal_in, spreadsheet, text};

/// A change waits for a commit, so this is what sets a list's pace. It is few enough to leave other callers room.
const CALLS_AT_ONCE: usize = 32;
/// Each row costs several calls, and each erasure stays in its shard's checkpoints.
const MAX_ROWS: usize = 100_000;

/// A vehicle that the group knows.
pub struct Listed {
    /// As the file has it, which may be its session id.
    pub name: Name,
    pub session: SessionId,
    pub summary: Summary,
}

/// The file's vehicles, in its order and each once. It fails, and names them, if the group cannot vouch for some.
pub fn read(file: &Path, group: &Group, paths: &Paths) -> anyhow::Result<Vec<Listed>> {
    let rows = rows_in(file)?;
    ensure!(
        rows.len() <= MAX_ROWS,
        "{} has {}; divide it into files of at most {}",
        file.display(),
        text::count(rows.len(), "vehicle"),
        text::number(MAX_ROWS as u64)
    );
    let ours = sessions_in_ledger(&paths.ledger(), rows.iter().map(|it| &it.0))?;
    let found = at_once(group, &rows, |group, (name, session)| {
        let session = match session {
            Some(_) => Ok(*session),
            None => group.look_up_beside(paths, name, ours.get(name.as_str()).copied()),
        };
        let summary = |session| Ok(group.summary_if_known(session)?.map(|it| (session, it)));
        match session.and_then(|it| it.map_or(Ok(None), summary)) {
            Ok(Some((session, summary))) if is_called(name, session, &summary) => {
                Ok(Some(Listed {
                    name: name.clone(),
                    session,
                    summary,
                }))
            }
            Err(error) if !matches!(refusal_in(&error), Some(Refusal::NoSuchShard(_))) => {
                Err(error.context(name.to_string()))
            }
            _ => Ok(None),
        }
    })?;
    let unknown = rows.iter().zip(&found).filter(|it| it.1.is_none());
    let unknown = Vec::from_iter(unknown.map(|(row, _)| &row.0));
    ensure!(
        unknown.is_empty(),
        "{} has {} that the group does not know, or that these credentials do not reach: {}. Correct those rows, or \
         take them out",
        file.display(),
        text::count(unknown.len(), "vehicle"),
        text::list(&unknown)
    );
    let (mut listed, mut seen) = (Vec::from_iter(found.into_iter().flatten()), HashSet::new());
    listed.retain(|it| seen.insert(it.session));
    Ok(listed)
}

/// Two names can have one hash.
fn is_called(word: &Name, session: SessionId, summary: &Summary) -> bool {
    word.as_session() == Some(session) || summary.name.as_ref().is_none_or(|it| it == word)
}

/// The columns `name` and `session`, of which a row needs one.
pub fn rows_in(file: &Path) -> anyhow::Result<Vec<(Name, Option<SessionId>)>> {
    let rows = spreadsheet::read(file, ["name", "session"], |[name, session]| {
        let name: Name = name.or(session).context("it has no name")?.parse()?;
        let session: Option<SessionId> = session.map(str::parse).transpose()?;
        ensure!(
            session.is_none_or(|it| it.is_named(name.as_str()) || name.as_session() == session),
            "its session is not that of a vehicle named {name}"
        );
        Ok((name, session))
    })?;
    ensure!(!rows.is_empty(), "the file lists no vehicles");
    Ok(rows)
}

/// Those of `names` that it has, if there is such a file.
pub fn sessions_in_ledger<'a>(
    ledger: &Path,
    names: impl Iterator<Item = &'a Name>,
) -> anyhow::Result<HashMap<String, SessionId>> {
    let wanted = HashSet::<_>::from_iter(names.map(Name::as_str));
    let all = ledger.exists().then(|| authority::read_every_key(ledger));
    let all = all.transpose()?.into_iter().flatten();
    let ours = all.filter(|it| wanted.contains(it.name.as_str()));
    Ok(ours.map(|it| (it.name, it.session)).collect())
}

/// Makes `call` for each of `items`, several at a time, and gives the answers in order. None is begun after a failure.
pub fn at_once<T: Sync, U: Send>(
    group: &Group,
    items: &[T],
    call: impl Fn(&mut Group, &T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<Vec<U>> {
    let (next, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
    let work = |mut group: Group| {
        let mut answers = Vec::new();
        while !has_failed.load(Relaxed)
            && let place = next.fetch_add(1, Relaxed)
            && let Some(item) = items.get(place)
        {
            let answer = call(&mut group, item);
            has_failed.fetch_or(answer.is_err(), Relaxed);
            answers.push((place, answer));
        }
        answers
    };
    let mut answers = thread::scope(|scope| {
        let groups = vec![group.clone(); CALLS_AT_ONCE.min(items.len())];
        let threads = Vec::from_iter(groups.into_iter().map(|it| scope.spawn(|| work(it))));
        let join = |it: thread::ScopedJoinHandle<'_, _>| it.join().expect("a call does not panic");
        Vec::from_iter(threads.into_iter().flat_map(join))
    });
    answers.sort_by_key(|it| it.0);
    answers.into_iter().map(|it| it.1).collect()
}
