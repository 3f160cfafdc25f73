//! Remembers an `enroll --replace` that wrote working credentials and then failed or was stopped. A tracker may have
//! been fitted with those, and a repeat would shut it out.

use std::{fs, path::PathBuf};

use anyhow::Context;
use authority::{Name, Paths};
use wire::PublicKey;

use crate::consent::Consent;

/// Runs `replace`, which gives `name` the `wanted` key or a new one. It asks first if the last try left a key behind.
pub fn guard(
    (paths, name): (&Paths, &Name),
    wanted: Option<PublicKey>,
    consent: &Consent,
    replace: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (note, key) = (note_of(paths, name), paths.key_of_vehicle(name));
    let present = key.map_or(String::new(), |it| hex::encode(it.0));
    match fs::read_to_string(&note) {
        Ok(before) if before != present && key.is_some() && key != wanted => consent.ask(&format!(
            "The last `enroll {name} --replace` did not finish, but the key that it wrote to {} works. This ends that key, \
             so a tracker that has been given it would be shut out. To finish that replacement instead, run \
             `wrenfield confirm {name}`.",
            paths.vehicle_credentials(name).display()
        ))?,
        Ok(_) => {}
        Err(_) => fs::create_dir_all(note.parent().expect("it is in a folder"))
            .and_then(|()| fs::write(&note, present))
            .with_context(|| format!("cannot write {}", note.display()))?,
    }
    replace().map(|()| forget(paths, name))
}

/// A note that cannot be deleted costs only a question.
pub fn forget(paths: &Paths, name: &Name) {
    fs::remove_file(note_of(paths, name)).ok();
}

/// It has the vehicle's key from before the first try.
fn note_of(paths: &Paths, name: &Name) -> PathBuf {
    paths.dir().join("replacing").join(name.as_str())
}
