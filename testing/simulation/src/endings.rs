//! Revocations and new keys amid a storm, and the check that each one which succeeded still stands.
//!
//! They are for parked vehicles and for readers that never call, so the fleet's reports are judged as they always are.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use directory::{Credential, Identity};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use server::{Answer, Query, Request};
use wire::{Fingerprint, SessionId};

use crate::World;

const CONFIRMED_WITHIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Endings {
    /// Its own, so that a seed draws the same faults with endings as without.
    rng: Option<ChaCha8Rng>,
    /// Of each session, as far as commands have succeeded: how many keys it has been given, and whether it is revoked.
    sessions: BTreeMap<SessionId, (u8, bool)>,
    readers: Vec<Identity>,
    /// For each that has succeeded, the question whether the store has it.
    unconfirmed: Vec<Request>,
}

impl Endings {
    /// A session is given at most one key and then revoked, so a repeat that arrives late must change nothing.
    pub fn on_done(&mut self, request: &Request) {
        if self.rng.is_none() {
            return;
        }
        self.unconfirmed.extend(match request {
            Request::ReplaceKey { session, .. } | Request::Revoke { session } => {
                Some(Request::ConfirmBackup(*session))
            }
            Request::Credentials(list) => Some(Request::ConfirmCredentials(list.clone())),
            _ => None,
        });
        match request {
            Request::ReplaceKey { session, .. } => self.sessions.entry(*session).or_default().0 = 1,
            Request::Revoke { session } => self.sessions.entry(*session).or_default().1 = true,
            Request::Credentials(list) => {
                let revoked = list
                    .iter()
                    .filter(|it| it.revoked)
                    .map(|it| it.holder.clone());
                self.readers
                    .extend(revoked.filter(|it| matches!(it, Identity::Reader(_))));
            }
            _ => {}
        }
    }
}

impl World {
    pub(crate) fn begin_endings(&mut self, seed: u64) {
        self.endings.rng = Some(ChaCha8Rng::seed_from_u64(seed ^ 1 << 61));
    }

    /// It does nothing before [`Self::begin_endings`].
    pub(crate) fn end_at_random(&mut self) {
        let Some(mut rng) = self.endings.rng.take() else {
            return;
        };
        let prefix = self.session_of(rng.random_range(0..4)).prefix();
        let session = SessionId::new(prefix, rng.random());
        let in_use = self.endings.sessions.iter().filter(|(_, it)| !it.1);
        let request = match rng.random_range(0..5) {
            0 => Request::Revoke { session },
            1 => Request::Revoke {
                session: in_use.choose(&mut rng).map_or(session, |it| *it.0),
            },
            2 | 3 => Request::ReplaceKey {
                session,
                public_key: Fingerprint(rng.random::<NonZeroU64>()),
            },
            _ => {
                let record = Credential {
                    holder: Identity::Reader(format!("reader-{}", rng.random::<u32>())),
                    serial: 0,
                    key: wire::RootKey::from_seed(&rng.random()).public(),
                    root: 0,
                    revoked: true,
                    limits: None,
                };
                Request::Credentials(vec![self.sign(record)].into())
            }
        };
        self.endings.rng = Some(rng);
        self.command(request);
    }

    /// Returns as soon as the API would have answered them all. From then on they must outlast every disk.
    pub(crate) fn end_some_for_good(&mut self) {
        self.endings.unconfirmed.clear();
        (0..8).for_each(|_| self.end_at_random());
        self.run_until_commands_are_done();
        for question in std::mem::take(&mut self.endings.unconfirmed) {
            let until = self.now() + CONFIRMED_WITHIN;
            while !matches!(self.answer_to(question.clone()), Ok(Answer::WaitingFor(waiting_for)) if waiting_for.is_empty())
            {
                assert!(self.now() < until, "{question:?} is never done");
                self.run_for(Duration::from_millis(100));
            }
        }
    }

    /// Call while the group is whole, and has no command under way. Returns how many there have been.
    pub(crate) fn check_endings(&mut self) -> usize {
        for (session, wanted) in self.endings.sessions.clone() {
            let by_admin = true;
            let seen = match self.read(Query::Summary { session, by_admin }) {
                Ok(Answer::Summary(it)) => it.map(|it| (it.key_replacements, it.revoked)),
                other => panic!("the summary of {session} is {other:?}"),
            };
            assert_eq!(seen, Some(wanted), "the keys and revocation of {session}");
        }
        for reader in &self.endings.readers {
            let record = self.directory().signed.credentials.get(reader);
            assert!(
                record.is_some_and(|it| it.revoked),
                "{reader} is no longer revoked"
            );
        }
        self.endings.sessions.len() + self.endings.readers.len()
    }
}
