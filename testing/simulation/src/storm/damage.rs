//! What disks do to their files: damage at any offset, calls that hang or fail, and power cuts between any two calls.

use std::ops::Range;

use directory::ServerId;
use rand::{Rng, seq::IndexedRandom};

use super::{LOST_DISKS_A_SPELL, Spell};
use crate::{Calls, Damage, DiskFault, Effect, Fault, OnDisk};

/// The log, the record of its synced lengths, history, checkpoints, the directory, new files, and everything.
const PLACES: [&str; 9] = [
    "log/",
    "log/synced",
    "shards/",
    ".par",
    "checkpoint",
    "directory",
    ".tmp",
    "",
    "",
];

impl Spell<'_> {
    /// Damages the files of a server that runs on, and has to notice by itself, or that is down.
    pub(super) fn damage_files(&mut self) {
        let Some(id) = self.some_up(1..2).pop().filter(|_| self.lose_disk()) else {
            return;
        };
        if self.rng.random() {
            let down = self.up_to(5000);
            self.stop(id, down, OnDisk::Kept);
        }
        self.damage_some_files(id);
    }

    /// Nobody can then be recovered, so every damaged log has to admit it.
    pub(super) fn damage_in_a_blackout(&mut self) {
        let (servers, down) = (self.some_up(99..100), self.up_to(5000));
        for &id in &servers {
            self.world.inflict(Fault::CutPower(id));
            let down = down + self.up_to(2000);
            self.down_until.insert(id, self.world.now() + down);
            self.later(down, Fault::Restart(id, OnDisk::Kept));
        }
        for &id in servers.choose_multiple(self.rng, 2).collect::<Vec<_>>() {
            if self.lose_disk() {
                self.damage_some_files(id);
            }
        }
    }

    /// One file, a few, or nearly all. Kinds of file are drawn first, or the many pieces would take all the damage.
    pub(super) fn damage_some_files(&mut self, id: ServerId) {
        for _ in 0..*[1, 1, 3, 8, 30].choose(self.rng).expect("some") {
            let (place, mut files) = (
                PLACES.choose(self.rng).expect("some"),
                self.world.files_on(id),
            );
            if files.iter().any(|(path, _)| path.contains(place)) {
                files.retain(|(path, _)| path.contains(place));
            }
            let Some((path, bytes)) = files.choose(self.rng).cloned() else {
                return;
            };
            // A torn write is at the end, so that is where damage can best pass for one.
            let back = (bytes as f64 + 1.0).powf(self.rng.random()) as usize;
            let offset = if self.rng.random() {
                self.rng.random_range(0..=bytes)
            } else {
                bytes.saturating_sub(back)
            };
            let damage = match self.rng.random_range(0..8) {
                0 if path.contains(".par") || path.ends_with("checkpoint") => {
                    Damage::Decay { offset }
                }
                0..4 => Damage::Flip {
                    offset,
                    bit: self.rng.random_range(0..8),
                },
                4 => Damage::ZeroSector { offset },
                5 => {
                    let errno = *[libc::EIO, libc::EBADMSG, libc::EUCLEAN]
                        .choose(self.rng)
                        .expect("some");
                    Damage::BadSector { offset, errno }
                }
                6 => Damage::Truncate { len: offset },
                _ => Damage::Delete,
            };
            self.world.inflict(Fault::DamageFile(id, path, damage));
        }
    }

    pub(super) fn hang_disks(&mut self) {
        self.trouble_calls(1..4, Effect::Hang);
    }

    pub(super) fn fail_disks(&mut self) {
        let errors = [
            libc::EIO,
            libc::ENOSPC,
            libc::EROFS,
            libc::EMFILE,
            libc::EACCES,
        ];
        let errno = *errors.choose(self.rng).expect("some");
        self.trouble_calls(1..4, Effect::Fail(errno));
    }

    /// However many servers it strikes, at most two of a log's may give up a file, so it takes two disks' worth.
    pub(super) fn fail_reads_anywhere(&mut self) {
        if self.disks_to_lose < LOST_DISKS_A_SPELL {
            return;
        }
        self.disks_to_lose = 0;
        let paths = *PLACES.choose(self.rng).expect("some");
        let (lasts, restarts) = (self.up_to(25_000), self.rng.random());
        // With no draw of its own, so that a seed's other faults stay as they were.
        let fail = [Fault::FailReads, Fault::FailContents][lasts.as_millis() as usize % 2];
        for id in self.some_up(3..12) {
            self.world.inflict(fail(id, paths));
            let (lasts, down) = (lasts + self.up_to(2000), self.up_to(1000));
            self.later(lasts, Fault::MendDisk(id));
            if restarts {
                self.stop(id, down, OnDisk::Kept);
            }
        }
    }

    /// Unlike a cut at a random time, this can fall between two calls that take none.
    pub(super) fn cut_power_between_calls(&mut self) {
        self.trouble_calls(1..6, Effect::CutPower);
    }

    fn trouble_calls(&mut self, servers: Range<usize>, effect: Effect) {
        let calls = [
            Calls::All,
            Calls::Reads,
            Calls::Writes,
            Calls::Syncs,
            Calls::Names,
        ];
        let (calls, paths) = (
            *calls.choose(self.rng).expect("some"),
            *PLACES.choose(self.rng).expect("some"),
        );
        let lasts = self.up_to(15_000);
        for id in self.some_up(servers) {
            let fault = DiskFault {
                calls,
                paths,
                after: 30_f64.powf(self.rng.random()) as u32 - 1,
                effect,
            };
            if !fault.fails_reads() || self.lose_disk() {
                self.world.inflict(Fault::FailDisk(id, fault));
                self.later(lasts, Fault::MendDisk(id));
            }
        }
    }
}
