//! Ends the connection of a caller that takes nothing, but only if its room is wanted.
//!
//! A slow reader looks just like one that has stopped, since its kernel keeps the window shut until much has been read.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{self, Sleep},
};

use super::shares::Share;

pub struct Evictable<S> {
    stream: S,
    share: Share,
    patience: Duration,
    /// While a write waits: when to judge it, and the share's shortages as it began.
    stall: Option<(Pin<Box<Sleep>>, u64)>,
}

impl<S: Unpin> Evictable<S> {
    pub fn new(stream: S, share: Share, patience: Duration) -> Self {
        Self {
            stream,
            share,
            patience,
            stall: None,
        }
    }

    fn watch<T>(
        &mut self,
        cx: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let done @ Poll::Ready(_) = write(Pin::new(&mut self.stream), cx) {
            self.stall = None;
            return done;
        }
        loop {
            let begin = || (Box::pin(time::sleep(self.patience)), self.share.shortages());
            let (timer, shortages) = self.stall.get_or_insert_with(begin);
            ready!(timer.as_mut().poll(cx));
            if self.share.shortages() > *shortages {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            self.stall = None;
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Evictable<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Evictable<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.watch(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.watch(cx, |stream, cx| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.watch(cx, S::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.watch(cx, S::poll_shutdown)
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, pin::pin};

    use tokio::{net::UnixStream, runtime};

    use super::*;
    use crate::{http::shares::Shares, test_group::TestGroup};

    #[test]
    fn a_caller_that_takes_nothing_is_cut_off_only_once_its_room_is_wanted() {
        let me = TestGroup::found().server(1).holder().clone();
        let (share, patience) = (Shares::new(me.clone()).of(&me), Duration::from_millis(10));
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        runtime.unwrap().block_on(async {
            let (ours, _theirs) = UnixStream::pair().unwrap();
            let mut ours = Evictable::new(ours, share.clone(), patience);
            let mut cut_off = pin!(async {
                while poll_fn(|cx| Pin::new(&mut ours).poll_write(cx, &[0; 4096]))
                    .await
                    .is_ok()
                {}
            });
            assert!(time::timeout(20 * patience, &mut cut_off).await.is_err());

            assert!(share.take_memory(1 << 30).is_none());
            time::timeout(Duration::from_secs(120), cut_off)
                .await
                .unwrap();
        });
    }
}
