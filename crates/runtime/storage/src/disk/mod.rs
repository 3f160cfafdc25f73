//! The files and folders that a server owns, and the room that is left for them.

pub mod checkpoint_files;
pub mod checksummed;
pub mod data_dir;
mod forecast;
pub mod origin;
pub mod overtaken;
pub mod proof_file;
pub mod replica;
pub mod space;
pub mod unreadable;
