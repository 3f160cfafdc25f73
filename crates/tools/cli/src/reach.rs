//! The vehicles that a limited reader's cursors were moved for. They have passed over all others' reports in the same
//! shards, so they cannot serve a vehicle that the reader is given later.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, iter,
};

use api::Scope;
use wire::{Prefix, SessionId};

const WORD: &str = "vehicles";

/// Saved beside the cursors, like `vehicles 0002970b1897af0a 0003e1f00c5d2b47@120`. A number after a session is its
/// first report that was within reach.
#[derive(Clone, Debug, PartialEq)]
pub struct Reach(BTreeMap<SessionId, u64>);

impl Reach {
    /// For a run that reads `prefixes` with `scope`. `None` if it passes over no vehicle.
    pub fn of(
        scope: &Scope,
        prefixes: impl Iterator<Item = Prefix>,
        earlier: &[Self],
    ) -> Option<Self> {
        scope.limits().vehicles?;
        let mut all = BTreeMap::new();
        for prefix in prefixes {
            all.extend(sessions_under(prefix, scope).map(|it| (it, scope.first_report(it))));
            // Its cursors do not move in this run, so they keep their meaning.
            if sessions_under(prefix, scope).next().is_none() {
                all.extend(
                    earlier
                        .iter()
                        .flat_map(|it| &it.0)
                        .filter(|it| it.0.prefix() == prefix),
                );
            }
        }
        (!all.is_empty()).then_some(Self(all))
    }

    /// `None` if the line is of another kind.
    pub fn parse(line: &str) -> Option<anyhow::Result<Self>> {
        let sessions = line.strip_prefix(WORD)?.split_whitespace();
        let parse = |word: &str| {
            let (session, first) = word.split_once('@').unwrap_or((word, "0"));
            anyhow::Ok((session.parse::<SessionId>()?, first.parse::<u64>()?))
        };
        Some(sessions.map(parse).collect::<Result<_, _>>().map(Self))
    }

    /// `None` if it has no vehicle there.
    pub fn under(&self, prefixes: &BTreeSet<Prefix>) -> Option<Self> {
        let mut sessions = self.0.clone();
        sessions.retain(|it, _| prefixes.contains(&it.prefix()));
        (!sessions.is_empty()).then_some(Self(sessions))
    }

    /// Whether `scope` reaches a vehicle whose reports the cursors have passed over.
    pub fn is_widened_by(&self, scope: &Scope) -> bool {
        let prefixes = BTreeSet::from_iter(self.0.keys().map(|it| it.prefix()));
        let mut reached = prefixes
            .into_iter()
            .flat_map(|it| sessions_under(it, scope));
        reached.any(|it| (self.0.get(&it)).is_none_or(|first| scope.first_report(it) < *first))
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(WORD)?;
        self.0.iter().try_for_each(|(session, first)| match first {
            0 => write!(f, " {session}"),
            _ => write!(f, " {session}@{first}"),
        })
    }
}

/// Every possible one, if `scope` has no list of vehicles.
fn sessions_under(prefix: Prefix, scope: &Scope) -> impl Iterator<Item = SessionId> {
    let next = |it: &SessionId| scope.first_from(SessionId(it.0.checked_add(1)?));
    iter::successors(scope.first_from(SessionId::new(prefix, 0)), next)
        .take_while(move |it| it.prefix() == prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scope(sessions: &[(u16, u64)]) -> Scope {
        let sessions = sessions.iter().map(|it| SessionId::new(Prefix(it.0), it.1));
        Scope::new(Default::default(), Some(sessions.collect()))
    }

    #[test]
    fn only_a_new_vehicle_in_a_shard_that_has_been_read_widens_a_reach() {
        let prefixes = || (0..3).map(Prefix);
        let first = Reach::of(&scope(&[(0, 1), (0, 2), (1, 1)]), prefixes(), &[]);
        let narrowed = Reach::of(&scope(&[(0, 1)]), prefixes(), first.as_slice()).unwrap();
        let saved = Reach::parse(&narrowed.to_string()).unwrap().unwrap();
        let is_widened =
            [(0, 1), (0, 2), (1, 1), (1, 2), (2, 1)].map(|it| saved.is_widened_by(&scope(&[it])));
        assert_eq!(is_widened, [false, true, false, true, false]);
        assert!(saved.is_widened_by(&Scope::default()));
    }
}
