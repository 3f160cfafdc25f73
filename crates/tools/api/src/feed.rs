//! The feed's bodies. A page comes as JSON or, for a reader that must keep up with a fleet, as binary.

use std::fmt::Write;

use bytes::Bytes;
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize, de::Error};
use types::{Batch, Cursor, FeedPage, Flagged, Name, Names};
use wire::{SessionId, ShardId};

use crate::{
    bodies::{as_base64, as_text},
    share::Share,
};

/// A page in this form is its [`FeedPosition`] as one line of JSON, and then a [`Batch`]. If names were asked for,
/// they come between the two, as a line of `SESSION=NAME` with a space after each.
pub const BINARY_PAGE: &str = "application/vnd.wrenfield.feed.v1";
/// The same, but its reports may say when they were made. Every page of the first form is one of this.
pub const BINARY_PAGE_V2: &str = "application/vnd.wrenfield.feed.v2";

/// The query string of a call for the cursors to begin a feed with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CursorsQuery {
    /// Start with the first report with this date or a later one, rather than with the oldest that are kept.
    pub since_ms: Option<WallTime>,
    /// Begin with this shard alone, and leave out the reports that its ancestors have.
    pub shard: Option<ShardId>,
    /// Give only the roots of this share of the feed.
    pub share: Option<Share>,
}

/// One for each root. The others are named by their parents' last pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cursors {
    /// In order of shard.
    pub cursors: Vec<CursorText>,
}

/// A cursor as JSON has it: one string, which readers need not look inside.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CursorText(#[serde(with = "as_text")] pub Cursor);

/// The query string of a call for a page of the feed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    /// Ask for a smaller page than the usual 1 MiB. On a narrow link between servers, pages are smaller anyway.
    pub page_bytes: Option<u32>,
    /// Whether to give vehicles' names. Unless this says otherwise, JSON has them and the binary form does not.
    pub names: Option<bool>,
    /// The reader has no use for reports with this date or a later one, so the feed may skip them.
    pub until_ms: Option<WallTime>,
}

/// A [`FeedPage`] but for its reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedPosition {
    /// Null on a shard's last page, so that a reader that overlooks `children` fails, and does not wait for ever.
    next: Option<CursorText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    children: Option<[CursorText; 2]>,
    /// Positions, for readers that do not look inside cursors.
    read_until_ms: GroupTime,
    end_ms: Option<GroupTime>,
    history_starts_ms: WallTime,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept_from_ms: Option<GroupTime>,
    /// See [`Flagged`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    alarms: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    perhaps_incomplete: Vec<SessionText>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    follows_loss_ms: Option<WallTime>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unconfirmed_after_ms: Option<WallTime>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SessionText(#[serde(with = "as_text")] SessionId);

/// A report among those of other sessions.
#[derive(Serialize)]
pub struct FeedReport<'a> {
    #[serde(with = "as_text")]
    session: SessionId,
    name: Option<&'a str>,
    seq: u64,
    received_ms: WallTime,
    #[serde(skip_serializing_if = "Option::is_none")]
    made_ms: Option<u64>,
    #[serde(with = "as_base64")]
    payload: &'a [u8],
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    perhaps_incomplete: bool,
    /// For a sink, which has nowhere else to put [a page's flag](types::Flagged::unconfirmed_after).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unconfirmed_after_ms: Option<WallTime>,
}

/// A [`FeedPage`] as JSON has it.
#[derive(Serialize)]
pub struct JsonFeedPage<'a> {
    #[serde(flatten)]
    position: FeedPosition,
    reports: Vec<FeedReport<'a>>,
}

impl From<&FeedPage> for FeedPosition {
    fn from(page: &FeedPage) -> Self {
        Self {
            next: page.children.is_none().then_some(CursorText(page.next)),
            children: page.children.as_ref().map(|it| it.map(CursorText)),
            read_until_ms: page.next.from,
            end_ms: page.end,
            history_starts_ms: page.history_starts,
            kept_from_ms: page.kept_from,
            alarms: (page.flagged.as_ref().map(|it| it.alarms)).filter(|it| *it > 0),
            follows_loss_ms: page.flagged.as_ref().and_then(|it| it.follows_loss),
            unconfirmed_after_ms: page.flagged.as_ref().and_then(|it| it.unconfirmed_after),
            perhaps_incomplete: (page.flagged.iter().flat_map(|it| &it.sessions))
                .map(|it| SessionText(*it))
                .collect(),
        }
    }
}

impl<'a> FeedReport<'a> {
    /// A page's reports, in order.
    pub fn all_in(page: &'a FeedPage) -> impl Iterator<Item = Self> {
        page.reports.iter().map(|report| Self {
            session: report.session,
            name: page.name_of(report.session),
            seq: report.seq,
            received_ms: report.received,
            made_ms: report.making.earlier_ms(report.received.0),
            payload: report.payload,
            unconfirmed_after_ms: None,
            perhaps_incomplete: page.is_perhaps_incomplete(report.session),
        })
    }
}

