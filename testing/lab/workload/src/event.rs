//! An `[[event]]`: what happens, to whom, when and how often.

use std::time::Duration;

use serde::Deserialize;

use crate::{
    Error, LinkOverride, Servers, Site, SiteLinkOverride, VehicleFilter, Workload,
    keys::{Amount, Interval, Keys, Millis, Seconds},
};

/// Repeat 1000 of one event would draw the same `random:N` as the first run of the next, but stays valid;
/// this bound only keeps a slip of the keyboard from filling memory.
const MAX_TIMES: u32 = 100_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// The value of `do`.
    pub kind: String,
    pub action: Action,
    pub at: Duration,
    /// It runs `times` times in all, `every` apart.
    pub every: Duration,
    pub times: u32,
    /// `for_s`: it is undone this long after it began. `None`: the effect stays.
    pub lasts: Option<Duration>,
    /// `over_s`: its targets' beginnings are spread over this long.
    pub over: Duration,
    /// Present if the action takes vehicles.
    pub vehicles: Option<VehicleFilter>,
    /// Present if the action takes servers.
    pub servers: Option<Servers>,
    /// A partition's other side, if the file names it.
    pub peers: Option<Servers>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Flap {
        to: Vec<Site>,
        per_packet: bool,
    },
    Link(LinkOverride),
    Rebind,
    Offline {
        backlog: u32,
        /// It makes an urgent report as it returns.
        urgent: bool,
    },
    Reboot,
    Pace {
        factor: f64,
    },
    Replay {
        per_s: f64,
        copies: u32,
        age: Duration,
    },
    Junk {
        kind: JunkKind,
        per_s: f64,
    },
    Rekey,
    Stop {
        how: StopHow,
        disk: Disk,
    },
    Pause,
    Starve {
        /// Of the CPU that it was using.
        share: f64,
    },
    SlowDisk {
        sync: Duration,
    },
    SlowNet(SlowNet),
    Wan {
        sites: Vec<Site>,
        link: SiteLinkOverride,
    },
    Clock {
        of: ClockOf,
        offset_s: f64,
    },
    Partition {
        one_way: bool,
    },
    ArchiveDown,
    Add {
        site: Site,
    },
    Remove,
    Upgrade,
    Finalise,
}

