//! Puts in force the listed endings that no shard takes: those from before an earlier unsafe recovery, whose numbers have
//! been given out again, and those of a shard that is given up. See journal/bug-3146-a-late-list-is-not-applied.md.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use anyhow::{Context, bail, ensure};
use api::{Client, Ending, Erased, KeyRecord, Refusal, ReportsQuery, WallTime};
use directory::{Erasure, GroupVersion, LogId};
use keys::GroupTime;
use wire::SessionId;

use crate::{
    group::Group,
    text,
    unconfirmed::{REPEAT, Unconfirmed},
};

/// Fewer vehicles take a second or two.
const WORTH_MENTIONING: usize = 1000;

/// For a group that had had `recovery` unsafe recoveries. It fails, and names them, if it cannot tell what some should end.
pub fn repeat(group: &mut Group, endings: &[Ending], recovery: u8) -> anyhow::Result<()> {
    let layout = group.ask(Client::directory)?.layout;
    let mut by_session = BTreeMap::<_, Vec<_>>::new();
    for listed in endings {
        let shard = layout.shard_of(listed.key.session);
        let is_given_up = shard.map(|it| layout.has_given_up(LogId::Shard(it)));
        if let Some(is_given_up) = is_given_up.filter(|it| *it || listed.recovery < recovery) {
            let its = by_session.entry(listed.key.session).or_default();
            its.push((listed, is_given_up));
        }
    }
    if by_session.len() >= WORTH_MENTIONING {
        let vehicles = text::count(by_session.len(), "vehicle");
        eprintln!("checking that the listed endings of {vehicles} are still in force");
    }
    let (vehicles, steps) = (
        Vec::from_iter(by_session.into_values()),
        Mutex::new(BTreeSet::new()),
    );
    let some = (
        "some of the listed endings",
        "Once that is mended, run `wrenfield unsafe-recover --repeat-endings`",
    );
    let changes = Unconfirmed::of_each(group, &vehicles, some, |group, its, changes| {
        let more = repeat_those_of_a_vehicle(group, its.clone(), endings, changes)?;
        steps.lock().expect("no holder panics").extend(more);
        Ok(())
    })?;
    let steps = steps.into_inner().expect("no holder panics");
    changes.confirm(group, "each ending that was repeated", REPEAT)?;
    ensure!(
        steps.is_empty(),
        "the recovery is done, but some endings in the list are NOT in force, and nothing shows what came after them. \
         Repeat {}, which will also end what has come since",
        text::list(&steps)
    );
    Ok(())
}

/// Each of `its` comes with whether its shard has been given up. Returns the commands that are left to the operator.
fn repeat_those_of_a_vehicle(
    group: &mut Group,
    mut its: Vec<(&Ending, bool)>,
    endings: &[Ending],
    changes: &mut Unconfirmed,
) -> anyhow::Result<BTreeSet<String>> {
    let mut steps = BTreeSet::new();
    // The latest key first, or to revoke the one that it replaced would keep it out.
    its.sort_by_key(|it| Reverse(it.0.key.key_serial));
    for (listed, is_given_up) in its {
        let (key, session) = (&listed.key, listed.key.session);
        let now = group.ask(|server| server.ending_of(session))?;
        let name = (key.name.as_ref()).map_or_else(|| session.to_string(), |it| it.to_string());
        let is_served = !is_given_up && !now.key.revoked;
        let has = |it: &KeyRecord| {
            (now.key.session, now.key.key_serial, now.key.public_key)
                == (it.session, it.key_serial, it.public_key)
        };
        if is_served && now.key.key_serial < key.key_serial {
            // Otherwise its key may have been given since the recovery.
            let is_earlier = |it: &Ending| has(&it.key) && it.recovery <= listed.recovery;
            if now.key.key_serial == 0 || endings.iter().any(is_earlier) {
                let reinstate = |it: &Client| it.reinstate(std::slice::from_ref(key));
                group.finish(|server| changes.call(server, session, reinstate))?;
                println!("gave {name} its listed key again");
            } else {
                steps.insert(format!("`enroll {name} --replace`"));
            }
        } else if is_served && key.revoked && has(key) {
            changes.revoke(group, session)?;
            println!("revoked {name} again");
        } else if now.key.revoked && !key.revoked && now.key.key_serial < key.key_serial {
            eprintln!(
                "note: {name} stays revoked, since that may have come after its listed key; `enroll {name} --replace` \
                 gives it another"
            );
        }
        let asked_at = |it: &Ending| it.erased.map(|it| it.erasure.first_asked_at());
        let may_lack = asked_at(&now) < asked_at(listed)
            || (is_given_up || now.recovery != listed.recovery) && may_hide(&now, listed);
        if let Some(erased) = listed.erased.filter(|_| may_lack) {
            match erase(group, changes, (session, erased), is_given_up) {
                Ok(0) => {}
                Ok(count) => println!("erased {count} of the reports of {name} again"),
                Err(why) => {
                    eprintln!("the erasure of {name} could not be repeated: {why:#}");
                    steps.insert(format!("`erase {name}`"));
                }
            }
        }
    }
    Ok(steps)
}

