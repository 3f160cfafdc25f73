//! A vehicle chooses its reports' bytes, and a terminal obeys some bytes: they can rewrite the screen, set the
//! clipboard or type a command. Everything that shows a payload as text goes through here.

use std::fmt::Write;

/// Printable text stays as it is. All else, and the backslash, is escaped as Rust would.
pub fn text(bytes: &[u8]) -> String {
    let mut shown = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '"' | '\'' => shown.push(character),
                _ => shown.extend(character.escape_debug()),
            }
        }
        shown.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    shown
}

/// The same value as `line`, which is one line of JSON. JSON requires only the first 32 control characters
/// to be escaped, which leaves DEL, the C1 controls and those that reverse text.
pub fn json(line: &str) -> String {
    let mut shown = String::with_capacity(line.len());
    for character in line.chars() {
        if character.is_ascii_graphic() || character.escape_debug().len() == 1 {
            shown.push(character);
        } else {
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(shown, "\\u{unit:04x}").expect("a string takes any text");
            }
        }
    }
    shown
}
