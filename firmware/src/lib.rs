//! The functions of `include/wrenfield.h`, which documents them. All the logic is the `vehicle` crate's.

#![warn(missing_docs)]
#![no_std]

mod addresses;
mod credentials;
mod extras;
mod inbox;
mod platform;
mod private_key;

use core::{mem::MaybeUninit, panic::PanicInfo, slice, time::Duration};

use credentials::Credentials;
use platform::Platform;
use private_key::Key;
use vehicle::{
    Acked, BusyReason, Damage, Event, FlashError, FlashOutbox, Outcome, Path, Paths, Ports,
    PushError, ReceiveError,
};

/// What a `wrenfield_vehicle` really is.
pub struct Vehicle {
    logic: vehicle::Vehicle<FlashOutbox<Platform>, Key>,
    platform: Platform,
    inbox: inbox::Attached,
    /// The last date that it was given, and when, in case its inbox comes later.
    date_ms: Option<(u64, u64)>,
    addresses: addresses::Attached,
    /// At the last renumbering.
    was_group_behind: bool,
}

const _: () = assert!(
    size_of::<Vehicle>() <= size_of::<[u64; 632]>() && align_of::<Vehicle>() <= align_of::<u64>()
);

/// `wrenfield_status`: what a datagram meant or, if negative, why a call failed.
#[repr(i32)]
pub enum Status {
    /// There is nothing to report.
    Ok = 0,
    /// Some reports are saved, and have left the outbox.
    Acked = 1,
    /// A handshake succeeded.
    Connected = 2,
    /// The group asked for a pause, and the library will retry.
    Busy = 3,
    /// Likewise, because this vehicle sends more than it may.
    OverQuota = 4,
    /// The vehicle is revoked, or its key was replaced.
    Revoked = 5,
    /// The group has lost reports, the flash was rolled back, or another device has these credentials.
    Renumbered = 6,
    /// Some reports decayed in flash before the group had them.
    ReportsLost = 7,
    /// Some reports have left the outbox on the group's count alone.
    Unchecked = 8,
    /// The platform's sectors or writes are outside the outbox's limits.
    BadGeometry = -1,
    /// What was given is empty or too long.
    BadLength = -2,
    /// The outbox has no room until some reports have been acknowledged.
    Full = -3,
    /// No sector took a write, or the flash could not be read steadily.
    FlashFailed = -4,
    /// They are erased or zeroed, or the private key is not the one that was enrolled.
    BadCredentials = -5,
    /// Another vehicle, or a later version of this library, wrote the flash.
    ForeignFlash = -6,
    /// There is no command to finish.
    NoCommand = -7,
}

impl From<FlashError> for Status {
    fn from(error: FlashError) -> Self {
        match error {
            FlashError::Geometry => Self::BadGeometry,
            FlashError::OtherSession(_) | FlashError::UnknownFormat => Self::ForeignFlash,
            FlashError::NotWritten | FlashError::Unsteady => Self::FlashFailed,
        }
    }
}

impl From<Result<(), PushError<FlashError>>> for Status {
    fn from(pushed: Result<(), PushError<FlashError>>) -> Self {
        match pushed {
            Ok(()) => Self::Ok,
            Err(PushError::Length(_)) => Self::BadLength,
            Err(PushError::Full) => Self::Full,
            Err(PushError::Storage(_)) => Self::FlashFailed,
        }
    }
}

/// Takes up whatever the flash holds. If it fails, `vehicle` is left uninitialised.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_init(
    vehicle: &mut MaybeUninit<Vehicle>,
    credentials: &Credentials,
    platform: &Platform,
) -> Status {
    let Ok(credentials) = credentials.checked(platform) else {
        return Status::BadCredentials;
    };
    let outbox = match FlashOutbox::open(*platform, &credentials.certificate) {
        Ok(outbox) => outbox,
        Err(error) => return error.into(),
    };
    vehicle.write(Vehicle {
        logic: vehicle::Vehicle::new(credentials, outbox),
        platform: *platform,
        inbox: inbox::Attached::default(),
        date_ms: None,
        addresses: addresses::Attached::default(),
        was_group_behind: false,
    });
    Status::Ok
}

/// # Safety
/// `report` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_push(
    vehicle: &mut Vehicle,
    report: *const u8,
    length: usize,
) -> Status {
    // SAFETY: the caller has promised it.
    let report = unsafe { slice_at(report, length) };
    vehicle.logic.push(report).into()
}

