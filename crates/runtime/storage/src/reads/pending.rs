//! One lookup under way, and all that it keeps from one run to the next.

use std::{sync::Arc, time::Duration};

use directory::{LogId, Object, PieceId, ServerId};
use host::time::Instant;
use segments::Error;
use server::{CallId, Found, HistoryRead, Lookup};
use wire::{SessionId, ShardId};

use super::{
    findings::Findings,
    peers::CALL_TIMEOUT,
    reader::{Gathered, Reader, is_short, scope},
    remote::{Remote, Want},
};
use crate::{
    archive::{self, Connection, indexes},
    lock,
    pieces::sources::Sources,
    shared::Shared,
};

/// A page that has taken this long, as one from distant servers or the archive may, is given as far as it goes.
const PAGE_TIMEOUT: Duration = Duration::from_millis(700);
/// A file may turn out damaged, or be compacted away, and each try after that finds another.
const MAX_TRIES: usize = 8;

pub struct PendingLookup {
    /// The leader's, which is random.
    pub id: u64,
    /// The peer that passed it on. Without one it is this server's own.
    pub asker: Option<(ServerId, CallId)>,
    pub shard: ShardId,
    pub lookup: Lookup,
    pub silent: Vec<ServerId>,
    pub deadline: Instant,
    /// The holders that have been passed the lookup, and could not do it.
    pub tried: Vec<ServerId>,
    /// The archive is read only once the servers' disks are known not to have what comes first.
    pub is_in_archive: bool,
    /// Whether it has gone on to the archive for a peer that asked only for the disks. That saves the caller a
    /// second page, and spreads a busy shard's reads of the archive over its holders' caches.
    pub is_beyond_request: bool,
    /// A search that asked the store for indexes could take thousands of requests, so that is done only once
    /// every peer has been found to lack the copies too.
    pub needs_copies: bool,
    pub connection: Option<Arc<Connection>>,
    /// How many it holds of the dispatcher's slots for lookups that fetch.
    pub slots: isize,
    /// A peer has had no room on its link for bytes that it needs.
    pub is_refused: bool,
    /// Its asker has been told that the answer is coming.
    pub is_promised: bool,
    pub remote: Remote,
    pub gathered: Gathered,
    /// `None` until its first run.
    findings: Option<Arc<Findings>>,
    pub page_due: Instant,
    failed_tries: usize,
    /// The objects that an earlier try found damaged.
    damaged: Vec<Object>,
    /// Those whose indexes on this disk it found damaged.
    bad_copies: Vec<Object>,
}

pub enum Outcome {
    /// `None` if no server that could be reached had what was needed.
    Finished(Option<Found>),
    Lacks(Vec<Want>),
    /// This disk has no copy of the indexes of an archived part that it must look in.
    LacksCopy,
}

impl PendingLookup {
    pub fn new(
        id: u64,
        asker: Option<(ServerId, CallId)>,
        read: HistoryRead,
        came: Instant,
    ) -> Box<Self> {
        let HistoryRead {
            shard,
            lookup,
            is_in_archive,
            silent,
            time_left,
        } = read;
        let time_left = time_left.min(HistoryRead::MAX_TIME_LEFT);
        // A peer must hear something well before it takes this server for silent.
        let patience = asker.map_or(time_left, |_| time_left.min(CALL_TIMEOUT));
        Box::new(Self {
            needs_copies: matches!(lookup, Lookup::Session { .. }),
            id,
            asker,
            shard,
            lookup,
            silent,
            deadline: came + time_left,
            tried: Vec::new(),
            is_in_archive,
            is_beyond_request: false,
            connection: None,
            slots: 0,
            is_refused: false,
            is_promised: false,
            remote: Remote::default(),
            gathered: Gathered::default(),
            findings: None,
            page_due: came + PAGE_TIMEOUT.min(patience / 2),
            failed_tries: 0,
            damaged: Vec::new(),
            bad_copies: Vec::new(),
        })
    }

