//! Which way each datagram goes: to which of the group's addresses, and from which of the vehicle's ports.
//!
//! Any server takes any packet, and a second copy is harmless. So a vehicle need not wait for routes to leave a dead server
//! or site. Another port has ECMP pick another server, and leaves a bad NAT entry behind. Another address leads to other
//! sites. See `journal/stepping-round-a-dead-path.md`.

use core::time::Duration;

use rand::Rng;

use crate::lease::Lease;

/// A lone loss says little about home, and a report that goes elsewhere costs the group a crossing between sites.
const STAY_AFTER_A_LOSS_S: u32 = 2;
/// If home stays dead, it is sent one packet in so long. Two of them renew the [`Lease`] before it ends.
const STAY_S: u32 = 4;
/// Fewer are common on a poor radio, where probes would only add to the bill.
const DARK_AFTER_MISSES: u8 = 3;
/// Retries in a row after which a spare port is replaced, in case a NAT has a bad entry for every one. That is about 9 s.
const RENEW_AFTER: u8 = 8;
/// To replace an only port loses every answer that is on its way, so that waits for longer than the slowest round trip.
const RENEW_THE_ONLY_PORT_AFTER: u8 = 16;

/// And this where answers are known to take so long that a new port would lose some.
const RENEW_ON_A_SLOW_LINK_AFTER: u8 = 32;
const SLOW_FROM: Duration = Duration::from_secs(4);

/// The way that one datagram goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C)]
pub struct Path {
    /// Its place in the list of the group's addresses.
    pub address: u8,
    /// Names a source port, and is not its number. A name that is new to its [socket](Self::socket) asks for a new port there.
    pub port: u8,
}

impl Path {
    /// The first address, from the first port.
    pub const HOME: Self = Self {
        address: 0,
        port: 0,
    };

    /// Which of the host's sockets it leaves from. It is below [`Ports::SOCKETS`], and always 0 for a host that has one.
    pub fn socket(self) -> usize {
        usize::from(self.port) % Ports::SOCKETS
    }
}

/// What a host can do with its source ports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ports {
    /// It has one, and cannot change it.
    #[default]
    Fixed,
    /// It has one socket, which it can close and open again on another port.
    OneAtATime,
    /// It can hold [`SOCKETS`](Self::SOCKETS) open, and reads them all. Each may be opened when it is first named.
    Several,
}

impl Ports {
    /// The most that a vehicle uses at once.
    pub const SOCKETS: usize = 4;
}

/// The ways that a host can send, for [`Vehicle::set_paths`](crate::Vehicle::set_paths).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Paths {
    /// How many addresses the group has. The first is home, which is used whenever it works. 0 counts as 1.
    pub addresses: u8,
    /// What it can do with its source ports.
    pub ports: Ports,
    /// Whether a packet is copied as soon as its ack is later than usual, well before it counts as lost.
    pub copies_early: bool,
}

impl Paths {
    /// As in release 0.3.0: one path, and no early copy. A vehicle begins so, since its host may ignore paths.
    pub const AS_IN_0_3: Self = Self {
        addresses: 1,
        ports: Ports::Fixed,
        copies_early: false,
    };

    /// With early copies.
    pub const fn new(addresses: u8, ports: Ports) -> Self {
        Self {
            addresses,
            ports,
            copies_early: true,
        }
    }
}

/// What a packet for a further address waits for.
pub(crate) enum First {
    /// An empty packet goes home by this path. It is no part of the flight, so its loss costs nothing.
    Probe(Path),
    WaitUntil(Duration),
}

/// Remembers the path that last worked, and orders the others.
#[derive(Clone, Copy)]
pub(crate) struct Steering {
    paths: Paths,
    /// Where a first try goes.
    address: u8,
    socket: u8,
    /// How often each socket's port has been replaced.
    renewals: [u8; Ports::SOCKETS],
    /// Retries since any answer came.
    unheard: u8,
    is_slow: bool,
    /// The further address to try first: the last that worked, or one drawn at random, so that a site's vehicles spread out. 0 until then.
    spare: u8,
    /// While it is away, when to try home again.
    home_at_s: u32,
    /// It has come back, and home has yet to answer.
    is_trying_home: bool,
    /// The path that last answered only ever refuses.
    is_moving_on: bool,
    /// Retries since the first try that went home out of turn, for want of a lease.
    detours: u8,
    /// Tries of home that have gone unanswered, in a row, while a further address answered.
    home_misses: u8,
    pub lease: Lease,
}

