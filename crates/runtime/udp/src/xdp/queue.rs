//! The AF_XDP socket of one of an interface's queues, with its rings and the frames that they lend to the kernel.

use std::{
    ffi::CStr,
    io, mem,
    os::fd::{AsRawFd, RawFd},
    ptr,
    sync::{Mutex, MutexGuard},
    thread,
    time::Duration,
};

use af_xdp::{
    CompletionRing, FillRing, RingConfigBuilder, RxRing, TxRing, Umem,
    nic::NicIndex,
    slab::{HeapSlab, Slab},
    socket::{SocketError, XdpSocket, XdpSocketBuilder},
    umem::{FrameSize, UmemCfgBuilder},
};
use socket2::{Domain, Type};

use crate::{BATCH, Mac};

/// The frames that may be on their way out. Few, so that they stay in the cache.
const SENDING_FRAMES: u32 = 1024;
/// The kernel frees a queue some time after its last socket has closed, as when a server is restarted at once.
const BIND_TRIES: u32 = 100;
const BIND_PAUSE: Duration = Duration::from_millis(20);
/// Unless the driver sends from our frames, each call sends at most 32 (`TX_BATCH_SIZE` in `net/xdp/xsk.c`).
const MAX_KICKS: u32 = SENDING_FRAMES / 32 + 1;

pub struct Queue {
    rings: Mutex<Rings>,
    socket: XdpSocket,
}

/// Every frame that is in a ring or the slab is of this `umem`, which is dropped after them.
struct Rings {
    fill: FillRing,
    rx: RxRing,
    tx: TxRing,
    completion: CompletionRing,
    /// Empty whenever the lock is free.
    slab: HeapSlab,
    /// Frames that are in the slab or the last two rings. So there is always room in those, and a frame to fill with.
    sending: u32,
    umem: Umem,
}

// SAFETY: its pointers are into mappings that it owns, and that belong to no thread.
unsafe impl Send for Rings {}

/// Up to [`BATCH`] frames that will leave together.
pub struct Sending<'a> {
    rings: MutexGuard<'a, Rings>,
    socket: RawFd,
}

impl Queue {
    /// It can hold `frames` that have yet to be read, which is a power of two.
    pub fn open(interface: NicIndex, queue: u32, frames: u32) -> io::Result<Self> {
        for _ in 1..BIND_TRIES {
            match Self::try_open(interface, queue, frames) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                    thread::sleep(BIND_PAUSE)
                }
                opened => return opened,
            }
        }
        Self::try_open(interface, queue, frames)
    }

    fn try_open(interface: NicIndex, queue: u32, frames: u32) -> io::Result<Self> {
        let umem = UmemCfgBuilder {
            frame_size: FrameSize::TwoK,
            frame_count: frames + SENDING_FRAMES,
            ..UmemCfgBuilder::default()
        };
        let mut umem = Umem::map(umem.build().map_err(io::Error::other)?)?;
        let sizes = RingConfigBuilder {
            rx_count: frames,
            fill_count: frames,
            tx_count: SENDING_FRAMES,
            completion_count: SENDING_FRAMES,
        };
        let sizes = sizes.build().map_err(io::Error::other)?;
        let mut builder = XdpSocketBuilder::new().map_err(cause)?;
        let (mut rings, flags) = builder.build_rings(&umem, sizes).map_err(cause)?;
        // SAFETY: see `Rings`.
        unsafe { rings.fill_ring.enqueue(&mut umem, frames as usize) };
        Ok(Self {
            socket: builder.bind(interface, queue, flags).map_err(cause)?,
            rings: Mutex::new(Rings {
                fill: rings.fill_ring,
                rx: rings.rx_ring.expect("it has a size"),
                tx: rings.tx_ring.expect("it has a size"),
                completion: rings.completion_ring,
                slab: HeapSlab::with_capacity(BATCH),
                sending: 0,
                umem,
            }),
        })
    }

    pub fn fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Shows `take` up to `most` frames, and says how many. It makes no system call.
    pub fn receive(&self, most: usize, mut take: impl FnMut(&[u8])) -> usize {
        let Rings { fill, rx, umem, .. } = &mut *self.rings();
        let mut frames = HeapSlab::with_capacity(most);
        // SAFETY: see `Rings`. Each frame is freed before the lock is.
        let count = unsafe { rx.recv(umem, &mut frames) };
        while let Some(frame) = frames.pop_back() {
            take(&frame);
            umem.free_packet(frame);
        }
        // SAFETY: see `Rings`. The ring has room, since the kernel took these from it.
        unsafe { fill.enqueue(umem, count) };
        count
    }

    pub fn begin_sending(&self) -> Sending<'_> {
        let mut rings = self.rings();
        let Rings {
            completion,
            sending,
            umem,
            ..
        } = &mut *rings;
        *sending -= completion.dequeue(umem, SENDING_FRAMES as usize) as u32;
        Sending {
            rings,
            socket: self.fd(),
        }
    }

    pub fn drops(&self) -> io::Result<u64> {
        let statistics = self.socket.statistics().map_err(cause)?;
        Ok(statistics.rx_dropped + statistics.rx_ring_full)
    }

    fn rings(&self) -> MutexGuard<'_, Rings> {
        self.rings.lock().expect("nothing that holds it panics")
    }
}

