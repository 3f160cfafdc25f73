//! Storage's promises, on real files, with peers joined by socket pairs.

mod archived;
mod checkpoints;
mod coded;
mod copies;
mod data_dir;
mod failures;
mod group;
mod inputs;
mod jobs;
mod log;
mod reads;
