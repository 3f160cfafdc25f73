//! A vehicle takes its group's latest list of addresses, takes nobody else's, and keeps its home whatever they say.

use std::{net::SocketAddr, num::NonZeroU32};

use wire::{AddressList, Datagram, Extras, RootKey};
use wrenfield_vehicle::{AddressBook, Event, Paths, Ports, Sent};

use crate::{
    leaked_keys::ack,
    world::{HOUR, World, ms, secs},
};

const HOME: &str = "192.0.2.1:7100";
const OURS: [&str; 3] = [HOME, "192.0.2.65:7100", "192.0.2.129:7100"];
const THIEFS: [&str; 2] = [HOME, "203.0.113.6:53"];

fn signed(root: &RootKey, serial: u32, addresses: &[&str]) -> AddressList {
    let addresses = Vec::from_iter(addresses.iter().map(|it| it.parse().unwrap()));
    root.sign_addresses(NonZeroU32::new(serial).unwrap(), &addresses)
}

fn takes(book: &mut AddressBook, world: &mut World, reply: &[u8]) -> bool {
    let event = world.deliver(reply);
    book.handle(&world.vehicle, reply, &event, world.now)
}

struct Tracker {
    world: World,
    book: AddressBook,
    /// The echo of each.
    requests: Vec<u64>,
}

impl Tracker {
    fn new() -> Self {
        Self {
            world: World::new(1, HOUR),
            book: AddressBook::default(),
            requests: Vec::new(),
        }
    }

    /// Sends a report. Any request that it leads to is given `answer`, or lost.
    fn report(&mut self, answer: Option<&AddressList>) {
        let Self { world, book, .. } = self;
        world.report_every(secs(5), 1);
        for event in world.events.clone() {
            book.handle(&world.vehicle, &[], &event, world.now);
        }
        world.events.clear();
        let mut out = [0; _];
        while let Some((len, _)) = book.poll_transmit(&world.vehicle, &mut world.rng, &mut out) {
            let Ok(Datagram::ListRequest { echo }) = Datagram::parse(&out[..len]) else {
                panic!("not a request")
            };
            self.requests.push(echo);
            answer.inspect(|it| _ = takes(book, world, &it.reply(echo)));
        }
    }

    /// Has it handshake with a server that names `list`, and then gives that.
    fn meet(&mut self, list: &AddressList) {
        self.world.group.addresses = list.serial();
        self.world.reboot();
        self.report(Some(list));
    }

    fn beside(&self, home: &str) -> Vec<String> {
        let further = self.book.beside(home.parse::<SocketAddr>().unwrap().into());
        further.map(|it| SocketAddr::from(it).to_string()).collect()
    }
}

#[test]
fn a_list_is_fetched_once_and_only_when_a_welcome_names_a_later_one() {
    let mut tracker = Tracker::new();
    tracker.report(None);
    assert!(tracker.requests.is_empty(), "the group has no list");

    let list = signed(&tracker.world.group.root, 5, &OURS);
    tracker.world.group.addresses = 5;
    tracker.report(Some(&list));
    assert!(
        tracker.requests.is_empty(),
        "a fleet would fetch it at once"
    );

    tracker.meet(&list);
    tracker.report(Some(&list));
    tracker.meet(&list);
    assert_eq!(
        (tracker.requests.len(), &tracker.beside(HOME)[..]),
        (1, &OURS.map(String::from)[1..])
    );
}

#[test]
fn a_lost_request_is_repeated_but_only_a_few_times_for_each_handshake() {
    let mut tracker = Tracker::new();
    let list = signed(&tracker.world.group.root, 5, &OURS);
    tracker.world.group.addresses = 5;
    (0..20).for_each(|_| tracker.report(None));
    assert_eq!(tracker.requests.len(), 4);

    tracker.world.reboot();
    tracker.report(None);
    tracker.world.group.busy_ms = Some(1000);
    tracker.report(Some(&list));
    assert_eq!(tracker.requests.len(), 5, "the group is refusing");
    tracker.world.group.busy_ms = None;
    tracker.report(Some(&list));
    assert_eq!(tracker.book.list(), Some(&list));
}

