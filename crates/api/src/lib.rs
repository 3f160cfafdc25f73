//! The HTTPS API: who may call it, what it speaks, and a client.

pub mod credentials;
mod identity;

pub use credentials::{Credentials, CredentialsError};
pub use identity::Identity;
