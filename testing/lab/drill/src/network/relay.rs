//! A relay stands in front of some servers' peer addresses, and carries TCP to them late or not at all.
//!
//! It tells who is calling from the source address, and never looks at the bytes.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    io::{self, ErrorKind},
    net::IpAddr,
    sync::mpsc::{self, Receiver, TryRecvError},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use mio::{
    Events, Interest, Poll, Token, Waker,
    event::Event,
    net::{TcpListener, TcpStream},
};
use slab::Slab;

use super::{Cut, Map, Uplink, pipe::Pipe};

const ORDERS: Token = Token(usize::MAX);
/// Tokens from here up are listeners, by node. Those below are twice a connection's key, plus its end.
const FIRST_LISTENER: usize = usize::MAX / 2;
const CALLER: usize = 0;
const CALLEE: usize = 1;

/// The body of a relay process. Its input is a line with the map and the nodes to serve, then a line
/// with all the cuts whenever they change. It prints one line once it is listening.
pub fn serve_standard_input() -> anyhow::Result<()> {
    let setup = io::stdin()
        .lines()
        .next()
        .context("a relay is started by `wrenfield-lab drill`")??;
    let (map, serves): (Map, Vec<usize>) = serde_json::from_str(&setup)?;
    let relay = Relay::listen(map, &serves)?;
    println!("listening");
    relay.run(|| serde_json::from_str(&io::stdin().lines().next()?.ok()?).ok())
}

pub struct Relay {
    map: Map,
    node_at: HashMap<IpAddr, usize>,
    /// Whether what one node sends to another is lost, at `from * nodes + to`.
    is_cut: Vec<bool>,
    /// By node.
    uplinks: Vec<Option<Uplink>>,
    poll: Poll,
    listeners: HashMap<usize, TcpListener>,
    /// Bounded by the limit on open files.
    connections: Slab<Connection>,
    /// An alarm may outlive its connection. It then wakes another, which finds nothing due.
    alarms: BinaryHeap<Reverse<(Instant, usize)>>,
    buffer: Vec<u8>,
}

/// Its arrays are indexed by `CALLER` and `CALLEE`, and a pipe by the end that sends into it.
struct Connection {
    nodes: [usize; 2],
    caller: TcpStream,
    callee: Callee,
    pipes: [Pipe; 2],
    delay: Duration,
    alarm: Option<Instant>,
}

enum Callee {
    /// TCP's handshake is still crossing the network, and will have done so at this time.
    DialAt(Instant),
    Dialled(TcpStream),
}

/// One-way trips before the callee has a connection: SYN, SYN-ACK and ACK.
const HANDSHAKE_TRIPS: u32 = 3;

impl Relay {
    pub fn listen(map: Map, serves: &[usize]) -> anyhow::Result<Self> {
        let poll = Poll::new()?;
        let mut listeners = HashMap::new();
        for &node in serves {
            let front = map.nodes[node].front;
            let mut listener =
                TcpListener::bind(front).with_context(|| format!("cannot listen on {front}"))?;
            poll.registry().register(
                &mut listener,
                Token(FIRST_LISTENER + node),
                Interest::READABLE,
            )?;
            listeners.insert(node, listener);
        }
        Ok(Self {
            uplinks: map.open_uplinks()?,
            node_at: map.nodes_by_address(),
            is_cut: vec![false; map.nodes.len().pow(2)],
            map,
            poll,
            listeners,
            connections: Slab::new(),
            alarms: BinaryHeap::new(),
            buffer: vec![0; 256 << 10],
        })
    }

    /// Relays until `next_cuts`, which may block, returns `None`.
    pub fn run(
        mut self,
        next_cuts: impl FnMut() -> Option<Vec<Cut>> + Send + 'static,
    ) -> anyhow::Result<()> {
        let orders = self.listen_for_cuts(next_cuts)?;
        let mut events = Events::with_capacity(1024);
        loop {
            let next_alarm = self.alarms.peek().map(|Reverse((at, _))| *at);
            match self.poll.poll(
                &mut events,
                next_alarm.map(|at| at.saturating_duration_since(Instant::now())),
            ) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            for event in &events {
                match event.token() {
                    ORDERS => {}
                    Token(token) if token >= FIRST_LISTENER => {
                        self.accept(token - FIRST_LISTENER)?
                    }
                    Token(token) => self.on_ready(token / 2, token % 2, event)?,
                }
            }
            loop {
                match orders.try_recv() {
                    Ok(Some(cuts)) => self.set_cuts(&cuts)?,
                    Ok(None) | Err(TryRecvError::Disconnected) => return Ok(()),
                    Err(TryRecvError::Empty) => break,
                }
            }
            self.ring_alarms()?;
        }
    }

    fn listen_for_cuts(
        &self,
        mut next_cuts: impl FnMut() -> Option<Vec<Cut>> + Send + 'static,
    ) -> io::Result<Receiver<Option<Vec<Cut>>>> {
        let waker = Waker::new(self.poll.registry(), ORDERS)?;
        let (sender, orders) = mpsc::sync_channel(1);
        // The sending fails only once `run` has returned, so the waker outlives its last wake.
        thread::spawn(move || while sender.send(next_cuts()).is_ok() && waker.wake().is_ok() {});
        Ok(orders)
    }

