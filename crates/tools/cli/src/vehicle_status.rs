//! All that the group knows of one vehicle. It is also the form of `vehicle --json`.

use api::{Client, Dropped, Report, Start, Summary, WallTime};
use authority::{Name, Paths};
use directory::{Layout, ServerId};
use serde::Serialize;
use wire::SessionId;

use crate::{escape, group::Group, silence, text, times};

/// Enough of a report to recognise it by.
const PAYLOAD_BYTES_SHOWN: usize = 64;

#[derive(Serialize)]
pub struct VehicleStatus {
    name: String,
    #[serde(serialize_with = "in_hex")]
    session: SessionId,
    /// `None` if only the files here know of it.
    summary: Option<Summary>,
    /// The newest that are kept, oldest first.
    pub reports: Vec<Report>,
    /// Why `reports` is empty, if they could not be read.
    pub unreadable: Option<String>,
    /// Those in its mailbox, oldest first. Empty too if this caller may not see them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    commands: Vec<api::commands::CommandStatus>,
    #[serde(skip)]
    layout: Layout,
    #[serde(skip)]
    date: Option<WallTime>,
}

impl VehicleStatus {
    pub fn gather(
        group: &mut Group,
        paths: &Paths,
        name: &Name,
        reports: u64,
    ) -> anyhow::Result<Self> {
        let session = group.find_session(paths, name)?;
        let summary = group.ask(|server| server.summary(session))?;
        // The shard has just answered, so what fails now is most likely its history. The rest is still worth having.
        let reports = group.ask(
            |server| match server.reports(session, Start::Last(reports)) {
                Err(error @ (api::Error::Unreachable { .. } | api::Error::Distrusted { .. })) => {
                    Err(error)
                }
                answer => Ok(answer),
            },
        )?;
        let (layout, date) = match group.scope().is_partial() {
            true => (group.ask(Client::directory)?.layout, Some(times::now())),
            false => group.ask(Client::status).map(|it| (it.layout, it.date))?,
        };
        let commands = group.ask(|server| match server.mailbox(session) {
            // These credentials are limited.
            Err(error) if !error.is_transient() => Ok(Vec::new()),
            answer => Ok(answer?.commands),
        })?;
        Ok(Self {
            commands,
            name: summary
                .as_ref()
                .and_then(|it| it.name.as_ref())
                .unwrap_or(name)
                .to_string(),
            session,
            summary,
            unreadable: reports.as_ref().err().map(ToString::to_string),
            reports: reports.unwrap_or_default(),
            layout,
            date,
        })
    }

    /// For people: each line with its heading.
    pub fn lines(&self) -> Vec<(&'static str, String)> {
        let Self { name, session, .. } = self;
        let mut lines = vec![(
            "vehicle",
            format!(
                "{name}: session {session}, in shard {}",
                (self.layout.shard_of(*session)).unwrap_or(session.prefix().root())
            ),
        )];
        let Some(summary) = self
            .summary
            .as_ref()
            .filter(|it| it.connected || it.revoked)
        else {
            lines.push(("state", self.why_it_has_not_connected().into()));
            lines.extend(self.summary.iter().flat_map(|it| self.about_contact(it)));
            lines.extend(self.about_commands());
            return lines;
        };
        let state = if summary.revoked {
            "REVOKED"
        } else {
            "in service"
        };
        lines.push((
            "state",
            format!(
                "{state}, with {} saved",
                text::count(summary.reports, "report")
            ),
        ));
        if summary.perhaps_incomplete {
            lines.push(("alarm", self.about_alarm(summary.alarm)));
        }
        lines.extend(
            summary
                .unconfirmed_after
                .map(|it| ("blackout", crate::readers::describe_a_blackout(it))),
        );
        if summary.erased > 0 {
            let reports = text::count(summary.erased, "report");
            lines.push(("erased", format!("its first {reports}")));
        }
        if summary.supports != 0 {
            lines.push(("supports", format!("{:#06x}", summary.supports)));
        }
        if let Some((heard, via)) = summary.last_heard {
            // The report's own time is to the millisecond.
            let at = self.reports.last().map_or(heard, |report| report.received);
            lines.push(("last heard", self.when_and_where(at, via)));
            let why = self.date.and_then(|now| silence::explain(summary, at, now));
            lines.extend(why.map(|it| ("silent", it.into())));
        }
        lines.extend(
            self.reports
                .last()
                .map(|it| ("last report", format!("{}: {}", it.seq, excerpt(it)))),
        );
        lines.extend(
            self.unreadable
                .iter()
                .map(|why| ("last report", format!("cannot be read: {why}"))),
        );
        lines.extend(self.about_contact(summary));
        lines.extend(self.about_commands());
        lines
    }

