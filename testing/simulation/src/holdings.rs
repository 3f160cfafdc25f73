//! What the disks and the archive really hold, and the check that no acknowledged report ever has too few copies.
//!
//! A piece of history counts only if its name and its bytes would both survive a power cut, and every byte is intact.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::{ControlFlow, Range},
    rc::Rc,
};

use bytes::Bytes;
use directory::{
    Bucket, Description, DiskUsage, LogId, Piece, PieceId, Pieces, SegmentId, ServerId,
};
use segments::{CheckedPiece, FIRST_KEY, Part};
use server::{Job, LogStatus};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{World, disk::Image, promises::report, written::reports_in};

/// More servers than any storm has.
pub(crate) const LARGE_GROUP: usize = 100;

/// An intact piece of history.
#[derive(Default)]
pub(crate) struct Decoded {
    description: Description,
    /// The run of each session's reports. Empty for parity.
    pub seqs: BTreeMap<SessionId, Range<u64>>,
    reports: usize,
}

/// Every piece that has been seen anywhere, by the hash of its bytes. `None` if those were damaged.
#[derive(Default)]
pub(crate) struct Decoder {
    seen: RefCell<BTreeMap<(ShardId, PieceId), Versions>>,
    /// The reports of each entry, and the index of each checkpoint, likewise. Every deletion has them all looked at again.
    entries: RefCell<BTreeMap<u64, Vec<(SessionId, u64)>>>,
    checkpoints: RefCell<BTreeMap<u64, Option<u64>>>,
    /// Every part that some server's manifest has listed as lost.
    given_up: BTreeSet<(ShardId, PieceId)>,
    /// A false checkpoint can give a session a false hash. Its vehicle then saves what it holds again, under later numbers.
    pub allows_renumbering: bool,
}

type Versions = BTreeMap<u64, Option<Rc<Decoded>>>;

impl Decoder {
    pub fn note_losses_in(&mut self, job: &Job) {
        let Job::Manifest { shard, manifest } = job else {
            return;
        };
        for it in manifest.segments().iter() {
            let (segment, parts) = (it.id, Piece::PARTS.into_iter());
            let lost = parts.filter(|&piece| it.lost.contains(piece));
            (self.given_up).extend(lost.map(|piece| (*shard, PieceId { segment, piece })));
        }
    }

    pub fn decode(&self, shard: ShardId, id: PieceId, bytes: &[u8]) -> Option<Rc<Decoded>> {
        let mut seen = self.seen.borrow_mut();
        let known = seen.entry((shard, id)).or_default().entry(xxh3_64(bytes));
        known
            .or_insert_with(|| {
                decode(
                    shard,
                    id,
                    Bytes::copy_from_slice(bytes),
                    self.allows_renumbering,
                )
                .ok()
                .map(Rc::new)
            })
            .clone()
    }

    fn reports_in(&self, entry: &Bytes) -> Vec<(SessionId, u64)> {
        let decode = || Vec::from_iter(reports_in(entry).iter().map(|it| (it.0, it.1)));
        let mut seen = self.entries.borrow_mut();
        seen.entry(xxh3_64(entry)).or_insert_with(decode).clone()
    }

    fn index_of(&self, checkpoint: &[u8]) -> Option<u64> {
        let decode = || Some(storage::checkpoint_in(checkpoint)?.at.index);
        let mut seen = self.checkpoints.borrow_mut();
        *seen.entry(xxh3_64(checkpoint)).or_insert_with(decode)
    }

    /// What a damaged object held when it was sent, if a part with the fingerprint in its name has been seen intact.
    pub fn before_damage(&self, shard: ShardId, object: directory::Object) -> Option<Rc<Decoded>> {
        let mut versions = self.versions_of(shard, object.id).into_iter();
        versions
            .find(|it| it.description.bytes > 0 && it.description.fingerprint == object.fingerprint)
    }

