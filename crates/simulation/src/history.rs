//! History on simulated disks: its files, the work that needs peers' files too, and the check that no
//! acknowledged report ever has too few copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use directory::{Description, LogId, Manifest, PARTS, Piece, PieceId, Pieces, Segment, SegmentId, ServerId};
use server::{
    Batch, Checkpoint, Cut, Done, Found, LogStatus, LoggedReport, Lookup, Recipe, Report, ReportKey, Scan,
    Task,
};
use wire::{SessionId, ShardId};

use crate::{World, archive::Store, disk::Platter, machine::Input};

/// A part of a segment.
#[derive(Default)]
pub(crate) struct Part {
    pub reports: BTreeMap<ReportKey, Report>,
    seqs: BTreeMap<SessionId, Range<u64>>,
}

#[derive(Clone)]
pub(crate) struct File {
    pub description: Description,
    /// Empty in a file of parity.
    pub part: Arc<Part>,
    /// What a file of parity was made from, which is given only to whoever has three pieces of it.
    stripe: Option<Arc<[File; PARTS]>>,
}

impl File {
    /// Another `build` of the server would encode the same reports differently.
    fn of(id: PieceId, reports: BTreeMap<ReportKey, Report>, build: u64) -> Self {
        let mut seqs = BTreeMap::new();
        reports.keys().for_each(|&(session, seq)| seqs.entry(session).or_insert(seq..seq).end = seq + 1);
        let fingerprint = [id.segment.first, id.segment.last, id.piece.index() as u64, build]
            .into_iter()
            .fold(0, |hash: u64, word| (hash ^ word).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let description = Description { bytes: 1 + reports.len() as u64, fingerprint };
        Self { description, part: Arc::new(Part { reports, seqs }), stripe: None }
    }

    fn piece_of(parts: &[File; PARTS], piece: Piece) -> Self {
        let description = piece.description(&parts.each_ref().map(|part| part.description));
        let parity = || Self { description, part: Arc::default(), stripe: Some(Arc::new(parts.clone())) };
        parts.get(piece.index()).cloned().unwrap_or_else(parity)
    }

    /// Only payloads take room.
    pub fn bytes(&self) -> u64 {
        let longest_part = self.stripe.iter().flat_map(|parts| parts.iter()).map(File::bytes).max();
        longest_part.unwrap_or_else(|| self.part.reports.values().map(|it| it.payload.len() as u64).sum())
    }
}

/// Makes a flush, and returns its checkpoint and the files of `pieces`.
pub(crate) fn flush(
    cut: &Cut,
    segment: SegmentId,
    pieces: Pieces,
    build: u64,
) -> (Checkpoint, Vec<(PieceId, File)>) {
    let (mut parts, mut last) = (<[BTreeMap<_, _>; PARTS]>::default(), None);
    let Ok(checkpoint) = cut.make(|logged| {
        let LoggedReport { session, seq, position, received, payload } = logged;
        assert!(last.replace(logged.key()) < Some(logged.key()), "a flush is out of order");
        let report = Report { seq, position, received, payload: Bytes::copy_from_slice(payload) };
        parts[Piece::of(session).index()].insert(logged.key(), report);
        Ok::<_, std::convert::Infallible>(())
    });
    let parts = Piece::PARTS
        .map(|piece| File::of(PieceId { segment, piece }, std::mem::take(&mut parts[piece.index()]), build));
    (
        checkpoint,
        pieces.iter().map(|piece| (PieceId { segment, piece }, File::piece_of(&parts, piece))).collect(),
    )
}

/// The disks that a server can read a shard's history from, its own first.
struct Sources<'a> {
    shard: ShardId,
    disks: Vec<&'a Platter>,
    /// `None` if it cannot be used.
    archive: Option<&'a Store>,
}

