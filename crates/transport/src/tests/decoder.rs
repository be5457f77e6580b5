//! Seeded property tests of the frame decoder. `fuzz/` runs the same server on coverage-guided input.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tokio::io::AsyncWriteExt;

use super::network::*;
use crate::ServerOptions;

/// A request's message and payload, and the length of the segments that carry its header and body.
type Sample = (Vec<u8>, Vec<u8>, usize);

fn generate_samples() -> impl Strategy<Value = Vec<Sample>> {
    vec((vec(any::<u8>(), 0..300), vec(any::<u8>(), 0..300), 1..400usize), 1..8)
}

fn encode_samples(samples: &[Sample]) -> Vec<u8> {
    let mut input = Vec::new();
    for (message, payload, segment_length) in samples {
        let body = postcard::to_vec(message).unwrap();
        let plaintext = [encode_request_header(body.len(), payload.len()), body].concat();
        input.extend(plaintext.chunks(*segment_length).flat_map(encode_segment));
        input.extend(payload);
    }
    input
}

/// Sends `input` in writes of `write_length`, and checks that the first requests are `expected_samples`.
fn check_input(input: Vec<u8>, write_length: usize, expected_samples: Vec<Sample>) {
    run_with_server(ServerOptions::default(), async move |mut server| {
        let mut stream = server.network.open_authenticated_stream().await;
        for chunk in input.chunks(write_length) {
            // The server closes the stream as soon as it finds an error.
            let _ = stream.write_all(chunk).await;
            tokio::task::yield_now().await;
        }
        stream.shutdown().await.unwrap();
        wait_until_closed(&mut stream).await;
        for (message, payload, _) in expected_samples {
            let (request, _) = server.requests.try_recv().unwrap();
            assert_eq!((request.message.0, request.payload), (message, payload.into()));
        }
        // A panic in the connection's task would have ended the listener.
        server.network.open_authenticated_stream().await;
    });
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_segmentation_decodes_to_the_same_requests(samples in generate_samples(), write_length in 1..500usize) {
        check_input(encode_samples(&samples), write_length, samples);
    }

    #[test]
    fn corrupt_input_affects_only_later_frames_of_its_connection(
        valid_samples in generate_samples(),
        corrupt_samples in generate_samples(),
        mutations in vec(any::<(Index, u8)>(), 1..20),
    ) {
        let mut corrupt_input = encode_samples(&corrupt_samples);
        for (index, value) in mutations {
            *index.get_mut(&mut corrupt_input) = value;
        }
        check_input([encode_samples(&valid_samples), corrupt_input].concat(), usize::MAX, valid_samples);
    }
}
