//! The Ethernet, IP and UDP headers around a datagram.

use std::net::{IpAddr, SocketAddr};

use af_xdp::packet::csum;
use arrayvec::ArrayVec;

use crate::Mac;

pub const ETHERNET_BYTES: usize = 14;
pub const IPV4_BYTES: usize = 20;
pub const IPV6_BYTES: usize = 40;
pub const UDP_BYTES: usize = 8;

pub const IPV4: [u8; 2] = [0x08, 0x00];
pub const IPV6: [u8; 2] = [0x86, 0xdd];
/// The first byte of a header with no options.
pub const PLAIN_IPV4: u8 = 0x45;
pub const UDP: u8 = 17;
const DO_NOT_FRAGMENT: u8 = 0x40;
const HOPS: u8 = 64;

pub type Headers = ArrayVec<u8, { ETHERNET_BYTES + IPV6_BYTES + UDP_BYTES }>;

pub struct Read<'a> {
    /// See [`waited`](super::program::waited).
    pub stamp: [u8; 6],
    pub last_hop: Mac,
    pub from: SocketAddr,
    pub to: IpAddr,
    pub payload: &'a [u8],
}

/// For a frame that the program has taken. `None` if it is cut short, or has a source that the kernel would refuse: a
/// reply to that could reach one of this machine's own services.
///
/// Checksums are not read. A card that has checked one need not leave it whole, and callers authenticate what they use.
pub fn read(frame: &[u8]) -> Option<Read<'_>> {
    let (&stamp, rest) = frame.split_first_chunk()?;
    let (&last_hop, rest) = rest.split_first_chunk()?;
    let (from, to, udp) = match rest.split_first_chunk()? {
        (&IPV4, ip) => addresses::<4>(ip.get(IPV4_BYTES - 8..)?)?,
        (_, ip) => addresses::<16>(ip.get(IPV6_BYTES - 32..)?)?,
    };
    let &[port_high, port_low, _, _, high, low] = udp.first_chunk()?;
    let payload = udp.get(UDP_BYTES..u16::from_be_bytes([high, low]).into())?;
    let is_odd = match from {
        IpAddr::V4(from) => from.is_broadcast(),
        IpAddr::V6(from) => from.to_ipv4_mapped().is_some(),
    };
    let is_martian =
        is_odd || from == to || from.is_loopback() || from.is_unspecified() || from.is_multicast();
    (!is_martian).then(|| Read {
        stamp,
        last_hop,
        from: SocketAddr::new(from, u16::from_be_bytes([port_high, port_low])),
        to,
        payload,
    })
}

/// Either family's header ends with them.
fn addresses<const N: usize>(bytes: &[u8]) -> Option<(IpAddr, IpAddr, &[u8])>
where
    IpAddr: From<[u8; N]>,
{
    let (&from, rest) = bytes.split_first_chunk::<N>()?;
    let (&to, rest) = rest.split_first_chunk::<N>()?;
    Some((from.into(), to.into(), rest))
}

/// What goes before `payload`. `None` unless both ends are of one family, and the source is known.
pub fn headers(
    (from_mac, from): (Mac, SocketAddr),
    (to_mac, to): (Mac, SocketAddr),
    payload: &[u8],
) -> Option<Headers> {
    let mut headers = Headers::new();
    let mut put = |parts: &[&[u8]]| {
        let mut parts = parts.iter();
        parts.try_for_each(|part| headers.try_extend_from_slice(part).ok())
    };
    let udp_bytes = u16::try_from(UDP_BYTES + payload.len()).ok()?;
    put(&[&to_mac, &from_mac])?;
    let addresses_bytes = match (from.ip().to_canonical(), to.ip().to_canonical()) {
        (from, _) if from.is_unspecified() => return None,
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let [high, low] = udp_bytes.checked_add(IPV4_BYTES as u16)?.to_be_bytes();
            let start = [
                PLAIN_IPV4,
                0,
                high,
                low,
                0,
                0,
                DO_NOT_FRAGMENT,
                0,
                HOPS,
                UDP,
            ];
            let (from, to) = (from.octets(), to.octets());
            let sum = checksum(&[&start, &from, &to]);
            put(&[&IPV4, &start, &sum, &from, &to]).map(|()| 8)?
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let [high, low] = udp_bytes.to_be_bytes();
            let start = [0x60, 0, 0, 0, high, low, UDP, HOPS];
            put(&[&IPV6, &start, &from.octets(), &to.octets()]).map(|()| 32)?
        }
        _ => return None,
    };
    let fields = [from.port(), to.port(), udp_bytes].map(u16::to_be_bytes);
    put(&[fields.as_flattened()])?;
    let addresses_and_fields = &headers[headers.len() - addresses_bytes - 6..];
    let [high, low] = udp_bytes.to_be_bytes();
    let sum = match checksum(&[&[0, UDP, high, low], addresses_and_fields, payload]) {
        // Zero would say that there is none (RFC 768).
        [0, 0] => [0xff; 2],
        sum => sum,
    };
    headers.extend(sum);
    Some(headers)
}

/// That of RFC 1071. Only the last part may have an odd length.
fn checksum(parts: &[&[u8]]) -> [u8; 2] {
    let sum = parts.iter().fold(0, |sum, part| csum::partial(part, sum));
    csum::fold_checksum(sum).to_ne_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(from: &str, to: &str) -> Option<Vec<u8>> {
        let (from, to) = (from.parse().unwrap(), to.parse().unwrap());
        Some([&headers(([1; 6], from), ([2; 6], to), b"ack")?, &b"ack"[..]].concat())
    }

    #[test]
    fn a_frame_is_read_without_its_padding_and_never_when_cut_short() {
        for (from, to) in [
            ("192.0.2.1:5", "198.51.100.1:7"),
            ("[2001:db8::1]:5", "[2001:db8::2]:7"),
        ] {
            let whole = frame(from, to).unwrap();
            let padded = [&whole[..], &[9; 20]].concat();
            let it = read(&padded).unwrap();
            assert_eq!(
                (it.last_hop, it.from, it.payload),
                ([1; 6], from.parse().unwrap(), &b"ack"[..])
            );
            assert!((0..whole.len()).all(|length| read(&whole[..length]).is_none()));
        }
    }

    #[test]
    fn no_datagram_is_taken_from_this_machine_or_from_a_group() {
        for from in ["127.0.0.53", "224.0.0.1", "255.255.255.255", "192.0.2.1"] {
            let frame = frame(&format!("{from}:53"), "192.0.2.1:7").unwrap();
            assert!(read(&frame).is_none(), "{from}");
        }
        let mut mapped = frame("[::1]:53", "[2001:db8::2]:7").unwrap();
        assert!(read(&mapped).is_none());
        mapped[ETHERNET_BYTES + 18..][..3].copy_from_slice(&[0xff, 0xff, 127]);
        assert!(read(&mapped).is_none());
    }

    #[test]
    fn none_is_made_without_a_source_in_its_destinations_family() {
        assert!(frame("0.0.0.0:5", "192.0.2.1:7").is_none());
        assert!(frame("[2001:db8::1]:5", "192.0.2.1:7").is_none());
        assert!(frame("[::ffff:192.0.2.2]:5", "192.0.2.1:7").is_some());
    }
}
