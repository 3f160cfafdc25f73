//! Between our messages and `raft`'s, whose one struct gives its fields a meaning per type.

use bytes::Bytes;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Message as RaftMessage, MessageType as Type};

use crate::memory_log::EntryId;
use crate::message::{Ballot, Body};

impl Body {
    /// `round` goes into a heartbeat or its reply: we count rounds ourselves.
    pub(super) fn from_raft(message: &RaftMessage, round: u64) -> Self {
        let entry = EntryId {
            index: message.index,
            term: message.log_term,
        };
        let commit = EntryId {
            index: message.commit,
            term: message.commit_term,
        };
        let request = |ballot| Self::VoteRequest {
            ballot,
            last: entry,
            commit,
        };
        let reply = |pre_vote| Self::VoteReply {
            pre_vote,
            granted: !message.reject,
            commit,
        };
        match message.msg_type {
            Type::MsgRequestPreVote => request(Ballot::PreVote),
            Type::MsgRequestVote if message.context == CAMPAIGN_TRANSFER => {
                request(Ballot::Transfer)
            }
            Type::MsgRequestVote => request(Ballot::Vote),
            Type::MsgRequestPreVoteResponse => reply(true),
            Type::MsgRequestVoteResponse => reply(false),
            Type::MsgAppend => Self::Append {
                after: entry,
                commit: message.commit,
            },
            Type::MsgAppendResponse if message.reject => Self::Refused {
                after: message.index,
                hint: EntryId {
                    index: message.reject_hint,
                    ..entry
                },
            },
            Type::MsgAppendResponse => Self::Appended {
                through: message.index,
            },
            Type::MsgSnapshot => {
                let base = message.get_snapshot().get_metadata();
                Self::Offer {
                    base: EntryId {
                        index: base.index,
                        term: base.term,
                    },
                }
            }
            Type::MsgHeartbeat => Self::Heartbeat {
                commit: message.commit,
                round,
            },
            Type::MsgHeartbeatResponse => Self::HeartbeatReply { round },
            Type::MsgTimeoutNow => Self::TakeOver,
            other => unreachable!("we ask raft for nothing that would send {other:?}"),
        }
    }

    /// Lacks the sender, term and entries. `None` for what `raft` is never shown.
    pub(super) fn to_raft(self) -> Option<RaftMessage> {
        let of = |msg_type| RaftMessage {
            msg_type,
            ..RaftMessage::default()
        };
        let at = |msg_type, entry: EntryId| RaftMessage {
            index: entry.index,
            log_term: entry.term,
            ..of(msg_type)
        };
        Some(match self {
            Self::Hello
            | Self::HeartbeatReply { .. }
            | Self::Superseded { .. }
            | Self::PledgeRequest { .. }
            | Self::Pledged { .. } => return None,
            Self::VoteRequest {
                ballot,
                last,
                commit,
            } => {
                let (msg_type, context) = match ballot {
                    Ballot::PreVote | Ballot::UnansweredPreVote => {
                        (Type::MsgRequestPreVote, Bytes::new())
                    }
                    Ballot::Vote => (Type::MsgRequestVote, Bytes::new()),
                    Ballot::Transfer => {
                        (Type::MsgRequestVote, Bytes::from_static(CAMPAIGN_TRANSFER))
                    }
                };
                RaftMessage {
                    context,
                    commit: commit.index,
                    commit_term: commit.term,
                    ..at(msg_type, last)
                }
            }
            Self::VoteReply {
                pre_vote,
                granted,
                commit,
            } => RaftMessage {
                reject: !granted,
                commit: commit.index,
                commit_term: commit.term,
                ..of(if pre_vote {
                    Type::MsgRequestPreVoteResponse
                } else {
                    Type::MsgRequestVoteResponse
                })
            },
            Self::Append { after, commit } => RaftMessage {
                commit,
                ..at(Type::MsgAppend, after)
            },
            Self::Appended { through } => RaftMessage {
                index: through,
                ..of(Type::MsgAppendResponse)
            },
            Self::Refused { after, hint } => RaftMessage {
                reject: true,
                index: after,
                reject_hint: hint.index,
                ..at(Type::MsgAppendResponse, hint)
            },
            // A follower that has `base` after all acks this, which is what the leader waits for.
            Self::Offer { base } => RaftMessage {
                commit: base.index,
                ..at(Type::MsgAppend, base)
            },
            Self::Heartbeat { commit, .. } => RaftMessage {
                commit,
                ..of(Type::MsgHeartbeat)
            },
            Self::TakeOver => of(Type::MsgTimeoutNow),
        })
    }
}
