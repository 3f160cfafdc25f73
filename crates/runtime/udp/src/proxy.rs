//! What passes between a router and a server: datagrams that start with a header of HAProxy's PROXY
//! protocol, version 2 (section 2.2 of its specification).
//!
//! A `PROXY` header names the true ends of the payload that follows: vehicle to anycast address on
//! the way in, and the reverse on the way out, so the router remembers nothing. A `LOCAL` header and
//! one byte is a health probe, or its answer.

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    ops::Deref,
};

/// The longest header that we write, padding aside: IPv6 addresses, and the start of an extension.
pub const MAX_HEADER_BYTES: usize = FIXED_BYTES + 2 * (16 + 2) + 3;

/// All but a few packets of one report are within this, so it is the length to [pad](Encoded::pad) them to.
pub const USUAL_PAYLOAD_BYTES: usize = 255;

/// A router's question. It is padded, so that the answer is no longer.
pub const PROBE: [u8; FIXED_BYTES + 1] = probe_answer(false);

const SIGNATURE: [u8; 12] = *b"\r\n\r\n\0\r\nQUIT\n";
const FIXED_BYTES: usize = 16;
const LOCAL: u8 = 0x20;
const PROXY: u8 = 0x21;
const UDP_V4: u8 = 0x12;
const UDP_V6: u8 = 0x22;
const NO_OP: u8 = 0x04;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    Relayed {
        header: Header,
        payload: &'a [u8],
    },
    /// To a server this is the question, and `healthy` is padding. To a router it is the answer.
    Probe {
        healthy: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub source: SocketAddr,
    pub destination: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the datagram does not start with a PROXY header")]
    NotProxy,
    #[error("the PROXY header's version or command is unknown")]
    UnknownVersion,
    #[error("the PROXY header is not for UDP over IPv4 or IPv6")]
    NotUdp,
    #[error("the PROXY datagram is cut short")]
    TooShort,
}

#[inline]
pub fn parse(datagram: &[u8]) -> Result<Message<'_>, Error> {
    let rest = datagram.strip_prefix(&SIGNATURE).ok_or(Error::NotProxy)?;
    let (&[command, transport, high, low], rest) =
        rest.split_first_chunk().ok_or(Error::TooShort)?;
    let length = usize::from(u16::from_be_bytes([high, low]));
    let (addresses, payload) = rest.split_at_checked(length).ok_or(Error::TooShort)?;
    let header = match (command, transport) {
        (LOCAL, _) => {
            return Ok(Message::Probe {
                healthy: *payload.first().ok_or(Error::TooShort)? == 1,
            });
        }
        (PROXY, UDP_V4) => parse_addresses::<4>(addresses),
        (PROXY, UDP_V6) => parse_addresses::<16>(addresses),
        (PROXY, _) => return Err(Error::NotUdp),
        _ => return Err(Error::UnknownVersion),
    };
    Ok(Message::Relayed {
        header: header.ok_or(Error::TooShort)?,
        payload,
    })
}

/// Extensions may follow the addresses. We have no use for any.
fn parse_addresses<const N: usize>(bytes: &[u8]) -> Option<Header>
where
    IpAddr: From<[u8; N]>,
{
    let (&source, rest) = bytes.split_first_chunk::<N>()?;
    let (&destination, rest) = rest.split_first_chunk::<N>()?;
    let (&source_port, rest) = rest.split_first_chunk()?;
    Some(Header {
        source: SocketAddr::new(source.into(), u16::from_be_bytes(source_port)),
        destination: SocketAddr::new(destination.into(), u16::from_be_bytes(*rest.first_chunk()?)),
    })
}

pub const fn probe_answer(healthy: bool) -> [u8; FIXED_BYTES + 1] {
    let mut answer = [0; FIXED_BYTES + 1];
    answer
        .split_at_mut(SIGNATURE.len())
        .0
        .copy_from_slice(&SIGNATURE);
    answer[SIGNATURE.len()] = LOCAL;
    answer[FIXED_BYTES] = healthy as u8;
    answer
}

impl Header {
    /// The header for a reply.
    #[must_use]
    pub fn reversed(self) -> Self {
        Self {
            source: self.destination,
            destination: self.source,
        }
    }

