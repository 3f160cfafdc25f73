//! Holds the crate to the table of modules in `lib.rs`. Imports go only down it, so there can be no circle.

use std::{fs, path::Path};

const LIB: &str = include_str!("../src/lib.rs");
const INTERFACE: &str = include_str!("../src/interface/mod.rs");

#[test]
fn every_module_imports_only_those_below_it() {
    let mut faults = Vec::new();
    check(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("src"),
        "",
        &mut faults,
    );
    assert!(
        faults.is_empty(),
        "see the table in lib.rs:\n{}",
        faults.join("\n")
    );
}

#[test]
fn an_upward_import_is_found_however_it_is_written() {
    for (module, source) in [
        (
            "rpc::frame",
            "use crate::{encoding, shard::{Shard, state}};",
        ),
        ("rpc", "fn f(_: &crate::control::Control) {}"),
        ("rpc", "use crate::{Job, Server};"),
        ("time::clock", "use crate::Job;"),
        ("shard::write::leader", "use super::super::Shard;"),
    ] {
        assert_eq!(faults_in(module, source).len(), 1, "{source}");
    }
}

fn check(folder: &Path, prefix: &str, faults: &mut Vec<String>) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        match path.file_stem().unwrap().to_str().unwrap() {
            "lib" | "fuzzing" | "tests" => {}
            name if path.is_dir() => check(&path, &format!("{prefix}{name}::"), faults),
            name => {
                let (module, source) = (format!("{prefix}{name}"), fs::read_to_string(&path));
                faults.extend(faults_in(
                    module.trim_end_matches("::mod"),
                    &source.unwrap(),
                ));
            }
        }
    }
}

fn faults_in(module: &str, source: &str) -> Vec<String> {
    let Some(row) = row_of(module) else {
        return vec![format!("{module} is not in the table")];
    };
    let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let lines = source.lines().map(|line| line.split("//").next().unwrap());
    let code = Vec::from_iter(lines).join(" ");
    let starts = code
        .match_indices("crate::")
        .chain(code.match_indices("super::"));
    starts
        .filter(|(at, _)| !code[..*at].ends_with("::") && !code[..*at].ends_with("pub(in "))
        .flat_map(|(at, _)| paths(&mut &code[at..]))
        .map(|path| resolve(module, &path))
        .filter(|path| row_of(path).is_some_and(|theirs| theirs < row))
        .map(|path| format!("{module} imports {path}"))
        .collect()
}

/// The row that names the most of `path`.
fn row_of(path: &str) -> Option<usize> {
    let table = LIB
        .lines()
        .filter_map(|line| line.strip_prefix("//! | `")?.split('`').next());
    let rows = table
        .enumerate()
        .filter(|(_, name)| format!("{path}::").starts_with(&format!("{name}::")));
    Some(rows.max_by_key(|(_, name)| name.len())?.0)
}

/// Takes one path from the front of `code`, and spreads out its braces.
fn paths(code: &mut &str) -> Vec<String> {
    let end = code.find(|c: char| !c.is_alphanumeric() && !"_:".contains(c));
    let head;
    (head, *code) = code.split_at(end.unwrap_or(code.len()));
    if !code.starts_with('{') {
        return Vec::from_iter((!head.is_empty()).then(|| head.into()));
    }
    let mut all = Vec::new();
    while !code.starts_with('}') {
        *code = code[1..].trim_start();
        all.extend(paths(code).iter().map(|tail| format!("{head}{tail}")));
        *code = &code[code.find([',', '}']).unwrap()..];
    }
    *code = &code[1..];
    all
}

/// Where `path`, as written in `module`, is defined. That includes what `lib.rs` exports by name.
fn resolve(module: &str, path: &str) -> String {
    if let Some(rest) = path.strip_prefix("super::") {
        return resolve(
            module.rsplit_once("::").map_or("", |(parent, _)| parent),
            rest,
        );
    }
    let path = match path.strip_prefix("crate::") {
        Some(rest) => rest.into(),
        None if module.is_empty() => path.into(),
        None => format!("{module}::{path}"),
    };
    let name = format!("::{}", path.split("::").next().unwrap());
    let exported_by = |source: &str| {
        let mut exports = source
            .split("\npub use ")
            .skip(1)
            .flat_map(|mut it| paths(&mut it));
        exports.find(|it| it.ends_with(&name))
    };
    exported_by(LIB)
        .or(exported_by(INTERFACE).map(|it| format!("interface::{it}")))
        .unwrap_or(path)
}
