//! A table of text, as a spreadsheet saves it or a person types it.
//!
//! The header says how to read the rest. It is the first line that has the first wanted column, and the separator is
//! the one that shows that column.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, bail, ensure};
use csv::StringRecord;

use crate::text;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// Room for a title, and for the `sep=` line of Excel.
const MAX_ROWS_ABOVE_HEADER: usize = 20;
/// Two million rows of 500 bytes.
const MAX_BYTES: u64 = 1 << 30;

/// Gives `parse` each row's cells under `columns`, trimmed, with `None` for one that is empty or absent.
///
/// Only the first column must be there. A heading's case, spaces and punctuation do not matter. Empty rows are passed
/// over, and so are other columns and any rows above the header, with a note on standard error.
pub fn read<const N: usize, T>(
    path: &Path,
    columns: [&str; N],
    parse: impl FnMut([Option<&str>; N]) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<T>> {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_BYTES).read_to_end(&mut bytes)?;
        ensure!(
            (bytes.len() as u64) < MAX_BYTES,
            "it is over {}; divide it into several files",
            text::bytes(MAX_BYTES)
        );
        rows_of(&bytes, columns, parse)
    };
    read().with_context(|| path.display().to_string())
}

fn rows_of<const N: usize, T>(
    bytes: &[u8],
    columns: [&str; N],
    mut parse: impl FnMut([Option<&str>; N]) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<T>> {
    ensure!(
        !bytes.starts_with(b"PK\x03\x04"),
        "it is a workbook or a zip file; save it as CSV"
    );
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    // The reader counts lines by these alone, and does not count the empty ones that come before a record.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let number_of = |record: &StringRecord| {
        let at = record.position().expect("it has been read");
        let empty = text[at.byte() as usize..]
            .bytes()
            .take_while(|it| *it == b'\n');
        at.line() + empty.count() as u64
    };
    let records = |separator| {
        let mut reader = csv::ReaderBuilder::new();
        reader
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All);
        let records = reader.from_reader(text.as_bytes()).into_records();
        let records = records.map(|it| it.expect("any text in memory can be read"));
        records.filter(|it| it.iter().any(|cell| !cell.is_empty()))
    };
    let header_under = |separator| {
        let mut top = records(separator).take(MAX_ROWS_ABOVE_HEADER + 1);
        let above = top.position(|it| it.iter().any(|cell| is_heading(cell, columns[0])))?;
        Some((above, separator))
    };
    let headers = SEPARATORS.into_iter().filter_map(header_under);
    let (above, separator) = headers.min_by_key(|it| it.0).with_context(|| {
        format!(
            "it must begin with a header that has the column `{}`; the others that are read are {}",
            columns[0],
            quoted(columns[1..].iter().copied())
        )
    })?;
    check_quotes(&text, separator)?;
    let header = records(separator).nth(above).expect("it has been found");
    let below = || records(separator).skip(above + 1);
    if above > 0 {
        eprintln!(
            "note: the header is row {}, and what is above it is not read",
            number_of(&header)
        );
    }
    let places = places_in(&header, columns)?;
    // A title such as `Name:,Acme` passes for the header, and a joined sheet may have its columns in another order.
    let has_it_elsewhere = |record: &StringRecord| {
        let mut cells = record.iter().enumerate();
        cells.any(|(place, cell)| Some(place) != places[0] && is_heading(cell, columns[0]))
    };
    if let Some(rival) = below().find(has_it_elsewhere) {
        bail!(
            "rows {} and {} both have a heading `{}`; delete the one that is not the header",
            number_of(&header),
            number_of(&rival),
            columns[0]
        );
    }
    let mut row = |record: &StringRecord| {
        ensure!(
            record.iter().skip(header.len()).all(str::is_empty),
            "it has more cells than the header; put quotes round any that contains {:?}",
            char::from(separator)
        );
        parse(places.map(|place| record.get(place?).filter(|it| !it.is_empty())))
    };
    below()
        .map(|it| row(&it).with_context(|| format!("row {}", number_of(&it))))
        .collect()
}

