//! A blocking UDP client: sockets and a clock around a [`Vehicle`].

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    time::{Duration, Instant},
};

use wire::{AddressList, BadCredentials, Credentials, MAX_DATAGRAM_BYTES, PrivateKey, Secret};

use crate::{
    Acked, Event, FileStore, Inbox, Outbox, Outcome, PushError, ReceiveError, Renumbered, Vehicle,
    host_addresses::HostAddresses, host_clock::HostClock, uplink::Uplink,
};

/// Sends a vehicle's reports to the group's address. It has no thread: it works only while one of
/// [`step`](Self::step), [`run_for`](Self::run_for) and [`flush`](Self::flush) is running.
pub struct Client<O, K = Secret> {
    vehicle: Vehicle<O, K>,
    inbox: Option<Box<Inbox<FileStore>>>,
    uplink: Uplink,
    addresses: Box<HostAddresses>,
    started: Instant,
    clock: HostClock,
}

/// Why a [`Client`] stopped, or something that its caller must be told.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// They could never complete a handshake.
    #[error(transparent)]
    Credentials(#[from] BadCredentials),
    /// The group refuses this vehicle until an operator gives it a new key.
    #[error(
        "this vehicle has been revoked, or its key replaced; `wrenfield enroll NAME --replace` gives it a new one"
    )]
    Revoked,
    /// No report was acknowledged for as long as the caller would wait. All are still in the outbox.
    #[error(
        "{unacknowledged} reports are still unacknowledged, as {group} has saved none for {patience:?}; \
         check that the group is running there, and that these credentials are from that group, and registered there"
    )]
    Stalled {
        /// Where they were sent.
        group: SocketAddr,
        /// How many reports the outbox holds.
        unacknowledged: usize,
        /// How long it waited.
        patience: Duration,
    },
    /// The oldest report needs a longer datagram than the path carries.
    #[error(
        "the path drops datagrams of {bytes} bytes while shorter ones pass, and the oldest report needs one \
         that long; it is kept, and the rest wait behind it until the vehicle is on a wider path"
    )]
    TooLongForPath {
        /// The length of that datagram.
        bytes: usize,
    },
    /// A warning, returned as an error so that it cannot be overlooked: it is the only sign of a cloned
    /// vehicle. The client has already adopted the new numbers, and the next call carries on.
    #[error("{0}")]
    Renumbered(Renumbered),
    /// Also a warning.
    #[error(
        "damage to the outbox has destroyed {0} of its reports, which are lost; check this vehicle's storage"
    )]
    Lost(usize),
    /// Also a warning. See [`Acked::unchecked`].
    #[error(
        "damage to the outbox kept {0} of its reports from being checked against the group's; they are saved, \
         unless another device has used these credentials, as `wrenfield query` would show"
    )]
    Unchecked(usize),
    /// The UDP socket could not be bound, read or written.
    #[error("the UDP socket failed: {0}")]
    Socket(io::Error),
    /// The outbox's storage failed.
    #[error("the outbox failed: {0}")]
    Outbox(io::Error),
    /// The inbox's storage failed. The command is fetched again later.
    #[error("the inbox failed: {0}")]
    Inbox(io::Error),
}

impl ClientError {
    /// Whether it only tells of something, and the next call carries on.
    pub fn is_warning(&self) -> bool {
        matches!(
            self,
            Self::Renumbered(_) | Self::Lost(_) | Self::Unchecked(_)
        )
    }
}

impl<O: Outbox<Error = io::Error>, K: PrivateKey> Client<O, K> {
    /// Sends to `group`. Reports that `outbox` already holds go first.
    pub fn new(
        group: SocketAddr,
        credentials: Credentials<K>,
        outbox: O,
    ) -> Result<Self, ClientError> {
        Self::to_any(group, credentials, outbox)
    }

    /// Likewise for a name such as `"ingest.example:7100"`, which is looked up once, or for a slice of addresses.
    /// The first is home. It [steps round](Vehicle::set_paths) any that does not answer, by the others and from up to four ports.
    pub fn to_any(
        group: impl ToSocketAddrs,
        credentials: Credentials<K>,
        outbox: O,
    ) -> Result<Self, ClientError> {
        let mut client = Self::unaddressed(credentials, outbox)?;
        client.set_addresses(group)?;
        Ok(client)
    }

    /// For a vehicle that cannot look its group up yet. It keeps its reports until [`send_to`](Self::send_to) is called.
    pub fn unaddressed(credentials: Credentials<K>, outbox: O) -> Result<Self, ClientError> {
        credentials.check()?;
        let clock = HostClock::open(outbox.directory());
        let vehicle = Vehicle::new(credentials, outbox);
        let mut client = Self {
            clock,
            addresses: Box::new(HostAddresses::open(&vehicle)),
            vehicle,
            inbox: None,
            uplink: Uplink::new().map_err(ClientError::Socket)?,
            started: Instant::now(),
        };
        // The date says where each second begins.
        client.now();
        Ok(client)
    }

