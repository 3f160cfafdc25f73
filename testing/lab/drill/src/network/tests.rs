use std::{
    io::{ErrorKind, Read},
    net::{TcpListener, TcpStream},
    sync::mpsc::{self, SyncSender},
    time::Instant,
};

use socket2::{Domain, Socket, Type};
use workload::{ServerName, SlowNet};

use super::{relay::Relay, *};
use crate::addresses::Addresses;

/// How long we watch to see that nothing arrives. A slow machine makes that easier, never harder.
const SILENCE: Duration = Duration::from_millis(300);

/// Node 0 calls node 1 through a relay.
struct Pair {
    map: Map,
    callee: TcpListener,
    cuts: SyncSender<Vec<Cut>>,
    _addresses: Addresses,
}

impl Pair {
    fn new(one_way: Duration) -> Self {
        Self::with_uplink(one_way, None)
    }

    fn with_uplink(one_way: Duration, callers: Option<PathBuf>) -> Self {
        let addresses = Addresses::claim().unwrap();
        let mut map = Map {
            nodes: [1, 2]
                .map(|site| addresses.node(ServerName { site, number: 1 }))
                .into(),
            one_way: vec![vec![Duration::ZERO, one_way], vec![one_way, Duration::ZERO]],
        };
        map.nodes[0].uplink = callers;
        let relay = Relay::listen(map.clone(), &[1]).unwrap();
        let (cuts, orders) = mpsc::sync_channel(0);
        thread::spawn(move || relay.run(move || orders.recv().ok()).unwrap());
        Self {
            callee: TcpListener::bind(map.nodes[1].behind).unwrap(),
            map,
            cuts,
            _addresses: addresses,
        }
    }

    fn call(&self) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket
            .bind(&SocketAddr::new(self.map.nodes[0].behind.ip(), 0).into())
            .unwrap();
        socket.connect(&self.map.nodes[1].front.into()).unwrap();
        socket.into()
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        (self.call(), self.callee.accept().unwrap().0)
    }

    fn cut(&self, paths: &[(usize, usize)]) {
        let cuts = Vec::from_iter(paths.iter().map(|&(from, to)| Cut {
            from: vec![from],
            to: vec![to],
        }));
        // The relay holds two orders at most, so by the fourth it has carried out the first.
        (0..4).for_each(|_| self.cuts.send(cuts.clone()).unwrap());
    }
}

fn receive(mut stream: &TcpStream, patience: Option<Duration>) -> Option<u8> {
    stream.set_read_timeout(patience).unwrap();
    let mut byte = [0];
    match stream.read_exact(&mut byte) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => None,
        outcome => outcome.map(|()| Some(byte[0])).unwrap(),
    }
}

#[test]
fn nothing_crosses_sooner_than_the_delay() {
    let one_way = Duration::from_millis(60);
    let pair = Pair::new(one_way);
    let began = Instant::now();
    let (caller, callee) = pair.connect();
    assert!(began.elapsed() >= 3 * one_way);
    for (mut from, to) in [(&caller, &callee), (&callee, &caller)] {
        let began = Instant::now();
        from.write_all(&[7]).unwrap();
        assert_eq!(receive(to, None), Some(7));
        assert!(began.elapsed() >= one_way);
    }
}

#[test]
fn a_stream_longer_than_the_window_arrives_whole_and_then_ends() {
    for one_way_ms in [0, 5] {
        let pair = Pair::new(Duration::from_millis(one_way_ms));
        let (mut caller, mut callee) = pair.connect();
        let sent = Vec::from_iter((0..30_000_000_u32).map(|index| (index % 251) as u8));
        let mut received = Vec::new();
        thread::scope(|scope| {
            let sent = &sent;
            scope.spawn(move || caller.write_all(sent).unwrap());
            callee.read_to_end(&mut received).unwrap();
        });
        assert!(received == sent);
    }
}

#[test]
fn a_one_way_cut_stalls_that_way_alone_until_it_heals() {
    let pair = Pair::new(Duration::ZERO);
    let (mut caller, mut callee) = pair.connect();
    pair.cut(&[(0, 1)]);
    caller.write_all(&[1]).unwrap();
    callee.write_all(&[2]).unwrap();
    assert_eq!(receive(&caller, None), Some(2));
    assert_eq!(receive(&callee, Some(SILENCE)), None);
    pair.cut(&[]);
    assert_eq!(receive(&callee, None), Some(1));
}

#[test]
fn a_cut_hides_even_that_the_other_end_has_closed() {
    let pair = Pair::new(Duration::ZERO);
    let (mut caller, callee) = pair.connect();
    pair.cut(&[(0, 1), (1, 0)]);
    drop(callee);
    assert_eq!(receive(&caller, Some(SILENCE)), None);
    pair.cut(&[]);
    caller.set_read_timeout(None).unwrap();
    assert_eq!(caller.read(&mut [0]).unwrap(), 0);
}

#[test]
fn no_connection_is_made_across_a_cut_and_one_given_up_never_is() {
    let pair = Pair::new(Duration::ZERO);
    pair.cut(&[(1, 0)]);
    pair.call().write_all(&[1]).unwrap();
    let mut patient = pair.call();
    patient.write_all(&[2]).unwrap();
    thread::sleep(SILENCE);
    pair.callee.set_nonblocking(true).unwrap();
    assert!(pair.callee.accept().is_err());

    pair.cut(&[]);
    pair.callee.set_nonblocking(false).unwrap();
    assert_eq!(receive(&pair.callee.accept().unwrap().0, None), Some(2));
}

#[test]
fn a_call_to_a_stopped_server_ends() {
    let mut pair = Pair::new(Duration::from_millis(5));
    pair.callee = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut caller = pair.call();
    caller.write_all(&[1]).unwrap();
    assert_eq!(caller.read(&mut [0]).unwrap_or(0), 0);
}

#[test]
fn a_servers_connections_share_its_narrow_uplink_and_lose_nothing_to_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let uplink = Uplink::create(file.path()).unwrap();
    let pair = Pair::with_uplink(Duration::ZERO, Some(file.path().into()));
    let connections = [pair.connect(), pair.connect()];
    uplink.set(SlowNet {
        delay: Duration::from_millis(100),
        mbit_s: Some(8.0),
    });

    let began = Instant::now();
    thread::scope(|scope| {
        for (mut caller, mut callee) in connections {
            scope.spawn(move || caller.write_all(&[7; 600_000]).unwrap());
            scope.spawn(move || assert_eq!(callee.read_to_end(&mut Vec::new()).unwrap(), 600_000));
        }
    });
    assert!(began.elapsed() >= Duration::from_millis(1300));
}
