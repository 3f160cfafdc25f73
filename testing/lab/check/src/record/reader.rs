//! Reads back the records of one run, from one machine or several, a lane at a time.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use serde::de::DeserializeOwned;
use workload::Workload;

use super::{
    Attack, NOTES_EXTENSION, Note, PARTS, STREAM_EXTENSION, Seen, WORKLOAD_FILE,
    stream::{self, CHUNK_HEADER_BYTES, Chunk, Item, Lane},
};

/// So much of a lane is sorted at once, which a core's cache can hold.
const HEAP_BYTES: usize = 256 << 10;

/// Why a record cannot be judged. None of these says anything about the servers.
#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("cannot read {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} is cut short: its driver did not finish, or it was not copied whole", .0.display())]
    Truncated(PathBuf),
    #[error("{} is damaged: {problem}", path.display())]
    Damaged { path: PathBuf, problem: String },
    #[error("{} has format {found} and this build reads {}; judge it with the build that wrote it", path.display(), stream::VERSION)]
    Version { path: PathBuf, found: u32 },
    #[error("{} is the record of another workload; give only the records of one run", .0.display())]
    OtherWorkload(PathBuf),
    #[error("the record {0}; give the whole directories of one run, each once")]
    Inconsistent(String),
}

/// A whole record in memory, for a look at a small one. Each subject's items are in order of time.
pub struct Contents {
    pub workload: Workload,
    pub notes: Vec<Note>,
    pub vehicles: Vec<Item<Seen>>,
    pub attacks: Vec<Item<Attack>>,
}

impl Contents {
    pub fn read(dir: &Path) -> Result<Self, Unreadable> {
        let record = Record::open(&[dir])?;
        let (mut vehicles, mut attacks) = (Vec::new(), Vec::new());
        for part in 0..PARTS {
            vehicles.extend(record.read(Lane::of_vehicle(part))?);
            attacks.extend(record.read(Lane::of_attacker(part))?);
        }
        Ok(Self {
            workload: record.workload,
            notes: record.notes,
            vehicles,
            attacks,
        })
    }
}

pub(crate) struct Record {
    pub(crate) workload: Workload,
    pub(crate) notes: Vec<Note>,
    streams: Vec<Stream>,
}

struct Stream {
    path: PathBuf,
    file: File,
    /// Where each chunk's header starts, and the length of its items.
    chunks: BTreeMap<Lane, Vec<(u64, usize)>>,
}

impl Record {
    pub(crate) fn open(dirs: &[impl AsRef<Path>]) -> Result<Self, Unreadable> {
        let mut workload: Option<Workload> = None;
        let (mut streams, mut notes) = (Vec::new(), Vec::new());
        for dir in dirs.iter().map(AsRef::as_ref) {
            let path = dir.join(WORKLOAD_FILE);
            let source = fs::read_to_string(&path).map_err(unreadable(&path))?;
            match &workload {
                Some(first) if first.source != source => {
                    return Err(Unreadable::OtherWorkload(dir.to_owned()));
                }
                Some(_) => {}
                None => {
                    workload =
                        Some(Workload::parse(&source).map_err(|error| damaged(&path, error))?)
                }
            }
            let entries = fs::read_dir(dir)
                .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
            let mut paths: Vec<PathBuf> = entries.map_err(unreadable(dir))?;
            paths.sort();
            for path in paths {
                if path
                    .extension()
                    .is_some_and(|extension| extension == NOTES_EXTENSION)
                {
                    notes.extend(read_notes(&path)?);
                } else if path
                    .extension()
                    .is_some_and(|extension| extension == STREAM_EXTENSION)
                {
                    let its_notes = path.with_extension(NOTES_EXTENSION);
                    fs::metadata(&its_notes).map_err(unreadable(&its_notes))?;
                    streams.push(path);
                }
            }
        }
        let workload = workload.ok_or_else(|| Unreadable::Inconsistent("is empty".to_owned()))?;
        let streams = streams
            .into_par_iter()
            .map(Stream::index)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            workload,
            notes,
            streams,
        })
    }

    /// All of a lane's items, by subject and then time.
    fn read<T: DeserializeOwned + Clone>(&self, lane: Lane) -> Result<Vec<Item<T>>, Unreadable> {
        let mut all = Vec::new();
        self.for_each_subject(lane, |items| {
            all.extend_from_slice(items);
            Ok(())
        })?;
        Ok(all)
    }

    /// Shows `examine` each subject of a lane, with its items in order of time.
    ///
    /// Items take several times the room once parsed. So the lane is dealt into heaps as it is, and one is parsed at a time.
    pub(crate) fn for_each_subject<T: DeserializeOwned>(
        &self,
        lane: Lane,
        mut examine: impl FnMut(&[Item<T>]) -> Result<(), Unreadable>,
    ) -> Result<(), Unreadable> {
        let bytes: usize = self.chunks(lane).map(|(_, (_, len))| len).sum();
        let mut heaps = Vec::from_iter((0..bytes.div_ceil(HEAP_BYTES)).map(|_| Chunk::default()));
        let count = heaps.len();
        for (stream, chunk) in self.chunks(lane) {
            stream.parse(lane, chunk, |item: Item<T>, encoded| {
                heaps[(item.subject / PARTS) as usize % count].push_encoded(
                    item.at,
                    item.subject,
                    encoded,
                )
            })?;
        }
        let mut items = Vec::new();
        for heap in heaps {
            items.clear();
            stream::parse_items(&heap.items, |item, _| items.push(item))
                .expect("they have been parsed before");
            items.sort_by_cached_key(|item| (item.subject, item.at));
            items
                .chunk_by(|a, b| a.subject == b.subject)
                .try_for_each(&mut examine)?;
        }
        Ok(())
    }

    /// What `keep` makes of each of a lane's items, in no order. It takes every core.
    pub(crate) fn gather<T: DeserializeOwned, U: Send>(
        &self,
        lane: Lane,
        keep: impl Fn(Item<T>) -> U + Sync,
    ) -> Result<Vec<U>, Unreadable> {
        let chunks = Vec::from_iter(self.chunks(lane))
            .into_par_iter()
            .map(|(stream, chunk)| {
                let mut kept = Vec::new();
                stream
                    .parse(lane, chunk, |item, _| kept.push(keep(item)))
                    .map(|()| kept)
            });
        let chunks: Vec<_> = chunks.collect::<Result<_, _>>()?;
        let mut all = Vec::with_capacity(chunks.iter().map(Vec::len).sum());
        chunks.into_iter().for_each(|kept| all.extend(kept));
        Ok(all)
    }

    fn chunks(&self, lane: Lane) -> impl Iterator<Item = (&Stream, (u64, usize))> {
        self.streams.iter().flat_map(move |stream| {
            let chunks = stream.chunks.get(&lane).into_iter().flatten();
            chunks.map(move |&chunk| (stream, chunk))
        })
    }
}