    /// Builds may encode a part differently, and one that was abandoned is empty.
    pub fn versions_of(&self, shard: ShardId, id: PieceId) -> Vec<Rc<Decoded>> {
        let seen = self.seen.borrow();
        let intact = seen
            .get(&(shard, id))
            .into_iter()
            .flat_map(|versions| versions.values().flatten());
        intact.cloned().chain([Rc::default()]).collect()
    }
}

fn decode(
    shard: ShardId,
    id: PieceId,
    bytes: Bytes,
    allows_renumbering: bool,
) -> Result<Decoded, segments::Error> {
    let piece = CheckedPiece::open(Box::new(bytes.clone()), shard, id)?;
    piece.verify(&mut |_| Ok(()))?;
    let mut decoded = Decoded {
        description: piece.description(),
        ..Decoded::default()
    };
    if id.piece.is_part() {
        let part = Part::open(Box::new(bytes), shard, id)?;
        let ControlFlow::Continue(()) = segments::interleave(&[part], FIRST_KEY, |found| {
            let (session, seq) = (found.session, found.seq);
            let earliest = if allows_renumbering { 0 } else { seq };
            assert!(
                (earliest..=seq)
                    .rev()
                    .any(|it| found.payload == report(session, it)),
                "{id} holds wrong bytes as {found:?}"
            );
            let run = decoded.seqs.entry(session).or_insert(seq..seq);
            assert_eq!(
                std::mem::replace(&mut run.end, seq + 1),
                seq,
                "{id} has a gap in {session}"
            );
            decoded.reports += 1;
            Ok(ControlFlow::<std::convert::Infallible>::Continue(()))
        })?;
    }
    Ok(decoded)
}

fn folder_of(log: LogId) -> String {
    match log {
        LogId::Control => "control".into(),
        LogId::Shard(shard) => format!("shards/{shard}"),
    }
}

pub(crate) fn path_of(shard: ShardId, id: PieceId) -> String {
    format!("shards/{shard}/{}", segments::file_name(id))
}

/// The shard whose history would be less for the loss of this file or folder.
pub(crate) fn shard_of(path: &str) -> Option<ShardId> {
    let inside = path.strip_prefix("shards/")?;
    let (shard, name) = inside
        .split_once('/')
        .map_or((inside, None), |(shard, name)| (shard, Some(name)));
    name.is_none_or(|name| segments::id_of(name).is_some())
        .then_some(ShardId(shard.parse().ok()?))
}

impl Image {
    /// Those that it has a log or a folder of.
    pub(crate) fn shards(&self) -> BTreeSet<ShardId> {
        let logged = self.written.logs.keys().filter_map(|log| match log {
            LogId::Shard(shard) => Some(*shard),
            LogId::Control => None,
        });
        let folders = self.tree.list("shards").into_iter().flatten();
        logged
            .chain(folders.filter_map(|(name, _)| name.parse().ok().map(ShardId)))
            .collect()
    }

    fn checkpoint(&self, log: LogId) -> Option<&[u8]> {
        let inode = self
            .tree
            .find(&format!("{}/checkpoint", folder_of(log)))
            .ok()?;
        self.tree.file(inode)?.readable()
    }

    fn piece(&self, decoder: &Decoder, shard: ShardId, id: PieceId) -> Option<Rc<Decoded>> {
        let decode = |inode| {
            let file = self.tree.file(inode)?;
            // It may have been damaged while it was being written, and parity is of no use unless its parts are known.
            file.undamaged
                .iter()
                .for_each(|bytes| drop(decoder.decode(shard, id, bytes)));
            decoder.decode(shard, id, file.readable()?)
        };
        // While one file is replacing another, a power cut may leave either.
        let path = path_of(shard, id);
        let (present, durable) = (self.tree.find(&path).ok()?, self.tree.find_durable(&path)?);
        decode(present).filter(|_| durable == present || decode(durable).is_some())
    }

