//! Keeps a vehicle's copy of the group's signed list of addresses up to date.
//!
//! A welcome names the group's list, so fetches are spread over the day as handshakes are. A request follows only the
//! group's own answers, so it never wakes the radio, and is never sent to a group that is silent or refusing.

use core::time::Duration;

use rand::Rng;
use wire::{Address, AddressList, Buffer, Datagram, LIST_DATAGRAM_BYTES, Outcome, PrivateKey};

use crate::{Acked, Event, Outbox, Path, Vehicle};

/// For each handshake. A stolen server can name a list that does not exist, and this is all that it gains.
const REQUESTS: u8 = 4;
/// Acks come in bursts, and one request should have its reply before the next goes.
const SPACING_S: u32 = 2;

/// The newest list of addresses that a vehicle has been given. Like an [`Inbox`](crate::Inbox), it works beside a
/// [`Vehicle`], and [`Client`](crate::Client) has one.
///
/// Its caller stores the [`list`](Self::list) whenever that changes, and [offers](Self::offer) it again after a reboot.
/// Storage need not be safe, since the list is verified each time, and one that is lost is fetched again.
#[derive(Default)]
pub struct AddressBook {
    /// With the number of the root that signed it.
    held: Option<(u8, AddressList)>,
    requests_left: u8,
    is_due: bool,
    not_before_s: u32,
    /// Of the request that awaits its reply.
    echo: Option<u64>,
}

impl AddressBook {
    /// It has been verified.
    pub fn list(&self) -> Option<&AddressList> {
        self.held.as_ref().map(|it| &it.1)
    }

    /// The addresses that follow `home`, which is where the vehicle was told to send. No list can take that away, so
    /// none can strand the vehicle, or keep it from hearing of a new root.
    pub fn beside(&self, home: Address) -> impl Iterator<Item = Address> {
        self.list().into_iter().flat_map(move |it| it.beside(home))
    }

    /// Takes `list` if the root that the vehicle now trusts has signed it, and it is later than the one held.
    pub fn offer<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &Vehicle<O, K>,
        list: &[u8; AddressList::BYTES],
    ) -> bool {
        let (key, list) = (vehicle.trusted_key(), AddressList(*list));
        let root = key.id().root_number();
        let is_taken = self.lacks(root, list.serial()) && list.verify(&key.root).is_ok();
        if is_taken {
            self.held = Some((root, list));
        }
        is_taken
    }

    /// Nothing that a root can sign outranks its successor.
    fn lacks(&self, root: u8, serial: u32) -> bool {
        let ours = self.held.as_ref().filter(|it| it.0 >= root);
        serial > ours.map_or(0, |it| it.1.serial())
    }

    /// Give it each datagram, with what the vehicle has made of it. Returns whether the list has changed.
    #[inline(never)] // Firmware's stack is deepest while its caller checks a command.
    pub fn handle<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &Vehicle<O, K>,
        datagram: &[u8],
        event: &Event,
        now: Duration,
    ) -> bool {
        let Some((root, serial)) = vehicle.addresses_at_welcome() else {
            return false;
        };
        // The echo comes first, so nobody off the path can have a signature checked, nor anybody more than one a request.
        // Someone on it could replay any old list, but cannot alter the welcome.
        if let Ok(Datagram::List { echo, list }) = Datagram::parse(datagram) {
            return self.echo.take_if(|it| *it == echo).is_some()
                && AddressList(*list).serial() >= serial
                && self.offer(vehicle, list);
        }
        match event {
            Event::Welcomed { .. } => (self.requests_left, self.not_before_s) = (REQUESTS, 0),
            Event::Acked(Acked {
                outcome: Outcome::Saved { .. },
                ..
            }) => {}
            _ => return false,
        }
        let now_s = now.as_secs() as u32;
        if self.lacks(root, serial) && self.requests_left > 0 && now_s >= self.not_before_s {
            self.requests_left -= 1;
            (self.is_due, self.not_before_s) = (true, now_s.saturating_add(SPACING_S + 1));
        }
        // An earlier root may have been stolen. Its list has served until now, since it may have been the only way here.
        self.held.take_if(|it| it.0 < root).is_some()
    }

    /// Whether [`poll_transmit`](Self::poll_transmit) has something. It has no deadlines.
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Writes a request into `out`, if one is due, and gives its length and the path that last worked.
    pub fn poll_transmit<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &Vehicle<O, K>,
        rng: &mut impl Rng,
        out: &mut Buffer,
    ) -> Option<(usize, Path)> {
        core::mem::take(&mut self.is_due).then(|| {
            // A slow link's reply may be to an earlier request.
            let echo = *self.echo.get_or_insert_with(|| rng.next_u64());
            out[..LIST_DATAGRAM_BYTES].copy_from_slice(&AddressList::request(echo));
            (LIST_DATAGRAM_BYTES, vehicle.path_that_worked())
        })
    }
}
