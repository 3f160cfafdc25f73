//! Works out many sessions' running hashes together.
//!
//! A session's hash is a chain, and each link waits for the last. But a flush has many sessions, and a processor with
//! wide vectors can take a step along sixteen chains in about the time of eight along one.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::ops::Range;

use wire::Position;

/// Enough that few lanes stand empty at the end, and few enough that the reports are still in the cache.
const REPORTS_AT_ONCE: usize = 1024;

type Hash = [u8; 16];

#[derive(Default)]
pub(super) struct Chains<'a> {
    reports: Vec<&'a [u8]>,
    chains: Vec<Chain>,
}

struct Chain {
    label: usize,
    /// Before those of its reports that have yet to be hashed.
    hash: Hash,
    reports: Range<usize>,
}

impl<'a> Chains<'a> {
    /// Takes all of `reports`, which follow on from `hash`.
    pub fn push(&mut self, label: usize, hash: Hash, reports: &mut Vec<&'a [u8]>) {
        let start = self.reports.len();
        self.reports.append(reports);
        let reports = start..self.reports.len();
        if !reports.is_empty() {
            self.chains.push(Chain {
                label,
                hash,
                reports,
            });
        }
    }

    pub fn is_full(&self) -> bool {
        self.reports.len() >= REPORTS_AT_ONCE
    }

    /// Gives the label and the last hash of each chain that had any reports, and forgets them.
    pub fn finish(&mut self, mut give: impl FnMut(usize, Hash)) {
        #[cfg(target_arch = "x86_64")]
        avx512::advance_if_able(&mut self.chains, &self.reports);
        for Chain {
            label,
            hash,
            reports,
        } in self.chains.drain(..)
        {
            let rest = self.reports[reports].iter().copied();
            give(
                label,
                rest.fold(Position { next: 0, hash }, Position::after).hash,
            );
        }
        self.reports.clear();
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn chains_of_every_length_end_as_they_would_one_by_one() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let lengths = 0..=wire::MAX_REPORT_BYTES + 70;
        let reports =
            Vec::from_iter(lengths.map(|it| Vec::from_iter((0..it).map(|_| rng.random::<u8>()))));
        // The step is prime, so every length comes, and beside very different ones.
        let mut reports = reports.iter().map(Vec::as_slice).cycle().step_by(389);
        let mut chains = Chains::default();
        for sessions in (0..40).chain([500]) {
            let (mut expected, mut found) = (Vec::new(), Vec::new());
            for label in 0..sessions {
                let count = [0, 1, 1, 2, 3, 40][rng.random_range(0..6)];
                let (mut own, hash) = (Vec::from_iter(reports.by_ref().take(count)), rng.random());
                let end = own
                    .iter()
                    .copied()
                    .fold(Position { next: 0, hash }, Position::after);
                expected.extend((count > 0).then_some((label, end.hash)));
                chains.push(label, hash, &mut own);
            }
            chains.finish(|label, hash| found.push((label, hash)));
            assert_eq!(found, expected);
        }
    }
}