impl Steering {
    pub fn new(paths: Paths) -> Self {
        Self {
            paths,
            address: 0,
            socket: 0,
            renewals: [0; _],
            unheard: 0,
            is_slow: false,
            spare: 0,
            home_at_s: 0,
            is_trying_home: false,
            is_moving_on: false,
            detours: 0,
            home_misses: 0,
            lease: Lease::default(),
        }
    }

    pub fn paths(&self) -> Paths {
        self.paths
    }

    /// A place in the old list means nothing in the new, so it goes home. Its port stays, if the host can keep that.
    pub fn set(&mut self, paths: Paths) {
        let before = core::mem::replace(self, Self::new(paths));
        self.lease = before.lease;
        if before.paths.ports == paths.ports {
            (self.socket, self.renewals) = (before.socket, before.renewals);
        }
    }

    /// As [`path`](Self::path), for a packet. Its answer is of no use without a lease, so until there is one it goes home.
    pub fn packet_path(&mut self, retries: u8, now: Duration, rng: &mut impl Rng) -> Path {
        let may_ask = self.lease.may_ask(now);
        let needs_a_lease = may_ask && !self.lease.covers(now, now);
        self.detours = self.detours.min(retries.saturating_sub(1));
        if needs_a_lease && retries == 0 {
            self.home_at_s = 0;
        }
        let mut path = self.path(retries - self.detours, now, rng);
        if needs_a_lease && path.address != 0 {
            (path.address, self.detours) = (0, self.detours + 1);
        }
        if path.address == 0 && may_ask {
            self.lease.on_asked(now);
        } else if path.address != 0 {
            self.lease.on_tried(now);
        }
        path
    }

    /// Home has missed several tries, and a further address answers. A report that went home now would only be lost.
    pub fn is_home_dark(&self) -> bool {
        self.home_misses >= DARK_AFTER_MISSES && self.address != 0
    }

    /// Call it while [that](Self::is_home_dark) is so, when a packet is due. Says what must come first.
    pub fn before_a_packet(&mut self, now: Duration) -> Option<First> {
        let may_ask = self.lease.may_ask(now);
        let needs_a_lease = may_ask && !self.lease.covers(now, now);
        let is_time = now.as_secs() as u32 >= self.home_at_s;
        if let Some(at) = self.lease.pending_until().filter(|_| needs_a_lease) {
            return Some(First::WaitUntil(at));
        } else if !(needs_a_lease || may_ask && is_time) {
            return None;
        }
        self.home_at_s = (now.as_secs() as u32).saturating_add(STAY_S);
        self.lease.on_asked(now);
        Some(First::Probe(self.on(0, self.socket)))
    }

    /// Whether an answer to the packet that is going by `path` will not be believed. It then need carry no report.
    pub fn is_searching(&self, path: Path, now: Duration) -> bool {
        path.address != 0 && self.lease.is_out_of_reach(now) && !self.lease.is_sure(now)
    }

    /// The least time from a packet on `path` to its retry. A thief who is nearer than home must not have the reports
    /// before home can object.
    pub fn patience_with(&self, path: Path) -> Duration {
        self.lease.patience() * u32::from(path.address == 0 && self.paths.addresses > 1)
    }

    /// Whether an answer may be acted on. Its packet was `sent` by `path`, and it `came_from_home` or did not.
    pub fn believes(
        &mut self,
        (path, sent): (Path, Duration),
        came_from_home: bool,
        now: Duration,
    ) -> bool {
        // A copy tells a thief enough to answer its first try too.
        let is_homes = path.address == 0 && came_from_home;
        let is_believed = self.paths.addresses <= 1
            || !self.lease.has_objection(now) && (is_homes || self.lease.covers(sent, now));
        self.lease.on_answer(is_believed, now);
        if is_believed && is_homes {
            self.lease.on_home_answered(sent);
        }
        is_believed
    }

