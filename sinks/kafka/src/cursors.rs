//! A lane's cursors are kept in Kafka, so that they commit with its reports: in its own partition of a compacted topic.

use anyhow::{Context, ensure};
use futures_executor::block_on;
use rdkafka::{
    ClientConfig, Message, Offset, TopicPartitionList,
    admin::{AdminClient, AdminOptions, NewTopic, TopicReplication},
    consumer::{BaseConsumer, Consumer},
    error::{KafkaError, RDKafkaErrorCode},
    metadata::Metadata,
};

use crate::{TIMEOUT, failure::Permanent};

/// The key of the record that holds them. Compaction keeps the latest.
pub const KEY: &str = "cursors";
/// The newest segment is never compacted, and a helper reads all of it as it starts.
const SEGMENT_BYTES: &str = "16777216";
const ENOUGH_REPLICAS: usize = 3;

/// The fewest that any partition has. One that is being moved lists its old replicas and its new.
pub fn replicas_in(known: &Metadata) -> usize {
    let partitions = known.topics().iter().flat_map(|it| it.partitions());
    partitions.map(|it| it.replicas().len()).min().unwrap_or(1)
}

#[derive(Clone, Copy)]
pub struct CursorLog<'a> {
    pub topic: &'a str,
    pub partition: i32,
}

impl CursorLog<'_> {
    /// Unless it exists already. Cursors that were lost would have every report delivered again, so they must have as
    /// many replicas as the reports do.
    pub fn create(
        &self,
        settings: &ClientConfig,
        partitions: i32,
        replicas: usize,
    ) -> anyhow::Result<()> {
        let admin: AdminClient<_> = settings.create()?;
        // Asked first, so that a sink needs no right to create a topic that is there.
        let known = admin.inner().fetch_metadata(Some(self.topic), TIMEOUT)?;
        if known.topics().iter().any(|it| it.error().is_none()) {
            let (has, needs) = (replicas_in(&known), replicas.min(ENOUGH_REPLICAS));
            ensure!(
                has >= needs,
                Permanent(format!(
                    "{} has too few replicas ({has}), so a lost broker would have every report delivered again; \
                     give it {needs} with kafka-reassign-partitions.sh, and do not delete it",
                    self.topic
                ))
            );
            return Ok(());
        }
        // A broker's defaults are one replica, and an acknowledgement from one.
        let in_sync = if replicas >= ENOUGH_REPLICAS {
            "2"
        } else {
            "1"
        };
        let replication = TopicReplication::Fixed(replicas.try_into()?);
        let topic = NewTopic::new(self.topic, partitions, replication)
            .set("cleanup.policy", "compact")
            .set("min.insync.replicas", in_sync)
            .set("segment.bytes", SEGMENT_BYTES);
        let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
        match block_on(admin.create_topics([&topic], &options))?.pop() {
            None | Some(Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists))) => Ok(()),
            Some(Err((_, code))) => Err(KafkaError::AdminOp(code).into()),
        }
    }

    /// The last that were committed before the record at offset `mark`, or nothing if none were.
    ///
    /// The partition's end would not do for a mark. It stops short of a transaction whose outcome has yet to
    /// reach the partition, and that one may have been committed.
    pub fn read_up_to(&self, mark: i64, settings: &ClientConfig) -> anyhow::Result<String> {
        let consumer: BaseConsumer = settings
            .clone()
            // librdkafka insists on a group, which is never joined.
            .set("group.id", self.topic)
            .set("enable.auto.commit", "false")
            .set("enable.partition.eof", "false")
            .set("isolation.level", "read_committed")
            .create()?;
        let mut start = TopicPartitionList::new();
        start.add_partition_offset(self.topic, self.partition, Offset::Beginning)?;
        consumer.assign(&start)?;
        let mut cursors = String::new();
        loop {
            let silent = || format!("cannot read the cursors from {}", self.topic);
            let record = consumer.poll(TIMEOUT).with_context(silent)??;
            if record.offset() >= mark {
                return Ok(cursors);
            } else if record.key() == Some(KEY.as_bytes()) {
                cursors = str::from_utf8(record.payload().unwrap_or_default())?.to_owned();
            }
        }
    }
}
