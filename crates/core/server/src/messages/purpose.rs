//! What each message is for, in the count of bytes between sites.

use types::Purpose;

use super::{Call, Message, Reply, RequestBody, ResponseBody};

impl Message {
    pub fn purpose(&self) -> Purpose {
        match self {
            Self::Request(request) => match &request.body {
                RequestBody::Verdicts(_) => Purpose::Forwarding,
                RequestBody::Call {
                    call: Call::Query(_) | Call::Inherited(_) | Call::Onward(_),
                    ..
                } => Purpose::Reads,
                RequestBody::Call { .. } => Purpose::Other,
            },
            Self::Response(response) => match &response.body {
                ResponseBody::Verdicts { .. } => Purpose::Forwarding,
                ResponseBody::Reply {
                    reply: Reply::Answer(_) | Reply::AskParent { .. } | Reply::Onward { .. },
                    ..
                } => Purpose::Reads,
                ResponseBody::Reply { .. } => Purpose::Other,
            },
            Self::Relayed(_) => Purpose::Replication,
            Self::Read(_) | Self::Part(_) => Purpose::Reads,
            _ => Purpose::Other,
        }
    }
}
