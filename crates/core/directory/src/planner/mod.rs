//! Decides which replicas move and which shards split. It is a function of the layout and of what has been observed.
//!
//! Where a shard lives is settled in two steps. Its home is a site that its vehicles reach, and its replicas are in
//! the nearest sites that are unlikely to fail together. Load chooses only among homes that are equally near, and among the servers of one site.
//!
//! The planner only names targets. A log reaches its target in one joint change, so each membership
//! that it ever has is some target, and no target has more than two servers in a site.

mod by_number;
mod founding;
mod gathering;
mod loads;
mod moves;
mod plan;
mod sample;
mod sites;
mod splits;
mod whereabouts;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use wire::ShardId;

use self::{
    by_number::ByNumber,
    sites::{A_SERVERS_SHARE, Seeker, SiteChooser, Sites},
};
pub use self::{
    loads::{LoadHistory, Rate, RecentRates, ShardLoad},
    plan::Plan,
    sample::LoadSample,
};
use crate::{
    Autosplit, DiskSpace, DiskUsage, Layout, LogId, Phase, Placement, REPLICAS, ServerId, SiteId,
};

/// A leader judges each report, sends it four times and answers for it. A follower only writes it.
pub const LEADER_WEIGHT: u64 = 3;

/// So that repairs are never long in coming, a plan seeks better places for only this many logs. It repairs them all.
const IMPROVED_A_PLAN: usize = 128;

type Target = [ServerId; REPLICAS];

/// All that the planner goes by, besides the layout.
#[derive(Clone, Debug, Default)]
pub struct Observed {
    /// These servers can take replicas now.
    pub present: BTreeSet<ServerId>,
    /// These have had time to check in, and have not. A new leader of the control group knows of none yet.
    pub silent: BTreeSet<ServerId>,
    /// These have been silent for long enough to be replaced. Those in neither set are left as they are.
    pub away: BTreeSet<ServerId>,
    /// A server that is not here is taken to have room.
    pub disks: BTreeMap<ServerId, DiskUsage>,
    /// A shard that is not here is taken to be idle.
    pub loads: BTreeMap<ShardId, ShardLoad>,
    pub autosplit: Autosplit,
    /// The directory's latest, from which children take their ids.
    pub series: u16,
    /// Counts plans. In a large group it says which logs are looked at for mere improvements.
    pub turn: usize,
}

impl Layout {
    /// How many plans it takes to look at every log.
    pub fn turns_to_plan(&self) -> usize {
        (self.shards.len() + 1).div_ceil(IMPROVED_A_PLAN)
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Place {
    home: SiteId,
    target: Target,
}

impl From<&Placement> for Place {
    fn from(&Placement { home, target, .. }: &Placement) -> Self {
        Self { home, target }
    }
}

/// What a server or a site will have, once all that has been planned is done.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// What its open replicas weigh.
    load: Rate,
    open_replicas: usize,
    /// The reports of the shards that a server leads, or whose home a site is.
    led: Rate,
    /// A server's work, were each of its shards at its peak. It is kept only in a group that gathers.
    peak: u64,
}

struct Planner<'a> {
    layout: &'a Layout,
    observed: &'a Observed,
    /// The servers that may take replicas, by site.
    takers: BTreeMap<SiteId, Vec<ServerId>>,
    chooser: SiteChooser<'a>,
    /// See [`A_SERVERS_SHARE`].
    shares: BTreeMap<LogId, i64>,
    /// The reports of each shard that takes any, or soon will. A parent's go to its children as soon as they
    /// are listed. It then weighs only what its history does, like the control group.
    rates: BTreeMap<LogId, Rate>,
    /// All of them at their most, divided among the takers.
    fair_share: u64,
    /// Likewise, what all their replicas weigh.
    mean_load: u64,
    servers: ByNumber<ServerId, Tally>,
    sites: ByNumber<SiteId, Tally>,
    site_of: ByNumber<ServerId, SiteId>,
    /// Servers that are gone, leaving or low on room.
    unfit: BTreeSet<ServerId>,
    /// How many of a leader's open shards a server has. Likewise only in a group that gathers.
    companions: ByNumber<ServerId, BTreeMap<ServerId, usize>>,
    /// Servers involved in a move. Repair is urgent, but a mere improvement waits for them.
    busy: BTreeSet<ServerId>,
    /// Servers with an open replica that is not [at rest](ShardLoad::is_at_rest).
    unsettled: BTreeSet<ServerId>,
    /// What a replica of each log takes: the most that any server holds of it.
    log_bytes: BTreeMap<LogId, u64>,
    /// What each server has yet to copy, for the moves that are under way.
    incoming_bytes: BTreeMap<ServerId, u64>,
}

