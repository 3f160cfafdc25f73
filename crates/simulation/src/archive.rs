//! Object stores that are slow, go down, turn servers away, garble what they are given, or are not shared.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{Archive, LogId, Object, ServerId};
use rand::Rng;
use server::{Done, Job, Request, Sweep, Transfer, TransferStep, Transferred};
use wire::ShardId;

use crate::{
    World,
    agenda::{Event, ms},
    history::File,
    machine::Input,
};

/// Long enough for a leader, or the archive's settings, to change while a request is on its way.
const MAX_REQUEST_MS: f64 = 3000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    Down,
    /// It refuses this server's credentials.
    Denies(ServerId),
    /// This server sees a store of its own, as with a folder that is not mounted.
    Unshared(ServerId),
    /// Objects that it did not have intact are stored wrongly.
    Garbles,
}

/// An object that is `None` is there, but damaged.
pub(crate) type Store = BTreeMap<(ShardId, Object), Option<File>>;
/// A URL, and the server that has this store to itself, if one does.
type Place = (String, Option<ServerId>);

#[derive(Default)]
pub(crate) struct Stores {
    stores: BTreeMap<Place, Store>,
    /// Each with when it ends.
    pub faults: Vec<(StoreFault, Duration)>,
    receipts: BTreeSet<(Place, u64)>,
    uploads: u64,
}

/// A job that a server has begun. What it sent reaches the store even if that server has died since.
pub(crate) struct StoreWork {
    place: Place,
    job: Job,
    /// What is being uploaded.
    file: Option<File>,
}

impl World {
    fn store_suffers(&self, fault: StoreFault) -> bool {
        self.stores.faults.iter().any(|(it, until)| *it == fault && self.now() < *until)
    }

    /// The store that a server would reach just now, if any. With `epoch`, only under those settings.
    fn place_for(&self, me: ServerId, epoch: Option<u64>) -> Option<Place> {
        let archive = self.machines[&me].process.as_ref()?.server.directory().archive.as_ref()?;
        let is_usable = !self.store_suffers(StoreFault::Down) && !self.store_suffers(StoreFault::Denies(me));
        (is_usable && epoch.is_none_or(|epoch| epoch == archive.epoch))
            .then(|| (archive.url.clone(), self.store_suffers(StoreFault::Unshared(me)).then_some(me)))
    }

    pub(crate) fn store_for(&self, me: ServerId) -> Option<&Store> {
        static EMPTY: Store = Store::new();
        self.place_for(me, None).map(|place| self.stores.stores.get(&place).unwrap_or(&EMPTY))
    }

    /// The store that the group has last been given.
    fn shared_store(&self) -> Option<&Store> {
        self.stores.stores.get(&(self.archive_url.clone()?, None))
    }

    pub(crate) fn archived_files(&self, shard: ShardId) -> impl Iterator<Item = &File> {
        self.shared_store()
            .into_iter()
            .flatten()
            .filter(move |((of, _), _)| *of == shard)
            .flat_map(|(_, file)| file)
    }

    /// Gives back any job that is not for the archive.
    pub(crate) fn begin_store_work(&mut self, me: ServerId, job: Job) -> Option<Job> {
        let (epoch, file) = match &job {
            Job::Transfer(Transfer { shard, object, epoch, .. }) => {
                let file = self.machines[&me].disk.platter.pieces.get(&(*shard, object.id));
                (*epoch, file.filter(|file| file.description.fingerprint == object.fingerprint).cloned())
            }
            Job::Sweep(sweep) => (sweep.epoch, None),
            &Job::Sample(server::Sample { shard, object, .. }) => {
                let is_shared = !self.store_suffers(StoreFault::Unshared(me));
                let fault = match self.store_for(me).filter(|_| is_shared).map(|it| it.get(&(shard, object)))
                {
                    Some(Some(Some(_))) => None,
                    Some(_) => Some(directory::ObjectFault::Damaged),
                    None => Some(directory::ObjectFault::Refused),
                };
                let (life, input) =
                    (self.machines[&me].life, Input::Done(Done::Sampled { shard, object, fault }));
                self.agenda.after(ms(50), Event::Input { server: me, life, input });
                return None;
            }
            _ => return Some(job),
        };
        let (life, delay) = (self.machines[&me].life, ms(MAX_REQUEST_MS.powf(self.rng.random()) as u64));
        let event = match (self.place_for(me, Some(epoch)), job) {
            (Some(place), job) => {
                Event::Store { server: me, life, work: Box::new(StoreWork { place, job, file }) }
            }
            (None, Job::Transfer(Transfer { id, shard, .. })) => {
                let outcome = Transferred::Failed("the store cannot be used".into());
                Event::Input {
                    server: me,
                    life,
                    input: Input::Done(Done::Transferred { shard, id, outcome }),
                }
            }
            (None, _) => return None,
        };
        self.agenda.after(delay, event);
        None
    }