    /// A peer to pass the lookup to. `None` if the newest part that it may need is here or archived.
    pub fn next_holder(&self, shared: &Shared) -> Option<ServerId> {
        let log = LogId::Shard(self.shard);
        let (replica, manifest) = (shared.replica(log)?, shared.manifest(self.shard)?);
        let (piece, flushes) = scope(&self.lookup, self.shard);
        let (folder, segment) = (
            replica.folder.as_ref()?,
            manifest.overlapping(flushes).last()?,
        );
        if folder
            .description(PieceId {
                segment: segment.id,
                piece,
            })
            .is_some()
            || segment.archived.is_some()
        {
            return None;
        }
        let holders = segment
            .durable
            .map(|durable| durable.holders)
            .or(manifest.target)?;
        self.untried_peers(shared)
            .find(|peer| holders.of(*peer).contains(piece))
    }

    /// A peer that has the older part which this disk has turned out to lack. It probably has the rest too, and can
    /// search them all in the time that one takes to fetch.
    pub fn holder_of_wanted(&self, wants: &[Want], shared: &Shared) -> Option<ServerId> {
        let is_ours_to_route = self.asker.is_none() && !self.is_in_archive && self.tried.is_empty();
        let Some(Want::Descriptions(id)) = wants.first().filter(|_| is_ours_to_route) else {
            return None;
        };
        let manifest = shared.manifest(self.shard)?;
        let holders = manifest.segment_of(id.last)?.durable?.holders;
        let (piece, _) = scope(&self.lookup, self.shard);
        let holds = |server: &ServerId| holders.of(*server).contains(piece);
        // If it should be here, it is only one that is damaged or has yet to be rebuilt.
        self.untried_peers(shared)
            .find(holds)
            .filter(|_| !holds(&shared.data_dir.server()))
    }

    /// They stand for its memory. From the archive, every lookup fetches whole row groups.
    pub fn slots_wanted(&self) -> isize {
        match &self.lookup {
            _ if self.is_in_archive => 1,
            Lookup::Session { seqs, .. } if is_short(seqs) => 1,
            _ => 4,
        }
    }

    /// What its findings are kept under.
    pub fn search(&self) -> Option<(ShardId, SessionId)> {
        match self.lookup {
            Lookup::Session { session, .. } => Some((self.shard, session)),
            Lookup::Scan(_) => None,
        }
    }

    pub fn untried_peers(&self, shared: &Shared) -> impl Iterator<Item = ServerId> {
        let peers = shared.peers_of(LogId::Shard(self.shard)).into_iter();
        peers.filter(|peer| !self.silent.contains(peer) && !self.tried.contains(peer))
    }

    /// Whether a holder's page is the one asked for, with no gap.
    pub fn is_answered_by(&self, found: &Found) -> bool {
        let (Lookup::Session { seqs, .. }, Found::Reports(reports)) = (&self.lookup, found) else {
            // Another server may well be able to reach the store, or see in it what that one cannot.
            let is_trouble = matches!(found, Found::ArchiveUnavailable | Found::ArchiveDamaged(_));
            return !(self.is_in_archive && is_trouble);
        };
        reports
            .iter()
            .map(|report| report.seq)
            .eq(seqs.clone().take(reports.len()))
    }

    pub fn turn_to_archive(&mut self) {
        (self.is_in_archive, self.gathered, self.failed_tries) = (true, Gathered::default(), 0);
        self.is_beyond_request = self.asker.is_some();
        self.tried.clear();
    }

    /// Goes as far as it can without a network.
    pub fn run(&mut self, shared: &Shared) -> Outcome {
        // One with a slot must first trade it for the other kind.
        let may_turn =
            !self.is_in_archive && self.slots == 0 && matches!(self.lookup, Lookup::Session { .. });
        match self.try_repeatedly(shared) {
            Outcome::Finished(Some(Found::ArchiveUnavailable)) if may_turn => {
                self.turn_to_archive();
                self.try_repeatedly(shared)
            }
            outcome => outcome,
        }
    }

