//! How the lab finds the binary that it tests.
//!
//! Its commands are tested with the other real processes, in `crates/tools/cli/tests/processes/drill/`. This file
//! has the same name as that suite so that `cargo test --test processes` builds both binaries.

use std::{fs, path::Path, process::Command};

#[test]
fn a_drill_with_nothing_to_test_says_where_it_looked_and_what_to_build() {
    let built = Path::new(env!("CARGO_BIN_EXE_wrenfield-lab"));
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let alone = dir.path().join("wrenfield-lab");
    fs::hard_link(built, &alone).unwrap();

    for (variable, sought) in [(None, "wrenfield"), (Some(("WRENFIELD", "other")), "other")] {
        let output = Command::new(&alone)
            .args(["drill", "workload.toml", "--out", "out"])
            .current_dir(&dir)
            .env_clear()
            .envs(variable)
            .output()
            .unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        let place = dir.path().canonicalize().unwrap().join(sought);
        assert_eq!(output.status.code(), Some(2), "{message}");
        assert!(
            message.contains(&format!("{}; `cargo build", place.display())),
            "{message}"
        );
    }
}
