//! Makes a lost part again out of the [tails](crate::tails) that have its reports, as a restore does.

use std::sync::Arc;

use archive::Error;
use directory::{Lack, PieceId};
use restore::{Holding, Place, Refill};
use segments::{Folder, NewFile, Part, Report, Source, Writer};
use server::{TailName, TailSalvage, salvageable_from_tails, state::State};
use wire::ShardId;

use super::{Connection, upload::Failed};
use crate::{restore::each_report_once, shared::Shared, tails};

/// A quiet shard's segment may take a thousand small tails, and a busy one's a gigabyte. So only large ones go to disk.
const MAX_BYTES_IN_MEMORY: usize = 256 << 10;

/// Lists the shard's tails.
pub(super) fn find(
    shared: &Shared,
    connection: &Connection,
    (shard, state): (ShardId, &State),
) -> Result<Vec<TailSalvage>, Error> {
    let cure = shared.directory().map(|it| it.cure()).unwrap_or_default();
    let listed = connection.call(|store| tails::list(store, connection.group, shard))?;
    Ok(salvageable_from_tails(state, listed, cure))
}

/// Writes the reports that `belong` to the lost part `id`, and says what it then lacks. `None` if the tails that are as
/// their vouchers say leave a gap, or if they end early and it `needs_all`.
pub(super) fn write(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    (state, id): (&State, PieceId),
    belong: impl Fn(&Report<&[u8]>) -> bool,
    needs_all: bool,
) -> Result<Option<(NewFile, Vec<Lack>)>, Failed> {
    let (shard, unavailable) = (folder.shard(), segments::Error::Unavailable(id));
    let roots = Arc::new(shared.directory().ok_or(unavailable)?.roots().clone());
    let mut found = find(shared, connection, (shard, state))?.into_iter();
    let is_wanted =
        |it: &TailSalvage| it.segment.flushes() == id.segment.flushes() && it.part == id.piece;
    let Some(salvage) = found.find(is_wanted).filter(|it| it.is_whole || !needs_all) else {
        return Ok(None);
    };
    let holding = |name: TailName| Holding {
        positions: name.positions(),
        place: Place::Tail {
            name,
            roots: roots.clone(),
        },
    };
    let refill = Refill::of_holdings(salvage.tails.into_iter().map(holding).collect());
    let (in_tails, mut copies) = (tails::id_of(id.piece), Vec::new());
    let open = |holding: &Holding| -> Result<_, Failed> {
        let Place::Tail { name, roots } = &holding.place else {
            unreachable!("it has only tails")
        };
        let group = (connection.group, &**roots);
        let read = |store: &_| tails::read_part(store, group, (shard, *name), id.piece);
        let Some(bytes) = connection.call(read)? else {
            tracing::warn!("nothing can be salvaged from the damaged tail {name} of shard {shard}");
            return Ok(None);
        };
        shared.archive.throttle.spend(bytes.len() as u64);
        let room = 2 * bytes.len() as u64;
        let source: Source<'static> = if !shared.data_dir.has_room_for(room) {
            return Err(segments::Error::NoRoom(room).into());
        } else if bytes.len() <= MAX_BYTES_IN_MEMORY {
            Box::new(bytes)
        } else {
            let mut copy = NewFile::create(folder.path()).map_err(segments::Error::from)?;
            copy.append(&bytes).map_err(segments::Error::from)?;
            let source = copy.source(in_tails)?;
            copies.push(copy);
            source
        };
        Ok(Some(Part::open(source, shard, in_tails)?))
    };
    let Some(inputs) = refill.cover(&salvage.positions, open)? else {
        return Ok(None);
    };
    let belong = |it: &Report<&[u8]>| it.position_ms < salvage.positions.end.0 && belong(it);
    let lack = (!salvage.is_whole).then(|| Lack::of_the_end_of(id.piece, shard));
    let file = merge(shared, folder, &inputs, id, belong)?;
    Ok(Some((file, Vec::from_iter(lack))))
}

fn merge(
    shared: &Shared,
    folder: &Folder,
    inputs: &[Part<'_>],
    id: PieceId,
    belong: impl Fn(&Report<&[u8]>) -> bool,
) -> Result<NewFile, segments::Error> {
    let mut writer = (shared.data_dir).tuned(Writer::create_for(folder.path(), inputs)?);
    each_report_once(inputs, belong, |report| {
        if shared.is_stopped() {
            return Err(segments::Error::Stopped);
        } else if let written @ 1.. = writer.push(report)? {
            shared.archive.throttle.spend(written);
        }
        Ok(())
    })?;
    Ok(writer.finish_file(folder.shard(), id)?.0)
}