/// # Safety
/// `report` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_push_at(
    vehicle: &mut Vehicle,
    now_ms: u64,
    report: *const u8,
    length: usize,
) -> Status {
    // SAFETY: the caller has promised it.
    let report = unsafe { slice_at(report, length) };
    vehicle
        .logic
        .push_at(report, Duration::from_millis(now_ms))
        .into()
}

/// Takes up a second range of flash, for urgent reports.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_init_urgent(vehicle: &mut Vehicle, flash: &Platform) -> Status {
    FlashOutbox::open(*flash, vehicle.logic.certificate())
        .and_then(|outbox| vehicle.logic.set_urgent_outbox(outbox))
        .map_or_else(Status::from, |()| Status::Ok)
}

/// # Safety
/// `report` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_push_urgent(
    vehicle: &mut Vehicle,
    now_ms: u64,
    report: *const u8,
    length: usize,
) -> Status {
    // SAFETY: the caller has promised it.
    let report = unsafe { slice_at(report, length) };
    vehicle
        .logic
        .push_urgent(report, Duration::from_millis(now_ms))
        .into()
}

/// Lets reports wait for others to share their packet.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_hold_for(vehicle: &mut Vehicle, span_ms: u32) {
    vehicle
        .logic
        .hold_for(Duration::from_millis(span_ms.into()));
}

/// Ends that wait for the reports that are in it.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_send_now(vehicle: &mut Vehicle) {
    vehicle.logic.send_now();
}

/// Says how many addresses the group has, and what the host can do with its ports.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_set_paths(vehicle: &mut Vehicle, addresses: u8, ports: i32) {
    let ports = match ports {
        1 => Ports::OneAtATime,
        2 => Ports::Several,
        _ => Ports::Fixed,
    };
    vehicle.logic.set_paths(Paths::new(addresses, ports));
}

/// Writes the next datagram to send, and returns its length, or 0 if none is due.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_poll_transmit(
    vehicle: &mut Vehicle,
    now_ms: u64,
    datagram: &mut MaybeUninit<wire::Buffer>,
) -> usize {
    wrenfield_poll_transmit_on(vehicle, now_ms, datagram, &mut MaybeUninit::uninit())
}

/// The same, and says which way it is to go.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_poll_transmit_on(
    vehicle: &mut Vehicle,
    now_ms: u64,
    datagram: &mut MaybeUninit<wire::Buffer>,
    path: &mut MaybeUninit<Path>,
) -> usize {
    let (now, out) = (Duration::from_millis(now_ms), datagram.write([0; _]));
    let (logic, rng) = (&mut vehicle.logic, &mut vehicle.platform);
    let transmit = match vehicle.inbox.get_mut() {
        Some(inbox) => inbox.poll_transmit(logic, now, rng, out),
        None => logic.poll_transmit(now, rng, out),
    };
    let request = || {
        vehicle
            .addresses
            .get_mut()?
            .book
            .poll_transmit(logic, rng, out)
    };
    let next = transmit.map(|it| (it.len, it.path)).or_else(request);
    let (len, way) = next.unwrap_or((0, Path::HOME));
    path.write(way);
    len
}

/// # Safety
/// `datagram` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_receive(
    vehicle: &mut Vehicle,
    now_ms: u64,
    datagram: *const u8,
    length: usize,
) -> Status {
    // SAFETY: the caller has promised it.
    unsafe { wrenfield_receive_on(vehicle, now_ms, datagram, length, None) }
}

