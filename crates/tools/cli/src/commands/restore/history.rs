//! Gives the new group its own copy of each part of the history, and says which parts no source has.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Context;
use api::WallTime;
use directory::Segment;
use indicatif::{ProgressBar, ProgressStyle};
use restore::Salvage;
use server::{Backup, state::State};
use storage::restore::Stores;
use wire::ShardId;

use super::{
    DISK_TASKS_AT_ONCE, Source, date, for_each, in_parallel,
    survey::{Base, Survey},
};
use crate::text;

/// How often a shard begins again from a later backup for the sake of tails that have gone. Each try is far shorter than the last.
const MAX_REPLANS: usize = 4;

/// Writes the objects of the group `to`. With none, it reads as much, and only finds out what would be lacking.
///
/// The old group may still be running, and delete objects and tails that its later backups do not need. A shard of
/// `survey` then goes on from such a backup, and from that one's tails.
pub(super) fn gather<'a>(
    survey: &mut Survey<'a>,
    from: &[Source],
    to: Option<u64>,
) -> anyhow::Result<BTreeMap<ShardId, Salvage>> {
    let manifests = survey.backups().filter_map(Backup::manifest);
    let style = ProgressStyle::with_template("{msg} {bytes} of {total_bytes}, {eta} to go")?;
    let bar = ProgressBar::new(manifests.map(|it| it.archived_bytes()).sum()).with_style(style);
    bar.set_message(to.map_or("reading", |_| "copying"));
    let stores_of = |shard: ShardId| stores_with(survey.shards[&shard].store, from);
    let copy = |shard, base: &Base| {
        let (stores, progress) = (stores_of(shard), |bytes| bar.inc(bytes));
        // A store that was given as --to has nothing of the old group's to copy.
        if let Some(to) = to.filter(|_| from.iter().any(|it| it.url == base.store.url)) {
            return Ok(storage::restore::salvage(
                stores.own,
                base.backup.clone(),
                to,
                progress,
            )?);
        } else if let Some(to) = to {
            storage::restore::note_copy(stores.own, &base.backup, to)?;
        }
        let mut salvage = foresee(base);
        stores.assess(&mut salvage, progress)?;
        Ok(salvage)
    };
    let refill = |shard, mut salvage: Salvage| {
        let (stores, mut replanned) = (stores_of(shard), None::<(Base<'a>, Backup)>);
        let progress = |bytes| (bar.inc_length(bytes), bar.inc(bytes)).0;
        for replans in 0.. {
            let base = (replanned.as_ref()).map_or(&survey.shards[&shard], |it| &it.0);
            let later = if salvage.backup.tag != base.backup.tag {
                Some(salvage.backup.clone())
            } else if let Some(refill) = &base.refill {
                let disks = &survey.disks;
                storage::restore::refill((&stores, to), &mut salvage, refill, disks, progress)?;
                let may_follow = base.backup.tag.is_some() && disks.is_empty() && to.is_some();
                match may_follow && replans < MAX_REPLANS && holes(base, &salvage).is_some() {
                    true => storage::backups::read(stores.own, base.backup.group.id, shard)?
                        .filter(|it| it.rank > base.backup.rank),
                    false => None,
                }
            } else {
                None
            };
            let Some((later, to)) = later.zip(to) else {
                break;
            };
            let base = survey.plan_again(base, later.clone(), from)?;
            let (earlier, backup) = (Some(&salvage), base.backup.clone());
            salvage = storage::restore::salvage_after(earlier, stores.own, backup, to, drop)?;
            replanned = Some((base, later));
        }
        if let Some(to) = to {
            salvage.damaged = storage::restore::read_back(stores.own, to, &salvage)?;
            stores.make_good(&mut salvage, to)?;
        }
        Ok((salvage, replanned))
    };
    let shards = survey.shards.iter().map(|(&shard, it)| (shard, it));
    let salvage =
        for_each(shards.collect(), copy).and_then(|it| in_parallel(DISK_TASKS_AT_ONCE, it, refill));
    bar.finish_and_clear();
    let gathered = salvage.context(match to {
        Some(_) => "cannot copy the history; run this again to go on from there",
        None => "cannot read the history",
    })?;
    // One of them may know of a cure that ends another's key.
    let later = || gathered.values().filter_map(|it| Some(&it.1.as_ref()?.1));
    survey.tags.check(later())?;
    survey.tags.check_none_has_ended(later())?;
    let take_its_base = |(shard, (salvage, replanned)): (_, (_, Option<(_, _)>))| {
        survey.shards.extend(replanned.map(|it| (shard, it.0)));
        (shard, salvage)
    };
    Ok(gathered.into_iter().map(take_its_base).collect())
}

/// The dates of the segments that a shard would be without, though it has later ones.
fn holes(base: &Base, salvage: &Salvage) -> Option<Range<WallTime>> {
    let refill = base.refill.as_ref()?;
    let made = refill.wanted.iter().zip(&salvage.refilled);
    let lost = made.filter(|((listed, positions), made)| {
        positions.start < refill.expected_until && !listed.lost.contains(made.lost)
    });
    let positions = lost
        .map(|it| it.0.1.clone())
        .reduce(|all, it| all.start..it.end)?;
    let calendar = State::at(&base.backup.checkpoint).calendar;
    Some(calendar.dates_of(positions))
}

pub(super) fn stores_with<'a>(own: &'a Source, from: &'a [Source]) -> Stores<'a> {
    let others = from.iter().filter(|it| it.url != own.url);
    Stores {
        own: &own.store,
        others: others.map(|it| &it.store).collect(),
    }
}

/// As it will be if the store has every object, and the disks every piece.
pub(super) fn foresee(base: &Base) -> Salvage {
    let wanted = base.refill.iter().flat_map(|it| &it.wanted);
    let archived = Some(Default::default());
    Salvage {
        backup: base.backup.clone(),
        copies: Vec::new(),
        missing: Vec::new(),
        damaged: Vec::new(),
        lacks: Vec::new(),
        refilled: wanted.map(|(it, _)| Segment { archived, ..*it }).collect(),
    }
}

/// One paragraph for each kind of loss.
pub(super) fn what_is_lacking(
    survey: &Survey,
    salvage: &BTreeMap<ShardId, Salvage>,
) -> Vec<String> {
    let mut losses = Vec::new();
    let damaged = Vec::from_iter(salvage.iter().flat_map(|(shard, it)| {
        (it.damaged.iter()).map(move |object| format!("shard-{shard}/{object}"))
    }));
    if !damaged.is_empty() {
        losses.push(format!(
            "These objects are garbled in the store, and no disk that was given can mend them: {}. They would be kept as \
             they are, and a query that needs a damaged page would fail. Put sound ones back, or give more disks, if you can.",
            text::list(&damaged)
        ));
    }
    let missing = salvage.values().map(|it| it.missing.len()).sum::<usize>();
    if missing > 0 {
        losses.push(format!(
            "The store lacks {} that the backups name, or has them cut short. Their reports would be lost too.",
            text::count(missing, "object")
        ));
    }
    let lacks_some = |(id, base): &(&ShardId, &Base)| {
        base.refill.is_some() && !salvage[id].lacks.is_empty()
            || holes(base, &salvage[id]).is_some()
    };
    let lacking = Vec::from_iter(survey.shards.iter().filter(lacks_some).map(|it| it.0));
    if !lacking.is_empty() && survey.disks.is_empty() {
        let all = survey
            .shards
            .iter()
            .filter_map(|(id, base)| holes(base, &salvage[id]));
        let dates = all.reduce(|all, it| all.start.min(it.start)..all.end.max(it.end));
        let dates = dates.map_or(String::new(), |it| {
            format!(
                " Those are from between {} and {}.",
                date(it.start),
                date(WallTime(it.end.0.next_multiple_of(1000)))
            )
        });
        losses.push(format!(
            "The store lacks objects of shards {}, or has them garbled, and its other uploads have only some of their \
             reports. The rest would be lost too.{dates}",
            text::list(&lacking)
        ));
    } else if !lacking.is_empty() {
        losses.push(format!(
            "The disks lack some of the earlier reports of shards {}, which would be lost too. Any three disks of a shard's \
             five have all that it had not archived, so give more if you can, and put back any objects that the store has lost.",
            text::list(&lacking)
        ));
    }
    losses
}