#[test]
fn a_stolen_server_can_neither_forge_a_list_nor_alter_one_nor_bring_an_old_one_back() {
    let mut tracker = Tracker::new();
    let group = &tracker.world.group;
    let (old, ours) = (
        signed(&group.root, 4, &THIEFS),
        signed(&group.root, 5, &OURS),
    );
    let later = signed(&group.root, 6, &OURS);
    let others = [&RootKey::from_seed(&[6; 32]), &group.successor].map(|it| signed(it, 9, &THIEFS));
    tracker.meet(&ours);

    for list in others.iter().chain([&old]) {
        for named in [list.serial(), u32::MAX] {
            tracker.world.group.addresses = named;
            tracker.world.reboot();
            tracker.report(Some(list));
        }
        assert!(!tracker.book.offer(&tracker.world.vehicle, &list.0));
    }
    for bit in 0..8 * AddressList::BYTES {
        let mut altered = later.0;
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(
            !tracker.book.offer(&tracker.world.vehicle, &altered),
            "bit {bit}"
        );
    }
    assert_eq!(tracker.book.list(), Some(&ours));

    tracker.meet(&later);
    assert_eq!(
        tracker.book.list(),
        Some(&later),
        "a false serial is not remembered"
    );
}

#[test]
fn a_reply_from_off_the_path_is_not_taken_and_spoils_nothing() {
    let mut tracker = Tracker::new();
    let list = signed(&tracker.world.group.root, 5, &OURS);
    tracker.world.group.addresses = 5;
    tracker.report(None);
    let (echo, book, world) = (tracker.requests[0], &mut tracker.book, &mut tracker.world);

    assert!(!takes(book, world, &list.reply(!echo)));
    assert!(takes(book, world, &list.reply(echo)));
}

#[test]
fn a_new_root_ends_a_stolen_ones_list_whatever_its_serial() {
    for has_a_list in [true, false] {
        let mut tracker = Tracker::new();
        let thiefs = signed(&tracker.world.group.root, u32::MAX, &THIEFS);
        tracker.meet(&thiefs);
        assert_eq!(tracker.beside(HOME), THIEFS[1..]);

        tracker.world.group.roll(tracker.world.now);
        let ours = has_a_list.then(|| signed(&tracker.world.group.root, 1, &OURS));
        tracker.world.group.addresses = has_a_list.into();
        tracker.report(ours.as_ref());
        assert_eq!(tracker.book.list(), ours.as_ref());

        tracker.world.reboot();
        assert!(!AddressBook::default().offer(&tracker.world.vehicle, &thiefs.0));
    }
}

#[test]
fn a_list_adds_only_addresses_of_homes_family_and_only_if_it_names_home() {
    let mut tracker = Tracker::new();
    let both = ["[2001:db8::1]:7100", OURS[1], HOME, "[2001:db8::2]:7100"];
    tracker.meet(&signed(&tracker.world.group.root, 1, &both));

    assert_eq!(tracker.beside(HOME), [OURS[1]]);
    assert_eq!(tracker.beside(OURS[1]), [HOME]);
    assert_eq!(tracker.beside(both[0]), [both[3]]);
    assert!(
        tracker.beside("10.0.0.1:7100").is_empty() && tracker.beside("192.0.2.1:7101").is_empty()
    );
}

#[test]
fn each_handshake_begins_at_home_however_well_a_further_address_answers() {
    let mut world = World::connected(1, HOUR).with_paths(Paths::new(2, Ports::Fixed));
    world.link.is_dead = Some(|path| path.address == 0);
    world.report_every(secs(5), 3);
    assert_eq!(world.sent.last().unwrap().path.address, 1);

    world.group.roll(world.now);
    world.report_every(secs(5), 1);

    let hello = world.sent.iter().find(|it| it.what == Sent::Hello);
    assert_eq!(hello.unwrap().path.address, 0);
    world.assert_all_saved_once();
}

