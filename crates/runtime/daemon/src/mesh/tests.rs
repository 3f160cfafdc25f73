//! Meshes on real sockets. The tests own the clock, so no timeout fires unless one moves it.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::Instant,
};

use api::Credentials;
use mio::{Events, Poll};

use super::*;
use crate::test_group::TestGroup;

struct Node {
    mesh: Mesh,
    dialler: Arc<copies::Dialler>,
    poll: Poll,
    address: String,
    now: Duration,
    received: Vec<(u16, Bytes)>,
}

impl Node {
    /// Serves copies by echoing them.
    fn new(id: u16, credentials: &Credentials) -> Self {
        let (poll, listener) = (
            Poll::new().unwrap(),
            TcpListener::bind("127.0.0.1:0").unwrap(),
        );
        let address = listener.local_addr().unwrap().to_string();
        let endpoint = Arc::new(Endpoint::new(ServerId(id), credentials, None));
        let dialler = copies::Dialler::new(endpoint.clone());
        let copies = Copies::new(dialler.clone(), |mut stream| {
            let mut byte = [0];
            while stream
                .read_exact(&mut byte)
                .and_then(|()| stream.write_all(&byte))
                .is_ok()
            {}
        });
        let mut mesh = Mesh::new(endpoint, listener, copies, poll.registry()).unwrap();
        mesh.warm_at = Duration::MAX;
        Self {
            mesh,
            dialler,
            poll,
            address,
            now: Duration::ZERO,
            received: Vec::new(),
        }
    }

    fn knows(&mut self, id: u16, address: &str) {
        let addresses = [(ServerId(id), address.into())].into();
        self.mesh.set_members(
            Members {
                addresses,
                ..Members::default()
            },
            self.now,
        );
    }

    fn removes(&mut self, id: u16) {
        self.mesh.set_members(
            Members {
                removed: [ServerId(id)].into(),
                ..Members::default()
            },
            self.now,
        );
    }

    fn send(&mut self, to: u16, frame: impl Into<Bytes>) {
        self.mesh.send(ServerId(to), frame.into(), self.now);
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(1024);
        self.poll
            .poll(&mut events, Some(Duration::from_millis(1)))
            .unwrap();
        events.iter().for_each(|event| self.mesh.note(event));
        self.mesh
            .receive(self.now, |from, frame| self.received.push((from.0, frame)));
        self.mesh.flush(self.now);
    }

    fn after(&mut self, wait_ms: u64) {
        self.now += Duration::from_millis(wait_ms);
        self.turn();
    }

    fn has(&self, from: u16, frame: &'static str) -> bool {
        self.received.contains(&(from, frame.into()))
    }
}

#[track_caller]
fn run_until(a: &mut Node, b: &mut Node, mut done: impl FnMut(&mut Node, &mut Node) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(
            started.elapsed() < Duration::from_secs(60),
            "it never happened"
        );
        a.turn();
        b.turn();
    }
}

/// Servers 1 and 2. Only the first knows where the other is.
fn pair(group: &TestGroup) -> (Node, Node) {
    let (mut one, two) = (
        Node::new(1, &group.server(1)),
        Node::new(2, &group.server(2)),
    );
    one.knows(2, &two.address);
    (one, two)
}

fn connected_pair(group: &TestGroup) -> (Node, Node) {
    let (mut one, mut two) = pair(group);
    one.send(2, "hello");
    run_until(&mut one, &mut two, |_, two| two.has(1, "hello"));
    (one, two)
}

#[test]
fn frames_of_any_size_arrive_whole_and_in_order() {
    let (mut one, mut two) = pair(&TestGroup::found());
    let sizes = [1, 16_380, 16_385, BATCH_BYTES, 20 << 20, 3];
    let frames = sizes.map(|size| (1, Bytes::from_iter((0..size).map(|at| (at % 251) as u8))));

    frames
        .iter()
        .for_each(|(_, frame)| one.send(2, frame.clone()));
    run_until(&mut one, &mut two, |_, two| {
        two.received.len() == frames.len()
    });

    assert!(two.received == frames);
}

/// Bug 4003.
#[test]
fn a_frame_that_trickles_in_is_reported_and_keeps_its_connection() {
    let (mut one, mut two) = connected_pair(&TestGroup::found());
    let key = one.mesh.peers[&ServerId(2)].link().unwrap();
    let (link, mut sealed) = (&mut one.mesh.links[key], Vec::new());
    link.seal(&[7; 20_000]).unwrap();
    while link.tls.wants_write() {
        link.tls.write_tls(&mut sealed).unwrap();
    }
    two.send(1, "unanswered");

    // No piece is a whole TLS record.
    for piece in sealed.chunks(2000) {
        two.mesh.take_mid_frame();
        one.mesh.links[key].socket.write_all(piece).unwrap();
        let started = Instant::now();
        while !two.mesh.take_mid_frame().contains(&ServerId(1)) && two.received.len() < 2 {
            assert!(started.elapsed() < Duration::from_secs(60), "nothing came");
            two.turn();
        }
        two.after(1000);
    }

    assert_eq!(two.received[1], (1, vec![7; 20_000].into()));
    assert!(two.mesh.take_mid_frame().is_empty());
}

