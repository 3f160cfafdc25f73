//! Commands. An inbox is memory of the caller's, so firmware that takes none pays no RAM for it.

use core::{mem::MaybeUninit, ptr::NonNull, time::Duration};

use vehicle::{FinishError, FlashStore, Received};

use crate::{Status, Vehicle, platform::Platform, slice_at};

/// What a `wrenfield_inbox` really is.
pub type Inbox = vehicle::Inbox<FlashStore<Platform>>;

const _: () = assert!(
    size_of::<Inbox>() <= size_of::<[u64; 416]>() && align_of::<Inbox>() <= align_of::<u64>()
);

/// A vehicle's hold on its inbox, which the caller has promised to keep in place.
#[derive(Default)]
pub struct Attached(Option<NonNull<Inbox>>);

impl Attached {
    pub fn get(&self) -> Option<&Inbox> {
        // SAFETY: `wrenfield_init_inbox` initialised it, and C reaches it only through its vehicle.
        self.0.map(|it| unsafe { it.as_ref() })
    }

    pub fn get_mut(&mut self) -> Option<&mut Inbox> {
        // SAFETY: as above.
        self.0.map(|mut it| unsafe { it.as_mut() })
    }
}

/// `wrenfield_command`.
#[repr(C)]
pub struct Command {
    id: [u8; 16],
    issued_ms: u64,
    expires_ms: u64,
    payload: *const u8,
    payload_length: usize,
    setting: *const u8,
    setting_length: usize,
    sender: *const u8,
    sender_length: usize,
}

/// # Safety
/// `inbox` must stay where it is for as long as `vehicle` is used, and be used for nothing else.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_init_inbox(
    vehicle: &mut Vehicle,
    inbox: NonNull<MaybeUninit<Inbox>>,
    flash: &Platform,
) -> Status {
    vehicle.inbox = Attached::default();
    match FlashStore::new(*flash).and_then(|it| Inbox::open(it, vehicle.logic.session())) {
        Ok(opened) => {
            // SAFETY: the caller has given it to us.
            unsafe { inbox.cast().write(opened) };
            vehicle.inbox = Attached(Some(inbox.cast()));
            date_the_inbox(vehicle);
            Status::Ok
        }
        Err(error) => error.into(),
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_next_command(
    vehicle: &Vehicle,
    out: &mut MaybeUninit<Command>,
) -> bool {
    let Some(Received { command, sender }) = vehicle.inbox.get().and_then(Inbox::command) else {
        return false;
    };
    out.write(Command {
        id: command.id.0,
        issued_ms: command.issued_ms,
        expires_ms: command.expires_ms,
        payload: command.payload.as_ptr(),
        payload_length: command.payload.len(),
        setting: command.setting.as_ptr(),
        setting_length: command.setting.len(),
        sender: sender.as_ptr(),
        sender_length: sender.len(),
    });
    true
}

/// # Safety
/// `result` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_finish_command(
    vehicle: &mut Vehicle,
    result: *const u8,
    length: usize,
) -> Status {
    // SAFETY: the caller has promised it.
    unsafe { end_command(vehicle, result, length, false) }
}

/// # Safety
/// `result` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_fail_command(
    vehicle: &mut Vehicle,
    result: *const u8,
    length: usize,
) -> Status {
    // SAFETY: the caller has promised it.
    unsafe { end_command(vehicle, result, length, true) }
}

/// # Safety
/// `result` must point to `length` bytes.
unsafe fn end_command(
    vehicle: &mut Vehicle,
    result: *const u8,
    length: usize,
    has_failed: bool,
) -> Status {
    // It may be part of the command's own payload, which is in the inbox.
    let mut copy = [0; vehicle::MAX_RESULT_BYTES];
    let Some(copy) = copy.get_mut(..length) else {
        return Status::BadLength;
    };
    // SAFETY: the caller has promised it.
    copy.copy_from_slice(unsafe { slice_at(result, length) });
    let end = if has_failed {
        Inbox::fail
    } else {
        Inbox::finish
    };
    match vehicle.inbox.get_mut().map(|it| end(it, copy)) {
        Some(Ok(())) => Status::Ok,
        Some(Err(FinishError::Storage(error))) => error.into(),
        Some(Err(FinishError::Length(_))) => Status::BadLength,
        Some(Err(FinishError::NoCommand)) | None => Status::NoCommand,
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_check_for_commands(vehicle: &mut Vehicle) {
    vehicle.inbox.get_mut().into_iter().for_each(Inbox::check);
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_inbox_is_idle(vehicle: &Vehicle) -> bool {
    vehicle.inbox.get().is_none_or(Inbox::is_idle)
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_set_date(vehicle: &mut Vehicle, now_ms: u64, date_ms: u64) {
    let date = Duration::from_millis(date_ms);
    vehicle.logic.set_date(date, Duration::from_millis(now_ms));
    vehicle.date_ms = Some((date_ms, now_ms));
    date_the_inbox(vehicle);
}

#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_set_steady_date(vehicle: &mut Vehicle, now_ms: u64, date_ms: u64) {
    let date = Duration::from_millis(date_ms);
    (vehicle.logic).set_steady_date(date, Duration::from_millis(now_ms));
    vehicle.date_ms = Some((date_ms, now_ms));
    date_the_inbox(vehicle);
}

fn date_the_inbox(vehicle: &mut Vehicle) {
    if let Some((inbox, (date_ms, now_ms))) = vehicle.inbox.get_mut().zip(vehicle.date_ms) {
        inbox.set_date(date_ms, Duration::from_millis(now_ms));
    }
}