    pub fn encode(self) -> Encoded {
        let mut encoded = Encoded {
            bytes: [0; MAX_HEADER_BYTES],
            length: 0,
        };
        encoded.append(&[&SIGNATURE]);
        match (self.source.ip(), self.destination.ip()) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => {
                encoded.append(&[
                    &[PROXY, UDP_V4, 0, 12],
                    &source.octets(),
                    &destination.octets(),
                ]);
            }
            (source, destination) => {
                encoded.append(&[
                    &[PROXY, UDP_V6, 0, 36],
                    &to_v6(source).octets(),
                    &to_v6(destination).octets(),
                ]);
            }
        }
        encoded.append(&[
            &self.source.port().to_be_bytes(),
            &self.destination.port().to_be_bytes(),
        ]);
        encoded
    }
}

fn to_v6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

/// A header's bytes, to go in front of a payload.
pub struct Encoded {
    bytes: [u8; MAX_HEADER_BYTES],
    length: usize,
}

impl Encoded {
    /// Ends the header with a no-op extension that is as long as `payload` is short of `bytes`, since only datagrams
    /// of one size can share a send (GSO). Returns its zeros, which the caller must put between the two.
    pub fn pad(&mut self, payload: &[u8], bytes: usize) -> &'static [u8] {
        static ZEROS: [u8; 1500] = [0; _];
        let zeros = &ZEROS[..bytes.min(ZEROS.len()).saturating_sub(payload.len())];
        self.append(&[&[NO_OP], &(zeros.len() as u16).to_be_bytes()]);
        let length = (self.length - FIXED_BYTES + zeros.len()) as u16;
        self.bytes[FIXED_BYTES - 2..FIXED_BYTES].copy_from_slice(&length.to_be_bytes());
        zeros
    }

    fn append(&mut self, parts: &[&[u8]]) {
        for part in parts {
            self.bytes[self.length..][..part.len()].copy_from_slice(part);
            self.length += part.len();
        }
    }
}

impl Deref for Encoded {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(source: &str, destination: &str) -> Header {
        Header {
            source: source.parse().unwrap(),
            destination: destination.parse().unwrap(),
        }
    }

    #[test]
    fn a_header_has_the_bytes_that_the_specification_gives() {
        let encoded = header("192.0.2.1:258", "198.51.100.7:443").encode();
        assert_eq!(
            &*encoded,
            b"\r\n\r\n\0\r\nQUIT\n\x21\x12\0\x0c\xc0\0\x02\x01\xc6\x33\x64\x07\x01\x02\x01\xbb"
        );
    }

    #[test]
    fn a_header_reads_back_whole_and_is_refused_when_cut_anywhere() {
        for header in [
            header("192.0.2.1:1", "192.0.2.2:2"),
            header("[2001:db8::1]:1", "[2001:db8::2]:2"),
        ] {
            let datagram = [&header.encode(), &b"report"[..]].concat();
            assert_eq!(
                parse(&datagram),
                Ok(Message::Relayed {
                    header,
                    payload: b"report"
                })
            );
            for length in 0..header.encode().len() {
                assert!(parse(&datagram[..length]).is_err(), "cut to {length}");
            }
        }
    }

    #[test]
    fn extensions_are_skipped_and_other_versions_refused() {
        let header = header("192.0.2.1:1", "192.0.2.2:2");
        let mut padded = header.encode();
        let zeros = padded.pad(b"report", 1000);
        let mut datagram = [&padded, zeros, b"report"].concat();
        assert_eq!(datagram.len(), header.encode().len() + 3 + 1000);
        assert_eq!(
            parse(&datagram),
            Ok(Message::Relayed {
                header,
                payload: b"report"
            })
        );
        datagram[12] = 0x31;
        assert_eq!(parse(&datagram), Err(Error::UnknownVersion));
    }

    #[test]
    fn a_probe_too_short_to_cover_its_answer_is_refused() {
        assert_eq!(
            parse(&probe_answer(true)),
            Ok(Message::Probe { healthy: true })
        );
        assert_eq!(parse(&PROBE), Ok(Message::Probe { healthy: false }));
        assert_eq!(parse(&PROBE[..PROBE.len() - 1]), Err(Error::TooShort));
    }
}