#[test]
fn a_connection_serves_the_end_that_did_not_dial() {
    let (mut one, mut two) = connected_pair(&TestGroup::found());

    two.send(1, "and back");
    run_until(&mut one, &mut two, |one, _| one.has(2, "and back"));

    assert_eq!(two.mesh.counters().dials, 0);
}

#[test]
fn servers_that_dial_each_other_at_once_lose_nothing() {
    let (mut one, mut two) = pair(&TestGroup::found());
    two.knows(1, &one.address);

    for round in 1..=20 {
        one.send(2, "ping");
        two.send(1, "pong");
        run_until(&mut one, &mut two, |one, two| {
            one.received.len() == round && two.received.len() == round
        });
    }

    assert_eq!(
        [one.mesh.counters().dials, two.mesh.counters().dials],
        [1, 1]
    );
}

#[test]
fn only_the_end_that_did_not_hang_up_reports_it() {
    let (mut one, mut two) = connected_pair(&TestGroup::found());
    let mut hung_up = Vec::new();

    one.removes(2);
    run_until(&mut one, &mut two, |_, two| {
        hung_up = two.mesh.take_hung_up();
        !hung_up.is_empty()
    });

    assert_eq!(
        (hung_up, one.mesh.take_hung_up()),
        (vec![ServerId(1)], vec![])
    );
}

#[test]
fn a_peer_is_found_by_its_host_name() {
    let (mut one, mut two) = pair(&TestGroup::found());
    one.knows(2, &two.address.replace("127.0.0.1", "localhost"));

    run_until(&mut one, &mut two, |one, two| {
        one.now += Duration::from_millis(1);
        one.send(2, "hello");
        two.has(1, "hello")
    });
}

#[test]
fn members_are_connected_before_there_is_anything_to_send() {
    let (mut one, mut two) = pair(&TestGroup::found());
    one.mesh.warm_at = Duration::ZERO;

    run_until(&mut one, &mut two, |_, two| {
        two.mesh.counters().connected == 1
    });
}

#[test]
fn a_silent_peer_is_dialled_again_and_reached_when_it_returns() {
    let group = TestGroup::found();
    let (mut one, _silent) = connected_pair(&group);
    let mut returned = Node::new(2, &group.server(2));
    one.knows(2, &returned.address);

    one.after(1_750);
    assert_eq!(one.mesh.counters().connected, 1);
    one.after(250);
    assert_eq!(one.mesh.counters().connected, 0);

    one.send(2, "again");
    one.after(250);
    run_until(&mut one, &mut returned, |_, returned| {
        returned.has(1, "again")
    });
}

#[test]
fn a_link_that_is_late_in_a_congested_group_is_kept() {
    let (mut one, _late) = connected_pair(&TestGroup::found());
    one.mesh.allow(Duration::from_secs(3));

    one.after(4_750);
    assert_eq!(one.mesh.counters().connected, 1);
    one.after(250);
    assert_eq!(one.mesh.counters().connected, 0);
}

#[test]
fn many_dials_at_once_get_longer_than_a_few() {
    let group = TestGroup::found();
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let left_after_two_seconds = |peers: u16| {
        let (mut one, ids) = (Node::new(1, &group.server(1)), 2..2 + peers);
        let address = |id| (ServerId(id), mute.local_addr().unwrap().to_string());
        let members = Members {
            addresses: ids.clone().map(address).collect(),
            ..Members::default()
        };
        one.mesh.set_members(members, one.now);
        ids.for_each(|id| one.send(id, "hello"));
        one.turn();
        one.after(2_000);
        one.mesh.opening.len()
    };
    assert_eq!([10, 50].map(left_after_two_seconds), [0, 50]);
}

#[test]
fn a_dial_earns_patience_only_if_the_peer_has_not_failed() {
    let (mut one, _silent) = connected_pair(&TestGroup::found());
    assert_eq!(one.mesh.take_first_dials(), [ServerId(2)]);

    one.after(2_000);
    one.send(2, "again");
    one.after(250);
    assert_eq!(one.mesh.counters().dials, 2);
    assert_eq!(one.mesh.take_first_dials(), []);
}