impl Sources<'_> {
    /// A copy of the piece, or else what three others give.
    fn file(&self, id: PieceId, parts: Option<[Description; PARTS]>) -> Option<File> {
        self.copy_of(id, parts).or_else(|| {
            let lost = File { description: Description::default(), part: Arc::default(), stripe: None };
            let find = |piece: Piece| match piece.description(&parts?) == lost.description {
                true => Some(lost.clone()),
                false => self.copy_of(PieceId { piece, ..id }, parts),
            };
            let known = Vec::from_iter(Pieces::ALL.iter().filter_map(find));
            let three = known.first_chunk()?;
            Some(File::piece_of(
                known.iter().find_map(|file| file.stripe.as_deref()).unwrap_or(three),
                id.piece,
            ))
        })
    }

    fn copy_of(&self, id: PieceId, parts: Option<[Description; PARTS]>) -> Option<File> {
        let mut files = self.disks.iter().filter_map(|disk| disk.pieces.get(&(self.shard, id)));
        files.find(|file| parts.is_none_or(|parts| file.description == id.piece.description(&parts))).cloned()
    }

    fn part(&self, segment: &Segment, piece: Piece) -> Option<Arc<Part>> {
        let id = PieceId { segment: segment.id, piece };
        let own = self.disks[0].pieces.get(&(self.shard, id)).cloned();
        own.or_else(|| self.file(id, segment.seal.map(|seal| seal.parts))).map(|file| file.part)
    }

    /// Each segment's part, or what to answer for want of it.
    fn parts(
        &self,
        segments: &[Segment],
        piece: Piece,
    ) -> impl Iterator<Item = Result<Arc<Part>, Option<Found>>> {
        segments.iter().map(move |segment| match segment.lost.contains(piece) {
            true => Err(Some(Found::Lost { segment: segment.id, part: piece })),
            false => match segment.archived.and(segment.object(piece)) {
                Some((object, _)) => match self.archive.map(|store| store.get(&(self.shard, object))) {
                    Some(Some(Some(file))) => Ok(file.part.clone()),
                    Some(_) => Err(Some(Found::ArchiveDamaged(object))),
                    None => Err(Some(Found::ArchiveUnavailable)),
                },
                None => self.part(segment, piece).ok_or(None),
            },
        })
    }

    /// A real lookup stops early only after very many reports. These do so after `most`, to test paging.
    fn look_up(&self, manifest: &Manifest, lookup: Lookup, most: usize) -> Option<Found> {
        let (session, seqs, kept) = match lookup {
            Lookup::Session { session, seqs, kept, .. } => (session, seqs, kept),
            Lookup::Scan(scan) => return self.scan(manifest, scan, most),
        };
        let (mut reports, mut obstacle) = (Vec::new(), None);
        for part in self.parts(manifest.covering(kept.cuts)?, Piece::of(session)) {
            match part {
                Ok(part) => {
                    let held =
                        part.reports.range((session, seqs.start)..(session, u64::MAX)).map(|(_, it)| it);
                    reports.extend(held.filter(|report| report.position >= kept.since).take(most).cloned());
                }
                Err(why) => drop(obstacle.get_or_insert(why)),
            }
        }
        let first_kept = reports.first().map(|first| first.seq);
        let wanted = reports.into_iter().zip(seqs).take_while(|(report, seq)| report.seq == *seq).take(most);
        let wanted = Vec::from_iter(wanted.map(|(report, _)| report));
        match obstacle {
            _ if !wanted.is_empty() => Some(Found::Reports(wanted)),
            Some(obstacle) => obstacle,
            None => Some(Found::Expired { first_kept }),
        }
    }

    fn scan(&self, manifest: &Manifest, scan: Scan, most: usize) -> Option<Found> {
        let piece = scan.part(self.shard);
        let parts = match self.parts(manifest.covering(scan.cuts)?, piece).collect::<Result<Vec<_>, _>>() {
            Ok(parts) => parts,
            Err(obstacle) => return obstacle,
        };
        let held = parts.iter().flat_map(|part| &part.reports);
        let unread: BTreeMap<_, _> = held.filter(|(key, _)| Some(**key) > scan.after).collect();
        let mut reports = Vec::new();
        let stopped_after = (1..).zip(unread).find_map(|(scanned, (&(session, seq), report))| {
            let Report { position, received, ref payload, .. } = *report;
            if scan.positions.contains(&position) {
                Batch::put(&LoggedReport { session, seq, position, received, payload }, &mut reports);
            }
            (reports.len() >= scan.most_bytes || scanned == most).then_some((session, seq))
        });
        let stopped_after = stopped_after.or(Scan::end_of(piece, self.shard));
        Some(Found::Scanned { reports: Batch(reports.into()), stopped_after })
    }

    fn make(&self, manifest: &Manifest, Task { piece: id, recipe, .. }: Task, build: u64) -> Option<File> {
        let held = self.disks[0].pieces.get(&(self.shard, id));
        match recipe {
            Recipe::Compact if held.is_none() => {
                let inputs =
                    self.parts(manifest.inputs_of(id.segment)?, id.piece).collect::<Result<Vec<_>, _>>();
                Some(File::of(id, inputs.ok()?.iter().flat_map(|part| part.reports.clone()).collect(), build))
            }
            Recipe::Rebuild(parts)
                if held.is_none_or(|it| it.description != id.piece.description(&parts)) =>
            {
                self.file(id, Some(parts))
            }
            _ => None,
        }
    }
}

