//! `vehicles`: lists the fleet, and where each vehicle has got to.

use std::{
    io::{self, Write},
    sync::{
        Mutex,
        mpsc::{self, SyncSender},
    },
    thread,
    time::{Duration, SystemTime},
};

use api::{
    Missing, RollCall, WallTime,
    vehicles::{ListedVehicle, VehicleCursorText, VehiclesQuery},
};
use authority::Paths;
use directory::{Layout, LogId};

use crate::{
    group::{Group, Target},
    text::count,
    times,
    vehicle_status::excerpt,
};

/// Shards that are read at once. Each reader has one page under way, and one waiting to be printed.
const READERS: usize = 32;

/// A report that was older than this when it came is shown with its date.
const STALE_MS: u64 = 60_000;

/// List every vehicle that has been registered or has connected, in no particular order
///
/// Each line counts every report that its vehicle had acknowledged before the command began. If some latest
/// reports cannot be read just now, their vehicles are still listed, and the command then fails.
#[derive(clap::Args)]
pub struct Vehicles {
    /// Give each one's latest report too
    // It gave the latest reports of 2 million vehicles in 2.6 to 3.8 s, in place of a query for each. Off by default,
    // since the list alone took 1.0 s, and this printed 685 MB. Turn it on to see where the whole fleet is. See
    // journal/latest-reports.md.
    #[arg(long)]
    latest: bool,
    /// The same, but the report that was made last, for a map. It differs while an urgent report is ahead of a backlog
    #[arg(long, conflicts_with = "latest")]
    newest: bool,
    /// List only those whose reports are perhaps incomplete, because of an alarm
    // It saves filtering the whole fleet's list, which is still read. Off by default, since it leaves vehicles out. Turn
    // it on when `status` tells of alarms. See journal/vehicles-raise-alarms.md.
    #[arg(long)]
    flagged: bool,
    /// List only those that have saved nothing for this long, like 15min. It leaves out the revoked, and those that never have
    // It saves filtering the whole fleet's list, which is still read. Off by default, since it leaves vehicles out. Turn
    // it on when WrenfieldVehiclesFallenSilent fires. See journal/seeing-the-fleet.md.
    #[arg(long, value_name = "SPAN", value_parser = silence)]
    silent: Option<Duration>,
    /// Succeed without the shards that an unsafe recovery has given up
    // It lets scripts list what is left of the fleet. Off by default, since nobody knows which vehicles the list then lacks.
    // Turn it on once those have been enrolled again. See journal/bug-812-a-given-up-shard-failed-every-list.md.
    #[arg(long)]
    without_given_up: bool,
    /// Print lines of {name, session, reports, last_heard_ms, connected, revoked}. --latest adds `latest`:
    /// {seq, received_ms, made_ms (if earlier), payload (base64)}, or `missing`: expired, erased, lost, unavailable or withheld.
    /// --newest adds `newest` or `newest_missing` as well. A flagged vehicle
    /// has `perhaps_incomplete`, and `alarm`: {found, acknowledged, raised_ms}. One that has saved nothing since a blackout
    /// has `unconfirmed_after_ms`
    // It gives output that a program can parse. The gain was not measured. Off by default, since people read the plain
    // form more easily. Turn it on in scripts. See journal/latest-reports.md.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

fn silence(text: &str) -> anyhow::Result<Duration> {
    let span = times::span(text)
        .map_err(|why| anyhow::anyhow!("{why}; give a span, like 15min or 2days"))?;
    anyhow::ensure!(span.as_secs() > 0, "give a second or more, like 15min");
    Ok(span)
}

/// A page as it is to be printed, and how many of its latest reports could not be read.
type Lines = anyhow::Result<(Vec<u8>, usize)>;

impl Vehicles {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        // A page may be old by the time that it is printed, so silence is reckoned up to the start.
        let began = times::now();
        let mut group = self.target.connect(paths)?;
        let layout = group.ask(api::Client::directory)?.layout;
        let mut first = group.ask(|server| server.vehicles(VehiclesQuery::default()))?;
        let log_of = |it: &VehicleCursorText| LogId::Shard(it.0.shard);
        let given_up = first
            .next
            .extract_if(.., |it| layout.has_given_up(log_of(it)));
        let given_up = Vec::from_iter(given_up.map(|it| log_of(&it)));
        let (mut out, mut unavailable) = (io::stdout().lock(), 0);
        if !self.json {
            let last = match (self.latest, self.newest) {
                (true, _) => "LATEST",
                (_, true) => "NEWEST",
                _ => "",
            };
            out.write_all(
                row(["NAME", "SESSION", "STATE", "REPORTS", "LAST HEARD", last]).as_bytes(),
            )?;
        }
        let (this, layout, unread) = (&self, &layout, &Mutex::new(first.next));
        thread::scope(|scope| {
            let (sender, pages) = mpsc::sync_channel(0);
            for _ in 0..READERS {
                let (group, sender) = (group.clone(), sender.clone());
                scope.spawn(move || {
                    let take = || unread.lock().expect("no holder panics").pop();
                    std::iter::from_fn(take)
                        .try_for_each(|cursor| this.read(cursor, began, &group, layout, &sender))
                });
            }
            drop(sender);
            for page in pages {
                let (lines, unread) = page?;
                out.write_all(&lines)?;
                unavailable += unread;
            }
            anyhow::Ok(())
        })?;
        anyhow::ensure!(
            unavailable == 0,
            "the latest report of {} could not be read; try again, and see `wrenfield status` if this lasts",
            count(unavailable, "vehicle")
        );
        anyhow::ensure!(
            given_up.is_empty() || self.without_given_up,
            "all are listed but the vehicles of {}, which an unsafe recovery has given up; once they are enrolled again, give --without-given-up",
            crate::text::logs(&given_up)
        );
        Ok(())
    }

