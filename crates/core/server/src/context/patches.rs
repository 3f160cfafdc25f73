//! Sends a large directory as its difference from one that the asker has.
//!
//! A patch is the new directory's bytes, compressed with the old one's as a prefix, as `zstd --patch-from` makes it. So it
//! needs to know nothing of the fields, and what it unpacks to is judged like any other copy. The asker lists its last
//! few directories, since two servers need not have seen the same versions. If they share none, the whole is sent.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    time::Duration,
};

use bytes::Bytes;
use directory::{Directory, GroupVersion};
use xxhash_rust::xxh3::xxh3_64;

use crate::{encoding, messages::Patch};

/// That of about 40 servers. A smaller one costs less to send than to compress.
const MIN_BYTES: usize = 4 << 10;
const MAX_KEPT: usize = 4;
/// Once it has been replaced. Others have asked by then, and it may hold seeds that have been erased.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The lowest whose tables find most matches in a megabyte.
const LEVEL: i32 = 3;

#[derive(Default)]
pub(super) struct Patches {
    /// Our directories' hashes and bytes, the present one first. Empty while it is small.
    kept: VecDeque<(u64, Bytes)>,
    /// When to let go of all but the first. `None` until the time is known after a change.
    forget_at: Option<Duration>,
    /// Most who ask have the same one.
    last_made: Option<Patch>,
    /// A patch has failed, and so might the next.
    wants_the_whole: bool,
}

impl Patches {
    pub fn follow(&mut self, directory: &Directory) {
        match Some(encode(directory)).filter(|it| it.len() >= MIN_BYTES) {
            Some(bytes) => self.kept.push_front((xxh3_64(&bytes), bytes)),
            None => self.kept.clear(),
        }
        self.kept.truncate(MAX_KEPT);
        (self.forget_at, self.last_made) = (None, None);
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= *self.forget_at.get_or_insert(now + KEPT_FOR) {
            self.kept.truncate(1);
        }
    }

    /// Those to which a patch may apply, the best first.
    pub fn bases(&self) -> Vec<u64> {
        let usable = self.kept.iter().filter(|_| !self.wants_the_whole);
        usable.map(|(hash, _)| *hash).collect()
    }

    pub fn on_a_valid_copy(&mut self) {
        self.wants_the_whole = false;
    }

    pub fn make(&mut self, bases: &[u64]) -> Option<Patch> {
        let mut bases = bases.iter().take(MAX_KEPT);
        let (base, old) = bases.find_map(|&it| Some((it, self.bytes_of(it)?)))?;
        let (_, new) = self.kept.front()?;
        if self.last_made.as_ref().is_none_or(|it| it.base != base) && new.len() <= most_after(old)
        {
            let compressed = compress(old, new).expect("a vector never fills").into();
            self.last_made = Some(Patch { base, compressed });
        }
        self.last_made.clone().filter(|it| it.base == base)
    }

    pub fn apply(&mut self, patch: &Patch) -> Option<Directory> {
        let directory = decompress(self.bytes_of(patch.base)?, &patch.compressed).and_then(decode);
        self.wants_the_whole |= directory.is_none();
        directory
    }

    fn bytes_of(&self, hash: u64) -> Option<&Bytes> {
        Some(&self.kept.iter().find(|it| it.0 == hash)?.1)
    }
}

/// So that a few bytes from a stolen server cannot fill memory.
fn most_after(old: &[u8]) -> usize {
    4 * old.len()
}

fn compress(old: &[u8], new: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), LEVEL, old)?;
    encoder.include_checksum(true)?;
    encoder.set_pledged_src_size(Some(new.len() as u64))?;
    encoder.window_log((old.len() + new.len()).ilog2() + 1)?;
    encoder.write_all(new)?;
    encoder.finish()
}

fn decompress(old: &[u8], patch: &[u8]) -> Option<Bytes> {
    let mut decoder = zstd::Decoder::with_ref_prefix(patch, old).ok()?;
    (decoder.window_log_max((old.len() + most_after(old)).ilog2() + 1)).ok()?;
    let (mut new, most) = (Vec::with_capacity(old.len() + 1024), most_after(old));
    let read = decoder.take(most as u64 + 1).read_to_end(&mut new).ok()?;
    (read <= most).then(|| new.into())
}

