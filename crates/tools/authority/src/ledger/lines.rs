//! Reading a ledger's lines, as we wrote them or as an editor or a spreadsheet has saved them since.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Write},
    path::Path,
    sync::Once,
};

use hex::FromHex;
use wire::{PublicKey, SessionId};

use crate::Error;

/// Stands for the first byte of some new lines until all of them are on the disk, so that a crash leaves all or none.
pub(super) const UNCOMMITTED: u8 = 0;
pub(super) const PROVISIONAL: &str = "provisional";
const SEPARATORS: [char; 3] = [',', ';', '\t'];

pub(super) struct Line<'a> {
    pub name: &'a str,
    pub session: SessionId,
    pub public_key: PublicKey,
    pub replacements: u8,
    pub is_provisional: bool,
}

/// Where the lines that count end. Whatever follows never had its credentials handed out.
#[derive(Clone, Copy, Default)]
pub(super) struct End {
    pub length: u64,
    pub lacks_line_end: bool,
}

/// Gives `take` each line that counts. Any other line is an error, unless it is empty or an enrolment left it unfinished.
pub(super) fn scan(file: &File, path: &Path, mut take: impl FnMut(Line<'_>)) -> Result<End, Error> {
    let mut file = BufReader::with_capacity(1 << 20, file);
    let (mut bytes, mut number, mut end) = (Vec::new(), 0, End::default());
    let failed = |cause| Error::io("read", path)(cause);
    while file.read_until(b'\n', &mut bytes).map_err(failed)? > 0 {
        for line in bytes.chunk_by(|&byte, &next| byte != b'\r' || next == b'\n') {
            number += 1;
            let lacks_line_end = !matches!(line.last(), Some(b'\n' | b'\r'));
            let text = str::from_utf8(line).ok();
            match text.and_then(parse) {
                Some(entry) => take(entry),
                None if text.is_some_and(|it| cells(it).all(str::is_empty)) => {}
                None if (line[0] == UNCOMMITTED || lacks_line_end) && !is_wide_text(line) => {
                    note_unfinished(path, number);
                    return Ok(end);
                }
                None => {
                    let why = format!(
                        "line {number} is not `name,session,public key` in UTF-8; mend it, or take it from a backup"
                    );
                    return Err(Error::invalid(path, why));
                }
            }
            end = End {
                length: end.length + line.len() as u64,
                lacks_line_end,
            };
        }
        bytes.clear();
    }
    Ok(end)
}

/// Whether it is UTF-16 or UTF-32, whose first byte may be [`UNCOMMITTED`], and which may seem to have no line end.
/// Those have a few zeros beside each character. A crash leaves one zero, or whole blocks of them.
fn is_wide_text(line: &[u8]) -> bool {
    let zeros = line.split(|&it| it != 0);
    let paddings = zeros.filter(|it| (1..4).contains(&it.len())).count();
    let is_a_line_end = matches!(line, [0, b'\r' | b'\n'] | [0, 0, 0, b'\r' | b'\n']);
    paddings > 1 || is_a_line_end || line.iter().any(|it| matches!(it, 0xfe | 0xff))
}

fn cells(line: &str) -> impl Iterator<Item = &str> {
    let cells = line.split(SEPARATORS);
    cells.map(|it| it.trim_matches([' ', '"', '\r', '\n', '\u{feff}']))
}

fn parse(line: &str) -> Option<Line<'_>> {
    let mut cells = cells(line).peekable();
    let entry = Line {
        name: cells.next().filter(|it| !it.contains('\0'))?,
        session: cells.next()?.parse().ok()?,
        public_key: PublicKey(FromHex::from_hex(cells.next()?).ok()?),
        is_provisional: cells.next_if_eq(&PROVISIONAL).is_some(),
        replacements: match cells.next() {
            None | Some("") => 0,
            Some(count) => count.parse().ok()?,
        },
    };
    cells.all(str::is_empty).then_some(entry)
}

/// Damage to a line's first byte looks just like a crash, so the operator is told. A command may read the file many times.
fn note_unfinished(path: &Path, number: u64) {
    static NOTED: Once = Once::new();
    NOTED.call_once(|| {
        let note = format!(
            "note: {} is read only up to line {number}, where an enrolment that has not finished seems to begin. \
             If the vehicles from there on do have credentials, mend that line. Otherwise the next enrolment moves them to {}",
            path.display(),
            super::set_aside_in(path).display()
        );
        writeln!(io::stderr(), "{note}").ok();
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bugs 1292 and 1591.
    #[test]
    fn wide_text_is_refused_and_not_taken_for_an_unfinished_enrolment() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in [
            "van,0\n",
            "van,0",
            "\u{feff}van,0",
            "\nvan,0",
            " \nvan,0",
            "\r\nvan,0",
            "\u{feff}\nvan,0",
        ] {
            let utf16 = [u16::to_be_bytes, u16::to_le_bytes]
                .map(|order| Vec::from_iter(text.encode_utf16().flat_map(order)));
            let utf32 = [u32::to_be_bytes, u32::to_le_bytes]
                .map(|order| Vec::from_iter(text.chars().map(u32::from).flat_map(order)));
            for bytes in utf16.iter().chain(&utf32) {
                std::fs::write(&file, bytes).unwrap();
                let outcome = scan(&file.reopen().unwrap(), file.path(), |_| {});
                assert!(
                    outcome.is_err_and(|it| it.to_string().contains("UTF-8")),
                    "{bytes:?}"
                );
            }
        }
    }
}
