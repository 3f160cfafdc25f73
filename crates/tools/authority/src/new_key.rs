//! The key that a vehicle is about to be given.

use std::{fs, path::PathBuf, time::Duration};

use wire::{PublicKey, Secret};

use crate::{Error, Name, Paths, files};

/// By then the group no longer counts the first try against a workshop's limit.
const KEPT_FOR: Duration = Duration::from_hours(24);

pub enum NewKey {
    /// Only the vehicle has the private half.
    Given(PublicKey),
    Made(Secret),
}

impl NewKey {
    pub fn given_or_random(public_key: Option<PublicKey>) -> Self {
        public_key.map_or_else(|| Self::Made(Secret::random(&mut rand::rng())), Self::Given)
    }
}

/// A key that is saved before the group is told of it. A workshop's limit counts keys, so a repeat must use the same one.
pub struct PendingKey(PathBuf);

/// The key, and the one that the vehicle's credentials had when it was made.
type Saved = (Secret, Option<PublicKey>);

impl PendingKey {
    /// Goes on with the last try's key, unless that was handed out: a replacement must end any that a tracker may have.
    pub fn begin(paths: &Paths, name: &Name) -> Result<(Self, NewKey), Error> {
        let file = paths.dir().join("pending-keys").join(name.as_str());
        let handed_out = paths.key_of_vehicle(name);
        let written = fs::metadata(&file).and_then(|it| it.modified());
        let is_recent = written.is_ok_and(|it| it.elapsed().is_ok_and(|age| age < KEPT_FOR));
        let secret = match files::read_json::<Saved>(&file) {
            Ok((secret, before)) if is_recent && before == handed_out => secret,
            _ => {
                let saved: Saved = (Secret::random(&mut rand::rng()), handed_out);
                files::write_secret_json(&file, &saved)?;
                saved.0
            }
        };
        Ok((Self(file), NewKey::Made(secret)))
    }

    /// Call this once the key has been handed out, or can never be used.
    pub fn end(self) -> Result<(), Error> {
        // Unlike the deletion, this is synced.
        files::write_secret(&self.0, "")?;
        files::delete_if_present(&self.0)
    }
}
