//! Plays the events against the group in thought, to learn which servers each run means and to refuse a
//! file that asks more than the system promises to survive.
//!
//! Targets depend only on the file, so they are all known before the run starts. That is what lets a
//! driver copy a disk now for a `random:1` that is drawn later.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{Action, Disk, Error, Event, ServerName, Servers, Workload, servers::Selector};

/// How long an operator takes to remove a server that was stopped for good.
pub(crate) const REMOVAL_DELAY: Duration = Duration::from_secs(10);

/// One occurrence of an event.
#[derive(Clone, Debug, PartialEq)]
pub struct Run {
    /// An index into [`Workload::events`].
    pub event: usize,
    pub repeat: u32,
    pub at: Duration,
    /// By site and then number. For `add`, the new server.
    pub servers: Vec<ServerName>,
    /// A partition's other side.
    pub peers: Vec<ServerName>,
}

const MAX_LOST_DISKS: usize = 2;
const REPAIR_TIME: Duration = Duration::from_secs(90);
const MIN_MEMBERS: usize = 5;
const MEMBERS_COUNTED_PER_SITE: usize = 2;

/// Every run of every event, in the order in which they start.
pub(crate) fn resolve(workload: &Workload) -> Result<Vec<Run>, Error> {
    let mut runs: Vec<Run> = Vec::new();
    for (index, event) in workload.events.iter().enumerate() {
        runs.extend((0..event.times).map(|repeat| Run {
            event: index,
            repeat,
            at: event.at + event.every * repeat,
            servers: Vec::new(),
            peers: Vec::new(),
        }));
    }
    runs.sort_by_key(|run| (run.at, run.event));

    let servers = workload
        .cluster
        .servers()
        .map(|name| (name, Fate::default()))
        .collect();
    let mut roster = Roster {
        workload,
        servers,
        lost: BTreeSet::new(),
        quiet_from: Duration::ZERO,
    };
    roster
        .ensure_enough_members()
        .map_err(|problem| Error::Invalid {
            place: "[cluster]".to_owned(),
            problem,
        })?;
    for run in &mut runs {
        let event = &workload.events[run.event];
        roster.play(event, run).map_err(|problem| Error::Invalid {
            place: format!("event {} ({}) at {:?}", run.event + 1, event.kind, run.at),
            problem,
        })?;
    }
    Ok(runs)
}

struct Roster<'a> {
    workload: &'a Workload,
    /// Every server added so far, the removed included.
    servers: BTreeMap<ServerName, Fate>,
    /// Whose disks have been lost since the last repair.
    lost: BTreeSet<ServerName>,
    /// When the last fault that holds up repair ends.
    quiet_from: Duration,
}

#[derive(Default)]
struct Fate {
    /// When it is stopped or paused, as `[from, until)`.
    down: Vec<[Duration; 2]>,
    /// When its removal begins.
    removed: Option<Duration>,
}

