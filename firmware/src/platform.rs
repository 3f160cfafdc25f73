//! The caller's randomness and flash, as the traits that the vehicle wants.

use core::ffi::c_void;

use rand_core::{CryptoRng, RngCore, impls};
use vehicle::{Flash, Geometry};

use crate::{
    extras::Extra,
    private_key::{Agree, SecureElement},
};

/// `wrenfield_platform`. Only C makes one, and it promises that each function is safe to call with
/// `context` and a buffer of the length given.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Platform {
    context: *mut c_void,
    random: extern "C" fn(*mut c_void, *mut u8, usize),
    flash_read: extern "C" fn(*mut c_void, u32, *mut u8, usize),
    flash_write: extern "C" fn(*mut c_void, u32, *const u8, usize),
    flash_erase: extern "C" fn(*mut c_void, u32),
    sector_bytes: u32,
    sectors: u32,
    write_bytes: u32,
    agree: Option<Agree>,
    on_extra: Option<extern "C" fn(*mut c_void, &Extra)>,
}

impl Platform {
    pub fn hand_over(&self, extras: vehicle::Extras<'_>) {
        if let Some(on_extra) = self.on_extra {
            extras.for_each(|extra| on_extra(self.context, &extra.into()));
        }
    }

    pub fn secure_element(&self) -> Option<SecureElement> {
        self.agree.map(|agree| SecureElement {
            context: self.context,
            agree,
        })
    }
}

impl Flash for Platform {
    fn geometry(&self) -> Geometry {
        Geometry {
            sector_bytes: self.sector_bytes,
            sectors: self.sectors,
            write_bytes: self.write_bytes,
        }
    }

    fn read(&self, address: u32, bytes: &mut [u8]) {
        (self.flash_read)(self.context, address, bytes.as_mut_ptr(), bytes.len());
    }

    fn write(&mut self, address: u32, bytes: &[u8]) {
        (self.flash_write)(self.context, address, bytes.as_ptr(), bytes.len());
    }

    fn erase(&mut self, address: u32) {
        (self.flash_erase)(self.context, address);
    }
}

impl RngCore for Platform {
    fn next_u32(&mut self) -> u32 {
        impls::next_u32_via_fill(self)
    }

    fn next_u64(&mut self) -> u64 {
        impls::next_u64_via_fill(self)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        (self.random)(self.context, bytes.as_mut_ptr(), bytes.len());
    }
}

impl CryptoRng for Platform {}
