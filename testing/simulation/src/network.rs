//! The links between servers: slow, sometimes cut, and in some runs as unruly as datagrams.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use directory::{ServerId, SiteId};
use rand::Rng;

use crate::{
    World,
    event_queue::{Event, ms},
    machine::Input,
    squeezes::Squeeze,
    uplink::Uplink,
};

/// Nothing gets from `from` to `to` for a while.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub from: Vec<ServerId>,
    pub to: Vec<ServerId>,
    pub until: Duration,
    /// Frames wait for the heal, as they do on a TCP connection that survives it.
    pub stalls: bool,
}

/// Given a real frame with its sender and receiver, makes those that arrive ahead of it.
type Forger = dyn FnMut(ServerId, ServerId, &[u8]) -> Vec<(ServerId, ServerId, Bytes)>;

/// May change a message of the copy protocol. It is told whether that is a reply.
type CopyForger = dyn FnMut(&mut Vec<u8>, bool);

#[derive(Default)]
pub(crate) struct Network {
    pub cuts: Vec<Cut>,
    /// Added to every frame that enters or leaves the site.
    pub site_delays: BTreeMap<SiteId, Duration>,
    pub site_uplinks: BTreeMap<SiteId, Uplink>,
    pub squeezes: BTreeMap<SiteId, Squeeze>,
    /// From one server to another. A frame may queue there for any time, as it does behind a connection's window.
    pub connections: BTreeMap<(ServerId, ServerId), Uplink>,
    /// Frames to this server are lost if they have any of these secrets, and so the directory that goes with it.
    pub withheld: Option<(ServerId, Vec<[u8; 32]>)>,
    pub forger: Option<Box<Forger>>,
    pub copy_forger: Option<Box<CopyForger>>,
    /// When each link's last frame arrives. The next cannot overtake it.
    busy_until: BTreeMap<(ServerId, ServerId), Duration>,
    traffic: BTreeMap<ServerId, Traffic>,
}

/// One server's frames that were not cut off, counted when they were sent.
#[derive(Default)]
pub struct Traffic {
    pub frames_sent: u64,
    pub bytes_sent: u64,
    pub largest_frame_bytes: usize,
    pub frames_received: u64,
    pub bytes_received: u64,
    /// Of every frame that it sent, and when.
    pub hash: u64,
    /// Those that it sent to.
    pub peers: BTreeSet<ServerId>,
}

impl Network {
    fn count(&mut self, from: ServerId, to: ServerId, frame: &[u8], now: Duration) {
        let bytes = frame.len();
        let sender = self.traffic.entry(from).or_default();
        sender.hash =
            xxhash_rust::xxh3::xxh3_64_with_seed(frame, sender.hash ^ now.as_nanos() as u64);
        sender.frames_sent += 1;
        sender.bytes_sent += bytes as u64;
        sender.largest_frame_bytes = sender.largest_frame_bytes.max(bytes);
        sender.peers.insert(to);
        let receiver = self.traffic.entry(to).or_default();
        receiver.frames_received += 1;
        receiver.bytes_received += bytes as u64;
    }

    fn cut(&self, from: ServerId, to: ServerId) -> Option<&Cut> {
        self.cuts
            .iter()
            .find(|cut| cut.from.contains(&from) && cut.to.contains(&to))
    }
}

impl World {
    /// All since the last call.
    pub fn take_traffic(&mut self) -> BTreeMap<ServerId, Traffic> {
        std::mem::take(&mut self.network.traffic)
    }

    /// From now on any server may lie, so acks and disks are no longer held to the promises.
    pub fn forge_frames(
        &mut self,
        forger: impl FnMut(ServerId, ServerId, &[u8]) -> Vec<(ServerId, ServerId, Bytes)> + 'static,
    ) {
        self.network.forger = Some(Box::new(forger));
    }

    /// Likewise, on the connections between servers' disks.
    pub fn forge_copies(&mut self, forger: impl FnMut(&mut Vec<u8>, bool) + 'static) {
        self.network.copy_forger = Some(Box::new(forger));
        self.decoder.allows_renumbering = true;
    }

    pub(crate) fn has_liars(&self) -> bool {
        self.network.forger.is_some() || self.network.copy_forger.is_some()
    }

    pub(crate) fn deliver_frame(&mut self, from: ServerId, to: ServerId, frame: Bytes) {
        if !self.releases.can_read(to, &frame) {
            return;
        }
        let forged = self.network.forger.as_mut().map(|it| it(from, to, &frame));
        for (from, to, frame) in forged.into_iter().flatten().chain([(from, to, frame)]) {
            self.feed(to, Input::Frame(from, frame));
        }
    }

    /// One way. No site is further than 35 ms, unless neighbours are.
    fn delay_between(&self, a: SiteId, b: SiteId) -> Duration {
        let uplinks = [a, b]
            .into_iter()
            .filter_map(|site| self.network.site_delays.get(&site).filter(|_| a != b));
        let distance = self.shape.delay_a_site * a.0.abs_diff(b.0).into();
        distance.min(self.shape.delay_a_site.max(ms(35))) + uplinks.sum()
    }

