//! The archived objects that are known to be unreadable.
//!
//! An object may go unread for years, so what one leader has found out must not die with it. A leader begins
//! with the manifest's list, and has each change committed.

use std::collections::{BTreeMap, BTreeSet};

use directory::{Manifest, ManifestChange, Object, ObjectFault, Pieces, SegmentId};

/// If there are more, most of the store has gone, and the next leader's first sweep will see that.
const MAX_RECORDED: usize = 256;

pub(super) struct BadObjects {
    faults: BTreeMap<Object, ObjectFault>,
    /// Those that the last sweep found missing, but replaced by a purge that this log has forgotten.
    pub replaced: BTreeSet<Object>,
}

impl BadObjects {
    pub fn in_manifest(manifest: &Manifest) -> Self {
        Self {
            faults: manifest.bad_objects.clone(),
            replaced: BTreeSet::new(),
        }
    }

    /// Takes note of a read of some of an object. Only a read of all of it can clear it of damage.
    pub fn note(&mut self, object: Object, fault: Option<ObjectFault>) {
        match fault {
            _ if self.faults.get(&object) == Some(&ObjectFault::Damaged) => {}
            Some(fault) => drop(self.faults.insert(object, fault)),
            None => drop(self.faults.remove(&object)),
        }
    }

    pub fn on_swept(&mut self, damaged: Vec<Object>, intact: &[Object]) {
        for object in intact {
            self.faults.remove(object);
        }
        self.faults.extend(
            damaged
                .into_iter()
                .map(|object| (object, ObjectFault::Damaged)),
        );
    }

    /// Those that have since expired, or been abandoned, no longer count.
    fn needed<'a>(
        &'a self,
        manifest: &'a Manifest,
    ) -> impl Iterator<Item = (Object, ObjectFault)> + 'a {
        let all = self.faults.iter().map(|(object, fault)| (*object, *fault));
        all.filter(|(object, _)| manifest.checksum_of(*object).is_some())
    }

    pub fn damaged<'a>(&'a self, manifest: &'a Manifest) -> impl Iterator<Item = Object> + 'a {
        self.needed(manifest)
            .filter(|(_, fault)| *fault == ObjectFault::Damaged)
            .map(|(object, _)| object)
    }

    /// Those that are damaged, and that the shard cannot mend by itself.
    pub fn beyond_mending<'a>(
        &'a self,
        manifest: &'a Manifest,
    ) -> impl Iterator<Item = Object> + 'a {
        self.damaged(manifest)
            .filter(|it| !self.replaced.contains(it))
    }

    /// How many the shard has yet to make again.
    pub fn to_remake(&self, manifest: &Manifest) -> u64 {
        let replaced = self.replaced.iter();
        replaced
            .filter(|it| manifest.checksum_of(**it).is_some())
            .count() as u64
    }

    /// The parts that an operator may abandon, if their objects cannot be put back.
    pub fn damaged_parts(&self, manifest: &Manifest) -> Vec<(SegmentId, Pieces)> {
        self.beyond_mending(manifest)
            .map(|Object { id, .. }| (id.segment, id.piece.into()))
            .collect()
    }

    /// The oldest object that the store would not give, and its length.
    pub fn refused(&self, manifest: &Manifest) -> Option<(Object, u64)> {
        let (Object { id, .. }, _) = self
            .needed(manifest)
            .find(|(_, fault)| *fault == ObjectFault::Refused)?;
        manifest.segment_of(id.segment.last)?.object(id.piece)
    }

    pub fn changes_to(&self, manifest: &Manifest) -> Vec<ManifestChange> {
        let (known, recorded) = (
            BTreeMap::from_iter(self.needed(manifest).take(MAX_RECORDED)),
            &manifest.bad_objects,
        );
        let objects = known
            .keys()
            .chain(recorded.keys().filter(|object| !known.contains_key(object)));
        let changed = objects.filter(|object| known.get(object) != recorded.get(object));
        changed
            .map(|object| ManifestChange::BadObject(*object, known.get(object).copied()))
            .collect()
    }
}