    /// A server puts one of these back by itself, if it is the file that is marked durable.
    fn spares(
        &self,
        decoder: &Decoder,
        shard: ShardId,
    ) -> impl Iterator<Item = (PieceId, Rc<Decoded>)> {
        let folder = folder_of(LogId::Shard(shard));
        let names = self.tree.list(&folder).into_iter().flatten();
        names.filter_map(move |(name, _)| {
            let id = segments::id_of(name.strip_suffix(".spare")?.split_once('-')?.1)?;
            let file = self
                .tree
                .file(self.tree.find_durable(&format!("{folder}/{name}"))?)?;
            Some((id, decoder.decode(shard, id, file.readable()?)?))
        })
    }

    fn piece_ids(&self, shard: ShardId) -> impl Iterator<Item = PieceId> {
        let names = self
            .tree
            .list(&folder_of(LogId::Shard(shard)))
            .into_iter()
            .flatten();
        names.filter_map(|(name, _)| segments::id_of(name))
    }

    /// The reports in a shard's log, after some index.
    fn logged(
        &self,
        decoder: &Decoder,
        shard: ShardId,
        after: u64,
    ) -> impl Iterator<Item = (SessionId, u64)> {
        let log = self
            .written
            .logs
            .get(&LogId::Shard(shard))
            .filter(|_| !self.is_log_damaged);
        let entries = log
            .into_iter()
            .flat_map(|log| &log.entries)
            .filter(move |entry| entry.index > after);
        entries
            .filter_map(replication::proposal_in)
            .flat_map(|entry| decoder.reports_in(entry))
    }
}

/// What one disk holds of one prefix. A session's reports may be in any of the shards that it has been in.
#[derive(Default)]
struct Holdings {
    pieces: Vec<(ShardId, PieceId, Rc<Decoded>)>,
    /// Of each session, in parts or in the log. A restart would not read the log under its checkpoint.
    runs: BTreeMap<SessionId, Vec<Range<u64>>>,
}

impl Holdings {
    fn of(image: &Image, decoder: &Decoder, wanted: impl Fn(&ShardId) -> bool) -> Option<Self> {
        let mut holdings = None;
        for shard in image.shards().into_iter().filter(wanted) {
            holdings
                .get_or_insert_with(Self::default)
                .add(image, decoder, shard);
        }
        holdings
    }

    fn add(&mut self, image: &Image, decoder: &Decoder, shard: ShardId) {
        let pieces = image
            .piece_ids(shard)
            .filter_map(|id| Some((id, image.piece(decoder, shard, id)?)));
        let pieces = Vec::from_iter(pieces.chain(image.spares(decoder, shard)));
        let base = image
            .checkpoint(LogId::Shard(shard))
            .and_then(|it| decoder.index_of(it))
            .unwrap_or(0);
        let in_parts = pieces
            .iter()
            .flat_map(|(_, piece)| piece.seqs.iter().map(|(id, seqs)| (*id, seqs.clone())));
        for (session, seqs) in in_parts.chain(
            image
                .logged(decoder, shard, base)
                .map(|(id, seq)| (id, seq..seq + 1)),
        ) {
            let runs = self.runs.entry(session).or_default();
            match runs.last_mut().filter(|last| last.end == seqs.start) {
                Some(last) => last.end = seqs.end,
                None => runs.push(seqs),
            }
        }
        self.pieces
            .extend(pieces.into_iter().map(|(id, piece)| (shard, id, piece)));
    }

    fn has(&self, session: SessionId, seq: u64) -> bool {
        self.runs
            .get(&session)
            .is_some_and(|runs| runs.iter().any(|run| run.contains(&seq)))
    }
}

/// Every run of a session's reports that is whole on one of `disks`, or coded in one of `stripes`.
fn runs_of<'a>(
    session: SessionId,
    disks: &'a [(ServerId, Holdings)],
    stripes: &'a [Stripe],
) -> impl Iterator<Item = &'a Range<u64>> {
    let whole = disks.iter().flat_map(move |(_, it)| it.runs.get(&session));
    let coded = stripes.iter().filter_map(move |it| it.run_of(session));
    whole.flatten().chain(coded)
}

