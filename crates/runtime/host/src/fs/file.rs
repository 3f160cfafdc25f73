//! An open file or folder, on any file system.

use std::{
    io::{self, ErrorKind, Seek, SeekFrom, Write},
    ops::Deref,
    path::Path,
};

use super::{OpenFile, at};

pub struct File {
    open: Box<dyn OpenFile>,
    /// For [`Write`].
    offset: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    pub read: bool,
    pub write: bool,
    pub create: bool,
    pub truncate: bool,
    /// Bypasses the page cache (`O_DIRECT`).
    pub direct: bool,
}

impl OpenOptions {
    pub fn read(self, read: bool) -> Self {
        Self { read, ..self }
    }

    pub fn write(self, write: bool) -> Self {
        Self { write, ..self }
    }

    pub fn create(self, create: bool) -> Self {
        Self { create, ..self }
    }

    pub fn truncate(self, truncate: bool) -> Self {
        Self { truncate, ..self }
    }

    pub fn direct(self, direct: bool) -> Self {
        Self { direct, ..self }
    }

    pub fn open(self, path: impl AsRef<Path>) -> io::Result<File> {
        Ok(File {
            open: at(path.as_ref(), |it| it.open(path.as_ref(), self))?,
            offset: 0,
        })
    }
}

impl File {
    pub fn options() -> OpenOptions {
        OpenOptions::default()
    }

    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().read(true).open(path)
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let len = buffer.len();
        let read = |done| self.read_at(&mut buffer[done..], offset + done as u64);
        repeat_until_done(len, ErrorKind::UnexpectedEof, read)
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let write = |done| self.write_at(&bytes[done..], offset + done as u64);
        repeat_until_done(bytes.len(), ErrorKind::WriteZero, write)
    }
}

fn repeat_until_done(
    len: usize,
    if_stuck: ErrorKind,
    mut step: impl FnMut(usize) -> io::Result<usize>,
) -> io::Result<()> {
    let mut done = 0;
    while done < len {
        match step(done) {
            Ok(0) => return Err(if_stuck.into()),
            Ok(bytes) => done += bytes,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

impl Deref for File {
    type Target = dyn OpenFile;

    fn deref(&self) -> &Self::Target {
        &*self.open
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.open
            .write_at(bytes, self.offset)
            .inspect(|written| self.offset += *written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for File {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => self.metadata()?.len.saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}
