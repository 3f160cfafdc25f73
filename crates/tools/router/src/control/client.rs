//! Commands a running router.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpStream},
    time::Duration,
};

use super::{Answer, Command, Lines, Request, Status, VERSION};
use crate::{Geography, Route, Server, Shift};

const TIMEOUT: Duration = Duration::from_secs(10);
/// Forwarding waits while a command changes the table. This many take well under a millisecond.
const PINS_PER_COMMAND: usize = 4096;

/// A blocking connection. Each command has taken effect by the time that it returns.
pub struct Client {
    address: SocketAddr,
    lines: Lines,
}

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error(
        "no router answers at {address}: {cause}; start one with `wrenfield up` or `wrenfield router`"
    )]
    Unreachable {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("{0}")]
    Refused(String),
}

impl Client {
    pub fn connect(address: SocketAddr) -> Result<Self, ControlError> {
        let lines = TcpStream::connect_timeout(&address, TIMEOUT).and_then(|stream| {
            stream.set_read_timeout(Some(TIMEOUT))?;
            stream.set_write_timeout(Some(TIMEOUT))?;
            Lines::new(stream)
        });
        Ok(Self {
            address,
            lines: lines.map_err(|cause| ControlError::Unreachable { address, cause })?,
        })
    }

    pub fn status(&mut self) -> Result<Status, ControlError> {
        match self.ask(Command::Status)? {
            Answer::Status(status) => Ok(status),
            _ => Err(ControlError::Unreachable {
                address: self.address,
                cause: io::ErrorKind::InvalidData.into(),
            }),
        }
    }

    /// Starts a flap, on top of any that are in force.
    pub fn shift(&mut self, shift: Shift) -> Result<(), ControlError> {
        self.ask(Command::Shift(shift)).map(drop)
    }

    /// Undoes every shift, moving vehicles back in turn during `over`.
    pub fn restore(&mut self, over: Duration) -> Result<(), ControlError> {
        self.ask(Command::Restore { over }).map(drop)
    }

    pub fn add_server(&mut self, server: Server) -> Result<(), ControlError> {
        self.ask(Command::AddServer(server)).map(drop)
    }

    pub fn remove_server(&mut self, name: &str) -> Result<(), ControlError> {
        self.ask(Command::RemoveServer(name.into())).map(drop)
    }

    pub fn set_geography(&mut self, geography: Geography) -> Result<(), ControlError> {
        self.ask(Command::SetGeography(geography)).map(drop)
    }

    /// Gives exactly these sources `route` in place of their home, or with `None` sends them home.
    pub fn pin(&mut self, sources: &[IpAddr], route: Option<&Route>) -> Result<(), ControlError> {
        for sources in sources.chunks(PINS_PER_COMMAND) {
            self.ask(Command::Pin {
                sources: sources.to_vec(),
                route: route.cloned(),
            })?;
        }
        Ok(())
    }

    fn ask(&mut self, command: Command) -> Result<Answer, ControlError> {
        match self
            .lines
            .write(&Request {
                version: VERSION,
                command,
            })
            .and_then(|()| self.lines.read())
        {
            Ok(Answer::Refused(why)) => Err(ControlError::Refused(why)),
            Ok(answer) => Ok(answer),
            Err(cause) => Err(ControlError::Unreachable {
                address: self.address,
                cause,
            }),
        }
    }
}