impl Sending<'_> {
    /// Adds a frame, made of `parts` joined. Returns whether there was room.
    pub fn push(&mut self, parts: &[&[u8]]) -> bool {
        let Rings {
            slab,
            sending,
            umem,
            ..
        } = &mut *self.rings;
        let has_room = *sending < SENDING_FRAMES && slab.available() > 0;
        // SAFETY: see `Rings`.
        let Some(mut frame) = has_room.then(|| unsafe { umem.alloc() }).flatten() else {
            return false;
        };
        if parts.iter().any(|part| frame.append(part).is_err()) {
            umem.free_packet(frame);
            return false;
        }
        slab.push_front(frame);
        *sending += 1;
        true
    }

    /// What the interface will not take now stays in the ring, for the next time.
    pub fn finish(mut self) {
        let Rings {
            tx, slab, sending, ..
        } = &mut *self.rings;
        // SAFETY: see `Rings`.
        unsafe { tx.send(slab) };
        let (kicks, socket) = ((*sending).min(MAX_KICKS), self.socket);
        // The kernel does the sending in this call, and readers need not wait for it.
        drop(self);
        for _ in 0..kicks {
            // SAFETY: no pointer is passed.
            let sent = unsafe { libc::send(socket, ptr::null(), 0, libc::MSG_DONTWAIT) };
            let error = io::Error::last_os_error().raw_os_error();
            // The second says that a frame was dropped, and that others may follow it.
            if sent >= 0 || !matches!(error, Some(libc::EAGAIN | libc::EBUSY)) {
                break;
            }
        }
    }
}

fn cause(error: SocketError) -> io::Error {
    let (SocketError::SocketCreation(inner)
    | SocketError::SetSockOpt { inner, .. }
    | SocketError::GetSockOpt { inner, .. }
    | SocketError::RingMap { inner, .. }
    | SocketError::Bind(inner)) = error;
    inner
}

/// `SIOCGIFHWADDR`, of `netdevice(7)`.
pub fn ethernet_address(interface: &CStr) -> io::Result<Mac> {
    let (socket, mut request) = request_about(interface)?;
    // SAFETY: this request takes an `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFHWADDR as _, &mut request) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the kernel has written this variant.
    let address = unsafe { request.ifr_ifru.ifru_hwaddr };
    match address.sa_family {
        libc::ARPHRD_ETHER => Ok(std::array::from_fn(|nth| address.sa_data[nth] as u8)),
        _ => Err(io::Error::other("it is not Ethernet")),
    }
}

/// How many queues receive, and how many send. A combined channel does both, and the `xdp` crate leaves those out.
pub fn counts(interface: &CStr) -> io::Result<(u32, u32)> {
    const ETHTOOL_GCHANNELS: u32 = 0x3c;
    let (socket, mut request) = request_about(interface)?;
    // A `struct ethtool_channels`: the command, four limits, and four counts.
    let mut channels = [ETHTOOL_GCHANNELS, 0, 0, 0, 0, 0, 0, 0, 0];
    request.ifr_ifru.ifru_data = channels.as_mut_ptr().cast();
    // SAFETY: this request takes an `ifreq` that points to such a struct, and both outlive the call.
    if unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) } < 0 {
        return Err(io::Error::last_os_error());
    }
    let [.., receiving, sending, _other, combined] = channels;
    Ok((receiving + combined, sending + combined))
}

fn request_about(interface: &CStr) -> io::Result<(socket2::Socket, libc::ifreq)> {
    let socket = socket2::Socket::new(Domain::UNIX, Type::DGRAM, None)?;
    // SAFETY: every field is an integer or a raw pointer, for which zero is valid.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    let room = &mut request.ifr_name[..libc::IFNAMSIZ - 1];
    (room.iter_mut().zip(interface.to_bytes())).for_each(|(to, &from)| *to = from as _);
    Ok((socket, request))
}
