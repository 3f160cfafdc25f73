//! The group's roots, each of which was named by the one before.

use keys::{SeriesRank, StoreCertificate};
use wire::{RootPublic, SignedHandshakeKey};

/// By number: every root so far, and then the successor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roots(Vec<RootPublic>);

impl Roots {
    /// `rollovers` has a key from each root after the first. Check them with [`Roots::have_signed`].
    pub fn new(first: RootPublic, second: RootPublic, rollovers: &[SignedHandshakeKey]) -> Self {
        Self(
            [first, second]
                .into_iter()
                .chain(rollovers.iter().map(|key| key.successor))
                .collect(),
        )
    }

    /// The same group's, as someone with these `rollovers` sees them.
    pub fn as_of(&self, rollovers: &[SignedHandshakeKey]) -> Self {
        Self::new(self.0[0], self.0[1], rollovers)
    }

    /// The root in force.
    pub fn current(&self) -> RootPublic {
        self.0[self.0.len() - 2]
    }

    pub fn successor(&self) -> RootPublic {
        self.0[self.0.len() - 1]
    }

    /// Those that are or have been in force, with their numbers.
    pub fn so_far(&self) -> impl Iterator<Item = (u8, RootPublic)> + use<> {
        (0..=u8::MAX).zip(self.0[..self.0.len() - 1].to_vec())
    }

    /// Whether one continues the other. If not, a stolen root has named a successor of its own.
    pub fn agree_with(&self, other: &Self) -> bool {
        self.0
            .iter()
            .zip(&other.0)
            .all(|(ours, theirs)| ours == theirs)
    }

    /// Whether `key` is from the root whose number it bears, and names that root's true successor. It may be for
    /// servers only.
    pub fn have_signed(&self, key: &SignedHandshakeKey) -> bool {
        let from_its_root = self.0.get(key.id().root_number().into()..);
        let Some([root, successor, ..]) = from_its_root else {
            return false;
        };
        (key.root, key.successor) == (*root, *successor)
            && (key.verify(root).is_ok() || key.is_for_servers_only())
    }

    /// Whether `certificate` is for `group`, and from the root whose number it bears.
    pub fn have_certified(&self, group: u64, certificate: &StoreCertificate) -> bool {
        let number = certificate.id().root_number();
        let is_its_root = |(its, root)| its == number && certificate.is_from(&root);
        certificate.terms.group == group && self.so_far().any(is_its_root)
    }
}

/// What a [tag](keys::StoreTag) shows of something in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// A server wrote it, under a key that no cure has ended.
    Current,
    /// It is under a key from before the last cure. So it is that old, or else a thief made it.
    Ended,
    Forged,
}

impl Trust {
    /// `tagged_under` is `None` unless the tag and its certificate have both been checked.
    pub fn of(tagged_under: Option<&StoreCertificate>, cure: SeriesRank) -> Self {
        match tagged_under {
            Some(key) if key.id().rank() >= cure => Self::Current,
            Some(_) => Self::Ended,
            None => Self::Forged,
        }
    }
}
