//! Flash that shows no checkpoint must pass a [survey](super::survey), and then read back a whole sector. In case it
//! begins to misread between the two, that sector is a *stake*: one that the ring of reports never uses.
//!
//! The first sector is one. It is also the *spare*, which a checkpoint takes only if it has nowhere else to go. Four
//! sectors have none to spare, so there it is lent to a checkpoint whenever the reports need two.

use super::{
    Flash, FlashError,
    checkpoint::NO_DOUBT,
    reading,
    record::{Kind, Records},
    scan::Scan,
    survey,
};

/// With so many sectors the middle one is a second stake, for when the first is dead.
const SECTORS_FOR_TWO: u32 = 16;

impl<F: Flash> Records<F> {
    pub fn is_stake(&self, sector: u32) -> bool {
        self.stakes().contains(&Some(sector))
    }

    pub fn has_spare(&self) -> bool {
        self.geometry.sectors > 4
    }

    /// Whether a stake has been erased for a proof, and not used since.
    pub fn shows_a_proof(&self) -> bool {
        let mut stakes = self.stakes().into_iter().flatten();
        stakes.any(|it| reading::was_tested(&self.flash, it * self.geometry.sector_bytes))
    }

    fn stakes(&self) -> [Option<u32>; 2] {
        let has_two = self.geometry.sectors >= SECTORS_FOR_TWO && self.flash.can_misread();
        [Some(0), has_two.then_some(self.geometry.sectors / 2)]
    }

    /// Fails unless the chip's reads follow its cells. It erases nothing.
    pub fn prove_that_it_reads(&mut self) -> Result<(), FlashError> {
        let mut stakes = self.stakes().into_iter().flatten();
        let reads = |it| survey::reads_its_cells(&mut self.flash, it * self.geometry.sector_bytes);
        stakes.any(reads).then_some(()).ok_or(FlashError::Unsteady)
    }

    /// Fails unless the chip reads back what is written to it. `scan` found no checkpoint.
    pub fn prove_that_it_answers(&mut self, scan: &Scan) -> Result<(), FlashError> {
        // A worn chip may have no other sector left than one whose reports a mark has released. The head's may have that mark.
        let has_mark = scan.state.position.is_some() && scan.state.doubtful_from == NO_DOUBT;
        let is_spent = |it: &u32| {
            let last = self
                .in_sector(*it)
                .filter(|it| it.kind == Kind::Report)
                .last();
            has_mark
                && *it != scan.head.sector
                && last.is_some_and(|it| it.serial < scan.state.front)
        };
        let spent = (0..self.geometry.sectors).find(is_spent);
        // Earlier releases put reports in the stakes too.
        let stakes = self
            .stakes()
            .map(|it| it.filter(|it| !self.has_reports_from(0, *it)));
        let mut sectors = stakes.into_iter().chain([spent]).flatten();
        let answers = sectors.any(|sector| {
            let answers = reading::answers(&mut self.flash, sector * self.geometry.sector_bytes);
            self.failed_writes = self.failed_writes.saturating_add((!answers).into());
            answers
        });
        answers.then_some(()).ok_or(FlashError::NotWritten)
    }
}
