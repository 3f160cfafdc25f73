//! Where the logs of a new or restored group begin. The planner then finds nothing to move.

use std::collections::BTreeMap;

use super::{
    gathering::{MOST_GATHERED, SERVERS_OF_A_LARGE_SITE},
    sites::{A_SERVERS_SHARE, Seeker, SiteChooser, Sites, times},
};
use crate::{Layout, Placement, ServerId, SiteId};

impl Layout {
    /// Places a shard for each of `homes`, whose regions must have room.
    ///
    /// A site's k-th shard is on the k-th servers of its five sites. Each server then replicates with only a few
    /// peers, and each frame carries several shards' entries.
    pub(crate) fn place_shards(&self, homes: &[SiteId]) -> Vec<Placement> {
        let (servers, mut columns) = (self.servers_by_site(), BTreeMap::<_, usize>::new());
        let place = |(&home, sites)| {
            let column = columns.entry(home).or_default();
            *column += 1;
            in_column(home, sites, *column - 1, &servers)
        };
        homes.iter().zip(self.sites_for(homes)).map(place).collect()
    }

    /// Puts a new group's shards on fewer servers of each large site, and has the planner keep them so while they are quiet.
    /// It does nothing to a group that has no large site.
    pub fn begin_gathered(&mut self) {
        let mut large = self.servers_by_site();
        large.retain(|_, servers| servers.len() >= SERVERS_OF_A_LARGE_SITE);
        self.gathers = !large.is_empty();
        let mut targets = Vec::from_iter(self.shards.values().map(|it| it.placement.target));
        let site_of = |id: &ServerId| self.members[id].site;
        let leaders_among = |servers: &[ServerId]| servers.len().div_ceil(MOST_GATHERED);
        for [leader, ..] in &mut targets {
            if let Some(servers) = large.get(&site_of(leader)) {
                *leader =
                    servers[servers.partition_point(|id| id < leader) % leaders_among(servers)];
            }
        }
        // A site's followers, by their leader. One that has two there has two sets.
        let mut sets = BTreeMap::<SiteId, BTreeMap<_, Vec<_>>>::new();
        for (shard, target) in targets.iter().enumerate() {
            let sites = target.each_ref().map(site_of);
            for (slot, &site) in sites.iter().enumerate().skip(1) {
                let set = (target[0], times(site, &sites[..slot]));
                sets.entry(site)
                    .or_default()
                    .entry(set)
                    .or_default()
                    .push((shard, slot));
            }
        }
        for (site, servers) in &large {
            let (followers, sets) = (
                &servers[leaders_among(servers)..],
                sets.remove(site).unwrap_or_default(),
            );
            for (nth, ((_, earlier_here), set)) in sets.iter().enumerate() {
                for (member, &(shard, slot)) in set.iter().enumerate() {
                    let mut at = deal((nth, sets.len()), (member, set.len()), followers.len());
                    at += usize::from(
                        *earlier_here > 0 && targets[shard][..slot].contains(&followers[at]),
                    );
                    targets[shard][slot] = followers[at % followers.len()];
                }
            }
        }
        for (shard, target) in self.shards.values_mut().zip(targets) {
            shard.placement = Placement::found(shard.placement.home, target);
        }
    }

    pub(crate) fn place_control_group(&self) -> Placement {
        let servers = self.servers_by_site();
        let middle = servers.iter().nth(servers.len() / 2);
        let (&home, here) = middle.expect("the size was checked");
        let chooser = SiteChooser::new(self, self.spread);
        let (held, share) = (&[], 0);
        let sites = best(&chooser, Seeker { home, held, share });
        in_column(home, sites, here.len() - 1, &servers)
    }

    /// Each shard takes the best sites that the others leave it, until none can do better.
    fn sites_for(&self, homes: &[SiteId]) -> Vec<Sites> {
        let mut chooser = SiteChooser::new(self, self.spread);
        let share = A_SERVERS_SHARE;
        chooser.count(homes, share);
        let mut chosen = Vec::from_iter(homes.iter().map(|&home| vec![home]));
        loop {
            let before = chosen.clone();
            for (&home, held) in homes.iter().zip(&mut chosen) {
                let seeker = Seeker { home, held, share };
                let sites = best(&chooser, seeker);
                if held.len() == 1 || chooser.cost(seeker, &sites) < chooser.cost(seeker, held) {
                    chooser.count(held, -share);
                    chooser.count(&sites, share);
                    *held = sites.into();
                }
            }
            if chosen == before {
                let five = |it: Vec<_>| it.try_into().expect("each has been placed");
                return chosen.into_iter().map(five).collect();
            }
        }
    }

    pub(crate) fn servers_by_site(&self) -> BTreeMap<SiteId, Vec<ServerId>> {
        let mut by_site = BTreeMap::<_, Vec<_>>::new();
        for (id, member) in self.servers() {
            by_site.entry(member.site).or_default().push(id);
        }
        by_site
    }
}

/// Which of so many `servers` gets this member of this set. Each set has servers of its own, if there are enough.
fn deal((set, sets): (usize, usize), (member, members): (usize, usize), servers: usize) -> usize {
    let [first, end] = [set, set + 1].map(|it| it * servers / sets);
    match sets <= servers {
        true => first + member * (end - first) / members,
        false => (set * members + member) * servers / (sets * members),
    }
}

fn best(chooser: &SiteChooser<'_>, seeker: Seeker<'_>) -> Sites {
    let sites = chooser.best(seeker, |site| chooser.map.servers_in(site));
    sites.expect("the size was checked")
}

fn in_column(
    home: SiteId,
    sites: Sites,
    column: usize,
    servers: &BTreeMap<SiteId, Vec<ServerId>>,
) -> Placement {
    let voters = std::array::from_fn(|slot| {
        let here = &servers[&sites[slot]];
        here[(column + times(sites[slot], &sites[..slot])) % here.len()]
    });
    Placement::found(home, voters)
}
