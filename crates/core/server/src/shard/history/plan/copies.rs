//! What the servers have of one segment, and how many disks it could lose.

use directory::{
    Description, Durable, Holders, Manifest, ManifestChange, PARTS, Piece, PieceId, Pieces,
    Segment, SegmentId, ServerId,
};

use super::Inventories;
use crate::{Spread, messages::Inventory};

pub(super) struct Copies<'a> {
    pub inventories: &'a Inventories<'a>,
    pub segment: &'a Segment,
    /// `None` until there is a file of every part.
    pub parts: Option<[Description; PARTS]>,
    /// Whether those are the ones that will be marked durable, and do not stand in for an absent holder's.
    is_final: bool,
}

impl<'a> Copies<'a> {
    /// Until a segment is marked durable, different builds may have made different files of the same part. The
    /// one that is where the part belongs is chosen, and the others do not count.
    pub fn of(segment: &'a Segment, wanted: Holders, inventories: &'a Inventories<'a>) -> Self {
        let choose = |part: Piece| {
            let holders = wanted.iter().filter(|(_, pieces)| pieces.contains(part));
            let holders = holders.filter_map(|(server, _)| inventories.get(&server));
            let mut files = holders
                .chain(inventories.values())
                .flat_map(|it| it.of(segment.id));
            match segment.lost.contains(part) {
                true => Some(Description::default()),
                false => files
                    .find(|(piece, _)| *piece == part)
                    .map(|(_, description)| description),
            }
        };
        let chosen = || {
            let [first, second, third] = Piece::PARTS.map(choose);
            Some([first?, second?, third?])
        };
        let is_at_first_holder = |part: Piece| {
            let first = wanted.iter().find(|(_, pieces)| pieces.contains(part));
            let inventory = first.and_then(|(server, _)| inventories.get(&server));
            inventory.is_some_and(|it| it.of(segment.id).any(|(piece, _)| piece == part))
        };
        let is_final = segment.durable.is_some()
            || (Pieces::PARTS - segment.lost)
                .iter()
                .all(is_at_first_holder);
        Self {
            inventories,
            segment,
            parts: segment.durable.map(|durable| durable.parts).or_else(chosen),
            is_final,
        }
    }

    /// A file is replaced only to fit the final parts. Otherwise the absent holder could return, the segment
    /// be marked durable on the file as it was, and the task then spoil it.
    pub fn not_to_make(&self, inventory: &Inventory) -> Pieces {
        match self.is_final {
            true => self.files_of(inventory),
            false => inventory
                .of(self.segment.id)
                .map(|(piece, _)| piece)
                .collect(),
        }
    }

    fn files_of(&self, inventory: &Inventory) -> Pieces {
        let counts = |(piece, description): &(Piece, Description)| match &self.parts {
            Some(parts) => *description == piece.description(parts),
            None => Pieces::PARTS.contains(*piece),
        };
        inventory
            .of(self.segment.id)
            .filter(counts)
            .map(|(piece, _)| piece)
            .collect()
    }

    /// Whether `server` has files of these pieces, which cannot be judged until every part has been written.
    pub fn awaits_parts(&self, server: ServerId, pieces: Pieces) -> bool {
        let files = self
            .inventories
            .get(&server)
            .into_iter()
            .flat_map(|it| it.of(self.segment.id));
        self.parts.is_none()
            && files
                .map(|(piece, _)| piece)
                .collect::<Pieces>()
                .contains(pieces)
    }

    pub fn in_files(&self) -> Pieces {
        self.inventories
            .values()
            .map(|inventory| self.files_of(inventory))
            .collect()
    }

    pub fn lacking(&self, wanted: Holders) -> Vec<(ServerId, Pieces)> {
        let held = |server| {
            self.inventories
                .get(&server)
                .map_or(Pieces::NONE, |it| self.files_of(it))
        };
        let lacking = wanted
            .iter()
            .map(|(server, pieces)| (server, pieces - self.segment.lost - held(server)));
        lacking.filter(|(_, pieces)| !pieces.is_empty()).collect()
    }

    /// A holder at an older revision may be about to delete what it has reported, unless the last durable mark gave
    /// it those pieces too.
    pub fn mark_durable(&self, holders: Holders, manifest: &Manifest) -> Option<ManifestChange> {
        let is_current = |(server, pieces)| {
            self.segment
                .durable
                .is_some_and(|durable| durable.holders.of(server).contains(pieces))
                || self
                    .inventories
                    .get(&server)
                    .is_some_and(|it| it.state.revision == manifest.revision)
        };
        let durable = Durable {
            parts: self.parts?,
            holders,
        };
        holders
            .iter()
            .all(is_current)
            .then_some(ManifestChange::MarkDurable(self.segment.id, durable))
    }

    pub fn spare_disks(&self, count: impl Fn(ServerId) -> bool) -> Option<u8> {
        self.spread().spare_disks(count)
    }

    /// What would be left once every needless copy had been deleted. Those copies cannot vouch for their own
    /// deletion. Nor can a log, which is dropped as soon as the segment is marked durable.
    pub fn kept_spread(&self, manifest: &Manifest) -> Spread {
        let Segment {
            id: segment,
            durable: Some(_),
            lost,
            ..
        } = *self.segment
        else {
            return self.spread();
        };
        let held = self.inventories.iter().map(|(&server, inventory)| {
            let is_kept = |&piece: &Piece| manifest.keeps(server, PieceId { segment, piece });
            (
                server,
                self.files_of(inventory).iter().filter(is_kept).collect(),
            )
        });
        Spread {
            held: held.collect(),
            lost,
        }
    }

    pub fn spread(&self) -> Spread {
        let SegmentId {
            first,
            last,
            purged,
            ..
        } = self.segment.id;
        let on_disk = |inventory: &Inventory| {
            let has_log = first == last && purged == 0 && inventory.state.in_log.contains(&first);
            let files: Pieces = inventory
                .of(self.segment.id)
                .map(|(piece, _)| piece)
                .collect();
            // Whichever build wrote a whole copy, it can still become the one that is marked durable.
            let is_whole =
                has_log || self.segment.durable.is_none() && files.contains(Pieces::PARTS);
            self.files_of(inventory)
                | if is_whole {
                    Pieces::PARTS
                } else {
                    Pieces::NONE
                }
        };
        let held = self
            .inventories
            .iter()
            .map(|(server, inventory)| (*server, on_disk(inventory)));
        Spread {
            held: held.collect(),
            lost: self.segment.lost,
        }
    }
}
