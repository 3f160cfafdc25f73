//! Checks of what the sink assumes of its topics, which an operator may have made or deleted.

use anyhow::ensure;
use futures_executor::block_on;
use rdkafka::{
    ClientConfig,
    admin::{AdminClient, AdminOptions, ResourceSpecifier},
    client::DefaultClientContext,
    consumer::{BaseConsumer, Consumer},
    error::{KafkaError, RDKafkaErrorCode},
    metadata::Metadata,
};

use crate::{TIMEOUT, failure::Permanent};

/// Each lane keeps its cursors in a partition of its own.
pub fn ensure_partitions(cursors: &str, known: &Metadata, lanes: i32) -> anyhow::Result<()> {
    let has = known.topics().iter().flat_map(|it| it.partitions()).count();
    ensure!(
        has >= lanes.try_into()?,
        Permanent(format!(
            "{cursors} has too few partitions ({has}); give it more with `kafka-topics.sh --alter --partitions {lanes}`"
        ))
    );
    Ok(())
}

/// It passes if the brokers will not say, as when the sink lacks the right to ask.
pub fn ensure_compacted(
    cursors: &str,
    admin: &AdminClient<DefaultClientContext>,
) -> anyhow::Result<()> {
    let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
    let described =
        block_on(admin.describe_configs([&ResourceSpecifier::Topic(cursors)], &options));
    let mut configs = described.into_iter().flatten().flatten();
    let policy = configs.find_map(|it| it.get("cleanup.policy")?.value.clone());
    ensure!(
        policy.is_none_or(|it| !it.contains("delete")),
        Permanent(format!(
            "{cursors} deletes old records, so a stopped sink would lose its place; \
             set `cleanup.policy=compact` on it with kafka-configs.sh"
        ))
    );
    Ok(())
}

/// Every lane writes to the cursors' topic before it writes a report. So reports alone show that cursors have been lost.
pub fn ensure_no_cursors_are_lost(
    reports: &str,
    cursors: &str,
    settings: &ClientConfig,
) -> anyhow::Result<()> {
    let consumer = settings
        .clone()
        .set("isolation.level", "read_uncommitted")
        .create()?;
    let has_cursors = || has_a_partition(cursors, &consumer, |(low, high)| high > low);
    let has_had_reports = || has_a_partition(reports, &consumer, |(_, high)| high > 0);
    // The cursors are looked at again, since another lane may have begun meanwhile.
    ensure!(
        has_cursors()? || !has_had_reports()? || has_cursors()?,
        Permanent(format!(
            "{reports} has had records, but {cursors} has no cursors, so reports would be delivered a second time; \
             give the --cursor-topic of the earlier runs, or accept the repeats with --begin-again"
        ))
    );
    Ok(())
}

/// `is_wanted` is given the watermarks of each.
fn has_a_partition(
    topic: &str,
    consumer: &BaseConsumer,
    is_wanted: fn((i64, i64)) -> bool,
) -> anyhow::Result<bool> {
    let known = consumer.fetch_metadata(Some(topic), TIMEOUT)?;
    match known
        .topics()
        .iter()
        .find_map(|it| it.error())
        .map(Into::into)
    {
        None | Some(RDKafkaErrorCode::UnknownTopicOrPartition) => {}
        Some(code) => return Err(KafkaError::MetadataFetch(code).into()),
    }
    for partition in known.topics().iter().flat_map(|it| it.partitions()) {
        if is_wanted(consumer.fetch_watermarks(topic, partition.id(), TIMEOUT)?) {
            return Ok(true);
        }
    }
    Ok(false)
}
