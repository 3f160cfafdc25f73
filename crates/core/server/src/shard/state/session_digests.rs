//! Tells which sessions have changed since some snapshot, in 16 bytes for each, and without keeping that snapshot.

use wire::SessionId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    SessionSnapshot,
    session_snapshot::{Row, id_in},
};

pub struct SessionDigests {
    /// Unknown to vehicles, which could otherwise look for reports that leave a digest as it was.
    seed: u64,
    /// In order of id. The lowest bit says whether it has a name.
    digests: Vec<(SessionId, u64)>,
}

fn digest(row: &Row, name: Option<&str>, seed: u64) -> u64 {
    let of_name = xxh3_64_with_seed(name.unwrap_or_default().as_bytes(), seed);
    xxh3_64_with_seed(row, of_name) << 1 | u64::from(name.is_some())
}

fn named_rows(sessions: &SessionSnapshot) -> impl Iterator<Item = (&Row, Option<&str>)> {
    let mut names = sessions.names().peekable();
    let with_name = move |row| (row, names.next_if(|it| it.0 == id_in(row)).map(|it| it.1));
    sessions.rows().map(with_name)
}

impl SessionDigests {
    pub fn of(base: &SessionSnapshot, seed: u64) -> Self {
        let mut digests = Vec::with_capacity(base.len());
        digests.extend(named_rows(base).map(|(row, name)| (id_in(row), digest(row, name, seed))));
        Self { seed, digests }
    }

    /// The sessions that are new or differ. `None` if [`SessionSnapshot::with_changes`] could not make `later` from those,
    /// since it lacks a session or a name that the base had, or has a name with no session.
    pub fn changes_in(&self, later: &SessionSnapshot) -> Option<SessionSnapshot> {
        let mut earlier = self.digests.iter().peekable();
        let (mut rows, mut names, mut named) = (Vec::new(), Vec::new(), 0);
        for (row, name) in named_rows(later) {
            let (id, now) = (id_in(row), digest(row, name, self.seed));
            let then = earlier.next_if(|it| it.0 == id).map(|it| it.1);
            if then.is_some_and(|it| it & 1 > now & 1) {
                return None;
            } else if then != Some(now) {
                rows.push(*row);
                names.extend(name.map(|it| (id, it)));
            }
            named += usize::from(name.is_some());
        }
        (earlier.next().is_none() && named == later.names().count())
            .then(|| SessionSnapshot::from_rows(rows.into_iter(), names.into_iter().collect()))
    }
}

impl SessionSnapshot {
    /// Undoes [`SessionDigests::changes_in`].
    #[must_use]
    pub fn with_changes(&self, changes: &Self) -> Self {
        let rows = super::layers::merged(changes.rows(), self.rows(), |it| id_in(it));
        Self::from_rows(rows.copied(), changes.names().chain(self.names()).collect())
    }
}

#[cfg(test)]
mod tests {
    use wire::Prefix;

    use super::{
        super::{session::Session, session_snapshot},
        *,
    };

    /// Each has a vehicle's name, a count, and whether it is registered under that name.
    fn snapshot(sessions: &[(&'static str, u64, bool)]) -> SessionSnapshot {
        let id = |name| SessionId::of_name(Prefix(1), name);
        let mut rows = Vec::from_iter(sessions.iter().map(|it| {
            let mut row = [0; _];
            session_snapshot::encode(id(it.0), &Session::default(), it.1, &mut row);
            row
        }));
        rows.sort_by_key(id_in);
        let names = sessions.iter().filter(|it| it.2).map(|it| (id(it.0), it.0));
        SessionSnapshot::from_rows(rows.into_iter(), names.collect())
    }

    #[test]
    fn the_changes_are_only_what_differs_and_give_the_very_bytes_of_the_later_snapshot() {
        let base = snapshot(&[
            ("a", 1, true),
            ("b", 1, false),
            ("c", 1, true),
            ("d", 1, false),
        ]);
        let (a, d) = (("a", 1, true), ("d", 1, false));
        let later = snapshot(&[a, ("b", 1, true), ("c", 2, true), d, ("e", 0, true)]);
        let digests = SessionDigests::of(&base, 7);

        let changes = digests.changes_in(&later).unwrap();

        assert_eq!(changes.len(), 3);
        let bytes = |it| postcard::to_stdvec(it).unwrap();
        assert_eq!(bytes(&base.with_changes(&changes)), bytes(&later));
        let (b, c) = (("b", 1, false), ("c", 1, true));
        for lacking in [&[a, b, c][..], &[b, c, d], &[a, b, ("c", 1, false), d]] {
            assert!(digests.changes_in(&snapshot(lacking)).is_none());
        }
    }
}
