//! The sockets, threads and HTTP around a server's logic.

mod config;

pub use config::{Config, ConfigError, Listen, Routers, Tuning};
