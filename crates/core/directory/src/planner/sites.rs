//! Chooses the sites of a log's five voters. Founding, splits, repairs and moves all go by the one [`Cost`].
//!
//! Moves come to an end, since a log moves only to sites that cost less, and crowds one only to be safer.

use crate::{Layout, MAX_PER_SITE, REPLICAS, SPARE_REPLICAS, SiteId, Spread, site_map::SiteMap};

pub(super) type Sites = [SiteId; REPLICAS];

/// The reports that reach one server. A site is taken to receive in proportion to its servers, since measured rates
/// wander, and a count of shards rises with each split. Replicas would cross between sites for either.
pub(super) const A_SERVERS_SHARE: i64 = 1 << 20;
/// A server holds five such shares on average, and its site is crowded beyond this many. Without a limit, the site at
/// the edge of a zone would follow every shard of the next zone.
const CROWDED_SHARES: i64 = 6;
/// A search tries every choice among this many of the nearest sites, and a few more.
const NEAREST_TRIED: usize = 8;

/// What is wrong with some sites, the gravest first. Adding a site that is no nearer than the rest never lowers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cost {
    pub one_zone_has_a_majority: bool,
    /// Away from home, or there too unless the spread asks for that.
    sites_with_two: usize,
    missing_from_home: usize,
    /// Where some zone must have one, it should be the home's, whose vehicles are cut off with it.
    another_zone_has_a_majority: bool,
    /// The sets of three neighbours among them that leave the home out.
    neighbours_elsewhere: usize,
    neighbours_at_home: usize,
    joins_crowded_sites: usize,
    stays_in_crowded_sites: usize,
    /// Of the third nearest, which a commit waits for.
    remoteness_of_a_majority: u64,
    /// Where [`Spread::Quick`] ranks them.
    lesser_neighbours_at_home: usize,
    remoteness: [u64; REPLICAS],
}

impl Cost {
    /// Only what bears on the losses that a log survives.
    pub fn risk(self) -> Self {
        Self {
            joins_crowded_sites: 0,
            stays_in_crowded_sites: 0,
            lesser_neighbours_at_home: 0,
            ..self.but_for_distance()
        }
    }

    fn but_for_distance(self) -> Self {
        Self {
            remoteness_of_a_majority: 0,
            remoteness: [0; REPLICAS],
            ..self
        }
    }
}

/// A log for which sites are sought.
#[derive(Clone, Copy)]
pub(super) struct Seeker<'a> {
    pub home: SiteId,
    /// Where it has replicas, which are counted already.
    pub held: &'a [SiteId],
    /// See [`A_SERVERS_SHARE`]. A log that takes no reports has none, and crowds no site.
    pub share: i64,
}

pub(super) struct SiteChooser<'a> {
    pub map: SiteMap<'a>,
    spread: Spread,
    /// How much more each site can take before it is crowded, by id.
    room: Vec<i64>,
}

impl<'a> SiteChooser<'a> {
    /// No log is counted yet.
    pub fn new(layout: &'a Layout, spread: Spread) -> Self {
        let map = SiteMap::new(layout);
        let last = layout.sites.keys().next_back().map_or(0, |it| it.0);
        let mut room = vec![0; usize::from(last) + 1];
        for (id, _) in map.in_service() {
            room[usize::from(id.0)] = CROWDED_SHARES * A_SERVERS_SHARE * map.servers_in(id) as i64;
        }
        Self { map, spread, room }
    }

    /// Adds a replica with this share to each of `sites`.
    pub fn count(&mut self, sites: &[SiteId], share: i64) {
        for site in sites {
            self.room[usize::from(site.0)] -= share;
        }
    }

