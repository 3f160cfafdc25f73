//! A vehicle's *pass*, by which a flooded server tells its hello from a stranger's before any curve work.
//!
//! ```text
//! answer = the cookie's first 8 bytes | class 1 | proof 7
//! ```
//!
//! It only earns a place in a queue. The handshake still decides who is let in.

use core::fmt;

use sha2::{Digest, Sha256};

use crate::{Cookie, Tag};

/// A class in one byte, and that class's secret in seven. Vehicles share the 256 classes, so that a hello does not say
/// whose it is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct Pass(#[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; 8]);

impl Pass {
    /// What the hello with this tag carries in the place of `cookie`. It is of no use in another hello, or from another port.
    pub fn answer(&self, mut cookie: Cookie, hello: Tag) -> Cookie {
        let (address, rest) = cookie.0.split_at_mut(Cookie::ADDRESS_BYTES);
        let proof = Sha256::new()
            .chain_update(b"wrenfield 4 pass")
            .chain_update(self.0)
            .chain_update(address)
            .chain_update(hello.0)
            .finalize();
        rest[0] = self.0[0];
        rest[1..].copy_from_slice(&proof[..7]);
        cookie
    }
}

impl Cookie {
    /// These first bytes prove the address. A vehicle puts its [answer](Pass::answer) in the rest.
    pub const ADDRESS_BYTES: usize = 8;

    /// The class of pass that an answer claims.
    pub fn class(&self) -> u8 {
        self.0[Self::ADDRESS_BYTES]
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass(..)")
    }
}
