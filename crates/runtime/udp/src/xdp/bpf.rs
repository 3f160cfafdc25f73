//! The five commands of `bpf(2)` that one program and its two maps need. Layouts are those of `linux/bpf.h`.

use std::{
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
    ptr,
};

const MAP_CREATE: i32 = 0;
const MAP_LOOKUP_ELEM: i32 = 1;
const MAP_UPDATE_ELEM: i32 = 2;
const PROG_LOAD: i32 = 5;
const LINK_CREATE: i32 = 28;

const MAP_TYPE_ARRAY: u32 = 2;
const MAP_TYPE_XSKMAP: u32 = 17;
const PROG_TYPE_XDP: u32 = 6;
const ATTACH_TYPE_XDP: u32 = 37;
const XDP_FLAGS_SKB_MODE: u32 = 2;

/// A cache line, of which the first word counts. Each queue has its own, so that no two cores share one.
type Counter = [u64; 8];

pub struct Map(OwnedFd);

#[repr(C)]
struct Element {
    map: u32,
    padding: u32,
    key: u64,
    value: u64,
    flags: u64,
}

#[repr(C)]
struct Load {
    kind: u32,
    count: u32,
    instructions: u64,
    licence: u64,
}

impl Map {
    /// By the number of each one's queue.
    pub fn of_sockets(sockets: impl ExactSizeIterator<Item = RawFd>) -> io::Result<Self> {
        let map = Self::create::<RawFd>(MAP_TYPE_XSKMAP, sockets.len() as u32)?;
        for (queue, mut socket) in (0..).zip(sockets) {
            // SAFETY: the map was made for values of this type.
            unsafe { map.access(MAP_UPDATE_ELEM, queue, &mut socket) }?;
        }
        Ok(map)
    }

    pub fn of_counters(count: u32) -> io::Result<Self> {
        Self::create::<Counter>(MAP_TYPE_ARRAY, count)
    }

    pub fn counter(&self, nth: u32) -> io::Result<u64> {
        let mut counter = Counter::default();
        // SAFETY: neither kind of map has larger values.
        unsafe { self.access(MAP_LOOKUP_ELEM, nth, &mut counter) }?;
        Ok(counter[0])
    }

    pub fn fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }

    fn create<Value>(kind: u32, entries: u32) -> io::Result<Self> {
        let [key_bytes, value_bytes] = [size_of::<u32>(), size_of::<Value>()].map(|it| it as u32);
        // SAFETY: the arguments hold no pointer, and the command makes a descriptor.
        unsafe { make(MAP_CREATE, &[kind, key_bytes, value_bytes, entries]) }.map(Self)
    }

    /// # Safety
    /// `Value` must be plain integers, and no smaller than the map's values.
    unsafe fn access<Value>(&self, command: i32, key: u32, value: &mut Value) -> io::Result<()> {
        let element = Element {
            map: self.fd() as u32,
            padding: 0,
            key: ptr::from_ref(&key) as u64,
            value: ptr::from_mut(value) as u64,
            flags: 0,
        };
        // SAFETY: the key and the value outlive the call, and are as long as the map's.
        unsafe { bpf(command, &element) }.map(drop)
    }
}

/// The kernel first proves that it ends, and touches nothing that is not its own.
pub fn load(program: &[[u8; 8]]) -> io::Result<OwnedFd> {
    let load = Load {
        kind: PROG_TYPE_XDP,
        count: program.len() as u32,
        instructions: program.as_ptr() as u64,
        licence: c"Apache-2.0".as_ptr() as u64,
    };
    // SAFETY: both pointers outlive the call, the count is true, and the command makes a descriptor.
    unsafe { make(PROG_LOAD, &load) }
}

/// It stays attached until the result is closed. It never replaces another program.
pub fn attach(program: &OwnedFd, interface: u32) -> io::Result<OwnedFd> {
    let with = |flags| {
        let link = [
            program.as_raw_fd() as u32,
            interface,
            ATTACH_TYPE_XDP,
            flags,
        ];
        // SAFETY: the arguments hold no pointer, and the command makes a descriptor.
        unsafe { make(LINK_CREATE, &link) }
    };
    // A driver may refuse for its own reasons, such as a large MTU. The kernel can still run it, a little later.
    with(0).or_else(|error| with(XDP_FLAGS_SKB_MODE).map_err(|_| error))
}

/// # Safety
/// As for [`bpf`], and the command must return a new descriptor.
unsafe fn make<Arguments>(command: i32, arguments: &Arguments) -> io::Result<OwnedFd> {
    // SAFETY: the caller's.
    unsafe { bpf(command, arguments).map(|fd| OwnedFd::from_raw_fd(fd)) }
}

/// # Safety
/// `arguments` must be the start of the command's `bpf_attr`, with valid pointers. The kernel takes the rest for zeros.
unsafe fn bpf<Arguments>(command: i32, arguments: &Arguments) -> io::Result<i32> {
    let (arguments, bytes) = (ptr::from_ref(arguments), size_of::<Arguments>());
    // SAFETY: the caller's.
    match unsafe { libc::syscall(libc::SYS_bpf, command, arguments, bytes) } {
        ..0 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}
