//! Counts what passes over a connection, for the bill between sites.

use std::io::{self, Read, Write};

use super::Stream;

pub(super) struct Counted<'a> {
    pub stream: &'a mut dyn Stream,
    /// Both ways.
    pub bytes: u64,
}

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.stream.read(buffer)).inspect(|it| self.bytes += *it as u64)
    }
}

impl Write for Counted<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (self.stream.write(bytes)).inspect(|it| self.bytes += *it as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
