//! Batched UDP system calls (Linux), AF_XDP beside them, and the PROXY header that routers and servers exchange.
//!
//! ```
//! use std::time::Duration;
//! use wrenfield_udp::{Incoming, Options, Outgoing, Socket};
//!
//! let socket = Socket::bind("127.0.0.1:0".parse().unwrap(), Options::default())?;
//! let (mut incoming, mut outgoing) = (Incoming::new(1500), Outgoing::default());
//!
//! outgoing.push(socket.local_addr(), None, &[b"hello, ", b"me"]);
//! socket.send(&mut outgoing);
//! socket.wait(Duration::from_secs(5))?;
//! socket.receive(&mut incoming)?;
//! assert_eq!(incoming.iter().next().unwrap().bytes, b"hello, me");
//! # std::io::Result::Ok(())
//! ```

mod batch;
pub mod proxy;
mod shape;
mod socket;
#[allow(unsafe_code)]
mod sys;
pub mod xdp;

pub use batch::{BATCH, Datagram, Incoming, Mac, Outgoing};
pub use shape::Shape;
pub use socket::{Options, Sent, Socket};
