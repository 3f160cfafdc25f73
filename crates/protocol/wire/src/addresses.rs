//! The group's addresses as the root signs them, and how a vehicle fetches them.
//!
//! ```text
//! list:    serial 4 | 8 × (IPv6 or mapped address 16 | port 2) | signature 64
//! request: kind 1 | echo 8 | zeros 212
//! reply:   kind 1 | echo 8 | list 212
//! ```
//!
//! The list is public and proves itself, so neither datagram is sealed, and a server answers without its shards.

use core::net::{IpAddr, Ipv6Addr, SocketAddr};

use arrayvec::ArrayVec;

use crate::{Kind, MIN_PATH_BYTES, Malformed, RootPublic, Untrusted, reader::Reader};

/// Home and three more, in each of two families.
pub const MAX_ADDRESSES: usize = 8;

/// The length of a request for the list, and of its reply, so a forged source address amplifies nothing.
pub const LIST_DATAGRAM_BYTES: usize = 1 + 8 + AddressList::BYTES;

const _: () = assert!(LIST_DATAGRAM_BYTES <= MIN_PATH_BYTES);

const LABEL: &[u8] = b"wrenfield 4 addresses";
const SIGNED_BYTES: usize = 4 + MAX_ADDRESSES * Address::BYTES;

/// Where a vehicle sends: an IPv6 address, or an IPv4 one that is mapped into those, and then a port.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Address(pub [u8; Self::BYTES]);

impl Address {
    /// Its length in a list.
    pub const BYTES: usize = 16 + 2;

    /// Whether it is mapped, as in RFC 4291, section 2.5.5.2.
    pub fn is_ipv4(&self) -> bool {
        self.0[..12] == [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff]
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut bytes = [0; _];
        bytes[..16].copy_from_slice(&ip.octets());
        bytes[16..].copy_from_slice(&address.port().to_be_bytes());
        Self(bytes)
    }
}

impl From<Address> for SocketAddr {
    fn from(Address([ip @ .., high, low]): Address) -> Self {
        let port = u16::from_be_bytes([high, low]);
        Self::new(Ipv6Addr::from(ip).to_canonical(), port)
    }
}

/// The root's word that the group answers at these addresses. Any bytes make one, so [verify](Self::verify) it before use.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
#[repr(transparent)]
pub struct AddressList(
    #[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; AddressList::BYTES],
);

impl AddressList {
    /// Its length in a datagram, and in storage.
    pub const BYTES: usize = SIGNED_BYTES + 64;

    /// Of two from one root, the higher counts. It is never 0, which a welcome gives for no list.
    pub fn serial(&self) -> u32 {
        let [a, b, c, d, ..] = self.0;
        u32::from_be_bytes([a, b, c, d])
    }

    /// In order. A place whose port is 0 is unused.
    pub fn addresses(&self) -> impl Iterator<Item = Address> + Clone {
        let places = self.0[4..SIGNED_BYTES].as_chunks().0.iter();
        places
            .map(|it| Address(*it))
            .filter(|it| it.0[16..] != [0, 0])
    }

    /// Those that a vehicle may use besides `home`, which is where it was told to send: the others of that family.
    /// There are none unless the list names `home`, since the vehicle is then on a path that the root knows nothing of.
    pub fn beside(&self, home: Address) -> impl Iterator<Item = Address> {
        let is_named = self.addresses().any(|it| it == home);
        (self.addresses())
            .filter(move |it| is_named && *it != home && it.is_ipv4() == home.is_ipv4())
    }

    /// Checks that `root` signed it.
    pub fn verify(&self, root: &RootPublic) -> Result<(), Untrusted> {
        root.verify(&self.claim(), self.0.last_chunk().ok_or(Untrusted)?)
    }

    /// The label keeps its signature from passing for one of another kind.
    fn claim(&self) -> ArrayVec<u8, { LABEL.len() + SIGNED_BYTES }> {
        let claim = LABEL.iter().chain(&self.0[..SIGNED_BYTES]);
        claim.copied().collect()
    }

    /// A [`Datagram::ListRequest`](crate::Datagram::ListRequest).
    pub fn request(echo: u64) -> [u8; LIST_DATAGRAM_BYTES] {
        let mut datagram = [0; _];
        datagram[0] = Kind::ListRequest.byte();
        datagram[1..9].copy_from_slice(&echo.to_be_bytes());
        datagram
    }

    /// The [`Datagram::List`](crate::Datagram::List) that answers that.
    pub fn reply(&self, echo: u64) -> [u8; LIST_DATAGRAM_BYTES] {
        let mut datagram = Self::request(echo);
        datagram[0] = Kind::List.byte();
        datagram[9..].copy_from_slice(&self.0);
        datagram
    }

    /// The echo and the rest, of either datagram.
    pub(crate) fn read<'a>(
        fields: &mut Reader<'a>,
    ) -> Result<(u64, &'a [u8; Self::BYTES]), Malformed> {
        let (echo, rest) = (fields.u64()?, fields.slice(Self::BYTES)?);
        Ok((echo, rest.try_into().map_err(|_| Malformed::Truncated)?))
    }
}

#[cfg(feature = "std")]
impl crate::RootKey {
    /// # Panics
    /// If there are more than [`MAX_ADDRESSES`].
    pub fn sign_addresses(
        &self,
        serial: core::num::NonZeroU32,
        addresses: &[SocketAddr],
    ) -> AddressList {
        assert!(addresses.len() <= MAX_ADDRESSES, "too many addresses");
        let mut list = AddressList([0; _]);
        list.0[..4].copy_from_slice(&serial.get().to_be_bytes());
        for (place, address) in list.0[4..].as_chunks_mut().0.iter_mut().zip(addresses) {
            *place = Address::from(*address).0;
        }
        let signature = self.sign(&list.claim());
        list.0[SIGNED_BYTES..].copy_from_slice(&signature);
        list
    }
}
