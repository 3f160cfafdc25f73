//! What is known of the *neighbours*, those peers with which this server shares a log, and which of them could lead one.

use std::time::Duration;

use directory::{Layout, ServerId};

use super::{Link, Peers};
use crate::messages::{LatencyProbe, Strain};

impl Peers {
    /// The neighbours that say so. See [`Strain::is_straggler`].
    pub fn stragglers(&self, now: Duration) -> Vec<ServerId> {
        let says_so = |link: &Link| link.strain(now).is_some_and(|it| it.is_straggler);
        let links = self.links.iter().filter(|(_, link)| says_so(link));
        links.map(|(&id, _)| id).collect()
    }

    /// The least round trip to `server`, or else to a neighbour in its site.
    pub fn distance_to(&self, server: ServerId, layout: &Layout) -> Option<Duration> {
        let site = layout.members.get(&server)?.site;
        let timed =
            (self.links.iter()).filter(|(_, it)| it.site == site && it.distance < Duration::MAX);
        Some(
            timed
                .min_by_key(|(id, it)| (**id != server, it.distance))?
                .1
                .distance,
        )
    }

    pub fn follow_layout(&mut self, me: ServerId, layout: &Layout, now: Duration) {
        let shared = layout
            .placements()
            .filter(|(_, placement)| placement.holders.contains(&me));
        let mut before = std::mem::take(&mut self.links);
        for &id in shared.flat_map(|(_, placement)| &placement.holders) {
            if let Some(member) = layout
                .members
                .get(&id)
                .filter(|_| id != me && !layout.removed.contains(&id))
            {
                self.links
                    .entry(id)
                    .or_insert_with(|| before.remove(&id).unwrap_or(Link::new(member.site, now)));
            }
        }
    }

    pub fn on_latency_probe(&mut self, from: ServerId, probe: LatencyProbe, now: Duration) {
        if let Some(link) = self.links.get_mut(&from) {
            link.on_latency_probe(probe, now);
        }
    }

    pub fn on_unheard(&mut self, from: ServerId, mut servers: Vec<ServerId>) {
        servers.retain(|id| self.links.contains_key(id));
        if let Some(link) = self.links.get_mut(&from) {
            link.unheard = servers;
        }
    }

    pub fn on_strain(&mut self, from: ServerId, strain: Strain) {
        if let Some(link) = self.links.get_mut(&from) {
            link.strain = Some(strain);
        }
    }

    /// False if either has been removed, or has said that it does not hear the other.
    pub fn are_linked(&self, a: ServerId, b: ServerId, layout: &Layout, now: Duration) -> bool {
        let hears = |one, other| {
            !layout.removed.contains(&one)
                && self
                    .links
                    .get(&one)
                    .is_none_or(|link| !(link.is_heard(now) && link.unheard.contains(&other)))
        };
        hears(a, b) && hears(b, a)
    }

    /// Whether this server suspects `neighbour`, or it says itself that it is slow.
    fn seems_slow(&self, neighbour: ServerId) -> bool {
        self.links
            .get(&neighbour)
            .is_some_and(|link| link.symptom().is_some() || link.says_it_is_slow())
    }

    /// What `neighbour` has lately said that its syncs take.
    pub fn sync_lag(&self, neighbour: ServerId, now: Duration) -> Option<Duration> {
        let lag = self.links.get(&neighbour)?.disk_lag(now)?;
        Some(Duration::from_millis(lag.sync_ms.into()))
    }

    pub fn says_it_is_slow(&self, neighbour: ServerId) -> bool {
        (self.links.get(&neighbour)).is_some_and(Link::says_it_is_slow)
    }

    /// Whether `neighbour` could take on a lead, as far as this server can tell.
    pub fn has_room(&self, neighbour: ServerId) -> bool {
        !self.seems_slow(neighbour)
            && !self
                .links
                .get(&neighbour)
                .is_some_and(Link::says_it_has_no_room)
    }

    /// The other `voters` that are not slow. Those with room come first, and then the nearest, to spare this site's vehicles.
    pub fn successors_among(&self, voters: &[ServerId]) -> Vec<ServerId> {
        let is_fit = |id: &ServerId| voters.contains(id) && !self.seems_slow(*id);
        let mut fit = Vec::from_iter(self.links.keys().copied().filter(is_fit));
        fit.sort_by_key(|id| (!self.has_room(*id), self.links[id].distance));
        fit
    }
}
