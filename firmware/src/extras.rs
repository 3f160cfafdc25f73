//! The room that is left for commands.

use crate::{Status, Vehicle, slice_at};

/// `wrenfield_extra`.
#[repr(C)]
pub struct Extra {
    kind: u8,
    length: u8,
    value: *const u8,
}

impl From<vehicle::Extra<'_>> for Extra {
    fn from(vehicle::Extra { kind, value }: vehicle::Extra<'_>) -> Self {
        Self {
            kind,
            length: value.len() as u8,
            value: value.as_ptr(),
        }
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_declare(vehicle: &mut Vehicle, supports: u16) {
    vehicle.logic.declare(supports);
}

/// # Safety
/// `extras` must point to `count` of them, and each one's value to its length of bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_set_extras(
    vehicle: &mut Vehicle,
    extras: *const Extra,
    count: usize,
) -> Status {
    // SAFETY: the caller has promised both.
    let extras = unsafe { slice_at(extras, count) }
        .iter()
        .map(|extra| vehicle::Extra {
            kind: extra.kind,
            // SAFETY: as above.
            value: unsafe { slice_at(extra.value, extra.length.into()) },
        });
    vehicle
        .logic
        .set_extras(extras)
        .map_or(Status::BadLength, |()| Status::Ok)
}
