//! Looks inside the tails in the stores, as they were sent. It goes by their bytes, and believes no name or voucher.

use std::{convert::Infallible, ops::ControlFlow};

use bytes::Bytes;
use directory::Piece;
use memchr::memmem;
use segments::{FIRST_KEY, Part};
use server::ReportKey;
use wire::ShardId;

use crate::World;

/// Where one Parquet file ends and the next begins.
const SEAM: &[u8] = b"PAR1PAR1";

/// The shard of the tail whose parts are at `key`.
pub(crate) fn tail_named(key: &str) -> Option<ShardId> {
    let (shard, _) = key
        .strip_suffix(".tail")?
        .split_once("/tails/")?
        .1
        .split_once('/')?;
    shard.parse().ok().map(ShardId)
}

fn reports_in(shard: ShardId, bytes: &Bytes) -> Vec<ReportKey> {
    let seams = memmem::find_iter(bytes, SEAM).map(|it| it + SEAM.len() / 2);
    let (mut start, mut found) = (0, Vec::new());
    for end in seams.chain([bytes.len()]).filter(|it| *it > 0) {
        let open = |part| {
            let id = storage::tails::id_of(part);
            Part::open(Box::new(bytes.slice(start..end)), shard, id).ok()
        };
        let part = Piece::PARTS.into_iter().find_map(open);
        let read = segments::interleave(&[part.expect("it is a part")], FIRST_KEY, |it| {
            found.push((it.session, it.seq));
            Ok(ControlFlow::<Infallible>::Continue(()))
        });
        assert!(read.is_ok(), "a tail was sent damaged");
        start = end;
    }
    found
}

impl World {
    /// Each tail in the group's stores, with its reports.
    pub fn tails(&self) -> Vec<(String, Vec<ReportKey>)> {
        let all = self.archive_urls.iter().flat_map(|url| self.tails_at(url));
        let read = |(key, bytes): (String, Bytes)| {
            let reports = reports_in(tail_named(&key).expect("it is a tail"), &bytes);
            (key, reports)
        };
        all.map(read).collect()
    }
}