    /// Follows `cursor` to the end of its shard, or of all that have split from it. `None` if the command is over.
    fn read(
        &self,
        cursor: VehicleCursorText,
        began: WallTime,
        group: &Group,
        layout: &Layout,
        out: &SyncSender<Lines>,
    ) -> Option<()> {
        let mut group = group.near(LogId::Shard(cursor.0.shard), layout);
        let mut cursors = vec![cursor];
        while let Some(cursor) = cursors.pop() {
            let query = VehiclesQuery {
                cursor: Some(cursor),
                latest: self.latest || self.newest,
                ..Default::default()
            };
            let fetch = |server: &api::Client| server.patient().vehicles(query);
            // Asking the group costs a second call, to check on the server first.
            let page = fetch(&group.last_to_answer()).or_else(|_| group.ask(fetch));
            let lines = page.and_then(|mut page| {
                cursors.extend(page.next);
                page.vehicles.retain(|it| self.wants(it, began));
                for vehicle in page.vehicles.iter_mut().filter(|_| self.newest) {
                    if vehicle.newest.is_none() && vehicle.newest_missing.is_none() {
                        (vehicle.newest, vehicle.newest_missing) =
                            (vehicle.latest.clone(), vehicle.missing);
                    }
                }
                self.lines(&page.vehicles)
            });
            out.send(lines).ok()?;
        }
        Some(())
    }

    fn wants(&self, vehicle: &ListedVehicle, now: WallTime) -> bool {
        let heard = vehicle.last_heard_ms.filter(|_| !vehicle.revoked);
        let is_silent_for = |span| heard.is_some_and(|it| RollCall::silence(it, now) >= span);
        (vehicle.perhaps_incomplete || !self.flagged) && self.silent.is_none_or(is_silent_for)
    }

    fn lines(&self, vehicles: &[ListedVehicle]) -> Lines {
        let mut lines = Vec::new();
        for vehicle in vehicles {
            match self.json {
                true => {
                    serde_json::to_writer(&mut lines, vehicle)?;
                    lines.push(b'\n');
                }
                false => lines.extend(for_people(vehicle, self.newest).as_bytes()),
            }
        }
        let is_unread = |it: &&ListedVehicle| {
            it.missing == Some(Missing::Unavailable)
                || self.newest && it.newest_missing == Some(Missing::Unavailable)
        };
        Ok((lines, vehicles.iter().filter(is_unread).count()))
    }
}

fn for_people(vehicle: &ListedVehicle, wants_newest: bool) -> String {
    let state = match (vehicle.revoked, vehicle.connected) {
        (true, _) => "revoked",
        (false, true) => "in service",
        (false, false) => "never connected",
    };
    let text = |date: api::WallTime| {
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(date.0))
            .to_string()
    };
    let heard = vehicle.last_heard_ms.map_or("-".into(), text);
    let shown = if wants_newest {
        (&vehicle.newest, vehicle.newest_missing)
    } else {
        (&vehicle.latest, vehicle.missing)
    };
    let latest = match shown {
        (Some(report), _) => match report.made.filter(|it| it.0 + STALE_MS < report.received.0) {
            Some(made) => format!("(made {}) {}", text(made), excerpt(report)),
            None => excerpt(report),
        },
        (None, Some(why)) => format!("({why:?})").to_lowercase(),
        (None, None) => String::new(),
    };
    let latest = match (vehicle.perhaps_incomplete, vehicle.unconfirmed_after_ms) {
        (true, _) => format!("(perhaps incomplete) {latest}"),
        (false, Some(_)) => format!("(unheard since a blackout) {latest}"),
        (false, None) => latest,
    };
    let name = vehicle.name.as_ref().map_or("-", |it| it.as_str());
    row([
        name,
        &vehicle.session.to_string(),
        state,
        &vehicle.reports.to_string(),
        &heard,
        &latest,
    ])
}

/// Rows are printed as they come, so the columns cannot be fitted to them.
fn row([name, session, state, reports, heard, latest]: [&str; 6]) -> String {
    let row = format!("{name:20}  {session:16}  {state:15}  {reports:>9}  {heard:20}  {latest}");
    row.trim_end().to_owned() + "\n"
}
