//! Two servers' ends on real sockets, with each test as both of their loops.

use std::net::TcpListener;

use mio::Waker;

use super::*;
use crate::{
    inbox::Inbox,
    mesh::{Endpoint, copies},
    test_group::TestGroup,
};

const TIMEOUT: Duration = Duration::from_secs(60);
const TOKEN: Token = Token(1);

struct End {
    peers: Peers,
    poll: Poll,
    address: String,
    frames: Vec<Bytes>,
    hung_up: Vec<ServerId>,
}

impl End {
    fn new(id: u16, group: &TestGroup) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (poll, address) = (Poll::new().unwrap(), listener.local_addr().unwrap());
        let inbox = Inbox::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let endpoint = Arc::new(Endpoint::new(ServerId(id), &group.server(id), None));
        let copies = copies::Copies::new(copies::Dialler::new(endpoint.clone()), drop);
        let mesh = |registry: &Registry| Mesh::new(endpoint, listener, copies, registry);
        Self {
            peers: Peers::start(mesh, (poll.registry(), TOKEN), inbox.sender()).unwrap(),
            poll,
            address: address.to_string(),
            frames: Vec::new(),
            hung_up: Vec::new(),
        }
    }

    /// `frames` are for server 2.
    fn turn(&mut self, frames: &[Bytes]) {
        let (mut events, mut arrivals) = (Events::with_capacity(4), Arrivals::default());
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        if events.iter().any(|it| it.token() == TOKEN) {
            self.peers.note_ready();
        }
        self.peers.receive(&mut arrivals);
        (self.frames).extend(arrivals.frames.into_iter().map(|(_, frame)| frame));
        self.hung_up.extend(arrivals.hung_up);
        let frames = frames.iter().map(|frame| (ServerId(2), frame.clone()));
        self.peers.send(frames, Conditions::default());
    }
}

#[track_caller]
fn until(mut is_done: impl FnMut() -> bool) {
    let began = clock::now();
    while !is_done() {
        assert!(clock::now() < began + TIMEOUT, "it never happened");
        thread::yield_now();
    }
}

/// Servers 1 and 2, with a link between them.
fn pair() -> (End, End) {
    let group = TestGroup::found();
    let (mut one, mut two) = (End::new(1, &group), End::new(2, &group));
    one.peers.set_members(Members {
        addresses: [(ServerId(2), two.address.clone())].into(),
        ..Members::default()
    });
    until(|| {
        one.turn(&["hello".into()][..usize::from(one.peers.counters().messages_sent == 0)]);
        two.turn(&[]);
        two.frames.len() as u64 == one.peers.counters().messages_sent.max(1)
    });
    two.frames.clear();
    (one, two)
}

#[test]
fn frames_arrive_once_and_in_order_and_before_the_hang_up_though_help_comes_and_goes() {
    let (mut one, mut two) = pair();
    let frames = Vec::from_iter((1..300).map(|nth| Bytes::from(vec![nth as u8; nth * 100])));
    for (nth, some) in frames.chunks(3).enumerate() {
        (one.peers.is_helped, two.peers.is_helped) = (nth % 7 < 4, nth % 5 < 3);
        one.turn(some);
        two.turn(&[]);
    }
    until(|| {
        one.turn(&[]);
        two.turn(&[]);
        two.frames.len() >= frames.len()
    });
    assert!(mem::take(&mut two.frames) == frames);

    (one.peers.is_helped, two.peers.is_helped) = (true, true);
    one.turn(&["last".into()]);
    drop(one);
    until(|| {
        two.turn(&[]);
        !two.hung_up.is_empty()
    });
    assert_eq!(two.frames, ["last"]);
}

#[test]
fn a_loop_whose_thread_does_not_run_reads_for_itself() {
    let (mut one, mut two) = pair();
    two.peers.shared.queues().is_ending = true;
    two.peers.is_helped = true;

    one.turn(&["still here".into()]);
    until(|| {
        two.turn(&[]);
        two.frames == ["still here"]
    });
}

/// Bug 3560. It would go on reading, and so look well to itself, while every peer took it for dead.
#[test]
fn a_loop_whose_thread_does_not_run_sends_for_itself() {
    let (mut one, mut two) = pair();
    one.peers.shared.queues().is_ending = true;
    let thread = one.peers.thread.take().unwrap();
    thread.thread().unpark();
    thread.join().unwrap();
    one.peers.is_helped = true;

    one.turn(&["first".into()]);
    one.turn(&["second".into()]);
    until(|| {
        one.turn(&[]);
        two.turn(&[]);
        two.frames == ["first", "second"]
    });
}

#[test]
fn what_the_thread_read_from_a_peer_is_not_delivered_once_that_is_removed() {
    let (mut one, mut two) = pair();
    two.peers.shared.queues().lease_end = Duration::MAX;
    two.peers.thread.as_ref().unwrap().thread().unpark();
    one.turn(&["too late".into()]);
    until(|| !two.peers.shared.queues().arrivals.frames.is_empty());

    two.peers.set_members(Members {
        removed: [ServerId(1)].into(),
        ..Members::default()
    });
    two.turn(&[]);
    assert!(two.frames.is_empty());
}

#[test]
fn help_begins_only_when_the_loop_itself_runs_for_half_of_the_time() {
    let mut peers = End::new(1, &TestGroup::found()).peers;
    let (mut now, mut used) = (Duration::ZERO, Duration::ZERO);
    let helped = [90, 45, 55, 35, 25, 45].map(|ms| {
        now += Duration::from_millis(100);
        used += Duration::from_millis(ms);
        peers.on_cpu_time(now, used);
        peers.is_helped
    });
    assert_eq!(helped, [false, false, true, true, false, false]);
}