    /// A leader forgets welcomes, so to know of none rules nothing out.
    fn why_it_has_not_connected(&self) -> &'static str {
        match &self.summary {
            Some(it) if it.has_a_gateway => {
                "has never connected; its gateway has yet to write for it"
            }
            Some(it) if it.last_welcome.is_some() => {
                "has never connected, though its hello was accepted, so its credentials and its address are right. Is \
                 something dropping the group's replies?"
            }
            None => {
                "has never connected, and is not registered. If it was enrolled offline, the group does not serve it \
                 until you run `wrenfield register`, unless `enroll` was given --only-ledger"
            }
            Some(_) => {
                "has never connected, and no hello of it is known to have been accepted. It may be switched off, or \
                 have a wrong address, wrong credentials or a blocked path"
            }
        }
    }

    fn about_contact(&self, summary: &Summary) -> Vec<(&'static str, String)> {
        let keys = (summary.key_replacements > 0).then(|| {
            let is_many = summary.key_replacements >= Summary::MANY_KEY_REPLACEMENTS;
            let count = summary.key_replacements.min(Summary::MANY_KEY_REPLACEMENTS);
            let at_least = if is_many { "at least " } else { "" };
            format!("replaced {at_least}{}", text::count(count, "time"))
        });
        let gateway = (summary.has_a_gateway)
            .then(|| "one writes for it, and must fetch its commands".into());
        let welcome = (summary.last_welcome).map(|(at, via)| self.when_and_where(at, via));
        let [repeat, poll] = [true, false].map(|is_repeat| {
            let idle = summary
                .last_idle_packet
                .filter(|it| it.is_repeat == is_repeat)?;
            Some(self.when_and_where(idle.at, idle.via))
        });
        let refusal = summary.last_refusal.map_or("none known".into(), |it| {
            let when = self.when_and_where(it.at, it.via);
            format!("{when}: {}", explain(it.why, summary))
        });
        known([
            ("gateway", gateway),
            ("key", keys),
            ("last welcome", welcome),
            ("last repeat", repeat),
            ("last poll", poll),
            ("last refusal", Some(refusal)),
        ])
    }

    fn about_commands(&self) -> Vec<(&'static str, String)> {
        let (pending, ended): (Vec<_>, _) =
            self.commands.iter().partition(|it| it.state.is_pending());
        let about = |it: &api::commands::CommandStatus| {
            let state = crate::commands::command::describe(it);
            format!("{}, {} ago: {state}", it.id, self.since(it.changed_ms))
        };
        let next = (pending.first())
            .map(|it| format!("{} pending; the first is {}", pending.len(), about(it)));
        let last = ended.into_iter().max_by_key(|it| it.changed_ms).map(about);
        known([("commands", next), ("last command", last)])
    }

    fn about_alarm(&self, alarm: Option<api::Alarm>) -> String {
        let Some(alarm) = alarm else {
            return "its reports are perhaps incomplete, as its shard has had more alarms than it can list. See \
                    `wrenfield status`"
                .into();
        };
        let others = if alarm.found == alarm.acknowledged {
            ", but not the same ones"
        } else {
            ""
        };
        format!(
            "its reports are perhaps incomplete. {} ago it said that the group had acknowledged {}, and the group had \
             {}{others}. See `wrenfield status`, and then run `wrenfield clear-alarm {}`",
            self.since(alarm.raised),
            text::count(alarm.acknowledged, "report"),
            text::number(alarm.found),
            self.name
        )
    }

    fn since(&self, at: WallTime) -> String {
        self.date
            .map_or("some time".into(), |now| text::span(now.since(at)))
    }

    fn when_and_where(&self, at: WallTime, via: ServerId) -> String {
        let layout = &self.layout;
        let ago = self.since(at);
        let site = layout
            .members
            .get(&via)
            .and_then(|member| layout.sites.get(&member.site));
        let site = site
            .map(|site| format!(" in site {}", site.name))
            .unwrap_or_default();
        format!("{ago} ago, through server {via}{site}")
    }
}

fn known<const N: usize>(lines: [(&str, Option<String>); N]) -> Vec<(&str, String)> {
    (lines.into_iter())
        .filter_map(|(heading, text)| Some((heading, text?)))
        .collect()
}

pub fn excerpt(Report { payload, .. }: &Report) -> String {
    let shown = escape::text(&payload[..payload.len().min(PAYLOAD_BYTES_SHOWN)]);
    shown
        + if payload.len() > PAYLOAD_BYTES_SHOWN {
            "..."
        } else {
            ""
        }
}

fn explain(why: Dropped, summary: &Summary) -> &'static str {
    match why {
        Dropped::Revoked if summary.revoked => "it has been revoked",
        Dropped::Revoked if summary.key_replacements > 0 => {
            "it came under a key that has been replaced. Is the old tracker still sending?"
        }
        Dropped::Revoked => "it came under another key than the one that is registered",
        Dropped::Expired => {
            "its ticket had expired. It should handshake, unless that was somebody's replay"
        }
        Dropped::Stale => "its key had been replaced, and it was told which to use",
        Dropped::Superseded => {
            "a later handshake had replaced its key. Are two devices using its credentials?"
        }
        Dropped::DiskFull => "its shard's disks are nearly full. See `wrenfield status`",
        Dropped::Gap => "an earlier report had not arrived. Is its link losing packets?",
        Dropped::OverQuota => {
            "it was over its quota, and was told when to retry. See `wrenfield quota`"
        }
        _ => "its shard was overloaded, and told it to try again",
    }
}

fn in_hex<S: serde::Serializer>(session: &SessionId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(session)
}
