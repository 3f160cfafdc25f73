//! Finds out whether the store really gives an object. One that lists it may still refuse to.

use std::sync::Arc;

use bytes::Bytes;
use directory::{ObjectFault, PieceId};
use segments::{Error, Part, ReadAt};
use server::{Done, Sample};

use super::{Connection, Work, connect, spawn};
use crate::shared::Shared;

pub fn sample(
    shared: &Arc<Shared>,
    Sample {
        shard,
        object,
        bytes,
    }: Sample,
) {
    spawn(shared, Work::Sample(shard), move |shared| {
        let id = object.id;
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
