#![allow(unsafe_code)]
//! Sends `PutFragment` requests to one storage server, as many clients would.
//! After a warm-up and at the end, it prints the elapsed seconds and the number of finished puts.
//!
//! Usage: put-load CLIENT_CONFIG SERVER_ADDRESS CONNECTION_COUNT REQUESTS_PER_CONNECTION FRAGMENT_KIB SECONDS PACING_MB_PER_S
//! PACING_MB_PER_S limits each connection, like a client that spreads its link over many servers. 0 is unlimited.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochfs_config::Config;
use epochfs_data_client::StorageClient;
use epochfs_protocol::coding::PutFragment;
use epochfs_protocol::storage::Fence;
use epochfs_transport::Payload;
use epochfs_types::{DataId, Epoch, FragmentKey, GroupIndex, RequestId, SessionId, compute_checksums};
use tokio::time::sleep;

pub fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let [connection_count, request_count, fragment_kib, seconds, pacing_mb_per_s] =
        [3, 4, 5, 6, 7].map(|index| arguments[index].parse::<u64>().unwrap());
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let config = Config::load(arguments[1].as_ref()).unwrap();
        let client = StorageClient::new(config.create_endpoint().unwrap(), config.cluster.get_map_addresses());
        let map = client.get_routing(Epoch(0)).await;
        let server_id = *map.servers.iter().find(|(_, server)| *server.address == *arguments[2]).unwrap().0;
        let data = Bytes::from(vec![0x5a; fragment_kib as usize * 1024]);
        let (checksums, group_count, epoch) = (compute_checksums(0, &data), map.routes.len() as u64, map.epoch);
        let endpoints = Vec::from_iter((0..connection_count.div_ceil(100)).map(|_| config.create_endpoint().unwrap()));
        static PUT_COUNT: AtomicU64 = AtomicU64::new(0);
        static CONNECTED_COUNT: AtomicU64 = AtomicU64::new(0);
        for index in 0..connection_count * request_count {
            let connection_index = index / request_count;
            let channel = endpoints[connection_index as usize / 100].get_channel(&arguments[2], (connection_index % 100) as u8);
            let (data, checksums, session_id) = (data.clone(), checksums.clone(), SessionId((1 << 40) + connection_index));
            tokio::spawn(async move {
                for put_index in 0.. {
                    let group = GroupIndex(((index * 7919 + put_index) % group_count) as u32);
                    let request_id = RequestId((index << 32) + put_index);
                    let key = FragmentKey { group, data_id: DataId(session_id.0), session_id, request_id, index: 0 };
                    let fence = Fence { epoch, server_id, session_id: Some(session_id) };
                    let request = PutFragment { fence, key, checksums: checksums.clone() };
                    let mut call = channel.start_call(&request, Payload::from_iter([data.clone()]));
                    call.receive_reply().await.unwrap().response.unwrap();
                    PUT_COUNT.fetch_add(1, Relaxed);
                    CONNECTED_COUNT.fetch_add((put_index == 0).into(), Relaxed);
                    while CONNECTED_COUNT.load(Relaxed) < connection_count * request_count {
                        sleep(Duration::from_millis(50)).await;
                    }
                }
            });
        }
        while CONNECTED_COUNT.load(Relaxed) < connection_count * request_count {
            sleep(Duration::from_millis(50)).await;
        }
        for descriptor in (0..connection_count as i32 + 100).filter(|_| pacing_mb_per_s > 0) {
            let rate = pacing_mb_per_s as u32 * 1_000_000;
            // It fails for the descriptors that are not sockets.
            unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, (&raw const rate).cast(), 4) };
        }
        // The caller reads the server's CPU time at each line.
        let start_time = Instant::now();
        for duration in [Duration::from_millis(1500), Duration::from_secs(seconds)] {
            sleep(duration).await;
            println!("{} {}", start_time.elapsed().as_secs_f64(), PUT_COUNT.load(Relaxed));
        }
        sleep(Duration::from_millis(50)).await;
        std::process::exit(0);
    });
}