/// The reader takes all that follows an opening quote for one cell, up to the next quote or the end, and never complains.
/// So a quote that is not closed would hide rows.
fn check_quotes(text: &str, separator: u8) -> anyhow::Result<()> {
    let ends = [char::from(separator), '\n'];
    let (mut rest, mut row, mut joined) = (text, 1, Vec::new());
    while !rest.is_empty() {
        if rest.starts_with('"') {
            let first_row = row;
            let unclosed = || {
                format!(
                    "row {first_row}: a cell begins with a quote that is not closed; close it, or delete it"
                )
            };
            // Two quotes in a row stand for one, and the cell goes on.
            while let Some(opened) = rest.strip_prefix('"') {
                let (within, after) = opened.split_once('"').with_context(unclosed)?;
                (rest, row) = (after, row + within.matches('\n').count());
            }
            if row > first_row {
                let after = rest.trim_start_matches(' ');
                ensure!(after.is_empty() || after.starts_with(ends), unclosed());
                joined.push((first_row, row));
            }
        }
        let next = rest.find(ends).map_or(rest.len(), |end| end + 1);
        row += usize::from(rest[..next].ends_with('\n'));
        rest = &rest[next..];
    }
    if let Some((first, last)) = joined.first() {
        eprintln!(
            "note: rows {first} to {last} are read as one, since a cell's quotes span them (such cells: {})",
            joined.len()
        );
    }
    Ok(())
}

fn places_in<const N: usize>(
    header: &StringRecord,
    columns: [&str; N],
) -> anyhow::Result<[Option<usize>; N]> {
    let (mut places, mut others) = ([None; N], Vec::new());
    for (place, cell) in header.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
        match columns.iter().position(|it| is_heading(cell, it)) {
            Some(nth) => ensure!(
                places[nth].replace(place).is_none(),
                "two columns are headed `{}`; rename the one that is not meant",
                columns[nth]
            ),
            None => others.push(cell),
        }
    }
    if !others.is_empty() {
        eprintln!(
            "note: only {} are read, and not {}",
            quoted(columns),
            quoted(others)
        );
    }
    Ok(places)
}

pub fn is_heading(cell: &str, column: &str) -> bool {
    let letters = |text: &str| text.replace(|it: char| !it.is_alphanumeric(), "");
    letters(cell).eq_ignore_ascii_case(&letters(column))
}

fn quoted<'a>(headings: impl IntoIterator<Item = &'a str>) -> String {
    text::list(
        headings
            .into_iter()
            .map(|it| format!("`{}`", it.escape_debug())),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Result<Vec<String>, String> {
        let rows = rows_of(bytes, ["name", "public_key"], |[name, key]| {
            Ok(format!(
                "{}={}",
                name.context("no name")?,
                key.unwrap_or("none")
            ))
        });
        rows.map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn a_file_as_a_spreadsheet_saves_it_gives_the_rows_of_a_clean_one() {
        let utf16 = "\u{feff}name\tpublic_key\r\nvan\tk\r\nbus\t\r\n".encode_utf16();
        for file in [
            &b"name,public_key\nvan,k\nbus,\n"[..],
            b"\xef\xbb\xbfName;Public Key\r\nvan;k\r\nbus;\r\n;\r\n",
            b"Depot;PUBLIC_KEY;NAME;\rK\xf6ln, Nord;k;van;\r\"a;\nb\";;bus;",
            b"sep=;\nFleet, as of May\n\n\"name\";public-key\n van ; k \n\nbus\n",
            &Vec::from_iter(utf16.flat_map(u16::to_le_bytes)),
        ] {
            assert_eq!(read(file).unwrap(), ["van=k", "bus=none"]);
        }
    }

    #[test]
    fn a_file_that_is_unclear_is_refused_with_the_cause_and_the_row() {
        for (file, cause) in [
            ("", "begin with a header"),
            ("van\nbus\n", "begin with a header"),
            ("name,Name\nvan,bus\n", "two columns are headed `name`"),
            ("name\r\nvan\r\n\r\nbus,k\r\n", "row 4: it has more cells"),
            ("\nname;public_key\n;k\n", "row 3: no name"),
            (
                "name,note\nvan,\"big\nbus,\n",
                "row 2: a cell begins with a quote",
            ),
            (
                "name,note\nvan,\"a \"\"b\"\"\nbus,",
                "row 2: a cell begins with a quote",
            ),
            (
                "name,note\nvan,\"big\nbus,\ncab,\"old\"\n",
                "row 2: a cell begins with a quote",
            ),
            ("name,\"note\nvan,\n", "row 1: a cell begins with a quote"),
            ("Name:,Acme\nPlate,Name\nAB12,van\n", "rows 1 and 2 both"),
            (
                &format!("name,plate\n{}plate,name\n", "van,\n".repeat(30)),
                "rows 1 and 32 both",
            ),
            ("PK\x03\x04name", "save it as CSV"),
        ] {
            let said = read(file.as_bytes()).unwrap_err();
            assert!(said.contains(cause), "{said}");
        }
    }
}
