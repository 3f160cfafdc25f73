//! The overview as a page of text: the assessment first, and what to do last, where the eye ends up.

use std::{collections::BTreeSet, time::Duration};

use api::Health;
use directory::{LogId, Region};
use health::{Condition, Role};
use serde::Serialize;

use super::{Log, Overview, Router, Server, disks::Disk};
use crate::text::{self, count, number};

/// A longer table shows only its troubled rows, unless all are asked for.
const LONGEST_TABLE: usize = 32;

impl Overview {
    pub fn render(&self, all_rows: bool) -> String {
        let servers = self
            .servers
            .iter()
            .map(|it| (it.health != Some(Health::Healthy), it.row()));
        let server_headings = [
            ">SERVER",
            "NAME",
            "STATE",
            "VERSION",
            ">PID",
            ">LEADS",
            ">HOLDS",
            ">FREE",
            ">LASTS",
            ">SAVED",
            ">HANDSHAKES",
            "REFUSED",
        ];
        let logs = self
            .logs()
            .map(|it| (it.condition != Condition::Healthy, it.row()));
        let log_headings = [
            ">SHARD",
            "HOME",
            "STATE",
            ">LEADER",
            "COPIES",
            "EPOCH",
            ">SESSIONS",
            ">REPORTS",
        ];
        let parts = [
            self.headlines()
                .iter()
                .map(|(heading, text)| format!("{heading:8} {text}\n"))
                .collect(),
            abridged("servers", server_headings, servers.collect(), all_rows),
            abridged("logs", log_headings, logs.collect(), all_rows),
            self.advice
                .iter()
                .map(|advice| format!("* {advice}\n"))
                .collect(),
            self.host_notes
                .iter()
                .map(|note| format!("note: {note}\n"))
                .collect(),
        ];
        parts
            .into_iter()
            .filter(|part| !part.is_empty())
            .collect::<Vec<_>>()
            .join("\n")
    }

    /// Each with its heading. The first's is the group's condition.
    pub fn headlines(&self) -> Vec<(String, String)> {
        let up = self
            .servers
            .iter()
            .filter(|server| server.health.is_some())
            .count();
        let sites: BTreeSet<_> = self.servers.iter().map(|server| &server.site).collect();
        let with_role = |role| self.shards.iter().filter(move |shard| shard.role == role);
        let working = with_role(Role::Open)
            .filter(|shard| shard.condition != Condition::Stalled)
            .count();
        let total = |field: fn(&Log) -> u64| self.shards.iter().map(field).sum::<u64>();
        let epochs: BTreeSet<_> = self.shards.iter().filter_map(|shard| shard.epoch).collect();
        let epochs = match epochs.first().zip(epochs.last()) {
            None => "unknown".into(),
            Some((oldest, newest)) if oldest == newest => oldest.to_string(),
            Some((oldest, newest)) => format!("{oldest} to {newest}"),
        };
        let keys_last = self
            .keys_last_s
            .map(|left| text::span(Duration::from_secs(left)));
        let keys_last = keys_last
            .map(|left| format!("; enough in hand for {left}"))
            .unwrap_or_default();
        let [servers, sites, shards] = [
            (self.servers.len(), "server"),
            (sites.len(), "site"),
            (with_role(Role::Open).count(), "shard"),
        ]
        .map(|(how_many, noun)| count(how_many, noun));
        let reports = count(total(|shard| shard.reports), "report");
        let sessions = count(total(|shard| shard.sessions), "session");
        let closed = match with_role(Role::Closed).count() {
            0 => String::new(),
            closed => format!(", and {closed} more closed by splits"),
        };
        let mut lines = vec![(
            word(self.condition),
            format!("{up} of {servers} up in {sites}; {working} of {shards} acknowledging{closed}"),
        )];
        lines.extend(self.claim_lines());
        lines.push((
            "saved".into(),
            format!("{reports}; the group knows {sessions}, with or without reports"),
        ));
        lines.extend(
            self.lost_lines()
                .into_iter()
                .map(|line| ("lost".into(), line)),
        );
        lines.extend(
            self.turned_away_line()
                .map(|line| ("refusing".into(), line)),
        );
        lines.push(("keys".into(), format!("epoch {epochs}{keys_last}")));
        lines.extend(self.regions_line().map(|line| ("regions".into(), line)));
        lines.push(("survives".into(), self.survival.summary()));
        lines.extend(self.addresses.iter().map(|it| ("paths".into(), it.line())));
        lines.extend(self.versions_line().map(|line| ("versions".into(), line)));
        lines.extend(self.disks_line().map(|line| ("disks".into(), line)));
        lines.extend(self.archive_line().map(|line| ("archive".into(), line)));
        lines.extend(
            self.router
                .as_ref()
                .map(|router| ("router".into(), router.line())),
        );
        lines
    }

    fn turned_away_line(&self) -> Option<String> {
        let describe = |it: &api::TurnedAway| {
            let why = match it.why {
                api::Dropped::Revoked => "revoked",
                api::Dropped::Superseded => "under an old key",
                _ => "over its quota",
            };
            format!("{} ({why})", text::vehicle(it.session, &it.name))
        };
        let vehicles = self.shards.iter().flat_map(|shard| &shard.turned_away);
        Some(text::list(vehicles.map(describe))).filter(|list| !list.is_empty())
    }

