//! The calls that read reports: one session's, as a page or a stream, and the whole fleet's feed.

use std::ops::Range;

use api::{
    Cursor, GroupTime, Page, ReportsQuery, Start, WallTime,
    feed::{
        self, BINARY_PAGE, BINARY_PAGE_V2, CursorText, Cursors, CursorsQuery, FeedQuery,
        JsonFeedPage,
    },
};
use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query as Parameters},
    http::{
        HeaderMap, StatusCode, Version,
        header::{ACCEPT, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use directory::{GroupVersion, LogId};
use futures_util::stream;
use server::{FeedPage, Query, Refusal, Request};
use wire::{SessionId, ShardId};

use super::{
    call::Call,
    caller::{Api, Caller},
    dated_run::DatedRun,
    failure::{Failure, Reply},
    inherited_flags, late_reports,
    queries::{MAX_WAITS, ask},
    routing, saved_by,
    session_path::Session,
};

/// One JSON object a line.
pub const STREAM: &str = "application/x-ndjson";

pub async fn of_session(
    Extension(caller): Api,
    Session(session): Session,
    Parameters(query): Parameters<ReportsQuery>,
    version: Version,
    headers: HeaderMap,
) -> Reply {
    let is_stream = wants_a_stream(version, &headers)?;
    let invalid = |why| Failure::new(StatusCode::BAD_REQUEST, why);
    let mut start = query
        .start()
        .ok_or_else(|| invalid("give `from` or `last`, but not both"))?;
    if query.limit == Some(0) {
        return Err(invalid("give a `limit` of 1 or more"));
    }
    let (until, left) = (
        query.until.unwrap_or(u64::MAX),
        query.limit.map_or(u64::MAX, u64::from),
    );
    let (mut run, mut made, mut received) = (None, None, None);
    if query.since_ms.is_some() || query.until_ms.is_some() {
        let Start::From(from) = &mut start else {
            return Err(invalid("give `last` or times, but not both"));
        };
        let since = query.since_ms.unwrap_or_default();
        let until = query.until_ms.unwrap_or(WallTime(u64::MAX));
        if until <= since {
            return Err(invalid("give an `until_ms` that is later than `since_ms`"));
        }
        // A report may be received any time after it was made.
        let dates = match query.made {
            Some(true) => made.insert(since..until).start..WallTime(u64::MAX),
            _ => received.insert(since..until).clone(),
        };
        let found = run.insert(DatedRun::find(&caller, session, dates, *from).await?);
        *from = found.span.first.max(*from);
    }
    if query.made == Some(true) {
        made.get_or_insert(WallTime(0)..WallTime(u64::MAX));
    }
    let follows_loss = run.as_ref().and_then(|it| it.span.follows_loss);
    let mut pages = Pages {
        caller,
        session,
        next: Some(start),
        until,
        run,
        made,
        saved_by: query.saved_by.unwrap_or(GroupTime(u64::MAX)),
        left,
    };
    // Read before the status is sent, so that a shard that is down is a 503 and not a broken stream.
    let first = pages
        .next(0)
        .await?
        .expect("there is a first page, if only an empty one");
    let perhaps_received_later = match received.filter(|_| first.reports.is_empty()) {
        Some(dates) => late_reports::may_exist(&pages.caller, session, first.end, dates).await,
        None => false,
    };
    if !is_stream {
        let since_came_at = match &pages.run {
            Some(run) => run.since_came_at(&pages.caller).await?,
            None => Vec::new(),
        };
        return Ok(Json(Page {
            since_came_at,
            follows_loss,
            perhaps_received_later,
            ..first
        })
        .into_response());
    }
    // A line of a new kind would break readers that take every line they do not know for a report.
    let flag = (first.perhaps_incomplete).then_some([("wrenfield-perhaps-incomplete", "true")]);
    let loss = follows_loss.map(|it| [("wrenfield-follows-loss-ms", it.0)]);
    let unconfirmed =
        (first.unconfirmed_after).map(|it| [("wrenfield-unconfirmed-after-ms", it.0)]);
    let late = perhaps_received_later.then_some([("wrenfield-perhaps-received-later", "true")]);
    let lines = stream::try_unfold((Some(first), pages), async |(first, mut pages)| {
        let page = if first.is_some() {
            first
        } else {
            pages.next(MAX_WAITS).await?
        };
        Ok::<_, Failure>(page.map(|page| (as_lines(&page), (None, pages))))
    });
    Ok((
        flag,
        loss,
        unconfirmed,
        late,
        [(CONTENT_TYPE, STREAM)],
        Body::from_stream(lines),
    )
        .into_response())
}

/// A range of a session's reports, fetched a page at a time as the caller takes them.
struct Pages {
    caller: Caller,
    session: SessionId,
    next: Option<Start>,
    until: u64,
    run: Option<DatedRun>,
    /// Only the reports that were made between these dates are wanted.
    made: Option<Range<WallTime>>,
    saved_by: GroupTime,
    /// How many more reports the caller's limit allows.
    left: u64,
}

impl Pages {
    async fn next(&mut self, waits: usize) -> Result<Option<Page>, Failure> {
        let Some(start) = self.next.take() else {
            return Ok(None);
        };
        let in_range = if let Start::From(from) = start {
            self.until.saturating_sub(from)
        } else {
            u64::MAX
        };
        let most = self.made.as_ref().map_or(self.left, |_| u64::MAX);
        let limit = most.min(in_range).try_into().unwrap_or(u32::MAX);
        let session = self.session;
        let query = Query::Reports {
            session,
            start,
            limit,
        };
        let mut page = match &self.run {
            Some(run) => run.read(&self.caller, query, waits).await?,
            None => ask(&self.caller, query, waits).await?,
        };
        if let Some(run) = &mut self.run {
            run.trim(&mut page, &self.caller).await?;
        }
        let beyond = page.reports.iter().find(|it| it.position > self.saved_by);
        let mut beyond = beyond.map(|it| it.seq);
        if let Some(seq) = &mut beyond
            && page.reports[0].seq == *seq
        {
            *seq = saved_by::first_beyond(&self.caller, session, self.saved_by, *seq).await?;
        }
        if let (Some(end), Start::Last(count)) = (beyond, start) {
            self.next = Some(Start::From(end.saturating_sub(count)));
            return Box::pin(self.next(waits)).await;
        }
        page.end = beyond.map_or(page.end, |it| it.min(page.end));
        // It stops at the end that the first page gave, or it could chase a busy vehicle for ever.
        self.until = self.until.min(page.end);
        page.reports.retain(|report| report.seq < self.until);
        let after_the_last = |page: &Page| page.reports.last().map(|report| report.seq + 1);
        let mut page = Page::from(page);
        let mut after = after_the_last(&page);
        if let Some(dates) = &self.made {
            (page.reports).retain(|it| dates.contains(&it.made_or_received()));
            if page.reports.len() as u64 > self.left {
                page.reports.truncate(self.left as usize);
                after = after_the_last(&page);
            }
            page.next = after.filter(|it| *it < self.until);
        }
        self.left = self.left.saturating_sub(page.reports.len() as u64);
        self.next = after
            .filter(|after| *after < self.until && self.left > 0)
            .map(Start::From);
        Ok(Some(page))
    }
}

fn as_lines(page: &Page) -> Vec<u8> {
    let erased = if page.erased { ",\"erased\":true" } else { "" };
    let expiry = page
        .kept_from
        .map(|seq| format!("{{\"kept_from\":{seq}{erased}}}\n"));
    let mut lines = expiry.unwrap_or_default().into_bytes();
    for report in &page.reports {
        serde_json::to_writer(&mut lines, report).expect("every field has a JSON form");
        lines.push(b'\n');
    }
    lines
}

pub async fn feed_cursors(
    Extension(caller): Api,
    Parameters(CursorsQuery {
        since_ms,
        shard,
        share,
    }): Parameters<CursorsQuery>,
) -> Reply {
    if shard.is_some() && share.is_some() {
        let why = "give either `shard` or `share`, and not both";
        return Err(Failure::new(StatusCode::BAD_REQUEST, why));
    }
    let shards = match shard {
        Some(shard) => vec![existing(&caller, shard).await?],
        None => routing::roots(&caller).await?,
    };
    let cursor = |shard| CursorText(Cursor::since(shard, since_ms.unwrap_or_default()));
    let is_wanted = |shard: &_| share.is_none_or(|it| it.has(*shard));
    let cursors = shards.into_iter().filter(is_wanted).map(cursor).collect();
    Ok(Json(Cursors { cursors }).into_response())
}

/// A server that has missed a new site, or a split, must not deny its shards.
async fn existing(caller: &Caller, shard: ShardId) -> Result<ShardId, Failure> {
    let directory = caller.call(Call::Look).await?.directory;
    let (layout, root) = (&directory.layout, shard.prefix().root());
    let may_exist = match layout.shards.contains_key(&root) {
        _ if layout.shards.contains_key(&shard) => return Ok(shard),
        true => layout.may_yet_list(shard, directory.seeds.series()),
        false => routing::roots(caller).await?.contains(&root),
    };
    match may_exist {
        true if shard == root => Ok(shard),
        true => Err(Refusal::Unavailable(LogId::Shard(shard)).into()),
        false => {
            let why = format!("this server knows of no shard {shard}");
            Err(Failure::new(StatusCode::NOT_FOUND, why))
        }
    }
}

pub async fn feed_page(
    Extension(caller): Api,
    Path(cursor): Path<String>,
    Parameters(FeedQuery {
        page_bytes,
        names,
        until_ms,
    }): Parameters<FeedQuery>,
    headers: HeaderMap,
) -> Reply {
    let cursor = cursor
        .parse()
        .map_err(|bad| Failure::new(StatusCode::BAD_REQUEST, bad))?;
    let list = list_for(cursor, &caller)?;
    let binary = [BINARY_PAGE_V2, BINARY_PAGE]
        .into_iter()
        .find(|it| accepts(&headers, it));
    let request = Request::Query(Query::Feed {
        cursor,
        max_bytes: page_bytes.unwrap_or(u32::MAX),
        names: names.unwrap_or(binary.is_none()),
        until: until_ms,
    });
    let mut page: FeedPage = (caller.try_ask(request).await?).map_err(|mut refusal| {
        if let Refusal::Lost {
            resume: Some(it), ..
        } = &mut refusal
        {
            it.list = list;
        }
        refusal
    })?;
    page.next.list = list;
    (page.children.iter_mut().flat_map(|it| &mut **it)).for_each(|it| it.list = list);
    inherited_flags::add_to(&mut page, &caller).await?;
    if binary == Some(BINARY_PAGE) {
        page.reports.forget_makings();
    }
    Ok(match binary {
        Some(form) => ([(CONTENT_TYPE, form)], feed::encode_binary(&page)).into_response(),
        None => Json(JsonFeedPage::from(&page)).into_response(),
    })
}

/// The [`Cursor::list`] of those that follow `cursor`. It is refused if it has passed over some of the caller's vehicles.
fn list_for(cursor: Cursor, caller: &Caller) -> Result<u64, Failure> {
    let scope = &caller.holder.scope;
    let list = match scope.list_id() {
        // Another server might not read the cursor.
        1.. if cursor.list == 0 && caller.directory()?.group_version() < GroupVersion::V4 => 0,
        list => list,
    };
    let resume = || Some(Box::new(Cursor { list, ..cursor }));
    match scope.is_within(cursor.list) {
        true => Ok(list),
        false => Err(Refusal::MoreVehicles { resume: resume() }.into()),
    }
}

/// HTTP/1.0 ends every stream by closing the connection, so one that was broken off would look whole.
pub fn wants_a_stream(version: Version, headers: &HeaderMap) -> Result<bool, Failure> {
    match accepts(headers, STREAM) {
        true if version < Version::HTTP_11 => Err(Failure::new(
            StatusCode::HTTP_VERSION_NOT_SUPPORTED,
            "over HTTP/1.0, a stream that was broken off would look whole; use HTTP/1.1, or ask for JSON a page at a time",
        )),
        is_wanted => Ok(is_wanted),
    }
}

fn accepts(headers: &HeaderMap, media_type: &str) -> bool {
    headers
        .get_all(ACCEPT)
        .iter()
        .any(|types| types.to_str().is_ok_and(|types| types.contains(media_type)))
}
