//! The simulation's tests, as one program, so that the server is linked once.

mod alarms;
mod archive;
mod assessments;
mod backups;
mod blackouts;
mod clocks;
mod cold_starts;
mod commands;
mod commands_and_clocks;
mod confirmations;
mod congestion;
mod cost;
mod damage;
mod endings;
mod erasure;
mod failover;
mod fewer_sites;
mod flow;
mod footprints;
mod forgeries;
mod former_voters;
mod full_disks;
mod gateways;
mod given_up;
mod growth;
mod healing;
mod held_reports;
mod history;
mod hung_disks;
mod large_groups;
mod last_batches;
mod late_commands;
mod left_behind;
mod lies;
mod long_frames;
mod lost_spans;
mod mailbox_model;
mod maintenance;
mod mandates;
mod missing_disks;
mod overload;
mod paths;
mod queries;
mod quick_failover;
mod regions;
mod restarts;
mod restores;
mod rivals;
mod salvage;
mod shared_overloads;
mod silence;
mod slow_servers;
mod small_queries;
mod splits;
mod stale_surveys;
mod stalls;
mod status;
mod stolen_time;
mod stops;
mod stories;
mod storms;
mod surges;
mod theft;
mod unsafe_recovery;
mod upgrades;
mod vehicles;
mod zones;

/// A file that is not a module is never compiled, and nothing else would say so.
#[test]
fn every_file_of_tests_is_a_module() {
    let declared = include_str!("main.rs");
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let is_code = path.extension().is_some_and(|it| it == "rs")
            || path.join("mod.rs").exists()
            || path.join("main.rs").exists();
        let line = format!("mod {name};");
        assert!(
            !is_code || name == "main" || declared.lines().any(|it| it == line),
            "add `{line}` to tests/main.rs"
        );
    }
}
mod tails;
