//! The state of coded data.

use epochfs_protocol::coding::CodingStatus;

use crate::state::MapState;

pub(super) fn create_coding_status(state: &MapState) -> CodingStatus {
    let (placement, width_limit) = state.map.compute_holder_placement();
    let fragment_sizes = state.server_records.values().map(|record| record.statistics.coding.fragment_bytes);
    let fragment_bytes = fragment_sizes.fold(0, u64::saturating_add);
    CodingStatus { settings: state.map.coding, width: placement.get_width(), width_limit, fragment_bytes }
}