/// Three parts that some disk has parity for, and the disks whose pieces fit them.
struct Stripe {
    /// The parts that a manifest has listed as lost. The parity is made again as if those were empty, so a rebuild
    /// needs no file of them.
    given_up: Vec<Piece>,
    parts: [Rc<Decoded>; 3],
    holders: Vec<(ServerId, Piece)>,
}

impl Stripe {
    fn run_of(&self, session: SessionId) -> Option<&Range<u64>> {
        self.parts[Piece::of(session).index()].seqs.get(&session)
    }
}

impl World {
    pub(crate) fn image_of<T>(&self, server: ServerId, look: impl FnOnce(&Image) -> T) -> T {
        look(&self.machines[&server].disk.state().image)
    }

    /// Call before a file is damaged. Parity is matched only with parts that have been decoded, and one whose name is
    /// not yet durable has not been.
    pub(crate) fn decode_while_intact(&self, server: ServerId, path: &str) {
        self.image_of(server, |image| {
            let (shard, id) = (shard_of(path)?, segments::id_of(path.rsplit('/').next()?)?);
            self.decoder.decode(
                shard,
                id,
                image.tree.file(image.tree.find(path).ok()?)?.readable()?,
            )
        });
    }

    /// Call before a file is damaged. Its server may be about to call it durable, and parity will then rest on it.
    pub(crate) fn remember_piece(&self, server: ServerId, path: &str) -> Option<()> {
        let (shard, id) = (shard_of(path)?, segments::id_of(path.rsplit_once('/')?.1)?);
        self.image_of(server, |Image { tree, .. }| {
            self.decoder
                .decode(shard, id, &tree.file(tree.find(path).ok()?)?.cached)
                .map(drop)
        })
    }

    /// Call at each start. The last process may have died before it announced a part, and parity may yet rest on that.
    pub(crate) fn remember_pieces_found(&self, server: ServerId) {
        self.image_of(server, |image| {
            for shard in image.shards().into_iter().filter(|_| !self.has_liars()) {
                for id in image.piece_ids(shard).filter(|it| it.piece.is_part()) {
                    image.piece(&self.decoder, shard, id);
                }
            }
        });
    }

    /// Storage has said that a piece is durable or, with `None`, gone.
    pub(crate) fn check_listed(
        &mut self,
        id: ServerId,
        shard: ShardId,
        piece: PieceId,
        said: Option<Description>,
    ) {
        if said.is_none() {
            self.machine(id).listed_pieces.remove(&(shard, piece));
            return;
        }
        let (found, is_suspect) = self.image_of(id, |it| {
            (it.piece(&self.decoder, shard, piece), it.is_suspect)
        });
        assert!(
            is_suspect || found.map(|it| it.description) == said,
            "server {id} says that {piece} of shard {shard} is durable, and it is not"
        );
        self.machine(id).listed_pieces.insert((shard, piece));
    }

    /// A file that a server still counts on, though it is damaged. A scrub will find it.
    pub(crate) fn unnoticed_damage(&self) -> Option<String> {
        self.servers().into_iter().find_map(|id| {
            let machine = Some(&self.machines[&id]).filter(|machine| machine.process.is_some())?;
            let image = &machine.disk.state().image;
            let mut listed = machine.listed_pieces.iter().filter(|_| image.is_suspect);
            let (shard, piece) = listed
                .find(|(shard, piece)| image.piece(&self.decoder, *shard, *piece).is_none())?;
            Some(format!(
                "server {id} has not noticed that {piece} of shard {shard} is damaged"
            ))
        })
    }

    /// Checks that from now on any two more disks could be lost.
    pub fn assume_repaired(&mut self) {
        self.disks_lost = 0;
        self.directory()
            .layout
            .roots()
            .for_each(|shard| self.check_copies(shard));
    }

    /// As its leader has it.
    pub fn status_of(&self, log: LogId) -> LogStatus {
        self.status_if_led(log).expect("it has a leader")
    }