#[test]
fn a_peer_with_nothing_to_say_is_not_taken_for_silent() {
    let (mut one, mut two) = connected_pair(&TestGroup::found());

    two.after(1_000);
    run_until(&mut one, &mut two, |one, _| {
        !one.mesh.peers[&ServerId(2)].is_silent(Duration::ZERO, Duration::MAX)
    });
    one.after(10_000);
    two.after(10_000);

    assert_eq!(
        [one.mesh.counters().connected, two.mesh.counters().connected],
        [1, 1]
    );
    assert_eq!(one.received, []);
}

#[test]
fn a_restarted_peer_is_answered_on_its_new_connection() {
    let group = TestGroup::found();
    let (_lost_power, mut two) = connected_pair(&group);
    let mut restarted = Node::new(1, &group.server(1));
    restarted.knows(2, &two.address);

    restarted.send(2, "back");
    run_until(&mut restarted, &mut two, |_, two| two.has(1, "back"));
    two.send(1, "welcome");
    run_until(&mut restarted, &mut two, |restarted, _| {
        restarted.has(2, "welcome")
    });

    assert_eq!(two.mesh.links.len(), 1);
}

#[test]
fn frames_for_an_unreachable_peer_take_bounded_memory_for_a_bounded_time() {
    let mut one = Node::new(1, &TestGroup::found().server(1));
    let (frame, fit) = (
        Bytes::from(vec![0; 1 << 20]),
        peer::MAX_QUEUED_BYTES as u64 >> 20,
    );

    (0..fit + 5).for_each(|_| one.send(2, frame.clone()));
    one.turn();
    assert_eq!(one.mesh.counters().messages_dropped, 5);

    one.after(1_250);
    assert_eq!(one.mesh.counters().messages_dropped, fit + 5);
}

#[test]
fn only_servers_of_this_group_are_heard() {
    let (group, other) = (TestGroup::found(), TestGroup::found());
    let foreigner = group.posing_with(&other.paths.server_folder(ServerId(1)));

    for credentials in [group.admin(), group.reader(), foreigner, group.server(2)] {
        let (mut impostor, mut two) = (Node::new(1, &credentials), Node::new(2, &group.server(2)));
        impostor.knows(2, &two.address);
        impostor.send(2, "trust me");
        run_until(&mut impostor, &mut two, |_, two| {
            two.mesh.counters().refused == 1
        });

        assert_eq!(two.received, [], "{}", credentials.identity());
    }
}

#[test]
fn a_frame_goes_only_to_the_server_that_it_is_for() {
    let (mut one, mut two) = pair(&TestGroup::found());
    one.knows(3, &two.address);

    one.send(3, "for three");
    run_until(&mut one, &mut two, |one, _| {
        one.mesh.peers[&ServerId(3)].impersonated
    });

    assert_eq!(one.mesh.counters().messages_sent, 0);
}

#[test]
fn a_removed_server_is_cut_off_and_kept_out() {
    let (mut one, mut two) = connected_pair(&TestGroup::found());

    two.removes(1);
    run_until(&mut one, &mut two, |one, _| {
        one.mesh.counters().connected == 0
    });
    one.send(2, "still here");
    one.after(500);
    run_until(&mut one, &mut two, |_, two| {
        two.mesh.counters().refused == 1
    });

    assert!(!two.has(1, "still here"));
}

#[test]
fn callers_that_never_speak_cannot_keep_a_peer_out() {
    let (mut one, mut two) = pair(&TestGroup::found());
    crate::process::allow_many_files();
    let mut hold_open = |_| {
        let caller = TcpStream::connect(&two.address).unwrap();
        two.turn();
        caller
    };
    let _callers: Vec<_> = (0..opening::MAX_OPENING + 50).map(&mut hold_open).collect();

    one.send(2, "hello");
    run_until(&mut one, &mut two, |_, two| two.has(1, "hello"));
    assert!(two.mesh.links.len() <= opening::MAX_OPENING + 1);

    two.after(2_000);
    assert_eq!(two.mesh.links.len(), 1);
}

fn echo(stream: &mut dyn storage::Stream) -> io::Result<[u8; 4]> {
    let mut echoed = [0; 4];
    stream
        .write_all(b"file")
        .and_then(|()| stream.read_exact(&mut echoed))
        .map(|()| echoed)
}

/// A working copy that `one` is taking from `two`.
fn copy(one: &mut Node, two: &mut Node) -> impl storage::Stream + use<> {
    two.knows(1, &one.address);
    let dialler = one.dialler.clone();
    let copying = thread::spawn(move || {
        let mut stream = dialler.dial(ServerId(2), Duration::from_secs(10)).unwrap();
        assert_eq!(&echo(&mut stream).unwrap(), b"file");
        stream
    });
    run_until(one, two, |_, _| copying.is_finished());
    copying.join().unwrap()
}

