//! A client's open connections. Those that only one server may answer are kept apart from the rest, and from each other.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use directory::ServerId;

use crate::{Credentials, any_server::AnyServer, connections::IDLE_TIMEOUT, names::Names};

/// Offered by ALPN beside `http/1.1`. See [`Client::for_an_operator`](crate::Client::for_an_operator).
pub const OPERATORS_PROTOCOL: &[u8] = b"wrenfield-operator";

#[derive(Clone)]
pub struct Pool {
    pub http: reqwest::Client,
    pub names: Arc<Names>,
}

pub struct Pools {
    credentials: Credentials,
    is_operators: bool,
    /// A group has only so many ids.
    by_server: Mutex<HashMap<Option<ServerId>, Pool>>,
}

impl Pools {
    pub fn new(credentials: Credentials, is_operators: bool) -> Self {
        let by_server = Mutex::default();
        Self {
            credentials,
            is_operators,
            by_server,
        }
    }

    /// The connections to that server, or with `None` to whichever has each address.
    pub fn of(&self, only: Option<ServerId>) -> Pool {
        let mut pools = self.by_server.lock().expect("no holder of the lock panics");
        let pool = pools.entry(only).or_insert_with(|| self.open(only));
        pool.clone()
    }

    fn open(&self, only: Option<ServerId>) -> Pool {
        let mut tls = self.credentials.dialling();
        if self.is_operators {
            tls.alpn_protocols = vec![b"http/1.1".into(), OPERATORS_PROTOCOL.into()];
        }
        let verifier = AnyServer {
            verifier: self.credentials.server_verifier(),
            revoked: self.credentials.revoked().clone(),
            group: self.credentials.group,
            only,
        };
        tls.dangerous().set_certificate_verifier(Arc::new(verifier));
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .no_proxy()
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build()
            .expect("the settings are valid");
        let names = Arc::default();
        Pool { http, names }
    }
}