    /// Only if some site names one.
    fn regions_line(&self) -> Option<String> {
        let regions = BTreeSet::from_iter(self.servers.iter().map(|server| &server.region));
        let describe = |region: &&Region| {
            let servers = self.servers.iter().filter(|it| it.region == **region);
            let sites = BTreeSet::from_iter(servers.clone().map(|it| &it.site));
            let open = self.shards.iter().filter(|it| it.role == Role::Open);
            let shards = open.filter(|it| it.region.as_ref() == Some(region));
            format!(
                "{} has {} in {}, and {}",
                region
                    .0
                    .as_deref()
                    .unwrap_or("the unnamed one")
                    .escape_debug(),
                count(servers.count(), "server"),
                count(sites.len(), "site"),
                count(shards.count(), "shard")
            )
        };
        let has_names = regions.iter().any(|region| region.0.is_some());
        has_names.then(|| Vec::from_iter(regions.iter().map(describe)).join("; "))
    }

    /// Only while they differ, since a large group's table leaves the healthy servers out.
    fn versions_line(&self) -> Option<String> {
        let versions = BTreeSet::from_iter(self.servers.iter().flat_map(|server| &server.version));
        let describe = |version: &&String| {
            let running = self
                .servers
                .iter()
                .filter(|server| server.version.as_ref() == Some(version));
            format!(
                "{version} on {}",
                text::servers(&Vec::from_iter(running.map(|server| server.id)))
            )
        };
        (versions.len() > 1).then(|| Vec::from_iter(versions.iter().map(describe)).join("; "))
    }
}

impl Router {
    fn line(&self) -> String {
        let Some(status) = &self.status else {
            return "down".into();
        };
        let flaps = count(status.shifts.len(), "flap");
        format!(
            "{} leads to {}; {flaps} in force",
            status.address,
            count(self.announced().len(), "server")
        )
    }
}

impl Server {
    fn row(&self) -> [String; 12] {
        let state = match self.health {
            None if self.revoked => "revoked".into(),
            None if self.complaint.is_some() => "out".into(),
            None => "down".into(),
            Some(health) => word(health),
        };
        let counters = self.counters.as_ref().map(|counters| &counters.server);
        let dropped = counters.iter().flat_map(|counters| &counters.dropped);
        let dropped: Vec<_> = dropped
            .map(|(reason, &times)| format!("{} {}", number(times), word(reason)))
            .collect();
        [
            self.id.to_string(),
            self.name.clone(),
            state,
            or_dash(self.version.as_ref()),
            or_dash(self.pid),
            self.leads.to_string(),
            self.holds.to_string(),
            or_dash(self.disk.as_ref().map(|disk| text::bytes(disk.free_bytes))),
            or_dash(self.disk.as_ref().and_then(Disk::lasts).map(text::span)),
            or_dash(counters.map(|counters| number(counters.reports_saved))),
            or_dash(counters.map(|counters| number(counters.handshakes))),
            dropped.join(", "),
        ]
    }
}

impl Log {
    fn row(&self) -> [String; 8] {
        let is_missed = |voter| self.lagging.contains(voter) || self.waiting_for.contains(voter);
        let voters = self.voters.iter().map(|it| {
            if is_missed(it) {
                format!("({it})")
            } else {
                it.to_string()
            }
        });
        let copies: Vec<_> = voters
            .chain(self.learners.iter().map(|learner| format!("+{learner}")))
            .collect();
        let (name, totals) = match self.id {
            LogId::Control => ("control".into(), None),
            LogId::Shard(shard) => (
                shard.to_string(),
                self.leader.map(|_| (self.sessions, self.reports)),
            ),
        };
        let state = match self.role {
            Role::Control | Role::Open => word(self.condition),
            role => format!("{}, {}", word(role), word(self.condition)),
        };
        [
            name,
            self.home.clone(),
            state,
            or_dash(self.leader),
            copies.join(" "),
            or_dash(self.epoch),
            or_dash(totals.map(|(sessions, _)| number(sessions))),
            or_dash(totals.map(|(_, reports)| number(reports))),
        ]
    }
}

/// Each row comes with whether it is troubled.
fn abridged<const N: usize>(
    plural: &str,
    headings: [&str; N],
    rows: Vec<(bool, [String; N])>,
    all: bool,
) -> String {
    let (total, keep_all) = (rows.len(), all || rows.len() <= LONGEST_TABLE);
    let kept: Vec<_> = rows
        .into_iter()
        .filter(|(troubled, _)| keep_all || *troubled)
        .map(|(_, row)| row)
        .collect();
    match total - kept.len() {
        0 => text::table(headings, &kept),
        _ if kept.is_empty() => format!("all {total} {plural} are healthy; --all lists them\n"),
        healthy => {
            text::table(headings, &kept) + &format!("({healthy} healthy ones; --all lists them)\n")
        }
    }
}

/// An enum's name as `--json` gives it, so that both forms use the same words.
fn word(variant: impl Serialize) -> String {
    let json = serde_json::to_value(variant).unwrap_or_default();
    json.as_str().unwrap_or_default().replace('_', " ")
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