impl Stream {
    fn parse<T: DeserializeOwned>(
        &self,
        lane: Lane,
        (offset, len): (u64, usize),
        take: impl FnMut(Item<T>, &[u8]),
    ) -> Result<(), Unreadable> {
        let (path, mut chunk) = (&self.path, vec![0; CHUNK_HEADER_BYTES + len]);
        self.file
            .read_exact_at(&mut chunk, offset)
            .map_err(unreadable(path))?;
        let (header, bytes) = chunk.split_at(CHUNK_HEADER_BYTES);
        if header != stream::chunk_header(lane, bytes) {
            return Err(damaged(
                path,
                format!("the chunk at byte {offset} fails its checksum"),
            ));
        }
        stream::parse_items(bytes, take).map_err(|error| damaged(path, error))
    }

    fn index(path: PathBuf) -> Result<Self, Unreadable> {
        let file = File::open(&path).map_err(unreadable(&path))?;
        let read =
            |bytes: &mut [u8], offset| file.read_exact_at(bytes, offset).map_err(unreadable(&path));
        let (mut magic, mut version) = ([0; stream::MAGIC.len()], [0; 4]);
        read(&mut magic, 0)?;
        read(&mut version, magic.len() as u64)?;
        if magic != *stream::MAGIC {
            return Err(damaged(&path, "it is not a record's stream"));
        }
        if version != stream::VERSION.to_le_bytes() {
            return Err(Unreadable::Version {
                path,
                found: u32::from_le_bytes(version),
            });
        }

        let mut chunks: BTreeMap<Lane, Vec<_>> = BTreeMap::new();
        let mut offset = (magic.len() + version.len()) as u64;
        loop {
            let mut header = [0; CHUNK_HEADER_BYTES];
            read(&mut header, offset)?;
            if header == stream::chunk_header(Lane::END, &[]) {
                return Ok(Self { path, file, chunks });
            }
            let (lane, len) = stream::parse_chunk_header(header);
            if lane >= Lane::END {
                return Err(damaged(
                    &path,
                    format!("the chunk at byte {offset} is in no lane"),
                ));
            }
            chunks.entry(lane).or_default().push((offset, len));
            offset += (CHUNK_HEADER_BYTES + len) as u64;
        }
    }
}

fn read_notes(path: &Path) -> Result<Vec<Note>, Unreadable> {
    let text = fs::read_to_string(path).map_err(unreadable(path))?;
    let notes: Vec<Note> = match serde_json::Deserializer::from_str(&text)
        .into_iter()
        .collect()
    {
        Ok(notes) => notes,
        Err(error) if serde_json::Error::is_eof(&error) => Vec::new(),
        Err(error) => return Err(damaged(path, error)),
    };
    if notes.last() == Some(&Note::End) {
        Ok(notes)
    } else {
        Err(Unreadable::Truncated(path.to_owned()))
    }
}

fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> Unreadable {
    move |cause| match cause.kind() {
        io::ErrorKind::UnexpectedEof => Unreadable::Truncated(path.to_owned()),
        _ => Unreadable::Io {
            path: path.to_owned(),
            cause,
        },
    }
}

fn damaged(path: &Path, problem: impl ToString) -> Unreadable {
    Unreadable::Damaged {
        path: path.to_owned(),
        problem: problem.to_string(),
    }
}