    /// Sends to these addresses from now on, as [`to_any`](Self::to_any) does.
    pub fn send_to(&mut self, group: impl ToSocketAddrs) -> Result<(), ClientError> {
        self.set_addresses(group)?;
        self.link_is_back();
        Ok(())
    }

    fn set_addresses(&mut self, group: impl ToSocketAddrs) -> Result<(), ClientError> {
        self.addresses.told = (group.to_socket_addrs().map_err(ClientError::Socket)?).collect();
        self.use_addresses().map_err(ClientError::Socket)
    }

    fn use_addresses(&mut self) -> io::Result<()> {
        let paths = self.uplink.set_addresses(self.addresses.all())?;
        self.vehicle.set_paths(paths);
        Ok(())
    }

    /// Gives it the `addresses.bin` that `wrenfield enroll` wrote, so that it has [further addresses](crate::AddressBook) before its
    /// first handshake. It fetches later lists by itself, and keeps them beside its outbox. Returns whether this one was taken.
    pub fn offer_addresses(&mut self, list: &[u8; AddressList::BYTES]) -> bool {
        let is_taken = self.addresses.book.offer(&self.vehicle, list);
        self.follow_the_list(is_taken);
        is_taken
    }

    fn follow_the_list(&mut self, has_changed: bool) {
        if has_changed {
            self.addresses.store();
            // If it fails, the addresses in use stay. It does while the client has yet to be told one.
            let _ = self.use_addresses();
        }
    }

    /// The state machine inside, and through it the outbox.
    pub fn vehicle(&self) -> &Vehicle<O, K> {
        &self.vehicle
    }

    /// For such calls as [`Vehicle::hold_for`] and [`Vehicle::set_extras`]. An ack's extras come back from [`step`](Self::step).
    pub fn vehicle_mut(&mut self) -> &mut Vehicle<O, K> {
        &mut self.vehicle
    }

    /// Has it fetch commands. [`run_for`](Self::run_for) then returns as soon as one is ready.
    pub fn take_commands(&mut self, inbox: Inbox<FileStore>) {
        self.inbox = Some(Box::new(inbox));
    }

    /// The one that [`take_commands`](Self::take_commands) was given.
    pub fn inbox(&mut self) -> Option<&mut Inbox<FileStore>> {
        self.inbox.as_deref_mut()
    }

    /// Puts a report in the outbox, as made now. Reports pushed together share packets.
    pub fn push(&mut self, report: &[u8]) -> Result<(), PushError<io::Error>> {
        let now = self.now();
        self.vehicle.push_at(report, now)
    }

