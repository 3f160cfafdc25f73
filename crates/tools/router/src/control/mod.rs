//! The control port. A command is one line of JSON over TCP, and so is its answer:
//!
//! ```text
//! {"version":1,"command":{"remove_server":"3.2"}}
//! {"refused":"the router has no server named 3.2"}
//! ```

mod client;
mod listener;

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{IpAddr, SocketAddr, TcpStream},
    time::Duration,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[cfg(fuzzing)]
pub use self::listener::obey_offline;
pub use self::{
    client::{Client, ControlError},
    listener::serve,
};
use crate::{Counters, Further, Geography, Health, Route, Server, Shift};

const VERSION: u32 = 1;
/// The longest real line is the geography of 60 sites, at 250 kB.
const MAX_LINE_BYTES: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
struct Request {
    version: u32,
    command: Command,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Status,
    Shift(Shift),
    Restore {
        over: Duration,
    },
    AddServer(Server),
    RemoveServer(String),
    SetGeography(Geography),
    Pin {
        sources: Vec<IpAddr>,
        route: Option<Route>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Answer {
    Done,
    Status(Status),
    Refused(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Where vehicles send.
    pub address: SocketAddr,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bulk_address: Option<SocketAddr>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further: Vec<Further>,
    pub servers: Vec<ServerStatus>,
    /// Those in force, oldest first.
    pub shifts: Vec<Shift>,
    pub counters: Counters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    pub server: Server,
    pub health: Health,
    /// Whether routes lead to it.
    pub announced: bool,
    /// Datagrams sent its way.
    pub forwarded: u64,
}

struct Lines(BufReader<TcpStream>);

impl Lines {
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    fn write(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        self.0.get_mut().write_all(&line)
    }

    fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut line = Vec::new();
        if self
            .0
            .by_ref()
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)?
            == 0
        {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(serde_json::from_slice(&line)?)
    }
}
