//! The system calls that the standard library lacks. All of the drill's `unsafe` but one line is here.

#![expect(unsafe_code)]

use std::{
    fs::File,
    io,
    mem::MaybeUninit,
    os::{fd::AsRawFd, unix::process::ExitStatusExt},
    process::ExitStatus,
    ptr,
    time::Duration,
};

use libc::{c_int, pid_t};

fn checked(returned: c_int) -> io::Result<c_int> {
    if returned < 0 {
        Err(io::Error::last_os_error())
    } else {
        Ok(returned)
    }
}

/// A negative `pid` names a process group.
pub fn kill(pid: pid_t, signal: c_int) -> io::Result<()> {
    // SAFETY: takes no pointers.
    checked(unsafe { libc::kill(pid, signal) }).map(drop)
}

/// Waits for a child (any in a group, if `pid` is negative), and returns its status and all the CPU
/// time it used. `None` means that `WNOHANG` was given and it has nothing to tell.
pub fn wait(pid: pid_t, flags: c_int) -> io::Result<Option<(ExitStatus, Duration)>> {
    let (mut status, mut usage) = (0, MaybeUninit::<libc::rusage>::zeroed());
    // SAFETY: both pointers are to live locals of the right types.
    if checked(unsafe { libc::wait4(pid, &mut status, flags, usage.as_mut_ptr()) })? == 0 {
        return Ok(None);
    }
    // SAFETY: `rusage` holds only integers, so it was valid even as zeroes.
    let usage = unsafe { usage.assume_init() };
    let duration =
        |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    Ok(Some((
        ExitStatus::from_raw(status),
        duration(usage.ru_utime) + duration(usage.ru_stime),
    )))
}

/// User and system time of all a process's threads. Unlike `/proc/PID/stat`, it is not rounded to
/// 10 ms, which summed over 480 servers would show.
pub fn cpu_time(pid: pid_t) -> io::Result<Duration> {
    let (mut clock, mut time) = (
        0,
        libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        },
    );
    // SAFETY: the pointer is to a live local.
    let error = unsafe { libc::clock_getcpuclockid(pid, &mut clock) };
    if error != 0 {
        return Err(io::Error::from_raw_os_error(error));
    }
    // SAFETY: the pointer is to a live local.
    checked(unsafe { libc::clock_gettime(clock, &mut time) })?;
    Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Raises the soft limit on open files to the hard one, which children inherit, and returns it.
pub fn raise_file_limit() -> io::Result<u64> {
    let mut limit = libc::rlimit {
        rlim_cur: 0,
        rlim_max: 0,
    };
    // SAFETY: the pointer is to a live local.
    checked(unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) })?;
    limit.rlim_cur = limit.rlim_max;
    // SAFETY: as above.
    checked(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &limit) })?;
    Ok(limit.rlim_cur)
}

pub fn unshare(namespaces: c_int) -> io::Result<()> {
    // SAFETY: takes no pointers.
    checked(unsafe { libc::unshare(namespaces) }).map(drop)
}

/// Makes `file`, which is `/dev/net/tun`, the far end of a new device that carries bare IP packets.
pub fn name_tunnel(file: &File, name: &str) -> io::Result<()> {
    // SAFETY: `ifreq` holds only integers and raw pointers, so it is valid as zeroes.
    let mut request: libc::ifreq = unsafe { MaybeUninit::zeroed().assume_init() };
    for (to, from) in request.ifr_name[..libc::IFNAMSIZ - 1]
        .iter_mut()
        .zip(name.bytes())
    {
        *to = from as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: the descriptor is open, and this request reads and writes one `ifreq` through the pointer.
    checked(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request) }).map(drop)
}

/// Gives this thread, and the threads and processes it starts, mounts that nobody else sees and that
/// go when the last of them does.
pub fn make_mounts_private() -> io::Result<()> {
    unshare(libc::CLONE_NEWNS)?;
    let flags = libc::MS_REC | libc::MS_PRIVATE;
    // SAFETY: the target is a C string, and a change of propagation ignores the null arguments.
    checked(unsafe { libc::mount(ptr::null(), c"/".as_ptr(), ptr::null(), flags, ptr::null()) })
        .map(drop)
}

/// Stops the ext4 file system that holds `file` dead, flushing neither its data nor its journal.
pub fn halt_file_system(file: &File) -> io::Result<()> {
    const EXT4_IOC_SHUTDOWN: libc::Ioctl = libc::_IOR::<u32>(b'X' as u32, 125);
    const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
    // SAFETY: the descriptor is open, and this request reads one `u32` through the pointer.
    checked(unsafe {
        libc::ioctl(
            file.as_raw_fd(),
            EXT4_IOC_SHUTDOWN,
            &EXT4_GOING_FLAGS_NOLOGFLUSH,
        )
    })
    .map(drop)
}

/// The next read of it goes to the disk, unless its pages have yet to be written.
pub fn drop_from_page_cache(file: &File) -> io::Result<()> {
    // SAFETY: takes no pointers, and the borrow of `file` keeps the descriptor open.
    match unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) } {
        0 => Ok(()),
        errno => Err(io::Error::from_raw_os_error(errno)),
    }
}