    pub fn status_if_led(&self, log: LogId) -> Option<LogStatus> {
        let logs = self
            .machines
            .values()
            .flat_map(|it| it.running())
            .flat_map(|it| it.server.logs());
        let mut logs = logs.filter(|(id, status)| *id == log && status.is_leading());
        logs.next().map(|(_, status)| status)
    }

    /// Runs for `span`, and returns the longest time in it for which no leader of `log` committed anything.
    pub fn longest_stall(&mut self, log: LogId, span: std::time::Duration) -> std::time::Duration {
        let commit_of = |world: &Self| world.status_if_led(log).map(|it| it.replica.commit);
        let (began, mut commit) = (self.now(), commit_of(self));
        let (mut since, mut longest) = (began, Default::default());
        while self.now() < began + span {
            self.run_for(crate::event_queue::ms(5));
            longest = (self.now() - since).max(longest);
            if commit_of(self) > commit {
                // A new leader's first commit index is of its predecessor's making.
                since = if commit.is_some() { self.now() } else { since };
                commit = commit_of(self);
            }
        }
        longest
    }

    /// Every file on a server's disk, oldest first within a folder, with how many bytes come before its last zeros.
    pub fn files_on(&self, server: ServerId) -> Vec<(String, usize)> {
        let length = |bytes: &[u8]| {
            bytes
                .iter()
                .rposition(|byte| *byte != 0)
                .map_or(0, |last| last + 1)
        };
        self.image_of(server, |it| {
            it.tree
                .files_under("")
                .into_iter()
                .map(|(path, it)| (path, length(&it.cached)))
                .collect()
        })
    }

    /// Every file of history on a server's disk.
    pub fn pieces_on(&self, server: ServerId) -> Vec<(ShardId, PieceId)> {
        let mut pieces = self.image_of(server, |image| {
            let shards = image.shards().into_iter();
            Vec::from_iter(
                shards.flat_map(|shard| image.piece_ids(shard).map(move |id| (shard, id))),
            )
        });
        pieces.sort_unstable();
        pieces
    }

    pub fn used_bytes(&self, server: ServerId) -> u64 {
        self.image_of(server, |it| it.tree.used_bytes())
    }

    pub fn disk_usage(&self, id: ServerId) -> DiskUsage {
        let disk = self.machines[&id].disk.state();
        let bytes_of = |log| {
            disk.image
                .tree
                .files_under(&folder_of(log))
                .iter()
                .map(|(_, it)| it.cached.len() as u64)
                .sum()
        };
        let logs = disk.image.shards().into_iter().map(LogId::Shard);
        let replica_bytes = logs
            .map(|log| (log, bytes_of(log)))
            .filter(|(_, bytes)| *bytes > 0)
            .collect();
        DiskUsage {
            space: disk.space(),
            seconds_left: None,
            replica_bytes,
        }
    }

    /// How many reports are on the disks, counting each copy.
    pub fn reports_on_disks(&self) -> usize {
        let of_shard = |image: &Image, shard| {
            let parts = image
                .piece_ids(shard)
                .filter_map(|id| image.piece(&self.decoder, shard, id));
            parts.map(|part| part.reports).sum::<usize>()
                + image.logged(&self.decoder, shard, 0).count()
        };
        let on_disk = |image: &Image| {
            image
                .shards()
                .into_iter()
                .map(|shard| of_shard(image, shard))
                .sum::<usize>()
        };
        self.machines
            .keys()
            .map(|id| self.image_of(*id, on_disk))
            .sum()
    }

    /// How many reports are in the archive, counting each copy.
    pub fn reports_in_archive(&self) -> usize {
        let parts = self.archived().into_iter();
        parts
            .filter_map(|(shard, object, bytes)| self.decoder.decode(shard, object.id, &bytes))
            .map(|it| it.reports)
            .sum()
    }

    /// How many flushes of a vehicle's shard are on its first initial voter's disk.
    pub fn flushes_of(&self, vehicle: usize) -> u64 {
        let shard = LogId::Shard(self.session_of(vehicle).prefix().root());
        self.image_of(self.initial_voters_of(vehicle)[0], |it| {
            storage::checkpoint_in(it.checkpoint(shard)?)
        })
        .map_or(0, |it| it.flushes)
    }