#[test]
fn copies_share_the_port_and_end_when_either_server_is_removed() {
    for taker_is_removed in [true, false] {
        let (mut one, mut two) = pair(&TestGroup::found());
        let mut stream = copy(&mut one, &mut two);

        if taker_is_removed {
            two.removes(1)
        } else {
            one.removes(2)
        }

        assert!(echo(&mut stream).is_err());
    }
}

#[test]
fn a_stalled_copy_ends_with_the_mesh_and_not_by_its_timeout() {
    let (mut one, mut two) = pair(&TestGroup::found());
    let (mut stream, dialler) = (copy(&mut one, &mut two), one.dialler.clone());
    let stalled = thread::spawn(move || stream.read(&mut [0]).unwrap_err().kind());

    drop(one);

    assert_eq!(stalled.join().unwrap(), io::ErrorKind::UnexpectedEof);
    assert_eq!(
        dialler
            .dial(ServerId(2), Duration::from_secs(10))
            .err()
            .map(|error| error.kind()),
        Some(io::ErrorKind::ConnectionAborted)
    );
}

#[test]
fn a_server_that_is_not_listed_gets_no_file() {
    let (mut one, mut two) = pair(&TestGroup::found());
    let dialler = one.dialler.clone();
    let copying =
        thread::spawn(move || echo(&mut dialler.dial(ServerId(2), Duration::from_secs(10))?));

    run_until(&mut one, &mut two, |_, _| copying.is_finished());

    assert!(copying.join().unwrap().is_err());
}

#[test]
fn a_server_of_another_group_with_the_same_root_is_not_heard() {
    let group = TestGroup::found();
    let restored = group.restored();
    let (mut spare, mut two) = (
        Node::new(6, &restored.server(6)),
        Node::new(2, &group.server(2)),
    );
    spare.knows(2, &two.address);

    spare.send(2, "hello");
    run_until(&mut spare, &mut two, |spare, two| {
        assert!(two.received.is_empty());
        two.mesh.counters().refused > 0 || spare.mesh.peers[&ServerId(2)].impersonated
    });

    assert_eq!(
        [
            spare.mesh.counters().connected,
            two.mesh.counters().connected
        ],
        [0, 0]
    );
}

/// The first has found that it is losing packets to the second.
fn lossy_pair(is_listed: bool) -> (Node, Node) {
    let (mut one, mut two) = connected_pair(&TestGroup::found());
    if is_listed {
        two.knows(1, &one.address);
    }
    one.mesh.begin_striping(ServerId(2), one.now);
    one.after(250);
    run_until(&mut one, &mut two, |one, _| {
        one.mesh.outgoing.values().all(|it| it.dialling.is_empty())
    });
    (one, two)
}

#[test]
fn frames_go_round_a_stripe_that_is_stuck_and_stay_in_order() {
    let (mut one, mut two) = lossy_pair(true);
    let (_, stuck) = (two.mesh.links.iter_mut().find(|(_, it)| it.is_stripe)).unwrap();
    two.poll.registry().deregister(&mut stuck.socket).unwrap();
    let frames = Vec::from_iter((1..100).map(|nth| (1, Bytes::from(vec![nth; 9_000]))));
    two.received.clear();

    one.mesh.allow(stripes::KEPT_FOR);
    (frames.iter()).for_each(|(_, frame)| one.send(2, frame.clone()));
    run_until(&mut one, &mut two, |one, two| {
        one.send(2, "heartbeat");
        one.now += Duration::from_micros(200);
        two.now += Duration::from_millis(5);
        two.received.len() >= frames.len()
    });

    assert!(two.received[..frames.len()] == frames);
    let used = two.mesh.links.iter().filter(|(_, it)| it.stream.is_some());
    assert_eq!(used.count(), 7);
}

#[test]
fn stripes_are_closed_once_they_lose_nothing_and_that_is_no_hang_up() {
    let (mut one, mut two) = lossy_pair(true);
    one.mesh.allow(100 * stripes::KEPT_FOR);
    assert!(one.mesh.is_striping(ServerId(2)));

    while one.mesh.is_striping(ServerId(2)) {
        one.after(1_000);
    }
    one.send(2, "as before");
    run_until(&mut one, &mut two, |_, two| {
        two.has(1, "as before") && two.mesh.links.len() == 1
    });

    assert_eq!(two.mesh.take_hung_up(), []);
}

#[test]
fn a_peer_that_will_not_have_stripes_loses_no_frame() {
    let (mut one, mut two) = lossy_pair(false);

    one.send(2, "as before");
    one.after(250);
    run_until(&mut one, &mut two, |_, two| two.has(1, "as before"));

    assert_eq!(one.mesh.counters().dials, 9);
}

#[test]
fn a_removed_server_loses_its_stripes_too() {
    let (mut one, mut two) = lossy_pair(true);

    two.removes(1);

    assert!(two.mesh.links.is_empty());
    run_until(&mut one, &mut two, |one, _| one.mesh.links.is_empty());
}
