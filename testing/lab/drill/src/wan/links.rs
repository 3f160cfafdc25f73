//! What befalls a packet between two servers: whether it arrives, and when.

use std::{
    collections::{HashMap, HashSet},
    net::IpAddr,
    sync::{Mutex, RwLock},
    time::{Duration, Instant},
};

use check::record::{LinkTotals, QueueTotals};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use workload::SiteLink;

use crate::{
    Locked,
    network::{Cut, Map, Uplink},
};

pub struct Links {
    map: Map,
    node_at: HashMap<IpAddr, usize>,
    /// By node: its own way out, if `slow_net` will befall it.
    uplinks: Vec<Option<Uplink>>,
    /// Pairs of nodes, the sender first.
    cuts: RwLock<HashSet<[usize; 2]>>,
    sites: Vec<Mutex<Site>>,
}

struct Site {
    link: SiteLink,
    up: Queue,
    down: Queue,
    random: SmallRng,
    totals: LinkTotals,
}

/// First in, first out, dropping at the tail.
#[derive(Default)]
struct Queue {
    idle_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub struct Journey {
    /// The sender and the receiver.
    nodes: [usize; 2],
    bytes: usize,
    pub place: Place,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Sender,
    SendersSite,
    ReceiversSite,
    Receiver,
}

impl Links {
    pub(super) fn new(map: Map, seed: u64) -> anyhow::Result<Self> {
        let site = |site: usize| Site {
            link: SiteLink::default(),
            up: Queue::default(),
            down: Queue::default(),
            random: SmallRng::seed_from_u64(seed.rotate_left(8) ^ site as u64),
            totals: LinkTotals {
                bytes_to: vec![0; map.one_way.len()],
                ..LinkTotals::default()
            },
        };
        Ok(Self {
            sites: (0..map.one_way.len()).map(site).map(Mutex::new).collect(),
            node_at: map.nodes_by_address(),
            uplinks: map.open_uplinks()?,
            cuts: RwLock::default(),
            map,
        })
    }

    /// Sites count from 0. Packets that are already queued keep their times.
    pub fn set(&self, site: usize, link: SiteLink) {
        self.sites[site].locked().link = link;
    }

    /// Replaces all the cuts.
    pub fn set_cuts(&self, cuts: &[&Cut]) {
        let mut pairs = HashSet::new();
        for cut in cuts {
            for &from in &cut.from {
                pairs.extend(cut.to.iter().map(|&to| [from, to]));
            }
        }
        *self.cuts.write().expect("a panic ends the drill") = pairs;
    }

    pub(super) fn totals(&self) -> Vec<LinkTotals> {
        let read = |site: &Mutex<Site>| {
            let totals = &mut site.locked().totals;
            LinkTotals {
                worst_lag_us: std::mem::take(&mut totals.worst_lag_us),
                ..totals.clone()
            }
        };
        self.sites.iter().map(read).collect()
    }

    /// `None` for what is not IPv4 between two servers, such as the kernel's own announcements.
    pub(super) fn journey(&self, packet: &[u8]) -> Option<Journey> {
        let header = packet.first_chunk::<20>().filter(|it| it[0] >> 4 == 4)?;
        let node = |at: usize| {
            self.node_at
                .get(&IpAddr::from(*header[at..].first_chunk::<4>()?))
        };
        Some(Journey {
            nodes: [*node(12)?, *node(16)?],
            bytes: packet.len(),
            place: Place::Sender,
        })
    }

    /// Takes a packet as far as it can go at `now`. Returns when it gets to its new place, unless it never does.
    pub(super) fn advance(&self, mut journey: Journey, now: Instant) -> Option<(Instant, Journey)> {
        let Journey { nodes, bytes, .. } = journey;
        let [from, to] = nodes.map(|node| self.map.nodes[node].site);
        let mut due = now;
        while due == now {
            (due, journey.place) = match journey.place {
                Place::Sender if from == to => (now + self.leave(journey)?, Place::Receiver),
                Place::Sender => (now + self.leave(journey)?, Place::SendersSite),
                Place::SendersSite => (self.cross(from, to, bytes, now)?, Place::ReceiversSite),
                Place::ReceiversSite => {
                    let Site {
                        link, down, totals, ..
                    } = &mut *self.sites[to].locked();
                    let received =
                        down.pass(bytes, now, link.down_mbit_s, link.buffer, &mut totals.down);
                    (received?, Place::Receiver)
                }
                Place::Receiver => break,
            };
        }
        Some((due, journey))
    }

    pub(super) fn note_lag(&self, journey: Journey, lag: Duration) {
        let site = self.map.nodes[journey.nodes[0]].site;
        let worst = &mut self.sites[site].locked().totals.worst_lag_us;
        *worst = (*worst).max(lag.as_micros() as u64);
    }

    /// How long a packet takes to leave its server.
    fn leave(&self, Journey { nodes, bytes, .. }: Journey) -> Option<Duration> {
        if self
            .cuts
            .read()
            .expect("a panic ends the drill")
            .contains(&nodes)
        {
            return None;
        }
        match &self.uplinks[nodes[0]] {
            Some(uplink) => uplink.full_for().is_none().then(|| uplink.send(bytes)),
            None => Some(Duration::ZERO),
        }
    }

    fn cross(&self, from: usize, to: usize, bytes: usize, now: Instant) -> Option<Instant> {
        let far = self.sites[to].locked().link;
        let Site {
            link,
            up,
            random,
            totals,
            ..
        } = &mut *self.sites[from].locked();
        let sent = up.pass(bytes, now, link.up_mbit_s, link.buffer, &mut totals.up)?;
        totals.bytes_to[to] += bytes as u64;
        if random.random_bool(link.loss.max(far.loss)) {
            totals.lost += 1;
            return None;
        }
        Some(sent + self.map.one_way[from][to] + link.delay.max(far.delay))
    }
}

impl Queue {
    /// When the last of these bytes has passed, unless there is no room for them.
    fn pass(
        &mut self,
        bytes: usize,
        now: Instant,
        mbit_s: Option<f64>,
        buffer: Duration,
        totals: &mut QueueTotals,
    ) -> Option<Instant> {
        let mut passed = now;
        if let Some(mbit_s) = mbit_s {
            let begins = self.idle_at.map_or(now, |idle_at| idle_at.max(now));
            if begins > now + buffer {
                totals.dropped += 1;
                return None;
            }
            let takes = Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit_s);
            totals.busy_ns += takes.as_nanos() as u64;
            passed = *self.idle_at.insert(begins + takes);
        }
        totals.packets += 1;
        totals.bytes += bytes as u64;
        Some(passed)
    }
}
