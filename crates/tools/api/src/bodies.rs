//! The JSON of requests and answers, where it is not simply the server's own type.

use std::{collections::BTreeSet, num::NonZeroU64};

use bytes::Bytes;
use directory::{
    Archive, Autosplit, Directory, Layout, LogId, Member, Quota, Recovery, Redundancy,
    ReplicaState, Retention, ServerId, Signed, Site, Statements, UnsafeRecoveries,
};
use keys::{GroupTime, Schedule, SeriesSecret, WallTime};
use serde::{Deserialize, Serialize};
use types::{Refusal, Start};
use wire::{PublicKey, RootPublic, SessionId, SignedHandshakeKey};

/// The query string of a call for reports. With neither `from` nor `last`, it starts at the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportsQuery {
    /// Start at this sequence number.
    pub from: Option<u64>,
    /// Start this many before the end.
    pub last: Option<u64>,
    /// Stop before this sequence number.
    pub until: Option<u64>,
    /// The most reports in all. A page also ends at about 256 KiB.
    pub limit: Option<u32>,
    /// Leave out the reports before the first that has this date or a later one.
    pub since_ms: Option<WallTime>,
    /// Leave out the reports after the last that has an earlier date than this.
    pub until_ms: Option<WallTime>,
    /// Give only the reports that were made between those dates, whenever they were received. See [`Page::next`].
    pub made: Option<bool>,
    /// Leave out the reports that were saved after this group time. Unlike a date, that never falls along a session.
    pub saved_by: Option<GroupTime>,
}

impl ReportsQuery {
    /// `None` if it names two starts.
    pub fn start(self) -> Option<Start> {
        match (self.from, self.last) {
            (from, None) => Some(Start::From(from.unwrap_or(0))),
            (None, Some(last)) => Some(Start::Last(last)),
            (Some(_), Some(_)) => None,
        }
    }
}

impl From<Start> for ReportsQuery {
    fn from(start: Start) -> Self {
        match start {
            Start::From(from) => Self {
                from: Some(from),
                ..Self::default()
            },
            Start::Last(last) => Self {
                last: Some(last),
                ..Self::default()
            },
        }
    }
}

/// Consecutive reports of one session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// In sequence order, with no gaps.
    pub reports: Vec<Report>,
    /// How many reports the session had saved or, if the page has reached `until_ms`, the number of the first beyond it.
    /// There is another page if this one stops short of it.
    pub end: u64,
    /// Where the session's history now starts, if the reports first asked for have expired or been erased.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<u64>,
    /// Some of the reports asked for have been erased.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub erased: bool,
    /// The session may lack reports that were acknowledged. Its [`Summary`](types::Summary) says why.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub perhaps_incomplete: bool,
    /// See [`Flagged::follows_loss`](types::Flagged::follows_loss).
    #[serde(
        rename = "follows_loss_ms",
        default,
        skip_serializing_if = "Option::is_none"
    )]
    pub follows_loss: Option<WallTime>,
    /// See [`types::Page::unconfirmed_after`].
    #[serde(
        rename = "unconfirmed_after_ms",
        default,
        skip_serializing_if = "Option::is_none"
    )]
    pub unconfirmed_after: Option<WallTime>,
    /// No report was received between the dates, but some that came later were made between them, or may have been.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub perhaps_received_later: bool,
    /// If the group's clocks stepped back across `since_ms`, the number of the first report after each time that it came.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub since_came_at: Vec<u64>,
    /// With [`ReportsQuery::made`], which leaves gaps: the next page's `from`, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<u64>,
}

/// One saved report of a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its place in its session, from 0.
    pub seq: u64,
    /// The date at which its shard accepted it. Dates can step back, so do not order by it.
    #[serde(rename = "received_ms")]
    pub received: WallTime,
    /// When its vehicle says that it was made, if that is earlier.
    #[serde(rename = "made_ms", default, skip_serializing_if = "Option::is_none")]
    pub made: Option<WallTime>,
    /// The vehicle's bytes, as it sent them. In JSON they are base64.
    #[serde(with = "as_base64")]
    pub payload: Bytes,
}

