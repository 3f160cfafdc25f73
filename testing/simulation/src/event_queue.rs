//! Simulated time: what happens next, and when.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use directory::{ServerId, SiteId};

use crate::{
    Fault, StoreFault,
    machine::Input,
    streams::{Packet, Pipe},
};

pub(crate) enum Event {
    Frame {
        from: ServerId,
        to: ServerId,
        frame: Bytes,
    },
    /// `life` counts a machine's processes. What was meant for an earlier one dies with it.
    Input {
        server: ServerId,
        life: u32,
        input: Input,
    },
    Packet(Arc<Pipe>, Packet),
    LinkIsFree(SiteId),
    StoreRecovers(StoreFault),
    Turn(ServerId),
    ToServer {
        server: ServerId,
        datagram: usize,
        replayed: bool,
    },
    ToVehicle {
        vehicle: usize,
        path: vehicle::Path,
        datagram: Vec<u8>,
    },
    ReportDue(usize),
    VehicleWakes(usize),
    Operator,
    Fault(Fault),
}

#[derive(Default)]
pub(crate) struct EventQueue {
    pub now: Duration,
    /// Ties happen in the order that they were added.
    events: BTreeMap<(Duration, u64), Event>,
    added: u64,
}

impl EventQueue {
    pub fn at(&mut self, when: Duration, event: Event) {
        self.added += 1;
        self.events.insert((when.max(self.now), self.added), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event, or to `until` if that comes first.
    pub fn next(&mut self, until: Duration) -> Option<Event> {
        let next = self
            .events
            .first_entry()
            .filter(|next| next.key().0 <= until);
        self.now = next.as_ref().map_or(until, |next| next.key().0);
        next.map(|next| next.remove())
    }
}

pub(crate) const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}
