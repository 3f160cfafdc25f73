//! Finds out whether the store really gives an object. One that lists it may still refuse to.

use std::sync::Arc;

use bytes::Bytes;
use directory::{Object, ObjectFault, PieceId};
use segments::{Error, Part, ReadAt};
use server::{Done, Sample};
use wire::ShardId;

use super::{Connection, Work, connect, spawn};
use crate::{lock, shared::Shared};

pub fn sample(
    shared: &Arc<Shared>,
    Sample {
        shard,
        object,
        bytes,
    }: Sample,
) {
    spawn(shared, Work::Sample(shard), move |shared| {
        let (id, refused) = (object.id, still_refused(shared, shard));
        if let Some(other) = refused.filter(|it| *it != object) {
            let (object, fault) = (other, Some(ObjectFault::Refused));
            shared.done(Done::Sampled {
                shard,
                object,
                fault,
            });
        }
        let read = connect(shared, None)
            .map_err(|_| Error::Unavailable(id))
            .and_then(|connection| {
                let path = object.path(connection.group, shard);
                Ok(Part::open(
                    Box::new(Uncached {
                        connection,
                        path,
                        id,
                        bytes,
                    }),
                    shard,
                    id,
                )?
                .description())
            });
        let fault = match read {
            Ok(_) if refused == Some(object) => Some(ObjectFault::Refused),
            Ok(description) if description.fingerprint == object.fingerprint => None,
            Ok(_) | Err(Error::Damaged { .. }) => Some(ObjectFault::Damaged),
            Err(_) => Some(ObjectFault::Refused),
        };
        shared.done(Done::Sampled {
            shard,
            object,
            fault,
        });
    });
}

/// A sample is small, and a store may give that and still fail a query. So what one has failed to get is tried again.
fn still_refused(shared: &Shared, shard: ShardId) -> Option<Object> {
    let connection = connect(shared, None).ok()?;
    let (object, range) = lock(&connection.refused).remove(&shard)?;
    shared.manifest(shard)?.checksum_of(object)?;
    let path = object.path(connection.group, shard);
    let read = connection.read_object(&path, object.id, range.clone());
    matches!(connection.store.block_on(read), Err(Error::Unavailable(_))).then(|| {
        lock(&connection.refused).insert(shard, (object, range));
        object
    })
}

struct Uncached {
    connection: Arc<Connection>,
    path: String,
    id: PieceId,
    bytes: u64,
}

impl ReadAt for Uncached {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let read = self
            .connection
            .read_object(&self.path, self.id, offset..offset + len as u64);
        self.connection.store.block_on(read)
    }
}
