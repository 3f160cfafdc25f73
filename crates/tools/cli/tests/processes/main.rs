//! The binary as its users meet it: every server a process, on real sockets and disks.
//!
//! Nothing here asserts how fast anything is. Tests poll, and give up only after [`rig::DEADLINE`].

mod anycast;
mod anycast_files;
mod archive;
mod asking;
mod attacks;
mod bad_input;
mod bootstrap;
mod clocks;
mod commands;
mod credentials;
mod damaged_logs;
mod data;
mod disks;
mod drill;
mod erasure;
mod failover;
mod feed;
mod floods;
mod folder_matrix;
mod full_disks;
mod health;
mod history;
mod hung_disks;
mod keys;
mod lost_spans;
mod main_job;
mod membership;
mod mistakes;
mod names;
mod narrow_path;
mod operators;
mod outages;
mod quota;
mod regions;
mod restarts;
mod restore;
mod rig;
mod roots;
mod separate_machines;
mod splits;
mod stale_folders;
mod theft;
mod unsafe_recovery;
mod vehicles;
