//! Divides `send`'s input into lines, as the program or editor that wrote it meant them.

use std::{
    io::{BufRead, Read},
    iter,
    time::{Duration, Instant},
};

use anyhow::ensure;
use encoding_rs::{Encoding, UTF_8};
use vehicle::MAX_REPORT_BYTES;

/// A byte order mark, and CRLF.
const MAX_FRAMING_BYTES: usize = 5;

pub struct Line {
    pub bytes: Vec<u8>,
    /// When it was read. It is later for each line, so it gives their order too.
    pub made: Instant,
    /// The first is 1.
    pub number: u64,
    /// Only the last can lack its LF.
    pub has_end: bool,
}

impl Line {
    pub fn is_urgent(&self, prefix: Option<&str>) -> bool {
        prefix.is_some_and(|it| self.bytes.starts_with(it.as_bytes()))
    }
}

/// Read no further after an error.
pub fn lines_of(mut input: impl BufRead) -> impl Iterator<Item = anyhow::Result<Line>> {
    let (mut made, mut number) = (Instant::now(), 0);
    iter::from_fn(move || {
        number += 1;
        let report = read_report(&mut input, number == 1).transpose()?;
        made = Instant::now().max(made + Duration::from_micros(1));
        Some(report.map(|(bytes, has_end)| Line {
            bytes,
            made,
            number,
            has_end,
        }))
    })
}

/// Blank lines may end the input. Elsewhere one may stand for a report that went missing.
fn read_report(mut input: impl BufRead, is_first: bool) -> anyhow::Result<Option<(Vec<u8>, bool)>> {
    let Some((mut line, has_end)) = read_line(&mut input)? else {
        return Ok(None);
    };
    if let Some((encoding, mark)) = Encoding::for_bom(&line).filter(|_| is_first) {
        ensure!(encoding == UTF_8, "the input is UTF-16; save it as UTF-8");
        line.drain(..mark);
    }
    if line.is_empty() {
        while let Some((later, _)) = read_line(&mut input)? {
            ensure!(
                later.is_empty(),
                "it is empty, and a report is 1 to {MAX_REPORT_BYTES} bytes"
            );
        }
        return Ok(None);
    }
    ensure!(
        line.len() <= MAX_REPORT_BYTES,
        "it is too long, as a report is 1 to {MAX_REPORT_BYTES} bytes"
    );
    Ok(Some((line, has_end)))
}

/// Reads no more of a long line than it takes to refuse it. Says whether it came to its end.
fn read_line(input: impl BufRead) -> anyhow::Result<Option<(Vec<u8>, bool)>> {
    let mut line = Vec::new();
    let most = (MAX_REPORT_BYTES + MAX_FRAMING_BYTES) as u64;
    let bytes = Read::take(input, most).read_until(b'\n', &mut line)?;
    let has_end = line.pop_if(|last| *last == b'\n').is_some();
    if has_end {
        line.pop_if(|last| *last == b'\r');
    }
    Ok((bytes > 0).then_some((line, has_end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(input: impl AsRef<[u8]>) -> anyhow::Result<Vec<Vec<u8>>> {
        lines_of(input.as_ref()).map(|it| Ok(it?.bytes)).collect()
    }

    #[test]
    fn a_file_gives_the_same_reports_however_it_was_saved() {
        let long = "x".repeat(MAX_REPORT_BYTES);
        for (mark, end) in [("", "\n"), ("", "\r\n"), ("\u{feff}", "\r\n")] {
            for last in 0..4 {
                let input = format!("{mark}{long}{end}a\rb{}", end.repeat(last));
                assert_eq!(read(input).unwrap(), [long.as_bytes(), b"a\rb"]);
            }
        }
    }

    #[test]
    fn what_cannot_be_a_report_is_refused_by_its_cause() {
        let long = format!("\u{feff}{}\r\n", "x".repeat(MAX_REPORT_BYTES + 1));
        for (input, cause) in [
            (&b"a\r\n\r\nb\r\n"[..], "empty"),
            (b"\xff\xfea\0\n\0", "UTF-16"),
            (long.as_bytes(), "too long"),
        ] {
            assert!(read(input).unwrap_err().to_string().contains(cause));
        }
    }
}