/// What goes before a directory that needs [`GroupVersion::V4_1`]. Any other begins with its format, which is never this.
const SECOND_LAYOUT: u8 = 0x7f;

/// As in a patch, or in the control group's log.
pub(crate) fn encode(directory: &Directory) -> Bytes {
    match (directory.group_version()).try_scope(|| encoding::to_bytes(directory)) {
        Ok(encoded) => encoded,
        Err(_) => {
            assert_eq!(directory.group_version(), GroupVersion::V4);
            GroupVersion::V4_1.scope(|| encoding::to_bytes(&(SECOND_LAYOUT, directory)))
        }
    }
}

pub(crate) fn version_of(encoded: &Bytes) -> Option<GroupVersion> {
    match encoded.first() {
        Some(&SECOND_LAYOUT) => Some(GroupVersion::V4_1),
        _ => Directory::FORMATS.version_of(encoding::take(&mut encoded.clone())?),
    }
}

pub(crate) fn decode(encoded: Bytes) -> Option<Directory> {
    let version = version_of(&encoded)?;
    let mut fields = encoded.slice(usize::from(version == GroupVersion::V4_1)..);
    let directory: Directory = version.scope(|| encoding::take(&mut fields))?;
    // `encode` could not write any other again.
    (version != GroupVersion::V4_1 || directory.group_version() == GroupVersion::V4)
        .then_some(directory)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_group::founding;

    /// About 300 kB that cannot be compressed, with one more member for each version.
    fn large(version: u16, mut directory: Directory) -> Directory {
        let member = directory.layout.members[&directory::ServerId(1)].clone();
        for id in 10..10_000 + version {
            let name = format!("{:x}", xxh3_64(&id.to_le_bytes()));
            let member = directory::Member {
                name,
                ..member.clone()
            };
            (directory.layout.members).insert(directory::ServerId(id), member);
        }
        Directory {
            version: version.into(),
            ..directory
        }
    }

    fn having_seen(versions: &[u16]) -> Patches {
        let mut patches = Patches::default();
        (versions.iter()).for_each(|&it| patches.follow(&large(it, founding())));
        patches
    }

    #[test]
    fn a_patch_is_small_and_exact_though_the_giver_has_skipped_the_askers_version() {
        let (mut giver, mut asker) = (having_seen(&[1, 2, 5]), having_seen(&[1, 2, 3]));
        let patch = giver.make(&asker.bases()).unwrap();
        assert!(patch.compressed.len() < 1000, "{}", patch.compressed.len());
        assert!(asker.apply(&patch) == Some(large(5, founding())));
        assert!(giver.make(&having_seen(&[3, 4]).bases()).is_none());
    }

    #[test]
    fn after_a_patch_that_is_false_or_too_long_the_whole_is_asked_for() {
        let (other, mut asker) = (encode(&large(2, founding())), having_seen(&[1]));
        let (base, old) = asker.kept[0].clone();
        let mut changed = old.to_vec();
        changed[100_000] ^= 1;
        let too_long = [&other[..], &vec![0; most_after(&old)]].concat();
        for compressed in [
            compress(&old, &other).map(|it| it[..it.len() - 1].to_vec()),
            compress(&changed, &changed),
            compress(&old, &too_long),
        ] {
            let compressed = compressed.unwrap().into();
            assert!(asker.apply(&Patch { base, compressed }).is_none());
            assert_eq!(asker.bases(), []);
            asker.on_a_valid_copy();
            assert_eq!(asker.bases(), [base]);
        }
    }

    #[test]
    fn old_seeds_are_not_kept() {
        let mut patches = having_seen(&[1, 2]);
        patches.tick(Duration::ZERO);
        patches.tick(KEPT_FOR);
        assert_eq!(patches.bases(), having_seen(&[2]).bases());
    }
}
