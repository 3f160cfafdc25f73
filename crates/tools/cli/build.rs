//! Finds the commit that `--version` names.

use std::{env, fs, path::Path, process::Command};

/// `git archive` writes the commit here, as `.gitattributes` asks.
const ARCHIVED: &str = "$Format:%H$";
const TOP: &str = "../../..";
const DIGITS: usize = 12;

fn main() {
    let sources = sources();
    sources.iter().for_each(|source| watch(source));
    let commit = match ARCHIVED.starts_with('$') {
        true => checked_out(&sources).unwrap_or_else(|| "unknown commit".into()),
        false => ARCHIVED.chars().take(DIGITS).collect(),
    };
    println!("cargo::rustc-env=WRENFIELD_COMMIT={commit}");
}

/// What the program is built from, as paths from the top of the repository.
fn sources() -> Vec<String> {
    let within = |folder: String| {
        let entries = fs::read_dir(Path::new(TOP).join(&folder));
        (entries.into_iter().flatten().flatten())
            .map(move |entry| format!("{folder}/{}", entry.file_name().display()))
    };
    (within("crates".into()).flat_map(within).flat_map(within))
        .filter(|path| path.ends_with("/src") || path.ends_with("/Cargo.toml"))
        .chain(["Cargo.toml", "Cargo.lock"].map(String::from))
        .collect()
}

fn checked_out(sources: &[String]) -> Option<String> {
    // A copy of the source may lie inside some other repository.
    fs::metadata(Path::new(TOP).join(".git")).ok()?;
    let head = output(git().args(["rev-parse", "HEAD"]))?;
    // Running this script again recompiles the crate. So a development build goes on naming the commit at which
    // its source last changed, and only a release build follows every commit.
    if env::var("PROFILE").is_ok_and(|profile| profile == "release") {
        let branch = output(git().args(["rev-parse", "--symbolic-full-name", "HEAD"]))?;
        for file in ["HEAD", "logs/HEAD", &branch] {
            watch(&output(git().args(["rev-parse", "--git-path", file]))?);
        }
    }
    let changes = output(git().args(["status", "--porcelain", "--"]).args(sources))?;
    let suffix = if changes.is_empty() { "" } else { "-modified" };
    Some(format!("{}{suffix}", head.get(..DIGITS)?))
}

fn watch(path: &str) {
    let path = Path::new(TOP).join(path);
    // Cargo takes a missing file for one that changes all the time.
    if path.exists() {
        println!("cargo::rerun-if-changed={}", path.display());
    }
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(TOP).arg("--no-optional-locks");
    git
}

fn output(command: &mut Command) -> Option<String> {
    let done = command.output().ok().filter(|it| it.status.success())?;
    Some(String::from_utf8(done.stdout).ok()?.trim().into())
}
