//! Starts one [`Service`] after another in a [`Process`], each afresh from the disk.

use api::HostCounters;
use storage::{Failure, OpenError};
use tracing::{error, info, warn};

use crate::{
    Error,
    process::{AfterOutage, Process},
    service::{Ended, Service},
};

pub fn run(mut process: Process) -> Result<(), Error> {
    let host = process.host_counters();
    if host.has_small_buffers() {
        warn!(
            host.receive_buffer_bytes,
            host.send_buffer_bytes,
            "the socket's buffers are small, so a burst may be dropped; set net.core.rmem_max and wmem_max to {}",
            HostCounters::BUFFER_BYTES
        );
    }
    let mut has_served = false;
    loop {
        let (failure, storage) = match Service::start(&mut process) {
            Ok(service) => {
                has_served = true;
                match service.run()? {
                    Ended::Stopped => break,
                    Ended::MissedRestore => {
                        return Err(Error::MissedRestore(process.data_dir.path().into()));
                    }
                    Ended::DiskFailed(failure, storage) => (failure.to_string(), Some(*storage)),
                }
            }
            Err(Error::Storage(error)) if has_served || may_pass(&error) => {
                (error.to_string(), None)
            }
            // A shortage of descriptors or threads may well be what put it out of service.
            Err(error @ Error::System(_)) if has_served => (error.to_string(), None),
            Err(error) => return Err(error),
        };
        error!(%failure, "out of service; this server will rejoin by itself once its disk works");
        if process.sit_out(&failure, storage)? == AfterOutage::Exit {
            break;
        }
    }
    info!("stopped");
    Ok(())
}

/// At the first start, anything else is more likely an operator's mistake, and is best said by exiting.
fn may_pass(error: &OpenError) -> bool {
    matches!(
        error,
        OpenError::Failed(
            Failure::Full { .. }
                | Failure::Detached { .. }
                | Failure::Write { .. }
                | Failure::Unreadable { .. }
                | Failure::Log(_)
        )
    )
}