    /// The path for a datagram that follows so many unanswered ones. Each address has its turn from one port, and then from the next.
    pub fn path(&mut self, retries: u8, now: Duration, rng: &mut impl Rng) -> Path {
        if retries == 0 && self.address != 0 && now.as_secs() as u32 >= self.home_at_s {
            (self.address, self.is_trying_home, self.is_moving_on) = (0, true, false);
        }
        let retries = retries.wrapping_add(self.is_moving_on.into());
        let Some(earlier) = retries.checked_sub(1) else {
            return self.on(self.address, self.socket);
        };
        let count = self.paths.addresses.max(1);
        if self.spare == 0 && count > 1 {
            self.spare = rng.random_range(1..count);
        }
        // The order is home, the spare, and the rest of the list after that. It is away only at the spare.
        let address = match (u32::from(retries) + u32::from(self.address != 0)) % u32::from(count) {
            0 => 0,
            nth => 1 + (u32::from(self.spare) + nth - 2) % u32::from(count - 1),
        };
        self.unheard = self.unheard.wrapping_add(1);
        let renews = self.needs_a_new_port();
        let step = match self.paths.ports {
            Ports::Fixed | Ports::OneAtATime => 0,
            // Never the one that last worked, where a slow link's answers may be heading.
            Ports::Several if renews => 1,
            // The first goes by the very path that worked. From another port, that address too might lead to the dead server.
            Ports::Several if self.is_trying_home && earlier == 0 => 0,
            Ports::Several => 1 + earlier / count,
        };
        let socket = self.socket.wrapping_add(step) % Ports::SOCKETS as u8;
        let renewals = &mut self.renewals[usize::from(socket)];
        *renewals = renewals.wrapping_add(renews.into());
        self.on(address as u8, socket)
    }

    /// Ends a stay at a further address now.
    pub fn try_home(&mut self) {
        (self.home_at_s, self.is_moving_on) = (0, false);
    }

    /// Has what follows begin with the next path, until an answer comes.
    pub fn move_on(&mut self) {
        self.is_moving_on = true;
    }

    pub fn last_to_work(&self) -> Path {
        self.on(self.address, self.socket)
    }

    fn needs_a_new_port(&self) -> bool {
        let each = |retries| self.unheard.is_multiple_of(retries);
        match self.paths.ports {
            Ports::Fixed => false,
            _ if self.is_slow => each(RENEW_ON_A_SLOW_LINK_AFTER),
            Ports::OneAtATime => each(RENEW_THE_ONLY_PORT_AFTER),
            // With one address, only a port can leave a dead server, and all four may lead there.
            Ports::Several => {
                each(RENEW_AFTER) || self.paths.addresses <= 1 && matches!(self.unheard, 4 | 6)
            }
        }
    }

    fn on(&self, address: u8, socket: u8) -> Path {
        let renewals = self.renewals[usize::from(socket) % Ports::SOCKETS];
        Path {
            address,
            port: renewals.wrapping_mul(Ports::SOCKETS as u8) | socket,
        }
    }

    pub fn on_round_trip(&mut self, took: Duration) {
        self.is_slow = took >= SLOW_FROM;
        self.lease.is_link_slow = self.is_slow;
    }

    pub fn is_trying_home(&self) -> bool {
        self.is_trying_home
    }

    /// How many copies are worth sending together, since no one path is known to be the right one.
    pub fn fan_out(&self) -> u8 {
        match (self.paths.addresses, self.paths.ports) {
            _ if self.is_trying_home => 1,
            (4.., _) => 3,
            (3, _) | (_, Ports::Several) => 2,
            _ => 1,
        }
    }

    /// Whether a first try that took `path` is from before it came home. Its answer then says nothing against home.
    pub fn has_left(&self, path: Path) -> bool {
        path.address != 0 && self.address == 0 && !self.is_moving_on
    }

    pub fn on_heard(&mut self) {
        self.unheard = 0;
        self.lease.on_heard();
    }

    /// A datagram that took `path` has been answered.
    pub fn worked(&mut self, path: Path, now: Duration) {
        if path.address >= self.paths.addresses.max(1) {
            return;
        }
        self.is_moving_on = false;
        let home_failed_again = core::mem::take(&mut self.is_trying_home);
        let misses = u8::from(home_failed_again || path.address != self.address)
            + core::mem::take(&mut self.detours);
        self.home_misses = self.home_misses.saturating_add(misses) * u8::from(path.address != 0);
        self.on_heard();
        if path.address != 0 && self.address == 0 {
            let stay_s = match home_failed_again {
                true => STAY_S,
                false => STAY_AFTER_A_LOSS_S,
            };
            self.home_at_s = (now.as_secs() as u32).saturating_add(stay_s);
        }
        if path.address != 0 {
            self.spare = path.address;
        }
        self.address = path.address;
        if self.paths.ports == Ports::Several {
            self.socket = path.socket() as u8;
        }
    }
}
