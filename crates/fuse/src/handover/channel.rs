//! The socket between a mount and its successor.
//!
//! Its first two bytes are the predecessor's feature version, whose encoding all messages have.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};

use epochfs_types::{FeatureVersion, decode_stored};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    Shutdown,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;

/// The FUSE device and the page guard's table.
const DESCRIPTOR_COUNT: usize = 2;
const CLOSE_CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(2);

pub(super) struct Channel {
    pub stream: UnixStream,
    pub version: FeatureVersion,
}

fn check_peer(stream: &UnixStream) -> io::Result<()> {
    let (peer_id, own_id) = (stream.peer_cred()?.uid(), rustix::process::geteuid().as_raw());
    if peer_id != own_id {
        return Err(io::Error::other(format!("it runs as user {peer_id}, and this process as user {own_id}")));
    }
    Ok(())
}

impl Channel {
    /// Opens the predecessor's side. Only the mount's own user gets `descriptors`.
    pub fn accept(stream: UnixStream, descriptors: [BorrowedFd; DESCRIPTOR_COUNT]) -> io::Result<Self> {
        check_peer(&stream)?;
        let mut storage = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT))];
        let mut messages = SendAncillaryBuffer::new(&mut storage);
        messages.push(SendAncillaryMessage::ScmRights(&descriptors));
        let version = FeatureVersion::LATEST;
        let number = (version as u16).to_le_bytes();
        rustix::net::sendmsg(&stream, &[IoSlice::new(&number)], &mut messages, SendFlags::NOSIGNAL)?;
        Ok(Self { stream, version })
    }

    /// Opens the successor's side.
    pub async fn connect(stream: UnixStream) -> io::Result<(Self, [OwnedFd; DESCRIPTOR_COUNT])> {
        check_peer(&stream)?;
        let (mut number, mut descriptors) = ([0; 2], Vec::new());
        let receive = || {
            let mut storage = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT))];
            let mut messages = RecvAncillaryBuffer::new(&mut storage);
            rustix::net::recvmsg(&stream, &mut [IoSliceMut::new(&mut number)], &mut messages, RecvFlags::CMSG_CLOEXEC)?;
            if let Some(RecvAncillaryMessage::ScmRights(received)) = messages.drain().next() {
                descriptors.extend(received);
            }
            Ok(())
        };
        stream.async_io(Interest::READABLE, receive).await?;
        let (number, latest) = (u16::from_le_bytes(number), FeatureVersion::LATEST);
        if number > latest as u16 {
            return Err(io::Error::other(format!(
                "its state has version {number}, and this release reads up to {latest}"
            )));
        }
        let descriptors = descriptors.try_into().map_err(|_| io::Error::other("it has sent no descriptors"))?;
        Ok((Self { stream, version: FeatureVersion::from_number(number) }, descriptors))
    }

    pub async fn send_message(&mut self, message: &(impl Serialize + Sync)) -> io::Result<()> {
        let bytes = self.version.encode_stored(message);
        self.stream.write_u32_le(bytes.len().try_into().map_err(io::Error::other)?).await?;
        self.stream.write_all(&bytes).await
    }

    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut bytes = vec![0; self.stream.read_u32_le().await? as usize];
        self.stream.read_exact(&mut bytes).await?;
        decode_stored(&bytes).map_err(io::Error::other)
    }

    /// It does not wait, because the socket has room for the few bytes that a successor sends.
    pub fn send_signal(&self, signal: u8) -> io::Result<()> {
        Ok(rustix::net::send(&self.stream, &[signal], SendFlags::NOSIGNAL).map(drop)?)
    }

    /// It is cancel-safe.
    pub async fn receive_signal(&mut self, expected_signal: u8) -> io::Result<()> {
        match self.stream.read_u8().await? {
            signal if signal == expected_signal => Ok(()),
            signal => Err(io::Error::other(format!("the signal is {signal}; expected {expected_signal}"))),
        }
    }

    /// Waits until the peer has sent something or has closed its socket.
    pub async fn wait_for_input(&self) {
        let peek = || Ok(rustix::net::recv(&self.stream, &mut [0], RecvFlags::PEEK).map(drop)?);
        self.stream.async_io(Interest::READABLE, peek).await.ok();
    }

    /// Waits until the peer has closed its socket. After [`Self::refuse_signals`], a read does not show that.
    pub async fn wait_for_close(&self) {
        while rustix::net::send(&self.stream, &[], SendFlags::NOSIGNAL) != Err(rustix::io::Errno::PIPE) {
            tokio::time::sleep(CLOSE_CHECK_INTERVAL).await;
        }
    }

    /// Makes the peer's later signals fail, and returns whether it has sent one that is not received yet.
    pub fn refuse_signals(&self) -> bool {
        rustix::net::shutdown(&self.stream, Shutdown::Read).expect("the socket is connected");
        rustix::net::recv(&self.stream, &mut [0], RecvFlags::DONTWAIT).is_ok_and(|(length, _)| length > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn signal_is_either_received_or_fails() {
        for is_early in [true, false] {
            let (first, second) = UnixStream::pair().unwrap();
            let [sender, receiver] = [first, second].map(|stream| Channel { stream, version: FeatureVersion::LATEST });
            assert!(!is_early || sender.send_signal(1).is_ok());
            assert_eq!(receiver.refuse_signals(), is_early);
            assert!(sender.send_signal(1).is_err());
            let mut close = std::pin::pin!(receiver.wait_for_close());
            assert!(futures::FutureExt::now_or_never(close.as_mut()).is_none());
            drop(sender);
            close.await;
        }
    }
}
