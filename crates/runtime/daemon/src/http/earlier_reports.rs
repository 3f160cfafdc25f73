//! Keeps from a reader the reports that came before its [first](Scope::first_report) of each vehicle.
//!
//! They are treated as if they had expired, which every read already allows for.
//!
//! All of them were received before the credential's date. But an unsafe recovery or a restore gives the numbers of lost
//! reports to new ones. A read that would withhold one of those is refused, or its reader would never know that it lacks them.

use api::{Holder, Missing, Scope, Start, WallTime};
use directory::Directory;
use server::{Answer, ListedVehicle, Query, Refusal, Request};
use wire::SessionId;

use super::failure::Unavailable;

/// The date from which no report may be withheld, if the numbers in the holder's scope may have been given out again.
pub fn date_in_doubt(holder: &Holder, directory: &Directory) -> Option<WallTime> {
    // A restore founds another group, which takes over the old one's keys. Release 0.1.0 restored a group in place.
    let is_restored = holder.group != directory.group || directory.restoration().is_some();
    let is_recovered = directory.layout.unsafe_recoveries.count > 0;
    (holder.scope.limits().since).filter(|_| is_restored || is_recovered)
}

/// Call it before a page of the feed or of the list is narrowed.
pub fn check_page(
    holder: &Holder,
    answer: &Answer,
    directory: &Directory,
) -> Result<(), Unavailable> {
    let Some(date) = date_in_doubt(holder, directory) else {
        return Ok(());
    };
    let is_renumbered =
        |session, seq, received| received >= date && seq < holder.scope.first_report(session);
    let renumbered = match answer {
        Answer::Feed(page) => (page.reports.iter())
            .find(|it| is_renumbered(it.session, it.seq, it.received))
            .map(|it| it.session),
        Answer::Vehicles(page) => (page.vehicles.iter())
            .find(|it| {
                numbers_and_dates(it)
                    .any(|(seq, received)| is_renumbered(it.session, seq, received))
            })
            .map(|it| it.session),
        _ => None,
    };
    renumbered.map_or(Ok(()), |it| Err(Unavailable::Renumbered(it)))
}

/// Of a listed vehicle's latest and newest reports, where both number and date are known.
fn numbers_and_dates(vehicle: &ListedVehicle) -> impl Iterator<Item = (u64, WallTime)> {
    let [latest, newest] = [&vehicle.latest, &vehicle.newest].map(|it| it.as_ref()?.as_ref().ok());
    let newest = latest.map(|it| it.making.places_back()).zip(newest);
    let reports = latest.map(|it| (0, it)).into_iter().chain(newest);
    reports.map(|(places_back, it)| (number_of(vehicle.summary.reports, places_back), it.received))
}

fn number_of(reports: u64, places_back: u32) -> u64 {
    reports.saturating_sub(1 + u64::from(places_back))
}

/// Stands in for [`Query::Reports`] where the caller begins at report `first`, so that no page is empty or short for what has
/// been left out. `ask_the_loop` makes a call as it is.
pub async fn read<F: Future<Output = Result<Result<Answer, Refusal>, Unavailable>>>(
    (session, first): (SessionId, u64),
    date_in_doubt: Option<WallTime>,
    start: Start,
    limit: u32,
    ask_the_loop: impl Fn(Request) -> F,
) -> Result<Result<Answer, Refusal>, Unavailable> {
    let ask = |start, limit| {
        ask_the_loop(Request::Query(Query::Reports {
            session,
            start,
            limit,
        }))
    };
    let end = match start {
        Start::From(from) if from >= first => return ask(start, limit).await,
        Start::From(_) => u64::MAX,
        Start::Last(last) => {
            // A page of them all could lie among reports that are lost, or in the archive, and are not the caller's.
            let end = match ask(Start::From(u64::MAX), 1).await? {
                Ok(Answer::Reports(page)) => page.end,
                other => return Ok(other),
            };
            // The end only moves on.
            if end.saturating_sub(last) >= first {
                return Ok(ask(start, limit)
                    .await?
                    .map(|it| from_on(it, first, u64::MAX)));
            }
            end
        }
    };
    let mut answer = ask(Start::From(first), limit).await?;
    if let Ok(Answer::Reports(page)) = &mut answer {
        page.kept_from = page
            .kept_from
            .or(Some(first.min(page.end)).filter(|it| *it > 0));
        if let (Some(date), Some(last)) = (date_in_doubt, first.min(page.end).checked_sub(1)) {
            let is_later = |it: &server::Report| it.seq == last && it.received >= date;
            match ask(Start::From(last), 1).await? {
                Ok(Answer::Reports(withheld)) if withheld.reports.iter().any(is_later) => {
                    return Err(Unavailable::Renumbered(session));
                }
                Err(refusal) if refusal.is_transient() => return Ok(Err(refusal)),
                _ => {}
            }
        }
    }
    Ok(answer.map(|it| from_on(it, first, end)))
}

fn from_on(mut answer: Answer, first: u64, end: u64) -> Answer {
    if let Answer::Reports(page) = &mut answer {
        page.end = page.end.min(end);
        page.reports.retain(|it| (first..end).contains(&it.seq));
    }
    answer
}

/// Of a vehicle in the list. No other report is given in the place of one that is withheld.
pub fn withhold(scope: &Scope, vehicle: &mut ListedVehicle) {
    let first = scope.first_report(vehicle.session);
    // Only the latest says how far back the newest is.
    let latest = vehicle.latest.as_ref().and_then(|it| it.as_ref().ok());
    let places_back = latest.map_or(u32::MAX, |it| it.making.places_back());
    for (report, places_back) in [(&mut vehicle.latest, 0), (&mut vehicle.newest, places_back)] {
        let seq = number_of(vehicle.summary.reports, places_back);
        if seq < first && matches!(report, Some(Ok(_))) {
            *report = Some(Err(Missing::Withheld));
        }
    }
}

#[cfg(test)]
mod tests {
    use api::WallTime;
    use server::LatestReport;

    use super::*;

    #[test]
    fn an_urgent_report_from_before_the_first_is_withheld_though_the_latest_is_given() {
        let report = |overtaken_by| LatestReport {
            received: WallTime(1),
            making: wire::Making {
                age_s: 0,
                overtaken_by,
            },
            payload: "here".into(),
        };
        let summary = r#"{"reports":10,"erased":0,"connected":true,"revoked":false,"supports":0}"#;
        // The latest is number 9, and the newest is number 6.
        let given_from = |first| {
            let mut vehicle = ListedVehicle {
                session: SessionId(7),
                summary: serde_json::from_str(summary).unwrap(),
                latest: Some(Ok(report(3))),
                newest: Some(Ok(report(0))),
            };
            let firsts = [(vehicle.session, first)].into();
            withhold(
                &Scope::since(Default::default(), WallTime(1), &firsts),
                &mut vehicle,
            );
            [vehicle.latest, vehicle.newest].map(|it| it != Some(Err(Missing::Withheld)))
        };

        assert_eq!(
            [6, 7, 9, 10].map(given_from),
            [[true, true], [true, false], [true, false], [false, false]]
        );
    }
}
