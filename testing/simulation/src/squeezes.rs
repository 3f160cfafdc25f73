//! A site's link as TCP shares it, packet by packet. Each connection gets its turn, so a long frame holds up only those for
//! the same peer, and that peer sees it arrive. Datagrams and copies pass it by.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use directory::{ServerId, SiteId};
use rand::Rng;

use crate::{
    World,
    event_queue::{Event, ms},
};

const PACKET_BYTES: usize = 1448;
const HEADER_BYTES: usize = 52;
/// A frame that finds more than this ahead of it is dropped, as the mesh drops those that its socket does not take.
const SOCKET_BYTES: usize = 4 << 20;
/// A full link drops packets. This is the chance that one stops its connection until a time-out.
const TIME_OUTS: f64 = 0.01;

#[derive(Default)]
pub(crate) struct Squeeze {
    pub bytes_per_s: Option<u32>,
    /// Those with frames to send. The first is next.
    connections: VecDeque<Connection>,
    /// An [`Event::LinkIsFree`] is due.
    is_sending: bool,
}

struct Connection {
    from: ServerId,
    to: ServerId,
    life: u32,
    frames: VecDeque<Bytes>,
    /// Of the first frame.
    sent_bytes: usize,
    unsent_bytes: usize,
    stalled_until: Duration,
}

impl World {
    /// Gives the frame back if no such link is in its way.
    pub(crate) fn squeeze(&mut self, from: ServerId, to: ServerId, frame: Bytes) -> Option<Bytes> {
        let (site, life) = (self.machines[&from].site, self.machines[&from].life);
        let leaves = self.machines.get(&to).is_some_and(|it| it.site != site);
        let Some(link) = self.network.squeezes.get_mut(&site).filter(|_| leaves) else {
            return Some(frame);
        };
        let is_ours = |it: &Connection| (it.from, it.to, it.life) == (from, to, life);
        let nth = link
            .connections
            .iter()
            .position(is_ours)
            .unwrap_or_else(|| {
                link.connections.push_back(Connection {
                    from,
                    to,
                    life,
                    frames: VecDeque::new(),
                    sent_bytes: 0,
                    unsent_bytes: 0,
                    stalled_until: Duration::ZERO,
                });
                link.connections.len() - 1
            });
        let connection = &mut link.connections[nth];
        if connection.unsent_bytes <= SOCKET_BYTES {
            connection.unsent_bytes += frame.len();
            connection.frames.push_back(frame);
        }
        if !std::mem::replace(&mut link.is_sending, true) {
            (self.event_queue).after(Duration::ZERO, Event::LinkIsFree(site));
        }
        None
    }

    pub(crate) fn send_next_packet(&mut self, site: SiteId) {
        let now = self.event_queue.now;
        let link = self.network.squeezes.get_mut(&site).expect("it is sending");
        (link.connections).retain(|it| self.machines[&it.from].life == it.life);
        let ready = (link.connections.iter()).position(|it| now >= it.stalled_until);
        let Some(mut connection) = ready.and_then(|nth| link.connections.remove(nth)) else {
            link.is_sending = !link.connections.is_empty();
            if link.is_sending {
                self.event_queue.after(ms(1), Event::LinkIsFree(site));
            } else if link.bytes_per_s.is_none() {
                self.network.squeezes.remove(&site);
            }
            return;
        };

        let bytes = connection.unsent_bytes.min(PACKET_BYTES);
        connection.unsent_bytes -= bytes;
        connection.sent_bytes += bytes;
        let mut whole = Vec::new();
        while let Some(frame) =
            (connection.frames).pop_front_if(|it| it.len() <= connection.sent_bytes)
        {
            connection.sent_bytes -= frame.len();
            whole.push(frame);
        }
        let (from, to, is_mid_frame) = (connection.from, connection.to, connection.sent_bytes > 0);
        if !connection.frames.is_empty() {
            if link.bytes_per_s.is_some() && self.rng.random_bool(TIME_OUTS) {
                connection.stalled_until = now + ms(self.rng.random_range(200..500));
            }
            link.connections.push_back(connection);
        }
        let sending = |rate| Duration::from_secs((HEADER_BYTES + bytes) as u64) / rate;
        let takes = link.bytes_per_s.map_or(Duration::ZERO, sending);
        self.event_queue.after(takes, Event::LinkIsFree(site));
        (whole.into_iter()).for_each(|frame| self.carry_frame(from, to, frame));
        if is_mid_frame {
            self.carry_part_of_a_frame(from, to);
        }
    }
}