    fn try_repeatedly(&mut self, shared: &Shared) -> Outcome {
        if self.is_in_archive {
            self.connection = archive::connect(shared, None).ok();
        }
        while self.failed_tries < MAX_TRIES {
            match self.try_once(shared) {
                Some(outcome) => return outcome,
                None => self.failed_tries += 1,
            }
        }
        Outcome::Finished(
            self.gathered
                .take()
                .or(self.damaged.first().copied().map(Found::ArchiveDamaged)),
        )
    }

    /// `None` if it is worth another try.
    fn try_once(&mut self, shared: &Shared) -> Option<Outcome> {
        let (shard, archive) = (self.shard, self.connection.as_deref());
        let (replica, manifest) = (
            shared.replica(LogId::Shard(shard))?,
            shared.manifest(shard)?,
        );
        let (_held, folder) = (replica.hold()?, replica.folder.as_ref()?);
        let (piece, flushes) = scope(&self.lookup, shard);
        let search = self.search();
        let findings = self.findings.get_or_insert_with(|| {
            search.map_or_else(Arc::default, |it| lock(&shared.searches).resume(it))
        });
        let reader = Reader {
            findings,
            remote: &self.remote,
            sources: &Sources::through(shared, folder, &self.silent, &self.remote),
            decoded: &shared.decoded,
            session_filters: &shared.session_filters,
            is_a_scan: search.is_none(),
            shard,
            segments: manifest.covering(flushes)?,
            manifest: &manifest,
            piece,
            archive,
            damaged: &self.damaged,
            bad_copies: &self.bad_copies,
            needs_copies: self.needs_copies,
            lacks_copy: false.into(),
            page_due: self.page_due,
        };
        let found = match &self.lookup {
            Lookup::Session {
                session,
                seqs,
                kept,
                max_bytes,
            } => reader.session(
                *session,
                seqs.clone(),
                kept.since,
                *max_bytes,
                &mut self.gathered,
            ),
            Lookup::Scan(scan) => reader
                .scan(
                    scan,
                    shared.data_dir.tuning().reports_a_scan,
                    &mut self.gathered,
                )
                .map(Some),
        };
        // On a slow disk even a search that fetches nothing may outlast its caller's patience.
        let may_be_repeated =
            matches!(found, Err(Error::WouldBlock)) || Instant::now() >= self.page_due;
        if let Some(search) = search.filter(|_| may_be_repeated) {
            lock(&shared.searches).keep(search, findings);
        }
        let object_of =
            |id: PieceId| Some(manifest.segment_of(id.segment.last)?.object(id.piece)?.0);
        match found {
            Ok(found) => return found.map(|found| Outcome::Finished(Some(found))),
            Err(Error::WouldBlock) if reader.lacks_copy.get() => {
                let page = self.gathered.take();
                return Some(page.map_or(Outcome::LacksCopy, |page| Outcome::Finished(Some(page))));
            }
            Err(Error::WouldBlock) => {
                let page = (Instant::now() >= self.page_due)
                    .then(|| self.gathered.take())
                    .flatten();
                let finished = page.map(|page| Outcome::Finished(Some(page)));
                return Some(finished.unwrap_or_else(|| Outcome::Lacks(self.remote.end_run())));
            }
            Err(Error::Unavailable(id)) if manifest.is_archived(id.segment) => {
                return Some(Outcome::Finished(
                    self.gathered.take().or(Some(Found::ArchiveUnavailable)),
                ));
            }
            // The next try asks none of the peers that have said what they have.
            Err(Error::Unavailable(_)) => self.remote.stop_assuming(),
            Err(Error::Damaged { id, why }) if manifest.is_archived(id.segment) => {
                let object = object_of(id)?;
                tracing::debug!("shard {shard}: {object} in the archive is damaged: {why}");
                archive?.forget(object);
                self.damaged.push(object);
            }
            Err(Error::Unreadable { id, .. }) if manifest.is_archived(id.segment) => {
                indexes::discard(folder, object_of(id)?);
                self.bad_copies.push(object_of(id)?);
            }
            Err(error) => {
                self.remote.forget_all();
                lock(&shared.decoded).clear();
                shared.put_up_with(folder, error);
            }
        }
        None
    }
}