impl<'a> From<&'a FeedPage> for JsonFeedPage<'a> {
    fn from(page: &'a FeedPage) -> Self {
        Self {
            position: page.into(),
            reports: FeedReport::all_in(page).collect(),
        }
    }
}

/// A page in the form of [`BINARY_PAGE`].
pub fn encode_binary(page: &FeedPage) -> Vec<u8> {
    let position =
        serde_json::to_vec(&FeedPosition::from(page)).expect("every field has a JSON form");
    let mut names = String::new();
    if let Some(table) = &page.names {
        for (session, name) in table.iter().filter(|(_, name)| Name::is_valid(name)) {
            write!(names, "{session}={name} ").expect("a String takes any length");
        }
        names.push('\n');
    }
    [&position[..], b"\n", names.as_bytes(), &page.reports.0].concat()
}

fn take_line(body: &mut Bytes) -> Bytes {
    let newline = body.iter().position(|byte| *byte == b'\n');
    body.split_to(newline.map_or(body.len(), |at| at + 1))
}

fn decode_names(line: &[u8]) -> Option<Box<Names>> {
    let pairs = str::from_utf8(line).ok()?.split_ascii_whitespace();
    let pairs = pairs.map(|pair| {
        let (session, name) = pair.split_once('=')?;
        Some((session.parse().ok()?, name))
    });
    pairs.collect::<Option<Names>>().map(Box::new)
}

pub(crate) fn decode_binary(
    mut body: Bytes,
    asked: Cursor,
    has_names: bool,
) -> serde_json::Result<FeedPage> {
    let FeedPosition {
        next,
        children,
        end_ms,
        history_starts_ms,
        kept_from_ms,
        alarms,
        perhaps_incomplete,
        follows_loss_ms,
        unconfirmed_after_ms,
        ..
    } = serde_json::from_slice(&take_line(&mut body))?;
    let malformed = || serde_json::Error::custom("the line of names is malformed");
    let names = has_names.then(|| decode_names(&take_line(&mut body)).ok_or_else(malformed));
    Ok(FeedPage {
        names: names.transpose()?,
        reports: Batch(body),
        next: next.map_or(asked, |it| it.0),
        children: children.map(|it| it.map(|it| it.0).into()),
        end: end_ms,
        history_starts: history_starts_ms,
        kept_from: kept_from_ms,
        flagged: Flagged {
            alarms: alarms.unwrap_or(0),
            sessions: perhaps_incomplete.iter().map(|it| it.0).collect(),
            follows_loss: follows_loss_ms,
            unconfirmed_after: unconfirmed_after_ms,
        }
        .if_any(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_keeps_both_the_forms_that_readers_rely_on() {
        let position = r#"{"next":"v1-3-8","read_until_ms":8,"end_ms":9,"history_starts_ms":0"#;
        let report = b"\xbc\x0a\0\0\0\0\x03\0\x05\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\0\x02\0hi";
        let binary = [position.as_bytes(), b"}\n", report].concat();

        let page = decode_binary(
            binary.clone().into(),
            Cursor::new(ShardId(3), GroupTime(0)),
            false,
        )
        .unwrap();

        assert_eq!(
            (page.next, encode_binary(&page)),
            (Cursor::new(ShardId(3), GroupTime(8)), binary)
        );
        assert_eq!(
            serde_json::to_string(&JsonFeedPage::from(&page)).unwrap(),
            position.to_owned()
                + r#","reports":[{"session":"0003000000000abc","name":null,"seq":5,"received_ms":7,"payload":"aGk="}]}"#
        );

        let named = [position.as_bytes(), b"}\n0003000000000abc=van-7 \n", report].concat();
        let page = decode_binary(named.clone().into(), page.next, true).unwrap();
        assert_eq!(encode_binary(&page), named);
        assert_eq!(
            FeedReport::all_in(&page).next().unwrap().name,
            Some("van-7")
        );
    }

    #[test]
    fn a_shards_last_page_has_children_in_place_of_a_next_cursor() {
        let binary = concat!(
            r#"{"next":null,"children":["v1-10003-8","v1-20003-8"],"#,
            r#""read_until_ms":9,"end_ms":null,"history_starts_ms":0}"#,
            "\n"
        );

        let page =
            decode_binary(binary.into(), Cursor::new(ShardId(3), GroupTime(9)), false).unwrap();

        let children = [10_003, 20_003].map(|id| Cursor::new(ShardId(id), GroupTime(8)));
        assert_eq!(page.children, Some(children.into()));
        assert_eq!(encode_binary(&page), binary.as_bytes());
    }
}