    pub(crate) fn finish_store_work(
        &mut self,
        me: ServerId,
        life: u32,
        StoreWork { place, job, file }: StoreWork,
    ) {
        let garbles = self.store_suffers(StoreFault::Garbles);
        let store = self.stores.stores.entry(place.clone()).or_default();
        let done = match job {
            Job::Transfer(Transfer { id, shard, object, step, .. }) => {
                let outcome = match (step, file, store.get(&(shard, object))) {
                    (TransferStep::ReadBack { upload }, ..)
                        if !self.stores.receipts.contains(&(place.clone(), upload)) =>
                    {
                        Transferred::Missing
                    }
                    (TransferStep::ReadBack { .. }, _, None) => Transferred::Missing,
                    (TransferStep::ReadBack { .. }, _, Some(found)) => {
                        Transferred::Checksum(object.fingerprint ^ u64::from(found.is_none()))
                    }
                    (TransferStep::Upload { .. }, None, _) => {
                        Transferred::Failed("it has no such file".into())
                    }
                    (TransferStep::Upload { replace }, file, found) => {
                        if found.is_none_or(|found| replace && found.is_none()) {
                            store.insert((shard, object), file.filter(|_| !garbles));
                            self.stores.uploads += 1;
                        }
                        self.stores.receipts.insert((place, id));
                        Transferred::Checksum(object.fingerprint)
                    }
                };
                Done::Transferred { shard, id, outcome }
            }
            Job::Sweep(Sweep { shard, manifest, to_read, .. }) => {
                let is_damaged = |object: &Object| {
                    store
                        .get(&(shard, *object))
                        .is_none_or(|found| found.is_none() && to_read.contains(object))
                };
                let (damaged, intact) = manifest.objects().map(|(object, _)| object).partition(is_damaged);
                // With no grace at all, since safety must not depend on one.
                store.retain(|&(of, object), _| {
                    of != shard || !(manifest.has_expired(object) || manifest.is_superseded(object))
                });
                self.check_copies(shard);
                Done::Swept { shard, damaged, intact, undeleted: None }
            }
            _ => unreachable!("no other job is for the archive"),
        };
        if self.machines[&me].life == life {
            self.feed(me, Input::Done(done));
        }
    }

    pub fn set_archive(&mut self, archive: Archive) {
        self.archive_url = Some(archive.url.clone());
        self.command(Request::SetArchive(Some(archive)));
    }

    /// Does what an operator does to change stores: pauses, copies every object, and names the new one.
    pub fn move_archive(&mut self, url: &str, limit: Duration) {
        let present = self.directory().archive.clone().expect("the group has an archive");
        self.set_archive(Archive { paused: true, ..present.clone() });
        self.run_until(limit, |world| {
            world.ask_status();
            let is_paused = world.operator.status.as_ref().is_some_and(|status| {
                let epoch = status.archive.as_ref().filter(|it| it.paused).map_or(u64::MAX, |it| it.epoch);
                let mut shards = status.logs.iter().filter(|(log, _)| *log != LogId::Control);
                shards.all(|(_, seen)| seen.as_ref().is_some_and(|seen| seen.archive.epoch >= epoch))
            });
            (!is_paused || !world.has_done_all_commands()).then(|| "some shard has yet to pause".into())
        });
        let copy = self.shared_store().cloned().unwrap_or_default();
        self.stores.stores.insert((url.into(), None), copy);
        // A copy takes time, and misses whatever is uploaded meanwhile.
        self.run_for(Duration::from_secs(10));
        self.set_archive(Archive::new(url.into(), present.after_s));
    }

    /// How many objects the archive has, and how many have ever been written to any store.
    pub fn objects_and_uploads(&self) -> (usize, u64) {
        (self.shared_store().map_or(0, Store::len), self.stores.uploads)
    }

    /// How many reports are in the archive, counting each copy.
    pub fn reports_in_archive(&self) -> usize {
        self.shared_store()
            .into_iter()
            .flatten()
            .flat_map(|(_, file)| file)
            .map(|file| file.part.reports.len())
            .sum()
    }
}
