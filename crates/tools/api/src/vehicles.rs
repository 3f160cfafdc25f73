//! The bodies of the list of vehicles.

use keys::WallTime;
use serde::{Deserialize, Serialize};
use types::{LatestReport, Missing, Name, VehicleCursor};
use wire::SessionId;

use crate::{Report, bodies::as_text};

/// The query string of a call for a page of the list.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VehiclesQuery {
    /// With none, the page is empty and names a cursor for each shard.
    pub cursor: Option<VehicleCursorText>,
    /// Whether to give each vehicle's latest report.
    #[serde(default)]
    pub latest: bool,
    /// Leaves out the shards that have been given up, whose pages are refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_given_up: bool,
}

/// A cursor as JSON has it: one string, which readers need not look inside.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VehicleCursorText(#[serde(with = "as_text")] pub VehicleCursor);

/// Some of one shard's vehicles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VehiclePage {
    /// In order of session. It may be empty with more to come.
    pub vehicles: Vec<ListedVehicle>,
    /// Go on from each of these, in parallel if you like.
    pub next: Vec<VehicleCursorText>,
}

/// A vehicle that has been registered or has connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedVehicle {
    /// `None` if it has never been registered.
    pub name: Option<Name>,
    /// The one session that it has for life.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// How many it has saved, counting any that are no longer kept.
    pub reports: u64,
    /// When its last report came, to the second.
    pub last_heard_ms: Option<WallTime>,
    /// Whether any packet of it has been accepted.
    pub connected: bool,
    /// An operator has revoked it, and has not given it a new key since.
    pub revoked: bool,
    /// As [`Summary`](types::Summary) has it, if there have been any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_replacements: Option<u8>,
    /// The session may lack reports that were acknowledged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub perhaps_incomplete: bool,
    /// What its vehicle has said of those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alarm: Option<types::Alarm>,
    /// See [`types::Page::unconfirmed_after`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unconfirmed_after_ms: Option<WallTime>,
    /// The last of its `reports`, if that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub latest: Option<Report>,
    /// Why that is not given, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing: Option<Missing>,
    /// An urgent report that was made after `latest`, and has overtaken it. If there is none, `latest` is the newest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub newest: Option<Report>,
    /// Why that is not given, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub newest_missing: Option<Missing>,
}

impl From<types::VehiclePage> for VehiclePage {
    fn from(page: types::VehiclePage) -> Self {
        Self {
            vehicles: page.vehicles.into_iter().map(Into::into).collect(),
            next: page.next.into_iter().map(VehicleCursorText).collect(),
        }
    }
}

impl From<types::ListedVehicle> for ListedVehicle {
    fn from(
        types::ListedVehicle {
            session,
            summary,
            latest,
            newest,
        }: types::ListedVehicle,
    ) -> Self {
        let last = latest.as_ref().and_then(|it| it.as_ref().ok());
        let made_ms = |it: &LatestReport| it.making.made_ms(it.received.0);
        // A vehicle whose clock or numbers have gone back may point at an old report.
        let is_sure = last.is_some_and(|it| it.making.is_sure());
        let is_newer = |it: &LatestReport| {
            is_sure || Some(made_ms(it) + LatestReport::MAX_ERROR_MS) >= last.map(made_ms)
        };
        let newest = newest.filter(|it| it.as_ref().map_or(true, is_newer));
        let places_back = last.map_or(0, |it| it.making.places_back());
        let report = |it: LatestReport, places_back: u32| Report {
            seq: summary.reports.saturating_sub(1 + u64::from(places_back)),
            received: it.received,
            made: it.making.earlier_ms(it.received.0).map(WallTime),
            payload: it.payload,
        };
        Self {
            name: summary.name,
            session,
            reports: summary.reports,
            last_heard_ms: summary.last_heard.map(|(date, _)| date),
            connected: summary.connected,
            revoked: summary.revoked,
            key_replacements: Some(summary.key_replacements).filter(|it| *it > 0),
            perhaps_incomplete: summary.perhaps_incomplete,
            alarm: summary.alarm,
            unconfirmed_after_ms: summary.unconfirmed_after,
            missing: latest.as_ref().and_then(|it| it.as_ref().err().copied()),
            latest: latest.and_then(Result::ok).map(|it| report(it, 0)),
            newest_missing: newest.as_ref().and_then(|it| it.as_ref().err().copied()),
            newest: newest
                .and_then(Result::ok)
                .map(|it| report(it, places_back)),
        }
    }
}
