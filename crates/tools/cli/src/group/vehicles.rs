//! Finding the session that an operator's word for a vehicle means.

use anyhow::{bail, ensure};
use api::{Client, Refusal};
use authority::{Name, Paths};
use wire::SessionId;

use super::Group;
use crate::text;

impl Group {
    /// The session of the vehicle that has `word` as its name or its session id, if the files here or the
    /// group know of one. It is an error if they know of two.
    pub fn look_up_vehicle(
        &mut self,
        paths: &Paths,
        word: &Name,
    ) -> anyhow::Result<Option<SessionId>> {
        self.look_up_beside(paths, word, paths.look_up(word)?)
    }

    /// Likewise, for a caller that has read the files here, and found `ours`.
    pub fn look_up_beside(
        &mut self,
        paths: &Paths,
        word: &Name,
        ours: Option<SessionId>,
    ) -> anyhow::Result<Option<SessionId>> {
        let found = self.look_up_by_hash(paths, word, ours)?;
        if let Some(session) = found.filter(|_| found != ours && found != word.as_session()) {
            let summary = self.ask(|server| server.summary(session))?;
            ensure!(
                summary.is_some_and(|it| it.name.is_some()),
                only_a_hash_says(session, word)
            );
        }
        Ok(found)
    }

    /// Likewise, but it may give a vehicle of which only the name's hash is known. The files here have `ours`.
    pub fn look_up_by_hash(
        &mut self,
        paths: &Paths,
        word: &Name,
        ours: Option<SessionId>,
    ) -> anyhow::Result<Option<SessionId>> {
        if ours.is_some() && ours == word.as_session() {
            return Ok(ours);
        }
        let theirs = self.ask(|server| match server.look_up(word.as_str()) {
            // A shard that is down must not keep an operator from a vehicle that they enrolled.
            Err(api::Error::Refused(Refusal::Unavailable(log))) if ours.is_some() => {
                eprintln!("note: {log} did not answer, so {word} is taken to be the vehicle that is listed here");
                Ok(ours)
            }
            answer if is_given_up(&answer) => Ok(None),
            answer => answer,
        })?;
        // Of a vehicle that was never registered, the group knows only the hash.
        let theirs = match theirs.filter(|&it| Some(it) != ours && Some(it) != word.as_session()) {
            Some(it) if paths.name_of(it)?.is_some_and(|name| name != *word) => None,
            _ => theirs,
        };
        let Some(ours) = ours.filter(|&it| Some(it) != theirs) else {
            return Ok(theirs);
        };
        match (self.summary_if_known(ours)?, theirs) {
            // The files here list an enrolment that the group refused, or that has been given up.
            (Some(it), _) if it.name.as_ref().is_some_and(|name| name != word) => Ok(theirs),
            (Some(it), Some(_)) if it.revoked => Ok(theirs),
            (_, Some(theirs)) => Err(Refusal::AmbiguousName(vec![ours, theirs]).into()),
            (_, None) => Ok(Some(ours)),
        }
    }

    /// Takes a session that a shard which was given up may have had for one that the group does not know.
    pub fn summary_if_known(&mut self, session: SessionId) -> anyhow::Result<Option<api::Summary>> {
        self.ask(|server| match server.summary(session) {
            answer if is_given_up(&answer) => Ok(None),
            answer => answer,
        })
    }

    /// The session of the vehicle that `word` names. An unknown vehicle is an error.
    pub fn find_session(&mut self, paths: &Paths, word: &Name) -> anyhow::Result<SessionId> {
        if let Some(session) = self.look_up_vehicle(paths, word)? {
            return Ok(session);
        }
        let given_up = self
            .ask(Client::directory)
            .map(|it| Vec::from_iter(it.layout.unsafe_recoveries.shards.into_keys()));
        match given_up.unwrap_or_default() {
            shards if shards.is_empty() => bail!(unknown_vehicle(word)),
            shards => bail!(
                "no shard knows of {word}; it may have been in shards {}, which have been given up",
                text::list(&shards)
            ),
        }
    }
}

pub fn only_a_hash_says(session: SessionId, word: &Name) -> String {
    format!(
        "session {session} has never been registered, so only a hash says that it is {word}; \
         give its session id instead, or first run `wrenfield register` where it was enrolled"
    )
}

pub fn unknown_vehicle(word: &Name) -> String {
    format!(
        "no vehicle with the name or session id {word} has connected or been registered; check the spelling, \
         run `wrenfield enroll {word}`, or if it was enrolled away from the group run `wrenfield register`"
    )
}

pub fn is_given_up<T>(answer: &Result<T, api::Error>) -> bool {
    matches!(
        answer,
        Err(api::Error::Refused(Refusal::Layout(
            directory::LayoutError::GivenUp(_)
        )))
    )
}
