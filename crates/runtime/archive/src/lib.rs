//! The object store that holds old history: any S3-compatible service, or a folder that all servers share.
//!
//! This crate knows nothing of shards or reports. It gives `object_store` a blocking face, a deadline on
//! every request, and errors sorted by what an operator should do about them.

mod credentials;
mod error;
mod location;
mod store;

pub use credentials::credentials_in_environment;
pub use error::Error;
pub use location::Location;
pub use store::{
    CROWDED_AFTER, EarlierVersion, Listed, MIN_PART_BYTES, RangeCopies, Store, TRANSFER_TIMEOUT,
    Upload,
};