impl Report {
    /// When it was made, as far as that is known. It is never after it was received.
    pub fn made_or_received(&self) -> WallTime {
        self.made.unwrap_or(self.received)
    }
}

impl From<types::Page> for Page {
    fn from(page: types::Page) -> Self {
        let convert = |it: types::Report| Report {
            seq: it.seq,
            received: it.received,
            made: it.making.earlier_ms(it.received.0).map(WallTime),
            payload: it.payload,
        };
        Self {
            reports: page.reports.into_iter().map(convert).collect(),
            end: page.end,
            kept_from: page.kept_from,
            erased: page.erased,
            perhaps_incomplete: page.perhaps_incomplete,
            follows_loss: None,
            unconfirmed_after: page.unconfirmed_after,
            perhaps_received_later: false,
            since_came_at: Vec::new(),
            next: None,
        }
    }
}

/// What a vehicle's name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vehicle {
    /// The one session that it has for life.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// If not, the group has only 48 bits of its name's hash, so it may be a vehicle of another name.
    pub registered: bool,
}

/// What the group is told of an enrolment. None of it is secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registration {
    /// What operators call the vehicle.
    pub name: String,
    /// It must be an id that the name gives.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// From now on, the only key that opens the session.
    pub public_key: PublicKey,
}

impl Registration {
    /// With the longest names, this many make a body of under 1 MiB.
    pub const MAX_IN_A_CALL: usize = 4096;
}

/// The query string of a call to register vehicles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RegisterQuery {
    /// Register nothing, and only refuse if any vehicle has one of these names.
    pub dry_run: bool,
    /// Let them have names that revoked sessions have. Only an admin may.
    pub over_revoked: bool,
    /// None can have connected yet, so refuse if an unregistered vehicle has used one of these sessions.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub provisional: bool,
}

/// The query string of a call to replace a vehicle's key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ReplaceKeyQuery {
    /// To trust a revoked key again: the `key_serial` with which the same call was refused.
    pub renew: Option<u8>,
}

/// The query string of a call to revoke a vehicle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RevokeQuery {
    /// Revoke the session even if the group knows of no vehicle that has it.
    pub unregistered: bool,
}

/// The query of a call to block a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct BlockQuery {
    /// The name is given as its session's id, under any prefix. A backup has only that.
    pub session: bool,
}

/// The query of a call to give a site a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NewRoot {
    /// A reserved prefix, which the site had before a restore. Without it, the shard gets a new one.
    pub prefix: Option<wire::Prefix>,
}

/// A [`Directory`] without its key seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicDirectory {
    /// The group's id, which is fixed when it is founded.
    pub group: u64,
    /// As 16 hex digits. A restore changes it, and a sequence number may then mean another report than it did.
    pub history: String,
    /// The one in force.
    pub root: RootPublic,
    /// Rises with each change.
    pub version: u64,
    /// Says which formats, and so which features, the group may use.
    #[serde(flatten, with = "crate::version_fields")]
    pub group_version: directory::GroupVersion,
    /// The sites, the members, and where each log is placed.
    pub layout: Layout,
    /// When keys and seeds change.
    pub schedule: Schedule,
    /// Each fresh rekey and each unsafe recovery raises it.
    pub series: u16,
    /// Of that series.
    pub handshake_key: SignedHandshakeKey,
    /// Of the key that tags that series' backups.
    pub store_certificate: keys::StoreCertificate,
    /// The root's latest statements, with their signatures.
    pub signed: Statements,
    /// `None` keeps reports for ever.
    pub retention: Option<Retention>,
    /// How much each vehicle may save.
    pub quota: Quota,
    /// Whether shards split by themselves, and for how much load.
    pub autosplit: Autosplit,
    /// What the shards of sites that are added later will revoke.
    pub blocked_names: directory::BlockedNames,
    /// `None` if all history stays on the servers' disks.
    pub archive: Option<Archive>,
    /// How history is protected against lost disks.
    pub redundancy: Redundancy,
    /// The places that no purge reaches, and that nobody has declared wiped.
    #[serde(default)]
    pub leftovers: std::collections::BTreeSet<directory::Leftover>,
    /// Whether members may have left disks before group version 3, which nobody has declared wiped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_earlier_disks: bool,
    /// The `disk_id` that each member last ran on, as far as `leftovers` knows.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub disks: std::collections::BTreeMap<directory::ServerId, u32>,
    /// The root's limits on `archive` and `retention`. There are none until an upgrade from group version 1 is finalised.
    #[serde(default)]
    pub mandate: Option<directory::Mandate>,
}

