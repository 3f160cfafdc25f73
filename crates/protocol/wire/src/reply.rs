//! The buffer in which a server writes a datagram.

use core::ops::Deref;

use arrayvec::ArrayVec;

use crate::{HELLO_BYTES, Kind};

/// A datagram from a server, held without allocation. None is longer than a hello.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply(pub(crate) ArrayVec<u8, HELLO_BYTES>);

impl Reply {
    pub(crate) fn of(kind: Kind) -> Self {
        Self::default().and(&[kind.byte()])
    }

    pub(crate) fn put(&mut self, field: &[u8]) {
        self.0
            .try_extend_from_slice(field)
            .expect("no reply is longer than a hello");
    }

    pub(crate) fn and(mut self, field: &[u8]) -> Self {
        self.put(field);
        self
    }
}

impl Deref for Reply {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}
