//! Loopback addresses for a group whose plan a test writes itself.

use std::net::{Ipv4Addr, UdpSocket};

const CLAIM_PORT: u16 = 17_099;

/// 256 addresses that no other test uses meanwhile. There are only 16,384 such blocks, so chance is not enough.
pub struct Subnet {
    first: u32,
    _claim: UdpSocket,
}

impl Subnet {
    pub fn claim() -> Self {
        let claim = |_| {
            let first = rand::random_range(0x7f40_0000..0x7f80_0000) & !0xff;
            let _claim = UdpSocket::bind((Ipv4Addr::from_bits(first + 1), CLAIM_PORT)).ok()?;
            Some(Self { first, _claim })
        };
        (0..100)
            .find_map(claim)
            .expect("cannot bind in 127.0.0.0/8")
    }

    pub fn host(&self, number: u32) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.first + number)
    }
}
