//! `enroll --skip-existing`: finds the rows of a file that are vehicles already.
//!
//! A row is passed over only on sight of its name. One that is in doubt is enrolled as usual, and so meets every check.

use std::{collections::HashSet, path::PathBuf};

use api::{Refusal, Registration, vehicles::VehiclesQuery};
use authority::Applicant;
use wire::{Prefix, PublicKey, SessionId};

use super::register::check_names_are_free;
use crate::{
    group::Group,
    text::{self, count},
    vehicle_list::{at_once, sessions_in_ledger},
};

/// The look-ups of this many rows take about as long as the list of two million vehicles. See journal/a-newcomer-and-a-vans-life.md.
const WORTH_A_LIST: usize = 5000;

/// Where earlier enrolments are on record.
pub struct Records {
    pub ledger: PathBuf,
    /// It knows those of other folders. `None` if it does not answer.
    pub group: Option<Group>,
}

impl Records {
    /// Leaves only the new rows, and returns how many others there were. The caller holds the ledger's lock.
    pub fn keep_the_new(&self, rows: &mut Vec<Applicant>) -> anyhow::Result<usize> {
        let all = rows.len();
        let ours = sessions_in_ledger(&self.ledger, rows.iter().map(|it| &it.name))?;
        let known = Vec::from_iter(rows.extract_if(.., |it| ours.contains_key(it.name.as_str())));
        self.warn_of_new_keys(&known)?;
        if let Some(mut group) = self.group.clone() {
            match registered_among(&mut group, rows) {
                Ok(theirs) => rows.retain(|it| !theirs.contains(it.name.as_str())),
                Err(error) => eprintln!(
                    "note: only the vehicles that were enrolled from this folder are passed over: {error:#}"
                ),
            }
        }
        Ok(all - rows.len())
    }

    /// Whoever fitted a new tracker, and wrote its key in the old row, would think that it had been enrolled.
    fn warn_of_new_keys(&self, known: &[Applicant]) -> anyhow::Result<()> {
        if known.iter().all(|it| it.public_key.is_none()) {
            return Ok(());
        }
        let keys = authority::read_every_key(&self.ledger)?;
        let keys = HashSet::<_>::from_iter(keys.iter().map(|it| (&*it.name, it.public_key.0)));
        let is_new = |it: &&Applicant| {
            (it.public_key).is_some_and(|key| !keys.contains(&(it.name.as_str(), key.0)))
        };
        let names = Vec::from_iter(known.iter().filter(is_new).map(|it| &it.name));
        if !names.is_empty() {
            eprintln!(
                "warning: the file has a new key or gateway for {}, which only `wrenfield enroll NAME --replace` \
                 would change: {}",
                count(names.len(), "enrolled vehicle"),
                text::list(&names)
            );
        }
        Ok(())
    }
}

/// One call clears a thousand new names. Only where it finds one that is taken is each looked up, or the fleet listed.
fn registered_among(group: &mut Group, rows: &[Applicant]) -> anyhow::Result<HashSet<String>> {
    let (mut taken, mut may_list) = (HashSet::new(), rows.len() > WORTH_A_LIST);
    for some in rows.chunks(Registration::MAX_IN_A_CALL) {
        let names = std::collections::BTreeSet::from_iter(some.iter().map(|it| it.name.as_str()));
        // The check covers every prefix, and looks at no key.
        let probe = |name: &&str| Registration {
            name: name.to_string(),
            session: SessionId::of_name(Prefix(0), name),
            public_key: PublicKey([9; 32]),
        };
        match check_names_are_free(group, &Vec::from_iter(names.iter().map(probe))) {
            Ok(()) => continue,
            Err(error) if error.is::<Refusal>() => {}
            Err(error) => return Err(error),
        }
        // An enroller may not, and the list fails if any shard is lost.
        if std::mem::take(&mut may_list)
            && let Ok(listed) = listed_among(group, rows)
        {
            return Ok(listed);
        }
        let found = at_once(group, some, |group, it| {
            let is_taken = group.ask(|server| server.is_registered(&it.name))?;
            Ok(is_taken.then(|| it.name.to_string()))
        })?;
        taken.extend(found.into_iter().flatten());
    }
    Ok(taken)
}

fn listed_among(group: &mut Group, rows: &[Applicant]) -> anyhow::Result<HashSet<String>> {
    let wanted = HashSet::<_>::from_iter(rows.iter().map(|it| &it.name));
    let (mut listed, mut cursors) = (HashSet::new(), vec![None]);
    while let Some(cursor) = cursors.pop() {
        let query = VehiclesQuery {
            cursor,
            ..Default::default()
        };
        let page = group.ask(|server| server.vehicles(query))?;
        cursors.extend(page.next.into_iter().map(Some));
        let names = page.vehicles.iter().filter_map(|it| it.name.as_ref());
        listed.extend((names.filter(|it| wanted.contains(it))).map(ToString::to_string));
    }
    Ok(listed)
}