    /// Checks that each acknowledged report of a shard, its ancestors and their descendants would survive the loss of as many more disks
    /// as the promise still covers, whichever they were, or else of any one site. One that is intact in the
    /// archive needs no disk.
    pub(crate) fn check_copies(&self, shard: ShardId) {
        if !self.has_liars() {
            self.check_copies_except_in(shard, &BTreeSet::new());
        }
    }

    /// Likewise, but for the reports that the disks show to lie in one of the `excused` shards.
    pub(crate) fn check_copies_except_in(&self, shard: ShardId, excused: &BTreeSet<ShardId>) {
        let Some(spare) = 2usize.checked_sub(self.disks_lost) else {
            return;
        };
        // Buckets come from a directory, which may be forged or lost. So only a group that is too large to have a
        // whole prefix checked at every deletion goes by them.
        let (prefix, listed) = (shard.prefix(), &self.directory().layout.shards);
        let bucket_of = |id| match listed.get(&id) {
            Some(shard) if self.machines.len() > LARGE_GROUP => shard.bucket,
            _ => Bucket::whole(id.prefix()),
        };
        let bucket = bucket_of(shard);
        let is_related = |id: ShardId| {
            let other = bucket_of(id);
            let shared_bits = (1 << bucket.depth.min(other.depth)) - 1;
            id.prefix() == prefix && (bucket.low_bits ^ other.low_bits) & shared_bits == 0
        };
        let disks = self.holdings(|it| is_related(*it));
        let excused_disks = match excused.is_empty() {
            true => Vec::new(),
            false => self.holdings(|it| it.prefix() == prefix && excused.contains(it)),
        };
        let excused_stripes = self.stripes(&excused_disks);
        let stripes = self.stripes(&disks);
        let objects = self
            .archived()
            .into_iter()
            .filter(|(of, ..)| of.prefix() == prefix);
        let objects =
            Vec::from_iter(objects.filter_map(|(shard, object, bytes)| {
                self.decoder.decode(shard, object.id, &bytes)
            }));
        for session in self
            .fleet
            .iter()
            .map(|van| van.vehicle.session())
            .filter(|it| bucket.contains(*it))
        {
            // A report can have fewer copies than the one before it only where some run ends.
            let archived = objects.iter().filter_map(|part| part.seqs.get(&session));
            let exempt =
                Vec::from_iter(archived.chain(runs_of(session, &excused_disks, &excused_stripes)));
            let runs = runs_of(session, &disks, &stripes).chain(exempt.iter().copied());
            let kept_from = self.promises.first_unexpirable(session, self.now());
            let seqs = BTreeSet::from_iter(runs.map(|run| run.end).chain([kept_from]));
            for &seq in seqs
                .range(kept_from..)
                .take_while(|seq| **seq < self.promises.acked(session))
            {
                if exempt.iter().any(|run| run.contains(&seq)) {
                    continue;
                }
                let whole = disks
                    .iter()
                    .filter(|(_, holdings)| holdings.has(session, seq));
                let whole = BTreeSet::from_iter(whole.map(|(id, _)| *id));
                let coded = stripes
                    .iter()
                    .filter(|it| it.run_of(session).is_some_and(|run| run.contains(&seq)));
                let (given_up, coded): (Vec<_>, Vec<_>) =
                    coded.map(|it| (&it.given_up, &it.holders)).unzip();
                let is_fatal = |lost: &&BTreeSet<ServerId>| {
                    let left = |holders: &[(ServerId, Piece)], given_up: &[Piece]| -> Pieces {
                        holders
                            .iter()
                            .filter(|(id, _)| !lost.contains(id))
                            .map(|(_, piece)| *piece)
                            .chain(given_up.iter().copied())
                            .collect()
                    };
                    whole.is_subset(lost)
                        && !(coded.iter().zip(&given_up))
                            .any(|(holders, given_up)| left(holders, given_up).suffice())
                };
                let holders = coded.iter().copied().flatten().map(|(id, _)| *id);
                let losses = self.losses(holders.chain(whole.clone()).collect(), spare);
                if let Some(lost) = losses.iter().find(is_fatal) {
                    disks
                        .iter()
                        .for_each(|(id, _)| self.trace_replica(*id, shard));
                    panic!(
                        "report {seq} of {session} is whole on {whole:?} and coded on {coded:?}, \
                         and would not survive the loss of {lost:?}"
                    );
                }
            }
        }
    }

