//! The thread that serves a client's connections, for callers that have none to spare.

use std::panic::resume_unwind;

use tokio::{
    runtime::{Builder, Handle, RuntimeFlavor},
    task::JoinSet,
};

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
        self.inner().block_on(future)
    }

    /// Runs `future` where the tasks that it spawns will go on by themselves. A single-threaded runtime's go on only
    /// while its owner waits for something. It is cancelled if the caller stops waiting.
    pub async fn run<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        if Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
            return future.await;
        }
        let mut task = JoinSet::new();
        task.spawn_on(future, self.inner().handle());
        let outcome = task.join_next().await.expect("there is one task");
        outcome.unwrap_or_else(|it| resume_unwind(it.into_panic()))
    }

    fn inner(&self) -> &tokio::runtime::Runtime {
        self.0.as_ref().expect("it has not been dropped")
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
