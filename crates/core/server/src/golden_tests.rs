//! What earlier releases stored, or the last one sends to its peers, still means the same.

use directory::{Bootstrapped, Erasures, LogId, Provenance, RestoredAs};

use crate::{
    Backup, Checkpoint, InitialVoters, Proofs, SavedDirectory,
    messages::{Header, Message},
    shard::state::{Command, State},
};

#[test]
fn a_directory_keeps_its_format() {
    golden::check::<SavedDirectory>("directory");
    golden::check_since_v3::<(RestoredAs, Bootstrapped, InitialVoters)>("statements");
}

#[test]
fn a_shard_keeps_its_formats() {
    golden::check::<State>("state");
    golden::check::<Command>("command");
    golden::check::<Erasures>("erasures");
    golden::check::<(Checkpoint, u64, LogId)>("checkpoint");
}

#[test]
fn backups_and_proofs_keep_their_formats() {
    golden::check::<Backup<()>>("backup");
    golden::check::<Provenance>("provenance");
    golden::check::<Proofs>("proofs");
    golden::check_since_v3::<crate::Footprint>("footprint");
}

#[test]
fn frames_keep_their_formats() {
    golden::check::<Header>("header");
    golden::check::<Message>("message");
    golden::check_since_v3::<crate::messages::Forwarded<'static>>("forwarded");
}

#[test]
fn what_version_4_first_stored_keeps_its_format() {
    use golden::check_since_v4 as check;
    check::<SavedDirectory>("directory");
    check::<(RestoredAs, Bootstrapped, InitialVoters)>("statements");
    check::<State>("state");
    check::<Command>("command");
    check::<Erasures>("erasures");
    check::<(Checkpoint, u64, LogId)>("checkpoint");
    check::<Backup<()>>("backup");
    check::<Provenance>("provenance");
    check::<Proofs>("proofs");
    check::<crate::Footprint>("footprint");
}