    /// Of each disk that has any of the `wanted` shards, and has not gone.
    fn holdings(&self, wanted: impl Fn(&ShardId) -> bool) -> Vec<(ServerId, Holdings)> {
        let of = |id| self.image_of(id, |image| Holdings::of(image, &self.decoder, &wanted));
        let present = self.machines.keys().filter(|id| !self.gone.contains(id));
        present.filter_map(|&id| Some((id, of(id)?))).collect()
    }

    /// Each set of these disks that the promise lets go: any `spare` of them, or a site if no disk is lost yet.
    fn losses(&self, disks: BTreeSet<ServerId>, spare: usize) -> Vec<BTreeSet<ServerId>> {
        let mut losses = vec![BTreeSet::new()];
        for one in disks.iter().filter(|_| spare > 0) {
            let others = disks
                .iter()
                .filter(|&it| it == one || spare > 1 && it < one);
            losses.extend(others.map(|other| [*one, *other].into()));
            let is_beside = |id: &ServerId| self.machines[id].site == self.machines[one].site;
            losses.extend((spare > 1).then(|| disks.iter().copied().filter(is_beside).collect()));
        }
        losses
    }

    fn trace_replica(&self, server: ServerId, shard: ShardId) {
        self.image_of(server, |image| {
            let (log, pieces) = (
                LogId::Shard(shard),
                Vec::from_iter(image.piece_ids(shard).map(segments::file_name)),
            );
            let (at, log) = (
                image
                    .checkpoint(log)
                    .and_then(|it| self.decoder.index_of(it)),
                image.written.logs.get(&log),
            );
            self.trace(format_args!(
                "server {server} has a checkpoint at {at:?}, {log:?} and {pieces:?}"
            ));
        });
    }

    fn stripes(&self, disks: &[(ServerId, Holdings)]) -> Vec<Stripe> {
        let mut files = BTreeMap::<(ShardId, SegmentId), Vec<_>>::new();
        for (server, holdings) in disks {
            for (shard, id, piece) in &holdings.pieces {
                files.entry((*shard, id.segment)).or_default().push((
                    *server,
                    id.piece,
                    piece.description,
                ));
            }
        }
        let mut stripes = Vec::new();
        for (&(shard, segment), files) in &files {
            let [firsts, seconds, thirds] = Piece::PARTS
                .map(|piece| self.decoder.versions_of(shard, PieceId { segment, piece }));
            let pairs = firsts
                .iter()
                .flat_map(|first| seconds.iter().map(move |second| (first, second)));
            for parts in pairs
                .flat_map(|(first, second)| thirds.iter().map(move |third| [first, second, third]))
            {
                let descriptions = parts.map(|part| part.description);
                let fitting = files
                    .iter()
                    .filter(|(_, piece, file)| *file == piece.description(&descriptions));
                let holders = Vec::from_iter(fitting.map(|(server, piece, _)| (*server, *piece)));
                if holders.iter().any(|(_, piece)| !piece.is_part()) {
                    let left_out = Piece::PARTS.into_iter().filter(|&piece| {
                        descriptions[piece.index()] == Description::default()
                            && self.directory().layout.unsafe_recoveries.count > 0
                            && self
                                .decoder
                                .given_up
                                .contains(&(shard, PieceId { segment, piece }))
                    });
                    stripes.push(Stripe {
                        given_up: left_out.collect(),
                        parts: parts.map(Rc::clone),
                        holders,
                    });
                }
            }
        }
        stripes
    }
}