/// Returns how many more reports it has erased.
fn erase(
    group: &mut Group,
    changes: &mut Unconfirmed,
    (session, Erased { erasure, date, .. }): (SessionId, Erased),
    is_given_up: bool,
) -> anyhow::Result<u64> {
    let summary = group.ask(|server| server.summary(session))?;
    let summary = summary.context("the group does not know it")?;
    let meant = summary.erased..summary.reports.min(erasure.below.max(erasure.asked.below));
    let below = match is_given_up || meant.is_empty() {
        true => meant.end,
        false => count_before_the_loss(group, session, meant, (date, erasure.first_asked_at()))?,
    };
    let has_a_date = erasure.mail_before > Erasure::NO_MAIL_ANEW;
    let mail_before = if has_a_date {
        erasure.mail_before
    } else {
        date
    };
    let until = erasure.asked.until;
    let may_say_so = below <= erasure.asked.below
        && group.ask(Client::directory)?.group_version >= GroupVersion::V5;
    let erase = api::Erase {
        below,
        all: false,
        commands_before_ms: until.or(Some(mail_before)),
        until_ms: until.filter(|_| may_say_so),
    };
    group.finish(|server| changes.call(server, session, |it| it.erase_as(session, &erase)))?;
    Ok(below.saturating_sub(summary.erased))
}

/// The first of `seqs` that was saved after the lost span which has `date`, or their end.
///
/// Dates mislead if the clocks have stepped, and group times if they were slow at a cold start. So both must agree.
fn count_before_the_loss(
    group: &mut Group,
    session: SessionId,
    mut seqs: std::ops::Range<u64>,
    (date, asked_at): (WallTime, GroupTime),
) -> anyhow::Result<u64> {
    let of_that_date = ReportsQuery {
        since_ms: Some(date),
        until_ms: Some(WallTime(date.0.saturating_add(1))),
        ..ReportsQuery::default()
    };
    let lost = group.ask(|server| match server.page(session, of_that_date) {
        Err(api::Error::Refused(Refusal::Lost { gap, .. })) => Ok(Some(gap)),
        page => page.map(|_| None),
    })?;
    let lost = lost.context("its date is in no lost span, so the clocks may have been wrong")?;
    while !seqs.is_empty() {
        let middle = seqs.start.midpoint(seqs.end);
        let mut date_if = |saved_by| {
            let query = ReportsQuery {
                from: Some(middle),
                limit: Some(1),
                saved_by,
                ..ReportsQuery::default()
            };
            let page = group.ask(|server| server.page(session, query));
            page.map(|it| it.reports.first().map(|it| it.received))
        };
        match date_if(Some(asked_at))? {
            Some(received) if received <= lost.from => seqs.start = middle + 1,
            None if date_if(None)?.is_none_or(|it| it >= lost.until) => seqs.end = middle,
            _ => bail!("a report's date does not fit the lost span, so the clocks have been wrong"),
        }
    }
    Ok(seqs.start)
}

/// A shard tells only of its latest erasure. One that came later, and was for only a part, says nothing of the rest.
fn may_hide(now: &Ending, listed: &Ending) -> bool {
    let Some((now, listed)) = now.erased.zip(listed.erased) else {
        return false;
    };
    let (later, listed) = (now.erasure, listed.erasure);
    let is_for_all = now.is_whole || later.asked.all_before > GroupTime(0);
    let takes_less = later.below.max(later.asked.below) < listed.below
        || later.mail_before.max(Erasure::NO_MAIL_ANEW) < listed.mail_before;
    later.first_asked_at() > listed.first_asked_at() && !is_for_all && takes_less
}