impl<'a> Planner<'a> {
    fn new(layout: &'a Layout, observed: &'a Observed) -> Self {
        let mut takers = BTreeMap::<_, Vec<_>>::new();
        for (id, member) in layout
            .servers()
            .filter(|(id, member)| observed.present.contains(id) && !member.draining)
        {
            takers.entry(member.site).or_default().push(id);
        }
        let spread = layout.spread;
        let mut log_bytes = BTreeMap::<_, u64>::new();
        for (&log, &bytes) in observed.disks.values().flat_map(|it| &it.replica_bytes) {
            log_bytes
                .entry(log)
                .and_modify(|most| *most = bytes.max(*most))
                .or_insert(bytes);
        }
        let last = layout.members.keys().next_back();
        let mut site_of = ByNumber::new(last, SiteId(0));
        for (id, member) in &layout.members {
            site_of[id] = member.site;
        }
        let mut planner = Self {
            layout,
            observed,
            takers,
            chooser: SiteChooser::new(layout, spread),
            shares: shares(layout),
            rates: BTreeMap::new(),
            fair_share: 0,
            mean_load: 0,
            servers: ByNumber::new(last, Tally::default()),
            sites: ByNumber::new(layout.sites.keys().next_back(), Tally::default()),
            site_of,
            unfit: BTreeSet::new(),
            companions: ByNumber::new(last, BTreeMap::new()),
            busy: BTreeSet::new(),
            unsettled: BTreeSet::new(),
            log_bytes,
            incoming_bytes: BTreeMap::new(),
        };
        planner.unfit = layout
            .members
            .keys()
            .copied()
            .filter(|id| planner.is_unfit(*id))
            .collect();
        for (&id, shard) in layout.shards.iter().filter(|(_, it)| it.children.is_none()) {
            let load = observed.loads.get(&id);
            if !load.is_some_and(|it| it.is_at_rest) {
                planner.unsettled.extend(shard.placement.target);
            }
            let rate = load.map(|it| it.rate).unwrap_or_default();
            planner.rates.insert(LogId::Shard(id), rate);
            planner.add((&shard.placement).into(), rate);
            planner.count_gathered(LogId::Shard(id), (&shard.placement).into(), true);
            planner.count(shard.placement.target, planner.shares[&LogId::Shard(id)]);
        }
        let total: u64 = planner.rates.values().map(|it| it.most).sum();
        let load: u64 = planner.sites.values().map(|it| it.load.most).sum();
        let takers = planner.takers.values().flatten().count().max(1) as u64;
        (planner.fair_share, planner.mean_load) = (total / takers, load / takers);
        for (log, placement) in layout.placements().filter(|(_, it)| it.is_moving()) {
            planner.busy.extend(&placement.holders);
            for id in placement.target {
                planner.expect_copy(log, id);
            }
        }
        planner
    }

    /// Of the replica in `slot`, for a shard with this rate.
    fn weight(&self, rate: Rate, slot: usize) -> Rate {
        rate.map(|it| gathering::work(it, slot) + self.observed.autosplit.min_reports_per_min())
    }

    fn count(&mut self, target: Target, share: i64) {
        self.chooser.count(&self.sites_of(target), share);
    }

    fn add(&mut self, place: Place, rate: Rate) {
        self.tally(place, rate, |tally, part| {
            tally.load += part.load;
            tally.open_replicas += part.open_replicas;
            tally.led += part.led;
        });
    }

    fn subtract(&mut self, place: Place, rate: Rate) {
        self.tally(place, rate, |tally, part| {
            tally.load -= part.load;
            tally.open_replicas -= part.open_replicas;
            tally.led -= part.led;
        });
    }

    /// Gives `change` each tally in which a shard has a part, and that part.
    fn tally(&mut self, place: Place, rate: Rate, change: impl Fn(&mut Tally, Tally)) {
        let lead = Tally {
            led: rate,
            ..Tally::default()
        };
        change(&mut self.sites[&place.home], lead);
        change(&mut self.servers[&place.target[0]], lead);
        for (slot, id) in place.target.into_iter().enumerate() {
            let replica = Tally {
                load: self.weight(rate, slot),
                open_replicas: 1,
                ..Tally::default()
            };
            change(&mut self.servers[&id], replica);
            change(&mut self.sites[&self.site_of[&id]], replica);
        }
    }

    /// The servers of `site` that could join `others`. A reserved server may go at any moment, so it joins nothing.
    fn free_in(&self, site: SiteId, others: &[ServerId]) -> impl Iterator<Item = ServerId> {
        let takers = self.takers.get(&site).into_iter().flatten().copied();
        takers.filter(|id| !others.contains(id) && !self.layout.reservations.holds(*id))
    }

