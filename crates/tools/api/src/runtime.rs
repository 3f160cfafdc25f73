//! The thread that serves a client's blocking calls.

use tokio::runtime::Builder;

/// Unlike Tokio's own, it may be dropped in async code. It is `None` only as it is dropped.
pub(crate) struct Runtime(Option<tokio::runtime::Runtime>);

impl Runtime {
    pub fn new() -> Self {
        let built = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("api-client")
            .enable_all()
            .build();
        Self(Some(built.expect("a thread can be started")))
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.0
            .as_ref()
            .expect("it has not been dropped")
            .block_on(future)
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 936.
    #[test]
    fn async_code_may_drop_a_clients_runtime() {
        let caller = std::thread::spawn(|| Runtime::new().block_on(async { drop(Runtime::new()) }));
        assert!(caller.join().is_ok());
    }
}