/// What becomes of all that a server sends. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SlowNet {
    pub delay: Duration,
    pub mbit_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JunkKind {
    Random,
    Mutated,
    Stranger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StopHow {
    Term,
    Kill,
    Power,
}

/// The data directory that a stopped server comes back with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Empty,
    Old { from: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockOf {
    Servers,
    Vehicles,
}

/// Whether a kind of event takes a key.
#[derive(Clone, Copy, PartialEq)]
enum Takes {
    No,
    May,
    Must,
}

impl Takes {
    fn check(self, keys: &Keys, key: &str) -> Result<bool, Error> {
        keys.ensure(
            self != Self::Must || keys.has(key),
            format!("`{key}` is required"),
        )?;
        Ok(self != Self::No)
    }
}

impl Event {
    pub(crate) fn parse(keys: &mut Keys, workload: &Workload) -> Result<Self, Error> {
        let kind: String = keys.required("do")?;
        keys.place = format!("{} ({kind})", keys.place);
        let Seconds(at) = keys.required("at_s")?;
        let (every, times) = match (keys.optional("every_s")?, keys.optional("times")?) {
            (None, None) => (Duration::ZERO, 1),
            (Some(Interval(every)), Some(times @ 1..=MAX_TIMES)) => (every, times),
            _ => {
                return Err(keys.invalid(format!(
                    "`every_s` goes with `times`, which is from 1 to {MAX_TIMES}"
                )));
            }
        };
        let action = Action::parse(&kind, keys, workload)?;
        let [takes_vehicles, takes_servers, takes_for, takes_over] = action.takes();
        let mut event = Self {
            kind,
            action,
            at,
            every,
            times,
            lasts: None,
            over: Duration::ZERO,
            vehicles: None,
            servers: None,
            peers: None,
        };

        if takes_vehicles.check(keys, "vehicles")? {
            event.vehicles = Some(VehicleFilter::parse(keys, workload)?);
        }
        if takes_servers.check(keys, "servers")? {
            event.servers =
                Some(Servers::parse(keys, "servers", workload)?.unwrap_or_else(Servers::all));
        }
        if takes_for.check(keys, "for_s")? {
            event.lasts = keys.seconds("for_s")?;
        }
        if takes_over.check(keys, "over_s")? {
            event.over = keys.seconds("over_s")?.unwrap_or_default();
        }
        if let Action::Partition { .. } = event.action {
            event.peers = Servers::parse(keys, "peers", workload)?;
        }

        let lasts = event.lasts.unwrap_or_default();
        let end = at + every * (times - 1) + lasts;
        keys.ensure(
            end <= workload.duration,
            format!("it runs until {end:?}, which is after `duration_s`"),
        )?;
        if let Action::Stop {
            disk: Disk::Old { from },
            ..
        } = event.action
        {
            keys.ensure(
                from < at + lasts,
                "`disk_from_s` must be before the restart",
            )?;
        }
        Ok(event)
    }
}

impl Action {
    fn parse(kind: &str, keys: &mut Keys, workload: &Workload) -> Result<Self, Error> {
        let cluster = &workload.cluster;
        let amount = |keys: &mut Keys, key| keys.required(key).map(|Amount(amount)| amount);
        Ok(match kind {
            "flap" => Self::Flap {
                to: cluster.parse_sites(keys, "to")?,
                per_packet: keys.optional("per_packet")?.unwrap_or(false),
            },
            "link" => Self::Link(LinkOverride::parse(keys)?),
            "rebind" => Self::Rebind,
            "offline" => Self::Offline {
                backlog: keys.optional("backlog")?.unwrap_or(0),
                urgent: keys.optional("urgent")?.unwrap_or(false),
            },
            "reboot" => Self::Reboot,
            "pace" => Self::Pace {
                factor: amount(keys, "factor")?,
            },
            "replay" => Self::Replay {
                per_s: amount(keys, "per_s")?,
                copies: keys.required("copies")?,
                age: keys.seconds("age_s")?.unwrap_or_default(),
            },
            "junk" => Self::Junk {
                kind: keys.required("kind")?,
                per_s: amount(keys, "per_s")?,
            },
            "rekey" => Self::Rekey,
            "stop" => Self::Stop {
                how: keys.required("how")?,
                disk: Disk::parse(keys)?,
            },
            "pause" => Self::Pause,
            "starve" => Self::Starve {
                share: amount(keys, "share")?,
            },
            "slow_disk" => Self::SlowDisk {
                sync: keys.required::<Millis>("sync_ms")?.0,
            },
            "slow_net" => {
                let delay = keys
                    .optional("delay_ms")?
                    .map_or(Duration::ZERO, |Millis(delay)| delay);
                let mbit_s = keys.optional("mbit_s")?.map(|Amount(mbit_s)| mbit_s);
                keys.ensure(mbit_s != Some(0.0), "`mbit_s` must be more than 0")?;
                Self::SlowNet(SlowNet { delay, mbit_s })
            }
            "wan" => {
                keys.ensure(
                    workload.wan.is_some(),
                    "there are no links between sites; add a [wan] table",
                )?;
                Self::Wan {
                    sites: cluster.parse_sites(keys, "sites")?,
                    link: SiteLinkOverride::parse(keys)?,
                }
            }
            "clock" => {
                let of = match (keys.has("servers"), keys.has("vehicles")) {
                    (true, false) => ClockOf::Servers,
                    (false, true) => ClockOf::Vehicles,
                    _ => return Err(keys.invalid("give either `servers` or `vehicles`")),
                };
                let offset_s: f64 = keys.required("offset_s")?;
                keys.ensure(offset_s.is_finite(), "`offset_s` must be a number")?;
                Self::Clock { of, offset_s }
            }
            "partition" => Self::Partition {
                one_way: keys.optional("one_way")?.unwrap_or(false),
            },
            "archive_down" => {
                keys.ensure(
                    cluster.archive,
                    "there is no archive; set `archive = true` in [cluster]",
                )?;
                Self::ArchiveDown
            }
            "add" => {
                let site = keys.required("site")?;
                cluster.ensure_site(keys, site)?;
                Self::Add { site }
            }
            "remove" => Self::Remove,
            "upgrade" => Self::Upgrade,
            "finalise" => Self::Finalise,
            _ => {
                return Err(keys.invalid(
                    "`do` must be flap, link, rebind, offline, reboot, pace, replay, junk, rekey, stop, pause, \
                     starve, slow_disk, slow_net, wan, clock, partition, archive_down, add, remove, upgrade or finalise",
                ));
            }
        })
    }

    /// Which it takes of `vehicles`, `servers`, `for_s` and `over_s`.
    fn takes(&self) -> [Takes; 4] {
        use Takes::{May, Must, No};
        match self {
            Self::Flap { .. } | Self::Link(_) | Self::Pace { .. } => [Must, No, May, May],
            Self::Clock {
                of: ClockOf::Vehicles,
                ..
            } => [Must, No, May, May],
            Self::Rebind | Self::Reboot => [Must, No, No, May],
            Self::Offline { .. } => [Must, No, Must, May],
            Self::Replay { .. } => [May, May, Must, No],
            Self::Junk { .. } => [No, May, Must, No],
            Self::Rekey | Self::Remove => [No, Must, No, No],
            Self::Stop { .. } | Self::SlowDisk { .. } | Self::SlowNet(_) | Self::Clock { .. } => {
                [No, Must, May, May]
            }
            Self::Pause | Self::Starve { .. } => [No, Must, Must, May],
            Self::Partition { .. } => [No, Must, Must, No],
            Self::Wan { .. } => [No, No, May, No],
            Self::ArchiveDown => [No, No, Must, No],
            Self::Add { .. } | Self::Finalise => [No, No, No, No],
            Self::Upgrade => [No, Must, No, May],
        }
    }

    /// Whether it harms the servers that it names, so that those who depend on them are its victims.
    pub fn has_victims(&self) -> bool {
        matches!(
            self,
            Self::Stop { .. }
                | Self::Pause
                | Self::Starve { .. }
                | Self::SlowDisk { .. }
                | Self::SlowNet(_)
                | Self::Partition { .. }
        )
    }

    /// Whether it befalls its targets one by one, rather than as a whole.
    pub(crate) fn is_per_target(&self) -> bool {
        !matches!(
            self,
            Self::Replay { .. }
                | Self::Junk { .. }
                | Self::Partition { .. }
                | Self::Wan { .. }
                | Self::ArchiveDown
                | Self::Finalise
        )
    }
}

impl Disk {
    fn parse(keys: &mut Keys) -> Result<Self, Error> {
        match (
            keys.optional::<String>("disk")?.as_deref(),
            keys.seconds("disk_from_s")?,
        ) {
            (None | Some("kept"), None) => Ok(Self::Kept),
            (Some("empty"), None) => Ok(Self::Empty),
            (Some("old"), Some(from)) => Ok(Self::Old { from }),
            _ => Err(keys.invalid("`disk` is kept, empty or old, and `disk_from_s` goes with old")),
        }
    }
}
