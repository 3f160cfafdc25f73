//! This crate's `print!`, `println!`, `eprint!` and `eprintln!`. The standard ones panic if nobody reads their output,
//! which would stop a command between two steps of a change.
//!
//! These let it finish, and [`failure`] then says what went wrong. Whatever streams data, or must know that a line
//! was taken, uses `write!` instead.

use std::{
    fmt,
    io::{self, Write},
    sync::OnceLock,
};

static FAILURE: OnceLock<io::Error> = OnceLock::new();

macro_rules! print {
    ($($words:tt)*) => { $crate::printing::to_output(format_args!($($words)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($words:tt)*) => { print!("{}\n", format_args!($($words)*)) };
}

macro_rules! eprint {
    ($($words:tt)*) => { $crate::printing::to_errors(format_args!($($words)*)) };
}

macro_rules! eprintln {
    () => { eprint!("\n") };
    ($($words:tt)*) => { eprint!("{}\n", format_args!($($words)*)) };
}

/// After a failure it writes no more, so the output has no hole in it.
pub fn to_output(words: fmt::Arguments<'_>) {
    if FAILURE.get().is_none()
        && let Err(error) = io::stdout().write_fmt(words)
    {
        FAILURE.set(error).ok();
    }
}

pub fn to_errors(words: fmt::Arguments<'_>) {
    io::stderr().write_fmt(words).ok();
}

/// Why standard output is cut short, unless its reader had all that it wanted.
pub fn failure() -> Option<&'static io::Error> {
    FAILURE
        .get()
        .filter(|it| it.kind() != io::ErrorKind::BrokenPipe)
}