    fn accept(&mut self, callee: usize) -> anyhow::Result<()> {
        loop {
            let (mut stream, source) = match self.listeners[&callee].accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                outcome => outcome.context("cannot accept a connection")?,
            };
            // Carrying it would let a server slip past a partition.
            let &caller = self
                .node_at
                .get(&source.ip())
                .with_context(|| format!("{source} is not a server's address"))?;
            let key = self.connections.vacant_key();
            watch(&self.poll, &mut stream, key, CALLER)?;
            let delay = self.map.delay(caller, callee);
            // Two of the trips are the caller's, and one the callee's.
            let slowed = [caller, callee, caller]
                .map(|node| self.uplinks[node].as_ref().map(|it| it.send(0)));
            self.connections.insert(Connection {
                nodes: [caller, callee],
                caller: stream,
                callee: Callee::DialAt(
                    Instant::now()
                        + delay * HANDSHAKE_TRIPS
                        + slowed.into_iter().flatten().sum::<Duration>(),
                ),
                pipes: Default::default(),
                delay,
                alarm: None,
            });
            self.advance(key)?;
        }
    }

    fn on_ready(&mut self, key: usize, end: usize, event: &Event) -> anyhow::Result<()> {
        let Some(connection) = self.connections.get_mut(key) else {
            return Ok(());
        };
        let hung_up = event.is_read_closed() || event.is_error();
        if event.is_readable() || hung_up {
            connection.pipes[end].on_readable(hung_up);
        }
        self.advance(key)
    }

    fn ring_alarms(&mut self) -> anyhow::Result<()> {
        let now = Instant::now();
        while let Some(&Reverse((at, key))) = self.alarms.peek()
            && at <= now
        {
            self.alarms.pop();
            if let Some(connection) = self.connections.get_mut(key) {
                connection.alarm.take_if(|alarm| *alarm <= now);
                self.advance(key)?;
            }
        }
        Ok(())
    }

    fn set_cuts(&mut self, cuts: &[Cut]) -> anyhow::Result<()> {
        let nodes = self.map.nodes.len();
        let was_cut = std::mem::replace(&mut self.is_cut, vec![false; nodes * nodes]);
        for cut in cuts {
            for from in &cut.from {
                cut.to
                    .iter()
                    .for_each(|to| self.is_cut[from * nodes + to] = true);
            }
        }
        let now = Instant::now();
        let mut healed = Vec::new();
        for (key, connection) in &mut self.connections {
            for end in [CALLER, CALLEE] {
                let path = connection.nodes[end] * nodes + connection.nodes[1 - end];
                if was_cut[path] && !self.is_cut[path] {
                    connection.pipes[end].resend(now + connection.delay);
                    healed.push(key);
                }
            }
        }
        healed.dedup();
        healed.into_iter().try_for_each(|key| self.advance(key))
    }

    /// Does all that can be done for one connection now, and sets its alarm for the rest.
    fn advance(&mut self, key: usize) -> anyhow::Result<()> {
        let now = Instant::now();
        let connection = &mut self.connections[key];
        let [caller, callee] = connection.nodes;
        let nodes = self.map.nodes.len();
        let is_cut = [
            self.is_cut[caller * nodes + callee],
            self.is_cut[callee * nodes + caller],
        ];
        let uplinks = connection.nodes.map(|node| self.uplinks[node].as_ref());

        let mut next = None;
        if let Callee::DialAt(at) = connection.callee {
            connection.pipes[CALLER].fill(
                &connection.caller,
                uplinks[CALLER],
                now + connection.delay,
                &mut self.buffer,
            );
            if is_cut.contains(&true) {
                // A caller that gives up on a handshake leaves nothing for the callee to find later.
                if connection.pipes[CALLER].source_ended() {
                    self.connections.remove(key);
                }
                return Ok(());
            } else if at > now {
                next = Some(at);
            } else {
                // A refusal shows as the end of the stream. An error here is our own, such as no files.
                let mut stream =
                    TcpStream::connect(self.map.nodes[callee].behind).context("cannot dial")?;
                watch(&self.poll, &mut stream, key, CALLEE)?;
                connection.callee = Callee::Dialled(stream);
            }
        }
        next = next.or_else(|| connection.pump(is_cut, uplinks, now, &mut self.buffer));

        if connection.pipes.iter().all(Pipe::finished) {
            self.connections.remove(key);
        } else if let Some(at) = next.filter(|&at| connection.alarm.is_none_or(|alarm| at < alarm))
        {
            connection.alarm = Some(at);
            self.alarms.push(Reverse((at, key)));
        }
        Ok(())
    }
}

impl Connection {
    /// Moves bytes both ways, and returns when more will be due.
    fn pump(
        &mut self,
        is_cut: [bool; 2],
        uplinks: [Option<&Uplink>; 2],
        now: Instant,
        buffer: &mut [u8],
    ) -> Option<Instant> {
        let Callee::Dialled(callee) = &self.callee else {
            return None;
        };
        let ends = [&self.caller, callee];
        let pump_from = |end: usize| {
            let pipe = &mut self.pipes[end];
            pipe.fill(ends[end], uplinks[end], now + self.delay, buffer);
            if is_cut[end] {
                None
            } else {
                pipe.drain(ends[1 - end], now)
            }
        };
        [CALLER, CALLEE].into_iter().filter_map(pump_from).min()
    }
}

fn watch(poll: &Poll, stream: &mut TcpStream, key: usize, end: usize) -> io::Result<()> {
    stream.set_nodelay(true)?;
    poll.registry().register(
        stream,
        Token(key * 2 + end),
        Interest::READABLE | Interest::WRITABLE,
    )
}
