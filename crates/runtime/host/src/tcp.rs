//! What the machine's kernel knows of a TCP connection. No simulation stands in for this.

use std::{
    io, mem,
    os::fd::{AsFd, AsRawFd},
};

#[expect(unsafe_code, reason = "neither socket2 nor rustix reads TCP_INFO")]
pub fn info(socket: impl AsFd) -> io::Result<libc::tcp_info> {
    // SAFETY: it holds only integers.
    let mut info: libc::tcp_info = unsafe { mem::zeroed() };
    let (fd, into) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel writes at most `length` bytes, which `info` has.
    match unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut length) } {
        0 => Ok(info),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Lets the peer have only so many bytes on their way. The kernel forgets this whenever it enlarges the socket's buffer.
#[expect(unsafe_code, reason = "neither socket2 nor rustix sets this option")]
pub fn clamp_window(socket: impl AsFd, bytes: usize) -> io::Result<()> {
    let bytes = libc::c_int::try_from(bytes).unwrap_or(libc::c_int::MAX);
    let (fd, option) = (socket.as_fd().as_raw_fd(), libc::TCP_WINDOW_CLAMP);
    let (from, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as _);
    // SAFETY: the socket is open, and the kernel reads `length` bytes, which `bytes` has.
    match unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, option, from, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
