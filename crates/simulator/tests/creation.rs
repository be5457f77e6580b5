//! Shows that the simulator detects an empty map service that acts before its creation or its restore.

mod detection;

use epochfs_runtime::Safeguard;

#[test]
fn answer_of_an_empty_map_service_is_detected() {
    detection::require_failure(Safeguard::EmptyMapFilter, "emptied_map_without_servers", "an empty map service has");
}
