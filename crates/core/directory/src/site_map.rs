//! Which sites are near each other, and which may fail together.

use std::{cell::OnceCell, collections::BTreeMap};

use crate::{Layout, Site, SiteId};

type Point = [f64; 2];

/// A view of one layout. It works out distances only for the sites that it is asked about.
pub(crate) struct SiteMap<'a> {
    /// By id, since a search looks up thousands.
    sites: Vec<Option<Entry<'a>>>,
}

struct Entry<'a> {
    site: &'a Site,
    /// The first site of its zone. A site that names none is a zone by itself.
    zone: SiteId,
    /// Those that are members, and are not draining.
    servers: usize,
    nearest: OnceCell<Vec<SiteId>>,
}

impl<'a> SiteMap<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let (mut sites, mut zones) = (Vec::new(), BTreeMap::new());
        for (&id, site) in &layout.sites {
            let zone = site.zone.as_ref();
            sites.resize_with(id.0.into(), || None);
            sites.push(Some(Entry {
                site,
                zone: zone.map_or(id, |zone| *zones.entry(zone).or_insert(id)),
                servers: 0,
                nearest: OnceCell::new(),
            }));
        }
        for (_, member) in layout.servers().filter(|(_, it)| !it.draining) {
            if let Some(Some(entry)) = sites.get_mut(usize::from(member.site.0)) {
                entry.servers += 1;
            }
        }
        Self { sites }
    }

    fn entry(&self, id: SiteId) -> &Entry<'a> {
        let entry = self.sites[usize::from(id.0)].as_ref();
        entry.expect("a well-formed layout lists every site that it names")
    }

    /// Each site that has servers.
    pub fn in_service(&self) -> impl Iterator<Item = (SiteId, &'a Site)> {
        let listed = (0..=u16::MAX).map(SiteId).zip(&self.sites);
        listed.filter_map(|(id, it)| Some((id, it.as_ref().filter(|it| it.servers > 0)?.site)))
    }

    pub fn servers_in(&self, site: SiteId) -> usize {
        self.entry(site).servers
    }

    /// Named by its first site.
    pub fn zone_of(&self, site: SiteId) -> SiteId {
        self.entry(site).zone
    }

    pub fn share_a_zone(&self, a: SiteId, b: SiteId) -> bool {
        self.entry(a).zone == self.entry(b).zone
    }

    /// As [`Layout::remoteness`].
    pub fn remoteness(&self, a: SiteId, b: SiteId) -> u64 {
        self.entry(a).site.remoteness(self.entry(b).site) + u64::from(a != b)
    }

    /// The sites of its region that have servers, nearest first.
    pub fn nearest(&self, to: SiteId) -> &[SiteId] {
        let entry = self.entry(to);
        entry.nearest.get_or_init(|| {
            let region = self
                .in_service()
                .filter(|it| it.1.region == entry.site.region);
            let mut sites = Vec::from_iter(region.map(|(id, _)| id));
            sites.sort_by_cached_key(|&site| self.remoteness(to, site));
            sites
        })
    }

    /// Each three of these distinct sites that are neighbours.
    pub fn neighbours_among(&self, sites: &[SiteId]) -> impl Iterator<Item = [SiteId; 3]> {
        let pairs = (0..sites.len()).flat_map(|a| (0..a).map(move |b| (a, b)));
        let threes = pairs.flat_map(|(a, b)| (0..b).map(move |c| [a, b, c]));
        threes
            .map(|three| three.map(|nth| sites[nth]))
            .filter(|three| self.are_neighbours(*three))
    }

    /// Whether a disaster could take these three and no other: they are a site and its two nearest, or the least circle
    /// round them has no other site in it. In a row of sites, they are any three that are next to each other.
    pub fn are_neighbours(&self, mut three: [SiteId; 3]) -> bool {
        // Rounding must not depend on who asks.
        three.sort_unstable();
        let location = |id| self.entry(id).site.location;
        let points = three.map(location);
        let holds_no_other = |centre: Point, inside: SiteId| {
            let radius = points.map(|it| squared(centre, it));
            // A site on the circle is outside it, however the rounding falls.
            let radius = radius.into_iter().fold(0.0, f64::max) * (1.0 - 1e-9);
            let others = self.nearest(inside).iter().filter(|it| !three.contains(it));
            others
                .map(|&it| location(it))
                .take_while(|&it| squared(location(inside), it) < 4.0 * radius)
                .all(|it| squared(centre, it) >= radius)
        };
        (0..3).any(|nth| holds_no_other(points[nth], three[nth]))
            || holds_no_other(centre_of_least_circle(points), three[1])
    }
}

fn squared(a: Point, b: Point) -> f64 {
    let [x, y] = [a[0] - b[0], a[1] - b[1]];
    x * x + y * y
}

fn centre_of_least_circle([a, b, c]: [Point; 3]) -> Point {
    let [bc, ca, ab] = [squared(b, c), squared(c, a), squared(a, b)];
    // The circumcentre, as a mean of the corners. Opposite an obtuse corner, the middle of the side is nearer.
    let weights = [
        bc * (ca + ab - bc),
        ca * (ab + bc - ca),
        ab * (bc + ca - ab),
    ];
    let weights = match [bc >= ca + ab, ca >= ab + bc, ab >= bc + ca] {
        [true, ..] => [0.0, 1.0, 1.0],
        [_, true, _] => [1.0, 0.0, 1.0],
        [.., true] => [1.0, 1.0, 0.0],
        _ => weights,
    };
    let total: f64 = weights.iter().sum();
    [0, 1].map(|axis| (weights[0] * a[axis] + weights[1] * b[axis] + weights[2] * c[axis]) / total)
}