/// # Safety
/// `datagram` must point to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wrenfield_receive_on(
    vehicle: &mut Vehicle,
    now_ms: u64,
    datagram: *const u8,
    length: usize,
    path: Option<&Path>,
) -> Status {
    // SAFETY: the caller has promised it.
    let datagram = unsafe { slice_at(datagram, length) };
    let now = Duration::from_millis(now_ms);
    let (logic, rng) = (&mut vehicle.logic, &mut vehicle.platform);
    let event = match vehicle.inbox.get_mut() {
        Some(inbox) => match inbox.receive(logic, path.copied(), now, rng, datagram) {
            Ok(Some(event)) => Ok(event),
            Ok(None) => return Status::Ok,
            Err(ReceiveError::Inbox(error)) => return error.into(),
            Err(ReceiveError::Outbox(error)) => Err(error),
        },
        None => logic.handle_datagram_on(path.copied(), now, rng, datagram),
    };
    if let (Some(addresses), Ok(event)) = (vehicle.addresses.get_mut(), &event)
        && addresses.book.handle(logic, datagram, event, now)
    {
        addresses.on_change();
    }
    if let Ok(Event::Acked(acked)) = &event {
        vehicle.platform.hand_over(acked.extras());
    }
    match event {
        Err(_) => Status::FlashFailed,
        Ok(Event::Acked(Acked {
            renumbered: Some(it),
            ..
        })) => {
            vehicle.was_group_behind = it.is_group_behind();
            Status::Renumbered
        }
        Ok(Event::Acked(Acked { lost: 1.., .. })) => Status::ReportsLost,
        Ok(Event::Acked(Acked { unchecked: 1.., .. })) => Status::Unchecked,
        Ok(Event::Acked(Acked { released, .. })) if !released.is_empty() => Status::Acked,
        Ok(Event::Acked(Acked {
            outcome:
                Outcome::Busy {
                    reason: BusyReason::OverQuota,
                    ..
                },
            ..
        })) => Status::OverQuota,
        Ok(
            Event::Acked(Acked {
                outcome: Outcome::Busy { .. },
                ..
            })
            | Event::Deferred,
        ) => Status::Busy,
        Ok(
            Event::Acked(Acked {
                outcome: Outcome::Revoked,
                ..
            })
            | Event::Revoked,
        ) => Status::Revoked,
        Ok(Event::Welcomed { .. }) => Status::Connected,
        Ok(_) => Status::Ok,
    }
}

/// Tells the vehicle that it has coverage again, so that it need not wait out its backoff.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_link_is_back(vehicle: &mut Vehicle) {
    vehicle.logic.link_is_back();
}

/// When to poll next, in milliseconds on the caller's clock, or `u64::MAX` for never.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_next_deadline(vehicle: &Vehicle) -> u64 {
    if (vehicle.addresses.get()).is_some_and(|it| it.book.is_due()) {
        return 0;
    }
    // Rounded up, or the caller would wake too soon and spin.
    let in_ms =
        |at: Duration| at.as_secs() * 1000 + u64::from(at.subsec_nanos().div_ceil(1_000_000));
    let deadline = match vehicle.inbox.get() {
        Some(inbox) => inbox.next_deadline(&vehicle.logic),
        None => vehicle.logic.next_deadline(),
    };
    deadline.map_or(u64::MAX, in_ms)
}

/// How many reports await their acks.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_pending(vehicle: &Vehicle) -> usize {
    vehicle.logic.pending()
}

/// Whether the last renumbering was because the group had lost reports.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_group_was_behind(vehicle: &Vehicle) -> bool {
    vehicle.was_group_behind
}

/// What failing flash has cost so far.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_flash_damage(vehicle: &Vehicle) -> Damage {
    let ours = vehicle.logic.outbox().damage();
    let urgent = vehicle
        .logic
        .urgent_outbox()
        .map(FlashOutbox::damage)
        .unwrap_or_default();
    Damage {
        lost_reports: ours.lost_reports.saturating_add(urgent.lost_reports),
        corrected_reads: ours.corrected_reads.saturating_add(urgent.corrected_reads),
        failed_writes: ours.failed_writes.saturating_add(urgent.failed_writes),
        ..ours
    }
}

/// Nonzero while the oldest report needs a longer datagram than the path carries: that length.
#[unsafe(no_mangle)]
pub extern "C" fn wrenfield_too_long_for_path(vehicle: &Vehicle) -> usize {
    vehicle.logic.too_long_for_path().unwrap_or(0)
}

/// C may give a null pointer for no items, which a slice may not have.
unsafe fn slice_at<'a, T>(start: *const T, length: usize) -> &'a [T] {
    if length == 0 {
        &[]
    } else {
        // SAFETY: our own callers have promised that `start` points to `length` items.
        unsafe { slice::from_raw_parts(start, length) }
    }
}

#[panic_handler]
fn panic(_: &PanicInfo<'_>) -> ! {
    unsafe extern "C" {
        safe fn wrenfield_panic();
    }
    loop {
        wrenfield_panic();
    }
}