    /// `sites` may be fewer than five.
    pub fn cost(&self, Seeker { home, held, share }: Seeker<'_>, sites: &[SiteId]) -> Cost {
        let (map, mut cost) = (&self.map, Cost::default());
        let wanted_at_home = 1 + usize::from(self.spread == Spread::Paired);
        cost.missing_from_home =
            (wanted_at_home.min(sites.len())).saturating_sub(times(home, sites));
        let (mut distinct, mut count) = ([home; REPLICAS], 0);
        for (nth, &site) in sites.iter().enumerate() {
            let earlier = times(site, &sites[..nth]);
            if earlier == 0 {
                (distinct[count], count) = (site, count + 1);
            } else if site != home || earlier >= wanted_at_home {
                cost.sites_with_two += 1;
            }
            let in_zone = sites.iter().filter(|it| map.share_a_zone(site, **it));
            if in_zone.count() > SPARE_REPLICAS {
                cost.one_zone_has_a_majority = true;
                cost.another_zone_has_a_majority = !map.share_a_zone(site, home);
            }
            let (room, has) = (self.room[usize::from(site.0)], times(site, held));
            let is_crowded = room + share * (has as i64) < share * (earlier as i64 + 1);
            if is_crowded && share > 0 && self.spread != Spread::Nearest {
                match earlier < has {
                    true => cost.stays_in_crowded_sites += 1,
                    false => cost.joins_crowded_sites += 1,
                }
            }
            cost.remoteness[nth] = map.remoteness(home, site);
        }
        let furthest = cost.remoteness.into_iter().max().unwrap_or(0);
        cost.remoteness[sites.len()..].fill(furthest);
        cost.remoteness.sort_unstable();
        cost.remoteness_of_a_majority = cost.remoteness[SPARE_REPLICAS];
        if self.spread != Spread::Nearest {
            for three in map.neighbours_among(&distinct[..count]) {
                match (three.contains(&home), self.spread) {
                    (false, _) => cost.neighbours_elsewhere += 1,
                    (true, Spread::Wide) => cost.neighbours_at_home += 1,
                    (true, Spread::Quick) => cost.lesser_neighbours_at_home += 1,
                    // A pair at home and any one other are a majority already.
                    (true, _) => {}
                }
            }
        }
        cost
    }

    /// The best site to join `others`, among those that `has_a_server` for it.
    pub fn best_beside(
        &self,
        seeker: Seeker<'_>,
        others: &[SiteId],
        has_a_server: impl Fn(SiteId) -> bool,
    ) -> Option<SiteId> {
        let least = self.cost(seeker, others).but_for_distance();
        let (mut with, mut best) = ([others, &[seeker.home]].concat(), None);
        for &site in self.map.nearest(seeker.home) {
            if times(site, others) < MAX_PER_SITE && has_a_server(site) {
                with[others.len()] = site;
                let cost = self.cost(seeker, &with);
                if best.is_none_or(|(best, _)| cost < best) {
                    best = Some((cost, site));
                }
                if cost.but_for_distance() <= least {
                    break;
                }
            }
        }
        best.map(|(_, site)| site)
    }

    /// The best five, nearest first, if `servers` says that enough sites have some for it.
    pub fn best(&self, seeker: Seeker<'_>, servers: impl Fn(SiteId) -> usize) -> Option<Sites> {
        // Taking the best site five times keeps every zone from a majority if any choice does. But it can take
        // two near sites that leave room only for their neighbours.
        let mut greedy = Vec::new();
        for _ in 0..REPLICAS {
            greedy.push(self.best_beside(seeker, &greedy, |it| servers(it) > times(it, &greedy))?);
        }
        let by_distance = |site: &SiteId| (self.map.remoteness(seeker.home, *site), *site);
        greedy.sort_by_key(by_distance);
        let nearest = self.map.nearest(seeker.home).iter();
        let nearest = nearest.filter(|it| servers(**it) > 0).take(NEAREST_TRIED);
        let known = greedy.iter().chain(seeker.held);
        let known = known.filter(|it| self.map.nearest(seeker.home).contains(it));
        let mut tried = Vec::from_iter(nearest.chain(known).copied());
        tried.sort_by_key(by_distance);
        tried.dedup();
        let places = tried.into_iter();
        let places = places.flat_map(|it| std::iter::repeat_n(it, servers(it).min(MAX_PER_SITE)));
        let mut best = (self.cost(seeker, &greedy), greedy);
        self.search(seeker, &mut Vec::new(), &Vec::from_iter(places), &mut best);
        best.1.try_into().ok()
    }

    /// Tries each way to fill `chosen` up from `places` that could beat the `best`.
    fn search(
        &self,
        seeker: Seeker<'_>,
        chosen: &mut Vec<SiteId>,
        places: &[SiteId],
        best: &mut (Cost, Vec<SiteId>),
    ) {
        for (nth, &site) in places.iter().enumerate() {
            if places[..nth].last() == Some(&site) {
                continue;
            }
            chosen.push(site);
            let mut cost = self.cost(seeker, chosen);
            cost.one_zone_has_a_majority |= best.0.one_zone_has_a_majority;
            if cost < best.0 && chosen.len() == REPLICAS {
                *best = (cost, chosen.clone());
            } else if cost < best.0 {
                self.search(seeker, chosen, &places[nth + 1..], best);
            }
            chosen.pop();
        }
    }
}

pub(super) fn times(site: SiteId, among: &[SiteId]) -> usize {
    among.iter().filter(|it| **it == site).count()
}
