//! The flags of a page from the feed of a shard that has split. Its reports stay with it, but alarms are raised and
//! cleared in its open descendants, so those are asked.

use std::collections::BTreeSet;

use api::{Cursor, GroupTime};
use directory::{LogId, Phase};
use server::{FeedPage, Query, Summary};

use super::{
    caller::Caller,
    failure::Failure,
    queries::{MAX_WAITS, ask},
};

pub async fn add_to(page: &mut FeedPage, caller: &Caller) -> Result<(), Failure> {
    let directory = caller.directory()?;
    let (layout, shard) = (&directory.layout, page.next.shard);
    if layout.phase(shard) != Some(Phase::Closed) {
        return Ok(());
    }
    let sessions = BTreeSet::from_iter(page.reports.iter().map(|it| it.session));
    let heirs = BTreeSet::from_iter(sessions.iter().filter_map(|it| layout.shard_of(*it)));
    // One that was given up has no alarms to tell of, and must not keep readers from what its ancestors have.
    for heir in heirs
        .into_iter()
        .filter(|it| !layout.has_given_up(LogId::Shard(*it)))
    {
        let beyond_all = Query::feed(Cursor::new(heir, GroupTime(u64::MAX)), 1);
        let probe: FeedPage = ask(caller, beyond_all, 0).await?;
        let alarms = probe.flagged.map_or(0, |it| it.alarms);
        // One that has just split in turn counts none.
        if alarms == 0 && probe.children.is_none() {
            continue;
        }
        let flagged = page.flagged.get_or_insert_default();
        for &session in sessions
            .iter()
            .filter(|it| layout.shard_of(**it) == Some(heir))
        {
            let query = Query::Summary {
                session,
                by_admin: false,
            };
            let summary: Option<Summary> = ask(caller, query, MAX_WAITS).await?;
            if summary.is_some_and(|it| it.perhaps_incomplete) {
                flagged.sessions.insert(session);
            }
        }
        flagged.alarms = (flagged.alarms + alarms).max(flagged.sessions.len() as u64);
    }
    Ok(())
}
