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

use crate::{TIMEOUT, failure::Permanent, topics};

/// The key of the record that holds them. Compaction keeps the latest.
pub const KEY: &str = "cursors";
/// The key of the record with the id of the sink that has the lane.
pub const TAKEOVER_KEY: &str = "taken over";
/// The newest segment is never compacted, and a helper reads all of it as it starts. Some hosted brokers refuse any less.
const SEGMENT_BYTES: &str = "52428800";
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
            topics::ensure_partitions(self.topic, &known, partitions)?;
            return topics::ensure_compacted(self.topic, &admin);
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
        let mut settings = settings.clone();
        settings
            .set("enable.partition.eof", "false")
            .set("isolation.level", "read_committed");
        let consumer = self.consumer(settings)?;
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

    /// A sink that was cut off from the brokers has missed being fenced. To take the lane again would stop its successor.
    /// Nor may it begin afresh if the topic has been emptied meanwhile.
    pub fn ensure_is_still_with(&self, sink: &str, settings: &ClientConfig) -> anyhow::Result<()> {
        let mut settings = settings.clone();
        // An open transaction would hide all that follows it.
        settings
            .set("enable.partition.eof", "true")
            .set("isolation.level", "read_uncommitted");
        let consumer = self.consumer(settings)?;
        let (sink, mut has_seen_ours, mut is_taken) = (sink.as_bytes(), false, false);
        let mut is_empty = true;
        loop {
            let silent = || format!("cannot read {}", self.topic);
            let record = match consumer.poll(TIMEOUT).with_context(silent)? {
                Err(KafkaError::PartitionEOF(_)) => break,
                record => record?,
            };
            is_empty = false;
            if record.key() == Some(TAKEOVER_KEY.as_bytes()) {
                let taker = record.payload().unwrap_or_default();
                has_seen_ours |= taker == sink;
                // If our record has gone, it was compacted under a successor's, or lost after a predecessor's.
                is_taken = taker != sink && (has_seen_ours || taker > sink);
            }
        }
        ensure!(
            !is_taken,
            Permanent("another sink has taken over this lane".into())
        );
        ensure!(!is_empty, self.loss());
        Ok(())
    }

    /// For a lane that has no cursors. It is new only if no record has been deleted from the start of its partition.
    pub fn ensure_has_lost_nothing(&self, settings: &ClientConfig) -> anyhow::Result<()> {
        let consumer: BaseConsumer = settings.create()?;
        let (first, _) = consumer.fetch_watermarks(self.topic, self.partition, TIMEOUT)?;
        ensure!(first == 0, self.loss());
        Ok(())
    }

    fn loss(&self) -> Permanent {
        Permanent(format!(
            "{} has no cursors any more, so reports would be delivered a second time; accept the repeats with --begin-again",
            self.topic
        ))
    }

    /// At the start of the lane's partition.
    fn consumer(&self, mut settings: ClientConfig) -> anyhow::Result<BaseConsumer> {
        let consumer: BaseConsumer = settings
            // librdkafka insists on a group, which is never joined.
            .set("group.id", self.topic)
            .set("enable.auto.commit", "false")
            .create()?;
        let mut start = TopicPartitionList::new();
        start.add_partition_offset(self.topic, self.partition, Offset::Beginning)?;
        consumer.assign(&start)?;
        Ok(consumer)
    }
}
