//! Requests to a storage server that the sender cannot reach itself.

use epochfs_types::ServerId;
use serde::{Deserialize, Serialize};

use crate::allocation::{ListStoredRanges, WithholdSpace};
use crate::claims::{ListHighestClaims, OpenClaimTable, RequestClaim};
use crate::coding::{CheckFragments, PutFragment};
use crate::storage::{
    Fence, FindNextExtent, FindStoredFiles, GetEndOffset, GetEndOffsets, LockRange, Read, Refusal, Truncate,
    UnlockRange, Write, WriteStage,
};
use crate::{Method, Role};

crate::define_methods! {
    145, Client: ProbeServer => bool;
}

/// Returns whether the receiver is `server_id`, or gets an answer from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeServer {
    /// The server in question.
    pub server_id: ServerId,
    /// Ignored. It makes the probe fail on a link that drops only large packets.
    pub padding: Vec<u8>,
}

/// The receiver, the *relay*, sends the request unchanged to the server that its fence names, and returns the replies.
///
/// To the protocol, a relay is a part of the network: it can delay or lose the request. It forwards only the inner
/// request, so a path has at most one relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed<M>(pub M);

impl<M: Relayable> Method for Relayed<M> {
    const ID: u16 = 10_000 + M::ID;
    const ROLE: Role = M::ROLE;
    type Response = M::Response;
}

/// A request that can be [`Relayed`].
pub trait Relayable: Method + Clone {
    /// Returns the fence, which names the final receiver.
    fn get_fence(&self) -> &Fence;

    /// Returns an upper limit of the length of the reply's payload.
    fn get_reply_bytes(&self) -> u32 {
        0
    }

    /// Returns whether no reply follows `response`.
    fn is_final_response(_response: &Self::Response) -> bool {
        true
    }
}

impl Relayable for Write {
    fn get_fence(&self) -> &Fence {
        &self.fence
    }

    fn is_final_response(response: &Result<WriteStage, Refusal>) -> bool {
        *response != Ok(WriteStage::Acknowledged)
    }
}

impl Relayable for Read {
    fn get_fence(&self) -> &Fence {
        &self.fence
    }

    fn get_reply_bytes(&self) -> u32 {
        self.length
    }
}

macro_rules! implement_relayable {
    ($($request:ty),*) => {$(
        impl Relayable for $request {
            fn get_fence(&self) -> &Fence {
                &self.fence
            }
        }
    )*};
}

implement_relayable!(Truncate, GetEndOffset, GetEndOffsets, FindStoredFiles, PutFragment, CheckFragments);
implement_relayable!(OpenClaimTable, RequestClaim, ListHighestClaims, FindNextExtent);
implement_relayable!(LockRange, UnlockRange, WithholdSpace, ListStoredRanges);
