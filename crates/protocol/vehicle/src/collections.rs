//! The two containers that a vehicle needs. Firmware has no heap, so there they are inline. Elsewhere
//! they take memory only while in use, which lets one process emulate two million vehicles.

pub(crate) use implementation::*;

#[cfg(feature = "std")]
mod implementation {
    /// Carries 5,000 of the longest reports over a 100 ms link in seven seconds. With many more, mere
    /// jitter overflows the 64 that a shard holds behind a gap.
    pub const MAX_IN_FLIGHT: usize = 96;

    pub type Boxed<T> = Box<T>;
    pub type List<T> = Vec<T>;

    pub fn boxed<T>(value: T) -> Boxed<T> {
        Box::new(value)
    }

    pub fn append<T>(list: &mut List<T>, value: T) {
        if list.capacity() == 0 {
            list.reserve_exact(1); // Most vehicles never have a second.
        }
        list.push(value);
    }
}

#[cfg(not(feature = "std"))]
mod implementation {
    /// 9 kB a round trip, which is about what a tracker's modem buffers.
    pub const MAX_IN_FLIGHT: usize = 8;

    pub type Boxed<T> = T;
    pub type List<T> = arrayvec::ArrayVec<T, { super::MAX_REMEMBERED }>;

    pub fn boxed<T>(value: T) -> Boxed<T> {
        value
    }

    pub fn append<T>(list: &mut List<T>, value: T) {
        list.push(value);
    }
}

/// The packets in flight, and as many again that have been given up on.
pub(crate) const MAX_REMEMBERED: usize = 2 * MAX_IN_FLIGHT;