impl PublicDirectory {
    /// Whether a log may have been taken back, so that the store may have reports that no session counts.
    pub fn has_lost_a_history(&self) -> bool {
        self.signed.restoration.is_some() || self.layout.unsafe_recoveries.count > 0
    }
}

impl From<&Directory> for PublicDirectory {
    fn from(directory: &Directory) -> Self {
        Self {
            group: directory.group,
            history: format!("{:016x}", directory.history()),
            root: directory.roots().current(),
            version: directory.version,
            group_version: directory.group_version(),
            layout: directory.layout.clone(),
            schedule: directory.schedule,
            series: directory.seeds.series(),
            handshake_key: *directory.seeds.handshake_key(),
            store_certificate: *directory.seeds.handshake().store_certificate(),
            signed: directory.signed.clone(),
            retention: directory.retention,
            quota: directory.quota,
            autosplit: directory.autosplit,
            blocked_names: directory.blocked_names.clone(),
            archive: directory.archive.clone(),
            redundancy: directory.redundancy.scheme,
            leftovers: directory.leftovers(),
            has_earlier_disks: directory.has_earlier_disks(),
            disks: directory.leftover_record.disks.clone(),
            mandate: directory.mandate().cloned(),
        }
    }
}

/// The body of a call to put all saved reports in their long-term form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Compact {
    /// Chosen by the caller, at random. Calls with the same id are one compaction.
    pub id: u64,
}

/// The body of a call to erase a vehicle's reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Erase {
    /// Those with lower sequence numbers go. To erase them all, give the count in the session's summary.
    pub below: u64,
    /// Says that `below` was that count, though the vehicle may have saved more since. All that it saved in histories which
    /// have been lost then goes too. If `below` is still the count, this is taken for granted.
    #[serde(default)]
    pub all: bool,
    /// The vehicle's results and held commands go too, if their `changed_ms` is less than this. Without it, they go if
    /// they are from before these reports were first erased. It needs group version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commands_before_ms: Option<WallTime>,
    /// Says that those are the reports which were received before this date. In any other history it then means what came
    /// before that, and nothing later. It needs group version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_ms: Option<WallTime>,
}

/// Part of an operator's list of endings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedEndings {
    /// The count of unsafe recoveries, with the one that this follows.
    pub recovery: u8,
    /// None marks the end of the list.
    pub endings: Vec<crate::Ending>,
}

/// What one server has left of the shards that it once held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WipedLog {
    /// Its disk has no bytes of any shard but those below.
    pub is_wiped: bool,
    /// The logs that it holds, or has yet to delete.
    pub on_disk: Vec<directory::LogId>,
    /// The latest that it has heard of.
    pub directory_version: u64,
    /// The folder of a restore's first checkpoints, if it still has any and may not delete them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undeleted: Option<String>,
}

/// The body of a call to move every shard to a new key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rekey {
    /// Chosen by the caller, at random. Calls with the same id are one rekey.
    pub id: u64,
}

/// The body of a call to set how long reports are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retain {
    /// `None` keeps reports for ever.
    pub age_s: Option<NonZeroU64>,
}

/// The body of [`Request::UnsafeRecovery`](types::Request::UnsafeRecovery), which may lose acknowledged reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnsafeRecovery {
    /// All that there have been, this one included.
    pub unsafe_recoveries: Signed<UnsafeRecoveries>,
    /// What the new series begins with.
    pub secret: SeriesSecret,
}