/// Bug 3302.
#[test]
fn someone_on_the_path_cannot_pass_an_old_list_off_as_the_one_that_a_welcome_named() {
    let mut tracker = Tracker::new();
    let root = &tracker.world.group.root;
    let (old, later) = (signed(root, 4, &THIEFS), signed(root, 6, &OURS));
    tracker.world.group.addresses = 5;

    tracker.report(Some(&old));
    assert_eq!(tracker.book.list(), None);
    tracker.report(Some(&later));
    assert_eq!(tracker.book.list(), Some(&later));
}

/// Bug 3301.
#[test]
fn a_removed_server_at_a_further_address_cannot_call_off_the_handshake_that_home_asks_for() {
    // A copy tells the thief all that he needs to answer its first try too.
    for address in [1, 0] {
        let mut world = World::connected(1, HOUR).with_paths(Paths::new(2, Ports::Fixed));
        world.report_every(secs(5), 8);
        world.group.rekey_fresh(world.now);
        // Home's hint comes only after the copy has gone.
        world.link.is_dead = Some(|path| path.address != 0);
        world.link.extra = ms(50);
        world.push(100);
        while world.sent.last().unwrap().path.address == 0 {
            world.run_for(ms(1));
        }
        while !world.events.contains(&Event::Hinted) {
            world.run_for(ms(1));
        }
        world.link.extra = ms(0);
        assert_eq!(world.vehicle.pending(), 1);

        let answered = world.sent.iter().rfind(|it| it.path.address == address);
        let Sent::Packet { header, expected } = answered.unwrap().what else {
            panic!("it sent a hello")
        };
        let key = world.vehicle.ack_key(&header).unwrap();
        let forged = ack(expected, None, &Extras::default(), &key);
        // The world would fail the test if it saw this taken.
        let taken = (world.vehicle).handle_datagram(world.now, &mut world.rng, &forged);
        assert!(matches!(taken, Ok(Event::Ignored(_))));
        world.run_for(secs(1));

        let is_welcome = |it: &Event| matches!(it, Event::Welcomed { .. });
        assert!(world.events.iter().any(is_welcome), "{address}");
    }
}

/// Bug 3301.
#[test]
fn a_further_address_cannot_keep_a_handshake_from_home_by_refusing_it() {
    let mut world = World::connected(1, HOUR).with_paths(Paths::new(2, Ports::Fixed));
    world.link.is_dead = Some(|path| path.address == 0);
    world.report_every(secs(5), 3);
    world.push(100);
    world.transmit();
    let echo = wire::Tag(*world.sent.last().unwrap().bytes.last_chunk().unwrap());
    world.deliver(&wire::Reply::expired(echo, world.group.key_id()));
    world.drain();
    world.group.busy_ms = Some(5000);
    world.run_for(secs(2));
    assert!(world.events.contains(&Event::Deferred));

    world.group.busy_ms = None;
    world.sent.clear();
    world.report_every(secs(10), 1);
    let hello = world.sent.iter().find(|it| it.what == Sent::Hello);
    assert_eq!(hello.unwrap().path.address, 0);
}

/// Bug 3301.
#[test]
fn with_further_addresses_no_ack_calls_off_the_handshake_of_a_hint_that_names_the_same_key() {
    for addresses in [1, 2] {
        let paths = Paths::new(addresses, Ports::Fixed);
        let mut world = World::connected(1, HOUR).with_paths(paths);
        world.report_every(secs(5), 8);
        world.push(100);
        world.transmit();
        let echo = wire::Tag(*world.sent.last().unwrap().bytes.last_chunk().unwrap());
        world.deliver(&wire::Reply::expired(echo, world.group.key_id()));

        assert_eq!(world.drain(), ms(100));
        world.run_for(secs(2));
        assert_eq!(world.hellos(), usize::from(addresses > 1));
    }
}
