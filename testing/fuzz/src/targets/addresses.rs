//! The list of addresses, as a stolen server can send it and as a root can sign it.

use std::{net::SocketAddr, num::NonZeroU32, time::Duration};

use vehicle::{AddressBook, MemoryOutbox, Vehicle};
use wire::{Address, AddressList, Datagram, Grant, MAX_ADDRESSES, RootKey, Secret, Welcome};

use super::{
    Target,
    datagrams::{GRANT, RESPONDER},
};
use crate::group::{FOUNDING, rng};

pub const LIST_TO_VEHICLE: Target = Target {
    name: "list-to-vehicle",
    run: |input| {
        let (mut vehicle, mut book, echo) = asking();
        let mut reply = input.to_vec();
        (reply.iter_mut().skip(1).zip(echo.to_be_bytes())).for_each(|(to, it)| *to = it);
        let event = vehicle.handle_datagram(Duration::ZERO, &mut rng(), &reply);
        if book.handle(&vehicle, &reply, &event.unwrap(), Duration::ZERO) {
            assert_eq!(reply, genuine().reply(echo));
        }
    },
    seeds: || vec![genuine().reply(0).into()],
};

pub const SIGNED_LIST: Target = Target {
    name: "signed-list",
    run: |input| {
        let places = input.as_chunks().0.iter().take(MAX_ADDRESSES);
        let addresses = Vec::from_iter(places.map(|it| SocketAddr::from(Address(*it))));
        let list = sign(&addresses);
        let in_use = addresses.iter().copied().filter(|it| it.port() != 0);
        assert!(list.addresses().map(SocketAddr::from).eq(in_use));
        for home in addresses {
            let is_usable = |it: SocketAddr| it != home && it.is_ipv4() == home.is_ipv4();
            assert!(list.beside(home.into()).all(|it| is_usable(it.into())));
        }
    },
    seeds: || vec![genuine().0[4..].into()],
};

fn sign(addresses: &[SocketAddr]) -> AddressList {
    RootKey::from_seed(&[1; 32]).sign_addresses(NonZeroU32::MIN, addresses)
}

fn genuine() -> &'static AddressList {
    FOUNDING.directory.signed.address_list().unwrap()
}

/// A vehicle whose welcome has named a list, and the echo of its request.
fn asking() -> (Vehicle<MemoryOutbox>, AddressBook, u64) {
    let mut vehicle = Vehicle::new(FOUNDING.vehicle.clone(), MemoryOutbox::new(1));
    let (now, mut rng, mut buffer) = (Duration::ZERO, rng(), [0; _]);
    vehicle.connect();
    let sent = vehicle.poll_transmit(now, &mut rng, &mut buffer).unwrap();
    let Ok(Datagram::Hello(hello)) = Datagram::parse(&buffer[..sent.len]) else {
        panic!("not a hello")
    };
    let greeted = RESPONDER.greet(&hello, Secret::random(&mut rng)).unwrap();
    let welcome = greeted.welcome(&Welcome::Granted(Grant {
        addresses: 1,
        ..GRANT.clone()
    }));
    let event = vehicle.handle_datagram(now, &mut rng, &welcome).unwrap();
    let mut book = AddressBook::default();
    book.handle(&vehicle, &welcome, &event, now);
    let (len, _) = book.poll_transmit(&vehicle, &mut rng, &mut buffer).unwrap();
    let Ok(Datagram::ListRequest { echo }) = Datagram::parse(&buffer[..len]) else {
        panic!("not a request")
    };
    (vehicle, book, echo)
}