    /// See [`Vehicle::push_all`].
    pub fn push_all(
        &mut self,
        reports: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> (usize, Result<(), PushError<io::Error>>) {
        self.push_all_at(reports, Instant::now())
    }

    /// The same, for reports that had to wait for room.
    pub fn push_all_at(
        &mut self,
        reports: impl IntoIterator<Item = impl AsRef<[u8]>>,
        made: Instant,
    ) -> (usize, Result<(), PushError<io::Error>>) {
        self.now();
        self.vehicle.push_all(reports, made - self.started)
    }

    /// Whether reports that were made at these times would have one date, and so lose nothing by being pushed together.
    pub fn dates_alike(&self, first: Instant, last: Instant) -> bool {
        self.vehicle
            .dates_alike(first - self.started, last - self.started)
    }

    /// See [`Vehicle::push_urgent`].
    pub fn push_urgent(&mut self, report: &[u8]) -> Result<(), PushError<io::Error>> {
        self.push_urgent_at(report, Instant::now())
    }

    /// The same, for one that had to wait.
    pub fn push_urgent_at(
        &mut self,
        report: &[u8],
        made: Instant,
    ) -> Result<(), PushError<io::Error>> {
        self.now();
        self.vehicle.push_urgent(report, made - self.started)
    }

    /// It tells the vehicle the date too, since that goes on through a sleep or a restart.
    fn now(&mut self) -> Duration {
        let now = self.started.elapsed();
        match self.clock.date(now) {
            (date, false) => self.vehicle.set_date(date, now),
            (date, true) => {
                self.vehicle.set_steady_date(date, now);
                self.clock.store();
            }
        }
        now
    }

    /// Says that the wall clock is not set between a run and the first after a reboot, so the time between them counts.
    /// Otherwise reports that wait through a reboot are dated late by that time. Call it before anything else.
    pub fn trust_the_wall_clock(&mut self) {
        self.vehicle.trust_first_date();
    }

    /// See [`Vehicle::link_is_back`].
    pub fn link_is_back(&mut self) {
        self.vehicle.link_is_back();
    }

    /// Sends any reports that are held, and works until all are acknowledged, or none has been for `patience`.
    pub fn flush(&mut self, patience: Duration) -> Result<(), ClientError> {
        self.vehicle.send_now();
        let mut progressed = Instant::now();
        while self.vehicle.pending() > 0 {
            let Some(left) = patience.checked_sub(progressed.elapsed()) else {
                return Err(self.stalled(patience));
            };
            if matches!(self.step(left)?, Some(Event::Acked(acked)) if !acked.released.is_empty()) {
                progressed = Instant::now();
            }
        }
        Ok(())
    }

    /// What [`flush`](Self::flush) says when its patience ends, for a caller that has its own loop.
    pub fn stalled(&self, patience: Duration) -> ClientError {
        if self.vehicle.is_revoked() {
            return ClientError::Revoked;
        }
        if let Some(bytes) = self.vehicle.too_long_for_path() {
            return ClientError::TooLongForPath { bytes };
        }
        ClientError::Stalled {
            group: self.uplink.home(),
            unacknowledged: self.vehicle.pending(),
            patience,
        }
    }

    /// Works for `span`, or until a new command is ready: call it in place of sleeping between reports.
    pub fn run_for(&mut self, span: Duration) -> Result<(), ClientError> {
        let began = Instant::now();
        let has_command = |it: &Self| it.inbox.as_ref().is_some_and(|it| it.command().is_some());
        let had_command = has_command(self);
        while let Some(left) = span.checked_sub(began.elapsed())
            && had_command == has_command(self)
        {
            self.step(left)?;
        }
        Ok(())
    }

    /// Sends what is due, then waits at most `wait` for one datagram, and says what that meant.
    pub fn step(&mut self, wait: Duration) -> Result<Option<Event>, ClientError> {
        self.now();
        let (rng, mut buffer) = (&mut rand::rng(), [0; MAX_DATAGRAM_BYTES]);
        while let Some(transmit) = match (&mut self.inbox, self.started.elapsed()) {
            (Some(inbox), now) => inbox.poll_transmit(&mut self.vehicle, now, rng, &mut buffer),
            (None, now) => self.vehicle.poll_transmit(now, rng, &mut buffer),
        } {
            self.uplink.send(&buffer[..transmit.len], transmit.path);
        }

        if let Some((len, path)) =
            (self.addresses.book).poll_transmit(&self.vehicle, rng, &mut buffer)
        {
            self.uplink.send(&buffer[..len], path);
        }

        let deadline = match &self.inbox {
            Some(inbox) => inbox.next_deadline(&self.vehicle),
            None => self.vehicle.next_deadline(),
        };
        let until_due = deadline.map(|at| at.saturating_sub(self.started.elapsed()));
        let wait = until_due.map_or(wait, |due| due.min(wait));
        match (self.uplink.receive(&mut buffer, wait)).map_err(ClientError::Socket)? {
            None => Ok(None),
            Some((len, path)) => {
                let (now, datagram) = (self.started.elapsed(), &buffer[..len]);
                let (vehicle, path) = (&mut self.vehicle, Some(path));
                let event = match &mut self.inbox {
                    Some(inbox) => inbox.receive(vehicle, path, now, rng, datagram),
                    None => (vehicle
                        .handle_datagram_on(path, now, rng, datagram)
                        .map(Some))
                    .map_err(ReceiveError::Outbox),
                };
                let event = match event {
                    Ok(Some(event)) => event,
                    Ok(None) => return Ok(None),
                    Err(ReceiveError::Inbox(error)) => return Err(ClientError::Inbox(error)),
                    Err(ReceiveError::Outbox(error)) => return Err(ClientError::Outbox(error)),
                };
                let has_changed =
                    (self.addresses.book).handle(&self.vehicle, datagram, &event, now);
                self.follow_the_list(has_changed);
                match event {
                    Event::Acked(Acked {
                        renumbered: Some(it),
                        ..
                    }) => Err(ClientError::Renumbered(it)),
                    Event::Acked(Acked {
                        lost: count @ 1.., ..
                    }) => Err(ClientError::Lost(count)),
                    Event::Acked(Acked {
                        unchecked: count @ 1..,
                        ..
                    }) => Err(ClientError::Unchecked(count)),
                    Event::Revoked
                    | Event::Acked(Acked {
                        outcome: Outcome::Revoked,
                        ..
                    }) => Err(ClientError::Revoked),
                    Event::Acked(_) if let Some(bytes) = self.vehicle.too_long_for_path() => {
                        Err(ClientError::TooLongForPath { bytes })
                    }
                    event => Ok(Some(event)),
                }
            }
        }
    }
}
