//! AES-128-GCM for large payloads, with keys from the connection's TLS exporter (RFC 8446, section 7.5).
//!
//! A TLS record holds at most 16 KiB, and rustls copies it on both sides. A payload record is encrypted in one pass from
//! the sender's buffer, and decrypted in place in the receiver's.
//!
//! Each direction of a connection has its own keys, and the nonce is the record's number, as in TLS. A record that is
//! changed, reordered, repeated, reflected or taken from another connection therefore fails. The payload's length is in
//! the frame's header, which TLS protects, so a payload cannot be truncated or assigned to another frame.

use std::io;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A record is small enough to stay in the processor's cache between the cipher and the socket.
pub(crate) const MAX_RECORD_BYTES: usize = 256 << 10;
/// RFC 8446, section 5.5, allows 362 GiB.
const MAX_BYTES_PER_KEY: u64 = 16 << 30;
const KEY_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
const CALLER_LABEL: &[u8] = b"EXPORTER-epochfs caller payload key";
const SERVER_LABEL: &[u8] = b"EXPORTER-epochfs server payload key";

/// Precedes a record's ciphertext.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct RecordHeader {
    length: U32,
    tag: [u8; TAG_BYTES],
}

impl RecordHeader {
    /// Returns the length of the ciphertext, of which the payload lacks `remaining_bytes`.
    pub fn validate_length(&self, remaining_bytes: usize) -> io::Result<usize> {
        let (length, max_length) = (self.length.get() as usize, remaining_bytes.min(MAX_RECORD_BYTES));
        if !(1..=max_length).contains(&length) {
            return Err(io::Error::other(format!("payload record length {length} is not in 1..={max_length}")));
        }
        Ok(length)
    }
}

/// The state of one direction of a connection. After an error, the connection must be closed.
pub(crate) struct PayloadCipher {
    tls: Arc<Mutex<rustls::Connection>>,
    label: &'static [u8],
    /// It is derived for the first record, because most connections have none.
    key: Option<LessSafeKey>,
    key_usage_bytes: u64,
    record_count: u64,
}

impl PayloadCipher {
    /// Returns the ciphers for sending and for receiving. The handshake of `tls` must be complete.
    pub fn create_pair(tls: &Arc<Mutex<rustls::Connection>>) -> (Self, Self) {
        let labels = match *tls.lock() {
            rustls::Connection::Client(_) => [CALLER_LABEL, SERVER_LABEL],
            rustls::Connection::Server(_) => [SERVER_LABEL, CALLER_LABEL],
        };
        labels.map(|label| Self { tls: tls.clone(), label, key: None, key_usage_bytes: 0, record_count: 0 }).into()
    }

    /// Encrypts the next record. `ciphertext` must be as long as `plaintext`.
    pub fn encrypt_record(&mut self, plaintext: &[u8], ciphertext: &mut [u8]) -> io::Result<RecordHeader> {
        let mut header = RecordHeader { length: U32::new(plaintext.len() as u32), tag: [0; TAG_BYTES] };
        let (key, nonce) = self.start_record(plaintext.len())?;
        key.seal_out_of_place_scatter(nonce, Aad::empty(), plaintext, ciphertext, &[], &mut header.tag)
            .map_err(|_| io::Error::other("cannot encrypt a payload record"))?;
        Ok(header)
    }

    /// Verifies and decrypts the next record in place.
    pub fn decrypt_record(&mut self, header: &RecordHeader, record: &mut [u8]) -> io::Result<()> {
        let (key, nonce) = self.start_record(record.len())?;
        key.open_in_place_separate_tag(nonce, Aad::empty(), &header.tag, record)
            .map_err(|_| io::Error::other("a payload record has failed authentication"))?;
        Ok(())
    }

    /// Returns the key and the nonce of the next record. Both sides count the same lengths, so they change keys together.
    fn start_record(&mut self, length: usize) -> io::Result<(&LessSafeKey, Nonce)> {
        let record_number = self.record_count.to_le_bytes();
        if self.key_usage_bytes >= MAX_BYTES_PER_KEY {
            (self.key, self.key_usage_bytes) = (None, 0);
        }
        let key = match &mut self.key {
            Some(key) => key,
            missing_key => {
                let secret = self.tls.lock().export_keying_material([0; KEY_BYTES], self.label, Some(&record_number));
                let key = UnboundKey::new(&AES_128_GCM, &secret.map_err(io::Error::other)?);
                missing_key.insert(LessSafeKey::new(key.map_err(io::Error::other)?))
            }
        };
        self.key_usage_bytes += (length + TAG_BYTES) as u64;
        self.record_count += 1;
        let mut nonce = [0; NONCE_LEN];
        nonce[..record_number.len()].copy_from_slice(&record_number);
        Ok((key, Nonce::assume_unique_for_key(nonce)))
    }
}

#[cfg(test)]
mod tests;