impl World {
    fn sources(&self, me: ServerId, shard: ShardId, silent: &[ServerId]) -> Option<(Sources<'_>, &Manifest)> {
        let machine = &self.machines[&me];
        let layout = &machine.process.as_ref()?.server.directory().layout;
        let peers = layout.placement(LogId::Shard(shard))?.holders.iter().filter(|&&peer| {
            let is_reachable = self.machines[&peer].running().is_some() && self.network.joins(me, peer);
            is_reachable && !silent.contains(&peer) && !layout.removed.contains(&peer)
        });
        let disks =
            [&me].into_iter().chain(peers).map(|server| &self.machines[server].disk.platter).collect();
        Some((Sources { shard, disks, archive: self.store_for(me) }, machine.disk.manifests.get(&shard)?))
    }

    pub(crate) fn look_up(
        &self,
        me: ServerId,
        shard: ShardId,
        lookup: Lookup,
        silent: &[ServerId],
        id: u64,
    ) -> Done {
        let found = self
            .sources(me, shard, silent)
            .and_then(|(sources, manifest)| sources.look_up(manifest, lookup, 1 + id as usize % 300));
        Done::Read { id, found }
    }

    pub(crate) fn carry_out(&mut self, me: ServerId, shard: ShardId, task: Task, silent: &[ServerId]) {
        let made = self.sources(me, shard, silent).and_then(|(sources, manifest)| {
            sources.make(manifest, task, self.machines[&me].build).filter(|_| manifest.keeps(me, task.piece))
        });
        let has_room = |file: &File| {
            self.machines[&me].small_disk.is_none() || self.disk_usage(me).space.can_spare(file.bytes())
        };
        if let Some(file) = made.filter(has_room) {
            self.change_piece(me, shard, task.piece, Some(file));
        }
    }

    pub(crate) fn change_piece(&mut self, me: ServerId, shard: ShardId, id: PieceId, file: Option<File>) {
        let changes = vec![(id, file.as_ref().map(|file| file.description))];
        let pieces = &mut self.machine(me).disk.platter.pieces;
        match file {
            Some(file) => pieces.insert((shard, id), file),
            None => pieces.remove(&(shard, id)),
        };
        self.feed(me, Input::Done(Done::Pieces { shard, changes }));
    }

    /// Checks that from now on any two more disks could be lost.
    pub fn assume_repaired(&mut self) {
        self.disks_lost = 0;
        self.founding.layout.shard_ids().for_each(|shard| self.check_copies(shard));
    }

    /// As its leader has it.
    pub fn status_of(&self, log: LogId) -> LogStatus {
        let logs = self.machines.values().flat_map(|it| it.running()).flat_map(|it| it.server.logs());
        let mut logs = logs.filter(|(id, status)| *id == log && status.is_leading());
        logs.next().expect("it has a leader").1
    }

    /// Every file of history on a server's disk.
    pub fn pieces_on(&self, server: ServerId) -> Vec<(ShardId, PieceId)> {
        self.machines[&server].disk.platter.pieces.keys().copied().collect()
    }