/// The body of [`Request::FreshRekey`](types::Request::FreshRekey), which ends every key and ticket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FreshRekey {
    /// What the new series begins with.
    pub secret: SeriesSecret,
    /// Servers that must not be given it, in case the one that is called has not heard of their removal.
    pub removed: BTreeSet<ServerId>,
    /// What else the root has to say as the series begins: that it has taken over, or retires the one before.
    #[serde(default)]
    pub signed: Statements,
    /// What a new root's `signed` was made from, so that the server can refuse to drop anything later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub surveyed: Option<Box<Statements>>,
}

/// The body of [`Request::Recover`](types::Request::Recover), which takes a group back from a thief.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recover {
    /// What the new series begins with.
    pub secret: SeriesSecret,
    /// The root's order to take this layout.
    pub recovery: Signed<Recovery>,
    /// The members and placements to go on with.
    pub layout: Layout,
    /// Those to go on with.
    pub blocked_names: directory::BlockedNames,
    /// One that an unsafe recovery is going to need. It is kept paused, since it may be a thief's.
    pub archive: Option<directory::Archive>,
    /// One that allows those stores, if the present one does not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mandate: Option<directory::Signed<directory::Mandate>>,
    /// The only removals that it may undo.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reinstated: Option<BTreeSet<ServerId>>,
    /// Every server that its survey heard of, so that it drops none that was added since. It needs group version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub surveyed: Option<BTreeSet<ServerId>>,
}

impl From<Recover> for types::Request {
    fn from(body: Recover) -> Self {
        Self::Recover {
            secret: body.secret.into(),
            recovery: body.recovery,
            layout: body.layout.into(),
            blocked_names: body.blocked_names,
            archive: body.archive.map(Box::new),
            mandate: body.mandate.map(Box::new),
            reinstated: body.reinstated,
            surveyed: body.surveyed,
        }
    }
}

/// What one server holds, whatever its directory says that it should.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replicas {
    /// The server that answered.
    pub server: ServerId,
    /// One for each log that it has a replica of.
    pub replicas: Vec<ReplicaState>,
    /// When its disk has taken entries.
    pub disk: directory::DiskPast,
}

/// The body of a call to add a server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewServer {
    /// Its name, site and addresses.
    pub member: Member,
    /// Describes the member's site, if it is a new one.
    pub site: Option<Site>,
}

/// How far a command has got. Every command is safe to repeat until it is done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub struct Progress {
    /// The logs that have yet to carry it out.
    pub waiting_for: Vec<LogId>,
}

impl Progress {
    /// Whether every log has carried it out.
    pub fn is_done(&self) -> bool {
        self.waiting_for.is_empty()
    }
}

/// The body of any answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// What went wrong and what to do, for people.
    pub error: String,
    /// The same for programs, if it was the group that refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<Refusal>,
    /// For a gateway's batch: what has become of each part.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<crate::gateway::Outcome>,
}

/// For what goes into URLs, or has too many bits for JavaScript's numbers.
pub(crate) mod as_text {
    use std::{fmt::Display, str::FromStr};

    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(
        value: &impl Display,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, T: FromStr<Err: Display>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}

pub(crate) mod as_base64 {
    use base64::{Engine, display::Base64Display, engine::general_purpose::STANDARD};
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&Base64Display::new(bytes, &STANDARD))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        STANDARD
            .decode(String::deserialize(deserializer)?)
            .map(Bytes::from)
            .map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_keeps_the_json_that_readers_rely_on() {
        let json = r#"{"seq":3,"received_ms":1800000000000,"payload":"/wBoaQ=="}"#;
        let report = Report {
            made: None,
            seq: 3,
            received: WallTime(1_800_000_000_000),
            payload: b"\xff\0hi"[..].into(),
        };
        assert_eq!(serde_json::to_string(&report).unwrap(), json);
        assert_eq!(serde_json::from_str::<Report>(json).unwrap(), report);
    }
}
