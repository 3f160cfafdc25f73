//! Flash that shows no record may be new, or may be misreading and yet obey an erasure. So nothing is erased until the
//! chip has shown that its reads follow its cells, in a way that harms no record of any release.
//!
//! | What it shows | What that means |
//! |---|---|
//! | Only erased bytes | It is blank or silent. Its reads follow its cells if a [probe](PROBE) then shows |
//! | A line that is never high, as in all zeros | The line may be stuck |
//! | Many bytes, and a line that is never low | Likewise |
//! | Other bytes when a read is repeated in two parts | It is noisy or out of step, unless a power cut tore that one sector |

use super::{Flash, record::MAX_WRITE_BYTES};

/// No read can prove that the next is true. So flash must pass this many surveys, each followed by a look that shows no
/// record. To fool that takes a spell of misreads for each look, and a lull for each survey.
pub const ROUNDS: usize = 3;

/// It clears only bits that are clear at the start of every record, so it changes no cell of a sector that has one.
/// They are the top of an outbox's serial, and beyond any that an inbox's flash can last to.
const PROBE: [u8; MAX_WRITE_BYTES as usize] = {
    let mut bytes = [0xff; _];
    bytes[3] = 0x0f;
    bytes
};
const PROBE_BYTES: u32 = 4;
const PAGE_BYTES: usize = 256;
/// A width of bus or page, and how many programmed bytes must take each of its lines low. Worn cells are fewer than
/// the first, and a torn record than the second.
const WIDTHS: [(usize, u32); 2] = [(4, 128), (PAGE_BYTES, 4096)];

/// Whether no line can be stuck low, for a chip whose flawless records show that none is stuck high.
pub fn takes_every_line_high(flash: &impl Flash) -> bool {
    programmed_bytes(flash, &[]).is_some()
}

/// Whether the chip would show a record if it had one. It may write a probe at `address`, where a sector begins.
pub fn reads_its_cells(flash: &mut impl Flash, address: u32) -> bool {
    let mut programmed = programmed_bytes(flash, &WIDTHS);
    if programmed == Some(0) {
        let length = flash.geometry().write_bytes.max(PROBE_BYTES);
        flash.write(address, &PROBE[..length as usize]);
        programmed = programmed_bytes(flash, &WIDTHS);
    }
    programmed > Some(0)
}

/// How many bytes are not erased, or `None` if a fault could explain what was read.
#[inline(never)] // Its buffers must not stay on the stack of its callers.
fn programmed_bytes(flash: &impl Flash, widths: &[(usize, u32)]) -> Option<u32> {
    let geometry = flash.geometry();
    let (mut ever_high, mut ever_low) = ([0u8; PAGE_BYTES], [0u8; PAGE_BYTES]);
    let (mut page, mut again) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
    let (mut programmed, mut torn) = (0, None);
    for address in (0..geometry.usable_bytes()?).step_by(PAGE_BYTES) {
        flash.read(address, &mut page);
        flash.read(address, &mut again[..1]);
        flash.read(address + 1, &mut again[1..]);
        let sector = address & !(geometry.sector_bytes - 1);
        if page != again && *torn.get_or_insert(sector) != sector {
            return None;
        }
        for (at, byte) in page.iter().enumerate() {
            ever_high[at] |= byte;
            ever_low[at] |= !byte;
            programmed += u32::from(*byte != 0xff);
        }
    }
    let has_gone_low = |&(width, enough): &(usize, u32)| {
        let lines = |lane| (ever_low.iter().skip(lane).step_by(width)).fold(0, |all, it| all | it);
        programmed < enough || (0..width).all(|lane| lines(lane) == 0xff)
    };
    let has_gone_high = ever_high.iter().all(|it| *it == 0xff);
    (has_gone_high && widths.iter().all(has_gone_low)).then_some(programmed)
}
