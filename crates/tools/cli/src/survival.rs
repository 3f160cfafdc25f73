//! Says which losses of sites a group would survive, for `init`, `status` and `placement`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use directory::{Layout, LogId, SiteId};
use serde::Serialize;

use crate::text;

/// Of each kind. A large group that is placed badly has thousands.
const MOST_LISTED: usize = 10;

/// The losses that would stop some log, the worst first, if every other server were well.
#[derive(Default, Serialize)]
pub struct Losses {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    one_site: Vec<Loss>,
    two_sites: Vec<Loss>,
    three_neighbours: Vec<Loss>,
    /// `None` if no site names one.
    zones: Option<Vec<Loss>>,
    /// Each counts as being both where it was and where it will be.
    logs_moving: usize,
    #[serde(skip)]
    is_known: bool,
}

#[derive(Serialize)]
struct Loss {
    /// The names of the sites, or that of the zone.
    of: Vec<String>,
    /// Closed ones too, since they have history.
    shards_stopped: usize,
    stops_control_group: bool,
}

impl Losses {
    pub fn of(layout: &Layout) -> Self {
        // Only a stolen server gives such a layout.
        if !layout.is_well_formed() {
            return Self::default();
        }
        let survival = layout.survival();
        let names = |sites: BTreeSet<SiteId>| {
            Vec::from_iter(sites.iter().map(|it| layout.sites[it].name.clone()))
        };
        let has_zones = layout.sites.values().any(|it| it.zone.is_some());
        Self {
            one_site: worst_first(survival.one_site, |it| names([it].into())),
            two_sites: worst_first(survival.two_sites, names),
            three_neighbours: worst_first(survival.three_neighbours, names),
            zones: has_zones.then(|| worst_first(survival.zones, |it| vec![it.to_string()])),
            logs_moving: layout.placements().filter(|it| it.1.is_moving()).count(),
            is_known: true,
        }
    }

    /// `the loss of any two sites and any zone, but not of three neighbouring sites (a, b and c)`
    pub fn summary(&self) -> String {
        if !self.is_known {
            return "nothing for certain: the server's directory makes no sense".into();
        }
        let kinds = [
            ("any two sites", "two sites", Some(&self.two_sites)),
            (
                "any three neighbouring sites",
                "three neighbouring sites",
                Some(&self.three_neighbours),
            ),
            ("any zone", "a zone", self.zones.as_ref()),
        ];
        let (mut survived, mut fatal) = (Vec::new(), Vec::new());
        if let Some(worst) = self.one_site.first() {
            fatal.push(format!("one site such as {}", worst.names()));
        } else if !self.two_sites.is_empty() {
            survived.push("any one site");
        }
        for (any, some, losses) in kinds {
            match losses.map(|it| it.first()) {
                // Whatever includes that site is fatal too.
                Some(None) if !self.one_site.is_empty() => {}
                Some(None) => survived.push(any),
                Some(Some(worst)) => fatal.push(format!("{some} such as {}", worst.names())),
                None => {}
            }
        }
        if survived.is_empty() {
            survived.push("no site for certain");
        }
        let mut summary = format!("the loss of {}", survived.join(", or of "));
        if !fatal.is_empty() {
            summary += &format!("; not of {}", fatal.join(", nor of "));
        }
        if self.logs_moving > 0 {
            summary += &format!("; {} moving", text::count(self.logs_moving, "log"));
        }
        summary
    }

    /// Empty if it survives them all.
    pub fn table(&self) -> String {
        let mut rows = Vec::new();
        let zones = self.zones.as_deref().unwrap_or_default();
        for (kind, losses) in [
            ("zone", zones),
            ("site", &self.one_site),
            ("sites", &self.two_sites),
            ("sites", &self.three_neighbours),
        ] {
            for loss in losses.iter().take(MOST_LISTED) {
                let control = loss.stops_control_group.then(|| "the control group".into());
                let shards =
                    (loss.shards_stopped > 0).then(|| text::count(loss.shards_stopped, "shard"));
                let stopped = text::list(shards.into_iter().chain(control));
                rows.push([format!("{kind} {}", loss.names()), stopped]);
            }
            if let Some(more @ 1..) = losses.len().checked_sub(MOST_LISTED) {
                rows.push([
                    format!("{more} more like those"),
                    "no more shards each".into(),
                ]);
            }
        }
        match rows.is_empty() {
            true => String::new(),
            false => text::table(["THE LOSS OF", "WOULD STOP"], &rows),
        }
    }
}

impl Loss {
    fn names(&self) -> String {
        text::list(self.of.iter().map(|it| it.escape_debug()))
    }
}

fn worst_first<T>(
    losses: BTreeMap<T, BTreeSet<LogId>>,
    names: impl Fn(T) -> Vec<String>,
) -> Vec<Loss> {
    let mut losses = Vec::from_iter(losses.into_iter().map(|(lost, mut logs)| Loss {
        of: names(lost),
        stops_control_group: logs.remove(&LogId::Control),
        shards_stopped: logs.len(),
    }));
    losses.sort_by_key(|it| Reverse(it.shards_stopped));
    losses
}
