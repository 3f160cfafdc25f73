//! The vehicle's private key: in its credentials, or behind the platform's `agree`.

use core::ffi::c_void;

use wire::{PrivateKey, PublicKey, Secret};

/// X25519's base point. What a key agrees on with it is that key's public half.
const BASE_POINT: PublicKey = {
    let mut point = [0; 32];
    point[0] = 9;
    PublicKey(point)
};

pub type Agree = extern "C" fn(*mut c_void, &[u8; 32], &mut [u8; 32]) -> bool;

pub struct SecureElement {
    pub context: *mut c_void,
    pub agree: Agree,
}

pub enum Key {
    InMemory(Secret),
    InElement(SecureElement, PublicKey),
}

impl SecureElement {
    fn agree(&self, peer: &PublicKey) -> Option<Secret> {
        let mut shared = [0; 32];
        (self.agree)(self.context, &peer.0, &mut shared).then(|| Secret::new(shared))
    }
}

impl Key {
    /// An element that does not answer is taken to hold the `enrolled` key, so that reports can be kept
    /// until it does.
    pub fn in_element(element: SecureElement, enrolled: PublicKey) -> Self {
        let public = element
            .agree(&BASE_POINT)
            .map_or(enrolled, |public| PublicKey(*public.expose()));
        Self::InElement(element, public)
    }
}

impl PrivateKey for Key {
    fn public_key(&self) -> PublicKey {
        match self {
            Self::InMemory(key) => key.public_key(),
            Self::InElement(_, public) => *public,
        }
    }

    fn agree(&self, peer: &PublicKey) -> Option<Secret> {
        match self {
            Self::InMemory(key) => key.agree(peer),
            Self::InElement(element, _) => element.agree(peer),
        }
    }
}