    /// Whether a shard whose home is `home` could have `site` instead.
    fn is_another_home(&self, home: SiteId, site: SiteId) -> bool {
        site != home && self.takers_in(site) > 0 && self.layout.may_hold(home, site)
    }

    /// A replica that takes reports joins its companions, or goes where there is least work, and any other where there is most room.
    fn cost(&self, log: LogId, id: ServerId) -> (Reverse<Option<u64>>, bool, u64) {
        let space = self
            .is_closed(log)
            .then(|| self.space_with(log, id))
            .flatten();
        (
            Reverse(space.map(|it| it.free_bytes)),
            !self.has_companions_on(log, id),
            self.servers[&id].load.most,
        )
    }

    /// A better home for a shard with this rate, among the sites that its vehicles have long been reaching.
    /// The shard must be counted at `home` already.
    fn better_home(&self, home: SiteId, rate: Rate, load: &ShardLoad) -> Option<SiteId> {
        if load.rate.least < self.observed.autosplit.min_reports_per_min() {
            return None;
        }
        let sites = load.sites.iter().copied();
        let (would_lead, site) = sites
            .filter(|site| self.is_another_home(home, *site))
            .map(|site| {
                let led = self.sites[&site].led.most + rate.most;
                (led / self.takers_in(site), site)
            })
            .min()?;
        let leads = self.sites[&home].led.least / self.takers_in(home).max(1);
        let is_crowded = leads > self.fair_share && 4 * leads > 5 * would_lead;
        (load.has_left_home || is_crowded).then_some(site)
    }

    fn is_closed(&self, log: LogId) -> bool {
        log != LogId::Control && !self.rates.contains_key(&log)
    }

    fn takers_in(&self, site: SiteId) -> u64 {
        self.takers.get(&site).map_or(0, Vec::len) as u64
    }

    fn is_taker(&self, id: ServerId) -> bool {
        let here = self.takers.get(&self.site(id));
        here.is_some_and(|here| here.binary_search(&id).is_ok())
    }

    /// Whether it is closing to its children, or opening from its parent.
    fn is_splitting(&self, id: ShardId) -> bool {
        let shard = &self.layout.shards[&id];
        shard.phase < Phase::Open || shard.phase == Phase::Open && shard.children.is_some()
    }

    fn bytes_of(&self, log: LogId) -> u64 {
        self.log_bytes.get(&log).copied().unwrap_or(0)
    }

    fn bytes_to_copy(&self, log: LogId, to: ServerId) -> u64 {
        let disk = self.observed.disks.get(&to);
        let held = disk.and_then(|disk| disk.replica_bytes.get(&log));
        self.bytes_of(log) - held.copied().unwrap_or(0)
    }

    fn expect_copy(&mut self, log: LogId, to: ServerId) {
        *self.incoming_bytes.entry(to).or_default() += self.bytes_to_copy(log, to);
    }

    fn space(&self, id: ServerId) -> Option<DiskSpace> {
        Some(self.observed.disks.get(&id)?.space)
    }

    /// The space that server `to` would have with a replica of `log`, and all that it is copying already.
    fn space_with(&self, log: LogId, to: ServerId) -> Option<DiskSpace> {
        let incoming = self.incoming_bytes.get(&to).copied().unwrap_or(0);
        Some(
            self.space(to)?
                .after(incoming + self.bytes_to_copy(log, to)),
        )
    }

    fn sites_of(&self, target: Target) -> Sites {
        target.map(|id| self.site(id))
    }

    /// The first of a target leads, and should be where the vehicles are.
    fn nearest_first(&self, home: SiteId, mut target: Target) -> Place {
        target.sort_by_key(|&id| self.chooser.map.remoteness(home, self.site(id)));
        Place { home, target }
    }

    fn site(&self, id: ServerId) -> SiteId {
        self.site_of[&id]
    }
}

/// Divides the share of each site's servers among the open shards whose home it is, by the sizes of their buckets.
fn shares(layout: &Layout) -> BTreeMap<LogId, i64> {
    let open = layout.shards.iter().filter(|(_, it)| it.children.is_none());
    let open = open.map(|(&id, it)| {
        (
            id,
            it.placement.home,
            1_i128 << 64 >> it.bucket.depth.min(64),
        )
    });
    let mut sizes = BTreeMap::<_, i128>::new();
    for (_, home, size) in open.clone() {
        *sizes.entry(home).or_default() += size;
    }
    let servers = layout.servers_by_site();
    let share = |(id, home, size): (_, _, i128)| {
        let whole = i128::from(A_SERVERS_SHARE) * servers.get(&home).map_or(0, Vec::len) as i128;
        (LogId::Shard(id), (whole * size / sizes[&home]) as i64)
    };
    open.map(share).collect()
}
