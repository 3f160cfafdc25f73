//! The vehicles: their groups, ranks and homes, the filters that pick them, and the queries about them.

use std::{ops::Range, time::Duration};

use serde::Deserialize;

use crate::{
    Content, Error, Site, Vehicle, Workload, draw,
    keys::{Amount, Interval, Keys, Seconds},
};

const MAX_VEHICLES: Vehicle = 50_000_000;

#[derive(Clone, Debug)]
pub struct Group {
    pub name: String,
    pub vehicles: Range<Vehicle>,
    /// The mean time between one vehicle's reports.
    pub period: Duration,
    pub arrivals: Arrivals,
    pub content: Content,
    /// How long a report may wait for others to share its packet.
    pub hold: Duration,
    /// Whether its reports say when they were made.
    pub times: bool,
    pub firmware: Firmware,
    /// A vehicle starts, with no session, at a uniform time between these. `None`: it has shaken hands
    /// before time 0.
    pub start: Option<[Duration; 2]>,
}

/// How a vehicle goes about a late ack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Firmware {
    /// Early copies, by other ports and addresses.
    #[default]
    Current,
    /// The same, on a modem that has one socket.
    OneSocket,
    /// It backs off, on one path.
    #[serde(rename = "0.3.0")]
    Released,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrivals {
    /// The first report is due uniformly within `spread` periods of the vehicle's start.
    Periodic {
        spread: f64,
    },
    Poisson,
}

impl Group {
    pub(crate) fn parse_all(keys: &mut Keys) -> Result<Vec<Self>, Error> {
        let mut first = 0;
        let groups = keys.tables("group", |keys| {
            Self::parse(keys, first).inspect(|it| first = it.vehicles.end)
        })?;
        keys.ensure(first > 0, "there are no vehicles: add a [[group]]")?;
        Ok(groups)
    }

    fn parse(keys: &mut Keys, first: Vehicle) -> Result<Self, Error> {
        #[derive(Deserialize)]
        #[serde(rename_all = "lowercase")]
        enum Kind {
            Periodic,
            Poisson,
        }

        let name = keys.required("name")?;
        let end = first.saturating_add(keys.required("count")?);
        keys.ensure(
            end <= MAX_VEHICLES,
            format!("a fleet has at most {MAX_VEHICLES} vehicles"),
        )?;
        let Interval(period) = keys.required("period_s")?;
        let spread = keys
            .optional("spread")?
            .map_or(1.0, |Amount(spread)| spread);
        let arrivals = match keys.optional("arrivals")? {
            None | Some(Kind::Periodic) => Arrivals::Periodic { spread },
            Some(Kind::Poisson) => Arrivals::Poisson,
        };
        let start = match keys.optional::<Vec<Seconds>>("start_s")?.as_deref() {
            None | Some([]) => None,
            Some(&[Seconds(from), Seconds(to)]) if from <= to => Some([from, to]),
            Some(_) => return Err(keys.invalid("`start_s` must be [] or [earliest, latest]")),
        };
        Ok(Self {
            name,
            vehicles: first..end,
            period,
            arrivals,
            content: Content::parse(keys)?,
            hold: keys
                .optional("hold_s")?
                .map_or(Duration::ZERO, |Seconds(it)| it),
            times: keys.optional("times")?.unwrap_or(false),
            firmware: keys.optional("firmware")?.unwrap_or_default(),
            start,
        })
    }
}

/// Conditions that must all hold of a vehicle. The default matches every one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct VehicleFilter {
    group: Option<String>,
    homes: Option<Vec<Site>>,
    ranks: Option<Range<f64>>,
}

impl VehicleFilter {
    /// Reads the key `vehicles`, whose absence means all.
    pub(crate) fn parse(keys: &mut Keys, workload: &Workload) -> Result<Self, Error> {
        keys.table("vehicles", |keys| {
            let group: Option<String> = keys.optional("group")?;
            if let Some(name) = &group {
                let exists = workload.groups.iter().any(|group| group.name == *name);
                keys.ensure(exists, format!("no [[group]] is named \"{name}\""))?;
            }
            let homes: Option<Vec<Site>> = keys.optional("home")?;
            homes
                .iter()
                .flatten()
                .try_for_each(|&site| workload.cluster.ensure_site(keys, site))?;
            let ranks = match keys.optional::<Vec<f64>>("slice")?.as_deref() {
                None => None,
                Some(&[from, to]) if 0.0 <= from && from <= to && to <= 1.0 => Some(from..to),
                Some(_) => return Err(keys.invalid("`slice` must be [from, to], within 0 to 1")),
            };
            Ok(Self {
                group,
                homes,
                ranks,
            })
        })
    }
}

/// An open-loop Poisson stream of queries.
#[derive(Clone, Debug)]
pub struct QueryStream {
    pub per_s: f64,
    pub vehicles: VehicleFilter,
    /// Read from this many acknowledged reports back; 0 is the whole session.
    pub last: u64,
    /// How many other servers the client is given for each query.
    // It saves the queries that are sent to a server just before routes leave it. Off by default, since that server's own
    // late answer is then never judged. Turn it on to time queries through faults. See journal/queries-in-the-dark.md.
    pub fallbacks: usize,
}

impl QueryStream {
    pub(crate) fn parse(keys: &mut Keys, workload: &Workload) -> Result<Self, Error> {
        Ok(Self {
            per_s: keys.required::<Amount>("per_s")?.0,
            vehicles: VehicleFilter::parse(keys, workload)?,
            last: keys.optional("last")?.unwrap_or(0),
            fallbacks: keys.optional("fallbacks")?.unwrap_or(0),
        })
    }
}

impl Workload {
    pub fn vehicle_count(&self) -> Vehicle {
        self.groups.last().map_or(0, |group| group.vehicles.end)
    }

    /// # Panics
    /// If the workload has no such vehicle.
    pub fn group_of(&self, vehicle: Vehicle) -> &Group {
        &self.groups[self
            .groups
            .partition_point(|group| group.vehicles.end <= vehicle)]
    }

    /// In `[0, 1)`.
    pub fn rank(&self, vehicle: Vehicle) -> f64 {
        draw::fraction(self.draw(0, vehicle.into()))
    }

    pub fn home(&self, vehicle: Vehicle) -> Site {
        1 + draw::by_weight(
            self.draw(1, vehicle.into()),
            self.cluster.site_weights.iter().copied(),
        ) as Site
    }

    pub fn is_audited(&self, vehicle: Vehicle) -> bool {
        self.rank(vehicle) < self.audit
    }

    pub fn matches(&self, filter: &VehicleFilter, vehicle: Vehicle) -> bool {
        filter
            .ranks
            .as_ref()
            .is_none_or(|ranks| ranks.contains(&self.rank(vehicle)))
            && filter
                .group
                .as_ref()
                .is_none_or(|name| self.group_of(vehicle).name == *name)
            && filter
                .homes
                .as_ref()
                .is_none_or(|homes| homes.contains(&self.home(vehicle)))
    }

    /// The vehicles that match, by rank.
    pub fn select(&self, filter: &VehicleFilter) -> Vec<Vehicle> {
        let mut vehicles: Vec<_> = (0..self.vehicle_count())
            .filter(|&it| self.matches(filter, it))
            .collect();
        vehicles.sort_by_cached_key(|&vehicle| self.draw(0, vehicle.into()));
        vehicles
    }
}