    /// The link that all of `from`'s site shares, if the way to `to` has one.
    fn site_uplink(&mut self, from: ServerId, to: ServerId) -> Option<&mut Uplink> {
        let site = self.machines[&from].site;
        let leaves = self.machines.get(&to)?.site != site;
        self.network.site_uplinks.get_mut(&site).filter(|_| leaves)
    }

    /// On a connection for copies.
    pub(crate) fn arrival_of_packet(
        &mut self,
        from: ServerId,
        to: ServerId,
        bytes: usize,
    ) -> Option<Duration> {
        let now = self.event_queue.now;
        let mut late = self.machines.get_mut(&from)?.uplink.send_copy(bytes, now);
        if let Some(uplink) = self.site_uplink(from, to) {
            late += uplink.send_copy(bytes, now);
        }
        let (source, destination) = (&self.machines[&from], self.machines.get(&to)?);
        let delay =
            self.delay_between(source.site, destination.site) + late + destination.inbound_delay;
        let leaves = self
            .network
            .cut(from, to)
            .map_or(self.event_queue.now, |cut| cut.until);
        Some(leaves + delay + Duration::from_micros(self.rng.random_range(50..500)))
    }

    /// The end of a connection comes after all that was sent on it, and crosses no partition.
    pub(crate) fn send_close(&mut self, from: ServerId, to: ServerId) {
        if from == to || self.network.cut(from, to).is_some() {
            return;
        }
        let arrives = self.event_queue.now
            + self.delay_between(self.machines[&from].site, self.machines[&to].site);
        let last_frame = self
            .network
            .busy_until
            .get(&(from, to))
            .copied()
            .unwrap_or_default();
        let (life, input) = (self.machines[&to].life, Input::Closed(from));
        self.event_queue.at(
            arrives.max(last_frame),
            Event::Input {
                server: to,
                life,
                input,
            },
        );
    }

    pub(crate) fn send_frame(&mut self, from: ServerId, to: ServerId, frame: Bytes) {
        if let Some(frame) = self.squeeze(from, to, frame) {
            self.carry_frame(from, to, frame);
        }
    }

    pub(crate) fn carry_part_of_a_frame(&mut self, from: ServerId, to: ServerId) {
        if self.network.cut(from, to).is_some() {
            return;
        }
        let delay = self.delay_between(self.machines[&from].site, self.machines[&to].site);
        let last_frame = self.network.busy_until.get(&(from, to)).copied();
        let (life, input) = (self.machines[&to].life, Input::PartOfAFrame(from));
        self.event_queue.at(
            (self.event_queue.now + delay).max(last_frame.unwrap_or_default()),
            Event::Input {
                server: to,
                life,
                input,
            },
        );
    }

    pub(crate) fn carry_frame(&mut self, from: ServerId, to: ServerId, frame: Bytes) {
        let now = self.event_queue.now;
        let leaves = match self.network.cut(from, to) {
            Some(Cut { stalls: false, .. }) => return,
            Some(Cut { until, .. }) => *until,
            None => now,
        };
        if let Some((server, secrets)) = &self.network.withheld
            && *server == to
            && (secrets.iter()).any(|it| memchr::memmem::find(&frame, it).is_some())
        {
            return;
        }
        self.network.count(from, to, &frame, now);
        let uplink = &mut self
            .machines
            .get_mut(&from)
            .expect("it is a machine")
            .uplink;
        let Some(late) = uplink.send_frame(frame.len(), now, &mut self.rng) else {
            return;
        };
        let queued = self
            .site_uplink(from, to)
            .map(|it| it.queue_frame(frame.len(), now));
        let (Some(destination), Some(queued)) = (
            self.machines.get(&to),
            queued.unwrap_or(Some(Duration::ZERO)),
        ) else {
            return;
        };
        let delay = self.delay_between(self.machines[&from].site, destination.site);
        let connection = self.network.connections.get_mut(&(from, to));
        let queued =
            queued + connection.map_or(Duration::ZERO, |it| it.send_copy(frame.len(), now));
        let late = late + queued + destination.inbound_delay;
        let is_far = (destination.site.0 == 1) != (self.machines[&from].site.0 == 1);
        let delay = delay + self.shape.far_site_delay * u32::from(is_far);
        let arrives = leaves + late + delay + Duration::from_micros(self.rng.random_range(50..500));

        if self.rng.random_bool(self.shape.frame_mishaps) {
            // Late and out of order, which a second connection can cause; or twice; or never.
            for _ in 0..self.rng.random_range(0..=2) {
                let late = ms(self.rng.random_range(0..3000));
                self.event_queue.at(
                    arrives + late,
                    Event::Frame {
                        from,
                        to,
                        frame: frame.clone(),
                    },
                );
            }
        } else {
            let busy_until = self.network.busy_until.entry((from, to)).or_default();
            *busy_until = arrives.max(*busy_until);
            self.event_queue
                .at(*busy_until, Event::Frame { from, to, frame });
        }
    }
}