impl Roster<'_> {
    fn play(&mut self, event: &Event, run: &mut Run) -> Result<(), String> {
        if let Some(servers) = &event.servers {
            run.servers = self.select(servers, run)?;
        }
        if run.at.saturating_sub(self.quiet_from) >= REPAIR_TIME {
            self.lost.clear();
        }
        match event.action {
            Action::Rekey if run.servers.len() != 1 => {
                return Err("`servers` must name exactly one server".to_owned());
            }
            Action::Stop { .. } | Action::Pause | Action::Starve { .. } => {
                self.take_down(event, run)?
            }
            Action::SlowDisk { .. } | Action::SlowNet(_) => {
                self.hold_up_repair(event.lasts.map_or(Duration::MAX, |lasts| run.at + lasts))
            }
            Action::Partition { .. } => {
                run.peers = self.select(event.peers.as_ref().unwrap_or(&Servers::all()), run)?;
                if event.peers.is_none() {
                    run.peers.retain(|peer| !run.servers.contains(peer));
                }
                self.hold_up_repair(run.at + event.lasts.unwrap_or_default());
            }
            Action::Add { site } => {
                let number =
                    1 + self.servers.keys().filter(|name| name.site == site).count() as u16;
                run.servers = vec![ServerName { site, number }];
                self.servers.insert(run.servers[0], Fate::default());
            }
            Action::Remove => run
                .servers
                .iter()
                .for_each(|&name| self.fate(name).removed = Some(run.at)),
            _ => {}
        }
        self.ensure_enough_members()
    }

    fn select(&self, servers: &Servers, run: &Run) -> Result<Vec<ServerName>, String> {
        let members = || {
            self.servers
                .iter()
                .filter(|(_, fate)| fate.removed.is_none_or(|removed| run.at < removed))
        };
        let names = || members().map(|(&name, _)| name);
        let mut chosen = BTreeSet::new();
        for selector in &servers.0 {
            match selector {
                Selector::All => chosen.extend(names()),
                Selector::Sites(sites) => {
                    chosen.extend(names().filter(|name| sites.contains(&name.site)))
                }
                Selector::Server(name) if self.servers.contains_key(name) => {
                    chosen.extend(names().find(|member| member == name));
                }
                Selector::Server(name) => return Err(format!("there is no server {name} by then")),
                &Selector::Random(count) => {
                    let is_up = |fate: &Fate| {
                        !fate
                            .down
                            .iter()
                            .any(|&[from, until]| (from..until).contains(&run.at))
                    };
                    let mut up: Vec<_> = members()
                        .filter(|(_, fate)| is_up(fate))
                        .map(|(&name, _)| name)
                        .collect();
                    let stream = 1000 * (run.event as u64 + 1) + u64::from(run.repeat);
                    up.sort_by_key(|it| {
                        self.workload
                            .draw(stream, 1000 * u64::from(it.site) + u64::from(it.number))
                    });
                    let drawn = up
                        .get(..count)
                        .ok_or(format!("random:{count}, but only {} are running", up.len()))?;
                    chosen.extend(drawn);
                }
            }
        }
        Ok(chosen.into_iter().collect())
    }

    fn take_down(&mut self, event: &Event, run: &Run) -> Result<(), String> {
        for (nth, &name) in run.servers.iter().enumerate() {
            let from = run.at + event.stagger(nth, run.servers.len());
            let until = event.lasts.map_or(Duration::MAX, |lasts| from + lasts);
            let fate = self.fate(name);
            if fate
                .down
                .iter()
                .any(|&[other_from, other_until]| other_from < until && from < other_until)
            {
                return Err(format!("server {name} is already stopped or paused"));
            }
            fate.down.push([from, until]);
            if event.lasts.is_none() {
                fate.removed = Some(from + REMOVAL_DELAY);
            }
            self.hold_up_repair(from + event.lasts.unwrap_or_default());
            if matches!(event.action, Action::Stop { disk, .. } if disk != Disk::Kept || event.lasts.is_none())
            {
                self.lost.insert(name);
            }
        }
        if self.lost.len() > MAX_LOST_DISKS {
            return Err(format!(
                "{} disks are lost, but only {MAX_LOST_DISKS} may be before {REPAIR_TIME:?} without a stop, pause, \
                 slow disk or partition",
                self.lost.len()
            ));
        }
        Ok(())
    }

    fn hold_up_repair(&mut self, until: Duration) {
        self.quiet_from = self.quiet_from.max(until);
    }

    fn fate(&mut self, name: ServerName) -> &mut Fate {
        self.servers.entry(name).or_default()
    }

    fn ensure_enough_members(&self) -> Result<(), String> {
        let staying: Vec<_> = self
            .servers
            .iter()
            .filter(|(_, fate)| fate.removed.is_none())
            .collect();
        let sites = staying.chunk_by(|(a, _), (b, _)| a.site == b.site);
        let counted: usize = sites
            .map(|site| site.len().min(MEMBERS_COUNTED_PER_SITE))
            .sum();
        if counted < MIN_MEMBERS {
            return Err(format!(
                "the group needs {MIN_MEMBERS} members, counting at most {MEMBERS_COUNTED_PER_SITE} a site, and would \
                 have {counted}"
            ));
        }
        Ok(())
    }
}