    /// Checks that each of a shard's acknowledged reports would survive the loss of as many more disks
    /// as the promise still covers, whichever they were, or else of any one site. One that is intact in the
    /// archive needs no disk.
    pub(crate) fn check_copies(&self, shard: ShardId) {
        let Some(spare) = 2usize.checked_sub(self.disks_lost) else { return };
        let disks = self
            .machines
            .iter()
            .filter(|(id, it)| !self.gone.contains(id) && it.disk.platter.has_any_of(shard));
        let disks = Vec::from_iter(disks.map(|(id, it)| (*id, Holdings::of(&it.disk.platter, shard))));
        let mut losses = vec![BTreeSet::new()];
        for (one, _) in disks.iter().filter(|_| spare > 0) {
            losses.extend(
                disks
                    .iter()
                    .filter(|(other, _)| other == one || spare > 1 && other < one)
                    .map(|(other, _)| [*one, *other].into()),
            );
            let site = disks
                .iter()
                .map(|(id, _)| *id)
                .filter(|id| self.machines[id].site == self.machines[one].site);
            losses.extend((spare > 1).then(|| site.collect()));
        }
        let stripes = self.stripes(shard, disks.iter().map(|(id, _)| *id));
        for session in self.fleet.iter().map(|van| van.vehicle.session()).filter(|it| it.shard() == shard) {
            // A report can have fewer copies than the one before it only where some run ends.
            let runs = disks.iter().flat_map(|(_, holdings)| holdings.0.get(&session)).flatten();
            let runs = runs.chain(stripes.iter().filter_map(|stripe| stripe.run_of(session)));
            let archived =
                Vec::from_iter(self.archived_files(shard).filter_map(|file| file.part.seqs.get(&session)));
            let runs = runs.chain(archived.iter().copied());
            let kept_from = self.promises.first_unexpirable(session, self.now());
            let seqs = BTreeSet::from_iter(runs.map(|run| run.end).chain([kept_from]));
            for &seq in seqs.range(kept_from..).take_while(|seq| **seq < self.promises.acked(session)) {
                if archived.iter().any(|run| run.contains(&seq)) {
                    continue;
                }
                let whole = disks.iter().filter(|(_, holdings)| holdings.has(session, seq));
                let whole = BTreeSet::from_iter(whole.map(|(id, _)| *id));
                let coded =
                    stripes.iter().filter(|it| it.run_of(session).is_some_and(|run| run.contains(&seq)));
                let coded = Vec::from_iter(coded.map(|stripe| &stripe.holders));
                let is_fatal = |lost: &&BTreeSet<ServerId>| {
                    let left = |holders: &[(ServerId, Piece)]| -> Pieces {
                        holders.iter().filter(|(id, _)| !lost.contains(id)).map(|(_, piece)| *piece).collect()
                    };
                    whole.is_subset(lost) && !coded.iter().any(|holders| left(holders).suffice())
                };
                if let Some(lost) = losses.iter().find(is_fatal) {
                    panic!(
                        "report {seq} of {session} is whole on {whole:?} and coded on {coded:?}, \
                         and would not survive the loss of {lost:?}"
                    );
                }
            }
        }
    }

    /// Each set of parts that any of `servers` has parity for.
    fn stripes(&self, shard: ShardId, servers: impl Iterator<Item = ServerId>) -> Vec<Stripe<'_>> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for server in servers {
            let held = self.machines[&server].disk.platter.pieces.iter().filter(|((of, _), _)| *of == shard);
            held.for_each(|((_, id), file)| {
                files.entry(id.segment).or_default().push((server, id.piece, file))
            });
        }
        let mut stripes = Vec::new();
        for files in files.values() {
            for parts in files.iter().filter_map(|(.., file)| file.stripe.as_deref()) {
                let descriptions = parts.each_ref().map(|part| part.description);
                let fitting = files
                    .iter()
                    .filter(|(_, piece, file)| file.description == piece.description(&descriptions));
                stripes.push(Stripe {
                    parts,
                    holders: fitting.map(|(server, piece, _)| (*server, *piece)).collect(),
                });
            }
        }
        stripes
    }
}

struct Stripe<'a> {
    parts: &'a [File; PARTS],
    holders: Vec<(ServerId, Piece)>,
}

impl Stripe<'_> {
    fn run_of(&self, session: SessionId) -> Option<&Range<u64>> {
        self.parts[Piece::of(session).index()].part.seqs.get(&session)
    }
}

/// The runs of each session's reports that one disk holds.
struct Holdings(BTreeMap<SessionId, Vec<Range<u64>>>);

impl Holdings {
    fn of(disk: &Platter, shard: ShardId) -> Self {
        let mut runs = BTreeMap::<_, Vec<Range<u64>>>::new();
        let in_files = disk
            .pieces
            .iter()
            .filter(|((of, _), _)| *of == shard)
            .flat_map(|(_, file)| file.part.seqs.clone());
        for (session, seqs) in
            in_files.chain(disk.logged_in(shard).map(|(session, seq, _)| (session, seq..seq + 1)))
        {
            match runs.entry(session).or_default() {
                runs if runs.last().is_some_and(|last| last.end == seqs.start) => {
                    runs.last_mut().expect("it has one").end = seqs.end
                }
                runs => runs.push(seqs),
            }
        }
        Self(runs)
    }

    fn has(&self, session: SessionId, seq: u64) -> bool {
        self.0.get(&session).is_some_and(|runs| runs.iter().any(|run| run.contains(&seq)))
    }
}
